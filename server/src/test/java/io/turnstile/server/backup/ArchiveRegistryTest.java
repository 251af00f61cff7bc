package io.turnstile.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.log.Terms;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.StateFile;
import io.turnstile.server.backup.BackupProtocol.ArchiveProgress;
import io.turnstile.server.backup.BackupProtocol.KnownArchives;
import io.turnstile.server.backup.BackupProtocol.LogRetention;
import io.turnstile.testing.KnownIssue;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArchiveRegistryTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path FILE = DIRECTORY.resolve("archive-positions");
  private static final UUID ARCHIVE_ID = new UUID(5, 6);
  private static final Duration PURGE_DELAY = Duration.ofSeconds(7);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private TestNode node = new TestNode(disk);

  /** Its log has one record in each segment, and purges all that no archive needs. */
  private final class TestNode {
    final SimulatedProcess process;
    final SegmentedChangeLog log;
    final ArchiveRegistry registry;

    TestNode(SimulatedDisk nodeDisk) {
      process = new SimulatedProcess(simulation, "node", nodeDisk);
      nodeDisk.createDirectories(DIRECTORY);
      log =
          SegmentedChangeLog.open(
              process,
              DIRECTORY.resolve("log"),
              new ChangeLogConfiguration(0, Duration.ofDays(1), 1, 1 << 20, 0));
      if (log.getBounds().isEmpty()) {
        log.reset(Cursor.createInitial(new UUID(1, 2)));
      }
      registry = new ArchiveRegistry(process, log, DIRECTORY);
      var _ = log.createPin(LogPosition.MAX);
      process
          .createEventLoop("backup")
          .scheduleRepeatedly(Duration.ofMillis(200), registry::runMaintenance);
    }

    void appendRecords(int recordCount, long term) {
      for (int index = 0; index < recordCount; index++) {
        var commit = new LogRecord.Commit(new LogKey(index, 1, LogPosition.ZERO), List.of());
        assertThat(log.append(Batch.create(term, log.getCommitPoint().cursor(), List.of(commit))))
            .isEqualTo(ChangeLog.AppendResult.APPENDED);
      }
      log.sync();
    }

    void reportProgress(long recoveryCount, long position) {
      registry.recordProgress(
          new ArchiveProgress(ARCHIVE_ID, recoveryCount, new LogPosition(position)));
    }

    long getLogStart() {
      return log.getBounds().orElseThrow().start().position().value();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 700, 1500, 5000})
  void keepsUnreadLogAfterARestart(int restartDelayMillis) {
    node.reportProgress(0, 0);
    node.appendRecords(20, 1);
    node.reportProgress(0, 10);
    simulation.runFor(Duration.ofMillis(restartDelayMillis));
    restartNode();
    node.appendRecords(20, 1);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isLessThanOrEqualTo(10);
    node.reportProgress(0, 30);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(30);
  }

  @Test
  void reportsAnArchiveBeforeItsLogToTheRemovalGuard() {
    node.appendRecords(20, 1);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isGreaterThan(5);
    node.reportProgress(0, 5);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.registry.getRetainedLog().archivePositions()).containsEntry(ARCHIVE_ID, 5L);
  }

  @Test
  void purgesOnlyThroughTheStoredPosition() {
    node.reportProgress(0, 0);
    node.appendRecords(20, 1);
    disk.injectErrors((_, path) -> path.toString().contains("archive-positions"));
    node.reportProgress(0, 10);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isZero();
    disk.clearErrors();
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(10);
  }

  @Test
  void keepsLogForAStalePositionOfVersion1() {
    node.appendRecords(20, 1);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isGreaterThan(3);
    new StateFile<>(disk, FILE, 1, Codec.derive(ArchiveRegistry.Version1.class))
        .write(
            new ArchiveRegistry.Version1(
                List.of(new ArchiveRegistry.Version1Archive(ARCHIVE_ID, new LogPosition(3)))));
    assertRestartKeepsLogUntilAReport();
  }

  @Test
  void keepsLogIfTheFileIsDamaged() {
    node.reportProgress(0, 0);
    node.appendRecords(20, 1);
    disk.corruptByte(FILE, 8, 1);
    assertRestartKeepsLogUntilAReport();
  }

  @Test
  void keepsLogForAnArchiveOfADiscardedHistory() {
    node.appendRecords(20, 1);
    node.reportProgress(0, 1000);
    simulation.runFor(PURGE_DELAY);
    node.appendRecords(20, Terms.RECOVERY_GAP);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isLessThanOrEqualTo(20);
    assertThat(node.registry.getLagMillis()).isPositive();
    node.reportProgress(1, 40);
    assertThat(node.registry.getLagMillis()).isZero();
  }

  @Test
  void releasesAnArchiveOnlyOnceItStopsReporting() {
    node.reportProgress(0, 0);
    node.appendRecords(20, 1);
    CompletableFuture<Void> release = node.registry.releaseArchives();
    simulation.runFor(PURGE_DELAY);
    node.reportProgress(0, 0);
    simulation.await(release);
    simulation.runFor(ArchiveRegistry.REPORT_TIMEOUT);
    assertThat(node.getLogStart()).isZero();

    simulation.await(node.registry.releaseArchives());
    restartNode();
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(19);
    assertThat(node.registry.getLagMillis()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsAPeersReleaseUnlessTheArchiveHasResumed(boolean hasResumed) {
    var peer = new TestNode(new SimulatedDisk(simulation));
    node.reportProgress(0, hasResumed ? 6 : 4);
    peer.reportProgress(0, 5);
    node.appendRecords(20, 1);
    simulation.await(peer.registry.releaseArchives());
    simulation.runFor(PURGE_DELAY);
    assertThat(node.registry.hasStoppedArchive()).isTrue();
    node.registry.mergeArchives(peer.registry.listKnownArchives());
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(hasResumed ? 6 : 19);
    assertThat(node.registry.getLagMillis() > 0).isEqualTo(hasResumed);
  }

  @Test
  void adoptsAPeersArchiveUnlessItWasReleased() {
    var peer = new TestNode(new SimulatedDisk(simulation));
    peer.reportProgress(0, 5);
    node.appendRecords(20, 1);
    node.registry.mergeArchives(peer.registry.listKnownArchives());
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(5);
    assertThat(node.registry.getLagMillis()).isPositive();

    simulation.await(node.registry.releaseArchives());
    node.registry.mergeArchives(peer.registry.listKnownArchives());
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(19);
    assertThat(node.registry.getLagMillis()).isZero();
  }

  @Test
  void keepsLogIfItsPositionOfTheArchivePrecedesTheLog() {
    reportPositionBeforeLogStart();
    assertRestartKeepsLogUntilAReport();
  }

  @Test
  void adoptsAndStoresALaterPositionIfItsOwnPrecedesTheLog() {
    reportPositionBeforeLogStart();
    node.appendRecords(20, 1);
    mergePeerProgress(25);
    assertThat(node.registry.findProgress(ARCHIVE_ID)).isEmpty();
    restartNode();
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(25);
    assertThat(node.registry.getRetainedLog().archivePositions()).containsEntry(ARCHIVE_ID, 25L);
  }

  @Test
  void keepsLogAfterItsOwnPositionAlthoughAPeerHasALaterOne() {
    node.reportProgress(0, 5);
    node.appendRecords(20, 1);
    mergePeerProgress(15);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aReturningPeerWithALaterPositionDoesNotUndoARelease(int ownPosition) {
    reportPositionBeforeLogStart();
    node.reportProgress(0, ownPosition);
    node.appendRecords(20, 1);
    CompletableFuture<Void> release = node.registry.releaseArchives();
    simulation.runFor(Duration.ofSeconds(1));
    TestNode peer = mergePeerProgress(25);
    simulation.await(release);
    node.registry.mergeArchives(peer.registry.listKnownArchives());
    assertThat(node.registry.listKnownArchives().archives()).isEmpty();
    simulation.runFor(PURGE_DELAY);
    peer.registry.mergeArchives(node.registry.listKnownArchives());
    assertThat(peer.registry.listKnownArchives().archives()).isEmpty();
  }

  @Test
  void aPeerThatAloneSawTheLastRunDoesNotUndoARelease() {
    var peer = new TestNode(new SimulatedDisk(simulation));
    node.appendRecords(20, 1);
    node.reportProgress(0, 5);
    peer.reportProgress(0, 10);
    simulation.await(node.registry.releaseArchives());
    node.registry.mergeArchives(peer.registry.listKnownArchives());
    KnownIssue.expectFailure(
        () -> assertThat(node.registry.listKnownArchives().archives()).isEmpty());
  }

  @Test
  void logIsArchivedOnlyIfEveryPeerPositionFollowsItsEnd() {
    node.appendRecords(20, 1);
    node.reportProgress(0, 15);
    assertThat(hasUnarchivedLog(createPeer(15, 0, 21))).isFalse();
    assertThat(hasUnarchivedLog()).isTrue();
    assertThat(hasUnarchivedLog(createPeer(15, 0, 20))).isTrue();
    assertThat(hasUnarchivedLog(createPeer(15, 0, 21), createPeer(15, 0, 18))).isTrue();
    assertThat(hasUnarchivedLog(createPeer(0, new KnownArchives(List.of(), List.of())))).isTrue();
  }

  @Test
  void lastCopyOfTheLogIsUnarchivedAlthoughAPeerHasALaterPosition() {
    node.appendRecords(20, 1);
    node.reportProgress(0, 15);
    assertThat(hasUnarchivedLog(createPeer(16, 0, 30))).isTrue();
  }

  @Test
  void logIsUnarchivedIfAPeerPositionBelongsToADiscardedHistory() {
    node.appendRecords(20, Terms.RECOVERY_GAP);
    node.reportProgress(0, 15);
    assertThat(hasUnarchivedLog(createPeer(0, 0, 30))).isTrue();
    assertThat(hasUnarchivedLog(createPeer(0, 1, 10))).isTrue();
    assertThat(hasUnarchivedLog(createPeer(0, 1, 30))).isFalse();
  }

  @Test
  void logIsUnarchivedAfterAPeersReleaseOnlyIfTheArchiveHasResumed() {
    node.appendRecords(20, 1);
    node.reportProgress(0, 15);
    LogRetention peer =
        createPeer(0, new KnownArchives(List.of(), node.registry.listKnownArchives().archives()));
    assertThat(hasUnarchivedLog(peer)).isFalse();
    assertThat(hasUnarchivedLog(peer, createPeer(0, 0, 16))).isTrue();
    node.reportProgress(0, 16);
    assertThat(hasUnarchivedLog(peer)).isTrue();
  }

  private boolean hasUnarchivedLog(LogRetention... peers) {
    return node.registry.hasUnarchivedLog(List.of(peers));
  }

  private static LogRetention createPeer(long logStart, long recoveryCount, long archivePosition) {
    var archive = new ArchiveProgress(ARCHIVE_ID, recoveryCount, new LogPosition(archivePosition));
    return createPeer(logStart, new KnownArchives(List.of(archive), List.of()));
  }

  private static LogRetention createPeer(long logStart, KnownArchives archives) {
    return new LogRetention(new LogPosition(logStart), new LogPosition(40), archives);
  }

  private void reportPositionBeforeLogStart() {
    node.appendRecords(20, 1);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(19);
    node.reportProgress(0, 3);
  }

  private TestNode mergePeerProgress(long position) {
    var peer = new TestNode(new SimulatedDisk(simulation));
    peer.reportProgress(0, position);
    node.registry.mergeArchives(peer.registry.listKnownArchives());
    return peer;
  }

  private void assertRestartKeepsLogUntilAReport() {
    long start = node.getLogStart();
    restartNode();
    node.appendRecords(20, 1);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(start);
    assertThat(node.registry.getLagMillis()).isPositive();
    node.reportProgress(0, 30);
    simulation.runFor(PURGE_DELAY);
    assertThat(node.getLogStart()).isEqualTo(30);
  }

  private void restartNode() {
    node.process.kill();
    node = new TestNode(disk);
  }
}
