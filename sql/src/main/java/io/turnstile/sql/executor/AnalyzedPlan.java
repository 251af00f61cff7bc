package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code EXPLAIN ANALYZE}: runs {@code query} and {@code modifications}, and returns the lines of
 * their plan in {@code slot}.
 */
public record AnalyzedPlan(
    QueryPlan query,
    List<CommonTableScan> modifications,
    boolean hasTiming,
    boolean hasSummary,
    int slot)
    implements PlanNode {
  @Override
  public RowCursor open(Frame frame) {
    var profile = new PlanProfile(hasTiming);
    long startNanos = System.nanoTime();
    frame.setProfile(profile);
    try (RowCursor cursor = query.root().openCursor(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        frame.evaluateAll(query.outputs());
      }
    }
    modifications.reversed().forEach(modification -> modification.openCursor(frame).close());
    long elapsedNanos = System.nanoTime() - startNanos;
    frame.setProfile(null);
    List<String> lines = new ArrayList<>(PlanPrinter.printPlan(query, modifications, profile));
    if (hasSummary) {
      if (frame.getTemporaryBytes() > 0) {
        lines.add("Temporary Files: " + Math.ceilDiv(frame.getTemporaryBytes(), 1024) + " kB");
      }
      lines.add("Execution Time: " + PlanProfile.formatMillis(elapsedNanos) + " ms");
    }
    frame.reserveMemory(MemoryPool.estimateSizeBytes(lines));
    return RowCursor.ofRows(
        frame,
        new int[] {slot},
        lines.stream().<@Nullable Object[]>map(line -> new Object[] {line}).iterator());
  }

  @Override
  public String describe() {
    return "";
  }
}
