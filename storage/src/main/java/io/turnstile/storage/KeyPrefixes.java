package io.turnstile.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads parts of keys as integers, whose unsigned order agrees with the order of the keys. */
public final class KeyPrefixes {
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private KeyPrefixes() {}

  /** Reads 8 big-endian bytes from {@code start}, with zeros for those from {@code end} on. */
  public static long readPrefix(byte[] bytes, int start, int end) {
    if (end - start >= Long.BYTES) {
      return (long) BIG_ENDIAN_LONG.get(bytes, start);
    }
    long prefix = 0;
    for (int i = start; i < end; i++) {
      prefix |= (bytes[i] & 0xFFL) << (56 - 8 * (i - start));
    }
    return prefix;
  }
}
