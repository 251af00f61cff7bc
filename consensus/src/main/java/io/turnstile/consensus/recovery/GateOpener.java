package io.turnstile.consensus.recovery;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.FenceRequest;
import io.turnstile.consensus.core.ConsensusProtocol.PollResponse;
import io.turnstile.consensus.core.ConsensusProtocol.RaftState;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.core.RecoveryGate;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.replication.MembershipView;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the {@link RecoveryGate} of a node that is, or may be, a voter.
 *
 * <p>With a leader, the floor is a fence: an entry that the leader commits on request, without this
 * voter. Without one, a first poll learns the highest term. A second poll makes the responders
 * durably raise their terms above any in which the forgotten disk can have voted or acknowledged,
 * and its most advanced answer is the floor. {@link MarkVerifier} is the third way.
 */
public final class GateOpener {
  private static final Logger logger = LoggerFactory.getLogger(GateOpener.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Lets a leader, or a membership view, that this disk has never heard of reach this node. */
  private static final Duration MIN_LEADERLESS_TIME = Duration.ofSeconds(1);

  /** A fence can wait for a slow disk, while other polls and requests go on. */
  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(30);

  private final RaftNode node;
  private final MembershipView membershipView;

  /** The configuration of the most advanced log in the last poll. */
  private List<Voter> reportedVoters = List.of();

  /** Whether a responder to the last poll did not know its last change to be committed. */
  private boolean isChangeUnconfirmed;

  /**
   * Whether the last poll found neither a leader nor a current voter in every majority. The voters
   * can then all be old, and only a replica can know.
   */
  private boolean canAllVotersBeOld;

  /** Whether the last request was for a fence, so that the next is a poll. */
  private boolean hasRequestedFence;

  /**
   * What a peer, which need not answer a poll, had committed at the start. Zero once the gate has
   * opened.
   */
  private LogPosition requiredPosition;

  /** The highest commit that any poll has found in the history {@link #polledRecoveryCount}. */
  private LogPosition polledPosition = LogPosition.ZERO;

  private long polledRecoveryCount;

  /** Whether the last poll found a leader that cannot commit, and so cannot commit a fence. */
  private boolean isLeaderStalled;

  private boolean isWaitingForResponse;
  private long nextPollTick;
  private long lastLeaderTick;
  private long lastIncompleteTick;

  private String waitReason = "polling the voters";

  public GateOpener(RaftNode node, MembershipView membershipView, LogPosition requiredPosition) {
    this.node = node;
    this.membershipView = membershipView;
    this.requiredPosition = requiredPosition;
  }

  public String getWaitReason() {
    return waitReason;
  }

  /** Precedes {@link #onTick} after a time without ticks, in which this node polled nobody. */
  public void restartTimers() {
    lastLeaderTick = node.getTick();
    lastIncompleteTick = node.getTick();
  }

  public void onTick() {
    if (!node.getGate().isClosed()) {
      requiredPosition = LogPosition.ZERO;
    }
    boolean hasLeader = hasWorkingLeader();
    if (hasLeader) {
      lastIncompleteTick = node.getTick();
    }
    if (isWaitingForResponse
        || (hasLeader && !node.getGate().isClosed())
        || node.getTick() < nextPollTick) {
      return;
    }
    isWaitingForResponse = true;
    int leaderNodeId = node.getLeaderMonitor().getLeaderNodeId();
    Map<Integer, Voter> peers = new TreeMap<>();
    reportedVoters.forEach(voter -> peers.put(voter.nodeId(), voter));
    node.getLog().getState().voters().forEach(voter -> peers.put(voter.nodeId(), voter));
    // A candidate can have a configuration that no other log has.
    Set<Integer> otherNodeIds = new HashSet<>(node.getElection().getRecentCandidateIds());
    otherNodeIds.addAll(List.of(leaderNodeId, node.getNodeId()));
    // Any replica can know of a later commit, or that a change of voters is committed. A silent one
    // delays a poll by the RPC timeout, so a cluster that needs neither polls only its voters.
    boolean shouldPollReplicas =
        node.getLog().getState().voters().size() == 1 || isChangeUnconfirmed || canAllVotersBeOld;
    for (Member member :
        membershipView.getMembership().map(Membership::members).orElse(List.of())) {
      if (shouldPollReplicas || member.isVoter() || otherNodeIds.contains(member.nodeId())) {
        peers.put(member.nodeId(), Voter.of(member));
      }
    }
    Voter leader = hasLeader && !hasRequestedFence ? peers.get(leaderNodeId) : null;
    hasRequestedFence = leader != null;
    if (leader != null) {
      requestFence(leader, node.getGate());
      return;
    }
    var _ = membershipView.refresh();
    if (peers.isEmpty()) {
      scheduleNextPoll();
    } else {
      PollResult.pollPeers(
          node.getIo(),
          peers.values(),
          0,
          _ -> ConsensusTuning.RPC,
          responses -> handleFirstPoll(peers, shouldPollReplicas, responses));
    }
  }

  private boolean hasWorkingLeader() {
    return !isLeaderStalled && node.getLeaderMonitor().hasContactWithin(MIN_LEADERLESS_TIME);
  }

  private void requestFence(Voter leader, RecoveryGate gate) {
    waitReason =
        "waiting for leaderNodeId="
            + leader.nodeId()
            + " to commit a fence entry; if this lasts, start the other voters, or follow their waitReason";
    isWaitingForResponse = false;
    nextPollTick = node.getTick() + ConsensusTuning.toTicks(ConsensusTuning.RPC);
    node.getIo()
        .send(
            leader,
            ConsensusProtocol.FENCE,
            new FenceRequest(leader.nodeId()),
            FENCE_TIMEOUT,
            response -> {
              node.raiseTerm(response.fence().term());
              gate.openAtCommittedEntry(response.fence());
              waitReason = "catching up to the fence entry=" + response.fence();
              logger.info("Recovery gate opened at fence={}", response.fence());
            },
            _ ->
                nextPollTick =
                    Math.min(
                        nextPollTick, node.getTick() + ConsensusTuning.toTicks(POLL_INTERVAL)));
  }

  private void handleFirstPoll(
      Map<Integer, Voter> peers, boolean hasPolledReplicas, List<PollResponse> responses) {
    boolean hasCommitAdvanced = recordCommittedPosition(responses);
    Optional<PollResult> result = PollResult.summarize(responses);
    reportedVoters = result.map(PollResult::listPossibleVoters).orElse(List.of());
    if (result.isEmpty() && !responses.isEmpty()) {
      waitReason =
          "no log that answers names the voters; start the other members, or run `turnstile recover`";
    }
    List<RaftState> states = responses.stream().flatMap(other -> other.state().stream()).toList();
    isChangeUnconfirmed = states.stream().anyMatch(state -> !state.previousVoters().isEmpty());
    List<RaftState> leaders = states.stream().filter(RaftState::isLeader).toList();
    isLeaderStalled = !leaders.isEmpty() && leaders.stream().allMatch(RaftState::isLeaderStalled);
    // A leader that this node alone cannot reach works, unless its followers await a commit.
    boolean hasLeader =
        leaders.isEmpty()
            ? states.stream().anyMatch(RaftState::hasLeaderContact)
                && (hasCommitAdvanced
                    || result.filter(PollResult::isMostAdvancedEntryCommitted).isPresent())
            : !isLeaderStalled;
    canAllVotersBeOld =
        !hasLeader
            && node.getGate().needsPoll(EntryId.getLast(node.checkLog()))
            && result.filter(PollResult::hasCurrentQuorum).isEmpty();
    if (hasLeader) {
      restartTimers();
      if (!hasWorkingLeader()) {
        waitReason =
            "waiting for the leader to contact this node; if this lasts, check that the leader can connect to this node's --advertise address";
      }
    } else if (result.isPresent() && node.getGate().needsPoll(EntryId.getLast(node.checkLog()))) {
      if (result.get().states().values().stream()
          .map(RaftState::lastEntry)
          .anyMatch(node.getGate()::allowsCandidate)) {
        // Another raise would find the same floor, and only abort the election.
        SuffixFetcher.fetchSuffix(
            node,
            result.get().getMostAdvancedVoter(),
            node.checkLog().last(),
            this::scheduleNextPoll);
        return;
      }
      if (isSufficient(result.get())
          && (hasPolledReplicas || !canAllVotersBeOld)
          && isRaiseDue(result.get())) {
        // Without any one responder, the second poll could reach another conclusion than the first.
        peers.keySet().retainAll(responses.stream().map(PollResponse::nodeId).toList());
        reportedVoters.forEach(voter -> peers.putIfAbsent(voter.nodeId(), voter));
        startSecondPoll(peers.values(), result.get(), node.getGate());
        return;
      }
    }
    scheduleNextPoll();
  }

  /** Remembers a commit although its only holder stops. Returns whether the commit is new. */
  private boolean recordCommittedPosition(List<PollResponse> responses) {
    if (responses.isEmpty()) {
      return false;
    }
    long recoveryCount = Math.max(polledRecoveryCount, PollResult.findNewestHistory(responses));
    LogPosition position = PollResult.findCommittedPosition(responses, recoveryCount);
    boolean isNew = recoveryCount > polledRecoveryCount || position.isAfter(polledPosition);
    if (isNew) {
      polledRecoveryCount = recoveryCount;
      polledPosition = position;
    }
    return isNew;
  }

  private boolean isSufficient(PollResult result) {
    Optional<String> deficiency = result.findDeficiency();
    if (deficiency.isPresent()) {
      lastIncompleteTick = node.getTick();
      waitReason =
          deficiency.get()
              + (result.findDeficiencyAfterConfirmation(_ -> true).isEmpty()
                  ? "; restart the missing voters, or run `turnstile node confirm-disks` if no running voter's disk has been restored or damaged and no missing node has continued by a forced recovery, or else `turnstile recover`"
                  : "; restart the missing voters, or run `turnstile recover` if they are lost");
      return false;
    }
    LogPosition knownPosition =
        polledPosition.isAfter(requiredPosition) ? polledPosition : requiredPosition;
    if (result.getMostAdvancedEntry().position().isBefore(knownPosition)) {
      waitReason =
          "a replica had committed position=%s, and no longer answers; start that replica, or restart this node if the replica is lost"
              .formatted(knownPosition);
      return false;
    }
    Duration gracePeriod = node.getTuning().pollGracePeriod();
    List<Integer> missingNodeIds = result.getMissingNodeIds();
    if (!missingNodeIds.isEmpty()
        && !result.hasCurrentQuorum()
        && !node.hasElapsed(lastIncompleteTick, gracePeriod)) {
      waitReason =
          "waiting up to %d s for nodeIds=%s".formatted(gracePeriod.toSeconds(), missingNodeIds);
      return false;
    }
    return true;
  }

  /** Raising terms aborts elections, so it waits while one is likely to succeed. */
  private boolean isRaiseDue(PollResult result) {
    return !hasWorkingLeader()
        && node.hasElapsed(lastLeaderTick, MIN_LEADERLESS_TIME)
        && (isLeaderStalled
            || !result.hasUnrestrictedMajority()
            || node.hasElapsed(lastLeaderTick, node.getTuning().pollGracePeriod()))
        // A stalled leader can need a removed voter to commit that removal.
        && Quorums.contains(
            isLeaderStalled ? result.listPossibleVoters() : result.voters(), node.getNodeId());
  }

  private void startSecondPoll(Collection<Voter> peers, PollResult firstResult, RecoveryGate gate) {
    // The forgotten disk can have voted in a term that no responder has seen, but by the pre-vote
    // rule of Election, only in the one after the highest that they have seen.
    long minimumTerm = firstResult.getMaxTerm() + 2;
    PollResult.pollPeers(
        node.getIo(),
        peers,
        minimumTerm,
        // A voter that is known to run gets the grace period to store its term.
        nodeId ->
            firstResult.states().containsKey(nodeId)
                ? ConsensusTuning.RPC.plus(node.getTuning().pollGracePeriod())
                : ConsensusTuning.RPC,
        responses -> {
          var _ = recordCommittedPosition(responses);
          Optional<PollResult> result = PollResult.summarize(responses);
          if (result.isPresent()
              && result.get().voters().equals(firstResult.voters())
              && isSufficient(result.get())) {
            EntryId floor = result.get().getMostAdvancedEntry();
            node.raiseTerm(minimumTerm);
            gate.openAtPolledEntry(floor);

            waitReason =
                "waiting for a candidate whose log reaches entry="
                    + floor
                    + "; if this lasts, start the voter that has it";
            logger.info(
                "Recovery gate opened at floor={} after a poll of nodeIds={}",
                floor,
                result.get().states().keySet());
          }
          scheduleNextPoll();
        });
  }

  private void scheduleNextPoll() {
    isWaitingForResponse = false;
    Duration interval = node.getGate().isClosed() ? POLL_INTERVAL : MIN_LEADERLESS_TIME;
    nextPollTick = node.getTick() + ConsensusTuning.toTicks(interval);
  }
}
