package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lost and damaged segments of a log that no peer repairs, with bounded work in each
 * step. It reads a segment again once another process has changed its modification time, and all
 * others in a slow cycle. Only the contents decide, and pruned segments do not count.
 *
 * <p>A finding throws {@link MalformedDataException}, and leaves a marker so that the next process
 * reads that segment first. Thread-safe.
 */
public final class SegmentScrubber {
  static final int STATUS_CHECKS_PER_STEP = 64;
  static final long MODIFIED_BYTES_PER_STEP = 8 << 20;
  static final long CYCLE_BYTES_PER_STEP = 1 << 20;

  /** The progress of one read through {@code segment}. */
  private static final class Scan {
    final Segment segment;
    Cursor cursor;
    long offset;

    Scan(Segment segment) {
      this.segment = segment;
      cursor = segment.start();
    }

    boolean isDone() {
      return offset == segment.sizeBytes();
    }
  }

  private final Disk disk;
  private final Path directory;
  private final SegmentMarkers markers;
  private final Supplier<List<Segment>> segmentSupplier;
  private final NavigableMap<LogPosition, Long> modifiedNanosByStart = new TreeMap<>();
  private final NavigableSet<LogPosition> modifiedStarts = new TreeSet<>();

  /** The segments that start before this position are known to be pruned. */
  private LogPosition prunedPosition = LogPosition.ZERO;

  private int nextStatusIndex;
  private @Nullable Scan modifiedScan;
  private @Nullable Scan cycleScan;

  SegmentScrubber(Disk disk, Path directory, Supplier<List<Segment>> segmentSupplier) {
    this.disk = disk;
    this.directory = directory;
    this.segmentSupplier = segmentSupplier;
    markers = new SegmentMarkers(disk, directory);
  }

  /**
   * Must precede the first step. Checks the size of each segment, and reads those that an earlier
   * process has found damaged.
   */
  public synchronized void checkMarkedSegments() {
    List<LogPosition> markedStarts = markers.listDamagedStarts();
    for (LogPosition start : markedStarts) {
      if (!disk.exists(SegmentFile.getPath(directory, start))) {
        reportUnlessPruned(start, "is missing");
      }
    }
    modifiedStarts.addAll(markedStarts);
    checkModifiedSegments();
    markedStarts.forEach(markers::clearDamage);
  }

  /** Checks the status of each segment, and reads the modified ones. The work is not bounded. */
  public synchronized void checkModifiedSegments() {
    listSegments().forEach(this::checkStatus);
    readModifiedSegments(Long.MAX_VALUE);
  }

  /** Can exceed each of its byte limits by one entry. */
  public synchronized void runStep() {
    List<Segment> segments = listSegments();
    for (int count = Math.min(STATUS_CHECKS_PER_STEP, segments.size()); count > 0; count--) {
      nextStatusIndex %= segments.size();
      checkStatus(segments.get(nextStatusIndex++));
    }
    readModifiedSegments(MODIFIED_BYTES_PER_STEP);
    continueCycle();
  }

  /** Runs {@code write}, which appends to {@code last}, and does not count it as a modification. */
  synchronized void runOwnWrite(Segment last, Runnable write) {
    Path path = SegmentFile.getPath(directory, last.start());
    recordModifiedTime(getStart(last), disk.getStatus(path));
    write.run();
    modifiedNanosByStart.put(getStart(last), disk.getStatus(path).modifiedNanos());
  }

  private void recordModifiedTime(LogPosition start, Disk.FileStatus status) {
    Long previousNanos = modifiedNanosByStart.put(start, status.modifiedNanos());
    if (previousNanos != null && previousNanos != status.modifiedNanos()) {
      modifiedStarts.add(start);
    }
  }

