package io.turnstile.workload.benchmark;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.turnstile.workload.Json;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.load.ErrorCount;
import io.turnstile.workload.load.LatencySummary;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.machine.MachineUsage;
import io.turnstile.workload.probe.ProbeResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link ClusterBenchmark}, from the merged histograms of all machines.
 * docs/workload.md describes its JSON.
 *
 * @param whole all seconds from the end of the warm-up
 * @param seconds each of those seconds, by epoch second
 */
@JsonPropertyOrder("passed")
public record ClusterReport(
    boolean passed,
    boolean correct,
    boolean rateSustained,
    @Nullable Joins joins,
    Map<String, Window> windows,
    LoadSummary whole,
    List<ErrorCount> errors,
    CheckResult check,
    boolean verified,
    Map<Long, LatencySummary> seconds) {
  static final String BEFORE = "before";
  static final String CONTROL = "control";
  static final String DURING = "during";
  static final String CAPACITY = "capacity";
  static final String PEAK = "peak";

  /** One window. Both lists are by machine index. */
  public record Window(
      TimeRange range,
      LoadSummary load,
      List<LatencySummary> machineWriteLatencies,
      List<MachineUsage> machines) {}

  /**
   * The joins.
   *
   * @param p99Ratio write p99 during the joins, over that of the control or else of {@code before}
   * @param backlogGrowths of each existing node, against the same window
   */
  public record Joins(
      double timeToServeSeconds,
      @Nullable ReadCapacity capacity,
      List<ReadPeak> readPeaks,
      @Nullable Double floorSeconds,
      @Nullable ProbeResult probe,
      long logBytesPerSecond,
      long snapshotBytes,
      double uploadedCopies,
      double p99Ratio,
      double minThroughputFraction,
      List<BacklogGrowth> backlogGrowths,
      List<Double> joinerSeconds,
      List<NodeSample> joiners) {}

  static ClusterReport create(
      ClusterPlan plan,
      Map<String, TimeRange> ranges,
      List<MachineResult> results,
      Optional<ProbeResult> probe,
      boolean isVerified) {
    List<LoadInterval> intervals =
        LoadInterval.mergeBySecond(
            results.stream().flatMap(result -> result.intervals().stream()).toList());
    Map<String, Window> windows = new LinkedHashMap<>();
    ranges.forEach(
        (name, range) ->
            windows.put(
                name,
                new Window(
                    range,
                    range.summarize(intervals),
                    results.stream()
                        .map(result -> range.summarize(result.intervals()).writeLatency())
                        .toList(),
                    results.stream()
                        .map(
                            result ->
                                MachineUsage.summarize(
                                    result.samples(), range.startSecond(), range.endSecond()))
                        .toList())));
    long startSecond = Objects.requireNonNull(ranges.get(BEFORE)).startSecond();
    LoadSummary whole = LoadSummary.summarize(intervals, startSecond, Long.MAX_VALUE);
    Map<Long, LatencySummary> seconds = new TreeMap<>();
    for (long second = startSecond; second < intervals.getLast().epochSecond(); second++) {
      seconds.put(second, LoadSummary.summarize(intervals, second, second + 1).writeLatency());
    }
    CheckResult check = CheckResult.combine(results.stream().map(MachineResult::check).toList());
    boolean isCorrect =
        check.isPassed()
            && check.transactionCount() > 0
            && isVerified
            && results.stream().allMatch(result -> result.failedMarkerWriteCount() == 0)
            && whole.refusedWriteCount() + whole.unknownWriteCount() == 0;
    double ratePerSecond = plan.saleOptions().ratePerSecond();
    var rate = new OfferedRate(ratePerSecond, ratePerSecond, startSecond);
    Joins joins = plan.joinerCount() == 0 ? null : summarizeJoins(plan, windows, results, probe);
    boolean isRateSustained =
        windows.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(PEAK))
                .allMatch(entry -> rate.isSustained(entry.getValue().load(), startSecond))
            && (joins == null
                || joins.backlogGrowths().stream().allMatch(BacklogGrowth::isBounded));
    return new ClusterReport(
        isCorrect && isRateSustained,
        isCorrect,
        isRateSustained,
        joins,
        windows,
        whole,
        ErrorCount.mergeByState(
            results.stream().flatMap(result -> result.errors().stream()).toList()),
        check,
        isVerified,
        seconds);
  }

  private static Joins summarizeJoins(
      ClusterPlan plan,
      Map<String, Window> windows,
      List<MachineResult> results,
      Optional<ProbeResult> probe) {
    List<MachineResult.Join> nodes =
        results.stream()
            .limit((long) plan.nodeCount() + plan.joinerCount())
            .map(result -> Objects.requireNonNull(result.join()))
            .toList();
    List<MachineResult.Join> joiners = nodes.subList(plan.nodeCount(), nodes.size());
    Window duringWindow = Objects.requireNonNull(windows.get(DURING));
    LoadSummary during = duringWindow.load();
    Window baseline =
        Objects.requireNonNull(windows.get(windows.containsKey(CONTROL) ? CONTROL : BEFORE));
    var transfer =
        new TransferTotals(
            nodes.stream().limit(plan.nodeCount()).map(MachineResult.Join::atStart).toList(),
            nodes.stream().map(MachineResult.Join::atEnd).toList(),
            during.durationSeconds());
    List<Double> joinerSeconds =
        joiners.stream().map(MachineResult.Join::timeToServeSeconds).toList();
    return new Joins(
        Collections.max(joinerSeconds),
        summarizeCapacity(plan, windows, results),
        plan.reads().listPeakWindows(plan.joinerCount()).stream()
            .map(peak -> summarizeReadPeak(peak, windows, results))
            .toList(),
        probe.flatMap(transfer::computeFloorSeconds).map(Json::round).orElse(null),
        probe.orElse(null),
        transfer.getLogBytesPerSecond(),
        transfer.getSnapshotBytes(),
        transfer.getUploadedCopies(),
        during.writeLatency().computeP99Ratio(baseline.load().writeLatency()),
        Json.round(during.minWritesPerSecond() / plan.saleOptions().ratePerSecond()),
        results.stream()
            .limit(plan.nodeCount())
            .map(
                result ->
                    BacklogGrowth.compute(
                        result.intervals(), baseline.range(), duringWindow.range()))
            .toList(),
        joinerSeconds,
        joiners.stream().map(MachineResult.Join::atEnd).toList());
  }

  private static @Nullable ReadCapacity summarizeCapacity(
      ClusterPlan plan, Map<String, Window> windows, List<MachineResult> results) {
    Window window = windows.get(CAPACITY);
    if (window == null) {
      return null;
    }
    return ReadCapacity.compute(
        Objects.requireNonNull(windows.get(DURING)).range().startSecond(),
        window.range(),
        plan.reads().ratePerSecond(),
        listSeatMapIntervals(results.subList(plan.nodeCount(), results.size()), CAPACITY),
        listSeatMapIntervals(results.subList(0, plan.nodeCount()), CAPACITY));
  }

  private static ReadPeak summarizeReadPeak(
      ReadPlan.PeakWindow peak, Map<String, Window> windows, List<MachineResult> results) {
    Window window = Objects.requireNonNull(windows.get(peak.name()));
    List<LoadInterval> intervals =
        ReadCapacity.mergeNodes(listSeatMapIntervals(results, peak.name()));
    return new ReadPeak(
        peak.name(), peak.replicaCount(), window.range().summarize(intervals), window.load());
  }

  private static List<List<LoadInterval>> listSeatMapIntervals(
      List<MachineResult> results, String windowName) {
    return results.stream()
        .flatMap(result -> Optional.ofNullable(result.seatMapIntervals().get(windowName)).stream())
        .toList();
  }

  /** Returns the report for a reader, in several lines. */
  public String describe(ClusterPlan plan) {
    List<String> lines = new ArrayList<>();
    windows.forEach(
        (name, window) -> {
          List<MachineUsage> nodes = window.machines().subList(0, plan.nodeCount());
          lines.add(
              JoinReport.formatLine(
                  name,
                  "%s; purchase p99 %.1f ms; %.0f us of node CPU a write",
                  window.load().describe(),
                  window.load().purchaseLatency().p99Millis(),
                  nodes.stream().mapToDouble(MachineUsage::nodeCores).sum()
                      * 1e6
                      / window.load().writesPerSecond()));
          lines.add(JoinReport.formatLine("  nodes", "%s", MachineUsage.describe(nodes)));
          if (name.equals(CONTROL) || name.equals(DURING)) {
            lines.add(
                JoinReport.formatLine(
                    "  joiners",
                    "%s",
                    MachineUsage.describe(
                        window
                            .machines()
                            .subList(plan.nodeCount(), plan.nodeCount() + plan.joinerCount()))));
          }
        });
    if (joins != null) {
      lines.add(
          JoinReport.formatLine(
              "time to serve",
              "%.1f s (first %.1f s) for %,.0f MB; floor %s s; %.2f copies uploaded; p99 ratio %.2f; slowest second %.0f%%",
              joins.timeToServeSeconds(),
              Collections.min(joins.joinerSeconds()),
              joins.snapshotBytes() / 1e6,
              JoinReport.formatFigure(joins.floorSeconds()),
              joins.uploadedCopies(),
              joins.p99Ratio(),
              100 * joins.minThroughputFraction()));
      lines.add(BacklogGrowth.describeAll(joins.backlogGrowths()));
      if (joins.capacity() != null) {
        lines.add(joins.capacity().describe());
      }
      joins.readPeaks().forEach(peak -> lines.add(peak.describe()));
      if (joins.probe() != null) {
        lines.add(JoinReport.describeRates(joins.probe(), joins.logBytesPerSecond()));
      }
    }
    errors.forEach(error -> lines.add(error.describe()));
    lines.add(JoinReport.formatLine("check", "%s", check.describe()));
    lines.add(JoinReport.describeVerdict(verified, passed, correct));
    return String.join("\n", lines);
  }
}
