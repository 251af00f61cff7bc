package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter acknowledges commits while it copies its shards, because another voter is paused. */
final class RepairingVoterLogTest {
  private static final int SHARD_COUNT = 16;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              SHARD_COUNT,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void keepsItsLogUntilAllShardsAreInstalled() {
    startThreeVoters();
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    SimulatedNode repairing = followers.getFirst();
    SimulatedNode paused = followers.getLast();
    // Otherwise the repair would share the snapshots of the initial join.
    runUntilPurged(repairing);
    LogPosition pausePosition = paused.getCore().getChangeLog().getState().committed().position();
    paused.getProcess().setPaused(true);
    var lifecycle = repairing.getCore().getLifecycle();
    lifecycle.setMaxCopyRate(OptionalLong.of(1));
    List<Integer> shardIndexes = IntStream.range(0, SHARD_COUNT).boxed().toList();
    var _ =
        repairing.runCommand(
            core -> core.getLifecycle().replaceShards(shardIndexes, "they are damaged"));
    runUntilPurged(leader);
    // The queued shards get snapshots that are newer than the paused voter's log.
    lifecycle.setMaxCopyRate(OptionalLong.of(200));
    simulation.runUntil(() -> countOpenShards(repairing) >= SHARD_COUNT / 2, TIMEOUT);
    lifecycle.setMaxCopyRate(OptionalLong.of(1));
    runUntilPurged(leader);
    // The installed shards flush meanwhile, which moves their pins.
    simulation.runFor(Duration.ofSeconds(70));

    assertThat(lifecycle.getStatus().phase()).isEqualTo(Phase.COPYING);
    assertThat(getLogStart(repairing)).isLessThanOrEqualTo(pausePosition);

    leader.killProcess();
    LogPosition committedPosition = cluster.getModel().getCommittedPosition();
    paused.getProcess().setPaused(false);
    lifecycle.setMaxCopyRate(OptionalLong.empty());
    simulation.runUntil(
        () ->
            followers.stream()
                .allMatch(
                    node ->
                        node.isServing()
                            && node.getCore()
                                .getStore()
                                .getAppliedPosition()
                                .isAfter(committedPosition)),
        TIMEOUT);
    followers.forEach(SimulatedNode::checkContents);
    simulation.runUntil(() -> getLogStart(repairing).isAfter(pausePosition), TIMEOUT);
  }

