package io.turnstile.sequencer.consensus;

import io.turnstile.sequencer.consensus.ConsensusProtocol.CampaignRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PollRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoteKind;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoteRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoteResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoterState;
import io.turnstile.transport.RpcException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the loss of the leader and runs the pre-vote.
 *
 * <p>A leader that accepts connections may be silent for the election timeout, which is long enough
 * for a busy machine. After a much shorter silence the follower probes it; a refused connection or
 * an answer that it no longer leads starts the election at once.
 *
 * <p>A voter durably adopts the candidate's term before it grants a pre-vote. A vote in term {@code
 * t} therefore implies that a majority had term {@code t - 1}, on which {@link RecoveryGate}
 * relies.
 */
final class ElectionTimer {
  private static final Logger logger = LoggerFactory.getLogger(ElectionTimer.class);
  private static final Duration PROBE_DELAY = Duration.ofMillis(125);

  /** Below the probe delay, because voters do not receive the last heartbeat simultaneously. */
  private static final Duration MIN_SILENCE_AFTER_EXIT = Duration.ofMillis(75);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final VoterContext context;
  private final RaftNode node;
  private final RecoveryGate gate;
  private final BooleanSupplier hasDiskSpace;
  private int leaderNodeId;
  private long lastContactTick;
  private long nextAttemptTick;
  private boolean hasLeaderExited;
  private boolean isProbing;

  /** Identifies the current pre-vote. */
  private long attemptCount;

  ElectionTimer(VoterContext context, RecoveryGate gate, BooleanSupplier hasDiskSpace) {
    this.context = context;
    this.gate = gate;
    this.hasDiskSpace = hasDiskSpace;
    node = context.node();
  }

  void recordLeaderContact(int nodeId) {
    leaderNodeId = nodeId;
    lastContactTick = context.getTick();
    hasLeaderExited = false;
    attemptCount++;
  }

  boolean hasLeaderContactWithin(Duration duration) {
    return leaderNodeId != 0 && !context.hasElapsed(lastContactTick, duration);
  }

  void onTick() {
    if (node.isLeader()) {
      recordLeaderContact(context.getNodeId());
    } else if (!hasLeaderContactWithin(PROBE_DELAY)) {
      if (hasLeaderExited || !hasLeaderContactWithin(context.consensus().timeouts().election())) {
        startPreVote();
      } else {
        probeLeader();
      }
    }
  }

  VoteResponse handleVote(VoteRequest request) {
    if (!gate.allowsCandidate(request.lastEntry())) {
      return new VoteResponse(false, node.getTerm());
    }
    VoteResponse response =
        request.kind() == VoteKind.VOTE ? node.requestVote(request) : handlePreVote(request);
    if (response.isGranted()) {
      attemptCount++;
      postponeAttempt(RETRY_DELAY.multipliedBy(2));
    }
    return response;
  }

  /** Stands without a pre-vote, because a majority has the term of the leader that asks. */
  void handleCampaign(CampaignRequest request) {
    if (canCampaign()) {
      node.campaign(request.term());
    }
  }

  private VoteResponse handlePreVote(VoteRequest request) {
    Duration requiredSilence =
        request.kind() == VoteKind.PRE_VOTE_AFTER_LEADER_EXIT || hasLeaderExited
            ? MIN_SILENCE_AFTER_EXIT
            : context.consensus().timeouts().election().minus(PROBE_DELAY);
    boolean isGranted =
        !node.isLeader()
            && !hasLeaderContactWithin(requiredSilence)
            && request.term() >= node.getTerm()
            && !request.lastEntry().isBefore(node.getLastEntry())
            && node.getVoters().isEligible(request.candidateNodeId());
    if (isGranted) {
      node.raiseTerm(request.term());
    }
    return new VoteResponse(isGranted, node.getTerm());
  }

  private boolean canCampaign() {
    return node.isFollower()
        && hasDiskSpace.getAsBoolean()
        && gate.allowsCandidate(node.getLastEntry())
        && node.getVoters().isEligible(context.getNodeId());
  }

  private void probeLeader() {
    Optional<VoterSet.Peer> leader =
        node.getVoters().getAllPeers().stream()
            .filter(peer -> peer.nodeId() == leaderNodeId)
            .findFirst();
    if (isProbing || leader.isEmpty()) {
      return;
    }
    isProbing = true;
    long contactTick = lastContactTick;
    Consumer<Boolean> recordResult =
        hasExited -> {
          isProbing = false;
          if (hasExited && contactTick == lastContactTick) {
            hasLeaderExited = true;
            postponeAttempt(Duration.ZERO);
          }
        };
    context.callPeer(
        leader.get(),
        ConsensusProtocol.POLL,
        new PollRequest(leaderNodeId, 0),
        ConsensusTimeouts.RPC,
        response ->
            recordResult.accept(response.voterState().filter(VoterState::isLeader).isEmpty()),
        failure ->
            recordResult.accept(
                !(failure instanceof RpcException e
                    && e.getReason() == RpcException.Reason.TIMEOUT)));
  }

  private void startPreVote() {
    if (context.getTick() < nextAttemptTick || !canCampaign()) {
      return;
    }
    postponeAttempt(RETRY_DELAY);
    long attempt = ++attemptCount;
    long term = node.getTerm();
    VoterSet voters = node.getVoters();
    Set<Integer> grantingNodeIds = new HashSet<>();
    IntConsumer recordGrant =
        nodeId -> {
          grantingNodeIds.add(nodeId);
          if (attempt == attemptCount
              && voters.hasMajority(grantingNodeIds::contains)
              && canCampaign()) {
            logger.info(
                "Standing for election in term={}, hasLeaderExited={}", term + 1, hasLeaderExited);
            attemptCount++;
            node.campaign(term);
          }
        };
    recordGrant.accept(context.getNodeId());
    VoteKind kind =
        hasLeaderExited ? VoteKind.PRE_VOTE_AFTER_LEADER_EXIT : VoteKind.PRE_VOTE_AFTER_TIMEOUT;
    for (VoterSet.Peer peer : voters.getAllPeers()) {
      if (peer.nodeId() != context.getNodeId()) {
        var request =
            new VoteRequest(peer.nodeId(), context.getNodeId(), kind, term, node.getLastEntry());
        context.callPeer(
            peer,
            ConsensusProtocol.VOTE,
            request,
            ConsensusTimeouts.RPC,
            response -> {
              if (response.isGranted()) {
                recordGrant.accept(peer.nodeId());
              } else {
                node.raiseTerm(response.term());
              }
            },
            _ -> {});
      }
    }
  }

  /** Adds a random delay, so that two voters rarely stand in the same term. */
  private void postponeAttempt(Duration delay) {
    long jitterTicks =
        context
            .consensus()
            .environment()
            .getRandom()
            .nextLong(ConsensusTimeouts.toTicks(RETRY_DELAY));
    nextAttemptTick =
        Math.max(
            nextAttemptTick, context.getTick() + ConsensusTimeouts.toTicks(delay) + jitterTicks);
  }
}
