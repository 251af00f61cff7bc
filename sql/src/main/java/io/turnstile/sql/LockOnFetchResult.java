package io.turnstile.sql;

import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.LockedRowTracker;
import io.turnstile.sql.executor.RowCursor;
import io.turnstile.sql.executor.SessionDependentOutputs;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@code SKIP LOCKED} query under a cursor or a portal's row limit. They are computed
 * at once, and each is locked when it is fetched. One that has changed by then is skipped, but the
 * rows do not end while a row that another transaction has changed still matches the query.
 */
final class LockOnFetchResult implements StatementResult {
  private static final int MIN_SPARE_CANDIDATE_COUNT = 16;
  private static final int MAX_BATCH_SIZE = 8192;

  /**
   * An output {@code row}, and the key and the digest of the stored row that it locks.
   *
   * @param failure the error of computing {@code row}, which is raised only if the row is fetched
   * @param inputs see {@link SessionDependentOutputs#trySaveInputs}
   * @param settings those under which {@code row} was computed
   */
  private record Candidate(
      @Nullable Object[] row,
      byte[] key,
      byte[] digest,
      @Nullable SqlException failure,
      @Nullable Object @Nullable [] inputs,
      ExecutionContext.SettingsSnapshot settings) {}

  /** An exception with its stack trace. */
  private static final int FAILURE_BYTES = 4 << 10;

  private final List<ResultColumn> columns;
  private final Transaction transaction;
  private final ExecutionContext context;
  private final Deque<Candidate> candidates = new ArrayDeque<>();
  private final Deque<Candidate> lockedRows = new ArrayDeque<>();

  /** Creates the frame of the first run, or of a repetition on a newer snapshot. */
  private final Supplier<Frame> frameFactory;

  private final StatementPlan plan;
  private final LockRows locks;
  private @Nullable Frame frame;
  private @Nullable SessionDependentOutputs dependentOutputs;

  /** The settings of the select list, unless they are those of the candidates. */
  private ExecutionContext.@Nullable SettingsSnapshot outputSettings;

  /** False once a row was returned, or the savepoint of {@code laterWrites} was released. */
  private boolean canRepeat = true;

  /** The candidates that were skipped because another transaction has changed them. */
  private final Set<ByteBuffer> changedKeys = new LinkedHashSet<>();

  private final LaterWrites laterWrites;
  private boolean isMaterialized;
  private boolean hasAllowance = true;
  private long parameterBytes;
  private long requestedCount = Long.MAX_VALUE;
  private long rowCount;

  LockOnFetchResult(
      StatementPlan plan,
      LockRows locks,
      Transaction transaction,
      ExecutionContext context,
      Supplier<Frame> frameFactory) {
    this.plan = plan;
    this.locks = locks;
    this.transaction = transaction;
    this.context = context;
    this.frameFactory = frameFactory;
    laterWrites = new LaterWrites(transaction);
    columns = plan.description().columns();
  }

  /** Computes the rows on the transaction's snapshot, and returns their frame. */
  Frame readCandidates() {
    discardRows();
    Frame newFrame = frameFactory.get();
    frame = newFrame;
    newFrame.deferLocks(locks);
    dependentOutputs = new SessionDependentOutputs(newFrame, plan.query().outputs());
    ExecutionContext.SettingsSnapshot settings = context.captureSettings();
    try (RowCursor cursor = plan.query().root().open(newFrame)) {
      newFrame.reserveMemory(parameterBytes);
      if (!hasAllowance) {
        endMemoryAllowance();
      }
      while (cursor.advance()) {
        byte[] key = (byte[]) Objects.requireNonNull(newFrame.getSlots()[locks.keySlots()[0]]);
        Candidate candidate = createCandidate(newFrame, key, settings);
        newFrame.reserveMemory(
            MemoryPool.estimateSizeBytes(new Object[] {candidate.row, key, candidate.digest})
                + (candidate.failure == null ? 0 : FAILURE_BYTES));
        candidates.add(candidate);
      }
    } catch (RuntimeException e) {
      discardRows();
      throw e;
    }
    newFrame.closeSharedCursors();
    return newFrame;
  }

