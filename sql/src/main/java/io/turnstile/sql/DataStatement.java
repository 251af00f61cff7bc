package io.turnstile.sql;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.executor.SkipLockedQueue;
import io.turnstile.sql.executor.StaleSnapshotException;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.sql.planner.StatementValues;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.transaction.CommandView;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query, a modification or {@code EXPLAIN}: a cache entry and this statement's literals. */
final class DataStatement implements SqlStatement {
  /** Shorter statements are the usual ones, whose cached plans many connections share. */
  private static final int SHARED_TOKEN_COUNT = 256;

  private final String text;
  private final int tokenCount;
  private final List<Token> literals = new ArrayList<>();
  private final StatementCache.Entry entry;
  private final Parser.Properties properties;
  private final EngineServices services;

  /** Null for the session's zone at each execution. */
  private final @Nullable SqlTimeZone literalZone;

  DataStatement(
      String text, List<Token> tokens, StatementCache.Entry entry, EngineServices services) {
    this.text = text;
    this.tokenCount = tokens.size();
    this.entry = entry;
    this.properties = entry.getProperties();
    this.services = services;
    literalZone = null;
    for (Token token : tokens) {
      if (token.literalIndex() >= 0) {
        literals.add(token);
      }
    }
  }

  private DataStatement(DataStatement original, SqlTimeZone literalZone) {
    text = original.text;
    tokenCount = original.tokenCount;
    literals.addAll(original.literals);
    entry = original.entry;
    properties = original.properties;
    services = original.services;
    this.literalZone = literalZone;
  }

  @Override
  public DataStatement withLiteralZone(SqlTimeZone zone) {
    return literalZone != null ? this : new DataStatement(this, zone);
  }

  @Override
  public boolean isReadOnly() {
    Set<Parser.Effect> effects = properties.effects();
    return effects.isEmpty() || (effects.size() == 1 && effects.contains(Parser.Effect.SESSION));
  }

  @Override
  public boolean changesSession() {
    return properties.effects().contains(Parser.Effect.SESSION);
  }

  @Override
  public boolean isQuery() {
    return !properties.effects().contains(Parser.Effect.WRITE);
  }

  @Override
  public boolean isSchemaChange() {
    return false;
  }

  @Override
  public boolean locksRows() {
    return properties.effects().contains(Parser.Effect.LOCK);
  }

  @Override
  public boolean changesExistingRows() {
    return properties.command().equals("UPDATE") || properties.command().equals("DELETE");
  }

  @Override
  public long getStatementId() {
    return entry.getStatementId();
  }

  @Override
  public StatementShape getShape() {
    return entry.getShape();
  }

  @Override
  public LongPredicate getRelationFilter() {
    return entry::usesRelation;
  }

  @Override
  public boolean returnsRows() {
    return properties.returnsRows();
  }

  @Override
  public int getParameterCount() {
    return entry.getParameterTypes().size();
  }

  @Override
  public long estimateHeapBytes() {
    return (literals.size() + Math.max(0, tokenCount - SHARED_TOKEN_COUNT))
        * Lexer.RETAINED_BYTES_PER_TOKEN;
  }

  @Override
  public StatementDescription describe(Transaction transaction, ExecutionContext context) {
    SqlTimeZone zone = literalZone != null ? literalZone : SqlTimeZone.UTC;
    return entry
        .getPlan(
            text,
            new StatementValues(literals, zone, null),
            transaction,
            context.getSearchPath(),
            services.createAuthorizer(transaction, context),
            /* isExecuted= */ false,
            services)
        .description();
  }

  @Override
  public StatementResult execute(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      long firstRowCount) {
    transaction.startStatement(
        getStatementId(), () -> Arrays.deepHashCode(new Object[] {literals, parameters}));
    if (properties.effects().contains(Parser.Effect.LOCK_WITHOUT_WAIT)) {
      transaction.disableRetryLockWaits();
    }
    StatementScope scope = context.getStatementScope();
    boolean isSuspendable = isQuery() && firstRowCount != StatementResult.ALL_ROWS;
    if (!isSuspendable || properties.effects().isEmpty()) {
      return runFirstStep(
          transaction,
          context,
          StatementResult.ALL_ROWS,
          () -> createRun(transaction, parameters, context, scope, isSuspendable));
    }
    // The session's time zone can change before the first fetch.
    DataStatement statement = withLiteralZone(context.getTimeZone());
    CommandView view = transaction.openView();
    try {
      return new SuspendableResult(
          this,
          context,
          view,
          rowCount ->
              runFirstStep(
                  transaction,
                  context,
                  rowCount,
                  () ->
                      statement.createSuspendableRun(
                          transaction, view, parameters, context, scope)),
          firstRowCount);
    } catch (RuntimeException e) {
      view.close();
      throw e;
    }
  }

  /** Computes {@code rowCount} rows if they have effects, in a new run after each stale read. */
  private PlanResult runFirstStep(
      Transaction transaction,
      ExecutionContext context,
      long rowCount,
      Supplier<PlanResult> runFactory) {
    boolean isSkipping = rowCount > 0 && properties.effects().contains(Parser.Effect.SKIP_LOCKED);
    // Others may be waiting for a transaction that has locks, so it does not queue.
    try (SkipLockedQueue.Ticket ticket =
        isSkipping && !transaction.hasWritesOrLocks()
            ? entry.getSkipLockedQueue().awaitAdmission(context)
            : null) {
      if (isSkipping) {
        moveToCandidateSnapshot(transaction, context, ticket != null && ticket.hasWaited());
      }
      return StatementRetryLoop.runStatement(
          transaction,
          context,
          isReadOnly(),
          !changesSession() && !properties.effects().contains(Parser.Effect.SET_SEQUENCE_VALUE),
          () -> {
            PlanResult run = runFactory.get();
            try {
              if (rowCount > 0 && !properties.effects().isEmpty()) {
                run.setTicket(Optional.ofNullable(ticket));
                run.computeRows(rowCount);
              }
              return run;
            } catch (RuntimeException e) {
              run.close();
              if (isSkipping
                  && !transaction.isSnapshotStrict()
                  && e instanceof SqlException error
                  && error.getState() != SqlState.QUERY_CANCELED) {
                // A stale candidate can have caused it, and nothing validates the read of that.
                transaction.prefetchReadIndex();
                throw new StaleSnapshotException();
              }
              throw e;
            }
          });
    }
  }

