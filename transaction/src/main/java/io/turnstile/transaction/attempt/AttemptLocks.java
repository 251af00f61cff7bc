package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.attempt.RemoteTransaction.LockKind;
import io.turnstile.transaction.contention.ContentionPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Takes one attempt's locks: those that its statements ask for, and those that {@link
 * ContentionPolicy} adds.
 */
final class AttemptLocks {
  private static final CompletableFuture<Boolean> TRUE = CompletableFuture.completedFuture(true);

  /** Each request is a round trip, which a batch of statements would not otherwise make. */
  private static final int MAX_WRITE_LOCK_REQUEST_COUNT = 32;

  private final Attempt attempt;
  private final RemoteTransaction remote;
  private final ContentionPolicy contention;
  private final SnapshotRefresher refresher;

  private final List<byte[]> postponedKeys = new ArrayList<>(0);

  /** How many of {@link #postponedKeys} another lock request has already included. */
  private int requestedPostponedCount;

  /** The keys of {@link #recordLockOrder}, before those of its last call. */
  private final List<byte[]> recordedKeys = new ArrayList<>(0);

  /** They are not sent: a commit locks its other keys last, and in key order. */
  private List<byte[]> lastRecordedKeys = List.of();

  private int writeLockRequestCount;

  /** Whether the last write was outside a block. */
  private boolean areWriteLocksOptional;

  private boolean hasRequestedLocks;
  private boolean hasRequestedRelationLocks;
  private boolean hasLocksBeforeSavepoint;
  private boolean hasKeptLocksAtDeadlock;

  /** Whether {@link ContentionPolicy} has added a key that no statement had locked. */
  private boolean hasUnrequestedLocks;

  /** When the locks of an idle client yield, if they do. Read by the origin's event loop. */
  private volatile OptionalLong yieldNanos = OptionalLong.empty();

  /** Whether locks that the client asked for have yielded, and the result is not yet known. */
  private volatile boolean hasYieldedRequestedLocks;

  private CompletableFuture<Void> confirmation = CompletableFuture.completedFuture(null);

  AttemptLocks(Attempt attempt, SnapshotRefresher refresher) {
    this.attempt = attempt;
    this.refresher = refresher;
    remote = attempt.remote();
    contention = attempt.contention();
  }

  CompletableFuture<Boolean> lock(List<byte[]> keys, boolean shouldWait) {
    hasRequestedLocks = true;
    return lockKeys(sortKeys(keys), shouldWait, LockKind.EXPLICIT);
  }

  /** See {@link Transaction#lockForWrite} and {@link Transaction#lockForImplicitWrite}. */
  CompletableFuture<Boolean> lockForWrite(List<byte[]> keys, boolean isOptional) {
    areWriteLocksOptional = isOptional;
    if (!tryCountWriteLockRequest(keys)) {
      // Once its writes are staged, the whole statement would have to run again.
      return refresher.awaitPrefetchedReadIndex();
    }
    if (refresher.isSnapshotStrict() || refresher.hasPrefetchedReadIndex()) {
      return lockWrittenKeys(sortKeys(keys), refresher::awaitPrefetchedReadIndex);
    }
    postponedKeys.addAll(sortKeys(keys));
    return TRUE;
  }

  /** See {@link Transaction#recordLockOrder}. */
  void recordLockOrder(List<byte[]> keys) {
    if (!lastRecordedKeys.isEmpty()) {
      recordedKeys.addAll(sortKeys(lastRecordedKeys));
      lastRecordedKeys = List.of();
    }
    if (tryCountWriteLockRequest(keys)) {
      lastRecordedKeys = keys;
    }
  }

  private boolean tryCountWriteLockRequest(List<byte[]> keys) {
    if (keys.size() > Transaction.MAX_WRITE_LOCK_KEY_COUNT
        || writeLockRequestCount == MAX_WRITE_LOCK_REQUEST_COUNT) {
      return false;
    }
    writeLockRequestCount++;
    return true;
  }

  /** Returns the keys that a commit locks before any other, in the order of a block. */
  List<byte[]> getPostponedKeys() {
    return recordedKeys.isEmpty()
        ? postponedKeys
        : Stream.concat(postponedKeys.stream(), recordedKeys.stream()).toList();
  }

