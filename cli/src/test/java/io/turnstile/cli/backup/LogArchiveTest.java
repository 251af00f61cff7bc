package io.turnstile.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.CommandException;
import io.turnstile.log.Batch;
import io.turnstile.log.BatchBuilder;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.SegmentedChangeLog;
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

final class LogArchiveTest {
  private static final Path DIRECTORY = Path.of("/archive");
  private static final int BATCH_COUNT = 60;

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
  void refusesEachMissingDamagedOrForeignSegment() {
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

  private void assertRestoreFails() {
    assertThatThrownBy(
            () ->
                replayRecords(batches.getFirst().getPreviousCursor(), LogPosition.MAX, Instant.MAX))
        .isInstanceOfAny(MalformedDataException.class, CommandException.class);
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
    var configuration = new ChangeLogConfiguration(1 << 30, Duration.ofDays(1), 500, 1 << 20, 0);
    List<Batch> written = new ArrayList<>();
    var builder = new BatchBuilder();
    try (var log = SegmentedChangeLog.open(process, target.getNextPartDirectory(), configuration)) {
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
                1, log.getCommitPoint().cursor(), index + random.nextLong(1, 10)));
        new LogCopier(log).appendBatch(written.getLast());
      }
    }
    return written;
  }
}
