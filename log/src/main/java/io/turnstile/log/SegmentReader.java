package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and repairs written segments. Thread-safe. Its sparse index is in memory only: writes add
 * to it, and so does the first scan of a segment from before the start.
 */
final class SegmentReader {
  private static final Logger logger = LoggerFactory.getLogger(SegmentReader.class);
  private static final int INDEX_INTERVAL_SHIFT = 17;

  /** The batch after {@code cursor} begins at {@code offset} of its segment. */
  record Location(Cursor cursor, long offset) {}

  private final Disk disk;
  private final Path directory;
  private final NavigableMap<Long, Location> index =
      new java.util.concurrent.ConcurrentSkipListMap<>();
  private final AtomicReference<@Nullable Location> damage = new AtomicReference<>();
  private final AtomicLong damageCount = new AtomicLong();

  SegmentReader(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Indexes {@code batch}, stored at {@code offset}, if it crosses a multiple of the interval. */
  void indexEntry(Batch batch, long offset) {
    if (offset >> INDEX_INTERVAL_SHIFT
        != (offset + SegmentFile.getEntryBytes(batch)) >> INDEX_INTERVAL_SHIFT) {
      Cursor cursor = batch.getPreviousCursor();
      index.put(cursor.position().value(), new Location(cursor, offset));
    }
  }

  /** Drops the index entries and the damage before {@code position}. */
  void forgetBefore(LogPosition position) {
    index.headMap(position.value()).clear();
    damage.updateAndGet(
        known -> known != null && known.cursor.position().isBefore(position) ? null : known);
  }

  /** Drops the index entries of the batches after {@code position}. */
  void forgetFrom(LogPosition position) {
    index.tailMap(position.value()).clear();
  }

  long getDamageCount() {
    return damageCount.get();
  }

  @Nullable Location getDamage() {
    return damage.get();
  }

  /**
   * Reads after {@code cursor}, whose position is in {@code segment} and before its end, and not
   * beyond {@code limit}.
   */
  ChangeLog.ReadResult read(Segment segment, Cursor cursor, LogPosition limit, long maxBytes) {
    while (true) {
      Location start = findScanStart(segment, cursor);
      ChangeLog.ReadResult result = readFrom(segment, start, cursor, limit, maxBytes);
      if (!(result instanceof ChangeLog.ReadResult.Damaged)) {
        return result;
      }
      if (findScanStart(segment, cursor).offset <= start.offset) {
        List<Batch> batches = readBetweenDamagedEntries(segment, start, cursor, limit, maxBytes);
        return batches.isEmpty() ? result : new ChangeLog.ReadResult.Batches(batches);
      }
    }
  }

  /**
   * Returns the intact batches after {@code cursor}, if they chain to one with the term of the next
   * indexed batch. A term has one sequencer and so one history, which that committed batch
   * confirms. Their offsets stay unconfirmed, so they are not indexed, and no repair begins after
   * them.
   */
  private List<Batch> readBetweenDamagedEntries(
      Segment segment, Location start, Cursor cursor, LogPosition limit, long maxBytes) {
    Location next = findNextIndexed(segment, cursor.position(), limit).orElse(null);
    if (next == null || !start.cursor.position().isBefore(cursor.position())) {
      return List.of();
    }
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var nextScanner = new SegmentFile.Scanner(disk, path, next.offset, segment.sizeBytes());
        var scanner = new SegmentFile.Scanner(disk, path, start.offset, next.offset)) {
      Batch nextBatch = nextScanner.readNext(next.cursor);
      Batch batch =
          scanner.findEntry(
              start.offset,
              start.cursor.clusterId(),
              cursor.position().plus(-1),
              cursor.position().plus(1));
      if (nextBatch == null || batch == null || !batch.getPreviousCursor().equals(cursor)) {
        return List.of();
      }
      List<Batch> batches = new ArrayList<>();
      long totalBytes = 0;
      boolean isConfirmed = false;
      while (batch != null
          && !batch.getEndCursor().position().isAfter(next.cursor.position())
          && !(isConfirmed && totalBytes >= maxBytes)) {
        totalBytes += batch.getBytes().length;
        if (isConfirmed && batch.getTerm() != nextBatch.getTerm()) {
          break;
        }
        isConfirmed = batch.getTerm() == nextBatch.getTerm();
        if (batches.isEmpty() || totalBytes <= maxBytes) {
          batches.add(batch);
        }
        batch = scanner.tryReadNext(batch.getEndCursor());
      }
      return isConfirmed ? batches : List.of();
    } catch (UncheckedIOException e) {
      logger.debug("Cannot search path={}", path, e);
      return List.of();
    }
  }

  /** Returns whether the entry at {@code location} reads correctly now. Records no damage. */
  boolean isIntact(Segment segment, Location location) {
    Path path = SegmentFile.getPath(directory, segment.start());
    try (var scanner = new SegmentFile.Scanner(disk, path, location.offset, segment.sizeBytes())) {
      return scanner.readNext(location.cursor) != null;
    } catch (UncheckedIOException e) {
      logger.debug("Cannot read path={}: {}", path, e.getMessage());
      return false;
    }
  }

