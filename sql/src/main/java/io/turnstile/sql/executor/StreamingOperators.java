package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves;
import io.turnstile.sql.expression.Predicates;
import io.turnstile.sql.expression.Predicates.Comparison;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators that pass on each row as it arrives. */
public final class StreamingOperators {

  private StreamingOperators() {}

  /** Evaluates each list of {@code rows} into {@code slots}. */
  public record ValuesScan(List<List<Expression>> rows, int[] slots) implements PlanNode {
    /** The input of a query without {@code FROM}. */
    public static final ValuesScan SINGLE_ROW = new ValuesScan(List.of(List.of()), new int[0]);

    @Override
    public RowCursor open(Frame frame) {
      Iterator<List<Expression>> iterator = rows.iterator();
      return _ -> {
        boolean hasRow = iterator.hasNext();
        if (hasRow) {
          frame.countRow();
          frame.restoreSlots(slots, frame.evaluateAll(iterator.next()));
        }
        return hasRow;
      };
    }

    @Override
    public String describe() {
      return rows.size() == 1 ? "Result" : "Values Scan";
    }

    @Override
    public List<Expression> getExpressions() {
      return rows.stream().flatMap(List::stream).toList();
    }
  }

  /** Passes the rows for which every conjunct is true. */
  public record Filter(PlanNode input, List<Expression> conjuncts) implements PlanNode {
    public static PlanNode of(PlanNode input, List<Expression> conjuncts) {
      return conjuncts.isEmpty() ? input : new Filter(input, List.copyOf(conjuncts));
    }

    @Override
    public RowCursor open(Frame frame) {
      RowCursor cursor = input.openCursor(frame);
      return RowCursor.wrap(
          cursor,
          demand -> {
            while (cursor.advance(demand)) {
              if (isMatch(conjuncts, frame)) {
                return true;
              }
            }
            return false;
          });
    }

    /** A conjunct that reads a deferred error fails only if no other one excludes the row. */
    static boolean isMatch(List<Expression> conjuncts, Frame frame) {
      SqlException deferredError = null;
      for (int i = 0; i < conjuncts.size(); i++) {
        try {
          if (!conjuncts.get(i).isTrue(frame)) {
            return false;
          }
        } catch (SqlException e) {
          if (Projection.containsVolatileSubquery(conjuncts.get(i))
              || conjuncts.get(i).getSlots().stream()
                  .noneMatch(slot -> new Leaves.DeferredError(e).equals(frame.getSlots()[slot]))) {
            throw e;
          }
          deferredError = e;
        }
      }
      if (deferredError != null) {
        throw deferredError;
      }
      return true;
    }

    @Override
    public String describe() {
      return "Filter: " + Predicates.Junction.of(true, conjuncts).format();
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(input);
    }

    @Override
    public List<Expression> getExpressions() {
      return conjuncts;
    }
  }

