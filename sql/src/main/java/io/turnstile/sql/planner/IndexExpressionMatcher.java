package io.turnstile.sql.planner;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.executor.RowSource;
import io.turnstile.sql.executor.SubqueryExpressions.Membership;
import io.turnstile.sql.expression.Containers;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Leaves.Constant;
import io.turnstile.sql.expression.Operations;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.expression.Predicates.ComparisonOperator;
import io.turnstile.sql.expression.Predicates.Distinctness;
import io.turnstile.sql.expression.Predicates.Junction;
import io.turnstile.sql.expression.Predicates.Negation;
import io.turnstile.sql.expression.Predicates.ValueTest;
import io.turnstile.sql.type.CastContext;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares an index's expression with a statement's, which can spell it differently: PostgreSQL
 * dumps {@code IN} as {@code = ANY} and {@code -1} as {@code '-1'::integer}. Every rewrite keeps
 * the value, also a null. The rewritten expressions are never executed.
 */
final class IndexExpressionMatcher {
  private final PlanningState state;
  private final boolean shouldExpandArrayLiterals;
  private final Map<Integer, Expression> sharedValuesBySlot = new HashMap<>();

  /** {@code shouldExpandArrayLiterals} pins the array of each {@code = ANY}, on any column. */
  IndexExpressionMatcher(PlanningState state, boolean shouldExpandArrayLiterals) {
    this.state = state;
    this.shouldExpandArrayLiterals = shouldExpandArrayLiterals;
  }

  /** Returns true only if both have the same value for every row. Pins the literals compared. */
  boolean isEquivalent(Expression left, Expression right) {
    return left.type() == right.type() && hasSameValue(left, right);
  }

  /** Like {@link #isEquivalent}, but the types need only have the same representation and order. */
  boolean hasSameValue(Expression left, Expression right) {
    if (!KeyCodec.isCompatible(left.type(), right.type())) {
      return false;
    } else if (!readsSharedValue(left)
        && !readsSharedValue(right)
        && state.getEquivalence().isEquivalent(left, right)) {
      return true;
    }
    Expression first = normalizeRoot(left);
    Expression second = normalizeRoot(right);
    if (isConstant(first) && isConstant(second)) {
      Object firstValue = findConstantValue(first);
      return (firstValue != null && Objects.deepEquals(firstValue, findConstantValue(second)))
          || (isNullConstant(first) && isNullConstant(second));
    }
    List<Expression> firstOperands = first.operands();
    List<Expression> secondOperands = second.operands();
    if (firstOperands.isEmpty()) {
      return state.getEquivalence().isEquivalent(first, second);
    }
    // The operand types of a call select its overload.
    return first.getClass() == second.getClass()
        && first.type() == second.type()
        && first.getLabel().equals(second.getLabel())
        && firstOperands.size() == secondOperands.size()
        && IntStream.range(0, firstOperands.size())
            .allMatch(
                i ->
                    (first instanceof Comparison || first instanceof ValueTest)
                        ? hasSameValue(firstOperands.get(i), secondOperands.get(i))
                        : isEquivalent(firstOperands.get(i), secondOperands.get(i)));
  }

  /**
   * {@link ExpressionEquivalence#isEquivalent} compares a shared value only at the {@code Let}
   * above.
   */
  private boolean readsSharedValue(Expression expression) {
    return expression instanceof Leaves.Temporary temporary
        ? sharedValuesBySlot.containsKey(temporary.slot())
        : !sharedValuesBySlot.isEmpty()
            && expression.operands().stream().anyMatch(this::readsSharedValue);
  }

  /**
   * Rewrites a list test as a disjunction, moves {@code NOT} inwards, and removes relabelings and
   * comparisons with {@code true} or {@code false}.
   */
  Expression normalizeRoot(Expression expression) {
    return switch (expression) {
      case Operations.Relabeling relabeling -> normalizeRoot(relabeling.operand());
      case Operations.Let let -> {
        sharedValuesBySlot.put(let.slot(), let.value());
        yield normalizeRoot(let.body());
      }
      case Leaves.Temporary temporary -> {
        Expression value = sharedValuesBySlot.get(temporary.slot());
        yield value == null ? temporary : normalizeRoot(value);
      }
      case Negation negation -> negateCondition(normalizeRoot(negation.operand()));
      case Junction junction -> createJunction(junction.isAnd(), junction.operands().stream());
      case Membership membership -> expandMembership(membership);
      case Distinctness test when isNullConstant(test.right()) ->
          new Negation(new ValueTest(test.left(), null));
      case Comparison comparison when comparison.left().size() == 1 ->
          removeBooleanConstant(comparison);
      default -> expression;
    };
  }

  private Expression createJunction(boolean isAnd, Stream<? extends Expression> operands) {
    List<Expression> flattened = new ArrayList<>();
    for (Expression operand : operands.map(this::normalizeRoot).toList()) {
      if (operand instanceof Junction nested && nested.isAnd() == isAnd) {
        flattened.addAll(nested.operands());
      } else {
        flattened.add(operand);
      }
    }
    return Junction.of(isAnd, flattened);
  }

