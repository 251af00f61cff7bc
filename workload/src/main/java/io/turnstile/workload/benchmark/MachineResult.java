package io.turnstile.workload.benchmark;

import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.load.ErrorCount;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.machine.MachineSample;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one machine of a {@link ClusterBenchmark} has recorded.
 *
 * @param seatMapIntervals of the {@link ReadPlan}'s reads on this machine's node, by window
 * @param failedMarkerWriteCount the refused or unknown writes of {@link SeatMapLoad}
 * @param join null if there were no joiners
 * @param check of this machine's node, against the histories of all machines
 */
record MachineResult(
    List<LoadInterval> intervals,
    Map<String, List<LoadInterval>> seatMapIntervals,
    long failedMarkerWriteCount,
    List<ErrorCount> errors,
    List<MachineSample> samples,
    @Nullable Join join,
    CheckResult check) {

  /**
   * This machine's node when the joins started and when the last had ended.
   *
   * @param timeToServeSeconds zero unless the node is a joiner
   */
  record Join(NodeSample atStart, NodeSample atEnd, double timeToServeSeconds) {}
}
