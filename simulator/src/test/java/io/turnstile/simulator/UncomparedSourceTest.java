package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.server.verify.VerifyService;
import io.turnstile.sql.SqlEngine;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transaction.dispute.Disputes;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An uncompared node has the last copy of a shard that other members need. */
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

  private final SimulatedNode voter = startVoter();
  private final VerifyService service = startService(voter);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void joinersCopyAnUncomparedNodeOnceItHasTheLastCopy(int joinerCount) {
    int lostNodeId = stopReplicaAndMarkVoter().getLastNodeId();
    List<SimulatedNode> joiners = Stream.generate(this::startReplica).limit(joinerCount).toList();
    assertThat(
            simulation.pollUntil(
                () -> joiners.stream().anyMatch(SimulatedNode::isServing), TIMEOUT))
        .as("a joiner serves while a member with other rows can return")
        .isFalse();
    joiners.forEach(UncomparedSourceTest::startService);

    removeNode(voter, lostNodeId);

    simulation.runUntil(() -> joiners.stream().allMatch(SimulatedNode::isServing), TIMEOUT);
    simulation.runUntil(() -> service.findRefusalReason().isEmpty(), TIMEOUT);
  }

  @Test
  void onlyMemberComparesItselfAndIsThenASource() {
    removeNode(voter, stopReplicaAndMarkVoter().getLastNodeId());

    simulation.runUntil(() -> service.findRefusalReason().isEmpty(), TIMEOUT);
    simulation.runUntil(startReplica()::isServing, TIMEOUT);
  }

  @Test
  void replicaCopiesItsAbsentShardFromAnUncomparedNode() {
    SimulatedNode replica = stopReplicaAndMarkVoter();
    replica.getDisk().deleteRecursively(SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-1"));

    replica.startProcess();

    simulation.runUntil(replica::isServing, TIMEOUT);
    var _ = startService(replica);
    simulation.runUntil(() -> service.findRefusalReason().isEmpty(), TIMEOUT);
  }

  private SimulatedNode startVoter() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 0);
    SimulatedNode node = cluster.getNodes().getFirst();
    simulation.runUntil(node::isServing, TIMEOUT);
    return node;
  }

  /** Returns the replica, which has all shards and is still a member. */
  private SimulatedNode stopReplicaAndMarkVoter() {
    SimulatedNode replica = startReplica();
    simulation.runUntil(replica::isServing, TIMEOUT);
    replica.killProcess();
    Mutation mark =
        Disputes.NONE.withUncomparedNodeIds(List.of(voter.getHeldNodeId())).toMutation();
    simulation.await(
        voter.runCommand(
            core ->
                core.getOrigin().getSystemCommits().commit(0, plan -> plan.addStoredWrite(mark))));
    simulation.runUntil(() -> service.findRefusalReason().isPresent(), TIMEOUT);
    return replica;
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
