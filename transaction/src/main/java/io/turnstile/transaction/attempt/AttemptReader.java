package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.Origin;
import io.turnstile.transaction.PinnedView;
import io.turnstile.transaction.RowFilter;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.Transaction.Selection;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one attempt's snapshot beneath its writes, and records those reads. Each parameter {@code
 * end} excludes the writes from that savepoint on, or none if it is null.
 */
final class AttemptReader {
  /** Locks like {@link Transaction#lockAvailable}, for keys that were read at a given position. */
  interface CandidateLocker {
    CompletableFuture<Selection> lockAvailable(
        List<byte[]> candidateKeys, int count, long readPosition);
  }

  /** A reader that lasts for hours must not keep the writers' memory. */
  private static final long MAX_LONG_READER_BYTES = 1 << 20;

  /** A scan that passes more deleted entries than this records them in {@link DeletedRanges}. */
  private static final int MIN_GAP_ENTRY_COUNT = 32;

  private final AttemptLifecycle lifecycle;
  private final ReadSet reads;
  private final WriteSet writes;
  private final SnapshotRefresher refresher;
  private final MemoryAccount memory;

  /** Charges the attempt's present size to {@code memory}, and returns whether it fits. */
  private final BooleanSupplier memoryReservation;

  private final CandidateLocker locker;

  /** See {@link Transaction#discardReadsAtRollback}. */
  private OptionalInt readCountAfterRollback = OptionalInt.empty();

  private volatile boolean isLongReader;

  AttemptReader(
      Attempt attempt,
      SnapshotRefresher refresher,
      MemoryAccount memory,
      BooleanSupplier memoryReservation,
      CandidateLocker locker) {
    lifecycle = attempt.lifecycle();
    reads = attempt.reads();
    writes = attempt.writes();
    this.refresher = refresher;
    this.memory = memory;
    this.memoryReservation = memoryReservation;
    this.locker = locker;
  }

  byte @Nullable [] get(byte[] key, WriteSet.@Nullable Savepoint end) {
    return read(getActiveSnapshot(), key, canTrackReads(), end);
  }

  byte @Nullable [] getRevocably(byte[] key) {
    Snapshot current = getActiveSnapshot();
    return (writes.findMutation(key, null) == null && canTrackReads())
        ? reads.readRevocably(current, key)
        : get(key, null);
  }

  boolean containsKey(byte[] key) {
    Snapshot current = getActiveSnapshot();
    return (writes.findMutation(key, null) == null && canTrackReads())
        ? reads.readExistence(current, key)
        : get(key, null) != null;
  }

  byte @Nullable [] getUntracked(byte[] key, WriteSet.@Nullable Savepoint end) {
    requireStrictSnapshot();
    return read(getActiveSnapshot(), key, false, end);
  }

  KeyValueIterator scan(KeyRange range, boolean isReverse, WriteSet.@Nullable Savepoint end) {
    lifecycle.checkActive();
    boolean isTracked = canTrackReads();
    long writeCount = writes.countWrites(end);
    KeyRange remaining = writes.getDeletedRanges().skipGap(range, isReverse, writeCount);
    var stored =
        new SnapshotIterator(
            this::getActiveSnapshot,
            remaining,
            isReverse,
            false,
            isTracked ? reads.startRangeRead(remaining, isReverse) : null);
    KeyValueIterator entries = writes.overlay(stored, remaining, isReverse, end);
    if (!isTracked || writeCount < MIN_GAP_ENTRY_COUNT) {
      return entries;
    }
    long generation = writes.getDeletedRanges().getGeneration();
    return new FirstKeyObserver(
        entries,
        firstKey -> {
          if (stored.getEntryCount() > MIN_GAP_ENTRY_COUNT
              && writeCount == writes.countWrites(null)
              && generation == writes.getDeletedRanges().getGeneration()) {
            writes.getDeletedRanges().addGap(range, isReverse, firstKey, writeCount);
          }
        });
  }

  KeyValueIterator scanUntracked(
      KeyRange range, boolean isReverse, WriteSet.@Nullable Savepoint end) {
    requireStrictSnapshot();
    return scanShared(this::getActiveSnapshot, range, isReverse, end);
  }

  /** Takes ownership of {@code end}. */
  CommandView openView(WriteSet.Savepoint end) {
    return new SavepointView(end);
  }

  PinnedView pinSnapshot(WriteSet.@Nullable Savepoint end) {
    if (getActiveSnapshot().isProvisional()) {
      throw new IllegalStateException("a provisional snapshot cannot be pinned");
    }
    return new SnapshotView(lifecycle.pinSnapshot(), end);
  }

  /**
   * Makes {@link #discardFailedReads} keep {@code readCount} reads, unless another read follows.
   */
  void markReadsFailed(int readCount) {
    readCountAfterRollback = OptionalInt.of(readCount);
  }

  void discardFailedReads() {
    readCountAfterRollback.ifPresent(reads::truncate);
    readCountAfterRollback = OptionalInt.empty();
  }

  /** The origin's event loop calls this. */
  void limitLongReader(long nowNanos) {
    isLongReader = lifecycle.isLongReader(nowNanos);
    if (memory.getChargedBytes() > MAX_LONG_READER_BYTES
        && lifecycle.isLongReader(nowNanos - Origin.MAX_TRANSACTION_DURATION.toNanos())) {
      // It has not read for five minutes, or it would have dropped its reads.
      lifecycle.limitDuration();
    }
  }

