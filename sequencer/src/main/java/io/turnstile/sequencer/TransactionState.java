package io.turnstile.sequencer;

import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.lock.LockTable;
import org.jspecify.annotations.Nullable;

/** What the sequencer keeps for an open transaction between its operations. */
final class TransactionState {
  final LockTable.Owner lockOwner;
  final ConflictChecker.WatchSlot watchSlot = new ConflictChecker.WatchSlot();

  /** The commit that is waiting for a lock. */
  @Nullable Submission queuedSubmission;

  /** Whether the origin asked for a lock. Otherwise a deadlock is resolved without an error. */
  boolean hasExplicitLocks;

  /** Whether optional keys were omitted, so that it may lock them out of order later. */
  boolean hasOmittedLocks;

  /**
   * How often a deadlock has taken its locks without an error. After that, a commit that must wait
   * locks all its keys, in key order.
   */
  int restartCount;

  /** How often a protected range has overlapped the bounding ranges of its staged writes. */
  int boundingRangeWaitCount;

  TransactionState(int nodeId, long transactionId) {
    lockOwner = new LockTable.Owner(nodeId, transactionId);
  }
}
