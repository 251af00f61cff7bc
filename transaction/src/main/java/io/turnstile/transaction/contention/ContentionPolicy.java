package io.turnstile.transaction.contention;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.Operation.LockPolicy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides which locks one attempt takes without being asked. There is one rule: it locks what
 * earlier attempts lost, before its client sees a result that depends on it. A client's retry locks
 * the {@link LostAttempts} before its first statement. Any transaction locks a row that the same
 * statement keeps losing on this node.
 *
 * <p>Locks never decide an outcome, so a wrong guess costs only time. See journal/retry-locks.md.
 * Thread-safe, because any thread can end an attempt.
 */
public final class ContentionPolicy {
  /** For a client that has only read so far, and may never write. */
  private static final Duration READER_IDLE_TIMEOUT = Duration.ofMillis(250);

  private final ContendedStatements statements;
  private final ConflictHistory conflicts;
  private final Map<byte[], Long> statementIdsByLockedKey = new TreeMap<>(Arrays::compareUnsigned);
  private volatile boolean isRetry;
  private volatile boolean canWaitForRetryLocks = true;
  private volatile IntSupplier valuesHash = () -> 0;
  private OptionalLong stagingStatementId = OptionalLong.empty();
  private int stagingValuesHash;
  private Optional<LockPolicy> commitLocks = Optional.empty();
  private volatile OptionalLong firstAttemptId = OptionalLong.empty();

  public ContentionPolicy(ContendedStatements statements, ConflictHistory conflicts) {
    this.statements = statements;
    this.conflicts = conflicts;
    statements.removeExpiredLosses(conflicts);
  }

  /** Returns what to lock before the statement, at most once; usually nothing. */
  public Optional<LostAttempts> recognizeRetry(long statementId) {
    if (isRetry) {
      return Optional.empty();
    }
    LostAttempts staged = statements.removeStagedLoss(statementId, valuesHash);
    if (staged.count() > conflicts.getLostAttempts().count()) {
      statements.setLostAttempts(conflicts, staged);
    }
    LostAttempts attempts = conflicts.getLostAttempts();
    if (attempts.count() == 0 || !attempts.isRetriedBy(statementId)) {
      return Optional.empty();
    }
    isRetry = true;
    return Optional.of(attempts);
  }

  /** Returns the ID of the first attempt that has lost a deadlock, at most once; usually none. */
  public OptionalLong recognizeDeadlockRetry(long statementId) {
    ConflictHistory.DeadlockVictim victim = conflicts.getDeadlockVictim();
    if (victim == null
        || firstAttemptId.isPresent()
        || !victim.statementIds().contains(statementId)) {
      return OptionalLong.empty();
    }
    firstAttemptId = OptionalLong.of(victim.firstAttemptId());
    return firstAttemptId;
  }

  /** Lets the next retry keep the age. Precedes {@link #recordLoss} or {@link #endAttempt}. */
  public void recordAge(
      long transactionId,
      Supplier<Set<Long>> statementIds,
      boolean isDeadlock,
      boolean isConflict) {
    if (isDeadlock || (isConflict && firstAttemptId.isPresent())) {
      statements.setDeadlockVictim(
          conflicts, firstAttemptId.orElse(transactionId), statementIds.get());
    } else if (firstAttemptId.isPresent()) {
      conflicts.setDeadlockVictim(null);
    }
  }

  /** {@code hash} hashes the literals and parameters of the running statement. */
  public void setValuesHash(IntSupplier hash) {
    valuesHash = hash;
  }

  public boolean isRetry() {
    return isRetry;
  }

  public void disableRetryLockWaits() {
    canWaitForRetryLocks = false;
  }

  /** A retry is likely to repeat the statement that refused to wait, perhaps not as its first. */
  public boolean canWaitForRetryLocks() {
    return canWaitForRetryLocks && conflicts.getLostAttempts().canWait();
  }

  public boolean hasHotRows(long statementId) {
    return statements.hasHotRows(statementId);
  }

  /** Returns the keys to lock now that the statement has read {@code ranges}. */
  public synchronized List<byte[]> chooseKeysToLock(long statementId, List<KeyRange> ranges) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    ranges.forEach(range -> keys.addAll(statements.findHotKeys(statementId, range)));
    keys.forEach(key -> statementIdsByLockedKey.putIfAbsent(key, statementId));
    return List.copyOf(keys);
  }

  /** Overrides {@link #chooseCommitLocks}. */
  public synchronized void setCommitLocks(LockPolicy policy) {
    commitLocks = Optional.of(policy);
  }

  /** {@code isRetryable}: the client has seen no result, so a retry can run on forwarded values. */
  public synchronized LockPolicy chooseCommitLocks(boolean isRetryable) {
    return commitLocks.orElse(
        isRetryable ? LockPolicy.CONFLICTING_WRITES_WITH_VALUES : LockPolicy.CONFLICTING_WRITES);
  }

  /**
   * Returns how long the client may be idle before its locks pass to a waiter; empty for no limit.
   */
  public Optional<Duration> chooseIdleTimeout(
      boolean hasWritesOrRequestedLocks, Optional<Duration> configuredTimeout) {
    // Without these, nothing confirms the guess that the client will write.
    return !hasWritesOrRequestedLocks && !isRetry
        ? Optional.of(READER_IDLE_TIMEOUT)
        : configuredTimeout;
  }

  public synchronized void recordStaging(long statementId) {
    if (stagingStatementId.isEmpty()) {
      stagingStatementId = OptionalLong.of(statementId);
      stagingValuesHash = valuesHash.getAsInt();
    }
  }

  /** Another transaction changed a key that this one read in the statement, and wrote or locked. */
  public void recordLostRow(long statementId, byte[] key) {
    statements.recordWrite(statementId, key);
  }

  /** Replaces {@link #endAttempt}. */
  public synchronized void recordLoss(LostAttempts.Loss loss) {
    // A pool gives one connection to many clients, whose unrelated losses must not add up.
    LostAttempts earlier = conflicts.getLostAttempts();
    boolean isSameTransaction =
        isRetry || loss.statementIds().stream().anyMatch(earlier::isRetriedBy);
    LostAttempts attempts =
        (isSameTransaction ? earlier : LostAttempts.NONE)
            .add(loss, canWaitForRetryLocks, conflicts.getLockablePredicate());
    statements.setLostAttempts(conflicts, attempts);
    stagingStatementId.ifPresent(
        statementId -> statements.addStagedLoss(statementId, stagingValuesHash, attempts));
  }

  /** Passes on the evidence of an attempt that had no conflict. */
  public synchronized void endAttempt(boolean hasCommittedWrites, Predicate<byte[]> wasWritten) {
    if ((hasCommittedWrites || isRetry) && conflicts.getLostAttempts().count() > 0) {
      statements.setLostAttempts(conflicts, LostAttempts.NONE);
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
