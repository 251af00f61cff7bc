package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.turnstile.runtime.DirectIo;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Direct buffers of one capacity, aligned for direct I/O. The most recently released is reused
 * first, because it is the likeliest to be in the CPU's caches. Its users bound it. Thread-safe.
 */
final class BufferPool {
  /** A buffer that its holder releases exactly once. */
  final class Buffer {
    final ByteBuffer bytes;
    private final Runnable deallocator;
    private final boolean isPooled;

    private Buffer(ByteBuffer bytes, Runnable deallocator, boolean isPooled) {
      this.bytes = bytes;
      this.deallocator = deallocator;
      this.isPooled = isPooled;
    }

    void release() {
      if (!isPooled || !tryAddFreeBuffer(this)) {
        deallocator.run();
      }
    }
  }

  private static final int HUGE_PAGE_BYTES = 2 << 20;

  private final int capacityBytes;
  private final Deque<Buffer> freeBuffers = new ArrayDeque<>();

  /** The least size of {@link #freeBuffers} since the last {@link #freeUnusedBuffers}. */
  private int unusedCount;

  private boolean isClosed;

  BufferPool(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a buffer whose limit is {@code sizeBytes}. One above the capacity is not pooled. */
  Buffer acquireBuffer(int sizeBytes) {
    Buffer buffer = null;
    if (sizeBytes <= capacityBytes) {
      synchronized (this) {
        buffer = freeBuffers.pollLast();
        unusedCount = Math.min(unusedCount, freeBuffers.size());
      }
    }
    if (buffer == null) {
      buffer =
          sizeBytes <= capacityBytes && 2 * capacityBytes == HUGE_PAGE_BYTES && Epoll.isAvailable()
              ? allocateFromHugePage()
              : allocateBuffer(Math.max(sizeBytes, capacityBytes));
    }
    buffer.bytes.clear().limit(sizeBytes);
    return buffer;
  }

  /** Frees the buffers that nobody has acquired since the previous call. */
  synchronized void freeUnusedBuffers() {
    for (; unusedCount > 0; unusedCount--) {
      freeBuffers.removeFirst().deallocator.run();
    }
    unusedCount = freeBuffers.size();
  }

  /** Frees all buffers: those that are held, at their release. */
  synchronized void close() {
    isClosed = true;
    unusedCount = freeBuffers.size();
    freeUnusedBuffers();
  }

  private Buffer allocateBuffer(int sizeBytes) {
    int allocatedBytes = sizeBytes + 2 * DirectIo.BLOCK_BYTES;
    ByteBuf memory = UnpooledByteBufAllocator.DEFAULT.directBuffer(allocatedBytes, allocatedBytes);
    return new Buffer(
        memory.nioBuffer(0, allocatedBytes).alignedSlice(DirectIo.BLOCK_BYTES),
        memory::release,
        sizeBytes == capacityBytes);
  }

  /**
   * Returns one half of a huge page, and pools the other. A direct write from contiguous memory is
   * one request with one segment, and takes a third less time; see journal/bulk-path.md. The JVM's
   * limit on direct memory does not count it.
   */
  private Buffer allocateFromHugePage() {
    long mappedBytes = 2L * HUGE_PAGE_BYTES;
    long address = LinuxCalls.mapMemory(mappedBytes);
    if (address == LinuxCalls.MAP_FAILED) {
      return allocateBuffer(capacityBytes);
    }
    long pageAddress = Math.ceilDiv(address, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    LinuxCalls.requestHugePages(pageAddress, HUGE_PAGE_BYTES);
    ByteBuffer page =
        MemorySegment.ofAddress(pageAddress).reinterpret(HUGE_PAGE_BYTES).asByteBuffer();
    var halfCount = new AtomicInteger(2);
    Runnable deallocator =
        () -> {
          if (halfCount.decrementAndGet() == 0) {
            LinuxCalls.unmapMemory(address, mappedBytes);
          }
        };
    new Buffer(page.slice(capacityBytes, capacityBytes), deallocator, true).release();
    return new Buffer(page.slice(0, capacityBytes), deallocator, true);
  }

  private synchronized boolean tryAddFreeBuffer(Buffer buffer) {
    return !isClosed && freeBuffers.add(buffer);
  }
}
