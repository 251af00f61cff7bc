package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.ExpressionSyntax.ArrayConstructor;
import io.turnstile.sql.parser.ExpressionSyntax.Collate;
import io.turnstile.sql.parser.ExpressionSyntax.ColumnReference;
import io.turnstile.sql.parser.ExpressionSyntax.FunctionCall;
import io.turnstile.sql.parser.ExpressionSyntax.InList;
import io.turnstile.sql.parser.ExpressionSyntax.Literal;
import io.turnstile.sql.parser.ExpressionSyntax.NullLiteral;
import io.turnstile.sql.parser.ExpressionSyntax.Operator;
import io.turnstile.sql.parser.ExpressionSyntax.Quantified;
import io.turnstile.sql.parser.ExpressionSyntax.Row;
import io.turnstile.sql.parser.ExpressionSyntax.TypeCast;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TimeZones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the expressions of one table that can have had other values in an earlier catalog
 * version. It reads only the syntax and the column types, and reports a change if those leave it
 * open.
 */
public final class ChangedExpressions {
  /** Avoids parsing most expressions each time that their table is decoded. */
  private static final Pattern CANDIDATE = Pattern.compile("(?i)~|regexp_replace|nullif|in\\b");

  private static final Pattern JDK_CANDIDATE =
      Pattern.compile("(?i)zone|date_trunc|exp|ln|log|pow|\\^");
  private static final Set<String> APPROXIMATIONS =
      Set.of("exp", "ln", "log", "log10", "pow", "power", "^");

  private static final Pattern ARRAY_KEYWORD = Pattern.compile("(?i)array\\b");
  private static final Pattern ARRAY_FUNCTION =
      Pattern.compile("array|current_schemas|pg_blocking_pids|acldefault");
  private static final Pattern REGEX_OPERATOR = Pattern.compile("!?~\\*?");
  private static final Pattern COUNT_WITH_LEADING_ZERO = Pattern.compile("\\{(?:[0-9]+,)?0[0-9]");
  private static final Set<String> EXACT_OPERATORS = Set.of("+", "-", "*", "/", "%", "||");

  /** The implicit casts among these types do not change the result of a comparison. */
  private static final Set<SqlType> EXACT_TYPES =
      Set.of(
          SqlType.BOOL,
          SqlType.INT2,
          SqlType.INT4,
          SqlType.INT8,
          SqlType.NUMERIC,
          SqlType.TEXT,
          SqlType.VARCHAR,
          SqlType.UUID);

  private final Map<String, SqlType> typesByColumnName;

  public ChangedExpressions(Map<String, SqlType> typesByColumnName) {
    this.typesByColumnName = typesByColumnName;
  }

  /** Returns whether {@code expression} can have had another value before catalog version 4. */
  public boolean canDiffer(String expression) {
    if (!CANDIDATE.matcher(expression).find()) {
      return false;
    }
    boolean hasAsciiClasses = UpgradeCollation.hasClauses(expression);
    return listNodes(parseIfValid(new TextRewriter(expression)))
        .anyMatch(
            node ->
                node instanceof InList list
                    ? canListDiffer(list)
                    : canNullIfDiffer(node)
                        || listNodes(findPattern(node))
                            .anyMatch(part -> canPatternDiffer(part, hasAsciiClasses)));
  }

  /** Returns whether the value of {@code expression} can depend on the rules of a region. */
  public static boolean usesZoneRules(String expression) {
    return listJdkCandidates(expression).anyMatch(ChangedExpressions::namesRegion);
  }

  /** Returns whether, before catalog version 5, the value could depend on the writer's JDK. */
  public static boolean dependedOnJdk(String expression) {
    return listJdkCandidates(expression)
        .anyMatch(node -> namesRegion(node) || approximatesColumn(node));
  }

  private static Stream<ExpressionSyntax> listJdkCandidates(String expression) {
    return listNodes(
        JDK_CANDIDATE.matcher(expression).find()
            ? parseIfValid(new TextRewriter(expression))
            : null);
  }

  private static boolean namesRegion(ExpressionSyntax node) {
    return node instanceof FunctionCall call
        && switch (call.name() + "/" + call.arguments().size()) {
          case "timezone/2" -> canBeRegion(call.arguments().getFirst());
          case "date_trunc/3" -> canBeRegion(call.arguments().getLast());
          default -> false;
        };
  }

  private static boolean canBeRegion(ExpressionSyntax zone) {
    return switch (zone) {
      case TypeCast cast when cast.type().builtInType() == SqlType.INTERVAL -> false;
      case TypeCast cast when cast.type().builtInType() == SqlType.TEXT ->
          canBeRegion(cast.operand());
      case Literal literal -> !TimeZones.isFixedOffset(literal.text());
      default -> true;
    };
  }

  private static boolean approximatesColumn(ExpressionSyntax node) {
    return ((node instanceof FunctionCall call && APPROXIMATIONS.contains(call.name()))
            || (node instanceof Operator operator && APPROXIMATIONS.contains(operator.name())))
        && listNodes(node).anyMatch(ColumnReference.class::isInstance);
  }

