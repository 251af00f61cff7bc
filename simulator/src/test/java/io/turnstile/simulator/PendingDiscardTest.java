package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes behind the purged log have decided to copy again. Barriers stand for transactions. */
final class PendingDiscardTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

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
  private final List<SimulatedNode> nodes = cluster.getNodes();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void recoveryCancelsTheSurvivorsPendingDiscard(int survivorCount) {
    startNodes(3);
    cluster.addNodes(survivorCount - 1, 0);
    nodes.forEach(this::waitUntilServing);
    simulation.runFor(SETTLING_TIME);
    List<SimulatedNode> survivors = nodes.subList(2, nodes.size());
    loseTailsWithoutQuorum(survivors);
    nodes.getFirst().getProcess().setPaused(true);
    List<Integer> resetCounts = listResetCounts(survivors);

    recoverFrom(survivors.getFirst());

    survivors.forEach(this::waitUntilServing);
    commitBarriers(survivors.getFirst(), 3);
    simulation.runFor(TIMEOUT);
    assertThat(survivors).allMatch(SimulatedNode::isServing);
    assertThat(listResetCounts(survivors)).isEqualTo(resetCounts);
    survivors.forEach(SimulatedNode::checkContents);
  }

  @Test
  void replicaKeepsItsLogUntilAnotherMemberHasEveryShard() {
    startNodes(2);
    SimulatedNode voter = nodes.getFirst();
    SimulatedNode replica = nodes.getLast();
    Cursor end = getEnd(replica);
    replica.getProcess().setPaused(true);
    purgeBeyond(voter, end.position().plus(100));
    simulation.await(voter.runCommand(core -> core.getStore().discardShard(0)));

    replica.getProcess().setPaused(false);
    simulation.runFor(TIMEOUT);

    assertThat(replica.isServing()).isFalse();
    assertThat(getEnd(replica).position().isBefore(end.position().plus(100))).isTrue();
    assertThat(replica.getCore().getStore().findShardCursor(0)).isPresent();
  }

  @Test
  void replicaBehindTheLogRetentionSurvivesTheLossOfItsSource() {
    startNodes(2);
    SimulatedNode voter = nodes.getFirst();
    SimulatedNode replica = nodes.getLast();
    replica.getProcess().setPaused(true);
    purgeBeyond(voter, getEnd(replica).position().plus(100));
    replica.getProcess().setPaused(false);
    simulation.runUntil(() -> getPhase(replica) == Phase.COPYING, TIMEOUT);
    voter.killProcess();
    simulation.runFor(TIMEOUT);

    recoverFrom(replica);

    waitUntilServing(replica);
    replica.checkContents();
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused", "full disk", "missing shard", "restarted"})
  void laggingVoterCatchesUpWhateverTheStateOfTheReplica(String replicaState) {
    startNodes(3);
    SimulatedNode lagging = nodes.get(2);
    SimulatedNode replica = addReplicaWhileLagging(lagging, List.copyOf(nodes.subList(0, 2)));
    nodes.get(1).getProcess().setPaused(true);
    switch (replicaState) {
      case "paused" -> replica.getProcess().setPaused(true);
      case "full disk" -> replica.getDisk().setFull(true);
      case "missing shard" ->
          simulation.await(
              replica.runCommand(
                  core -> core.getLifecycle().replaceShards(List.of(1), "it is damaged")));
      default -> {
        replica.killProcess();
        replica.startProcess();
      }
    }
    cluster.enableDeletionCheck();

    lagging.getProcess().setPaused(false);

    simulation.runUntil(() -> !lagging.isServing(), TIMEOUT);
    waitUntilServing(lagging);
    lagging.checkContents();
    replica.getProcess().setPaused(false);
    replica.getDisk().setFull(false);
    waitUntilServing(replica);
  }

  /** The replica's recovery gate needs a commit, so it refuses appends until the installation. */
  @Test
  void replicaReplacesTheAbsentVoterAfterTheInstallation() {
    startNodes(3);
    SimulatedNode installing = nodes.get(2);
    List<Integer> resetCounts = listResetCounts(List.of(installing));
    SimulatedNode replica = addReplicaWhileLagging(installing, List.copyOf(nodes.subList(0, 2)));
    nodes.get(1).getProcess().setPaused(true);
    long dueNanos = simulation.getNowNanos() + ConsensusTuning.DEFAULT.voterReplacement().toNanos();
    installing.getProcess().setPaused(false);
    simulation.runUntil(() -> !listResetCounts(List.of(installing)).equals(resetCounts), TIMEOUT);
    assertThat(simulation.getNowNanos()).isLessThan(dueNanos);

    // If the installing voter serves before the next plan, only the paused one needs a replacement.
    simulation.runFor(Duration.ofNanos(dueNanos - simulation.getNowNanos()).plusSeconds(1));

    assertThat(cluster.getRaftChecker().getCommittedVoterNodeIds())
        .contains(replica.getHeldNodeId());
    waitUntilServing(installing);
    installing.checkContents();
  }

  /** Of five voters, only the leader would have data, although three have acknowledged it. */
  @Test
  void laggingVotersKeepTheirShardsWhileOneRepairingVoterOfFiveIsUnreachable() {
    startNodes(5);
    SimulatedNode leader = nodes.getFirst();
    SimulatedNode logHolder = nodes.get(1);
    List<SimulatedNode> lagging = List.copyOf(nodes.subList(3, 5));
    LogPosition position = getEnd(leader).position();
    lagging.forEach(node -> node.getProcess().setPaused(true));
    startEndlessRepair(logHolder);
    purgeBeyond(leader, position.plus(100));
    purgeBeyond(nodes.get(2), position.plus(100));
    startEndlessRepair(nodes.get(2));
    logHolder.getProcess().setPaused(true);
    cluster.enableDeletionCheck();

    lagging.forEach(node -> node.getProcess().setPaused(false));
    simulation.runFor(TIMEOUT);

    assertThat(lagging).allMatch(node -> node.getCore().getStore().findShardCursor(0).isPresent());
    logHolder.getProcess().setPaused(false);
    nodes.forEach(node -> node.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty()));
    nodes.forEach(this::waitUntilServing);
    nodes.forEach(SimulatedNode::checkContents);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondCopyRemainsIfTheReplacementFailsAfterTheInstallation(boolean isAbsentVoterRestarted) {
    startNodes(3);
    SimulatedNode leader = nodes.getFirst();
    SimulatedNode absent = nodes.get(1);
    SimulatedNode installing = nodes.get(2);
    List<Integer> resetCounts = listResetCounts(List.of(installing));
    SimulatedNode replica = addReplicaWhileLagging(installing, List.of(leader, absent));
    // After a restart, the absent voter no longer knows that its last batches have committed.
    if (isAbsentVoterRestarted) {
      absent.killProcess();
    } else {
      absent.getProcess().setPaused(true);
    }
    installing.getProcess().setPaused(false);
    simulation.runUntil(() -> !listResetCounts(List.of(installing)).equals(resetCounts), TIMEOUT);
    replica.killProcess();
    purgeBeyond(leader, getEnd(leader).position().plus(100));
    Cursor acknowledged = commitBarriers(leader, 3);
    assertThat(cluster.getRaftChecker().getCommittedVoterNodeIds())
        .hasSize(3)
        .contains(installing.getHeldNodeId());

    if (isAbsentVoterRestarted) {
      installing.getProcess().setPaused(true);
      absent.startProcess();
      cluster.enableDeletionCheck();
      simulation.runFor(TIMEOUT);
      installing.getProcess().setPaused(false);
      waitUntilServing(absent);
    } else {
      leader.killProcess();
      absent.getProcess().setPaused(false);
    }

    simulation.runUntil(
        () -> !absent.getCore().getStore().getAppliedPosition().isBefore(acknowledged.position()),
        TIMEOUT);
    waitUntilServing(absent);
    absent.checkContents();
  }

  @Test
  void voterServesAgainAfterACanceledReplacementAlthoughItCannotBeDemoted() {
    startNodes(3);
    SimulatedNode leader = nodes.getFirst();
    SimulatedNode logHolder = nodes.get(1);
    SimulatedNode lagging = nodes.get(2);
    var _ = logHolder.getCore().getChangeLog().createPin(LogPosition.ZERO);
    List<Integer> resetCounts = listResetCounts(List.of(lagging));
    SimulatedNode replica = addReplicaWhileLagging(lagging, List.of(leader));
    cluster.separateNodes(List.of(logHolder));
    // The successor cannot be created, so only the returning log can end the replacement.
    lagging.getDisk().injectErrors((_, path) -> path.endsWith("log/successor"));
    lagging.getProcess().setPaused(false);
    simulation.runUntil(() -> getPhase(lagging) == Phase.STARTING_TAIL, TIMEOUT);
    // The replica would otherwise be promoted at the first commit.
    replica.killProcess();

    cluster.getLinks().unblockAll();
    cluster.getLinks().blockDirection(leader.getHost(), logHolder.getHost());
    cluster.getLinks().blockDirection(logHolder.getHost(), leader.getHost());
    simulation.runUntil(() -> getPhase(lagging) != Phase.STARTING_TAIL, TIMEOUT);

    waitUntilServing(lagging);
    assertThat(listResetCounts(List.of(lagging))).isEqualTo(resetCounts);
  }

  /** Pauses {@code lagging}, and returns before the new replica could replace it as a voter. */
  private SimulatedNode addReplicaWhileLagging(SimulatedNode lagging, List<SimulatedNode> purging) {
    LogPosition position = getEnd(nodes.getFirst()).position();
    lagging.getProcess().setPaused(true);
    purging.forEach(node -> purgeBeyond(node, position.plus(100)));
    cluster.addNodes(1, 0);
    waitUntilServing(nodes.getLast());
    assertThat(cluster.getRaftChecker().getCommittedVoterNodeIds())
        .contains(lagging.getHeldNodeId());
    return nodes.getLast();
  }

  private void startEndlessRepair(SimulatedNode voter) {
    voter.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));
    simulation.await(
        voter.runCommand(
            core -> core.getLifecycle().replaceShards(List.of(0, 1, 2), "they are damaged")));
    simulation.runFor(SETTLING_TIME);
  }

  private static Phase getPhase(SimulatedNode node) {
    return node.getStatus().orElseThrow().phase();
  }

  /** Leaves the leader without a majority, so that the withdrawals of {@code lagging} wait. */
  private void loseTailsWithoutQuorum(List<SimulatedNode> lagging) {
    LogPosition position = getEnd(nodes.getFirst()).position();
    lagging.forEach(node -> node.getProcess().setPaused(true));
    purgeBeyond(nodes.getFirst(), position.plus(100));
    purgeBeyond(nodes.get(1), position.plus(100));
    nodes.get(1).getProcess().setPaused(true);
    lagging.forEach(node -> node.getProcess().setPaused(false));
    simulation.runUntil(() -> lagging.stream().noneMatch(SimulatedNode::isServing), TIMEOUT);
  }

  private static List<Integer> listResetCounts(List<SimulatedNode> nodes) {
    return nodes.stream()
        .map(node -> node.getCore().getChangeLog().getState().resetCount())
        .toList();
  }

  /** Of two nodes, the second does not vote. */
  private void startNodes(int nodeCount) {
    cluster.markEstablishedNodeFaulted();
    if (nodeCount == 2) {
      cluster.addNodes(1, 0);
      cluster.addNonVoters(1, 0);
    } else {
      cluster.addNodes(nodeCount, 0);
    }
    new Operator(cluster)
        .waitForAll(
            node ->
                node.isServing()
                    && cluster.getRaftChecker().getCommittedVoterNodeIds().size()
                        == (nodeCount >= 3 ? nodeCount : 1),
            "serve");
    simulation.runFor(SETTLING_TIME);
  }

  private void purgeBeyond(SimulatedNode node, LogPosition position) {
    ChangeLog log = node.getCore().getChangeLog();
    while (!log.getBounds().orElseThrow().start().position().isAfter(position)) {
      commitBarriers(node, 20);
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  private RecoveryPlan planRecovery(SimulatedNode node) {
    return simulation.await(node.runCommand(core -> core.getConsensus().planRecovery()));
  }

  private void recoverFrom(SimulatedNode node) {
    simulation.runFor(SETTLING_TIME);
    long keptPosition = planRecovery(node).keptPosition();
    cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
    simulation.await(node.runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));
  }

  private Cursor commitBarriers(SimulatedNode node, int barrierCount) {
    Cursor end = getEnd(node);
    for (int i = 0; i < barrierCount; i++) {
      end =
          simulation.await(
              node.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }
    return end;
  }

  private void waitUntilServing(SimulatedNode node) {
    assertThat(simulation.pollUntil(node::isServing, TIMEOUT)).as(node::describeState).isTrue();
  }

  private static Cursor getEnd(SimulatedNode node) {
    return node.getCore().getChangeLog().getState().committed();
  }
}
