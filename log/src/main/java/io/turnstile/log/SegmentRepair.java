package io.turnstile.log;

import io.turnstile.log.ChangeLog.Bounds;
import io.turnstile.log.ChangeLog.ReadResult;
import io.turnstile.log.ChangeLog.RepairRequest;
import io.turnstile.log.ChangeLog.RepairResponse;
import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LogRepair} of a {@link SegmentedChangeLog}. */
final class SegmentRepair implements LogRepair {
  private static final Logger logger = LoggerFactory.getLogger(SegmentRepair.class);
  private static final long VERIFICATION_READ_BYTES = 4 << 20;

  /**
   * Damage at {@code location} that ends at or before {@code end}, in the log of {@code
   * resetSequence}.
   */
  private record UnrepairableDamage(
      SegmentReader.Location location, Cursor end, int resetSequence) {}

  private final Disk disk;
  private final Path directory;
  private final BatchCache cache;
  private final SegmentWriter writer;
  private final SegmentReader reader;
  private final CommittedReader committedReader;
  private final RetentionPolicy retention;

  /** Its lock excludes purges and resets while a segment is rewritten or discarded. */
  private final LogMaintenance maintenance;

  /** Counts only while its {@code resetSequence} is that of {@link #committedReader}. */
  private volatile @Nullable UnrepairableDamage unrepairableDamage;

  SegmentRepair(
      Disk disk,
      Path directory,
      BatchCache cache,
      SegmentWriter writer,
      SegmentReader reader,
      CommittedReader committedReader,
      RetentionPolicy retention,
      LogMaintenance maintenance) {
    this.disk = disk;
    this.directory = directory;
    this.cache = cache;
    this.writer = writer;
    this.reader = reader;
    this.committedReader = committedReader;
    this.retention = retention;
    this.maintenance = maintenance;
  }

  @Override
  public Optional<Cursor> findDamage() {
    return Optional.ofNullable(reader.getDamage()).map(SegmentReader.Location::cursor);
  }

  @Override
  public Optional<LogPosition> findDamageEnd() {
    return findDamage()
        .flatMap(damage -> listCursorsAfter(damage.position()).stream().findFirst())
        .map(Cursor::position);
  }

  @Override
  public Optional<LogPosition> verifySegmentAfter(LogPosition position) {
    int sequence = committedReader.getResetSequence();
    LogPosition limit = cache.getReadablePosition();
    Segment segment =
        writer.getSegments().stream()
            .filter(candidate -> candidate.end().position().isAfter(position))
            .findFirst()
            .orElse(null);
    if (segment == null || !position.isBefore(limit)) {
      // The remaining batches are in memory.
      return committedReader
          .getBounds()
          .map(bounds -> bounds.end().position())
          .filter(position::isBefore);
    }
    LogPosition end = LogPosition.min(limit, segment.end().position());
    Cursor cursor = segment.start();
    while (cursor.position().isBefore(end)) {
      Optional<Cursor> next =
          reader.read(segment, cursor, limit, VERIFICATION_READ_BYTES)
                  instanceof ReadResult.Batches(List<Batch> batches)
              ? Optional.of(batches.getLast().getEndCursor())
              : reader
                  .findDamageEnd(cursor.position())
                  .filter(intact -> !intact.position().isAfter(position));
      if (next.isEmpty()) {
        break;
      }
      cursor = next.get();
    }
    if (sequence != committedReader.getResetSequence()) {
      reader.forgetBefore(LogPosition.MAX);
      return Optional.empty();
    }
    if (cursor.position().isBefore(end) && writer.findSegment(cursor.position()).isEmpty()) {
      reader.forgetBefore(cursor.position().plus(1));
    }
    return cursor.position().isBefore(end) ? Optional.empty() : Optional.of(end);
  }

  @Override
  public Optional<Disk.FileStatus> findSegmentStatusAfter(LogPosition position) {
    try {
      Optional<Cursor> damagedStart =
          findDamage().flatMap(damage -> writer.findSegment(damage.position())).map(Segment::start);
      return writer
          .findSegment(position)
          .map(Segment::start)
          .filter(start -> !damagedStart.equals(Optional.of(start)))
          .map(start -> disk.getStatus(SegmentFile.getPath(directory, start)));
    } catch (UncheckedIOException unreadableFile) {
      return Optional.empty();
    }
  }

  @Override
  public long getDamageCount() {
    return reader.getDamageCount();
  }

  @Override
  public RepairRequest createRepairRequest(Cursor damage, int maxBytes) {
    return new RepairRequest(damage, maxBytes, listCursorsAfter(damage.position()));
  }

  /**
   * Returns the end of the damaged range, if known, which a lagging peer is likeliest to have, and
   * the committed end of the segment, which confirms the most batches.
   */
  private List<Cursor> listCursorsAfter(LogPosition position) {
    Cursor committed = cache.getCommitPoint().cursor();
    Segment segment = writer.findSegment(position).orElse(null);
    if (segment == null) {
      return List.of();
    }
    Cursor end =
        segment.end().position().isBefore(committed.position()) ? segment.end() : committed;
    return reader
        .findDamageEnd(position)
        .map(next -> List.of(next, end))
        .orElseGet(() -> List.of(end));
  }

