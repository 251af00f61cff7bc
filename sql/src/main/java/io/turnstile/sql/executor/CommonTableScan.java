package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@code WITH} query. It is {@code streamingScan} if {@code isStreamed}, which is known
 * when planning ends; otherwise it runs once however many scans read it.
 */
public record CommonTableScan(
    String name,
    QueryPlan query,
    ResultCache cache,
    int[] slots,
    BooleanSupplier isStreamed,
    BooleanSupplier isOnlyScan,
    PlanNode streamingScan)
    implements PlanNode {
  @Override
  public RowCursor open(Frame frame) {
    if (isStreamed.getAsBoolean()) {
      return streamingScan.open(frame);
    }
    return RowCursor.ofRows(
        frame, slots, cache.getResult(frame, memory -> query.collectRows(frame, memory)));
  }

  @Override
  public PlanNode pruneOutputs(IntPredicate isSlotUsed) {
    return new CommonTableScan(
        name, query, cache, slots, isStreamed, isOnlyScan, streamingScan.pruneOutputs(isSlotUsed));
  }

  @Override
  public @Nullable PlanNode tryFilterEarly(List<Expression> conditions) {
    PlanNode filteredScan = streamingScan.tryFilterEarly(conditions);
    // Planning has not ended, so the rows may yet come from the cache.
    return filteredScan == null
        ? null
        : StreamingOperators.Filter.of(
            new CommonTableScan(name, query, cache, slots, isStreamed, isOnlyScan, filteredScan),
            conditions);
  }

  @Override
  public String describe() {
    return "CTE Scan on " + name;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(query.root());
  }
}
