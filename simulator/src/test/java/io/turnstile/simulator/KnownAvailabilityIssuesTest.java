package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Open bugs that delay or refuse work after a fault or a planned stop. */
final class KnownAvailabilityIssuesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SHARD_COUNT = 2;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              SHARD_COUNT,
              4096,
              1e6,
              new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 1 << 20, 1 << 20, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024, 32 << 20, Duration.ZERO),
              TransactionLimits.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();
  private final TimedWrites writes = new TimedWrites(cluster);

  @Test
  void deadVoterIsReplacedAlthoughElectionsAreTenSecondsApart() {
    startNodes(4, 3);
    SimulatedNode dead = listFollowers().getFirst();
    dead.killProcess();
    for (int index = 0; index < 6 && isVoter(dead); index++) {
      simulation.runFor(Duration.ofSeconds(10));
      simulation.await(writes.startWrite(cluster.findLeader().orElseThrow()));
      long term = getTerm();
      SimulatedNode paused = listFollowers().getFirst();
      paused.getProcess().setPaused(true);
      simulation.runFor(Duration.ofSeconds(3));
      paused.getProcess().setPaused(false);
      simulation.runUntil(() -> getTerm() > term || !isVoter(dead), TIMEOUT);
    }
    assertThat(isVoter(dead)).isFalse();
  }

  @Test
  void rowLockSurvivesAPlannedStopOfTheSequencer() {
    startNodes(3, 3);
    SimulatedNode origin = listFollowers().getFirst();
    Transaction transaction = simulation.await(beginStrictTransaction(origin));
    byte[] key = TimedWrites.createKey(0);
    var recorded = new RecordedTransaction(transaction);
    simulation.await(
        origin.runCommand(
            _ -> {
              var _ = recorded.get(key);
              return transaction.lock(List.of(key), true);
            }));
    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    var _ = sequencer.runCommand(core -> core.getConsensus().transferLeadership());
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<LogPosition> commit =
        origin.runCommand(
            _ -> {
              recorded.put(key, new byte[] {1});
              cluster.getModel().recordSubmission(transaction.getLogKey(), recorded.getAccesses());
              return transaction.commit();
            });
    simulation.runUntil(commit::isDone, TIMEOUT);
    if (commit.isCompletedExceptionally()) {
      assertThat(commit.exceptionNow()).hasMessageContaining("lost its row locks");
    }
    KnownIssue.expectFailure(() -> assertThat(commit).isCompleted());
  }

  /** The read index is the position of a write that the followers have not synced yet. */
  @Test
  void strictReadOnAStalledReplicaFailsAfterOneTimeout() {
    startNodes(3, 3);
    cluster.addNonVoters(1, 0);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode replica = nodes.getLast();
    replica.markFaulted();
    // After a late answer, a poll of the voters would fall back to the sequencer at once.
    cluster.getLinks().setLatencyRange(0.1, 0.2);
    simulation.runFor(Duration.ofSeconds(2));
    replica.getProcess().hangThread("tail");
    List<SimulatedNode> followers = listFollowers();
    for (SimulatedNode follower : followers) {
      follower.getProcess().hangThread("consensus-log-writer");
      follower.getProcess().hangThread("change-log");
    }
    CompletableFuture<Duration> write = writes.startWrite(followers.getFirst());
    simulation.runFor(Duration.ofMillis(100));

    long startNanos = simulation.getNowNanos();
    CompletableFuture<Transaction> read = beginStrictTransaction(replica);
    simulation.runFor(Duration.ofMillis(100));
    assertThat(write).isNotDone();
    followers.forEach(follower -> follower.getProcess().resumeThreads());
    simulation.runUntil(read::isDone, TIMEOUT);
    Duration waitTime = Duration.ofNanos(simulation.getNowNanos() - startNanos);
    assertThat(read.exceptionNow()).isInstanceOf(TransactionException.class);
    KnownIssue.expectFailure(() -> assertThat(waitTime).isLessThan(Duration.ofSeconds(40)));
  }

  @Test
  void onlyVoterWithIntactShardsServesAfterTheRecommendedConfirmation() {
    startNodes(1, 1);
    SimulatedNode node = nodes.getFirst();
    // The confirmation discards commits without a forced recovery, which the checker would report.
    cluster.getRaftChecker().allowFork();
    for (int index = 0; index < 100; index++) {
      simulation.await(node.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }
    for (int shardIndex : List.of(0, 1)) {
      Path directory = Path.of("/checkpoint-" + shardIndex);
      LogPosition position = node.getCore().getStore().getAppliedPosition();
      simulation.await(
          node.runCommand(
              core -> core.getStore().createCheckpoint(shardIndex, position, directory)));
    }
    long offset = node.getCore().getChangeLog().estimateBytesAfter(LogPosition.ZERO) / 2;
    var _ = node.stopCleanly();
    Path logDirectory = SimulatedNode.DATA_DIRECTORY.resolve("log");
    node.getDisk().listNonEmptyFiles(logDirectory).stream()
        .filter(path -> path.toString().endsWith(".log"))
        .forEach(path -> node.getDisk().corruptByte(path, offset, 1));
    node.getDisk().deleteRecursively(logDirectory.resolve("manifest"));
    node.markDataLost();
    node.startProcess();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(node.describeState()).contains("confirm-move");

    CompletableFuture<?> confirmation =
        node.runCommand(core -> core.getLifecycle().confirmMove(List.of()));
    simulation.runUntil(confirmation::isDone, TIMEOUT);
    boolean isRefusedOrServing =
        confirmation.isCompletedExceptionally() || simulation.pollUntil(node::isServing, TIMEOUT);
    KnownIssue.expectFailure(() -> assertThat(isRefusedOrServing).as(node::describeState).isTrue());
  }

  private void startNodes(int nodeCount, int voterCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(nodeCount, 0);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    simulation.runUntil(() -> nodes.stream().filter(this::isVoter).count() == voterCount, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));
    nodes.forEach(SimulatedNode::markFaulted);
  }

  private static CompletableFuture<Transaction> beginStrictTransaction(SimulatedNode node) {
    return node.runCommand(
        core -> core.getOrigin().begin(new Freshness.Strict(), ClientHistory.create(_ -> true)));
  }

  /** Returns the running voters other than the leader. */
  private List<SimulatedNode> listFollowers() {
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    return cluster.listRunningNodes().stream()
        .filter(node -> isVoter(node) && !node.equals(leader))
        .toList();
  }

  private boolean isVoter(SimulatedNode node) {
    return cluster.getRaftChecker().getCommittedVoterNodeIds().contains(node.getLastNodeId());
  }

  /** Returns 0 while no node leads. */
  private long getTerm() {
    return cluster
        .findLeader()
        .map(leader -> leader.getCore().getConsensus().getStatus().term())
        .orElse(0L);
  }
}
