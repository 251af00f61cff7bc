package io.turnstile.storage.rocksdb;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Consecutive entries of a scan in one array. One thread appends them, and then one reads them. */
final class EntryBatch {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** For each entry: the lengths of key and value, the key, and the value. */
  private final byte[] entries;

  private final ByteBuffer lengths;
  private int endOffset;
  private int keyOffset;
  private int valueOffset;
  private int nextOffset;

  EntryBatch(int capacityBytes) {
    entries = new byte[capacityBytes];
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
    if (nextOffset == endOffset) {
      return false;
    }
    keyOffset = nextOffset + HEADER_BYTES;
    valueOffset = keyOffset + lengths.getInt(nextOffset);
    nextOffset = valueOffset + lengths.getInt(nextOffset + Integer.BYTES);
    return true;
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(entries, keyOffset, valueOffset);
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(entries, valueOffset, nextOffset);
  }
}
