package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.recovery.InDoubtAction;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.log.LogPosition;
import io.turnstile.testing.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Any subset of the nodes returns on old disks, while a reachable node has the later commits, or a
 * mark of them. The {@link RaftChecker} fails the run if a leader lacks a commit.
 */
final class RollbackEvidenceTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

  private record Fixture(
      Simulation simulation,
      SimulatedCluster cluster,
      Operator operator,
      List<SimulatedNode> voters,
      List<SimulatedNode> replicas) {
    static Fixture start(long seed, int voterCount, int replicaCount) {
      var simulation = new Simulation(seed);
      var cluster = new SimulatedCluster(simulation, Scenario.draw(simulation));
      var operator = new Operator(cluster);
      cluster.markEstablishedNodeFaulted();
      cluster.addNodes(voterCount, 0);
      List<SimulatedNode> voters = List.copyOf(cluster.getNodes());
      cluster.addNonVoters(replicaCount, 0);
      operator.waitForAll(
          node ->
              node.isServing()
                  && cluster.getRaftChecker().getCommittedVoterNodeIds().size() == voterCount,
          "serve");
      simulation.runFor(Duration.ofSeconds(2));
      cluster.getNodes().forEach(SimulatedNode::markFaulted);
      return new Fixture(
          simulation,
          cluster,
          operator,
          voters,
          cluster.getNodes().stream().filter(node -> !voters.contains(node)).toList());
    }

    /** Returns the position of the last barrier, which every running node then has. */
    LogPosition commitBarriers() {
      SimulatedNode voter = voters.getFirst();
      for (int i = 0; i < 20; i++) {
        simulation.await(
            voter.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
      }
      LogPosition position = getCommittedPosition(voter);
      operator.waitForAll(node -> !getCommittedPosition(node).isBefore(position), "catch up");
      simulation.runFor(Duration.ofSeconds(2));
      return position;
    }

    void restartOnImages(List<SimulatedNode> nodes, boolean isWholeMachine) {
      nodes.forEach(SimulatedNode::killProcess);
      nodes.forEach(node -> node.restoreImage(isWholeMachine));
      nodes.forEach(SimulatedNode::startProcess);
    }

    RecoveryPlan recoverCluster(SimulatedNode node) {
      RecoveryPlan plan =
          simulation.await(node.runCommand(core -> core.getConsensus().planRecovery()));
      cluster.getModel().allowDiscardAfter(new LogPosition(plan.keptPosition()));
      return simulation.await(
          node.runCommand(
              core ->
                  core.getConsensus()
                      .executeRecovery(
                          plan.keptPosition(),
                          Optional.of(InDoubtAction.COMMIT),
                          /* shouldVerifyTables= */ true)));
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("turnstile.test.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noGateOpensBelowACommitThatARunningNodeHas(int seed) {
    var fixture = Fixture.start(seed, List.of(1, 2, 3, 5).get(seed % 4), 1 + seed / 4 % 2);
    Simulation simulation = fixture.simulation();
    List<SimulatedNode> nodes = fixture.cluster().getNodes();
    nodes.forEach(SimulatedNode::saveImage);
    LogPosition position = fixture.commitBarriers();
    SimulatedNode witness =
        simulation.drawElement(simulation.drawChance(0.7) ? fixture.replicas() : nodes);
    List<SimulatedNode> others = new ArrayList<>(nodes);
    others.remove(witness);

    others.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : others) {
      if (simulation.drawChance(0.9)) {
        node.restoreImage(/* isWholeMachine= */ simulation.drawChance(0.6));
      }
    }
    others.forEach(SimulatedNode::startProcess);
    for (int i = 0; i < 4; i++) {
      simulation.runFor(simulation.drawDuration(100, 5000));
      SimulatedNode node = simulation.drawElement(others);
      node.killProcess();
      node.startProcess();
    }
    simulation.runFor(OBSERVATION_TIME);

    if (fixture.cluster().findLeader().isEmpty()) {
      assertThat(fixture.recoverCluster(witness).keptPosition())
          .isGreaterThanOrEqualTo(position.value());
    }
    fixture.operator().waitForAll(SimulatedNode::isServing, "serve");
    assertThat(nodes).noneMatch(node -> getCommittedPosition(node).isBefore(position));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void votersWaitForRecoverIfOnlyTheirMarksShowTheCommits(int voterCount) {
    var fixture = Fixture.start(1, voterCount, 0);
    fixture.voters().forEach(SimulatedNode::saveImage);
    fixture.commitBarriers();

    fixture.restartOnImages(fixture.voters(), /* isWholeMachine= */ false);
    for (SimulatedNode voter : fixture.voters()) {
      fixture.simulation().runFor(Duration.ofSeconds(5));
      voter.killProcess();
      voter.rebootMachine();
      voter.startProcess();
    }
    fixture.simulation().runFor(OBSERVATION_TIME);

    assertThat(fixture.voters())
        .map(SimulatedNode::describeState)
        .allMatch(state -> state.contains("had stored") && state.contains("turnstile recover"));
    fixture.recoverCluster(fixture.voters().getFirst());
    fixture.operator().waitForAll(SimulatedNode::isServing, "serve");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void votersKeepWaitingAfterTheReplicaWithTheCommitsHasStopped(int voterCount) {
    var fixture = Fixture.start(1, voterCount, 1);
    fixture.voters().forEach(SimulatedNode::saveImage);
    fixture.commitBarriers();
    fixture.restartOnImages(fixture.voters(), /* isWholeMachine= */ true);
    fixture.simulation().runFor(Duration.ofSeconds(5));

    fixture.replicas().getFirst().killProcess();
    fixture.simulation().runFor(OBSERVATION_TIME);

    assertThat(fixture.voters())
        .map(SimulatedNode::describeState)
        .allMatch(state -> state.contains("a replica had committed position="));
  }

  /** The voters' views do not list the replica. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void votersWaitBesideAReplicaThatJoinedAfterTheirImages(int voterCount) {
    var fixture = Fixture.start(1, voterCount, 0);
    fixture.voters().forEach(SimulatedNode::saveImage);
    fixture.cluster().addNonVoters(1, 0);
    fixture.operator().waitForAll(SimulatedNode::isServing, "serve");
    fixture.commitBarriers();

    fixture.restartOnImages(fixture.voters(), /* isWholeMachine= */ true);
    fixture.simulation().runFor(OBSERVATION_TIME);

    assertThat(fixture.cluster().findLeader()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void rebootedVotersElectALeaderBesideASilentReplica(int voterCount) {
    var fixture = Fixture.start(1, voterCount, 1);
    fixture.cluster().separateNodes(fixture.replicas());
    fixture.voters().forEach(SimulatedNode::killProcess);
    fixture.voters().forEach(SimulatedNode::rebootMachine);

    fixture.voters().forEach(SimulatedNode::startProcess);

    assertThat(
            fixture
                .simulation()
                .pollUntil(() -> fixture.cluster().findLeader().isPresent(), Duration.ofSeconds(6)))
        .isTrue();
  }

  private static LogPosition getCommittedPosition(SimulatedNode node) {
    return node.getCore().getChangeLog().getState().committed().position();
  }
}
