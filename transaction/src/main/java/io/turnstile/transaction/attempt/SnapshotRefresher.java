package io.turnstile.transaction.attempt;

import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves one attempt to newer snapshots, by repeating its reads there. */
final class SnapshotRefresher {
  /** A read index that is requested once {@code trigger} is complete. */
  private record Prefetch(CompletableFuture<Void> trigger, CompletableFuture<Long> readIndex) {
    CompletableFuture<Long> requestNow() {
      trigger.complete(null);
      return readIndex;
    }
  }

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);
  private static final CompletableFuture<Boolean> TRUE = CompletableFuture.completedFuture(true);

  /** Bounds the extra reads with which a conflict is attributed to rows. */
  private static final int MAX_EXAMINED_KEY_COUNT = 32;

  /** A shorter comparison leaves a snapshot about as recent as a round trip does. */
  private static final Duration LONG_COMPARISON_DURATION = Duration.ofMillis(100);

  private final Attempt attempt;
  private final Supplier<CompletableFuture<Long>> readIndexes;
  private final OriginContext context;
  private final ReadSet reads;
  private final WriteSet writes;

  /** The first keys that the attempt has locked. Their writes may have been rolled back. */
  private final List<byte[]> lockedKeys = new ArrayList<>(0);

  private @Nullable Prefetch prefetchedReadIndex;
  private volatile boolean isSnapshotStrict;
  private volatile boolean isCanceled;
  private volatile boolean hasSlowReads;
  private volatile @Nullable CompletableFuture<?> lastWait;

  SnapshotRefresher(
      Attempt attempt, Supplier<CompletableFuture<Long>> readIndexes, boolean isSnapshotStrict) {
    this.attempt = attempt;
    this.readIndexes = readIndexes;
    this.isSnapshotStrict = isSnapshotStrict;
    context = attempt.services().context();
    reads = attempt.reads();
    writes = attempt.writes();
  }

  boolean isSnapshotStrict() {
    return isSnapshotStrict;
  }

  /**
   * Fails the refreshes of the running call: at once while one waits, or else after its current
   * slice. Any thread may call this.
   */
  void cancelRefresh() {
    isCanceled = true;
    CompletableFuture<?> wait = lastWait;
    if (wait != null) {
      wait.completeExceptionally(createCancellationException());
    }
  }

  /** Precedes each call of the transaction's user. */
  void clearCancellation() {
    isCanceled = false;
  }

  void addLockedKeys(List<byte[]> keys) {
    lockedKeys.addAll(
        keys.subList(0, Math.min(keys.size(), MAX_EXAMINED_KEY_COUNT - lockedKeys.size())));
  }

  /** Returns the first locked keys, and the first {@code maxWriteCount} written ones. */
  List<byte[]> listLockedOrWrittenKeys(int maxWriteCount) {
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    keys.addAll(lockedKeys);
    keys.addAll(writes.getFirstWrittenKeys(maxWriteCount));
    return List.copyOf(keys);
  }

  boolean hasPrefetchedReadIndex() {
    return prefetchedReadIndex != null;
  }

  /**
   * The statement's lock request waits for the origin's next call, so the read index does too, and
   * shares its round with the other statements of that call.
   */
  void prefetchReadIndex() {
    if (!isSnapshotStrict) {
      var trigger = new CompletableFuture<Void>();
      prefetchedReadIndex = new Prefetch(trigger, trigger.thenCompose(_ -> readIndexes.get()));
      attempt.services().client().completeAtNextCall(trigger);
    }
  }

  /** See {@link Transaction#awaitPrefetchedReadIndex}. */
  CompletableFuture<Boolean> awaitPrefetchedReadIndex() {
    if (prefetchedReadIndex == null) {
      return TRUE;
    }
    return makeCancelable(prefetchedReadIndex.requestNow(), _ -> {})
        .thenCompose(
            position -> {
              attempt.remote().requireAtLeast(position);
              // Reads that are no longer in memory cannot be repeated, so their statement runs
              // again.
              return writes.hasStages() || reads.isIncomplete()
                  ? CompletableFuture.completedFuture(false)
                  : tryRefreshFirstReads(reads.getReadCount());
            });
  }

  CompletableFuture<Void> refreshToReadIndex() {
    return isSnapshotStrict ? DONE : refreshToNewReadIndex();
  }

  /** A prefetched read index is recent enough, because the running statement requested it. */
  CompletableFuture<Void> refreshToNewReadIndex() {
    return prefetchedReadIndex != null
        ? refreshAfterLocks()
        : makeCancelable(readIndexes.get(), _ -> {})
            .thenCompose(this::refresh)
            .thenRun(this::markStrict);
  }

  /** See {@link Transaction#tryMoveToLocalSnapshot}. */
  CompletableFuture<Boolean> tryMoveToLocalSnapshot() {
    if (isSnapshotStrict
        || prefetchedReadIndex != null
        || !writes.isEmpty()
        || attempt.getSnapshot().hasForwardedValues()) {
      return CompletableFuture.completedFuture(false);
    }
    long appliedPosition = attempt.services().snapshots().getAppliedPosition();
    return refresh(Math.max(appliedPosition, attempt.remote().getRequiredPosition()))
        .thenApply(_ -> true);
  }

  /** Moves to a snapshot with the last write to every locked key. */
  CompletableFuture<Void> refreshAfterLocks() {
    if (prefetchedReadIndex == null) {
      return refresh(attempt.remote().getRequiredPosition());
    }
    return makeCancelable(prefetchedReadIndex.requestNow(), _ -> {})
        .thenCompose(
            position -> refresh(Math.max(position, attempt.remote().getRequiredPosition())))
        .thenRun(this::markStrict);
  }

  /**
   * Moves to the required position if the first {@code readCount} reads hold there, and then
   * discards the later ones. Otherwise changes nothing and returns false. The attempt has no
   * stages, and any prefetched read index is part of the required position.
   */
  CompletableFuture<Boolean> tryRefreshFirstReads(int readCount) {
    long position = attempt.remote().getRequiredPosition();
    if (includesPosition(position)) {
      markStrict();
      return TRUE;
    }
    context.statistics().refreshCount.increment();
    return compareReads(
        reads.listFirstReads(readCount),
        acquireSnapshot(position),
        (newSnapshot, changedKey) -> {
          if (changedKey.isEmpty()) {
            reads.truncate(readCount);
            attempt.lifecycle().replaceSnapshot(newSnapshot);
            markStrict();
          }
        });
  }

  /** See {@link Transaction#hasChangedReads}. */
  CompletableFuture<Boolean> hasChangedReads(int fromReadIndex, long relationId) {
    if (prefetchedReadIndex != null) {
      return awaitPrefetchedReadIndex().thenApply(isUnchanged -> !isUnchanged);
    }
    if (!isSnapshotStrict || reads.isIncomplete() || writes.hasStages()) {
      return CompletableFuture.completedFuture(false);
    }
    return compareReads(
            reads.listReads(fromReadIndex, relationId),
            readIndexes.get().thenCompose(this::acquireSnapshot),
            (current, changedKey) ->
                changedKey.ifPresent(_ -> attempt.remote().requireAtLeast(current.getPosition())))
        .thenApply(isUnchanged -> !isUnchanged);
  }

  /**
   * Moves to a snapshot at or after {@code position} that is not provisional, or fails if a read
   * differs there.
   */
  CompletableFuture<Void> refresh(long position) {
    if (includesPosition(position)) {
      return DONE;
    }
    attempt.checkReadSetIsComplete();
    if (reads.getReadCount() > 0 || writes.hasStages()) {
      context.statistics().refreshCount.increment();
    }
    return compareReads(
            reads.listFirstReads(reads.getReadCount()),
            writes
                .getLastFlush()
                .thenCompose(flushed -> acquireSnapshot(Math.max(position, flushed))),
            this::moveToSnapshot)
        .thenAccept(_ -> {})
        .whenComplete((_, failure) -> attempt.recordIfConflict(failure));
  }

  /**
   * Returns a position at or after {@code position} at which {@code keys} have the values of the
   * present snapshot, or fails with {@code CONFLICT}. The attempt stays on its snapshot.
   */
  CompletableFuture<Long> requireSameValues(List<byte[]> keys, long position) {
    Snapshot current = attempt.getSnapshot();
    var comparedPosition = new AtomicLong();
    context.statistics().refreshCount.increment();
    return compareReads(
            keys.stream().<ReadSet.Read>map(key -> new ReadSet.SnapshotRead(key, current)).toList(),
            acquireSnapshot(position),
            (newSnapshot, changedKey) -> {
              if (changedKey.isPresent()) {
                throw TransactionException.createReadConflict(Keys.getRelationId(changedKey.get()));
              }
              comparedPosition.set(newSnapshot.getPosition());
            })
        .thenApply(_ -> comparedPosition.get());
  }

  /**
   * Like {@link #refresh}, but the new snapshot is recent however long the reads take to repeat. A
   * commit needs that, because it also depends on stages, whose changes no lock delays.
   */
  CompletableFuture<Void> refreshToRecentSnapshot(long position) {
    if (!hasSlowReads || attempt.getSnapshot().isProvisional()) {
      return refresh(position);
    }
    // After a refusal, the sequencer watches the validator's reads beyond its conflict window.
    RemoteTransaction validator = attempt.services().commits().createTransaction();
    return tryMoveWithoutComparison(validator, position)
        .thenCompose(
            hasMoved ->
                hasMoved
                    ? TRUE
                    : refresh(Math.max(position, validator.getRequiredPosition()))
                        .thenCompose(_ -> tryMoveWithoutComparison(validator, position)))
        .whenComplete((_, _) -> validator.release())
        .thenAccept(_ -> {});
  }

  /**
   * Moves to a snapshot at or after {@code position} if the sequencer then confirms that no write
   * since the current snapshot has touched the reads.
   */
  private CompletableFuture<Boolean> tryMoveWithoutComparison(
      RemoteTransaction validator, long position) {
    return makeCancelable(
            acquireSnapshot(Math.max(position, attempt.getSnapshotPosition())), Snapshot::close)
        .thenComposeAsync(
            snapshot ->
                Attempt.runCatching(() -> validateReads(validator))
                    .whenComplete(
                        (isValid, failure) -> {
                          if (failure != null || !isValid) {
                            snapshot.close();
                          }
                        })
                    .thenCompose(
                        isValid ->
                            isValid
                                ? compareReads(
                                    List.of(),
                                    CompletableFuture.completedFuture(snapshot),
                                    this::moveToSnapshot)
                                : CompletableFuture.completedFuture(false)),
            context.workers());
  }

  private CompletableFuture<Boolean> validateReads(RemoteTransaction validator) {
    attempt.checkReadSetIsComplete();
    var plan = new CommitPlan(attempt.getSnapshot());
    reads.addTo(plan);
    return makeCancelable(validator.commitWithoutLocks(plan), _ -> {})
        .thenApply(OptionalLong::isPresent);
  }

  private void closeIfUnused(Snapshot snapshot) {
    if (!snapshot.equals(attempt.getSnapshot())) {
      snapshot.close();
    }
  }

  private boolean includesPosition(long position) {
    return position <= attempt.getSnapshotPosition() && !attempt.getSnapshot().isProvisional();
  }

  private void markStrict() {
    prefetchedReadIndex = null;
    isSnapshotStrict = true;
  }

  private CompletableFuture<Snapshot> acquireSnapshot(long position) {
    List<Long> ownPositions = attempt.getSnapshot().getOwnCommitPositions();
    return attempt
        .services()
        .snapshots()
        .acquireSnapshot(
            ownPositions.isEmpty() ? position : Math.max(position, ownPositions.getLast()));
  }

  /**
   * Returns whether {@code comparedReads} have the same results on {@code newSnapshot}, which is
   * closed unless {@code action} moves there.
   */
  private CompletableFuture<Boolean> compareReads(
      List<ReadSet.Read> comparedReads,
      CompletableFuture<Snapshot> newSnapshot,
      BiConsumer<Snapshot, Optional<byte[]>> action) {
    return makeCancelable(newSnapshot, Snapshot::close)
        .thenCompose(
            snapshot -> {
              long startNanos = context.getNowNanos();
              return findChangedRead(comparedReads, snapshot)
                  .thenApply(
                      changedKey -> {
                        if (context.getNowNanos() - startNanos
                            >= LONG_COMPARISON_DURATION.toNanos()) {
                          hasSlowReads = true;
                        }
                        action.accept(snapshot, changedKey);
                        return changedKey.isEmpty();
                      })
                  .whenComplete((_, _) -> closeIfUnused(snapshot));
            });
  }

  private CompletableFuture<Optional<byte[]>> findChangedRead(
      List<ReadSet.Read> comparedReads, Snapshot snapshot) {
    // With nothing to read again, no thread can block on the disk.
    return !writes.hasStages()
            && (comparedReads.isEmpty() || includesPosition(snapshot.getPosition()))
        ? CompletableFuture.completedFuture(Optional.empty())
        : new ReadComparison(comparedReads, snapshot, context.workers(), this::checkCancellation)
            .findChangedRead();
  }

  void checkCancellation() {
    attempt.lifecycle().checkActiveOrCommitting();
    if (isCanceled) {
      throw createCancellationException();
    }
  }

  /** {@code discardResult} receives a result that arrives after {@link #cancelRefresh}. */
  private <T> CompletableFuture<T> makeCancelable(
      CompletableFuture<T> future, Consumer<T> discardResult) {
    if (future.isDone()) {
      return future;
    }
    var wait = new CompletableFuture<T>();
    lastWait = wait;
    if (isCanceled) {
      wait.completeExceptionally(createCancellationException());
    }
    var _ =
        future.whenComplete(
            (result, failure) -> {
              if (failure != null) {
                wait.completeExceptionally(failure);
              } else if (!wait.complete(result)) {
                discardResult.accept(result);
              }
            });
    return wait;
  }

  private static TransactionException createCancellationException() {
    return new TransactionException(
        TransactionException.Reason.LOCK_NOT_AVAILABLE,
        "the refresh of the transaction's reads was canceled");
  }

  private void moveToSnapshot(Snapshot newSnapshot, Optional<byte[]> changedKey) {
    writes.checkStagesAreOpen(newSnapshot);
    if (changedKey.isPresent()) {
      if (isSnapshotStrict) {
        recordLostRows(newSnapshot);
      }
      throw TransactionException.createReadConflict(Keys.getRelationId(changedKey.get()));
    }
    attempt.lifecycle().replaceSnapshot(newSnapshot);
  }

  private void recordLostRows(Snapshot newSnapshot) {
    for (byte[] key : listLockedOrWrittenKeys(MAX_EXAMINED_KEY_COUNT)) {
      if (!Arrays.equals(attempt.getSnapshot().get(key), newSnapshot.get(key))) {
        reads
            .findReadingStatement(key)
            .ifPresent(statementId -> attempt.contention().recordLostRow(statementId, key));
      }
    }
  }
}
