package io.turnstile.transaction.attempt;

import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.StagedWrites;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.OriginStatistics;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.staging.StagedKeyScan;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Submits one attempt's commit, and refreshes its reads, until it passes or a read has changed. */
final class AttemptCommitter {
  /**
   * Other loads are likely to rewrite the stage directory during a request that takes this long.
   */
  private static final Duration SLOW_REQUEST_DURATION = Duration.ofMillis(2500);

  /**
   * On a slow link, the staged keys can delay every publication until its read of the directory is
   * stale. After this many slow refusals, they are sent ahead of it.
   */
  private static final int MAX_SLOW_REFUSAL_COUNT = 4;

  private final Attempt attempt;
  private final SnapshotRefresher refresher;
  private final AttemptLocks locks;

  private final OriginContext context;
  private final RemoteTransaction remote;
  private final ReadSet reads;
  private final WriteSet writes;
  private volatile boolean hasCommittedWrites;
  private int slowRefusalCount;
  private boolean shouldOmitStagedKeys;
  private boolean hasLostForwardedRow;
  private boolean shouldYieldToStages;

  AttemptCommitter(Attempt attempt, SnapshotRefresher refresher, AttemptLocks locks) {
    this.attempt = attempt;
    this.refresher = refresher;
    this.locks = locks;

    context = attempt.services().context();
    remote = attempt.remote();
    reads = attempt.reads();
    writes = attempt.writes();
  }

  boolean hasCommittedWrites() {
    return hasCommittedWrites;
  }

  void yieldToStages() {
    shouldYieldToStages = true;
  }

  /** {@code shouldValidateReads} applies to an attempt without writes. */
  CompletableFuture<LogPosition> commit(boolean shouldValidateReads) {
    long startNanos = context.getNowNanos();
    attempt.lifecycle().beginCommit();
    boolean isReadOnly = writes.isEmpty();
    return Attempt.runCatching(() -> isReadOnly ? commitReads(shouldValidateReads) : commitWrites())
        .whenComplete(
            (_, failure) -> {
              hasCommittedWrites = failure == null && !isReadOnly;
              endCommit(failure);
              if (hasCommittedWrites) {
                recordCommit(startNanos);
              }
            })
        .thenApply(LogPosition::new);
  }

  private CompletableFuture<Long> commitReads(boolean shouldValidate) {
    if (locks.findRequiredLockEpoch().isPresent()) {
      return commitLockedReads(remote.listExplicitKeys(), attempt.getSnapshotPosition());
    }
    if (!shouldValidate) {
      return CompletableFuture.completedFuture(attempt.getSnapshotPosition());
    }
    if (reads.isIncomplete()) {
      throw new TransactionException(
          Reason.CONFLICT, "the reads are too many to validate, and need a strict snapshot");
    }
    CompletableFuture<OptionalLong> validation =
        attempt.getSnapshot().hasForwardedValues()
            ? CompletableFuture.completedFuture(OptionalLong.empty())
            : remote.commitWithoutLocks(createPlan());
    return validation.thenCompose(
        position -> {
          if (position.isPresent()) {
            return CompletableFuture.completedFuture(position.getAsLong());
          }

          return refresher.refreshToReadIndex().thenApply(_ -> attempt.getSnapshotPosition());
        });
  }

  /**
   * A reader is serialized at its snapshot, but its client relies on the locked rows until now, and
   * a writer can pass a lock. {@code lockedKeys} have the snapshot's values at {@code position}.
   */
  private CompletableFuture<Long> commitLockedReads(List<byte[]> lockedKeys, long position) {
    return remote
        .commitLockedReads(lockedKeys, position)
        .thenCompose(
            result ->
                result.isPresent()
                    ? CompletableFuture.completedFuture(attempt.getSnapshotPosition())
                    : refresher
                        .requireSameValues(lockedKeys, remote.getRequiredPosition())
                        .thenComposeAsync(
                            newPosition -> commitLockedReads(lockedKeys, newPosition),
                            context.workers()));
  }

  private CompletableFuture<Long> commitWrites() {
    attempt.checkReadSetIsComplete();
    CompletableFuture<Void> relationLocks = locks.lockDeletedRelations();
    return relationLocks.isDone()
        ? relationLocks.thenCompose(_ -> stageIfNeededAndSubmitWrites())
        : relationLocks.thenComposeAsync(_ -> stageIfNeededAndSubmitWrites(), context.workers());
  }

  private CompletableFuture<Long> stageIfNeededAndSubmitWrites() {
    return writes.hasStages() || shouldStageForCommit()
        ? locks.prepareStaging().thenCompose(_ -> stageAndSubmitWrites())
        : submitWrites(!refresher.isSnapshotStrict());
  }

  private boolean shouldStageForCommit() {
    return writes.shouldStageForCommit(attempt.getSnapshot().getDirectory());
  }

