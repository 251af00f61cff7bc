package io.turnstile.workload.benchmark;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The seat maps that a join benchmark reads after the last joiner serves, beside the sale.
 *
 * @param ratePerSecond one node's share of strict reads, which a joiner must carry
 * @param clientCount the readers of each node
 * @param capacity how long that share runs; zero omits the time to capacity
 * @param peak the length of each closed-loop window; zero omits them
 */
public record ReadPlan(double ratePerSecond, int clientCount, Duration capacity, Duration peak) {
  public static final ReadPlan NONE = new ReadPlan(0, 0, Duration.ZERO, Duration.ZERO);

  private static final Duration MAX_STALENESS = Duration.ofMillis(500);

  /** A closed-loop window on the first {@code replicaCount} joiners. */
  record PeakWindow(String name, int replicaCount, Optional<Duration> maxStaleness) {}

  List<PeakWindow> listPeakWindows(int joinerCount) {
    return peak.isZero()
        ? List.of()
        : List.of(
            new PeakWindow("strict-one", 1, Optional.empty()),
            new PeakWindow("strict-all", joinerCount, Optional.empty()),
            new PeakWindow("stale-one", 1, Optional.of(MAX_STALENESS)),
            new PeakWindow("stale-all", joinerCount, Optional.of(MAX_STALENESS)));
  }
}
