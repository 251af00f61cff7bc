package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.Statement.Alias;
import io.turnstile.sql.parser.Statement.Assignment;
import io.turnstile.sql.parser.Statement.CommonTable;
import io.turnstile.sql.parser.Statement.Delete;
import io.turnstile.sql.parser.Statement.Insert;
import io.turnstile.sql.parser.Statement.OnConflict;
import io.turnstile.sql.parser.Statement.Query;
import io.turnstile.sql.parser.Statement.SelectItem;
import io.turnstile.sql.parser.Statement.TableReference;
import io.turnstile.sql.parser.Statement.Update;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses {@code INSERT}, {@code UPDATE} and {@code DELETE}. */
final class ModificationParser {
  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  ModificationParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  Statement parseModification(List<CommonTable> commonTables) {
    tokens.getEffects().add(Parser.Effect.WRITE);
    if (tokens.accept("insert")) {
      return parseInsert(commonTables);
    }
    if (tokens.accept("update")) {
      return new Update(
          commonTables,
          parseTarget(true),
          parseAssignments(),
          queries.parseFromList("from"),
          parseWhere(),
          parseReturning());
    }
    tokens.expect("delete", "from");
    return new Delete(
        commonTables,
        parseTarget(true),
        queries.parseFromList("using"),
        parseWhere(),
        parseReturning());
  }

  private Insert parseInsert(List<CommonTable> commonTables) {
    tokens.expect("into");
    TableReference table = parseTarget(false);
    List<String> columnNames =
        queries.isAtParenthesizedQuery() ? List.of() : tokens.parseOptionalNames();
    tokens.refuse("", "overriding user value");
    boolean isOverriding = tokens.accept("overriding", "system", "value");
    Query source =
        columnNames.isEmpty() && tokens.accept("default", "values") ? null : queries.parseQuery();
    OnConflict onConflict = tokens.accept("on", "conflict") ? parseOnConflict() : null;
    return new Insert(
        commonTables, table, columnNames, isOverriding, source, onConflict, parseReturning());
  }

  private OnConflict parseOnConflict() {
    String constraintName = tokens.accept("on", "constraint") ? tokens.parseIdentifier() : null;
    List<Statement.ConflictKey> keys =
        constraintName == null && tokens.isAt("(")
            ? tokens.parseParenthesizedList(
                () ->
                    new Statement.ConflictKey(
                        expressions.parseOperand(), TableParser.parseOperatorClass(tokens)))
            : List.of();
    ExpressionSyntax predicate = keys.isEmpty() ? null : parseWhere();
    tokens.expect("do");
    if (tokens.accept("nothing")) {
      return new OnConflict(keys, predicate, constraintName, List.of(), null);
    }
    tokens.expect("update");
    if (constraintName == null && keys.isEmpty()) {
      throw tokens.createSyntaxError(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    return new OnConflict(keys, predicate, constraintName, parseAssignments(), parseWhere());
  }

  private TableReference parseTarget(boolean isBareAliasAllowed) {
    tokens.accept("only");

    QualifiedName name = tokens.parseQualifiedName();
    boolean hasAlias =
        tokens.accept("as")
            || (isBareAliasAllowed && tokens.isAtIdentifier() && !tokens.isAt("set"));
    return new TableReference(
        name, new Alias(hasAlias ? tokens.parseIdentifier() : name.name(), List.of()));
  }

  private List<Assignment> parseAssignments() {
    tokens.expect("set");
    return tokens.parseList(this::parseAssignmentGroup).stream().flatMap(List::stream).toList();
  }

  private List<Assignment> parseAssignmentGroup() {
    List<String> names = tokens.parseOptionalNames();
    if (names.isEmpty()) {
      String name = tokens.parseIdentifier();
      if (tokens.isAtAny("[", ".")) {
        throw SqlException.createUnsupported("an assignment to a subscript or a field");
      }
      tokens.expect("=");
      return List.of(new Assignment(name, expressions.parseExpression()));
    }
    tokens.expect("=");
    if (!(expressions.parseExpression() instanceof ExpressionSyntax.Row row)
        || row.fields().stream().anyMatch(ExpressionSyntax.Star.class::isInstance)) {
      throw SqlException.createUnsupported(
          "a multiple-column assignment from anything but a list of values");
    }
    if (row.fields().size() != names.size()) {
      throw tokens.createSyntaxError("number of columns does not match number of values");
    }
    return IntStream.range(0, names.size())
        .mapToObj(i -> new Assignment(names.get(i), row.fields().get(i)))
        .toList();
  }

  private @Nullable ExpressionSyntax parseWhere() {
    tokens.refuse("", "where current of");
    return queries.parseOptionalExpression("where");
  }

  private List<SelectItem> parseReturning() {
    return tokens.accept("returning") ? tokens.parseList(queries::parseSelectItem) : List.of();
  }
}
