package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.sequencer.protocol.Operation.LockPolicy;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Origin;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.PinnedView;
import io.turnstile.transaction.ThinkTime;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.contention.ContentionPolicy;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Prefetcher;
import io.turnstile.transaction.snapshot.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reads, writes and locks of one attempt of a transaction, which its user's thread owns. */
public final class OriginTransaction implements Transaction {

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  /** On its way to the log a value is also in a record, in a frame and in a batch. */
  private static final long COPIES_PER_SENT_VALUE = 3;

  private final Origin origin;
  private final OriginServices services;
  private final RemoteTransaction remote;
  private final Freshness freshness;
  private final ReadSet reads;
  private final WriteSet writes;
  private final MemoryAccount memory;
  private final AttemptLifecycle lifecycle;
  private final Attempt attempt;
  private final SnapshotRefresher refresher;
  private boolean shouldRetainSnapshot;
  private final AttemptLocks locks;
  private final AttemptCommitter committer;
  private final AttemptReader reader;
  private CompletableFuture<?> lastCall = DONE;
  private long statementId;
  private int largestValueBytes;

  // Used only by checkTimeouts().
  private long observedReadNumber;
  private long stalledCheckCount;

  public OriginTransaction(
      Origin origin,
      OriginServices services,
      RemoteTransaction remote,
      ClientHistory history,
      Freshness freshness,
      Snapshot snapshot,
      ReadSet reads) {
    this.origin = origin;
    this.remote = remote;
    this.freshness = freshness;

    this.reads = reads;
    this.services = services;

    writes = new WriteSet(services, reads);
    memory = new MemoryAccount(services.context().memoryBudget());
    lifecycle = new AttemptLifecycle(services, remote, snapshot, this::releaseResources);
    if (remote.mayHoldLocks()) {
      // Others can already be waiting for the locks of the previous attempt.
      lifecycle.limitDuration();
    }
    var contention = new ContentionPolicy(services.contendedStatements(), history.conflicts());
    attempt =
        new Attempt(
            services,
            remote,
            history,
            contention,
            lifecycle,
            reads,
            writes,
            new AtomicReference<>());
    refresher =
        new SnapshotRefresher(
            attempt,
            origin::requestReadIndex,
            freshness instanceof Freshness.Strict || freshness instanceof Freshness.Fixed);
    locks = new AttemptLocks(attempt, refresher);
    reader =
        new AttemptReader(attempt, refresher, memory, this::tryReserveMemory, this::lockAvailable);
    committer = new AttemptCommitter(attempt, refresher, locks);
    if (freshness instanceof Freshness.Validated) {
      snapshot.setForwardedValues(remote.getForwardedValues());
    }
  }

  @Override
  public LogKey getLogKey() {
    return remote.getLogKey();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return reader.get(key, null);
  }

  @Override
  public byte @Nullable [] getRevocably(byte[] key) {
    return reader.getRevocably(key);
  }

  @Override
  public boolean containsKey(byte[] key) {
    return reader.containsKey(key);
  }

  @Override
  public Prefetcher getPrefetcher() {
    return lifecycle.getSnapshot().getStoredView().getPrefetcher();
  }

  @Override
  public void setPrefetchedEntries(List<Prefetcher.Entry> entries) {
    lifecycle.getSnapshot().getStoredView().setPrefetchedEntries(entries);
  }

  @Override
  public byte @Nullable [] getUntracked(byte[] key) {
    return reader.getUntracked(key, null);
  }

  @Override
  public KeyValueIterator scan(KeyRange range, boolean isReverse) {
    return reader.scan(range, isReverse, null);
  }

  @Override
  public KeyValueIterator scanUntracked(KeyRange range, boolean isReverse) {
    return reader.scanUntracked(range, isReverse, null);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    write(new Mutation(Mutation.Kind.PUT, key, value));
  }

  @Override
  public void delete(byte[] key) {
    write(new Mutation(Mutation.Kind.DELETE, key, Keys.EMPTY_VALUE));
  }

  @Override
  public void deleteRange(KeyRange range) {
    write(Keys.createRangeDeletion(range));
  }

  @Override
  public void addRowChange(RowChanges.Change change) {
    prepareWrite(change.bytes().length);
    writes.addRowChange(change);
  }

