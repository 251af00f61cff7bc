package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.NodeDescriptor;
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
    assertThat(isWaiting(2, true, 10)).isFalse();
  }

  @Test
  void staysReadyWhileTheVotersGrow() {
    assertThat(isWaiting(1, true, 0)).isFalse();
    assertThat(isWaiting(2, true, 1)).isFalse();
  }

  @Test
  void nodeThatNeverVotesDoesNotWait() {
    assertThat(isWaiting(2, false, 0)).isFalse();
  }

  @Test
  void waitsUntilItHasReplacedADisplacedThirdVoter() {
    var members = new ArrayList<>(createMembers(4, 3, true));
    members.set(0, members.getFirst().withLiveness(Member.Liveness.DISPLACED));
    assertThat(monitor.findWaitReason(4, members, 0)).isPresent();

    members.set(3, members.getLast().withVoter(true));
    assertThat(monitor.findWaitReason(4, members, 1)).isPresent();

    members.set(0, members.getFirst().withVoter(false));
    assertThat(monitor.findWaitReason(4, members, 2)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void waitsBesideADisplacedVoterOnlyIfAStopWouldLoseTheMajority(
      int voterCount, boolean isWaitExpected) {
    var members = new ArrayList<>(createMembers(voterCount + 1, voterCount, true));
    members.set(0, members.getFirst().withLiveness(Member.Liveness.DISPLACED));

    assertThat(monitor.findWaitReason(voterCount + 1, members, 0).isPresent())
        .isEqualTo(isWaitExpected);
  }

  private boolean isWaiting(int voterCount, boolean canVote, int second) {
    List<Member> members = createMembers(3, voterCount, canVote);
    return monitor.findWaitReason(3, members, Duration.ofSeconds(second).toNanos()).isPresent();
  }

  private static List<Member> createMembers(int memberCount, int voterCount, boolean canVote) {
    var address = Address.parse("node:1");
    var profile = new NodeDescriptor.VoterProfile(canVote, 0, 0);
    var descriptor = new NodeDescriptor(new UUID(0, 0), address, address, address, "", 0, profile);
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
