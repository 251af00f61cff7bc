package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.Statement.WaitPolicy;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code FOR UPDATE}. Rows are locked in batches, because each request is a round trip.
 *
 * @param keySlots the slots of the row keys; exactly one under {@code SKIP LOCKED}
 * @param slots see {@link LockingNode#slots}
 * @param rowBoundSlot see {@link StreamingOperators.Limit}
 * @param outerBoundSlot see {@link LockBound}
 * @param skippedCountEstimate how many locked rows recent executions had to skip; it sizes the list
 *     of candidates so that one request usually suffices
 */
public record LockRows(
    PlanNode input,
    WaitPolicy waitPolicy,
    int[] keySlots,
    int[] slots,
    int rowBoundSlot,
    boolean hasStableOrder,
    int outerBoundSlot,
    AtomicInteger skippedCountEstimate,
    Optional<SharedScan> sharedScan)
    implements LockingNode {
  private static final int MIN_SPARE_CANDIDATE_COUNT = 16;
  private static final int MAX_BATCH_SIZE = 8192;

  /** Smaller batches cause no {@link FirstLockException}. */
  private static final long MIN_RESTART_BYTES = 256 << 10;

  /** {@link IncrementalCursor} locks at most this fraction more rows than it has returned. */
  private static final int READ_AHEAD_DIVISOR = 16;

  /**
   * Returns the {@code SKIP LOCKED} operator without a {@code LIMIT} whose rows are those of {@code
   * root}, apart from conditions and projections, or null.
   */
  public static @Nullable LockRows findDeferrable(PlanNode root) {
    return switch (root) {
      case LockRows locks -> locks.waitPolicy == WaitPolicy.SKIP_LOCKED ? locks : null;
      case StreamingOperators.Projection _,
          StreamingOperators.Filter _,
          CacheReset _,
          ConstantEvaluation _ ->
          findDeferrable(root.getInputs().getFirst());
      default -> null;
    };
  }

  @Override
  public RowCursor open(Frame frame) {
    if (frame.areLocksDeferred(this)) {
      return input.open(frame);
    }
    return ChangedRowFilter.openOperator(frame, this);
  }

  @Override
  public long getRowBound(Frame frame) {
    return Math.min(
        StreamingOperators.Limit.getRowBound(frame, rowBoundSlot),
        StreamingOperators.Limit.getRowBound(frame, outerBoundSlot));
  }

  @Override
  public boolean isIncremental(Frame frame) {
    return frame.isIncremental(outerBoundSlot);
  }

  @Override
  public RowCursor lockCandidates(Frame frame, long rowBound, Supplier<RowCursor> candidates) {
    if (isIncremental(frame) && rowBound > 1) {
      return new IncrementalCursor(frame, rowBound, candidates.get());
    }
    var memory = new MemoryReservation(frame);
    List<@Nullable Object[]> lockedRows = new ArrayList<>();
    List<byte[]> changedKeys = new ArrayList<>();
    boolean isSkipping = waitPolicy == WaitPolicy.SKIP_LOCKED;
    // Without locks, the first candidates are chosen, and each further one could only add a
    // conflict.
    boolean needsSpares = isSkipping && frame.getTransaction().isSnapshotStrict();
    int spareCount =
        needsSpares ? MIN_SPARE_CANDIDATE_COUNT + skippedCountEstimate.get() * 3 / 2 : 0;
    int totalPassedCount = 0;
    Optional<SharedScan.Cursor> sharedCursor =
        frame
            .getTicket()
            .filter(SkipLockedQueue.Ticket::tryShareScan)
            .flatMap(ticket -> sharedScan.flatMap(scan -> scan.tryOpen(frame, ticket)));
    try (RowCursor cursor =
        sharedCursor.isPresent()
            ? ChangedRowFilter.skipChangedRows(frame, this, sharedCursor.get())
            : candidates.get()) {
      boolean hasMoreRows = true;
      while (hasMoreRows && lockedRows.size() < rowBound) {
        int neededCount = (int) Math.min(rowBound - lockedRows.size(), MAX_BATCH_SIZE);
        int batchSize = Math.min(neededCount + spareCount, MAX_BATCH_SIZE);
        List<@Nullable Object[]> rows = new ArrayList<>();
        List<byte[]> keys = new ArrayList<>();
        while (rows.size() < batchSize && (hasMoreRows = cursor.advance())) {
          rows.add(frame.saveSlots(slots));
          memory.add(rows.getLast(), Integer.BYTES);
          for (int keySlot : keySlots) {
            keys.add((byte[]) Objects.requireNonNull(frame.getSlots()[keySlot]));
          }
        }
        if (rows.isEmpty()) {
          break;
        }
        if (waitPolicy == WaitPolicy.WAIT
            && frame.isRestartable()
            && lockedRows.isEmpty()
            && memory.getSizeBytes() >= MIN_RESTART_BYTES
            && frame.isMemoryUnderPressure()) {
          throw new FirstLockException(Collections.min(keys, Arrays::compareUnsigned));
        }
        if (isSkipping) {
          int passedCount =
              lockAvailableRows(frame, keys, rows, neededCount, lockedRows, changedKeys);
          sharedCursor.ifPresent(shared -> shared.publishProgress(keys.get(passedCount - 1)));
          totalPassedCount += passedCount;
          spareCount = Math.min(spareCount * 2, MAX_BATCH_SIZE);
        } else if (frame
            .getContext()
            .await(frame.getTransaction().lock(keys, waitPolicy == WaitPolicy.WAIT))) {
          lockedRows.addAll(rows);
        } else {
          throw new StaleSnapshotException();
        }
      }
    }
    if (needsSpares) {
      int skippedCount = totalPassedCount - lockedRows.size();
      // A moving average. A lost update between threads is harmless.
      skippedCountEstimate.set(
          (7 * skippedCountEstimate.get() + Math.min(skippedCount, MAX_BATCH_SIZE)) / 8);
      frame.getTicket().ifPresent(ticket -> ticket.reportSkipCount(skippedCountEstimate.get()));
    }
    if (lockedRows.size() < rowBound
        && sharedCursor.filter(SharedScan.Cursor::hasOmittedRows).isPresent()) {
      // An omitted row may be free again, and the next run omits none.
      throw new StaleSnapshotException();
    }
    if (lockedRows.size() < rowBound && !changedKeys.isEmpty()) {
      lockChangedRows(frame, changedKeys.stream().limit(rowBound - lockedRows.size()).toList());
      throw new StaleSnapshotException();
    }
    return memory.openDrainingCursor(slots, lockedRows, Integer.BYTES);
  }

  /** Locks rows as its consumer reads them, for a consumer that can stop at any row. */
  private final class IncrementalCursor implements RowCursor {
    private final Frame frame;
    private final long rowBound;
    private final RowCursor cursor;
    private final MemoryReservation memory;
    private final List<@Nullable Object[]> candidates = new ArrayList<>();
    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> changedKeys = new ArrayList<>();
    private final List<@Nullable Object[]> lockedRows = new ArrayList<>();
    private @Nullable Object @Nullable [] lastInputRow;
    private boolean hasMoreRows = true;
    private int returnedCount;

    IncrementalCursor(Frame frame, long rowBound, RowCursor cursor) {
      this.frame = frame;
      this.rowBound = rowBound;
      memory = new MemoryReservation(frame);
      this.cursor = cursor;
    }

    @Override
    public boolean advance() {
      if (returnedCount == lockedRows.size() && (returnedCount == rowBound || !lockBatch())) {
        return false;
      }
      frame.countRow();
      frame.restoreSlots(slots, lockedRows.get(returnedCount++));
      return true;
    }

    /** Returns whether it has added to {@code lockedRows}. */
    private boolean lockBatch() {
      int neededCount =
          Math.clamp(
              Math.min(returnedCount / READ_AHEAD_DIVISOR, rowBound - returnedCount),
              1,
              MAX_BATCH_SIZE);
      boolean isSkipping = waitPolicy == WaitPolicy.SKIP_LOCKED;
      int spareCount = isSkipping ? MIN_SPARE_CANDIDATE_COUNT : 0;
      while (returnedCount == lockedRows.size()) {
        readCandidates(Math.min(neededCount + spareCount, MAX_BATCH_SIZE));
        if (candidates.isEmpty()) {
          if (changedKeys.isEmpty()) {
            return false;
          }
          lockChangedRows(frame, changedKeys.stream().limit(rowBound - returnedCount).toList());
          throw new StaleSnapshotException();
        }
        int passedCount = candidates.size();
        if (isSkipping) {
          passedCount =
              lockAvailableRows(
                  frame, List.copyOf(keys), candidates, neededCount, lockedRows, changedKeys);
          spareCount = Math.min(spareCount * 2, MAX_BATCH_SIZE);
        } else if (frame
            .getContext()
            .await(frame.getTransaction().lock(List.copyOf(keys), waitPolicy == WaitPolicy.WAIT))) {
          lockedRows.addAll(candidates);
        } else {
          throw new StaleSnapshotException();
        }
        candidates.subList(0, passedCount).clear();
        keys.subList(0, passedCount * keySlots.length).clear();
      }
      return true;
    }

    private void readCandidates(int count) {
      if (lastInputRow != null) {
        // A join continues with the slots of its outer row, which advance() has overwritten.
        frame.restoreSlots(slots, lastInputRow);
      }
      while (hasMoreRows && candidates.size() < count && (hasMoreRows = cursor.advance())) {
        lastInputRow = frame.saveSlots(slots);
        candidates.add(lastInputRow);
        memory.add(lastInputRow, Integer.BYTES);
        for (int keySlot : keySlots) {
          keys.add((byte[]) Objects.requireNonNull(frame.getSlots()[keySlot]));
        }
      }
    }

    @Override
    public void close() {
      memory.close();
      cursor.close();
    }
  }

  /** Keeps rows that were skipped although nobody held them from changing again before a rerun. */
  public static void lockChangedRows(Frame frame, List<byte[]> keys) {
    try {
      frame.getContext().await(frame.getTransaction().lock(keys, false));
    } catch (TransactionException e) {
      // The rerun skips a row that another transaction has locked meanwhile.
      if (e.getReason() != TransactionException.Reason.LOCK_NOT_AVAILABLE) {
        throw e;
      }
    }
  }

  /** Adds the granted rows to {@code lockedRows}, and returns the number of candidates passed. */
  private static int lockAvailableRows(
      Frame frame,
      List<byte[]> keys,
      List<@Nullable Object[]> rows,
      int neededCount,
      List<@Nullable Object[]> lockedRows,
      List<byte[]> changedKeys) {
    Transaction transaction = frame.getTransaction();
    Transaction.Selection selection =
        frame.getContext().await(transaction.lockAvailable(keys, neededCount));
    selection.changedIndexes().forEach(index -> changedKeys.add(keys.get(index)));
    List<Integer> grantedIndexes = selection.lockedIndexes();
    for (int index : grantedIndexes) {
      // The candidates were read untracked; this read is the one that commit validates.
      transaction.get(keys.get(index));
      lockedRows.add(rows.get(index));
    }
    return grantedIndexes.size() < neededCount ? keys.size() : grantedIndexes.getLast() + 1;
  }

  @Override
  public String describe() {
    return "Lock Rows"
        + (waitPolicy == WaitPolicy.WAIT ? "" : ": " + waitPolicy.name().replace('_', ' '));
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  /**
   * Waits for the other writers of {@code keys}, if the statement's result can precede its commit.
   */
  static void lockForWrite(Frame frame, List<byte[]> keys) {
    if (keys.isEmpty()) {
      return;
    }
    Transaction transaction = frame.getTransaction();
    boolean isInBlock = frame.getContext().isInWritableBlock();
    if (!isInBlock && !frame.getContext().canLaterStatementWrite()) {
      transaction.recordLockOrder(keys);
      return;
    }
    CompletableFuture<Boolean> isCurrent =
        isInBlock ? transaction.lockForWrite(keys) : transaction.lockForImplicitWrite(keys);
    if (!frame.getContext().await(isCurrent)) {
      throw new StaleSnapshotException();
    }
  }
}
