package io.turnstile.transaction.snapshot;

import io.turnstile.log.Mutation;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.dispute.DisputeTracker;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;

/**
 * Hands out the snapshots of one history of the log. A forced recovery can discard committed
 * records and reuse their positions, so it ends this source, and with it everything that depends on
 * one of its snapshots or positions. See journal/reported-outcomes.md. Thread-safe.
 */
public final class SnapshotProvider {
  private record RetainedCommit(OwnCommits owner, long position) {}

  private final ReadGate gate;
  private final long recoveryCount;
  private final CompletableFuture<Void> historyReached;
  private final Snapshot.DirectoryCache directoryCache = new Snapshot.DirectoryCache();
  private final ScanPageCache scanPages = new ScanPageCache();
  private final DisputeTracker disputes;
  private final Queue<RetainedCommit> retainedCommits = new ConcurrentLinkedQueue<>();
  private volatile boolean isEnded;

  /** {@code historyReached} completes once the store is known to follow this history. */
  public SnapshotProvider(
      ReadGate gate,
      IntPredicate isOwnNodeId,
      long recoveryCount,
      CompletableFuture<Void> historyReached) {
    disputes = new DisputeTracker(isOwnNodeId);
    this.gate = gate;
    this.recoveryCount = recoveryCount;
    this.historyReached = historyReached;
  }

  /** Returns {@link Terms#getRecoveryCount} of this history's terms. */
  public long getRecoveryCount() {
    return recoveryCount;
  }

  public boolean isEnded() {
    return isEnded;
  }

  public boolean isServing() {
    return !isEnded && gate.getNotServingReason().isEmpty();
  }

  /** Returns a position for which {@link #acquireSnapshot} need not wait. */
  public long getAppliedPosition() {
    return gate.getServedPosition();
  }

  /** Fails the transactions of this history. Precedes the first use of the next source. */
  public void end() {
    isEnded = true;
    gate.failWaiters(createRecoveryConflict());
  }

  /** Throws {@code NOT_SERVING} if the gate is closed, or {@code CONFLICT} after {@link #end}. */
  public void checkServing() {
    gate.checkServing();
    if (isEnded) {
      throw createRecoveryConflict();
    }
  }

  /** Returns the newest snapshot once it includes {@code position}, unless the apply stalls. */
  public CompletableFuture<Snapshot> acquireSnapshot(long position) {
    CompletableFuture<ReadView> view = gate.acquireView(historyReached, position);
    if (isEnded && !view.completeExceptionally(createRecoveryConflict())) {
      var _ = view.thenAccept(ReadView::close);
      return CompletableFuture.failedFuture(createRecoveryConflict());
    }
    return view.thenApply(this::createSnapshot);
  }

  /** Adds a commit to {@code owner}, until {@link #releaseAppliedCommits} finds it applied. */
  public void addOwnCommit(OwnCommits owner, long position, List<Mutation> mutations) {
    owner.add(recoveryCount, position, mutations);
    retainedCommits.add(new RetainedCommit(owner, position));
  }

  /**
   * Keeps the collector from copying the last writes of thousands of idle clients. One thread calls
   * it.
   */
  public void releaseAppliedCommits() {
    long appliedPosition = gate.getServedPosition();
    while (!retainedCommits.isEmpty() && retainedCommits.element().position <= appliedPosition) {
      retainedCommits.remove().owner.releaseThrough(recoveryCount, appliedPosition);
    }
  }

  /** Takes ownership of {@code view}, which is of this history. */
  public Snapshot createSnapshot(ReadView view) {
    return new Snapshot(view, directoryCache, scanPages, disputes);
  }

  public static TransactionException createRecoveryConflict() {
    return new TransactionException(
        TransactionException.Reason.CONFLICT,
        "could not serialize access: the cluster was recovered after the transaction began");
  }
}
