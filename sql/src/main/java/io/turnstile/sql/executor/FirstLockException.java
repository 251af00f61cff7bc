package io.turnstile.sql.executor;

import java.io.Serial;

/**
 * Ends a locking query under memory pressure, so that it retains no rows while it queues for the
 * first key in its lock order. The query runs again once it holds that lock.
 */
public final class FirstLockException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  private final byte[] key;

  FirstLockException(byte[] key) {
    super("the query must lock its first key before it buffers rows", null, false, false);
    this.key = key;
  }

  public byte[] getKey() {
    return key;
  }
}
