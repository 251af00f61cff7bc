package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second node joins a single one, whose clients report any refused transaction. */
final class TwoVotersTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.JOINERS,
              3,
              4096,
              1e6,
              ChangeLogConfiguration.createDefault(1 << 30),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);
  private final List<SimulatedNode> nodes = cluster.getNodes();

  @BeforeEach
  void startSingleNode() {
    cluster.addNodes(1, 2);
    operator.restoreWrites();
  }

  @Test
  void joinerThatDiesBeforeItServesStopsNoWrite() {
    cluster.addNodes(1, 0);
    SimulatedNode joiner = nodes.getLast();
    simulation.runUntil(() -> joiner.getHeldNodeId() != 0 && !joiner.isJoining(), TIMEOUT);
    assertThat(joiner.isServing()).isFalse();

    joiner.killProcess();
    simulation.runFor(TIMEOUT);

    operator.restoreWrites();
    assertThat(listVoterNodeIds()).containsExactly(1);
  }

  /** See journal/two-voters.md. The joiner has not reported ready at that step. */
  @Test
  void joinerThatDiesDuringItsPromotionStopsNoWrite() {
    cluster.addNodes(1, 0);
    SimulatedNode voter = nodes.getFirst();
    SimulatedNode joiner = nodes.getLast();
    simulation.runUntil(
        () -> voter.getCore().getChangeLog().getState().voters().size() == 2, TIMEOUT);
    cluster.markEstablishedNodeFaulted();
    joiner.killProcess();
    simulation.runFor(Duration.ofSeconds(1));
    LogPosition position = cluster.getModel().getCommittedPosition();

    boolean hasCommitted =
        simulation.pollUntil(
            () -> cluster.getModel().getCommittedPosition().isAfter(position), TIMEOUT);

    KnownIssue.expectFailure(() -> assertThat(hasCommitted).isTrue());
    joiner.startProcess();
    operator.restoreWrites();
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @Test
  void nodeThatNeverVotesLeavesOneVoter() {
    cluster.addNonVoters(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(listVoterNodeIds()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherOfTwoVotersCanBeRemoved(int removedIndex) {
    cluster.addNodes(1, 2);
    simulation.runUntil(() -> listVoterNodeIds().size() == 2, TIMEOUT);
    SimulatedNode removed = nodes.get(removedIndex);
    removed.markFaulted();

    operator.removeNode(removed);
    simulation.runUntil(() -> nodes.size() == 1, TIMEOUT);

    operator.restoreWrites();
    assertThat(listVoterNodeIds()).containsExactly(nodes.getFirst().getHeldNodeId());
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  private List<Integer> listVoterNodeIds() {
    return cluster.getRaftChecker().getCommittedVoterNodeIds();
  }
}
