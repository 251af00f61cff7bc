package io.turnstile.transaction;

/**
 * What one command of a transaction reads: the writes before {@link TransactionWrites#openView},
 * and none after. A write's index in the transaction serves as its command ID. The caller closes
 * the view before it rolls back a write that the view shows.
 */
public interface CommandView extends TransactionView, AutoCloseable {
  /**
   * Returns whether the buffered writes approach a memory limit, and this view keeps enough of them
   * from being staged.
   */
  boolean shouldRelease();

  /** Idempotent. */
  @Override
  void close();
}
