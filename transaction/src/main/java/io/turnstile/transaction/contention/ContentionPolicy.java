package io.turnstile.transaction.contention;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.Operation.LockPolicy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Decides which locks one attempt takes without being asked. There is one rule: an attempt locks
 * what earlier attempts lost, before its client sees a result that depends on it. It has two
 * scopes.
 *
 * <ul>
 *   <li>Rows. A refused commit queues for the rows that it lost, for its retry; and a statement
 *       whose transactions lost a row on this node locks that row when it reads it.
 *   <li>Everything. After three losses in a row, a client's attempt makes the writers of all that
 *       it reads wait. If that is too much to list, it locks whole relations.
 * </ul>
 *
 * <p>Locks never decide an outcome, so a wrong guess costs only time. See journal/contention.md.
 * Thread-safe, because any thread can end an attempt.
 */
public final class ContentionPolicy {
  private static final int LOSS_COUNT_TO_LOCK_EVERYTHING = 3;

  /** For a client that has only read so far, and may never write. */
  private static final Duration READER_IDLE_TIMEOUT = Duration.ofMillis(250);

  private final ContendedStatements statements;
  private final ConflictHistory conflicts;
  private final int earlierLossCount;
  private final Map<byte[], Long> statementIdsByLockedKey = new TreeMap<>(Arrays::compareUnsigned);
  private Set<Long> stagedRelationIds = Set.of();
  private int refusalCount;
  private boolean hasConflict;
  private boolean hasLockedEverything;
  private boolean shouldIgnoreReadProtections;

  public ContentionPolicy(ContendedStatements statements, ConflictHistory conflicts) {
    this.statements = statements;
    this.conflicts = conflicts;
    earlierLossCount = conflicts.getConflictCount();
  }

  /** Returns the relations to lock before the first read; usually none. */
  public synchronized Set<Long> chooseRelationsToLock() {
    Set<Long> relationIds = shouldLockEverything() ? conflicts.getStagedRelationIds() : Set.of();
    hasLockedEverything |= !relationIds.isEmpty();
    return relationIds;
  }

  public boolean shouldLockEverything() {
    return earlierLossCount >= LOSS_COUNT_TO_LOCK_EVERYTHING;
  }

  public boolean shouldLockReads(long statementId) {
    return shouldLockEverything() || statements.hasHotRows(statementId);
  }

  /** Returns the keys to lock now that the statement has read {@code ranges}. */
  public synchronized List<byte[]> chooseKeysToLock(long statementId, List<KeyRange> ranges) {
    hasLockedEverything |= shouldLockEverything() && !ranges.isEmpty();
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    ranges.forEach(range -> keys.addAll(statements.findHotKeys(statementId, range)));
    keys.forEach(key -> statementIdsByLockedKey.putIfAbsent(key, statementId));
    return List.copyOf(keys);
  }

  public synchronized void ignoreReadProtections() {
    shouldIgnoreReadProtections = true;
  }

  /** {@code isRetryable}: the client has seen no result, so a retry can run on forwarded values. */
  public synchronized LockPolicy chooseCommitLocks(boolean isRetryable) {
    if (shouldIgnoreReadProtections) {
      return LockPolicy.IGNORE_READ_PROTECTIONS;
    }
    if (earlierLossCount + refusalCount >= LOSS_COUNT_TO_LOCK_EVERYTHING) {
      return LockPolicy.ALL;
    }
    return isRetryable ? LockPolicy.CONFLICTING_WRITES_WITH_VALUES : LockPolicy.CONFLICTING_WRITES;
  }

  /**
   * Returns whether the locks are only a guess that the client will write, which nothing confirms.
   */
  private boolean isSpeculative(boolean hasWritesOrRequestedLocks) {
    return !hasWritesOrRequestedLocks && earlierLossCount == 0;
  }

  /**
   * Returns how long the client may be idle before its locks pass to a waiter; empty for no limit.
   */
  public Optional<Duration> chooseIdleTimeout(
      boolean hasWritesOrRequestedLocks, Optional<Duration> configuredTimeout) {
    return isSpeculative(hasWritesOrRequestedLocks)
        ? Optional.of(READER_IDLE_TIMEOUT)
        : configuredTimeout;
  }

  /** The sequencer has sent a commit back. A refresh may still show that its reads hold. */
  public synchronized void recordRefusal() {
    refusalCount++;
  }

  /** Another transaction changed a key that this one read in the statement, and wrote or locked. */
  public void recordLostRow(long statementId, byte[] key) {
    statements.recordWrite(statementId, key);
  }

  /**
   * {@code relationIds} are those that the attempt accessed if it has staged writes, or else none.
   */
  public synchronized void recordConflict(Set<Long> relationIds) {
    hasConflict = true;
    stagedRelationIds = relationIds;
  }

  /** Passes the attempt's evidence on. Called once. */
  public synchronized void endAttempt(boolean hasCommittedWrites, Predicate<byte[]> wasWritten) {
    if (hasConflict) {
      conflicts.addConflict(stagedRelationIds);
      return;
    }
    if (earlierLossCount > 0 && (hasCommittedWrites || hasLockedEverything)) {
      conflicts.clear();
    }
    statementIdsByLockedKey.forEach(
        (key, statementId) -> {
          if (hasCommittedWrites && wasWritten.test(key)) {
            statements.recordWrite(statementId, key);
          } else {
            statements.recordUnusedLock(statementId, key);
          }
        });
  }
}
