package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Origin;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voters is paused until the others have purged the batches that it needs. */
final class PurgedMajorityTest {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithoutRecoveryWhenAnotherReturnsOnAnOldDisk(boolean isLaggingVoterRestarted) {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.get(1).killProcess();
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);
    nodes.get(1).startProcess();
    nodes.get(2).getProcess().setPaused(false);
    if (isLaggingVoterRestarted) {
      nodes.get(2).killProcess();
      nodes.get(2).startProcess();
    }

    operator.restoreWrites();
    waitUntilAllServeAndVote();

    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  /** No node can register before the copy, which only the leader can provide. */
  @Test
  void continuesWithoutRecoveryAfterARestartOfAllVoters() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.forEach(SimulatedNode::killProcess);
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);
    nodes.forEach(SimulatedNode::startProcess);

    operator.restoreWrites();
    waitUntilAllServeAndVote();

    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  /** The restarted leader knows fewer commits than the only source of shards has applied. */
  @Test
  void laggingVoterKeepsShardsThatAreAheadOfTheLeadersCommitPoint() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    cluster.addNonVoters(1, 0);
    SimulatedNode replica = nodes.getLast();
    simulation.runUntil(replica::isServing, TIMEOUT);
    LogPosition position = cluster.getModel().getCommittedPosition().plus(20);
    simulation.runUntil(
        () -> replica.getCore().getStore().getAppliedPosition().isAfter(position), TIMEOUT);
    nodes.subList(0, 3).forEach(SimulatedNode::killProcess);
    // The leader cannot learn the last commits from the replica's tail.
    replica.getProcess().hangThread("tail");
    nodes.getFirst().startProcess();
    nodes.get(2).startProcess();
    // All voters were stopped at once, so no open gate can accept their marks.
    simulation.runFor(Duration.ofSeconds(3));
    simulation.await(nodes.getFirst().runCommand(core -> core.getConsensus().confirmDisks()));

    waitForCommitAfter(cluster.getModel().getCommittedPosition());

    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @Test
  void laggingVotersKeepTheirShardsWhileTheLeaderLacksOne() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    nodes.get(1).killProcess();
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);
    simulation.await(
        nodes
            .getFirst()
            .runCommand(core -> core.getLifecycle().replaceShards(List.of(0), "it is damaged")));
    nodes.get(1).startProcess();
    nodes.get(2).getProcess().setPaused(false);

    simulation.runFor(TIMEOUT);

    for (SimulatedNode node : nodes.subList(1, 3)) {
      List<Integer> storedIndexes =
          simulation.await(node.runCommand(core -> core.getStore().listStoredShards(1)));
      assertThat(storedIndexes).as(node::describeState).containsExactly(0);
    }
  }

  @Test
  void laggingVoterAcknowledgesNothingUntilItsCopyIsInstalled() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    SimulatedNode lagging = nodes.get(2);
    ConsensusLog log = lagging.getCore().getChangeLog();
    int resetCount = log.getState().resetCount();
    lagging.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));
    LogPosition position = replaceRunningFollower(nodes);

    simulation.runFor(Duration.ofMinutes(1));

    assertThat(lagging.getStatus().orElseThrow().phase()).isEqualTo(Phase.COPYING);
    assertThat(cluster.getModel().getCommittedPosition()).isEqualTo(position);
    assertThat(log.getState().resetCount()).isEqualTo(resetCount);
    long term = lagging.getCore().getConsensus().getStatus().term();
    lagging.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());
    waitForCommitAfter(position);
    // An election, or a poll of a closed gate, would have raised the term.
    assertThat(lagging.getCore().getConsensus().getStatus().term()).isEqualTo(term);
    assertThat(log.getState().committedVoters()).hasSize(3);
    assertThat(lagging.getCore().getStore().getShardDigests().values())
        .hasSize(3)
        .noneMatch(shard -> shard.cursor().position().isBefore(position));
  }

  /** Earlier designs let the voter acknowledge without shards, and lost data in this sequence. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsSurviveTheLossOfTheLeadersDiskAfterTheInstallation(boolean hasAbsentVoterReturned) {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    SimulatedNode absent = nodes.get(1);
    SimulatedNode lagging = nodes.get(2);
    LogPosition position = replaceRunningFollower(nodes);
    simulation.runUntil(
        () ->
            hasPurged(lagging, position.plus(100))
                && hasPurged(nodes.getFirst(), position.plus(100)),
        TIMEOUT);
    if (hasAbsentVoterReturned) {
      lagging.getProcess().setPaused(true);
      absent.startProcess();
      simulation.runUntil(() -> absent.getStatus().orElseThrow().phase() == Phase.COPYING, TIMEOUT);
      lagging.getProcess().setPaused(false);
    }
    LogPosition acknowledged = cluster.getModel().getCommittedPosition();

    nodes.getFirst().killProcess();
    absent.startProcess();

    for (SimulatedNode node : List.of(absent, lagging)) {
      simulation.runUntil(
          () ->
              node.isServing()
                  && node.getCore().getStore().getAppliedPosition().isAfter(acknowledged),
          TIMEOUT);
      node.checkContents();
    }
  }

  @Test
  void commitsSurviveTheLossOfTheLeadersDiskDuringTheCopy() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    SimulatedNode lagging = nodes.get(2);
    lagging.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));
    var _ = replaceRunningFollower(nodes);
    simulation.runUntil(() -> lagging.getStatus().orElseThrow().phase() == Phase.COPYING, TIMEOUT);

    nodes.getFirst().killProcess();
    nodes.get(1).startProcess();
    lagging.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());

    for (SimulatedNode node : nodes.subList(1, 3)) {
      simulation.runUntil(node::isServing, TIMEOUT);
      node.checkContents();
    }
  }

  @Test
  void commitsWithALaggingVoterWhileAnotherIsDown() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    cluster.enableDeletionCheck();

    waitForCommitAfter(replaceRunningFollower(nodes));

    nodes.get(1).startProcess();
    waitUntilAllServeAndVote();
    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  /** The lagging voter answers at once, so the leader keeps its term. */
  @Test
  void requestsFailWhileTheLeaderCannotCommit() {
    List<SimulatedNode> nodes = startWithLaggingLastVoter();
    Origin origin = nodes.getFirst().getCore().getOrigin();
    Transaction transaction = simulation.await(origin.begin(new Freshness.Strict()));
    transaction.put(WritePrograms.SEAT_RANGE.end(), new byte[] {7});
    nodes.get(1).killProcess();
    nodes.get(2).getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));
    nodes.get(2).getProcess().setPaused(false);

    CompletableFuture<LogPosition> commit = transaction.commit();

    assertThat(waitForFailure(commit)).isEqualTo(Reason.OUTCOME_UNKNOWN);
    // The commit can still take effect, so no read may suggest that it has not.
    assertThat(waitForFailure(origin.begin(new Freshness.Strict()))).isEqualTo(Reason.NOT_SERVING);
    nodes.get(2).getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());
    nodes.get(1).startProcess();
    waitUntilAllServeAndVote();
    simulation.await(origin.begin(new Freshness.Strict())).close();
    nodes.forEach(SimulatedNode::checkContents);
  }

  /**
   * Kills the current follower and resumes the lagging one. Returns the last commit before that.
   */
  private LogPosition replaceRunningFollower(List<SimulatedNode> nodes) {
    nodes.get(1).killProcess();
    simulation.runFor(Duration.ofSeconds(1));
    LogPosition position = cluster.getModel().getCommittedPosition();
    nodes.get(2).getProcess().setPaused(false);
    return position;
  }

  private void waitForCommitAfter(LogPosition position) {
    simulation.runUntil(() -> cluster.getModel().getCommittedPosition().isAfter(position), TIMEOUT);
  }

  private Reason waitForFailure(CompletableFuture<?> future) {
    assertThat(simulation.pollUntil(future::isDone, TIMEOUT)).as("has a result").isTrue();
    return ((TransactionException) future.exceptionNow()).getReason();
  }

  private List<SimulatedNode> startWithLaggingLastVoter() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(2, 0);
    waitUntilAllServeAndVote();
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::markFaulted);
    nodes.get(1).saveImage();
    nodes.get(2).getProcess().setPaused(true);
    LogPosition position = cluster.getModel().getCommittedPosition();
    simulation.runUntil(
        () -> nodes.subList(0, 2).stream().allMatch(node -> hasPurged(node, position.plus(100))),
        TIMEOUT);
    return nodes;
  }

  private void waitUntilAllServeAndVote() {
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore().getChangeLog().getState().committedVoters().size() == 3,
        "serve and vote");
  }

  private static boolean hasPurged(SimulatedNode node, LogPosition position) {
    return node.getCore()
        .getChangeLog()
        .getBounds()
        .orElseThrow()
        .start()
        .position()
        .isAfter(position);
  }
}
