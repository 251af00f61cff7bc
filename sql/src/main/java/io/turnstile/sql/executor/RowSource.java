package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.Workspace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows on the right side of {@code IN}, {@code ANY} or {@code ALL}. */
public sealed interface RowSource {
  /** Returns the rows; {@code workspace} holds those that take additional memory. */
  List<@Nullable Object[]> evaluateRows(Frame frame, Workspace workspace);

  List<Expression> getOperands();

  /** Rows that need no workspace. */
  sealed interface OfValues extends RowSource {
    List<@Nullable Object[]> evaluateRows(Frame frame);

    @Override
    default List<@Nullable Object[]> evaluateRows(Frame frame, Workspace workspace) {
      return evaluateRows(frame);
    }
  }

  /** A list of values or of row values. */
  record OfList(List<List<Expression>> rows) implements OfValues {
    @Override
    public List<@Nullable Object[]> evaluateRows(Frame frame) {
      List<@Nullable Object[]> values = new ArrayList<>(rows.size());
      rows.forEach(row -> values.add(frame.evaluateAll(row)));
      return values;
    }

    @Override
    public List<Expression> getOperands() {
      return rows.stream().flatMap(List::stream).toList();
    }
  }

  /** The elements of an array. A null array compares like a single null. */
  record OfArray(Expression array) implements OfValues {
    @Override
    public List<@Nullable Object[]> evaluateRows(Frame frame) {
      List<@Nullable Object[]> rows = new ArrayList<>();
      for (Object element :
          array.evaluate(frame) instanceof List<?> list ? list : Collections.singletonList(null)) {
        rows.add(new @Nullable Object[] {element});
      }
      return rows;
    }

    @Override
    public List<Expression> getOperands() {
      return List.of(array);
    }
  }

  /** The rows of a subquery. */
  record OfQuery(SubqueryExpressions.Subplan subplan) implements RowSource {
    @Override
    public List<@Nullable Object[]> evaluateRows(Frame frame, Workspace workspace) {
      return subplan.query().collectRows(frame, workspace);
    }

    @Override
    public List<Expression> getOperands() {
      return List.of(subplan);
    }
  }
}
