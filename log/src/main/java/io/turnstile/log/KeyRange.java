package io.turnstile.log;

import java.util.Arrays;

/** The keys from {@code start} inclusive to {@code end} exclusive, in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) {
  /** Returns the range of the keys that begin with the complete components in {@code prefix}. */
  public static KeyRange ofPrefix(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, prefix.length + 1);
    end[prefix.length] = (byte) 0xFF;
    return new KeyRange(prefix, end);
  }

  /** Returns the part that a scan still has to read after it has returned {@code key}. */
  public KeyRange getRemainder(byte[] key, boolean isReverse) {
    return isReverse ? new KeyRange(start, key) : new KeyRange(KeyLayout.getSuccessor(key), end);
  }

  public boolean contains(byte[] key) {
    return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
  }
}
