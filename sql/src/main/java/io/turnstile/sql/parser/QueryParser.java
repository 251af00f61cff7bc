package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.Statement.Alias;
import io.turnstile.sql.parser.Statement.CommonTable;
import io.turnstile.sql.parser.Statement.DerivedTable;
import io.turnstile.sql.parser.Statement.FromItem;
import io.turnstile.sql.parser.Statement.Join;
import io.turnstile.sql.parser.Statement.JoinType;
import io.turnstile.sql.parser.Statement.Locking;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.QueryBody;
import io.turnstile.sql.parser.Statement.Select;
import io.turnstile.sql.parser.Statement.SelectItem;
import io.turnstile.sql.parser.Statement.SetOperation;
import io.turnstile.sql.parser.Statement.SetOperator;
import io.turnstile.sql.parser.Statement.SortItem;
import io.turnstile.sql.parser.Statement.TableFunction;
import io.turnstile.sql.parser.Statement.TableReference;
import io.turnstile.sql.parser.Statement.Values;
import io.turnstile.sql.parser.Statement.WaitPolicy;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses {@code SELECT}, {@code VALUES}, set operations and {@code WITH}. */
final class QueryParser {
  /** The nesting weight of a query, a common table, a set operation or a joined table. */
  private static final int QUERY_DEPTH = 8;

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final ModificationParser modifications;

  QueryParser(TokenStream tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
    this.modifications = new ModificationParser(tokens, expressions, this);
  }

  ExpressionParser getExpressionParser() {
    return expressions;
  }

  List<ExpressionSyntax> parseExpressionList() {
    return tokens.parseList(expressions::parseExpression);
  }

  /** Parses a query or a modification, with its {@code WITH} clause. */
  Statement parseDataStatement() {
    int previousDepth = tokens.getDepth();
    tokens.increaseDepth(QUERY_DEPTH);
    List<CommonTable> commonTables = parseWith();
    tokens.refuse("", "merge");
    Statement statement =
        tokens.isAtAny("insert", "update", "delete")
            ? modifications.parseModification(commonTables)
            : parseQuery(commonTables);
    tokens.restoreDepth(previousDepth);
    return statement;
  }

  Query parseQuery() {
    int previousDepth = tokens.getDepth();
    tokens.increaseDepth(QUERY_DEPTH);
    Query query = parseQuery(parseWith());
    tokens.restoreDepth(previousDepth);
    return query;
  }

  private Query parseQuery(List<CommonTable> commonTables) {
    QueryBody body = parseSetOperation(false);
    List<SortItem> orderBy = parseOrderBy();
    ExpressionSyntax limit = null;
    ExpressionSyntax offset = null;
    Locking locking = null;
    while (true) {
      if (limit == null && tokens.accept("limit")) {
        limit =
            tokens.accept("all")
                ? new ExpressionSyntax.NullLiteral()
                : expressions.parseExpression();
      } else if (limit == null && tokens.accept("fetch")) {
        limit = parseFetchCount();
      } else if (offset == null && tokens.accept("offset")) {
        offset = expressions.parseExpression();
        acceptRowKeyword();
      } else if (tokens.accept("for")) {
        if (locking != null) {
          throw SqlException.createUnsupported("more than one locking clause");
        }
        locking = parseLocking();
      } else {
        break;
      }
    }
    if (!(body instanceof Query inner)) {
      return new Query(commonTables, body, orderBy, limit, offset, locking);
    }
    // As in PostgreSQL, the clauses inside and outside the parentheses belong to one query.
    if ((!commonTables.isEmpty() && !inner.commonTables().isEmpty())
        || (!orderBy.isEmpty() && !inner.orderBy().isEmpty())
        || (limit != null && inner.limit() != null)
        || (offset != null && inner.offset() != null)
        || (locking != null && inner.locking() != null)) {
      throw tokens.createSyntaxError("a clause of the parenthesized query is repeated");
    }
    return new Query(
        commonTables.isEmpty() ? inner.commonTables() : commonTables,
        inner.body(),
        orderBy.isEmpty() ? inner.orderBy() : orderBy,
        limit == null ? inner.limit() : limit,
        offset == null ? inner.offset() : offset,
        locking == null ? inner.locking() : locking);
  }

