package io.turnstile.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Release;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final UUID DISK_ID = new UUID(3, 4);
  private static final ClusterVersion NEW_VERSION = new ClusterVersion(2);
  private static final Release OLD_RELEASE =
      new Release("old", ClusterVersion.FIRST, ClusterVersion.FIRST);
  private static final Release NEW_RELEASE = new Release("new", ClusterVersion.FIRST, NEW_VERSION);

  /** A node can move with the previous release before it hears of the finalization. */
  @Test
  void keepsTheRegisteredReleaseOfAMovedMember() {
    Membership finalized =
        createView(20, createDescriptor("first", 0, NEW_RELEASE)).withClusterVersion(NEW_VERSION);
    Membership moved = createView(10, createDescriptor("second", 1, OLD_RELEASE));

    for (Membership merged : List.of(finalized.merge(moved), moved.merge(finalized))) {
      assertThat(merged.clusterVersion()).isEqualTo(NEW_VERSION);
      assertThat(merged.members().getFirst().descriptor())
          .isEqualTo(createDescriptor("second", 1, NEW_RELEASE));
    }
  }

  private static NodeDescriptor createDescriptor(String host, int moveCount, Release release) {
    var address = new Address(host, 1);
    return new NodeDescriptor(DISK_ID, address, address, address, "")
        .withIdentity(DISK_ID, moveCount)
        .withRelease(release);
  }

  private static Membership createView(long position, NodeDescriptor descriptor) {
    var member =
        new Member(
            1,
            descriptor,
            new LogPosition(1),
            Optional.empty(),
            /* isVoter= */ true,
            Member.Liveness.LIVE,
            /* isLeaving= */ false,
            Optional.empty());
    return new Membership(new UUID(1, 2), new LogPosition(position), 1, 1, 1, 2, List.of(member));
  }
}
