package io.turnstile.workload.benchmark;

import io.turnstile.workload.load.LoadSummary;

/** The closed-loop seat maps of {@code replicaCount} joiners, and the sale meanwhile. */
public record ReadPeak(String name, int replicaCount, LoadSummary reads, LoadSummary sale) {
  String describe() {
    return JoinReport.formatLine(
        name,
        "%,.0f seat maps/s on %d replicas, %s; the sale: %,.0f writes/s, p99 %.1f ms",
        reads.readsPerSecond(),
        replicaCount,
        reads.readLatency().describe(),
        sale.writesPerSecond(),
        sale.writeLatency().p99Millis());
  }
}