  @Override
  public void countRowChange(RowChanges.Table table, RowChanges.CountKind kind) {
    writes.getRowCounts().addChange(table, kind);
  }

  @Override
  public void setChangeCount(long changeCount) {
    writes.getRowCounts().setChangeCount(changeCount);
  }

  @Override
  public long getChangeCount() {
    return writes.getRowCounts().getChangeCount();
  }

  @Override
  public boolean hasStagedRowChanges() {
    return writes.hasStagedRowChanges();
  }

  @Override
  public CompletableFuture<Void> stageWritesIfNeeded() {
    if (!writes.shouldStageStatement(memory)) {
      return DONE;
    }
    attempt.contention().recordStaging(statementId);
    return runWhileActive(
        () ->
            locks
                .prepareStaging()
                .thenCompose(_ -> writes.getLastFlush())
                .thenAcceptAsync(
                    _ ->
                        lifecycle.runProgressStep(
                            () -> writes.stageStatement(getSnapshotPosition())),
                    services.context().workers())
                // While memory is short, the next buffer is not filled before this one is freed.
                .thenCompose(
                    _ ->
                        memory.isUnderPressure() ? writes.getLastFlush().thenAccept(_ -> {}) : DONE)
                .whenComplete((_, failure) -> attempt.recordIfConflict(failure)));
  }

  @Override
  public void retainPointReads(long relationId) {
    reads.retainPointReads(relationId);
  }

  @Override
  public Savepoint createSavepoint() {
    return writes.createSavepoint(remote.getLockCounts());
  }

  @Override
  public void releaseSavepoint(Savepoint savepoint) {
    writes.releaseSavepoint((WriteSet.Savepoint) savepoint);
  }

  @Override
  public CommandView openView() {
    return reader.openView(writes.createSavepoint(remote.getLockCounts()));
  }

  @Override
  public PinnedView pinSnapshot() {
    return reader.pinSnapshot(null);
  }

  @Override
  public void discardReadsAtRollback(Savepoint statementStart) {
    reader.markReadsFailed(((WriteSet.Savepoint) statementStart).getReadCount());
  }

  @Override
  public void rollbackTo(Savepoint savepoint) {
    reader.discardFailedReads();
    writes.rollbackTo((WriteSet.Savepoint) savepoint);
    reads.revokeReadsFrom(((WriteSet.Savepoint) savepoint).getReadCount());
    locks.unlockAfter((WriteSet.Savepoint) savepoint);
  }

  @Override
  public void unlockKeysAfter(Savepoint savepoint) {
    lastCall = lastCall.whenComplete((_, _) -> locks.unlockAfter((WriteSet.Savepoint) savepoint));
  }

  @Override
  public CompletableFuture<Void> restartFrom(Savepoint savepoint) {
    return runWhileActive(
        () -> {
          reads.truncate(((WriteSet.Savepoint) savepoint).getReadCount());
          writes.rollbackTo((WriteSet.Savepoint) savepoint);
          return refresher.refreshAfterLocks();
        });
  }

  @Override
  public void startStatement(long newStatementId, IntSupplier valuesHash) {
    attempt.contention().setValuesHash(valuesHash);
    statementId = newStatementId;
    reads.startStatement(newStatementId);
  }

  @Override
  public CompletableFuture<Boolean> lock(List<byte[]> keys, boolean shouldWait) {
    return runWhileActive(
        () -> {
          reserveLockMemory();
          return locks.lock(keys, shouldWait);
        });
  }

  @Override
  public CompletableFuture<Boolean> lockForWrite(List<byte[]> keys) {
    return runWhileActive(() -> locks.lockForWrite(keys));
  }

  @Override
  public void recordLockOrder(List<byte[]> keys) {
    locks.recordLockOrder(keys);
  }

  @Override
  public CompletableFuture<Selection> lockAvailable(List<byte[]> candidateKeys, int count) {
    return lockAvailable(candidateKeys, count, getSnapshotPosition());
  }

  private CompletableFuture<Selection> lockAvailable(
      List<byte[]> candidateKeys, int count, long readPosition) {
    return runWhileActive(
        () -> {
          reserveLockMemory();
          return locks.lockAvailable(candidateKeys, count, readPosition);
        });
  }

