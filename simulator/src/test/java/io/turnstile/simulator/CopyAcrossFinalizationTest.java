package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.join.JoinStatus.Phase;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.VersionMarker;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.transaction.TransactionLimits;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica copies data from after a finalization before it receives a view with that version. */
final class CopyAcrossFinalizationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new Scenario(
              Scenario.Focus.ALL,
              3,
              4096,
              1e6,
              new ChangeLogConfiguration(16 << 10, Duration.ofDays(1), 4 << 10, 4 << 10, 1),
              ConsensusTuning.DEFAULT,
              new SequencerConfiguration(1024),
              TransactionLimits.DEFAULT));

  @BeforeEach
  void startSourceAndJoinerWithTheNewRelease() {
    cluster.addNodes(1, 1);
    simulation.runUntil(getSource()::isServing, TIMEOUT);
    cluster.getUpgrades().installRelease(getSource(), Upgrades.NEW_RELEASE);
    simulation.runUntil(getSource()::isServing, TIMEOUT);
    cluster.addNonVoters(1, 0);
    cluster.getUpgrades().installRelease(getReplica(), Upgrades.NEW_RELEASE);
  }

  @Test
  void marksTheDirectoryBeforeItStoresASnapshotThatIsAheadOfTheLog() {
    simulation.runUntil(
        () ->
            getReplica().getStatus().filter(status -> status.phase() == Phase.COPYING).isPresent(),
        TIMEOUT);
    getReplica().getProcess().hangThread("tail");

    assertMarksDirectoryBeforeStoringDataAfter(finalizeWithoutReplica());
  }

  @Test
  void startsNoSuccessorLogWhileItCannotMarkTheDirectory() {
    simulation.runUntil(getReplica()::isServing, TIMEOUT);
    LogPosition finalizationPosition = finalizeWithoutReplica();
    ChangeLog sourceLog = getSource().getCore().getChangeLog();
    simulation.runUntil(
        () -> sourceLog.getLastBounds().start().position().isAfter(finalizationPosition), TIMEOUT);
    getReplica().getDisk().injectErrors((_, path) -> path.toString().contains("cluster-version-"));
    getReplica().getProcess().setPaused(false);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readStoredPositions().listPositionsOfBothGenerations())
        .allMatch(stored -> stored.isBefore(finalizationPosition));

    getReplica().getDisk().clearErrors();

    assertMarksDirectoryBeforeStoringDataAfter(finalizationPosition);
  }

  /** Pauses the replica, and hangs its refresh of the view. Returns the finalization's position. */
  private LogPosition finalizeWithoutReplica() {
    getReplica().getProcess().hangThread("membership");
    getReplica().getProcess().setPaused(true);
    // The answer to a pending request of its tail must precede the finalization.
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getUpgrades().requestFinalize(getSource());
    simulation.runUntil(
        () -> getSource().getProcess().getVersionGate().isActive(Upgrades.NEW_VERSION), TIMEOUT);
    return getSource().getCore().getChangeLog().getLatestMembership().orElseThrow().position();
  }

  private void assertMarksDirectoryBeforeStoringDataAfter(LogPosition position) {
    StoredPositions files = readStoredPositions();
    var marker = new VersionMarker(files.disk(), SimulatedNode.DATA_DIRECTORY);
    getReplica().getProcess().setPaused(false);

    simulation.runUntil(
        () -> files.listPositionsOfBothGenerations().anyMatch(stored -> !stored.isBefore(position)),
        TIMEOUT);

    assertThat(marker.readVersion()).isEqualTo(Upgrades.NEW_VERSION);
  }

  private StoredPositions readStoredPositions() {
    return new StoredPositions(getReplica().getDisk().createInspectionView());
  }

  private SimulatedNode getSource() {
    return cluster.getNodes().getFirst();
  }

  private SimulatedNode getReplica() {
    return cluster.getNodes().getLast();
  }
}
