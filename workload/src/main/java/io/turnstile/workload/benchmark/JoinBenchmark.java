package io.turnstile.workload.benchmark;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.benchmark.JoinProgress.Window;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.SaleChecker;
import io.turnstile.workload.check.Violation;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.WriterHistory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs the sale, joins replicas under that load, and checks them. Use an instance once. */
public final class JoinBenchmark {
  private static final double MAX_BASELINE_BACKLOG_MILLIS = 100;

  private final Deployment deployment;
  private final JoinPlan plan;
  private final Consumer<JoinProgress> progressListener;
  private final int nodeCount;
  private final int joinerCount;
  private final NodeMonitor monitor;
  private final List<JoinerObserver> observers = new CopyOnWriteArrayList<>();
  private long joinSecond;
  private Optional<NewReplicaProbe> replicaProbe = Optional.empty();

  private final List<SeatMapLoad> seatMapLoads = new ArrayList<>();
  private Optional<ReadCapacity> capacity = Optional.empty();

  /** Evaluated after the load, so that the sale's writes that end after a window count. */
  private final List<Supplier<ReadPeak>> readPeaks = new ArrayList<>();

  /** The epoch second whose progress is reported next. */
  private long second;

  /** What is known when the load stops. */
  private record Measurement(
      long joinEndSecond,
      long afterStartSecond,
      long endSecond,
      List<NodeSample> nodesAtJoinStart,
      List<NodeSample> nodesAtJoinEnd,
      List<OptionalLong> servingMicros) {}

  public JoinBenchmark(
      Deployment deployment, JoinPlan plan, Consumer<JoinProgress> progressListener) {
    this.deployment = deployment;
    this.plan = plan;
    this.progressListener = progressListener;
    nodeCount = deployment.getExistingNodes().size();
    joinerCount = deployment.getJoiners().size();
    monitor = new NodeMonitor(deployment);
  }

  public JoinReport run() {
    long logicalBytes = readLogicalBytes();
    SaleWorkload workload =
        SaleWorkload.create(deployment.getExistingNodes().getFirst(), plan.saleOptions());
    if (!deployment.isPostgres() && plan.after().toSeconds() >= NewReplicaProbe.DURATION_SECONDS) {
      replicaProbe = Optional.of(new NewReplicaProbe(deployment, plan.saleOptions()));
    }
    List<WriterHistory> histories =
        Stream.concat(
                workload.histories().stream(),
                replicaProbe.stream().flatMap(NewReplicaProbe::listHistories))
            .toList();
    long leadSeconds = plan.warmup().toSeconds() + plan.before().toSeconds();
    joinSecond = plan.joinEpochSecond().orElse(EpochClock.getSeconds() + 1 + leadSeconds);
    long baselineSecond = joinSecond - plan.before().toSeconds();
    if (baselineSecond <= EpochClock.getSeconds()) {
      throw new WorkloadException(
          "the join time %d is %d s from now; expected more than the baseline's %d s"
              .formatted(
                  joinSecond, joinSecond - EpochClock.getSeconds(), plan.before().toSeconds()));
    }
    EpochClock.sleepUntil((joinSecond - leadSeconds - 1) * EpochClock.MICROS_PER_SECOND);
    IntStream.range(0, nodeCount).forEach(monitor::startSampling);
    OfferedRate rate = getOfferedRate();
    var generator =
        LoadGenerator.start(
            deployment.getExistingNodes(),
            workload.clientGroups(),
            baselineSecond,
            second -> rate.getRate(second) / rate.fullPerSecond());
    try (monitor) {
      Measurement measurement = measure(generator, histories);
      generator.finishAt(measurement.endSecond());
      return createReport(generator, measurement, histories, logicalBytes);
    } finally {
      observers.forEach(JoinerObserver::close);
      replicaProbe.ifPresent(NewReplicaProbe::close);
      seatMapLoads.forEach(SeatMapLoad::close);
      generator.close();
    }
  }

  private OfferedRate getOfferedRate() {
    double fullRate = plan.saleOptions().ratePerSecond();
    return new OfferedRate(
        plan.initialRatePerSecond().isPresent() ? plan.initialRatePerSecond().getAsInt() : fullRate,
        fullRate,
        joinSecond + JoinPlan.RISE_DELAY_SECONDS);
  }

  private long readLogicalBytes() {
    SqlEndpoint endpoint = deployment.getExistingNodes().getFirst();
    try (Connection connection = endpoint.connect(SqlEndpoint.TRANSACTION_TIMEOUT)) {
      return SaleLoader.readLogicalBytes(connection);
    } catch (SQLException exception) {
      throw new WorkloadException(
          "cannot read the sale of `workload init` on " + endpoint, exception);
    }
  }

