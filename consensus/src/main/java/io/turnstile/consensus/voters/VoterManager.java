package io.turnstile.consensus.voters;

import io.turnstile.consensus.Consensus;
import io.turnstile.consensus.core.Leader;
import io.turnstile.consensus.core.Quorums;
import io.turnstile.consensus.core.RaftNode;
import io.turnstile.consensus.voters.VoterPlanner.Change;
import io.turnstile.consensus.voters.VoterPlanner.Condition;
import io.turnstile.consensus.voters.VoterPlanner.Node;
import io.turnstile.consensus.voters.VoterPlanner.Pool;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.Voter;
import io.turnstile.log.VoterEligibility;
import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the changes of {@link VoterPlanner}, one at a time, during one term. A node is added
 * only after it has caught up as a learner, so that no commit has to wait for it.
 */
public final class VoterManager {
  private static final Logger logger = LoggerFactory.getLogger(VoterManager.class);
  private static final Duration PLANNING_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_SILENCE = Duration.ofSeconds(1);
  private static final Duration LEARNER_TIMEOUT = Duration.ofSeconds(3);

  /**
   * A learner refuses appends until its recovery gate opens, which needs a commit. So {@link
   * #LEARNER_TIMEOUT} is suspended while a commit has been pending for this long.
   */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(1);

  private static final Duration EXCLUSION_PERIOD = Duration.ofSeconds(30);
  private static final Duration INITIAL_CATCH_UP_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_BACKOFF_EXPONENT = 3;

  /** The voters that would remain must answer {@code round} before {@code nodeId} is removed. */
  private record RemovalCheck(int nodeId, long round) {}

  private final RaftNode node;
  private final Leader leader;
  private final Clock clock;
  private final Map<Integer, CompletableFuture<Void>> pendingDemotions = new TreeMap<>();

  /** The pending demotions that end without a change if none is possible. */
  private final Set<Integer> optionalDemotionNodeIds = new TreeSet<>();

  /** The pending demotions of members that have been seen leaving. */
  private final Set<Integer> leavingNodeIds = new TreeSet<>();

  /**
   * The end of the log at each demotion. A node that serves again after it is no longer excluded.
   */
  private final Map<Integer, LogPosition> demotionPositions = new TreeMap<>();

  /** When a node was demoted or failed its promotion. It is then no candidate for a while. */
  private final Map<Integer, Long> exclusionTicks = new TreeMap<>();

  /** How often each learner has timed out since no change was due, ordered by last timeout. */
  private final SequencedMap<Integer, Integer> learnerTimeoutCounts = new LinkedHashMap<>();

  /** When the learner was started, or its catch-up timeout last elapsed. */
  private long catchUpStartTick;

  private long lastPlanTick;

  /**
   * The last planning tick at which a commit had been pending for {@link #MAX_COMMIT_DELAY}, or 0.
   */
  private long lastCommitDelayTick;

  private @Nullable RemovalCheck removalCheck;
  private @Nullable Membership lastMembership;

  public VoterManager(RaftNode node, Leader leader, Clock clock) {
    this.node = node;
    this.leader = leader;
    this.clock = clock;
    leader.setChangeListener(this::completeReplacement);
  }

  public Leader getLeader() {
    return leader;
  }

  /** See {@link Consensus#demoteVoter}. */
  public CompletableFuture<Void> demoteVoter(int nodeId) {
    optionalDemotionNodeIds.remove(nodeId);
    demotionPositions.put(nodeId, node.getLog().getState().last().position());
    exclusionTicks.put(nodeId, node.getTick());
    return leader.isVoterOrLearner(nodeId)
        ? pendingDemotions.computeIfAbsent(nodeId, _ -> new CompletableFuture<>())
        : CompletableFuture.completedFuture(null);
  }

