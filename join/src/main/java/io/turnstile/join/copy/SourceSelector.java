package io.turnstile.join.copy;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.RetentionSlot;
import io.turnstile.runtime.Futures;
import io.turnstile.sequencer.MemberProgress;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.Offer;
import io.turnstile.snapshot.SnapshotProtocol.SharedSnapshot;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.FileReuse;
import io.turnstile.storage.FileSample;
import io.turnstile.transport.RpcException;
import io.turnstile.transport.RpcMethod;
import java.io.Serial;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses each shard's source. The choice depends only on the membership view, on which nodes
 * answer and on the joiner's zone and old files. Joiners of one zone with the same old files, or
 * none, therefore agree on it and share snapshots, without a coordinator.
 */
final class SourceSelector {
  /** Where a joiner's log and its cyclic order of shards begin. */
  record StartingPoint(Cursor logStart, int firstShardIndex) {}

  /** No node offers the shard at present. */
  static final class NoSourceException extends IllegalStateException {
    @Serial private static final long serialVersionUID = 1;

    NoSourceException() {
      super("no serving node is available as a source");
    }
  }

  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(30);

  /** Long, because nodes that are known to be down are not asked. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(30);

  /** Added for a source that sends no chunks, because finding that out takes up to a minute. */
  private static final Duration EXTRA_AVOIDANCE_DURATION = Duration.ofMinutes(10);

  /** Sources that save nearly as much as the best one count as equal to it. */
  private static final double SAVING_TOLERANCE = 0.05;

  /** A source in another zone must save this share of the old files to replace a local one. */
  private static final double MIN_REMOTE_SAVING = 0.9;

  private static final int LOG_HOLDER_COUNT = 2;

  private final CopyContext context;
  private final TransferContext transfer;
  private final PeerShards peerShards;
  private final FileReuse reuse;
  private final Map<Integer, Long> lastFailureNanos = new HashMap<>();
  private String lastFailure = "";

  /** By shard index. */
  private final Map<Integer, Integer> installedSourceNodeIds = new HashMap<>();

  /**
   * The nodes that have been asked to keep this node's log. Only they, so that a lost joiner costs
   * the others no disk space.
   */
  private final Set<Integer> logHolderNodeIds = new TreeSet<>();

  private final SourceRanking ranking;

  SourceSelector(CopyContext context, PeerShards peerShards, FileReuse reuse) {
    this.reuse = reuse;
    this.peerShards = peerShards;
    this.context = context;
    transfer = context.transfer();
    ranking = new SourceRanking(context);
  }

  /** Includes the nodes that began to serve after {@code position}, for a resumed copy. */
  void extendCohortTo(LogPosition position) {
    ranking.extendCohortTo(position);
  }

  private void avoidSource(int sourceNodeId) {
    lastFailureNanos.merge(sourceNodeId, transfer.getNowNanos(), Math::max);
  }

  /** Avoids a source that answers, but fails to send chunks, for as long as there are others. */
  void avoidUndeliveringSource(int sourceNodeId) {
    lastFailureNanos.put(sourceNodeId, transfer.getNowNanos() + EXTRA_AVOIDANCE_DURATION.toNanos());
  }

  void recordInstallation(SnapshotManifest manifest) {
    installedSourceNodeIds.put(manifest.shardIndex(), manifest.sourceNodeId());
  }

  /** Avoids the node from which the shard was last copied, if this process has copied it. */
  void avoidInstalledSource(int shardIndex) {
    Optional.ofNullable(installedSourceNodeIds.remove(shardIndex)).ifPresent(this::avoidSource);
  }

  /** Describes the last request that a source has refused or not answered; empty if none has. */
  String getLastFailure() {
    return lastFailure;
  }

  /** Avoids the source of a snapshot that could not be installed, and tells it so. */
  void rejectSnapshot(SnapshotManifest manifest) {
    avoidSource(manifest.sourceNodeId());
    var _ =
        transfer
            .network()
            .call(
                manifest.sourceAddress(),
                SnapshotProtocol.REPORT_REJECTION,
                manifest.snapshotId(),
                OPEN_TIMEOUT);
  }