  /** Evaluates {@code expressions} into {@code slots} for each row. */
  public record Projection(PlanNode input, List<Expression> expressions, int[] slots)
      implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      RowCursor cursor = input.openCursor(frame);
      return RowCursor.wrap(
          cursor,
          demand -> {
            boolean hasRow = cursor.advance(demand);
            if (hasRow) {
              evaluateOutputs(frame);
            }
            return hasRow;
          });
    }

    private void evaluateOutputs(Frame frame) {
      for (int i = 0; i < slots.length; i++) {
        Object value = evaluateOrDefer(frame, expressions.get(i));
        frame.getSlots()[slots[i]] = value;
        frame.reserveForValue(
            slots[i],
            value instanceof String text
                ? text.length()
                : value instanceof byte[] bytes ? bytes.length : 0);
      }
    }

    /**
     * An enclosing query can still exclude the row, so invalid data fails the statement only when
     * the value is read.
     */
    private @Nullable Object evaluateOrDefer(Frame frame, Expression expression) {
      try {
        return frame.evaluate(expression);
      } catch (SqlException e) {
        if (!Leaves.DeferredError.isDeferrable(e)
            || containsVolatileSubquery(expression)
            || expressions.stream().anyMatch(Expression::isVolatile)) {
          throw e;
        }
        return new Leaves.DeferredError(e);
      }
    }

    /** An error must not leave a part of the side effects or row locks of a subquery. */
    public static boolean containsVolatileSubquery(Expression expression) {
      return (expression instanceof SubqueryExpressions.Subplan subplan
              && subplan.query().isVolatile())
          || expression.operands().stream().anyMatch(Projection::containsVolatileSubquery);
    }

    @Override
    public PlanNode pruneOutputs(IntPredicate isSlotUsed) {
      int[] indexes =
          IntStream.range(0, slots.length)
              .filter(i -> isSlotUsed.test(slots[i]) || expressions.get(i).isVolatile())
              .toArray();
      return new Projection(
          input,
          Arrays.stream(indexes).mapToObj(expressions::get).toList(),
          Arrays.stream(indexes).map(i -> slots[i]).toArray());
    }

    @Override
    public @Nullable PlanNode tryFilterEarly(List<Expression> conditions) {
      var computedSlots = new BitSet();
      IntStream.range(0, slots.length)
          .filter(i -> !(expressions.get(i).stripRelabeling() instanceof Leaves.Column))
          .forEach(i -> computedSlots.set(slots[i]));
      if (conditions.isEmpty()
          || computedSlots.isEmpty()
          || expressions.stream().anyMatch(Expression::isVolatile)) {
        return null;
      }
      var setSlots = new BitSet();
      PlanNode node = input;
      // The copied columns share one filter, because they can hold deferred errors.
      List<List<Expression>> stages = new ArrayList<>();
      stages.add(
          conditions.stream()
              .filter(condition -> !condition.getSlots().intersects(computedSlots))
              .toList());
      conditions.stream()
          .filter(condition -> condition.getSlots().intersects(computedSlots))
          .forEach(condition -> stages.add(List.of(condition)));
      stages.removeIf(List::isEmpty);
      for (List<Expression> stage : stages) {
        var newSlots = new BitSet();
        stage.forEach(condition -> condition.collectSlots(newSlots));
        newSlots.andNot(setSlots);
        setSlots.or(newSlots);
        node =
            new Filter(new Projection(node, expressions, slots).pruneOutputs(newSlots::get), stage);
      }
      return new Projection(node, expressions, slots).pruneOutputs(slot -> !setSlots.get(slot));
    }

    @Override
    public String describe() {
      return "";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(input);
    }

    @Override
    public List<Expression> getExpressions() {
      return expressions;
    }
  }

  /**
   * A {@code condition} on the {@code outputs} of a subquery, for use inside that subquery. It
   * passes a row with invalid data, which a later condition or join may yet exclude, so the
   * enclosing query must repeat {@code condition}.
   */
  public record PushedCondition(Expression condition, Projection outputs)
      implements Predicates.BooleanExpression {
    /** Wraps a {@code condition} that reads no output of a projection. */
    public static Expression of(Expression condition) {
      return new PushedCondition(
          condition, new Projection(ValuesScan.SINGLE_ROW, List.of(), new int[0]));
    }

    /** Keeps only the outputs of {@code projection} that {@code condition} reads. */
    public static PushedCondition of(Expression condition, Projection projection) {
      BitSet readSlots = condition.getSlots();
      int[] indexes =
          IntStream.range(0, projection.slots.length)
              .filter(i -> readSlots.get(projection.slots[i]))
              .toArray();
      return new PushedCondition(
          condition,
          new Projection(
              ValuesScan.SINGLE_ROW,
              Arrays.stream(indexes).mapToObj(projection.expressions::get).toList(),
              Arrays.stream(indexes).map(i -> projection.slots[i]).toArray()));
    }

    /**
     * Returns {@code condition} over the inputs of {@code outputs}, if it is a comparison. Its
     * operands raise their data errors, so it can be the key of a {@link HashLookup}, but not of an
     * index.
     */
    public @Nullable Comparison findComparison() {
      Expression inner =
          condition instanceof PushedCondition pushed ? pushed.findComparison() : condition;
      return inner instanceof Comparison comparison && !Projection.containsVolatileSubquery(this)
          ? new Comparison(
              comparison.operator(),
              comparison.left().stream().map(this::pushOperand).toList(),
              comparison.right().stream().map(this::pushOperand).toList())
          : null;
    }

    private Expression pushOperand(Expression operand) {
      return new PushedOperand(of(operand, outputs));
    }

    @Override
    public Object evaluate(Frame frame) {
      try {
        outputs.evaluateOutputs(frame);
        return condition.isTrue(frame);
      } catch (SqlException e) {
        if (!Leaves.DeferredError.isDeferrable(e) || Projection.containsVolatileSubquery(this)) {
          throw e;
        }
        return true;
      }
    }

    @Override
    public String getLabel() {
      return "pushed";
    }

    @Override
    public List<Expression> operands() {
      return Stream.concat(Stream.of(condition), outputs.expressions.stream()).toList();
    }

    @Override
    public void collectSlots(BitSet slots) {
      BitSet otherSlots = condition.getSlots();
      Arrays.stream(outputs.slots).forEach(otherSlots::clear);
      slots.or(otherSlots);
      outputs.expressions.forEach(output -> output.collectSlots(slots));
    }

    @Override
    public String format() {
      return condition.format();
    }
  }

  /** The value, of any type, of the expression that {@code pushed} wraps. */
  private record PushedOperand(PushedCondition pushed) implements Expression {
    @Override
    public SqlType type() {
      return pushed.condition.type();
    }

    @Override
    public @Nullable Object evaluate(Frame frame) {
      pushed.outputs.evaluateOutputs(frame);
      return frame.evaluate(pushed.condition);
    }

    @Override
    public String getLabel() {
      return pushed.getLabel();
    }

    @Override
    public List<Expression> operands() {
      return pushed.operands();
    }

    @Override
    public void collectSlots(BitSet slots) {
      pushed.collectSlots(slots);
    }

    @Override
    public String format() {
      return pushed.format();
    }
  }

  /** Evaluates {@code expressions} for their effects after the last row of {@code input}. */
  public record FinalEvaluation(PlanNode input, List<Expression> expressions) implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      RowCursor cursor = input.openCursor(frame);
      return RowCursor.wrap(
          cursor,
          demand -> {
            boolean hasRow = cursor.advance(demand);
            if (!hasRow) {
              frame.evaluateAll(expressions);
            }
            return hasRow;
          });
    }

    @Override
    public String describe() {
      return "";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(input);
    }
  }

  /** Runs {@code inner} for each row of {@code outer}. The join condition is part of the inner. */
  public record NestedLoop(PlanNode outer, PlanNode inner) implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      RowCursor outerCursor = outer.openCursor(frame);
      return new RowCursor() {
        private @Nullable RowCursor innerCursor;

        @Override
        public boolean advance(long demand) {
          while (innerCursor == null || !innerCursor.advance(demand)) {
            closeInner();
            // One outer row can satisfy any finite demand.
            if (!outerCursor.advance(demand == ALL_ROWS ? ALL_ROWS : 1)) {
              return false;
            }
            innerCursor = inner.openCursor(frame);
          }
          return true;
        }

        private void closeInner() {
          if (innerCursor != null) {
            innerCursor.close();
            innerCursor = null;
          }
        }

        @Override
        public void close() {
          closeInner();
          outerCursor.close();
        }
      };
    }

    @Override
    public String describe() {
      return "Nested Loop";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(outer, inner);
    }
  }

  /** The inner side of a left join: the rows of {@code input}, or else one row of nulls. */
  public record NullExtension(PlanNode input, int[] slots) implements PlanNode {
    @Override
    public RowCursor open(Frame frame) {
      RowCursor cursor = input.openCursor(frame);
      return new RowCursor() {
        private boolean hasReturnedRow;
        private boolean isExhausted;

        @Override
        public boolean advance(long demand) {
          isExhausted = isExhausted || !cursor.advance(demand);
          if (isExhausted) {
            if (hasReturnedRow) {
              return false;
            }
            frame.restoreSlots(slots, new Object[slots.length]);
          }
          hasReturnedRow = true;
          return true;
        }

        @Override
        public void close() {
          cursor.close();
        }
      };
    }

    @Override
    public String describe() {
      return "Null Extension";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(input);
    }
  }

  /**
   * {@code LIMIT} and {@code OFFSET}.
   *
   * @param rowBoundSlot receives the number of input rows needed, for a sort below
   */
  public record Limit(PlanNode input, Expression count, Expression offset, int rowBoundSlot)
      implements PlanNode {
    /** Returns the bound that a {@code Limit} has stored; {@code slot} is -1 if there is none. */
    static long getRowBound(Frame frame, int slot) {
      return slot >= 0 && frame.getSlots()[slot] instanceof Long bound ? bound : Long.MAX_VALUE;
    }

    @Override
    public RowCursor open(Frame frame) {
      long skippedCount = offset.evaluate(frame) instanceof Long value ? value : 0;
      long maxCount = count.evaluate(frame) instanceof Long value ? value : Long.MAX_VALUE;
      if (skippedCount < 0) {
        throw new SqlException(
            SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
      }
      if (maxCount < 0) {
        throw new SqlException(
            SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
      }
      if (maxCount == 0) {
        return _ -> false;
      }
      long rowBound = skippedCount + Math.min(maxCount, Long.MAX_VALUE - skippedCount);
      frame.getSlots()[rowBoundSlot] = rowBound;
      RowCursor cursor = input.openCursor(frame);
      long[] readCount = {0};
      return RowCursor.wrap(
          cursor,
          demand -> {
            while (readCount[0] < rowBound) {
              long returnedCount = Math.max(readCount[0] - skippedCount, 0);
              long endCount =
                  demand >= rowBound - skippedCount - returnedCount
                      ? rowBound
                      : skippedCount + returnedCount + demand;
              if (!cursor.advance(RowCursor.reduceDemand(endCount, readCount[0]))) {
                return false;
              }
              if (++readCount[0] > skippedCount) {
                return true;
              }
            }
            return false;
          });
    }

    @Override
    public String describe() {
      return "Limit";
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(input);
    }

    @Override
    public List<Expression> getExpressions() {
      return List.of(count, offset);
    }
  }
}
