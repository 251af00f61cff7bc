package io.turnstile.sql.parser;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds and replaces the names in the SQL text that the catalog stores. */
public final class StoredText {
  private final String text;
  private final List<NameUse> uses;

  private StoredText(String text, Consumer<QueryParser> production) {
    this.text = text;
    var stream = new TokenStream(text, Lexer.tokenize(text));
    uses = stream.recordNameUses();
    production.accept(new QueryParser(stream));
    uses.sort(Comparator.comparingInt(NameUse::start));
  }

  /** Reads an expression, or several separated by commas. */
  public static StoredText ofExpression(String text) {
    return new StoredText(text, QueryParser::parseExpressionList);
  }

  public static StoredText ofQuery(String text) {
    return new StoredText(text, QueryParser::parseQuery);
  }

  /** Returns the distinct names of {@code kind}, in the order of their first use. */
  public List<String> listNames(NameUse.Kind kind) {
    return uses.stream().filter(use -> use.kind() == kind).map(NameUse::name).distinct().toList();
  }

  public String rename(NameUse.Kind kind, String oldName, String newName) {
    return replaceUses(
        use ->
            use.kind() == kind && use.name().equals(oldName) ? formatUse(kind, newName, "") : null);
  }

  /** Removes the table's name from the columns of a check, an index expression or a predicate. */
  public String removeColumnQualifiers() {
    return replaceUses(
        use -> use.kind() == NameUse.Kind.COLUMN ? formatUse(use.kind(), use.name(), "") : null);
  }

  /**
   * Returns the text with {@code qualifier}, and no other, before each type and relation literal.
   */
  public String qualify(String qualifier) {
    return replaceUses(
        use ->
            use.kind() == NameUse.Kind.COLUMN
                ? null
                : formatUse(use.kind(), use.name(), qualifier));
  }

  /** Returns the name that PostgreSQL gives the column or expression {@code text} in an index. */
  public static String deriveIndexColumnName(String text) {
    ExpressionSyntax syntax = Parser.parseExpression(text);
    return deriveName(
        syntax, syntax instanceof ExpressionSyntax.TypeCast cast ? cast.type().name() : "expr");
  }

  private static String deriveName(ExpressionSyntax syntax, String defaultName) {
    return switch (syntax) {
      case ExpressionSyntax.TypeCast cast -> deriveName(cast.operand(), defaultName);
      case ExpressionSyntax.ColumnReference column -> column.columnName();
      case ExpressionSyntax.FunctionCall call -> call.name();
      default -> defaultName;
    };
  }

  /** Returns the default of a serial or identity column. */
  public static String formatNextValue(String sequenceName) {
    return "nextval(" + formatUse(NameUse.Kind.RELATION_LITERAL, sequenceName, "") + ")";
  }

  private static String formatUse(NameUse.Kind kind, String name, String qualifier) {
    String qualifiedName = qualifier + Identifiers.quoteIfNeeded(name);
    return kind == NameUse.Kind.RELATION_LITERAL
        ? Identifiers.quoteLiteral(qualifiedName) + "::regclass"
        : qualifiedName;
  }

  private String replaceUses(Function<NameUse, @Nullable String> replacer) {
    var rewriter = new TextRewriter(text);
    for (NameUse use : uses) {
      String replacement = replacer.apply(use);
      if (replacement != null) {
        rewriter.replaceSpan(new TextRewriter.Span(use.start(), use.end()), replacement);
      }
    }
    return rewriter.applyEdits();
  }
}
