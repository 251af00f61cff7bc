package io.turnstile.sequencer.consensus;

import io.turnstile.runtime.Clock;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PingRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PingResponse;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pings the other voters in turn, one in each tick, for {@link LeaderPlacement}. */
final class LatencyProber {
  private static final Logger logger = LoggerFactory.getLogger(LatencyProber.class);

  private final VoterContext context;
  private final LeaderPlacement placement = new LeaderPlacement();
  private long windowStartTick;

  LatencyProber(VoterContext context) {
    this.context = context;
  }

  PingResponse handlePing() {
    return new PingResponse(placement.getExpectedMicros().orElse(0));
  }

  /** Returns the voter, among {@code canSucceed}, that should lead instead of this one. */
  OptionalInt onTick(IntPredicate canSucceed) {
    List<VoterSet.Peer> peers =
        context.node().getVoters().current().stream()
            .filter(peer -> peer.nodeId() != context.getNodeId())
            .toList();
    if (!peers.isEmpty()) {
      sendPing(peers.get((int) (context.getTick() % peers.size())));
    }
    if (!context.hasElapsed(windowStartTick, LeaderPlacement.WINDOW)) {
      return OptionalInt.empty();
    }
    windowStartTick = context.getTick();
    OptionalInt successor = placement.finishWindow(peers.size() + 1, canSucceed);
    successor.ifPresent(
        nodeId ->
            logger.info(
                "nodeId={} should commit faster than this node, which has quorumLatencyMicros={}",
                nodeId,
                placement.getQuorumMicros().orElseThrow()));
    return successor;
  }

  private void sendPing(VoterSet.Peer peer) {
    Clock clock = context.consensus().environment().getClock();
    long startNanos = clock.getMonotonicNanos();
    context.callPeer(
        peer,
        ConsensusProtocol.PING,
        new PingRequest(peer.nodeId()),
        ConsensusTimeouts.RPC,
        response ->
            placement.recordRoundTrip(
                peer.nodeId(),
                TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - startNanos),
                response.expectedMicros() > 0
                    ? OptionalLong.of(response.expectedMicros())
                    : OptionalLong.empty()),
        _ -> {});
  }
}
