package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and repairs written segments, at the offsets of their {@link SegmentIndex}. Thread-safe.
 */
final class SegmentReader {
  private static final Logger logger = LoggerFactory.getLogger(SegmentReader.class);
  private static final int MAX_READ_END_COUNT = 1_024;

  /** The batch after {@code cursor} begins at {@code offset} of its segment. */
  record Location(Cursor cursor, long offset) {}

  private final Disk disk;
  private final Path directory;
  private final DamagedRanges damage = new DamagedRanges();

  /**
   * Where recent reads ended, oldest first, so that a sequential reader scans a segment without an
   * index only once. Guarded by itself.
   */
  private final SequencedMap<LogPosition, Location> readEnds = new LinkedHashMap<>();

  SegmentReader(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Drops the read ends and the damage before {@code position}. */
  void forgetBefore(LogPosition position) {
    synchronized (readEnds) {
      readEnds.keySet().removeIf(position::isAfter);
    }
    damage.removeRanges(position::isAfter);
  }

  long getDamageCount() {
    return damage.getFoundCount();
  }

  /** Returns the start of the damaged range that was read last. */
  @Nullable Location getDamage() {
    return damage.findLatestStart();
  }

  /** Returns the cursor before an intact entry that ends the damage after {@code position}. */
  Optional<Cursor> findDamageEnd(LogPosition position) {
    return damage.findEnd(position);
  }

  /** See {@link LogRepair#isUnreadableAfterRepair}. */
  boolean isUnreadableAfterRepair(LogPosition position) {
    return damage.isRewritten(position);
  }

  /** Returns whether the entry at {@code location} reads correctly now. Records no damage. */
  boolean isIntact(Segment segment, Location location) {
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, location.offset, segment.sizeBytes())) {
      return isOwnBatch(segment, scanner.readNext(location.cursor));
    } catch (UncheckedIOException e) {
      logger.debug("Cannot read path={}: {}", path, e.getMessage());
      return false;
    }
  }

  /** A stale block can hold a batch of another history, which only the index's hash reveals. */
  private boolean isOwnBatch(Segment segment, @Nullable Batch batch) {
    return batch != null
        && !findNeighbors(segment, batch.getPreviousCursor().position()).excludesBatch(batch);
  }

  /** Clears the recorded damage if it is at {@code location}. */
  void clearDamage(Location location) {
    damage.removeRanges(location.cursor.position()::equals);
  }

  /** Returns whether the index shows that the log has {@code cursor}. Blocks. */
  boolean isIndexed(Segment segment, Cursor cursor) {
    return findNeighbors(segment, cursor.position()).floor().cursor.equals(cursor);
  }

  private SegmentIndex.Neighbors findNeighbors(Segment segment, LogPosition position) {
    return SegmentIndex.findNeighbors(disk, directory, segment.start(), position);
  }

  private Location findScanStart(Segment segment, LogPosition position) {
    Location readEnd;
    synchronized (readEnds) {
      readEnd = readEnds.get(position);
    }
    return readEnd != null ? readEnd : findNeighbors(segment, position).floor();
  }

  private void recordReadEnd(Segment segment, Location end) {
    // At the segment's end, the position can come to mean the start of the next segment.
    if (end.cursor.position().isBefore(segment.end().position())) {
      synchronized (readEnds) {
        readEnds.putLast(end.cursor.position(), end);
        if (readEnds.size() > MAX_READ_END_COUNT) {
          readEnds.pollFirstEntry();
        }
      }
    }
  }

  /** See {@link ChangeLog#readBatchPart}. */
  Optional<byte[]> readBatchPart(
      Segment segment, Cursor cursor, int batchBytes, int offset, int length) {
    Location start = findScanStart(segment, cursor.position());
    if (!start.cursor.equals(cursor)) {
      return Optional.empty();
    }
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, start.offset, segment.sizeBytes())) {
      return Optional.ofNullable(scanner.readPart(batchBytes, offset, length));
    } catch (UncheckedIOException e) {
      logger.debug("Cannot read path={}", path, e);
      return Optional.empty();
    }
  }

  /**
   * Reads after {@code cursor}, whose position is in {@code segment} and before its end, and not
   * beyond {@code limit}.
   */
  ChangeLog.ReadResult read(Segment segment, Cursor cursor, LogPosition limit, long maxBytes) {
    LogPosition end = LogPosition.min(limit, segment.end().position());
    Location start = findScanStart(segment, cursor.position());
    Location location = start;
    List<Batch> batches = new ArrayList<>();
    long totalBytes = 0;
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, location.offset, segment.sizeBytes())) {
      while (location.cursor.position().isBefore(end)
          && (batches.isEmpty() || totalBytes < maxBytes)) {
        boolean isRequested = !location.cursor.position().isBefore(cursor.position());
        if (isRequested && batches.isEmpty() && !location.cursor.equals(cursor)) {
          return new ChangeLog.ReadResult.Diverged();
        }
        Batch batch = scanner.readNext(location.cursor);
        if (batch == null) {
          break;
        }
        if (isRequested) {
          totalBytes += batch.getBytes().length;
          if (!batches.isEmpty() && totalBytes > maxBytes) {
            break;
          }
          batches.add(batch);
        }
        location = new Location(batch.getEndCursor(), scanner.getOffset());
      }
    } catch (UncheckedIOException e) {
      logger.debug("Cannot read path={}", path, e);
    }
    // The last batch's hash also covers those before it.
    while (!batches.isEmpty() && !isOwnBatch(segment, batches.getLast())) {
      Batch foreign = batches.removeLast();
      long offset = location.offset - SegmentFile.getEntryBytes(foreign);
      location = batches.isEmpty() ? start : new Location(foreign.getPreviousCursor(), offset);
    }
    if (!batches.isEmpty()) {
      recordReadEnd(segment, location);
      return new ChangeLog.ReadResult.Batches(batches);
    }
    if (!location.cursor.position().isBefore(end)) {
      return new ChangeLog.ReadResult.Diverged();
    }
    Optional<Cursor> damageEnd = damage.findEnd(location.cursor.position());
    if (damageEnd.isEmpty()) {
      damageEnd = findIntactEntry(segment, location.cursor.position(), end);
    }
    if (damage.addRange(location, damageEnd)) {
      logger.warn(
          "The change log is unreadable after position={} at offset={} of path={}",
          location.cursor.position(),
          location.offset,
          path);
    }
    return new ChangeLog.ReadResult.Damaged();
  }

  /**
   * Returns the cursor before an intact entry that follows a damaged one, between {@code damaged}
   * and {@code end}. A failed read can take seconds, so the search is exponential, then binary. It
   * can pass intact entries between damaged ones, which stay readable.
   */
  private Optional<Cursor> findIntactEntry(Segment segment, LogPosition damaged, LogPosition end) {
    Cursor intact = null;
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, 0, segment.sizeBytes())) {
      long low = damaged.value();
      long high = end.value();
      for (long step = 0; low < high; step = Math.min(4 * step + 1, high - low)) {
        long probe = Math.min(low + step, (low + high) / 2);
        Location next =
            findNeighbors(segment, new LogPosition(probe))
                .next()
                .map(SegmentIndex.Entry::end)
                .orElse(null);
        if (next == null || !next.cursor.position().isBefore(end)) {
          high = probe;
        } else if (isOwnBatch(segment, scanner.tryReadAt(next.offset, next.cursor))) {
          intact = next.cursor;
          high = probe;
        } else {
          low = next.cursor.position().value();
        }
      }
    } catch (UncheckedIOException e) {
      logger.debug("Cannot search path={}: {}", path, e.getMessage());
    }
    return Optional.ofNullable(intact);
  }

  /**
   * Overwrites the entries from {@code location}, then checks the entry that follows them. The
   * caller has shown that {@code batches} belong to this log through {@code sharedPosition}.
   * Returns whether the entry at {@code location} is intact again.
   */
  boolean repair(
      Segment segment,
      Location location,
      LogPosition limit,
      List<Batch> batches,
      LogPosition sharedPosition) {
    List<Batch> replacements = new ArrayList<>();
    Cursor end = location.cursor;
    long endOffset = location.offset;
    for (Batch batch : batches) {
      endOffset += SegmentFile.getEntryBytes(batch);
      if (endOffset > segment.sizeBytes()
          || batch.getEndCursor().position().isAfter(limit)
          || !batch.getPreviousCursor().equals(end)) {
        break;
      }
      replacements.add(batch);
      end = batch.getEndCursor();
    }
    replacements =
        replacements.subList(
            0, countConsistentBatches(segment, location, replacements, sharedPosition));
    if (replacements.isEmpty()) {
      return false;
    }
    end = replacements.getLast().getEndCursor();
    try (DiskFile file = disk.openForWriting(SegmentFile.getPath(directory, segment.start()))) {
      SegmentFile.writeEntries(file, location.offset, replacements);
      file.sync();
    }
    disk.syncDirectory(directory);
    if (!isIntact(segment, location)) {
      damage.markRewritten(location.cursor.position());
      return false;
    }
    LogPosition repairedEnd = end.position();
    damage.removeRanges(
        start -> !start.isBefore(location.cursor.position()) && start.isBefore(repairedEnd));
    logger.info(
        "Repaired the change log from position={} through position={}",
        location.cursor.position(),
        end.position());
    if (end.position().isBefore(segment.end().position())) {
      var _ = read(segment, end, limit, 1);
    }
    return true;
  }

  /**
   * Returns how many of {@code batches} may be written at {@code location}. After a forced
   * recovery, a peer can continue the same cursor with another history. So beyond {@code
   * sharedPosition}, the last batch must have the hash of the index or of the segment's end, or
   * precede an intact entry.
   */
  private int countConsistentBatches(
      Segment segment, Location location, List<Batch> batches, LogPosition sharedPosition) {
    int confirmedCount = batches.size();
    for (; confirmedCount > 0; confirmedCount--) {
      Cursor end = batches.get(confirmedCount - 1).getEndCursor();
      if (!end.position().isAfter(sharedPosition)
          || end.equals(segment.end())
          || isIndexed(segment, end)) {
        break;
      }
    }
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, location.offset, segment.sizeBytes())) {
      long offset = location.offset;
      for (int i = 0; i < batches.size(); i++) {
        Batch batch = batches.get(i);
        offset += SegmentFile.getEntryBytes(batch);
        if (i >= confirmedCount && scanner.readAt(offset, batch.getEndCursor()) != null) {
          confirmedCount = i + 1;
        }
      }
    } catch (UncheckedIOException e) {
      logger.debug("Cannot compare a repair with path={}", path, e);
    }
    return confirmedCount;
  }
}
