package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Batch;
import io.turnstile.log.BatchBuilder;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.log.Terms;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LogArchiveTest {
  private static final Path DIRECTORY = Path.of("/archive");
  private static final int BATCH_COUNT = 60;
  private static final long RECOVERED_TERM = Terms.RECOVERY_GAP + 1;
  private static final LogRecord COMMIT =
      new LogRecord.Commit(new LogKey(1, 1, LogPosition.ZERO), List.of());
  private static final ChangeLogConfiguration CONFIGURATION =
      new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 500, 1 << 20, 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final SimulatedProcess process = new SimulatedProcess(simulation, "archiver", disk);
  private final LogArchive archive = new LogArchive(disk, DIRECTORY);
  private final Random random = new Random(1);
  private final List<Batch> batches = writePart(archive, Cursor.createInitial(new UUID(1, 2)));

  @Test
  void everyPositionSelectsItsPrefixOfTheNewestHistory() {
    List<Batch> history = new ArrayList<>(batches.subList(0, 40));
    history.addAll(writePart(archive, history.getLast().getEndCursor()));
    Cursor backup = history.get(9).getEndCursor();
    List<LogRecord> expected = decodeRecords(history.subList(10, history.size()));
    for (int count = 0; count <= expected.size(); count++) {
      assertThat(replayRecords(backup, backup.position().plus(count), Instant.MAX))
          .isEqualTo(expected.subList(0, count));
    }
    assertThatThrownBy(
            () -> replayRecords(backup, backup.position().plus(expected.size() + 1), Instant.MAX))
        .hasMessageContaining("ends earlier");
    assertThatThrownBy(() -> replayRecords(backup, backup.position().plus(-1), Instant.MAX))
        .hasMessageContaining("precedes the backup");
    assertThatThrownBy(() -> archive.checkContains(batches.get(50).getEndCursor()))
        .hasMessageContaining("discarded");
  }

  @Test
  void aTimeSelectsAPrefixAlthoughTheClockStepsBack() {
    Cursor backup = batches.getFirst().getPreviousCursor();
    for (Batch target : batches) {
      List<Batch> expected =
          batches.stream()
              .takeWhile(batch -> batch.getEpochMicros() < target.getEpochMicros())
              .toList();
      assertThat(replayRecords(backup, LogPosition.MAX, LogArchive.getTime(target)))
          .isEqualTo(decodeRecords(expected));
    }
    assertThatThrownBy(() -> replayRecords(backup, LogPosition.MAX, Instant.ofEpochSecond(1)))
        .hasMessageContaining("ends earlier");
    Batch last = batches.get(30);
    assertThatThrownBy(
            () -> replayRecords(last.getEndCursor(), LogPosition.MAX, LogArchive.getTime(last)))
        .hasMessageContaining("precedes the backup");
  }

  @Test
  void refusesATimeThatACommitOfTheBackupHasReachedBeforeTheClockSteppedBack() {
    List<Batch> added =
        appendTimedBatches(List.of(COMMIT, COMMIT, COMMIT, COMMIT), 900, 500, 600, 1000);
    assertThatThrownBy(
            () ->
                replayRecords(
                    added.get(1).getEndCursor(),
                    LogPosition.MAX,
                    LogArchive.getTime(added.getFirst())))
        .hasMessageContaining("precedes the backup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreToATimeSkipsAnUnreadableSegmentBeforeTheBackup(boolean isMissing) {
    List<Batch> added =
        appendTimedBatches(List.of(COMMIT, COMMIT, COMMIT, COMMIT), 900, 500, 600, 1000);
    Path segment = listSegments(archive).get(1);
    if (isMissing) {
      disk.deleteRecursively(segment);
    } else {
      disk.corruptByte(segment, 30, 1);
    }
    Cursor backup = added.get(1).getEndCursor();
    assertThat(replayRecords(backup, LogPosition.MAX, LogArchive.getTime(added.getLast())))
        .containsExactly(COMMIT);
    assertThatThrownBy(
            () -> replayRecords(backup, LogPosition.MAX, LogArchive.getTime(added.getFirst())))
        .hasMessageContaining("precedes the backup, which has a commit");
  }

  @Test
  void aBatchWithoutACommitDoesNotEndTheReplayAtItsTime() {
    var barrier = new LogRecord.Barrier(1, false);
    List<Batch> added = appendTimedBatches(List.of(barrier, COMMIT, barrier), 900, 500, 600);
    Cursor backup = batches.getLast().getEndCursor();
    assertThat(replayRecords(backup, LogPosition.MAX, LogArchive.getTime(added.getLast())))
        .containsOnlyOnce(COMMIT);
    assertThatThrownBy(
            () -> replayRecords(backup, LogPosition.MAX, LogArchive.getTime(added.getFirst())))
        .hasMessageContaining("ends earlier");
  }

  @Test
  void replaysABatchWithoutACommitAfterTheTimeOnlyIfAnEarlierTimeFollows() {
    var barrier = new LogRecord.Barrier(1, false);
    List<Batch> added =
        appendTimedBatches(List.of(barrier, COMMIT, barrier, COMMIT), 900, 500, 600, 700);
    assertThat(
            replayRecords(
                batches.getLast().getEndCursor(),
                LogPosition.MAX,
                LogArchive.getTime(added.get(2))))
        .containsExactly(barrier, COMMIT);
  }

  @Test
  void aPartsDirectoryHasTheClusterVersionOfTheArchive() {
    disk.writeAtomically(DIRECTORY.resolve("cluster-version-999"), new byte[0]);
    Path partDirectory = DIRECTORY.resolve("log-000001");
    assertThatThrownBy(
            () ->
                new LogArchive(disk, partDirectory)
                    .checkReadable("--archive", new StorageLocation.Directory(partDirectory)))
        .hasMessageContaining("clusterVersion=999");
  }

  @Test
  void withoutItsManifestAnArchiveRestoresOnlyToAGivenPosition() {
    disk.deleteRecursively(getManifestPath());
    LogPosition end = batches.getLast().getEndCursor().position();
    assertThatThrownBy(() -> replayRecords(getStart(), LogPosition.MAX, Instant.MAX))
        .hasMessageEndingWith("may have lost records after position=" + end);
    assertThat(replayRecords(getStart(), end, Instant.MAX)).isEqualTo(decodeRecords(batches));
  }

  @Test
  void reopeningRebuildsADamagedManifest() {
    disk.corruptByte(getManifestPath(), 20, 1);
    assertReopeningKeepsAllBatches();
  }

  @Test
  void batchesBeyondTheSyncMarkAreRestoredAndKept() {
    var shorter = new LogArchive(disk, Path.of("/shorter"));
    appendPart(shorter, batches.subList(0, 20));
    disk.writeAtomically(
        getManifestPath(), disk.readAllBytes(Path.of("/shorter/log-000001/manifest")));
    assertThat(replayRecords(getStart(), LogPosition.MAX, Instant.MAX))
        .isEqualTo(decodeRecords(batches));
    assertReopeningKeepsAllBatches();
  }

  @Test
  void reopeningKeepsAPrunedSegmentThatWasCopiedBack() {
    Path first = listSegments(archive).getFirst();
    byte[] bytes = disk.readAllBytes(first);
    disk.deleteRecursively(first);
    archive.openLastPart(process, CONFIGURATION).close();
    disk.writeAtomically(first, bytes);
    assertReopeningKeepsAllBatches();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reopeningRefusesATruncatedSegmentAndChangesNothing(boolean hasManifest) {
    if (!hasManifest) {
      disk.deleteRecursively(getManifestPath());
    }
    for (Path segment : listSegments(archive)) {
      byte[] original = disk.readAllBytes(segment);
      disk.writeAtomically(segment, Arrays.copyOf(original, original.length - 1));
      assertThatThrownBy(() -> archive.openLastPart(process, CONFIGURATION))
          .isInstanceOf(MalformedDataException.class);
      assertThat(disk.getStatus(segment).sizeBytes()).isEqualTo(original.length - 1);
      disk.writeAtomically(segment, original);
    }
    assertReopeningKeepsAllBatches();
  }

  @Test
  void reopeningRefusesADamagedLastSegment() {
    disk.corruptByte(listSegments(archive).getLast(), 30, 1);
    assertThatThrownBy(() -> archive.openLastPart(process, CONFIGURATION))
        .isInstanceOf(MalformedDataException.class);
  }

  /** Release 0.3.0 began a part at a segment start, before the histories differ. */
  @Test
  void aPartThatOnlyRepeatsEarlierBatchesHidesNothing() {
    appendPart(archive, batches.subList(5, 20));
    assertThat(replayRecords(getStart(), LogPosition.MAX, Instant.MAX))
        .isEqualTo(decodeRecords(batches));
    Cursor backup = batches.get(49).getEndCursor();
    assertThat(archive.deleteBefore(backup)).isPositive();
    assertThat(replayRecords(backup, LogPosition.MAX, Instant.MAX))
        .isEqualTo(decodeRecords(batches.subList(50, BATCH_COUNT)));
  }

  @Test
  void pruningKeepsDiscardedBatchesThatFollowItsBackup() {
    List<Batch> history = new ArrayList<>(batches.subList(0, 40));
    history.addAll(
        writePart(new LogArchive(disk, Path.of("/new")), history.getLast().getEndCursor()));
    appendPart(archive, history.subList(5, history.size()));
    Cursor backup = batches.get(29).getEndCursor();
    assertThat(archive.deleteBefore(backup)).isPositive();
    assertThat(listBatchesAfter(DIRECTORY, backup))
        .isEqualTo(listEnds(history.subList(30, history.size())));
    assertThat(listBatchesAfter(DIRECTORY.resolve("log-000001"), backup))
        .isEqualTo(listEnds(batches.subList(30, BATCH_COUNT)));
  }

  @Test
  void pruningDeletesADamagedPartFromBeforeTheRecoveryOfItsBackup() {
    List<Path> oldSegments = listSegments(archive);
    List<Batch> recovered = writePart(archive, batches.get(19).getEndCursor(), RECOVERED_TERM);
    oldSegments.forEach(segment -> disk.corruptByte(segment, 30, 1));
    Cursor backup = recovered.get(9).getEndCursor();

    assertThat(archive.deleteBefore(backup)).isGreaterThanOrEqualTo(oldSegments.size());

    assertThat(archive.listPartDirectories()).containsExactly(DIRECTORY.resolve("log-000002"));
    assertThat(listBatchesAfter(DIRECTORY, backup))
        .isEqualTo(listEnds(recovered.subList(10, BATCH_COUNT)));
  }

  @Test
  void pruningKeepsADamagedPartThatMayFollowItsBackup() {
    List<Path> oldSegments = listSegments(archive);
    List<Batch> history = new ArrayList<>(batches.subList(5, 40));
    history.addAll(
        writePart(
            new LogArchive(disk, Path.of("/new")),
            history.getLast().getEndCursor(),
            RECOVERED_TERM));
    appendPart(archive, history);
    oldSegments.forEach(segment -> disk.corruptByte(segment, 30, 1));

    assertThatThrownBy(() -> archive.deleteBefore(batches.get(29).getEndCursor()))
        .isInstanceOf(MalformedDataException.class);

    assertThat(listSegments(archive)).containsAll(oldSegments);
  }

  @Test
  void pruningDeletesAnObsoletePartWithoutSegments() {
    List<Path> oldSegments = listSegments(archive);
    List<Batch> recovered = writePart(archive, batches.get(19).getEndCursor(), RECOVERED_TERM);
    oldSegments.forEach(disk::deleteRecursively);

    Cursor backup = recovered.get(9).getEndCursor();
    List<Cursor> expectedEnds = listEnds(recovered.subList(10, BATCH_COUNT));
    assertThat(listBatchesAfter(DIRECTORY, backup)).isEqualTo(expectedEnds);

    assertThat(archive.deleteBefore(backup)).isNotNegative();

    assertThat(archive.listPartDirectories()).containsExactly(DIRECTORY.resolve("log-000002"));
    assertThat(listBatchesAfter(DIRECTORY, backup)).isEqualTo(expectedEnds);
  }

  @Test
  void aPartWithoutSegmentsFailsRestoreAndPruningWithABackupThatNeedsIt() {
    List<Batch> recovered = writePart(archive, batches.get(19).getEndCursor(), RECOVERED_TERM);
    writePart(archive, recovered.get(19).getEndCursor(), 2 * RECOVERED_TERM);
    disk.listDirectory(DIRECTORY.resolve("log-000002"), ".*\\.log")
        .forEach(disk::deleteRecursively);

    assertRestoreFails();
    assertThatThrownBy(() -> archive.deleteBefore(recovered.get(9).getEndCursor()))
        .isInstanceOf(MalformedDataException.class);
    assertThat(archive.listPartDirectories()).hasSize(3);
  }

  @Test
  void aPartsDirectoryIncludesTheEarlierParts() {
    List<Batch> history = new ArrayList<>(batches.subList(0, 40));
    history.addAll(writePart(archive, history.getLast().getEndCursor()));
    writePart(archive, history.get(70).getEndCursor());
    Path secondPart = DIRECTORY.resolve("log-000002");
    assertThat(listBatchesAfter(secondPart, getStart())).isEqualTo(listEnds(history));
    assertThatThrownBy(
            () -> new LogArchive(disk, secondPart).deleteBefore(history.getLast().getEndCursor()))
        .hasMessageContaining("is not the output directory");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesEachMissingDamagedOrForeignSegment(boolean hasManifest) {
    if (!hasManifest) {
      disk.deleteRecursively(getManifestPath());
    }
    var foreign = new LogArchive(disk, Path.of("/foreign"));
    writePart(foreign, Cursor.createInitial(new UUID(3, 4)));
    byte[] foreignBytes = disk.readAllBytes(listSegments(foreign).getFirst());
    assertThat(listSegments(archive)).hasSizeGreaterThan(5);
    for (Path segment : listSegments(archive)) {
      byte[] original = disk.readAllBytes(segment);
      byte[] flipped = original.clone();
      flipped[random.nextInt(flipped.length)] ^= 1;
      disk.deleteRecursively(segment);
      assertRestoreFails();
      for (byte[] bytes :
          List.of(flipped, Arrays.copyOf(original, original.length - 1), foreignBytes)) {
        disk.writeAtomically(segment, bytes);
        assertRestoreFails();
      }
      disk.writeAtomically(segment, original);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"intact", "missing", "rewritten"})
  void missingFirstSegmentOfALaterPartExposesNoDiscardedBatch(String manifestState) {
    Cursor divergence = batches.get(19).getEndCursor();
    writePart(archive, divergence);
    disk.deleteRecursively(
        disk.listDirectory(DIRECTORY.resolve("log-000002"), ".*\\.log").getFirst());
    switch (manifestState) {
      case "missing" -> disk.deleteRecursively(getManifestPath());
      case "rewritten" -> archive.openLastPart(process, CONFIGURATION).close();
      default ->
          assertThat(replayRecords(getStart(), divergence.position(), Instant.MAX))
              .isEqualTo(decodeRecords(batches.subList(0, 20)));
    }
    Cursor discarded = batches.get(20).getEndCursor();
    assertThatThrownBy(() -> replayRecords(getStart(), discarded.position(), Instant.MAX))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("log-000002 is missing before position=");
    assertThatThrownBy(() -> archive.checkContains(discarded))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> archive.deleteBefore(discarded))
        .isInstanceOf(MalformedDataException.class);
    assertThat(listBatchesAfter(DIRECTORY.resolve("log-000001"), getStart()))
        .isEqualTo(listEnds(batches));
  }

  @Test
  void missingMiddlePartExposesNoDiscardedBatch() {
    List<Batch> second = writePart(archive, batches.get(19).getEndCursor());
    List<Batch> third = writePart(archive, second.get(19).getEndCursor());
    disk.deleteRecursively(DIRECTORY.resolve("log-000002"));
    assertThatThrownBy(
            () -> replayRecords(getStart(), batches.get(20).getEndCursor().position(), Instant.MAX))
        .isInstanceOf(MalformedDataException.class);
    assertThat(replayRecords(third.getFirst().getEndCursor(), LogPosition.MAX, Instant.MAX))
        .isEqualTo(decodeRecords(third.subList(1, BATCH_COUNT)));
  }

  @Test
  void damageBeforeALaterPartLeavesEarlierPositionsRestorable() {
    writePart(archive, batches.getLast().getEndCursor());
    Path lastSegment = disk.listDirectory(DIRECTORY.resolve("log-000001"), ".*\\.log").getLast();
    disk.corruptByte(lastSegment, 30, 1);
    assertThat(replayRecords(getStart(), batches.get(19).getEndCursor().position(), Instant.MAX))
        .isEqualTo(decodeRecords(batches.subList(0, 20)));
  }

  @Test
  void pruningKeepsWhatItsBackupNeeds() {
    List<Batch> history = new ArrayList<>(batches.subList(0, 40));
    history.addAll(writePart(archive, history.getLast().getEndCursor()));
    for (int index = 0; index < history.size(); index++) {
      Cursor backup = history.get(index).getEndCursor();
      var _ = archive.deleteBefore(backup);
      assertThat(replayRecords(backup, LogPosition.MAX, Instant.MAX))
          .isEqualTo(decodeRecords(history.subList(index + 1, history.size())));
    }
    assertThat(listSegments(archive)).hasSize(1);
    assertThatThrownBy(() -> archive.checkContains(batches.getFirst().getEndCursor()))
        .hasMessageContaining("use a later backup");
  }

  private List<Batch> appendTimedBatches(List<LogRecord> records, long... epochMicros) {
    List<Batch> added = new ArrayList<>();
    var builder = new BatchBuilder();
    try (var log = archive.openLastPart(process, CONFIGURATION)) {
      for (int index = 0; index < records.size(); index++) {
        builder.addRecord(records.get(index));
        added.add(builder.buildAndClear(1, log.getCommitPoint().cursor(), epochMicros[index]));
        new LogCopier(log).appendBatch(added.getLast());
      }
    }
    return added;
  }

  private Cursor getStart() {
    return batches.getFirst().getPreviousCursor();
  }

  private Path getManifestPath() {
    return archive.listPartDirectories().getLast().resolve("manifest");
  }

  private void assertReopeningKeepsAllBatches() {
    try (var part = archive.openLastPart(process, CONFIGURATION)) {
      assertThat(part.getBounds())
          .contains(new ChangeLog.Bounds(getStart(), batches.getLast().getEndCursor()));
    }
    assertThat(replayRecords(getStart(), LogPosition.MAX, Instant.MAX))
        .isEqualTo(decodeRecords(batches));
  }

  private List<Cursor> listBatchesAfter(Path directory, Cursor backup) {
    var source = new LogArchive(disk, directory);
    source.checkContains(backup);
    List<Batch> visited = new ArrayList<>();
    source.visitBatches(backup.position().plus(1), LogPosition.MAX, visited::add);
    return listEnds(visited);
  }

  private static List<Cursor> listEnds(List<Batch> source) {
    return source.stream().map(Batch::getEndCursor).toList();
  }

  private void appendPart(LogArchive target, List<Batch> source) {
    try (var log = SegmentedChangeLog.open(process, target.getNextPartDirectory(), CONFIGURATION)) {
      log.reset(source.getFirst().getPreviousCursor());
      source.forEach(new LogCopier(log)::appendBatch);
    }
  }

  private void assertRestoreFails() {
    assertThatThrownBy(
            () ->
                replayRecords(batches.getFirst().getPreviousCursor(), LogPosition.MAX, Instant.MAX))
        .isInstanceOfAny(MalformedDataException.class, BackupException.class);
  }

  private List<Path> listSegments(LogArchive source) {
    return source.listPartDirectories().stream()
        .flatMap(part -> disk.listDirectory(part, ".*\\.log").stream())
        .toList();
  }

  private List<LogRecord> replayRecords(
      Cursor backup, LogPosition lastPosition, Instant beforeTime) {
    var manifest =
        new BackupManifest(
            1,
            1,
            backup.clusterId(),
            backup.position().value(),
            HexFormat.of().toHexDigits(backup.hash()),
            Instant.EPOCH.toString(),
            List.of(Collections.emptyList()));
    archive.checkContains(backup);
    List<Batch> replayed = new ArrayList<>();
    ArchiveReplay.replayBatches(archive, manifest, lastPosition, beforeTime, replayed::add);
    return decodeRecords(replayed);
  }

  private static List<LogRecord> decodeRecords(List<Batch> source) {
    return source.stream().flatMap(batch -> batch.decodeRecords().stream()).toList();
  }

  private List<Batch> writePart(LogArchive target, Cursor start) {
    return writePart(target, start, 1);
  }

  private List<Batch> writePart(LogArchive target, Cursor start, long term) {
    List<Batch> written = new ArrayList<>();
    var builder = new BatchBuilder();
    try (var log = SegmentedChangeLog.open(process, target.getNextPartDirectory(), CONFIGURATION)) {
      log.reset(start);
      for (int index = 0; index < BATCH_COUNT; index++) {
        random
            .longs(random.nextInt(1, 5))
            .forEach(
                key ->
                    builder.addRecord(
                        new LogRecord.Commit(new LogKey(key, 1, LogPosition.ZERO), List.of())));
        written.add(
            builder.buildAndClear(
                term, log.getCommitPoint().cursor(), index + random.nextLong(1, 10)));
        new LogCopier(log).appendBatch(written.getLast());
      }
    }
    return written;
  }
}
