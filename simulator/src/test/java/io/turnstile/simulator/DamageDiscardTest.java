package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.testing.SimulatedDisk.Operation;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A restarted voter cannot read its only log segment, which began before its peers joined. */
final class DamageDiscardTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration READ_ERROR_DURATION = Duration.ofSeconds(45);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              3,
              4096,
              1e6,
              new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 64 << 20, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void onlyVoterKeepsItsLogIfTheReplicaLacksTheLastCommits() {
    List<SimulatedNode> nodes = startNodesInSequence(2);
    restartWithReadErrorsAndLaggingPeer(nodes.subList(0, 1), nodes.getLast());

    assertLogsSurviveReadErrors(nodes.subList(0, 1));
  }

  @Test
  void twoVotersDoNotDiscardOnTheEvidenceOfEachOther() {
    List<SimulatedNode> nodes = startNodesInSequence(3);
    restartWithReadErrorsAndLaggingPeer(nodes.subList(0, 2), nodes.getLast());

    assertLogsSurviveReadErrors(nodes.subList(0, 2));
  }

  @Test
  void onlyVoterKeepsItsUnreadableLogBesideOneCurrentReplica() {
    assertLogsSurviveBesideOneCurrentPeer(2);
  }

  @Test
  void twoVotersKeepTheirUnreadableLogsBesideOneCurrentVoter() {
    assertLogsSurviveBesideOneCurrentPeer(3);
  }

  @Test
  void archivePreventsTheDiscardUntilItsRelease() {
    SimulatedNode voter = restartWithReadErrorsAndCurrentPeers();
    ChangeLog.Pin pin = getLog(voter).createConsumerPin(LogPosition.ZERO);

    simulation.runFor(Duration.ofMinutes(6));
    assertThat(getLogStart(voter).position()).isEqualTo(LogPosition.ZERO);

    pin.cancel();
    assertServesAfterDiscard(voter, TIMEOUT);
  }

  @Test
  void feedPreventsTheDiscardUntilItsSlotIsDropped() {
    SimulatedNode voter = startNodesInSequence(3).getFirst();
    var slot =
        new RetentionSlot(
            "feed-orders",
            RetentionSlot.Kind.FEED,
            new UUID(1, 2),
            new SlotCursor(0, new LogPosition(1), Optional.empty()));
    changeSlot(new SlotChange.Acquire(slot, List.of()));
    simulation.runFor(Duration.ofSeconds(5));
    voter.killProcess();
    startWithReadErrors(voter);

    simulation.runFor(TIMEOUT);
    assertThat(getLogStart(voter).position()).isEqualTo(LogPosition.ZERO);

    changeSlot(new SlotChange.Drop(slot.name(), slot.ownerEpoch()));
    assertServesAfterDiscard(voter, TIMEOUT);
  }

  @Test
  void voterKeepsTheUnreadLogOfAnArchiveBesideCurrentPeers() {
    SimulatedNode voter = restartWithReadErrorsAndCurrentPeers();
    var _ = getLog(voter).createConsumerPin(LogPosition.ZERO);

    assertLogsSurviveReadErrors(List.of(voter));
  }

  /** The replica would discard its log, with the start of what the archive has yet to read. */
  @Test
  void voterOffersItsUnreadableBacklogIfAnArchiveNeedsAnEarlierLog() {
    List<SimulatedNode> nodes = startNodesInSequence(2);
    ChangeLog log = getLog(nodes.getFirst());
    var _ = log.createConsumerPin(LogPosition.ZERO);
    nodes.getLast().killProcess();
    simulation.runFor(Duration.ofSeconds(90));
    injectReadErrors(nodes.getFirst());
    nodes.getLast().startProcess();

    assertThat(
            simulation.pollUntil(
                () -> !log.getOfferedBounds().equals(log.getBounds()), READ_ERROR_DURATION))
        .isFalse();
    assertLogsSurviveReadErrors(nodes.subList(0, 1));
  }

  @Test
  void currentPeersReplaceAPermanentlyUnreadableSegment() {
    SimulatedNode voter = restartWithReadErrorsAndCurrentPeers();

    assertServesAfterDiscard(voter, TIMEOUT);
  }

  /** Each round waits for the timeout of that member. The clock is simulated. */
  @Test
  void unresponsiveMemberDoesNotMultiplyTheDelayOfTheDiscard() {
    List<SimulatedNode> nodes = startNodesInSequence(4);
    cluster.separateNodes(nodes.subList(3, 4));
    nodes.getFirst().killProcess();
    startWithReadErrors(nodes.getFirst());

    assertServesAfterDiscard(nodes.getFirst(), Duration.ofSeconds(90));
  }

  @Test
  void voterServesBesideAnUnreadableSegmentThatAJoinerPins() {
    SimulatedNode voter = restartWithReadErrorsAndCurrentPeers();
    var _ = getLog(voter).createRevocablePin(LogPosition.ZERO);

    simulation.runUntil(voter::isServing, TIMEOUT);
    simulation.runFor(TIMEOUT);

    assertThat(getLogStart(voter).position()).isEqualTo(LogPosition.ZERO);
    voter.checkContents();
  }

  @Test
  void damagedSegmentStaysUntilTheShardsThatNeedItAreReplaced() {
    SimulatedNode voter = restartWithReadErrorsAndCurrentPeers();
    voter.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));

    simulation.runFor(TIMEOUT);

    assertThat(voter.getStatus().orElseThrow().phase()).isEqualTo(Phase.COPYING);
    assertThat(getLogStart(voter).position()).isEqualTo(LogPosition.ZERO);
    voter.getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());
    assertServesAfterDiscard(voter, TIMEOUT);
  }

  @Test
  void peerCountsOnlyThroughTheDurableEndOfItsLog() {
    List<SimulatedNode> nodes = startNodesInSequence(2);
    ChangeLog peerLog = getLog(nodes.getLast());
    Path logDirectory = SimulatedNode.DATA_DIRECTORY.resolve("log");
    nodes
        .getLast()
        .getDisk()
        .injectErrors(
            (operation, path) -> operation == Operation.WRITE && path.startsWith(logDirectory));
    simulation.runUntil(
        () -> peerLog.getLastBounds().end().position().isAfter(peerLog.getDurablePosition()),
        TIMEOUT);
    Cursor end = peerLog.getLastBounds().end();

    var peerPosition = nodes.getFirst().getCore().getLifecycle().findPeerPosition(end);
    simulation.runUntil(peerPosition::isDone, TIMEOUT);

    assertThat(peerPosition.join().orElseThrow())
        .isEqualTo(peerLog.getDurablePosition())
        .isLessThan(end.position());
  }

  private void assertLogsSurviveBesideOneCurrentPeer(int nodeCount) {
    List<SimulatedNode> voters = startNodesInSequence(nodeCount).subList(0, nodeCount - 1);
    voters.forEach(SimulatedNode::killProcess);
    voters.forEach(this::startWithReadErrors);
    // Once a copy from that peer is installed, the segment would be discarded.
    voters.forEach(voter -> voter.getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1)));

    assertLogsSurviveReadErrors(voters);
  }

  private void changeSlot(SlotChange change) {
    var _ =
        simulation.await(
            cluster
                .getNodes()
                .getLast()
                .runCommand(core -> core.getSequencerClient().changeSlots(List.of(change))));
  }

  private void assertServesAfterDiscard(SimulatedNode node, Duration timeout) {
    simulation.runUntil(
        () -> node.isServing() && getLogStart(node).position().isAfter(LogPosition.ZERO), timeout);
    node.checkContents();
  }

  private void assertLogsSurviveReadErrors(List<SimulatedNode> nodes) {
    List<Cursor> starts = nodes.stream().map(DamageDiscardTest::getLogStart).toList();
    simulation.runFor(READ_ERROR_DURATION);
    assertThat(nodes).extracting(DamageDiscardTest::getLogStart).isEqualTo(starts);
    assertThat(nodes).anyMatch(node -> getLog(node).getRepair().findDamage().isPresent());

    nodes.forEach(node -> node.getDisk().clearErrors());

    simulation.runUntil(
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node -> node.isServing() && getLog(node).getRepair().findDamage().isEmpty()),
        TIMEOUT);
    assertThat(nodes).extracting(DamageDiscardTest::getLogStart).isEqualTo(starts);
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(getLog(node).getOfferedBounds()).isEqualTo(getLog(node).getBounds());
      node.checkContents();
    }
  }

  /** Of two nodes, the second does not vote. */
  private List<SimulatedNode> startNodesInSequence(int nodeCount) {
    cluster.markEstablishedNodeFaulted();
    cluster.enableDeletionCheck();
    for (int i = 0; i < nodeCount; i++) {
      if (nodeCount == 2 && i == 1) {
        cluster.addNonVoters(1, 0);
      } else {
        cluster.addNodes(1, i == 0 ? 2 : 0);
      }
      operator.waitForAll(SimulatedNode::isServing, "serve");
      // The snapshots expire, so that each log has another start.
      simulation.runFor(Duration.ofSeconds(20));
    }
    cluster.getNodes().forEach(SimulatedNode::markFaulted);
    return cluster.getNodes();
  }

  private SimulatedNode restartWithReadErrorsAndCurrentPeers() {
    SimulatedNode voter = startNodesInSequence(3).getFirst();
    simulation.runFor(Duration.ofSeconds(5));
    voter.killProcess();
    startWithReadErrors(voter);
    return voter;
  }

  private void restartWithReadErrorsAndLaggingPeer(List<SimulatedNode> voters, SimulatedNode peer) {
    peer.killProcess();
    simulation.runFor(Duration.ofSeconds(2));
    voters.forEach(SimulatedNode::killProcess);
    peer.startProcess();
    voters.forEach(this::startWithReadErrors);
  }

  private void startWithReadErrors(SimulatedNode node) {
    node.startProcess();
    simulation.runUntil(() -> node.getStatus().isPresent(), TIMEOUT);
    injectReadErrors(node);
  }

  private static void injectReadErrors(SimulatedNode node) {
    List<Path> segments =
        node.getDisk().listDirectory(SimulatedNode.DATA_DIRECTORY.resolve("log"), ".*\\.log");
    node.getDisk()
        .injectErrors((operation, path) -> operation == Operation.READ && segments.contains(path));
  }

  private static Cursor getLogStart(SimulatedNode node) {
    return getLog(node).getLastBounds().start();
  }

  private static ChangeLog getLog(SimulatedNode node) {
    return node.getCore().getChangeLog();
  }
}
