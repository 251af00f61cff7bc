package io.turnstile.log;

import io.turnstile.log.SegmentIndex.Entry;
import io.turnstile.log.SegmentReader.Location;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link SegmentIndex} files, and fills their gaps from the segments. An I/O error only
 * leaves a gap. Guarded by the log's maintenance lock, which no commit takes. Methods block.
 */
final class SegmentIndexer {
  static final String TEMPORARY_NAME = "partial" + SegmentIndex.SUFFIX;

  private static final Logger logger = LoggerFactory.getLogger(SegmentIndexer.class);
  private static final long SCAN_BYTES_PER_STEP = 8 << 20;

  private final Disk disk;
  private final Path directory;

  /** The indexes of the segments that start at or after this position need no check. */
  private LogPosition checkedPosition = LogPosition.MAX;

  /** What the current {@link #runStep} may still read from its segment. */
  private long remainingScanBytes;

  SegmentIndexer(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /**
   * Durably removes the records after the end of {@code segment}. A start takes their entries for
   * uncommitted, so a forced recovery can replace them.
   */
  static void truncateIndex(Disk disk, Path directory, Segment segment) {
    Path path = SegmentIndex.getPath(directory, segment.start());
    if (!disk.exists(path)) {
      return;
    }
    long sizeBytes =
        SegmentIndex.findNeighbors(disk, directory, segment.start(), segment.end().position())
                .floorRecordCount()
            * SegmentIndex.RECORD_BYTES;
    if (disk.getStatus(path).sizeBytes() > sizeBytes) {
      try (DiskFile file = disk.openForWriting(path)) {
        file.truncate(sizeBytes);
        file.sync();
      } catch (UncheckedIOException e) {
        disk.deleteRecursively(path);
      }
    }
  }

  /** Makes {@link #runStep} check every index again. */
  void restartChecks() {
    checkedPosition = LogPosition.MAX;
  }

  /** Appends and syncs the records of {@code entries}, which are committed and in log order. */
  void appendEntries(List<Entry> entries) {
    for (int index = 0; index < entries.size(); ) {
      Cursor start = entries.get(index).segmentStart();
      var records = new ByteArrayOutputStream();
      while (index < entries.size() && entries.get(index).segmentStart().equals(start)) {
        records.writeBytes(entries.get(index++).encode());
      }
      Path path = SegmentIndex.getPath(directory, start);
      try (DiskFile file = disk.openForWriting(path)) {
        long offset = file.getSizeBytes() / SegmentIndex.RECORD_BYTES * SegmentIndex.RECORD_BYTES;
        file.writeFully(ByteBuffer.wrap(records.toByteArray()), offset);
        file.sync();
      } catch (UncheckedIOException e) {
        logger.debug("Cannot append to path={}: {}", path, e.getMessage());
        restartChecks();
      }
    }
  }

  /**
   * Checks the index of the newest unchecked one of {@code segments}, which hold only committed
   * entries, and fills its gaps with a bounded scan.
   */
  void runStep(List<Segment> segments) {
    Segment segment =
        segments.reversed().stream()
            .filter(candidate -> candidate.start().position().isBefore(checkedPosition))
            .findFirst()
            .orElse(null);
    if (segment == null) {
      return;
    }
    remainingScanBytes = SCAN_BYTES_PER_STEP;
    try {
      if (rebuildIndex(segment) && remainingScanBytes <= 0) {
        return;
      }
    } catch (UncheckedIOException e) {
      logger.warn(
          "Cannot rebuild path={}: {}",
          SegmentIndex.getPath(directory, segment.start()),
          e.getMessage());
    }
    checkedPosition = segment.start().position();
  }

  /** Keeps every intact record, because its entry can be damaged. Returns whether it wrote. */
  private boolean rebuildIndex(Segment segment) {
    Path path = SegmentIndex.getPath(directory, segment.start());
    byte[] stored = readRecords(path);
    var rebuilt = new ByteArrayOutputStream(stored.length);
    var location = new Location(segment.start(), 0);
    for (var buffer = ByteBuffer.wrap(stored); buffer.remaining() >= SegmentIndex.RECORD_BYTES; ) {
      Entry entry = Entry.decode(segment.start(), buffer);
      if (entry != null && entry.end().offset() > location.offset()) {
        if (entry.startsAt(location) || !scanGap(segment, location, entry.end(), rebuilt)) {
          rebuilt.writeBytes(entry.encode());
        }
        location = entry.end();
      }
    }
    if (location.offset() < segment.sizeBytes()) {
      var _ = scanGap(segment, location, new Location(segment.end(), segment.sizeBytes()), rebuilt);
    }
    byte[] records = rebuilt.toByteArray();
    if (Arrays.equals(records, stored)) {
      return false;
    }
    Path temporaryPath = directory.resolve(TEMPORARY_NAME);
    try (DiskFile file = disk.openForWriting(temporaryPath)) {
      file.truncate(0);
      file.writeFully(ByteBuffer.wrap(records), 0);
      file.sync();
    }
    disk.rename(temporaryPath, path);
    disk.syncDirectory(directory);
    return true;
  }

  private byte[] readRecords(Path path) {
    return disk.exists(path) ? disk.readAllBytes(path) : new byte[0];
  }

  /**
   * Adds the records of the entries from {@code start} to {@code end}, and returns whether the last
   * one is among them. After damage it adds only entries that chain to {@code end}, which excludes
   * a misplaced entry, one of another history, and one inside a value.
   */
  private boolean scanGap(
      Segment segment, Location start, Location end, ByteArrayOutputStream records) {
    if (remainingScanBytes <= 0) {
      return false;
    }
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, start.offset(), end.offset())) {
      Location location = start;
      for (Batch batch; (batch = scanner.readNext(location.cursor())) != null; ) {
        Entry entry = Entry.create(segment.start(), batch, scanner.getOffset());
        if (!entry.end().equals(end)
            && (entry.end().offset() == end.offset()
                || !entry.getEndPosition().isBefore(end.cursor().position()))) {
          // The entry belongs to another history.
          return false;
        }
        records.writeBytes(entry.encode());
        location = entry.end();
        remainingScanBytes -= entry.sizeBytes();
        if (location.equals(end) || remainingScanBytes <= 0) {
          return location.equals(end);
        }
      }
      return scanAfterDamage(scanner, segment.start(), location, end, records);
    } catch (UncheckedIOException e) {
      logger.debug("Cannot index path={}: {}", path, e.getMessage());
      return false;
    }
  }

  private static boolean scanAfterDamage(
      SegmentFile.Scanner scanner,
      Cursor segmentStart,
      Location damage,
      Location end,
      ByteArrayOutputStream records) {
    long offset = damage.offset() + 1;
    for (Batch batch; (batch = scanner.findEntry(offset, segmentStart.clusterId())) != null; ) {
      var first =
          new Location(
              batch.getPreviousCursor(), scanner.getOffset() - SegmentFile.getEntryBytes(batch));
      // The size 0 keeps the damage a gap, which a later check fills.
      List<Entry> chain = new ArrayList<>(List.of(new Entry(segmentStart, first, 0)));
      for (; batch != null; batch = scanner.readNext(batch.getEndCursor())) {
        offset = scanner.getOffset();
        chain.add(Entry.create(segmentStart, batch, offset));
      }
      if (chain.getLast().end().equals(end)) {
        chain.forEach(entry -> records.writeBytes(entry.encode()));
        return true;
      }
    }
    return false;
  }
}
