package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.Token.Kind;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parser's position in the tokens, with the productions that every statement shares. */
public final class TokenStream {
  /** The words that begin or continue the name of a feature, but cannot end it. */
  private static final Set<String> INCOMPLETE_KEYWORDS =
      Set.of(
          "access always attach cluster constraint data default detach disable enable event force foreign global import level local materialized no procedural reassign recursive refresh replica row search security set temp temporary text trusted unlogged without"
              .split(" "));

  /** Bounds the height of the syntax tree, and with it the stack depth of every later phase. */
  private static final int MAX_DEPTH = 1000;

  private final String text;
  private final List<Token> tokens;
  private final Set<Parser.Effect> effects = EnumSet.noneOf(Parser.Effect.class);
  private @Nullable List<NameUse> nameUses;
  private @Nullable TextRewriter rewriter;
  private int index;
  private int depth;

  public TokenStream(String text, List<Token> tokens) {
    this.text = text;
    this.tokens = tokens;
  }

  /** Returns what the productions so far do besides reading. */
  Set<Parser.Effect> getEffects() {
    return effects;
  }

  /** Returns a list that receives the names which the following productions read. */
  List<NameUse> recordNameUses() {
    nameUses = new ArrayList<>();
    return nameUses;
  }

  /** Records a name that begins at offset {@code start} and ends with the last token read. */
  void addNameUse(NameUse.Kind kind, Supplier<@Nullable QualifiedName> nameSupplier, int start) {
    QualifiedName name = nameUses == null ? null : nameSupplier.get();
    if (nameUses != null && name != null) {
      nameUses.add(new NameUse(kind, name, start, peek(-1).end()));
    }
  }

  /** Makes the following productions report their nodes to {@code newRewriter}. */
  void recordSpans(TextRewriter newRewriter) {
    rewriter = newRewriter;
  }

  /** Returns whether unqualified types and relation literals are those of {@code public}. */
  boolean hasStoredText() {
    return rewriter != null;
  }

  /**
   * Returns {@code node}, whose text begins at offset {@code start} and ends with the last token
   * read.
   */
  <T> T addSpan(int start, T node) {
    if (rewriter != null) {
      rewriter.addSpan(node, new TextRewriter.Span(start, peek(-1).end()));
    }
    return node;
  }

  public Token peek() {
    return peek(0);
  }

