package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.StatementRepeater;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.Statement.WaitPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a locking operator under a {@link LockedRowTracker}: the rows that it has
 * returned and, between them, those that it has skipped because the transaction had changed them.
 */
final class LockedScan {
  private static final int MAX_SPARE_ROW_COUNT = 1024;
  private static final long MAX_SPARE_BYTES = 1 << 20;

  private record Row(@Nullable Object[] values, boolean isSkipped) {}

  /** A candidate that is not locked, with a digest of the stored row of each key. */
  private record SpareRow(@Nullable Object[] values, List<byte[]> keys, byte[][] digests) {}

  private final LockedRowTracker tracker;
  private final LockingNode node;
  private final int[] slots;

  /** The indexes of the key slots in {@code slots}. */
  private final int[] keyIndexes;

  private final MemoryReservation memory;
  private final long randomSeed = ThreadLocalRandom.current().nextLong();

  /**
   * The values of {@code slots}, row after row, because an array for each would double the size.
   */
  private List<@Nullable Object> values = new ArrayList<>();

  private final BitSet skippedRows = new BitSet();

  /** The rows whose bit in {@code skippedRows} a check has inverted. */
  private final BitSet invertedRows = new BitSet();

  private int rowCount;
  private int checkedCount;

  /** Whether no candidate follows the recorded rows. */
  private boolean isExhausted;

  /** The number of input rows if the first run has returned all of them; otherwise -1. */
  private int completeRowCount = -1;

  private List<SpareRow> spareRows = List.of();
  private boolean areSpareRowsComplete;

  /** The value of {@code rowCount} when {@code spareRows} were read. */
  private int firstSpareIndex;

  /** The indexes in {@code slots} whose values the first run keeps only for its last row. */
  private int[] transientIndexes = {};

  /** The first run's output for the rows from {@code firstOutputIndex} on. */
  private final List<@Nullable Object[]> outputRows = new ArrayList<>(0);

  private int firstOutputIndex;

  /** The row that the second run has loaded last. */
  private int loadedIndex = -1;

  LockedScan(LockedRowTracker tracker, LockingNode node, int[] slots, MemoryReservation memory) {
    this.tracker = tracker;
    this.node = node;
    this.slots = slots;
    this.memory = memory;
    List<Integer> slotList = Arrays.stream(slots).boxed().toList();
    keyIndexes = Arrays.stream(node.keySlots()).map(slotList::indexOf).toArray();
  }

  /** Separates the changed rows from the candidates, and merges them into the locked rows. */
  private final class ChangedRowQueue {
    private final Frame frame;
    private final MemoryReservation queueMemory;
    private final Queue<@Nullable Object[]> rows = new ArrayDeque<>(0);
    private long removedCount;

    ChangedRowQueue(Frame frame, MemoryReservation queueMemory) {
      this.frame = frame;
      this.queueMemory = queueMemory;
      // A shared scan does not pass through filterCandidates.
      frame.getSlots()[node.getSkipCountSlot()] = null;
    }

    RowCursor filterCandidates(RowCursor input) {
      return RowCursor.wrap(
          input,
          () -> {
            while (input.advance()) {
              if (!isCurrentRowChanged(frame)) {
                long skipCount = removedCount + rows.size();
                frame.getSlots()[node.getSkipCountSlot()] = skipCount == 0 ? null : skipCount;
                return true;
              }
              @Nullable Object[] row = frame.saveSlots(slots);
              queueMemory.add(row, Integer.BYTES);
              rows.add(row);
            }
            return false;
          });
    }

    /** Passes the next locked row, after the changed rows that precede it, to {@code consumer}. */
    boolean mergeNextRow(RowCursor lockedRows, Consumer<Row> consumer) {
      boolean hasRow = lockedRows.advance();
      long skipCount = frame.getSlots()[node.getSkipCountSlot()] instanceof Long count ? count : 0;
      for (; !rows.isEmpty() && (!hasRow || removedCount < skipCount); removedCount++) {
        consumer.accept(new Row(rows.remove(), true));
      }
      if (hasRow) {
        consumer.accept(new Row(frame.saveSlots(slots), false));
      }
      return hasRow;
    }
  }

