package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.FetchRequest;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.Cursor;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskFaultTest {
  @Test
  void syncsAMajorityOfLogsBeforeEachCommit() {
    assertThat(countUnsyncedCommits()).isZero();
  }

  @Test
  @WithDefect(Defect.NO_FSYNC)
  void detectsCommitsWithoutFsync() {
    assertThat(countUnsyncedCommits()).isPositive();
  }

  @Test
  void voterWithAFullDiskStopsLeadingAndRecoversWhenSpaceIsFreed() {
    var cluster = new TestCluster(1, 3);
    TestNode leader = cluster.waitForLeader();
    List<Integer> followerIds = cluster.getFollowerIds();
    leader.disk.setFull(true);
    cluster.waitForLeader(followerIds);
    assertThat(leader.getWaitReason()).containsAnyOf("freeBytes=0", "No space left");
    cluster.commitValue(100);
    leader.disk.setFull(false);
    cluster.waitForConvergence();
    cluster.stopNode(followerIds.getFirst());
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }

  @Test
  void voterTakesNoBatchesWhileItsLogWaitsForTheShards() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.stopNode(followerIds.getFirst());
    cluster.pausedLogNodeIds.add(followerIds.getFirst());
    cluster.startNode(followerIds.getFirst());
    cluster.waitForConvergence();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    TestNode leader = cluster.waitForLeader();
    cluster.stopNode(followerIds.getLast());

    assertThat(cluster.tryCommitValue(leader, 100, Duration.ofSeconds(10))).isEmpty();
    cluster.pausedLogNodeIds.clear();
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }

  @Test
  void voterAcknowledgesNothingUntilAFailedWriteSucceeds() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    TestNode failing = cluster.getNode(followerIds.getFirst());
    cluster.stopNode(followerIds.getLast());
    failing.disk.injectErrors((operation, _) -> operation == Operation.WRITE);
    assertThat(cluster.tryCommitValue(cluster.waitForLeader(), 100, Duration.ofSeconds(10)))
        .isEmpty();
    assertThat(failing.getWaitReason()).contains("cannot write the change log");
    failing.disk.clearErrors();
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }

  @Test
  void voterHaltsAfterAFailedFsyncAndLosesNothingAfterItsRestart() {
    for (int seed = 0; seed < 10; seed++) {
      var cluster = new TestCluster(seed, 1);
      TestNode node = cluster.waitForLeader();
      List<String> haltReasons = new ArrayList<>();
      node.process.setHaltHandler((reason, _) -> haltReasons.add(reason));
      node.disk.injectErrors(
          (operation, path) -> operation == Operation.SYNC && path.toString().endsWith(".log"));
      assertThat(cluster.tryCommitValue(node, 5000, Duration.ofSeconds(1))).isEmpty();
      assertThat(haltReasons).singleElement().asString().contains("fsync failed");
      node.disk.clearErrors();
      // The page cache survives this restart.
      cluster.startNode(1);
      Cursor end = cluster.commitValue(100);
      cluster.stopNode(1);
      cluster.startNode(1);
      assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
    }
  }

  @Test
  void commitsAndConfirmsWithoutWaitingForTheLeadersDisk() {
    var cluster = new TestCluster(1, 3);
    TestNode leader = cluster.waitForLeader();
    leader.process.setWorkerDelay(() -> Duration.ofSeconds(5));
    assertThat(cluster.tryCommitValue(leader, 100, Duration.ofSeconds(1))).isPresent();
    cluster
        .getNodeIds()
        .forEach(id -> cluster.getNode(id).process.setWorkerDelay(() -> Duration.ofSeconds(5)));
    var commit = leader.proposeValue(100);
    cluster.simulation.await(leader.consensus.confirmLeadership(leader.leaderTerm));
    assertThat(commit).isNotDone();
  }

  @Test
  void electsALeaderAlthoughEachVoteTakesLongerThanTheTimeoutOfOtherCalls() {
    for (int seed = 0; seed < 5; seed++) {
      var cluster = new TestCluster(seed, 5);
      List<Integer> followerIds = cluster.getFollowerIds();
      Duration syncDuration = ConsensusTuning.RPC.plusMillis(500);
      followerIds.forEach(id -> cluster.getNode(id).process.setWorkerDelay(() -> syncDuration));
      cluster.stopNode(cluster.waitForLeader().nodeId);
      assertThat(
              cluster.simulation.pollUntil(
                  () -> cluster.findLeader(followerIds).isPresent(), Duration.ofMinutes(1)))
          .as("seed=%d", seed)
          .isTrue();
    }
  }

  @Test
  void electsALeaderAlthoughEachVoteTakesLongerThanTheRetryDelay() {
    for (int seed = 0; seed < 10; seed++) {
      var cluster = new TestCluster(seed, 5);
      List<Integer> followerIds = cluster.getFollowerIds();
      followerIds.forEach(
          id -> cluster.getNode(id).process.setWorkerDelay(() -> Duration.ofMillis(500)));
      cluster.stopNode(cluster.waitForLeader().nodeId);
      assertThat(
              cluster.simulation.pollUntil(
                  () -> cluster.findLeader(followerIds).isPresent(), Duration.ofSeconds(15)))
          .as("seed=%d", seed)
          .isTrue();
    }
  }

  @Test
  void voterThatCannotStoreItsTermSaysSoUntilAWriteSucceeds() {
    var cluster = new TestCluster(1, 3);
    TestNode failing = cluster.getNode(cluster.getFollowerIds().getFirst());
    failing.disk.injectErrors(
        (operation, path) ->
            operation == Operation.WRITE && path.startsWith(TestNode.CONSENSUS_DIRECTORY));
    cluster.simulation.await(cluster.waitForLeader().consensus.transferLeadership());
    cluster.commitValue(100);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(failing.getWaitReason()).contains("cannot store the term");

    failing.disk.clearErrors();
    cluster.waitForConvergence();
  }

  @Test
  void voterCreatesItsDeletedVoteFilesAgain() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    followerIds.forEach(id -> cluster.getDisk(id).deleteRecursively(TestNode.CONSENSUS_DIRECTORY));
    cluster.stopNode(cluster.waitForLeader().nodeId);

    assertThat(cluster.tryCommitValue(cluster.waitForLeader(), 100, Duration.ofSeconds(10)))
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterWithAFailingDiskAnswersThePollOfARestartedOne(boolean isHung) {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    TestNode failing = cluster.getNode(followerIds.getFirst());
    if (isHung) {
      failing.process.setWorkerDelay(() -> Duration.ofHours(1));
      failing.process.hangThread("change-log");
    } else {
      failing.disk.injectErrors((operation, _) -> operation == Operation.WRITE);
    }
    cluster.commitValue(100);
    cluster.stopNode(followerIds.getLast());
    cluster.startNode(followerIds.getLast());

    Cursor end = cluster.commitValue(100);

    cluster.waitUntil(
        "the commit", () -> cluster.hasCommitted(cluster.getNode(followerIds.getLast()), end));
  }

  @Test
  void othersFetchTheLogOfAVoterWithAFailingDisk() {
    var cluster = new TestCluster(1, 3);
    TestNode failing = cluster.waitForLeader();
    List<Integer> followerIds = cluster.getFollowerIds();
    followerIds.forEach(cluster::stopNode);
    failing.disk.injectErrors((operation, _) -> operation == Operation.WRITE);
    var _ = failing.proposeValue(100);
    Cursor floor = failing.log.getState().last();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    followerIds.forEach(cluster::startNode);

    assertThat(cluster.hasCommitted(cluster.waitForLeader(followerIds), floor)).isTrue();
  }

  @Test
  void leaderReportsACommitThatWaitsForAHungFsync() {
    var cluster = new TestCluster(1, 1);
    TestNode leader = cluster.waitForLeader();
    leader.process.hangThread("consensus-log-writer");
    leader.process.hangThread("change-log");
    cluster.simulation.runFor(Duration.ofSeconds(10));
    var commit = leader.proposeValue(100);
    cluster.simulation.runFor(Duration.ofSeconds(4));
    assertThat(leader.consensus.isCommitOverdue()).isFalse();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(leader.consensus.isCommitOverdue()).isTrue();

    leader.process.resumeThreads();
    cluster.simulation.await(commit);
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(leader.consensus.isCommitOverdue()).isFalse();
  }

  @Test
  void leaderWithAHungLogReadStopsLeadingUntilTheReadReturns() {
    var cluster = new TestCluster(1, 3);
    TestNode leader = cluster.waitForLeader();
    List<Integer> followerIds = cluster.getFollowerIds();

    var _ = startHungLogRead(cluster, leader);

    cluster.waitForLeader(followerIds);
    assertThat(leader.getWaitReason()).contains("a read of the change log has not returned");
    leader.process.resumeThreads();
    cluster.stopNode(followerIds.getFirst());
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }

  @Test
  void onlyVoterKeepsLeadingWhileALogReadHangs() {
    var cluster = new TestCluster(1, 1);
    TestNode leader = cluster.waitForLeader();

    CompletableFuture<?> read = startHungLogRead(cluster, leader);

    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(read).isNotDone();
    assertThat(cluster.tryCommitValue(leader, 100, Duration.ofSeconds(1))).isPresent();
  }

  /** Fetches the log from its start, which is no longer cached. */
  private static CompletableFuture<?> startHungLogRead(TestCluster cluster, TestNode node) {
    for (int i = 0; i < 4; i++) {
      cluster.commitValue(400_000);
    }
    cluster.waitForConvergence();
    node.process.hangThread("consensus-log-reader");
    return node.network.call(
        TestCluster.getAddress(node.nodeId),
        ConsensusProtocol.FETCH,
        new FetchRequest(node.nodeId, TestCluster.INITIAL_CURSOR, TestCluster.INITIAL_CURSOR),
        Duration.ofHours(1));
  }

  private static int countUnsyncedCommits() {
    var cluster = new TestCluster(1, 3);
    int unsyncedCount = 0;
    for (int i = 0; i < 300; i++) {
      Cursor end = cluster.commitValue(2_000);
      long syncedNodeCount =
          cluster.getNodeIds().stream()
              .map(nodeId -> cluster.getNode(nodeId).log.getState().syncedPosition())
              .filter(position -> !position.isBefore(end.position()))
              .count();
      unsyncedCount += syncedNodeCount < 2 ? 1 : 0;
    }
    return unsyncedCount;
  }
}