  /** See {@link Consensus#demoteVoterIfPossible}. */
  public CompletableFuture<Void> demoteVoterIfPossible(int nodeId) {
    boolean isOptional = !isDemoting(nodeId) || optionalDemotionNodeIds.contains(nodeId);
    CompletableFuture<Void> demotion = demoteVoter(nodeId);
    if (isOptional && isDemoting(nodeId)) {
      optionalDemotionNodeIds.add(nodeId);
    }
    return demotion;
  }

  public boolean isDemoting(int nodeId) {
    return pendingDemotions.containsKey(nodeId);
  }

  /** Requires that the leader is accepting. */
  public void onTick(Membership membership) {
    lastMembership = membership;
    if (!node.hasElapsed(lastPlanTick, PLANNING_INTERVAL)) {
      return;
    }
    lastPlanTick = node.getTick();
    exclusionTicks.values().removeIf(tick -> node.hasElapsed(tick, EXCLUSION_PERIOD));
    endExclusionsOfRepairedNodes(membership);
    if (leader.hasAwaitedCommitFor(MAX_COMMIT_DELAY)) {
      lastCommitDelayTick = node.getTick();
    }
    if (leader.isStalled()) {
      // The stall can have caused earlier timeouts, so only the exclusions of demoted nodes remain.
      exclusionTicks.keySet().retainAll(demotionPositions.keySet());
      learnerTimeoutCounts.clear();
      catchUpStartTick = node.getTick();
    }
    for (int nodeId : List.copyOf(pendingDemotions.keySet())) {
      if (!leader.isVoterOrLearner(nodeId)) {
        completeDemotion(nodeId);
      } else if (membership.findMember(nodeId).filter(Member::isLeaving).isPresent()) {
        leavingNodeIds.add(nodeId);
      } else if (leavingNodeIds.contains(nodeId)) {
        // The removal was refused. A request that has another reason is repeated.
        removeDemotion(nodeId).completeExceptionally(new Consensus.NotLeaderException());
      }
    }
    if (leader.canChangeVoters()) {
      planChange(membership);
    }
  }

  public void failDemotions() {
    List<CompletableFuture<Void>> results = List.copyOf(pendingDemotions.values());
    pendingDemotions.clear();
    optionalDemotionNodeIds.clear();
    leavingNodeIds.clear();
    results.forEach(result -> result.completeExceptionally(new Consensus.NotLeaderException()));
  }

  private void completeDemotion(int nodeId) {
    removeDemotion(nodeId).complete(null);
  }

  private CompletableFuture<Void> removeDemotion(int nodeId) {
    optionalDemotionNodeIds.remove(nodeId);
    leavingNodeIds.remove(nodeId);
    return Objects.requireNonNull(pendingDemotions.remove(nodeId));
  }

  private void endExclusionsOfRepairedNodes(Membership membership) {
    demotionPositions.keySet().retainAll(exclusionTicks.keySet());
    for (int nodeId : List.copyOf(demotionPositions.keySet())) {
      LogPosition demotionPosition = Objects.requireNonNull(demotionPositions.get(nodeId));
      if (membership
          .findMember(nodeId)
          .flatMap(Member::servingSince)
          .filter(position -> position.isAfter(demotionPosition))
          .isPresent()) {
        demotionPositions.remove(nodeId);
        exclusionTicks.remove(nodeId);
      }
    }
  }

  /**
   * Removes a failed voter as soon as the addition of its replacement has committed, because until
   * then the larger majority tolerates one failure less. A removal from an even count lowers the
   * majority by one, so it needs no {@link RemovalCheck}.
   */
  private void completeReplacement() {
    Membership membership = lastMembership;
    List<Voter> current = leader.getCommittedVoters();
    if (membership == null || current.size() % 2 != 0 || !leader.canChangeVoters()) {
      return;
    }
    List<Node> voters =
        current.stream().map(voter -> describeVoter(voter.nodeId(), membership)).toList();
    Optional<Change> change =
        VoterPlanner.planChange(node.getNodeId(), voters, createPool(membership, current));
    if (change.orElse(null) instanceof Change.Remove(int nodeId)
        && !describeVoter(nodeId, membership).isResponding()) {
      changeVoters(current.stream().filter(voter -> voter.nodeId() != nodeId).toList());
    }
  }