  /** Otherwise the log would keep the space that the copy needs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesUpItsVoteAndItsLogOnceTheAbsentVoterReturns(boolean hasRestarted) {
    startThreeVoters();
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    SimulatedNode repairing = followers.getFirst();
    SimulatedNode absent = followers.getLast();
    if (hasRestarted) {
      repairing.killProcess();
      repairing.startProcess();
      waitUntilAllServeAndVote();
    }
    runUntilPurged(repairing);
    LogPosition pausePosition = absent.getCore().getChangeLog().getState().committed().position();
    absent.getProcess().setPaused(true);
    var lifecycle = repairing.getCore().getLifecycle();
    lifecycle.setMaxCopyRate(OptionalLong.of(1));
    List<Integer> shardIndexes = IntStream.range(0, SHARD_COUNT).boxed().toList();
    var _ =
        repairing.runCommand(
            core -> core.getLifecycle().replaceShards(shardIndexes, "they are damaged"));
    runUntilPurged(leader);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getRaftChecker().getCommittedVoterNodeIds()).hasSize(3);

    absent.getProcess().setPaused(false);
    simulation.runUntil(
        () -> !cluster.getRaftChecker().getListedVoterNodeIds().contains(repairing.getHeldNodeId()),
        TIMEOUT);

    assertThat(lifecycle.getStatus().phase()).isEqualTo(Phase.COPYING);
    assertThat(absent.isServing()).isTrue();
    assertThat(absent.getStatus().orElseThrow().copyRestartCount()).isZero();
    assertThat(absent.getCore().getChangeLog().getState().syncedPosition())
        .isGreaterThan(getLogStart(leader));
    lifecycle.setMaxCopyRate(OptionalLong.empty());
    simulation.runUntil(() -> getLogStart(repairing).isAfter(pausePosition), TIMEOUT);
    waitUntilAllServeAndVote();
    cluster.getNodes().forEach(SimulatedNode::checkContents);
  }

  @Test
  void returningVoterKeepsTheShardsThatAnUnreachableVotersLogContinues() {
    startThreeVoters();
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    SimulatedNode repairing = followers.getFirst();
    SimulatedNode absent = followers.getLast();
    runUntilPurged(repairing);
    followers.forEach(node -> node.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1)));
    absent.getProcess().setPaused(true);
    List<Integer> shardIndexes = IntStream.range(0, SHARD_COUNT).boxed().toList();
    var _ =
        repairing.runCommand(
            core -> core.getLifecycle().replaceShards(shardIndexes, "they are damaged"));
    runUntilPurged(leader);
    repairing.getProcess().setPaused(true);
    absent.getProcess().setPaused(false);
    var lifecycle = absent.getCore().getLifecycle();
    simulation.runUntil(() -> lifecycle.getStatus().phase() == Phase.STARTING_TAIL, TIMEOUT);

    repairing.getProcess().setPaused(false);
    simulation.runUntil(() -> lifecycle.getStatus().phase() != Phase.STARTING_TAIL, TIMEOUT);

    assertThat(countOpenShards(absent)).isEqualTo(SHARD_COUNT);
    followers.forEach(node -> node.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty()));
    waitUntilAllServeAndVote();
    cluster.getNodes().forEach(SimulatedNode::checkContents);
  }

  /** Its shards and the repairing voter's log are the only reachable copy beside the leader's. */
  @Test
  void returningReplicaKeepsItsShardsWhileItCopiesInsteadOfALongBacklog() {
    startThreeVoters();
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    cluster.addNodes(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode replica = cluster.getNodes().getLast();
    ChangeLog leaderLog = leader.getCore().getChangeLog();
    var _ = leaderLog.createPin(LogPosition.ZERO);
    replica.markFaulted();
    replica.killProcess();
    LogPosition position = cluster.getModel().getCommittedPosition();
    followers.getLast().getProcess().setPaused(true);
    followers.getFirst().getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));
    var _ =
        followers
            .getFirst()
            .runCommand(core -> core.getLifecycle().replaceShards(List.of(0), "it is damaged"));
    simulation.runUntil(() -> leaderLog.estimateBytesAfter(position) > 100_000, TIMEOUT);

    replica.startProcess();
    simulation.runUntil(
        () -> {
          assertThat(
                  replica
                      .getDisk()
                      .listDirectory(SimulatedNode.DATA_DIRECTORY.resolve("shards"), "shard-\\d+"))
              .hasSize(SHARD_COUNT);
          return replica.isServing();
        },
        TIMEOUT);

    JoinStatus status = replica.getStatus().orElseThrow();
    assertThat(status.lastRestartReason()).contains("copying is faster than replay");
    replica.checkContents();
  }

  private void startThreeVoters() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(2, 0);
    waitUntilAllServeAndVote();
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
  }

  private void waitUntilAllServeAndVote() {
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore().getChangeLog().getState().committedVoters().size() == 3,
        "serve and vote");
  }

  private void runUntilPurged(SimulatedNode node) {
    LogPosition position = cluster.getModel().getCommittedPosition().plus(100);
    simulation.runUntil(() -> getLogStart(node).isAfter(position), TIMEOUT);
  }

  private static long countOpenShards(SimulatedNode node) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shardIndex -> node.getCore().getStore().findShardCursor(shardIndex).isPresent())
        .count();
  }

  private static LogPosition getLogStart(SimulatedNode node) {
    return node.getCore().getChangeLog().getBounds().orElseThrow().start().position();
  }
}
