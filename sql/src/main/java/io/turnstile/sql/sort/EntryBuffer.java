package io.turnstile.sql.sort;

import io.turnstile.sql.encoding.IndexCodec.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Unsorted entries in one array, which the collector need not trace. A record is the lengths of key
 * and value (4 bytes each), the key and the value. Not thread-safe.
 */
final class EntryBuffer {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** An offset and a key prefix, and their copies during the sort. */
  private static final int SORT_BYTES_PER_ENTRY = 2 * (Integer.BYTES + Long.BYTES);

  /**
   * The offsets of records, each with the first 8 bytes of its key, which decide most comparisons.
   */
  private static final class Order {
    final int[] offsets;
    final long[] prefixes;

    Order(int[] offsets, long[] prefixes) {
      this.offsets = offsets;
      this.prefixes = prefixes;
    }
  }

  private ByteBuffer records = ByteBuffer.allocate(0);
  private int entryCount;

  static int getRecordBytes(Entry entry) {
    return HEADER_BYTES + entry.key().length + entry.value().length;
  }

  private static void writeRecord(ByteBuffer output, Entry entry) {
    output.putInt(entry.key().length).putInt(entry.value().length);
    output.put(entry.key()).put(entry.value());
  }

  static Entry readRecord(ByteBuffer input, int offset) {
    var entry =
        new Entry(new byte[input.getInt(offset)], new byte[input.getInt(offset + Integer.BYTES)]);
    input.get(offset + HEADER_BYTES, entry.key());
    input.get(offset + HEADER_BYTES + entry.key().length, entry.value());
    return entry;
  }

  /** Returns the size of the record at {@code offset}. */
  static int getRecordBytes(ByteBuffer input, int offset) {
    return HEADER_BYTES + input.getInt(offset) + input.getInt(offset + Integer.BYTES);
  }

  /**
   * Passes the records of {@code entries} to {@code output}, which must not retain its argument, in
   * blocks that exceed {@code blockBytes} only with a single record. Returns a bound of their
   * sizes.
   */
  static int writeBlocks(Iterator<Entry> entries, int blockBytes, Consumer<ByteBuffer> output) {
    ByteBuffer block = ByteBuffer.allocate(blockBytes);
    int maxBlockBytes = blockBytes;
    while (entries.hasNext()) {
      Entry entry = entries.next();
      int recordBytes = getRecordBytes(entry);
      if (recordBytes > block.remaining()) {
        if (block.position() > 0) {
          output.accept(block.flip());
        }
        int capacityBytes = Math.max(blockBytes, recordBytes);
        block =
            capacityBytes == block.capacity() ? block.clear() : ByteBuffer.allocate(capacityBytes);
        maxBlockBytes = Math.max(maxBlockBytes, capacityBytes);
      }
      writeRecord(block, entry);
    }
    if (block.position() > 0) {
      output.accept(block.flip());
    }
    return maxBlockBytes;
  }

  int getCapacityBytes() {
    return records.capacity();
  }

  /** Returns the capacity that the records and their sort need with {@code entry}. */
  int getRequiredBytes(Entry entry) {
    return records.position() + getRecordBytes(entry) + SORT_BYTES_PER_ENTRY * (entryCount + 1);
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  void growTo(int capacityBytes) {
    records = ByteBuffer.allocate(capacityBytes).put(records.flip());
  }

  void addEntry(Entry entry) {
    writeRecord(records, entry);
    entryCount++;
  }

  void clear() {
    records.clear();
    entryCount = 0;
  }

  /**
   * Returns the entries in a stable key order. The buffer must not change while the result is in
   * use.
   */
  Iterator<Entry> sortEntries() {
    var order = new Order(new int[entryCount], new long[entryCount]);
    for (int i = 0, offset = 0; i < entryCount; i++, offset += getRecordBytes(records, offset)) {
      order.offsets[i] = offset;
      order.prefixes[i] = readPrefix(offset);
    }
    mergeSort(new Order(order.offsets.clone(), order.prefixes.clone()), order, 0, entryCount);
    int[] offsets = order.offsets;
    return new Iterator<>() {
      private int index;

      @Override
      public boolean hasNext() {
        return index < offsets.length;
      }

      @Override
      public Entry next() {
        return readRecord(records, offsets[index++]);
      }
    };
  }

  /** Pads a short key with zeros. The space for the sort follows the last record. */
  private long readPrefix(int offset) {
    int keyBytes = records.getInt(offset);
    long prefix = records.getLong(offset + HEADER_BYTES);
    return keyBytes >= Long.BYTES ? prefix : prefix & ~(-1L >>> (Byte.SIZE * keyBytes));
  }

  /** Sorts a part of {@code target}. That part of {@code scratch} has the same records. */
  private void mergeSort(Order scratch, Order target, int fromIndex, int toIndex) {
    if (toIndex - fromIndex < 2) {
      return;
    }
    int middle = (fromIndex + toIndex) >>> 1;
    mergeSort(target, scratch, fromIndex, middle);
    mergeSort(target, scratch, middle, toIndex);
    int left = fromIndex;
    int right = middle;
    for (int i = fromIndex; i < toIndex; i++) {
      boolean isLeftNext = right == toIndex || (left < middle && isInOrder(scratch, left, right));
      int index = isLeftNext ? left++ : right++;
      target.offsets[i] = scratch.offsets[index];
      target.prefixes[i] = scratch.prefixes[index];
    }
  }

  private boolean isInOrder(Order order, int index, int otherIndex) {
    long prefix = order.prefixes[index];
    long otherPrefix = order.prefixes[otherIndex];
    return prefix == otherPrefix
        ? compareKeys(order.offsets[index], order.offsets[otherIndex]) <= 0
        : Long.compareUnsigned(prefix, otherPrefix) < 0;
  }

  private int compareKeys(int offset, int otherOffset) {
    int start = offset + HEADER_BYTES;
    int otherStart = otherOffset + HEADER_BYTES;
    return Arrays.compareUnsigned(
        records.array(),
        start,
        start + records.getInt(offset),
        records.array(),
        otherStart,
        otherStart + records.getInt(otherOffset));
  }
}
