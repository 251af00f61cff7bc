package io.turnstile.workload.load;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The errors with one SQLSTATE, including those that a retry overcame. */
public record ErrorCount(String sqlState, long count, String firstMessage) {
  /** Adds up the errors of several generators. */
  public static List<ErrorCount> mergeByState(List<ErrorCount> errors) {
    Map<String, ErrorCount> merged = new TreeMap<>();
    for (ErrorCount error : errors) {
      merged.merge(
          error.sqlState,
          error,
          (first, second) ->
              new ErrorCount(first.sqlState, first.count + second.count, first.firstMessage));
    }
    return List.copyOf(merged.values());
  }

  public String describe() {
    return "error "
        + sqlState
        + ", "
        + count
        + " times: "
        + firstMessage.lines().findFirst().orElse("");
  }
}