  private CompletableFuture<Long> stageAndSubmitWrites() {
    return writes
        .stageForCommit(attempt.getSnapshotPosition(), attempt.getSnapshot().getDirectory())
        .thenCompose(refresher::refresh)
        .thenCompose(_ -> awaitStagedKeys(writes.scanUnlistedStagedKeys()))
        .thenComposeAsync(_ -> submitWrites(false), context.workers());
  }

  /** Waits for others' locks on the keys of {@code scan}. */
  private CompletableFuture<Void> awaitStagedKeys(StagedKeyScan scan) {
    if (scan.isFinished()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.supplyAsync(
            () -> scan.readBatch(attempt.getSnapshot()), context.workers())
        .thenCompose(
            batch -> {
              refresher.checkCancellation();
              return remote.awaitStagedKeys(batch);
            })
        .thenCompose(
            hasOtherLocks ->
                hasOtherLocks ? awaitStagedKeys(scan) : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Long> submitWrites(boolean isRetryable) {
    CommitPlan plan = createPlan();
    if (shouldYieldToStages
        && !plan.getConflictingStages().stream()
            .allMatch(attempt.services().stages()::isReleased)) {
      throw new TransactionException(
          Reason.LOCK_NOT_AVAILABLE, "another transaction has staged an access to a written key");
    }
    StagedWrites staged = writes.listStagedWrites();
    long startNanos = context.getNowNanos();
    return remote
        .commit(
            plan,
            attempt.contention().chooseCommitLocks(isRetryable),
            locks.getPostponedKeys(),
            locks.findRequiredLockEpoch(),
            shouldOmitStagedKeys ? staged.withoutKeys() : staged)
        .thenCompose(
            position -> {
              if (position.isEmpty()) {
                if (wasRequestSlow(startNanos)) {
                  slowRefusalCount++;
                }
                return resubmitWrites();
              }
              attempt
                  .services()
                  .snapshots()
                  .addOwnCommit(
                      attempt.history().commits(), position.getAsLong(), plan.getMutations());
              return CompletableFuture.completedFuture(position.getAsLong());
            });
  }

  private CompletableFuture<Long> resubmitWrites() {
    for (Outcome.ForwardedValue value : remote.getForwardedValues()) {
      if (reads.hasReadOtherValue(value.keyHash(), value.value())) {
        hasLostForwardedRow = true;
        throw TransactionException.createReadConflict(Keys.getRelationId(value.key()));
      }
    }
    return sendStagedKeysAheadIfNeeded()
        .thenCompose(_ -> remote.recordRefusal(attempt.contention().chooseCommitLocks(false)))
        .thenCompose(_ -> refresher.refreshToRecentSnapshot(remote.getRequiredPosition()))
        .thenComposeAsync(
            _ -> shouldStageForCommit() ? stageAndSubmitWrites() : submitWrites(false),
            context.workers());
  }

  private CompletableFuture<Void> sendStagedKeysAheadIfNeeded() {
    if (slowRefusalCount < MAX_SLOW_REFUSAL_COUNT || shouldOmitStagedKeys || !writes.hasStages()) {
      return CompletableFuture.completedFuture(null);
    }
    slowRefusalCount = 0;
    long startNanos = context.getNowNanos();
    // If this request is fast, lock waits have delayed the refusals, and not the link.
    return remote
        .awaitStagedKeys(writes.listStagedWrites())
        .thenAccept(_ -> shouldOmitStagedKeys = wasRequestSlow(startNanos));
  }

  private boolean wasRequestSlow(long startNanos) {
    return context.getNowNanos() - startNanos >= SLOW_REQUEST_DURATION.toNanos();
  }

  private CommitPlan createPlan() {
    var plan = new CommitPlan(attempt.getSnapshot());
    reads.addTo(plan);
    writes.checkStagesAreOpen(attempt.getSnapshot());
    writes.addTo(plan);
    return plan;
  }

  private void recordCommit(long startNanos) {
    OriginStatistics statistics = context.statistics();
    statistics.commitCount.increment();
    if (writes.hasStages()) {
      statistics.stagedCommitCount.increment();
    } else if (attempt.getSnapshot().hasForwardedValues()) {
      statistics.forwardedCommitCount.increment();
    } else if (attempt.getSnapshot().isProvisional()) {
      statistics.unappliedReadCommitCount.increment();
    }
    context.commitLatencyNanos().accept(context.getNowNanos() - startNanos);
  }

  private void endCommit(@Nullable Throwable failure) {
    attempt.recordIfConflict(failure);
    boolean isConflict = Attempt.hasReason(failure, Reason.CONFLICT);
    if (isConflict) {
      if (!refresher.isSnapshotStrict() && (hasLostForwardedRow || !remote.wasRetried())) {
        // The node's own retry keeps the rows for which the refused commit has queued.
        attempt.conflict().set(null);
      }
      context.statistics().conflictCount.increment();
    }
    attempt.lifecycle().endCommit(isConflict);
  }
}
