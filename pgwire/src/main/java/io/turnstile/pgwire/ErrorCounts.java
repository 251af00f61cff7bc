package io.turnstile.pgwire;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;

/** The errors that this process has sent to clients. Thread-safe. */
public final class ErrorCounts {
  private static final Map<String, LongAdder> countsBySqlState = new ConcurrentHashMap<>();

  private ErrorCounts() {}

  static void addError(String sqlState) {
    countsBySqlState.computeIfAbsent(sqlState, _ -> new LongAdder()).increment();
  }

  public static void visitCounts(ObjLongConsumer<String> visitor) {
    countsBySqlState.forEach((sqlState, count) -> visitor.accept(sqlState, count.sum()));
  }
}
