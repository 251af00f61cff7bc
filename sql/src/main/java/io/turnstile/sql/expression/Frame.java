package io.turnstile.sql.expression;

import io.turnstile.sql.BackgroundContext;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.executor.SkipLockedQueue;
import io.turnstile.sql.executor.UniqueKeySearch;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.sort.SpillLimits;
import io.turnstile.sql.sort.TemporaryFileLimit;
import io.turnstile.sql.sort.Workspace;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.TimeZoneDatabase;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.PinnedView;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionView;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of one execution of a plan, used by one thread. Every parameter, literal, column and
 * cache of the statement has its own slot, so a join or a correlated subquery passes no rows: it
 * reads the slots that the operator before it has set.
 */
public final class Frame implements AutoCloseable, Workspace.Owner {
  /** What {@code EXPLAIN ANALYZE} records. The executor implements it. */
  public interface Profile {}

  /** The unit of reservation from the pool; a statement below it does not touch the pool. */
  private static final long MEMORY_UNIT_BYTES = 128 << 10;

  /** The operators of a paused statement, and its iterators on every shard. */
  private static final long OPEN_CURSOR_BYTES = 32 << 10;

  private static final int LARGE_VALUE_BYTES = 16 << 10;

  /** A value can exist as stored bytes, as an object, and encoded for the client. */
  private static final long COPIES_PER_LARGE_VALUE = 3;

  private static final int ROWS_PER_CANCELLATION_CHECK = 16;

  private final @Nullable Object[] slots;
  private final Transaction transaction;
  private final ExecutionContext context;
  private final EngineServices services;
  private final StatementWrites writes;
  private final PoolAccount memory;
  private final DeferredActions deferredActions;
  private TransactionView view;

  /** The result of {@link #hideLaterWrites}, which this frame closes. */
  private @Nullable CommandView ownView;

  private FunctionContext functionContext;
  private @Nullable FunctionContext zoneRulesContext;
  private @Nullable TimeZoneDatabase timeZones;
  private @Nullable SequenceAccess sequences;
  private int @Nullable [] largestValueBytes;
  private @Nullable IdentityHashMap<Object, Long> largestBytesByOwner;
  private @Nullable SequencedSet<Runnable> cursorClosers;
  private @Nullable PinnedView pinnedView;
  private @Nullable SequencedSet<Workspace> spillingWorkspaces;
  private long temporaryBytes;
  private long totalTemporaryBytes;
  private @Nullable Profile profile;
  private @Nullable Map<Long, UniqueKeySearch> uniqueKeySearches;
  private int processedRowCount;
  private int stepNumber;
  private boolean isSuspendable;
  private boolean isReferentialAction;
  private @Nullable SearchPath searchPath;
  private Optional<SkipLockedQueue.Ticket> ticket = Optional.empty();

  /**
   * Creates the frame of a statement.
   *
   * @param view what the statement reads: {@code transaction} itself, unless writes to the same
   *     tables can precede its end
   * @param deferredActions the constraint checks that run when the outermost statement ends
   */
  public Frame(
      int slotCount,
      Transaction transaction,
      TransactionView view,
      ExecutionContext context,
      EngineServices services,
      DeferredActions deferredActions) {
    this.slots = new Object[slotCount];
    this.transaction = transaction;
    this.view = view;
    this.context = context;
    this.functionContext = context;
    this.services = services;
    this.memory = new PoolAccount(services.memoryPool(), MEMORY_UNIT_BYTES);
    this.writes = new StatementWrites(transaction, context);
    this.deferredActions = deferredActions;
  }

  public @Nullable Object[] getSlots() {
    return slots;
  }

  public Transaction getTransaction() {
    return transaction;
  }

  public TransactionView getView() {
    return view;
  }

  /** Makes {@link #getView} exclude the writes that follow, unless it already does. */
  public void hideLaterWrites() {
    if (!(view instanceof CommandView)) {
      // The view keeps the earlier writes from being staged.
      context.await(transaction.stageWritesIfNeeded());
      ownView = transaction.openView();
      view = ownView;
    }
  }

  /** Returns the source of the candidates of {@code SKIP LOCKED}. */
  public PinnedView getPinnedView() {
    if (pinnedView == null) {
      pinnedView = view.pinSnapshot();
    }
    return pinnedView;
  }

  /** Returns a frame with empty slots, whose expressions another thread can evaluate. */
  public Frame createBackgroundFrame() {
    return new Frame(
        slots.length, transaction, view, new BackgroundContext(context), services, deferredActions);
  }

  public ExecutionContext getContext() {
    return context;
  }

  /** Returns the context of functions and casts, which {@link #setOutputStyle} affects. */
  public FunctionContext getFunctionContext() {
    return functionContext;
  }

