package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.function.ScalarFunction;
import io.turnstile.sql.type.SqlType;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs set-returning functions side by side; one that ends early yields nulls.
 *
 * @param ordinalitySlot receives the row number, unless it is -1
 */
public record FunctionScan(List<SetFunction> functions, int[] slots, int ordinalitySlot)
    implements PlanNode {
  /** A set-returning function. */
  public interface SetFunction {
    SqlType getResultType();

    List<Expression> arguments();

    Iterator<?> start(Frame frame);
  }

  /** {@code generate_series}; the arguments are start, stop and step. */
  public record Series(List<Expression> arguments, ScalarFunction addition, Object zeroStep)
      implements SetFunction {
    @Override
    public SqlType getResultType() {
      return arguments.getFirst().type();
    }

    @Override
    public Iterator<?> start(Frame frame) {
      @Nullable Object[] values = frame.evaluateAll(arguments);
      Object start = values[0];
      Object stop = values[1];
      Object step = values[2];
      if (start == null || stop == null || step == null) {
        return Collections.emptyIterator();
      }
      int direction = Integer.signum(arguments.getLast().type().compare(step, zeroStep));
      if (direction == 0) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
      }
      SqlType type = getResultType();
      return new Iterator<Object>() {
        private @Nullable Object next = start;

        @Override
        public boolean hasNext() {
          return next != null && Integer.signum(type.compare(next, stop)) != direction;
        }

        @Override
        public Object next() {
          Object current = Objects.requireNonNull(next);
          if (current instanceof Long value && step instanceof Long increment) {
            long sum = value + increment;
            next = Long.compare(sum, value) == direction ? sum : null;
          } else {
            next = addition.invoke(frame.getContext(), new Object[] {current, step});
          }
          return current;
        }
      };
    }
  }

  /** A function that computes all its rows at once, as the list that {@code call} returns. */
  public record ListScan(Expression call, SqlType resultType) implements SetFunction {
    @Override
    public SqlType getResultType() {
      return resultType;
    }

    @Override
    public List<Expression> arguments() {
      return List.of(call);
    }

    @Override
    public Iterator<?> start(Frame frame) {
      return call.evaluate(frame) instanceof List<?> elements
          ? elements.iterator()
          : Collections.emptyIterator();
    }
  }

  @Override
  public RowCursor open(Frame frame) {
    Iterator<?>[] iterators =
        functions.stream().map(function -> function.start(frame)).toArray(Iterator<?>[]::new);
    long[] rowNumber = {0};
    return _ -> {
      frame.countRow();
      boolean hasRow = false;
      for (int i = 0; i < slots.length; i++) {
        boolean hasValue = iterators[i].hasNext();
        frame.getSlots()[slots[i]] = hasValue ? iterators[i].next() : null;
        hasRow |= hasValue;
      }
      if (ordinalitySlot >= 0) {
        frame.getSlots()[ordinalitySlot] = ++rowNumber[0];
      }
      return hasRow;
    };
  }

  @Override
  public String describe() {
    return "Function Scan";
  }
}
