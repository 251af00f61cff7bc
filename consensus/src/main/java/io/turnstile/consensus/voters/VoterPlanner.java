package io.turnstile.consensus.voters;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the next change of voters. Each change adds or removes one voter, so that the majorities
 * before and after it intersect. A replacement adds first.
 */
final class VoterPlanner {
  static final int MAX_VOTER_COUNT = 5;

  /**
   * With fewer voters a commit is on one disk, which only an operator's command may bring about.
   */
  static final int MIN_REDUNDANT_VOTER_COUNT = 2;

  /** The condition of a voter, in order of preference for removal. */
  enum Condition {
    /**
     * An operator has removed it or set it never to vote. It is removed even without a replacement.
     */
    LEAVING,
    /**
     * It must copy its data again. It is removed without a replacement only if two voters remain.
     */
    DEMOTED,
    /**
     * Displaced, or down or stalled for the replacement timeout. It is removed only for a
     * replacement.
     */
    FAILED,
    /** Not answering at present. */
    SILENT,
    HEALTHY
  }

  /** A voter, or a serving member that can become one. */
  record Node(int nodeId, String zone, Condition condition, boolean isResponding) {}

  /**
   * The members that are not voters.
   *
   * @param establishedNodeIds the candidates that may replace a healthy voter to balance the zones.
   *     Replicas that are added for one sale must not.
   * @param joiningZones the zones of the members that will be candidates once they serve
   * @param timedOutNodeIds the nodes that have timed out as learners, ordered by their last
   *     timeout. They are selected in that order, after all other candidates.
   */
  record Pool(
      List<Node> candidates,
      Set<Integer> establishedNodeIds,
      Set<String> joiningZones,
      List<Integer> timedOutNodeIds) {}

  /** One change of the configuration. */
  sealed interface Change {
    record Add(int nodeId) implements Change {}

    record Remove(int nodeId) implements Change {}
  }

  private VoterPlanner() {}

  /** Never returns the removal of the leader, or one that leaves no responding majority. */
  static Optional<Change> planChange(int leaderNodeId, List<Node> voters, Pool pool) {
    List<Node> candidates = pool.candidates();
    List<Node> staying =
        voters.stream()
            .filter(voter -> voter.condition().compareTo(Condition.SILENT) >= 0)
            .toList();
    long remainingCount =
        Math.max(
            countBetterThan(voters, Condition.DEMOTED),
            Math.min(countBetterThan(voters, Condition.LEAVING), MIN_REDUNDANT_VOTER_COUNT));
    int availableCount = staying.size() + candidates.size();
    // Never a shrink merely to reach the preferred count.
    long targetCount =
        Math.max(getPreferredCount(availableCount), Math.min(remainingCount, MAX_VOTER_COUNT));

    Comparator<Node> candidateOrder =
        Comparator.comparingInt((Node node) -> pool.timedOutNodeIds().indexOf(node.nodeId()))
            .thenComparingLong(node -> countInZone(staying, node.zone()))
            .thenComparingInt(Node::nodeId);
    // The newest voter goes first, which undoes a replacement whose failed voter has returned.
    Optional<Node> removal =
        voters.stream()
            .filter(
                voter -> voter.nodeId() != leaderNodeId && leavesRespondingMajority(voters, voter))
            .min(
                Comparator.comparing(Node::condition)
                    .thenComparingLong(voter -> -countInZone(staying, voter.zone()))
                    .thenComparingInt(voter -> -voter.nodeId()));

    if (removal.isPresent() && voters.size() > MAX_VOTER_COUNT) {
      return Optional.of(new Change.Remove(removal.get().nodeId()));
    }
    boolean isSurplus =
        removal.isPresent()
            && removal.get().condition() == Condition.FAILED
            && staying.size() >= 3
            && staying.size() % 2 == 1
            && voters.size() == staying.size() + 1;
    // The same removal would proceed if the slow learners were dead.
    boolean isRemovalRequested =
        voters.size() > MIN_REDUNDANT_VOTER_COUNT
            && removal
                .filter(voter -> voter.condition().compareTo(Condition.DEMOTED) <= 0)
                .isPresent();
    Optional<Node> addition = Optional.empty();
    if (staying.size() < targetCount && voters.size() <= MAX_VOTER_COUNT) {
      boolean canWait =
          staying.size() == voters.size()
              && voters.size() % 2 == 1
              && voters.size() >= MIN_REDUNDANT_VOTER_COUNT;
      addition =
          candidates.stream()
              .filter(node -> !canWait || !hasBetterJoiner(staying, node, pool))
              // A surplus voter raises the majority, so its removal waits for no slow learner.
              .filter(
                  node ->
                      !(isSurplus || isRemovalRequested)
                          || !pool.timedOutNodeIds().contains(node.nodeId()))
              .min(candidateOrder);
    } else if (removal.isPresent()) {
      addition =
          candidates.stream()
              .filter(node -> pool.establishedNodeIds().contains(node.nodeId()))
              .filter(node -> improvesBalance(voters, removal.get(), node))
              .min(candidateOrder);
    }
    if (addition.isPresent()) {
      return Optional.of(new Change.Add(addition.get().nodeId()));
    }
    return removal
        .filter(
            voter ->
                voter.condition() == Condition.LEAVING
                    || (voter.condition() == Condition.DEMOTED
                        && voters.size() > MIN_REDUNDANT_VOTER_COUNT)
                    || isSurplus
                    || leavesThreeZones(voters, voter))
        .map(voter -> new Change.Remove(voter.nodeId()));
  }