  FunctionContext getContextFor(ScalarFunction function) {
    if (!(function.body() instanceof ScalarFunction.ZoneRulesBody)) {
      return functionContext;
    }
    if (zoneRulesContext == null) {
      zoneRulesContext =
          new FixedStyleContext(
              context, new OutputStyle(SqlTimeZone.UTC.withDatabase(this::getTimeZones), false));
    }
    return zoneRulesContext;
  }

  private TimeZoneDatabase getTimeZones() {
    if (timeZones == null) {
      timeZones = services.timeZones().read(transaction);
    }
    return timeZones;
  }

  /** Replaces the session's style until {@link #resetOutputStyle}. */
  public void setOutputStyle(OutputStyle style) {
    functionContext = new FixedStyleContext(context, style);
  }

  public void resetOutputStyle() {
    functionContext = context;
  }

  public @Nullable Profile getProfile() {
    return profile;
  }

  public void setProfile(@Nullable Profile newProfile) {
    profile = newProfile;
  }

  public EngineServices getServices() {
    return services;
  }

  public Optional<SkipLockedQueue.Ticket> getTicket() {
    return ticket;
  }

  public void setTicket(Optional<SkipLockedQueue.Ticket> newTicket) {
    ticket = newTicket;
  }

  /** Declares that other statements can run between two steps. */
  public void markSuspendable() {
    isSuspendable = true;
  }

  public boolean isSuspendable() {
    return isSuspendable;
  }

  public void markReferentialAction() {
    isReferentialAction = true;
  }

  public boolean isReferentialAction() {
    return isReferentialAction;
  }

  /** Makes names that are resolved during the execution ignore later changes of the setting. */
  public void setSearchPath(SearchPath path) {
    searchPath = path;
  }

  /** Returns the path of a sequence's name or a {@code regclass} literal. */
  public SearchPath getSearchPath() {
    return searchPath != null ? searchPath : context.getSearchPath();
  }

  /** Starts the work of one Execute or {@code FETCH}. */
  public void startStep() {
    stepNumber++;
    // A statement since the last step can have replaced a counter.
    sequences = null;
  }

  public int getStepNumber() {
    return stepNumber;
  }

  /** Returns false once an earlier step has given rows to the client. */
  public boolean canRestart() {
    return stepNumber <= 1;
  }

  public StatementWrites getWrites() {
    return writes;
  }

  /** Returns the search that all of this frame's writers of the index {@code relationId} share. */
  public UniqueKeySearch getUniqueKeySearch(long relationId) {
    if (uniqueKeySearches == null) {
      uniqueKeySearches = new HashMap<>();
    }
    return uniqueKeySearches.computeIfAbsent(
        relationId, _ -> new UniqueKeySearch(transaction, this::reserveMemory, this::countRow));
  }

  public DeferredActions getDeferredActions() {
    return deferredActions;
  }

  /** Runs the deferred actions, and those that they add. */
  public void runDeferredActions() {
    for (Runnable action = deferredActions.poll();
        action != null;
        action = deferredActions.poll()) {
      countRow();
      action.run();
    }
  }

  public SequenceAccess getSequences() {
    if (sequences == null) {
      sequences = new SequenceAccess(transaction, services, context, getSearchPath());
    }
    return sequences;
  }

  /** Counts a processed row, and periodically checks for cancellation and timeout. */
  @Override
  public void countRow() {
    if (++processedRowCount % ROWS_PER_CANCELLATION_CHECK == 0) {
      context.checkCancellation();
    }
  }

  public @Nullable Object[] saveSlots(int[] slotIndexes) {
    @Nullable Object[] row = new Object[slotIndexes.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = slots[slotIndexes[i]];
    }
    return row;
  }

  public void restoreSlots(int[] slotIndexes, @Nullable Object[] row) {
    for (int i = 0; i < slotIndexes.length; i++) {
      slots[slotIndexes[i]] = row[i];
    }
  }

  /** Like {@link Expression#evaluate}, without an interface call for the most common classes. */
  public @Nullable Object evaluate(Expression expression) {
    if (expression instanceof Leaves.Column column) {
      return column.evaluate(this);
    }
    if (expression instanceof Leaves.Parameter parameter) {
      return slots[parameter.slot()];
    }
    return expression instanceof Leaves.BoundLiteral literal
        ? slots[literal.slot()]
        : expression.evaluate(this);
  }

  public @Nullable Object[] evaluateAll(List<Expression> expressions) {
    @Nullable Object[] row = new Object[expressions.size()];
    for (int i = 0; i < row.length; i++) {
      row[i] = evaluate(expressions.get(i));
    }
    return row;
  }

  /** Accounts for memory until {@link #releaseMemory} or {@link #close}; fails with 53200. */
  @Override
  public void reserveMemory(long byteCount) {
    memory.reserve(byteCount);
  }

  @Override
  public SpillLimits getSpillLimits() {
    return services.spillLimits();
  }

