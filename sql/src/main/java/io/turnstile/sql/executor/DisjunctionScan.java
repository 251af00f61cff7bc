package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.List;

/**
 * Runs the scans of one table in turn. Each yields at least the rows for which its condition is
 * true. A row is passed on by the scan of its first true condition, so duplicates take no memory.
 */
public record DisjunctionScan(List<PlanNode> scans, List<Expression> conditions)
    implements PlanNode {
  @Override
  public RowCursor open(Frame frame) {
    return new RowCursor() {
      private int scanIndex;
      private RowCursor cursor = scans.getFirst().openCursor(frame);

      @Override
      public boolean advance(long demand) {
        while (true) {
          if (cursor.advance(demand)) {
            if (isFirstTrueCondition(frame, scanIndex)) {
              return true;
            }
          } else if (scanIndex + 1 == scans.size()) {
            return false;
          } else {
            cursor.close();
            cursor = scans.get(++scanIndex).openCursor(frame);
          }
        }
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  private boolean isFirstTrueCondition(Frame frame, int index) {
    for (int i = 0; i < index; i++) {
      if (conditions.get(i).isTrue(frame)) {
        return false;
      }
    }
    return conditions.get(index).isTrue(frame);
  }

  @Override
  public String describe() {
    return "Disjunction Scan";
  }

  @Override
  public List<PlanNode> getInputs() {
    return scans;
  }
}