  private Measurement measure(LoadGenerator generator, List<WriterHistory> histories) {
    second = EpochClock.getSeconds();
    reportUntil(generator, joinSecond - plan.before().toSeconds(), Window.WARMUP);
    reportUntil(generator, joinSecond - 1, Window.BEFORE);
    Future<List<NodeSample>> nodesAtJoinStart =
        Tasks.start("joiner-starter", () -> startJoiners(histories));
    reportSecond(generator, Window.BEFORE);
    long deadlineSecond =
        getStartMicros(joinerCount - 1) / EpochClock.MICROS_PER_SECOND + plan.timeout().toSeconds();
    do {
      reportSecond(generator, Window.DURING);
    } while (countServing() < joinerCount
        && second < deadlineSecond
        && nodesAtJoinStart.state() != Future.State.FAILED);
    long joinEndSecond = second;
    List<NodeSample> startSamples = Tasks.getResult(nodesAtJoinStart);
    List<OptionalLong> servingMicros =
        observers.stream().map(JoinerObserver::getServingMicros).toList();
    Future<List<NodeSample>> endSamples =
        Tasks.start("end-sampler", () -> monitor.takeSamples(0, nodeCount + joinerCount));
    if (replicaProbe.isPresent() && servingMicros.stream().allMatch(OptionalLong::isPresent)) {
      probeLastJoiner(generator, replicaProbe.get(), findLastJoiner(servingMicros));
      plan.reads().listPeakWindows(joinerCount).forEach(window -> measurePeak(generator, window));
      // The second in which the extra clients have stopped still had their load.
      reportUntil(generator, EpochClock.getSeconds() + 1, Window.PROBE);
    }
    long afterStartSecond = second;
    reportUntil(generator, afterStartSecond + plan.after().toSeconds(), Window.AFTER);
    return new Measurement(
        joinEndSecond,
        afterStartSecond,
        second,
        startSamples,
        Tasks.getResult(endSamples),
        servingMicros);
  }

  private void probeLastJoiner(LoadGenerator generator, NewReplicaProbe probe, SqlEndpoint joiner) {
    probe.start(joiner, second);
    ReadPlan reads = plan.reads();
    if (reads.capacity().isPositive()) {
      var range = TimeRange.create(second + 1, reads.capacity());
      List<SqlEndpoint> nodes = List.of(joiner, deployment.getExistingNodes().getLast());
      List<List<LoadInterval>> intervals =
          readSeatMaps(generator, nodes, range, reads.ratePerSecond(), Optional.empty());
      capacity =
          Optional.of(
              ReadCapacity.compute(
                  joinSecond,
                  range,
                  reads.ratePerSecond(),
                  intervals.subList(0, 1),
                  intervals.subList(1, 2)));
    }
    reportUntil(generator, probe.getEndSecond(), Window.PROBE);
    probe.finish();
  }

  private void measurePeak(LoadGenerator generator, ReadPlan.PeakWindow window) {
    var range = TimeRange.create(EpochClock.getSeconds() + 2, plan.reads().peak());
    List<SqlEndpoint> replicas = deployment.getJoiners().subList(0, window.replicaCount());
    List<List<LoadInterval>> intervals =
        readSeatMaps(generator, replicas, range, 0, window.maxStaleness());
    readPeaks.add(
        () ->
            new ReadPeak(
                window.name(),
                window.replicaCount(),
                range.summarize(ReadCapacity.mergeNodes(intervals)),
                range.summarize(generator.getIntervals())));
  }

  private List<List<LoadInterval>> readSeatMaps(
      LoadGenerator generator,
      List<SqlEndpoint> nodes,
      TimeRange range,
      double ratePerSecond,
      Optional<Duration> maxStaleness) {
    var load =
        new SeatMapLoad(
            deployment.getExistingNodes().getFirst(),
            nodes,
            range,
            ratePerSecond,
            plan.reads().clientCount(),
            maxStaleness);
    seatMapLoads.add(load);
    reportUntil(generator, range.endSecond(), Window.PROBE);
    return load.finish();
  }

  private SqlEndpoint findLastJoiner(List<OptionalLong> servingMicros) {
    OptionalLong lastMicros =
        Collections.max(servingMicros, Comparator.comparingLong(OptionalLong::getAsLong));
    return deployment.getJoiners().get(servingMicros.indexOf(lastMicros));
  }

