package io.turnstile.sql.planner;

import io.turnstile.sql.StatementDescription;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.access.Requirements;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.NameResolver;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.executor.AnalyzedPlan;
import io.turnstile.sql.executor.CommonTableScan;
import io.turnstile.sql.executor.ConstantEvaluation;
import io.turnstile.sql.executor.PlanNode;
import io.turnstile.sql.executor.PlanPrinter;
import io.turnstile.sql.executor.QueryPlan;
import io.turnstile.sql.executor.StreamingOperators.ValuesScan;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.parser.ExplainOptions;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.Statement;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.statistics.StatisticsService;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.transaction.TransactionView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A planned query or modification. Immutable.
 *
 * @param modifications the data-modifying {@code WITH} queries, which run even if nothing reads
 *     them
 * @param literals the literals that each execution supplies
 * @param pinnedLiterals the literals whose values the plan depends on
 * @param pinnedZone the time zone of {@code pinnedLiterals}, or null if the plan suits every zone
 * @param dependencies the catalog entries that the plan was made from
 * @param requirements what each execution must check, because all users share a plan
 * @param isUserSpecific whether a name has another meaning for a user with more privileges
 * @param assumptions the estimates that the plan was chosen by
 * @param relationIds the indexes of the tables that the statement names
 * @param heapBytes an estimate of the heap that the plan retains
 */
