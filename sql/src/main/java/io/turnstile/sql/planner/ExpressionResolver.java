package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.TableBuilder;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.TextRewriter;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * Validates defaults, checks and the expressions of indexes, and returns their resolved text, in
 * which no literal or cast depends on a session or on a column's type. Resolving is idempotent. The
 * catalog can hold unresolved text from before 0.3.0, so text is resolved again wherever it meets
 * other column types or leaves the database.
 */
public final class ExpressionResolver {
  static final String GENERATION_CLAUSE_NAME = "column generation expressions";

  private final Catalog catalog;
  private final LiteralContext context;
  private final boolean hasTypedLists;

  public ExpressionResolver(Catalog catalog, LiteralContext context) {
    this(catalog, context, false);
  }

  private ExpressionResolver(Catalog catalog, LiteralContext context, boolean hasTypedLists) {
    this.catalog = catalog;
    this.context = context;
    this.hasTypedLists = hasTypedLists;
  }

  /**
   * Writes the casts that resolved expressions need for the new column types of {@code table}.
   * PostgreSQL stores {@code IN} as {@code = ANY}, so a list does not take the column's new type.
   */
  public static TableDefinition resolveForNewTypes(Catalog catalog, TableDefinition table) {
    return new ExpressionResolver(catalog, LiteralContext.STORED, true).resolveTable(table);
  }

  /** As in PostgreSQL, the conversion to the column's type is written only for a string literal. */
  public ColumnDefinition resolveDefault(ColumnDefinition column) {
    if (column.isGenerated()) {
      return column;
    }
    return column.withExpression(
        column
            .expression()
            .map(
                text ->
                    resolveText(
                        text,
                        (state, syntax) -> {
                          Expression value = new TablePlanner(state).bindDefaultValue(syntax);
                          Expression assignedValue =
                              value.type() == SqlType.UNKNOWN
                                  ? value
                                  : new Leaves.Constant(null, value.type());
                          new Coercions(state).coerceToColumn(assignedValue, column);
                          return value;
                        })));
  }

  /**
   * Resolves the expression of a generated {@code column}, which {@link #resolveDefault} cannot.
   */
  public ColumnDefinition resolveGeneration(TableDefinition table, ColumnDefinition column) {
    return column.withExpression(
        column
            .expression()
            .map(
                text ->
                    resolveText(
                        text,
                        (state, syntax) -> {
                          Expression value =
                              createBinder(state, table, GENERATION_CLAUSE_NAME).bind(syntax);
                          if (value.type() == SqlType.UNKNOWN) {
                            new Coercions(state).coerceToColumn(value, column);
                          }
                          return value;
                        })));
  }

  public String resolveCheck(TableDefinition table, String text) {
    return resolveText(
        text,
        (state, syntax) -> createBinder(state, table, "check constraints").bindCondition(syntax));
  }

  public String resolvePredicate(TableDefinition table, String text) {
    return resolveText(
        text,
        (state, syntax) -> createBinder(state, table, "index predicates").bindCondition(syntax));
  }

  public String resolveIndexExpression(TableDefinition table, String text) {
    return resolveText(
        text, (state, syntax) -> createBinder(state, table, "index expressions").bind(syntax));
  }

  /** Resolves the literals of the {@code USING} expression that computes {@code newColumn}. */
  public String resolveConversion(TableDefinition table, String text, ColumnDefinition newColumn) {
    return annotateText(
        text,
        TypeAnnotator.Level.LITERAL_VALUES,
        (state, syntax) ->
            new Coercions(state)
                .coerceToColumn(
                    createBinder(state, table, "transform expressions").bind(syntax), newColumn));
  }

  /**
   * Resolves every stored expression of {@code table}. One that does not bind stays as it is, so
   * that it can be listed and dropped; the statements that evaluate it report its error.
   */
  public TableDefinition resolveTable(TableDefinition table) {
    return TableBuilder.modify(
        table,
        builder -> {
          builder
              .columns()
              .replaceAll(
                  skipInvalid(
                      column ->
                          column.isGenerated()
                              ? resolveGeneration(table, column)
                              : column.isVisible()
                                  ? resolveDefault(column)
                                  : column.withExpression(
                                      column
                                          .expression()
                                          .map(text -> resolveIndexExpression(table, text)))));
          builder
              .checks()
              .replaceAll(
                  skipInvalid(
                      check -> check.withExpression(resolveCheck(table, check.expression()))));
          builder
              .indexes()
              .replaceAll(
                  skipInvalid(
                      index ->
                          index.withPredicate(
                              index.predicate().map(text -> resolvePredicate(table, text)))));
        });
  }

  /** Like {@link #resolveTable}, for the query of {@code view}. */
  public ViewDefinition resolveView(ViewDefinition view) {
    return view.withQueryText(
        skipInvalid(
                (String text) ->
                    ViewAnalyzer.analyzeQuery(catalog, text, view.getColumnNames(), context).text())
            .apply(view.queryText()));
  }

  private <T> UnaryOperator<T> skipInvalid(UnaryOperator<T> resolution) {
    return definition -> {
      try {
        return resolution.apply(definition);
      } catch (SqlException e) {
        e.rethrowIfTransient();
        if (context.relabeledEnum().isPresent() && e.getState() == SqlState.FEATURE_NOT_SUPPORTED) {
          throw e;
        }
        return definition;
      }
    };
  }

  private static ExpressionBinder createBinder(
      PlanningState state, TableDefinition table, String clauseName) {
    return new TableSource(state, table, table.name()).createStoredTextBinder(clauseName);
  }

  /**
   * A written cast can change the plan around it, such as that of {@code IN} over columns, and a
   * query would then not match its index. In that case only the literals get types.
   */
  private String resolveText(
      String text, BiFunction<PlanningState, ExpressionSyntax, Expression> binding) {
    String typedText = annotateText(text, TypeAnnotator.Level.LITERAL_TYPES, binding);
    String castText = annotateText(text, TypeAnnotator.Level.IMPLICIT_CASTS, binding);
    return castText.equals(typedText)
            || context.relabeledEnum().isPresent()
            || !describePlan(castText, binding).equals(describePlan(typedText, binding))
        ? typedText
        : castText;
  }

  private String annotateText(
      String text,
      TypeAnnotator.Level level,
      BiFunction<PlanningState, ExpressionSyntax, Expression> binding) {
    var rewriter = new TextRewriter(text);
    var annotator = new TypeAnnotator(rewriter);
    PlanningState state = createState();
    state.setTypeAnnotator(annotator);
    Expression _ = binding.apply(state, Parser.parseExpression(rewriter));
    state.requireNamedSequences();
    annotator.writeAnnotations(level, context);
    return rewriter.applyEdits();
  }

  private List<Object> describePlan(
      String text, BiFunction<PlanningState, ExpressionSyntax, Expression> binding) {
    return describeTree(binding.apply(createState(), Parser.parseExpression(text)));
  }

  private static List<Object> describeTree(Expression expression) {
    return List.of(
        expression.getLabel(),
        expression.type(),
        expression.operands().stream().map(ExpressionResolver::describeTree).toList());
  }

  private PlanningState createState() {
    var state = new PlanningState(catalog, List.of(), 0);
    state.setTypedLists(hasTypedLists);
    return state;
  }
}