  /** Starts each joiner on time, and returns the existing nodes' samples from just before. */
  private List<NodeSample> startJoiners(List<WriterHistory> histories) {
    EpochClock.sleepUntil(getStartMicros(0));
    List<NodeSample> samples =
        IntStream.range(0, nodeCount).mapToObj(monitor::getLatestSample).toList();
    // All observers together open at most 1,000 connections a second.
    long pollIntervalMicros = Math.max(JoinerObserver.POLL_INTERVAL_MICROS, joinerCount * 1000L);
    int groupSize = plan.stagger().isZero() ? joinerCount : 1;
    for (int firstIndex = 0; firstIndex < joinerCount; firstIndex += groupSize) {
      EpochClock.sleepUntil(getStartMicros(firstIndex));
      for (int index = firstIndex; index < firstIndex + groupSize; index++) {
        SqlEndpoint joiner = deployment.getJoiners().get(index);
        int nodeIndex = nodeCount + index;
        observers.add(
            deployment.isPostgres()
                ? new StandbyObserver(joiner, histories.getFirst())
                : new FirstReadObserver(
                    joiner,
                    getStartMicros(index),
                    histories,
                    pollIntervalMicros,
                    () -> isCopyNearlyDone(nodeIndex)));
        monitor.startSampling(nodeIndex);
      }
      deployment.startJoiners(groupSize);
    }
    return samples;
  }

  private boolean isCopyNearlyDone(int nodeIndex) {
    NodeSample sample = monitor.getLatestSample(nodeIndex);
    return sample.copiedBytes() > 0.9 * sample.totalBytes();
  }

  private long getStartMicros(int joinerIndex) {
    return joinSecond * EpochClock.MICROS_PER_SECOND
        + joinerIndex * TimeUnit.MICROSECONDS.convert(plan.stagger());
  }

  private int countServing() {
    return (int)
        observers.stream().filter(observer -> observer.getServingMicros().isPresent()).count();
  }

  private void reportUntil(LoadGenerator generator, long endSecond, Window window) {
    while (second < endSecond) {
      reportSecond(generator, window);
    }
  }

  private void reportSecond(LoadGenerator generator, Window window) {
    LoadSummary load = generator.summarize(second, second + 1);
    deployment.checkRunning();
    List<Double> fractions = new ArrayList<>();
    for (int index = 0; index < joinerCount; index++) {
      NodeSample sample = monitor.getLatestSample(nodeCount + index);
      boolean isServing =
          index < observers.size() && observers.get(index).getServingMicros().isPresent();
      double copiedFraction = (double) sample.copiedBytes() / Math.max(1, sample.totalBytes());
      fractions.add(isServing ? 1 : Json.round(Math.min(0.99, copiedFraction)));
    }
    progressListener.accept(
        new JoinProgress(++second - joinSecond, window, load, countServing(), fractions));
  }

  private CheckResult checkFinalState(Measurement measurement, List<WriterHistory> histories) {
    List<SqlEndpoint> endpoints = new ArrayList<>(deployment.getExistingNodes());
    List<CheckResult> results = new ArrayList<>();
    long primaryLogBytes = monitor.takeSamples(0, 1).getFirst().logBytesAppended();
    for (int index = 0; index < joinerCount; index++) {
      SqlEndpoint joiner = deployment.getJoiners().get(index);
      if (measurement.servingMicros().get(index).isEmpty()) {
        results.add(
            CheckResult.createFailure(
                joiner + " did not serve in time: " + observers.get(index).getLastError()));
        continue;
      }
      if (deployment.isPostgres()) {
        StandbyObserver.waitUntilReplayed(joiner, primaryLogBytes, plan.timeout());
      }
      endpoints.add(joiner);
    }
    results.add(SaleChecker.checkNodes(endpoints, histories));
    return CheckResult.combine(results);
  }

