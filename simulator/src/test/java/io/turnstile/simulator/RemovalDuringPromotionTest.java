package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica is marked as leaving while its promotion is still uncommitted. */
final class RemovalDuringPromotionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final int SEED_COUNT = 10;

  /** Whether the drain begins before the leader proposes the demotion depends on the seed. */
  @Test
  void drainedNodeKeepsVotingUntilTheMajorityNoLongerNeedsIt() {
    int checkedSeedCount = 0;
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      checkedSeedCount += checkRemovalIfDrainPrecedesDemotion(seed) ? 1 : 0;
    }
    assertThat(checkedSeedCount).isPositive();
  }

  /** Returns whether the node still voted when its drain began. */
  private static boolean checkRemovalIfDrainPrecedesDemotion(long seed) {
    var simulation = new Simulation(seed);
    var cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.ALL,
                1,
                4096,
                1e6,
                ChangeLogConfiguration.createDefault(1 << 30),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024),
                TransactionLimits.DEFAULT));
    var operator = new Operator(cluster);
    cluster.addNodes(1, 1);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(2, 0);
    cluster.markEstablishedNodeFaulted();
    RaftChecker raft = cluster.getRaftChecker();
    simulation.runUntil(() -> raft.getListedVoterNodeIds().size() == 2, TIMEOUT);
    List<SimulatedNode> nodes = List.copyOf(cluster.getNodes());
    boolean isSecondVoter = raft.getListedVoterNodeIds().contains(nodes.get(1).getHeldNodeId());
    SimulatedNode voter = nodes.get(isSecondVoter ? 1 : 2);
    SimulatedNode leaving = nodes.get(isSecondVoter ? 2 : 1);
    var drainStart = new CompletableFuture<Void>();
    var drainEnd = new CompletableFuture<Void>();
    leaving
        .getCore()
        .setClientDrain(
            () -> {
              drainStart.complete(null);
              return drainEnd;
            });
    simulation.runUntil(() -> raft.getProposedVoterNodeIds().size() == 3, TIMEOUT);
    int nodeId = leaving.getHeldNodeId();
    cluster.recordRemovalRequest(nodeId);
    // The promotion cannot commit without a follower, so the removal request precedes that.
    List.of(voter, leaving).forEach(node -> node.getProcess().setPaused(true));
    var _ = nodes.getFirst().runCommand(core -> core.getSequencerClient().removeNode(nodeId));
    simulation.runFor(Duration.ofMillis(20));
    List.of(voter, leaving).forEach(node -> node.getProcess().setPaused(false));
    simulation.runUntil(drainStart::isDone, TIMEOUT);
    if (!raft.getProposedVoterNodeIds().contains(nodeId)) {
      return false;
    }
    voter.killProcess();
    simulation.runFor(Duration.ofSeconds(10));
    leaving.getProcess().runStep(() -> drainEnd.complete(null));
    simulation.runFor(Duration.ofMinutes(1));

    operator.restoreWrites();
    assertThat(raft.getCommittedVoterNodeIds()).contains(leaving.getHeldNodeId());

    voter.startProcess();
    simulation.runUntil(() -> !cluster.getNodes().contains(leaving), TIMEOUT);
    operator.restoreWrites();
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
    return true;
  }
}
