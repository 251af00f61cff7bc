package io.turnstile.log;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The end of the log in memory, including every batch that is not yet written or not yet committed.
 * The files follow it. Thread-safe; callers serialize the methods that add or commit batches.
 */
final class BatchCache {
  /** Approximate heap size of a cached batch beyond its encoded bytes. */
  private static final int OVERHEAD_BYTES = 320;

  /** The files must continue with {@code batches} after {@code start}, whatever they now hold. */
  record Unwritten(Cursor start, List<Batch> batches, CommitPoint commitPoint) {}

  private final long capacityBytes;
  private final NavigableMap<Long, Batch> batchesByPreviousPosition = new TreeMap<>();
  private volatile CommitPoint commitPoint = CommitPoint.createInitial(LogState.NO_CURSOR);
  private volatile long unwrittenBytes;
  private Cursor last = LogState.NO_CURSOR;
  private volatile long lastTerm;
  private List<Voter> voters = List.of();
  private Cursor written = LogState.NO_CURSOR;
  private long writtenTerm;
  private LogPosition syncedPosition = LogPosition.ZERO;
  private long syncedTerm;
  private long sizeBytes;
  private int resetCount;

  BatchCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  CommitPoint getCommitPoint() {
    return commitPoint;
  }

  long getLastTerm() {
    return lastTerm;
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  synchronized LogState getState() {
    InitialVoters initial = voters.isEmpty() ? commitPoint.initialVoters().orElse(null) : null;
    return new LogState(
        commitPoint.cursor(),
        last,
        lastTerm,
        syncedPosition,
        syncedTerm,
        initial != null && initial.end().equals(last) ? initial.voters() : voters,
        commitPoint.voters(),
        resetCount);
  }

  /** Returns the position through which the files hold committed batches. */
  synchronized LogPosition getReadablePosition() {
    LogPosition committed = commitPoint.cursor().position();
    return LogPosition.min(written.position(), committed);
  }

  /** Starts again at {@code point}, which is on disk, as is {@code suffix} after it. */
  synchronized void reset(CommitPoint point, List<Batch> suffix) {
    batchesByPreviousPosition.clear();
    commitPoint = point;
    last = point.cursor();
    written = last;
    lastTerm = point.term();
    writtenTerm = lastTerm;
    voters = point.voters();
    sizeBytes = 0;
    unwrittenBytes = 0;
    resetCount++;
    suffix.forEach(this::add);
    markWritten(last);
    markSynced();
  }

  synchronized boolean contains(Cursor cursor) {
    Batch next = batchesByPreviousPosition.get(cursor.position().value());
    return cursor.equals(next == null ? last : next.getPreviousCursor());
  }

  /** See {@link ConsensusLog#appendUncommitted}. */
  synchronized boolean append(Batch batch) {
    if (contains(batch.getEndCursor())) {
      return true;
    }
    Cursor previous = batch.getPreviousCursor();
    if (!contains(previous) || previous.position().isBefore(commitPoint.cursor().position())) {
      return false;
    }
    if (!previous.equals(last)) {
      truncateAfter(previous);
    }
    add(batch);
    return true;
  }

  synchronized Optional<Batch> findFirstUncommitted() {
    return Optional.ofNullable(
        batchesByPreviousPosition.get(commitPoint.cursor().position().value()));
  }

  /** Sets the committed watermark, to a cursor that the cache contains. */
  synchronized void setCommitPoint(CommitPoint point) {
    boolean hasOtherVoters = !point.voters().equals(commitPoint.voters());
    commitPoint = point;
    if (hasOtherVoters) {
      summarizeSuffix();
    }
    evictBatches();
  }

  synchronized Unwritten getUnwritten() {
    return new Unwritten(written, List.copyOf(getBatchesAfter(written).values()), commitPoint);
  }

  /** The files hold the log through {@code cursor}, which a truncation may have removed since. */
  synchronized void markWritten(Cursor cursor) {
    if (contains(cursor)) {
      for (Batch batch : getBatchesAfter(written).headMap(cursor.position().value()).values()) {
        unwrittenBytes -= getCost(batch);
        writtenTerm = batch.getTerm();
      }
      written = cursor;
      evictBatches();
    }
  }

  /** Everything that {@link #markWritten} has reported is on disk. */
  synchronized void markSynced() {
    syncedPosition = written.position();
    syncedTerm = writtenTerm;
  }

  /** Returns empty if {@code cursor} is before the cached batches. */
  synchronized Optional<ChangeLog.ReadResult> read(
      Cursor cursor, int maxBytes, boolean includesSuffix) {
    Cursor end = includesSuffix ? last : commitPoint.cursor();
    if (end.equals(LogState.NO_CURSOR) || cursor.equals(end)) {
      return Optional.of(new ChangeLog.ReadResult.Batches(List.of()));
    }
    if (!cursor.clusterId().equals(end.clusterId()) || cursor.position().equals(end.position())) {
      return Optional.of(new ChangeLog.ReadResult.Diverged());
    }
    if (cursor.position().isAfter(end.position())) {
      return Optional.of(new ChangeLog.ReadResult.Batches(List.of()));
    }
    var entry = batchesByPreviousPosition.floorEntry(cursor.position().value());
    if (entry == null) {
      return Optional.empty();
    }
    if (!entry.getValue().getPreviousCursor().equals(cursor)) {
      return Optional.of(new ChangeLog.ReadResult.Diverged());
    }
    List<Batch> batches = new ArrayList<>();
    long totalBytes = 0;
    for (Batch batch : getBatchesAfter(cursor).headMap(end.position().value()).values()) {
      totalBytes += batch.getBytes().length;
      if (!batches.isEmpty() && totalBytes > maxBytes) {
        break;
      }
      batches.add(batch);
    }
    return Optional.of(new ChangeLog.ReadResult.Batches(batches));
  }

  private NavigableMap<Long, Batch> getBatchesAfter(Cursor cursor) {
    return batchesByPreviousPosition.tailMap(cursor.position().value(), true);
  }

  private synchronized void add(Batch batch) {
    batchesByPreviousPosition.put(batch.getPreviousCursor().position().value(), batch);
    last = batch.getEndCursor();
    lastTerm = batch.getTerm();
    voters = batch.findLastVoters().orElse(voters);
    sizeBytes += getCost(batch);
    unwrittenBytes += getCost(batch);
  }

  private synchronized void truncateAfter(Cursor cursor) {
    NavigableMap<Long, Batch> removed = getBatchesAfter(cursor);
    for (Batch batch : removed.values()) {
      sizeBytes -= getCost(batch);
      if (batch.getEndCursor().position().isAfter(written.position())) {
        unwrittenBytes -= getCost(batch);
      }
    }
    removed.clear();
    last = cursor;
    written = cursor.position().isBefore(written.position()) ? cursor : written;
    syncedPosition = LogPosition.min(cursor.position(), syncedPosition);
    summarizeSuffix();
    writtenTerm = Math.min(writtenTerm, lastTerm);
    syncedTerm = Math.min(syncedTerm, lastTerm);
  }

  private void summarizeSuffix() {
    long term = commitPoint.term();
    voters = commitPoint.voters();
    for (Batch batch : getBatchesAfter(commitPoint.cursor()).values()) {
      term = batch.getTerm();
      voters = batch.findLastVoters().orElse(voters);
    }
    lastTerm = term;
  }

  /**
   * The newest committed batch stays even if it exceeds the capacity, because readers are about to
   * need it.
   */
  private void evictBatches() {
    while (sizeBytes > capacityBytes) {
      LogPosition end = batchesByPreviousPosition.firstEntry().getValue().getEndCursor().position();
      if (end.isAfter(written.position()) || !end.isBefore(commitPoint.cursor().position())) {
        return;
      }
      sizeBytes -= getCost(batchesByPreviousPosition.pollFirstEntry().getValue());
    }
  }

  private static long getCost(Batch batch) {
    return OVERHEAD_BYTES + (long) batch.getBytes().length;
  }
}