  private JoinReport createReport(
      LoadGenerator generator,
      Measurement measurement,
      List<WriterHistory> histories,
      long logicalBytes) {
    CheckResult firstReadCheck =
        CheckResult.combine(Tasks.mapInParallel(observers, JoinerObserver::checkFirstReads));
    CheckResult finalCheck = checkFinalState(measurement, histories);
    Optional<Boolean> verified = deployment.verify();

    long baselineSecond = joinSecond - plan.before().toSeconds();
    LoadSummary before = generator.summarize(baselineSecond, joinSecond);
    LoadSummary during = generator.summarize(joinSecond, measurement.joinEndSecond());
    LoadSummary whole = generator.summarize(baselineSecond, Long.MAX_VALUE);
    var transfer =
        new TransferTotals(
            measurement.nodesAtJoinStart(), measurement.nodesAtJoinEnd(), during.durationSeconds());
    Optional<Double> timeToServe =
        measurement.servingMicros().stream().allMatch(OptionalLong::isPresent)
            ? measurement.servingMicros().stream()
                .map(OptionalLong::getAsLong)
                .max(Long::compare)
                .map(micros -> getSecondsSinceStart(0, micros))
            : Optional.empty();
    Optional<Double> floor = plan.probeResult().flatMap(transfer::computeFloorSeconds);
    boolean isPostgres = deployment.isPostgres();
    OfferedRate rate = getOfferedRate();
    List<LoadSummary> loads =
        Stream.of(
                Stream.of(whole),
                replicaProbe.stream().flatMap(NewReplicaProbe::summarizeAll),
                seatMapLoads.stream().map(SeatMapLoad::summarizeWrites))
            .flatMap(summaries -> summaries)
            .toList();
    long refusedWriteCount = loads.stream().mapToLong(LoadSummary::refusedWriteCount).sum();
    long unknownWriteCount = loads.stream().mapToLong(LoadSummary::unknownWriteCount).sum();
    boolean isCorrect =
        firstReadCheck.isPassed()
            && finalCheck.isPassed()
            && verified.orElse(true)
            && refusedWriteCount + unknownWriteCount == 0;
    BacklogGrowth backlogGrowth =
        BacklogGrowth.compute(
            generator.getIntervals(),
            new TimeRange(baselineSecond, joinSecond),
            new TimeRange(joinSecond, measurement.joinEndSecond()));
    boolean isRateSustained =
        rate.isSustained(before, baselineSecond)
            && rate.isSustained(during, joinSecond)
            && backlogGrowth.isBounded();
    double minThroughputFraction =
        LongStream.range(joinSecond, measurement.joinEndSecond())
            .mapToDouble(
                epochSecond ->
                    generator.summarize(epochSecond, epochSecond + 1).writesPerSecond()
                        / rate.getRate(epochSecond))
            .min()
            .orElseThrow();
    return new JoinReport(
        isCorrect && isRateSustained,
        isCorrect,
        isRateSustained,
        isPostgres ? "postgresql" : "turnstile",
        nodeCount,
        joinerCount,
        rate.fullPerSecond(),
        timeToServe.orElse(null),
        floor.map(Json::round).orElse(null),
        floor
            .flatMap(floorSeconds -> timeToServe.map(seconds -> Json.round(seconds / floorSeconds)))
            .orElse(null),
        plan.probeResult().orElse(null),
        transfer.getLogBytesPerSecond(),
        logicalBytes,
        transfer.getDiskBytes(),
        transfer.getSnapshotBytes(),
        isPostgres ? null : transfer.getUploadedBytes(),
        isPostgres ? null : transfer.getUploadedCopies(),
        monitor.getPeakResidentBytes(0, nodeCount),
        monitor.getPeakResidentBytes(nodeCount, joinerCount),
        before.maxBacklogMillis() > MAX_BASELINE_BACKLOG_MILLIS,
        during.writeLatency().computeP99Ratio(before.writeLatency()),
        Json.round(minThroughputFraction),
        backlogGrowth,
        refusedWriteCount,
        loads.stream().mapToLong(LoadSummary::expiredWriteCount).sum(),
        loads.stream().mapToLong(LoadSummary::serverErrorWriteCount).sum(),
        unknownWriteCount,
        whole.outOfOrderPerThousand(),
        firstReadCheck.getCount(Violation.MISSING_TRANSACTION)
            + finalCheck.getCount(Violation.MISSING_TRANSACTION),
        firstReadCheck.getCount(Violation.REPEATED_WRITE)
            + finalCheck.getCount(Violation.REPEATED_WRITE),
        firstReadCheck,
        finalCheck,
        verified.orElse(null),
        before,
        during,
        generator.summarize(measurement.afterStartSecond(), measurement.endSecond()),
        replicaProbe.flatMap(NewReplicaProbe::summarize).orElse(null),
        capacity.orElse(null),
        readPeaks.stream().map(Supplier::get).toList(),
        generator.getErrors(),
        IntStream.range(0, joinerCount)
            .mapToObj(index -> describeJoiner(measurement, index))
            .toList());
  }

  private JoinReport.Joiner describeJoiner(Measurement measurement, int index) {
    NodeSample sample = measurement.nodesAtJoinEnd().get(nodeCount + index);
    OptionalLong servingMicros = measurement.servingMicros().get(index);
    return new JoinReport.Joiner(
        deployment.getJoiners().get(index).toString(),
        getSecondsSinceStart(0, getStartMicros(index)),
        servingMicros.isPresent() ? getSecondsSinceStart(index, servingMicros.getAsLong()) : null,
        sample.snapshotBytesSent(),
        sample.snapshotBytesReceived(),
        sample.reusedBytes(),
        sample.copyRestartCount(),
        sample.phaseMillis());
  }

  private double getSecondsSinceStart(int joinerIndex, long epochMicros) {
    return Json.round((epochMicros - getStartMicros(joinerIndex)) / 1e6);
  }
}
