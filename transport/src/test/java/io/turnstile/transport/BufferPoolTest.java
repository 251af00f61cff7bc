package io.turnstile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BufferPoolTest {
  @Test
  void freesOnlyTheBuffersThatWereUnusedForAWholePeriod() {
    var pool = new BufferPool(100);
    BufferPool.Buffer unused = pool.acquireBuffer(1);
    BufferPool.Buffer used = pool.acquireBuffer(1);
    unused.release();
    used.release();
    pool.freeUnusedBuffers();
    pool.acquireBuffer(100).release();
    pool.freeUnusedBuffers();

    assertThat(pool.acquireBuffer(1)).isSameAs(used);
    assertThat(pool.acquireBuffer(1)).isNotSameAs(unused);
  }

  @Test
  void halfOfAHugePageOutlivesTheOther() {
    var pool = new BufferPool(1 << 20);
    BufferPool.Buffer first = pool.acquireBuffer(1 << 20);
    BufferPool.Buffer second = pool.acquireBuffer(1 << 20);
    second.bytes.put(0, (byte) 1);
    first.bytes.put(new byte[1 << 20]);
    pool.close();
    first.release();

    assertThat(second.bytes.get(0)).isOne();
    second.release();
  }

  @Test
  void keepsNoBufferAboveItsCapacity() {
    var pool = new BufferPool(100);
    BufferPool.Buffer large = pool.acquireBuffer(1 << 20);
    assertThat(large.bytes.remaining()).isEqualTo(1 << 20);
    large.release();
    assertThat(pool.acquireBuffer(1)).isNotSameAs(large);
  }
}
