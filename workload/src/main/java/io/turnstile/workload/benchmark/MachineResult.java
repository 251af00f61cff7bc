package io.turnstile.workload.benchmark;

import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.load.ErrorCount;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.machine.MachineSample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one machine of a {@link ClusterBenchmark} has recorded.
 *
 * @param join null if there were no joiners
 * @param check of this machine's node, against the histories of all machines
 */
record MachineResult(
    List<LoadInterval> intervals,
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