  /** Distinguishes a parenthesized query from a parenthesized expression or join. */
  boolean isAtParenthesizedQuery() {
    int distance = 0;
    while (tokens.peek(distance).matches("(")) {
      distance++;
    }
    Token first = tokens.peek(distance);
    if (distance == 0
        || !(first.matches("select")
            || first.matches("with")
            || first.matches("table")
            || (first.matches("values") && tokens.peek(distance + 1).matches("(")))) {
      return false;
    }
    // In "((SELECT 1) + 1)", what follows the inner query decides.
    int minDepth = distance;
    for (int depth = distance; minDepth > 1; distance++) {
      Token token = tokens.peek(distance);
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (token.kind() == Token.Kind.END) {
        break;
      } else if (depth < minDepth) {
        minDepth = depth;
        if (Stream.of(")", "union", "intersect", "except", "order", "limit", "offset", "fetch")
            .noneMatch(tokens.peek(distance + 1)::matches)) {
          return false;
        }
      }
    }
    return true;
  }

  Query parseParenthesizedQuery() {
    tokens.expect("(");
    Query query = parseQuery();
    tokens.expect(")");
    return query;
  }

  private List<CommonTable> parseWith() {
    if (!tokens.accept("with")) {
      return List.of();
    }
    boolean isRecursive = tokens.accept("recursive");
    return tokens.parseList(() -> parseCommonTable(isRecursive));
  }

  private CommonTable parseCommonTable(boolean isRecursive) {
    tokens.increaseDepth(QUERY_DEPTH);
    String name = tokens.parseIdentifier();
    List<String> columnNames = tokens.parseOptionalNames();
    tokens.expect("as");
    // Neither hint can change a result: a common table with effects is always evaluated once.
    if (!tokens.accept("materialized")) {
      tokens.accept("not", "materialized");
    }
    tokens.expect("(");
    Statement statement = parseDataStatement();
    tokens.expect(")");
    tokens.refuse("WITH RECURSIVE", "search", "cycle");
    return new CommonTable(name, columnNames, statement, isRecursive);
  }

  private QueryBody parseSetOperation(boolean isIntersection) {
    QueryBody left = isIntersection ? parseSimpleQuery() : parseSetOperation(true);
    while (isIntersection ? tokens.isAt("intersect") : tokens.isAtAny("union", "except")) {
      tokens.increaseDepth(2);
      SetOperator operator = SetOperator.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
      boolean isAll = !tokens.accept("distinct") && tokens.accept("all");
      QueryBody right = isIntersection ? parseSimpleQuery() : parseSetOperation(true);
      left = new SetOperation(operator, isAll, left, right);
    }
    return left;
  }

  private QueryBody parseSimpleQuery() {
    if (tokens.isAt("(")) {
      return parseParenthesizedQuery();
    }
    if (tokens.accept("values")) {
      return new Values(
          tokens.parseList(() -> tokens.parseParenthesizedList(expressions::parseExpression)));
    }
    if (tokens.accept("table")) {
      return Select.ofAllColumns(List.of(parseTable()));
    }
    int previousDepth = tokens.getDepth();
    Select select = parseSelect();
    tokens.restoreDepth(previousDepth);
    return select;
  }

