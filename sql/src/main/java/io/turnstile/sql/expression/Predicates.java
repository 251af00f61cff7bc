package io.turnstile.sql.expression;

import io.turnstile.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The boolean expressions, in three-valued logic. */
public final class Predicates {
  private Predicates() {}

  /** An expression of type {@code bool}. */
  public interface BooleanExpression extends Expression {
    @Override
    default SqlType type() {
      return SqlType.BOOL;
    }
  }

  /** The operators that a type's order defines. */
  public enum ComparisonOperator {
    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">=");

    private final String symbol;

    ComparisonOperator(String symbol) {
      this.symbol = symbol;
    }

    public static @Nullable ComparisonOperator findBySymbol(String symbol) {
      return Arrays.stream(values())
          .filter(value -> value.symbol.equals(symbol))
          .findAny()
          .orElse(null);
    }

    /** Returns the result for operands that compare as {@code order}. */
    public boolean accepts(int order) {
      return switch (this) {
        case EQUAL -> order == 0;
        case NOT_EQUAL -> order != 0;
        case LESS -> order < 0;
        case LESS_OR_EQUAL -> order <= 0;
        case GREATER -> order > 0;
        case GREATER_OR_EQUAL -> order >= 0;
      };
    }

    /** Returns the operator that gives the same result for exchanged operands. */
    public ComparisonOperator commute() {
      return switch (this) {
        case EQUAL, NOT_EQUAL -> this;
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      };
    }
  }

  /** Compares two values, or two rows lexicographically. Paired operands have compatible types. */
  public record Comparison(
      ComparisonOperator operator, List<Expression> left, List<Expression> right)
      implements BooleanExpression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      int order = 0;
      for (int i = 0; order == 0 && i < left.size(); i++) {
        Expression leftOperand = left.get(i);
        Object leftValue = frame.evaluate(leftOperand);
        Object rightValue = frame.evaluate(right.get(i));
        if (leftValue == null || rightValue == null) {
          return null;
        }
        order =
            leftValue instanceof Long integer
                ? integer.compareTo((Long) rightValue)
                : leftOperand.type().compare(leftValue, rightValue);
      }
      return operator.accepts(order);
    }

    public Comparison commute() {
      return new Comparison(operator.commute(), /* left= */ right, /* right= */ left);
    }

    @Override
    public String getLabel() {
      return operator.symbol;
    }

    @Override
    public List<Expression> operands() {
      return Stream.concat(left.stream(), right.stream()).toList();
    }

    @Override
    public String format() {
      return (left.size() == 1 ? "(%s %s %s)" : "((%s) %s (%s))")
          .formatted(Expression.formatAll(left), operator.symbol, Expression.formatAll(right));
    }
  }

  /** {@code AND} or {@code OR}. */
  public record Junction(boolean isAnd, List<Expression> operands) implements BooleanExpression {
    public static Expression of(boolean isAnd, List<Expression> operands) {
      return operands.size() == 1
          ? operands.getFirst()
          : new Junction(isAnd, List.copyOf(operands));
    }

    /** Returns the conditions that must all be true for {@code condition} to be true. */
    public static List<Expression> splitConjuncts(Expression condition) {
      return condition instanceof Junction junction && junction.isAnd
          ? junction.operands.stream().flatMap(operand -> splitConjuncts(operand).stream()).toList()
          : List.of(condition);
    }

    @Override
    public @Nullable Object evaluate(Frame frame) {
      boolean hasNull = false;
      for (int i = 0; i < operands.size(); i++) {
        Object value = operands.get(i).evaluate(frame);
        if (value == null) {
          hasNull = true;
        } else if ((Boolean) value != isAnd) {
          return value;
        }
      }
      return hasNull ? null : isAnd;
    }

    @Override
    public String getLabel() {
      return isAnd ? "AND" : "OR";
    }
  }

  /** {@code NOT}. */
  public record Negation(Expression operand) implements BooleanExpression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return operand.evaluate(frame) instanceof Boolean value ? !value : null;
    }

    @Override
    public String getLabel() {
      return "NOT ";
    }

    @Override
    public List<Expression> operands() {
      return List.of(operand);
    }
  }

  /** {@code IS TRUE}, {@code IS FALSE}, or {@code IS NULL} if {@code expected} is null. */
  public record ValueTest(Expression operand, @Nullable Boolean expected)
      implements BooleanExpression {
    @Override
    public Object evaluate(Frame frame) {
      return Objects.equals(operand.evaluate(frame), expected);
    }

    @Override
    public String getLabel() {
      return "IS " + String.valueOf(expected).toUpperCase(Locale.ROOT);
    }

    @Override
    public List<Expression> operands() {
      return List.of(operand);
    }

    @Override
    public String format() {
      return "(" + operand.format() + " " + getLabel() + ")";
    }
  }

  /** {@code IS DISTINCT FROM}, for operands of compatible types. */
  public record Distinctness(Expression left, Expression right) implements BooleanExpression {
    @Override
    public Object evaluate(Frame frame) {
      Object leftValue = left.evaluate(frame);
      Object rightValue = right.evaluate(frame);
      if (leftValue == null || rightValue == null) {
        return leftValue != null || rightValue != null;
      }
      return left.type().compare(leftValue, rightValue) != 0;
    }

    @Override
    public String getLabel() {
      return "IS DISTINCT FROM";
    }

    @Override
    public List<Expression> operands() {
      return List.of(left, right);
    }
  }

  /** Is true if {@code column} holds a {@link Leaves.DeferredError}. */
  public record DeferredErrorTest(Leaves.Column column) implements BooleanExpression {
    @Override
    public Object evaluate(Frame frame) {
      return frame.getSlots()[column.slot()] instanceof Leaves.DeferredError;
    }

    @Override
    public String getLabel() {
      return "has_error";
    }

    @Override
    public List<Expression> operands() {
      return List.of(column);
    }
  }
}
