package io.turnstile.sql.systemcatalog;

import io.turnstile.sql.catalog.ColumnDefinition;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.ViewDefinition;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.SchemaStatement.ReferentialAction;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.planner.ExpressionResolver;
import io.turnstile.sql.planner.LiteralContext;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.StringJoiner;

/**
 * Formats names, types and definitions as SQL that is valid under the session's {@code
 * search_path}.
 */
final class Definitions {
  private final SystemCatalog catalog;

  Definitions(SystemCatalog catalog) {
    this.catalog = catalog;
  }

  String formatRelationName(QualifiedName name) {
    return catalog.isRelationVisible(name) ? Identifiers.quoteIfNeeded(name.name()) : name.format();
  }

  private String formatRelationName(ObjectName name) {
    return formatRelationName(new QualifiedName(name.schemaName(), name.name()));
  }

  private String formatTypeName(ObjectName name) {
    return catalog.isTypeVisible(name)
        ? Identifiers.quoteIfNeeded(name.name())
        : name.formatQualified();
  }

  private String formatNames(StoredText text) {
    return ExtensionRows.formatFunctionNames(
        catalog, text.formatNames(this::formatTypeName, this::formatRelationName));
  }

  String formatType(SqlType type, int modifier) {
    SqlType scalarType = type.getScalarType();
    return scalarType.getKind() == SqlType.Kind.ENUM
        ? formatTypeName(scalarType.getEnumType().fullName()) + (type.isArray() ? "[]" : "")
        : TypeModifiers.formatType(type, modifier);
  }

  private ExpressionResolver createResolver() {
    return new ExpressionResolver(catalog.createStoredCatalog(), LiteralContext.STORED);
  }

  private TableDefinition resolveTable(TableDefinition table) {
    return catalog.getCachedValue(
        "resolved " + table.id(), () -> createResolver().resolveTable(table));
  }

  /** Formats one expression, or a list of them. */
  String formatExpression(String text, boolean isPretty) {
    return formatNames(StoredText.ofExpression(isPretty ? stripParentheses(text) : text));
  }

  String formatView(ViewDefinition view) {
    return " "
        + formatNames(StoredText.ofQuery(createResolver().resolveView(view).queryText()))
        + ";";
  }

  /** Returns a default in a form that can follow {@code DEFAULT} in a column definition. */
  String formatDefault(TableDefinition table, int columnIndex) {
    ColumnDefinition column = resolveTable(table).columns().get(columnIndex);
    String text = stripParentheses(column.expression().orElseThrow());
    return switch (Parser.parseExpression(text)) {
      case ExpressionSyntax.TypeCast(
              ExpressionSyntax.Literal literal,
              ExpressionSyntax.TypeName type)
          when type.builtInType() == SqlType.TIMESTAMPTZ && !type.isArray() ->
          formatTimestamp(literal.text(), type.modifier());
      case ExpressionSyntax.FunctionCall call
          when call.name().equals("timezone") && !text.startsWith("timezone") ->
          addParentheses(text);
      case ExpressionSyntax.Literal _,
          ExpressionSyntax.ColumnReference _,
          ExpressionSyntax.BooleanLiteral _,
          ExpressionSyntax.TypeCast _,
          ExpressionSyntax.FunctionCall _,
          ExpressionSyntax.ArrayConstructor _ ->
          text;
      default -> addParentheses(text);
    };
  }

  private String formatTimestamp(String text, int modifier) {
    SqlType type = SqlType.TIMESTAMPTZ;
    return Identifiers.quoteLiteral(
            type.formatText(
                type.parseText(text, SqlTimeZone.UTC), catalog.getContext().getOutputStyle()))
        + "::"
        + formatType(type, modifier);
  }

