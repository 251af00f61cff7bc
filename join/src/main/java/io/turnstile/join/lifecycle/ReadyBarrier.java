package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.storage.Store;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The check of the log and the lag that a node passes at a fresh barrier before it serves, and the
 * server side of {@link DigestComparison}.
 */
final class ReadyBarrier {
  /** Empty if the peer does not serve or has no digests at the requested barrier. */
  record PeerDigests(Optional<Store.Digests> digests) {}

  static final RpcMethod<LogPosition, PeerDigests> GET_DIGESTS =
      RpcMethod.of("join.getDigests", TrafficClass.CONTROL, LogPosition.class, PeerDigests.class);

  private final JoinDependencies node;
  private final Executor diskWorker;
  private final JoinProgress progress;

  ReadyBarrier(JoinDependencies node, EventLoop loop, Executor diskWorker, JoinProgress progress) {
    this.node = node;
    this.diskWorker = diskWorker;
    this.progress = progress;
    node.network()
        .register(
            GET_DIGESTS,
            loop,
            position ->
                progress.isServing()
                    ? node.store().getDigests(position).thenApply(PeerDigests::new)
                    : CompletableFuture.completedFuture(new PeerDigests(Optional.empty())));
  }

  /**
   * Appends a barrier, applies the log through it, and returns how long that took. Returns empty if
   * this node's log contradicts the barrier, because it has commits that a recovery has discarded.
   */
  CompletableFuture<Optional<Duration>> applyThroughNewBarrier(int nodeId) {
    LogPosition endPosition = node.changeLog().getLastBounds().end().position();
    List<Cursor> shardCursors = node.store().listUnconfirmedCursors();
    return node.sequencerClient()
        .appendBarrier(nodeId, false)
        .thenCompose(
            barrier -> {
              if (!barrier.position().isAfter(endPosition)) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              rejectDiscardedCursors(shardCursors, barrier);
              return applyThrough(barrier);
            });
  }

  /** A forced recovery can discard the barrier that {@code step} waits for, so it is repeated. */
  <T> CompletableFuture<T> failAtRecovery(CompletableFuture<T> step) {
    long recoveryCount =
        Terms.getRecoveryCount(node.membershipView().getMembership().orElseThrow().term());
    Registration registration =
        node.changeLog()
            .addListener(
                batch -> {
                  if (Terms.getRecoveryCount(batch.getTerm()) > recoveryCount) {
                    step.completeExceptionally(
                        new IllegalStateException(
                            "a forced recovery has begun term=" + batch.getTerm()));
                  }
                });
    var _ = step.whenComplete((_, _) -> registration.cancel());
    return step;
  }

  /**
   * A barrier follows every commit from before its request, so a later one of {@code shardCursors}
   * belongs to a discarded history. The shard's files stay until another node offers a copy.
   */
  private void rejectDiscardedCursors(List<Cursor> shardCursors, Cursor barrier) {
    if (node.membershipView()
        .getMembership()
        .filter(view -> view.history().hasRecovery())
        .isPresent()) {
      shardCursors.stream()
          .filter(cursor -> cursor.position().isAfter(barrier.position()))
          .forEach(node.store()::rejectUnconfirmedCursor);
    }
  }

  private CompletableFuture<Optional<Duration>> applyThrough(Cursor barrier) {
    progress.setBarrier(barrier.position());
    Clock clock = node.environment().getClock();
    long startNanos = clock.getMonotonicNanos();
    return node.store()
        .waitUntilApplied(barrier.position())
        .thenApply(_ -> Duration.ofNanos(clock.getMonotonicNanos() - startNanos))
        .thenApplyAsync(lag -> isInLog(barrier) ? Optional.of(lag) : Optional.empty(), diskWorker);
  }

  /** The position alone proves nothing: the tail can come from a node with discarded commits. */
  private boolean isInLog(Cursor barrier) {
    return switch (node.changeLog().read(barrier, 0)) {
      case ReadResult.Batches _ -> true;
      case ReadResult.Diverged _ -> false;
      case ReadResult.Purged _, ReadResult.Damaged _ ->
          throw new IllegalStateException("the change log cannot be read at barrier=" + barrier);
    };
  }
}
