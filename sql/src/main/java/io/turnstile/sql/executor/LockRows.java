package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.Statement.Locking;
import io.turnstile.sql.parser.Statement.WaitPolicy;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * {@code FOR UPDATE} and {@code FOR SHARE}. It reads a row, locks it, and returns it unless the
 * transaction has changed it since the statement began. Each lock request is a round trip, so one
 * request covers the consumer's whole demand. {@code FOR SHARE} takes no lock, because the commit
 * validates its reads. See journal/streaming-locks.md.
 *
 * @param keySlots the slots of the row keys; exactly one under {@code SKIP LOCKED}
 * @param slots the slots that later operators read
 * @param rowBoundSlot see {@link StreamingOperators.Limit}
 * @param isInputVolatile whether reading a row of {@code input} has effects, or cannot be repeated
 * @param phantomCheck present exactly under {@code SKIP LOCKED}
 * @param skippedCountEstimate how many locked rows recent executions had to skip; it sizes the list
 *     of candidates so that one request usually suffices
 */
public record LockRows(
    PlanNode input,
    Locking locking,
    int[] keySlots,
    int[] slots,
    int rowBoundSlot,
    boolean isInputVolatile,
    Optional<PhantomCheck> phantomCheck,
    AtomicInteger skippedCountEstimate,
    Optional<SharedScan> sharedScan)
    implements PlanNode {
  private static final int MIN_EXTRA_CANDIDATE_COUNT = 16;
  private static final int MAX_BATCH_SIZE = 8192;

  /** A smaller batch stays in memory while it waits, even under memory pressure. */
  private static final long MIN_DISCARDED_BATCH_BYTES = 256 << 10;

  /**
   * Once a step has read more rows than it first demanded, it locks this fraction of them ahead.
   */
  private static final int READ_AHEAD_DIVISOR = 16;

  /**
   * A row of {@code input}: the values of {@code slots}, and those of {@code keySlots}.
   *
   * @param entryKey under {@code SKIP LOCKED}, the index entry that the scan had reached
   */
  private record Candidate(
      @Nullable Object[] values, List<byte[]> keys, byte @Nullable [] entryKey) {}

  public LockRows withInput(PlanNode newInput, Optional<SharedScan> newSharedScan) {
    return new LockRows(
        newInput,
        locking,
        keySlots,
        slots,
        rowBoundSlot,
        isInputVolatile,
        phantomCheck,
        skippedCountEstimate,
        newSharedScan);
  }

  @Override
  public RowCursor open(Frame frame) {
    return phantomCheck.isPresent()
        ? new SkippingCursor(frame, phantomCheck.get())
        : new WaitingCursor(frame);
  }

  private abstract class LockingCursor implements RowCursor {
    final Frame frame;
    final MemoryReservation memory;

    /** The rows that were read and not yet returned, in the order of {@code input}. */
    final Deque<Candidate> candidates = new ArrayDeque<>();

    /**
     * How many of the first {@code candidates} the step {@code stepNumber} has locked. A later step
     * locks them again, because {@code ROLLBACK TO} can have released them.
     */
    private int lockedCount;

    private int stepNumber;
    private long stepRowCount;
    private long firstDemand;
    private @Nullable RowCursor inputCursor;
    private @Nullable Candidate lastInputRow;
    private boolean isInputExhausted;

    /** The error of the row after {@code candidates}, which the consumer may never request. */
    private @Nullable SqlException inputError;

    LockingCursor(Frame frame) {
      this.frame = frame;
      memory = new MemoryReservation(frame);
    }

    /**
     * Locks at most {@code count} of the first {@code candidates}, which are not empty. Returns how
     * many of the first ones are locked afterward.
     */
    abstract int lockBatch(int count);

    /** Follows the last row. */
    void finishInput(long demand) {}

    byte @Nullable [] findEntryKey() {
      return null;
    }

    RowCursor openInput() {
      return input.openCursor(frame);
    }

    @Override
    public boolean advance(long demand) {
      if (stepNumber != frame.getStepNumber()) {
        stepNumber = frame.getStepNumber();
        stepRowCount = 0;
        firstDemand = demand;
        lockedCount = 0;
      }
      while (true) {
        frame.countRow();
        readCandidates(1, demand);
        if (candidates.isEmpty()) {
          if (inputError != null) {
            throw inputError;
          }
          finishInput(demand);
          return false;
        }
        if (hasLaterWrite(candidates.getFirst())) {
          removeFirstCandidate();
        } else if (lockedCount == 0) {
          long readAheadCount =
              Math.min(
                  (stepRowCount - firstDemand) / READ_AHEAD_DIVISOR, getRowBound() - stepRowCount);
          lockedCount = lockBatch((int) Math.min(Math.max(demand, readAheadCount), MAX_BATCH_SIZE));
        } else {
          frame.restoreSlots(slots, removeFirstCandidate().values);
          stepRowCount++;
          return true;
        }
      }
    }

    long getRowBound() {
      return StreamingOperators.Limit.getRowBound(frame, rowBoundSlot);
    }

    private boolean hasLaterWrite(Candidate candidate) {
      return frame.getView().hasLaterWrites()
          && candidate.keys.stream().anyMatch(frame.getView()::hasLaterWrite);
    }

    Candidate removeFirstCandidate() {
      Candidate candidate = candidates.removeFirst();
      memory.remove(candidate.values, MemoryReservation.HASH_ENTRY_BYTES);
      lockedCount = Math.max(0, lockedCount - 1);
      return candidate;
    }

    /** Reads until there are {@code count} candidates, for a consumer with that {@code demand}. */
    void readCandidates(long count, long demand) {
      if (candidates.size() >= count || isInputExhausted) {
        return;
      }
      if (inputCursor == null) {
        if (isInputVolatile
            && rowBoundSlot >= 0
            && (frame.getView().hasLaterWrites()
                || (frame.isSuspendable() && demand < getRowBound()))) {
          // Rows can be skipped, and a sort could not run again to replace them.
          frame.getSlots()[rowBoundSlot] = null;
        }
        inputCursor = openInput();
      } else if (lastInputRow != null) {
        // A join continues with the slots of its outer row, which advance() has overwritten.
        frame.restoreSlots(slots, lastInputRow.values);
      }
      try {
        while (candidates.size() < count && !isInputExhausted) {
          isInputExhausted =
              !inputCursor.advance(Math.max(1, RowCursor.reduceDemand(demand, candidates.size())));
          if (!isInputExhausted) {
            addCandidate();
          }
        }
      } catch (SqlException e) {
        if (!Leaves.DeferredError.isDeferrable(e)) {
          throw e;
        }
        inputError = e;
        isInputExhausted = true;
      }
    }

    private void addCandidate() {
      List<byte[]> keys = new ArrayList<>(keySlots.length);
      for (int keySlot : keySlots) {
        keys.add((byte[]) Objects.requireNonNull(frame.getSlots()[keySlot]));
      }
      lastInputRow = new Candidate(frame.saveSlots(slots), keys, findEntryKey());
      memory.add(lastInputRow.values, MemoryReservation.HASH_ENTRY_BYTES);
      candidates.add(lastInputRow);
    }

    List<byte[]> listKeys(int candidateCount) {
      List<byte[]> keys = new ArrayList<>();
      candidates.stream().limit(candidateCount).forEach(candidate -> keys.addAll(candidate.keys));
      return keys;
    }

    /** Returns to the state before the first row. */
    void resetInput() {
      if (inputCursor != null) {
        inputCursor.close();
      }
      inputCursor = null;
      lastInputRow = null;
      inputError = null;
      isInputExhausted = false;
      candidates.clear();
      memory.close();
    }

    @Override
    public void close() {
      resetInput();
    }
  }

  /** Locks every row. Their reads are validated, so a row that has changed is a conflict. */
  private final class WaitingCursor extends LockingCursor {
    private boolean isFirstBatch = true;

    WaitingCursor(Frame frame) {
      super(frame);
    }

    @Override
    int lockBatch(int count) {
      if (locking.isShared()) {
        return 1;
      }
      readCandidates(count, count);
      boolean canReadAgain = isFirstBatch && !isInputVolatile;
      isFirstBatch = false;
      if (canReadAgain
          && locking.waitPolicy() == WaitPolicy.WAIT
          && memory.getSizeBytes() >= MIN_DISCARDED_BATCH_BYTES
          && frame.isMemoryUnderPressure()) {
        // Queues without the rows, for the key that is the first in the lock order anyway.
        byte[] firstKey = Collections.min(listKeys(count), Arrays::compareUnsigned);
        resetInput();
        frame.returnUnusedMemory();
        lockKeys(List.of(firstKey));
        return 0;
      }
      lockKeys(listKeys(count));
      return Math.min(count, candidates.size());
    }

    private void lockKeys(List<byte[]> keys) {
      Transaction transaction = frame.getTransaction();
      if (frame
          .getContext()
          .await(transaction.lock(keys, locking.waitPolicy() == WaitPolicy.WAIT))) {
        return;
      }
      if (frame.canRestart()) {
        throw new StaleSnapshotException();
      }
      // The sequencer's answer is conservative. This fails only if a row that was read differs.
      Transaction.Savepoint end = transaction.createSavepoint();
      frame.getContext().await(transaction.restartFrom(end));
      transaction.releaseSavepoint(end);
    }
  }

  /**
   * Passes the rows that others have locked or changed. Candidates are read unvalidated, and {@link
   * PhantomCheck} validates the gaps between the returned rows.
   */
  private final class SkippingCursor extends LockingCursor {
    private final PhantomCheck.Execution phantoms;
    private final boolean isOrdered;
    private Optional<SharedScan.Cursor> sharedCursor = Optional.empty();
    private long skippedCount;

    /** How many more candidates than it needs the next request lists. */
    private int extraCandidateCount;

    SkippingCursor(Frame frame, PhantomCheck check) {
      super(frame);
      phantoms = check.startExecution(frame, input);
      isOrdered = check.isOrdered();
      extraCandidateCount =
          isInputVolatile ? 0 : MIN_EXTRA_CANDIDATE_COUNT + skippedCountEstimate.get() * 3 / 2;
    }

    @Override
    byte @Nullable [] findEntryKey() {
      return phantoms.findLastEntryKey();
    }

    @Override
    RowCursor openInput() {
      phantoms.startScan();
      // An ordered result must account for each row that precedes it.
      sharedCursor =
          frame
              .getTicket()
              .filter(ticket -> !isOrdered && !frame.isSuspendable() && ticket.tryShareScan())
              .flatMap(ticket -> sharedScan.flatMap(scan -> scan.tryOpen(frame, ticket)));
      return sharedCursor.isPresent() ? sharedCursor.get() : input.openCursor(frame);
    }

    @Override
    int lockBatch(int count) {
      int batchSize = Math.min(count + extraCandidateCount, MAX_BATCH_SIZE);
      readCandidates(batchSize, count);
      List<byte[]> keys = listKeys(batchSize);
      Transaction.Selection selection =
          frame.getContext().await(frame.getPinnedView().lockAvailable(keys, count));
      Set<Integer> grantedIndexes = Set.copyOf(selection.lockedIndexes());
      Set<Integer> changedIndexes = Set.copyOf(selection.changedIndexes());
      boolean isFilled = grantedIndexes.size() == count;
      int passedCount = isFilled ? selection.lockedIndexes().getLast() + 1 : keys.size();
      List<Candidate> lockedRows = new ArrayList<>(grantedIndexes.size());
      for (int index = 0; index < passedCount; index++) {
        byte[] key = keys.get(index);
        boolean isGranted = grantedIndexes.contains(index);
        if (isGranted && frame.getPinnedView().trackKey(key)) {
          lockedRows.add(candidates.removeFirst());
          continue;
        }
        removeFirstCandidate();
        skippedCount++;
        if (isGranted || changedIndexes.contains(index)) {
          phantoms.addChangedRow(key);
        } else {
          phantoms.addLockedRow(key);
        }
      }
      lockedRows.reversed().forEach(candidates::addFirst);
      sharedCursor.ifPresent(shared -> shared.publishProgress(keys.get(passedCount - 1)));
      if (!isFilled) {
        extraCandidateCount = Math.min(extraCandidateCount * 2, MAX_BATCH_SIZE);
      }
      if (isOrdered && !lockedRows.isEmpty()) {
        requireNoOmittedRow(count);
        Candidate last = lockedRows.getLast();
        phantoms.validateThrough(last.keys.getFirst(), last.entryKey);
      }
      return lockedRows.size();
    }

    /** The consumer learns that no other row is free, so that must be true at the commit. */
    @Override
    void finishInput(long demand) {
      if (sharedCursor.filter(SharedScan.Cursor::hasOmittedRows).isPresent()) {
        // An omitted row may be free again, and the next run omits none.
        throw new StaleSnapshotException();
      }
      requireNoOmittedRow(demand);
      phantoms.validateInputEnd();
    }

    private void requireNoOmittedRow(long demand) {
      List<byte[]> keys = phantoms.listMatchingChangedRows();
      if (keys.isEmpty()) {
        return;
      }
      if (!frame.canRestart()) {
        throw new TransactionException(
            TransactionException.Reason.CONFLICT,
            "SKIP LOCKED passed a free row, which changed after the statement's first fetch");
      }
      lockChangedRows(keys.stream().limit(demand).toList());
      throw new StaleSnapshotException();
    }

    /** Keeps the rows from changing again before the next run. */
    private void lockChangedRows(List<byte[]> keys) {
      try {
        frame.getContext().await(frame.getTransaction().lock(keys, false));
      } catch (TransactionException e) {
        // The next run skips a row that another transaction has locked meanwhile.
        if (e.getReason() != TransactionException.Reason.LOCK_NOT_AVAILABLE) {
          throw e;
        }
      }
    }

    @Override
    public void close() {
      super.close();
      phantoms.close();
      // A moving average. A lost update between threads is harmless.
      skippedCountEstimate.set(
          (7 * skippedCountEstimate.get() + (int) Math.min(skippedCount, MAX_BATCH_SIZE)) / 8);
      frame.getTicket().ifPresent(ticket -> ticket.reportSkipCount(skippedCountEstimate.get()));
    }
  }

  @Override
  public String describe() {
    WaitPolicy policy = locking.waitPolicy();
    return locking.isShared()
        ? ""
        : "Lock Rows" + (policy == WaitPolicy.WAIT ? "" : ": " + policy.name().replace('_', ' '));
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
