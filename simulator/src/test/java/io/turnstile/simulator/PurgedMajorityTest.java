package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus.Phase;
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

/** One of three voters is paused until the others have purged the batches that it needs. */
final class PurgedMajorityTest {
  private static final int SHARD_COUNT = 16;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster = createCluster(3);
  private Operator operator = new Operator(cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithoutRecoveryWhenAnotherReturnsOnAnOldDisk(boolean isLaggingVoterRestarted) {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.get(1).killProcess();
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);
    nodes.get(1).startProcess();
    nodes.get(2).getProcess().setPaused(false);
    if (isLaggingVoterRestarted) {
      nodes.get(2).killProcess();
      nodes.get(2).startProcess();
    }

    operator.restoreWrites();
    waitUntilAllServeAndVote();

    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  /** The leader cannot register, and so opens no shard, before the skip. */
  @Test
  void continuesWithoutRecoveryAfterARestartOfAllVoters() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.forEach(SimulatedNode::killProcess);
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);
    nodes.forEach(SimulatedNode::startProcess);

    operator.restoreWrites();
    waitUntilAllServeAndVote();

    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @Test
  void skipsNoLogWhileTheLeaderLacksAShard() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.get(1).killProcess();
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);
    simulation.await(
        nodes
            .getFirst()
            .runCommand(core -> core.getLifecycle().replaceShards(List.of(0), "it is damaged")));
    nodes.get(1).startProcess();
    nodes.get(2).getProcess().setPaused(false);

    simulation.runFor(TIMEOUT);

    for (SimulatedNode node : nodes.subList(1, 3)) {
      List<Integer> storedIndexes =
          simulation.await(node.runCommand(core -> core.getStore().listStoredShards(1)));
      assertThat(storedIndexes).as(node::describeState).containsExactly(0);
    }
  }

  /** The lagging voter would give up its shards, and have no node to copy from. */
  @Test
  void keepsTheLaggingVotersLogWhileAnotherIsDownAndTheLeaderLacksAShard() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.get(1).killProcess();
    SimulatedNode lagging = nodes.get(2);
    int resetCount = lagging.getCore().getChangeLog().getState().resetCount();
    lagging.getProcess().setPaused(false);
    var _ =
        nodes
            .getFirst()
            .runCommand(core -> core.getLifecycle().replaceShards(List.of(0), "it is damaged"));

    simulation.runFor(Duration.ofMinutes(1));

    assertThat(lagging.getCore().getChangeLog().getState().resetCount()).isEqualTo(resetCount);
    assertThat(nodes.getFirst().getCore().getConsensus().getWaitReason().orElseThrow())
        .contains("turnstile recover");
  }

  @Test
  void commitsWithALaggingVoterWhileAnotherIsDown() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.get(1).killProcess();
    simulation.runFor(Duration.ofSeconds(1));
    LogPosition position = cluster.getModel().getCommittedPosition();
    nodes.get(2).getProcess().setPaused(false);

    waitUntilServesBeyond(nodes.get(2), position);

    nodes.get(2).checkContents();
    assertThat(cluster.getRaftChecker().getCommittedVoterNodeIds()).hasSize(3);
    nodes.get(1).startProcess();
    waitUntilAllServeAndVote();
    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  /** Each commit is in the absent voter's shards or log, or in the log of the copying voter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNoCommitIfTheLeaderDiesDuringTheLaggingVotersCopy(boolean isAbsentVoterRestarted) {
    cluster = createCluster(SHARD_COUNT);
    operator = new Operator(cluster);
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    SimulatedNode leader = nodes.getFirst();
    SimulatedNode absent = nodes.get(1);
    SimulatedNode lagging = nodes.get(2);
    var lifecycle = lagging.getCore().getLifecycle();
    absent.getProcess().setPaused(true);
    lagging.getProcess().setPaused(false);
    lifecycle.setMaxCopyRate(OptionalLong.of(1));
    simulation.runUntil(() -> lifecycle.getStatus().phase() == Phase.COPYING, TIMEOUT);
    LogPosition absentEnd = absent.getCore().getChangeLog().getState().last().position();
    runUntilPurged(leader);
    // The queued shards get snapshots that are newer than the absent voter's log.
    lifecycle.setMaxCopyRate(OptionalLong.of(200));
    simulation.runUntil(() -> countOpenShards(lagging) >= SHARD_COUNT / 2, TIMEOUT);
    lifecycle.setMaxCopyRate(OptionalLong.of(1));
    runUntilPurged(leader);
    // The installed shards flush meanwhile, which moves their pins.
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(lifecycle.getStatus().phase()).isEqualTo(Phase.COPYING);
    assertThat(hasPurged(lagging, absentEnd)).isFalse();

    leader.killProcess();
    LogPosition committedPosition = cluster.getModel().getCommittedPosition();
    absent.getProcess().setPaused(false);
    lifecycle.setMaxCopyRate(OptionalLong.empty());
    if (isAbsentVoterRestarted) {
      // Its gate needs the lost leader, so the operator runs a recovery that may discard nothing.
      absent.killProcess();
      absent.startProcess();
      leader.wipeDisk();
      leader.startProcess();
      operator.restoreWrites();
    }

    for (SimulatedNode survivor : List.of(absent, lagging)) {
      waitUntilServesBeyond(survivor, committedPosition);
      survivor.checkContents();
    }
  }

  private void waitUntilServesBeyond(SimulatedNode node, LogPosition position) {
    simulation.runUntil(
        () -> node.isServing() && node.getCore().getStore().getAppliedPosition().isAfter(position),
        TIMEOUT);
  }

  private void runUntilPurged(SimulatedNode node) {
    LogPosition position = cluster.getModel().getCommittedPosition().plus(100);
    simulation.runUntil(() -> hasPurged(node, position), TIMEOUT);
  }

  private static long countOpenShards(SimulatedNode node) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shardIndex -> node.getCore().getStore().findShardCursor(shardIndex).isPresent())
        .count();
  }

  private SimulatedCluster createCluster(int shardCount) {
    return new SimulatedCluster(
        simulation,
        new Scenario(
            Scenario.Focus.ALL,
            shardCount,
            4096,
            1e6,
            new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
            ConsensusTuning.DEFAULT,
            new SequencerConfiguration(1024),
            TransactionLimits.DEFAULT));
  }

  private List<SimulatedNode> startWithLaggingLastVoter() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(2, 0);
    waitUntilAllServeAndVote();
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::markFaulted);
    nodes.get(1).saveImage();
    nodes.get(2).getProcess().setPaused(true);
    LogPosition position = cluster.getModel().getCommittedPosition();
    simulation.runUntil(
        () -> nodes.subList(0, 2).stream().allMatch(node -> hasPurged(node, position.plus(100))),
        TIMEOUT);
    return nodes;
  }

  private void waitUntilAllServeAndVote() {
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore().getChangeLog().getState().committedVoters().size() == 3,
        "serve and vote");
  }

  private static boolean hasPurged(SimulatedNode node, LogPosition position) {
    return node.getCore()
        .getChangeLog()
        .getBounds()
        .orElseThrow()
        .start()
        .position()
        .isAfter(position);
  }
}