  RowCursor openFirstRun(Frame frame) {
    long rowBound = node.getRowBound(frame);
    if (frame.getContext().findWriteBoundary() != null) {
      setSortBound(frame, Long.MAX_VALUE);
    }
    var random = new SplittableRandom(randomSeed);
    var queueMemory = new MemoryReservation(frame);
    var queue = new ChangedRowQueue(frame, queueMemory);
    RowCursor cursor =
        tracker.runNestedStep(
            random,
            () ->
                node.lockCandidates(
                    frame, rowBound, () -> queue.filterCandidates(node.input().open(frame))));
    return queueMemory.wrapCursor(
        cursor,
        () -> {
          if (tracker.runNestedStep(random, () -> queue.mergeNextRow(cursor, this::recordRow))) {
            return true;
          }
          isExhausted = rowCount - skippedRows.cardinality() < rowBound;
          completeRowCount = isExhausted && skippedRows.isEmpty() ? rowCount : -1;
          return false;
        });
  }

  private void recordRow(Row row) {
    if (!tracker.hasOverflowed()) {
      discardTransientValues();
      addRow(row);
      tracker.recordRows(this, 1);
    }
  }

  /** Makes the first run record its output rows, and only the keys and {@code retainedSlots}. */
  void retainOutputRows(int[] retainedSlots) {
    var retained = new BitSet();
    IntStream.concat(Arrays.stream(node.keySlots()), Arrays.stream(retainedSlots))
        .forEach(retained::set);
    transientIndexes =
        IntStream.range(0, slots.length).filter(index -> !retained.get(slots[index])).toArray();
  }

  /** The last row keeps its values until another follows, because its select list may fail. */
  private void discardTransientValues() {
    if (rowCount > 0) {
      for (int index : transientIndexes) {
        memory.replaceWithNull(values.set((rowCount - 1) * slots.length + index, null));
      }
    }
  }

  /** Records the output for the last row. */
  void addOutputRow(@Nullable Object[] row) {
    outputRows.add(row);
    firstOutputIndex = rowCount - outputRows.size();
    memory.add(null, Integer.BYTES);
  }

  @Nullable Object @Nullable [] findLoadedOutputRow() {
    int index = loadedIndex - firstOutputIndex;
    return index >= 0 && index < outputRows.size() ? outputRows.get(index) : null;
  }

  void addCurrentRow(Frame frame) {
    addRow(new Row(frame.saveSlots(slots), false));
  }

  private void addRow(Row row) {
    for (Object value : row.values) {
      memory.add(value, Integer.BYTES);
      values.add(value);
    }
    skippedRows.set(rowCount++, row.isSkipped);
  }

  void discardRows() {
    values = new ArrayList<>();
    rowCount = 0;
  }

  /** Returns whether the first run has returned its whole input, which has {@code count} rows. */
  boolean hasReturnedInput(int count) {
    return completeRowCount == count;
  }

  /**
   * Decides whether the next row is skipped, and returns whether the recording had it otherwise.
   */
  boolean checkNextRow() {
    int index = checkedCount++;
    boolean isChanged = false;
    for (int keyIndex : keyIndexes) {
      isChanged |= tracker.isKeyChanged(getKey(index, keyIndex));
    }
    if (isChanged == skippedRows.get(index)) {
      return false;
    }
    skippedRows.flip(index);
    invertedRows.set(index);
    return true;
  }

  RowCursor openResumedRun(Frame frame) {
    long rowBound = node.getRowBound(frame);
    boolean isIncremental = node.isIncremental(frame);
    int firstRunRowCount = rowCount;
    return new RowCursor() {
      private int index;
      private long returnedCount;
      private long replacementCount;

      @Override
      public boolean advance() {
        while (returnedCount < rowBound && (index < rowCount || !isExhausted)) {
          if (index == rowCount) {
            long missingCount = rowBound - returnedCount;
            addReplacements(
                frame,
                isIncremental ? Math.clamp(replacementCount, 1, missingCount) : missingCount);
          } else if (tryLoadRow(frame, index++)) {
            returnedCount++;
            replacementCount += index > firstRunRowCount ? 1 : 0;
            return true;
          }
        }
        return false;
      }
    };
  }

  /** Returns false if the row at {@code index} is skipped. */
  private boolean tryLoadRow(Frame frame, int index) {
    frame.countRow();
    if (index == checkedCount) {
      checkNextRow();
    }
    if (invertedRows.get(index)) {
      tracker.recordDivergence();
    }
    if (skippedRows.get(index)) {
      return false;
    }
    loadedIndex = index;
    @Nullable Object[] row =
        values.subList(index * slots.length, (index + 1) * slots.length).toArray();
    if (!invertedRows.get(index)) {
      frame.restoreSlots(slots, row);
      return true;
    }
    // ROLLBACK TO has restored the row, which was skipped without a lock.
    tracker.prepareLockRequest(frame.getTransaction());
    try (RowCursor cursor =
        node.lockCandidates(
            frame, 1, () -> RowCursor.ofRows(frame, slots, List.<@Nullable Object[]>of(row)))) {
      return cursor.advance();
    }
  }

