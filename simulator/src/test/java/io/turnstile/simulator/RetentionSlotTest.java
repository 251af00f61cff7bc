package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.changefeed.slot.ClusterSlots;
import io.turnstile.changefeed.slot.FeedContext;
import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.log.SlotCursor;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.StateFile;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.server.NodeCore;
import io.turnstile.server.backup.ArchiveMonitor;
import io.turnstile.server.backup.BackupProtocol;
import io.turnstile.server.backup.BackupSource;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters whose logs purge all but 16 KiB, unless a slot claims more. */
final class RetentionSlotTest {
  private record Version1Archive(UUID archiveId, LogPosition position) {}

  private record Version1(List<Version1Archive> archives) {}

  private record Version2Archive(UUID archiveId, long recoveryCount, LogPosition position) {}

  private record Version2(List<Version2Archive> archives, List<Version2Archive> released) {}

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PURGE_DELAY = Duration.ofSeconds(40);
  private static final UUID ARCHIVE_ID = new UUID(5, 6);
  private static final String NAME = RetentionSlot.getArchiveSlotName(ARCHIVE_ID);
  private static final UUID OWNER_EPOCH = new UUID(7, 8);
  private static final Path POSITIONS_FILE =
      SimulatedNode.DATA_DIRECTORY.resolve("archive-positions");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              1,
              64,
              2e3,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 1 << 20, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final Operator operator = new Operator(cluster);

  @Test
  void everyNodeKeepsUnreadLogThroughAFailoverAndARestart() {
    startVoters(3);
    LogPosition position = acquireSlot();
    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    stopNode(sequencer);
    simulation.runFor(Duration.ofSeconds(2));
    sequencer.startProcess();
    waitUntilAllServe();
    assertLogIsKeptUntilTheSlotAdvances(position);
  }

  @Test
  void aPeerThatAloneSawTheLastRunDoesNotUndoARelease() {
    startVoters(3);
    LogPosition position = acquireSlot();
    SimulatedNode peer = findFollower();
    var _ = registerBackupHandlers(peer);
    simulation.runFor(Duration.ofSeconds(1));
    reportProgress(peer, getCursor());
    stopNode(peer);
    var _ = changeSlot(new SlotChange.Drop(NAME, OWNER_EPOCH));

    peer.startProcess();
    ArchiveMonitor monitor = registerBackupHandlers(peer);
    waitUntilAllServe();
    waitUntilPurged(position);
    assertThat(cluster.getNodes()).allSatisfy(node -> assertThat(findSlot(node, NAME)).isEmpty());
    assertThat(monitor.getLagMillis()).isZero();
  }

  /**
   * The node has missed the slot's creation, hears of the archive without a majority, and restarts.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReportAloneCreatesASlotOnlyAfterARecovery(boolean isRecovered) {
    startVoters(3);
    SimulatedNode node = findFollower();
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(other -> !other.equals(node)).toList();
    stopNode(node);
    var _ = acquireSlot();
    SlotCursor cursor = getCursor();
    if (!isRecovered) {
      var _ = changeSlot(new SlotChange.Drop(NAME, OWNER_EPOCH));
    }
    others.forEach(RetentionSlotTest::stopNode);
    node.startProcess();
    simulation.runFor(Duration.ofSeconds(1));
    var _ = registerBackupHandlers(node);
    reportProgress(node, cursor);
    stopNode(node);
    node.startProcess();
    if (isRecovered) {
      others.forEach(cluster::retireNode);
      operator.acceptLoss();
    } else {
      others.forEach(SimulatedNode::startProcess);
    }
    operator.restoreWrites();
    waitUntil(() -> !node.getDisk().exists(POSITIONS_FILE));
    assertThat(findSlot(node, NAME).map(RetentionSlot::cursor))
        .isEqualTo(Optional.of(cursor).filter(_ -> isRecovered));
  }

  /** The third voter is lost, so the restarted one cannot register before the other has copied. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaggingVoterCopiesFromARestartedOneWhoseLogIsDamaged(boolean hasArchive) {
    startVoters(3);
    cluster.setShardDiskBytes(16 << 20);
    var _ = acquireSlot();
    SimulatedNode source = cluster.findLeader().orElseThrow();
    SimulatedNode lagging = findFollower();
    long joinBytes = lagging.getStatus().orElseThrow().snapshotBytesReceived();
    leaveVoterWithADamagedSource(source, lagging, hasArchive);
    if (hasArchive) {
      assertThat(simulation.pollUntil(source::isServing, PURGE_DELAY)).isFalse();
      assertThat(lagging.getStatus().orElseThrow().snapshotBytesReceived()).isEqualTo(joinBytes);
      var _ = registerBackupHandlers(source);
      requestDropWithoutMajority(source);
    }

    waitUntil(() -> source.isServing() && lagging.isServing());
    assertThat(lagging.getStatus().orElseThrow().snapshotBytesReceived()).isGreaterThan(joinBytes);
    lagging.checkContents();
  }

  /** The stopped third voter continues the lagging one's log, but no write waits for a consumer. */
  @Test
  void aVoterThatTheMajorityNeedsKeepsTheLogOfASlot() {
    startVoters(3);
    cluster.setShardDiskBytes(16 << 20);
    LogPosition position = acquireSlot();
    SimulatedNode source = cluster.findLeader().orElseThrow();
    SimulatedNode lagging = findFollower();
    getLog(lagging).createPin(position);
    lagging
        .getCore()
        .getLifecycle()
        .setUnarchivedLogCheck(_ -> CompletableFuture.completedFuture(true));
    leaveVoterWithADamagedSource(source, lagging, /* hasArchive= */ false);

    waitUntil(source::isServing);
    waitUntil(lagging::isServing);
    LogPosition logStart = getLogStart(lagging);
    KnownIssue.expectFailure(() -> assertThat(logStart.isAfter(position)).isFalse());
  }