  public Token peek(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  public Token next() {
    Token token = peek();
    index++;
    return token;
  }

  public boolean isAt(String... words) {
    for (int i = 0; i < words.length; i++) {
      if (!peek(i).matches(words[i])) {
        return false;
      }
    }
    return true;
  }

  public boolean isAtAny(String... alternatives) {
    return Arrays.stream(alternatives).anyMatch(peek()::matches);
  }

  /** Consumes {@code words} if all of them follow. */
  public boolean accept(String... words) {
    boolean isMatch = isAt(words);
    index += isMatch ? words.length : 0;
    return isMatch;
  }

  public void expect(String... words) {
    for (String word : words) {
      if (!accept(word)) {
        throw createSyntaxError();
      }
    }
  }

  /** Throws {@code 0A000} if one of {@code phrases}, words separated by spaces, follows. */
  public void refuse(String context, String... phrases) {
    for (String phrase : phrases) {
      if (peek().kind() == Kind.WORD
          && phrase.startsWith(peek().text())
          && isAt(phrase.split(" "))) {
        throw createUnsupportedPhrase(context, phrase.replace(" (", "").split(" ", -1).length);
      }
    }
  }

  boolean isAtIdentifier() {
    return peek().kind() == Kind.QUOTED_IDENTIFIER
        || (peek().kind() == Kind.WORD && !Identifiers.isReserved(peek().text()));
  }

  public String parseIdentifier() {
    if (!isAtIdentifier()) {
      throw createSyntaxError();
    }
    return next().text();
  }

  /** Parses a name in a position where reserved words are allowed. */
  public String parseLabel() {
    return peek().kind() == Kind.WORD ? next().text() : parseIdentifier();
  }

  public QualifiedName parseQualifiedName() {
    String first = parseIdentifier();
    if (!accept(".")) {
      return new QualifiedName(null, first);
    }
    var name = new QualifiedName(first, parseLabel());
    if (isAt(".")) {
      throw SqlException.createUnsupported("a database name before a schema name");
    }
    return name;
  }

  /** Parses a table's name after an optional {@code ONLY}, which is implied without inheritance. */
  public QualifiedName parseTableName() {
    accept("only");
    return parseQualifiedName();
  }

  /** Parses {@code [schema.]table.column}. */
  SchemaStatement.ColumnName parseColumnName() {
    QualifiedName tableName =
        peek(3).matches(".")
            ? new QualifiedName(parseQualifier(), parseLabel())
            : new QualifiedName(null, parseIdentifier());
    expect(".");
    return new SchemaStatement.ColumnName(tableName, parseLabel());
  }

  /** Parses an identifier and a dot. */
  String parseQualifier() {
    String name = parseIdentifier();
    expect(".");
    return name;
  }

  boolean parseCascade() {
    return !accept("restrict") && accept("cascade");
  }

  public String parseString() {
    if (peek().kind() != Kind.STRING) {
      throw createSyntaxError();
    }
    return next().text();
  }

  /** Consumes {@code name} and a dot, with or without quotes around the name. */
  boolean acceptQualifier(String name) {
    boolean isMatch = isAtIdentifier() && peek().text().equals(name) && peek(1).matches(".");
    index += isMatch ? 2 : 0;
    return isMatch;
  }

  public long parseSignedInteger() {
    String sign = isAtAny("-", "+") ? next().text() : "";
    if (peek().kind() != Kind.INT4 && peek().kind() != Kind.INT8 && peek().kind() != Kind.NUMERIC) {
      throw createSyntaxError();
    }
    return (Long) SqlType.INT8.parseText(sign + next().text(), SqlTimeZone.UTC);
  }

  public <T> List<T> parseList(Supplier<T> elementParser) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementParser.get());
    } while (accept(","));
    return elements;
  }

  public <T> List<T> parseParenthesizedList(Supplier<T> elementParser) {
    expect("(");
    List<T> elements = parseList(elementParser);
    expect(")");
    return elements;
  }

  public List<String> parseOptionalNames() {
    return isAt("(") ? parseParenthesizedList(this::parseIdentifier) : List.of();
  }

  /** Consumes the rest of the statement, and returns its source text. */
  public String captureRemainingText() {
    return captureText(
        () -> {
          do {
            if (next().kind() == Kind.END) {
              throw createSyntaxError();
            }
          } while (peek().kind() != Kind.END && !isAt(";"));
        });
  }

  /** Runs {@code production} and returns the source text that it consumed. */
  public String captureText(Runnable production) {
    int start = peek().start();
    production.run();
    return text.substring(start, peek(-1).end());
  }

  int getDepth() {
    return depth;
  }

  void restoreDepth(int previousDepth) {
    depth = previousDepth;
  }

  /** Adds a level of nesting, whose {@code weight} reflects the stack that it takes later. */
  void increaseDepth(int weight) {
    depth += weight;
    if (depth > MAX_DEPTH) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "statement is nested too deeply");
    }
  }

  /** Returns {@code 0A000} for the keyword that follows {@code context}, or else a syntax error. */
  SqlException createUnsupportedKeyword(String context) {
    return peek().kind() == Kind.WORD
        ? createUnsupportedPhrase(context.toUpperCase(Locale.ROOT), 1)
        : createSyntaxError();
  }

  /**
   * Names the feature by the next {@code wordCount} tokens, and by the keywords that complete them.
   */
  private SqlException createUnsupportedPhrase(String context, int wordCount) {
    var name = new StringBuilder(context);
    for (int i = 0;
        i < wordCount
            || (peek(i).kind() == Kind.WORD && INCOMPLETE_KEYWORDS.contains(peek(i - 1).text()));
        i++) {
      name.append(' ').append(peek(i).text().toUpperCase(Locale.ROOT));
    }
    return SqlException.createUnsupported(name.toString().strip());
  }

  public SqlException createSyntaxError() {
    Token token = peek();
    String location =
        token.kind() == Kind.END
            ? "at end of input"
            : "at or near \"" + text.substring(token.start(), token.end()) + "\"";
    return createSyntaxError("syntax error " + location);
  }

  public SqlException createSyntaxError(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message)
        .withPosition(text.codePointCount(0, peek().start()) + 1);
  }
}
