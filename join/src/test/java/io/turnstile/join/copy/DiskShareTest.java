package io.turnstile.join.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DiskShareTest {
  private final DiskShare share = new DiskShare();

  /** Returns one serving node on {@code servingHost}, and the joiners on the host "a". */
  private static Membership createMembership(String servingHost, int joinerCount) {
    List<Member> members = new ArrayList<>();
    for (int index = 0; index <= joinerCount; index++) {
      var address = new Address(index == 0 ? servingHost : "a", index + 1);
      members.add(
          new Member(
              index + 1,
              new NodeDescriptor(new UUID(0, index), address, address, address, ""),
              LogPosition.ZERO,
              index == 0 ? Optional.of(LogPosition.ZERO) : Optional.empty(),
              index == 0));
    }
    return new Membership(new UUID(0, 0), LogPosition.ZERO, 1, 1, 1, joinerCount + 2, members);
  }

  private void recordChunks(long writeNanos, long syncNanos) {
    for (int i = 0; i < 200; i++) {
      share.recordWrite(1_000_000, writeNanos);
      share.recordSync(syncNanos);
    }
  }

  @Test
  void doesNotLimitJoinersWithoutAServingNodeOnTheirHost() {
    recordChunks(1_000_000_000, 0);

    assertThat(share.computeBytesPerSecond(createMembership("b", 20), "a")).isInfinite();
  }

  @Test
  void joinersTogetherKeepTwoRequestsInTheQueue() {
    recordChunks(3_000_000, 1_000_000);

    for (int joinerCount : List.of(1, 20, 100)) {
      double rate = share.computeBytesPerSecond(createMembership("a", joinerCount), "a");
      assertThat(joinerCount * rate / 1e6 * 0.004).isCloseTo(2, withinPercentage(1));
    }
  }

  @Test
  void recoversAfterAStall() {
    recordChunks(1_000_000_000, 0);
    recordChunks(1_000_000, 0);

    assertThat(share.computeBytesPerSecond(createMembership("a", 20), "a"))
        .isCloseTo(100e6, withinPercentage(1));
  }
}
