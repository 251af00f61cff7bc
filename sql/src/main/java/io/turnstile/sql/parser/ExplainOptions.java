package io.turnstile.sql.parser;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The options of {@code EXPLAIN}; {@code hasEstimates} is {@code COSTS}. */
public record ExplainOptions(
    boolean shouldExecute, boolean hasEstimates, boolean hasTiming, boolean hasSummary) {
  private static final Set<String> SUPPORTED_NAMES =
      Set.of("analyze", "costs", "timing", "summary");

  /** These are accepted only when they are off. */
  private static final Set<String> OTHER_NAMES = Set.of("verbose", "buffers", "settings", "wal");

  static ExplainOptions parse(TokenStream stream) {
    Map<String, Boolean> values = new HashMap<>();
    if (stream.isAt("(")
        && !Stream.of("select", "with", "values", "table", "(").anyMatch(stream.peek(1)::matches)) {
      var _ = stream.parseParenthesizedList(() -> parseOption(stream, values));
    } else {
      values.put("analyze", stream.accept("analyze") || stream.accept("analyse"));
      stream.refuse("EXPLAIN", "verbose");
    }
    boolean shouldExecute = values.getOrDefault("analyze", false);
    if (!shouldExecute && values.getOrDefault("timing", false)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "EXPLAIN option TIMING requires ANALYZE");
    }
    return new ExplainOptions(
        shouldExecute,
        values.getOrDefault("costs", true),
        values.getOrDefault("timing", true),
        values.getOrDefault("summary", true));
  }

  private static String parseOption(TokenStream stream, Map<String, Boolean> values) {
    String name = stream.accept("analyse") ? "analyze" : stream.parseLabel();
    if (name.equals("format")) {
      if (!stream.accept("text")) {
        throw SqlException.createUnsupported("EXPLAIN (FORMAT " + stream.parseLabel() + ")");
      }
      return name;
    }
    boolean isOn =
        stream.accept("on")
            || stream.accept("true")
            || !(stream.accept("off") || stream.accept("false"));
    if (!SUPPORTED_NAMES.contains(name) && (isOn || !OTHER_NAMES.contains(name))) {
      throw SqlException.createUnsupported("EXPLAIN option " + name);
    }
    values.put(name, isOn);
    return name;
  }
}
