package io.turnstile.sql.executor;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.executor.StreamingOperators.Filter;
import io.turnstile.sql.executor.StreamingOperators.Limit;
import io.turnstile.sql.executor.StreamingOperators.Projection;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records which rows of its locking operators a buffered query has consumed for each output row. If
 * the transaction changes one before that output row is fetched, the query is resumed: a second run
 * replays the recorded rows up to there, and then computes each output row when it is fetched.
 *
 * <p>A plan is linear if only projections, conditions and limits lie above one locking operator.
 * Operators inside another's input are not tracked.
 */
public final class LockedRowTracker {
  /** What a fetch does with the next buffered row. */
  public enum Action {
    RETURN,
    SKIP,
    RESUME
  }

  /** A plan that is not linear can consume far more rows than it keeps. */
  private static final long MAX_NONLINEAR_BYTES = 16 << 20;

  private static final int SCAN_BYTES = 384;

  private final ExecutionContext context;
  private final MemoryReservation memory;
  private final boolean canRepeat;
  private final boolean isSortedPortal;
  private final boolean isSorted;
  private final SessionDependentOutputs dependentOutputs;
  private final long randomSeed = ThreadLocalRandom.current().nextLong();

  /** The executions of each operator in the first run, by {@link LockingNode#getSkipCountSlot}. */
  private final Map<Integer, Queue<LockedScan>> scansByOperator = new HashMap<>();

  /** The scan of each recorded row that no fetch has checked yet, in the order of consumption. */
  private final Queue<LockedScan> uncheckedRows = new ArrayDeque<>();

  /** Has a clear bit for each recorded row, and a set bit for each output row, in their order. */
  private final BitSet events = new BitSet();

  private int eventCount;
  private int checkedEventCount;
  private int outputCount;

  /** Null unless the plan is linear. */
  private @Nullable LockingNode linearOperator;

  private @Nullable LockedScan linearScan;

  /** The {@code LIMIT} and {@code OFFSET} expressions at the top of the plan, and their values. */
  private final IdentityHashMap<Expression, @Nullable Object> limitCounts =
      new IdentityHashMap<>(2);

  /** For each untracked operator, the index of the first output row for which it was opened. */
  private final Map<Integer, Integer> firstOutputByOperator = new HashMap<>();

  /** The changed keys that untracked operators have skipped in the first run. */
  private final Set<ByteBuffer> skippedUntrackedKeys = new HashSet<>();

  /** The cache slots of the uncorrelated subqueries that the second run does not repeat. */
  private final BitSet sharedCacheSlots = new BitSet();

  private final Frame firstFrame;

  /** The number of output rows that were fetched before the second run. */
  private long fetchedCount;

  private boolean hasFilter;
  private boolean hasSubquery;
  private boolean hasLockingSubquery;
  private boolean tracksOutputs;

  /** Whether only the keys of the output rows are recorded, because no second run can follow. */
  private boolean recordsOnlyKeys;

  /** See {@link LockedScan#retainOutputRows}. */
  private boolean retainsOutputRows;

  private boolean hasVolatileCall;
  private boolean hasNestedVolatileCall;
  private boolean hasOverflowed;
  private int nestingDepth;
  private RandomGenerator planRandom = new SplittableRandom(randomSeed);
  private Predicate<byte[]> isKeyChanged;
  private boolean isResumed;
  private boolean hasDiverged;
  private boolean canReadTables = true;
  private long lockSavepointNumber;

  private LockedRowTracker(Frame frame, QueryPlan query, boolean canRepeat) {
    this.canRepeat = canRepeat;
    firstFrame = frame;
    context = frame.getContext();
    isSortedPortal = !context.isDeclaringCursor() && hasTopLevelSort(query.root(), false);
    isSorted = isSorted(query);
    // A query that cannot be repeated may change the settings itself.
    dependentOutputs = new SessionDependentOutputs(frame, canRepeat ? query.outputs() : List.of());
    memory = new MemoryReservation(frame);
    isKeyChanged = frame.getTransaction()::hasHiddenChange;
  }

