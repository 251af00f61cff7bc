package io.turnstile.workload.benchmark;

import io.turnstile.workload.Json;
import io.turnstile.workload.probe.ProbeResult;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The bytes that the joins moved.
 *
 * @param startSamples the existing nodes when the joins started
 * @param endSamples the existing nodes, then the joiners, when the last joiner served
 */
record TransferTotals(
    List<NodeSample> startSamples, List<NodeSample> endSamples, int durationSeconds) {
  /** Returns the mean size of the existing nodes' data when the joins started. */
  long getDiskBytes() {
    return (long) startSamples.stream().mapToLong(NodeSample::diskBytes).average().orElse(0);
  }

  /** Returns the mean size of the joiners' snapshots, or of the database if they report none. */
  long getSnapshotBytes() {
    return (long)
        endSamples.stream()
            .skip(startSamples.size())
            .mapToLong(NodeSample::totalBytes)
            .filter(bytes -> bytes > 0)
            .average()
            .orElse((double) getDiskBytes());
  }

  long getUploadedBytes() {
    return getIncreases(NodeSample::snapshotBytesSent).sum();
  }

  double getUploadedCopies() {
    return Json.round((double) getUploadedBytes() / Math.max(1, getSnapshotBytes()));
  }

  long getLogBytesPerSecond() {
    return getIncreases(NodeSample::logBytesAppended).max().orElse(0) / durationSeconds;
  }

  /** Returns empty if the log alone would saturate the link or the disk. */
  Optional<Double> computeFloorSeconds(ProbeResult rates) {
    long copyBytesPerSecond =
        Math.min(rates.linkBytesPerSecond(), rates.diskBytesPerSecond()) - getLogBytesPerSecond();
    return copyBytesPerSecond > 0 && getSnapshotBytes() > 0
        ? Optional.of((double) getSnapshotBytes() / copyBytesPerSecond)
        : Optional.empty();
  }

  private LongStream getIncreases(ToLongFunction<NodeSample> counter) {
    return IntStream.range(0, startSamples.size())
        .mapToLong(
            index ->
                Math.max(
                    0,
                    counter.applyAsLong(endSamples.get(index))
                        - counter.applyAsLong(startSamples.get(index))));
  }
}