  @Override
  public CompletableFuture<Void> lockRelations(Set<Long> relationIds) {
    return runWhileActive(() -> locks.lockRelations(relationIds));
  }

  @Override
  public boolean hasWritesOrLocks() {
    return !writes.isEmpty() || remote.mayHoldLocks();
  }

  @Override
  public CompletableFuture<Void> lockLostAccesses() {
    return freshness instanceof Freshness.Fixed || isSnapshotRetained()
        ? DONE
        : runWhileActive(() -> locks.lockLostAccesses(statementId));
  }

  @Override
  public void disableRetryLockWaits() {
    attempt.contention().disableRetryLockWaits();
  }

  @Override
  public boolean isRetry() {
    return attempt.contention().isRetry();
  }

  @Override
  public boolean hasHotRows() {
    return !isSnapshotRetained() && attempt.contention().hasHotRows(statementId);
  }

  @Override
  public CompletableFuture<Boolean> lockHotRows(Savepoint statementStart) {
    if (isSnapshotRetained()) {
      return CompletableFuture.completedFuture(true);
    }
    return runWhileActive(
        () -> locks.lockHotRows(statementId, ((WriteSet.Savepoint) statementStart).getReadCount()));
  }

  @Override
  public void setLockTimeout(Optional<Duration> timeout) {
    remote.setLockTimeout(timeout);
  }

  @Override
  public void ignoreReadProtections() {
    attempt.contention().setCommitLocks(LockPolicy.IGNORE_READ_PROTECTIONS);
  }

  @Override
  public void yieldToStages() {
    committer.yieldToStages();
  }

  @Override
  public void ignoreAllLocks() {
    attempt.contention().setCommitLocks(LockPolicy.BYPASS);
  }

  @Override
  public void setIdle(Optional<Duration> lockRetention) {
    locks.setIdle(lockRetention);
  }

  @Override
  public void setActive() {
    locks.setActive();
  }

  @Override
  public CompletableFuture<Void> confirmLocks() {
    return locks.confirmLocks();
  }

  @Override
  public void cancelLockWait() {
    remote.cancelLockWait();
    refresher.cancelRefresh();
  }

  @Override
  public CompletableFuture<?> getLastCall() {
    return lastCall;
  }

  @Override
  public boolean isSnapshotStrict() {
    return refresher.isSnapshotStrict();
  }

  @Override
  public CompletableFuture<Void> ensureStrictSnapshot() {
    return runWhileActive(
        () -> locks.takePostponedLocks().thenCompose(_ -> refresher.refreshToReadIndex()));
  }

  @Override
  public CompletableFuture<Void> moveToCurrentSnapshot() {
    if (freshness instanceof Freshness.Fixed) {
      return DONE;
    }
    return runWhileActive(
        () -> locks.takePostponedLocks().thenCompose(_ -> refresher.refreshToNewReadIndex()));
  }

  @Override
  public CompletableFuture<Boolean> tryMoveToLocalSnapshot() {
    return freshness instanceof Freshness.Validated
        ? runWhileActive(refresher::tryMoveToLocalSnapshot)
        : CompletableFuture.completedFuture(false);
  }

  @Override
  public void prefetchReadIndex() {
    refresher.prefetchReadIndex();
  }

  @Override
  public CompletableFuture<Boolean> awaitPrefetchedReadIndex() {
    return runWhileActive(refresher::awaitPrefetchedReadIndex);
  }

  @Override
  public void retainSnapshot() {
    shouldRetainSnapshot = true;
  }

  @Override
  public boolean isSnapshotRetained() {
    return shouldRetainSnapshot && !hasWritesOrLocks();
  }

  @Override
  public CompletableFuture<Boolean> hasChangedReads(Savepoint savepoint, long relationId) {
    if (freshness instanceof Freshness.Fixed || isSnapshotRetained()) {
      return CompletableFuture.completedFuture(false);
    }
    return runWhileActive(
        () ->
            refresher.hasChangedReads(((WriteSet.Savepoint) savepoint).getReadCount(), relationId));
  }

  @Override
  public CompletableFuture<LogPosition> commit() {
    return runWhileActive(
        () -> committer.commit(freshness instanceof Freshness.Validated && !isSnapshotStrict()));
  }

  @Override
  public CompletableFuture<Transaction> retry() {
    return Attempt.runCatching(this::startRetry);
  }

