package io.turnstile.transaction;

import io.turnstile.transaction.contention.ConflictHistory;
import io.turnstile.transaction.snapshot.OwnCommits;
import java.util.function.LongPredicate;

/**
 * What one client's transactions hand to its next one. The client runs them one after another.
 *
 * @param userName recorded in the log with each commit
 * @param commits the writes that its next transaction reads although the node has not applied them
 * @param conflicts the evidence on which its next transaction takes locks
 * @param thinkTime tells the sequencer whether a later acknowledgment would slow the client
 */
public record ClientHistory(
    String userName, OwnCommits commits, ConflictHistory conflicts, ThinkTime thinkTime) {
  /**
   * {@code isLockable} is false for a relation ID whose writers a transaction itself may wait for.
   */
  public static ClientHistory create(LongPredicate isLockable) {
    return new ClientHistory(
        "", new OwnCommits(), new ConflictHistory(isLockable), new ThinkTime());
  }

  /** Returns the history for another client that takes over the connection. */
  public ClientHistory withoutConflicts() {
    return new ClientHistory(
        userName, commits, new ConflictHistory(conflicts.getLockablePredicate()), thinkTime);
  }

  public ClientHistory withUserName(String name) {
    return new ClientHistory(name, commits, conflicts, thinkTime);
  }
}
