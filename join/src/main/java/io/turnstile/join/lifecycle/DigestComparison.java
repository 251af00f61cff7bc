package io.turnstile.join.lifecycle;

import io.turnstile.join.copy.PeerShards;
import io.turnstile.join.copy.ShardVerification;
import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.EventLoop;
import io.turnstile.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares a copy's digests with a peer's, at a barrier that follows the copy. Confined to the
 * lifecycle's event loop.
 */
final class DigestComparison {
  /** This node's digests at the position of {@code barrier}. */
  private record LocalDigests(Cursor barrier, Store.Digests digests) {
    List<Integer> listMismatchedShards(List<Long> peerDigests) {
      return IntStream.range(0, peerDigests.size())
          .filter(
              i ->
                  !digests.cursor().equals(barrier)
                      || !digests.shardDigests().get(i).equals(peerDigests.get(i)))
          .boxed()
          .toList();
    }
  }

  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);
  private static final int QUERIED_PEER_COUNT = 2;

  private final JoinDependencies node;
  private final EventLoop loop;
  private final PeerShards peerShards;

  DigestComparison(JoinDependencies node, EventLoop loop, PeerShards peerShards) {
    this.node = node;
    this.loop = loop;
    this.peerShards = peerShards;
  }

  /**
   * Returns a step that completes with the indexes of the shards whose digests differ from a
   * serving peer's, or else from a trusted copy's, and fails if no comparison was possible. It can
   * be repeated until a shard is replaced.
   *
   * <p>Each repetition appends a barrier, but a peer is asked for the same one until it answers. A
   * peer that lags by more than {@link #PEER_TIMEOUT} would never reach the newest in time.
   */
  Supplier<CompletableFuture<List<Integer>>> createStep(int nodeId) {
    Map<Integer, LocalDigests> awaitedDigestsByNodeId = new HashMap<>();
    return () -> {
      if (!peerShards.getVerification().needsComparison()) {
        // The lost shards were reopened, and none was copied.
        return CompletableFuture.completedFuture(List.of());
      }
      return node.sequencerClient()
          .appendBarrier(nodeId, false)
          .thenCompose(this::getLocalDigests)
          .thenComposeAsync(
              newest ->
                  compareWithServingPeer(nodeId, newest, awaitedDigestsByNodeId)
                      .exceptionallyComposeAsync(_ -> compareWithTrustedCopies(newest), loop),
              loop);
    };
  }

  private CompletableFuture<LocalDigests> getLocalDigests(Cursor barrier) {
    return node.store()
        .getDigests(barrier.position())
        .thenApply(
            digests ->
                new LocalDigests(
                    barrier,
                    digests.orElseThrow(
                        () ->
                            new IllegalStateException(
                                "the local digests at position=%s expired"
                                    .formatted(barrier.position())))));
  }

  /** Asks several peers at once and takes the first answer, so that a paused peer costs no time. */
  private CompletableFuture<List<Integer>> compareWithServingPeer(
      int nodeId, LocalDigests newest, Map<Integer, LocalDigests> awaitedDigestsByNodeId) {
    List<Member> peers =
        node.membershipView().getMembership().orElseThrow().members().stream()
            .filter(member -> member.isServing() && member.nodeId() != nodeId)
            .collect(Collectors.toCollection(ArrayList::new));
    peers.forEach(peer -> awaitedDigestsByNodeId.putIfAbsent(peer.nodeId(), newest));
    Collections.shuffle(peers, node.environment().getRandom());
    var firstResult = new CompletableFuture<List<Integer>>();
    CompletableFuture<?>[] calls =
        peers.stream()
            .limit(QUERIED_PEER_COUNT)
            .map(
                peer ->
                    compareWithPeer(
                            peer, awaitedDigestsByNodeId.getOrDefault(peer.nodeId(), newest))
                        .thenAcceptAsync(
                            result -> {
                              awaitedDigestsByNodeId.remove(peer.nodeId());
                              result.ifPresent(firstResult::complete);
                            },
                            loop))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(calls)
            .whenCompleteAsync(
                (_, _) ->
                    firstResult.completeExceptionally(
                        new IllegalStateException("no serving peer returned digests")),
                loop);
    return firstResult;
  }

  /** Completes with empty if {@code peer} has no digests at the barrier of {@code local}. */
  private CompletableFuture<Optional<List<Integer>>> compareWithPeer(
      Member peer, LocalDigests local) {
    return node.network()
        .call(
            peer.getPeerAddress(),
            ReadyBarrier.GET_DIGESTS,
            local.barrier().position(),
            PEER_TIMEOUT)
        .thenApply(
            answer ->
                answer
                    .digests()
                    .filter(digests -> digests.cursor().equals(local.barrier()))
                    .map(digests -> local.listMismatchedShards(digests.shardDigests())));
  }

  /** Compares each unverified shard with the members that have a trusted copy of that shard. */
  private CompletableFuture<List<Integer>> compareWithTrustedCopies(LocalDigests local) {
    ShardVerification verification = peerShards.getVerification();
    int shardCount = node.membershipView().getMembership().orElseThrow().shardCount();
    List<Integer> unverifiedIndexes =
        IntStream.range(0, shardCount)
            .filter(i -> verification.getStatus(i) != ShardVerification.Status.VERIFIED)
            .boxed()
            .toList();
    return peerShards
        .findTrustedCopies(unverifiedIndexes, local.barrier())
        .thenApply(
            copies -> {
              List<Long> digests = new ArrayList<>(local.digests().shardDigests());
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
                          .formatted(local.barrier().position(), shardIndex, peerDigests));
                }
                digests.set(shardIndex, peerDigests.getFirst());
              }
              return local.listMismatchedShards(digests);
            });
  }
}
