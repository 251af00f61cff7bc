package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.consensus.core.ConsensusTuning;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.testing.Simulation;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.OriginStatistics;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionLimits;
import io.turnstile.transaction.readindex.ReadIndexRouting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop strict reads on every node, beside writers. Latencies are in simulated time. */
final class ReadIndexTreeTest {
  private static final double ROUND_TRIP_MILLIS = 2.5;
  private static final Duration LOAD_DURATION = Duration.ofMillis(500);
  private static final int WRITER_COUNT = 4;
  private static final int SALE_NODE_COUNT = 12;

  enum ParentFault {
    KILLED,
    PAUSED,
    SLOW,
    CUT_OFF_FROM_VOTERS
  }

  private Simulation simulation;
  private SimulatedCluster cluster;
  private final List<Long> indexLatenciesNanos = new ArrayList<>();
  private final List<Long> snapshotLatenciesNanos = new ArrayList<>();
  private final Map<Integer, List<Long>> snapshotLatenciesNanosByDepth = new TreeMap<>();
  private long acknowledgedPosition;
  private int writeCount;
  private int startedReadCount;
  private int staleIndexCount;

  @Test
  void callsToVotersDoNotGrowWithReplicas() {
    double smallClusterCallCount = countVoterCalls(12);
    double largeClusterCallCount = countVoterCalls(40);

    assertThat(largeClusterCallCount).isLessThan(1.25 * smallClusterCallCount);
    assertThat(staleIndexCount).isZero();
    assertThat(indexLatenciesNanos).hasSize(startedReadCount);
  }

  @Test
  void infrequentReadsTakeOneRoundTrip() {
    startCluster(24, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);

    runReads(cluster.getNodes(), 40, Duration.ofSeconds(1));

    assertThat(sumStatistic(OriginStatistics::getParentCallCount)).isZero();
    assertThat(getMillis(indexLatenciesNanos, 0.99)).isLessThan(1.5 * ROUND_TRIP_MILLIS);
  }

  @Test
  void relayedReadIndexesCoverAcknowledgedCommits() {
    runRelayedReadsWithUnevenLatency();

    assertThat(staleIndexCount).isZero();
    assertThat(indexLatenciesNanos).hasSize(startedReadCount);
  }

  @Test
  @WithDefect(Defect.READ_INDEX_OF_RUNNING_ROUND)
  void detectsAnAnswerFromARunningRound() {
    runRelayedReadsWithUnevenLatency();

    assertThat(staleIndexCount).isPositive();
  }

  @Test
  void followersAloneSupplyReadIndexesWhileOriginsCountMajorities() {
    runSaleWithUnevenLatency();

    assertThat(staleIndexCount).isZero();
    assertThat(indexLatenciesNanos).hasSize(startedReadCount);
  }

  @Test
  @WithDefect(Defect.READ_INDEX_OF_SLOWEST_FOLLOWER)
  void detectsTheIndexOfTheSlowestFollower() {
    runSaleWithUnevenLatency();

    assertThat(staleIndexCount).isPositive();
  }

  @Test
  void busyReplicasOfThirtyTwoNodesRarelyRelayDuringSale() {
    startCluster(32, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);

    runSale(cluster.getNodes(), 4, Duration.ofMillis(200));

    assertThat(10 * sumStatistic(OriginStatistics::getParentCallCount))
        .isLessThan(sumStatistic(OriginStatistics::getFollowerPollCount));
    assertThat(getMillis(snapshotLatenciesNanos, 0.5)).isLessThan(2.5 * ROUND_TRIP_MILLIS);
  }

