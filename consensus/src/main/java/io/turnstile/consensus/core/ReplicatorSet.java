package io.turnstile.consensus.core;

import io.turnstile.log.Voter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators: one for each other voter, recently removed voter and learner. */
final class ReplicatorSet {
  /** How long a removed voter still receives commits, while its tail takes over. */
  private static final Duration REMOVED_VOTER_PERIOD = Duration.ofSeconds(2);

  private final RaftNode node;
  private final Leader leader;
  private final Map<Integer, FollowerReplicator> replicatorsByNodeId = new TreeMap<>();

  ReplicatorSet(RaftNode node, Leader leader) {
    this.node = node;
    this.leader = leader;
  }

  @Nullable FollowerReplicator findReplicator(int nodeId) {
    return replicatorsByNodeId.get(nodeId);
  }

  /** Returns the replicator with the highest match position among the eligible nodes. */
  Optional<FollowerReplicator> findMostAdvanced(IntPredicate isEligible) {
    return replicatorsByNodeId.values().stream()
        .filter(replicator -> isEligible.test(replicator.getNodeId()))
        .max(Comparator.comparingLong(FollowerReplicator::getMatchPosition));
  }

  /** Returns whether the node is the leader, or has a replicator that meets {@code condition}. */
  boolean isLeaderOrMatches(int nodeId, Predicate<FollowerReplicator> condition) {
    FollowerReplicator replicator = findReplicator(nodeId);
    return nodeId == node.getNodeId() || (replicator != null && condition.test(replicator));
  }

  /** Replaces any earlier replicator of {@code peer}. */
  void startReplicator(Voter peer) {
    replicatorsByNodeId.put(peer.nodeId(), new FollowerReplicator(node, leader, peer));
  }

  void startMissingReplicators(List<Voter> voters) {
    for (Voter voter : voters) {
      if (voter.nodeId() != node.getNodeId() && findReplicator(voter.nodeId()) == null) {
        startReplicator(voter);
      }
    }
  }

  /** Removes those for which {@code isNeeded} has been false for {@link #REMOVED_VOTER_PERIOD}. */
  void removeUnneededReplicators(IntPredicate isNeeded) {
    replicatorsByNodeId
        .values()
        .removeIf(
            replicator -> {
              if (isNeeded.test(replicator.getNodeId())) {
                replicator.recordNeeded();
              }
              return !replicator.wasNeededWithin(REMOVED_VOTER_PERIOD);
            });
  }

  Map<Integer, Long> getSilenceTicksByNodeId() {
    Map<Integer, Long> silenceTicks = new TreeMap<>();
    replicatorsByNodeId.forEach(
        (nodeId, other) -> silenceTicks.put(nodeId, other.getSilenceTicks()));
    return silenceTicks;
  }

  void sendRequests(boolean isCommitUpdateDue) {
    for (FollowerReplicator replicator : replicatorsByNodeId.values()) {
      replicator.sendRequests(isCommitUpdateDue);
    }
  }

  /** See {@link Quorums#getMajorityValue}. The leader's value is {@code ownValue}. */
  long getMajorityValue(
      List<Voter> configuration, long ownValue, ToLongFunction<FollowerReplicator> getValue) {
    return Quorums.getMajorityValue(
        configuration,
        nodeId ->
            nodeId == node.getNodeId()
                ? ownValue
                : getValue.applyAsLong(Objects.requireNonNull(findReplicator(nodeId))));
  }
}
