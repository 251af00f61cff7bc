package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LeaderStabilityTest {
  private final TestCluster cluster = new TestCluster(1, 3, TestCluster.NO_REPLACEMENT, 1 << 20);
  private final TestNode firstLeader = cluster.waitForLeader();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesWithinFiveSecondsOfEachTenfoldSlowdown(boolean isDiskSlow) {
    startLoad();
    for (int faultIndex = 0; faultIndex < 5; faultIndex++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      TestNode leader = cluster.waitForLeader();
      if (isDiskSlow) {
        leader.process.setTaskDelay("consensus-log-writer", Duration.ofMillis(12));
      } else {
        cluster.addedDelays.put(leader.nodeId, Duration.ofMillis(20));
      }
      cluster.simulation.runFor(Duration.ofSeconds(5));
      assertThat(cluster.waitForLeader()).as("faultIndex=%d", faultIndex).isNotSameAs(leader);
      leader.process.setTaskDelay("consensus-log-writer", Duration.ZERO);
      cluster.addedDelays.clear();
    }
    assertThat(cluster.getLedTermCount()).isEqualTo(6);
  }

  @Test
  void movesOffASlowLeaderWhileNodesJoinOnOtherHosts() {
    cluster.joinerNodeIds.add(4);
    cluster.addNode("a");
    startLoad();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(6));
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.waitForLeader()).isNotSameAs(firstLeader);
  }

  @Test
  void staysWhenAJoinerOnItsHostSlowsTheLeader() {
    cluster.joinerNodeIds.add(4);
    cluster.hostsByNodeId.put(4, TestCluster.getAddress(firstLeader.nodeId).host());
    cluster.addNode("a");
    cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(6));
    startLoad();
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getLedTermCount()).isOne();
  }

  @Test
  void staysThroughShortSlowdownsAndKeepsSlowVoters() {
    cluster.addNode("a");
    cluster.addedDelays.put(cluster.getFollowerIds().getFirst(), Duration.ofMillis(8));
    startLoad();
    for (int i = 0; i < 10; i++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(20));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      cluster.addedDelays.remove(firstLeader.nodeId);
    }
    assertThat(cluster.getLedTermCount()).isOne();
    assertThat(cluster.voterNodeIds).containsExactly(1, 2, 3);
  }

  @Test
  void movesOffANodeThatIsTwiceAsSlowAndThenStays() {
    cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(3));
    startLoad();
    cluster.simulation.runFor(Duration.ofMinutes(5));
    assertThat(cluster.waitForLeader()).isNotSameAs(firstLeader);
    assertThat(cluster.getLedTermCount()).isEqualTo(2);
  }

  @Test
  void staysWhenIdle() {
    cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(100));
    cluster.simulation.runFor(Duration.ofMinutes(5));
    assertThat(cluster.getLedTermCount()).isOne();
  }

  @Test
  void movesOffALeaderWhoseDelayLimitsTheCommitRate() {
    cluster.startLoad(Duration.ofMillis(800), 1, () -> true);
    cluster.simulation.runFor(Duration.ofSeconds(10));

    for (int delayMillis = 20; delayMillis <= 400; delayMillis += 20) {
      cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(delayMillis));
      cluster.simulation.runFor(Duration.ofMillis(60));
    }
    assertThat(cluster.getLedTermCount()).isOne();
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.waitForLeader()).isNotSameAs(firstLeader);
  }

  @Test
  void staysOnASlightlySlowerNodeAtALowCommitRate() {
    cluster.addedDelays.put(firstLeader.nodeId, Duration.ofMillis(6));
    cluster.startLoad(Duration.ofMillis(200), 1, () -> true);
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getLedTermCount()).isOne();
  }

  @Test
  void backsOffWhenTheLoadSlowsEveryLeader() {
    startLoad();
    List<Integer> transferSeconds = new ArrayList<>();
    for (int second = 0; second < 900; second++) {
      int termCount = cluster.getLedTermCount();
      cluster.addedDelays.clear();
      cluster
          .findLeader(cluster.getNodeIds())
          .ifPresent(leader -> cluster.addedDelays.put(leader.nodeId, Duration.ofMillis(20)));
      cluster.simulation.runFor(Duration.ofSeconds(1));
      if (cluster.getLedTermCount() > termCount) {
        transferSeconds.add(second);
      }
    }
    assertThat(transferSeconds).hasSize(5);
    assertThat(transferSeconds.get(1)).isLessThan(40);
    List<Integer> minTenureSeconds = List.of(20, 80, 320, 320);
    for (int i = 0; i < minTenureSeconds.size(); i++) {
      assertThat(transferSeconds.get(i + 1) - transferSeconds.get(i))
          .as("transferSeconds=%s", transferSeconds)
          .isGreaterThanOrEqualTo(minTenureSeconds.get(i));
    }
  }

  private void startLoad() {
    cluster.startLoad(Duration.ofMillis(200), 10, () -> true);
  }
}