  /** Clears the recorded damage if it is at {@code location}. */
  void clearDamage(Location location) {
    damage.updateAndGet(known -> location.equals(known) ? null : known);
  }

  /** Returns whether the index shows, without a read, that the log has {@code cursor}. */
  boolean isIndexed(Segment segment, Cursor cursor) {
    return findScanStart(segment, cursor).cursor.equals(cursor);
  }

  /** Returns the first indexed location after {@code position} and before {@code limit}. */
  Optional<Location> findNextIndexed(Segment segment, LogPosition position, LogPosition limit) {
    LogPosition end = LogPosition.min(limit, segment.end().position());
    return Optional.ofNullable(index.higherEntry(position.value()))
        .map(Map.Entry::getValue)
        .filter(location -> location.cursor.position().isBefore(end));
  }

  private Location findScanStart(Segment segment, Cursor cursor) {
    var entry = index.floorEntry(cursor.position().value());
    return entry != null && entry.getKey() >= segment.start().position().value()
        ? entry.getValue()
        : new Location(segment.start(), 0);
  }

  private ChangeLog.ReadResult readFrom(
      Segment segment, Location start, Cursor cursor, LogPosition limit, long maxBytes) {
    LogPosition end = LogPosition.min(limit, segment.end().position());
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
        indexEntry(batch, location.offset);
        location = new Location(batch.getEndCursor(), scanner.getOffset());
        if (isRequested) {
          totalBytes += batch.getBytes().length;
          if (!batches.isEmpty() && totalBytes > maxBytes) {
            break;
          }
          batches.add(batch);
        }
      }
    } catch (UncheckedIOException e) {
      logger.debug("Cannot read path={}", path, e);
    }
    if (!batches.isEmpty()) {
      return new ChangeLog.ReadResult.Batches(batches);
    }
    if (!location.cursor.position().isBefore(end)) {
      return new ChangeLog.ReadResult.Diverged();
    }
    if (!location.equals(damage.get()) || location.cursor.position().isBefore(cursor.position())) {
      indexEntryAfterDamage(segment, location, limit);
    }
    if (!location.equals(damage.getAndSet(location))) {
      damageCount.incrementAndGet();
      logger.warn(
          "The change log is unreadable after position={} at offset={} of path={}",
          location.cursor.position(),
          location.offset,
          path);
    }
    return new ChangeLog.ReadResult.Damaged();
  }

  /**
   * Indexes the first entry after {@code damaged} from which intact entries chain to the next known
   * location. That chain excludes a misplaced entry, one of another history, and one inside a
   * value.
   */
  private void indexEntryAfterDamage(Segment segment, Location damaged, LogPosition limit) {
    Location target =
        findNextIndexed(segment, damaged.cursor.position(), limit)
            .orElseGet(() -> new Location(segment.end(), segment.sizeBytes()));
    Path path = SegmentFile.getPath(directory, segment.start());
    for (long offset = damaged.offset + 1; offset < target.offset; ) {
      try (var scanner = new SegmentFile.Scanner(disk, path, offset, target.offset)) {
        Batch first =
            scanner.findEntry(
                offset,
                damaged.cursor.clusterId(),
                damaged.cursor.position(),
                target.cursor.position());
        if (first == null) {
          return;
        }
        var start =
            new Location(
                first.getPreviousCursor(), scanner.getOffset() - SegmentFile.getEntryBytes(first));
        Location end = start;
        for (Batch batch = first; batch != null; batch = scanner.tryReadNext(end.cursor)) {
          offset = scanner.getOffset();
          end = new Location(batch.getEndCursor(), offset);
        }
        // A truncation can replace the entries after limit.
        if (end.equals(target) && start.cursor.position().isBefore(limit)) {
          index.put(start.cursor.position().value(), start);
        }
      } catch (UncheckedIOException e) {
        logger.debug("Cannot search path={} from offset={}: {}", path, offset, e.getMessage());
        offset += 1L << INDEX_INTERVAL_SHIFT;
      }
    }
  }

  /**
   * Overwrites the entries from {@code location}, then checks the entry that follows them. The
   * caller has shown that {@code batches} belong to this log through {@code sharedPosition}.
   * Returns whether it wrote a batch.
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
    damage.compareAndSet(location, null);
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
   * sharedPosition}, the last batch must end the segment or precede an intact entry.
   */
  private int countConsistentBatches(
      Segment segment, Location location, List<Batch> batches, LogPosition sharedPosition) {
    int confirmedCount = 0;
    for (int i = 0; i < batches.size(); i++) {
      Cursor end = batches.get(i).getEndCursor();
      if (!end.position().isAfter(sharedPosition) || end.equals(segment.end())) {
        confirmedCount = i + 1;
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