  private Candidate createCandidate(
      Frame rowFrame, byte[] key, ExecutionContext.SettingsSnapshot settings) {
    byte[] digest = computeDigest(key);
    try {
      return new Candidate(
          rowFrame.evaluateAll(plan.query().outputs()),
          key,
          digest,
          null,
          Objects.requireNonNull(dependentOutputs).trySaveInputs(),
          settings);
    } catch (SqlException e) {
      if (!Leaves.DeferredError.isDeferrable(e)) {
        throw e;
      }
      return new Candidate(new Object[0], key, digest, e, null, settings);
    }
  }

  private byte[] computeDigest(byte[] key) {
    return LockedRowTracker.computeDigest(transaction, key);
  }

  @Override
  public List<ResultColumn> getColumns() {
    return columns;
  }

  @Override
  public void prepareFetch(long count) {
    requestedCount = count;
  }

  @Override
  public @Nullable Object @Nullable [] nextRow() {
    if (lockedRows.isEmpty()) {
      fillLockedRows(Math.clamp(requestedCount, 1, MAX_BATCH_SIZE));
    }
    Candidate next = lockedRows.poll();
    if (next == null) {
      return null;
    }
    canRepeat = false;
    if (next.failure != null) {
      throw next.failure;
    }
    if (rowCount == 0 || !LockedRowTracker.isSorted(plan.query())) {
      outputSettings = next.settings.isCurrent() ? null : context.captureSettings();
    }
    requestedCount--;
    rowCount++;
    SessionDependentOutputs outputs = Objects.requireNonNull(dependentOutputs);
    if (outputSettings == null || !outputs.tryRestoreInputs(next.inputs)) {
      return next.row;
    }
    return outputSettings.runWithin(
        () -> outputs.recomputeRow(Objects.requireNonNull(frame), next.row));
  }

  /** Leaves fewer than {@code count} rows in {@code lockedRows} only if no free row was skipped. */
  private void fillLockedRows(int count) {
    while (lockedRows.size() < count && !candidates.isEmpty()) {
      lockRows(count);
      if (canRepeat && !changedKeys.isEmpty() && lockedRows.size() < count) {
        // As in any other statement, the locks keep these rows from changing before the next run.
        LockRows.lockChangedRows(
            Objects.requireNonNull(frame),
            changedKeys.stream()
                .limit(count - lockedRows.size())
                .map(LockOnFetchResult::copyBytes)
                .toList());
        repeatQuery();
      }
    }
    if (lockedRows.size() < count && !changedKeys.isEmpty()) {
      requireChangedRowsExcluded();
    }
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(0, bytes);
    return bytes;
  }

