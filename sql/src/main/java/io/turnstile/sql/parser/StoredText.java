package io.turnstile.sql.parser;

import io.turnstile.sql.catalog.ObjectName;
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

  /** Returns the distinct names of columns, in the order of their first use. */
  public List<String> listColumnNames() {
    return uses.stream()
        .filter(use -> use.kind() == NameUse.Kind.COLUMN)
        .map(use -> use.name().name())
        .distinct()
        .toList();
  }

  /** Returns the distinct names of the types and the relation literals. */
  public List<ObjectName> listObjectNames() {
    return uses.stream()
        .filter(StoredText::isTypeOrLiteral)
        .map(use -> use.name().toStoredName())
        .distinct()
        .toList();
  }

  public String renameColumn(String oldName, String newName) {
    return replaceUses(
        use ->
            use.kind() == NameUse.Kind.COLUMN && use.name().name().equals(oldName)
                ? Identifiers.quoteIfNeeded(newName)
                : null);
  }

  /** Does not change the qualifiers of a relation's columns. */
  public String renameObject(ObjectName oldName, ObjectName newName) {
    return replaceUses(
        use ->
            use.kind() == NameUse.Kind.COLUMN || !use.name().toStoredName().equals(oldName)
                ? null
                : formatUse(
                    use.kind(),
                    isTypeOrLiteral(use) ? newName.formatStored() : newName.formatQualified()));
  }

  /** Removes the table's name from the columns of a check, an index expression or a predicate. */
  public String removeColumnQualifiers() {
    return replaceUses(use -> use.kind() == NameUse.Kind.COLUMN ? use.name().format() : null);
  }

  /** Returns the text with each type and relation literal as its formatter writes it. */
  public String formatNames(
      Function<ObjectName, String> typeFormatter, Function<ObjectName, String> relationFormatter) {
    return replaceUses(
        use ->
            isTypeOrLiteral(use)
                ? formatUse(
                    use.kind(),
                    (use.kind() == NameUse.Kind.TYPE ? typeFormatter : relationFormatter)
                        .apply(use.name().toStoredName()))
                : null);
  }

  /**
   * Turns text as written into stored text: qualifies the types and relation literals outside
   * {@code public}.
   */
  public String resolveNames(Function<NameUse, ObjectName> resolver) {
    return replaceUses(
        use -> {
          ObjectName name = isTypeOrLiteral(use) ? resolver.apply(use) : null;
          return name == null || name.isPublic()
              ? null
              : formatUse(use.kind(), name.formatStored());
        });
  }

  private static boolean isTypeOrLiteral(NameUse use) {
    return use.kind() == NameUse.Kind.TYPE || use.kind() == NameUse.Kind.RELATION_LITERAL;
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
  public static String formatNextValue(ObjectName sequenceName) {
    return "nextval(" + formatUse(NameUse.Kind.RELATION_LITERAL, sequenceName.formatStored()) + ")";
  }

  private static String formatUse(NameUse.Kind kind, String qualifiedName) {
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