  /** While its own fsync is the slowest, the sequencer does not reply early. */
  @Test
  void briefPauseOfEarlyRepliesRelaysNoRound() {
    startCluster(24, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
    cluster
        .getNodes()
        .forEach(node -> node.getProcess().setWorkerDelay(() -> Duration.ofNanos(300_000)));
    runSale(cluster.getNodes(), 4, Duration.ofMillis(200));
    long parentCallCount = sumStatistic(OriginStatistics::getParentCallCount);
    long followerPollCount = sumStatistic(OriginStatistics::getFollowerPollCount);

    cluster.findLeader().orElseThrow().getProcess().setWorkerDelay(() -> Duration.ofMillis(5));
    runSale(cluster.getNodes(), 4, Duration.ofMillis(200));

    assertThat(sumStatistic(OriginStatistics::getFollowerPollCount) - followerPollCount)
        .isLessThan(followerPollCount);
    assertThat(sumStatistic(OriginStatistics::getParentCallCount)).isEqualTo(parentCallCount);
    assertThat(staleIndexCount).isZero();
  }

  /** With two of four followers paused, no majority answers without the sequencer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void pausedFollowersDelayFewReadIndexes(int pausedCount) {
    startCluster(8, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
    // Without a spare follower, one slow fsync would delay the commit that a read waits for.
    cluster
        .getNodes()
        .forEach(node -> node.getProcess().setWorkerDelay(() -> Duration.ofNanos(300_000)));
    SimulatedNode replica =
        cluster.getNodes().stream().filter(node -> getDepth(node) == 1).findFirst().orElseThrow();
    runSale(List.of(replica), 4, Duration.ofMillis(100));
    assertThat(sumStatistic(OriginStatistics::getFollowerPollCount)).isPositive();

    cluster.getNodes().stream()
        .filter(node -> getDepth(node) == 0 && !node.equals(getParent(replica)))
        .filter(node -> !node.equals(cluster.findLeader().orElseThrow()))
        .limit(pausedCount)
        .toList()
        .forEach(follower -> follower.getProcess().setPaused(true));
    runSale(List.of(replica), 4, LOAD_DURATION);

    assertThat(indexLatenciesNanos).hasSize(startedReadCount);
    assertThat(getMillis(indexLatenciesNanos, 1)).isLessThan(16 * ROUND_TRIP_MILLIS);
    assertThat(getMillis(indexLatenciesNanos, 0.9)).isLessThan(4 * ROUND_TRIP_MILLIS);
    assertThat(staleIndexCount).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void faultyParentDelaysAReadIndexByOneTimeout(ParentFault fault) {
    startCluster(36, SimulatedCluster.MIN_DIRECT_ROUND_BUDGET);
    SimulatedNode child =
        cluster.getNodes().stream().filter(node -> getDepth(node) == 2).findFirst().orElseThrow();
    SimulatedNode parent = getParent(child);
    runReads(List.of(child), 1, Duration.ofMillis(100));

    switch (fault) {
      case KILLED -> parent.killProcess();
      case PAUSED -> parent.getProcess().setPaused(true);
      // The tail has another thread, so the child keeps this parent.
      case SLOW -> parent.getProcess().hangThread("origin");
      case CUT_OFF_FROM_VOTERS ->
          cluster.getNodes().stream()
              .filter(node -> getDepth(node) == 0)
              .toList()
              .forEach(
                  voter -> cluster.getLinks().blockDirection(parent.getHost(), voter.getHost()));
    }
    runReads(List.of(child), 1, Duration.ofSeconds(1));

    assertThat(indexLatenciesNanos).hasSize(startedReadCount);
    assertThat(getMillis(indexLatenciesNanos, 1)).isLessThan(16 * ROUND_TRIP_MILLIS);
    assertThat(getMillis(indexLatenciesNanos, 0.9)).isLessThan(6 * ROUND_TRIP_MILLIS);
    assertThat(staleIndexCount).isZero();
  }

  @Test
  void childReturnsToItsRecoveredParent() {
    startCluster(8, SimulatedCluster.MIN_DIRECT_ROUND_BUDGET);
    SimulatedNode child = cluster.getNodes().getLast();
    SimulatedNode parent = getParent(child);
    parent.getProcess().hangThread("origin");
    runReads(List.of(child), 1, Duration.ofMillis(200));
    parent.getProcess().resumeThreads();
    runReads(List.of(child), 1, Duration.ofMillis(100));
    OriginStatistics statistics = child.getCore().getOrigin().getStatistics();
    long voterCallCount = statistics.getVoterCallCount();

    runReads(List.of(child), 1, Duration.ofMillis(200));

    assertThat(statistics.getVoterCallCount()).isEqualTo(voterCallCount);
    assertThat(indexLatenciesNanos).hasSize(startedReadCount);
  }

  /** Prints the table of journal/read-index-tree.md. */
  @Test
  @EnabledIfSystemProperty(named = "readIndexNodeCounts", matches = ".+")
  void printsCallsAndLatencies() {
    for (String nodeCount : System.getProperty("readIndexNodeCounts").split(",", -1)) {
      startCluster(Integer.parseInt(nodeCount), ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
      printRow("budget", ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
      printRow("direct", Double.POSITIVE_INFINITY);
      printRow("relayed", SimulatedCluster.MIN_DIRECT_ROUND_BUDGET);
    }
  }

  /** Prints the table of journal/strict-read-latency.md. */
  @Test
  @EnabledIfSystemProperty(named = "saleNodeCounts", matches = ".+")
  void printsLatenciesDuringSale() {
    for (String nodeCount : System.getProperty("saleNodeCounts").split(",", -1)) {
      startCluster(Integer.parseInt(nodeCount), ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
      cluster.getLinks().setLatencyRange(1.2, 1.8);
      runSale(cluster.getNodes(), 0.5, Duration.ofMillis(200));
      long voterCallCount = sumStatistic(OriginStatistics::getVoterCallCount);
      long rootCallCount = countCallsToVotingParents();
      runSale(cluster.getNodes(), 0.5, LOAD_DURATION);
      double seconds = LOAD_DURATION.toMillis() / 1e3;
      System.out.printf(
          Locale.ROOT,
          "nodes=%s termCallsPerSecond=%.0f childCallsToVotersPerSecond=%.0f%n",
          nodeCount,
          (sumStatistic(OriginStatistics::getVoterCallCount) - voterCallCount) / seconds,
          (countCallsToVotingParents() - rootCallCount) / seconds);
      snapshotLatenciesNanosByDepth.forEach(
          (depth, latenciesNanos) ->
              System.out.printf(
                  Locale.ROOT,
                  "  depth=%d readCount=%d snapshotMillis=%.1f/%.1f%n",
                  depth,
                  latenciesNanos.size(),
                  getMillis(latenciesNanos, 0.5),
                  getMillis(latenciesNanos, 0.99)));
      assertThat(staleIndexCount).isZero();
    }
  }

  /** Adds open-loop writes on the first nodes, which count their majorities themselves. */
  private void runSale(
      List<SimulatedNode> readingNodes, double writeIntervalMillis, Duration duration) {
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    cluster.getNodes().stream()
        .limit(SALE_NODE_COUNT)
        .forEach(
            node -> scheduleArrivals(() -> startWrite(node, 0), writeIntervalMillis, endNanos));
    runReads(readingNodes, 0.5, duration);
  }

  private void printRow(String design, double budget) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getCore()
          .getOrigin()
          .setReadIndexRouting(
              new ReadIndexRouting(node.getCore().getTail()::getUpstreamNodeId, budget));
    }
    for (double intervalMillis : List.of(8.0, 0.25)) {
      runReads(cluster.getNodes(), intervalMillis, Duration.ofMillis(100));
      long voterCallCount = sumStatistic(OriginStatistics::getVoterCallCount);
      long rootCallCount = countCallsToVotingParents();
      runReads(cluster.getNodes(), intervalMillis, LOAD_DURATION);
      double seconds = LOAD_DURATION.toMillis() / 1e3;
      System.out.printf(
          Locale.ROOT,
          "nodes=%d design=%s readsPerNodeSecond=%.0f termCallsPerSecond=%.0f childCallsToVotersPerSecond=%.0f indexMillis=%.1f/%.1f snapshotMillis=%.1f/%.1f%n",
          cluster.getNodes().size(),
          design,
          1000 / intervalMillis,
          (sumStatistic(OriginStatistics::getVoterCallCount) - voterCallCount) / seconds,
          (countCallsToVotingParents() - rootCallCount) / seconds,
          getMillis(indexLatenciesNanos, 0.5),
          getMillis(indexLatenciesNanos, 0.99),
          getMillis(snapshotLatenciesNanos, 0.5),
          getMillis(snapshotLatenciesNanos, 0.99));
      assertThat(staleIndexCount).isZero();
    }
  }

  private void runRelayedReadsWithUnevenLatency() {
    startCluster(20, SimulatedCluster.MIN_DIRECT_ROUND_BUDGET);
    cluster.getLinks().setLatencyRange(0.1, 3);
    runReads(cluster.getNodes(), 1, LOAD_DURATION);
    assertThat(sumStatistic(OriginStatistics::getParentCallCount)).isGreaterThan(1000);
  }

  private void runSaleWithUnevenLatency() {
    startCluster(8, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
    cluster.getLinks().setLatencyRange(0.1, 6);
    runSale(cluster.getNodes(), 4, LOAD_DURATION);
    assertThat(sumStatistic(OriginStatistics::getFollowerPollCount)).isGreaterThan(300);
  }

  private long countVoterCalls(int nodeCount) {
    startCluster(nodeCount, ReadIndexRouting.DEFAULT_DIRECT_ROUND_BUDGET);
    runReads(cluster.getNodes(), 0.5, LOAD_DURATION);
    return sumStatistic(OriginStatistics::getVoterCallCount);
  }

  private long countCallsToVotingParents() {
    return cluster.getNodes().stream()
        .filter(node -> getDepth(node) == 1)
        .mapToLong(node -> node.getCore().getOrigin().getStatistics().getParentCallCount())
        .sum();
  }

  private void startCluster(int nodeCount, double directRoundBudget) {
    simulation = new Simulation(1);
    cluster =
        new SimulatedCluster(
            simulation,
            new Scenario(
                Scenario.Focus.CONSENSUS,
                1,
                4096,
                1e6,
                ChangeLogConfiguration.createDefault(1 << 30),
                ConsensusTuning.DEFAULT,
                new SequencerConfiguration(1024),
                TransactionLimits.DEFAULT));
    cluster.setDirectRoundBudget(directRoundBudget);
    cluster.getLinks().setLatencyRange(0.4 * ROUND_TRIP_MILLIS, 0.6 * ROUND_TRIP_MILLIS);
    acknowledgedPosition = 0;
    var operator = new Operator(cluster);
    for (int addedCount : List.of(1, 4, nodeCount - 5)) {
      cluster.addNodes(addedCount, 0);
      operator.waitForAll(SimulatedNode::isServing, "serve");
      // The voters are promoted, and each replica moves to its parent.
      simulation.runFor(Duration.ofSeconds(2));
    }
  }

  /** Replaces the samples by those of this load, and returns when its reads have had a second. */
  private void runReads(List<SimulatedNode> nodes, double intervalMillis, Duration duration) {
    indexLatenciesNanos.clear();
    snapshotLatenciesNanos.clear();
    snapshotLatenciesNanosByDepth.clear();
    startedReadCount = 0;
    long endNanos = simulation.getNowNanos() + duration.toNanos();
    for (int i = 0; i < WRITER_COUNT; i++) {
      startWrite(cluster.findLeader().orElseThrow(), endNanos);
    }
    nodes.forEach(node -> scheduleArrivals(() -> startRead(node), intervalMillis, endNanos));
    simulation.runFor(duration);
    var _ =
        simulation.pollUntil(
            () -> snapshotLatenciesNanos.size() == startedReadCount, Duration.ofSeconds(1));
  }

  private void scheduleArrivals(Runnable action, double intervalMillis, long endNanos) {
    var _ =
        simulation.schedule(
            Duration.ofNanos(
                (long) (1e6 * intervalMillis * simulation.getRandom().nextExponential())),
            () -> {
              if (simulation.getNowNanos() < endNanos) {
                action.run();
                scheduleArrivals(action, intervalMillis, endNanos);
              }
            });
  }

  /** Checks the index itself: a snapshot is often newer than its index, which hides a stale one. */
  private void startRead(SimulatedNode node) {
    long startNanos = simulation.getNowNanos();
    long requiredPosition = acknowledgedPosition;
    startedReadCount++;
    List<Long> depthLatenciesNanos =
        snapshotLatenciesNanosByDepth.computeIfAbsent(getDepth(node), _ -> new ArrayList<>());
    var _ =
        node.runCommand(
            core ->
                core.getOrigin()
                    .requestReadIndex()
                    .thenCompose(
                        position -> {
                          indexLatenciesNanos.add(simulation.getNowNanos() - startNanos);
                          staleIndexCount += position < requiredPosition ? 1 : 0;
                          return core.getOrigin()
                              .begin(new Freshness.Validated(new LogPosition(position)));
                        })
                    .thenAccept(
                        transaction -> {
                          snapshotLatenciesNanos.add(simulation.getNowNanos() - startNanos);
                          depthLatenciesNanos.add(snapshotLatenciesNanos.getLast());
                          transaction.close();
                        }));
  }

  private void startWrite(SimulatedNode node, long endNanos) {
    var _ =
        node.runCommand(
                core ->
                    core.getOrigin()
                        .begin(
                            new Freshness.Validated(LogPosition.ZERO),
                            ClientHistory.create(_ -> true))
                        .thenCompose(
                            transaction -> {
                              recordWrite(transaction);
                              return transaction
                                  .commit()
                                  .whenComplete((_, _) -> transaction.close());
                            }))
            .thenAccept(
                position -> {
                  acknowledgedPosition = Math.max(acknowledgedPosition, position.value());
                  if (simulation.getNowNanos() < endNanos) {
                    startWrite(node, endNanos);
                  }
                });
  }

  private void recordWrite(Transaction transaction) {
    var recorded = new RecordedTransaction(transaction);
    recorded.put(TimedWrites.createKey(writeCount++), new byte[] {1});
    cluster.getModel().recordSubmission(transaction.getLogKey(), recorded.getAccesses());
  }

  private long sumStatistic(ToLongFunction<OriginStatistics> statistic) {
    return cluster.listRunningNodes().stream()
        .mapToLong(node -> statistic.applyAsLong(node.getCore().getOrigin().getStatistics()))
        .sum();
  }

  private SimulatedNode getParent(SimulatedNode child) {
    int parentNodeId = child.getCore().getTail().getUpstreamNodeId().orElseThrow();
    return cluster.getNodes().stream()
        .filter(node -> node.getHeldNodeId() == parentNodeId)
        .findFirst()
        .orElseThrow();
  }

  private int getDepth(SimulatedNode node) {
    OptionalInt parentNodeId = node.getCore().getTail().getUpstreamNodeId();
    return parentNodeId.isEmpty() ? 0 : 1 + getDepth(getParent(node));
  }

  private static double getMillis(List<Long> latenciesNanos, double quantile) {
    List<Long> sorted = latenciesNanos.stream().sorted().toList();
    return sorted.get((int) (quantile * (sorted.size() - 1))) / 1e6;
  }
}
