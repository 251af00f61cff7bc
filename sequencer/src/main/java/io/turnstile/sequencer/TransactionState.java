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

  /** Whether it has ended. A callback that the lock table had queued must then take no lock. */
  boolean isReleased;

  TransactionState(int nodeId, long transactionId) {
    lockOwner = new LockTable.Owner(nodeId, transactionId);
  }
}
