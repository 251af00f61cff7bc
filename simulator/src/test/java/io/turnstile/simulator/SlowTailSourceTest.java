package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica returns under load, and a voter reads its log more slowly than the log grows. */
final class SlowTailSourceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  /** For the set-up only. The clients write about 21 records a second, depending on the seed. */
  private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              1,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();
  private LogPosition oldPosition = LogPosition.ZERO;

  @BeforeEach
  void startCluster() {
    cluster.markEstablishedNodeFaulted();
    cluster.getLinks().setLatencyRange(0.2, 3);
    cluster.addNodes(3, 2);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNonVoters(2, 0);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    // No snapshot of these joins is shared after this.
    simulation.runFor(Duration.ofSeconds(11));
    getReplica().getCore().getChangeLog().sync();
    oldPosition = getLog(getReplica()).getDurablePosition();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 5000})
  void copiesIfOnlyTheSlowVoterHasItsLog(int readMillis) {
    restartReplicaBehindRetention(Duration.ofMillis(readMillis), List.of());

    assertServes();
    assertThat(getStatus().lastRestartReason()).contains("only slow nodes continue its log");
  }

  @Test
  void replaysFromAReplicaThatHasItsLogToo() {
    restartReplicaBehindRetention(Duration.ofSeconds(1), List.of(nodes.get(3)));

    assertServes();
    assertThat(getStatus().copyRestartCount()).isZero();
  }

  @Test
  void keepsALogThatAnArchiveNeeds() {
    restartReplicaBehindRetention(Duration.ofSeconds(1), List.of());
    getReplica()
        .getCore()
        .getLifecycle()
        .setUnarchivedLogCheck(_ -> CompletableFuture.completedFuture(true));

    simulation.runFor(Duration.ofSeconds(25));
    assertThat(getReplica().isServing()).isFalse();
    assertThat(getStatus().copyRestartCount()).isZero();
  }

  @Test
  void restartsASuccessorWhoseLogBeganAtTheSnapshotOfASlowNode() {
    SimulatedNode replica = getReplica();
    replica.markFaulted();
    replica.killProcess();
    cluster.retireNode(nodes.get(3));
    simulation.runFor(Duration.ofSeconds(8));
    // This join leaves a snapshot that its source advertises for ten seconds.
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    cluster.addNonVoters(1, 0);
    simulation.runUntil(nodes.getLast()::isServing, TIMEOUT);
    cluster.retireNode(nodes.getLast());
    nodes.subList(0, 3).stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> node.getProcess().setTaskDelay("tail-reader", Duration.ofSeconds(5)));
    simulation.runFor(Duration.ofSeconds(7));
    replica.startProcess();

    assertServes();
    assertThat(getStatus().copyRestartCount()).isEqualTo(2);
    assertThat(getStatus().lastRestartReason()).contains("only slow nodes continue its log");
  }

  private void restartReplicaBehindRetention(Duration readDelay, List<SimulatedNode> fastHolders) {
    SimulatedNode leader = cluster.findLeader().orElseThrow();
    SimulatedNode slowVoter = nodes.get(leader.equals(nodes.get(1)) ? 2 : 1);
    getLog(slowVoter).createPin(oldPosition);
    slowVoter.getProcess().setTaskDelay("tail-reader", readDelay);
    fastHolders.forEach(node -> getLog(node).createPin(oldPosition));
    // Without a measured backlog, the replica begins with a replay.
    nodes.forEach(node -> node.getProcess().setTaskDelay("join-backlog", Duration.ofSeconds(5)));
    getReplica().markFaulted();
    getReplica().killProcess();
    simulation.runUntil(
        () -> getLog(leader).getLastBounds().start().position().isAfter(oldPosition.plus(1000)),
        PURGE_TIMEOUT);
    getReplica().startProcess();
  }

  private void assertServes() {
    assertThat(simulation.pollUntil(getReplica()::isServing, TIMEOUT))
        .as(getReplica()::describeState)
        .isTrue();
    getReplica().checkContents();
  }

  private static ChangeLog getLog(SimulatedNode node) {
    return node.getCore().getChangeLog();
  }

  private JoinStatus getStatus() {
    return getReplica().getStatus().orElseThrow();
  }

  private SimulatedNode getReplica() {
    return nodes.getLast();
  }
}
