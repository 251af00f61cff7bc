package io.turnstile.workload.benchmark;

import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.load.LoadSummary;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import io.turnstile.workload.sale.WriterHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Compares the last joiner with an existing node, right after it begins to serve. Each gets one
 * node's share of the sale at the same time, from clients whose code the benchmark has warmed.
 */
final class NewReplicaProbe implements AutoCloseable {
  static final int DURATION_SECONDS = 5;

  private final SqlEndpoint existingNode;
  private final SaleWorkload replicaWorkload;
  private final SaleWorkload existingWorkload;
  private final List<LoadGenerator> generators = new ArrayList<>();
  private long startSecond;

  /** Allocates the writers, so that their histories can be checked with the others. */
  NewReplicaProbe(Deployment deployment, SaleOptions sale) {
    existingNode = deployment.getExistingNodes().getLast();
    int nodeCount = deployment.getExistingNodes().size();
    var share =
        new SaleOptions(
            sale.mix(),
            sale.ratePerSecond() / (nodeCount + deployment.getJoiners().size()),
            Math.max(1, sale.clientCount() / nodeCount),
            0,
            sale.maxStaleness(),
            sale.isolation());
    replicaWorkload = SaleWorkload.create(existingNode, share);
    existingWorkload = SaleWorkload.create(existingNode, share);
  }

  Stream<WriterHistory> listHistories() {
    return Stream.concat(
        replicaWorkload.histories().stream(), existingWorkload.histories().stream());
  }

  /** Connects the clients during {@code currentSecond}, and starts their load at its end. */
  void start(SqlEndpoint replica, long currentSecond) {
    startSecond = currentSecond + 1;
    generators.add(
        LoadGenerator.startAt(List.of(replica), replicaWorkload.clientGroups(), startSecond));
    generators.add(
        LoadGenerator.startAt(List.of(existingNode), existingWorkload.clientGroups(), startSecond));
    generators.forEach(generator -> generator.endArrivalsAt(getEndSecond()));
  }

  /**
   * Waits for every write that was due in the window, so that a stalled replica shows its delay.
   */
  void finish() {
    generators.forEach(generator -> generator.finishAt(getEndSecond()));
  }

  /** Returns the epoch second at which the measured load ends. */
  long getEndSecond() {
    return startSecond + DURATION_SECONDS;
  }

  /** Returns empty if the probe was not started. Call it after {@link #finish}. */
  Optional<JoinReport.NewReplica> summarize() {
    if (generators.isEmpty()) {
      return Optional.empty();
    }
    LoadSummary replica = generators.getFirst().summarize(startSecond, getEndSecond());
    LoadSummary existing = generators.getLast().summarize(startSecond, getEndSecond());
    return Optional.of(
        new JoinReport.NewReplica(
            replica.writeLatency(),
            existing.writeLatency(),
            replica.writeLatency().computeP99Ratio(existing.writeLatency())));
  }

  /** Returns the summaries of the probe's whole load, for its refused and unknown writes. */
  Stream<LoadSummary> summarizeAll() {
    return generators.stream().map(generator -> generator.summarize(0, Long.MAX_VALUE));
  }

  @Override
  public void close() {
    generators.forEach(LoadGenerator::close);
  }
}
