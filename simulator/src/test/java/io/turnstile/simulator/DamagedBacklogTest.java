package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica returns while its only voter has a damaged entry in the log that it has missed. */
final class DamagedBacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SEGMENT_BYTES = 4 << 10;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              3,
              4096,
              1e6,
              new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), SEGMENT_BYTES, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void replicaServesIfItsBacklogIsDamagedOnEveryPeer() {
    SimulatedNode replica = restartReplica(/* corruptsBacklog= */ true);
    SimulatedNode voter = cluster.getNodes().getFirst();

    boolean isServing = simulation.pollUntil(replica::isServing, TIMEOUT);

    KnownIssue.expectFailure(() -> assertThat(isServing).isTrue());
    assertThat(voter.isServing()).isTrue();
    assertThat(voter.getCore().getChangeLog().findDamage()).isPresent();
    assertThat(replica.getStatus().orElseThrow().phase()).isEqualTo(JoinStatus.Phase.CATCHING_UP);
    assertThat(replica.getStatus().orElseThrow().copyRestartCount()).isZero();
  }

  @Test
  void replicaReplaysTheSameBacklogIfItIsIntact() {
    SimulatedNode replica = restartReplica(/* corruptsBacklog= */ false);

    assertThat(simulation.pollUntil(replica::isServing, TIMEOUT)).isTrue();
    assertThat(replica.getStatus().orElseThrow().copyRestartCount()).isZero();
  }

  /** Returns a starting replica that needs a closed segment which the voter has flushed. */
  private SimulatedNode restartReplica(boolean corruptsBacklog) {
    cluster.addNodes(1, 1);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(1, 0);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    SimulatedNode voter = cluster.getNodes().getFirst();
    SimulatedNode replica = cluster.getNodes().getLast();
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    replica.killProcess();
    ChangeLog log = voter.getCore().getChangeLog();
    LogPosition stopPosition = cluster.getModel().getCommittedPosition();
    simulation.runUntil(() -> log.estimateBytesAfter(stopPosition) > 2 * SEGMENT_BYTES, TIMEOUT);
    Path segment = listSegments(voter).getLast();
    // Longer than the flush interval, so that the voter's shards do not need the segment.
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(listSegments(voter)).contains(segment).last().isNotEqualTo(segment);
    if (corruptsBacklog) {
      voter.getDisk().corruptByte(segment, SEGMENT_BYTES / 2, 1);
    }
    replica.startProcess();
    return replica;
  }

  private static List<Path> listSegments(SimulatedNode node) {
    return node.getDisk().listNonEmptyFiles(SimulatedNode.DATA_DIRECTORY.resolve("log")).stream()
        .filter(path -> path.toString().endsWith(".log"))
        .sorted()
        .toList();
  }
}
