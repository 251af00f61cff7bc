package io.turnstile.sql;

import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.FirstLockException;
import io.turnstile.sql.executor.LockRows;
import io.turnstile.sql.executor.LockedRowTracker;
import io.turnstile.sql.executor.SkipLockedQueue;
import io.turnstile.sql.executor.StaleSnapshotException;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A query, a modification or {@code EXPLAIN}: a cache entry and this statement's literals. */
final class DataStatement implements SqlStatement {
  /** Shorter statements are the usual ones, whose cached plans many connections share. */
  private static final int SHARED_TOKEN_COUNT = 256;

  private static final Set<Parser.Effect> SKIP_LOCKED_QUERY_EFFECTS =
      Set.of(Parser.Effect.LOCK, Parser.Effect.SKIP_LOCKED);

  /** A second run with these effects only leaves a gap in a sequence. */
  private static final Set<Parser.Effect> REPEATABLE_EFFECTS =
      Set.of(Parser.Effect.LOCK, Parser.Effect.SKIP_LOCKED, Parser.Effect.SEQUENCE);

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
  public SqlStatement withLiteralZone(SqlTimeZone zone) {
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
  public StatementDescription describe(Transaction transaction) {
    SqlTimeZone zone = literalZone != null ? literalZone : SqlTimeZone.UTC;
    return entry.getPlan(text, literals, zone, transaction, services.memoryPool()).description();
  }

  @Override
  public StatementResult execute(
      Transaction transaction, @Nullable Object[] parameters, ExecutionContext context) {
    transaction.startStatement(getStatementId());
    if (!properties.effects().contains(Parser.Effect.SKIP_LOCKED)) {
      return runStatement(transaction, parameters, context, Optional.empty());
    }
    // Others may be waiting for a transaction that has locks, so it does not queue.
    try (SkipLockedQueue.Ticket ticket =
        transaction.hasWritesOrLocks()
            ? null
            : entry.getSkipLockedQueue().awaitAdmission(context)) {
      if (ticket != null && ticket.hasWaited()) {
        // Replaces a read index from before the admission.
        transaction.prefetchReadIndex();
      }
      context.await(transaction.moveToCurrentSnapshot());
      return runStatement(transaction, parameters, context, Optional.ofNullable(ticket));
    }
  }

  private StatementResult runStatement(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      Optional<SkipLockedQueue.Ticket> ticket) {
    StatementResult result =
        StatementRepeater.runStatement(
            transaction,
            context,
            isReadOnly(),
            !changesSession() && !properties.effects().contains(Parser.Effect.SET_SEQUENCE_VALUE),
            () -> executeAfterFirstLock(transaction, parameters, context, ticket));
    return addRecheck(result, transaction, parameters, context);
  }

  /** Wraps {@code result} in a {@link RecheckedResult} if its locked rows are tracked. */
  private StatementResult addRecheck(
      StatementResult result,
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context) {
    if (!(result instanceof PlanResult rows)) {
      return result;
    }
    LockedRowTracker tracker = rows.findRowTracker();
    if (tracker == null) {
      return result;
    }
    // The session's time zone can change before a second run.
    var statement = literalZone != null ? this : new DataStatement(this, context.getTimeZone());
    return new RecheckedResult(
        rows,
        tracker,
        transaction,
        context,
        () ->
            statement.createFrame(
                rows.getPlan(), transaction, parameters, context, DeferredActions.create(false)));
  }

  /** See {@link FirstLockException}. */
  private StatementResult executeAfterFirstLock(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      Optional<SkipLockedQueue.Ticket> ticket) {
    try {
      boolean isRestartable = locksRows() && properties.effects().size() == 1;
      return executeWithinBoundary(transaction, parameters, context, ticket, isRestartable);
    } catch (FirstLockException request) {
      if (!context.await(transaction.lock(List.of(request.getKey()), true))) {
        throw new StaleSnapshotException();
      }
      return executeWithinBoundary(transaction, parameters, context, ticket, false);
    }
  }

  private StatementResult executeWithinBoundary(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      Optional<SkipLockedQueue.Ticket> ticket,
      boolean isRestartable) {
    WriteBoundary boundary = context.findWriteBoundary();
    if (boundary == null || !boundary.getTransaction().equals(transaction)) {
      return executeOnce(transaction, parameters, context, ticket, isRestartable);
    }
    transaction.hideWritesAfter(boundary.getSavepoint());
    try {
      StatementResult result = executeOnce(transaction, parameters, context, ticket, isRestartable);
      result.hideLaterWrites();
      return result;
    } finally {
      transaction.hideWritesAfter(null);
    }
  }

  private StatementResult executeOnce(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      Optional<SkipLockedQueue.Ticket> ticket,
      boolean isRestartable) {
    StatementPlan plan =
        entry.getPlan(text, literals, getLiteralZone(context), transaction, services.memoryPool());
    LockRows locks =
        context.isFetchedInParts() && properties.effects().equals(SKIP_LOCKED_QUERY_EFFECTS)
            ? LockRows.findDeferrable(plan.query().root())
            : null;
    if (locks != null) {
      var deferred =
          new LockOnFetchResult(
              plan,
              locks,
              transaction,
              context,
              () ->
                  createFrame(
                      plan, transaction, parameters, context, DeferredActions.create(false)));
      deferred.readCandidates();
      WriteBoundary boundary = context.findWriteBoundary();
      if (boundary != null && boundary.getTransaction().equals(transaction)) {
        deferred.hideWritesAfter(boundary);
      }
      return deferred;
    }
    Frame frame =
        createFrame(
            plan,
            transaction,
            parameters,
            context,
            DeferredActions.create(plan.canRemoveReferencedKeys()));
    frame.setTicket(ticket);
    frame.setRestartable(isRestartable);
    if (context.isFetchedInParts() && locksRows() && isQuery()) {
      LockedRowTracker.trackRows(
          frame, plan.query(), REPEATABLE_EFFECTS.containsAll(properties.effects()));
    }
    if (properties.effects().contains(Parser.Effect.SET_SEQUENCE_VALUE)) {
      frame.getSequences().followOtherNodes();
    }
    var result = new PlanResult(plan, frame, properties);
    if (!properties.effects().isEmpty()) {
      try {
        if (context.isFetchedInParts()
            && SKIP_LOCKED_QUERY_EFFECTS.containsAll(properties.effects())) {
          result.materializeDeferringError();
        } else {
          result.materialize();
        }
        for (CommonTableScan modification : plan.modifications().reversed()) {
          modification.open(frame).close();
        }
        frame.closeSharedCursors();
        frame.getWrites().flush();
        frame.runDeferredActions();
        if (properties.effects().contains(Parser.Effect.SEQUENCE)
            && !properties.effects().contains(Parser.Effect.WRITE)) {
          // No commit may follow to show that another session's setval has replaced the counter.
          StatementRepeater.checkCatalogIsCurrent(transaction, context);
        }
      } catch (RuntimeException e) {
        result.close();
        throw e;
      }
    }
    return result;
  }

  /** Runs a statement of a referential action, and returns whether it is a query with a row. */
  boolean executeNested(Frame parent, @Nullable Object[] parameters) {
    StatementPlan plan =
        entry.getPlan(
            text,
            literals,
            getLiteralZone(parent.getContext()),
            parent.getTransaction(),
            services.memoryPool());
    Frame frame =
        createFrame(
            plan,
            parent.getTransaction(),
            parameters,
            parent.getContext(),
            parent.getDeferredActions());
    try (var result = new PlanResult(plan, frame, properties)) {
      if (!isReadOnly()) {
        result.materialize();
      }
      return result.nextRow() != null;
    }
  }

  private SqlTimeZone getLiteralZone(ExecutionContext context) {
    return literalZone != null ? literalZone : context.getTimeZone();
  }

  private Frame createFrame(
      StatementPlan plan,
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      DeferredActions deferredActions) {
    if (parameters.length != getParameterCount()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + getParameterCount());
    }
    var frame =
        new Frame(
            plan.slotCount(),
            transaction,
            context,
            services,
            plan.shouldDeferWrites(),
            deferredActions);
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
