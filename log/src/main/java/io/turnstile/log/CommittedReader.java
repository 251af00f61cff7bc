package io.turnstile.log;

import io.turnstile.log.ChangeLog.Bounds;
import io.turnstile.log.ChangeLog.ReadResult;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed batches from the cache or the segments, without a lock, also while another
 * thread replaces the log. Thread-safe.
 */
final class CommittedReader {
  private final BatchCache cache;
  private final SegmentWriter writer;
  private final SegmentReader reader;

  /**
   * Odd exactly during {@link #runReset}. A result that was read between two equal even values
   * belongs to one log.
   */
  private final AtomicInteger resetSequence = new AtomicInteger();

  /** The bounds before the latest reset of a log that had any. */
  private volatile @Nullable Bounds boundsBeforeReset;

  CommittedReader(BatchCache cache, SegmentWriter writer, SegmentReader reader) {
    this.cache = cache;
    this.writer = writer;
    this.reader = reader;
  }

  int getResetSequence() {
    return resetSequence.get();
  }

  /** Runs {@code reset}, which replaces the cache and the segments. Callers serialize the calls. */
  void runReset(Runnable reset) {
    getBounds().ifPresent(bounds -> boundsBeforeReset = bounds);
    resetSequence.incrementAndGet();
    try {
      reset.run();
    } finally {
      resetSequence.incrementAndGet();
    }
  }

  /** See {@link ChangeLog#getBounds}. */
  Optional<Bounds> getBounds() {
    while (true) {
      int sequence = resetSequence.get();
      List<Segment> segments = writer.getSegments();
      Cursor end = cache.getCommitPoint().cursor();
      if (sequence == resetSequence.get()) {
        return end.equals(LogState.NO_CURSOR) || segments.isEmpty()
            ? Optional.empty()
            : Optional.of(new Bounds(segments.getFirst().start(), end));
      }
    }
  }

  /** See {@link ChangeLog#getLastBounds}. */
  Optional<Bounds> findLastBounds() {
    return getBounds().or(() -> Optional.ofNullable(boundsBeforeReset));
  }

  /** See {@link ChangeLog#read}. */
  ReadResult read(Cursor cursor, int maxBytes) {
    while (true) {
      int sequence = resetSequence.get();
      Optional<ReadResult> cached = cache.read(cursor, maxBytes, false);
      if (cached.isPresent()) {
        return cached.get();
      }
      LogPosition limit = cache.getReadablePosition();
      ReadResult result =
          writer
              .findSegment(cursor.position())
              .map(segment -> reader.read(segment, cursor, limit, maxBytes))
              .orElseGet(ReadResult.Purged::new);
      if (sequence != resetSequence.get()) {
        reader.forgetBefore(LogPosition.MAX);
      } else if (result instanceof ReadResult.Damaged
          && writer.findSegment(cursor.position()).isEmpty()) {
        reader.forgetBefore(cursor.position().plus(1));
        return new ReadResult.Purged();
      } else {
        return result;
      }
    }
  }

  /** See {@link ChangeLog#readBatchPart}. */
  Optional<byte[]> readBatchPart(Cursor cursor, int batchBytes, int offset, int length) {
    return writer
        .findSegment(cursor.position())
        .flatMap(segment -> reader.readBatchPart(segment, cursor, batchBytes, offset, length));
  }

  /** Returns whether {@code cursor} is a batch boundary of this log. Blocks. */
  boolean hasCursor(Cursor cursor) {
    return cache.contains(cursor)
        || writer
            .findSegment(cursor.position())
            .filter(segment -> reader.isIndexed(segment, cursor))
            .isPresent()
        || (read(cursor, 0) instanceof ReadResult.Batches(List<Batch> batches)
            && !batches.isEmpty());
  }
}