  /** Fails if a row of {@code changedKeys} still matches, because its position may have passed. */
  private void requireChangedRowsExcluded() {
    Set<ByteBuffer> skippedKeys = new LinkedHashSet<>(changedKeys);
    List<Candidate> remainingRows = List.copyOf(lockedRows);
    repeatQuery();
    if (candidates.stream()
        .anyMatch(candidate -> skippedKeys.contains(ByteBuffer.wrap(candidate.key)))) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
    }
    candidates.clear();
    lockedRows.addAll(remainingRows);
  }

  private void repeatQuery() {
    context.await(transaction.moveToCurrentSnapshot().thenApply(_ -> true));
    StatementRepeater.runStep(
        transaction, context, () -> laterWrites.runHidden(this::readCandidates));
  }

  /** Locks candidates until {@code lockedRows} has {@code count} rows or none is left. */
  private void lockRows(int count) {
    context.await(transaction.confirmLocks().thenApply(_ -> true));
    transaction.setLockTimeout(context.getLockTimeout());
    int spareCount = MIN_SPARE_CANDIDATE_COUNT;
    while (lockedRows.size() < count && !candidates.isEmpty()) {
      int neededCount = count - lockedRows.size();
      List<Candidate> examined = new ArrayList<>();
      List<Candidate> batch = new ArrayList<>();
      while (batch.size() < Math.min(neededCount + spareCount, MAX_BATCH_SIZE)
          && !candidates.isEmpty()) {
        context.checkCancellation();
        Candidate candidate = candidates.remove();
        examined.add(candidate);
        if (laterWrites.containsKey(candidate.key)) {
          continue;
        }
        // The lock detects only the changes after the present snapshot, which may be a newer one.
        if (Arrays.equals(computeDigest(candidate.key), candidate.digest)) {
          batch.add(candidate);
        } else if (!transaction.hasWritten(candidate.key)) {
          changedKeys.add(ByteBuffer.wrap(candidate.key));
        }
      }
      if (batch.isEmpty()) {
        break;
      }
      Transaction.Selection selection =
          context.await(
              transaction.lockAvailable(batch.stream().map(Candidate::key).toList(), neededCount));
      selection
          .changedIndexes()
          .forEach(index -> changedKeys.add(ByteBuffer.wrap(batch.get(index).key)));
      List<Integer> indexes = selection.lockedIndexes();
      for (int index : indexes) {
        // The candidates were read untracked; this read is the one that commit validates.
        transaction.get(batch.get(index).key);
        lockedRows.add(batch.get(index));
        changedKeys.remove(ByteBuffer.wrap(batch.get(index).key));
      }
      if (indexes.size() == neededCount) {
        // This includes the changed rows, because ROLLBACK TO can restore one before it is due.
        int passedCount = examined.indexOf(batch.get(indexes.getLast())) + 1;
        examined.subList(passedCount, examined.size()).reversed().forEach(candidates::addFirst);
      }
      spareCount = Math.min(spareCount * 2, MAX_BATCH_SIZE);
    }
  }

  @Override
  public String getCommandTag() {
    return "SELECT " + rowCount;
  }

  /** The rows are buffered from the start. */
  @Override
  public void materialize() {}

  @Override
  public void prepareHold() {
    canRepeat = false;
    isMaterialized = true;
    while (!candidates.isEmpty()) {
      lockRows(lockedRows.size() + MAX_BATCH_SIZE);
    }
  }

  /**
   * A rollback can release the locks of rows that are not yet returned, so they are taken again.
   */
  @Override
  public void hideLaterWrites() {
    if (!laterWrites.hasStarted()) {
      laterWrites.startAtNextWrite();
    }
    while (!isMaterialized && !lockedRows.isEmpty()) {
      candidates.addFirst(lockedRows.removeLast());
    }
  }

  /** Like {@link #hideLaterWrites}, for a new result and an earlier {@code boundary}. */
  void hideWritesAfter(WriteBoundary boundary) {
    laterWrites.startAtBoundary(boundary);
  }

  @Override
  public boolean releaseRetainedWrites() {
    boolean isReleased =
        laterWrites.shouldReleaseSavepoint()
            && laterWrites.tryReleaseSavepoint(
                () -> candidates.stream().map(Candidate::key),
                Objects.requireNonNull(frame)::reserveMemory);
    canRepeat &= !isReleased;
    return isReleased;
  }

  @Override
  public void endMemoryAllowance() {
    hasAllowance = false;
    if (frame != null) {
      frame.endMemoryAllowance(Math.min(plan.heapBytes(), PlanResult.SHARED_PLAN_BYTES));
    }
  }

  @Override
  public void reserveForParameters(long sizeBytes) {
    parameterBytes += sizeBytes;
    Objects.requireNonNull(frame).reserveMemory(sizeBytes);
  }

  @Override
  public void close() {
    canRepeat = false;
    laterWrites.close();
    discardRows();
  }

  private void discardRows() {
    changedKeys.clear();
    candidates.clear();
    lockedRows.clear();
    dependentOutputs = null;
    if (frame != null) {
      frame.close();
      frame = null;
    }
  }
}
