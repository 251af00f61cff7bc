package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import java.util.List;

/**
 * Empties {@code caches} before each execution of {@code input}. A volatile result is valid for one
 * execution of its query, even if the next one has equal outer values.
 */
public record CacheReset(PlanNode input, List<ResultCache> caches) implements PlanNode {
  public static PlanNode of(PlanNode input, List<ResultCache> caches) {
    return caches.isEmpty() ? input : new CacheReset(input, List.copyOf(caches));
  }

  @Override
  public RowCursor open(Frame frame) {
    caches.forEach(cache -> cache.discardResult(frame));
    return input.openCursor(frame);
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
