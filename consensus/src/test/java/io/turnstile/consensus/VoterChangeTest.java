package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Cursor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class VoterChangeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void spreadsFiveVotersOverZonesAndLeavesOtherNodesIdle() {
    var cluster = new TestCluster(1, 5);
    List<Integer> addedIds = Stream.of("b", "b", "c", "c", "a").map(cluster::addNode).toList();
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.voterNodeIds).containsExactly(1, 2, 3, 4, 5);
    cluster.waitUntil(
        "at most two voters in a zone",
        () ->
            cluster.voterNodeIds.size() == 5
                && cluster.voterNodeIds.stream().filter(nodeId -> nodeId <= 5).count() == 2);
    cluster.commitValue(100);
    cluster.waitForConvergence();
    assertThat(cluster.getDisk(addedIds.getLast()).exists(TestNode.CONSENSUS_DIRECTORY)).isFalse();
  }

  @Test
  void replacesAVoterThatStaysDownAndIsNotDisturbedByItsReturn() {
    var cluster = new TestCluster(1, 5, Duration.ofSeconds(3), 1L << 30);
    int spareId = cluster.addNode("a");
    int failedId = cluster.getFollowerIds().getFirst();
    cluster.stopNode(failedId);
    cluster.waitForVoters(
        IntStream.rangeClosed(1, spareId).filter(nodeId -> nodeId != failedId).boxed().toList());
    long term = cluster.waitForLeader().leaderTerm;
    // The leader first stops sending to the removed voter.
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.isTailEnabled = false;
    cluster.startNode(failedId);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getNode(failedId).isVoter()).isTrue();
    cluster.isTailEnabled = true;
    cluster.waitForConvergence();
    assertThat(cluster.waitForLeader().leaderTerm).isEqualTo(term);
  }

  /** No outage of the voter lasts for the timeout, unless it fails to return between them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsUpAVotersSilenceOverTermsUntilItReturns(boolean doesReturn) {
    var cluster = new TestCluster(1, 3, Duration.ofSeconds(15), 1L << 30);
    int spareId = cluster.addNode("a");
    int silentId = cluster.getFollowerIds().getFirst();
    int firstTermCount = cluster.getLedTermCount();

    for (int round = 0; round < 4 && !cluster.voterNodeIds.contains(spareId); round++) {
      cluster.isolate(List.of(silentId));
      cluster.simulation.runFor(Duration.ofSeconds(8));
      cluster.requestFilter = (_, _, _) -> true;
      cluster.simulation.runFor(Duration.ofSeconds(3));
      cluster.heal();
      cluster.isolate(doesReturn ? List.of() : List.of(silentId));
      cluster.commitValue(100);
      cluster.simulation.runFor(Duration.ofSeconds(1));
      silentId = doesReturn ? cluster.getFollowerIds().getFirst() : silentId;
    }

    assertThat(cluster.getLedTermCount()).isGreaterThan(firstTermCount);
    assertThat(cluster.voterNodeIds.contains(spareId)).isEqualTo(!doesReturn);
  }

  /** An operator who replaces the machines in turn stops the next one at this moment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void toleratesAnotherFailureOnceAReplacementIsListedAsAVoter(boolean isLeaderStopped) {
    var cluster = new TestCluster(1, 3, Duration.ofSeconds(3), 1L << 30);
    TestNode leader = cluster.waitForLeader();
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.stopNode(followerIds.getFirst());
    int spareId = cluster.addNode("a");
    cluster.simulation.runUntil(() -> cluster.voterNodeIds.contains(spareId), TIMEOUT);
    // The sequencer's view with the new voter is a record, which precedes this one and follows
    // the records that consensus has already handed over.
    cluster.simulation.runFor(Duration.ofMillis(1));
    Cursor viewEnd = cluster.commitValue(100);
    cluster.simulation.runUntil(
        () -> cluster.hasCommitted(cluster.getNode(spareId), viewEnd), TIMEOUT);

    cluster.stopNode(isLeaderStopped ? leader.nodeId : followerIds.getLast());

    assertThat(cluster.tryCommitValue(cluster.waitForLeader(), 100, Duration.ofSeconds(5)))
        .isPresent();
    assertThat(cluster.voterNodeIds).hasSize(3).doesNotContain(followerIds.getFirst());
  }

  /** Each delay from the first changed log to the fault ends at another step of the change. */
  @ParameterizedTest
  @CsvSource({
    "3, 2, 0, false",
    "3, 2, 0, true",
    "5, 1, 1, false",
    "5, 1, 1, true",
    "3, 1, 1, true"
  })
  void electsALeaderAfterAFaultAtAnyStepOfAChange(
      int voterCount, int addedCount, int failedCount, boolean isFullRestart) {
    for (int delayMillis = 0; delayMillis < 30; delayMillis++) {
      var cluster = new TestCluster(delayMillis, voterCount, Duration.ofSeconds(3), 1L << 30);
      TestNode leader = cluster.waitForLeader();
      List<Integer> failedIds = cluster.getFollowerIds().subList(0, failedCount);
      failedIds.forEach(cluster::stopNode);
      IntStream.range(0, addedCount).forEach(_ -> cluster.addNode("a"));
      cluster.simulation.runUntil(
          () -> leader.log.getState().voters().size() > voterCount, TIMEOUT);
      cluster.simulation.runFor(Duration.ofMillis(delayMillis));
      if (isFullRestart) {
        List<Integer> runningIds = cluster.getNodeIds();
        cluster.stopAllNodes();
        runningIds.forEach(cluster::startNode);
        if (voterCount == 3) {
          // The gate needs all of three voters.
          failedIds.forEach(cluster::startNode);
        }
      } else {
        cluster.stopNode(leader.nodeId);
      }
      Cursor end = cluster.commitValue(100);
      assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
    }
  }

  @Test
  void doesNotPromoteANodeThatCannotCatchUp() {
    var cluster = new TestCluster(1, 1);
    cluster.isolate(List.of(2));
    IntStream.range(0, 3).forEach(_ -> cluster.addNode("a"));
    cluster.waitForVoters(List.of(1, 3, 4));
    assertThat(cluster.getLedTermCount()).isOne();
  }

  @Test
  void demotesTheLeaderAfterATransfer() {
    var cluster = new TestCluster(1, 3);
    cluster.addNode("a");
    TestNode leader = cluster.waitForLeader();
    cluster.simulation.await(leader.consensus.demoteVoter(99));
    assertThatThrownBy(() -> cluster.simulation.await(leader.consensus.demoteVoter(leader.nodeId)))
        .hasMessageContaining("not the leader");
    cluster.simulation.await(cluster.waitForLeader().consensus.demoteVoter(leader.nodeId));
    assertThat(cluster.voterNodeIds).hasSize(3).doesNotContain(leader.nodeId);
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }

  @Test
  void removesNoVoterThatLeavesOneWithoutThePurgedBatchesInTheMajority() {
    var cluster = new TestCluster(1, 3, Duration.ofSeconds(15), 100_000);
    TestNode firstLeader = cluster.waitForLeader();
    cluster.isolate(List.of(cluster.getFollowerIds().getFirst()));
    for (int i = 0; i < 100; i++) {
      cluster.commitValue(50_000);
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.simulation.await(firstLeader.consensus.transferLeadership());
    TestNode leader = cluster.waitForLeader();
    // After a read, the lagging voter gets a heartbeat at its own cursor, and acknowledges that.
    cluster.simulation.await(leader.consensus.confirmLeadership(leader.leaderTerm));
    CompletableFuture<Void> demotion = leader.consensus.demoteVoter(firstLeader.nodeId);
    cluster.isTailEnabled = false;
    cluster.heal();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(demotion).isNotDone();
    assertThat(cluster.tryCommitValue(leader, 100, Duration.ofSeconds(5))).isPresent();
  }

  /** The removed voter completes the majority of the previous four. */
  @Test
  void removesOneOfFourVotersWhileAnotherIsDown() {
    var cluster = new TestCluster(1, 5);
    TestNode leader = cluster.waitForLeader();
    cluster.simulation.await(leader.consensus.demoteVoter(5));
    List.of(4, 5).forEach(cluster::stopNode);
    cluster.isTailEnabled = false;
    cluster.simulation.await(leader.consensus.demoteVoter(3));
    assertThat(cluster.voterNodeIds).containsExactly(1, 2, 4);
    cluster.stopNode(3);
    assertThat(cluster.tryCommitValue(leader, 100, Duration.ofSeconds(1))).isPresent();
  }

  @Test
  void demotionOfTheLastVoterNeedsAnotherNodeAndLeavesTwoVoters() {
    var cluster = new TestCluster(1, 1);
    Consensus first = cluster.getNode(1).consensus;
    assertThatThrownBy(() -> cluster.simulation.await(first.demoteVoter(1)))
        .isInstanceOf(Consensus.RefusedException.class);
    cluster.addNode("a");
    assertThatThrownBy(() -> cluster.simulation.await(first.demoteVoter(1)))
        .hasMessageContaining("not the leader");
    cluster.simulation.await(cluster.waitForLeader().consensus.demoteVoter(1));
    assertThat(cluster.voterNodeIds).containsExactly(1, 2);
    cluster.commitValue(100);
  }

  @Test
  void formerSingleVoterOnItsOldDiskDoesNotStartASecondHistory() {
    var cluster = new TestCluster(1, 1);
    Runnable restoreDisk = cluster.backUpDisk(1);
    cluster.addNode("a");
    cluster.addNode("a");
    cluster.waitForVoters(List.of(1, 2, 3));
    cluster.commitValue(100);
    cluster.isTailEnabled = false;
    cluster.stopNode(1);
    restoreDisk.run();
    cluster.startNode(1);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getNode(1).acquiredTerms).isEmpty();
    cluster.refreshView(1);
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }
}
