package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.log.RetentionSlot;
import io.turnstile.log.SlotCursor;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.sequencer.SlotChange;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replicas that return with old files. {@link NodeChecker} compares a node's contents with the
 * model whenever it starts to serve.
 */
final class RejoinSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int VOTER_COUNT = 5;
  private static final double MAX_UPLOADED_COPIES = 1.5;
  private static final int SHARD_COUNT = 6;
  private static final String ARCHIVE_SLOT_NAME = RetentionSlot.getArchiveSlotName(new UUID(1, 1));

  private Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster = createCluster(simulation);
  private Operator operator = new Operator(cluster);

  private static SimulatedCluster createCluster(Simulation simulation) {
    return new SimulatedCluster(
        simulation,
        new Scenario(
            Scenario.Focus.JOINERS,
            SHARD_COUNT,
            64,
            20e3,
            new ChangeLogConfiguration(32 << 10, Duration.ofDays(1), 4 << 10, 1 << 20, 1),
            ConsensusTuning.DEFAULT,
            new SequencerConfiguration(1024),
            TransactionLimits.DEFAULT));
  }

  @Test
  void replicasThatReturnTogetherShareTheirSnapshots() {
    List<SimulatedNode> voters = startVoters();
    List<SimulatedNode> replicas = addReplicas(12);
    stopUntilPurged(replicas);
    assertThat(measureUploadedCopies(voters, replicas))
        .isPositive()
        .isLessThanOrEqualTo(MAX_UPLOADED_COPIES);
  }

  @Test
  void replicasWithEqualOldFilesShareTheirSnapshots() {
    List<SimulatedNode> voters = startVoters();
    List<SimulatedNode> replicas = addReplicas(12);
    // Only joiners with the same old files choose the same sources, and any flush can compact them.
    isolateAndFlush(replicas.getFirst());
    stopUntilPurged(replicas);
    cluster.getLinks().unblockAll();
    for (SimulatedNode replica : replicas.subList(1, replicas.size())) {
      copyDirectory(replicas.getFirst(), replica, "shards");
      copyDirectory(replicas.getFirst(), replica, "log");
    }
    assertThat(measureUploadedCopies(voters, replicas))
        .isPositive()
        .isLessThanOrEqualTo(MAX_UPLOADED_COPIES);
  }

  /** Replicas that have the files of different voters choose different sources. */
  @Test
  void replicasWithDifferentOldFilesShareTheirSnapshots() {
    List<SimulatedNode> voters = startVoters();
    List<SimulatedNode> replicas = addReplicas(12);
    stopUntilPurged(replicas);
    for (int index = 0; index < replicas.size(); index++) {
      copyDirectory(voters.get(index % voters.size()), replicas.get(index), "shards");
    }
    double copies = measureUploadedCopies(voters, replicas);
    KnownIssue.expectFailure(() -> assertThat(copies).isLessThanOrEqualTo(MAX_UPLOADED_COPIES));
  }

  /** Starts {@code replicas}, and divides what {@code voters} upload by what a replica receives. */
  private double measureUploadedCopies(List<SimulatedNode> voters, List<SimulatedNode> replicas) {
    long sentBytesBefore = sumStatus(voters, JoinStatus::snapshotBytesSent);

    for (SimulatedNode replica : replicas) {
      replica.startProcess();
      simulation.runFor(Duration.ofMillis(20));
    }
    waitUntilAllServe();

    long differenceBytes = sumStatus(replicas, JoinStatus::snapshotBytesReceived) / replicas.size();
    return (double) (sumStatus(voters, JoinStatus::snapshotBytesSent) - sentBytesBefore)
        / differenceBytes;
  }

  @Test
  void replicaReplaysAShortBacklogAndCopiesInsteadOfALongOne() {
    var _ = startVoters();
    SimulatedNode replica = addReplicas(1).getFirst();
    replica.getCore().getChangeLog().sync();
    stopNode(replica);
    replica.startProcess();
    waitUntilAllServe();
    assertThat(getStatus(replica).copyRestartCount()).isZero();

    stopNode(replica);
    LogPosition position = cluster.getModel().getCommittedPosition();
    ChangeLog sourceLog = cluster.getNodes().getFirst().getCore().getChangeLog();
    var _ = sourceLog.createPin(LogPosition.ZERO);
    waitUntil(() -> sourceLog.estimateBytesAfter(position) > 100_000);
    replica.startProcess();
    waitUntilAllServe();
    assertThat(getStatus(replica).lastRestartReason()).contains("copying is faster than replay");
    assertThat(getStatus(replica).reusedBytes()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaReplaysALongBacklogIfAnArchiveHasNotReadItsLog(boolean isArchiveReleased) {
    SimulatedNode source = startVoters().getFirst();
    SimulatedNode replica = addReplicas(1).getFirst();
    LogPosition archivePosition = replica.getCore().getChangeLog().getLastBounds().end().position();
    commitArchivePosition(source, archivePosition);
    simulation.runFor(Duration.ofSeconds(2));
    replica.getCore().getChangeLog().sync();
    stopNode(replica);
    LogPosition position = cluster.getModel().getCommittedPosition();
    ChangeLog sourceLog = source.getCore().getChangeLog();
    var _ = sourceLog.createPin(LogPosition.ZERO);
    waitUntil(() -> sourceLog.estimateBytesAfter(position) > 100_000);
    if (isArchiveReleased) {
      changeSlot(source, new SlotChange.Drop(ARCHIVE_SLOT_NAME, RetentionSlot.NO_OWNER));
    }

    replica.startProcess();
    waitUntilAllServe();

    if (isArchiveReleased) {
      assertThat(getStatus(replica).lastRestartReason()).contains("copying is faster than replay");
    } else {
      assertThat(replica.getCore().getChangeLog().getLastBounds().start().position())
          .as(getStatus(replica).lastRestartReason())
          .isLessThanOrEqualTo(archivePosition);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaCopiesOnlyIfTheArchiveHasReadItsLogSinceItStopped(boolean hasArchiveAdvanced) {
    SimulatedNode source = startVoters().getFirst();
    SimulatedNode replica = addReplicas(1).getFirst();
    ChangeLog sourceLog = source.getCore().getChangeLog();
    var _ = sourceLog.createPin(LogPosition.ZERO);
    LogPosition archivePosition = replica.getCore().getChangeLog().getLastBounds().end().position();
    commitArchivePosition(source, archivePosition);
    simulation.runFor(Duration.ofSeconds(2));
    replica.getCore().getChangeLog().sync();
    stopNode(replica);
    LogPosition position = cluster.getModel().getCommittedPosition();
    waitUntil(() -> sourceLog.estimateBytesAfter(position) > 100_000);
    if (hasArchiveAdvanced) {
      commitArchivePosition(source, sourceLog.getLastBounds().end().position());
    }

    replica.startProcess();
    waitUntilAllServe();

    if (hasArchiveAdvanced) {
      assertThat(getStatus(replica).lastRestartReason()).contains("copying is faster than replay");
    } else {
      assertThat(replica.getCore().getChangeLog().getLastBounds().start().position())
          .isLessThanOrEqualTo(archivePosition);
    }
  }

  @Test
  void replicaReplaysALongBacklogIfAFeedHasNotReadItsLog() {
    SimulatedNode source = startVoters().getFirst();
    SimulatedNode replica = addReplicas(1).getFirst();
    LogPosition feedPosition = replica.getCore().getChangeLog().getLastBounds().end().position();
    var slot =
        new RetentionSlot(
            "feed-orders",
            RetentionSlot.Kind.FEED,
            RetentionSlot.NO_OWNER,
            new SlotCursor(0, feedPosition, Optional.empty()));
    changeSlot(source, new SlotChange.Acquire(slot, List.of()));
    simulation.runFor(Duration.ofSeconds(2));
    replica.getCore().getChangeLog().sync();
    stopNode(replica);
    LogPosition position = cluster.getModel().getCommittedPosition();
    ChangeLog sourceLog = source.getCore().getChangeLog();
    var _ = sourceLog.createPin(LogPosition.ZERO);
    waitUntil(() -> sourceLog.estimateBytesAfter(position) > 100_000);

    replica.startProcess();
    waitUntilAllServe();

    assertThat(replica.getCore().getChangeLog().getLastBounds().start().position())
        .as(getStatus(replica).lastRestartReason())
        .isLessThanOrEqualTo(feedPosition);
  }

  private void commitArchivePosition(SimulatedNode caller, LogPosition position) {
    var slot =
        new RetentionSlot(
            ARCHIVE_SLOT_NAME,
            RetentionSlot.Kind.ARCHIVE,
            RetentionSlot.NO_OWNER,
            new SlotCursor(0, position, Optional.empty()));
    changeSlot(caller, new SlotChange.Acquire(slot, List.of()));
  }

  private void changeSlot(SimulatedNode caller, SlotChange change) {
    var _ =
        simulation.await(
            caller.runCommand(core -> core.getSequencerClient().changeSlots(List.of(change))));
  }

  @Test
  void connectionResetDuringTheCheckOfALeaseRestartsNoCopy() {
    List<SimulatedNode> voters = startVoters();
    cluster.addNodes(1, 0);
    SimulatedNode joiner = cluster.getNodes().getLast();
    waitUntil(
        () -> joiner.getStatus().filter(status -> status.snapshotBytesReceived() > 0).isPresent());
    cluster.getLinks().isolateHost(joiner.getHost());
    voters.forEach(
        voter -> {
          var _ = voter.getCore().getChangeLog().createPin(LogPosition.ZERO);
        });
    simulation.runFor(Duration.ofSeconds(8));

    var checkCount = new AtomicInteger();
    for (SimulatedNode voter : voters) {
      voter
          .getNetwork()
          .register(
              SnapshotProtocol.RENEW_LEASE,
              Runnable::run,
              _ -> {
                if (checkCount.getAndIncrement() == 0) {
                  joiner.getNetwork().resetConnections();
                }
                return CompletableFuture.completedFuture(true);
              });
    }
    cluster.getLinks().unblockAll();
    waitUntilAllServe();

    assertThat(checkCount).hasPositiveValue();
    assertThat(getStatus(joiner).copyRestartCount())
        .as(getStatus(joiner).lastRestartReason())
        .isZero();
  }

  @Test
  void nodeThatIsNotReadyIsASourceOnlyIfNoOtherIs() {
    List<SimulatedNode> voters = startVoters();
    List<SimulatedNode> unreadyNodes = voters.subList(2, VOTER_COUNT);
    unreadyNodes.forEach(node -> node.getCore().setReadinessCheck(() -> false));
    long sentBytesBefore = sumStatus(unreadyNodes, JoinStatus::snapshotBytesSent);

    var _ = addReplicas(1);

    assertThat(sumStatus(unreadyNodes, JoinStatus::snapshotBytesSent)).isEqualTo(sentBytesBefore);
    cluster.getNodes().forEach(node -> node.getCore().setReadinessCheck(() -> false));
    cluster.addNodes(1, 0);
    waitUntilAllServe();
  }

  @ParameterizedTest
  @EnumSource
  void powerLossDuringARejoinLeavesNoWrongContents(Phase phase) {
    var _ = startVoters();
    SimulatedNode replica = addReplicas(1).getFirst();

    for (int diskChangeCount : List.of(0, 5, 40)) {
      stopUntilPurged(List.of(replica));
      replica.startProcess();
      simulation.runUntil(
          () ->
              getStatus(replica).phase() == phase
                  && (phase == Phase.REGISTERING || getStatus(replica).copyRestartCount() > 0),
          TIMEOUT);
      SimulatedProcess process = replica.getProcess();
      if (diskChangeCount == 0) {
        replica.restartAfterExit(process, /* losesPower= */ true);
      } else {
        process.crashAfterDiskChanges(
            diskChangeCount, () -> replica.restartAfterExit(process, /* losesPower= */ true));
      }
      waitUntil(() -> !process.isAlive());
      waitUntilAllServe();
    }

    replica.killProcess();
    assertThat(simulation.getCounts().get("reusedBytes")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryThatIsAheadOfARecoveredLogLosesTheDiscardedCommits(boolean hasLongBacklog) {
    List<SimulatedNode> voters = startVoters();
    List<SimulatedNode> replicas = addReplicas(2);
    SimulatedNode survivor = replicas.getFirst();
    SimulatedNode ahead = replicas.getLast();
    cluster.markEstablishedNodeFaulted();
    stopNode(survivor);
    // Longer than the flush interval, so that the later commits are in table files.
    simulation.runFor(Duration.ofSeconds(45));
    LogPosition aheadPosition = ahead.getCore().getStore().getAppliedPosition();
    stopNode(ahead);
    cluster.getNodes().remove(ahead);
    for (SimulatedNode voter : voters) {
      stopNode(voter);
      cluster.getNodes().remove(voter);
    }
    survivor.startProcess();
    cluster.addNodes(1, 2);
    operator.acceptLoss();
    operator.restoreWrites();
    assertThat(cluster.getModel().hasDiscardedCommits()).isTrue();
    assertThat(cluster.getModel().getCommittedPosition()).isLessThan(aheadPosition);

    if (hasLongBacklog) {
      ChangeLog log = survivor.getCore().getChangeLog();
      var _ = log.createPin(LogPosition.ZERO);
      cluster.addNodes(4, 4);
      waitUntil(() -> log.estimateBytesAfter(aheadPosition) > 30_000);
    }
    cluster.getNodes().add(ahead);
    ahead.startProcess();
    waitUntilAllServe();

    assertThat(getStatus(ahead).copyRestartCount()).isPositive();
    assertThat(getStatus(ahead).lastRestartReason())
        .as("only a detected divergence checks that the commits may be discarded")
        .doesNotContain("faster than replay");
  }

  @ParameterizedTest
  @ValueSource(strings = {".table", "INVENTORY"})
  void unreadableOldFileIsFetchedInstead(String nameSuffix) {
    int errorCount = 0;
    // An old table file is read only if the source's random compactions have left one of its size.
    for (int seed = 1; seed <= 10 && errorCount == 0; seed++) {
      simulation = new Simulation(seed);
      cluster = createCluster(simulation);
      operator = new Operator(cluster);
      errorCount = rejoinWithUnreadableFiles(nameSuffix);
    }
    assertThat(errorCount).isPositive();
  }

  /** Returns the number of reads that have failed. */
  private int rejoinWithUnreadableFiles(String nameSuffix) {
    var _ = startVoters();
    SimulatedNode replica = addReplicas(1).getFirst();
    stopUntilPurged(List.of(replica));
    // Table files with another modification time must be read before they are reused.
    SimulatedDisk disk = replica.getDisk();
    for (Path path : disk.listNonEmptyFiles(SimulatedNode.DATA_DIRECTORY.resolve("shards"))) {
      disk.writeAtomically(path, disk.readAllBytes(path));
    }
    // The files of an open shard would also be read by the shard itself.
    for (Path shard :
        disk.listDirectory(SimulatedNode.DATA_DIRECTORY.resolve("shards"), "shard-\\d+")) {
      Path spareRoot = Path.of(shard.toString().replace("/shard-", "/spare-"));
      disk.createDirectories(spareRoot);
      disk.rename(shard, spareRoot.resolve("discarded"));
    }
    var errorCount = new AtomicInteger();
    disk.injectErrors(
        (operation, path) -> {
          if (operation == SimulatedDisk.Operation.READ
              && path.toString().contains("/spare-")
              && path.toString().endsWith(nameSuffix)) {
            errorCount.incrementAndGet();
            throw new UncheckedIOException(new IOException("an error of no known class"));
          }
          return false;
        });

    replica.startProcess();

    waitUntilAllServe();
    return errorCount.get();
  }

  private List<SimulatedNode> startVoters() {
    cluster.addNodes(1, 2);
    waitUntilAllServe();
    cluster.addNodes(VOTER_COUNT - 1, 2);
    waitUntil(() -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == VOTER_COUNT);
    simulation.runFor(Duration.ofSeconds(5));
    return List.copyOf(cluster.getNodes());
  }

  private List<SimulatedNode> addReplicas(int replicaCount) {
    cluster.addNodes(replicaCount, 0);
    waitUntilAllServe();
    return List.copyOf(cluster.getNodes().subList(VOTER_COUNT, VOTER_COUNT + replicaCount));
  }

  private void stopUntilPurged(List<SimulatedNode> replicas) {
    replicas.forEach(RejoinSimulationTest::stopNode);
    LogPosition position = cluster.getModel().getCommittedPosition();
    waitUntil(
        () ->
            cluster.listRunningNodes().stream()
                .map(node -> node.getCore().getChangeLog().getBounds().orElseThrow().start())
                .allMatch(start -> start.position().isAfter(position)));
  }

  private void waitUntilAllServe() {
    operator.waitForAll(SimulatedNode::isServing, "serve");
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.pollUntil(condition, TIMEOUT)).isTrue();
  }

  /** Leaves {@code node} without log that its next start would apply. */
  private void isolateAndFlush(SimulatedNode node) {
    node.markFaulted();
    cluster.getLinks().isolateHost(node.getHost());
    simulation.runFor(Duration.ofSeconds(1));
    node.getCore().getChangeLog().sync();
    for (int shardIndex : IntStream.range(0, SHARD_COUNT).toArray()) {
      Path directory = Path.of("/checkpoint-" + shardIndex);
      simulation.await(
          node.runCommand(
              core -> core.getStore().createCheckpoint(shardIndex, LogPosition.ZERO, directory)));
    }
  }

  private static void copyDirectory(SimulatedNode source, SimulatedNode target, String name) {
    Path directory = SimulatedNode.DATA_DIRECTORY.resolve(name);
    SimulatedDisk disk = target.getDisk();
    disk.deleteRecursively(directory);
    for (Path path : source.getDisk().listNonEmptyFiles(directory)) {
      disk.createDirectories(path.getParent());
      disk.writeAtomically(path, source.getDisk().readAllBytes(path));
    }
  }

  private static void stopNode(SimulatedNode node) {
    node.markFaulted();
    node.killProcess();
  }

  private static JoinStatus getStatus(SimulatedNode node) {
    return node.getStatus().orElseThrow();
  }

  private static long sumStatus(List<SimulatedNode> nodes, ToLongFunction<JoinStatus> getValue) {
    return nodes.stream().map(RejoinSimulationTest::getStatus).mapToLong(getValue).sum();
  }
}
