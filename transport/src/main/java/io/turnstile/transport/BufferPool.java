package io.turnstile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.turnstile.runtime.DirectIo;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Direct buffers of one capacity, aligned for direct I/O. The most recently released is reused
 * first, because it is the likeliest to be in the CPU's caches. Its users bound it. Thread-safe.
 */
final class BufferPool {
  /** A buffer that its holder releases exactly once. */
  final class Buffer {
    final ByteBuffer bytes;
    private final ByteBuf memory;

    private Buffer(int sizeBytes) {
      int allocatedBytes = sizeBytes + 2 * DirectIo.BLOCK_BYTES;
      memory = UnpooledByteBufAllocator.DEFAULT.directBuffer(allocatedBytes, allocatedBytes);
      bytes = memory.nioBuffer(0, allocatedBytes).alignedSlice(DirectIo.BLOCK_BYTES);
    }

    void release() {
      if (bytes.capacity() > capacityBytes + 2 * DirectIo.BLOCK_BYTES || !tryAddFreeBuffer(this)) {
        memory.release();
      }
    }
  }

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
      buffer = new Buffer(Math.max(sizeBytes, capacityBytes));
    }
    buffer.bytes.clear().limit(sizeBytes);
    return buffer;
  }

  /** Frees the buffers that nobody has acquired since the previous call. */
  synchronized void freeUnusedBuffers() {
    for (; unusedCount > 0; unusedCount--) {
      freeBuffers.removeFirst().memory.release();
    }
    unusedCount = freeBuffers.size();
  }

  /** Frees all buffers: those that are held, at their release. */
  synchronized void close() {
    isClosed = true;
    unusedCount = freeBuffers.size();
    freeUnusedBuffers();
  }

  private synchronized boolean tryAddFreeBuffer(Buffer buffer) {
    return !isClosed && freeBuffers.add(buffer);
  }
}