  @Override
  public CompletableFuture<Void> confirmRelease() {
    return remote.confirmRelease();
  }

  @Override
  public void close() {
    lifecycle.close();
  }

  /**
   * Ends an attempt that is too old, and yields the locks of one that is idle or whose reads stall.
   * The origin's event loop calls this.
   */
  public void checkTimeouts(long nowNanos) {
    lifecycle.expireIfDue(nowNanos);
    reader.limitLongReader(nowNanos);
    locks.yieldIfIdleAt(nowNanos);
    yieldLocksIfReadsStall();
  }

  /** A check counts as stalled if one read has lasted since the previous one. Others offset it. */
  private void yieldLocksIfReadsStall() {
    long readNumber = lifecycle.getSnapshot().getStoredView().getRunningReadNumber();
    boolean isStalled = readNumber != 0 && readNumber == observedReadNumber;
    observedReadNumber = readNumber;
    stalledCheckCount =
        Math.clamp(stalledCheckCount + (isStalled ? 1 : -1), 0, Origin.MAX_STALLED_CHECK_COUNT);
    if (stalledCheckCount == Origin.MAX_STALLED_CHECK_COUNT) {
      yieldLocks();
    }
  }

  /** See {@link RemoteTransaction#yieldLocksUnlessRequestIsPending}. */
  public void yieldLocks() {
    remote.yieldLocksUnlessRequestIsPending();
  }

  private CompletableFuture<Transaction> startRetry() {
    lifecycle.endForRetry();
    remote.startRetry();
    if (services.snapshots().isEnded()) {
      return origin.begin(new Freshness.Strict(), attempt.history());
    }
    // A strict snapshot needs no validation, so a reader of a hot row succeeds at once.
    Freshness retryFreshness =
        freshness instanceof Freshness.Validated && !writes.isEmpty()
            ? new Freshness.Validated(new LogPosition(remote.getRequiredPosition()))
            : new Freshness.Strict();
    return remote.isReleased()
        ? origin.begin(retryFreshness, attempt.history())
        : origin.startRetry(services, remote, attempt.history(), retryFreshness);
  }

  private void write(Mutation mutation) {
    prepareWrite(mutation.value().length);
    writes.add(mutation);
  }

  private void prepareWrite(int valueBytes) {
    lifecycle.checkActive();
    lifecycle.limitDuration();
    int previousBytes = largestValueBytes;
    largestValueBytes = Math.max(previousBytes, valueBytes);
    if (reads.isIncomplete() || !tryReserveMemory()) {
      largestValueBytes = previousBytes;
      throw attempt.createMemoryException();
    }
  }

  /** Charges the locks of the earlier requests. */
  private void reserveLockMemory() {
    if (!tryReserveMemory()) {
      throw attempt.createMemoryException();
    }
  }

  private boolean tryReserveMemory() {
    return memory.tryResize(
        reads.estimateHeapBytes()
            + writes.estimateHeapBytes()
            + remote.estimateHeapBytes()
            + COPIES_PER_SENT_VALUE * largestValueBytes);
  }

  private void releaseResources() {
    locks.endAttempt(statementId, committer.hasCommittedWrites());
    writes.close();
    memory.close();
    origin.removeTransaction(remote.getId(), this);
  }

  @Override
  public long getSnapshotPosition() {
    return lifecycle.getSnapshot().getPosition();
  }

  private <T extends @Nullable Object> CompletableFuture<T> runWhileActive(
      Supplier<CompletableFuture<T>> action) {
    refresher.clearCancellation();
    CompletableFuture<T> call =
        Attempt.runCatching(
            () -> {
              lifecycle.checkActive();
              return action.get();
            });
    if (!call.isDone()) {
      call = measureThinkTime(call);
    }
    lastCall = call;
    return call;
  }

  private <T extends @Nullable Object> CompletableFuture<T> measureThinkTime(
      CompletableFuture<T> call) {
    ThinkTime thinkTime = attempt.history().thinkTime();
    OriginContext context = services.context();
    thinkTime.measureUntil(context.getNowNanos()).ifPresent(services.client()::addThinkTime);
    return call.whenComplete((_, _) -> thinkTime.startAt(context.getNowNanos()));
  }
}
