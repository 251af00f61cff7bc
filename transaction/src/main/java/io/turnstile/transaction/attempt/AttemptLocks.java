package io.turnstile.transaction.attempt;

import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.LockKind;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.contention.ContentionPolicy;
import io.turnstile.transaction.contention.LostAttempts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Takes one attempt's locks: those that its statements ask for, and those that {@link
 * ContentionPolicy} adds.
 */
final class AttemptLocks {
  private static final CompletableFuture<Boolean> TRUE = CompletableFuture.completedFuture(true);

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);
  private static final int MAX_LOST_STATEMENT_COUNT = 16;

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

  private boolean hasRequestedLocks;
  private boolean hasRequestedRelationLocks;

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

  /** See {@link Transaction#lockForWrite}. */
  CompletableFuture<Boolean> lockForWrite(List<byte[]> keys) {
    if (!tryCountWriteLockRequest(keys)) {
      // Once its writes are staged, the whole statement would have to run again.
      return refresher.awaitPrefetchedReadIndex();
    }
    // A wait cannot save a transaction whose client has seen the row, so only the commit waits.
    if (refresher.isSnapshotStrict()
        && keys.stream().allMatch(attempt.reads()::wasReadByEarlierStatement)
        && remote.tryLockWithoutReply(keys)) {
      return TRUE;
    }
    if (refresher.isSnapshotStrict() || refresher.hasPrefetchedReadIndex()) {
      return lockKeys(sortKeys(keys), true, LockKind.WRITE);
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
    return lockKeys(keys, true, LockKind.WRITE);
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
    return remote.lock(keys, shouldWait, attempt.getSnapshotPosition(), earlierKeys, kind);
  }

  CompletableFuture<Transaction.Selection> lockAvailable(
      List<byte[]> candidateKeys, int count, long readPosition) {
    hasRequestedLocks = true;
    attempt.lifecycle().limitDuration();
    return remote
        .lockAvailable(candidateKeys, count, readPosition)
        .thenCompose(
            selection -> refresher.refresh(remote.getRequiredPosition()).thenApply(_ -> selection));
  }

  CompletableFuture<Void> lockRelations(Set<Long> requestedIds) {
    return requestRelationLocks(requestedIds, true, false)
        .thenCompose(_ -> refresher.refreshAfterLocks());
  }

  private CompletableFuture<Void> requestRelationLocks(
      Set<Long> requestedIds, boolean shouldWait, boolean isImplicit) {
    Set<Long> relationIds = new HashSet<>(remote.getLockedRelationIds());
    relationIds.addAll(requestedIds);
    // A retry requests its inherited locks again: a failover or a yield may have released them.
    if (relationIds.isEmpty()
        || (hasRequestedRelationLocks && relationIds.equals(remote.getLockedRelationIds()))) {
      return DONE;
    }
    hasRequestedRelationLocks = true;
    attempt.lifecycle().limitDuration();
    return remote
        .lockRelations(relationIds, shouldWait, isImplicit)
        .thenRun(() -> attempt.writes().setLockedRelationIds(relationIds));
  }

  /** Releases the keys and relations that statements have locked since {@code savepoint}. */
  void unlockAfter(WriteSet.Savepoint savepoint) {
    remote.unlockAfter(savepoint.getLockCounts());
    attempt.writes().setLockedRelationIds(remote.getLockedRelationIds());
  }

  /** Precedes a commit. A range deletion has no keys for whose locks it could queue. */
  CompletableFuture<Void> lockDeletedRelations() {
    List<byte[]> startKeys = attempt.writes().listRangeDeletionStarts();
    return startKeys.isEmpty() ? DONE : remote.excludeRowLocks(startKeys);
  }

  /**
   * Precedes staging, which needs a snapshot that is not provisional. The later of two overlapping
   * stages loses, and no retry can lock the retained relation, so its writers queue instead.
   */
  CompletableFuture<Void> prepareStaging() {
    List<byte[]> keys =
        attempt.reads().findRetainedRelationId().stream()
            .boxed()
            .flatMap(attempt.writes()::findWrittenKeys)
            .limit(Transaction.MAX_WRITE_LOCK_KEY_COUNT)
            .toList();
    return (keys.isEmpty() ? TRUE : lockKeys(sortKeys(keys), true, LockKind.WRITE))
        .thenCompose(isCurrent -> refresher.refresh(isCurrent ? 0 : remote.getRequiredPosition()));
  }

  /** See {@link Transaction#lockLostAccesses}. */
  CompletableFuture<Void> lockLostAccesses(long statementId) {
    OptionalLong firstAttemptId = contention.recognizeDeadlockRetry(statementId);
    if (firstAttemptId.isPresent()) {
      attempt.lifecycle().limitDuration();
      return remote
          .inheritAge(firstAttemptId.getAsLong())
          .thenCompose(_ -> lockLostAccesses(statementId));
    }
    LostAttempts lost = contention.recognizeRetry(statementId).orElse(null);
    if (lost == null && (hasRequestedRelationLocks || remote.getLockedRelationIds().isEmpty())) {
      return DONE;
    }
    attempt.lifecycle().limitDuration();
    boolean shouldWait = contention.canWaitForRetryLocks();
    return requestRelationLocks(
            lost == null ? Set.of() : lost.getRelationIdsToLock(), shouldWait, true)
        .thenCompose(
            _ ->
                lost == null || lost.listReadsToLock().isEmpty()
                    ? DONE
                    : remote.lockAccesses(lost.listReadsToLock(), lost.writes(), shouldWait))
        .exceptionallyCompose(
            failure ->
                !shouldWait && Attempt.hasReason(failure, Reason.LOCK_NOT_AVAILABLE)
                    ? DONE
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            _ ->
                isReader()
                    ? keepSnapshotIfEarlierReadsChanged(attempt.reads().getReadCount())
                        .thenAccept(_ -> {})
                    : refresher.refreshAfterLocks());
  }

  /** See {@link Transaction#lockHotRows}. */
  CompletableFuture<Boolean> lockHotRows(long statementId, int firstReadIndex) {
    List<byte[]> keys =
        contention.chooseKeysToLock(statementId, attempt.reads().getPassedRanges(firstReadIndex));
    if (keys.isEmpty()) {
      return TRUE;
    }
    boolean shouldWait = contention.canWaitForRetryLocks();
    return lockKeys(keys, shouldWait, LockKind.SPECULATIVE)
        .thenCompose(
            isCurrent ->
                isCurrent || !isReader()
                    ? CompletableFuture.completedFuture(isCurrent)
                    : keepSnapshotIfEarlierReadsChanged(firstReadIndex))
        .exceptionallyCompose(
            failure ->
                (!hasWritesOrRequestedLocks() && Attempt.hasReason(failure, Reason.DEADLOCK))
                        || (!shouldWait && Attempt.hasReason(failure, Reason.LOCK_NOT_AVAILABLE))
                    ? TRUE
                    : CompletableFuture.failedFuture(failure));
  }

  /** Reports the attempt to the contention policy. Called once, before its writes are closed. */
  void endAttempt(long statementId, boolean hasCommittedWrites) {
    WriteSet writes = attempt.writes();
    TransactionException conflict = attempt.conflict().get();
    contention.recordAge(
        remote.getId(),
        () -> listStatementIds(statementId),
        remote.wasDeadlockVictim() && !hasCommittedWrites,
        conflict != null);
    if (conflict == null) {
      contention.endAttempt(
          hasCommittedWrites, key -> writes.hasStages() || writes.findMutation(key, null) != null);
      return;
    }
    Set<Long> statementIds = listStatementIds(statementId);
    if (writes.hasStages()) {
      contention.recordStaging(statementId);
      contention.recordLoss(
          new LostAttempts.Loss(
              statementIds,
              List.of(),
              List.of(),
              writes.findAccessedRelationIds(),
              true,
              OptionalLong.empty()));
    } else if (conflict.findRelationId().isPresent()) {
      boolean isLarge = writes.countWrites(null) > LostAttempts.MAX_WRITE_COUNT;
      contention.recordLoss(
          new LostAttempts.Loss(
              statementIds,
              attempt.reads().getPassedRanges(0),
              refresher.listLockedOrWrittenKeys(LostAttempts.MAX_WRITE_COUNT),
              // A wait for an unlisted row in an unlocked relation could revoke the other locks.
              isLarge
                  ? writes.findAccessedRelationIds()
                  : Set.of(conflict.findRelationId().getAsLong()),
              isLarge,
              attempt.reads().findRetainedRelationId()));
    }
  }

  private Set<Long> listStatementIds(long lastStatementId) {
    return LongStream.concat(
            attempt.reads().getStatementIds().limit(MAX_LOST_STATEMENT_COUNT),
            LongStream.of(lastStatementId))
        .boxed()
        .collect(Collectors.toSet());
  }

  void setIdle(Optional<Duration> configuredTimeout) {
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
      confirmation = confirmation.thenCompose(_ -> remote.confirmLocks());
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

  /** Returns whether it has only read so far, and its client may have the results. */
  private boolean isReader() {
    return refresher.isSnapshotStrict() && !hasWritesOrRequestedLocks();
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