public record StatementPlan(
    QueryPlan query,
    List<CommonTableScan> modifications,
    StatementDescription description,
    List<PlannedLiteral> literals,
    List<Token> pinnedLiterals,
    @Nullable SqlTimeZone pinnedZone,
    List<Catalog.Dependency> dependencies,
    SearchPath.Condition pathCondition,
    Requirements requirements,
    boolean isUserSpecific,
    List<PlanEstimates.Assumption> assumptions,
    Set<Long> relationIds,
    int slotCount,
    boolean readsWrittenTable,
    boolean canRemoveReferencedKeys,
    long heapBytes) {

  /**
   * A literal with its value in the planned statement, or null if that depends on the time zone.
   */
  public record PlannedLiteral(Leaves.BoundLiteral literal, @Nullable Object value) {
    static PlannedLiteral of(Leaves.BoundLiteral literal) {
      return new PlannedLiteral(
          literal,
          Coercions.dependsOnTimeZone(literal.type())
              ? null
              : literal.type().parseText(literal.text(), SqlTimeZone.UTC));
    }
  }

  /**
   * Plans the statement {@code text}; {@code parameterTypes} has {@code UNKNOWN} for a type to
   * infer.
   */
  public static StatementPlan create(
      String text,
      List<Token> tokens,
      List<SqlType> parameterTypes,
      StatementValues values,
      TransactionView view,
      SearchPath path,
      Authorizer authorizer,
      StatisticsService statistics,
      LongConsumer memoryAccount) {
    Statement statement = Parser.parseStatement(text, tokens).statement();
    var state = new PlanningState(Catalog.createReadOnly(view), parameterTypes, tokens.size());
    state.setMemoryAccount(memoryAccount, tokens.size() * Lexer.RETAINED_BYTES_PER_TOKEN);
    NameResolver names = authorizer.createResolver(state.getCatalog(), path);
    state.setNames(names);
    state.getLiterals().setLiteralZone(values.literalZone());
    var estimates =
        new PlanEstimates(
            statistics,
            values,
            statement instanceof Statement.Explain explain && explain.options().hasEstimates());
    state.setEstimates(estimates);
    Statement planned =
        statement instanceof Statement.Explain explain ? explain.statement() : statement;
    QueryPlan query =
        new Coercions(state)
            .resolveUnknown(new QueryPlanner(state).planStatement(planned, Scope.EMPTY, true));
    List<CommonTableScan> modifications = List.copyOf(state.getModifications());
    BitSet variableIndexes = state.getLiterals().getVariableLiteralIndexes();
    ExplainOptions options =
        statement instanceof Statement.Explain explain ? explain.options() : null;
    if (options != null) {
      query = createExplanation(state, query, modifications, options);
      modifications = List.of();
    }
    if ((options == null || options.shouldExecute()) && !state.getFoldedConstants().isEmpty()) {
      query = query.withRoot(ConstantEvaluation.of(query.root(), state.getFoldedConstants()));
    }
    List<PlannedLiteral> literals = new ArrayList<>();
    for (Leaves.BoundLiteral literal : state.getLiterals().listLiterals()) {
      literals.add(PlannedLiteral.of(literal));
      state.countValue(literals.getLast().value);
    }
    state.countHeapBytes(2L * text.length() + state.getCatalog().estimateDependencyBytes());
    return new StatementPlan(
        query,
        modifications,
        new StatementDescription(state.getParameterTypes(), state.describeColumns(query)),
        List.copyOf(literals),
        tokens.stream()
            .filter(token -> token.literalIndex() >= 0)
            .filter(token -> !variableIndexes.get(token.literalIndex()))
            .toList(),
        state.getLiterals().findPinnedZone(),
        state.getCatalog().getDependencies(),
        names.getPathCondition(),
        state.getRequirements().build(names.getUsedSchemaNames()),
        names.hasSkippedObject(),
        estimates.getAssumptions(),
        state.listRelationIds(),
        state.getSlotCount(),
        state.readsWrittenTable(),
        state.canRemoveReferencedKeys(),
        state.getHeapBytes());
  }

  private static QueryPlan createExplanation(
      PlanningState state,
      QueryPlan query,
      List<CommonTableScan> modifications,
      ExplainOptions options) {
    var column =
        new Leaves.Column(state.allocateSlots(1), SqlType.TEXT, TypeModifiers.NONE, "QUERY PLAN");
    PlanNode root;
    if (options.shouldExecute()) {
      root =
          new AnalyzedPlan(
              query, modifications, options.hasTiming(), options.hasSummary(), column.slot());
    } else {
      List<String> lines = PlanPrinter.printPlan(query, modifications);
      lines.forEach(line -> state.countHeapBytes(MemoryPool.estimateSizeBytes(line)));
      root =
          new ValuesScan(
              lines.stream()
                  .map(line -> List.<Expression>of(new Leaves.Constant(line, SqlType.TEXT)))
                  .toList(),
              new int[] {column.slot()});
    }
    return new QueryPlan(root, List.of(column), List.of(column.name()), new BitSet(), false);
  }

  /** Returns whether the plan can serve a statement with these literals. */
  public boolean acceptsLiterals(List<Token> literalTokens, SqlTimeZone literalZone) {
    for (Token pinned : pinnedLiterals) {
      if (!pinned.text().equals(literalTokens.get(pinned.literalIndex()).text())) {
        return false;
      }
    }
    return pinnedZone == null || pinnedZone.equals(literalZone);
  }

  /** Returns whether the present statistics and {@code values} would give a similar plan. */
  public boolean suitsEstimates(StatisticsService statistics, StatementValues values) {
    for (PlanEstimates.Assumption assumption : assumptions) {
      if (values.parameters() != null && !assumption.isValid(statistics, values)) {
        return false;
      }
    }
    return true;
  }

  /** Stores the values of {@code literalTokens} in their slots, parsing only those that changed. */
  public void bindLiterals(List<Token> literalTokens, SqlTimeZone timeZone, Frame frame) {
    @Nullable Object[] slots = frame.getSlots();
    for (PlannedLiteral planned : literals) {
      Leaves.BoundLiteral literal = planned.literal;
      String text = literalTokens.get(literal.literalIndex()).text();
      if (planned.value != null && text.equals(literal.text())) {
        slots[literal.slot()] = planned.value;
      } else {
        slots[literal.slot()] = literal.type().parseText(text, timeZone);
        frame.reserveMemory(MemoryPool.estimateExpansionBytes(slots[literal.slot()]));
      }
    }
  }

  /** Reads the definitions that the plan uses, which puts them in the transaction's read set. */
  public boolean isCurrent(TransactionView view) {
    for (Catalog.Dependency dependency : dependencies) {
      if (!dependency.isCurrent(view)) {
        return false;
      }
    }
    return true;
  }
}
