package io.turnstile.sql.expression;

import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.function.Volatility;
import io.turnstile.sql.type.Cast;
import io.turnstile.sql.type.Limits;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The calls, casts and conditional expressions. */
public final class Operations {
  private Operations() {}

  /** A function or operator, whose operands have its parameter types. */
  public record Call(ScalarFunction function, List<Expression> operands) implements Expression {
    @Override
    public SqlType type() {
      return function.resultType();
    }

    @Override
    public @Nullable Object evaluate(Frame frame) {
      @Nullable Object[] arguments = frame.evaluateAll(operands);
      for (Object argument : arguments) {
        Limits.reserveForCopy(0, argument);
      }
      return frame.reserveForResult(
          this, function.invoke(frame.getContextFor(function), arguments));
    }

    @Override
    public String getLabel() {
      return function.name();
    }

    @Override
    public boolean isVolatile() {
      return function.volatility() == Volatility.VOLATILE || Expression.super.isVolatile();
    }
  }

  /** A strict function of the statement's sequences. */
  public record SequenceCall(
      String name,
      SqlType type,
      List<Expression> operands,
      BiFunction<SequenceAccess, Object[], @Nullable Object> body)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      Object[] arguments = new Object[operands.size()];
      for (int i = 0; i < arguments.length; i++) {
        Object argument = operands.get(i).evaluate(frame);
        if (argument == null) {
          return null;
        }
        arguments[i] = argument;
      }

      return body.apply(frame.getSequences(), arguments);
    }

    @Override
    public String getLabel() {
      return name;
    }

    @Override
    public boolean isVolatile() {
      return true;
    }
  }

  /** A cast, followed by the rounding, padding or length check of {@code typeModifier}. */
  public record Conversion(
      Expression operand, Cast cast, SqlType type, int typeModifier, boolean isExplicit)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      Object value = operand.evaluate(frame);
      if (value == null) {
        return null;
      }
      Limits.reserveForCopy(0, value);
      value = cast.apply(value, frame.getFunctionContext().getOutputStyle());
      return frame.reserveForResult(
          this,
          typeModifier == TypeModifiers.NONE
              ? value
              : TypeModifiers.apply(type, typeModifier, value, isExplicit));
    }

    @Override
    public String getLabel() {
      return TypeModifiers.formatType(type, typeModifier);
    }

    @Override
    public List<Expression> operands() {
      return List.of(operand);
    }

    @Override
    public String format() {
      return operand.format() + "::" + getLabel();
    }
  }

  /** A cast that changes neither the value nor its order, such as {@code int4} to {@code int8}. */
  public record Relabeling(Expression operand, SqlType type) implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return operand.evaluate(frame);
    }

    @Override
    public String getLabel() {
      return type.getDisplayName();
    }

    @Override
    public List<Expression> operands() {
      return List.of(operand);
    }

    @Override
    public Expression stripRelabeling() {
      return operand.stripRelabeling();
    }

    @Override
    public String format() {
      return operand.format();
    }
  }

  /** {@code CASE}; the operands are pairs of condition and result, then the default result. */
  public record Conditional(SqlType type, int typeModifier, List<Expression> operands)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      for (int i = 0; i + 1 < operands.size(); i += 2) {
        if (operands.get(i).isTrue(frame)) {
          return operands.get(i + 1).evaluate(frame);
        }
      }
      return operands.getLast().evaluate(frame);
    }

    @Override
    public String getLabel() {
      return "case";
    }
  }

  /**
   * A strict operator with a null constant among its {@code operands}, which it does not evaluate.
   */
  public record NullResult(SqlType type, List<Expression> operands) implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return null;
    }

    @Override
    public String getLabel() {
      return "null";
    }
  }

  /** {@code COALESCE}. */
  public record Coalesce(SqlType type, int typeModifier, List<Expression> operands)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      Object value = null;
      for (int i = 0; value == null && i < operands.size(); i++) {
        value = operands.get(i).evaluate(frame);
      }
      return value;
    }

    @Override
    public String getLabel() {
      return "coalesce";
    }
  }

  /** {@code GREATEST} or {@code LEAST}. */
  public record Extremum(
      boolean isGreatest, SqlType type, int typeModifier, List<Expression> operands)
      implements Expression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      Object result = null;
      for (Object value : frame.evaluateAll(operands)) {
        if (value != null
            && (result == null
                || Integer.signum(type.compare(value, result)) == (isGreatest ? 1 : -1))) {
          result = value;
        }
      }
      return result;
    }

    @Override
    public String getLabel() {
      return isGreatest ? "greatest" : "least";
    }
  }

  /** Evaluates {@code value} once, for a {@code body} that uses it several times. */
  public record Let(int slot, Expression value, Expression body) implements Expression {
    @Override
    public SqlType type() {
      return body.type();
    }

    @Override
    public @Nullable Object evaluate(Frame frame) {
      frame.getSlots()[slot] = value.evaluate(frame);
      return body.evaluate(frame);
    }

    @Override
    public String getLabel() {
      return "let";
    }

    @Override
    public List<Expression> operands() {
      return List.of(value, body);
    }
  }
}
