package io.turnstile.workload.probe;

import java.util.List;

/** The rates at which one machine received and wrote data while all probes were doing the same. */
public record ProbeResult(long linkBytesPerSecond, long diskBytesPerSecond) {
  static ProbeResult computeMean(List<ProbeResult> results) {
    return new ProbeResult(
        results.stream().mapToLong(ProbeResult::linkBytesPerSecond).sum() / results.size(),
        results.stream().mapToLong(ProbeResult::diskBytesPerSecond).sum() / results.size());
  }

  /**
   * Returns the mean link rate, since fast machines can upload for slow ones, and the lowest disk
   * rate.
   */
  public static ProbeResult combineMachines(List<ProbeResult> results) {
    return new ProbeResult(
        computeMean(results).linkBytesPerSecond(),
        results.stream().mapToLong(ProbeResult::diskBytesPerSecond).min().orElseThrow());
  }
}
