package io.turnstile.workload.benchmark;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Json;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.check.SaleChecker;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadInterval;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.machine.MachineSample;
import io.turnstile.workload.machine.Rendezvous;
import io.turnstile.workload.probe.Probe;
import io.turnstile.workload.probe.ProbeResult;
import io.turnstile.workload.sale.HistoryFile;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.WriterHistory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One machine's part in the main job on separate machines. All machines run the same steps, and
 * agree on the start of each at a {@link Rendezvous}. Use an instance once.
 */
public final class ClusterBenchmark {
  /** Each poll costs the joiner's machine both sides of a TLS handshake. */
  private static final long POLL_INTERVAL_MICROS = 50_000;

  /** Lets a backlog of one window drain before the next. */
  private static final int WINDOW_GAP_SECONDS = 2;

  private static final Duration READER_WARMUP = Duration.ofSeconds(5);

  /**
   * The addresses of all machines.
   *
   * @param sqlEndpoints the existing nodes, then the joiners
   * @param probes the joiners' probes
   */
  public record Addresses(List<SqlEndpoint> sqlEndpoints, List<InetSocketAddress> probes) {}

  private final ClusterPlan plan;
  private final int machineIndex;
  private final Addresses addresses;
  private final MachineNode node;
  private final Rendezvous rendezvous;
  private final Consumer<String> progressListener;
  private final Map<String, TimeRange> windows = new LinkedHashMap<>();
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final List<WriterHistory> ownHistories = new ArrayList<>();
  private final Map<String, List<LoadInterval>> seatMapIntervals = new LinkedHashMap<>();
  private long failedMarkerWriteCount;

  /** Empty until the load has ended. */
  private final List<WriterHistory> allHistories = new ArrayList<>();

  private Optional<FirstReadObserver> observer = Optional.empty();
  private Optional<ProbeResult> probeResult = Optional.empty();
  private MachineResult.@Nullable Join join;

  public ClusterBenchmark(
      ClusterPlan plan,
      int machineIndex,
      Addresses addresses,
      MachineNode node,
      Rendezvous rendezvous,
      Consumer<String> progressListener) {
    this.plan = plan;
    this.machineIndex = machineIndex;
    this.addresses = addresses;
    this.node = node;
    this.rendezvous = rendezvous;
    this.progressListener = progressListener;
  }

  /** Starts the existing nodes. The first machine runs {@code loader} unless they have data. */
  public void startCluster(Consumer<List<SqlEndpoint>> loader) throws IOException {
    boolean isLoaded = rendezvous.exchangeValues(node.hasData(), Boolean.class).getFirst();
    int firstNodeCount = isLoaded ? plan.nodeCount() : plan.loadNodeCount();
    startNodes(0, firstNodeCount);
    if (machineIndex == 0 && !isLoaded) {
      loader.accept(addresses.sqlEndpoints().subList(0, firstNodeCount));
    }
    rendezvous.awaitAllMachines();
    startNodes(firstNodeCount, plan.nodeCount());
    progressListener.accept(plan.nodeCount() + " nodes are serving");
  }

  private void startNodes(int firstIndex, int endIndex) throws IOException {
    if (machineIndex >= firstIndex && machineIndex < endIndex) {
      node.start();
      waitUntilServing(node::isServing);
    }
    rendezvous.awaitAllMachines();
  }

  private void waitUntilServing(BooleanSupplier isServing) {
    long deadlineSecond = EpochClock.getSeconds() + plan.timeout().toSeconds();
    while (!isServing.getAsBoolean()) {
      node.checkRunning();
      if (EpochClock.getSeconds() > deadlineSecond) {
        throw new WorkloadException("the node does not serve after timeout=" + plan.timeout());
      }
      EpochClock.sleepMicros(POLL_INTERVAL_MICROS);
    }
  }

  /** Runs the load through all windows. Only a joiner's machine uses its {@code probe}. */
  public void measure(Probe probe) throws IOException, InterruptedException {
    prepareJoiners();
    warmReaders();
    Duration warmup = plan.warmup().plus(plan.absence().orElse(Duration.ZERO));
    long startSecond = startLoad(/* isClosedLoop= */ false, warmup.toSeconds());
    try (var generator = generators.getLast()) {
      awaitWindow(ClusterReport.BEFORE, startSecond, plan.before());
      if (plan.joinerCount() > 1 && plan.control().isPositive()) {
        runControl(probe);
      }
      if (plan.joinerCount() > 0) {
        awaitWindow("after", runReads(runJoins()), plan.after());
      }
      generator.finishAt(EpochClock.getSeconds());
    }
    if (plan.peak().isPositive()) {
      long peakSecond = startLoad(/* isClosedLoop= */ true, WINDOW_GAP_SECONDS);
      try (var _ = generators.getLast()) {
        awaitWindow(ClusterReport.PEAK, peakSecond, plan.peak());
      }
    }
  }

