package io.turnstile.workload.benchmark;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.load.ErrorCount;
import io.turnstile.workload.load.LatencySummary;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.probe.ProbeResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of a join benchmark. Its JSON is a stable interface, described in docs/workload.md. A
 * figure that was not measured is null.
 */
@JsonPropertyOrder("passed")
public record JoinReport(
    boolean passed,
    boolean correct,
    boolean rateSustained,
    String database,
    int nodeCount,
    int joinerCount,
    double offeredWritesPerSecond,
    @Nullable Double timeToServeSeconds,
    @Nullable Double floorSeconds,
    @Nullable Double floorRatio,
    @Nullable ProbeResult probe,
    long logBytesPerSecond,
    long logicalBytes,
    long diskBytes,
    long snapshotBytes,
    @Nullable Long uploadedBytes,
    @Nullable Double uploadedCopies,
    long peakNodeResidentBytes,
    long peakJoinerResidentBytes,
    boolean baselineHadBacklog,
    double p99Ratio,
    double minThroughputFraction,
    BacklogGrowth backlogGrowth,
    long refusedWriteCount,
    long expiredWriteCount,
    long serverErrorWriteCount,
    long unknownWriteCount,
    double outOfOrderPerThousand,
    long missingCount,
    long repeatedCount,
    CheckResult firstReadCheck,
    CheckResult finalCheck,
    @Nullable Boolean verified,
    LoadSummary before,
    LoadSummary during,
    LoadSummary after,
    @Nullable NewReplica newReplica,
    @Nullable ReadCapacity capacity,
    List<ReadPeak> readPeaks,
    List<ErrorCount> errors,
    List<Joiner> joiners) {

  /**
   * The write latency of the last joiner in its first seconds, and of an existing node meanwhile.
   */
  public record NewReplica(
      LatencySummary writeLatency, LatencySummary existingNodeWriteLatency, double p99Ratio) {}

  /** One joiner. Its time to serve counts from its own start, and is null if it never served. */
  public record Joiner(
      String address,
      double startSeconds,
      @Nullable Double timeToServeSeconds,
      long snapshotBytesSent,
      long snapshotBytesReceived,
      long reusedBytes,
      long copyRestartCount,
      Map<String, Long> phaseMillis) {}

  /** Returns the report for a reader, in several lines. */
  public String describe() {
    List<String> lines = new ArrayList<>();
    lines.add(
        formatLine(
            "time to serve",
            "%s s for %d joiners; floor %s s, ratio %s",
            formatFigure(timeToServeSeconds),
            joinerCount,
            formatFigure(floorSeconds),
            formatFigure(floorRatio)));
    if (capacity != null) {
      lines.add(capacity.describe());
    }
    lines.add(
        formatLine(
            "each joiner",
            "%s",
            joiners.stream()
                .map(joiner -> formatFigure(joiner.timeToServeSeconds()))
                .collect(Collectors.joining(" "))));
    lines.add(
        formatLine(
            "data",
            "%,.0f MB logical, %,.0f MB on disk, %,.0f MB snapshot; existing nodes uploaded %s copies",
            logicalBytes / 1e6,
            diskBytes / 1e6,
            snapshotBytes / 1e6,
            formatFigure(uploadedCopies)));
    long reusedBytes = joiners.stream().mapToLong(Joiner::reusedBytes).sum();
    if (reusedBytes > 0) {
      lines.add(
          formatLine(
              "reuse",
              "each joiner reused %,.0f MB and fetched %,.0f MB on average",
              reusedBytes / 1e6 / joinerCount,
              joiners.stream().mapToLong(Joiner::snapshotBytesReceived).sum() / 1e6 / joinerCount));
    }
    if (probe != null) {
      lines.add(describeRates(probe, logBytesPerSecond));
    }
    lines.add(
        formatLine(
            "before",
            "%s%s",
            before.describe(),
            baselineHadBacklog ? " (OVERLOADED: discard the ratios)" : ""));
    lines.add(formatLine("during", "%s", during.describe()));
    lines.add(formatLine("after", "%s", after.describe()));
    lines.add(BacklogGrowth.describeAll(List.of(backlogGrowth)));
    if (newReplica != null) {
      lines.add(
          formatLine(
              "new replica",
              "p99 %.1f ms in its first %d s, %.2f times an existing node's",
              newReplica.writeLatency().p99Millis(),
              NewReplicaProbe.DURATION_SECONDS,
              newReplica.p99Ratio()));
    }
    readPeaks.forEach(peak -> lines.add(peak.describe()));
    lines.add(
        formatLine(
            "writes",
            "p99 ratio %.2f, slowest second %.0f%% of the offered rate, %.1f per thousand out of key order, %d refused (%d expired arrivals, %d server errors), %d unknown",
            p99Ratio,
            100 * minThroughputFraction,
            outOfOrderPerThousand,
            refusedWriteCount,
            expiredWriteCount,
            serverErrorWriteCount,
            unknownWriteCount));
    errors.forEach(error -> lines.add(error.describe()));
    lines.add(formatLine("first reads", "%s", firstReadCheck.describe()));
    lines.add(formatLine("final state", "%s", finalCheck.describe()));
    lines.add(describeVerdict(verified, passed, correct));
    return String.join("\n", lines);
  }

  static String describeRates(ProbeResult probe, long logBytesPerSecond) {
    return formatLine(
        "rates",
        "link %,.0f MB/s, disk %,.0f MB/s, log %,.1f MB/s",
        probe.linkBytesPerSecond() / 1e6,
        probe.diskBytesPerSecond() / 1e6,
        logBytesPerSecond / 1e6);
  }

  static String describeVerdict(@Nullable Boolean isVerified, boolean isPassed, boolean isCorrect) {
    String failure =
        isCorrect ? "MISSED: correct, but the offered rate was not sustained" : "FAILED";
    return (isVerified == null
            ? ""
            : formatLine("verify", "%s%n", isVerified ? "all nodes agree" : "FAILED"))
        + formatLine("result", "%s", isPassed ? "passed" : failure);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  static String formatLine(String label, String format, Object... arguments) {
    return "%-15s".formatted(label) + String.format(Locale.ROOT, format, arguments);
  }

  static String formatFigure(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.2f", value);
  }
}
