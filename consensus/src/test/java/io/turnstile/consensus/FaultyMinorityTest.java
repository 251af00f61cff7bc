package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.FenceRequest;
import io.turnstile.consensus.core.ConsensusProtocol.PollRequest;
import io.turnstile.log.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter with a fault that persists is never worse than a dead one. */
final class FaultyMinorityTest {
  /** Too little to take entries. */
  private static final long LOW_CAPACITY_BYTES = 24 << 20;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void replacesALeaderThatAcceptsNoConnections(int seed) {
    var cluster = new TestCluster(seed, 5);
    cluster.startLoad(Duration.ofMillis(2), 1, () -> true);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.links.blockConnectionsTo(TestCluster.getAddress(cluster.waitForLeader().nodeId).host());
    TestNode successor = cluster.waitForLeader(followerIds);
    assertThat(cluster.tryCommitValue(successor, 100, Duration.ofSeconds(1))).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, " + LOW_CAPACITY_BYTES, "5, " + LOW_CAPACITY_BYTES})
  void opensTheGatesOfRestartedVotersBesideAFullDisk(int voterCount, long capacityBytes) {
    var cluster = new TestCluster(1, voterCount);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.getDisk(followerIds.getLast()).setCapacityBytes(capacityBytes);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    List<Integer> restartedIds = followerIds.subList(0, voterCount / 2);
    restartedIds.forEach(cluster::stopNode);
    restartedIds.forEach(cluster::startNode);
    Cursor end = cluster.commitValue(100);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  @Test
  void keepsTheLongestLogAlthoughItsVoterCannotStand() {
    var cluster = new TestCluster(1, 5);
    Cursor end = stopWithLeaderAhead(cluster);
    cluster.getDisk(1).setCapacityBytes(LOW_CAPACITY_BYTES);
    cluster.voterNodeIds.forEach(cluster::startNode);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(List.of(2, 3, 4, 5)), end)).isTrue();
  }

