package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P8 under the faults that last too long, or combine too much, for the random seeds. */
final class IdentitySimulationTest {
  private static final Duration ISOLATION_TIME = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, Scenario.draw(simulation));
  private final Operator operator = new Operator(cluster);
  private SimulatedNode firstNode;

  /** The image of the first node is from when it was the only member. */
  @BeforeEach
  void startThreeVoters() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    firstNode = cluster.getNodes().getFirst();
    firstNode.saveImage();
    cluster.addNodes(2, 0);
    operator.waitUntil(
        () -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == 3,
        () -> "the voters are not promoted");
    simulation.runFor(Duration.ofSeconds(2));
    firstNode.killProcess();
  }

  @Test
  void wipedBootstrapNodeWithoutJoinWaitsWhileItsClusterIsCutOff() {
    firstNode.wipeDisk();
    firstNode.setJoinOption(false);

    checkFirstNodeWaitsInIsolation("this --data-dir belonged to clusterId=");

    firstNode.setJoinOption(true);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    assertThat(firstNode.getHeldNodeId()).isEqualTo(4);
  }

  /** {@code --join} stops an image of the whole machine, and the peer list one of the disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void imageOfAFormerOnlyVoterWaitsWhileItIsCutOff(boolean isWholeMachine) {
    firstNode.restoreImage(isWholeMachine);
    firstNode.setJoinOption(isWholeMachine);

    checkFirstNodeWaitsInIsolation("may be an old image");

    assertThat(simulation.pollUntil(firstNode::isServing, ISOLATION_TIME)).isTrue();
    assertThat(firstNode.getHeldNodeId()).isEqualTo(1);
  }

  @Test
  void memoryCloneOfAStoppedNodeBecomesAReplica() {
    cluster.addCopy(firstNode, /* isMemoryClone= */ true);
    SimulatedNode clone = cluster.getNodes().getLast();
    assertThat(simulation.pollUntil(clone::isServing, ISOLATION_TIME)).isTrue();
    firstNode.startProcess();
    operator.waitForAll(SimulatedNode::isServing, "serve");

    assertThat(cluster.getNodes()).map(SimulatedNode::getHeldNodeId).startsWith(1).endsWith(4);
  }

  /** The other machines have kept their peer lists, which name a replica that is stopped. */
  @Test
  void replacementBootstrapMachineWaitsWhileAWipedSeedKnowsOfACluster() {
    firstNode.startProcess();
    cluster.addNodes(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(Duration.ofSeconds(2));
    cluster.retireNode(cluster.getNodes().getLast());
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    firstNode.restoreImage(/* isWholeMachine= */ true);
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);

    cluster.getNodes().forEach(SimulatedNode::startProcess);
    simulation.runFor(ISOLATION_TIME);

    assertThat(firstNode.describeState())
        .contains("reports that this --data-dir belonged to clusterId=");
  }

  @Test
  void nodeThatMissedItsRemovalRejoinsAStoppedCluster() {
    SimulatedNode secondNode = cluster.getNodes().get(1);
    simulation.await(secondNode.runCommand(core -> core.getSequencerClient().removeNode(1)));
    simulation.runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    OfflineIdentity.requestRejoin(firstNode.getDisk(), SimulatedNode.DATA_DIRECTORY);

    firstNode.startProcess();
    simulation.runFor(Duration.ofSeconds(10));
    cluster.getNodes().forEach(SimulatedNode::startProcess);

    operator.waitForAll(SimulatedNode::isServing, "serve");
    assertThat(firstNode.getHeldNodeId()).isEqualTo(4);
  }

  private void checkFirstNodeWaitsInIsolation(String expectedReason) {
    cluster.getLinks().isolateHost(firstNode.getHost());
    firstNode.startProcess();
    simulation.runFor(ISOLATION_TIME);
    assertThat(firstNode.getHeldNodeId()).isZero();
    assertThat(firstNode.describeState()).contains(expectedReason);
    cluster.getLinks().unblockAll();
  }
}
