package io.turnstile.join.copy;

import io.turnstile.join.copy.SnapshotProtocol.Offer;
import io.turnstile.join.copy.SnapshotProtocol.SharedSnapshot;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses each shard's source. The choice depends only on the membership view and on which nodes
 * answer, so joiners agree on it, and therefore share snapshots, without a coordinator.
 */
final class SourceSelector {
  /** Where a joiner's log and its cyclic order of shards begin. */
  record StartingPoint(Cursor logStart, int firstShardIndex) {}

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(30);

  /** With this many nodes that do not vote, no voter is used as a source. */
  private static final int SUFFICIENT_SOURCE_COUNT = 4;

  private final CopyContext context;
  private final Map<Integer, Long> lastFailureNanos = new HashMap<>();

  /** Nodes that began to serve after this position were joining together with this one. */
  private LogPosition cohortPosition = new LogPosition(Long.MAX_VALUE);

  SourceSelector(CopyContext context) {
    this.context = context;
  }

  /** Returns whether {@code member} may hold snapshots that it received as a joiner. */
  boolean isInCohort(Member member) {
    return member.servingSince().map(since -> since.isAfter(cohortPosition)).orElse(true);
  }

  /** Includes the nodes that began to serve after {@code position}, for a resumed copy. */
  void extendCohortTo(LogPosition position) {
    cohortPosition = Collections.min(List.of(cohortPosition, position));
  }

  void avoidSource(int sourceNodeId) {
    lastFailureNanos.put(sourceNodeId, context.getNowNanos());
  }

  /** Avoids the source of a snapshot that could not be installed, and tells it so. */
  void rejectSnapshot(SnapshotManifest manifest) {
    avoidSource(manifest.sourceNodeId());
    var _ =
        context
            .node()
            .network()
            .call(
                manifest.sourceAddress(),
                SnapshotProtocol.REPORT_REJECTION,
                manifest.snapshotId(),
                OPEN_TIMEOUT);
  }

  /** Finds the snapshots that other joiners are copying, so that this one can share them. */
  CompletableFuture<StartingPoint> findStartingPoint(Cursor barrier) {
    cohortPosition = barrier.position();
    List<CompletableFuture<Optional<Offer>>> probes =
        rankSources(false).stream()
            .limit(context.getMembership().shardCount())
            .map(this::probeSource)
            .toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> {
              List<Offer> offers =
                  probes.stream().flatMap(probe -> probe.resultNow().stream()).toList();
              List<SharedSnapshot> active =
                  offers.stream()
                      .flatMap(offer -> offer.snapshots().stream())
                      .filter(SharedSnapshot::isActive)
                      .toList();
              Cursor logStart =
                  Stream.concat(
                          offers.stream().map(Offer::appliedCursor),
                          active.stream().map(SharedSnapshot::cursor))
                      .reduce(
                          barrier,
                          (oldest, cursor) ->
                              cursor.position().isBefore(oldest.position()) ? cursor : oldest);
              cohortPosition = logStart.position();
              return new StartingPoint(
                  logStart, active.stream().mapToInt(SharedSnapshot::shardIndex).min().orElse(0));
            },
            context.loop());
  }

  /**
   * Opens the snapshot that the shard's regular source shares. If it has none, a node that has just
   * joined makes the new one in preference, which spares the nodes that carry the load.
   */
  CompletableFuture<SnapshotManifest> openSnapshot(int shardIndex, LogPosition minimumPosition) {
    Optional<Member> newcomer = chooseSource(rankSources(true), shardIndex);
    Optional<Member> regular =
        chooseSource(rankSources(false), shardIndex)
            .or(() -> newcomer)
            .or(() -> chooseSource(context.listOtherServingMembers().toList(), shardIndex));
    if (regular.isEmpty()) {
      lastFailureNanos.clear();
      return CompletableFuture.failedFuture(
          new IllegalStateException("no serving node is available as a source"));
    }
    var request = new SnapshotProtocol.OpenRequest(shardIndex, minimumPosition);
    return probeSource(regular.get())
        .thenComposeAsync(
            offer -> {
              boolean isShared =
                  offer
                      .orElseThrow(
                          () ->
                              new IllegalStateException(
                                  "sourceNodeId="
                                      + regular.get().nodeId()
                                      + " does not offer snapshots"))
                      .snapshots()
                      .stream()
                      .anyMatch(
                          snapshot ->
                              snapshot.shardIndex() == shardIndex
                                  && !snapshot.cursor().position().isBefore(minimumPosition));
              if (isShared || newcomer.isEmpty()) {
                return callSource(
                    regular.get(), SnapshotProtocol.OPEN_SNAPSHOT, request, OPEN_TIMEOUT);
              }
              return callSource(
                      newcomer.get(),
                      SnapshotProtocol.LIST_SNAPSHOTS,
                      new RpcMethod.Empty(),
                      getProbeTimeout())
                  .thenCompose(
                      _ ->
                          callSource(
                              newcomer.get(),
                              SnapshotProtocol.OPEN_SNAPSHOT,
                              request,
                              OPEN_TIMEOUT));
            },
            context.loop());
  }

  /** Returns whether the snapshot's source answers and still holds it. */
  CompletableFuture<Boolean> hasLease(SnapshotManifest manifest) {
    var renewal = new SnapshotProtocol.Claim(manifest.snapshotId(), 0, List.of(), false);
    return context
        .node()
        .network()
        .call(manifest.sourceAddress(), SnapshotProtocol.CLAIM_CHUNKS, renewal, getProbeTimeout())
        .handle((grant, _) -> grant != null && grant.hasLease());
  }

  private Duration getProbeTimeout() {
    return PROBE_TIMEOUT.multipliedBy(context.getTimeoutFactor());
  }

  private Optional<Member> chooseSource(List<Member> candidates, int shardIndex) {
    return IntStream.range(0, candidates.size())
        .mapToObj(i -> candidates.get((shardIndex + i) % candidates.size()))
        .filter(
            member -> {
              Long failureNanos = lastFailureNanos.get(member.nodeId());
              return failureNanos == null || context.hasElapsed(AVOIDANCE_DURATION, failureNanos);
            })
        .findFirst();
  }

  /** Returns the serving nodes inside or outside the cohort, without voters where possible. */
  private List<Member> rankSources(boolean isInCohort) {
    int sequencerNodeId = context.getMembership().sequencerNodeId();
    List<Member> serving =
        context
            .listOtherServingMembers()
            .filter(member -> isInCohort(member) == isInCohort)
            .toList();
    List<Member> nonVoters = serving.stream().filter(member -> !member.isVoter()).toList();
    List<Member> followers =
        serving.stream().filter(member -> member.nodeId() != sequencerNodeId).toList();
    return nonVoters.size() >= SUFFICIENT_SOURCE_COUNT
        ? nonVoters
        : followers.isEmpty() && !isInCohort ? serving : followers;
  }

  private CompletableFuture<Optional<Offer>> probeSource(Member source) {
    return callSource(
            source, SnapshotProtocol.LIST_SNAPSHOTS, new RpcMethod.Empty(), getProbeTimeout())
        .handle((offer, _) -> Optional.ofNullable(offer));
  }

  private <RequestT, ResponseT> CompletableFuture<ResponseT> callSource(
      Member source, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return context
        .node()
        .network()
        .call(source.getPeerAddress(), method, request, timeout)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                avoidSource(source.nodeId());
              }
            },
            context.loop());
  }
}
