package io.turnstile.cli.backup;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.cli.Options;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogInspector;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.SystemDisk;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log in an archive or a data directory. An archive is a sequence of change logs, its
 * parts. A new part begins when a forced recovery has discarded the end of the last one, and
 * replaces everything after its own start.
 */
record LogArchive(Disk disk, Path directory) {
  /** Fails unless {@code directory} has a log. */
  static LogArchive openExisting(String optionName, Path directory) {
    var archive = new LogArchive(new SystemDisk(), directory);
    if (archive.listParts().isEmpty()) {
      throw Options.createInvalidValueError(optionName, directory + " has no change log");
    }
    return archive;
  }

  static Instant getTime(Batch batch) {
    return Instant.EPOCH.plus(batch.getEpochMicros(), ChronoUnit.MICROS);
  }

  /**
   * Returns the parts' directories, oldest first. A data directory has the one part {@code log}.
   */
  List<Path> listPartDirectories() {
    return disk.listDirectory(directory, "log(-\\d{6})?");
  }

  Path getNextPartDirectory() {
    int lastIndex =
        listPartDirectories().stream()
            .mapToInt(
                path -> Integer.parseInt(String.valueOf(path.getFileName()).replaceAll("\\D", "0")))
            .max()
            .orElse(0);
    return directory.resolve(String.format(Locale.ROOT, "log-%06d", lastIndex + 1));
  }

  /** Deletes a last part that was interrupted before its first batch. */
  void deleteUnusedPart() {
    for (Path path : listPartDirectories().reversed().stream().limit(1).toList()) {
      if (new LogInspector(disk, path).listSegmentStarts().isEmpty()) {
        disk.deleteRecursively(path);
      }
    }
  }

  /** See {@link LogInspector#visitBatches}. */
  void visitBatches(LogPosition from, LogPosition to, Predicate<Batch> visitor) {
    var previous = new AtomicReference<@Nullable Cursor>();
    Predicate<Batch> checkedVisitor =
        batch -> {
          Cursor expected = previous.getAndSet(batch.getEndCursor());
          if (expected != null && !expected.equals(batch.getPreviousCursor())) {
            throw new MalformedDataException(
                "the archive in directory="
                    + directory
                    + " has a gap after position="
                    + expected.position());
          }
          return visitor.test(batch);
        };
    List<LogInspector> parts = listParts();
    for (int index = 0; index < parts.size(); index++) {
      LogPosition end =
          parts.stream().skip(index + 1L).map(LogArchive::getStart).reduce(to, LogPosition::min);
      if (!end.isBefore(from) && !parts.get(index).visitBatches(from, end, checkedVisitor)) {
        return;
      }
    }
  }

  /**
   * Returns the cursor at {@code position}, if that is a batch boundary of the archived history.
   */
  Optional<Cursor> findCursor(LogPosition position) {
    List<Cursor> boundaries = new ArrayList<>();
    visitBatches(
        position,
        position.plus(1),
        batch -> !boundaries.addAll(List.of(batch.getPreviousCursor(), batch.getEndCursor())));
    return boundaries.stream().filter(cursor -> cursor.position().equals(position)).findFirst();
  }

  /** Fails unless the archived history has the cursor of a backup. */
  void checkContains(Cursor backup) {
    Cursor actual = findCursor(backup.position()).orElse(null);
    if (!backup.equals(actual)) {
      throw new CommandException(
          ExitCode.MISMATCH,
          "the archive in directory=%s does not continue the backup at position=%s of cluster %s: %s"
              .formatted(
                  directory, backup.position(), backup.clusterId(), explainMismatch(backup)));
    }
  }

  /** Deletes what no restore from {@code backup} needs, and returns the number of segments. */
  int deleteBefore(Cursor backup) {
    checkContains(backup);
    List<LogInspector> parts = listParts();
    int segmentCount = 0;
    for (int index = 0; index < parts.size(); index++) {
      LogInspector part = parts.get(index);
      if (parts.stream()
          .skip(index + 1L)
          .map(LogArchive::getStart)
          .noneMatch(backup.position()::isAfter)) {
        return segmentCount + part.deleteSegmentsBefore(backup.position());
      }
      segmentCount += part.deleteSegmentsBefore(LogPosition.MAX);
    }
    return segmentCount;
  }

  private String explainMismatch(Cursor backup) {
    List<Cursor> starts = new ArrayList<>();
    visitBatches(
        LogPosition.ZERO, LogPosition.MAX, batch -> !starts.add(batch.getPreviousCursor()));
    for (Cursor start : starts) {
      if (!start.clusterId().equals(backup.clusterId())) {
        return "it belongs to cluster " + start.clusterId();
      }
      if (start.position().isAfter(backup.position())) {
        return "it begins after position=" + start.position() + "; use a later backup";
      }
    }
    return "it ends earlier, or 'turnstile recover' has discarded that position; use an earlier backup";
  }

  /** Returns the parts that have a segment. One part's own directory is an archive too. */
  private List<LogInspector> listParts() {
    return Stream.concat(listPartDirectories().stream(), Stream.of(directory))
        .map(path -> new LogInspector(disk, path))
        .filter(part -> !part.listSegmentStarts().isEmpty())
        .toList();
  }

  private static LogPosition getStart(LogInspector part) {
    return part.listSegmentStarts().getFirst();
  }
}