  private byte @Nullable [] read(
      Snapshot snapshot, byte[] key, boolean isTracked, WriteSet.@Nullable Savepoint end) {
    Mutation mutation = writes.findMutation(key, end);
    if (mutation != null) {
      return Keys.getResultingValue(mutation);
    }
    return isTracked ? reads.read(snapshot, key) : snapshot.get(key);
  }

  private KeyValueIterator scanShared(
      Supplier<Snapshot> snapshot,
      KeyRange range,
      boolean isReverse,
      WriteSet.@Nullable Savepoint end) {
    lifecycle.checkActive();
    return writes.overlay(
        new SnapshotIterator(snapshot, range, isReverse, true, null), range, isReverse, end);
  }

  /** A read-only transaction on a strict snapshot can read any amount; others fail later. */
  private boolean canTrackReads() {
    // This read can share its entry with one of a failed statement.
    readCountAfterRollback = OptionalInt.empty();
    if (!reads.isIncomplete() && !memoryReservation.getAsBoolean()) {
      dropReads();
    }
    return !reads.isIncomplete();
  }

  private Snapshot getActiveSnapshot() {
    lifecycle.checkActive();
    if (isLongReader && writes.isEmpty() && memory.getChargedBytes() > MAX_LONG_READER_BYTES) {
      dropReads();
    }
    return lifecycle.getSnapshot();
  }

  private void dropReads() {
    reads.markIncomplete();
    var _ = memoryReservation.getAsBoolean();
  }

  private void requireStrictSnapshot() {
    if (!refresher.isSnapshotStrict()) {
      throw new IllegalStateException("an untracked read must follow moveToCurrentSnapshot()");
    }
  }

  /** Reports the first key of {@code entries}, if there is one. */
  private static final class FirstKeyObserver implements KeyValueIterator {
    private final KeyValueIterator entries;
    private @Nullable Consumer<byte[]> observer;

    FirstKeyObserver(KeyValueIterator entries, Consumer<byte[]> observer) {
      this.entries = entries;
      this.observer = observer;
    }

    @Override
    public boolean advance() {
      boolean hasEntry = entries.advance();
      if (hasEntry && observer != null) {
        observer.accept(entries.getKey());
        observer = null;
      }
      return hasEntry;
    }

    @Override
    public byte[] getKey() {
      return entries.getKey();
    }

    @Override
    public byte[] getValue() {
      return entries.getValue();
    }

    @Override
    public void close() {
      entries.close();
    }
  }

  private final class SavepointView implements CommandView {
    private final WriteSet.Savepoint end;

    SavepointView(WriteSet.Savepoint end) {
      this.end = end;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return AttemptReader.this.get(key, end);
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      return AttemptReader.this.scan(range, isReverse, end);
    }

    @Override
    public boolean isSnapshotStrict() {
      return refresher.isSnapshotStrict();
    }

    @Override
    public byte @Nullable [] getUntracked(byte[] key) {
      return AttemptReader.this.getUntracked(key, end);
    }

    @Override
    public KeyValueIterator scanUntracked(KeyRange range, boolean isReverse) {
      return AttemptReader.this.scanUntracked(range, isReverse, end);
    }

    @Override
    public PinnedView pinSnapshot() {
      return AttemptReader.this.pinSnapshot(end);
    }

    @Override
    public boolean hasLaterWrites() {
      return writes.hasWriteAfter(end);
    }

    @Override
    public boolean hasLaterWrite(byte[] key) {
      return writes.hasWriteAfter(key, end);
    }

    @Override
    public boolean shouldRelease() {
      return writes.shouldReleaseSavepoint(end, memory);
    }

    @Override
    public void close() {
      writes.releaseSavepoint(end);
    }
  }

  private final class SnapshotView implements PinnedView {
    private final Snapshot snapshot;
    private final WriteSet.@Nullable Savepoint end;

    SnapshotView(Snapshot snapshot, WriteSet.@Nullable Savepoint end) {
      this.snapshot = snapshot;
      this.end = end;
    }

    private Snapshot getSnapshot() {
      lifecycle.checkActive();
      return snapshot;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return read(getSnapshot(), key, false, end);
    }

    @Override
    public KeyValueIterator scan(KeyRange range, boolean isReverse) {
      return scanShared(this::getSnapshot, range, isReverse, end);
    }

    @Override
    public CompletableFuture<Selection> lockAvailable(List<byte[]> candidateKeys, int count) {
      return locker.lockAvailable(candidateKeys, count, snapshot.getPosition());
    }

    @Override
    public byte @Nullable [] getPresentValue(byte[] key) {
      return read(getActiveSnapshot(), key, false, end);
    }

    @Override
    public boolean trackKey(byte[] key) {
      byte[] value = AttemptReader.this.get(key, end);
      return snapshot.equals(lifecycle.getSnapshot()) || Arrays.equals(value, get(key));
    }

    @Override
    public void trackNewRows(
        KeyRange range, RowFilter filter, List<byte[]> exemptKeys, Runnable cancellationCheck) {
      checkNewRows(range, filter, cancellationCheck);
      if (canTrackReads()) {
        reads.addRead(new NewRowRead(range, filter, exemptKeys, lifecycle::getSnapshot));
      }
    }

    @Override
    public void checkNewRows(KeyRange range, RowFilter filter, Runnable cancellationCheck) {
      new NewRowRead(range, filter, List.of(), AttemptReader.this::getActiveSnapshot)
          .requireNoNewRowSince(snapshot, cancellationCheck);
    }

    @Override
    public void close() {
      lifecycle.unpinSnapshot(snapshot);
    }
  }
}
