package io.turnstile.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.turnstile.changefeed.slot.SlotMonitor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member.Liveness;
import io.turnstile.log.Terms;
import io.turnstile.pgwire.ErrorCounts;
import io.turnstile.sequencer.SequencerStatistics;
import io.turnstile.server.NodeCore;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.NodeStatus.MemberStatus;
import io.turnstile.server.ZoneMajority;
import io.turnstile.server.security.NodeSecrets;
import io.turnstile.subscriber.SubscriptionService;
import io.turnstile.transaction.OriginStatistics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/** Renders one scrape of {@code /metrics}. */
final class Metrics {
  private static final String PREFIX = "turnstile_";
  private static final double[] LATENCY_BOUNDS_SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10
  };

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  private Metrics() {}

  static Response render(
      NodeStatus status,
      NodeCore core,
      Histogram commitLatencyMicros,
      long archiveLagMillis,
      List<SlotMonitor.SlotLag> slots,
      List<SubscriptionService.State> subscriptions,
      Optional<NodeSecrets> secrets,
      int sqlConnectionCount) {
    var metrics = new Metrics();
    metrics.addNodeMetrics(status);
    metrics.addVersionMetrics(status);
    metrics.addMemberAddresses(status);
    metrics.addJoinMetrics(status);
    metrics.addDiskMetrics(core);
    metrics.addErrorCounts();
    metrics.addCommitMetrics(core.getOrigin().getStatistics(), core.getSequencer().getStatistics());
    metrics.addCommitLatency(commitLatencyMicros);
    metrics.addGauge("sql_connections", "Open SQL connections.", sqlConnectionCount);
    metrics.addGauge(
        "archive_lag_seconds",
        "Age of the oldest record that a log archive lacks; 0 without an archive.",
        archiveLagMillis / 1e3);
    metrics.addGauge(
        "storage_pending_compaction_bytes",
        "Estimated input of the compactions that are due.",
        core.getStore().getPendingCompactionBytes());
    metrics.addSlotMetrics(slots);
    metrics.addSubscriptionGauge(
        "subscription_lag_seconds",
        "Age of the source's state that the subscription has reached.",
        subscriptions,
        SubscriptionService.State::getLagSeconds);
    metrics.addSubscriptionGauge(
        "subscription_failures",
        "Consecutive failed attempts to run the subscription.",
        subscriptions,
        state -> state.status().failureCount());
    secrets.ifPresent(metrics::addSecurityMetrics);
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, metrics.snapshots.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Response(
        HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private void addSlotMetrics(List<SlotMonitor.SlotLag> slots) {
    addSlotGauge(
        "replication_slot_lag_seconds",
        "Age of the oldest commit that the slot's consumer has not confirmed.",
        slots,
        slot -> slot.lagMillis() / 1e3);
    addSlotGauge(
        "replication_slot_retained_bytes",
        "This node's log that the slot keeps.",
        slots,
        slot -> (double) slot.retainedBytes());
    addSlotGauge(
        "replication_slot_lost",
        "1 if the slot can never continue.",
        slots,
        slot -> slot.lost() ? 1 : 0);
  }

  private void addSlotGauge(
      String name,
      String help,
      List<SlotMonitor.SlotLag> slots,
      ToDoubleFunction<SlotMonitor.SlotLag> getter) {
    addLabeledGauge(name, help, slots, slot -> Labels.of("slot", slot.name()), getter);
  }

  private void addSubscriptionGauge(
      String name,
      String help,
      List<SubscriptionService.State> states,
      ToDoubleFunction<SubscriptionService.State> getter) {
    addLabeledGauge(
        name,
        help,
        states,
        state -> Labels.of("subscription", state.subscription().name()),
        getter);
  }

  private <T> void addLabeledGauge(
      String name,
      String help,
      List<T> items,
      Function<T, Labels> labeler,
      ToDoubleFunction<T> getter) {
    var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    for (T item : items) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(labeler.apply(item))
              .value(getter.applyAsDouble(item))
              .build());
    }
    snapshots.metricSnapshot(gauge.build());
  }

  private void addNodeMetrics(NodeStatus status) {
    addGauge("node_id", "This node's ID; 0 before it has registered.", status.nodeId());
    addStateSet("node_state", "1 for the node's current state.", "state", status.state());
    addFlag("node_voter", "Whether this node votes.", status.voter());
    addFlag("node_sequencer", "Whether this node is the sequencer.", status.sequencer());
    addGauge("cluster_members", "Nodes in the membership view.", status.members().size());
    addFlag("node_ready", "Whether /readyz answers 200.", status.waitReason().isEmpty());
    addGauge(
        "cluster_members_down",
        "Members that do not answer the sequencer.",
        countMembers(status, member -> member.liveness() == Liveness.DOWN));
    addGauge(
        "cluster_voters",
        "Voters in the membership view.",
        countMembers(status, MemberStatus::voter));
    addGauge(
        "cluster_voters_live",
        "Voters that answer the sequencer.",
        countMembers(status, member -> member.voter() && member.liveness() == Liveness.LIVE));
    addGauge(
        "cluster_zone_majority",
        "1 if the nodes span several zones, and the loss of one would leave no majority of voters.",
        ZoneMajority.find(status.members()).isPresent() ? 1 : 0);
    addGauge(
        "cluster_term",
        "The sequencer's term, counted from the last forced recovery.",
        status.term() % Terms.RECOVERY_GAP);
    addGauge(
        "replication_applied_position",
        "The position that all shards have applied.",
        status.appliedPosition());
    addGauge(
        "replication_committed_position",
        "The highest position known to be committed.",
        status.committedPosition());
    addGauge(
        "replication_lag_seconds",
        "Age of the oldest known record that is not applied.",
        status.lagMillis() / 1e3);
    addCounter(
        "log_appended_bytes", "Bytes appended to the change log.", status.logBytesAppended());
    addGauge("storage_disk_bytes", "Size of the shards' files.", status.diskBytes());
    addFlag(
        "verify_mismatch",
        "Whether verify has left keys refused or nodes uncompared.",
        status.verifyMismatch());
    addGauge("process_resident_bytes", "Resident memory.", status.residentBytes());
    addGauge(
        "process_heap_used_bytes",
        "Java heap in use.",
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
  }

  private void addVersionMetrics(NodeStatus status) {
    snapshots.metricSnapshot(
        InfoSnapshot.builder()
            .name(PREFIX + "build")
            .help("1 for the release that this node runs.")
            .dataPoint(
                new InfoSnapshot.InfoDataPointSnapshot(Labels.of("version", status.version())))
            .build());
    addGauge(
        "cluster_version",
        "The finalized cluster version; 0 before the node knows a cluster.",
        status.clusterVersion());
    addGauge(
        "node_max_cluster_version",
        "The highest cluster version that this node's release supports.",
        status.maxClusterVersion());
  }

  private void addMemberAddresses(NodeStatus status) {
    var gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "cluster_member_address")
            .help("1 for the HTTP address of each member that is not displaced.");
    status.members().stream()
        .filter(member -> member.liveness() != Liveness.DISPLACED)
        .map(MemberStatus::httpAddress)
        .distinct()
        .forEach(
            address ->
                gauge.dataPoint(
                    GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("address", address))
                        .value(1)
                        .build()));
    snapshots.metricSnapshot(gauge.build());
  }

  private void addDiskMetrics(NodeCore core) {
    addGauge(
        "disk_free_bytes", "Free space of the data directory.", core.getChangeLog().getFreeBytes());
    addGauge(
        "log_disk_bytes",
        "Size of the change log.",
        core.getChangeLog().estimateBytesAfter(LogPosition.ZERO));
    addCounter(
        "storage_damage_reports",
        "Damaged files and lost shards that this node has found.",
        core.getStore().getDamageCount() + core.getChangeLog().getRepair().getDamageCount());
  }

  private void addErrorCounts() {
    var counter =
        CounterSnapshot.builder().name(PREFIX + "sql_errors").help("Errors sent to clients.");
    ErrorCounts.visitCounts(
        (sqlState, count) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(Labels.of("sqlstate", sqlState))
                    .value((double) count)
                    .build()));
    snapshots.metricSnapshot(counter.build());
  }

  private static long countMembers(NodeStatus status, Predicate<MemberStatus> filter) {
    return status.members().stream().filter(filter).count();
  }

  private void addSecurityMetrics(NodeSecrets secrets) {
    addGauge(
        "certificate_expiry_timestamp_seconds",
        "When the certificate in use, or its CA, expires.",
        secrets.getExpiry().getEpochSecond());
    addFlag(
        "secrets_reload_failed",
        "Whether the secrets directory has changed files that cannot be loaded.",
        secrets.hasReloadFailed());
    addCounter(
        "login_failures",
        "SQL and HTTP logins with a wrong name or password.",
        secrets.getFailedLoginCount());
  }

  private void addJoinMetrics(NodeStatus status) {
    addStateSet(
        "join_phase", "1 for the current phase of the start or join.", "phase", status.phase());
    addGauge("join_installed_shards", "Shards that are installed.", status.installedShardCount());
    addGauge("join_shards", "Shards of the cluster.", status.shardCount());
    addGauge(
        "join_remaining_bytes",
        "Estimated bytes left to copy.",
        Math.max(0, status.totalBytes() - status.copiedBytes()));
    addCounter("join_received_bytes", "Snapshot bytes received.", status.snapshotBytesReceived());
    addCounter(
        "join_sent_bytes",
        "Snapshot bytes sent, as a source or a relay.",
        status.snapshotBytesSent());
    addCounter("join_restarts", "Copies that had to start again.", status.copyRestartCount());
  }

  private void addCommitMetrics(OriginStatistics origin, SequencerStatistics sequencer) {
    addCounter(
        "commit_conflicts",
        "Attempts whose reads had changed, retried or not.",
        origin.getConflictCount());
    addCounter(
        "commit_refreshes",
        "Repetitions of a transaction's reads at a newer snapshot.",
        origin.getRefreshCount());
    addCounter(
        "commit_requests",
        "Commits and validations sent to the sequencer.",
        origin.getCommitRequestCount());
    addCounter(
        "lock_requests", "Lock requests sent to the sequencer.", origin.getLockRequestCount());
    addCounter("read_index_requests", "Waits for a read index.", origin.getReadIndexCount());
    addCounter(
        "read_index_voter_calls", "Calls to voters for read indexes.", origin.getVoterCallCount());
    addCounter(
        "read_index_parent_calls",
        "Calls to the relay parent for read indexes.",
        origin.getParentCallCount());
    addCounter(
        "read_index_follower_polls",
        "Read indexes that the followers' logs supplied.",
        origin.getFollowerPollCount());
    addCounter(
        "apply_waits", "Waits until this node had applied a position.", origin.getApplyWaitCount());
    addCounter(
        "commit_unknown_outcomes",
        "Transactions that ended with SQLSTATE 40003.",
        origin.getUnknownOutcomeCount());
    addCounter(
        "commits_counted_by_origin",
        "Commits for which this node itself counted a majority of voters.",
        origin.getQuorumCommitCount());
    addCounter("sequencer_batches", "Batches that this node sequenced.", sequencer.getBatchCount());
    addCounter(
        "sequencer_commits", "Transactions that this node sequenced.", sequencer.getCommitCount());
    addCounter(
        "sequencer_throttled_batches",
        "Batches delayed because the voters lagged.",
        sequencer.getThrottledBatchCount());
    addCounter(
        "sequencer_stale_submissions",
        "Submissions that this node sent back for a refresh.",
        sequencer.getStaleCount());
    addCounter(
        "sequencer_deadlocks",
        "Lock wait cycles that this node broke.",
        sequencer.getDeadlockCount());
    addGauge(
        "sequencer_lock_waiting_bytes",
        "Size of the commits that this node holds while they wait for a lock.",
        sequencer.getLockWaitingBytes());
  }

  private void addCommitLatency(Histogram latencyMicros) {
    var buckets = ClassicHistogramBuckets.builder();
    long cumulativeCount = 0;
    for (double boundSeconds : LATENCY_BOUNDS_SECONDS) {
      long count = latencyMicros.getCountBetweenValues(0, Math.round(boundSeconds * 1e6));
      buckets.bucket(boundSeconds, count - cumulativeCount);
      cumulativeCount = count;
    }
    buckets.bucket(Double.POSITIVE_INFINITY, latencyMicros.getTotalCount() - cumulativeCount);
    snapshots.metricSnapshot(
        HistogramSnapshot.builder()
            .name(PREFIX + "commit_duration_seconds")
            .help("Commit latency of the write transactions that this node originated.")
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(buckets.build())
                    .sum(latencyMicros.getMean() / 1e6 * latencyMicros.getTotalCount())
                    .build())
            .build());
  }

  private void addStateSet(String name, String help, String labelName, Enum<?> currentValue) {
    var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    for (Enum<?> value : currentValue.getDeclaringClass().getEnumConstants()) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of(labelName, value.name()))
              .value(value == currentValue ? 1 : 0)
              .build());
    }
    snapshots.metricSnapshot(gauge.build());
  }

  private void addFlag(String name, String help, boolean value) {
    addGauge(name, help, value ? 1 : 0);
  }

  private void addGauge(String name, String help, Number value) {
    snapshots.metricSnapshot(
        GaugeSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
            .build());
  }

  private void addCounter(String name, String help, long value) {
    snapshots.metricSnapshot(
        CounterSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(CounterDataPointSnapshot.builder().value((double) value).build())
            .build());
  }
}
