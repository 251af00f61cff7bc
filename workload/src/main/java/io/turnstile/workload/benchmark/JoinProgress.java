package io.turnstile.workload.benchmark;

import io.turnstile.workload.load.LoadSummary;
import java.util.List;
import java.util.Locale;

/**
 * One second of a join benchmark.
 *
 * @param second the end of that second, relative to the start of the joins
 * @param joinerFractions each joiner's copied share of its snapshot; 1 only once it serves
 */
public record JoinProgress(
    long second, Window window, LoadSummary load, int servingCount, List<Double> joinerFractions) {
  /** The parts of the benchmark, in order. */
  public enum Window {
    WARMUP,
    BEFORE,
    DURING,
    /** The load also includes that of {@link NewReplicaProbe} or of the {@link ReadPlan}. */
    PROBE,
    AFTER
  }

  public String describe() {
    String joins =
        window == Window.DURING
            ? String.format(
                Locale.ROOT,
                "; %.0f%% copied, %d of %d serving",
                100 * joinerFractions.stream().mapToDouble(Double::doubleValue).average().orElse(0),
                servingCount,
                joinerFractions.size())
            : "";
    return String.format(Locale.ROOT, "%4d s %-6s %s%s", second, window, load.describe(), joins);
  }
}
