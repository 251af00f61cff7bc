package io.turnstile.transaction;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.storage.KeyValueIterator;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Keys and values for tests. */
public final class TestKeys {
  private TestKeys() {}

  public static byte[] createKey(long relationId, long... components) {
    BinaryWriter key = KeyLayout.startKey(relationId);
    Arrays.stream(components).forEach(component -> KeyLayout.writeInteger(key, component));
    return key.toByteArray();
  }

  public static byte[] encodeValue(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  public static int countRows(KeyReader transaction, long relationId) {
    int rowCount = 0;
    try (KeyValueIterator rows =
        transaction.scan(KeyRange.ofPrefix(createKey(relationId)), false)) {
      while (rows.advance()) {
        rowCount++;
      }
    }
    return rowCount;
  }

  /** Returns 0 for an absent value. */
  public static long decodeValue(byte[] value) {
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }
}
