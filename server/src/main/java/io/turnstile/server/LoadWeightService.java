package io.turnstile.server;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Updates this node's {@link LoadWeight}. It asks peers for their latency only while a load
 * balancer asks for the weight.
 */
final class LoadWeightService {
  private record Latency(long micros) {}

  private static final RpcMethod<RpcMethod.Empty, Latency> GET_LATENCY =
      RpcMethod.of("server.getLatency", TrafficClass.CONTROL, RpcMethod.Empty.class, Latency.class);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

  /** Shows a node that stalls a quarter of the time, but not a few large commits. */
  private static final double LATENCY_PERCENTILE = 75;

  private final Environment environment;
  private final Network network;
  private final NodeCore core;
  private final WriteStatistics writeStatistics;
  private final StatusService statusService;
  private final EventLoop loop;
  private final LoadWeight weight = new LoadWeight();
  private final AtomicBoolean wasRequested = new AtomicBoolean();
  private long latencyMicros;

  LoadWeightService(
      Environment environment,
      Network network,
      NodeCore core,
      WriteStatistics writeStatistics,
      StatusService statusService) {
    this.environment = environment;
    this.network = network;
    this.core = core;
    this.writeStatistics = writeStatistics;
    this.statusService = statusService;
    loop = environment.createEventLoop("load-weight");
  }

  void start() {
    network.register(
        GET_LATENCY, loop, _ -> CompletableFuture.completedFuture(new Latency(latencyMicros)));
    loop.scheduleRepeatedly(LoadWeight.UPDATE_PERIOD, this::updateWeight);
  }

  int requestPercent() {
    wasRequested.set(true);
    return weight.getPercent();
  }

  private void updateWeight() {
    latencyMicros =
        writeStatistics.getRecentLatencyMicros().getValueAtPercentile(LATENCY_PERCENTILE);
    weight.updatePercent(statusService.findNotReadyReason().isEmpty(), latencyMicros);
    if (wasRequested.getAndSet(false)) {
      core.getMembershipView().getMembership().ifPresent(this::sampleRandomPeer);
    }
  }

  private void sampleRandomPeer(Membership view) {
    int nodeId = core.getLifecycle().getStatus().nodeId();
    // The sequencer's own commits take fewer hops.
    List<Member> peers =
        view.members().stream()
            .filter(
                peer ->
                    peer.isServing()
                        && peer.nodeId() != nodeId
                        && peer.nodeId() != view.sequencerNodeId())
            .toList();
    if (peers.isEmpty()) {
      weight.addPeerLatency(0);
      return;
    }
    Member peer = peers.get(environment.getRandom().nextInt(peers.size()));
    loop.onCompletion(
        network.call(peer.getPeerAddress(), GET_LATENCY, new RpcMethod.Empty(), PEER_TIMEOUT),
        latency -> weight.addPeerLatency(latency.micros()),
        _ -> {});
  }
}