  /** Asks some serving nodes to keep the log after {@code position}, in case this node stops. */
  void requestLogRetention(LogPosition position) {
    Stream.of(ranking.listRegularSources(), ranking.listRegularSourcesOfAllZones())
        .flatMap(members -> rotateAvailable(members, 0))
        .distinct()
        .limit(LOG_HOLDER_COUNT)
        .forEach(member -> logHolderNodeIds.add(member.nodeId()));
    new MemberProgress(
            RetentionSlot.Kind.JOINER,
            context.localNode().getNodeId(),
            position,
            List.copyOf(logHolderNodeIds))
        .sendToSequencer(transfer.network(), context.getMembership());
  }

  /** Finds the snapshots that other joiners are copying, so that this one can share them. */
  CompletableFuture<StartingPoint> findStartingPoint(Cursor barrier) {
    ranking.startCohort(barrier.position());
    return Futures.collectAll(
            ranking.listRegularSources().stream()
                .limit(context.getMembership().shardCount())
                .map(this::probeSource)
                .toList())
        .thenApplyAsync(
            answers -> {
              List<Offer> offers = answers.stream().flatMap(Optional::stream).toList();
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
              ranking.extendCohortTo(logStart.position());
              return new StartingPoint(
                  logStart, active.stream().mapToInt(SharedSnapshot::shardIndex).min().orElse(0));
            },
            transfer.loop());
  }

  /**
   * Opens a snapshot on the node that saves the most bytes, or else on the shard's regular source.
   */
  CompletableFuture<SnapshotManifest> openSnapshot(int shardIndex, LogPosition minimumPosition) {
    var request = new SnapshotProtocol.OpenRequest(shardIndex, minimumPosition);
    return reuse
        .sampleFiles(shardIndex)
        .thenComposeAsync(sample -> findSavingSources(shardIndex, sample), transfer.loop())
        .thenComposeAsync(
            sources ->
                sources.isEmpty()
                    ? listRegularSources(request)
                    : CompletableFuture.completedFuture(sources),
            transfer.loop())
        .thenCompose(sources -> findReadySource(sources, 0))
        .thenCompose(
            source -> callSource(source, SnapshotProtocol.OPEN_SNAPSHOT, request, OPEN_TIMEOUT))
        .exceptionallyComposeAsync(
            failure ->
                Futures.unwrapFailure(failure) instanceof NoSourceException
                    ? openRepairSnapshot(request)
                    : CompletableFuture.failedFuture(failure),
            transfer.loop())
        .thenApplyAsync(this::admitSnapshot, transfer.loop());
  }

  /** A snapshot can be ahead of the log, which marks the directory only at the finalization. */
  private SnapshotManifest admitSnapshot(SnapshotProtocol.OpenResponse response) {
    transfer.environment().getVersionGate().admitVersion(response.clusterVersion());
    return response.manifest();
  }

  /** Fails unless some node offers a snapshot of the shard. */
  CompletableFuture<Boolean> findAvailableSource(int shardIndex) {
    return findOtherSource(shardIndex, context.localNode().getNodeId());
  }

  /** Like {@link #findAvailableSource}, but does not count {@code excludedNodeId}. */
  CompletableFuture<Boolean> findOtherSource(int shardIndex, int excludedNodeId) {
    return findServingSource(excludedNodeId)
        .exceptionallyComposeAsync(
            _ ->
                findRepairSource(shardIndex)
                    .thenApply(
                        source -> {
                          if (source.nodeId() == excludedNodeId) {
                            throw new NoSourceException();
                          }
                          return true;
                        }),
            transfer.loop());
  }

