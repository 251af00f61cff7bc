package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.driver.RaftConsensus;
import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Terms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ForcedRecoveryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesFromTheBestSurvivor(boolean hasSurvivingVoter) {
    var cluster = new TestCluster(1, 3);
    int replicaId = cluster.addNode("a");
    RaftConsensus replica = cluster.getNode(replicaId).consensus;
    assertThatThrownBy(() -> cluster.simulation.await(replica.planRecovery()))
        .hasMessageContaining("nothing to recover");
    cluster.waitForConvergence();
    cluster.isTailEnabled = false;
    Cursor replicaEnd = cluster.getNode(replicaId).getEndCursor();
    Cursor voterEnd = cluster.commitValue(100);
    int survivorId = cluster.waitForLeader().nodeId;
    List<Integer> lostIds = hasSurvivingVoter ? cluster.getFollowerIds() : List.of(1, 2, 3);
    lostIds.forEach(cluster::stopNode);
    cluster.waitUntil(
        "the loss of the leader", () -> cluster.findLeader(cluster.getNodeIds()).isEmpty());
    Cursor kept = hasSurvivingVoter ? voterEnd : replicaEnd;
    long keptPosition = kept.position().value();
    assertThat(cluster.simulation.await(replica.planRecovery()))
        .isEqualTo(
            new RecoveryPlan(
                hasSurvivingVoter ? survivorId : replicaId,
                keptPosition,
                keptPosition,
                lostIds,
                lostIds,
                false,
                List.of()));
    assertThatThrownBy(() -> cluster.simulation.await(replica.executeRecovery(keptPosition + 7)))
        .hasMessageContaining("the plan has changed");
    cluster.forgetCommitsAfter(keptPosition);
    int sourceId = cluster.simulation.await(replica.executeRecovery(keptPosition)).sourceNodeId();
    // Only a commit writes the mark with which the new only voter restarts by itself.
    assertThat(cluster.getNode(sourceId).log.getState().committedVoters()).hasSize(1);
    cluster.commitValue(100);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), kept)).isTrue();
    assertThat(Terms.getRecoveryCount(cluster.waitForLeader().leaderTerm)).isPositive();
  }

  /** A transaction or a block of IDs from the first history must not be valid in the second. */
  @Test
  void beginsALaterHistoryOnASurvivorThatMissedTheFirstRecovery() {
    var cluster = new TestCluster(1, 1);
    List<Integer> replicaIds = List.of(cluster.addNode("a"), cluster.addNode("a"));
    cluster.waitForConvergence();
    cluster.stopAllNodes();
    long previousCount = 0;
    for (int replicaId : replicaIds.reversed()) {
      cluster.startNode(replicaId);
      long keptPosition = cluster.getNode(replicaId).getEndCursor().position().value();
      cluster.forgetCommitsAfter(keptPosition);
      cluster.simulation.await(cluster.getNode(replicaId).consensus.executeRecovery(keptPosition));
      long count = Terms.getRecoveryCount(cluster.waitForLeader().leaderTerm);
      assertThat(count).isGreaterThan(previousCount);
      previousCount = count;
      cluster.stopNode(replicaId);
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  /** The survivor has acknowledged the commit, but has not learned that it is committed. */
  @Test
  void keepsTheUncommittedSuffixOfASurvivingVoterAcrossACrash() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    int survivorId = followerIds.getFirst();
    int leaderId = cluster.waitForLeader().nodeId;
    cluster.isTailEnabled = false;
    cluster.isolate(List.of(followerIds.getLast()));
    Cursor end = cluster.commitValue(100);
    cluster.stopAllNodes();
    cluster.startNode(survivorId);
    assertThat(cluster.getNode(survivorId).getEndCursor().position()).isLessThan(end.position());
    RecoveryPlan plan =
        cluster.simulation.await(
            cluster
                .getNode(survivorId)
                .consensus
                .executeRecovery(
                    end.position().value(),
                    Optional.of(InDoubtAction.COMMIT),
                    /* shouldVerifyTables= */ true));
    assertThat(plan.missingVoterNodeIds())
        .containsExactlyInAnyOrder(leaderId, followerIds.getLast());
    cluster.stopNode(survivorId);
    cluster.startNode(survivorId);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  @Test
  void ignoresAJoinerWhoseLogStartsBeyondEveryServingSurvivor() {
    var cluster = new TestCluster(1, 1);
    TestNode replica = cluster.getNode(cluster.addNode("a"));
    cluster.joinerNodeIds.add(3);
    TestNode joiner = cluster.getNode(cluster.addNode("a"));
    cluster.waitForConvergence();
    cluster.isTailEnabled = false;
    Cursor barrier = cluster.commitValue(100);
    joiner.log.reset(barrier);
    cluster.stopNode(1);
    long keptPosition = replica.getEndCursor().position().value();
    assertThat(cluster.simulation.await(replica.consensus.planRecovery()))
        .isEqualTo(
            new RecoveryPlan(
                2,
                keptPosition,
                barrier.position().value(),
                List.of(1),
                List.of(1),
                false,
                List.of()));
  }

  @Test
  void continuesWithoutLossWhenTheOnlyOtherVoterLacksPurgedBatches() {
    var cluster = new TestCluster(1, 3, Duration.ofSeconds(15), 100_000);
    TestNode leader = cluster.waitForLeader();
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.isolate(List.of(followerIds.getFirst()));
    for (int i = 0; i < 100; i++) {
      cluster.commitValue(50_000);
    }
    Cursor end = cluster.commitValue(100);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.heal();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.stopNode(followerIds.getLast());
    cluster.waitUntil("the reason", () -> leader.getWaitReason().contains("turnstile recover"));
    RecoveryPlan plan = cluster.simulation.await(leader.consensus.planRecovery());
    cluster.simulation.await(leader.consensus.executeRecovery(plan.keptPosition()));
    cluster.commitValue(100);
    assertThat(cluster.hasCommitted(leader, end)).isTrue();
  }

  @Test
  void restartsAlthoughALostVoterReturnsWithItsDiscardedCommits() {
    var cluster = new TestCluster(1, 1);
    TestNode replica = cluster.getNode(cluster.addNode("a"));
    cluster.waitForConvergence();
    cluster.isTailEnabled = false;
    cluster.simulation.await(cluster.waitForLeader().proposeValues(100, 10));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.stopNode(1);
    long keptPosition = replica.getEndCursor().position().value();
    cluster.forgetCommitsAfter(keptPosition);
    cluster.simulation.await(replica.consensus.executeRecovery(keptPosition));
    Cursor end = cluster.commitValue(100);
    cluster.stopNode(2);
    cluster.startNode(1);
    cluster.startNode(2);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(List.of(2)), end)).isTrue();
  }

  @Test
  void reportsCertainLossAndContinuesAfterANewerView() {
    var cluster = new TestCluster(1, 1);
    TestNode replica = cluster.getNode(cluster.addNode("a"));
    cluster.waitForConvergence();
    cluster.stopNode(1);
    long keptPosition = replica.getEndCursor().position().value();
    cluster.viewPosition = new LogPosition(keptPosition + 8);
    assertThat(cluster.simulation.await(replica.consensus.executeRecovery(keptPosition)))
        .isEqualTo(
            new RecoveryPlan(
                2, keptPosition, keptPosition + 8, List.of(1), List.of(1), false, List.of()));
    assertThat(cluster.commitValue(100).position()).isGreaterThan(cluster.viewPosition);
    assertThat(replica.log.getLatestMembership().orElseThrow().position())
        .isEqualTo(cluster.viewPosition);
  }

  @Test
  void padsTheLogToADistantViewInSmallBatches() {
    var cluster = new TestCluster(1, 1);
    TestNode replica = cluster.getNode(cluster.addNode("a"));
    cluster.waitForConvergence();
    cluster.stopNode(1);
    long keptPosition = replica.getEndCursor().position().value();
    cluster.viewPosition = new LogPosition(keptPosition + 500_000);
    List<Long> recordCounts = new ArrayList<>();
    var _ =
        replica.log.addListener(
            batch ->
                recordCounts.add(
                    batch.getEndCursor().position().value()
                        - batch.getPreviousCursor().position().value()));

    cluster.simulation.await(replica.consensus.executeRecovery(keptPosition));

    assertThat(cluster.commitValue(100).position()).isGreaterThan(cluster.viewPosition);
    assertThat(recordCounts).isNotEmpty().allMatch(count -> count < 100_000);
  }
}