  /** Within a statement, key order forms no cycle with other clients that use it. */
  private static List<byte[]> sortKeys(List<byte[]> keys) {
    return keys.size() == 1 ? keys : keys.stream().sorted(Arrays::compareUnsigned).toList();
  }

  /** Precedes a move to a strict snapshot, whose read index shares the round trip. */
  CompletableFuture<Boolean> takePostponedLocks() {

    if (postponedKeys.isEmpty()) {
      return TRUE;
    }
    List<byte[]> keys = List.copyOf(postponedKeys);
    postponedKeys.clear();
    requestedPostponedCount = 0;
    refresher.prefetchReadIndex();
    return lockWrittenKeys(keys, () -> TRUE);
  }

  /** {@code onOmitted} gives the result if the sequencer refuses even the first optional keys. */
  private CompletableFuture<Boolean> lockWrittenKeys(
      List<byte[]> keys, Supplier<CompletableFuture<Boolean>> onOmitted) {
    if (!areWriteLocksOptional) {
      return lockKeys(keys, true, LockKind.IMPLICIT);
    }
    int keyLockCount = remote.getKeyLockCount();
    return lockKeys(keys, true, LockKind.OPTIONAL)
        .exceptionallyCompose(
            failure -> {
              if (!Attempt.hasReason(failure, Reason.LIMIT_EXCEEDED)) {
                return CompletableFuture.failedFuture(failure);
              }
              // The refused keys would otherwise count toward the origin's memory.
              remote.unlockKeysAfter(keyLockCount);
              int allowanceCount = Operation.Lock.OPTIONAL_KEY_ALLOWANCE_COUNT;
              return keys.size() > allowanceCount
                  ? lockWrittenKeys(keys.subList(0, allowanceCount), onOmitted)
                  : onOmitted.get();
            });
  }

  private CompletableFuture<Boolean> lockKeys(
      List<byte[]> keys, boolean shouldWait, LockKind kind) {
    attempt.lifecycle().limitDuration();
    refresher.addLockedKeys(keys);
    List<byte[]> earlierKeys = List.of();
    if (shouldWait && requestedPostponedCount < postponedKeys.size()) {
      // A block would hold the postponed keys by now.
      earlierKeys =
          List.copyOf(postponedKeys.subList(requestedPostponedCount, postponedKeys.size()));
      requestedPostponedCount = postponedKeys.size();
    }
    boolean shouldKeepLocks = shouldKeepLocksAtDeadlock();
    return remote
        .lock(keys, shouldWait, attempt.getSnapshotPosition(), earlierKeys, kind, shouldKeepLocks)
        .whenComplete(
            (_, failure) -> {
              if (shouldKeepLocks
                  && failure != null
                  && Attempt.hasReason(failure, Reason.DEADLOCK)) {
                hasKeptLocksAtDeadlock = true;
              }
            });
  }

  /** See {@link Transaction#keepLocksAtDeadlock}. */
  void keepLocksAtDeadlock() {
    hasLocksBeforeSavepoint |= remote.getKeyLockCount() > 0;
  }

  /**
   * A client that retries from its savepoint would repeat the deadlock without end, if the cycle
   * included a lock that it did not request or that no rollback releases. The other transactions in
   * the cycle can hold such locks too, so only the first deadlock keeps the locks.
   */
  private boolean shouldKeepLocksAtDeadlock() {
    return hasLocksBeforeSavepoint
        && !hasKeptLocksAtDeadlock
        && !hasUnrequestedLocks
        && !contention.shouldLockEverything()
        && remote.getLockedRelationIds().isEmpty();
  }

  CompletableFuture<Transaction.Selection> lockAvailable(
      List<byte[]> candidateKeys, int count, long readPosition) {
    hasRequestedLocks = true;
    attempt.lifecycle().limitDuration();
    return remote.lockAvailable(candidateKeys, count, readPosition);
  }

