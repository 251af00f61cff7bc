package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  private boolean isWaiting(int voterCount, boolean canVote, int second) {
    var address = Address.parse("node:1");
    var profile = new NodeDescriptor.VoterProfile(canVote, 0, 0);
    var descriptor = new NodeDescriptor(new UUID(0, 0), address, address, address, "", 0, profile);
    List<Member> members =
        IntStream.rangeClosed(1, 3)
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
    return monitor.findWaitReason(3, members, Duration.ofSeconds(second).toNanos()).isPresent();
  }
}