  /**
   * A voter counts as responding for a second after its death, and a change that leaves no live
   * majority stops all elections. So the remaining voters first answer a new request.
   */
  private void continueRemoval(int nodeId, @Nullable RemovalCheck check) {
    List<Voter> remaining =
        leader.getCommittedVoters().stream().filter(voter -> voter.nodeId() != nodeId).toList();
    if (check == null || check.nodeId() != nodeId) {
      removalCheck = new RemovalCheck(nodeId, leader.startConfirmationRound());
    } else if (Quorums.hasMajority(
        remaining, other -> leader.hasConfirmedRound(other, check.round()))) {
      changeVoters(remaining);
    } else {
      removalCheck = check;
    }
  }

  private void planChange(Membership membership) {
    int leaderNodeId = node.getNodeId();
    RemovalCheck previousCheck = removalCheck;
    removalCheck = null;
    List<Voter> current = leader.getCommittedVoters();
    if (describeVoter(leaderNodeId, membership).condition().compareTo(Condition.DEMOTED) <= 0) {
      var _ =
          leader.transferLeadership(
              nodeId -> describeVoter(nodeId, membership).condition() == Condition.HEALTHY);
      if (!leader.isAccepting()) {
        return;
      }
    }
    List<Node> voters =
        current.stream().map(voter -> describeVoter(voter.nodeId(), membership)).toList();
    Pool pool = createPool(membership, current);
    switch (VoterPlanner.planChange(leaderNodeId, voters, pool).orElse(null)) {
      case Change.Add(int nodeId) -> {
        continuePromotion(Voter.of(membership.findMember(nodeId).orElseThrow()));
        if (pool.timedOutNodeIds().contains(nodeId) && leader.canChangeVoters()) {
          // Every candidate has timed out, and a slow one must not be worse than a dead one.
          waiveDemotions(voters);
        }
      }
      case Change.Remove(int nodeId) -> continueRemoval(nodeId, previousCheck);
      case null -> {
        leader.stopLearner();
        learnerTimeoutCounts.clear();

        if (voters.size() == 1
            && pendingDemotions.containsKey(leaderNodeId)
            && !optionalDemotionNodeIds.contains(leaderNodeId)) {
          removeDemotion(leaderNodeId)
              .completeExceptionally(
                  new Consensus.RefusedException("nodeId=" + leaderNodeId + " is the last voter"));
        }
        waiveDemotions(voters);
      }
    }
  }

  /** Completes the demotions of the nodes that may copy their data as voters. */
  private void waiveDemotions(List<Node> voters) {
    if (voters.size() == VoterPlanner.MIN_REDUNDANT_VOTER_COUNT) {
      voters.stream()
          .filter(voter -> voter.condition() == Condition.DEMOTED)
          .forEach(voter -> completeDemotion(voter.nodeId()));
    }
    List.copyOf(optionalDemotionNodeIds).forEach(this::completeDemotion);
  }

  private Pool createPool(Membership membership, List<Voter> voters) {
    List<Node> candidates = new ArrayList<>();
    Set<Integer> establishedNodeIds = new TreeSet<>();
    Set<String> joiningZones = new TreeSet<>();
    for (Member member : membership.members()) {
      boolean isAvailable =
          !Quorums.contains(voters, member.nodeId())
              && !exclusionTicks.containsKey(member.nodeId());
      if (isAvailable && VoterEligibility.isCandidate(membership, member)) {
        candidates.add(
            new Node(member.nodeId(), member.descriptor().zone(), Condition.HEALTHY, true));
        if (member.isEstablished(clock.getEpochMicros(), node.getTuning().zoneRebalancing())) {
          establishedNodeIds.add(member.nodeId());
        }
      } else if (isAvailable
          && member.isJoining()
          && VoterEligibility.findRestriction(membership, member).isEmpty()) {
        joiningZones.add(member.descriptor().zone());
      }
    }
    learnerTimeoutCounts.keySet().removeIf(membership::wasRemoved);
    return new Pool(
        candidates, establishedNodeIds, joiningZones, List.copyOf(learnerTimeoutCounts.keySet()));
  }

