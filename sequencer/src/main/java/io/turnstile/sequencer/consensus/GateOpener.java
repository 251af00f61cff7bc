package io.turnstile.sequencer.consensus;

import io.turnstile.log.Member;
import io.turnstile.sequencer.consensus.ConsensusProtocol.FenceRequest;
import io.turnstile.sequencer.consensus.ConsensusProtocol.PollResponse;
import io.turnstile.sequencer.consensus.ConsensusProtocol.VoterState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the {@link RecoveryGate}, and finds out whether this voter was removed while it was away.
 *
 * <p>With a leader, the floor is a fence: an entry that the leader commits on request, without this
 * voter. Without one, a first poll learns the highest term. A second poll makes the responders
 * durably raise their terms above any in which the forgotten disk can have voted or acknowledged,
 * and its most advanced answer is the floor.
 */
final class GateOpener {
  private static final Logger logger = LoggerFactory.getLogger(GateOpener.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Lets a leader, or a membership view, that this disk has never heard of reach this node. */
  private static final Duration MIN_LEADERLESS_TIME = Duration.ofSeconds(1);

  private static final Duration REPOLL_DELAY = Duration.ofSeconds(3);

  /** The voter then restarts, before Ratis's own election timer could make a single voter lead. */
  private static final Duration MAX_CLOSED_TIME = Duration.ofDays(1);

  private final VoterContext context;
  private final RaftNode node;
  private final RecoveryGate gate;
  private final ElectionTimer electionTimer;
  private final Runnable onRemoved;

  /** Voters named by other nodes' configurations. */
  private final Map<Integer, VoterSet.Peer> reportedPeers = new TreeMap<>();

  private boolean isPolling;
  private long lastPollTick;
  private long lastLeaderTick;
  private long lastIncompleteTick;
  private long nextRaiseTick;
  private String waitReason = "polling the voters";

  GateOpener(
      VoterContext context, RecoveryGate gate, ElectionTimer electionTimer, Runnable onRemoved) {
    this.context = context;
    this.gate = gate;
    this.electionTimer = electionTimer;
    this.onRemoved = onRemoved;
    node = context.node();
  }

  String getWaitReason() {
    return waitReason;
  }

  void onTick() {
    if (gate.isClosed() && context.hasElapsed(0, MAX_CLOSED_TIME)) {
      throw new IllegalStateException(
          "the recovery gate has been closed for " + MAX_CLOSED_TIME + ": " + waitReason);
    }
    boolean hasLeader = electionTimer.hasLeaderContactWithin(MIN_LEADERLESS_TIME);
    if (hasLeader) {
      lastIncompleteTick = context.getTick();
    }
    Duration interval = gate.isClosed() ? POLL_INTERVAL : MIN_LEADERLESS_TIME;
    if (isPolling
        || (hasLeader && !gate.isClosed())
        || !context.hasElapsed(lastPollTick, interval)) {
      return;
    }
    isPolling = true;
    var _ = context.consensus().membershipView().refresh();
    Map<Integer, VoterSet.Peer> peers = listKnownVoters();
    context
        .loop()
        .onCompletion(
            context.consensus().pollPeers(peers.values(), 0),
            responses -> handleFirstPoll(peers, responses),
            _ -> finishPoll());
  }

  private Map<Integer, VoterSet.Peer> listKnownVoters() {
    Map<Integer, VoterSet.Peer> peers = new TreeMap<>(reportedPeers);
    node.getVoters().getAllPeers().forEach(peer -> peers.put(peer.nodeId(), peer));
    for (Member member : context.consensus().getMembership().members()) {
      if (member.isVoter()) {
        peers.put(member.nodeId(), ConsensusContext.toPeer(member));
      }
    }
    return peers;
  }

  private void handleFirstPoll(Map<Integer, VoterSet.Peer> peers, List<PollResponse> responses) {
    Optional<PollResponse> leader =
        responses.stream()
            .filter(response -> response.voterState().filter(VoterState::isLeader).isPresent())
            .max(Comparator.comparingLong(response -> response.voterState().orElseThrow().term()));
    Optional<PollResult> result = PollResult.summarize(responses);
    reportedPeers.clear();
    result.ifPresent(
        summary ->
            summary.voters().getAllPeers().forEach(peer -> reportedPeers.put(peer.nodeId(), peer)));
    if (leader.isPresent()) {
      lastLeaderTick = context.getTick();
      lastIncompleteTick = context.getTick();
      if (gate.isClosed()
          || !leader.get().voterState().orElseThrow().voters().contains(context.getNodeId())) {
        requestFence(Objects.requireNonNull(peers.get(leader.get().nodeId())));
        return;
      }
    } else if (result.isPresent()
        && gate.needsPoll(node.getLastEntry())
        && isSufficient(result.get())
        && isRaiseDue(result.get())) {
      startSecondPoll(result.get());
      return;
    }
    finishPoll();
  }

  private void requestFence(VoterSet.Peer leader) {
    waitReason = "waiting for leaderNodeId=" + leader.nodeId() + " to commit a fence entry";
    long requestTick = context.getTick();
    context.callPeer(
        leader,
        ConsensusProtocol.FENCE,
        new FenceRequest(leader.nodeId(), context.getNodeId()),
        ConsensusTimeouts.RPC,
        response -> {
          finishPoll();
          // Contact since the request can belong to a new promotion, which the response
          // predates.
          Duration requestAge =
              ConsensusTimeouts.TICK.multipliedBy(context.getTick() - requestTick + 1);
          if (response.isRemoved() && !electionTimer.hasLeaderContactWithin(requestAge)) {
            onRemoved.run();
            return;
          }
          node.raiseTerm(response.fence().term());
          gate.openAtCommittedEntry(response.fence());
          waitReason = "catching up to the fence entry=" + response.fence();
          logger.info("Recovery gate opened at fence={}", response.fence());
        },
        _ -> finishPoll());
  }

  private boolean isSufficient(PollResult result) {
    Optional<String> deficiency = result.findDeficiency();
    if (deficiency.isPresent()) {
      lastIncompleteTick = context.getTick();
      waitReason =
          deficiency.get()
              + "; restart the missing voters, or run `turnstile recover` if they are lost";
      return false;
    }
    Duration gracePeriod = context.consensus().timeouts().pollGracePeriod();
    if (!result.getMissingNodeIds().isEmpty()
        && !context.hasElapsed(lastIncompleteTick, gracePeriod)) {
      waitReason =
          "waiting up to "
              + gracePeriod.toSeconds()
              + " s for nodeIds="
              + result.getMissingNodeIds();
      return false;
    }
    return true;
  }

  /** Raising terms aborts elections, so it waits while one is likely to succeed. */
  private boolean isRaiseDue(PollResult result) {
    return context.getTick() >= nextRaiseTick
        && !electionTimer.hasLeaderContactWithin(MIN_LEADERLESS_TIME)
        && context.hasElapsed(lastLeaderTick, MIN_LEADERLESS_TIME)
        && !result.hasUnrestrictedMajority()
        && result.voters().contains(context.getNodeId());
  }

  private void startSecondPoll(PollResult firstResult) {
    // The forgotten disk can have voted in a term that no responder has seen, but by the pre-vote
    // rule of ElectionTimer, only in the one after the highest that they have seen.
    long minimumTerm = firstResult.getMaxTerm() + 2;
    context
        .loop()
        .onCompletion(
            context.consensus().pollPeers(firstResult.voters().getAllPeers(), minimumTerm),
            responses -> {
              finishPoll();
              Optional<PollResult> result = PollResult.summarize(responses);
              if (result.isPresent()
                  && result.get().voters().getAllPeers().equals(firstResult.voters().getAllPeers())
                  && result.get().states().keySet().containsAll(firstResult.states().keySet())
                  && result.get().findDeficiency().isEmpty()) {
                EntryId floor = result.get().getMostAdvancedState().lastEntry();
                gate.openAtPolledEntry(floor);
                nextRaiseTick = context.getTick() + ConsensusTimeouts.toTicks(REPOLL_DELAY);
                waitReason = "waiting for a candidate whose log reaches entry=" + floor;
                logger.info(
                    "Recovery gate opened at floor={} after a poll of nodeIds={}",
                    floor,
                    result.get().states().keySet());
              }
            },
            _ -> finishPoll());
  }

  private void finishPoll() {
    isPolling = false;
    lastPollTick = context.getTick();
  }
}