  /** Locks and records up to {@code count} unchanged rows that follow the recorded ones. */
  private void addReplacements(Frame frame, long count) {
    tracker.prepareLockRequest(frame.getTransaction());
    if (isSkipLocked()) {
      // A free row that has changed since the first run must not be skipped.
      frame.getContext().await(frame.getTransaction().moveToCurrentSnapshot().thenApply(_ -> true));
    }
    // If changed rows fill a sort of this size, the next call has at least twice the bound.
    long sortBound = 2 * (rowCount + Math.min(count, Integer.MAX_VALUE));
    List<Row> rows =
        StatementRepeater.runStep(
            frame.getTransaction(),
            frame.getContext(),
            () ->
                tracker.runNestedStep(
                    new SplittableRandom(randomSeed),
                    () -> lockReplacements(frame, count, sortBound)));
    rows.forEach(this::addRow);
    if (rows.isEmpty() && !tracker.canReadTables() && !areSpareRowsComplete) {
      throw createReplacementError();
    }
    isExhausted = rows.isEmpty();
  }

  private List<Row> lockReplacements(Frame frame, long count, long sortBound) {
    List<Row> rows = new ArrayList<>();
    try (var stepMemory = new MemoryReservation(frame)) {
      var queue = new ChangedRowQueue(frame, stepMemory);
      Consumer<Row> collector =
          row -> {
            stepMemory.add(row.values, MemoryReservation.HASH_ENTRY_BYTES / 2);
            rows.add(row);
          };
      try (RowCursor cursor =
          node.lockCandidates(
              frame,
              count,
              () -> queue.filterCandidates(openRemainingRows(frame, sortBound, stepMemory)))) {
        long lockedCount = 0;
        while (lockedCount < count && queue.mergeNextRow(cursor, collector)) {
          lockedCount++;
        }
      }
    }
    return rows;
  }

