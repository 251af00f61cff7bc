package io.turnstile.sql.executor;

import io.turnstile.sql.ResultColumn;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.sort.RowList;
import io.turnstile.sql.sort.Workspace;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator tree and the expressions that its consumer evaluates once for each row.
 *
 * @param outerSlots the slots of enclosing queries that it reads
 */
public record QueryPlan(
    PlanNode root,
    List<Expression> outputs,
    List<String> columnNames,
    BitSet outerSlots,
    boolean isVolatile) {
  public QueryPlan withRoot(PlanNode newRoot) {
    return new QueryPlan(newRoot, outputs, columnNames, outerSlots, isVolatile);
  }

  public QueryPlan withOutputs(List<Expression> newOutputs) {
    return new QueryPlan(root, List.copyOf(newOutputs), columnNames, outerSlots, isVolatile);
  }

  public List<ResultColumn> getColumns() {
    return IntStream.range(0, outputs.size())
        .mapToObj(
            i ->
                new ResultColumn(
                    columnNames.get(i), outputs.get(i).type(), outputs.get(i).typeModifier()))
        .toList();
  }

  List<@Nullable Object[]> collectRows(Frame frame, Workspace workspace) {
    List<@Nullable Object[]> rows = new RowList(workspace);
    try (RowCursor cursor = root.openCursor(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        rows.add(frame.evaluateAll(outputs));
      }
    }
    return rows;
  }
}