  /**
   * Precedes {@code SKIP LOCKED}. A modification whose results await validation needs no read
   * index, unless a stale candidate could leave an effect in the session. See
   * journal/skip-locked-latency.md.
   */
  private void moveToCandidateSnapshot(
      Transaction transaction, ExecutionContext context, boolean hasWaitedForAdmission) {
    // A sequencer of 0.4.0 reports a changed row as locked, however old the change is.
    if (!isQuery()
        && !changesSession()
        && services.transactionManager().getVersionGate().isActive(ClusterVersion.SECOND)
        && context.await(transaction.tryMoveToLocalSnapshot())) {
      return;
    }
    if (hasWaitedForAdmission) {
      // Replaces a read index from before the admission.
      transaction.prefetchReadIndex();
    }
    context.await(transaction.moveToCurrentSnapshot());
  }

  private PlanResult createRun(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      StatementScope scope,
      boolean isSuspendable) {
    Authorizer authorizer = services.createAuthorizer(transaction, context, scope.identity());
    StatementPlan plan = getPlan(transaction, parameters, context, scope.searchPath(), authorizer);
    return createRun(
        plan,
        transaction,
        parameters,
        context,
        DeferredActions.create(plan.canRemoveReferencedKeys()),
        isSuspendable || plan.readsWrittenTable(),
        frame -> {
          // Otherwise the statement's own set_config applies to its later calls.
          if (!changesSession()) {
            frame.setSearchPath(scope.searchPath());
          }
        });
  }

  /** {@code needsView}: writes to the plan's tables can precede its last read. */
  private PlanResult createRun(
      StatementPlan plan,
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      DeferredActions deferredActions,
      boolean needsView,
      Consumer<Frame> frameSetup) {
    CommandView view = needsView ? transaction.openView() : null;
    try {
      Frame frame =
          createFrame(
              plan,
              transaction,
              view == null ? transaction : view,
              parameters,
              context,
              deferredActions);
      frameSetup.accept(frame);
      return new PlanResult(plan, frame, properties, view);
    } catch (RuntimeException e) {
      if (view != null) {
        view.close();
      }
      throw e;
    }
  }

  private PlanResult createSuspendableRun(
      Transaction transaction,
      CommandView view,
      @Nullable Object[] parameters,
      ExecutionContext context,
      StatementScope scope) {
    Authorizer authorizer = services.createAuthorizer(transaction, context, scope.identity());
    StatementPlan plan = getPlan(view, parameters, context, scope.searchPath(), authorizer);
    Frame frame =
        createFrame(plan, transaction, view, parameters, context, DeferredActions.create(false));
    frame.markSuspendable();
    frame.setSearchPath(scope.searchPath());
    return new PlanResult(plan, frame, properties, null);
  }

  /** Runs a statement of a referential action, and returns whether it is a query with a row. */
  boolean executeNested(Frame parent, @Nullable Object[] parameters) {
    StatementPlan plan =
        getPlan(
            parent.getTransaction(),
            parameters,
            parent.getContext(),
            parent.getSearchPath(),
            Authorizer.UNRESTRICTED);
    try (PlanResult run =
        createRun(
            plan,
            parent.getTransaction(),
            parameters,
            parent.getContext(),
            parent.getDeferredActions(),
            plan.readsWrittenTable(),
            Frame::markReferentialAction)) {
      return run.runNested();
    }
  }

  private StatementPlan getPlan(
      TransactionView view,
      @Nullable Object[] parameters,
      ExecutionContext context,
      SearchPath searchPath,
      Authorizer authorizer) {
    return entry.getPlan(
        text,
        new StatementValues(literals, getLiteralZone(context), parameters),
        view,
        searchPath,
        authorizer,
        /* isExecuted= */ true,
        services);
  }

  private SqlTimeZone getLiteralZone(ExecutionContext context) {
    return literalZone != null ? literalZone : context.getTimeZone();
  }

  private Frame createFrame(
      StatementPlan plan,
      Transaction transaction,
      TransactionView view,
      @Nullable Object[] parameters,
      ExecutionContext context,
      DeferredActions deferredActions) {
    if (parameters.length != getParameterCount()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + getParameterCount());
    }
    var frame = new Frame(plan.slotCount(), transaction, view, context, services, deferredActions);
    @Nullable Object[] slots = frame.getSlots();
    System.arraycopy(parameters, 0, slots, 0, parameters.length);
    try {
      plan.bindLiterals(literals, getLiteralZone(context), frame);
      frame.reserveMemory(
          Math.max(
              tokenCount * Lexer.RETAINED_BYTES_PER_TOKEN,
              plan.heapBytes() - PlanResult.SHARED_PLAN_BYTES));
    } catch (RuntimeException e) {
      frame.close();
      throw e;
    }
    return frame;
  }

  @Override
  public boolean canRunOnline() {
    return false;
  }

  @Override
  public String executeOnline(ExecutionContext context) {
    throw new IllegalStateException("a query or modification runs in its caller's transaction");
  }
}
