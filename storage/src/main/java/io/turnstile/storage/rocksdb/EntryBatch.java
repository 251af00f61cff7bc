package io.turnstile.storage.rocksdb;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of a scan in one array. One thread appends them, and then one reads them. */
final class EntryBatch {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Another core wrote the array, and the cache misses overlap only within one tight loop. */
  private static final int UNPACKED_ENTRY_COUNT = 64;

  /** For each entry: the lengths of key and value, the key, and the value. */
  private final byte[] entries;

  private final ByteBuffer lengths;
  private int endOffset;
  private int nextOffset;

  /** The keys and values, alternating, of the entries that were last copied out. */
  private final byte[][] unpacked = new byte[2 * UNPACKED_ENTRY_COUNT][];

  private int unpackedLength;
  private int keyIndex;

  /** Takes over the array of {@code consumed}, if that has {@code capacityBytes}. */
  EntryBatch(int capacityBytes, @Nullable EntryBatch consumed) {
    entries =
        consumed != null && consumed.entries.length == capacityBytes
            ? consumed.entries
            : new byte[capacityBytes];
    lengths = ByteBuffer.wrap(entries).order(ByteOrder.nativeOrder());
  }

  /** Copies the current entry of {@code iterator}, or returns false if it does not fit. */
  boolean tryAppend(org.rocksdb.RocksIterator iterator) {
    int offset = endOffset + HEADER_BYTES;
    if (offset >= entries.length) {
      return false;
    }
    int keyLength = iterator.key(entries, offset, entries.length - offset);
    if (keyLength >= entries.length - offset) {
      return false;
    }
    offset += keyLength;
    int valueLength = iterator.value(entries, offset, entries.length - offset);
    if (valueLength > entries.length - offset) {
      return false;
    }
    lengths.putInt(endOffset, keyLength).putInt(endOffset + Integer.BYTES, valueLength);
    endOffset = offset + valueLength;
    return true;
  }

  /** Moves to the first or next entry, and returns false after the last. */
  boolean advance() {
    keyIndex += 2;
    if (keyIndex >= unpackedLength) {
      unpackEntries();
    }
    return keyIndex < unpackedLength;
  }

  byte[] getKey() {
    return unpacked[keyIndex];
  }

  byte[] getValue() {
    return unpacked[keyIndex + 1];
  }

  private void unpackEntries() {
    keyIndex = 0;
    unpackedLength = 0;
    while (nextOffset < endOffset && unpackedLength < unpacked.length) {
      int keyOffset = nextOffset + HEADER_BYTES;
      int valueOffset = keyOffset + lengths.getInt(nextOffset);
      nextOffset = valueOffset + lengths.getInt(nextOffset + Integer.BYTES);
      unpacked[unpackedLength++] = Arrays.copyOfRange(entries, keyOffset, valueOffset);
      unpacked[unpackedLength++] = Arrays.copyOfRange(entries, valueOffset, nextOffset);
    }
  }
}
