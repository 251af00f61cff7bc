package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and prunes the segment files of a change log without opening it, also while a process
 * writes it.
 */
public record LogInspector(Disk disk, Path directory) {
  private static final Logger logger = LoggerFactory.getLogger(LogInspector.class);

  /**
   * Returns the position after which each segment file begins, in ascending order. Throws {@link
   * MalformedDataException} if all files are missing, which purging never causes.
   */
  public List<LogPosition> listSegmentStarts() {
    List<Path> files = SegmentFile.listFiles(disk, directory);
    if (files.isEmpty()
        && findManifest().stream()
            .flatMap(manifest -> manifest.segments().stream())
            .anyMatch(segment -> segment.sizeBytes() > 0)) {
      throw new MalformedDataException("the segments in directory=" + directory + " are missing");
    }
    return files.stream().map(SegmentFile::getStart).toList();
  }

  /** Returns the sync mark, or empty if the manifest is absent or damaged. */
  public Optional<LogPosition> findMark() {
    return findManifest().map(manifest -> manifest.getCommitPoint().cursor().position());
  }

  /**
   * Visits the batches below the sync mark that hold a position from {@code from} through {@code
   * to}, and returns false as soon as {@code visitor} does. Throws {@link MalformedDataException}
   * at the first entry that is unreadable.
   */
  public boolean visitBatches(LogPosition from, LogPosition to, Predicate<Batch> visitor) {
    Optional<LogPosition> mark = findMark();
    List<LogPosition> starts = listSegmentStarts();
    if (starts.isEmpty()) {
      return true;
    }
    if (mark.isEmpty()) {
      logger.warn(
          "directory={} has no intact manifest, so a missing end of its log cannot be detected",
          directory);
    }
    LogPosition end = LogPosition.min(to, mark.orElse(to));
    LogPosition position =
        starts.reversed().stream().filter(from::isAfter).findFirst().orElse(starts.getFirst());
    Cursor cursor = null;
    for (LogPosition start : starts) {
      if (!start.equals(position)) {
        continue;
      }
      try (var scanner =
          new SegmentFile.Scanner(disk, SegmentFile.getPath(directory, start), 0, Long.MAX_VALUE)) {
        for (Batch batch;
            position.isBefore(end)
                && (batch = scanner.readNext(cursor)) != null
                && batch.getPreviousCursor().position().equals(position); ) {
          cursor = batch.getEndCursor();
          position = cursor.position();
          if (!position.isBefore(from) && !visitor.test(batch)) {
            return false;
          }
        }
      }
    }
    if (position.isBefore(LogPosition.min(to, mark.orElse(starts.getLast())))) {
      throw new MalformedDataException(
          "the log in directory="
              + directory
              + " is damaged, missing or from another history after position="
              + position);
    }
    return true;
  }

  /**
   * Deletes the segments that end before {@code position}, oldest first. Only {@link
   * LogPosition#MAX} includes the last.
   */
  public int deleteSegmentsBefore(LogPosition position) {
    List<LogPosition> starts = listSegmentStarts();
    int count =
        position.equals(LogPosition.MAX)
            ? starts.size()
            : (int) starts.stream().skip(1).filter(position::isAfter).count();
    if (count == starts.size()) {
      disk.deleteRecursively(LogManifest.getFile(disk, directory).path());
    }
    for (LogPosition start : starts.subList(0, count)) {
      disk.deleteRecursively(SegmentFile.getPath(directory, start));
      disk.syncDirectory(directory);
    }
    return count;
  }

  private Optional<LogManifest> findManifest() {
    try {
      return LogManifest.read(disk, directory).map(LogManifest.Stored::manifest);
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }
}
