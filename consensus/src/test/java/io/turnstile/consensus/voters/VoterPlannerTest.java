package io.turnstile.consensus.voters;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.voters.VoterPlanner.Change;
import io.turnstile.consensus.voters.VoterPlanner.Condition;
import io.turnstile.consensus.voters.VoterPlanner.Node;
import io.turnstile.consensus.voters.VoterPlanner.Pool;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VoterPlannerTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 3", "4, 3", "5, 5", "128, 5"})
  void growsToTwoVotersOrTheLargestOddCount(int nodeCount, int expectedVoterCount) {
    List<Node> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(nodeId -> new Node(nodeId, "a", Condition.HEALTHY, true))
            .toList();
    assertThat(applyAllChanges(nodes.subList(0, 1), nodes.subList(1, nodeCount)))
        .hasSize(expectedVoterCount);
  }

  @Test
  void keepsAFailedVoterThatHasNoReplacement() {
    List<Node> voters =
        List.of(
            new Node(1, "a", Condition.HEALTHY, true),
            new Node(2, "a", Condition.HEALTHY, true),
            new Node(3, "a", Condition.FAILED, false));
    assertThat(VoterPlanner.planChange(1, voters, createPool(List.of()))).isEmpty();
  }

  @Test
  void newCandidatesDisplaceNoHealthyVoter() {
    List<Node> voters = createNodes(1, "a", "a", "a", "b", "c");
    var pool = new Pool(createNodes(6, "b", "c", "d"), Set.of(), Set.of(), List.of());
    assertThat(VoterPlanner.planChange(1, voters, pool)).isEmpty();
    assertThat(VoterPlanner.planChange(1, voters, createPool(pool.candidates())))
        .contains(new Change.Add(8));
  }

  @ParameterizedTest
  @CsvSource({
    "aab, c, abc",
    "abb, c, abc",
    "aabc, '', abc",
    "aab, b, aab",
    "aaa, b, aaa",
    "aabb, '', aabb",
    "abcd, '', abcd",
    "aabc, c, aabcc",
    "bbbcc, aab, abbcc",
    "aaaaa, bbcc, aabbc"
  })
  void balancesTheZones(String voterZones, String candidateZones, String expectedZones) {
    List<Node> candidates =
        candidateZones.isEmpty() ? List.of() : createNodes(10, candidateZones.split(""));

    List<Node> voters = applyAllChanges(createNodes(1, voterZones.split("")), candidates);

    assertThat(voters).extracting(Node::zone).containsExactlyInAnyOrder(expectedZones.split(""));
  }

  @Test
  void newCandidateDisplacesNoneOfThreeVoters() {
    var pool = new Pool(createNodes(4, "c"), Set.of(), Set.of(), List.of());
    assertThat(VoterPlanner.planChange(1, createNodes(1, "a", "a", "b"), pool)).isEmpty();
  }

  @Test
  void growthWaitsForAJoinerInAnEmptierZoneButAReplacementDoesNot() {
    List<Node> voters = new ArrayList<>(createNodes(1, "a", "a", "b"));
    var pool = new Pool(createNodes(4, "a", "a"), Set.of(), Set.of("c"), List.of());
    assertThat(VoterPlanner.planChange(1, voters, pool)).isEmpty();
    voters.set(2, new Node(3, "b", Condition.FAILED, false));
    assertThat(VoterPlanner.planChange(1, voters, pool)).contains(new Change.Add(4));
  }

  @Test
  void onlyVoterWaitsForNoJoinerInAnotherZone() {
    var pool = new Pool(createNodes(2, "a", "a"), Set.of(), Set.of("b"), List.of());
    assertThat(VoterPlanner.planChange(1, createNodes(1, "a"), pool)).contains(new Change.Add(2));
  }

  @Test
  void replacementOrdersCandidatesByLastTimeoutBeforeZone() {
    List<Node> voters = new ArrayList<>(createNodes(1, "a", "b"));
    voters.add(new Node(3, "c", Condition.FAILED, false));
    List<Node> candidates = createNodes(4, "c", "a");
    var pool = new Pool(candidates, Set.of(), Set.of(), List.of(4));
    assertThat(VoterPlanner.planChange(1, voters, pool)).contains(new Change.Add(5));
    pool = new Pool(candidates, Set.of(), Set.of(), List.of(4, 5));
    assertThat(VoterPlanner.planChange(1, voters, pool)).contains(new Change.Add(4));
  }

  @Test
  void timedOutLearnerContinuesIfNoOtherCandidateHasASuitableZone() {
    var pool = new Pool(createNodes(6, "c", "a"), Set.of(6, 7), Set.of("c"), List.of(6));
    assertThat(VoterPlanner.planChange(1, createNodes(1, "a", "a", "b"), pool))
        .contains(new Change.Add(6));
    assertThat(VoterPlanner.planChange(1, createNodes(1, "a", "a", "a", "b", "b"), pool))
        .contains(new Change.Add(6));
  }

  @Test
  void convergesWithoutLosingTheLeaderOrTheMajority() {
    var random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      List<Node> voters = new ArrayList<>();
      int voterCount = random.nextInt(1, 7);
      for (int nodeId = 1; nodeId <= voterCount; nodeId++) {
        Condition condition =
            nodeId == 1 || random.nextBoolean()
                ? Condition.HEALTHY
                : Condition.values()[random.nextInt(4)];
        boolean isResponding =
            condition == Condition.HEALTHY
                || (condition == Condition.LEAVING && random.nextBoolean());
        voters.add(new Node(nodeId, "zone" + random.nextInt(3), condition, isResponding));
      }
      if (!hasRespondingMajority(voters)) {
        continue;
      }
      List<Node> candidates =
          IntStream.range(10, 10 + random.nextInt(7))
              .mapToObj(
                  nodeId -> new Node(nodeId, "zone" + random.nextInt(3), Condition.HEALTHY, true))
              .toList();
      List<Node> result = applyAllChanges(voters, candidates);
      assertThat(result)
          .as("voters=%s, candidates=%s", voters, candidates)
          .contains(voters.getFirst())
          .hasSizeLessThanOrEqualTo(5);
      if (candidates.size() >= 5) {
        assertThat(result)
            .hasSize(5)
            .noneMatch(
                voter ->
                    voter.condition() == Condition.FAILED
                        || voter.condition() == Condition.LEAVING);
      }
    }
  }

  /** A healthy voter that is removed becomes a candidate again, as it does in a cluster. */
  private static List<Node> applyAllChanges(
      List<Node> initialVoters, List<Node> initialCandidates) {
    List<Node> voters = new ArrayList<>(initialVoters);
    List<Node> candidates = new ArrayList<>(initialCandidates);
    for (int changeCount = 0; changeCount < 20; changeCount++) {
      switch (VoterPlanner.planChange(1, voters, createPool(candidates)).orElse(null)) {
        case null -> {
          return voters;
        }
        case Change.Add(int nodeId) -> voters.add(removeNode(candidates, nodeId));
        case Change.Remove(int nodeId) -> {
          Node removed = removeNode(voters, nodeId);
          if (removed.condition() == Condition.HEALTHY) {
            candidates.add(removed);
          }
        }
      }
      assertThat(voters).matches(_ -> hasRespondingMajority(voters));
    }
    throw new AssertionError(
        "no convergence from voters=" + initialVoters + ", candidates=" + initialCandidates);
  }

  /** All candidates are established, which allows the most changes. */
  private static Pool createPool(List<Node> candidates) {
    return new Pool(
        candidates,
        candidates.stream().map(Node::nodeId).collect(Collectors.toSet()),
        Set.of(),
        List.of());
  }

  private static List<Node> createNodes(int firstNodeId, String... zones) {
    return IntStream.range(0, zones.length)
        .mapToObj(index -> new Node(firstNodeId + index, zones[index], Condition.HEALTHY, true))
        .toList();
  }

  private static Node removeNode(List<Node> nodes, int nodeId) {
    Node node = nodes.stream().filter(other -> other.nodeId() == nodeId).findFirst().orElseThrow();
    nodes.remove(node);
    return node;
  }

  private static boolean hasRespondingMajority(List<Node> voters) {
    return 2 * voters.stream().filter(Node::isResponding).count() > voters.size();
  }
}
