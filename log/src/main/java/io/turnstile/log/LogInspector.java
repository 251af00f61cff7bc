package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reads and prunes the segment files of a change log without opening it, also while a process
 * writes it.
 */
public record LogInspector(Disk disk, Path directory) {
  /**
   * Returns the position after which each segment file begins, in ascending order. Throws {@link
   * MalformedDataException} if all files are missing, which purging never causes.
   */
  public List<LogPosition> listSegmentStarts() {
    List<Path> files = SegmentFile.listFiles(disk, directory);
    if (files.isEmpty() && hasLostAllSegments()) {
      throw new MalformedDataException("the segments in directory=" + directory + " are missing");
    }
    return files.stream().map(SegmentFile::getStart).toList();
  }

  /** Returns the position after which the oldest segment file begins. */
  public Optional<LogPosition> findFirstSegmentStart() {
    return SegmentFile.listFiles(disk, directory).stream().findFirst().map(SegmentFile::getStart);
  }

  /**
   * Throws {@link MalformedDataException} unless the segments reach back to {@code start}, or to
   * the position before which they were pruned.
   */
  public void checkSegmentsReach(LogPosition start) {
    // A concurrent prune writes its marker before it deletes, so the files are listed first.
    LogPosition firstStart = findFirstSegmentStart().orElse(LogPosition.MAX);
    LogPosition expectedStart = LogPosition.max(start, findPrunedPosition());
    if (firstStart.isAfter(expectedStart)) {
      throw new MalformedDataException(
          "path=" + SegmentFile.getPath(directory, expectedStart) + " is missing");
    }
  }

  /** Returns whether no segment file exists, although the manifest lists entries. */
  public boolean hasLostAllSegments() {
    return findManifest().stream()
            .flatMap(manifest -> manifest.segments().stream())
            .anyMatch(segment -> segment.sizeBytes() > 0)
        && SegmentFile.listFiles(disk, directory).isEmpty();
  }

  /** Returns the start of the manifest's first segment, whose file may be pruned or missing. */
  public Optional<Cursor> findManifestStart() {
    return findManifest()
        .flatMap(manifest -> manifest.segments().stream().findFirst())
        .map(Segment::start);
  }

  /** Returns the position of the last prune marker, or zero. Releases up to 0.3.0 wrote none. */
  public LogPosition findPrunedPosition() {
    return new SegmentMarkers(disk, directory).findPrunedPosition();
  }

  /** Returns the sync mark, or empty if the manifest is absent or damaged. */
  public Optional<LogPosition> findSyncMark() {
    return findCommitPoint().map(point -> point.cursor().position());
  }

  /** Returns the state at the sync mark, or empty if the manifest is absent or damaged. */
  public Optional<CommitPoint> findCommitPoint() {
    return findManifest().map(LogManifest::getCommitPoint);
  }

  /**
   * Visits the batches below the sync mark that hold a position from {@code from} through {@code
   * to}, and returns false as soon as {@code visitor} does. Throws {@link MalformedDataException}
   * at the first entry that is unreadable. Without a manifest, the log's end cannot be told from
   * damage, so reaching it throws too.
   */
  public boolean visitBatches(LogPosition from, LogPosition to, Predicate<Batch> visitor) {
    return visitRange(from, to, false, visitor);
  }

  /**
   * Like {@link #visitBatches}, for a log that holds only committed batches: it also visits the
   * intact ones beyond the sync mark.
   */
  public boolean visitIntactBatches(LogPosition from, LogPosition to, Predicate<Batch> visitor) {
    return visitRange(from, to, true, visitor);
  }

  /**
   * Prepares a log that holds only committed batches for {@link SegmentedChangeLog#open}, which
   * then removes at most a torn entry beyond the sync mark. Checks the size of each segment and the
   * contents of the last. If the manifest is damaged or omits an older file, reads all segments and
   * rebuilds it. Throws {@link MalformedDataException} and changes nothing if the log is damaged.
   */
  public void prepareCommittedLog() {
    List<LogPosition> starts = listSegmentStarts();
    if (starts.isEmpty()) {
      return;
    }
    List<Segment> marked =
        findManifest().map(LogManifest::segments).orElse(List.of()).stream()
            .filter(segment -> !segment.start().position().isBefore(starts.getFirst()))
            .toList();
    if (marked.isEmpty() || !marked.getFirst().start().position().equals(starts.getFirst())) {
      rebuildManifest(starts);
      return;
    }
    LogPosition lastStart = starts.getFirst();
    for (Segment segment : marked) {
      if (segment.sizeBytes() > 0) {
        lastStart = segment.start().position();
        Path path = SegmentFile.getPath(directory, lastStart);
        if (!disk.exists(path) || disk.getStatus(path).sizeBytes() < segment.sizeBytes()) {
          throw new MalformedDataException(
              "path=" + path + " is missing or shorter than sizeBytes=" + segment.sizeBytes());
        }
      }
    }
    var _ = visitIntactBatches(lastStart.plus(1), LogPosition.MAX, _ -> true);
  }

