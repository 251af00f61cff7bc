package io.turnstile.transaction;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;

/**
 * The one key that any number of transactions can read without a cost in the store, because a node
 * reads it once for each position. SQL keeps its revocation count there.
 */
public final class SharedKey {
  public static final long RELATION_ID = 9;

  /** A read is cached only if it passes this array. It must not be modified. */
  public static final byte[] KEY = encodeKey();

  private SharedKey() {}

  private static byte[] encodeKey() {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, -1);
    return key.toByteArray();
  }
}
