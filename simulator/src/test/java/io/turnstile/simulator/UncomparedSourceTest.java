package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.verify.VerifyService;
import io.turnstile.sql.SqlEngine;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transaction.dispute.Disputes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last node with data is uncompared, and an empty node replaces its lost replica. */
final class UncomparedSourceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              2,
              4096,
              1e6,
              ChangeLogConfiguration.createDefault(1 << 30),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));

  @Test
  void joinerOfAnUncomparedNodeServes() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 0);
    SimulatedNode voter = cluster.getNodes().getFirst();
    simulation.runUntil(voter::isServing, TIMEOUT);
    SimulatedNode lost = startReplica();
    simulation.runUntil(lost::isServing, TIMEOUT);
    int lostNodeId = lost.getHeldNodeId();
    lost.killProcess();
    VerifyService service = startService(voter);
    Mutation mark =
        Disputes.NONE.withUncomparedNodeIds(List.of(voter.getHeldNodeId())).toMutation();
    simulation.await(
        voter.runCommand(
            core ->
                core.getOrigin().getSystemCommits().commit(0, plan -> plan.addStoredWrite(mark))));
    simulation.runUntil(() -> service.findRefusalReason().isPresent(), TIMEOUT);

    SimulatedNode joiner = startReplica();
    simulation.runUntil(() -> joiner.getHeldNodeId() != 0, TIMEOUT);
    removeNode(voter, lostNodeId);
    boolean isServing = simulation.pollUntil(joiner::isServing, TIMEOUT);
    KnownIssue.expectFailure(() -> assertThat(isServing).isTrue());

    // Without the joiner the voter compares itself, and then it is a source again.
    int joinerNodeId = joiner.getHeldNodeId();
    joiner.killProcess();
    removeNode(voter, joinerNodeId);
    simulation.runUntil(() -> service.findRefusalReason().isEmpty(), TIMEOUT);
    simulation.runUntil(startReplica()::isServing, TIMEOUT);
  }

  private SimulatedNode startReplica() {
    cluster.addNonVoters(1, 0);
    SimulatedNode replica = cluster.getNodes().getLast();
    replica.markFaulted();
    return replica;
  }

  private void removeNode(SimulatedNode endpoint, int nodeId) {
    cluster.recordRemovalRequest(nodeId);
    var _ = endpoint.runCommand(core -> core.getSequencerClient().removeNode(nodeId));
    simulation.runUntil(
        () ->
            endpoint
                .getCore()
                .getMembershipView()
                .getMembership()
                .orElseThrow()
                .findMember(nodeId)
                .isEmpty(),
        TIMEOUT);
  }

  private static VerifyService startService(SimulatedNode node) {
    var service =
        new VerifyService(
            node.getProcess(),
            node.getNetwork(),
            node.getCore(),
            new SqlEngine(node.getCore().getOrigin(), new MemoryBudget(1 << 20))
                .createIndexChecker());
    service.start();
    return service;
  }
}