  @Override
  public void addWorkspace(Workspace workspace) {
    if (spillingWorkspaces == null) {
      spillingWorkspaces = new LinkedHashSet<>();
    }
    spillingWorkspaces.add(workspace);
  }

  @Override
  public void removeWorkspace(Workspace workspace) {
    if (spillingWorkspaces != null) {
      spillingWorkspaces.remove(workspace);
    }
  }

  @Override
  public void countTemporaryBytes(long byteCount) {
    temporaryBytes += byteCount;
    if (byteCount > 0) {
      totalTemporaryBytes += byteCount;
      TemporaryFileLimit.checkSize(
          context.getSetting(TemporaryFileLimit.SETTING_NAME), temporaryBytes);
    }
  }

  /** Returns how much the statement has written to temporary files. */
  public long getTemporaryBytes() {
    return totalTemporaryBytes;
  }

  public boolean isMemoryUnderPressure() {
    return services.memoryPool().getBudget().isUnderPressure();
  }

  /** Charges the whole statement to the pool, because its session's allowance serves another. */
  public void endMemoryAllowance(long planBytes) {
    memory.endAllowance(OPEN_CURSOR_BYTES + planBytes);
  }

  /** See {@link PoolAccount#moveToCursorShare}. */
  public void moveToCursorShare() {
    memory.moveToCursorShare();
  }

  /**
   * Accounts for the largest value that {@code slot} has held, which a paused statement retains.
   */
  public void reserveForValue(int slot, int sizeBytes) {
    if (sizeBytes < LARGE_VALUE_BYTES) {
      return;
    }
    context.checkCancellation();
    if (largestValueBytes == null) {
      largestValueBytes = new int[slots.length + 1];
    }
    int growthBytes = sizeBytes - largestValueBytes[slot];
    if (growthBytes > 0) {
      largestValueBytes[slot] = sizeBytes;
      reserveMemory(COPIES_PER_LARGE_VALUE * growthBytes);
    }
  }

  /**
   * Accounts for the largest result of {@code expression}, which a slot or the enclosing expression
   * can retain while others are evaluated. Returns {@code result}.
   */
  public @Nullable Object reserveForResult(Expression expression, @Nullable Object result) {
    if (result instanceof String
        || result instanceof byte[]
        || result instanceof List
        || result instanceof BigDecimal) {
      reserveForOwner(expression, MemoryPool.estimateSizeBytes(result));
    }
    return result;
  }

  /** Accounts for the largest {@code sizeBytes} that {@code owner}, a part of the plan, reports. */
  public void reserveForOwner(Object owner, long sizeBytes) {
    if (sizeBytes < LARGE_VALUE_BYTES) {
      return;
    }
    // One row with such a value can take as long as thousands of others.
    context.checkCancellation();
    if (largestBytesByOwner == null) {
      largestBytesByOwner = new IdentityHashMap<>();
    }
    long growthBytes = sizeBytes - largestBytesByOwner.getOrDefault(owner, 0L);
    if (growthBytes > 0) {
      largestBytesByOwner.put(owner, sizeBytes);
      reserveMemory(growthBytes);
    }
  }

  /** Makes memory available to this statement again; the pool gets it back at {@link #close}. */
  @Override
  public void releaseMemory(long byteCount) {
    memory.release(byteCount);
  }

  /** Returns to the pool what {@link #releaseMemory} has made available. */
  public void returnUnusedMemory() {
    memory.returnUnusedBytes();
  }

  /** Registers the closing of a cursor that outlives the operator which opened it. */
  public void addCursorCloser(Runnable action) {
    if (cursorClosers == null) {
      cursorClosers = new LinkedHashSet<>();
    }
    cursorClosers.add(action);
  }

  public void removeCursorCloser(Runnable action) {
    if (cursorClosers != null) {
      cursorClosers.remove(action);
    }
  }

  /** Follows the statement's last read, so that no scan is open when the transaction commits. */
  public void closeSharedCursors() {
    while (cursorClosers != null && !cursorClosers.isEmpty()) {
      cursorClosers.removeLast().run();
    }
    if (pinnedView != null) {
      pinnedView.close();
      pinnedView = null;
    }
    if (ownView != null) {
      ownView.close();
      ownView = null;
      view = transaction;
    }
  }

  @Override
  public void close() {
    closeSharedCursors();
    while (spillingWorkspaces != null && !spillingWorkspaces.isEmpty()) {
      spillingWorkspaces.removeLast().close();
    }
    if (largestValueBytes != null || largestBytesByOwner != null) {
      // A finished portal stays reachable until its transaction ends.
      Arrays.fill(slots, null);
    }
    uniqueKeySearches = null;
    memory.close();
  }

  /** Returns what the session may do at this point of the statement. */
  public Authorizer createAuthorizer() {
    return services.createAuthorizer(transaction, context);
  }
}
