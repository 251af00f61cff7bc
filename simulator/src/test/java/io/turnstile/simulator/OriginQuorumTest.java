package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Five voters and one replica, whose commits the sequencer always answers early. */
final class OriginQuorumTest {
  private static final byte[] KEY = WritePrograms.SEAT_RANGE.start();
  private static final byte[] VALUE = {7};

  /** Exceeds any commit, and is below the election timeout. */
  private static final Duration STEP_DURATION = Duration.ofMillis(300);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedNode leader;
  private SimulatedNode replica;
  private List<SimulatedNode> followers;

  @BeforeEach
  void startCluster() {
    startCluster(1);
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.CONSENSUS,
                1,
                4096,
                1e6,
                ChangeLogConfiguration.createDefault(1 << 30),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024, 1 << 20, Duration.ZERO),
                TransactionLimits.DEFAULT));
    var operator = new Operator(cluster);
    for (int nodeCount : List.of(1, 5)) {
      cluster.addNodes(nodeCount, 0);
      operator.waitForAll(SimulatedNode::isServing, "serve");
    }
    // The leader stays new, so no election interrupts the tests' 600 ms of blocked links.
    simulation.runFor(Duration.ofSeconds(5));
    List<Integer> voterNodeIds = cluster.getRaftChecker().getCommittedVoterNodeIds();
    leader = cluster.getRaftChecker().findLastLeader().orElseThrow();
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    followers =
        others.stream().filter(node -> voterNodeIds.contains(node.getHeldNodeId())).toList();
    replica = others.stream().filter(node -> !followers.contains(node)).findFirst().orElseThrow();
    assertThat(followers).hasSize(4);
  }

  @Test
  void acknowledgesBeforeTheSequencerKnowsOfTheMajority() {
    followers.forEach(follower -> blockDirection(follower, leader));

    CompletableFuture<LogPosition> commit = commitOnReplica();

    assertThat(commit).isCompleted();
    assertThat(leader.getCore().getChangeLog().getState().committed().position())
        .isLessThan(commit.resultNow());
  }

  @Test
  void strictReadWaitsUntilAnAcknowledgedCommitIsApplied() {
    followers.forEach(follower -> blockDirection(follower, leader));
    assertThat(commitOnReplica()).isCompleted();

    List<CompletableFuture<Transaction>> reads = startStrictReads();
    assertThat(reads).noneMatch(CompletableFuture::isDone);

    cluster.getLinks().unblockAll();
    assertThat(reads)
        .allSatisfy(read -> assertThat(simulation.await(read).get(KEY)).isEqualTo(VALUE));
  }

  @Test
  void strictReadFinishesIfTheNextTermDropsAnEarlyReply() {
    followers.forEach(follower -> blockDirection(leader, follower));
    List<Transaction> writers =
        Stream.generate(() -> beginWrite(followers.getFirst())).limit(100).toList();
    for (Transaction writer : writers) {
      var _ = writer.commit();
    }
    simulation.runFor(STEP_DURATION);
    CompletableFuture<Void> read =
        CompletableFuture.allOf(startStrictReads().toArray(CompletableFuture[]::new));
    assertThat(read).isNotDone();

    LogPosition droppedPosition = leader.getCore().getChangeLog().getState().last().position();
    // Without their origin, the commits are not sent again, and the log stays shorter.
    followers.getFirst().killProcess();
    leader.killProcess();

    assertThat(simulation.pollUntil(read::isDone, Duration.ofSeconds(10))).isTrue();
    assertThat(read).isCompleted();
    assertThat(cluster.getModel().getCommittedPosition()).isLessThan(droppedPosition);
  }

  /** The seeds vary the order of the append, the polls and the acknowledgments. */
  @RepeatedTest(60)
  void followerPublishesWhatItHasCountedAndStrictReadsCoverIt(RepetitionInfo repetition) {
    startCluster(repetition.getCurrentRepetition());
    SimulatedNode origin = followers.getFirst();
    followers.subList(1, 4).forEach(follower -> blockDirection(follower, leader));

    CompletableFuture<LogPosition> commit = beginWrite(origin).commit();
    simulation.runFor(STEP_DURATION);

    assertThat(origin.getCore().getStore().getAppliedPosition()).isEqualTo(commit.resultNow());
    assertThat(leader.getCore().getChangeLog().getState().committed().position())
        .isLessThan(commit.resultNow());
    CompletableFuture<Transaction> read =
        leader.getCore().getOrigin().begin(new Freshness.Strict());
    simulation.runFor(STEP_DURATION);
    cluster.getLinks().unblockAll();
    assertThat(simulation.await(read).get(KEY)).isEqualTo(VALUE);
  }

  @Test
  void doesNotAcknowledgeWhatOnlyTwoVotersHave() {
    followers.subList(1, 4).forEach(follower -> blockDirection(leader, follower));

    CompletableFuture<LogPosition> commit = commitOnReplica();

    assertThat(commit).isNotDone();
    cluster.getLinks().unblockAll();
    simulation.await(commit);
  }

  @Test
  void sequencerConfirmsACommitIfNoFollowerReachesTheOrigin() {
    followers.forEach(follower -> blockDirection(follower, replica));

    assertThat(commitOnReplica()).isCompleted();
    assertThat(replica.getCore().getOrigin().getStatistics().getQuorumCommitCount()).isZero();
  }

  /** A single read can meet a late voter, and then takes the sequencer's confirmation instead. */
  private List<CompletableFuture<Transaction>> startStrictReads() {
    List<CompletableFuture<Transaction>> reads = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      reads.add(replica.getCore().getOrigin().begin(new Freshness.Strict()));
      simulation.runFor(STEP_DURATION.dividedBy(10));
    }
    return reads;
  }

  private void blockDirection(SimulatedNode sender, SimulatedNode receiver) {
    cluster.getLinks().blockDirection(sender.getHost(), receiver.getHost());
  }

  private CompletableFuture<LogPosition> commitOnReplica() {
    CompletableFuture<LogPosition> commit = beginWrite(replica).commit();
    simulation.runFor(STEP_DURATION);
    return commit;
  }

  private Transaction beginWrite(SimulatedNode origin) {
    Transaction transaction =
        simulation.await(
            origin.getCore().getOrigin().begin(new Freshness.Validated(LogPosition.ZERO)));
    transaction.put(KEY, VALUE);
    return transaction;
  }
}
