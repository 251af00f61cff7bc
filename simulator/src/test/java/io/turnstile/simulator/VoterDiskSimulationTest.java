package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disks of a majority of the voters have a fault. */
final class VoterDiskSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              3,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void onlyVoterServesWithBothLogManifestsDamaged() {
    SimulatedNode node = stopOnlyVoterAndDamageLogManifests();

    node.startProcess();

    assertThat(simulation.pollUntil(node::isServing, TIMEOUT)).as(node::describeState).isTrue();
    operator.restoreWrites();
    node.checkContents();
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @Test
  void rebootedOnlyVoterServesWithBothLogManifestsDamaged() {
    SimulatedNode node = stopOnlyVoterAndDamageLogManifests();
    node.moveToHost(node.getHost(), /* isRebooted= */ true);
    node.startProcess();

    assertThat(simulation.pollUntil(node::isServing, TIMEOUT)).as(node::describeState).isTrue();
    operator.restoreWrites();
    node.checkContents();
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @Test
  void writesWaitWhileTheDisksOfTwoPromotedNodesAreFull() {
    startFirstNode();
    cluster.addNodes(2, 0);
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore().getChangeLog().getState().committedVoters().size() == 3,
        "serve and vote");
    List<SimulatedNode> promoted = cluster.getNodes().subList(1, 3);
    promoted.forEach(SimulatedNode::markFaulted);
    promoted.forEach(node -> node.getDisk().setFull(true));
    simulation.runFor(Duration.ofSeconds(10));
    LogPosition position = cluster.getModel().getCommittedPosition();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getModel().getCommittedPosition()).isEqualTo(position);

    promoted.getFirst().getDisk().setFull(false);
    operator.restoreWrites();

    promoted.getLast().getDisk().setFull(false);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.getNodes().forEach(SimulatedNode::checkContents);
  }

  private SimulatedNode stopOnlyVoterAndDamageLogManifests() {
    SimulatedNode node = startFirstNode();
    LogPosition startPosition = cluster.getModel().getCommittedPosition().plus(100);
    simulation.runUntil(
        () ->
            node.getCore()
                .getChangeLog()
                .getBounds()
                .orElseThrow()
                .start()
                .position()
                .isAfter(startPosition),
        TIMEOUT);
    node.killProcess();
    for (String fileName : List.of("log/manifest", "log/manifest.spare")) {
      node.getDisk().corruptByte(SimulatedNode.DATA_DIRECTORY.resolve(fileName), 9, 1);
    }
    return node;
  }

  private SimulatedNode startFirstNode() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode node = cluster.getNodes().getFirst();
    node.markFaulted();
    return node;
  }
}
