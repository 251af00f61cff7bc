package io.turnstile.join.lifecycle;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.copy.PeerShards;
import io.turnstile.join.copy.ShardVerification;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Terms;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import io.turnstile.storage.Store;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The checks that a node passes at a fresh barrier before it serves, and their server side. */
final class ReadyBarrier {
  /** Empty if the peer does not serve or has no digests at the requested barrier. */
  private record PeerDigests(Optional<Store.Digests> digests) {}

  private static final RpcMethod<LogPosition, PeerDigests> GET_DIGESTS =
      RpcMethod.of("join.getDigests", TrafficClass.CONTROL, LogPosition.class, PeerDigests.class);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);
  private static final int QUERIED_PEER_COUNT = 2;

  private final JoinDependencies node;
  private final EventLoop loop;
  private final Executor diskWorker;
  private final JoinProgress progress;
  private final PeerShards peerShards;

  ReadyBarrier(
      JoinDependencies node,
      EventLoop loop,
      Executor diskWorker,
      JoinProgress progress,
      PeerShards peerShards) {
    this.peerShards = peerShards;
    this.node = node;
    this.loop = loop;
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

  /**
   * Appends a barrier, and returns the indexes of the shards whose digests there differ from a
   * serving peer's, or else from a trusted copy's. Fails if no comparison was possible.
   */
  CompletableFuture<List<Integer>> findMismatchedShards(int nodeId) {
    if (!peerShards.getVerification().needsComparison()) {
      // The lost shards were reopened, and none was copied.
      return CompletableFuture.completedFuture(List.of());
    }
    return node.sequencerClient()
        .appendBarrier(nodeId, false)
        .thenCompose(
            barrier ->
                node.store()
                    .getDigests(barrier.position())
                    .thenCombine(
                        fetchPeerDigests(nodeId, barrier)
                            .exceptionallyComposeAsync(_ -> collectShardDigests(barrier), loop),
                        (local, peer) -> {
                          Store.Digests own =
                              local.orElseThrow(
                                  () ->
                                      new IllegalStateException(
                                          "the local digests at position="
                                              + barrier.position()
                                              + " expired"));
                          return IntStream.range(0, peer.shardDigests().size())
                              .filter(
                                  i ->
                                      !own.cursor().equals(barrier)
                                          || !own.shardDigests()
                                              .get(i)
                                              .equals(peer.shardDigests().get(i)))
                              .boxed()
                              .toList();
                        }));
  }

  /**
   * Takes each unverified shard's digest from the members that have a trusted copy of that shard,
   * and the others from this node.
   */
  private CompletableFuture<Store.Digests> collectShardDigests(Cursor barrier) {
    ShardVerification verification = peerShards.getVerification();
    int shardCount = node.membershipView().getMembership().orElseThrow().shardCount();
    List<Integer> unverifiedIndexes =
        IntStream.range(0, shardCount)
            .filter(i -> verification.getStatus(i) != ShardVerification.Status.VERIFIED)
            .boxed()
            .toList();
    return peerShards
        .findTrustedCopies(unverifiedIndexes, barrier)
        .thenCombine(
            node.store().getDigests(barrier.position()),
            (copies, local) -> {
              List<Long> digests = new ArrayList<>(local.orElseThrow().shardDigests());
              for (int i = 0; i < unverifiedIndexes.size(); i++) {
                int shardIndex = unverifiedIndexes.get(i);
                List<PeerShards.ShardReport> reports = copies.get(i);
                List<Long> peerDigests =
                    reports.stream()
                        .flatMap(report -> report.digest().stream())
                        .distinct()
                        .toList();
                // A copy of unknown status can confirm this one, but cannot condemn it.
                if (peerDigests.size() != 1
                    || (reports.getFirst().status() != ShardVerification.Status.VERIFIED
                        && !peerDigests.contains(digests.get(shardIndex)))) {
                  throw new IllegalStateException(
                      "no serving peer returned digests at position=%s, and the trusted copies of shardIndex=%d have digests=%s"
                          .formatted(barrier.position(), shardIndex, peerDigests));
                }
                digests.set(shardIndex, peerDigests.getFirst());
              }
              return new Store.Digests(barrier, digests);
            });
  }

  /** Asks several peers at once and takes the first answer, so that a paused peer costs no time. */
  private CompletableFuture<Store.Digests> fetchPeerDigests(int nodeId, Cursor barrier) {
    List<Member> peers =
        node.membershipView().getMembership().orElseThrow().members().stream()
            .filter(member -> member.isServing() && member.nodeId() != nodeId)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(peers, node.environment().getRandom());
    var firstAnswer = new CompletableFuture<Store.Digests>();
    CompletableFuture<?>[] calls =
        peers.stream()
            .limit(QUERIED_PEER_COUNT)
            .map(
                peer ->
                    node.network()
                        .call(peer.getPeerAddress(), GET_DIGESTS, barrier.position(), PEER_TIMEOUT)
                        .thenAccept(
                            answer ->
                                answer
                                    .digests()
                                    .filter(digests -> digests.cursor().equals(barrier))
                                    .ifPresent(firstAnswer::complete)))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(calls)
            .whenCompleteAsync(
                (_, _) ->
                    firstAnswer.completeExceptionally(
                        new IllegalStateException(
                            "no serving peer returned digests at position=" + barrier.position())),
                loop);
    return firstAnswer;
  }
}