  String formatIndex(TableDefinition table, IndexDefinition index, boolean isPretty) {

    var keys = new StringJoiner(", ", "(", ")");
    for (int i = 0; i < index.columnIndexes().size(); i++) {
      IndexDefinition.ColumnOptions options = index.getColumnOptions(i);
      keys.add(
          formatIndexKey(table, index, i)
              + options.operatorClass().map(name -> " " + name).orElse("")
              + (options.isDescending() ? " DESC" : "")
              + (options.isNullsFirst() == options.isDescending()
                  ? ""
                  : options.isNullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
    }
    return "CREATE %sINDEX %s ON %s USING btree %s%s"
        .formatted(
            index.isUnique() ? "UNIQUE " : "",
            Identifiers.quoteIfNeeded(index.name()),
            isPretty ? formatRelationName(table.fullName()) : table.fullName().formatQualified(),
            keys
                + formatIncludedColumns(table, index)
                + (index.hasEqualNulls() ? " NULLS NOT DISTINCT" : ""),
            resolveTable(table)
                .findIndex(index.name())
                .flatMap(IndexDefinition::predicate)
                .map(text -> " WHERE " + formatExpression(addParentheses(text), isPretty))
                .orElse(""));
  }

  String formatIndexKey(TableDefinition table, IndexDefinition index, int position) {
    ColumnDefinition column =
        resolveTable(table).columns().get(index.listAllColumnIndexes().get(position));
    if (column.isVisible()) {
      return Identifiers.quoteIfNeeded(column.name());
    }
    String text = formatExpression(column.expression().orElseThrow(), true);
    return Parser.parseExpression(text) instanceof ExpressionSyntax.FunctionCall call
            && text.startsWith(call.name() + "(")
        ? text
        : addParentheses(text);
  }

  String formatConstraint(ConstraintEntry constraint, boolean isPretty) {
    TableDefinition table = constraint.table();
    String definition =
        switch (constraint) {
          case ConstraintEntry.Key key ->
              (key.index().isPrimary() ? "PRIMARY KEY " : "UNIQUE ")
                  + (key.index().hasEqualNulls() ? "NULLS NOT DISTINCT " : "")
                  + formatColumns(table, key.index().columnIndexes())
                  + formatIncludedColumns(table, key.index());
          case ConstraintEntry.Check check ->
              "CHECK ("
                  + formatExpression(
                      addParentheses(
                          resolveTable(table)
                              .checks()
                              .get(table.checks().indexOf(check.check()))
                              .expression()),
                      isPretty)
                  + ")";
          case ConstraintEntry.Reference(
                  long _,
                  TableDefinition _,
                  TableDefinition.ForeignKey key,
                  TableDefinition referencedTable) ->
              "FOREIGN KEY "
                  + formatColumns(table, key.columnIndexes())
                  + " REFERENCES "
                  + formatRelationName(referencedTable.fullName())
                  + formatColumns(referencedTable, key.referencedColumnIndexes())
                  + formatAction("UPDATE", key.onUpdate())
                  + formatAction("DELETE", key.onDelete())
                  + switch (key.deferral()) {
                    case NOT_DEFERRABLE -> "";
                    case INITIALLY_IMMEDIATE -> " DEFERRABLE";
                    case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
                  };
        };
    return table.isValidated(constraint.getName()) ? definition : definition + " NOT VALID";
  }

  private static String formatAction(String event, ReferentialAction action) {
    return action == ReferentialAction.NO_ACTION
        ? ""
        : " ON " + event + " " + action.name().replace('_', ' ');
  }

  private static String formatIncludedColumns(TableDefinition table, IndexDefinition index) {
    return index.includedColumnIndexes().isEmpty()
        ? ""
        : " INCLUDE " + formatColumns(table, index.includedColumnIndexes());
  }

  private static String formatColumns(TableDefinition table, List<Integer> columnIndexes) {
    return Identifiers.formatList(table.getColumnNames(columnIndexes));
  }

  static String addParentheses(String text) {
    return "(" + stripParentheses(text) + ")";
  }

  /** Removes the parentheses that enclose all of {@code text}. */
  private static String stripParentheses(String text) {
    List<Token> tokens = Lexer.tokenize(text);
    int lastIndex = tokens.size() - 2;
    int depth = 0;
    for (int i = 0; i < lastIndex; i++) {
      depth += tokens.get(i).matches("(") ? 1 : tokens.get(i).matches(")") ? -1 : 0;
      if (depth == 0) {
        return text;
      }
    }
    return lastIndex < 2
        ? text
        : stripParentheses(text.substring(tokens.get(1).start(), tokens.get(lastIndex - 1).end()));
  }
}