  private void checkStatus(Segment segment) {
    try {
      Disk.FileStatus status = disk.getStatus(SegmentFile.getPath(directory, segment.start()));
      if (status.sizeBytes() < segment.sizeBytes()) {
        reportUnlessPruned(getStart(segment), "is shorter than sizeBytes=" + segment.sizeBytes());
      }
      recordModifiedTime(getStart(segment), status);
    } catch (UncheckedIOException e) {
      handleReadFailure(segment, e);
    }
  }

  private void readModifiedSegments(long maxBytes) {
    long remainingBytes = maxBytes;
    while (remainingBytes > 0 && (modifiedScan != null || !modifiedStarts.isEmpty())) {
      Scan scan = modifiedScan;
      if (scan == null) {
        LogPosition start = modifiedStarts.removeLast();
        scan = findSegmentBefore(start.plus(1)).map(Scan::new).orElse(null);
      }
      remainingBytes -= scan == null ? 0 : continueScan(scan, remainingBytes);
      modifiedScan = scan == null || scan.isDone() ? null : scan;
    }
  }

  /** A cycle begins with the newest segment, which every backup needs. */
  private void continueCycle() {
    if (cycleScan == null) {
      cycleScan = findSegmentBefore(LogPosition.MAX).map(Scan::new).orElse(null);
    }
    long remainingBytes = CYCLE_BYTES_PER_STEP;
    while (remainingBytes > 0 && cycleScan != null) {
      Scan scan = cycleScan;
      remainingBytes -= continueScan(scan, remainingBytes);
      if (scan.isDone()) {
        cycleScan = findSegmentBefore(getStart(scan.segment)).map(Scan::new).orElse(null);
      }
    }
  }

  /** Returns the number of bytes read. */
  private long continueScan(Scan scan, long maxBytes) {
    Segment segment = scan.segment;
    long startOffset = scan.offset;
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, startOffset, segment.sizeBytes())) {
      for (Batch batch; (batch = scanner.readNext(scan.cursor)) != null; ) {
        scan.cursor = batch.getEndCursor();
        scan.offset = scanner.getOffset();
        if (!scan.isDone() && scan.offset - startOffset >= maxBytes) {
          return scan.offset - startOffset;
        }
      }
      if (!scan.cursor.equals(segment.end())) {
        reportUnlessPruned(
            getStart(segment),
            "is damaged or from another history after position=" + scan.cursor.position());
      }
    } catch (UncheckedIOException e) {
      handleReadFailure(segment, e);
    }
    long byteCount = scan.offset - startOffset;
    scan.offset = segment.sizeBytes();
    return byteCount;
  }

  /**
   * An I/O error can be transient, so it is rethrown, and the next process reads the file again.
   */
  private void handleReadFailure(Segment segment, UncheckedIOException failure) {
    if (disk.exists(SegmentFile.getPath(directory, segment.start()))) {
      markers.tryMarkDamage(getStart(segment));
      throw failure;
    }
    reportUnlessPruned(getStart(segment), "was deleted or moved");
  }

  private void reportUnlessPruned(LogPosition start, String problem) {
    if (start.isBefore(prunedPosition)) {
      return;
    }
    prunedPosition = markers.findPrunedPosition();
    modifiedNanosByStart.headMap(prunedPosition).clear();
    if (!start.isBefore(prunedPosition)) {
      markers.tryMarkDamage(start);
      throw new MalformedDataException(
          "path=" + SegmentFile.getPath(directory, start) + " " + problem);
    }
  }

  private Optional<Segment> findSegmentBefore(LogPosition position) {
    return listSegments().reversed().stream()
        .filter(segment -> getStart(segment).isBefore(position))
        .findFirst();
  }

  private List<Segment> listSegments() {
    List<Segment> segments = new ArrayList<>(segmentSupplier.get());
    segments.removeIf(
        segment -> segment.sizeBytes() == 0 || getStart(segment).isBefore(prunedPosition));
    return segments;
  }

  private static LogPosition getStart(Segment segment) {
    return segment.start().position();
  }
}
