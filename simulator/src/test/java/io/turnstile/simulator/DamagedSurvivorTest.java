package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.consensus.recovery.RecoveryPlan;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.storage.ShardException;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery from survivors with damaged files. Barriers stand for transactions. */
final class DamagedSurvivorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(2);
  private static final int SHARD_COUNT = 3;
  private static final int MAX_DISK_CHANGE_COUNT = 120;
  private static final int LARGE_ROW_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              SHARD_COUNT,
              4096,
              1e6,
              new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 1 << 20, 1 << 20, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();

  @Test
  void refusesALogThatTheShardsCannotReplay() {
    SimulatedNode survivor = startNodes(1).getFirst();
    long offset = commitBarriers(survivor);
    stopNodes();
    corruptLog(survivor, offset);
    survivor.startProcess();

    assertRefused(survivor, "damage that no reachable node repairs", "restore a backup");
  }

  @Test
  void refusesALogThatEndsBeforeTheShards() {
    SimulatedNode survivor = startNodes(1).getFirst();
    long offset = commitBarriers(survivor);
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      flushShard(survivor, shardIndex);
    }
    stopNodes();
    corruptLog(survivor, offset);
    survivor.getDisk().corruptByte(SimulatedNode.DATA_DIRECTORY.resolve("log/manifest"), 9, 1);
    survivor.startProcess();

    assertRefused(survivor, "the shard is at the later position", "restore a backup");
  }

  @Test
  void refusesAShardThatDoesNotOpen() {
    SimulatedNode survivor = startNodes(1).getFirst();
    stopNodes();
    corruptShard(survivor, 1);
    survivor.startProcess();

    assertRefused(survivor, "shardIndexes=[1]", "restore a backup");
  }

  @Test
  void refusesAShardWithADamagedTableFile() {
    SimulatedNode survivor = startNodes(1, /* clientCount= */ 1).getFirst();
    nodes.forEach(SimulatedNode::stopClients);
    nodes.getFirst().killProcess();
    simulation.runFor(TIMEOUT.multipliedBy(3));
    corruptTableFiles(survivor, 1);

    assertRefused(survivor, "shardIndexes=[1]", "--skip-table-check");

    RecoveryPlan plan =
        simulation.await(
            survivor.runCommand(
                core -> core.getConsensus().planRecovery(/* shouldVerifyTables= */ false)));
    assertThat(plan.sourceNodeId()).isEqualTo(survivor.getLastNodeId());
  }

  /** The check makes the scrub report the file, and the view still lists the voter as serving. */
  @Test
  void skipsTheTableCheckAfterTheScrubHasReportedTheDamage() {
    SimulatedNode survivor = startNodes(1, /* clientCount= */ 1).getFirst();
    nodes.forEach(SimulatedNode::stopClients);
    nodes.getFirst().killProcess();
    simulation.runFor(TIMEOUT.multipliedBy(3));
    corruptTableFiles(survivor, 1);
    assertRefused(survivor, "--skip-table-check");

    simulation.runFor(TIMEOUT);

    RecoveryPlan plan =
        simulation.await(
            survivor.runCommand(
                core -> core.getConsensus().planRecovery(/* shouldVerifyTables= */ false)));
    assertThat(plan.sourceNodeId()).isEqualTo(survivor.getLastNodeId());
  }

  @Test
  void recoversAfterACheckpointHasReportedDamage() {
    SimulatedNode survivor = startIdleSurvivorWithTableFiles();
    List<Path> tableNames = listTableNames(survivor, 1);
    nodes.getFirst().killProcess();
    Path directory = Path.of("/damaged-checkpoint");
    survivor
        .getDisk()
        .injectErrors(
            (_, path) -> {
              if (path.equals(directory.resolve("empty"))) {
                throw new ShardException(ShardException.Kind.DAMAGED, "a file is unreadable");
              }
              return false;
            });
    var _ =
        survivor.runCommand(
            core -> core.getStore().createCheckpoint(1, LogPosition.ZERO, directory));
    simulation.runFor(TIMEOUT.multipliedBy(3));

    assertThat(listTableNames(survivor, 1)).containsAll(tableNames);
    recoverAndCheckContents(List.of(survivor));
  }

  @Test
  void recoversIfTheLogIsDamagedOnlyBeforeTheShards() {
    SimulatedNode survivor = startNodes(1).getFirst();
    long offset = commitBarriers(survivor);
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      flushShard(survivor, shardIndex);
    }
    stopNodes();
    corruptLog(survivor, offset);
    survivor.startProcess();

    recoverAndCheckContents(List.of(survivor));
  }

  /** Apply starts at a node's lowest cursor, so the damage also blocks the flushed shard. */
  @Test
  void refusesAShardThatWaitsForTheReplayOfAnother() {
    List<SimulatedNode> survivors = startNodes(2);
    long offset = commitBarriers(survivors.getFirst());
    flushShard(survivors.getFirst(), 0);
    flushShard(survivors.getLast(), 1);
    flushShard(survivors.getLast(), 2);
    stopNodes();
    for (SimulatedNode survivor : survivors) {
      // The logs start at different positions, so that only a range damages a common batch.
      for (long i = offset - 1000; i < offset; i++) {
        corruptLog(survivor, i);
      }
      survivor.startProcess();
    }

    assertRefused(survivors.getFirst(), "damage that no reachable node repairs");
  }

  @Test
  void namesAnIntactSurvivorWithAShorterLog() {
    List<SimulatedNode> survivors = startNodes(2);
    SimulatedNode damaged = survivors.getFirst();
    SimulatedNode intact = survivors.getLast();
    intact.killProcess();
    long offset = commitBarriers(damaged);
    stopNodes();
    corruptLog(damaged, offset);
    survivors.forEach(SimulatedNode::startProcess);

    assertRefused(
        damaged,
        "nodeId=%d can continue".formatted(intact.getLastNodeId()),
        "stop nodeIds=[%d]".formatted(damaged.getLastNodeId()));

    damaged.killProcess();
    recoverAndCheckContents(List.of(intact));
  }

  @Test
  void recoversIfTheSurvivorsRepairEachOthersLogs() {
    List<SimulatedNode> survivors = startNodes(2);
    long firstOffset = commitBarriers(survivors.getFirst());
    long lastOffset = commitBarriers(survivors.getLast());
    stopNodes();
    corruptLog(survivors.getFirst(), firstOffset);
    corruptLog(survivors.getLast(), lastOffset);
    survivors.forEach(SimulatedNode::startProcess);

    recoverAndCheckContents(survivors);
  }

  @Test
  void damagedMajorityRepairsItselfAfterAConfirmationWithoutARecovery() {
    List<SimulatedNode> survivors = startNodes(2);
    long firstOffset = commitBarriers(survivors.getFirst());
    long lastOffset = commitBarriers(survivors.getLast());
    nodes.forEach(SimulatedNode::killProcess);
    corruptLog(survivors.getFirst(), firstOffset);
    corruptLog(survivors.getLast(), lastOffset);
    corruptShard(survivors.getFirst(), 0);
    corruptShard(survivors.getLast(), 1);

    survivors.forEach(SimulatedNode::startProcess);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.await(survivors.getFirst().runCommand(core -> core.getConsensus().confirmDisks()));

    for (SimulatedNode node : survivors) {
      assertThat(simulation.pollUntil(node::isServing, TIMEOUT)).as(node::describeState).isTrue();
      node.checkContents();
    }
  }

  @Test
  void recoversIfASurvivorWithAShorterLogSuppliesAShard() {
    List<SimulatedNode> survivors = startNodes(2);
    survivors.getLast().killProcess();
    commitBarriers(survivors.getFirst());
    stopNodes();
    corruptShard(survivors.getFirst(), 0);
    corruptShard(survivors.getLast(), 1);
    survivors.forEach(SimulatedNode::startProcess);

    recoverAndCheckContents(survivors);
  }

  @Test
  void survivorWithShardsAfterTheKeptPositionServesInAnIdleCluster() {
    List<SimulatedNode> survivors = startNodes(2);
    SimulatedNode damaged = survivors.getFirst();
    SimulatedNode intact = survivors.getLast();
    long offset = commitBarriers(damaged);
    intact.killProcess();
    commitBarriers(damaged);
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      flushShard(damaged, shardIndex);
    }
    stopNodes();
    corruptLog(damaged, offset);
    damaged.getDisk().corruptByte(SimulatedNode.DATA_DIRECTORY.resolve("log/manifest"), 9, 1);
    survivors.forEach(SimulatedNode::startProcess);
    recoverAndCheckContents(List.of(intact));

    assertThat(simulation.pollUntil(damaged::isServing, TIMEOUT)).isTrue();
    damaged.checkContents();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intactShardSurvivesTheLossOfItsSourceDuringARepair(boolean shouldRestart) {
    SimulatedNode survivor = startIdleSurvivorWithTableFiles();
    List<Path> tableNames = listTableNames(survivor, 1);
    assertThat(tableNames).isNotEmpty();
    List<Path> oldDownloads = listDownloads(survivor);
    failShardWithTransientReadErrors(survivor, 1);
    simulation.runUntil(() -> !oldDownloads.containsAll(listDownloads(survivor)), TIMEOUT);
    nodes.getFirst().killProcess();
    simulation.runFor(TIMEOUT);
    assertThat(listTableNames(survivor, 1)).containsAll(tableNames);
    if (shouldRestart) {
      restartNode(survivor);
    }

    recoverAndCheckContents(List.of(survivor));
  }

  /** The counts span the download, the exchange of the directories and the digest check. */
  @ParameterizedTest
  @MethodSource("listDiskChangeCounts")
  void shardSurvivesAPowerLossAndTheLossOfItsSourceAtEachStepOfARepair(int diskChangeCount) {
    SimulatedNode survivor = startIdleSurvivorWithTableFiles();
    failShardWithTransientReadErrors(survivor, 1);
    var process = survivor.getProcess();
    process.crashAfterDiskChanges(
        diskChangeCount, () -> survivor.restartAfterExit(process, /* losesPower= */ true));
    simulation.runUntil(() -> !process.isAlive() || survivor.isServing(), TIMEOUT);
    if (diskChangeCount == 1) {
      assertThat(process.isAlive()).as("the first crash interrupts the repair").isFalse();
    } else if (diskChangeCount == MAX_DISK_CHANGE_COUNT) {
      assertThat(process.isAlive()).as("the repair ends before the last crash").isTrue();
    }
    // A crash after the repair would interrupt this test's recovery command.
    process.crashAfterDiskChanges(Long.MAX_VALUE, () -> {});
    nodes.getFirst().killProcess();
    simulation.runFor(TIMEOUT);

    recoverAndCheckContents(List.of(survivor));
  }

  static IntStream listDiskChangeCounts() {
    return IntStream.rangeClosed(1, MAX_DISK_CHANGE_COUNT);
  }

  @Test
  void installedReplacementSurvivesTheLossOfItsSourceBeforeTheDigestCheck() {
    SimulatedNode survivor = startIdleSurvivorWithTableFiles();
    failShardWithTransientReadErrors(survivor, 1);
    simulation.runUntil(() -> getStatus(survivor).phase() == JoinStatus.Phase.CATCHING_UP, TIMEOUT);
    nodes.getFirst().killProcess();
    simulation.runFor(TIMEOUT);

    recoverAndCheckContents(List.of(survivor));
  }

  @Test
  void repairsShardByShardIfTheDiskHoldsOnlyOneMore() {
    SimulatedNode survivor = startRepairOfLargeShards(SHARD_COUNT, LARGE_ROW_BYTES * 3 / 2);

    simulation.runUntil(
        () -> {
          assertThat(survivor.getDisk().listDirectory(getShardsDirectory(), "shard-\\d+(\\.old)?"))
              .hasSizeGreaterThanOrEqualTo(SHARD_COUNT);
          return survivor.isServing();
        },
        TIMEOUT);

    assertThat(getStatus(survivor).snapshotBytesReceived())
        .isGreaterThan((long) SHARD_COUNT * LARGE_ROW_BYTES);
    survivor.checkContents();
  }

  @Test
  void repairsAShardThatTheDiskCannotHoldTwiceOnlyAfterTheCommand() {
    SimulatedNode survivor = startRepairOfLargeShards(1, LARGE_ROW_BYTES / 2);
    simulation.runFor(TIMEOUT.multipliedBy(5));
    assertThat(getStatus(survivor).copyLimit()).isEqualTo(CopyLimit.DISK_SPACE);
    assertThat(getStatus(survivor).copyWaitReason()).contains("turnstile node discard-old-data");

    List<Integer> discardedIndexes =
        simulation.await(survivor.runCommand(core -> core.getLifecycle().discardOldData()));

    assertThat(discardedIndexes).containsExactly(0);
    simulation.runUntil(survivor::isServing, TIMEOUT);
    assertThat(getStatus(survivor).snapshotBytesReceived()).isGreaterThan(LARGE_ROW_BYTES);
    survivor.checkContents();
  }

  @Test
  void shardThatTheDiskCannotHoldTwiceSurvivesTheLossOfItsSource() {
    SimulatedNode survivor = startRepairOfLargeShards(1, LARGE_ROW_BYTES / 2);
    cluster.enableDeletionCheck();
    simulation.runFor(TIMEOUT);
    assertThat(getStatus(survivor).copyLimit()).isEqualTo(CopyLimit.DISK_SPACE);

    nodes.getFirst().killProcess();
    restartNode(survivor);

    recoverAndCheckContents(List.of(survivor));
  }

  @Test
  void votersWithDamageInTheSameShardServeAgain() {
    var _ = startNodes(2, /* clientCount= */ 1);
    simulation.runUntil(
        () -> cluster.getRaftChecker().getCommittedVoterNodeIds().size() == 3, TIMEOUT);
    nodes.forEach(SimulatedNode::stopClients);
    simulation.runFor(SETTLING_TIME);
    nodes.forEach(node -> flushShard(node, 1));
    for (SimulatedNode node : nodes) {
      assertThat(listTableNames(node, 1)).isNotEmpty();
      corruptTableFiles(node, 1);
    }
    // Two nodes detect their damage while the third still offers the shard.
    List<SimulatedNode> repairingNodes = nodes.subList(1, 3);
    for (SimulatedNode node : repairingNodes) {
      var _ =
          node.runCommand(
              core ->
                  core.getStore().readShardCursor(1, SHARD_COUNT, /* shouldVerifyTables= */ true));
    }
    simulation.runUntil(() -> repairingNodes.stream().noneMatch(SimulatedNode::isServing), TIMEOUT);
    simulation.runFor(TIMEOUT);

    boolean areAllServing =
        simulation.pollUntil(() -> nodes.stream().allMatch(SimulatedNode::isServing), TIMEOUT);

    assertThat(areAllServing).isTrue();
    // The scrub repeats its reports each minute, but the repairs back off.
    simulation.runFor(TIMEOUT.multipliedBy(8));
    int servingSeconds = 0;
    for (int i = 0; i < 360; i++) {
      simulation.runFor(Duration.ofSeconds(1));
      servingSeconds += nodes.stream().allMatch(SimulatedNode::isServing) ? 1 : 0;
    }
    assertThat(servingSeconds).isGreaterThan(320);
  }

  @Test
  void reopensAnIntactShardWithoutASequencer() {
    SimulatedNode survivor = startIdleSurvivorWithTableFiles();
    nodes.getFirst().killProcess();
    failShardWithTransientReadErrors(survivor, 1);
    simulation.runFor(TIMEOUT.multipliedBy(3));

    assertThat(survivor.isServing()).isFalse();
    recoverAndCheckContents(List.of(survivor));
  }

  /** Reports damage on a replica that has {@code freeBytes} beside its reserve. */
  private SimulatedNode startRepairOfLargeShards(int damagedShardCount, long freeBytes) {
    SimulatedNode survivor = startNodes(1).getFirst();
    stopNodes();
    for (SimulatedNode node : nodes) {
      for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
        // No view includes a key that starts with 0xFF. The sizes differ, so no file is reused.
        byte[] value = new byte[LARGE_ROW_BYTES + nodes.indexOf(node)];
        UnloggedRows.putRow(simulation, node, shardIndex, new byte[] {(byte) 0xFF}, value);
      }
      node.startProcess();
    }
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(TIMEOUT);
    SimulatedDisk disk = survivor.getDisk();
    disk.setCapacityBytes(
        CopyContext.computeReservedBytes(0) + (long) SHARD_COUNT * LARGE_ROW_BYTES + freeBytes);
    Path directory = Path.of("/failed-checkpoints");
    disk.injectErrors(
        (_, path) -> {
          if (path.startsWith(directory) && path.endsWith("empty")) {
            throw new ShardException(ShardException.Kind.DAMAGED, "a file is unreadable");
          }
          return false;
        });
    for (int shardIndex : IntStream.range(0, damagedShardCount).toArray()) {
      Path path = directory.resolve(String.valueOf(shardIndex));
      var _ =
          survivor.runCommand(
              core -> core.getStore().createCheckpoint(shardIndex, LogPosition.ZERO, path));
    }
    simulation.runUntil(
        () -> getStatus(survivor).installedShardCount() == SHARD_COUNT - damagedShardCount,
        TIMEOUT);
    return survivor;
  }

  private static JoinStatus getStatus(SimulatedNode node) {
    return node.getStatus().orElseThrow();
  }

  private static Path getShardsDirectory() {
    return SimulatedNode.DATA_DIRECTORY.resolve("shards");
  }

  private SimulatedNode startIdleSurvivorWithTableFiles() {
    SimulatedNode survivor = startNodes(1, /* clientCount= */ 1).getFirst();
    // Flushes on the survivor alone make its table files differ from the source's.
    for (int i = 0; i < 2; i++) {
      simulation.runFor(Duration.ofSeconds(5));
      flushShard(survivor, 1);
      survivor.getDisk().deleteRecursively(Path.of("/checkpoint-1"));
    }
    simulation.runFor(SETTLING_TIME);
    nodes.forEach(SimulatedNode::stopClients);
    simulation.runFor(SETTLING_TIME);
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      flushShard(survivor, shardIndex);
    }
    return survivor;
  }

  /**
   * Fails a checkpoint and the store's immediate reopening of the shard, then clears the errors.
   */
  private void failShardWithTransientReadErrors(SimulatedNode node, int shardIndex) {
    Path directory = Path.of("/failed-checkpoint");
    node.getDisk()
        .injectErrors(
            (operation, path) -> {
              if (path.equals(directory.resolve("empty"))) {
                throw new ShardException(ShardException.Kind.DEVICE_ERROR, "Input/output error");
              }
              return operation == SimulatedDisk.Operation.READ
                  && path.startsWith(
                      SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + shardIndex))
                  && path.toString().endsWith(".table");
            });
    var _ =
        node.runCommand(
            core -> core.getStore().createCheckpoint(shardIndex, LogPosition.ZERO, directory));
    simulation.runUntil(
        () -> node.getStatus().orElseThrow().phase() == JoinStatus.Phase.COPYING, TIMEOUT);
    node.getDisk().clearErrors();
    assertThat(simulation.getCounts()).containsKey("ioErrors.READ");
  }

  /** Includes the table files in the shard's spare directory. */
  private static List<Path> listTableNames(SimulatedNode node, int shardIndex) {
    Path directory = SimulatedNode.DATA_DIRECTORY.resolve("shards");
    return node.getDisk().listNonEmptyFiles(directory).stream()
        .filter(
            path ->
                path.startsWith(directory.resolve("shard-" + shardIndex))
                    || path.startsWith(directory.resolve("spare-" + shardIndex)))
        .filter(path -> path.toString().endsWith(".table"))
        .map(Path::getFileName)
        .toList();
  }

  private static List<Path> listDownloads(SimulatedNode node) {
    return node.getDisk().listDirectory(SimulatedNode.DATA_DIRECTORY.resolve("incoming"));
  }

  private void restartNode(SimulatedNode node) {
    node.killProcess();
    node.startProcess();
    simulation.runFor(TIMEOUT);
  }

  /** Returns the last {@code survivorCount} nodes. */
  private List<SimulatedNode> startNodes(int survivorCount) {
    return startNodes(survivorCount, /* clientCount= */ 0);
  }

  /** A single survivor does not vote. */
  private List<SimulatedNode> startNodes(int survivorCount, int clientCount) {
    cluster.markEstablishedNodeFaulted();
    if (survivorCount == 1) {
      cluster.addNodes(1, clientCount);
      cluster.addNonVoters(1, clientCount);
    } else {
      cluster.addNodes(1 + survivorCount, clientCount);
    }
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(SETTLING_TIME);
    nodes.forEach(SimulatedNode::markFaulted);
    return List.copyOf(nodes.subList(1, nodes.size()));
  }

  /** Returns an offset in the segment of {@code node} that is in the middle of the new batches. */
  private long commitBarriers(SimulatedNode node) {
    long startOffset = node.getCore().getChangeLog().estimateBytesAfter(LogPosition.ZERO);
    for (int i = 0; i < 100; i++) {
      simulation.await(node.runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }
    simulation.runFor(SETTLING_TIME);
    return (startOffset + node.getCore().getChangeLog().estimateBytesAfter(LogPosition.ZERO)) / 2;
  }

  private void flushShard(SimulatedNode node, int shardIndex) {
    Path directory = Path.of("/checkpoint-" + shardIndex);
    simulation.await(
        node.runCommand(
            core -> core.getStore().createCheckpoint(shardIndex, LogPosition.ZERO, directory)));
  }

  /** Also loses the voter marks, as a power loss does. */
  private void stopNodes() {
    nodes.forEach(SimulatedNode::killProcess);
    nodes.forEach(node -> node.getMachine().loseExactMarks());
  }

  private static void corruptLog(SimulatedNode node, long offset) {
    Path segment =
        node.getDisk().listNonEmptyFiles(SimulatedNode.DATA_DIRECTORY.resolve("log")).stream()
            .filter(path -> path.toString().endsWith(".log"))
            .findAny()
            .orElseThrow();
    node.getDisk().corruptByte(segment, offset, 1);
  }

  private static void corruptTableFiles(SimulatedNode node, int shardIndex) {
    node
        .getDisk()
        .listNonEmptyFiles(SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + shardIndex))
        .stream()
        .filter(path -> path.toString().endsWith(".table"))
        .forEach(path -> node.getDisk().corruptByte(path, 1, 1));
  }

  private static void corruptShard(SimulatedNode node, int shardIndex) {
    node.getDisk()
        .corruptByte(
            SimulatedNode.DATA_DIRECTORY.resolve("shards/shard-" + shardIndex + "/manifest"), 9, 1);
  }

  private void assertRefused(SimulatedNode node, String... expectedTexts) {
    simulation.runFor(TIMEOUT);
    Cursor end = node.getCore().getChangeLog().getState().last();
    long term = node.getCore().getConsensus().getStatus().term();
    assertThatThrownBy(() -> planRecovery(node)).hasMessageContainingAll(expectedTexts);
    assertThatThrownBy(() -> executeRecovery(node, end.position().value()))
        .hasMessageContainingAll(expectedTexts);
    assertThat(node.getCore().getChangeLog().getState().last()).isEqualTo(end);
    assertThat(node.getCore().getConsensus().getStatus().term()).isEqualTo(term);
  }

  private void recoverAndCheckContents(List<SimulatedNode> survivors) {
    simulation.runFor(SETTLING_TIME);
    long keptPosition = planRecovery(survivors.getFirst()).keptPosition();
    cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
    executeRecovery(survivors.getFirst(), keptPosition);
    for (SimulatedNode node : survivors) {
      assertThat(simulation.pollUntil(node::isServing, TIMEOUT)).as(node::describeState).isTrue();
      node.checkContents();
    }
  }

  private RecoveryPlan planRecovery(SimulatedNode node) {
    return simulation.await(node.runCommand(core -> core.getConsensus().planRecovery()));
  }

  private void executeRecovery(SimulatedNode node, long keptPosition) {
    simulation.await(node.runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));
  }
}
