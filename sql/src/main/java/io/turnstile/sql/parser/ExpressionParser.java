package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.ExpressionSyntax.ArrayConstructor;
import io.turnstile.sql.parser.ExpressionSyntax.BooleanLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.BooleanTest;
import io.turnstile.sql.parser.ExpressionSyntax.Case;
import io.turnstile.sql.parser.ExpressionSyntax.ColumnReference;
import io.turnstile.sql.parser.ExpressionSyntax.DefaultValue;
import io.turnstile.sql.parser.ExpressionSyntax.DistinctTest;
import io.turnstile.sql.parser.ExpressionSyntax.Exists;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.ExpressionSyntax.InList;
import io.turnstile.sql.parser.ExpressionSyntax.Literal;
import io.turnstile.sql.parser.ExpressionSyntax.Logical;
import io.turnstile.sql.parser.ExpressionSyntax.Not;
import io.turnstile.sql.parser.ExpressionSyntax.NullLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.NullTest;
import io.turnstile.sql.parser.ExpressionSyntax.Operator;
import io.turnstile.sql.parser.ExpressionSyntax.Parameter;
import io.turnstile.sql.parser.ExpressionSyntax.Quantified;
import io.turnstile.sql.parser.ExpressionSyntax.Row;
import io.turnstile.sql.parser.ExpressionSyntax.Star;
import io.turnstile.sql.parser.ExpressionSyntax.Subquery;
import io.turnstile.sql.parser.ExpressionSyntax.TypeCast;
import io.turnstile.sql.parser.ExpressionSyntax.TypeName;
import io.turnstile.sql.parser.Token.Kind;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses expressions by precedence climbing, with PostgreSQL's precedence table. */
final class ExpressionParser {
  private static final int NONE = 0;
  private static final int OR = 1;
  private static final int AND = 2;
  private static final int NOT = 3;
  private static final int IS = 4;
  private static final int COMPARISON = 5;
  private static final int MEMBERSHIP = 6;
  private static final int OTHER_OPERATOR = 7;
  private static final int ADDITION = 8;
  private static final int MULTIPLICATION = 9;
  private static final int EXPONENTIATION = 10;
  private static final int TIME_ZONE = 11;
  private static final int COLLATION = 12;
  private static final int SIGN = 13;
  private static final int CAST = 14;

  private static final int MAX_PARAMETER_NUMBER = 65_535;

  private final TokenStream tokens;
  private final QueryParser queries;
  private final FunctionCallParser functions;

  /** Whether only operators, casts and {@code IS DISTINCT FROM} may occur outside parentheses. */
  private boolean isRestricted;

  ExpressionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.functions = new FunctionCallParser(tokens, this, queries);
  }

  ExpressionSyntax parseExpression() {
    return parseFullExpression(false);
  }

  /** Parses PostgreSQL's {@code b_expr}, for positions where a keyword such as NOT can follow. */
  ExpressionSyntax parseRestrictedExpression() {
    return parseFullExpression(true);
  }

  private ExpressionSyntax parseFullExpression(boolean shouldRestrict) {
    boolean wasRestricted = isRestricted;
    isRestricted = shouldRestrict;
    ExpressionSyntax expression = parseExpression(OR);
    isRestricted = wasRestricted;
    return expression;
  }

  private ExpressionSyntax parseExpression(int minPrecedence) {
    int previousDepth = tokens.getDepth();
    tokens.increaseDepth(3);
    int start = tokens.peek().start();
    ExpressionSyntax left = tokens.addSpan(start, parsePrefix());
    for (int precedence = peekPrecedence(); precedence >= minPrecedence; ) {
      tokens.increaseDepth(2);
      left = tokens.addSpan(start, parseSuffix(left, start, precedence));
      precedence = peekPrecedence();
    }
    tokens.restoreDepth(previousDepth);
    return left;
  }

  /** Parses an expression that ends before {@code IN}, {@code NOT} or a comparison. */
  ExpressionSyntax parseOperand() {
    return parseExpression(OTHER_OPERATOR);
  }

  private int peekPrecedence() {
    Token token = tokens.peek();
    if (token.kind() == Kind.OPERATOR) {
      return switch (token.text()) {
        case "=", "<>", "<", "<=", ">", ">=" -> COMPARISON;
        case "+", "-" -> ADDITION;
        case "*", "/", "%" -> MULTIPLICATION;
        case "^" -> EXPONENTIATION;
        default -> OTHER_OPERATOR;
      };
    }
    if (token.kind() != Kind.WORD && token.kind() != Kind.PUNCTUATION) {
      return NONE;
    }
    if (isRestricted && token.kind() == Kind.WORD) {
      return tokens.isAt("is", "distinct") || tokens.isAt("is", "not", "distinct") ? IS : NONE;
    }
    return switch (token.text()) {
      case "or" -> OR;
      case "and" -> AND;
      case "is", "isnull", "notnull" -> IS;
      case "between", "in", "like", "ilike", "similar", "overlaps" -> MEMBERSHIP;
      case "not" ->
          Stream.of("between", "in", "like", "ilike", "similar").anyMatch(tokens.peek(1)::matches)
              ? MEMBERSHIP
              : NONE;
      case "at" -> tokens.isAt("at", "time", "zone") ? TIME_ZONE : NONE;
      case "operator" -> tokens.peek(1).matches("(") ? OTHER_OPERATOR : NONE;
      case "collate" -> COLLATION;
      case "::" -> CAST;
      default -> NONE;
    };
  }

  private ExpressionSyntax parseSuffix(ExpressionSyntax left, int start, int precedence) {
    return switch (precedence) {
      case OR, AND -> {
        List<ExpressionSyntax> operands = new ArrayList<>(List.of(left));
        while (tokens.accept(precedence == AND ? "and" : "or")) {
          operands.add(parseExpression(precedence + 1));
        }
        yield new Logical(precedence == AND, operands);
      }
      case IS -> parseTest(left);
      case MEMBERSHIP -> parseMembership(left);
      case TIME_ZONE -> {
        tokens.expect("at", "time", "zone");
        yield FunctionCall.of("timezone", List.of(parseExpression(COLLATION), left));
      }
      case COLLATION -> new ExpressionSyntax.Collate(left, parseCollation(tokens));
      case CAST -> {
        tokens.expect("::");
        // PostgreSQL prints this for a null whose type it did not need to resolve.
        if (left instanceof ExpressionSyntax.NullLiteral && tokens.accept("unknown")) {
          // The span of a new node includes the cast, so that a rewrite replaces both.
          yield new NullLiteral();
        }
        yield finishCast(left, TypeNameParser.parseTypeName(tokens), start);
      }
      default -> parseInfix(parseOperatorName(), left, precedence);
    };
  }

  static Collation parseCollation(TokenStream tokens) {
    tokens.expect("collate");
    tokens.acceptQualifier(QualifiedName.CATALOG_SCHEMA);
    String name = tokens.parseLabel();
    return switch (name) {
      case "C", "POSIX", "ucs_basic" -> Collation.C;
      case "default", "C.utf8", "C.UTF-8" -> Collation.DEFAULT;
      default -> throw SqlException.createUnsupported("collation \"" + name + "\"");
    };
  }

  private TypeCast finishCast(ExpressionSyntax operand, TypeName type, int start) {
    boolean isRelation = type.builtInType() == SqlType.REGCLASS && !type.isArray();
    return new TypeCast(isRelation ? resolveRelationLiteral(operand, start, false) : operand, type);
  }

  /**
   * Records the text since {@code start} as a relation's name, if {@code operand} is a string
   * constant. Returns {@code operand}, with the schema that stored text implies.
   */
  ExpressionSyntax resolveRelationLiteral(ExpressionSyntax operand, int start, boolean isSequence) {
    if (!(operand instanceof Literal literal) || literal.kind() != Kind.STRING) {
      return operand;
    }
    tokens.addNameUse(
        NameUse.Kind.RELATION_LITERAL,
        () -> findUserRelationName(literal.text(), isSequence),
        start);
    QualifiedName name =
        tokens.hasStoredText() ? findUserRelationName(literal.text(), isSequence) : null;
    return name == null || name.schemaName() != null
        ? operand
        : new Literal(Kind.STRING, name.toStoredName().formatQualified(), -1);
  }

  /**
   * Returns null for an OID, and for what may be a system relation. None of those is a sequence.
   */
  private static @Nullable QualifiedName findUserRelationName(String text, boolean isSequence) {
    if (text.matches("[0-9]+|-")) {
      return null;
    }
    QualifiedName name = Parser.parseQualifiedName(text);
    boolean isSystemName =
        name.schemaName() == null
            ? !isSequence && name.name().startsWith("pg_")
            : QualifiedName.isSystemSchema(name.schemaName());
    return isSystemName ? null : name;
  }

  private String parseOperatorName() {
    if (!tokens.accept("operator", "(")) {
      return tokens.next().text();
    }
    tokens.acceptQualifier(QualifiedName.CATALOG_SCHEMA);
    if (tokens.peek().kind() != Kind.OPERATOR) {
      throw tokens.createSyntaxError();
    }
    String name = tokens.next().text();
    tokens.expect(")");
    return name;
  }

  /** Parses the subscripts and field selections that follow {@code operand}. */
  private ExpressionSyntax parseIndirection(ExpressionSyntax operand) {
    ExpressionSyntax result = operand;
    while (tokens.isAtAny("[", ".")) {
      tokens.increaseDepth(2);
      if (tokens.accept(".")) {
        if (tokens.isAt("*")) {
          throw SqlException.createUnsupported("the expansion of a row value");
        }
        result = new ExpressionSyntax.FieldSelection(result, tokens.parseLabel());
        continue;
      }
      tokens.expect("[");
      ExpressionSyntax index = tokens.isAt(":") ? null : parseExpression();
      if (index == null || tokens.isAt(":")) {
        throw SqlException.createUnsupported("an array slice");
      }
      tokens.expect("]");
      result = new ExpressionSyntax.Subscript(result, index);
    }
    return result;
  }

  private ExpressionSyntax parseInfix(String operator, ExpressionSyntax left, int precedence) {

    if (!isRestricted && tokens.isAtAny("any", "some", "all")) {
      boolean isAll = tokens.next().matches("all");
      if (!tokens.isAt("(")) {
        throw tokens.createSyntaxError();
      }
      ExpressionSyntax operand = parseParenthesized();
      if (operand instanceof ExpressionSyntax.ArrayQuery array) {
        // The array of a subquery's rows compares as the rows do.
        operand = new Subquery(array.query());
      }
      return new Quantified(operator, isAll, left, operand);
    }
    ExpressionSyntax right = parseExpression(precedence + 1);
    if (precedence == MEMBERSHIP && tokens.accept("escape")) {
      right = FunctionCall.of("like_escape", List.of(right, parseOperand()));
    }
    if ((precedence == COMPARISON || precedence == MEMBERSHIP) && peekPrecedence() == precedence) {
      throw tokens.createSyntaxError();
    }
    return new Operator(operator, List.of(left, right));
  }

  private ExpressionSyntax parseTest(ExpressionSyntax left) {
    if (!tokens.accept("is")) {
      return new NullTest(left, tokens.next().matches("notnull"));
    }
    boolean isNegated = tokens.accept("not");
    if (tokens.accept("null")) {
      return new NullTest(left, isNegated);
    }
    tokens.refuse("IS", "json", "document", "normalized");
    ExpressionSyntax test;
    if (tokens.isAtAny("true", "false")) {
      test = new BooleanTest(left, tokens.next().matches("true"));
    } else if (tokens.accept("unknown")) {
      test = new BooleanTest(left, null);
    } else {
      tokens.expect("distinct", "from");
      test = new DistinctTest(left, parseExpression(COMPARISON));
    }
    return isNegated ? new Not(test) : test;
  }

  private ExpressionSyntax parseMembership(ExpressionSyntax left) {
    boolean isNegated = tokens.accept("not");
    tokens.refuse("", "similar", "overlaps", "between symmetric");
    if (tokens.isAtAny("like", "ilike")) {
      String operator = tokens.next().matches("like") ? "~~" : "~~*";
      return parseInfix(isNegated ? "!" + operator : operator, left, MEMBERSHIP);
    }
    ExpressionSyntax test;
    if (tokens.accept("between")) {
      tokens.accept("asymmetric");
      var lowerTest = new Operator(">=", List.of(left, parseRestrictedExpression()));
      tokens.expect("and");
      test =
          new Logical(true, List.of(lowerTest, new Operator("<=", List.of(left, parseOperand()))));
    } else {
      tokens.expect("in");
      test =
          queries.isAtParenthesizedQuery()
              ? new Quantified("=", false, left, new Subquery(queries.parseParenthesizedQuery()))
              : new InList(left, tokens.parseParenthesizedList(this::parseExpression));
    }
    return isNegated ? new Not(test) : test;
  }

  private ExpressionSyntax parsePrefix() {
    Token token = tokens.peek();
    return switch (token.kind()) {
      case INT4, INT8, NUMERIC, STRING -> parseLiteral();
      case PARAMETER -> {
        String number = tokens.next().text();
        if (number.length() > 9
            || Integer.parseInt(number) < 1
            || Integer.parseInt(number) > MAX_PARAMETER_NUMBER) {
          throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
        }
        yield parseIndirection(new Parameter(Integer.parseInt(number)));
      }
      case OPERATOR -> parsePrefixOperator();
      case PUNCTUATION -> parseIndirection(parseParenthesized());
      case WORD -> parseWord();
      case QUOTED_IDENTIFIER -> parseNameOrCall();
      case END -> throw tokens.createSyntaxError();
    };
  }

  private Literal parseLiteral() {
    Token token = tokens.next();
    return tokens.addSpan(
        token.start(), new Literal(token.kind(), token.text(), token.literalIndex()));
  }

  private ExpressionSyntax parsePrefixOperator() {
    int precedence = peekPrecedence();
    if (precedence != ADDITION && precedence != OTHER_OPERATOR) {
      throw tokens.createSyntaxError();
    }
    String operator = tokens.next().text();
    ExpressionSyntax operand = parseExpression(precedence == ADDITION ? SIGN : ADDITION);
    if (operator.equals("-")
        && operand instanceof Literal(Kind kind, String text, int _)
        && kind != Kind.STRING
        && (text.equals("2147483648") || text.equals("9223372036854775808"))) {
      return new Literal(kind == Kind.INT8 ? Kind.INT4 : Kind.INT8, "-" + text, -1);
    }
    return new Operator(operator, List.of(operand));
  }

  private ExpressionSyntax parseParenthesized() {
    if (queries.isAtParenthesizedQuery()) {
      return new Subquery(queries.parseParenthesizedQuery());
    }
    List<ExpressionSyntax> fields = tokens.parseParenthesizedList(this::parseExpression);

    return fields.size() == 1 ? fields.getFirst() : new Row(fields);
  }

  private ExpressionSyntax parseWord() {
    int start = tokens.peek().start();
    if (!isRestricted && tokens.accept("not")) {
      return new Not(parseExpression(NOT));
    } else if (tokens.accept("null")) {
      return new NullLiteral();
    } else if (tokens.isAtAny("true", "false")) {
      return new BooleanLiteral(tokens.next().matches("true"));
    } else if (tokens.accept("default")) {
      return new DefaultValue();
    } else if (tokens.accept("case")) {
      return parseCase();
    } else if (tokens.accept("array")) {
      return parseArray();
    } else if (tokens.accept("cast", "(")) {
      ExpressionSyntax operand = parseExpression();
      tokens.expect("as");
      TypeName type = TypeNameParser.parseTypeName(tokens);
      tokens.expect(")");
      return finishCast(operand, type, start);
    } else if (tokens.peek(1).matches("(") && tokens.accept("exists")) {
      return new Exists(queries.parseParenthesizedQuery());
    } else if (tokens.peek(1).matches("(") && tokens.accept("row")) {
      return new Row(tokens.parseParenthesizedList(this::parseExpression));
    } else if (TypeNameParser.isAtTypedLiteral(tokens)) {
      TypeName type = TypeNameParser.parseTypeName(tokens, true);
      if (tokens.peek().kind() != Kind.STRING) {
        throw tokens.createSyntaxError();
      }
      Literal literal = parseLiteral();
      TypeNameParser.refuseIntervalFields(tokens, type.builtInType());
      return finishCast(literal, type, start);
    }
    return parseNameOrCall();
  }

  /** Parses what an index key can be without parentheses: a column, a call or a {@code CAST}. */
  ExpressionSyntax parseIndexElement() {
    return tokens.isAt("cast", "(") ? parseWord() : parseNameOrCall();
  }

  private ExpressionSyntax parseNameOrCall() {
    if (functions.isAtCall()) {
      return functions.parseCall();
    }
    int start = tokens.peek().start();
    String schemaName =
        tokens.peek(1).matches(".") && tokens.peek(3).matches(".") ? tokens.parseQualifier() : null;
    String first = schemaName == null ? tokens.parseIdentifier() : tokens.parseLabel();
    if (tokens.accept(".", "*")) {
      return new Star(new QualifiedName(schemaName, first));
    }
    var column =
        tokens.accept(".")
            ? new ColumnReference(new QualifiedName(schemaName, first), tokens.parseLabel())
            : new ColumnReference(null, first);
    tokens.addNameUse(
        NameUse.Kind.COLUMN, () -> new QualifiedName(null, column.columnName()), start);
    return parseIndirection(tokens.addSpan(start, column));
  }

  private ExpressionSyntax parseCase() {
    ExpressionSyntax operand = tokens.isAt("when") ? null : parseExpression();
    List<ExpressionSyntax> conditions = new ArrayList<>();
    List<ExpressionSyntax> results = new ArrayList<>();
    do {
      tokens.expect("when");
      conditions.add(parseExpression());
      tokens.expect("then");
      results.add(parseExpression());
    } while (tokens.isAt("when"));
    ExpressionSyntax defaultResult = tokens.accept("else") ? parseExpression() : new NullLiteral();
    tokens.expect("end");
    return new Case(operand, conditions, results, defaultResult);
  }

  private ExpressionSyntax parseArray() {
    if (tokens.isAt("(")) {
      return new ExpressionSyntax.ArrayQuery(queries.parseParenthesizedQuery());
    }
    if (tokens.isAt("[", "[")) {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    tokens.expect("[");
    List<ExpressionSyntax> elements =
        tokens.isAt("]") ? List.of() : tokens.parseList(this::parseExpression);
    tokens.expect("]");
    return new ArrayConstructor(elements);
  }
}
