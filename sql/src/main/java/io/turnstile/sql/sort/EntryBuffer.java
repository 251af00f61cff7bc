package io.turnstile.sql.sort;

import io.turnstile.sql.encoding.IndexCodec.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;

/**
 * Unsorted entries in one array, which the collector need not trace. A record is the lengths of key
 * and value (4 bytes each), the key and the value. Not thread-safe.
 */
final class EntryBuffer {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** An offset, and its copy during the sort. */
  private static final int SORT_BYTES_PER_ENTRY = 2 * Integer.BYTES;

  private ByteBuffer records = ByteBuffer.allocate(0);
  private int entryCount;

  static int getRecordBytes(Entry entry) {
    return HEADER_BYTES + entry.key().length + entry.value().length;
  }

  static void writeRecord(ByteBuffer output, Entry entry) {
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

  /** Returns the entries in key order. The buffer must not change while the result is in use. */
  Iterator<Entry> sortEntries() {
    int[] offsets = new int[entryCount];
    for (int i = 1; i < entryCount; i++) {
      int previous = offsets[i - 1];
      offsets[i] =
          previous
              + HEADER_BYTES
              + records.getInt(previous)
              + records.getInt(previous + Integer.BYTES);
    }
    mergeSort(offsets.clone(), offsets, 0, entryCount);
    return Arrays.stream(offsets).mapToObj(offset -> readRecord(records, offset)).iterator();
  }

  /** Sorts a part of {@code target}. That part of {@code scratch} has the same offsets. */
  private void mergeSort(int[] scratch, int[] target, int fromIndex, int toIndex) {
    if (toIndex - fromIndex < 2) {
      return;
    }
    int middle = (fromIndex + toIndex) >>> 1;
    mergeSort(target, scratch, fromIndex, middle);
    mergeSort(target, scratch, middle, toIndex);
    int left = fromIndex;
    int right = middle;
    for (int i = fromIndex; i < toIndex; i++) {
      boolean isLeftNext =
          right == toIndex || (left < middle && compareKeys(scratch[left], scratch[right]) <= 0);
      target[i] = scratch[isLeftNext ? left++ : right++];
    }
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
