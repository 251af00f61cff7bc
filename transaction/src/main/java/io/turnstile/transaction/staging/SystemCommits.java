package io.turnstile.transaction.staging;

import io.turnstile.transaction.attempt.CommitPlan;
import io.turnstile.transaction.attempt.RemoteTransaction;
import io.turnstile.transaction.snapshot.Snapshot;
import io.turnstile.transaction.snapshot.SnapshotProvider;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the internal transactions that maintain stages, and those of {@code verify}. Thread-safe.
 */
public final class SystemCommits {
  private final SnapshotProvider snapshots;
  private final Executor workers;
  private final Supplier<CompletableFuture<Long>> readIndexes;
  private final Supplier<RemoteTransaction> remoteFactory;

  public SystemCommits(
      SnapshotProvider snapshots,
      Executor workers,
      Supplier<CompletableFuture<Long>> readIndexes,
      Supplier<RemoteTransaction> remoteFactory) {
    this.readIndexes = readIndexes;
    this.snapshots = snapshots;
    this.workers = workers;
    this.remoteFactory = remoteFactory;
  }

  /**
   * Runs {@code planner} on a worker, on newer snapshots until its plan commits or it throws.
   * Returns the commit's position, or the snapshot's if the plan has no mutations.
   */
  public CompletableFuture<Long> commit(long minimumPosition, Consumer<CommitPlan> planner) {
    RemoteTransaction remote = remoteFactory.get();
    return attemptCommit(remote, minimumPosition, planner).whenComplete((_, _) -> remote.release());
  }

  /** Returns a snapshot that includes {@code minimumPosition}, which the caller must close. */
  public CompletableFuture<Snapshot> acquireSnapshot(long minimumPosition) {
    return snapshots.acquireSnapshot(minimumPosition);
  }

  /** Like {@link #acquireSnapshot}, for one that includes every acknowledged commit. */
  public CompletableFuture<Snapshot> acquireStrictSnapshot() {
    return readIndexes.get().thenCompose(snapshots::acquireSnapshot);
  }

  /** Returns an internal transaction, which the caller must release. */
  public RemoteTransaction createTransaction() {
    return remoteFactory.get();
  }

  private CompletableFuture<Long> attemptCommit(
      RemoteTransaction remote, long minimumPosition, Consumer<CommitPlan> planner) {
    return snapshots
        .acquireSnapshot(minimumPosition)
        .thenComposeAsync(
            snapshot -> {
              try (snapshot) {
                var plan = new CommitPlan(snapshot);
                planner.accept(plan);
                return plan.getMutations().isEmpty()
                    ? CompletableFuture.completedFuture(OptionalLong.of(snapshot.getPosition()))
                    : remote.commitWithoutLocks(plan);
              }
            },
            workers)
        .thenCompose(
            position ->
                position.isPresent()
                    ? CompletableFuture.completedFuture(position.getAsLong())
                    : attemptCommit(remote, remote.getRequiredPosition(), planner));
  }
}