  /**
   * Gives {@code frame} a tracker, unless a fetch could neither skip a row nor resume the query.
   *
   * @param canRepeat whether the effects of {@code query} allow a second run
   */
  public static void trackRows(Frame frame, QueryPlan query, boolean canRepeat) {
    var tracker = new LockedRowTracker(frame, query, canRepeat);
    tracker.attachToFrame(frame, query);
    LockingNode operator = tracker.linearOperator;
    if (operator == null && !canRepeat) {
      frame.setRowTracker(null);
    } else if (operator != null
        && (!canRepeat
            || (tracker.limitCounts.isEmpty() && frame.getContext().findWriteBoundary() == null))) {
      tracker.recordsOnlyKeys = true;
      tracker.addScan(operator, operator.keySlots());
    } else {
      tracker.retainsOutputRows = operator != null && tracker.canReuseOutputRows(query);
    }
  }

  /**
   * Returns whether a second run of a linear plan can take the output of each recorded row from the
   * first. Without a write boundary the first run skips no row, so a row that {@code OFFSET} has
   * discarded is discarded again.
   */
  private boolean canReuseOutputRows(QueryPlan query) {
    if (context.findWriteBoundary() != null
        || query.outputs().stream().anyMatch(Expression::isVolatile)) {
      return false;
    }
    for (PlanNode node = query.root();
        !(node instanceof LockingNode);
        node = node.getInputs().getFirst()) {
      boolean canReplayWithoutValues =
          switch (node) {
            case Limit _, CacheReset _, ConstantEvaluation _, LockBound _ -> true;
            case Projection projection ->
                dependentOutputs.getInputSlots().length == 0
                    && projection.expressions().stream().allMatch(Leaves.Column.class::isInstance);
            default -> false;
          };
      if (!canReplayWithoutValues) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a second run uses the buffered rows of the first. */
  public boolean retainsOutputRows() {
    return retainsOutputRows;
  }

  /** PostgreSQL evaluates the select list of a sorted {@code query} at the first fetch. */
  public static boolean isSorted(QueryPlan query) {
    return hasTopLevelSort(query.root(), true);
  }

  public boolean isSorted() {
    return isSorted;
  }

  public SessionDependentOutputs getDependentOutputs() {
    return dependentOutputs;
  }

  private void attachToFrame(Frame frame, QueryPlan query) {
    frame.setRowTracker(this);
    // A WITH query above the locks must not read ahead of the output row.
    List<Integer> cacheSlots = new ArrayList<>();
    linearOperator = findLinearOperator(query, cacheSlots);
    if (linearOperator == null) {
      if (!canRepeat) {
        return;
      }
      // Except under DECLARE, PostgreSQL evaluates the select list below the sort.
      tracksOutputs =
          query.outputs().stream().anyMatch(Projection::containsVolatileSubquery)
              && !isSortedPortal;
      var visitedSlots = new HashSet<Integer>();
      cacheSlots.clear();
      LockBound.collectIncrementalSlots(
          query.root() instanceof ConstantEvaluation constants ? constants.input() : query.root(),
          cacheSlots,
          visitedSlots);
      cacheSlots.retainAll(visitedSlots);
    }
    cacheSlots.forEach(frame::markIncremental);
  }

  private @Nullable LockingNode findLinearOperator(QueryPlan query, List<Integer> cacheSlots) {
    inspectSubqueries(query.outputs());
    for (PlanNode node = query.root(); ; node = node.getInputs().getFirst()) {
      inspectSubqueries(node.getExpressions());
      switch (node) {
        case LockingNode operator -> {
          return hasLockingSubquery && canRepeat ? null : operator;
        }
        case Limit limit ->
            limit.getExpressions().forEach(count -> limitCounts.putIfAbsent(count, null));
        case Filter _ -> hasFilter = true;
        case OneTimeFilter filter -> inspectSubqueries(filter.guards().conditions());
        case Projection _, CacheReset _, ConstantEvaluation _, LockBound _ -> {}
        case CommonTableScan scan
            when scan.isOnlyScan().getAsBoolean()
                && !scan.isStreamed().getAsBoolean()
                && scan.cache().dependencySlots().length == 0 -> {
          cacheSlots.add(scan.cache().slot());
          inspectSubqueries(scan.query().outputs());
        }
        default -> {
          return null;
        }
      }
    }
  }

  private static boolean hasTopLevelSort(PlanNode node, boolean canPassLimit) {
    return switch (node) {
      case Sort _ -> true;
      case Projection _, CacheReset _, ConstantEvaluation _, LockingNode _ ->
          hasTopLevelSort(node.getInputs().getFirst(), canPassLimit);
      case Limit limit -> canPassLimit && hasTopLevelSort(limit.input(), true);
      default -> false;
    };
  }

  private void inspectSubqueries(List<Expression> expressions) {
    for (Expression expression : expressions) {
      if (expression instanceof SubqueryExpressions.Subplan subplan) {
        hasSubquery = true;
        hasLockingSubquery |=
            LockBound.collectIncrementalSlots(
                subplan.query().root(), new ArrayList<>(), new HashSet<>());
      }
      inspectSubqueries(expression.operands());
    }
  }

  /** Returns a SHA-256 of the value of {@code key}, and of whether it is uncommitted. */
  public static byte[] computeDigest(Transaction transaction, byte[] key) {
    byte[] value = transaction.getUntracked(key);
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update((byte) ((transaction.hasWritten(key) ? 1 : 0) + (value == null ? 2 : 0)));
      return value == null ? digest.digest() : digest.digest(value);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  /** Runs a {@code step} of the root operator, with the same random numbers in both runs. */
  public boolean runPlanStep(Supplier<Boolean> step) {
    return context.runWithRandom(planRandom, step);
  }

  /** Gives a volatile {@code LIMIT} or {@code OFFSET} the same value in both runs. */
  @Nullable Object evaluateCount(Frame frame, Expression count) {
    return limitCounts.containsKey(count)
        ? limitCounts.computeIfAbsent(count, frame::evaluate)
        : count.evaluate(frame);
  }

  public @Nullable Object[] evaluateOutputs(Frame frame, QueryPlan query) {
    @Nullable Object[] retainedRow = linearScan == null ? null : linearScan.findLoadedOutputRow();
    if (retainedRow != null) {
      return retainedRow;
    }
    Supplier<@Nullable Object[]> step = () -> frame.evaluateAll(query.outputs());
    return tracksOutputs
        ? context.runWithRandom(planRandom, step)
        : runNestedStep(ThreadLocalRandom.current(), step);
  }

  /** Replays the locking subqueries in the select list of a row that was already fetched. */
  public void replayOutputs(Frame frame, QueryPlan query) {
    if (tracksOutputs) {
      frame.evaluateAll(query.outputs());
    }
  }

  /** Runs a {@code step} that a replay omits: the select list, or a locking operator's input. */
  <T> T runNestedStep(RandomGenerator random, Supplier<T> step) {
    nestingDepth++;
    try {
      return context.runWithRandom(random, step);
    } finally {
      nestingDepth--;
    }
  }

  /** {@code isSeeded}: the call is {@code random()}, whose results a replay reproduces. */
  public void recordVolatileCall(boolean isSeeded) {
    hasVolatileCall |= nestingDepth == 0 && !isSeeded;
    hasNestedVolatileCall |= nestingDepth > 0;
  }

  boolean hasNestedVolatileCall() {
    return hasNestedVolatileCall;
  }

  boolean shouldTrack(LockingNode node) {
    return nestingDepth == 0
        && !recordsOnlyKeys
        && !hasOverflowed
        && (linearOperator == null || linearOperator.getSkipCountSlot() == node.getSkipCountSlot());
  }

  void recordUntrackedOperator(LockingNode node) {
    if (!isResumed) {
      firstOutputByOperator.putIfAbsent(node.getSkipCountSlot(), outputCount);
    }
  }

  RowCursor openScan(Frame frame, LockingNode node) {
    if (!isResumed) {
      return addScan(node, node.slots()).openFirstRun(frame);
    }
    // After a difference from the first run, the operator may be correlated with another row.
    Queue<LockedScan> scans = hasDiverged ? null : scansByOperator.get(node.getSkipCountSlot());
    LockedScan recordedScan = linearScan != null || scans == null ? linearScan : scans.poll();
    if (recordedScan != null) {
      return recordedScan.openResumedRun(frame);
    }
    var scanMemory = new MemoryReservation(frame);
    RowCursor cursor = new LockedScan(this, node, node.slots(), scanMemory).openResumedRun(frame);
    return scanMemory.wrapCursor(cursor, cursor::advance);
  }

  private LockedScan addScan(LockingNode node, int[] slots) {
    memory.add(null, SCAN_BYTES);
    var scan = new LockedScan(this, node, slots, memory);
    scansByOperator.computeIfAbsent(node.getSkipCountSlot(), _ -> new ArrayDeque<>()).add(scan);
    if (linearOperator != null) {
      linearScan = scan;
    }
    if (retainsOutputRows) {
      scan.retainOutputRows(dependentOutputs.getInputSlots());
    }
    checkRecordingSize();
    return scan;
  }

  /** Follows the addition of {@code rowCount} rows to {@code scan} in the first run. */
  void recordRows(LockedScan scan, int rowCount) {
    memory.add(null, (long) Integer.BYTES * rowCount);
    for (int i = 0; i < rowCount; i++) {
      uncheckedRows.add(scan);
    }
    eventCount += rowCount;
    checkRecordingSize();
  }

  private void checkRecordingSize() {
    if (linearOperator == null && memory.getSizeBytes() > MAX_NONLINEAR_BYTES) {
      hasOverflowed = true;
      scansByOperator.values().forEach(scans -> scans.forEach(LockedScan::discardRows));
      scansByOperator.clear();
      uncheckedRows.clear();
      memory.close();
    }
  }

  boolean hasOverflowed() {
    return hasOverflowed;
  }

  public void recordOutputRow(Frame frame, @Nullable Object[] row) {
    if (!isResumed) {
      dependentOutputs.recordInputs();
    }
    if (isResumed || hasOverflowed) {
      return;
    }
    if (recordsOnlyKeys && linearScan != null) {
      linearScan.addCurrentRow(frame);
      recordRows(linearScan, 1);
    }
    if (retainsOutputRows && linearScan != null) {
      linearScan.addOutputRow(row);
    }
    events.set(eventCount++);
    outputCount++;
  }

  /** Replaces the test of the first run, {@link Transaction#hasHiddenChange}. */
  public void setChangeTest(Predicate<byte[]> newTest) {
    isKeyChanged = newTest;
  }

  boolean isKeyChanged(byte[] key) {
    return isKeyChanged.test(key);
  }

  /**
   * Returns whether the untracked {@code node} skips {@code key}. If it has contributed to a
   * fetched row, the second run skips the same keys as the first.
   */
  boolean checkUntrackedKey(LockingNode node, byte[] key, boolean isChanged) {
    if (isResumed) {
      Integer firstOutput = firstOutputByOperator.get(node.getSkipCountSlot());
      return (firstOutput != null && firstOutput < fetchedCount)
          ? skippedUntrackedKeys.contains(ByteBuffer.wrap(key))
          : isChanged;
    }
    if (!recordsOnlyKeys
        && !hasOverflowed
        && isChanged
        && skippedUntrackedKeys.add(ByteBuffer.wrap(key))) {
      memory.add(key, 2L * MemoryReservation.HASH_ENTRY_BYTES);
    }
    return isChanged;
  }

  /**
   * Follows the caching of an uncorrelated subquery's result in {@code slot}. If the plan is not
   * linear, the subquery can share a {@code WITH} query with a tracked operator, and runs again.
   */
  void recordSubqueryResult(int slot) {
    if (linearOperator != null && nestingDepth > 0) {
      sharedCacheSlots.set(slot);
    }
  }

  /** Returns whether a later write can affect the remaining output rows. */
  public boolean dependsOnLaterWrites() {
    return isResumed || !uncheckedRows.isEmpty() || (hasOverflowed && checkedEventCount == 0);
  }

  /**
   * Checks the rows behind the next buffered row, or those after the last one.
   *
   * @param hasLaterWrites false if the transaction has not written since the query started
   */
  public Action checkNextRow(boolean hasLaterWrites) {
    boolean isFirstRow = checkedEventCount == 0;
    if (hasOverflowed) {
      checkedEventCount = 1;
      return isFirstRow && hasLaterWrites ? Action.RESUME : Action.RETURN;
    }
    boolean hasDifference = false;
    boolean isLastRowChanged = false;
    for (; checkedEventCount < eventCount && !events.get(checkedEventCount); checkedEventCount++) {
      isLastRowChanged = uncheckedRows.remove().checkNextRow();
      hasDifference |= isLastRowChanged;
    }
    boolean hasOutputRow = checkedEventCount < eventCount;
    if (hasOutputRow) {
      checkedEventCount++;
    }
    if (!hasDifference) {
      return Action.RETURN;
    }
    boolean canReplay = !hasVolatileCall || (linearOperator != null && !hasFilter);
    if (mayResume() && (canReplay || isFirstRow)) {
      hasDiverged = !canReplay;
      return Action.RESUME;
    }
    return linearOperator != null && hasOutputRow && isLastRowChanged ? Action.SKIP : Action.RETURN;
  }

  /** Returns false if skipping the output row of a changed row is all that a fetch can need. */
  public boolean mayResume() {
    return !recordsOnlyKeys && (linearScan == null || !linearScan.hasReturnedInput(outputCount));
  }

  /** Makes the run in {@code frame} the second one, after {@code fetchedRowCount} output rows. */
  public void resumeQuery(Frame frame, QueryPlan query, long fetchedRowCount) {
    fetchedCount = fetchedRowCount;
    if (fetchedRowCount > 0) {
      int[] slots = sharedCacheSlots.stream().toArray();
      frame.restoreSlots(slots, firstFrame.saveSlots(slots));
    }
    isResumed = true;
    planRandom = new SplittableRandom(randomSeed);
    uncheckedRows.clear();
    attachToFrame(frame, query);
  }

  boolean isResumed() {
    return isResumed;
  }

  void recordDivergence() {
    hasDiverged = true;
  }

  /** Precedes a lock request of the second run. */
  void prepareLockRequest(Transaction transaction) {
    context.await(transaction.confirmLocks().thenApply(_ -> true));
    transaction.setLockTimeout(context.getLockTimeout());
    lockSavepointNumber = context.getLastSavepointNumber();
  }

  /** Returns the session's last savepoint number at the last lock request of a fetch, or 0. */
  public long getLockSavepointNumber() {
    return lockSavepointNumber;
  }

  /**
   * Reads what the query may need after {@link #endTableReads}. Returns false if it must keep
   * reading the tables.
   */
  public boolean tryReadAhead(Supplier<Frame> frameFactory, QueryPlan query) {
    if (linearScan == null || hasSubquery) {
      return !isResumed && !hasOverflowed;
    }
    if (mayResume()) {
      try (Frame frame = frameFactory.get()) {
        if (frame.isMemoryUnderPressure()) {
          return false;
        }
        if (query.root() instanceof ConstantEvaluation constants) {
          constants.evaluateConstants(frame);
        }
        linearScan.readSpareRows(frame);
      }
    }
    return true;
  }

  /** Declares that reads would see the later writes from now on. */
  public void endTableReads() {
    canReadTables = false;
  }

  boolean canReadTables() {
    return canReadTables;
  }

  /** Fails with {@code 54000} if a second run would read a table after {@link #endTableReads}. */
  public void requireResumable() {
    if (!canReadTables && (linearScan == null || hasSubquery)) {
      throw LockedScan.createReplacementError();
    }
  }

  /** Returns the keys of all rows that a later fetch may check. */
  public Stream<byte[]> streamRemainingKeys() {
    return scansByOperator.values().stream()
        .flatMap(Queue::stream)
        .flatMap(LockedScan::streamRemainingKeys);
  }
}
