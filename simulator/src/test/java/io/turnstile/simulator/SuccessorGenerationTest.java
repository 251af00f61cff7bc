package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica returns from behind the log retention of its only source. */
final class SuccessorGenerationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Path LOG_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("log");
  private static final Path SHARDS_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("shards");
  private static final int SHARD_COUNT = 3;
  private static final int SHARD_BYTES = 256 << 10;
  private static final int MAX_INSTALLATION_CHANGE_COUNT = 45;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              SHARD_COUNT,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));
  private final List<SimulatedNode> nodes = cluster.getNodes();
  private LogPosition oldPosition = LogPosition.ZERO;

  @BeforeEach
  void stopReplicaUntilItsLogIsPurged() {
    cluster.markEstablishedNodeFaulted();
    cluster.addNodes(1, 1);
    cluster.addNonVoters(1, 0);
    new Operator(cluster).waitForAll(SimulatedNode::isServing, "serve");
    simulation.runFor(Duration.ofSeconds(2));
    nodes.forEach(SimulatedNode::markFaulted);
    getReplica().getCore().getChangeLog().sync();
    oldPosition = getReplica().getCore().getChangeLog().getDurablePosition();
    getReplica().killProcess();
    ChangeLog sourceLog = getSource().getCore().getChangeLog();
    simulation.runUntil(
        () -> sourceLog.getLastBounds().start().position().isAfter(oldPosition.plus(100)), TIMEOUT);
    getSource().stopClients();
  }

  /** The counts begin at the rename that commits the installation, and span all of it. */
  @ParameterizedTest
  @MethodSource("listInstallationChangeCounts")
  void survivesAPowerLossAndTheLossOfItsSourceAtEachStepOfTheInstallation(int changeCount) {
    cluster.enableDeletionCheck();
    getReplica().startProcess();
    var process = getReplica().getProcess();
    var isArmed = new AtomicBoolean();
    getDisk()
        .injectErrors(
            (operation, path) -> {
              if (operation == SimulatedDisk.Operation.CHANGE_DIRECTORY
                  && path.endsWith("successor.complete")
                  && !isArmed.getAndSet(true)) {
                process.crashAfterDiskChanges(
                    changeCount,
                    () -> {
                      getSource().killProcess();
                      getReplica().restartAfterExit(process, /* losesPower= */ true);
                    });
              }
              return false;
            });

    simulation.runUntil(() -> !process.isAlive(), TIMEOUT);

    if (changeCount == 1 || changeCount == MAX_INSTALLATION_CHANGE_COUNT) {
      assertThat(getDisk().listDirectory(SHARDS_DIRECTORY, "successor.*").isEmpty())
          .as("the installation has ended")
          .isEqualTo(changeCount == MAX_INSTALLATION_CHANGE_COUNT);
    }
    assertRecoversAtLeastTheOldPosition();
  }

  static IntStream listInstallationChangeCounts() {
    return IntStream.rangeClosed(1, MAX_INSTALLATION_CHANGE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COPYING", "CATCHING_UP", "CHECKING_DIGESTS"})
  void survivesTheLossOfItsSourceInEachPhase(Phase phase) {
    cluster.enableDeletionCheck();
    getReplica().startProcess();
    simulation.runUntil(
        () -> getStatus().state() == JoinStatus.State.JOINING && getStatus().phase() == phase,
        TIMEOUT);

    getSource().killProcess();

    assertRecoversAtLeastTheOldPosition();
  }

  @Test
  void restartKeepsTheShardsThatTheSuccessorHas() {
    addLargeRows();
    getReplica().startProcess();
    simulation.runUntil(
        () ->
            getDisk().listDirectory(SHARDS_DIRECTORY.resolve("successor"), "shard-\\d+").size() > 1,
        TIMEOUT);
    simulation.runFor(Duration.ofMillis(1));
    getReplica().killProcess();

    getReplica().startProcess();

    assertServes();
    assertThat(getStatus().snapshotBytesReceived()).isLessThan(2L * SHARD_BYTES);
  }

  @Test
  void waitsForDiskSpaceAndKeepsItsOldData() {
    startWithoutSpaceForTheCopy();
    cluster.enableDeletionCheck();

    getSource().killProcess();

    assertRecoversAtLeastTheOldPosition();
  }

  @Test
  void continuesWhenDiskSpaceIsAdded() {
    startWithoutSpaceForTheCopy();
    cluster.enableDeletionCheck();

    getDisk().setFull(false);

    assertServes();
  }

  @Test
  void continuesAfterTheCommandToDiscardTheOldData() {
    startWithoutSpaceForTheCopy();

    assertThat(discardOldData()).containsExactly(0, 1, 2);

    assertServes();
    assertThatThrownBy(this::discardOldData).hasMessageContaining("no copy waits for disk space");
  }

  @Test
  void namesTheRemedyIfTheDiskHasNoSpaceForTheSuccessorsLog() {
    addLargeRows();
    getReplica().startProcess();
    simulation.runUntil(() -> getStatus().state() == JoinStatus.State.JOINING, TIMEOUT);
    getDisk().setFull(true);

    simulation.runFor(TIMEOUT);

    assertThat(getStatus().phase()).isEqualTo(Phase.STARTING_TAIL);
    assertThat(getStatus().copyWaitReason()).contains("turnstile node discard-old-data");
    assertThat(discardOldData()).containsExactly(0, 1, 2);
    getDisk().setFull(false);
    assertServes();
    assertThat(getStatus().copyWaitReason()).isEmpty();
  }

  @Test
  void installationKeepsTheOperatorsFiles() {
    List<Path> paths = List.of(LOG_DIRECTORY.resolve("notes"), SHARDS_DIRECTORY.resolve("notes"));
    paths.forEach(path -> getDisk().writeAtomically(path, new byte[1]));

    getReplica().startProcess();

    assertServes();
    assertThat(paths).allMatch(getDisk()::exists);
  }

  private void startWithoutSpaceForTheCopy() {
    addLargeRows();
    getDisk()
        .setCapacityBytes(
            CopyContext.computeReservedBytes(0) + (long) SHARD_COUNT * SHARD_BYTES * 3 / 2);
    getReplica().startProcess();
    simulation.runFor(TIMEOUT.multipliedBy(3));
    assertThat(getStatus().copyLimit()).isEqualTo(CopyLimit.DISK_SPACE);
    assertThat(getStatus().copyWaitReason()).contains("turnstile node discard-old-data");
  }

  /** No view includes a key that starts with 0xFF. The sizes differ, so no file is reused. */
  private void addLargeRows() {
    getSource().killProcess();
    for (SimulatedNode node : nodes) {
      for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
        byte[] value = new byte[SHARD_BYTES + nodes.indexOf(node)];
        UnloggedRows.putRow(simulation, node, shardIndex, new byte[] {(byte) 0xFF}, value);
      }
    }
    getSource().startProcess();
    simulation.runUntil(getSource()::isServing, TIMEOUT);
    getSource().stopClients();
  }

  private void assertRecoversAtLeastTheOldPosition() {
    simulation.runFor(TIMEOUT);
    long keptPosition =
        simulation
            .await(getReplica().runCommand(core -> core.getConsensus().planRecovery()))
            .keptPosition();
    assertThat(keptPosition).isGreaterThanOrEqualTo(oldPosition.value());
    cluster.getModel().allowDiscardAfter(new LogPosition(keptPosition));
    simulation.await(
        getReplica().runCommand(core -> core.getConsensus().executeRecovery(keptPosition)));
    assertServes();
  }

  /** Also checks that only the live generation remains. */
  private void assertServes() {
    assertThat(simulation.pollUntil(getReplica()::isServing, TIMEOUT))
        .as(getReplica()::describeState)
        .isTrue();
    getReplica().checkContents();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getDisk().listDirectory(LOG_DIRECTORY, "successor.*")).isEmpty();
    assertThat(getDisk().listDirectory(SHARDS_DIRECTORY, "(successor|deleted|spare).*")).isEmpty();
  }

  private List<Integer> discardOldData() {
    return simulation.await(getReplica().runCommand(core -> core.getLifecycle().discardOldData()));
  }

  private JoinStatus getStatus() {
    return getReplica().getStatus().orElseThrow();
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
