package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Two of five voters are wiped while a third restarts with an exact voter mark. If the remaining
 * peers cannot verify that mark, the status names {@code node confirm-disks}, and {@link Operator}
 * runs it.
 */
final class UnverifiableMarkTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              1,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void verifiableMarkNeedsNoConfirmation() {
    List<SimulatedNode> voters = startVoters(5);
    SimulatedNode restarted = voters.getLast();
    restarted.killProcess();
    wipeNodes(voters.subList(0, 2));
    restarted.startProcess();

    operator.restoreWrites();

    assertThat(simulation.getCounts()).doesNotContainKeys("diskConfirmations", "forcedRecoveries");
  }

  @Test
  void voterThatNeverStoredItsOwnStartRecordResumesAfterAConfirmation() {
    List<SimulatedNode> voters = startVoters(5);
    SimulatedNode restarted = voters.getLast();
    int nodeId = restarted.getHeldNodeId();
    LogPosition incarnation = getIncarnation(voters.get(2), nodeId);
    restarted.killProcess();
    restarted.startProcess();
    restarted.getProcess().setTaskDelay("consensus-log-writer", Duration.ofDays(1));
    restarted.getProcess().hangThread("change-log");
    simulation.runUntil(() -> getIncarnation(voters.get(2), nodeId).isAfter(incarnation), TIMEOUT);
    restarted.killProcess();

    wipeNodes(voters.subList(0, 2));

    checkOnlyAConfirmationResumesWrites(restarted);
  }

  @Test
  void voterThatLostAllWitnessesOfItsStopResumesAfterAConfirmation() {
    List<SimulatedNode> voters = startVoters(5);
    SimulatedNode restarted = voters.getLast();
    cluster.separateNodes(voters.subList(2, 4));
    assertThat(restarted.stopCleanly()).isTrue();

    wipeNodes(voters.subList(0, 2));
    cluster.getLinks().unblockAll();

    checkOnlyAConfirmationResumesWrites(restarted);
  }

  @Test
  void voterThatLostTheMajorityOfItsOldConfigurationResumesAfterAConfirmation() {
    List<SimulatedNode> firstVoters = startVoters(3);
    SimulatedNode restarted = firstVoters.getLast();
    restarted.getProcess().setPaused(true);
    cluster.addNodes(2, 1);
    simulation.runUntil(
        () -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == 5, TIMEOUT);
    LogPosition position = cluster.getModel().getCommittedPosition();
    simulation.runUntil(
        () ->
            cluster.getNodes().subList(3, 5).stream()
                .allMatch(
                    node ->
                        node.getCore()
                            .getChangeLog()
                            .getBounds()
                            .orElseThrow()
                            .start()
                            .position()
                            .isAfter(position)),
        TIMEOUT);
    restarted.killProcess();

    wipeNodes(firstVoters.subList(0, 2));

    checkOnlyAConfirmationResumesWrites(restarted);
  }

  private void checkOnlyAConfirmationResumesWrites(SimulatedNode restarted) {
    restarted.startProcess();
    simulation.runFor(TIMEOUT);
    assertThat(cluster.findLeader()).isEmpty();
    assertThat(restarted.getMachine().hasExactMark()).isTrue();
    assertThat(restarted.describeState()).contains("turnstile node confirm-disks");

    operator.restoreWrites();

    operator.waitForAll(SimulatedNode::isServing, "serve");
    assertThat(simulation.getCounts())
        .containsKey("diskConfirmations")
        .doesNotContainKey("forcedRecoveries");
  }

  /** Returns the voters, the leader first. */
  private List<SimulatedNode> startVoters(int voterCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(voterCount, 1);
    operator.waitForAll(
        node ->
            node.isServing()
                && cluster.getRaftChecker().getCommittedVoterNodeIds().size() == voterCount,
        "serve");
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    simulation.runFor(Duration.ofSeconds(3));
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    return cluster.getNodes().stream()
        .sorted(Comparator.comparing(node -> !node.equals(leader)))
        .toList();
  }

  private static void wipeNodes(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.killProcess();
      node.wipeDisk();
      node.startProcess();
    }
  }

  private static LogPosition getIncarnation(SimulatedNode observer, int nodeId) {
    return observer
        .getCore()
        .getMembershipView()
        .getMembership()
        .flatMap(view -> view.findMember(nodeId))
        .orElseThrow()
        .incarnation();
  }
}
