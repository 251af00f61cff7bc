package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the extent of a change log at start. It reads only what lies beyond the sync mark. */
final class LogRecovery {
  private static final Logger logger = LoggerFactory.getLogger(LogRecovery.class);
  private static final int REWRITE_BUFFER_BYTES = 1 << 20;
  private static final String COPY_SUFFIX = ".copy";
  static final String COPY_NAME_PATTERN =
      "(partial|" + SegmentFile.NAME_PATTERN + "\\.\\d+)" + Pattern.quote(COPY_SUFFIX);

  /**
   * A recovered log.
   *
   * @param manifest describes the committed part
   * @param suffix the batches after that part
   * @param boundaries the then last segment before the suffix, and after each of its batches
   * @param pendingRewrite must succeed before the suffix counts as durable, and before any write
   */
  record Result(
      List<Segment> segments,
      LogManifest manifest,
      List<Batch> suffix,
      List<Segment> boundaries,
      Optional<Runnable> pendingRewrite) {}

  private final Disk disk;
  private final Path directory;
  private final long epochMicros;
  private final List<Segment> segments = new ArrayList<>();
  private final List<Batch> suffix = new ArrayList<>();
  private final List<Segment> boundaries = new ArrayList<>();
  private CommitPoint commitPoint = LogManifest.EMPTY.getCommitPoint();

  /** Read only if both manifests are lost. Applies once the scan reaches its cursor. */
  private Optional<CommitPoint> headerPoint = Optional.empty();

  private boolean isVersion1;
  private boolean isEarlierVersion;
  private Optional<Runnable> pendingRewrite = Optional.empty();

  private LogRecovery(Environment environment, Path directory) {
    disk = environment.getDisk();
    this.directory = directory;
    epochMicros = environment.getClock().getEpochMicros();
  }

  /** Cuts a torn tail, deletes files outside the log, and syncs the rest if the disk has space. */
  static Result recover(Environment environment, Path directory) {
    return new LogRecovery(environment, directory).recoverLog();
  }

  private Result recoverLog() {
    if (!disk.exists(directory)) {
      return new Result(List.of(), LogManifest.EMPTY, suffix, boundaries, pendingRewrite);
    }
    loadManifest();
    if (!segments.isEmpty()) {
      dropPurgedPrefix();
      scanBeyondSyncMark();
    }
    List<Segment> committedSegments =
        segments.isEmpty() ? List.of() : Segment.listThrough(segments, boundaries.getFirst());
    trimDerivedFiles(committedSegments);
    deleteOrphans();
    var manifest = LogManifest.create(committedSegments, commitPoint);
    if (isEarlierVersion) {
      // Before any batch is written that an earlier release would cut off, or take for committed.
      LogManifest.getFile(disk, directory).write(manifest);
    }
    return new Result(List.copyOf(segments), manifest, suffix, boundaries, pendingRewrite);
  }

  private void loadManifest() {
    try {
      Optional<LogManifest.Stored> stored = LogManifest.read(disk, directory);
      if (stored.isPresent()) {
        segments.addAll(stored.get().manifest().segments());
        commitPoint = stored.get().manifest().getCommitPoint();
        isVersion1 = stored.get().isVersion1();
        isEarlierVersion = stored.get().version() < LogManifest.FORMAT_VERSION;
        return;
      }
    } catch (MalformedDataException e) {
      logger.warn("Rebuilding the change log manifest from its segments: {}", e.getMessage());
    }
    if (loadManifestCopy()) {
      return;
    }
    for (Path path : SegmentFile.listFiles(disk, directory)) {
      try (var scanner = new SegmentFile.Scanner(disk, path, 0, Long.MAX_VALUE)) {
        Batch first = scanner.readNext(null);
        // A recycled file can still begin with an entry of its previous name.
        if (first != null
            && SegmentFile.getPath(directory, first.getPreviousCursor()).equals(path)) {
          segments.add(Segment.createEmpty(first.getPreviousCursor()));
          commitPoint = CommitPoint.createInitial(first.getPreviousCursor());
          headerPoint = SegmentHeader.findNewestPoint(disk, directory);
          applyHeaderAt(commitPoint.cursor());
          return;
        }
      }
    }
  }

  /** The copy has the voters of purged batches, and bounds the suffix that is read into memory. */
  private boolean loadManifestCopy() {
    try {
      Optional<LogManifest> copy = LogManifest.readCopy(disk, directory);
      if (copy.isPresent()) {
        segments.addAll(copy.get().segments());
        commitPoint = copy.get().getCommitPoint();
      }
      return copy.isPresent();
    } catch (MalformedDataException e) {
      logger.warn("Ignoring the copy of the change log manifest: {}", e.getMessage());
      return false;
    }
  }

  /** Purging deletes files before it rewrites the manifest, which a full disk could prevent. */
  private void dropPurgedPrefix() {
    while (segments.size() > 1 && !disk.exists(getPath(segments.getFirst()))) {
      segments.removeFirst();
    }
  }

  private void scanBeyondSyncMark() {
    boundaries.add(segments.getLast());
    while (true) {
      Segment segment = scanSegment(segments.removeLast());
      segments.add(segment);
      Segment next = Segment.createEmpty(segment.end());
      if (segment.sizeBytes() == 0 || !disk.exists(getPath(next))) {
        return;
      }
      // The writer starts a segment only once the previous one is synced, and its start committed.
      pendingRewrite = Optional.empty();
      commitThrough(segment.start().position());
      segments.add(next);
      boundaries.set(boundaries.size() - 1, next);
    }
  }