  private void leaveVoterWithADamagedSource(
      SimulatedNode source, SimulatedNode lagging, boolean hasArchive) {
    String voterSlotName = "voter-" + lagging.getHeldNodeId();
    // Paused instead of stopped, because its open gate must accept the restarted voter's mark.
    lagging.markFaulted();
    lagging.getProcess().setPaused(true);
    waitUntil(() -> findSlot(source, voterSlotName).isPresent());
    if (!hasArchive) {
      var _ = changeSlot(new SlotChange.Drop(NAME, OWNER_EPOCH));
    }
    Path logDirectory = SimulatedNode.DATA_DIRECTORY.resolve("log");
    Path damagedSegment =
        Collections.max(source.getDisk().listDirectory(logDirectory, "\\d+\\.log"));
    simulation.runFor(Duration.ofSeconds(90));
    cluster.getNodes().stream()
        .filter(node -> !node.equals(lagging))
        .forEach(RetentionSlotTest::stopNode);
    source.getDisk().corruptByte(damagedSegment, 200, 1);

    source.startProcess();
    lagging.getProcess().setPaused(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropWithoutAMajorityEndsThePinUnlessTheArchiveResumes(boolean hasResumed) {
    startVoters(3);
    LogPosition position = acquireSlot();
    var cursor = new SlotCursor(0, position, Optional.empty());
    SimulatedNode node = findFollower();
    var _ = registerBackupHandlers(node);
    simulation.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(other -> !other.equals(node)).toList();
    others.forEach(RetentionSlotTest::stopNode);

    requestDropWithoutMajority(node);
    assertThat(getLog(node).getConsumerPinPosition()).isEqualTo(LogPosition.MAX);
    if (hasResumed) {
      reportProgress(node, cursor);
      assertThat(getLog(node).getConsumerPinPosition()).isEqualTo(position);
    }

    others.forEach(SimulatedNode::startProcess);
    waitUntilAllServe();
    simulation.runFor(PURGE_DELAY);
    assertThat(cluster.getNodes())
        .allSatisfy(peer -> assertThat(findSlot(peer, NAME).isPresent()).isEqualTo(hasResumed));
  }

  @Test
  void anIdleLogStopsGrowingAlthoughTheOwnerAdvancesOverEachRecord() {
    startVoters(3);
    var _ = acquireSlot();
    cluster.getNodes().forEach(SimulatedNode::stopClients);
    stopNode(findFollower());
    simulation.runFor(Duration.ofMinutes(1));
    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    ArchiveMonitor monitor = registerBackupHandlers(sequencer);
    LogPosition end = getCursor().position();
    for (int round = 0; round < 60; round++) {
      var _ = changeSlot(new SlotChange.Advance(NAME, OWNER_EPOCH, getCursor()));
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(getCursor().position()).isEqualTo(end.plus(1));
    assertThat(monitor.getLagMillis()).isPositive();
    reportProgress(sequencer, getCursor());
    assertThat(monitor.getLagMillis()).isZero();
  }

  @Test
  void keepsTheWholeLogForAnArchiveOfADiscardedHistory() {
    startVoters(1);
    SimulatedNode node = cluster.getNodes().getFirst();
    var _ =
        changeSlot(
            createAcquisition(new SlotCursor(0, new LogPosition(1_000_000), Optional.empty())));
    cluster.addNodes(2, 0);
    waitUntil(() -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == 3);
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getNodes().stream()
        .skip(1)
        .toList()
        .forEach(
            other -> {
              stopNode(other);
              cluster.retireNode(other);
            });
    simulation.runFor(Duration.ofSeconds(5));
    LogPosition recoveryPosition = getLog(node).getLastBounds().end().position();
    operator.acceptLoss();
    operator.restoreWrites();
    ArchiveMonitor monitor = registerBackupHandlers(node);
    simulation.runFor(PURGE_DELAY);

    assertThat(getLogStart(node)).isLessThanOrEqualTo(recoveryPosition);
    assertThat(monitor.getLagMillis()).isPositive();
    // The removal of a lost node compares this position with the survivors' logs.
    assertThat(monitor.getRetainedLog().archivePositions().values())
        .containsExactly(recoveryPosition.value());
    Membership view = changeSlot(new SlotChange.Advance(NAME, OWNER_EPOCH, getCursor()));
    assertThat(RetentionSlot.findSlot(view.slots(), NAME).orElseThrow().cursor().isInDoubt(view))
        .isTrue();
    var _ = acquireSlot();
    waitUntilPurged(recoveryPosition);
  }

  @Test
  void refusesTheReportsAndChangesOfAnotherClustersArchiver() {
    startVoters(1);
    SimulatedNode node = cluster.getNodes().getFirst();
    var _ = registerBackupHandlers(node);
    var otherClusterId = new UUID(3, 4);
    CompletableFuture<?> report =
        node.getNetwork()
            .call(
                node.getAddress(),
                BackupProtocol.REPORT_ARCHIVE,
                new BackupProtocol.ArchiveProgress(
                    otherClusterId, ARCHIVE_ID, OWNER_EPOCH, getCursor()),
                TIMEOUT);
    CompletableFuture<?> change =
        node.getNetwork()
            .call(
                node.getAddress(),
                BackupProtocol.CHANGE_SLOTS,
                new BackupProtocol.SlotChanges(
                    otherClusterId, List.of(createAcquisition(getCursor()))),
                TIMEOUT);
    waitUntil(() -> report.isDone() && change.isDone());
    assertThat(report.exceptionNow()).hasMessageContaining("expected " + otherClusterId);
    assertThat(change.exceptionNow()).hasMessageContaining("expected " + otherClusterId);
  }

  @Test
  void aFeedIsNotLostWhileAMemberThatIsCatchingUpCanHaveItsLog() {
    startVoters(1);
    SimulatedNode holder = cluster.getNodes().getFirst();
    var slot = new RetentionSlot("feed-orders", RetentionSlot.Kind.FEED, OWNER_EPOCH, getCursor());
    var _ = changeSlot(new SlotChange.Acquire(slot, List.of()));
    cluster.addNodes(2, 0);
    waitUntilAllServe();
    waitUntil(() -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == 3);
    int holderNodeId = holder.getStatus().orElseThrow().nodeId();
    SimulatedNode peer = cluster.getNodes().getLast();
    stopNode(holder);
    simulation.runFor(Duration.ofSeconds(5));
    holder.startProcess();
    simulation.runUntil(
        () ->
            peer.getCore().getMembershipView().getMembership().orElseThrow().members().stream()
                .anyMatch(member -> member.nodeId() == holderNodeId && member.hasUnfinishedJoin()),
        TIMEOUT);
    stopNode(holder);
    cluster.listRunningNodes().forEach(RetentionSlotTest::startFeedSlots);

    simulation.runFor(Duration.ofSeconds(12));
    assertThat(findSlot(peer, slot.name())).contains(slot);

    var _ = peer.runCommand(core -> core.getSequencerClient().removeNode(holderNodeId));
    waitUntil(() -> findSlot(peer, slot.name()).orElseThrow().cursor().equals(SlotCursor.UNKNOWN));
  }

  @Test
  void keepsTheWholeLogIfTheSlotPrecedesIt() {
    startVoters(1);
    waitUntilPurged(new LogPosition(3));
    var _ = changeSlot(createAcquisition(new SlotCursor(0, new LogPosition(3), Optional.empty())));
    SimulatedNode node = cluster.getNodes().getFirst();
    assertThat(registerBackupHandlers(node).getRetainedLog().archivePositions())
        .containsEntry(ARCHIVE_ID, 3L);
    assertLogIsKeptUntilTheSlotAdvances(getLogStart(node));
  }

  /** Version 0 stands for a damaged file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void importsTheArchivePositionsOfAnEarlierRelease(int version) {
    startVoters(3);
    SimulatedNode node = findFollower();
    getLog(node).sync();
    LogPosition position = getLog(node).getLastBounds().end().position();
    stopNode(node);
    if (version == 1) {
      new StateFile<>(node.getDisk(), POSITIONS_FILE, 1, Codec.derive(Version1.class))
          .write(new Version1(List.of(new Version1Archive(ARCHIVE_ID, LogPosition.MAX))));
    } else {
      new StateFile<>(node.getDisk(), POSITIONS_FILE, 2, Codec.derive(Version2.class))
          .write(
              new Version2(
                  List.of(new Version2Archive(ARCHIVE_ID, 0, position)),
                  List.of(new Version2Archive(new UUID(9, 9), 0, LogPosition.ZERO))));
    }
    if (version == 0) {
      node.getDisk().corruptByte(POSITIONS_FILE, 8, 1);
    }
    node.startProcess();
    waitUntil(() -> !node.getDisk().exists(POSITIONS_FILE));
    assertThat(cluster.findLeader().orElseThrow().getCore().getRetention().listSlots())
        .filteredOn(slot -> !slot.isForMember())
        .extracting(RetentionSlot::name)
        .containsExactly(version == 0 ? RetentionSlot.UNKNOWN_ARCHIVE_NAME : NAME);
    assertLogIsKeptUntilTheSlotAdvances(position);
  }

  @Test
  void aVoterHasASlotWhileItIsDownThatSurvivesAFailover() {
    startVoters(3);
    SimulatedNode voter = findFollower();
    String name = "voter-" + voter.getHeldNodeId();
    LogPosition position = getLog(voter).getLastBounds().end().position();
    assertThat(voter.getCore().getRetention().listSlots()).isEmpty();
    stopNode(voter);
    waitUntil(
        () ->
            cluster.listRunningNodes().stream().allMatch(node -> findSlot(node, name).isPresent()));
    RetentionSlot slot = findSlot(findFollower(), name).orElseThrow();
    assertThat(slot.cursor().position()).isBetween(new LogPosition(1), position);

    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    operator.transferLeadership();
    simulation.runFor(PURGE_DELAY);
    assertThat(findSlot(sequencer, name)).contains(slot);
    voter.startProcess();
    waitUntilAllServe();
    waitUntil(() -> sequencer.getCore().getRetention().listSlots().isEmpty());
  }

  @Test
  void aVoterThatIsDownForLongerThanTheRetentionReturnsWithoutACopy() {
    startVoters(3);
    cluster.setShardDiskBytes(16 << 20);
    var _ = acquireSlot();
    SimulatedNode voter = findFollower();
    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    LogPosition position = getCursor().position();
    String name = "voter-" + voter.getHeldNodeId();
    stopNode(voter);
    // The archive's slot stands in for a retention that outlasts the detection of the lag.
    waitUntil(() -> findSlot(sequencer, name).isPresent());
    var _ = changeSlot(new SlotChange.Drop(NAME, OWNER_EPOCH));
    simulation.runFor(PURGE_DELAY);
    assertThat(getLog(sequencer).estimateBytesAfter(LogPosition.ZERO)).isGreaterThan(64 << 10);
    assertThat(getLogStart(sequencer)).isLessThanOrEqualTo(position);

    voter.startProcess();
    waitUntilAllServe();
    assertThat(voter.getStatus().orElseThrow().snapshotBytesReceived()).isZero();
    waitUntilPurged(position);
  }

  @Test
  void joinersShareTheViewsThatAdvanceTheirSlots() {
    startVoters(3);
    simulation.runFor(PURGE_DELAY);
    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    cluster.addNodes(20, 0);
    waitUntil(() -> sequencer.getCore().getRetention().listSlots().size() == 20);
    List<RetentionSlot> firstSlots = sequencer.getCore().getRetention().listSlots();
    var changeCount = new AtomicInteger();
    var lastCursors = new AtomicReference<>(firstSlots);
    var _ =
        getLog(sequencer)
            .addListener(
                batch ->
                    batch
                        .findLastMembership()
                        .ifPresent(
                            view -> {
                              if (!lastCursors.getAndSet(view.slots()).containsAll(view.slots())) {
                                changeCount.incrementAndGet();
                              }
                            }));
    simulation.runFor(Duration.ofSeconds(11));
    assertThat(changeCount.get()).isBetween(1, 2);
    waitUntilAllServe();
    waitUntil(() -> sequencer.getCore().getRetention().listSlots().isEmpty());
  }

  private void requestDropWithoutMajority(SimulatedNode node) {
    CompletableFuture<?> drop =
        node.getNetwork()
            .call(
                node.getAddress(),
                BackupProtocol.CHANGE_SLOTS,
                new BackupProtocol.SlotChanges(
                    getLog(node).getLastBounds().end().clusterId(),
                    List.of(new SlotChange.Drop(NAME, OWNER_EPOCH))),
                TIMEOUT);
    waitUntil(drop::isDone);
    assertThat(drop.exceptionNow()).hasMessageContaining("needs a majority");
  }

  private void assertLogIsKeptUntilTheSlotAdvances(LogPosition position) {
    simulation.runFor(PURGE_DELAY);
    assertThat(cluster.getNodes())
        .allSatisfy(node -> assertThat(getLogStart(node)).isLessThanOrEqualTo(position));
    var _ = acquireSlot();
    // Two rounds of maintenance suffice, so only the slot had kept the log.
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getNodes())
        .allSatisfy(node -> assertThat(getLogStart(node)).isGreaterThan(position));
  }

  private LogPosition acquireSlot() {
    SlotCursor cursor = getCursor();
    var _ = changeSlot(createAcquisition(cursor));
    return cursor.position();
  }

  private static SlotChange createAcquisition(SlotCursor cursor) {
    return new SlotChange.Acquire(
        new RetentionSlot(NAME, RetentionSlot.Kind.ARCHIVE, OWNER_EPOCH, cursor), List.of());
  }

  private Membership changeSlot(SlotChange change) {
    return simulation.await(
        cluster
            .listRunningNodes()
            .getFirst()
            .runCommand(core -> core.getSequencerClient().changeSlots(List.of(change))));
  }

  private void reportProgress(SimulatedNode node, SlotCursor cursor) {
    var _ =
        simulation.await(
            node.getNetwork()
                .call(
                    node.getAddress(),
                    BackupProtocol.REPORT_ARCHIVE,
                    new BackupProtocol.ArchiveProgress(
                        getLog(node).getLastBounds().end().clusterId(),
                        ARCHIVE_ID,
                        OWNER_EPOCH,
                        cursor),
                    TIMEOUT));
  }

  private static void startFeedSlots(SimulatedNode node) {
    NodeCore core = node.getCore();
    var _ =
        new ClusterSlots(
            new FeedContext(
                node.getProcess(),
                node.getNetwork(),
                core.getChangeLog(),
                core.getStore(),
                core.getMembershipView(),
                core.getSequencerClient(),
                core.getOrigin(),
                () -> core.getLifecycle().getStatus().nodeId()),
            1 << 20);
  }

  private static ArchiveMonitor registerBackupHandlers(SimulatedNode node) {
    return BackupSource.registerHandlers(node.getProcess(), node.getNetwork(), node.getCore());
  }

  private void startVoters(int voterCount) {
    cluster.addNodes(1, 4);
    waitUntilAllServe();
    cluster.addNodes(voterCount - 1, 2);
    waitUntilAllServe();
    waitUntil(
        () ->
            voterCount == 1
                || cluster.getRaftChecker().getCommittedVoterNodeIds().size() == voterCount);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private SimulatedNode findFollower() {
    SimulatedNode sequencer = cluster.findLeader().orElseThrow();
    return cluster.listRunningNodes().reversed().stream()
        .filter(node -> !node.equals(sequencer))
        .findFirst()
        .orElseThrow();
  }

  private static Optional<RetentionSlot> findSlot(SimulatedNode node, String name) {
    return RetentionSlot.findSlot(node.getCore().getRetention().listSlots(), name);
  }

  private SlotCursor getCursor() {
    return SlotCursor.of(getLog(cluster.findLeader().orElseThrow()).getCommitPoint());
  }

  private static SegmentedChangeLog getLog(SimulatedNode node) {
    return node.getCore().getChangeLog();
  }

  private static LogPosition getLogStart(SimulatedNode node) {
    return getLog(node).getLastBounds().start().position();
  }

  private static void stopNode(SimulatedNode node) {
    node.markFaulted();
    node.killProcess();
  }

  private void waitUntilPurged(LogPosition position) {
    waitUntil(
        () -> cluster.getNodes().stream().allMatch(node -> getLogStart(node).isAfter(position)));
  }

  private void waitUntilAllServe() {
    operator.waitForAll(SimulatedNode::isServing, "serve");
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.pollUntil(condition, TIMEOUT)).isTrue();
  }
}