  /**
   * Writes the cast to text that earlier releases applied to an array within {@code
   * ARRAY[...]::text[]}, which is now refused without it.
   */
  public String castNestedArrays(String expression) {
    if (!ARRAY_KEYWORD.matcher(expression).find()) {
      return expression;
    }
    var rewriter = new TextRewriter(expression);
    listNodes(parseIfValid(rewriter)).forEach(node -> castElements(rewriter, node));
    return rewriter.applyEdits();
  }

  /** Like {@link #castNestedArrays}, for the {@code query} of a view. */
  public static String castNestedArraysInQuery(String query) {
    if (!ARRAY_KEYWORD.matcher(query).find()) {
      return query;
    }
    var rewriter = new TextRewriter(query);
    try {
      Parser.parseStoredQuery(rewriter);
    } catch (SqlException e) {
      // The statements that read the view report its error.
      e.rethrowIfTransient();
      return query;
    }
    var changes = new ChangedExpressions(Map.of());
    rewriter.getNodes().forEach(node -> changes.castElements(rewriter, node));
    return rewriter.applyEdits();
  }

  /** The constructor applies the same cast to each element, so a scalar keeps its value. */
  private void castElements(TextRewriter rewriter, Object node) {
    if (!(node instanceof TypeCast cast) || !cast.type().isArray()) {
      return;
    }
    SqlType type = cast.type().builtInType();
    if (type != null
        && type.getCategory() == SqlType.Category.STRING
        && cast.operand() instanceof ArrayConstructor array) {
      array.elements().stream()
          .filter(element -> canBeArray(element) && rewriter.containsNode(element))
          .forEach(element -> rewriter.encloseNode(element, "(", ")::" + type.getCatalogName()));
    }
  }

  private boolean canBeArray(ExpressionSyntax element) {
    return element instanceof TypeCast cast
        ? cast.type().isArray()
        : listNodes(element).anyMatch(this::canProduceArray);
  }

  /** Returns whether {@code node} can be an array although none of its children is one. */
  private boolean canProduceArray(ExpressionSyntax node) {
    return switch (node) {
      case ArrayConstructor _, ExpressionSyntax.ArrayQuery _, ExpressionSyntax.Subquery _ -> true;
      case TypeCast cast -> cast.type().isArray();
      case FunctionCall call -> ARRAY_FUNCTION.matcher(call.name()).find();
      case ColumnReference _ ->
          Stream.ofNullable(findDeclaredType(node)).allMatch(SqlType::isArray);
      default -> false;
    };
  }

  private static @Nullable ExpressionSyntax parseIfValid(TextRewriter rewriter) {
    try {
      return Parser.parseExpression(rewriter);
    } catch (SqlException e) {
      // The statements that evaluate the text report its error.
      e.rethrowIfTransient();
      return null;
    }
  }

  private static @Nullable ExpressionSyntax findPattern(ExpressionSyntax node) {
    return switch (node) {
      case Operator operator
          when operator.operands().size() == 2
              && REGEX_OPERATOR.matcher(operator.name()).matches() ->
          operator.operands().getLast();
      case Quantified quantified when REGEX_OPERATOR.matcher(quantified.operator()).matches() ->
          quantified.right();
      case FunctionCall call
          when call.name().equals("regexp_replace") && call.arguments().size() > 1 ->
          call.arguments().get(1);
      default -> null;
    };
  }

  /**
   * A count with a leading zero was literal text. Before version 3, {@code [:cntrl:]} ended at
   * U+007F. A computed pattern can contain either.
   */
  private static boolean canPatternDiffer(ExpressionSyntax part, boolean hasAsciiClasses) {
    return switch (part) {
      case Literal literal ->
          COUNT_WITH_LEADING_ZERO.matcher(literal.text()).find()
              || (hasAsciiClasses && literal.text().contains("cntrl:]"));
      case TypeCast _, Collate _, ArrayConstructor _, NullLiteral _ -> false;
      default -> true;
    };
  }

  /** {@code nullif} of a {@code time} and an {@code interval} was a {@code time}. */
  private boolean canNullIfDiffer(ExpressionSyntax node) {
    if (!(node instanceof FunctionCall call)
        || !call.name().equals("nullif")
        || call.arguments().size() != 2) {
      return false;
    }
    ExpressionSyntax second = call.arguments().getLast();
    return !isLiteral(second)
        && findDeclaredType(second) != SqlType.TIME
        && listNodes(call.arguments().getFirst()).anyMatch(this::canProduceTime);
  }

  private boolean canProduceTime(ExpressionSyntax node) {
    return node instanceof FunctionCall call
        ? call.name().endsWith("time")
        : Stream.ofNullable(findDeclaredType(node))
            .anyMatch(type -> type.getScalarType() == SqlType.TIME);
  }

