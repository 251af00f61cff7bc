package io.turnstile.log;

import io.turnstile.log.SegmentReader.Location;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of a segment's index file, and the search in it. The file has one record for each
 * committed entry, in position order. It is derived data: any record can be missing or damaged, and
 * then a read only scans from an earlier one. See journal/segment-index.md.
 */
final class SegmentIndex {
  static final String SUFFIX = ".log.index";
  static final int RECORD_BYTES = 32;

  private static final Logger logger = LoggerFactory.getLogger(SegmentIndex.class);
  private static final int CHECKSUM_OFFSET = RECORD_BYTES - Integer.BYTES;

  /** The entry of {@code sizeBytes} that ends at {@code end}. */
  record Entry(Cursor segmentStart, Location end, int sizeBytes) {
    static Entry create(Cursor segmentStart, Batch batch, long endOffset) {
      return new Entry(
          segmentStart,
          new Location(batch.getEndCursor(), endOffset),
          Math.toIntExact(SegmentFile.getEntryBytes(batch)));
    }

    /** Returns the record at the position of {@code buffer}, or null if it fails its checksum. */
    static @Nullable Entry decode(Cursor segmentStart, ByteBuffer buffer) {
      byte[] bytes = new byte[RECORD_BYTES];
      buffer.get(bytes);
      ByteBuffer record = ByteBuffer.wrap(bytes);
      if (record.getInt(CHECKSUM_OFFSET) != computeChecksum(segmentStart, bytes)) {
        return null;
      }
      var cursor =
          new Cursor(segmentStart.clusterId(), new LogPosition(record.getLong()), record.getLong());
      return new Entry(segmentStart, new Location(cursor, record.getLong()), record.getInt());
    }

    byte[] encode() {
      ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
      record.putLong(getEndPosition().value()).putLong(end.cursor().hash());
      record.putLong(end.offset()).putInt(sizeBytes);
      return record.putInt(computeChecksum(segmentStart, record.array())).array();
    }

    boolean startsAt(Location location) {
      return end.offset() - sizeBytes == location.offset();
    }

    LogPosition getEndPosition() {
      return end.cursor().position();
    }
  }

  /**
   * The entry boundaries around a position.
   *
   * @param floor at or before the position; the segment's start if no record is
   * @param floorRecordCount the number of records through that of {@code floor}
   * @param next ends after the position
   */
  record Neighbors(Location floor, long floorRecordCount, Optional<Entry> next) {
    /** Returns whether no record is missing here, and the entry is not that of {@code batch}. */
    boolean excludesBatch(Batch batch) {
      return next.filter(entry -> entry.startsAt(floor))
          .filter(entry -> !entry.end.cursor().equals(batch.getEndCursor()))
          .isPresent();
    }
  }

  private SegmentIndex() {}

  static Path getPath(Path directory, Cursor segmentStart) {
    return SegmentFile.getPath(directory, segmentStart.position(), SUFFIX);
  }

  /** A binary search that continues before a damaged record, and ends at an I/O error. Blocks. */
  static Neighbors findNeighbors(
      Disk disk, Path directory, Cursor segmentStart, LogPosition position) {
    var floor = new Location(segmentStart, 0);
    Entry next = null;
    long lowIndex = 0;
    Path path = getPath(directory, segmentStart);
    try (DiskFile file = disk.openForReading(path)) {
      ByteBuffer buffer = ByteBuffer.allocate(RECORD_BYTES);
      for (long highIndex = file.getSizeBytes() / RECORD_BYTES; lowIndex < highIndex; ) {
        long middleIndex = (lowIndex + highIndex) / 2;
        file.readFully(buffer.clear(), middleIndex * RECORD_BYTES);
        Entry entry = Entry.decode(segmentStart, buffer.clear());
        if (entry == null || entry.getEndPosition().isAfter(position)) {
          next = entry == null ? next : entry;
          highIndex = middleIndex;
        } else {
          floor = entry.end;
          lowIndex = middleIndex + 1;
        }
      }
    } catch (UncheckedIOException e) {
      logger.debug("Cannot search path={}: {}", path, e.getMessage());
    }
    return new Neighbors(floor, lowIndex, Optional.ofNullable(next));
  }

  /** Also covers {@code segmentStart}, so that a record of another segment or log is invalid. */
  private static int computeChecksum(Cursor segmentStart, byte[] record) {
    var checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(4 * Long.BYTES)
            .putLong(segmentStart.clusterId().getMostSignificantBits())
            .putLong(segmentStart.clusterId().getLeastSignificantBits())
            .putLong(segmentStart.position().value())
            .putLong(segmentStart.hash())
            .array());
    checksum.update(record, 0, CHECKSUM_OFFSET);
    return (int) checksum.getValue();
  }
}
