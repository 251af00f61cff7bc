package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.VoteKind;
import io.turnstile.consensus.core.ConsensusProtocol.VoteRequest;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Voter;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoveryGateTest {
  private static final int SEED_COUNT = 5;
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

  enum DiskFault {
    RESTORED,
    WIPED,
    DAMAGED
  }

  /**
   * A commit that only isolated voters hold, and the remaining majority, the faulty voter first.
   */
  private record ForgottenCommit(Cursor end, List<Integer> uninformedIds) {}

  @ParameterizedTest
  @CsvSource({"5, RESTORED", "5, WIPED", "5, DAMAGED", "3, RESTORED"})
  void keepsABareMajorityCommitWhenOneHolderForgetsIt(int voterCount, DiskFault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, voterCount);
      ForgottenCommit commit = forgetBareMajorityCommit(cluster, fault);
      int termCount = cluster.getLedTermCount();
      cluster.simulation.runFor(OBSERVATION_TIME);
      assertThat(cluster.getLedTermCount()).isEqualTo(termCount);
      assertThat(cluster.getNode(commit.uninformedIds().getFirst()).getWaitReason())
          .contains("recovery gate", "turnstile recover");
      cluster.heal();
      cluster.commitValue(100);
      cluster.waitForConvergence();
      assertThat(cluster.hasCommitted(cluster.waitForLeader(), commit.end())).isTrue();
    }
  }

  @Test
  void waitsForThePreviousVotersOfAnUncommittedRemoval() {
    var cluster = new TestCluster(1, 3);
    TestNode deposed = cluster.waitForLeader();
    int restoredId = cluster.getFollowerIds().getFirst();
    int holderId = cluster.getFollowerIds().getLast();
    Runnable restoreDisk = cluster.backUpDisk(restoredId);
    cluster.isTailEnabled = false;
    // The leader is cut off at the moment at which it appends the removal.
    cluster.requestFilter = (_, _, _) -> deposed.log.getState().voters().size() == 2;
    var _ = deposed.consensus.demoteVoter(holderId);
    cluster.waitUntil(
        "the removal", () -> deposed.consensus.getStatus().voterNodeIds().size() == 2);
    cluster.heal();
    cluster.isolate(List.of(deposed.nodeId));
    TestNode leader = cluster.waitForLeader(List.of(restoredId, holderId));
    Cursor end = cluster.tryCommitValue(leader, 100, Duration.ofSeconds(5)).orElseThrow();
    cluster.stopNode(restoredId);
    restoreDisk.run();
    cluster.isolate(List.of(holderId));
    cluster.startNode(restoredId);
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.findLeader(cluster.getNodeIds())).isEmpty();
    cluster.isTailEnabled = true;
    cluster.heal();
    cluster.commitValue(100);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  /**
   * The leader and the new voter are a majority of three, but the other voter knows only of two.
   */
  @Test
  void keepsTheCommitsAfterAnAdditionThatAnOldDiskForgets() {
    var cluster = new TestCluster(1, 3);
    TestNode leader = cluster.waitForLeader();
    cluster.simulation.await(leader.consensus.demoteVoter(3));
    cluster.joinerNodeIds.add(3);
    cluster.addNode("a");
    checkThatAForgottenChangeLosesNoCommit(cluster, List.of(2), 4, () -> {});
  }

  /** The leader and one follower are a majority of three, and the other two know only of four. */
  @Test
  void keepsTheCommitsAfterARemovalThatAnOldDiskForgets() {
    var cluster = new TestCluster(1, 5);
    TestNode leader = cluster.waitForLeader();
    cluster.simulation.await(leader.consensus.demoteVoter(5));
    cluster.stopNode(5);
    checkThatAForgottenChangeLosesNoCommit(
        cluster,
        List.of(2, 3),
        4,
        () -> {
          var _ = leader.consensus.demoteVoter(2);
        });
  }

  /** The removed voter has the lowest node ID, or the node that knows has never voted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void opensWhenOnlyANonVoterKnowsThatTheLastChangeIsCommitted(boolean isRemovedVoterLost) {
    var cluster = new TestCluster(1, 3);
    cluster.joinerNodeIds.add(4);
    cluster.addNode("a");
    TestNode leader = transferLeadershipOffFirstNode(cluster);
    leader.remainingRecordCount = 1;
    var _ = leader.consensus.demoteVoter(1);
    cluster.waitForVoters(List.of(2, 3));
    Cursor end = leader.getEndCursor();
    TestNode informed = cluster.getNode(isRemovedVoterLost ? 4 : 1);
    informed.copyBatchesFrom(leader);
    cluster.isTailEnabled = false;
    cluster.stopNode(isRemovedVoterLost ? 1 : 4);
    restartWithoutCommit(cluster, List.of(2, 3), end);

    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  @Test
  void opensWithoutTheRemovedVoterOnceTheBatchAfterItsRemovalIsCommitted() {
    var cluster = new TestCluster(1, 3);
    TestNode leader = transferLeadershipOffFirstNode(cluster);
    cluster.stopNode(1);
    var _ = leader.consensus.demoteVoter(1);
    cluster.waitForVoters(List.of(2, 3));
    Cursor removalEnd = leader.getEndCursor();
    Cursor end = cluster.commitValue(100);
    restartWithoutCommit(cluster, List.of(2, 3), removalEnd);

    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  @Test
  @WithDefect(Defect.NO_RECOVERY_GATE)
  void losesThatCommitWithoutTheGate() {
    var cluster = new TestCluster(1, 5);
    ForgottenCommit commit = forgetBareMajorityCommit(cluster, DiskFault.RESTORED);
    assertThatThrownBy(() -> cluster.waitForLeader(commit.uninformedIds()))
        .hasMessageContaining(
            "two different batches committed at position=" + commit.end().position());
  }

  /** The voter opens its gate at a fence, but receives none of the entries before it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheCommitWhileTheRestoredVoterIsHalfCaughtUp(boolean restartsAgain) {
    var cluster = new TestCluster(1, 5);
    List<Integer> followerIds = cluster.getFollowerIds();
    int restoredId = followerIds.getFirst();
    int uninformedId = followerIds.getLast();
    Runnable restoreDisk = cluster.backUpDisk(restoredId);
    cluster.isTailEnabled = false;
    cluster.isolate(followerIds.subList(2, 4));
    cluster.commitValue(100);
    // One uninformed voter catches up, so that a fence can commit without the restored voter.
    cluster.isolate(List.of(uninformedId));
    cluster.requestFilter =
        (_, targetNodeId, request) ->
            targetNodeId == restoredId
                && request instanceof AppendRequest append
                && !append.batches().isEmpty();
    cluster.stopNode(restoredId);
    restoreDisk.run();
    cluster.startNode(restoredId);
    cluster.waitUntil(
        "the fence",
        () -> cluster.getNode(restoredId).getWaitReason().contains("catching up to the fence"));
    cluster.isolate(List.of(restoredId, uninformedId));
    if (restartsAgain) {
      cluster.stopNode(restoredId);
      cluster.startNode(restoredId);
    }
    EntryId lastEntry = EntryId.getLast(cluster.getNode(uninformedId).log.getState());
    assertThat(EntryId.getLast(cluster.getNode(restoredId).log.getState())).isEqualTo(lastEntry);
    var request = new VoteRequest(restoredId, uninformedId, VoteKind.VOTE, 1000, lastEntry);
    assertThat(cluster.callNode(restoredId, ConsensusProtocol.VOTE, request).isGranted()).isFalse();
    cluster.heal();
    cluster.commitValue(100);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3", "5, 5", "5, 4"})
  void opensAfterAFullRestart(int voterCount, int restartedCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, voterCount);
      List<Integer> nodeIds = new ArrayList<>(cluster.getFollowerIds());
      nodeIds.add(cluster.waitForLeader().nodeId);
      Cursor end = cluster.commitValue(100);
      cluster.stopAllNodes();
      nodeIds.subList(0, restartedCount).forEach(cluster::startNode);
      assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
      cluster.waitForConvergence();
    }
  }

  @Test
  void fullRestartKeepsACommitThatTwoOfItsThreeHoldersForgot() {
    var cluster = new TestCluster(1, 5);
    List<Integer> followerIds = cluster.getFollowerIds();
    List<Runnable> restoreTasks =
        followerIds.subList(0, 2).stream().map(cluster::backUpDisk).toList();
    cluster.isolate(followerIds.subList(2, 4));
    Cursor end = cluster.commitValue(100);
    cluster.waitUntil(
        "all holders sync", () -> hasSynced(cluster, cluster.waitForLeader().nodeId, end));
    cluster.stopAllNodes();
    restoreTasks.forEach(Runnable::run);
    IntStream.rangeClosed(1, 5).forEach(cluster::startNode);
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  @Test
  void onlyVoterOnAnOldDiskWaitsWhenAReplicaHasALaterCommit() {
    var cluster = new TestCluster(1, 1);
    cluster.addNode("a");
    Runnable restoreDisk = cluster.backUpDisk(1);
    Cursor end = cluster.commitValue(100);
    cluster.waitForConvergence();
    cluster.isTailEnabled = false;
    cluster.stopNode(1);
    restoreDisk.run();
    cluster.startNode(1);
    cluster.simulation.runFor(OBSERVATION_TIME);
    assertThat(cluster.getNode(1).getWaitReason()).contains("committedPosition=" + end.position());
    cluster.isTailEnabled = true;
    assertThat(cluster.hasCommitted(cluster.waitForLeader(), end)).isTrue();
  }

  /** The old voters' uncommitted entries reach beyond the commit of a later term. */
  @Test
  void waitsWhenAReplicaHasCommittedInALaterTermAtAnEarlierPosition() {
    var cluster = new TestCluster(1, 3);
    cluster.joinerNodeIds.add(4);
    TestNode replica = cluster.getNode(cluster.addNode("a"));
    cluster.waitForConvergence();
    TestNode deposed = cluster.waitForLeader();
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.isolate(List.of(deposed.nodeId));
    var _ = deposed.proposeValues(100, 10);
    deposed.log.sync();
    List<Runnable> restoreTasks = Stream.of(1, 2, 3).map(cluster::backUpDisk).toList();
    TestNode leader = cluster.waitForLeader(followerIds);
    Cursor end = cluster.tryCommitValue(leader, 100, OBSERVATION_TIME).orElseThrow();
    cluster.waitUntil("the tail", () -> cluster.hasCommitted(replica, end));
    cluster.isTailEnabled = false;
    List.of(1, 2, 3).forEach(cluster::stopNode);
    restoreTasks.forEach(Runnable::run);
    cluster.heal();

    List.of(1, 2, 3).forEach(cluster::startNode);
    cluster.simulation.runFor(OBSERVATION_TIME);

    assertThat(cluster.getNode(deposed.nodeId).log.getState().last().position())
        .isGreaterThan(end.position());
    assertThat(cluster.findLeader(cluster.getNodeIds())).isEmpty();
  }

  /** The purged voter's answers keep the leader in office, but no fence can commit with it. */
  @Test
  void opensByAPollWhileTheLeaderCannotCommit() {
    var cluster = new TestCluster(1, 3, Duration.ofSeconds(15), 100_000);
    List<Integer> followerIds = cluster.getFollowerIds();
    cluster.isolate(List.of(followerIds.getFirst()));
    for (int i = 0; i < 100; i++) {
      cluster.commitValue(50_000);
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.heal();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.stopNode(followerIds.getLast());
    cluster.startNode(followerIds.getLast());
    cluster.commitValue(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gatedVoterThatAloneCannotReachTheLeaderRaisesNoTerm(boolean hasLoad) {
    var cluster = new TestCluster(1, 5);
    TestNode leader = cluster.waitForLeader();
    long term = leader.leaderTerm;
    int gatedId = cluster.getFollowerIds().getFirst();
    List<Integer> cutLink = List.of(leader.nodeId, gatedId);
    cluster.requestFilter =
        (from, to, _) -> from != to && cutLink.contains(from) && cutLink.contains(to);
    cluster.startLoad(Duration.ofMillis(20), 1, () -> hasLoad);
    cluster.stopNode(gatedId);
    cluster.startNode(gatedId);

    cluster.simulation.runFor(OBSERVATION_TIME);

    assertThat(leader.leaderTerm).isEqualTo(term);
    cluster.stopNode(leader.nodeId);
    cluster.waitUntil("the open gate", () -> cluster.getNode(gatedId).getWaitReason().isEmpty());
  }

  /** A node that is about to copy its data again forgets its log without a restart. */
  @Test
  void closesWhenTheLogIsReset() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    int resetId = followerIds.getFirst();
    int laggingId = followerIds.getLast();
    cluster.isolate(List.of(laggingId));
    Cursor end = cluster.commitValue(100);
    cluster.isolate(followerIds);
    cluster.getNode(resetId).log.reset(end);
    int termCount = cluster.getLedTermCount();
    cluster.simulation.runFor(OBSERVATION_TIME);
    assertThat(cluster.getLedTermCount()).isEqualTo(termCount);
    cluster.heal();
    assertThat(cluster.commitValue(100).position()).isGreaterThan(end.position());
  }

  /**
   * Node 1 leads, and returns on a disk from before the change while {@code holderId} is cut off.
   */
  private static void checkThatAForgottenChangeLosesNoCommit(
      TestCluster cluster, List<Integer> uninformedIds, int holderId, Runnable startChange) {
    TestNode leader = cluster.getNode(1);
    List<Voter> voters = leader.log.getState().voters();
    cluster.commitValue(100);
    leader.log.sync();
    Runnable restoreDisk = cluster.backUpDisk(1);
    cluster.isTailEnabled = false;
    cluster.requestFilter =
        (_, to, _) -> uninformedIds.contains(to) && !leader.log.getState().voters().equals(voters);
    startChange.run();
    cluster.waitUntil("the change", () -> leader.log.getState().voters().size() == 3);
    Optional<Cursor> end = cluster.tryCommitValue(leader, 100, Duration.ofMillis(500));

    cluster.stopNode(1);
    restoreDisk.run();
    cluster.heal();
    cluster.isolate(List.of(holderId));
    cluster.startNode(1);
    cluster.simulation.runFor(OBSERVATION_TIME);
    cluster.heal();
    cluster.isTailEnabled = true;
    cluster.commitValue(100);

    assertThat(end.stream())
        .allMatch(cursor -> cluster.hasCommitted(cluster.waitForLeader(), cursor));
  }

  private static TestNode transferLeadershipOffFirstNode(TestCluster cluster) {
    cluster.simulation.await(cluster.getNode(1).consensus.transferLeadership());
    TestNode leader = cluster.waitForLeader(List.of(2, 3));
    cluster.commitValue(100);
    cluster.waitForConvergence();
    return leader;
  }

  /** Restarts nodes whose manifests do not yet record the commit of {@code end}. */
  private static void restartWithoutCommit(TestCluster cluster, List<Integer> nodeIds, Cursor end) {
    nodeIds.forEach(cluster::stopNode);
    for (int nodeId : nodeIds) {
      cluster.startNode(nodeId);
      assertThat(cluster.getNode(nodeId).getEndCursor().position()).isLessThan(end.position());
    }
  }

  private static boolean hasSynced(TestCluster cluster, int nodeId, Cursor end) {
    LogPosition synced = cluster.getNode(nodeId).log.getState().syncedPosition();
    return !synced.isBefore(end.position());
  }

  /** Commits on a bare majority, makes one holder forget the commit, and isolates the others. */
  private static ForgottenCommit forgetBareMajorityCommit(TestCluster cluster, DiskFault fault) {
    List<Integer> followerIds = cluster.getFollowerIds();
    int faultyId = followerIds.getFirst();
    List<Integer> laggingIds = followerIds.subList(followerIds.size() / 2, followerIds.size());
    Runnable restoreDisk = cluster.backUpDisk(faultyId);
    cluster.isolate(laggingIds);
    Cursor end = cluster.commitValue(20_000);
    cluster.stopNode(faultyId);
    switch (fault) {
      case RESTORED -> restoreDisk.run();
      case WIPED -> cluster.wipeDisk(faultyId);
      case DAMAGED -> {
        SimulatedDisk disk = cluster.getDisk(faultyId);
        Path segment = disk.listNonEmptyFiles(TestNode.LOG_DIRECTORY).getFirst();
        disk.corruptByte(segment, 10_000, 1);
      }
    }
    List<Integer> uninformedIds = Stream.concat(Stream.of(faultyId), laggingIds.stream()).toList();
    cluster.isolate(uninformedIds);
    cluster.startNode(faultyId);
    assertThat(hasSynced(cluster, faultyId, end)).isFalse();
    return new ForgottenCommit(end, uninformedIds);
  }
}