  private Select parseSelect() {
    tokens.expect("select");
    boolean isDistinct = !tokens.accept("all") && tokens.accept("distinct");
    List<ExpressionSyntax> distinctOn =
        isDistinct && tokens.accept("on")
            ? tokens.parseParenthesizedList(expressions::parseExpression)
            : List.of();
    boolean isEmptyList =
        tokens.isAtAny("from", "where", ";", ")") || tokens.peek().kind() == Token.Kind.END;
    List<SelectItem> items =
        isEmptyList && !isDistinct ? List.of() : tokens.parseList(this::parseSelectItem);
    tokens.refuse("SELECT", "into");
    List<FromItem> from = parseFromList("from");
    ExpressionSyntax where = parseOptionalExpression("where");
    List<ExpressionSyntax> groupBy = List.of();
    if (tokens.accept("group")) {
      tokens.expect("by");
      tokens.refuse("GROUP BY", "distinct", "all");
      groupBy = tokens.parseList(this::parseGroupKey);
    }
    ExpressionSyntax having = parseOptionalExpression("having");
    return new Select(
        isDistinct,
        distinctOn,
        items,
        from,
        where,
        groupBy,
        having,
        new WindowParser(tokens, this).parseWindowClause());
  }

  @Nullable ExpressionSyntax parseOptionalExpression(String keyword) {
    return tokens.accept(keyword) ? expressions.parseExpression() : null;
  }

  private ExpressionSyntax parseGroupKey() {
    tokens.refuse("GROUP BY", "grouping sets");
    if (tokens.isAt("(", ")")) {
      throw SqlException.createUnsupported("an empty grouping set");
    }
    return expressions.parseExpression();
  }

  SelectItem parseSelectItem() {
    if (tokens.accept("*")) {
      return new SelectItem(
          tokens.addSpan(tokens.peek(-1).start(), new ExpressionSyntax.Star(null)), null);
    }
    ExpressionSyntax expression = expressions.parseExpression();
    boolean hasAlias = tokens.accept("as") || tokens.isAtIdentifier();
    return new SelectItem(expression, hasAlias ? tokens.parseLabel() : null);
  }

  List<SortItem> parseOrderBy() {
    if (!tokens.accept("order")) {
      return List.of();
    }
    tokens.expect("by");
    return tokens.parseList(this::parseSortItem);
  }

