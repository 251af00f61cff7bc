package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Environment;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the segment files, and makes them follow the {@link BatchCache}. Thread-safe, except that
 * callers serialize {@link #reset} and {@link #purgeOldest}. Methods block.
 *
 * <p>An fsync costs about a third as much if the file's size and extents are unchanged. A voter
 * therefore overwrites purged segments, or zeros that it has written ahead. An old entry of a
 * recycled file is never valid, because it does not chain to the cursor before it.
 *
 * <p>Only the last two segments can hold uncommitted batches. Recovery relies on that if the
 * manifest is damaged.
 */
final class SegmentWriter {
  private static final Logger logger = LoggerFactory.getLogger(SegmentWriter.class);
  private static final int PREALLOCATION_BYTES = 256 << 10;

  private final Environment environment;
  private final Disk disk;
  private final Path directory;
  private final long segmentBytes;
  private final SegmentReader reader;
  private final BatchCache cache;

  /** Replaced under this object's lock. */
  private volatile List<Segment> segments = List.of();

  /**
   * The then last segment at each written batch boundary, from the committed watermark on: where a
   * truncation or the sync mark can end.
   */
  private final Deque<Segment> boundaries = new ArrayDeque<>();

  /** The written entries that {@link #takeUnindexedEntries} has not returned, in log order. */
  private final Deque<SegmentIndex.Entry> unindexedEntries = new ArrayDeque<>();

  /** The last segment's file, once it has been needed. */
  private @Nullable DiskFile file;

  private Optional<SegmentVerifier> verifier = Optional.empty();
  private Optional<SegmentScrubber> scrubber = Optional.empty();
  private Optional<Object> fileKey = Optional.empty();
  private long fileSizeBytes;
  private boolean isFileDirty;
  private boolean isDirectoryDirty;
  private boolean shouldRecycle;

  /** Whether a purged segment durably waits at its recycled path for the next {@link #openFile}. */
  private volatile boolean hasRecycledFile;

  /** See {@link LogRecovery.Result}. */
  private Optional<Runnable> pendingRewrite = Optional.empty();

  SegmentWriter(
      Environment environment,
      Path directory,
      long segmentBytes,
      SegmentReader reader,
      BatchCache cache) {
    this.environment = environment;
    disk = environment.getDisk();
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.reader = reader;
    this.cache = cache;
  }

  /** Continues the files of {@code recovered}. Follows the construction or {@link #unloadFiles}. */
  synchronized void loadFiles(LogRecovery.Result recovered) {
    segments = recovered.segments();
    boundaries.addAll(recovered.boundaries());
    addUnindexedEntries(recovered.suffix(), recovered.boundaries().stream().skip(1).toList());
    pendingRewrite = recovered.pendingRewrite();
  }

  /** Closes and forgets all segment files, and leaves them on disk. */
  synchronized void unloadFiles() {
    closeFile();
    pendingRewrite = Optional.empty();
    segments = List.of();
    boundaries.clear();
    unindexedEntries.clear();
    isDirectoryDirty = false;
    reader.forgetBefore(LogPosition.MAX);
    deleteRecycledFile();
  }

  /** Must precede the first write. */
  synchronized SegmentScrubber enableVerification(LogPosition verifiedPosition) {
    verifier = Optional.of(new SegmentVerifier(disk, directory, verifiedPosition));
    scrubber = Optional.of(new SegmentScrubber(disk, directory, this::getSegments));
    return scrubber.get();
  }

  /** See {@link SegmentVerifier#verifyRecentSegments}. */
  synchronized void verifyRecentSegments() {
    if (!segments.isEmpty()) {
      verifier.orElseThrow().verifyRecentSegments(segments);
    }
  }

  List<Segment> getSegments() {
    return segments;
  }

  /** Returns the segment that holds the batch after {@code position}. */
  Optional<Segment> findSegment(LogPosition position) {
    return segments.reversed().stream()
        .filter(
            segment ->
                !position.isBefore(segment.start().position())
                    && position.isBefore(segment.end().position()))
        .findFirst();
  }

  /**
   * Writes the cache's unwritten batches, and returns a commit point that the files now reach.
   * After a failure, the next call overwrites the partial entries.
   */
  synchronized CommitPoint write(boolean shouldPreallocate) {
    BatchCache.Unwritten unwritten = cache.getUnwritten();
    if (unwritten.start().equals(LogState.NO_CURSOR)) {
      return unwritten.commitPoint();
    }
    pendingRewrite.ifPresent(Runnable::run);
    pendingRewrite = Optional.empty();
    if (!segments.getLast().end().equals(unwritten.start())) {
      truncateAfter(unwritten.start());
    }
    LogPosition committed = unwritten.commitPoint().cursor().position();
    for (List<Batch> rest = unwritten.batches(); !rest.isEmpty(); ) {
      if (segments.getLast().sizeBytes() >= segmentBytes) {
        startSegment(committed);
      }
      rest = rest.subList(writeToLastSegment(rest, shouldPreallocate), rest.size());
      cache.markWritten(segments.getLast().end());
    }
    // A truncation can return to the start, if the cache has ignored a call of markWritten.
    LogPosition readable = cache.getReadablePosition();
    while (boundaries.getFirst().end().position().isBefore(committed)
        && boundaries.getFirst().end().position().isBefore(readable)) {
      boundaries.removeFirst();
    }
    return unwritten.commitPoint();
  }

  /** Like {@link #write}, but also syncs. */
  synchronized CommitPoint flush(boolean shouldPreallocate) {
    CommitPoint point = write(shouldPreallocate);
    syncLastSegment();
    cache.markSynced();
    return point;
  }

  /** Flushes, and returns the manifest that describes the result. */
  synchronized LogManifest flushForManifest() {
    CommitPoint point = flush(false);
    return LogManifest.create(Segment.listThrough(segments, findBoundary(point.cursor())), point);
  }

  /** Removes and returns the unindexed entries that end at or before {@code committed}. */
  synchronized List<SegmentIndex.Entry> takeUnindexedEntries(LogPosition committed) {
    List<SegmentIndex.Entry> entries = new ArrayList<>();
    while (!unindexedEntries.isEmpty()
        && !unindexedEntries.getFirst().getEndPosition().isAfter(committed)) {
      entries.add(unindexedEntries.removeFirst());
    }
    return entries;
  }

  /** {@code ends} has the then last segment after each of {@code batches}. */
  private void addUnindexedEntries(List<Batch> batches, List<Segment> ends) {
    for (int i = 0; i < ends.size(); i++) {
      Segment end = ends.get(i);
      if (end.sizeBytes() > 0) {
        unindexedEntries.add(
            SegmentIndex.Entry.create(end.start(), batches.get(i), end.sizeBytes()));
      }
    }
  }

  /** Deletes all files, and starts again at {@code cursor}. */
  synchronized void reset(Cursor cursor) {
    unloadFiles();
    disk.listDirectory(directory, SegmentFile.DERIVED_NAME_PATTERN)
        .forEach(disk::deleteRecursively);
    SegmentFile.listFiles(disk, directory).forEach(disk::deleteRecursively);
    syncDirectory();
    segments = List.of(Segment.createEmpty(cursor));
    boundaries.add(segments.getLast());
  }

  /**
   * Directs further writes to a new file, unless that would leave three with uncommitted batches.
   */
  synchronized void startSegment(LogPosition committed) {
    Segment previous = segments.getLast();
    if (previous.sizeBytes() > 0 && !previous.start().position().isAfter(committed)) {
      syncLastSegment();
      verifier.ifPresent(enabled -> enabled.checkWritable(previous));
      closeFile();
      Segment next = Segment.createEmpty(previous.end());
      segments = Stream.concat(segments.stream(), Stream.of(next)).toList();
      boundaries.removeLast();
      boundaries.add(next);
    }
  }

  /** Removes the oldest segment, which must not be the last one in the manifest. */
  void purgeOldest(boolean isDiskLow) {
    Segment oldest;
    boolean isRecycled;
    synchronized (this) {
      oldest = segments.getFirst();
      segments = List.copyOf(segments.subList(1, segments.size()));
      isRecycled = shouldRecycle && !hasRecycledFile && !isDiskLow;
      shouldRecycle = false;
    }
    reader.forgetBefore(oldest.end().position());
    isRecycled = isRecycled && disk.exists(getPath(oldest));
    if (isRecycled) {
      disk.rename(getPath(oldest), SegmentFile.getRecycledPath(directory));
    } else {
      disk.deleteRecursively(getPath(oldest));
    }
    SegmentFile.getDerivedPaths(directory, oldest).forEach(disk::deleteRecursively);
    // Otherwise a later deletion could survive power loss without this one, and look like damage.
    syncDirectory();
    if (isRecycled) {
      hasRecycledFile = true;
    }
  }

  synchronized void deleteRecycledFile() {
    if (hasRecycledFile) {
      hasRecycledFile = false;
      disk.deleteRecursively(SegmentFile.getRecycledPath(directory));
    }
  }

  /** Releases the unused end of the last file, and closes it. */
  synchronized void close() {
    if (file != null) {
      file.truncate(segments.getLast().sizeBytes());
      closeFile();
    }
  }

  /** Writes at least one batch, and returns how many it wrote. */
  private int writeToLastSegment(List<Batch> batches, boolean shouldPreallocate) {
    Segment segment = segments.getLast();
    long startOffset = segment.sizeBytes();
    long epochMicros = environment.getClock().getEpochMicros();
    List<Segment> newBoundaries = new ArrayList<>();
    do {
      Batch batch = batches.get(newBoundaries.size());
      long endOffset = segment.sizeBytes() + SegmentFile.getEntryBytes(batch);
      segment = segment.extendTo(batch.getEndCursor(), endOffset, epochMicros);
      newBoundaries.add(segment);
    } while (newBoundaries.size() < batches.size() && segment.sizeBytes() < segmentBytes);
    DiskFile output = openFile();
    isFileDirty = true;
    Runnable write =
        () ->
            SegmentFile.writeEntries(output, startOffset, batches.subList(0, newBoundaries.size()));
    verifier.ifPresentOrElse(
        enabled ->
            enabled.runCheckedWrite(
                output,
                segments.getLast(),
                () -> scrubber.orElseThrow().runOwnWrite(segments.getLast(), write)),
        write);
    long endOffset = segment.sizeBytes();
    // Zeros double the bytes written, which pays only for writes that are much smaller.
    if (shouldPreallocate
        && endOffset > fileSizeBytes
        && endOffset - startOffset < PREALLOCATION_BYTES / 4) {
      int zeroCount = Math.clamp(segmentBytes - endOffset, 0, PREALLOCATION_BYTES);
      output.writeFully(ByteBuffer.allocate(zeroCount), endOffset);
      fileSizeBytes = endOffset + zeroCount;
    }
    shouldRecycle |= shouldPreallocate;
    boundaries.addAll(newBoundaries);
    addUnindexedEntries(batches, newBoundaries);
    segments = Segment.listThrough(segments, segment);
    return newBoundaries.size();
  }

  /** Removes uncommitted batches. The next sync makes that durable, with their replacements. */
  private void truncateAfter(Cursor cursor) {
    Segment boundary = findBoundary(cursor);
    unindexedEntries.removeIf(entry -> entry.getEndPosition().isAfter(cursor.position()));
    for (Segment segment : segments.reversed()) {
      if (segment.start().position().isAfter(boundary.start().position())) {
        closeFile();
        disk.deleteRecursively(getPath(segment));
        syncDirectory();
      }
    }
    segments = Segment.listThrough(segments, boundary);
    while (!boundaries.getLast().equals(boundary)) {
      boundaries.removeLast();
    }
    isFileDirty = true;
    openFile().truncate(boundary.sizeBytes());
    fileSizeBytes = boundary.sizeBytes();
  }

  private Segment findBoundary(Cursor cursor) {
    return boundaries.stream()
        .filter(boundary -> boundary.end().equals(cursor))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no written batch ends at cursor=" + cursor));
  }

  private DiskFile openFile() {
    if (file == null) {
      Path path = getPath(segments.getLast());
      isDirectoryDirty = true;
      if (hasRecycledFile && segments.getLast().sizeBytes() == 0) {
        hasRecycledFile = false;
        disk.rename(SegmentFile.getRecycledPath(directory), path);
      }
      file = disk.openForWriting(path);
      fileSizeBytes = file.getSizeBytes();
      fileKey = disk.findFileKey(path);
      verifier.ifPresent(enabled -> enabled.recordOpen(path));
    }
    return file;
  }

  private void closeFile() {
    DiskFile closed = file;
    file = null;
    verifier.ifPresent(SegmentVerifier::recordClose);
    isFileDirty = false;
    if (closed != null) {
      closed.close();
    }
  }

  private void syncLastSegment() {
    if (isFileDirty) {
      syncOrHalt(openFile()::sync, getPath(segments.getLast()));
      isFileDirty = false;
    }
    if (file != null && verifier.isEmpty() && isUnlinked(getPath(segments.getLast()))) {
      restoreLastSegment(file);
    }
    if (isDirectoryDirty) {
      syncDirectory();
      isDirectoryDirty = false;
    }
  }

  /**
   * Returns whether {@code path} no longer names the open file. A failed lookup is no evidence of
   * that, and must not stop the writes.
   */
  private boolean isUnlinked(Path path) {
    try {
      return !disk.exists(path) || !disk.findFileKey(path).equals(fileKey);
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  /** Copies a segment that another process has deleted or replaced back to its path. */
  private void restoreLastSegment(DiskFile deletedFile) {
    Segment segment = segments.getLast();
    Path temporaryPath = LogRecovery.getTemporaryPath(directory);
    try {
      disk.deleteRecursively(temporaryPath);
      try (DiskFile output = disk.openForWriting(temporaryPath)) {
        SegmentFile.copyBytes(deletedFile, 0, output, 0, segment.sizeBytes());
        output.sync();
      }
      disk.rename(temporaryPath, getPath(segment));
    } catch (UncheckedIOException e) {
      disk.deleteRecursively(temporaryPath);
      throw e;
    }
    isDirectoryDirty = true;
    closeFile();
    var _ = openFile();
    logger.warn(
        "Restored the open log segment path={}, which was deleted or replaced", getPath(segment));
  }

  private void syncDirectory() {
    syncOrHalt(() -> disk.syncDirectory(directory), directory);
  }

  /** After a failed fsync the kernel has marked the pages clean, so a retry would prove nothing. */
  private void syncOrHalt(Runnable sync, Path path) {
    try {
      sync.run();
    } catch (UncheckedIOException e) {
      environment.halt("fsync failed on path=" + path, e);
      throw e;
    }
  }

  private Path getPath(Segment segment) {
    return SegmentFile.getPath(directory, segment.start());
  }
}
