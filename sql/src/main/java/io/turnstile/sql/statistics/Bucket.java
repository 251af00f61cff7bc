package io.turnstile.sql.statistics;

import io.turnstile.log.KeyRange;
import java.util.Arrays;

/** An estimate of the entries from {@code firstKey} to {@code lastKey}, both inclusive. */
@SuppressWarnings("ArrayRecordComponent")
record Bucket(byte[] firstKey, byte[] lastKey, long entryCount) {
  private static final int INTERPOLATED_BYTES = 6;

  boolean isWithin(KeyRange range) {
    return range.contains(firstKey) && range.contains(lastKey);
  }

  /** Estimates the entries before {@code key}, as if the keys were evenly spaced. */
  double countEntriesBefore(byte[] key) {
    if (Arrays.compareUnsigned(key, firstKey) <= 0) {
      return 0;
    }
    if (Arrays.compareUnsigned(key, lastKey) > 0) {
      return entryCount;
    }
    int offset = Arrays.mismatch(firstKey, lastKey);
    long start = readNumber(firstKey, offset);
    return (double) entryCount
        * (readNumber(key, offset) - start)
        / (readNumber(lastKey, offset) - start + 1);
  }

  private static long readNumber(byte[] key, int offset) {
    long number = 0;
    for (int i = offset; i < offset + INTERPOLATED_BYTES; i++) {
      number = number << 8 | (i < key.length ? key[i] & 0xFF : 0);
    }
    return number;
  }
}