  private Segment scanSegment(Segment marked) {
    Path path = getPath(marked);
    if (!disk.exists(path)) {
      return marked;
    }
    Path copyPath = Path.of(path + "." + marked.sizeBytes() + COPY_SUFFIX);
    restoreCopy(copyPath, path, marked.sizeBytes());
    Segment segment = marked;
    try (var scanner = new SegmentFile.Scanner(disk, path, marked.sizeBytes(), Long.MAX_VALUE)) {
      for (Batch batch; (batch = scanner.readNext(segment.end())) != null; ) {
        segment = segment.extendTo(batch.getEndCursor(), scanner.getOffset(), epochMicros);
        suffix.add(batch);
        boundaries.add(segment);
        applyHeaderAt(segment.end());
        if (isVersion1) {
          commitThrough(segment.end().position());
        }
      }
    } catch (UncheckedIOException e) {
      // The error can end, so cutting the log here could delete the only copy of commits.
      throw new UncheckedIOException(
          "cannot read the change log after offset=%d of path=%s: %s"
              .formatted(segment.sizeBytes(), path, e.getMessage()),
          Objects.requireNonNull(e.getCause()));
    }
    try (DiskFile file = disk.openForWriting(path)) {
      if (file.getSizeBytes() > segment.sizeBytes()) {
        file.truncate(segment.sizeBytes());
      }
    }
    long lengthBytes = segment.sizeBytes() - marked.sizeBytes();
    if (hasSpaceForCopy(lengthBytes)) {
      rewriteRange(path, marked.sizeBytes(), lengthBytes, copyPath);
    } else if (!isVersion1) {
      pendingRewrite =
          Optional.of(
              () -> {
                restoreCopy(copyPath, path, marked.sizeBytes());
                rewriteRange(path, marked.sizeBytes(), lengthBytes, copyPath);
                disk.syncDirectory(directory);
              });
    }
    return segment;
  }

  private void applyHeaderAt(Cursor cursor) {
    if (headerPoint.isPresent() && headerPoint.get().cursor().equals(cursor)) {
      commitThrough(cursor.position());
      commitPoint = headerPoint.get();
    }
  }

  /** Repairs what an interrupted {@link #rewriteRange} may have torn. */
  private void restoreCopy(Path copyPath, Path path, long offset) {
    if (disk.exists(copyPath)) {
      disk.syncDirectory(directory);
      copyRange(copyPath, 0, path, offset, disk.getStatus(copyPath).sizeBytes());
    }
  }

  private void commitThrough(LogPosition position) {
    int batchCount = 0;
    while (commitPoint.cursor().position().isBefore(position)) {
      commitPoint = commitPoint.advanceOver(suffix.get(batchCount++));
    }
    suffix.subList(0, batchCount).clear();
    boundaries.subList(0, batchCount).clear();
  }

  /**
   * After a failed fsync, Linux keeps the pages cached and marks them clean. They read as valid,
   * but a later fsync writes them only if they have been modified again. The range also has
   * acknowledged batches, which a torn write could damage, so it is first saved in {@code
   * copyPath}.
   */
  private void rewriteRange(Path path, long offset, long lengthBytes, Path copyPath) {
    if (!hasSpaceForCopy(lengthBytes)) {
      throw new UncheckedIOException(
          new IOException(
              "no space for a copy of the last lengthBytes=" + lengthBytes + " of path=" + path));
    }
    if (lengthBytes > 0) {
      Path temporaryPath = getTemporaryPath(directory);
      disk.deleteRecursively(temporaryPath);
      copyRange(path, offset, temporaryPath, 0, lengthBytes);
      disk.rename(temporaryPath, copyPath);
      disk.syncDirectory(directory);
    }
    copyRange(path, offset, path, offset, lengthBytes);
    disk.deleteRecursively(copyPath);
  }

  /** Returns the path of an unfinished copy, which the next start deletes. */
  static Path getTemporaryPath(Path directory) {
    return directory.resolve("partial" + COPY_SUFFIX);
  }

  private boolean hasSpaceForCopy(long lengthBytes) {
    return lengthBytes == 0
        || disk.getFreeBytes(directory) > 2 * lengthBytes + REWRITE_BUFFER_BYTES;
  }

  /** Also syncs the target. */
  private void copyRange(
      Path source, long sourceOffset, Path target, long targetOffset, long lengthBytes) {
    try (DiskFile input = disk.openForReading(source);
        DiskFile output = disk.openForWriting(target)) {
      SegmentFile.copyBytes(input, sourceOffset, output, targetOffset, lengthBytes);
      output.sync();
    }
  }

  /** Leaves index records only for the entries of {@code committedSegments}. */
  private void trimDerivedFiles(List<Segment> committedSegments) {
    Set<Path> retained =
        committedSegments.stream()
            .flatMap(segment -> SegmentFile.getDerivedPaths(directory, segment).stream())
            .collect(Collectors.toSet());
    disk.listDirectory(directory, SegmentFile.DERIVED_NAME_PATTERN).stream()
        .filter(path -> !retained.contains(path))
        .forEach(disk::deleteRecursively);
    if (!committedSegments.isEmpty()) {
      SegmentIndexer.truncateIndex(disk, directory, committedSegments.getLast());
    }
  }

  private void deleteOrphans() {
    Set<Path> retained = segments.stream().map(this::getPath).collect(Collectors.toSet());
    SegmentFile.listFiles(disk, directory).stream()
        .filter(path -> !retained.contains(path))
        .forEach(disk::deleteRecursively);
    disk.listDirectory(directory, COPY_NAME_PATTERN).forEach(disk::deleteRecursively);
    disk.deleteRecursively(SegmentFile.getRecycledPath(directory));
    disk.syncDirectory(directory);
  }

  private Path getPath(Segment segment) {
    return SegmentFile.getPath(directory, segment.start());
  }
}
