package io.turnstile.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayTreeTest {
  static List<Member> createMembers(int servingCount, int joinerCount) {
    return IntStream.rangeClosed(1, servingCount + joinerCount)
        .mapToObj(
            nodeId ->
                TestCluster.createMember(
                    nodeId,
                    new Address("node", nodeId),
                    nodeId <= servingCount,
                    nodeId <= Math.min(5, servingCount)))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  static List<Member> findPreferred(List<Member> members, int nodeId) {
    return RelayTree.findCandidates(
            new Membership(TestCluster.CLUSTER_ID, LogPosition.ZERO, 1, 1, 1, 0, members), nodeId)
        .preferred();
  }

  static Map<Integer, Integer> findParents(List<Member> members) {
    return members.stream()
        .filter(member -> !member.isVoter())
        .collect(
            Collectors.toMap(
                Member::nodeId,
                member -> findPreferred(members, member.nodeId()).getFirst().nodeId()));
  }

  @Test
  void membersThatAreDownAreNobodysParent() {
    List<Member> members = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 60; nodeId++) {
      var address = new Address("host" + nodeId, 1);
      var descriptor = new NodeDescriptor(new UUID(0, nodeId), address, address, address, "");
      var position = new LogPosition(nodeId);
      boolean isDown = nodeId > 5 && nodeId % 3 != 0;
      members.add(
          new Member(
                  nodeId,
                  descriptor,
                  position,
                  Optional.of(position).filter(_ -> position.value() <= 40),
                  nodeId <= 5)
              .withLiveness(isDown ? Member.Liveness.DOWN : Member.Liveness.LIVE));
    }
    List<Member> liveMembers = members.stream().filter(Member::isLive).toList();
    var view = new Membership(TestCluster.CLUSTER_ID, LogPosition.ZERO, 1, 1, 1, 61, members);
    var viewAfterRemoval =
        new Membership(TestCluster.CLUSTER_ID, LogPosition.ZERO, 1, 1, 1, 61, liveMembers);

    for (Member member : liveMembers) {
      assertThat(RelayTree.findCandidates(view, member.nodeId()).preferred())
          .isEqualTo(RelayTree.findCandidates(viewAfterRemoval, member.nodeId()).preferred());
    }
    assertThat(RelayTree.findCandidates(view, 7).preferred()).isNotEmpty().allMatch(Member::isLive);
  }

  @Test
  void boundsFanOutAndDepthAndSparesTheSequencer() {
    for (int[] counts :
        new int[][] {{3, 1}, {5, 20}, {12, 20}, {32, 0}, {28, 100}, {128, 0}, {500, 500}}) {
      Map<Integer, Integer> parents = findParents(createMembers(counts[0], counts[1]));
      assertThat(parents).doesNotContainValue(1);
      assertThat(
              parents.values().stream()
                  .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                  .values())
          .allMatch(childCount -> childCount <= RelayTree.MAX_CHILD_COUNT);
      assertThat(
              parents.entrySet().stream()
                  .filter(edge -> edge.getKey() > counts[0] && edge.getValue() <= counts[0]))
          .hasSizeLessThanOrEqualTo(2);
      // 495 replicas fill 3 levels (28, 196, ...), and 500 joiners 6 more (2, 6, ...).
      for (int nodeId : parents.keySet()) {
        assertThat(Stream.iterate(nodeId, parents::containsKey, parents::get).limit(20))
            .hasSizeLessThanOrEqualTo(9);
      }
    }
  }

  @Test
  void followersFeedAllReplicasOfThirtyTwoNodes() {
    assertThat(findParents(createMembers(32, 0)).values()).containsOnly(2, 3, 4, 5);
  }

  @Test
  void prefersOnlyEarlierNodesAndNeverFeedsServingNodeFromJoiner() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      int zoneCount = 1 + round % 4;
      List<Member> unzonedMembers =
          IntStream.rangeClosed(1, 2 + random.nextInt(60))
              .mapToObj(
                  id ->
                      TestCluster.createMember(
                          id,
                          new Address("node", id),
                          random.nextBoolean(),
                          id == 1 || random.nextInt(15) == 0))
              .toList();
      List<Member> members = assignZones(unzonedMembers, _ -> "zone" + random.nextInt(zoneCount));
      for (Member member : members.stream().filter(member -> !member.isVoter()).toList()) {
        assertThat(findPreferred(members, member.nodeId()))
            .isNotEmpty()
            .allMatch(
                parent ->
                    parent.isVoter()
                        || (parent.isServing() == member.isServing()
                            ? parent.nodeId() < member.nodeId()
                            : parent.isServing()));
      }
    }
  }

  @Test
  void subscriptionsStayInAZoneThatHasAFollower() {
    List<Member> members = assignZones(createMembers(60, 200), nodeId -> "zone" + nodeId % 3);
    assertThat(countCrossingsByZone(members)).isEmpty();
  }

  @Test
  void oneSubscriptionEntersAZoneWithoutAFollower() {
    // The sequencer is the only voter of zone "a", "c" has replicas and joiners, "d" only joiners.
    List<Member> members =
        assignZones(
            createMembers(60, 200),
            nodeId ->
                nodeId <= 5
                    ? (nodeId == 1 ? "a" : "b")
                    : List.of("a", "b", "c", "d").get(nodeId % (nodeId <= 60 ? 3 : 4)));
    assertThat(countCrossingsByZone(members)).isEqualTo(Map.of("a", 1L, "c", 1L, "d", 1L));
    assertThat(findParents(members)).doesNotContainValue(1);
  }

  @Test
  void boundsFanOutWhenEveryNodeHasItsOwnZone() {
    Map<Integer, Integer> parents =
        findParents(assignZones(createMembers(100, 100), nodeId -> "zone" + nodeId));
    assertThat(
            parents.values().stream()
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                .values())
        .allMatch(childCount -> childCount <= RelayTree.MAX_CHILD_COUNT);
    assertThat(parents).allSatisfy((child, parent) -> assertThat(parent).isLessThan(child));
  }

  private static List<Member> assignZones(List<Member> members, IntFunction<String> getZone) {
    return members.stream()
        .map(
            member -> {
              Address address = member.getPeerAddress();
              return member.withDescriptor(
                  new NodeDescriptor(
                      member.descriptor().diskId(),
                      address,
                      address,
                      address,
                      getZone.apply(member.nodeId())));
            })
        .toList();
  }

  /** Counts the subscriptions to another zone, by the subscriber's zone. */
  private static Map<String, Long> countCrossingsByZone(List<Member> members) {
    IntFunction<String> getZone = nodeId -> members.get(nodeId - 1).getZone();
    return findParents(members).entrySet().stream()
        .filter(edge -> !getZone.apply(edge.getKey()).equals(getZone.apply(edge.getValue())))
        .collect(
            Collectors.groupingBy(edge -> getZone.apply(edge.getKey()), Collectors.counting()));
  }

  @Test
  void movesFewSubscriptionsWhenOneNodeLeaves() {
    Map<Integer, Integer> before = findParents(createMembers(128, 0));
    int moveCount = 0;
    for (int index = 5; index < 128; index += 4) {
      List<Member> members = createMembers(128, 0);
      members.remove(index);
      moveCount +=
          (int)
              findParents(members).entrySet().stream()
                  .filter(edge -> !edge.getValue().equals(before.get(edge.getKey())))
                  .count();
    }
    assertThat(moveCount / 31.0).isLessThan(8);
  }
}
