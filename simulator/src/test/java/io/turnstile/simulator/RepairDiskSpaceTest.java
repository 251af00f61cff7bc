package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica repairs shards on a nearly full disk. Barriers stand for transactions. */
final class RepairDiskSpaceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Path SHARDS_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("shards");

  /** More than a node copies at once. */
  private static final int SHARD_COUNT = 12;

  private static final int SHARD_BYTES = 32 << 10;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              SHARD_COUNT,
              4096,
              1e6,
              new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 4 << 10, 1 << 20, 512 << 20),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();

  @BeforeEach
  void createStoppedReplica() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 0);
    cluster.addNonVoters(1, 0);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(Duration.ofMinutes(1));
    nodes.forEach(SimulatedNode::markFaulted);
    nodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : nodes) {
      for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
        // No view includes a key that starts with 0xFF. The sizes differ, so no file is reused.
        byte[] value = new byte[SHARD_BYTES + nodes.indexOf(node)];
        UnloggedRows.putRow(simulation, node, shardIndex, new byte[] {(byte) 0xFF}, value);
      }
    }
    getSource().startProcess();
    simulation.runUntil(getSource()::isServing, TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAllOldShardsIfTheAdmittedCopiesNoLongerFit(boolean areShardsDamaged) {
    startRepair(SHARD_COUNT, areShardsDamaged ? SHARD_COUNT : 0);

    setFreeBytesBesideReserve(SHARD_BYTES * 5 / 2);
    removeCopyRateLimit();

    simulation.runUntil(
        () -> {
          assertThat(getDisk().listDirectory(SHARDS_DIRECTORY, "shard-\\d+(\\.old)?"))
              .hasSizeGreaterThanOrEqualTo(SHARD_COUNT);
          return getReplica().isServing();
        },
        TIMEOUT);
    getReplica().checkContents();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, SHARD_COUNT})
  void releasesTheLogThatQueuedShardsPin(int damagedShardCount) {
    startRepair(SHARD_COUNT, damagedShardCount);
    while (getReplica().getCore().getChangeLog().estimateBytesAfter(LogPosition.ZERO)
        < 4 * SHARD_BYTES) {
      simulation.await(
          getSource().runCommand(core -> core.getSequencerClient().appendBarrier(1, false)));
    }

    setFreeBytesBesideReserve(-SHARD_BYTES);
    removeCopyRateLimit();
    if (damagedShardCount > 0) {
      assertThat(discardAfterWaitForSpace())
          .isNotEmpty()
          .allMatch(index -> index < damagedShardCount);
    }

    simulation.runUntil(
        () -> {
          assertThat(getDisk().listDirectory(SHARDS_DIRECTORY, "shard-\\d+(\\.old)?"))
              .hasSizeGreaterThanOrEqualTo(SHARD_COUNT - damagedShardCount);
          return getReplica().isServing();
        },
        TIMEOUT);
    getReplica().checkContents();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsAShardWhoseMeasurementHadErrors(boolean shouldFailLookups) {
    // The scrub writes the shard's inventory.
    getReplica().startProcess();
    simulation.runUntil(() -> getDisk().exists(getShardDirectory(0).resolve("INVENTORY")), TIMEOUT);
    getReplica().killProcess();
    corruptTableFiles(0);
    setFreeBytesBesideReserve(SHARD_BYTES / 2);
    startReplicaWithErrors(
        1,
        shouldFailLookups
            ? Set.of(SimulatedDisk.Operation.READ, SimulatedDisk.Operation.LOOKUP)
            : Set.of(SimulatedDisk.Operation.READ),
        "");
    removeCopyRateLimit();
    assertThat(discardAfterWaitForSpace()).containsExactly(0);

    assertThat(simulation.pollUntil(getReplica()::isServing, TIMEOUT))
        .as(getReplica()::describeState)
        .isTrue();
    getReplica().checkContents();
  }

  @Test
  void discardsADamagedShardOnADiskWithoutAnyFreeBytes() {
    corruptTableFiles(0);
    // The copy begins once the registration has been written.
    getReplica().startProcess();
    simulation.runUntil(
        () ->
            getReplica()
                .getStatus()
                .filter(status -> status.phase() == JoinStatus.Phase.COPYING)
                .isPresent(),
        TIMEOUT);
    getDisk().setFull(true);

    assertThat(discardAfterWaitForSpace()).containsExactly(0);

    getDisk().setFull(false);
    simulation.runUntil(getReplica()::isServing, TIMEOUT);
    getReplica().checkContents();
  }

  @Test
  void reopensAnIntactShardWhileTheAdmittedCopyOfADamagedShardHasNoSource() {
    setFreeBytesBesideReserve(SHARD_BYTES * 3 / 2);
    startRepair(2, 1);
    assertThat(getDisk().listDirectory(SimulatedNode.DATA_DIRECTORY.resolve("incoming"), "0-.*"))
        .hasSize(1);

    getSource().killProcess();
    removeCopyRateLimit();

    assertThat(
            simulation.pollUntil(
                () -> getReplica().getCore().getStore().findShardCursor(1).isPresent(), TIMEOUT))
        .isTrue();
    assertThat(getReplica().getCore().getStore().findShardCursor(0)).isEmpty();
  }

  @Test
  void keepsAShardWhoseReadErrorsEndAfterAFailedReopening() {
    setFreeBytesBesideReserve(SHARD_BYTES / 2);
    startRepair(1, 0);
    getDisk()
        .injectErrors(
            (operation, path) ->
                operation == SimulatedDisk.Operation.READ
                    && path.startsWith(getShardDirectory(0))
                    && path.toString().endsWith(".table"));
    simulation.runFor(Duration.ofSeconds(12));
    getDisk().clearErrors();
    assertThat(getDisk().exists(getShardDirectory(0))).isTrue();

    simulation.runUntil(
        () -> {
          assertThat(getDisk().exists(getShardDirectory(0))).isTrue();
          return getReplica().isServing();
        },
        Duration.ofMinutes(1));
    getReplica().checkContents();
  }

  @Test
  void reopensAShardThatIsQueuedBehindEightThatDoNotOpen() {
    startRepair(SHARD_COUNT, SHARD_COUNT - 1);

    getSource().killProcess();

    simulation.runUntil(
        () -> getReplica().getCore().getStore().findShardCursor(SHARD_COUNT - 1).isPresent(),
        TIMEOUT);
    assertThat(getReplica().getCore().getStore().findShardCursor(0)).isEmpty();
  }

  /**
   * Checks that the replica waits with all its shards, and returns those that the command deletes.
   */
  private List<Integer> discardAfterWaitForSpace() {
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(getReplica().getStatus().orElseThrow().copyLimit()).isEqualTo(CopyLimit.DISK_SPACE);
    assertThat(getDisk().listDirectory(SHARDS_DIRECTORY, "shard-\\d+")).hasSize(SHARD_COUNT);
    return simulation.await(getReplica().runCommand(core -> core.getLifecycle().discardOldData()));
  }

  /** The lost shards from {@code damagedShardCount} on have only had transient read errors. */
  private void startRepair(int lostShardCount, int damagedShardCount) {
    for (int shardIndex = 0; shardIndex < damagedShardCount; shardIndex++) {
      corruptTableFiles(shardIndex);
    }
    startReplicaWithErrors(lostShardCount, Set.of(SimulatedDisk.Operation.READ), ".table");
  }

  /** The errors end once the copies have started, which need {@link #removeCopyRateLimit}. */
  private void startReplicaWithErrors(
      int lostShardCount, Set<SimulatedDisk.Operation> operations, String pathSuffix) {
    List<Path> directories =
        IntStream.range(0, lostShardCount)
            .mapToObj(RepairDiskSpaceTest::getShardDirectory)
            .toList();
    getDisk()
        .injectErrors(
            (operation, path) ->
                operations.contains(operation)
                    && directories.stream().anyMatch(path::startsWith)
                    && path.toString().endsWith(pathSuffix));
    getReplica().startProcess();
    simulation.runUntil(
        () ->
            getReplica()
                .getStatus()
                .filter(status -> status.phase() == JoinStatus.Phase.COPYING)
                .isPresent(),
        TIMEOUT);
    getReplica().getCore().getLifecycle().setMaxCopyRate(OptionalLong.of(1));
    simulation.runFor(Duration.ofSeconds(2));
    getDisk().clearErrors();
    assertThat(getReplica().getStatus().orElseThrow().installedShardCount())
        .isEqualTo(SHARD_COUNT - lostShardCount);
  }

  private void removeCopyRateLimit() {
    getReplica().getCore().getLifecycle().setMaxCopyRate(OptionalLong.empty());
  }

  private void setFreeBytesBesideReserve(long freeBytes) {
    long reservedBytes = CopyContext.computeReservedBytes(0);
    getDisk().setCapacityBytes(reservedBytes);
    long usedBytes = reservedBytes - getDisk().getFreeBytes(SHARDS_DIRECTORY);
    getDisk().setCapacityBytes(usedBytes + reservedBytes + freeBytes);
  }

  private void corruptTableFiles(int shardIndex) {
    getDisk().listNonEmptyFiles(getShardDirectory(shardIndex)).stream()
        .filter(path -> path.toString().endsWith(".table"))
        .forEach(path -> getDisk().corruptByte(path, 1, 1));
  }

  private static Path getShardDirectory(int shardIndex) {
    return SHARDS_DIRECTORY.resolve("shard-" + shardIndex);
  }

  private SimulatedNode getSource() {
    return nodes.getFirst();
  }

  private SimulatedNode getReplica() {
    return nodes.getLast();
  }

  private SimulatedDisk getDisk() {
    return getReplica().getDisk();
  }
}
