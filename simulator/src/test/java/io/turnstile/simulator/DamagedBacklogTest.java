package io.turnstile.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A node returns while every peer has a damaged entry in the log that it has missed. */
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

    assertThat(simulation.pollUntil(replica::isServing, TIMEOUT)).isTrue();
    assertThat(voter.isServing()).isTrue();
    assertThat(replica.getStatus().orElseThrow().copyRestartCount()).isPositive();
  }

  @Test
  void replicaServesIfAnUnflushedEntryIsDamagedInItsOwnLogAndOnEveryPeer() {
    SimulatedNode replica = restartReplica(/* corruptsBacklog= */ false);
    simulation.runUntil(replica::isServing, TIMEOUT);
    ChangeLog log = replica.getCore().getChangeLog();
    Cursor cursor = log.getLastBounds().end();
    simulation.runUntil(() -> log.getDurablePosition().isAfter(cursor.position()), TIMEOUT);
    replica.killProcess();
    simulation.runFor(Duration.ofSeconds(45));
    cluster.getNodes().forEach(node -> corruptEntryAfter(node, cursor));

    replica.startProcess();

    assertThat(simulation.pollUntil(replica::isServing, TIMEOUT)).isTrue();
    assertThat(replica.getStatus().orElseThrow().copyRestartCount()).isPositive();
  }

  @Test
  void voterServesIfItsBacklogIsDamagedOnBothOtherVoters() {
    cluster.addNodes(3, 3);
    waitUntilAllServeAndVote();
    SimulatedNode returning = cluster.getNodes().getLast();
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    returning.killProcess();
    simulation.runFor(Duration.ofSeconds(5));
    Cursor cursor = cluster.getNodes().getFirst().getCore().getChangeLog().getLastBounds().end();
    simulation.runFor(Duration.ofSeconds(45));
    cluster.getNodes().forEach(node -> corruptEntryAfter(node, cursor));

    returning.startProcess();

    assertThat(simulation.pollUntil(returning::isServing, TIMEOUT)).isTrue();
    assertThat(returning.getStatus().orElseThrow().copyRestartCount()).isPositive();
  }

  @Test
  void voterCopiesInsteadOfADamagedBacklogIfTheLeaderCannotCommitWithoutIt() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 2);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(2, 0);
    waitUntilAllServeAndVote();
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::markFaulted);
    nodes.get(1).saveImage();
    nodes.get(2).killProcess();
    simulation.runFor(Duration.ofSeconds(5));
    Cursor cursor = nodes.getFirst().getCore().getChangeLog().getLastBounds().end();
    simulation.runFor(Duration.ofSeconds(45));
    corruptEntryAfter(nodes.getFirst(), cursor);
    nodes.get(1).killProcess();
    nodes.get(1).restoreImage(/* isWholeMachine= */ true);

    nodes.subList(1, 3).forEach(SimulatedNode::startProcess);

    assertThat(
            simulation.pollUntil(() -> nodes.stream().allMatch(SimulatedNode::isServing), TIMEOUT))
        .isTrue();
    nodes.forEach(SimulatedNode::checkContents);
    assertThat(simulation.getCounts()).doesNotContainKey("forcedRecoveries");
  }

  @Test
  void voterServesWhileAMemberIsDownIfItsBacklogIsDamagedOnAllOthers() {
    cluster.enableDeletionCheck();
    cluster.addNodes(1, 1);
    operator.waitForAll(SimulatedNode::isServing, "serve");
    cluster.addNodes(3, 0);
    waitUntilAllServeAndVote();
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::markFaulted);
    ChangeLog log = nodes.getFirst().getCore().getChangeLog();
    Map<Boolean, List<SimulatedNode>> nodesByVote =
        nodes.stream()
            .collect(
                Collectors.partitioningBy(
                    node ->
                        log.getLatestMembership()
                            .orElseThrow()
                            .findMember(node.getStatus().orElseThrow().nodeId())
                            .orElseThrow()
                            .isVoter()));
    SimulatedNode stopped = nodesByVote.get(false).getFirst();
    SimulatedNode returning = nodesByVote.get(true).getLast();
    stopped.killProcess();
    returning.killProcess();
    simulation.runFor(Duration.ofSeconds(5));
    Cursor cursor = log.getLastBounds().end();
    simulation.runFor(Duration.ofSeconds(45));
    nodes.forEach(node -> corruptEntryAfter(node, cursor));

    returning.startProcess();
    boolean isServing = simulation.pollUntil(returning::isServing, Duration.ofMinutes(1));

    assertThat(log.getRepair().findDamage()).isPresent();
    assertThat(isServing).isTrue();
    returning.checkContents();
    stopped.startProcess();
    simulation.runUntil(() -> nodes.stream().allMatch(SimulatedNode::isServing), TIMEOUT);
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
    cluster.addNonVoters(1, 0);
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

  private void waitUntilAllServeAndVote() {
    operator.waitForAll(
        node ->
            node.isServing()
                && node.getCore().getChangeLog().getState().committedVoters().size() == 3,
        "serve and vote");
  }

  static void corruptEntryAfter(SimulatedNode node, Cursor cursor) {
    String header = new String(Cursor.CODEC.encode(cursor), ISO_8859_1);
    for (Path segment : listSegments(node)) {
      int offset = new String(node.getDisk().readAllBytes(segment), ISO_8859_1).indexOf(header);
      if (offset >= 0) {
        node.getDisk().corruptByte(segment, offset, 1);
      }
    }
  }

  private static List<Path> listSegments(SimulatedNode node) {
    return node.getDisk().listNonEmptyFiles(SimulatedNode.DATA_DIRECTORY.resolve("log")).stream()
        .filter(path -> path.toString().endsWith(".log"))
        .sorted()
        .toList();
  }
}
