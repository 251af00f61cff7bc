package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.ExpressionSyntax.Literal;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Parses function calls, and reduces those with keyword syntax to ordinary calls. */
final class FunctionCallParser {
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          "current_date",
          "current_time",
          "current_timestamp",
          "localtime",
          "localtimestamp",
          "current_user",
          "current_role",
          "session_user",
          "user",
          "current_catalog",
          "current_schema");

  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private final TokenStream tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  FunctionCallParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  boolean isAtCall() {
    return isAtKeywordFunction()
        || (tokens.peek(1).matches(".") && tokens.peek(3).matches("("))
        || (tokens.peek(1).matches("(")
            && (tokens.isAtIdentifier() || tokens.isAtAny("left", "right")));
  }

  private boolean isAtKeywordFunction() {
    return tokens.peek().kind() == Token.Kind.WORD
        && KEYWORD_FUNCTIONS.contains(tokens.peek().text());
  }

  FunctionCall parseCall() {
    // An extension can be in any schema.
    if (tokens.peek(1).matches(".")
        && (tokens.peek(2).matches("uuid_generate_v4")
            || tokens.peek(2).matches("gen_random_uuid"))) {
      var _ = tokens.parseQualifier();
    }
    if (tokens.peek(1).matches(".")
        && !tokens.acceptQualifier(QualifiedName.CATALOG_SCHEMA)
        && !tokens.acceptQualifier(QualifiedName.INFORMATION_SCHEMA)) {
      throw SqlException.createUnsupported("a function in schema \"" + tokens.peek().text() + "\"");
    }
    tokens.refuse("", "current_time", "grouping (", "rollup (", "cube (", "overlay (");
    if (isAtKeywordFunction() && !tokens.isAt("current_schema", "(")) {
      String name = tokens.next().text();
      boolean hasPrecision =
          (name.endsWith("timestamp") || name.equals("localtime")) && tokens.accept("(");
      if (!hasPrecision) {
        return FunctionCall.of(name, List.of());
      }
      return finishCall(
          name,
          List.of(new Literal(Token.Kind.INT4, Long.toString(tokens.parseSignedInteger()), -1)));
    }
    String name = tokens.parseLabel();
    if (name.equals("nextval") || name.equals("setval")) {
      tokens.getEffects().add(Parser.Effect.SEQUENCE);
    }
    if (name.equals("setval")) {
      tokens.getEffects().add(Parser.Effect.SET_SEQUENCE_VALUE);
    }
    if (name.equals("set_config")
        || name.equals("pg_cancel_backend")
        || name.equals("pg_terminate_backend")
        || (name.startsWith("pg_") && name.contains("_advisory_"))) {
      tokens.getEffects().add(Parser.Effect.SESSION);
    }
    tokens.expect("(");
    return switch (name) {
      case "extract" -> parseExtract();
      case "position" -> parsePosition();
      case "substring" -> parseSubstring();
      case "trim" -> parseTrim();
      case "make_interval" -> parseMakeInterval();
      case "json_extract_path",
          "json_extract_path_text",
          "jsonb_extract_path",
          "jsonb_extract_path_text" ->
          parsePathExtraction(name);
      default -> parseOrdinaryCall(name);
    };
  }

  private ExpressionSyntax parseArgument(String functionName) {
    tokens.refuse("", "variadic");
    if (isAtNamedArgument()) {
      throw SqlException.createUnsupported("a named argument");
    }
    int start = tokens.peek().start();
    boolean isFirst = tokens.peek(-1).matches("(");
    ExpressionSyntax argument = expressions.parseExpression();
    if (!isFirst || !Set.of("nextval", "currval", "setval").contains(functionName)) {
      return argument;
    }
    // The cast has left a name alone that begins like those of the system relations.
    boolean hasSystemPrefix =
        argument
                instanceof
                ExpressionSyntax.TypeCast(Literal literal, ExpressionSyntax.TypeName type)
            && type.builtInType() == SqlType.REGCLASS
            && literal.text().startsWith("pg_")
            && !literal.text().contains(".");
    return expressions.resolveRelationLiteral(
        hasSystemPrefix ? ((ExpressionSyntax.TypeCast) argument).operand() : argument, start, true);
  }

  private FunctionCall parseOrdinaryCall(String name) {
    boolean isStar = tokens.accept("*");
    boolean isDistinct = !isStar && !tokens.accept("all") && tokens.accept("distinct");
    List<ExpressionSyntax> arguments =
        isStar || (!isDistinct && tokens.isAt(")"))
            ? List.of()
            : tokens.parseList(() -> parseArgument(name));
    List<Statement.SortItem> orderBy = arguments.isEmpty() ? List.of() : queries.parseOrderBy();
    tokens.expect(")");
    tokens.refuse("", "within group");
    ExpressionSyntax filter = null;
    if (tokens.accept("filter", "(", "where")) {
      filter = expressions.parseExpression();
      tokens.expect(")");
    }
    Statement.Window window =
        tokens.accept("over") ? new WindowParser(tokens, queries).parseOver() : null;
    return new FunctionCall(name, arguments, isStar, isDistinct, orderBy, filter, window);
  }

  /** PostgreSQL prints the path as {@code VARIADIC ARRAY[...]}. */
  private FunctionCall parsePathExtraction(String name) {
    List<ExpressionSyntax> arguments = new ArrayList<>();
    while (arguments.isEmpty() ? !tokens.isAt(")") : tokens.accept(",")) {
      if (arguments.size() == 1 && tokens.accept("variadic", "array", "[")) {
        List<ExpressionSyntax> path =
            tokens.isAt("]") ? List.of() : tokens.parseList(expressions::parseExpression);
        tokens.expect("]");
        if (path.isEmpty() || tokens.isAtAny("::", "||")) {
          throw SqlException.createUnsupported("VARIADIC with other than a list of path elements");
        }
        arguments.addAll(path);
        break;
      }
      arguments.add(parseArgument(name));
    }
    return finishCall(name, arguments);
  }

  private boolean isAtNamedArgument() {
    return tokens.peek(1).matches(":=") || tokens.peek(1).matches("=>");
  }

  /** The one function that is usually called with named arguments. Each defaults to 0. */
  private FunctionCall parseMakeInterval() {
    Map<Integer, ExpressionSyntax> argumentsByIndex = new HashMap<>();
    boolean hasNamedArgument = false;
    while (argumentsByIndex.isEmpty() ? !tokens.isAt(")") : tokens.accept(",")) {
      int index = argumentsByIndex.size();
      if (isAtNamedArgument()) {
        index = INTERVAL_PARAMETERS.indexOf(tokens.parseLabel());
        tokens.next();
        hasNamedArgument = true;
      } else if (hasNamedArgument) {
        throw tokens.createSyntaxError("positional argument cannot follow named argument");
      }
      if (index < 0
          || index >= INTERVAL_PARAMETERS.size()
          || argumentsByIndex.put(index, expressions.parseExpression()) != null) {
        throw new SqlException(
            SqlState.UNDEFINED_FUNCTION,
            "make_interval takes each of these at most once: "
                + String.join(", ", INTERVAL_PARAMETERS));
      }
    }
    return finishCall(
        "make_interval",
        IntStream.range(0, INTERVAL_PARAMETERS.size())
            .mapToObj(
                index ->
                    argumentsByIndex.getOrDefault(index, new Literal(Token.Kind.INT4, "0", -1)))
            .toList());
  }

  private FunctionCall parseExtract() {
    String field =
        tokens.peek().kind() == Token.Kind.STRING ? tokens.next().text() : tokens.parseIdentifier();
    tokens.expect("from");
    return finishCall(
        "extract",
        List.of(new Literal(Token.Kind.STRING, field, -1), expressions.parseExpression()));
  }

  private FunctionCall parsePosition() {
    ExpressionSyntax substring = expressions.parseOperand();
    tokens.expect("in");
    return finishCall("position", List.of(expressions.parseOperand(), substring));
  }

  private FunctionCall parseSubstring() {
    List<ExpressionSyntax> arguments = tokens.parseList(expressions::parseExpression);
    if (arguments.size() == 1 && tokens.isAtAny("from", "for")) {
      arguments.add(
          tokens.accept("from")
              ? expressions.parseExpression()
              : new Literal(Token.Kind.INT4, "1", -1));
      if (tokens.accept("for")) {
        arguments.add(expressions.parseExpression());
      }
    }
    return finishCall("substring", arguments);
  }

  private FunctionCall parseTrim() {
    String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
    if (tokens.isAtAny("leading", "trailing", "both")) {
      tokens.next();
    }
    List<ExpressionSyntax> arguments =
        tokens.isAt("from") ? new ArrayList<>() : tokens.parseList(expressions::parseExpression);
    if (tokens.accept("from")) {
      arguments.addFirst(expressions.parseExpression());
    }
    return finishCall(name, arguments);
  }

  private FunctionCall finishCall(String name, List<ExpressionSyntax> arguments) {
    tokens.expect(")");
    return FunctionCall.of(name, arguments);
  }
}
