package io.turnstile.consensus.core;

import io.turnstile.consensus.core.ConsensusProtocol.CampaignRequest;
import io.turnstile.log.LogPosition;
import java.time.Duration;

/** Hands one term's leadership to a successor, after the sequencer has stopped. */
final class LeadershipTransfer {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final RaftNode node;
  private final long term;
  private final FollowerReplicator successor;
  private final long startTick;
  private boolean isCampaignRequested;

  LeadershipTransfer(RaftNode node, long term, FollowerReplicator successor) {
    this.node = node;
    this.term = term;
    this.successor = successor;
    startTick = node.getTick();
  }

  boolean hasTimedOut() {
    return node.hasElapsed(startTick, TIMEOUT);
  }

  /** Asks the successor to stand, once, if it has the log through {@code lastPosition}. */
  void requestCampaignIfCaughtUp(LogPosition lastPosition) {
    if (!isCampaignRequested && successor.getMatchPosition() >= lastPosition.value()) {
      isCampaignRequested = true;
      node.getIo()
          .send(
              successor.getPeer(),
              ConsensusProtocol.CAMPAIGN,
              new CampaignRequest(successor.getNodeId(), term),
              ConsensusTuning.RPC,
              _ -> {},
              _ -> {});
    }
  }
}