  private void rebuildManifest(List<LogPosition> starts) {
    List<Segment> segments = new ArrayList<>();
    CommitPoint point = null;
    for (LogPosition start : starts) {
      Path path = SegmentFile.getPath(directory, start);
      Segment segment = point == null ? null : Segment.createEmpty(point.cursor());
      try (var scanner = new SegmentFile.Scanner(disk, path, 0, Long.MAX_VALUE)) {
        for (Batch batch;
            (batch = scanner.readNext(point == null ? null : point.cursor())) != null; ) {
          if (point == null || segment == null) {
            point = CommitPoint.createInitial(batch.getPreviousCursor());
            segment = Segment.createEmpty(point.cursor());
          }
          point = point.advanceOver(batch);
          segment = segment.extendTo(point.cursor(), scanner.getOffset(), 0);
        }
      }
      if (segment == null
          || !segment.start().position().equals(start)
          || segment.sizeBytes() != disk.getStatus(path).sizeBytes()) {
        throw createDamageError(segment == null ? start : segment.end().position());
      }
      segments.add(segment);
    }
    LogPosition end = segments.getLast().end().position();
    if (findSyncMark().filter(end::isBefore).isPresent()) {
      throw createDamageError(end);
    }
    try (DiskFile file = disk.openForWriting(SegmentFile.getPath(directory, starts.getLast()))) {
      file.sync();
    }
    LogManifest.getFile(disk, directory)
        .write(LogManifest.create(segments, Objects.requireNonNull(point)));
  }

  private boolean visitRange(
      LogPosition from, LogPosition to, boolean shouldPassSyncMark, Predicate<Batch> visitor) {
    Optional<LogPosition> mark = findSyncMark();
    List<LogPosition> starts = listSegmentStarts();
    if (starts.isEmpty()) {
      return true;
    }
    LogPosition end = shouldPassSyncMark ? to : LogPosition.min(to, mark.orElse(to));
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
    if (position.isBefore(end)) {
      if (mark.isEmpty()) {
        throw new MalformedDataException(
            "the log in directory="
                + directory
                + " has no intact manifest, and may have lost records after position="
                + position);
      }
      if (position.isBefore(mark.get()) || position.isBefore(starts.getLast())) {
        throw createDamageError(position);
      }
    }
    return true;
  }

  private MalformedDataException createDamageError(LogPosition position) {
    return new MalformedDataException(
        "the log in directory="
            + directory
            + " is damaged, missing or from another history after position="
            + position);
  }

  /**
   * Deletes the segments that end before {@code position}, oldest first, but never the last. A
   * {@link SegmentScrubber} then takes none before the first remaining one for lost.
   */
  public int deleteSegmentsBefore(LogPosition position) {
    List<LogPosition> starts = listSegmentStarts();
    int count = (int) starts.stream().skip(1).filter(position::isAfter).count();
    if (starts.isEmpty() || starts.get(count).isAfter(position)) {
      return 0;
    }
    var markers = new SegmentMarkers(disk, directory);
    boolean isMarked = markers.tryMarkPrunedBefore(starts.get(count));
    for (LogPosition start : starts.subList(0, count)) {
      disk.deleteRecursively(SegmentFile.getPath(directory, start));
      disk.syncDirectory(directory);
      // A full disk may have refused the marker until now.
      isMarked = isMarked || markers.tryMarkPrunedBefore(starts.get(count));
    }
    return count;
  }

  /** Tells a {@link SegmentScrubber} that the whole directory is deleted on purpose. */
  public void tryMarkPruned() {
    new SegmentMarkers(disk, directory).tryMarkWholeLogPruned();
  }

  /**
   * Returns a scrubber for a log that is no longer written, from its oldest file on. Without a
   * manifest no extent is known, and it checks nothing.
   */
  public SegmentScrubber createScrubber() {
    LogPosition firstStart = listSegmentStarts().stream().findFirst().orElse(LogPosition.MAX);
    List<Segment> segments =
        findManifest().map(LogManifest::segments).orElse(List.of()).stream()
            .filter(segment -> !segment.start().position().isBefore(firstStart))
            .toList();
    return new SegmentScrubber(disk, directory, () -> segments);
  }

  private Optional<LogManifest> findManifest() {
    try {
      return LogManifest.read(disk, directory).map(LogManifest.Stored::manifest);
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }
}