  private SortItem parseSortItem() {
    ExpressionSyntax expression = expressions.parseExpression();
    tokens.refuse("ORDER BY", "using");
    boolean isDescending = !tokens.accept("asc") && tokens.accept("desc");
    boolean isNullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && isDescending);
    return new SortItem(expression, isDescending, isNullsFirst);
  }

  private ExpressionSyntax parseFetchCount() {
    if (!tokens.accept("first")) {
      tokens.expect("next");
    }
    ExpressionSyntax count =
        tokens.isAtAny("row", "rows")
            ? new ExpressionSyntax.Literal(Token.Kind.INT4, "1", -1)
            : expressions.parseOperand();
    acceptRowKeyword();
    tokens.refuse("FETCH", "with ties");
    tokens.expect("only");
    return count;
  }

  private void acceptRowKeyword() {
    if (tokens.isAtAny("row", "rows")) {
      tokens.next();
    }
  }

  private Locking parseLocking() {
    tokens.refuse("FOR", "read only");
    boolean isShared = tokens.accept("share") || tokens.accept("key", "share");
    if (!isShared) {
      tokens.accept("no", "key");
      tokens.expect("update");
    }
    List<String> tableNames =
        tokens.accept("of") ? tokens.parseList(tokens::parseIdentifier) : List.of();
    WaitPolicy waitPolicy =
        tokens.accept("nowait")
            ? WaitPolicy.NOWAIT
            : tokens.accept("skip", "locked") ? WaitPolicy.SKIP_LOCKED : WaitPolicy.WAIT;
    if (isShared && waitPolicy != WaitPolicy.WAIT) {
      throw SqlException.createUnsupported("FOR SHARE with NOWAIT or SKIP LOCKED");
    }
    tokens.getEffects().add(Parser.Effect.LOCK);
    if (waitPolicy != WaitPolicy.WAIT) {
      tokens.getEffects().add(Parser.Effect.LOCK_WITHOUT_WAIT);
    }
    if (waitPolicy == WaitPolicy.SKIP_LOCKED) {
      tokens.getEffects().add(Parser.Effect.SKIP_LOCKED);
    }
    return new Locking(isShared, tableNames, waitPolicy);
  }

  List<FromItem> parseFromList(String keyword) {
    return tokens.accept(keyword) ? tokens.parseList(this::parseJoinedTable) : List.of();
  }

  private FromItem parseJoinedTable() {
    FromItem left = parseFromItem();
    while (true) {
      tokens.refuse("", "natural", "full join", "full outer join");
      if (tokens.accept("cross", "join")) {
        left = new Join(JoinType.INNER, left, parseFromItem(), null, List.of());
        continue;
      }
      if (!tokens.isAtAny("join", "inner", "left", "right")) {
        return left;
      }
      JoinType type =
          tokens.accept("left")
              ? JoinType.LEFT
              : tokens.accept("right") ? JoinType.RIGHT : JoinType.INNER;
      tokens.accept(type == JoinType.INNER ? "inner" : "outer");
      tokens.expect("join");
      FromItem right = parseJoinedTable();
      if (tokens.accept("using")) {
        left =
            new Join(
                type, left, right, null, tokens.parseParenthesizedList(tokens::parseIdentifier));
        if (tokens.isAt("as")) {
          throw SqlException.createUnsupported("an alias for USING");
        }
      } else {
        tokens.expect("on");
        left = new Join(type, left, right, expressions.parseExpression(), List.of());
      }
    }
  }

  private FromItem parseFromItem() {
    tokens.increaseDepth(QUERY_DEPTH);
    boolean isLateral = tokens.accept("lateral");
    tokens.refuse("", "rows from");
    if (isAtParenthesizedQuery()) {
      Query query = parseParenthesizedQuery();
      return new DerivedTable(query, isLateral, parseAlias(""));
    }
    if (tokens.accept("(")) {
      FromItem join = parseJoinedTable();
      if (!(join instanceof Join)) {
        throw tokens.createSyntaxError();
      }
      tokens.expect(")");
      if (tokens.isAt("as") || tokens.isAtIdentifier()) {
        throw SqlException.createUnsupported("an alias for a join");
      }
      return join;
    }
    if (tokens.peek(1).matches("(")
        || (tokens.peek(1).matches(".") && tokens.peek(3).matches("("))) {
      if (!(expressions.parseOperand() instanceof ExpressionSyntax.FunctionCall call)) {
        throw tokens.createSyntaxError();
      }
      boolean hasOrdinality = tokens.accept("with", "ordinality");
      refuseColumnDefinitions();
      return new TableFunction(call, hasOrdinality, parseAlias(call.name()));
    }
    TableReference table = parseTable();
    tokens.refuse("", "tablesample");
    return table;
  }

  private TableReference parseTable() {
    tokens.accept("only");
    int start = tokens.peek().start();
    QualifiedName name = tokens.addSpan(start, tokens.parseQualifiedName());
    tokens.addNameUse(NameUse.Kind.RELATION, () -> name.schemaName() == null ? null : name, start);
    return new TableReference(name, parseAlias(name.name()));
  }

  /** Refuses an alias whose columns have types, as in {@code AS r (k int)}. */
  private void refuseColumnDefinitions() {
    int distance = tokens.isAt("as") ? 1 : 0;
    distance += tokens.peek(distance).matches("(") ? 0 : 1;
    if ((tokens.isAt("as") || tokens.isAtIdentifier())
        && tokens.peek(distance).matches("(")
        && tokens.peek(distance + 2).kind() == Token.Kind.WORD) {
      throw SqlException.createUnsupported("a column definition list");
    }
  }

  private Alias parseAlias(String defaultName) {
    int start = tokens.peek(-1).end();
    return tokens.addSpan(
        start,
        tokens.accept("as") || tokens.isAtIdentifier()
            ? new Alias(tokens.parseIdentifier(), tokens.parseOptionalNames())
            : new Alias(defaultName, List.of()));
  }
}