  private CompletableFuture<SnapshotProtocol.OpenResponse> openRepairSnapshot(
      SnapshotProtocol.OpenRequest request) {
    return findRepairSource(request.shardIndex())
        .thenCompose(
            source ->
                transfer
                    .network()
                    .call(
                        source.getPeerAddress(),
                        SnapshotProtocol.OPEN_REPAIR_SNAPSHOT,
                        request,
                        OPEN_TIMEOUT))
        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(new NoSourceException()));
  }

  /**
   * Finds a member that does not serve, but whose shard is intact and has applied this node's log.
   * The choice is random, because a copy can have damage that its node has not found.
   */
  private CompletableFuture<Member> findRepairSource(int shardIndex) {
    // Otherwise all joiners would query each other whenever their sources are briefly unavailable.
    // No node may serve until a voter has its copy.
    if (peerShards.getVerification().areAllUnverified()
        && context
            .getMembership()
            .findMember(context.localNode().getNodeId())
            .filter(Member::isVoter)
            .isEmpty()
        && context.listOtherServingMembers().findAny().isPresent()) {
      return CompletableFuture.failedFuture(new NoSourceException());
    }
    return peerShards
        .findTrustedCopies(List.of(shardIndex), context.changeLog().getLastBounds().end())
        .thenApply(
            copies -> {
              List<Member> sources =
                  copies.getFirst().stream()
                      .flatMap(
                          copy ->
                              context
                                  .getMembership()
                                  .findMember(copy.nodeId())
                                  // Without commits, the view lists a restarted node as serving.
                                  .filter(member -> !member.isServing() || !copy.isServing())
                                  .stream())
                      .toList();
              if (sources.isEmpty()) {
                throw new NoSourceException();
              }
              return sources.get(transfer.environment().getRandom().nextInt(sources.size()));
            });
  }

  private CompletableFuture<Boolean> findServingSource(int excludedNodeId) {
    var answer = new CompletableFuture<Boolean>();
    var _ =
        Futures.collectAll(
                context
                    .listOtherServingMembers()
                    .filter(member -> member.nodeId() != excludedNodeId)
                    .map(
                        member ->
                            transfer
                                .network()
                                .call(
                                    member.getPeerAddress(),
                                    SnapshotProtocol.LIST_SNAPSHOTS,
                                    new RpcMethod.Empty(),
                                    PROBE_TIMEOUT)
                                .thenApply(_ -> answer.complete(true)))
                    .toList())
            .whenComplete((_, _) -> answer.completeExceptionally(new NoSourceException()));
    return answer;
  }

  /**
   * Returns whether the snapshot's source answers and still holds it. A dropped connection says
   * nothing about the source, so the call is then repeated once.
   */
  CompletableFuture<Boolean> hasLease(SnapshotManifest manifest) {
    Supplier<CompletableFuture<Boolean>> renewLease =
        () ->
            transfer
                .network()
                .call(
                    manifest.sourceAddress(),
                    SnapshotProtocol.RENEW_LEASE,
                    manifest.snapshotId(),
                    PROBE_TIMEOUT);
    return renewLease
        .get()
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure) instanceof RpcException e
                        && e.getReason() == RpcException.Reason.CONNECTION_LOST
                    ? renewLease.get()
                    : CompletableFuture.failedFuture(failure))
        .exceptionallyAsync(
            _ -> {
              avoidSource(manifest.sourceNodeId());
              return false;
            },
            transfer.loop());
  }

  /**
   * Returns the nodes that share the most, and a significant part, of the files in {@code sample}.
   */
  private CompletableFuture<List<Member>> findSavingSources(int shardIndex, FileSample sample) {
    List<Member> candidates = sample.totalBytes() == 0 ? List.of() : listCandidates(shardIndex);
    var request = new SnapshotProtocol.ComparisonRequest(shardIndex, sample);
    boolean hasLocalSource = !candidates.isEmpty() && ranking.isLocal(candidates.getFirst());
    return Futures.collectAll(
            candidates.stream()
                .map(
                    member -> {
                      double minBytes =
                          hasLocalSource && !ranking.isLocal(member)
                              ? MIN_REMOTE_SAVING * sample.totalBytes()
                              : 0;
                      return callSource(
                              member, SnapshotProtocol.COMPARE_FILES, request, PROBE_TIMEOUT)
                          .thenApply(savedBytes -> savedBytes >= minBytes ? savedBytes : 0L)
                          .exceptionally(_ -> 0L);
                    })
                .toList())
        .thenApply(
            savings -> {
              double minSavedBytes =
                  savings.stream().mapToLong(Long::longValue).max().orElse(0)
                      - SAVING_TOLERANCE * sample.totalBytes();
              return IntStream.range(0, savings.size())
                  .filter(i -> minSavedBytes > 0 && savings.get(i) >= minSavedBytes)
                  .mapToObj(candidates::get)
                  .toList();
            });
  }

  /**
   * Lists the shard's regular source first if it shares a snapshot. If it has none, a node of this
   * zone that has just joined makes the new one in preference, which spares the nodes that carry
   * the load.
   */
  private CompletableFuture<List<Member>> listRegularSources(SnapshotProtocol.OpenRequest request) {
    List<Member> candidates = listCandidates(request.shardIndex());
    if (candidates.isEmpty()) {
      lastFailureNanos.clear();
      return CompletableFuture.failedFuture(new NoSourceException());
    }
    List<Member> recentJoiners =
        rotateAvailable(ranking.listRecentLocalJoiners(), request.shardIndex()).toList();
    return listSnapshots(candidates.getFirst())
        .thenApply(
            offer ->
                offer.snapshots().stream()
                        .anyMatch(
                            snapshot ->
                                snapshot.shardIndex() == request.shardIndex()
                                    && !snapshot
                                        .cursor()
                                        .position()
                                        .isBefore(request.minimumPosition()))
                    ? candidates
                    : Stream.concat(recentJoiners.stream(), candidates.stream())
                        .distinct()
                        .toList());
  }

  /** Returns the first ready candidate from {@code index} on, or else the first of all. */
  private CompletableFuture<Member> findReadySource(List<Member> candidates, int index) {
    if (index == candidates.size()) {
      return CompletableFuture.completedFuture(candidates.getFirst());
    }
    return listSnapshots(candidates.get(index))
        .thenCompose(
            offer ->
                offer.isReady()
                    ? CompletableFuture.completedFuture(candidates.get(index))
                    : findReadySource(candidates, index + 1));
  }

  /** Returns the serving nodes that have not failed recently, in order of preference. */
  private List<Member> listCandidates(int shardIndex) {
    return ranking.listTiers().stream()
        .flatMap(members -> rotateAvailable(members, shardIndex))
        .distinct()
        .toList();
  }

  private Stream<Member> rotateAvailable(List<Member> members, int shardIndex) {
    return IntStream.range(0, members.size())
        .mapToObj(i -> members.get((shardIndex + i) % members.size()))
        .filter(Member::isServing)
        .filter(
            member -> {
              Long failureNanos = lastFailureNanos.get(member.nodeId());
              return failureNanos == null || transfer.hasElapsed(AVOIDANCE_DURATION, failureNanos);
            });
  }

  private CompletableFuture<Optional<Offer>> probeSource(Member source) {
    return listSnapshots(source).handle((offer, _) -> Optional.ofNullable(offer));
  }

  private CompletableFuture<Offer> listSnapshots(Member source) {
    return callSource(
        source, SnapshotProtocol.LIST_SNAPSHOTS, new RpcMethod.Empty(), PROBE_TIMEOUT);
  }

  private <RequestT, ResponseT> CompletableFuture<ResponseT> callSource(
      Member source, RpcMethod<RequestT, ResponseT> method, RequestT request, Duration timeout) {
    return transfer
        .network()
        .call(source.getPeerAddress(), method, request, timeout)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                avoidSource(source.nodeId());
                lastFailure =
                    "nodeId="
                        + source.nodeId()
                        + " failed: "
                        + Futures.unwrapFailure(failure).getMessage();
              }
            },
            transfer.loop());
  }
}
