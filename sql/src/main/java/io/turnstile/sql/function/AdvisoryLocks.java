package io.turnstile.sql.function;

import io.turnstile.transaction.Transaction;

/** The advisory locks of one session. They exclude the sessions of all nodes. */
public interface AdvisoryLocks {
  /**
   * A lock in a mode. A {@code bigint} and a pair of integers with the same bits are different
   * locks.
   */
  record Lock(long key, boolean isPair, boolean isShared) {}

  /** When a lock is released, unless it is unlocked earlier. */
  enum Scope {
    SESSION,
    TRANSACTION
  }

  /** Returns whether the lock was granted, which it always is if {@code shouldWait}. */
  boolean lock(Lock lock, Scope scope, boolean shouldWait);

  /** Undoes one {@link #lock} with session scope, and returns false if there was none. */
  boolean unlock(Lock lock);

  /** Releases the locks with session scope. */
  void unlockAll();

  /** Returns whether the session has a lock that excludes others, even one that it has unlocked. */
  boolean hasStoredLocks();

  /** Lets {@code transaction}, whose snapshot is current, commit only while the locks are held. */
  void addFence(Transaction transaction);
}
