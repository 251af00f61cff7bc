package io.turnstile.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusProtocol;
import io.turnstile.consensus.core.ConsensusProtocol.AppendRequest;
import io.turnstile.consensus.core.ConsensusProtocol.VoteKind;
import io.turnstile.consensus.core.ConsensusProtocol.VoteRequest;
import io.turnstile.consensus.core.EntryId;
import io.turnstile.consensus.driver.RaftConsensus;
import io.turnstile.consensus.driver.VoteFile;
import io.turnstile.log.Batch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class ElectionTest {
  private static final int SEED_COUNT = 30;

  @Test
  void resumesWithinHalfASecondOfTheLeadersExit() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, seed % 2 == 0 ? 3 : 5);
      List<Integer> followerIds = cluster.getFollowerIds();
      followerIds.forEach(
          id -> cluster.getNode(id).process.setWorkerDelay(() -> Duration.ofMillis(3)));
      cluster.simulation.runFor(cluster.simulation.drawDuration(300, 400));
      cluster.stopNode(cluster.waitForLeader().nodeId);
      assertElectsWithin(cluster, followerIds, Duration.ofMillis(400), seed);
    }
  }

  @Test
  void followerThatLosesOnlyTheLeaderCausesNoElection() {
    var cluster = new TestCluster(1, 5);
    int leaderId = cluster.waitForLeader().nodeId;
    int followerId = cluster.getFollowerIds().getFirst();
    int termCount = cluster.getLedTermCount();
    cluster.requestFilter =
        (from, to, _) -> List.of(from, to).containsAll(List.of(leaderId, followerId));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.heal();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getLedTermCount()).isEqualTo(termCount);
  }

  @Test
  void storesEachVoteBeforeItsResponse() {
    var cluster = new TestCluster(1, 3);
    List<Integer> followerIds = cluster.getFollowerIds();
    TestNode voter = cluster.getNode(followerIds.getFirst());
    EntryId lastEntry = EntryId.getLast(voter.log.getState());
    var first = new VoteRequest(voter.nodeId, 8, VoteKind.VOTE, 50, lastEntry);
    assertThat(cluster.callNode(voter.nodeId, ConsensusProtocol.VOTE, first).isGranted()).isTrue();
    assertThat(new VoteFile(voter.disk, TestNode.CONSENSUS_DIRECTORY).read().candidateNodeId())
        .isEqualTo(8);
    var second = new VoteRequest(voter.nodeId, 9, VoteKind.VOTE, 50, lastEntry);
    assertThat(cluster.callNode(voter.nodeId, ConsensusProtocol.VOTE, second).isGranted())
        .isFalse();
  }

  /**
   * One old voter has the change and needs the new voter. The other does not list the new voter.
   */
  @Test
  void electsTheNewVoterWhenItHasTheLongestLog() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, 3);
      TestNode leader = cluster.waitForLeader();
      addVoterWithout(cluster, List.of(cluster.getFollowerIds().getFirst()));
      cluster.requestFilter = (_, to, _) -> to != 4;
      var _ = leader.proposeValue(100);
      cluster.simulation.runFor(Duration.ofMillis(20));
      cluster.stopNode(leader.nodeId);
      cluster.heal();
      assertElectsWithin(cluster, List.of(4), Duration.ofSeconds(3), seed);
    }
  }

  /**
   * The dead leader and the restarted voter may have committed without the change, so the gate
   * waits, as it does for any three voters. The recovery must then not be refused.
   */
  @Test
  void recoversWhenOnlyTheNewVoterKnowsOfItself() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, 3);
      int leaderId = cluster.waitForLeader().nodeId;
      int restartedId = cluster.getFollowerIds().getFirst();
      addVoterWithout(cluster, cluster.getFollowerIds());
      cluster.stopNode(leaderId);
      cluster.stopNode(restartedId);
      cluster.heal();
      cluster.startNode(restartedId);
      cluster.simulation.runFor(Duration.ofSeconds(15));
      assertThat(cluster.findLeader(cluster.getNodeIds())).isEmpty();
      RaftConsensus restarted = cluster.getNode(restartedId).consensus;
      long keptPosition = cluster.simulation.await(restarted.planRecovery()).keptPosition();
      cluster.simulation.await(restarted.executeRecovery(keptPosition));
      assertElectsWithin(cluster, cluster.getNodeIds(), Duration.ofSeconds(10), seed);
    }
  }

  /** One voter has the change that removes the outgoing voter, which has all entries before it. */
  @Test
  void electsALeaderWhenTheLeaderDiesDuringARemoval() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, 5);
      TestNode leader = cluster.waitForLeader();
      List<Integer> followerIds = cluster.getFollowerIds();
      cluster.simulation.await(leader.consensus.demoteVoter(followerIds.get(0)));
      cluster.stopNode(followerIds.get(0));
      int outgoingId = followerIds.get(1);
      int informedId = seed % 2 == 0 ? followerIds.get(2) : 0;
      cluster.isTailEnabled = false;
      // Of the four voters, the outgoing one gets a batch that the others lack.
      cluster.requestFilter = (_, to, _) -> to != outgoingId && to != informedId;
      var _ = leader.proposeValue(100);
      cluster.requestFilter = (_, to, request) -> to != informedId && findVoterCount(request) == 3;
      var _ = leader.consensus.demoteVoter(outgoingId);
      cluster.simulation.runUntil(
          () -> leader.log.getState().voters().size() == 3, Duration.ofSeconds(1));
      cluster.simulation.runFor(Duration.ofMillis(2));
      cluster.stopNode(leader.nodeId);
      cluster.heal();
      assertElectsWithin(cluster, cluster.getNodeIds(), Duration.ofSeconds(3), seed);
    }
  }

  /** The candidate reaches one voter only, which grants its pre-votes, as often as it asks. */
  @Test
  void candidateThatCannotWinDoesNotPostponeOneThatCan() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var cluster = new TestCluster(seed, 5);
      TestNode leader = cluster.waitForLeader();
      List<Integer> followerIds = cluster.getFollowerIds();
      int loserId = followerIds.get(0);
      int winnerId = followerIds.get(1);
      List<Integer> laggingIds = followerIds.subList(2, 4);
      cluster.isTailEnabled = false;
      cluster.isolate(laggingIds);
      cluster.commitValue(100);
      cluster.stopNode(leader.nodeId);
      cluster.heal();
      cluster.requestFilter =
          (from, to, _) ->
              (from == loserId && laggingIds.contains(to))
                  || (to == loserId && laggingIds.contains(from));
      assertElectsWithin(cluster, List.of(winnerId), Duration.ofSeconds(2), seed);
    }
  }

  /** Begins to add node 4 to three voters, in a change that {@code uninformedIds} do not get. */
  private static void addVoterWithout(TestCluster cluster, List<Integer> uninformedIds) {
    cluster.isTailEnabled = false;
    cluster.requestFilter =
        (_, to, request) -> uninformedIds.contains(to) && findVoterCount(request) == 4;
    cluster.addNode("a");
    cluster.addNode("a");
    cluster.waitUntil("the change", () -> cluster.getNode(4).isVoter());
  }

  private static void assertElectsWithin(
      TestCluster cluster, List<Integer> nodeIds, Duration timeout, int seed) {
    assertThat(cluster.simulation.pollUntil(() -> cluster.findLeader(nodeIds).isPresent(), timeout))
        .as("a leader among nodeIds=%s with seed=%d", nodeIds, seed)
        .isTrue();
  }

  /** Returns the size of the last configuration in an append, or 0. */
  private static int findVoterCount(Object request) {
    return request instanceof AppendRequest append
        ? append.batches().reversed().stream()
            .map(Batch::findLastVoters)
            .flatMap(Optional::stream)
            .findFirst()
            .map(List::size)
            .orElse(0)
        : 0;
  }
}
