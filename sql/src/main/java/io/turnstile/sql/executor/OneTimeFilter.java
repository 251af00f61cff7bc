package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import java.util.List;

/**
 * Does not open {@code input} if {@code guards} exclude all rows, so that its subqueries lock no
 * rows and make no volatile calls. A filter within {@code input} still applies the guards.
 */
public record OneTimeFilter(PlanNode input, Guards guards) implements PlanNode {
  public static PlanNode of(PlanNode input, Guards guards) {
    return guards.conditions().isEmpty() ? input : new OneTimeFilter(input, guards);
  }

  @Override
  public RowCursor open(Frame frame) {
    return guards.excludesAllRows(frame) ? _ -> false : input.openCursor(frame);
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