  /**
   * Rows with a {@code real} were converted to a common type, and the constants beside a column
   * were not.
   */
  private boolean canListDiffer(InList list) {
    boolean hasReal =
        listNodes(list)
            .map(this::findDeclaredType)
            .anyMatch(type -> type != null && type.getScalarType() == SqlType.FLOAT4);
    if (list.left() instanceof Row row) {
      return hasReal
          || IntStream.range(0, row.fields().size())
              .anyMatch(index -> canFieldDiffer(row, list.elements(), index));
    }
    long constantCount =
        list.elements().stream()
            .filter(element -> listNodes(element).noneMatch(ColumnReference.class::isInstance))
            .count();
    if (constantCount == list.elements().size()) {
      return false;
    }
    return hasReal
        || (constantCount > 1
            && ((list.left() instanceof Literal literal && literal.kind() == Token.Kind.STRING)
                || !listNodes(list).skip(1).allMatch(this::isExact)));
  }

  /** One field of all rows was converted to a common type, such as {@code text} to {@code char}. */
  private boolean canFieldDiffer(Row left, List<ExpressionSyntax> elements, int fieldIndex) {
    List<ExpressionSyntax> nodes = new ArrayList<>();
    for (ExpressionSyntax element : elements) {
      if (element instanceof Row row && fieldIndex < row.fields().size()) {
        listNodes(row.fields().get(fieldIndex)).forEach(nodes::add);
      }
    }
    // A text operand was, and is, compared as text.
    boolean isCaseMapping =
        left.fields().get(fieldIndex) instanceof FunctionCall call
            && Set.of("lower", "upper").contains(call.name());
    if (isCaseMapping || nodes.stream().allMatch(ChangedExpressions::isLiteral)) {
      return false;
    }
    listNodes(left.fields().get(fieldIndex)).forEach(nodes::add);
    nodes.removeIf(ChangedExpressions::isLiteral);
    boolean hasSingleType =
        nodes.stream().allMatch(node -> node instanceof ColumnReference || node instanceof TypeCast)
            && nodes.stream()
                    .flatMap(node -> Stream.ofNullable(findDeclaredType(node)))
                    .distinct()
                    .count()
                <= 1;
    return !hasSingleType && !nodes.stream().allMatch(this::isExact);
  }

  private static boolean isLiteral(ExpressionSyntax node) {
    return node instanceof Literal
        || node instanceof NullLiteral
        || node instanceof ExpressionSyntax.BooleanLiteral;
  }

  private boolean isExact(ExpressionSyntax node) {
    return switch (node) {
      case Literal _, NullLiteral _, ExpressionSyntax.BooleanLiteral _ -> true;
      case Operator operator -> EXACT_OPERATORS.contains(operator.name());
      default -> Stream.ofNullable(findDeclaredType(node)).anyMatch(EXACT_TYPES::contains);
    };
  }

  private @Nullable SqlType findDeclaredType(ExpressionSyntax node) {
    return switch (node) {
      case ColumnReference column -> typesByColumnName.get(column.columnName());
      case TypeCast cast -> cast.type().builtInType();
      default -> null;
    };
  }

  /** Returns {@code root}, then its descendants. A stored expression has no subquery. */
  private static Stream<ExpressionSyntax> listNodes(@Nullable ExpressionSyntax root) {
    List<ExpressionSyntax> nodes = new ArrayList<>(Stream.ofNullable(root).toList());
    // BETWEEN has its operand twice, so nested ones would double the list at each level.
    Set<ExpressionSyntax> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int i = 0; i < nodes.size(); i++) {
      listChildren(nodes.get(i)).filter(visitedNodes::add).forEach(nodes::add);
    }
    return nodes.stream();
  }

  private static Stream<ExpressionSyntax> listChildren(ExpressionSyntax node) {
    return switch (node) {
      case Operator operator -> operator.operands().stream();
      case ExpressionSyntax.Logical logical -> logical.operands().stream();
      case ExpressionSyntax.Not not -> Stream.of(not.operand());
      case ExpressionSyntax.NullTest test -> Stream.of(test.operand());
      case ExpressionSyntax.BooleanTest test -> Stream.of(test.operand());
      case ExpressionSyntax.DistinctTest test -> Stream.of(test.left(), test.right());
      case InList list -> Stream.concat(Stream.of(list.left()), list.elements().stream());
      case Quantified quantified -> Stream.of(quantified.left(), quantified.right());
      case ExpressionSyntax.Case conditional ->
          Stream.of(
                  Stream.ofNullable(conditional.operand()),
                  conditional.conditions().stream(),
                  conditional.results().stream(),
                  Stream.of(conditional.defaultResult()))
              .flatMap(children -> children);
      case TypeCast cast -> Stream.of(cast.operand());
      case FunctionCall call -> call.arguments().stream();
      case Row row -> row.fields().stream();
      case ArrayConstructor array -> array.elements().stream();
      case ExpressionSyntax.Subscript subscript ->
          Stream.of(subscript.operand(), subscript.index());
      case ExpressionSyntax.FieldSelection selection -> Stream.of(selection.operand());
      case Collate collate -> Stream.of(collate.operand());
      default -> Stream.empty();
    };
  }
}