  CompletableFuture<Void> lockRelations(Set<Long> requestedIds) {
    Set<Long> relationIds = new HashSet<>(remote.getLockedRelationIds());
    relationIds.addAll(requestedIds);
    relationIds.addAll(contention.chooseRelationsToLock());
    // A retry requests its inherited locks again: a failover or a yield may have released them.
    if (relationIds.isEmpty()
        || (hasRequestedRelationLocks && relationIds.equals(remote.getLockedRelationIds()))) {
      return CompletableFuture.completedFuture(null);
    }
    hasRequestedRelationLocks = true;
    attempt.lifecycle().limitDuration();
    attempt.writes().setLockedRelationIds(relationIds);
    return remote
        .lockRelations(relationIds, attempt.getSnapshotPosition())
        .thenCompose(_ -> refresher.refreshAfterLocks());
  }

  /** See {@link Transaction#lockContendedReads}. */
  CompletableFuture<Boolean> lockContendedReads(long statementId, int firstReadIndex) {
    List<KeyRange> ranges = attempt.reads().getPassedRanges(firstReadIndex);
    if (ranges.isEmpty()) {
      return TRUE;
    }
    List<byte[]> keys = contention.chooseKeysToLock(statementId, ranges);
    hasUnrequestedLocks |= keys.stream().anyMatch(remote::needsLockRequest);
    return (keys.isEmpty() ? TRUE : lockKeys(sortKeys(keys), true, LockKind.IMPLICIT))
        .thenCompose(
            isCurrent ->
                isCurrent && contention.shouldLockEverything()
                    ? protectReads(firstReadIndex)
                    : CompletableFuture.completedFuture(isCurrent))
        .thenCompose(
            isCurrent ->
                isCurrent || hasWritesOrRequestedLocks() || !refresher.isSnapshotStrict()
                    ? CompletableFuture.completedFuture(isCurrent)
                    : keepSnapshotIfEarlierReadsChanged(firstReadIndex))
        .exceptionallyCompose(
            failure ->
                !hasWritesOrRequestedLocks() && Attempt.hasReason(failure, Reason.DEADLOCK)
                    ? TRUE
                    : CompletableFuture.failedFuture(failure));
  }

  void setIdle(Optional<Duration> configuredTimeout) {
    if (refresher.isSnapshotStrict()) {
      // Results are withheld until the snapshot is strict.
      remote.markResultsSent();
    }
    long nowNanos = attempt.services().context().getNowNanos();
    Optional<Duration> timeout =
        contention.chooseIdleTimeout(hasWritesOrRequestedLocks(), configuredTimeout);
    yieldNanos =
        timeout.isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(nowNanos + timeout.get().toNanos());
  }

  /** Synchronized with {@link #yieldIfIdleAt}, so that no yield follows this call. */
  synchronized void setActive() {
    yieldNanos = OptionalLong.empty();
  }

  synchronized void yieldIfIdleAt(long nowNanos) {
    OptionalLong deadline = yieldNanos;
    if (deadline.isPresent()
        && nowNanos - deadline.getAsLong() >= 0
        && remote.yieldLocks()
        && hasRequestedLocks) {
      hasYieldedRequestedLocks = true;
    }
  }

  /** See {@link Transaction#confirmLocks}. */
  CompletableFuture<Void> confirmLocks() {
    if (hasYieldedRequestedLocks) {
      hasYieldedRequestedLocks = false;
      confirmation = confirmation.thenCompose(_ -> remote.confirmLocks(false));
    }
    return confirmation;
  }

  /** Results are withheld until the snapshot is strict, so no client relies on a lock before. */
  Optional<LockEpoch> findRequiredLockEpoch() {
    return refresher.isSnapshotStrict() ? remote.findRequiredLockEpoch() : Optional.empty();
  }

  boolean hasWritesOrRequestedLocks() {
    return hasRequestedLocks || !attempt.writes().isEmpty();
  }

  private CompletableFuture<Boolean> protectReads(int firstReadIndex) {
    attempt.lifecycle().limitDuration();
    var plan = new CommitPlan(attempt.getSnapshot());
    attempt.reads().addTo(plan, firstReadIndex);
    return remote.protectReads(plan.buildFootprint());
  }

  /**
   * A transaction that only reads never fails, so a lock that it did not ask for must not fail it.
   */
  private CompletableFuture<Boolean> keepSnapshotIfEarlierReadsChanged(int firstReadIndex) {
    return attempt.reads().isIncomplete()
        ? TRUE
        : refresher.tryRefreshFirstReads(firstReadIndex).thenApply(hasMoved -> !hasMoved);
  }
}