  private Expression removeBooleanConstant(Comparison comparison) {
    boolean isEquality = comparison.operator() == ComparisonOperator.EQUAL;
    if (isEquality || comparison.operator() == ComparisonOperator.NOT_EQUAL) {
      for (Comparison oriented : List.of(comparison, comparison.commute())) {
        Expression right = oriented.right().getFirst();
        if (right.type() == SqlType.BOOL && findConstantValue(right) instanceof Boolean value) {
          Expression operand = normalizeRoot(oriented.left().getFirst());
          return value == isEquality ? operand : negateCondition(operand);
        }
      }
    }
    return comparison;
  }

  /** Negates {@code condition}, which is a result of {@link #normalizeRoot}. */
  private static Expression negateCondition(Expression condition) {
    return switch (condition) {
      case Negation negation -> negation.operand();
      case Junction junction ->
          new Junction(
              !junction.isAnd(),
              junction.operands().stream().map(IndexExpressionMatcher::negateCondition).toList());
      case Comparison comparison ->
          new Comparison(
              negateOperator(comparison.operator()), comparison.left(), comparison.right());
      default -> new Negation(condition);
    };
  }

  private static ComparisonOperator negateOperator(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL -> ComparisonOperator.NOT_EQUAL;
      case NOT_EQUAL -> ComparisonOperator.EQUAL;
      case LESS -> ComparisonOperator.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> ComparisonOperator.GREATER;
      case GREATER -> ComparisonOperator.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> ComparisonOperator.LESS;
    };
  }

  private Expression expandMembership(Membership membership) {
    List<List<Expression>> rows =
        switch (membership.right().source()) {
          case RowSource.OfList list -> list.rows();
          case RowSource.OfArray(Expression array) ->
              listElements(array).stream().map(List::of).toList();
          case RowSource.OfQuery _ -> List.of();
        };
    return rows.isEmpty()
        ? membership
        : createJunction(false, rows.stream().map(row -> compareRows(membership.left(), row)));
  }

  private static Expression compareRows(List<Expression> left, List<Expression> right) {
    return Junction.of(
        true,
        IntStream.range(0, left.size())
            .<Expression>mapToObj(
                i ->
                    new Comparison(
                        ComparisonOperator.EQUAL, List.of(left.get(i)), List.of(right.get(i))))
            .toList());
  }

  /** Returns an empty list if the elements of {@code array} are not known. */
  private List<Expression> listElements(Expression array) {
    SqlType type = array.type().getElementType();
    if (array instanceof Containers.ListValue list) {
      return list.operands();
    } else if (array instanceof Operations.Conversion conversion
        && conversion.operand().type().isArray()
        && conversion.typeModifier() == TypeModifiers.NONE) {
      return listElements(conversion.operand()).stream()
          .map(element -> new Coercions(state).coerce(element, type, CastContext.EXPLICIT))
          .toList();
    }
    return shouldExpandArrayLiterals && findConstantValue(array) instanceof List<?> values
        ? values.stream().<Expression>map(value -> new Constant(value, type)).toList()
        : List.of();
  }

  private static boolean isNullConstant(Expression expression) {
    return switch (expression.stripRelabeling()) {
      case Constant constant -> constant.value() == null;
      case Operations.Conversion conversion -> isNullConstant(conversion.operand());
      default -> false;
    };
  }

  /** Returns whether {@code expression} is a literal under signs and immutable casts. */
  private static boolean isConstant(Expression expression) {
    return switch (expression.stripRelabeling()) {
      case Constant _, Leaves.BoundLiteral _ -> true;
      case Operations.Conversion conversion ->
          isConstant(conversion.operand()) && Immutability.isImmutable(conversion);
      case Operations.Call call ->
          call.getLabel().equals("-")
              && call.operands().size() == 1
              && call.type().getCategory() == SqlType.Category.NUMERIC
              && isConstant(call.operands().getFirst());
      default -> false;
    };
  }

  /** Returns the value of a valid constant, whose literal it pins; otherwise null. */
  @Nullable Object findConstantValue(Expression expression) {
    try {
      return isConstant(expression) ? evaluateConstant(expression) : null;
    } catch (SqlException e) {
      if (!Leaves.DeferredError.isDeferrable(e)) {
        throw e;
      }
      return null;
    }
  }

  private @Nullable Object evaluateConstant(Expression expression) {
    if (expression instanceof Constant constant) {
      return constant.value();
    } else if (expression instanceof Leaves.BoundLiteral literal) {
      return state.getLiterals().pinLiteralValue(literal);
    }
    Object value = evaluateConstant(expression.operands().getFirst());
    if (value == null || expression instanceof Operations.Relabeling) {
      return value;
    } else if (expression instanceof Operations.Conversion conversion) {
      Object converted = conversion.cast().apply(value, OutputStyle.CANONICAL);
      return conversion.typeModifier() == TypeModifiers.NONE
          ? converted
          : TypeModifiers.apply(
              conversion.type(), conversion.typeModifier(), converted, conversion.isExplicit());
    }
    return switch (value) {
      case Long integer when integer != Long.MIN_VALUE -> Long.valueOf(-integer);
      case Double number -> Double.valueOf(-number);
      case BigDecimal number -> number.negate();
      default -> null;
    };
  }
}
