package io.turnstile.storage.buffer;

import io.turnstile.storage.EncodedMutations;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * Reuses the arrays of a node's write buffers. They live for seconds, so the collector would copy
 * new ones and then fill its old generation with them. Thread-safe.
 */
final class ArrayPool {
  private static final int MIN_CAPACITY_BYTES = 1 << 10;
  private static final int MAX_CAPACITY_BYTES = SortedRun.MAX_RECORDS_BYTES / 2;
  private static final int MIN_SHARD_COUNT = 16;

  /** Leaves room for the object header, so that an array fills whole regions of the heap. */
  private static final int HEADER_BYTES = 64;

  /** The hash table then fills first only if keys and values together average under 40 bytes. */
  private static final int RECORD_BYTES_PER_SLOT = 32;

  private final long budgetBytes;
  private final IntSupplier openShardCount;
  private final long hashSeed;
  private final ArrayDeque<byte[]> freeArrays = new ArrayDeque<>();
  private final ArrayDeque<int[]> freeTables = new ArrayDeque<>();

  /**
   * Two arrays of records for each shard fit in {@code budgetBytes}; tables take an eighth more.
   */
  ArrayPool(long budgetBytes, IntSupplier openShardCount, long hashSeed) {
    this.budgetBytes = budgetBytes;
    this.openShardCount = openShardCount;
    this.hashSeed = hashSeed;
  }

  /** Returns the size of the next buffer, which is a power of two. */
  int getBufferBytes() {
    return Math.clamp(
        Long.highestOneBit(budgetBytes / getMaxArrayCount()),
        MIN_CAPACITY_BYTES,
        MAX_CAPACITY_BYTES);
  }

  static boolean fitsEmptyBuffer(EncodedMutations mutations, int bufferBytes) {
    return RecordBuffer.fits(
        mutations,
        bufferBytes - HEADER_BYTES,
        RecordBuffer.getMaxKeyCount(bufferBytes / RECORD_BYTES_PER_SLOT));
  }

  RecordBuffer acquireBuffer(int bufferBytes) {
    int slotCount = bufferBytes / RECORD_BYTES_PER_SLOT;
    int[] slots;
    synchronized (this) {
      slots = freeTables.poll();
    }
    if (slots != null && slots.length == slotCount) {
      Arrays.fill(slots, 0);
    } else {
      slots = new int[slotCount];
    }
    return new RecordBuffer(acquireArray(bufferBytes - HEADER_BYTES), slots, hashSeed);
  }

  synchronized void releaseBuffer(RecordBuffer buffer) {
    releaseArray(buffer.getRecords());
    if (freeTables.size() < getMaxArrayCount()) {
      freeTables.push(buffer.getSlots());
    }
  }

  /** Returns an array of {@code capacityBytes} with arbitrary contents. */
  byte[] acquireArray(int capacityBytes) {
    byte[] array;
    synchronized (this) {
      array = freeArrays.poll();
    }
    return array != null && array.length == capacityBytes ? array : new byte[capacityBytes];
  }

  synchronized void releaseArray(byte[] array) {
    if (freeArrays.size() < getMaxArrayCount()) {
      freeArrays.push(array);
    }
  }

  private int getMaxArrayCount() {
    return 2 * Math.max(MIN_SHARD_COUNT, openShardCount.getAsInt());
  }
}
