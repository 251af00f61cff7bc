package io.turnstile.workload.machine;

import io.turnstile.workload.Json;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The means of one machine over a window. */
public record MachineUsage(
    double busyCores,
    double stolenCores,
    double nodeCores,
    double diskReadMegabytesPerSecond,
    double diskWriteMegabytesPerSecond,
    double pageCacheMegabytes,
    double roundTripMillis) {

  /** Summarizes the samples from {@code startSecond} to {@code endSecond}, both inclusive. */
  public static MachineUsage summarize(
      List<MachineSample> allSamples, long startSecond, long endSecond) {
    List<MachineSample> samples =
        allSamples.stream()
            .filter(
                sample -> sample.epochSecond() >= startSecond && sample.epochSecond() <= endSecond)
            .toList();
    return new MachineUsage(
        computeRate(samples, MachineSample::busySeconds),
        computeRate(samples, MachineSample::stolenSeconds),
        computeRate(samples, MachineSample::nodeCpuSeconds),
        computeRate(samples, sample -> sample.diskReadBytes() / 1e6),
        computeRate(samples, sample -> sample.diskWrittenBytes() / 1e6),
        computeMean(samples, sample -> sample.pageCacheBytes() / 1e6),
        computeMean(samples, sample -> sample.roundTripMicros() / 1e3));
  }

  private static double computeRate(
      List<MachineSample> samples, ToDoubleFunction<MachineSample> counter) {
    return samples.size() < 2
        ? 0
        : Json.round(
            (counter.applyAsDouble(samples.getLast()) - counter.applyAsDouble(samples.getFirst()))
                / (samples.getLast().epochSecond() - samples.getFirst().epochSecond()));
  }

  private static <T> double computeMean(List<T> values, ToDoubleFunction<T> gauge) {
    return Json.round(values.stream().mapToDouble(gauge).average().orElse(0));
  }

  /** Describes the mean of several machines. */
  public static String describe(List<MachineUsage> machines) {
    return String.format(
        Locale.ROOT,
        "%.1f cores busy (node %.1f), %.2f stolen (worst %.2f), round trip %.1f ms, disk %.0f MB/s read, %.0f written, page cache %,.0f MB",
        computeMean(machines, MachineUsage::busyCores),
        computeMean(machines, MachineUsage::nodeCores),
        computeMean(machines, MachineUsage::stolenCores),
        machines.stream().mapToDouble(MachineUsage::stolenCores).max().orElse(0),
        computeMean(machines, MachineUsage::roundTripMillis),
        computeMean(machines, MachineUsage::diskReadMegabytesPerSecond),
        computeMean(machines, MachineUsage::diskWriteMegabytesPerSecond),
        computeMean(machines, MachineUsage::pageCacheMegabytes));
  }
}
