package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The entry points of the recursive-descent parser; see journal/sql-parser.md. */
public final class Parser {
  /** What a statement does besides reading. */
  public enum Effect {
    WRITE,
    /** Changes the session: calls {@code set_config} or an advisory lock function. */
    SESSION,
    /** Calls {@code nextval} or {@code setval}. */
    SEQUENCE,
    /** Calls {@code setval}. */
    SET_SEQUENCE_VALUE,
    LOCK,
    /** Locks rows with {@code NOWAIT} or {@code SKIP LOCKED}. */
    LOCK_WITHOUT_WAIT,
    SKIP_LOCKED
  }

  /** What is known about a statement without the catalog; {@code command} starts its tag. */
  public record Properties(
      String command, boolean returnsRows, Set<Effect> effects, int parameterCount) {}

  /** A parsed statement. */
  public record Result(Statement statement, Properties properties) {}

  private static final String NAME = "\\s*+(\"(?:[^\"]++|\"\")++\"|[^\\s.\"][^\\s.]*+)\\s*+";
  private static final Pattern QUALIFIED_NAME = Pattern.compile(NAME + "(?:\\." + NAME + ")?");

  private Parser() {}

  public static boolean isSchemaChange(List<Token> tokens) {
    Token first = tokens.getFirst();
    return first.matches("create")
        || first.matches("alter")
        || first.matches("drop")
        || first.matches("truncate")
        || first.matches("comment")
        || first.matches("grant")
        || first.matches("revoke")
        || first.matches("reassign");
  }

  /** Parses one statement, whose {@code tokens} come from {@link Lexer#tokenize}. */
  public static Result parseStatement(String text, List<Token> tokens) {
    var stream = new TokenStream(text, tokens);
    var queries = new QueryParser(stream);
    stream.refuse(
        "",
        "call",
        "checkpoint",
        "cluster",
        "do",
        "import",
        "listen",
        "load",
        "notify",
        "refresh",
        "reindex",
        "security");
    Statement statement;
    if (stream.accept("explain")) {
      ExplainOptions options = ExplainOptions.parse(stream);
      statement = new Statement.Explain(queries.parseDataStatement(), options);
    } else if (isSchemaChange(tokens)) {
      statement = new SchemaParser(stream, queries).parseSchemaStatement();
    } else {
      statement = queries.parseDataStatement();
    }
    stream.accept(";");
    expectEnd(stream);
    int parameterCount =
        statement instanceof SchemaStatement
            ? 0
            : tokens.stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .mapToInt(token -> Integer.parseInt(token.text()))
                .max()
                .orElse(0);
    Set<Effect> effects = stream.getEffects();
    return new Result(
        statement,
        switch (statement) {
          case Statement.Query _ -> new Properties("SELECT", true, effects, parameterCount);
          case Statement.Insert insert ->
              new Properties("INSERT 0", !insert.returning().isEmpty(), effects, parameterCount);
          case Statement.Update update ->
              new Properties("UPDATE", !update.returning().isEmpty(), effects, parameterCount);
          case Statement.Delete delete ->
              new Properties("DELETE", !delete.returning().isEmpty(), effects, parameterCount);
          case Statement.Explain explain ->
              new Properties(
                  "EXPLAIN",
                  true,
                  explain.options().shouldExecute() ? effects : Set.of(),
                  parameterCount);
          case SchemaStatement _ -> new Properties("", false, Set.of(Effect.WRITE), 0);
        });
  }

  /** Parses an expression that the catalog stores. */
  public static ExpressionSyntax parseExpression(String text) {
    return parseExpression(new TextRewriter(text));
  }

  public static ExpressionSyntax parseExpression(TextRewriter source) {
    TokenStream stream = openStoredText(source);
    ExpressionSyntax expression = new QueryParser(stream).getExpressionParser().parseExpression();
    expectEnd(stream);
    return expression;
  }

  /** Parses an expression from {@code stream}, and returns its text. */
  public static String captureExpression(TokenStream stream) {
    return stream.captureText(new QueryParser(stream).getExpressionParser()::parseExpression);
  }

  /** The literals of stored text are constants, not parameters of a cached plan. */
  private static TokenStream openStoredText(TextRewriter source) {
    List<Token> tokens =
        Lexer.tokenize(source.getText()).stream()
            .map(token -> new Token(token.kind(), token.text(), token.start(), token.end(), -1))
            .toList();
    var stream = new TokenStream(source.getText(), tokens);
    stream.recordSpans(source);
    return stream;
  }

  /** Parses the query of a view. */
  public static Statement.Query parseStoredQuery(TextRewriter source) {
    TokenStream stream = openStoredText(source);
    Statement.Query query = new QueryParser(stream).parseQuery();
    expectEnd(stream);
    if (!stream.getEffects().isEmpty()) {
      throw SqlException.createUnsupported(
          "a view that writes, locks, advances a sequence or changes the session");
    }
    return query;
  }

  /** Parses the input of {@code regclass}, in which any word can be a name. */
  public static QualifiedName parseQualifiedName(String text) {
    Matcher match = QUALIFIED_NAME.matcher(text);
    if (!match.matches()) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax: \"" + text + "\"");
    }
    return match.group(2) == null
        ? new QualifiedName(null, Identifiers.unquoteName(match.group(1)))
        : new QualifiedName(
            Identifiers.unquoteName(match.group(1)), Identifiers.unquoteName(match.group(2)));
  }

  /** Parses the input of {@code regtype}. */
  public static ExpressionSyntax.TypeName parseTypeName(String text) {
    var stream = new TokenStream(text, Lexer.tokenize(text));
    ExpressionSyntax.TypeName name = TypeNameParser.parseTypeName(stream);
    expectEnd(stream);
    return name;
  }

  private static void expectEnd(TokenStream stream) {
    if (stream.peek().kind() != Token.Kind.END) {
      throw stream.createSyntaxError();
    }
  }
}