  private Node describeVoter(int nodeId, Membership membership) {
    Optional<Member> member = membership.findMember(nodeId);
    boolean isResponding =
        leader.hasAcknowledged(nodeId) && leader.hasProgressedWithin(nodeId, MAX_SILENCE);
    Condition condition;
    if (membership.wasRemoved(nodeId)
        || member
            .filter(found -> found.isLeaving() || !found.descriptor().voterProfile().canVote())
            .isPresent()) {
      condition = Condition.LEAVING;
    } else if (pendingDemotions.containsKey(nodeId)) {
      condition = Condition.DEMOTED;
    } else if ((member.filter(Member::isDisplaced).isPresent() && !isResponding)
        || hasExceededReplacementTimeout(nodeId)) {
      condition = Condition.FAILED;
    } else {
      condition = isResponding ? Condition.HEALTHY : Condition.SILENT;
    }
    return new Node(
        nodeId, member.map(found -> found.descriptor().zone()).orElse(""), condition, isResponding);
  }

  /** A voter that has returned between two terms first gets {@link #MAX_SILENCE} to answer. */
  private boolean hasExceededReplacementTimeout(int nodeId) {
    return leader.hasBeenSilentFor(nodeId, node.getTuning().voterReplacement())
        && !leader.hasProgressedWithin(nodeId, MAX_SILENCE);
  }

  private void continuePromotion(Voter candidate) {
    if (candidate.nodeId() != leader.getLearnerNodeId()) {
      leader.startLearner(candidate);
      catchUpStartTick = node.getTick();
    } else if (!leader.hasProgressedWithin(candidate.nodeId(), LEARNER_TIMEOUT)
        && node.hasElapsed(lastCommitDelayTick, LEARNER_TIMEOUT)) {
      logger.warn(
          "Not promoting nodeId={}, which took no part of the log for {} s",
          candidate.nodeId(),
          LEARNER_TIMEOUT.toSeconds());
      exclusionTicks.put(candidate.nodeId(), node.getTick());
      recordLearnerTimeout(candidate.nodeId());
      leader.stopLearner();
    } else if (leader.isLearnerCaughtUp()) {
      List<Voter> voters = new ArrayList<>(leader.getCommittedVoters());
      voters.add(candidate);
      changeVoters(voters);
      learnerTimeoutCounts.remove(candidate.nodeId());
    } else if (node.hasElapsed(catchUpStartTick, getCatchUpTimeout(candidate.nodeId()))) {
      logger.warn(
          "Learner nodeId={} has not caught up within {} s; other candidates now take precedence",
          candidate.nodeId(),
          getCatchUpTimeout(candidate.nodeId()).toSeconds());
      // Its replication continues unless the next plan selects another candidate.
      recordLearnerTimeout(candidate.nodeId());
      catchUpStartTick = node.getTick();
    }
  }

  /**
   * Doubles with each timeout of {@code nodeId}, because a change of the learner restarts a
   * fragmented batch. The limit bounds the wait of a candidate that has stopped lagging.
   */
  private Duration getCatchUpTimeout(int nodeId) {
    int exponent = Math.min(learnerTimeoutCounts.getOrDefault(nodeId, 0), MAX_BACKOFF_EXPONENT);
    return INITIAL_CATCH_UP_TIMEOUT.multipliedBy(1L << exponent);
  }

  private void recordLearnerTimeout(int nodeId) {
    learnerTimeoutCounts.putLast(nodeId, learnerTimeoutCounts.getOrDefault(nodeId, 0) + 1);
  }

  private void changeVoters(List<Voter> voters) {
    logger.info(
        "Changing voters={} to voters={}",
        Quorums.getNodeIds(leader.getCommittedVoters()),
        Quorums.getNodeIds(voters));
    leader.changeVoters(voters);
    leader.stopLearner();
  }
}