  @Test
  void raisesTheTermsOnceForEachGateWhenElectionsAreSlow() {
    var cluster = new TestCluster(1, 5);
    stopWithLeaderAhead(cluster);
    List<Integer> raisingNodeIds = new ArrayList<>();
    cluster.requestFilter =
        (from, to, request) -> {
          if (to == 1 && request instanceof PollRequest poll && poll.minimumTerm() > 0) {
            raisingNodeIds.add(from);
          }
          return false;
        };
    for (int nodeId : cluster.voterNodeIds) {
      cluster.startNode(nodeId);
      cluster.getNode(nodeId).process.setWorkerDelay(() -> Duration.ofSeconds(1));
    }
    cluster.commitValue(100);
    assertThat(raisingNodeIds).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void opensAGateWhoseFenceTakesSecondsToCommit() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    // The fence then waits for the next commit. Only its first request may succeed.
    cluster.waitForLeader().remainingRecordCount = 0;
    var fenceCount = new AtomicInteger();
    cluster.requestFilter =
        (_, _, request) -> request instanceof FenceRequest && fenceCount.incrementAndGet() > 1;
    cluster.stopNode(followerIds.getFirst());
    cluster.startNode(followerIds.getFirst());
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.commitValue(100);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getNode(followerIds.getFirst()).getWaitReason()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void commitsAfterTheLeaderDiesWhileRemovingADeadVoterFromFour(int seed) {
    var cluster = new TestCluster(seed, 5);
    stopLeaderWhileRemovingDeadVoter(cluster);
    cluster.commitValue(100);
    cluster.startNode(1);
    assertThat(cluster.getNode(1).log.getState().voters())
        .as("the voters on the disk that the successor has counted")
        .hasSize(3);
  }

  @Test
  void countsTheDeadLeaderAfterItsSuccessorIsReelected() {
    var cluster = new TestCluster(1, 5);
    stopLeaderWhileRemovingDeadVoter(cluster);
    Set<Long> terms = new HashSet<>();
    cluster.requestFilter =
        (from, _, request) -> {
          if (from != 1 && request instanceof AppendRequest append) {
            terms.add(append.term());
            return terms.size() == 1;
          }
          return false;
        };
    cluster.commitValue(100);
    assertThat(terms).hasSizeGreaterThan(1);
  }

  @Test
  void opensTheGateOfARemovedVoterThatItsRemovalNeeds() {
    var cluster = new TestCluster(1, 5, Duration.ofSeconds(10), 1L << 30);
    TestNode leader = cluster.getNode(1);
    cluster.getDisk(3).setCapacityBytes(LOW_CAPACITY_BYTES);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.simulation.await(leader.consensus.demoteVoter(5));
    cluster.stopNode(5);
    cluster.stopNode(4);
    var _ = leader.consensus.demoteVoter(4);
    cluster.waitUntil("three voters", () -> leader.log.getState().voters().size() == 3);
    cluster.startNode(4);
    Cursor end = cluster.commitValue(100);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  @Test
  void replacesALeaderWhoseSlowDiskHoldsBackTheCommits() {
    var cluster = new TestCluster(1, 3);
    TestNode leader = cluster.getNode(1);
    leader.process.setWorkerDelay(() -> Duration.ofSeconds(5));
    var _ = leader.proposeValue(2 << 20);
    assertThat(
            cluster.tryCommitValue(
                cluster.waitForLeader(List.of(2, 3)), 100, Duration.ofSeconds(1)))
        .isPresent();
  }

  /**
   * Node 1 has the longest log, and would win with the two other open voters if it could ask them.
   */
  @Test
  void opensTheGatesAlthoughAVoterThatCannotSendSeemsElectable() {
    var cluster = new TestCluster(1, 5);
    cluster.requestFilter = (from, _, _) -> from == 1;
    assertThat(cluster.tryCommitValue(cluster.getNode(1), 100, Duration.ofMillis(10))).isEmpty();
    List.of(2, 3).forEach(cluster::stopNode);
    List.of(2, 3).forEach(cluster::startNode);
    assertThat(
            cluster.tryCommitValue(
                cluster.waitForLeader(List.of(2, 3, 4, 5)), 100, Duration.ofSeconds(1)))
        .isPresent();
  }

  @Test
  void opensTheGatesBeforeAStarvedLeaderStepsDown() {
    var cluster = new TestCluster(1, 5);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.waitForLeader().process.setMaxStall(Duration.ofMillis(1900));
    followerIds.forEach(cluster::stopNode);
    followerIds.forEach(cluster::startNode);
    assertThat(
            cluster.simulation.pollUntil(
                () -> cluster.findLeader(followerIds).isPresent(), Duration.ofSeconds(15)))
        .isTrue();
  }

  private static void stopLeaderWhileRemovingDeadVoter(TestCluster cluster) {
    TestNode leader = cluster.getNode(1);
    cluster.simulation.await(leader.consensus.demoteVoter(5));
    cluster.stopNode(5);
    cluster.stopNode(4);
    leader.process.setWorkerDelay(() -> Duration.ofMillis(100));
    var _ = leader.consensus.demoteVoter(4);
    cluster.simulation.runUntil(
        () -> cluster.getNode(2).log.getState().voters().size() == 3, Duration.ofSeconds(5));
    cluster.stopNode(1);
  }

  /** Returns the end of the log of node 1, whose last batch no other node has. */
  private static Cursor stopWithLeaderAhead(TestCluster cluster) {
    TestNode leader = cluster.getNode(1);
    cluster.getFollowerIds().forEach(cluster::stopNode);
    assertThat(cluster.tryCommitValue(leader, 100, Duration.ofMillis(500))).isEmpty();
    Cursor end = leader.log.getState().last();
    cluster.stopAllNodes();
    return end;
  }
}
