package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.Leaves.DeferredError;
import io.turnstile.sql.expression.Predicates.BooleanExpression;
import io.turnstile.sql.sort.RowList;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The expressions over a subquery, a list or an array. */
public final class SubqueryExpressions {
  private SubqueryExpressions() {}

  /**
   * Returns whether {@code error} is a data error, and no subquery in {@code expressions} has
   * failed after a part of its side effects or row locks.
   */
  static boolean canSuppressError(Frame frame, SqlException error, List<Expression> expressions) {
    return DeferredError.isDeferrable(error)
        && expressions.stream()
            .noneMatch(
                expression -> expression.isVolatile() || hasPartialEffects(frame, expression));
  }

  private static boolean hasPartialEffects(Frame frame, Expression expression) {
    boolean hasFailed =
        switch (expression) {
          case Subplan subplan -> subplan.query.isVolatile() && subplan.cache.hasError(frame);
          case Membership membership -> membership.right.hasPartialEffects(frame);
          case Quantification quantification -> quantification.right.hasPartialEffects(frame);
          default -> false;
        };
    return hasFailed
        || expression.operands().stream().anyMatch(operand -> hasPartialEffects(frame, operand));
  }

  /** What a {@link Subplan} makes of its rows. */
  public enum SubplanKind {
    SCALAR,
    EXISTS,
    ARRAY
  }

  /**
   * A subquery as a value.
   *
   * @param cache used only if the subquery is not correlated
   */
  public record Subplan(QueryPlan query, SubplanKind kind, ResultCache cache)
      implements Expression {
    @Override
    public SqlType type() {
      return switch (kind) {
        case SCALAR -> query.outputs().getFirst().type();
        case EXISTS -> SqlType.BOOL;
        case ARRAY -> query.outputs().getFirst().type().getArrayType();
      };
    }

    @Override
    public int typeModifier() {
      return kind == SubplanKind.EXISTS
          ? TypeModifiers.NONE
          : query.outputs().getFirst().typeModifier();
    }

    @Override
    public @Nullable Object evaluate(Frame frame) {
      return query.outerSlots().isEmpty()
          ? cache.getResult(frame, _ -> Optional.ofNullable(runQuery(frame))).orElse(null)
          : runQuery(frame);
    }

    private @Nullable Object runQuery(Frame frame) {
      if (kind == SubplanKind.ARRAY) {
        try (var memory = new MemoryReservation(frame)) {
          List<@Nullable Object> elements = new ArrayList<>();
          try (RowCursor cursor = query.root().openCursor(frame)) {
            while (cursor.advance(RowCursor.ALL_ROWS)) {
              elements.add(frame.evaluate(query.outputs().getFirst()));
              memory.add(elements.getLast(), 2 * Integer.BYTES);
            }
          }
          return frame.reserveForResult(this, elements);
        }
      }
      try (RowCursor cursor = query.root().openCursor(frame)) {
        boolean hasRow = cursor.advance(kind == SubplanKind.EXISTS ? 1 : 2);
        if (kind == SubplanKind.EXISTS) {
          return hasRow;
        }
        Object value = hasRow ? query.outputs().getFirst().evaluate(frame) : null;
        if (hasRow && cursor.advance(1)) {
          throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
        return value;
      }
    }

    @Override
    public String getLabel() {
      return "SubPlan " + cache.slot();
    }

    @Override
    public boolean isVolatile() {
      return query.isVolatile() && !query.outerSlots().isEmpty();
    }

    @Override
    public void collectSlots(BitSet slots) {
      slots.or(query.outerSlots());
    }
  }

  /**
   * The rows of {@code source}, kept while the slots that they depend on are unchanged.
   *
   * @param cache null if the source is volatile
   */
  public record CachedRows(RowSource source, @Nullable ResultCache cache) {
    /** Passes the rows to {@code reader}. Without a cache, they are valid only during that call. */
    <T extends @Nullable Object> T readRows(Frame frame, Function<RowSet, T> reader) {
      if (cache != null) {
        return reader.apply(cache.getResult(frame, memory -> createSet(frame, memory)));
      }
      try (var memory = new MemoryReservation(frame)) {
        return reader.apply(createSet(frame, memory));
      }
    }

    private boolean hasPartialEffects(Frame frame) {
      return source instanceof RowSource.OfQuery(Subplan subplan)
          && subplan.query.isVolatile()
          && (cache == null || cache.hasError(frame));
    }

    private RowSet createSet(Frame frame, MemoryReservation memory) {
      return new RowSet(source.evaluateRows(frame, memory), memory);
    }
  }

  /** Rows, with a hash table that is built when they are searched repeatedly. */
  static final class RowSet {
    private static final int MAX_LINEAR_ROW_COUNT = 8;
    private static final Object[] EMPTY_ROW = {};

    private final List<@Nullable Object[]> rows;
    private final MemoryReservation memory;
    private List<@Nullable Object[]> rowsWithNull = List.of();
    private @Nullable RowTable keys;
    private int searchCount;

    RowSet(List<@Nullable Object[]> rows, MemoryReservation memory) {
      this.rows = rows;
      this.memory = memory;
    }

    @Nullable Boolean contains(Frame frame, List<Expression> operands, @Nullable Object[] values) {
      if (rows.size() <= MAX_LINEAR_ROW_COUNT || searchCount++ == 0 || HashKeys.hasNull(values)) {
        return searchLinearly(frame, rows, operands, values);
      }
      if (keys == null) {
        keys = new RowTable(memory, operands);
        rowsWithNull = new RowList(memory);
        for (@Nullable Object[] row : rows) {
          frame.countRow();
          if (HashKeys.hasNull(row)) {
            rowsWithNull.add(row);
          } else {
            keys.addRow(row, EMPTY_ROW);
          }
        }
        keys.finish();
      }
      if (keys.findRows(operands, values).hasNext()) {
        return true;
      }
      return searchLinearly(frame, rowsWithNull, operands, values);
    }

    private static @Nullable Boolean searchLinearly(
        Frame frame,
        List<@Nullable Object[]> rows,
        List<Expression> operands,
        @Nullable Object[] values) {
      boolean isUnknown = false;
      for (@Nullable Object[] row : rows) {
        frame.countRow();
        boolean hasNull = false;
        boolean isDifferent = false;
        for (int i = 0; !isDifferent && i < values.length; i++) {
          Object left = values[i];
          Object right = row[i];
          hasNull |= left == null || right == null;
          isDifferent =
              left != null && right != null && operands.get(i).type().compare(left, right) != 0;
        }
        if (!isDifferent && !hasNull) {
          return true;
        }
        isUnknown |= !isDifferent;
        if (isUnknown && (values.length == 1 && values[0] == null)) {
          break;
        }
      }
      return isUnknown ? null : false;
    }
  }

  /** {@code IN} or {@code = ANY}, for a value or a row value. An index can serve it. */
  public record Membership(List<Expression> left, CachedRows right) implements BooleanExpression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      @Nullable Object[] values;
      try {
        values = frame.evaluateAll(left);
      } catch (SqlException e) {
        // PostgreSQL does not evaluate left for an empty subquery, whose conditions can guard it.
        if (right.source instanceof RowSource.OfQuery(Subplan subplan)
            && !subplan.query.isVolatile()
            && canSuppressError(frame, e, left)
            && right.readRows(frame, set -> set.rows.isEmpty())) {
          return false;
        }
        throw e;
      }
      return right.<@Nullable Boolean>readRows(frame, set -> set.contains(frame, left, values));
    }

