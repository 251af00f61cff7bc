package io.turnstile.server.verify;

import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.server.NodeCore;
import io.turnstile.server.verify.VerifyProtocol.TargetKey;
import io.turnstile.server.verify.VerifyProtocol.TargetKeys;
import io.turnstile.server.verify.VerifyReport.NodeResult;
import io.turnstile.server.verify.VerifyReport.OpenDisputes;
import io.turnstile.sql.ddl.IndexChecker;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transaction.staging.SystemCommits;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both sides of {@code verify}. Every member hashes its snapshot at one barrier while writes
 * continue, and the coordinator then runs a {@link CopyComparison} and an {@link IndexComparison}.
 */
public final class VerifyService {
  /**
   * What to verify.
   *
   * @param timeout limits each scan of a member, and the check of the indexes
   * @param prefersDisputedKeys whether to compare only the disputed keys, if there are any
   * @param chosenNodeId the node whose values count for the disputed keys that no log decides. It
   *     implies {@code prefersDisputedKeys}.
   */
  public record Request(
      Duration timeout,
      boolean prefersDisputedKeys,
      Optional<Integer> chosenNodeId,
      boolean checksIndexes) {
    public static Request ofAllKeys(Duration timeout) {
      return new Request(
          timeout, /* prefersDisputedKeys= */ false, Optional.empty(), /* checksIndexes= */ false);
    }
  }

  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(24);
  private static final KeyRangeSet ALL_KEYS = KeyRangeSet.of(List.of(ViewScanner.ALL_KEYS));
  private static final Logger logger = LoggerFactory.getLogger(VerifyService.class);

  private final Environment environment;
  private final Network network;
  private final NodeCore core;
  private final IndexChecker indexChecker;
  private final Executor scanPool;
  private final EventLoop loop;
  private final ScanSessions sessions;
  private final DisputeMonitor monitor;

