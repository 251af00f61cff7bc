package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader cannot read its log from disk, and its followers need such a read to continue. */
final class LeaderReadFaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  enum Fault {
    HUNG_WORKERS,
    READ_ERRORS
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              1,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 20, Duration.ofDays(1), 1 << 20, 256, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));

  @ParameterizedTest
  @CsvSource({
    "HUNG_WORKERS, 3, false",
    "HUNG_WORKERS, 5, false",
    "READ_ERRORS, 3, false",
    "READ_ERRORS, 5, true"
  })
  void followersThatRestartBeforeTheyLearnOfACommitResumeWrites(
      Fault fault, int voterCount, boolean isLeaderRestarted) {
    SimulatedNode leader = startVoters(voterCount);
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    ConsensusLog log = leader.getCore().getChangeLog();
    Cursor knownCommit = log.getState().committed();
    followers.forEach(node -> node.getProcess().hangThread("consensus-log-writer"));
    followers.forEach(node -> node.getProcess().hangThread("change-log"));
    for (int i = 0; i < 3; i++) {
      proposeBarrier(leader);
    }
    followers.forEach(node -> node.getProcess().resumeThreads());
    simulation.runUntil(() -> log.getState().committed().equals(log.getState().last()), TIMEOUT);
    followers.forEach(SimulatedNode::killProcess);
    // The followers lack this batch, so they answer the leader with their own commit positions.
    proposeBarrier(leader);
    assertThat(log.readCachedWithSuffix(knownCommit, 1)).isEmpty();
    if (isLeaderRestarted) {
      // Its shards then need the unreadable batches, so it cannot discard them.
      leader.killProcess();
      leader.startProcess();
    }
    switch (fault) {
      case HUNG_WORKERS -> leader.getProcess().setWorkerDelay(() -> Duration.ofDays(1));
      case READ_ERRORS ->
          leader
              .getDisk()
              .injectErrors(
                  (operation, path) ->
                      operation == Operation.READ
                          && path.startsWith(SimulatedNode.DATA_DIRECTORY.resolve("log")));
    }

    followers.forEach(SimulatedNode::startProcess);

    assertThat(
            simulation.pollUntil(
                () -> followers.stream().allMatch(SimulatedNode::isServing), TIMEOUT))
        .as(() -> cluster.describeNodes().toString())
        .isTrue();
  }

  private void proposeBarrier(SimulatedNode leader) {
    var _ = leader.runCommand(core -> core.getSequencerClient().appendBarrier(1, false));
    simulation.runFor(Duration.ofMillis(10));
  }

  /** Returns the leader. */
  private SimulatedNode startVoters(int voterCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(voterCount, 0);
    new Operator(cluster)
        .waitForAll(
            node ->
                node.isServing()
                    && cluster.getRaftChecker().getCommittedVoterNodeIds().size() == voterCount,
            "serve");
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    simulation.runFor(Duration.ofSeconds(3));
    return cluster.findLeader().orElseThrow();
  }
}