    public List<@Nullable Object[]> evaluateRight(Frame frame) {
      return right.readRows(frame, set -> right.cache == null ? List.copyOf(set.rows) : set.rows);
    }

    @Override
    public String getLabel() {
      return "IN " + left.size();
    }

    @Override
    public List<Expression> operands() {
      return Stream.concat(left.stream(), right.source.getOperands().stream()).toList();
    }

    @Override
    public String format() {
      return (left.size() == 1 ? "(%s IN (%s))" : "((%s) IN (%s))")
          .formatted(Expression.formatAll(left), Expression.formatAll(right.source.getOperands()));
    }
  }

  /** {@code ANY} or {@code ALL}: evaluates {@code condition} with each value in {@code slot}. */
  public record Quantification(boolean isAll, Expression condition, int slot, CachedRows right)
      implements BooleanExpression {
    @Override
    public @Nullable Object evaluate(Frame frame) {
      return right.<@Nullable Object>readRows(frame, set -> evaluateOnRows(frame, set.rows));
    }

    private @Nullable Object evaluateOnRows(Frame frame, List<@Nullable Object[]> rows) {
      boolean hasNull = false;
      for (@Nullable Object[] row : rows) {
        frame.countRow();
        frame.getSlots()[slot] = row[0];
        Object result = condition.evaluate(frame);
        if (result == null) {
          hasNull = true;
        } else if ((Boolean) result != isAll) {
          return result;
        }
      }
      return hasNull ? null : isAll;
    }

    @Override
    public String getLabel() {
      return isAll ? "all" : "any";
    }

    @Override
    public List<Expression> operands() {
      return Stream.concat(Stream.of(condition), right.source.getOperands().stream()).toList();
    }
  }
}