  public VerifyService(
      Environment environment, Network network, NodeCore core, IndexChecker indexChecker) {
    this.environment = environment;
    this.network = network;
    this.core = core;
    this.indexChecker = indexChecker;
    loop = environment.createEventLoop("verify-timer");
    // Half of the processors stay free for transactions.
    scanPool =
        environment.createWorkerPool(
            "verify", Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
    sessions = new ScanSessions(core, environment.getClock(), scanPool);
    monitor =
        new DisputeMonitor(
            environment, core, loop, () -> verifyCluster(Request.ofAllKeys(DEFAULT_TIMEOUT)));
  }

  /** Starts answering coordinators. */
  public void start() {
    sessions.registerMethods(network);
    loop.scheduleRepeatedly(Duration.ofSeconds(10), sessions::closeExpiredSessions);
    monitor.start(network);
    network.register(
        VerifyProtocol.REWRITE_FROM_LOG,
        scanPool,
        request -> createRewriter(request.keys()).rewriteFromLog());
    network.register(
        VerifyProtocol.REWRITE_FROM_SHARDS,
        scanPool,
        request -> createRewriter(request.keys()).rewriteFromShards());
    network.register(
        VerifyProtocol.REWRITE_FROM_ARCHIVE,
        scanPool,
        request -> createRewriter(request.keys()).rewriteFromArchive(request));
    network.register(
        VerifyProtocol.CLEAR_FORMER_IDS,
        scanPool,
        request -> {
          core.clearFormerNodeIds();
          return CompletableFuture.completedFuture(request);
        });
    network.register(VerifyProtocol.LIST_DISPUTED_KEYS, scanPool, _ -> listDisputedKeys());
  }

  /** Returns whether the cluster has open disputes, as far as this node has applied the log. */
  public boolean hasMismatch() {
    return monitor.hasMismatch();
  }

  /** Returns why this node refuses all reads, if it does. */
  public Optional<String> findRefusalReason() {
    return monitor.findRefusalReason();
  }

  /** Verifies all members that have an address. */
  public CompletableFuture<VerifyReport> verifyCluster(Request request) {
    return runScan(
        request.timeout(),
        (scan, disputes) -> {
          if (request.chosenNodeId().isPresent() && disputes.differingKeys().isEmpty()) {
            throw new IllegalArgumentException(
                "no key awaits a choice between nodes; run verify without --keep-node");
          }
          var editor = new DisputeEditor(getCommits(), scan, disputes);
          boolean isLimited =
              (request.prefersDisputedKeys() || request.chosenNodeId().isPresent())
                  && !disputes.differingKeys().isEmpty();
          return scan.openSessions(isLimited ? disputes.differingKeys() : ALL_KEYS)
              .thenCompose(report -> compareContents(request, isLimited, scan, editor, report))
              .thenApply(VerifyService::logFindings);
        });
  }

  private CompletableFuture<VerifyReport> compareContents(
      Request request,
      boolean isLimited,
      ClusterScan scan,
      DisputeEditor editor,
      VerifyReport scanned) {
    List<Integer> memberNodeIds = scanned.nodes().stream().map(NodeResult::nodeId).toList();
    var copies =
        new CopyComparison(
            scan,
            editor,
            scanPool,
            isLimited,
            request.chosenNodeId().map(nodeId -> getChosenReplica(scan, scanned, nodeId)),
            memberNodeIds,
            environment.getVersionGate().isActive(ClusterVersion.SECOND));
    return copies
        .decideDifferences()
        .thenRunAsync(
            () -> {
              if (copies.hasCompared(core.getLifecycle().getStatus().nodeId())) {
                core.clearFormerNodeIds();
              }
            },
            scanPool)
        .thenCompose(
            _ -> {
              if (copies.getShownDifferences().isEmpty()) {
                scan.closeSessions();
              }
              return request.checksIndexes()
                  ? createIndexComparison(scan, editor, request.timeout()).checkIndexes()
                  : CompletableFuture.completedFuture(List.<VerifyReport.IndexResult>of());
            })
        .thenCompose(
            indexes ->
                describeDisputes(scan, editor.getDisputes().retainMembers(memberNodeIds), copies)
                    .thenApply(
                        disputes ->
                            new VerifyReport(
                                scanned.barrierPosition(),
                                isLimited,
                                scanned.nodes().stream().map(copies::attributeWrongKeys).toList(),
                                copies.getKeyCounts(),
                                disputes,
                                indexes)));
  }

  /** The members that were not scanned can become uncompared, so they must not be the majority. */
  private static RemoteReplica getChosenReplica(
      ClusterScan scan, VerifyReport scanned, int nodeId) {
    if (2 * scan.listReplicas().size() < scanned.nodes().size()) {
      throw new IllegalStateException(
          "a choice needs at least half of memberCount=%d nodes, but only %d were scanned"
              .formatted(scanned.nodes().size(), scan.listReplicas().size()));
    }
    return scan.findReplica(nodeId)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "nodeId=" + nodeId + " is not a member, or could not be scanned"));
  }

  private IndexComparison createIndexComparison(
      ClusterScan scan, DisputeEditor editor, Duration timeout) {
    long startNanos = environment.getClock().getMonotonicNanos();
    return new IndexComparison(
        indexChecker,
        getCommits(),
        scan,
        editor,
        scanPool,
        () -> {
          long elapsedNanos = environment.getClock().getMonotonicNanos() - startNanos;
          if (Duration.ofNanos(elapsedNanos).compareTo(timeout) > 0) {
            throw new CancellationException("the check has exceeded timeout=" + timeout);
          }
        });
  }

  private CompletableFuture<OpenDisputes> describeDisputes(
      ClusterScan scan, Disputes disputes, CopyComparison copies) {
    if (disputes.isEmpty()) {
      return CompletableFuture.completedFuture(OpenDisputes.NONE);
    }
    return getCommits()
        .acquireSnapshot(0)
        .thenCompose(
            snapshot -> {
              snapshot.ignoreDisputes();
              return new DisputeDescriber(scan, snapshot, scanPool)
                  .describeDisputes(disputes, copies.getShownDifferences())
                  .whenComplete((_, _) -> snapshot.close());
            });
  }

  private CompletableFuture<TargetKeys> listDisputedKeys() {
    return runScan(
        DEFAULT_TIMEOUT,
        (scan, disputes) ->
            scan.openSessions(disputes.differingKeys())
                .thenCompose(
                    _ -> new DifferenceFinder(scan.listReplicas(), scanPool).findNextPage())
                .thenApply(
                    page ->
                        new TargetKeys(
                            CopyComparison.listTargets(
                                page,
                                CopyComparison.listSingleKeys(disputes.differingKeys()),
                                scan))));
  }

  /** Calls {@code body} with the current disputes, and closes the sessions that it has opened. */
  private <T> CompletableFuture<T> runScan(
      Duration timeout, BiFunction<ClusterScan, Disputes, CompletableFuture<T>> body) {
    var scan =
        new ClusterScan(
            network, core, loop, environment.generateUuid().getLeastSignificantBits(), timeout);
    return getCommits()
        .acquireStrictSnapshot()
        .thenComposeAsync(
            snapshot -> {
              try (snapshot) {
                return body.apply(scan, snapshot.getStoredView().readDisputes());
              }
            },
            scanPool)
        .whenComplete((_, _) -> scan.closeSessions());
  }

  private KeyRewriter createRewriter(List<TargetKey> keys) {
    return new KeyRewriter(getCommits(), core.getChangeLog(), scanPool, keys);
  }

  private SystemCommits getCommits() {
    return core.getOrigin().getSystemCommits();
  }

  /** The log gets no row values. */
  private static VerifyReport logFindings(VerifyReport report) {
    for (NodeResult node : report.nodes()) {
      if (node.outcome() == VerifyReport.Outcome.DIFFERS) {
        logger.error(
            "nodeId={} differs at barrierPosition={}: wrongKeyCount={} of {}",
            node.nodeId(),
            report.barrierPosition(),
            node.wrongKeyCount(),
            report.keys());
      }
    }
    report.indexes().stream()
        .filter(index -> index.error().isEmpty())
        .forEach(index -> logger.error("An index has contradicted its table: {}", index));
    return report;
  }
}