  @Override
  public RepairResponse readForRepair(RepairRequest request) {
    while (true) {
      int sequence = committedReader.getResetSequence();
      ReadResult result = committedReader.read(request.cursor(), request.maxBytes());
      List<Cursor> sharedCursors =
          result instanceof ReadResult.Batches
              ? request.laterCursors().stream().filter(committedReader::hasCursor).toList()
              : List.of();
      if (sequence == committedReader.getResetSequence()) {
        boolean isObsolete =
            getOfferedBounds()
                .filter(bounds -> bounds.start().position().isAfter(request.cursor().position()))
                .isPresent();
        // During a reset, the two results can come from different logs.
        return new RepairResponse(
            result,
            sequence % 2 == 0 ? sharedCursors : List.of(),
            isObsolete,
            Terms.getRecoveryCount(cache.getLastTerm()));
      }
    }
  }

  @Override
  public void repair(List<Batch> batches, List<Cursor> sharedCursors) {
    synchronized (maintenance) {
      SegmentReader.Location damage = reader.getDamage();
      if (damage != null) {
        LogPosition limit = cache.getReadablePosition();
        // A reset may have replaced the log since the request.
        LogPosition sharedPosition =
            sharedCursors.stream()
                .filter(committedReader::hasCursor)
                .map(Cursor::position)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.ZERO);
        Segment segment = writer.findSegment(damage.cursor().position()).orElse(null);
        if (segment != null && reader.repair(segment, damage, limit, batches, sharedPosition)) {
          unrepairableDamage = null;
          maintenance.restartIndexChecks();
        }
      }
    }
  }

  @Override
  public boolean isUnreadableAfterRepair(Cursor damage) {
    return reader.isUnreadableAfterRepair(damage.position());
  }

  @Override
  public void recheckDamage() {
    SegmentReader.Location damage = reader.getDamage();
    UnrepairableDamage marked = unrepairableDamage;
    if (damage != null && isIntact(damage)) {
      // Nothing would recheck a mark without damage. A read finds other damage again.
      unrepairableDamage = null;
      reader.clearDamage(damage);
      logger.info("The change log is readable again after position={}", damage.cursor().position());
    } else if (marked != null && !marked.location.equals(damage) && isIntact(marked.location)) {
      unrepairableDamage = null;
    }
  }

  private boolean isIntact(SegmentReader.Location location) {
    return writer
        .findSegment(location.cursor().position())
        .filter(segment -> reader.isIntact(segment, location))
        .isPresent();
  }

  @Override
  public void markUnrepairable(Cursor damage) {
    int sequence = committedReader.getResetSequence();
    SegmentReader.Location location = reader.getDamage();
    if (location != null
        && location.cursor().equals(damage)
        && findUnrepairableEnd()
            .filter(end -> end.position().isAfter(damage.position()))
            .isEmpty()) {
      listCursorsAfter(damage.position()).stream()
          .findFirst()
          .ifPresent(end -> unrepairableDamage = new UnrepairableDamage(location, end, sequence));
    }
  }

  private Optional<Cursor> findUnrepairableEnd() {
    return Optional.ofNullable(unrepairableDamage)
        .filter(damage -> damage.resetSequence == committedReader.getResetSequence())
        .map(UnrepairableDamage::end);
  }

  /** See {@link ChangeLog#getOfferedBounds}. */
  Optional<Bounds> getOfferedBounds() {
    return committedReader
        .getBounds()
        .map(
            bounds ->
                findUnrepairableEnd()
                    .filter(
                        start ->
                            start.position().isAfter(bounds.start().position())
                                && !start.position().isAfter(maintenance.getDurablePosition())
                                && retention.arePinsCreated()
                                // A lagging peer would reset its log, which a consumer can need.
                                && !start.position().isAfter(retention.getConsumerPinPosition())
                                && !start.position().isAfter(retention.getPinnedPosition()))
                    .map(start -> new Bounds(start, bounds.end()))
                    .orElse(bounds));
  }

  @Override
  public void discardDamage(LogPosition peerPosition) {
    synchronized (maintenance) {
      Optional<LogPosition> damaged = findDamage().map(Cursor::position);
      Segment segment = damaged.flatMap(writer::findSegment).orElse(null);
      if (segment == null) {
        return;
      }
      if (segment.start().equals(writer.getSegments().getLast().start())) {
        writer.startSegment(cache.getReadablePosition());
      }
      maintenance.sync();
      // A concurrent flush can have extended the segment.
      LogPosition end = writer.findSegment(damaged.get()).orElseThrow().end().position();
      if (end.isAfter(peerPosition) || retention.hasPinBefore(end)) {
        // The intact entries can be the only durable copy of their commits.
        return;
      }
      // A segment that still has uncommitted batches is the manifest's last, until a later call.
      LogPosition lastStart = maintenance.getManifest().segments().getLast().start().position();
      if (damaged.get().isBefore(lastStart)) {
        while (writer.findSegment(damaged.get()).isPresent()) {
          writer.purgeOldest(false);
        }
        logger.warn(
            "Discarded the change log through the segment that is damaged after position={}",
            damaged.get());
      }
    }
  }
}