  /** Keeps the compilation of the readers' own code out of a joiner's latency. */
  private void warmReaders() {
    if (plan.joinerCount() > 0 && plan.reads().capacity().isPositive()) {
      var range = TimeRange.create(rendezvous.awaitAllMachines(), READER_WARMUP);
      SqlEndpoint existingNode = addresses.sqlEndpoints().get(machineIndex % plan.nodeCount());
      var _ = readSeatMaps(existingNode, range, plan.reads().ratePerSecond(), Optional.empty());
    }
  }

  /** Runs the windows of the {@link ReadPlan}, and returns the epoch second after them. */
  private long runReads(long firstSecond) {
    ReadPlan reads = plan.reads();
    long nextSecond = firstSecond;
    if (reads.capacity().isPositive()) {
      nextSecond =
          runReadWindow(
              ClusterReport.CAPACITY,
              TimeRange.create(nextSecond + 1, reads.capacity()),
              plan.isExistingNode(machineIndex) || plan.isJoiner(machineIndex),
              reads.ratePerSecond(),
              Optional.empty());
    }
    for (ReadPlan.PeakWindow window : reads.listPeakWindows(plan.joinerCount())) {
      nextSecond =
          runReadWindow(
              window.name(),
              TimeRange.create(nextSecond + WINDOW_GAP_SECONDS, reads.peak()),
              plan.isJoiner(machineIndex)
                  && machineIndex - plan.nodeCount() < window.replicaCount(),
              0,
              window.maxStaleness());
    }
    return nextSecond;
  }

  private long runReadWindow(
      String name,
      TimeRange range,
      boolean hasReaders,
      double ratePerSecond,
      Optional<Duration> maxStaleness) {
    if (hasReaders) {
      seatMapIntervals.put(
          name, readSeatMaps(getOwnEndpoint(), range, ratePerSecond, maxStaleness));
    }
    awaitWindow(name, range);
    return rendezvous.awaitAllMachines();
  }

  private List<LoadInterval> readSeatMaps(
      SqlEndpoint readNode,
      TimeRange range,
      double ratePerSecond,
      Optional<Duration> maxStaleness) {
    SqlEndpoint writeNode = addresses.sqlEndpoints().get((machineIndex + 1) % plan.nodeCount());
    try (var load =
        new SeatMapLoad(
            writeNode,
            List.of(readNode),
            range,
            ratePerSecond,
            plan.reads().clientCount(),
            maxStaleness)) {
      List<LoadInterval> intervals = load.finish().getFirst();
      LoadSummary writes = load.summarizeWrites();
      failedMarkerWriteCount += writes.refusedWriteCount() + writes.unknownWriteCount();
      return intervals;
    }
  }

  private void prepareJoiners() throws IOException, InterruptedException {
    if (plan.isJoiner(machineIndex)) {
      node.deleteData();
    }
    if (plan.absence().isPresent()) {
      startNodes(plan.nodeCount(), plan.nodeCount() + plan.joinerCount());
      if (plan.isJoiner(machineIndex)) {
        node.stop();
      }
    }
  }

  /**
   * Starts this machine's clients, if any, and returns the epoch second at which the warm-up ends.
   */
  private long startLoad(boolean isClosedLoop, long warmupSeconds) {
    List<SqlEndpoint> endpoints =
        plan.isExistingNode(machineIndex)
            ? List.of(getOwnEndpoint())
            : addresses.sqlEndpoints().subList(0, plan.nodeCount());
    Optional<SaleWorkload> workload =
        plan.getLoadShare(machineIndex, isClosedLoop)
            .map(share -> SaleWorkload.create(endpoints.getFirst(), share));
    workload.map(SaleWorkload::histories).ifPresent(ownHistories::addAll);
    long warmupEndSecond = rendezvous.awaitAllMachines() + warmupSeconds;
    generators.add(
        LoadGenerator.start(
            endpoints,
            workload.map(SaleWorkload::clientGroups).orElse(List.of()),
            warmupEndSecond));
    return warmupEndSecond;
  }

