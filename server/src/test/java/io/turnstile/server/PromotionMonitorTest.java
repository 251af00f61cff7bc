package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.runtime.Release;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PromotionMonitorTest {
  private final PromotionMonitor monitor = new PromotionMonitor();

  @Test
  void waitsForThePromotionAfterEachCopy() {
    for (int second : List.of(0, 100)) {
      monitor.recordNotServing();
      assertThat(isWaiting(2, true, second)).isTrue();
      assertThat(isWaiting(3, true, second + 1)).isFalse();
    }
  }

  @Test
  void stopsWaitingAfterTheTimeout() {
    assertThat(isWaiting(2, true, 0)).isTrue();
    assertThat(isWaiting(2, true, 59)).isTrue();
    assertThat(isWaiting(2, true, 60)).isFalse();
  }

  @Test
  void thirdNodeWaitsUntilThreeNodesVote() {
    assertThat(isWaiting(1, true, 0)).isTrue();
    assertThat(isWaiting(2, true, 1)).isTrue();
    assertThat(isWaiting(3, true, 2)).isFalse();
  }

  @Test
  void secondVoterWaitsForTheThirdOnlyUntilTheTimeout() {
    assertThat(isWaiting(2, createMembers(3, 1, true), 0)).isTrue();
    assertThat(isWaiting(2, createMembers(3, 2, true), 20)).isTrue();
    assertThat(isWaiting(2, createMembers(3, 2, true), 30)).isFalse();
  }

  @Test
  void restartedVoterDoesNotWaitForACandidate() {
    assertThat(isWaiting(2, createMembers(3, 2, true), 0)).isFalse();
  }

  @Test
  void waitsUntilAnyNodeHasReplacedAThirdVoterThatIsDown() {
    var members = new ArrayList<>(createMembers(5, 3, true));
    members.set(0, members.getFirst().withLiveness(Member.Liveness.DOWN));
    assertThat(isWaiting(5, members, 0)).isTrue();
    assertThat(isWaiting(5, members, 15)).isTrue();

    members.set(3, members.get(3).withVoter(true));
    members.set(0, members.getFirst().withVoter(false));
    assertThat(isWaiting(5, members, 16)).isFalse();
  }

  @Test
  void smallNodeDoesNotWait() {
    var members = new ArrayList<>(createMembers(3, 2, true));
    members.replaceAll(
        member -> member.withDescriptor(createDescriptor("", true, member.isVoter() ? 8 : 1)));

    assertThat(isWaiting(3, members, 0)).isFalse();
  }

  @Test
  void secondNodeWaitsForItsPromotionAndStaysReadyWhileTheVotersGrow() {
    assertThat(isWaiting(2, createMembers(2, 1, true), 0)).isTrue();
    assertThat(isWaiting(2, createMembers(2, 2, true), 1)).isFalse();
    assertThat(isWaiting(2, createMembers(3, 2, true), 2)).isFalse();
  }

  @Test
  void nodeThatNeverVotesDoesNotWait() {
    assertThat(isWaiting(2, false, 0)).isFalse();
  }

  @Test
  void waitsUntilItHasReplacedADisplacedThirdVoter() {
    var members = new ArrayList<>(createMembers(4, 3, true));
    members.set(0, members.getFirst().withLiveness(Member.Liveness.DISPLACED));
    assertThat(monitor.findWaitReason(4, createView(members), 0)).isPresent();

    members.set(3, members.getLast().withVoter(true));
    assertThat(monitor.findWaitReason(4, createView(members), 1)).isPresent();

    members.set(0, members.getFirst().withVoter(false));
    assertThat(monitor.findWaitReason(4, createView(members), 2)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void waitsBesideADisplacedVoterOnlyIfAStopWouldLoseTheMajority(
      int voterCount, boolean isWaitExpected) {
    var members = new ArrayList<>(createMembers(voterCount + 1, voterCount, true));
    members.set(0, members.getFirst().withLiveness(Member.Liveness.DISPLACED));

    assertThat(monitor.findWaitReason(voterCount + 1, createView(members), 0).isPresent())
        .isEqualTo(isWaitExpected);
  }

  private boolean isWaiting(int voterCount, boolean canVote, int second) {
    List<Member> members = createMembers(3, voterCount, canVote);
    return monitor
        .findWaitReason(3, createView(members), Duration.ofSeconds(second).toNanos())
        .isPresent();
  }

  private boolean isWaiting(int nodeId, List<Member> members, int second) {
    return monitor
        .findWaitReason(nodeId, createView(members), Duration.ofSeconds(second).toNanos())
        .isPresent();
  }

  private static Membership createView(List<Member> members) {
    return new Membership(new UUID(0, 1), LogPosition.ZERO, 1, 1, 1, members.size() + 1, members);
  }

  private static NodeDescriptor createDescriptor(String zone, boolean canVote, int machineSize) {
    var address = Address.parse("node:1");
    var profile = new NodeDescriptor.VoterProfile(canVote, machineSize, machineSize);
    return new NodeDescriptor(
        new UUID(0, 0), address, address, address, zone, 0, profile, Release.CURRENT);
  }

  private static List<Member> createMembers(int memberCount, int voterCount, boolean canVote) {
    NodeDescriptor descriptor = createDescriptor("", canVote, 0);
    return IntStream.rangeClosed(1, memberCount)
        .mapToObj(
            nodeId ->
                new Member(
                    nodeId,
                    descriptor,
                    LogPosition.ZERO,
                    Optional.of(LogPosition.ZERO),
                    nodeId <= voterCount,
                    Member.Liveness.LIVE,
                    false))
        .toList();
  }
}
