package io.turnstile.server.verify;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.server.NodeCore;
import io.turnstile.server.verify.VerifyProtocol.DisputesRequest;
import io.turnstile.server.verify.VerifyProtocol.OpenRequest;
import io.turnstile.server.verify.VerifyProtocol.Rewrite;
import io.turnstile.server.verify.VerifyProtocol.Rewrites;
import io.turnstile.server.verify.VerifyProtocol.SessionRequest;
import io.turnstile.server.verify.VerifyProtocol.TargetKey;
import io.turnstile.server.verify.VerifyProtocol.TargetKeys;
import io.turnstile.server.verify.VerifyReport.Scan;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinator's side of all members' sessions at one barrier. Thread-safe. */
final class ClusterScan {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PING_INTERVAL = ScanSessions.SESSION_TIMEOUT.dividedBy(6);
  private static final Logger logger = LoggerFactory.getLogger(ClusterScan.class);

  private final Network network;
  private final NodeCore core;
  private final EventLoop loop;
  private final long sessionId;
  private final Duration timeout;
  private final Map<Integer, RemoteReplica> replicasByNodeId = new ConcurrentSkipListMap<>();
  private volatile List<Member> members = List.of();
  private volatile boolean isClosed;

  ClusterScan(Network network, NodeCore core, EventLoop loop, long sessionId, Duration timeout) {
    this.network = network;
    this.core = core;
    this.loop = loop;
    this.sessionId = sessionId;
    this.timeout = timeout;
  }

  /** Appends a barrier, at which every member that has an address summarizes {@code scope}. */
  CompletableFuture<VerifyReport> openSessions(KeyRangeSet scope) {
    return core.getSequencerClient()
        .appendBarrier(core.getLifecycle().getStatus().nodeId(), /* retainsSnapshot= */ true)
        .orTimeout(BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(barrier -> openSessionsAt(barrier.position(), scope));
  }

  /** Returns the members that were scanned, by node ID. */
  List<RemoteReplica> listReplicas() {
    return List.copyOf(replicasByNodeId.values());
  }

  Optional<RemoteReplica> findReplica(int nodeId) {
    return Optional.ofNullable(replicasByNodeId.get(nodeId));
  }

  /** Asks the member with the longest log, and the next one if that fails. */
  CompletableFuture<List<Rewrite>> rewriteFromLog(List<TargetKey> keys) {
    return rewriteFromLog(
        keys,
        listReplicas().stream()
            .sorted(Comparator.comparingLong(replica -> replica.scan().logStartPosition().value()))
            .toList());
  }

  /** A node that does not answer loads the disputes by itself, soon after it has applied them. */
  CompletableFuture<Void> announceDisputes(long position) {
    var request = new DisputesRequest(new LogPosition(position));
    return Futures.collectAll(
            listReplicas().stream()
                .map(
                    replica ->
                        network.call(
                            replica.address(),
                            VerifyProtocol.LOAD_DISPUTES,
                            request,
                            RESPONSE_TIMEOUT))
                .toList())
        .exceptionally(_ -> List.of())
        .thenRun(() -> {});
  }

  /** A node that does not answer keeps its former IDs, and at worst verifies again. */
  CompletableFuture<Void> clearFormerIds(List<Integer> nodeIds) {
    return Futures.collectAll(
            listReplicas().stream()
                .filter(replica -> nodeIds.contains(replica.nodeId()))
                .map(
                    replica ->
                        network
                            .call(
                                replica.address(),
                                VerifyProtocol.CLEAR_FORMER_IDS,
                                new RpcMethod.Empty(),
                                RESPONSE_TIMEOUT)
                            .exceptionally(_ -> new RpcMethod.Empty()))
                .toList())
        .thenRun(() -> {});
  }

  /** Releases the members' snapshots. The calls that need none keep working. */
  void closeSessions() {
    isClosed = true;
    members.forEach(member -> notifyMember(member, VerifyProtocol.CLOSE));
  }

  private CompletableFuture<VerifyReport> openSessionsAt(LogPosition position, KeyRangeSet scope) {
    members =
        core.getMembershipView().getMembership().orElseThrow().members().stream()
            .filter(member -> !member.isDisplaced())
            .toList();
    schedulePings();
    return Futures.collectAll(
            members.stream().map(member -> openSession(member, position, scope)).toList())
        .thenApply(scans -> VerifyReport.compare(position.value(), scans));
  }

  /** Pings first, so that an unresponsive member costs seconds instead of the scan's timeout. */
  private CompletableFuture<Scan> openSession(
      Member member, LogPosition position, KeyRangeSet scope) {
    int nodeId = member.nodeId();
    var request = new OpenRequest(sessionId, nodeId, position, scope.getRanges());
    return network
        .call(
            member.getPeerAddress(),
            VerifyProtocol.PING,
            new SessionRequest(sessionId),
            RESPONSE_TIMEOUT)
        .thenCompose(
            _ -> network.call(member.getPeerAddress(), VerifyProtocol.OPEN, request, timeout))
        .thenApply(
            scan -> {
              replicasByNodeId.put(
                  nodeId,
                  new RemoteReplica(
                      network, nodeId, member.getPeerAddress(), sessionId, timeout, scan));
              return new Scan(nodeId, scan.shards(), "");
            })
        .exceptionally(
            failure -> new Scan(nodeId, List.of(), Futures.unwrapFailure(failure).toString()));
  }

  private void schedulePings() {
    var _ =
        loop.schedule(
            PING_INTERVAL,
            () -> {
              if (!isClosed) {
                members.forEach(member -> notifyMember(member, VerifyProtocol.PING));
                schedulePings();
              }
            });
  }

  private void notifyMember(Member member, RpcMethod<SessionRequest, RpcMethod.Empty> method) {
    var _ =
        network.call(
            member.getPeerAddress(), method, new SessionRequest(sessionId), RESPONSE_TIMEOUT);
  }

  private CompletableFuture<List<Rewrite>> rewriteFromLog(
      List<TargetKey> keys, List<RemoteReplica> candidates) {
    if (keys.isEmpty() || candidates.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return candidates
        .getFirst()
        .call(VerifyProtocol.REWRITE_FROM_LOG, new TargetKeys(keys))
        .thenApply(Rewrites::rewrites)
        .exceptionallyCompose(
            failure -> {
              logger.warn(
                  "nodeId={} cannot repair keyCount={} keys from its log: {}",
                  candidates.getFirst().nodeId(),
                  keys.size(),
                  Futures.unwrapFailure(failure).toString());
              return rewriteFromLog(keys, candidates.subList(1, candidates.size()));
            });
  }
}