  private SqlEndpoint getOwnEndpoint() {
    return addresses.sqlEndpoints().get(machineIndex);
  }

  private void awaitWindow(String name, long startSecond, Duration duration) {
    awaitWindow(name, TimeRange.create(startSecond, duration));
  }

  private void awaitWindow(String name, TimeRange range) {
    windows.put(name, range);
    progressListener.accept(name + ": " + range);
    var _ = generators.getLast().summarize(range.endSecond(), range.endSecond());
  }

  /**
   * The joiners' machines use their links and disks as in a copy, but never contact the cluster.
   */
  private void runControl(Probe probe) {
    long startSecond = rendezvous.awaitAllMachines();
    ProbeResult ownResult =
        plan.isJoiner(machineIndex)
            ? probe.measure(
                addresses.probes(),
                startSecond * EpochClock.MICROS_PER_SECOND,
                plan.control().dividedBy(2))
            : new ProbeResult(0, 0);
    // The probes connect in their first second.
    awaitWindow(ClusterReport.CONTROL, startSecond + 1, plan.control());
    probeResult =
        Optional.of(
            ProbeResult.combineMachines(
                rendezvous
                    .exchangeValues(ownResult, ProbeResult.class)
                    .subList(plan.nodeCount(), plan.nodeCount() + plan.joinerCount())));
  }

  /** Returns the first epoch second at whose start all joiners serve. */
  private long runJoins() throws IOException {
    long startSecond = rendezvous.awaitAllMachines() + WINDOW_GAP_SECONDS;
    long startMicros = startSecond * EpochClock.MICROS_PER_SECOND;
    progressListener.accept("the joiners start at " + startSecond);
    EpochClock.sleepUntil(startMicros);
    NodeSample startSample = takeNodeSample();
    double timeToServeSeconds = 0;
    if (plan.isJoiner(machineIndex)) {
      node.start();
      var firstReads =
          new FirstReadObserver(
              getOwnEndpoint(), startMicros, allHistories, POLL_INTERVAL_MICROS, () -> false);
      observer = Optional.of(firstReads);
      waitUntilServing(() -> firstReads.getServingMicros().isPresent());
      timeToServeSeconds =
          Json.round((firstReads.getServingMicros().orElseThrow() - startMicros) / 1e6);
    }
    long endSecond = rendezvous.awaitAllMachines();
    awaitWindow(ClusterReport.DURING, startSecond, Duration.ofSeconds(endSecond - startSecond));
    join = new MachineResult.Join(startSample, takeNodeSample(), timeToServeSeconds);
    return endSecond;
  }

  private NodeSample takeNodeSample() {
    return node.takeSample().orElse(NodeSample.EMPTY);
  }

  /** Checks every node against the histories of all machines, and removes the joiners. */
  public ClusterReport checkAndReport(Supplier<List<MachineSample>> samples)
      throws IOException, InterruptedException {
    progressListener.accept("checking");
    long clockSkewMicros = rendezvous.measureClockSkewMicros();
    for (byte[] bytes : rendezvous.exchangeBytes(HistoryFile.encode(ownHistories))) {
      allHistories.addAll(HistoryFile.decode(bytes));
    }
    allHistories.forEach(history -> history.widenAttempts(clockSkewMicros));
    List<Supplier<CheckResult>> checks = new ArrayList<>();
    observer.ifPresent(firstReads -> checks.add(firstReads::checkFirstReads));
    if (machineIndex < addresses.sqlEndpoints().size()) {
      checks.add(() -> SaleChecker.checkNodes(List.of(getOwnEndpoint()), allHistories));
    }
    var ownResult =
        new MachineResult(
            generators.stream().flatMap(generator -> generator.getIntervals().stream()).toList(),
            seatMapIntervals,
            failedMarkerWriteCount,
            generators.stream().flatMap(generator -> generator.getErrors().stream()).toList(),
            samples.get(),
            join,
            CheckResult.combine(Tasks.mapInParallel(checks, Supplier::get)));
    boolean isVerified =
        rendezvous
            .exchangeValues(machineIndex == 0 && node.verifyCluster(), Boolean.class)
            .getFirst();
    List<MachineResult> results = rendezvous.exchangeValues(ownResult, MachineResult.class);
    if (plan.isJoiner(machineIndex)) {
      node.leaveCluster();
    }
    rendezvous.awaitAllMachines();
    return ClusterReport.create(plan, windows, results, probeResult, isVerified);
  }
}
