package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every voter that a set of images names returns on its image, without the nodes that are newer.
 */
final class OldImageSimulationTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, Scenario.draw(simulation));
  private final Operator operator = new Operator(cluster);

  /** The peer lists stop images of the disks, and {@code --join} those of two whole machines. */
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false"})
  void imagesOfAllFormerVotersWaitWhileTheyAreCutOff(int imageCount, boolean isWholeMachine) {
    addNodes(3, 3);
    if (imageCount == 2) {
      removeLastOfThreeNodes();
    }
    List<SimulatedNode> restoredNodes = List.copyOf(cluster.getNodes());
    restoredNodes.forEach(SimulatedNode::saveImage);
    addNodes(5 - imageCount, 5);

    cluster.separateNodes(restoredNodes);
    for (SimulatedNode node : restoredNodes) {
      node.killProcess();
      node.restoreImage(isWholeMachine);
      node.startProcess();
    }

    checkNodesWait(restoredNodes);
    cluster.getLinks().unblockAll();
    operator.waitForAll(SimulatedNode::isServing, "serve");
  }

  /** No view changes after the image, so only the voter mark shows its age. */
  @Test
  void onlyVoterThatIsRestoredInPlaceWaitsForTheCommitsOfItsReplica() {
    addNodes(2, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    SimulatedNode replica = cluster.getNodes().getLast();
    voter.saveImage();
    commitBarriers(voter, 3);
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    voter.restoreImage(/* isWholeMachine= */ false);

    voter.startProcess();
    checkNodesWait(List.of(voter));

    replica.startProcess();
    simulation.runUntil(() -> voter.getHeldNodeId() != 0, OBSERVATION_TIME);
    replica.killProcess();
    simulation.runFor(OBSERVATION_TIME);
    assertThat(voter.describeState()).contains("a replica had committed position=");

    replica.startProcess();
    simulation.runFor(OBSERVATION_TIME);
    assertThat(voter.describeState()).contains("turnstile recover");
    long keptPosition =
        simulation
            .await(voter.runCommand(core -> core.getConsensus().planRecovery()))
            .keptPosition();
    simulation.await(voter.runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));
    operator.waitForAll(SimulatedNode::isServing, "serve");
  }

  /** A restart among three voters leaves no mark, and the survivor registers only after recover. */
  @Test
  void restartedSurvivorServesAfterAKillAtTheEndOfRecover() {
    addNodes(3, 3);
    SimulatedNode survivor = cluster.getNodes().getLast();
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    survivor.startProcess();
    simulation.runFor(OBSERVATION_TIME);
    long keptPosition =
        simulation
            .await(survivor.runCommand(core -> core.getConsensus().planRecovery()))
            .keptPosition();
    cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
    simulation.await(
        survivor.runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));

    survivor.killProcess();
    survivor.startProcess();

    assertThat(simulation.pollUntil(survivor::isServing, OBSERVATION_TIME))
        .as(survivor::describeState)
        .isTrue();
  }

  @Test
  void onlyVoterWaitsIfItsMarkIsBeyondAnImageThatListsNoOtherMember() {
    addNodes(1, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    voter.saveImage();
    commitBarriers(voter, 3);
    voter.killProcess();
    voter.restoreImage(/* isWholeMachine= */ false);
    voter.startProcess();
    simulation.runFor(OBSERVATION_TIME);

    assertThat(voter.describeState()).contains("is an old image");
  }

  @Test
  void onlyVoterWaitsAtEachStartIfItsRunningReplicaLacksTheMarkedCommits() {
    addNodes(2, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    SimulatedNode replica = cluster.getNodes().getLast();
    replica.killProcess();
    voter.saveImage();
    commitBarriers(voter, 20);
    voter.killProcess();
    voter.restoreImage(/* isWholeMachine= */ false);
    replica.startProcess();

    voter.startProcess();
    checkNodesWait(List.of(voter));
    voter.killProcess();
    voter.startProcess();
    checkNodesWait(List.of(voter));

    assertThat(voter.describeState()).contains("this node had committed position=");
    int nodeId =
        simulation.await(voter.runCommand(core -> core.getLifecycle().confirmMove(List.of())));
    assertThat(nodeId).isEqualTo(1);
  }

  /** After a move, the reason for the wait names only that move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationLosesNoMarkedCommitsBeforeTheirLossIsReported(boolean hasMoved) {
    addNodes(2, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    cluster.getNodes().getLast().killProcess();
    voter.saveImage();
    commitBarriers(voter, 20);
    voter.killProcess();
    voter.restoreImage(/* isWholeMachine= */ false);
    if (hasMoved) {
      voter.replaceDirectoryWithCopy();
      voter.moveToHost("moved", /* isRebooted= */ false);
    }
    voter.startProcess();
    simulation.runFor(OBSERVATION_TIME);

    if (hasMoved) {
      assertThatThrownBy(() -> confirmMove(voter))
          .hasMessageContaining("this node had committed position=");
      simulation.runFor(OBSERVATION_TIME);
      assertThat(voter.getHeldNodeId()).isZero();
    } else {
      assertThat(voter.describeState()).contains("this node had committed position=");
    }

    assertThat(confirmMove(voter)).isEqualTo(1);
  }

  /** The other voter holds no node ID before its own confirmation, so its log is unknown. */
  @Test
  void confirmationOfTheFirstOfTwoVotersReportsItsMarkedCommits() {
    addNodes(3, 3);
    removeLastOfThreeNodes();
    List<SimulatedNode> voters = List.copyOf(cluster.getNodes());
    SimulatedNode markedVoter = voters.getLast();
    voters.forEach(SimulatedNode::saveImage);
    commitBarriers(markedVoter, 20);
    voters.forEach(SimulatedNode::killProcess);
    voters.forEach(voter -> voter.restoreImage(/* isWholeMachine= */ false));
    markedVoter.replaceDirectoryWithCopy();
    markedVoter.moveToHost("moved", /* isRebooted= */ false);
    voters.forEach(SimulatedNode::startProcess);
    simulation.runFor(OBSERVATION_TIME);
    String initialState = markedVoter.describeState();

    assertThatThrownBy(() -> confirmMove(markedVoter))
        .hasMessageContaining("To lose the later commits");

    assertThat(initialState)
        .contains("this node had committed position=")
        .doesNotContain("loses nothing");
    simulation.runFor(OBSERVATION_TIME);
    assertThat(markedVoter.getHeldNodeId()).isZero();
    assertThat(confirmMove(markedVoter)).isPositive();
  }

  @Test
  void confirmationReportsASilentSeedThatJoinedAfterTheImage() {
    addNodes(1, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    voter.saveImage();
    addNodes(1, 1);
    commitBarriers(voter, 20);
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    voter.restoreImage(/* isWholeMachine= */ true);
    voter.moveToHost("moved", /* isRebooted= */ true);
    voter.startProcess();
    simulation.runFor(OBSERVATION_TIME);

    assertThatThrownBy(() -> confirmMove(voter)).hasMessageContaining("may have later commits");
    assertThat(confirmMove(voter)).isEqualTo(1);
  }

  @Test
  void confirmationReportsLostCommitsAfterAReboot() {
    addNodes(2, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    cluster.getNodes().getLast().killProcess();
    voter.saveImage();
    commitBarriers(voter, 20);
    voter.killProcess();
    voter.restoreImage(/* isWholeMachine= */ false);
    voter.replaceDirectoryWithCopy();
    voter.moveToHost("moved", /* isRebooted= */ true);
    voter.startProcess();
    simulation.runFor(OBSERVATION_TIME);
    assertThat(voter.getHeldNodeId()).isZero();

    assertThatThrownBy(() -> confirmMove(voter)).hasMessageContaining("may have later commits");
    assertThat(confirmMove(voter)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationBesideAMovedReplicaFailsOnlyIfThatHasLaterCommits(boolean isRestored) {
    addNodes(2, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    SimulatedNode replica = cluster.getNodes().getLast();
    voter.saveImage();
    commitBarriers(voter, 20);
    simulation.runFor(OBSERVATION_TIME);
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    if (isRestored) {
      voter.restoreImage(/* isWholeMachine= */ false);
    }
    voter.moveToHost("moved-voter", /* isRebooted= */ true);
    replica.moveToHost("moved-replica", /* isRebooted= */ true);
    cluster.getNodes().forEach(SimulatedNode::startProcess);
    simulation.runFor(OBSERVATION_TIME);

    if (isRestored) {
      assertThatThrownBy(() -> confirmMove(voter))
          .hasMessageContaining("has commits that this directory lacks");
    } else {
      assertThat(confirmMove(voter)).isEqualTo(1);
    }
    assertThat(confirmMove(replica)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedSingleNodeWaitsOnlyIfItsStoredMarkIsBeyondItsLog(boolean isRestored) {
    addNodes(1, 1);
    SimulatedNode voter = cluster.getNodes().getFirst();
    voter.saveImage();
    commitBarriers(voter, 20);
    voter.killProcess();
    if (isRestored) {
      voter.restoreImage(/* isWholeMachine= */ false);
    }
    voter.rebootMachine();

    voter.startProcess();

    if (isRestored) {
      simulation.runFor(OBSERVATION_TIME);
      assertThat(voter.describeState()).contains("is an old image");
      assertThat(confirmMove(voter)).isEqualTo(1);
    } else {
      assertThat(simulation.pollUntil(voter::isServing, OBSERVATION_TIME)).isTrue();
    }
  }

  @Test
  void twoRestoredVotersWaitIfTheirRunningReplicaLacksTheMarkedCommits() {
    addNodes(3, 3);
    removeLastOfThreeNodes();
    List<SimulatedNode> voters = List.copyOf(cluster.getNodes());
    cluster.addNodes(1, 0);
    SimulatedNode replica = cluster.getNodes().getLast();
    simulation.runUntil(() -> replica.getHeldNodeId() != 0, OBSERVATION_TIME);
    replica.killProcess();
    simulation.runFor(OBSERVATION_TIME);
    voters.forEach(SimulatedNode::saveImage);
    commitBarriers(voters.getFirst(), 20);
    voters.forEach(SimulatedNode::killProcess);
    voters.forEach(voter -> voter.restoreImage(/* isWholeMachine= */ false));

    cluster.getNodes().forEach(SimulatedNode::startProcess);

    checkNodesWait(voters);
    assertThat(replica.getHeldNodeId()).isNotZero();
  }

  @Test
  void restoredOneOfTwoVotersContinuesWithTheLogOfTheRebootedOther() {
    addNodes(3, 3);
    removeLastOfThreeNodes();
    SimulatedNode restored = cluster.getNodes().getFirst();
    SimulatedNode rebooted = cluster.getNodes().getLast();
    restored.saveImage();
    commitBarriers(restored, 20);
    rebooted.saveImage();
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    restored.restoreImage(/* isWholeMachine= */ false);
    rebooted.restoreImage(/* isWholeMachine= */ true);

    cluster.getNodes().forEach(SimulatedNode::startProcess);

    operator.waitForAll(SimulatedNode::isServing, "serve");
  }

  @Test
  void onlyVoterRestartsWithoutItsReplica() {
    addNodes(2, 1);
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    SimulatedNode voter = cluster.getNodes().getFirst();

    voter.startProcess();

    assertThat(simulation.pollUntil(voter::isServing, OBSERVATION_TIME)).isTrue();
  }

  @Test
  void oneOfTwoVotersRebootsWhileAJoinAddressIsSilent() {
    addNodes(3, 3);
    removeLastOfThreeNodes();
    SimulatedNode voter = cluster.getNodes().getFirst();
    cluster.addNodes(1, 0);
    cluster.getNodes().getLast().killProcess();

    voter.saveImage();
    voter.killProcess();
    voter.restoreImage(/* isWholeMachine= */ true);
    voter.startProcess();

    assertThat(simulation.pollUntil(voter::isServing, OBSERVATION_TIME)).isTrue();
  }

  private int confirmMove(SimulatedNode node) {
    return simulation.await(node.runCommand(core -> core.getLifecycle().confirmMove(List.of())));
  }

  private void addNodes(int nodeCount, int expectedVoterCount) {
    cluster.markEstablishedNodeFaulted();
    if (nodeCount == 2 && expectedVoterCount == 1) {
      cluster.addNodes(1, 0);
      cluster.addNonVoters(1, 0);
    } else {
      cluster.addNodes(nodeCount, 0);
    }
    operator.waitForAll(
        node ->
            node.isServing()
                && cluster.getRaftChecker().getCommittedVoterNodeIds().size() == expectedVoterCount,
        "serve");
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void removeLastOfThreeNodes() {
    operator.removeNode(cluster.getNodes().getLast());
    operator.waitUntil(() -> cluster.getNodes().size() == 2, () -> "the node is not removed");
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void commitBarriers(SimulatedNode node, int barrierCount) {
    for (int i = 0; i < barrierCount; i++) {
      simulation.await(node.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void checkNodesWait(List<SimulatedNode> nodes) {
    simulation.runFor(OBSERVATION_TIME);
    assertThat(nodes)
        .map(SimulatedNode::describeState)
        .allMatch(state -> state.contains("may be an old image"));
  }
}