  /** Returns the input rows, or else the spare rows, that follow the recorded ones. */
  private RowCursor openRemainingRows(Frame frame, long sortBound, MemoryReservation stepMemory) {
    // In a repeatable order, the rows before the last recorded one are recorded, new or locked.
    boolean isOrderRepeatable =
        node.hasStableOrder() || (!isSkipLocked() && !tracker.hasNestedVolatileCall());
    List<ByteBuffer> lastKeys =
        isOrderRepeatable && rowCount > 0 ? wrapKeys(streamKeys(rowCount - 1)) : List.of();
    // A join can produce several rows with the same keys.
    Map<List<ByteBuffer>, Integer> unseenCounts = new HashMap<>();
    for (int i = tracker.canReadTables() ? 0 : firstSpareIndex; i < rowCount; i++) {
      frame.countRow();
      List<ByteBuffer> keys = wrapKeys(streamKeys(i));
      if (!isOrderRepeatable || keys.equals(lastKeys)) {
        stepMemory.add(null, MemoryReservation.HASH_ENTRY_BYTES * (1L + keyIndexes.length));
        unseenCounts.merge(keys, 1, Integer::sum);
      }
    }
    setSortBound(frame, sortBound);
    RowCursor input = tracker.canReadTables() ? node.input().open(frame) : openSpareRows(frame);
    return RowCursor.wrap(
        input,
        () -> {
          while (input.advance()) {
            List<ByteBuffer> keys = wrapKeys(streamCurrentKeys(frame));
            if (unseenCounts.containsKey(keys)) {
              unseenCounts.computeIfPresent(keys, (_, count) -> count == 1 ? null : count - 1);
            } else if (!unseenCounts.containsKey(lastKeys)) {
              return true;
            }
          }
          if (unseenCounts.containsKey(lastKeys)) {
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "a locking cursor cannot replace a changed row, because its volatile condition no"
                    + " longer matches the last row that it has read");
          }
          return false;
        });
  }

  private void setSortBound(Frame frame, long sortBound) {
    if (node.rowBoundSlot() >= 0) {
      frame.getSlots()[node.rowBoundSlot()] = sortBound;
    }
  }

  /** Reads, without locks, the next candidates for the time after the tables can be read. */
  void readSpareRows(Frame frame) {
    if (isExhausted) {
      return;
    }
    List<SpareRow> rows = new ArrayList<>();
    try {
      areSpareRowsComplete =
          StatementRepeater.runStep(
              frame.getTransaction(),
              frame.getContext(),
              () ->
                  tracker.runNestedStep(
                      new SplittableRandom(randomSeed), () -> collectSpareRows(frame, rows)));
    } catch (SqlException e) {
      // The error of a row that may never be fetched must not fail the running write.
      if (!Leaves.DeferredError.isDeferrable(e)
          && e.getState() != SqlState.SERIALIZATION_FAILURE
          && e.getState() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      areSpareRowsComplete = false;
    }
    memory.add(null, rows.stream().mapToLong(LockedScan::estimateSizeBytes).sum());
    spareRows = rows;
    firstSpareIndex = rowCount;
  }

  /** Returns whether {@code rows} has received all remaining rows. */
  private boolean collectSpareRows(Frame frame, List<SpareRow> rows) {
    rows.clear();
    try (var stepMemory = new MemoryReservation(frame);
        RowCursor cursor =
            openRemainingRows(frame, (long) rowCount + MAX_SPARE_ROW_COUNT, stepMemory)) {
      for (long sizeBytes = 0; rows.size() < MAX_SPARE_ROW_COUNT && sizeBytes < MAX_SPARE_BYTES; ) {
        if (!cursor.advance()) {
          return true;
        }
        List<byte[]> keys = streamCurrentKeys(frame).toList();
        rows.add(new SpareRow(frame.saveSlots(slots), keys, computeDigests(frame, keys)));
        sizeBytes += estimateSizeBytes(rows.getLast());
      }
      return false;
    }
  }

  private static long estimateSizeBytes(SpareRow row) {
    return MemoryPool.estimateSizeBytes(new Object[] {row.values, row.digests});
  }

  private RowCursor openSpareRows(Frame frame) {
    Iterator<SpareRow> iterator = spareRows.iterator();
    return () -> {
      while (iterator.hasNext()) {
        frame.countRow();
        SpareRow row = iterator.next();
        frame.restoreSlots(slots, row.values);
        if (isCurrentRowChanged(frame)
            || Arrays.deepEquals(row.digests, computeDigests(frame, row.keys))) {
          return true;
        }
        // Another transaction has changed the row, which may still match.
        areSpareRowsComplete = false;
      }
      return false;
    };
  }

  /** Only {@code SKIP LOCKED} needs digests, because its candidates are not in the read set. */
  private byte[][] computeDigests(Frame frame, List<byte[]> keys) {
    return isSkipLocked()
        ? new byte[][] {LockedRowTracker.computeDigest(frame.getTransaction(), keys.getFirst())}
        : new byte[0][];
  }

  private boolean isSkipLocked() {
    return node instanceof LockRows locks && locks.waitPolicy() == WaitPolicy.SKIP_LOCKED;
  }

  static SqlException createReplacementError() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a locking cursor cannot replace a changed row, because its transaction has written too"
            + " much since it was opened");
  }

  Stream<byte[]> streamRemainingKeys() {
    return Stream.concat(
        IntStream.range(checkedCount, rowCount).boxed().flatMap(this::streamKeys),
        spareRows.stream().flatMap(row -> row.keys.stream()));
  }

  private boolean isCurrentRowChanged(Frame frame) {
    for (int slot : node.keySlots()) {
      if (tracker.isKeyChanged((byte[]) Objects.requireNonNull(frame.getSlots()[slot]))) {
        return true;
      }
    }
    return false;
  }

  private Stream<byte[]> streamCurrentKeys(Frame frame) {
    return Arrays.stream(node.keySlots())
        .mapToObj(slot -> (byte[]) Objects.requireNonNull(frame.getSlots()[slot]));
  }

  private Stream<byte[]> streamKeys(int rowIndex) {
    return Arrays.stream(keyIndexes).mapToObj(keyIndex -> getKey(rowIndex, keyIndex));
  }

  private byte[] getKey(int rowIndex, int keyIndex) {
    return (byte[]) Objects.requireNonNull(values.get(rowIndex * slots.length + keyIndex));
  }

  private static List<ByteBuffer> wrapKeys(Stream<byte[]> keys) {
    return keys.map(ByteBuffer::wrap).toList();
  }
}