  /**
   * A fourth voter would raise the majority and tolerate no further failure. A second one does the
   * same, but puts each commit on two disks and admits only one history. See journal/two-voters.md.
   */
  private static int getPreferredCount(int availableCount) {
    return availableCount == 4 ? 3 : Math.min(availableCount, MAX_VOTER_COUNT);
  }

  /**
   * Returns whether {@code candidate} should replace {@code removed}. The removal follows from the
   * voters after the addition: they are more than five, or {@link #leavesThreeZones} holds.
   */
  private static boolean improvesBalance(List<Node> voters, Node removed, Node candidate) {
    return countInZone(voters, removed.zone()) > countInZone(voters, candidate.zone()) + 1
        && (voters.size() == MAX_VOTER_COUNT
            || leavesThreeZones(
                Stream.concat(voters.stream(), Stream.of(candidate)).toList(), removed));
  }

  /**
   * Four voters in three zones lose their majority with the zone that has two. The three without
   * {@code removed} tolerate the loss of any zone, and as many single failures.
   */
  private static boolean leavesThreeZones(List<Node> voters, Node removed) {
    return voters.size() == 4
        && voters.stream().allMatch(voter -> voter.condition() == Condition.HEALTHY)
        && voters.stream().map(Node::zone).distinct().count() == 3
        && countInZone(voters, removed.zone()) == 2;
  }

  private static boolean hasBetterJoiner(List<Node> voters, Node candidate, Pool pool) {
    return pool.joiningZones().stream()
        .anyMatch(zone -> countInZone(voters, zone) < countInZone(voters, candidate.zone()));
  }

  private static boolean leavesRespondingMajority(List<Node> voters, Node removed) {
    long respondingCount =
        voters.stream().filter(voter -> !voter.equals(removed) && voter.isResponding()).count();
    return 2 * respondingCount > voters.size() - 1;
  }

  private static long countInZone(List<Node> nodes, String zone) {
    return nodes.stream().filter(other -> other.zone().equals(zone)).count();
  }

  private static long countBetterThan(List<Node> voters, Condition condition) {
    return voters.stream().filter(voter -> voter.condition().compareTo(condition) > 0).count();
  }
}
