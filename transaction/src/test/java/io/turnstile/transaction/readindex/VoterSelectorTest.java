package io.turnstile.transaction.readindex;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 5 vote, and node 1 is the sequencer. The selector is that of node 6. */
final class VoterSelectorTest {
  private static final Membership VIEW =
      new Membership(
          new UUID(1, 1),
          LogPosition.ZERO,
          1,
          1,
          1,
          7,
          IntStream.rangeClosed(1, 6).mapToObj(VoterSelectorTest::createMember).toList());

  private final VoterSelector selector = new VoterSelector(6);

  @Test
  void asksTheSequencerUnlessItRepliesEarly() {
    assertThat(countLeaderPolls(/* hasEarlyReplies= */ false, /* canFollowersReport= */ true))
        .isEqualTo(3200);
    assertThat(countLeaderPolls(/* hasEarlyReplies= */ true, /* canFollowersReport= */ true))
        .isEqualTo(100);
  }

  @Test
  void rarelyOmitsTheSequencerWhileTheFollowersDoNotSuffice() {
    assertThat(countLeaderPolls(/* hasEarlyReplies= */ true, /* canFollowersReport= */ false))
        .isBetween(3180, 3199);
  }

  @Test
  void avoidsAnyTwoLateFollowers() {
    selector.recordLateVoter(2);
    selector.recordLateVoter(4);

    assertThat(selectNodeIds()).containsExactlyInAnyOrder(1, 3, 5);
  }

  /** Runs 3,200 polls. */
  private int countLeaderPolls(boolean hasEarlyReplies, boolean canFollowersReport) {
    int leaderPollCount = 0;
    for (int i = 0; i < 3200; i++) {
      List<Integer> nodeIds = selectNodeIds();
      assertThat(nodeIds).hasSize(3).doesNotHaveDuplicates();
      if (nodeIds.contains(1)) {
        leaderPollCount++;
        selector.recordLeaderReport(hasEarlyReplies);
      } else if (canFollowersReport) {
        selector.recordFollowerPollSuccess();
      } else {
        selector.recordFollowerPollFailure();
      }
    }
    return leaderPollCount;
  }

  private List<Integer> selectNodeIds() {
    return selector.selectVoters(VIEW).stream().map(Member::nodeId).toList();
  }

  private static Member createMember(int nodeId) {
    var address = new Address("host" + nodeId, 1);
    return new Member(
        nodeId,
        new NodeDescriptor(new UUID(0, nodeId), address, address, address, ""),
        LogPosition.ZERO,
        Optional.of(LogPosition.ZERO),
        nodeId <= 5);
  }
}
