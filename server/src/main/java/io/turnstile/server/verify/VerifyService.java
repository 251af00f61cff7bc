package io.turnstile.server.verify;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.server.NodeCore;
import io.turnstile.server.verify.VerifyReport.Outcome;
import io.turnstile.server.verify.VerifyReport.Scan;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Both sides of {@code verify}. The coordinator appends a barrier that retains a snapshot, and
 * every member hashes that snapshot, several shards at a time, while writes continue.
 */
public final class VerifyService {
  private record ScanRequest(int nodeId, LogPosition barrierPosition, long timeoutMillis) {}

  /** Tells a node whether its contents may be wrong. */
  private record Verdict(int nodeId, boolean hasMismatch) {}

  private record PendingVerdicts(List<Verdict> verdicts) {}

  private static final RpcMethod<ScanRequest, Scan> SCAN =
      RpcMethod.of("verify.scan", TrafficClass.CONTROL, ScanRequest.class, Scan.class);

  private static final RpcMethod<Verdict, RpcMethod.Empty> REPORT =
      RpcMethod.of("verify.report", TrafficClass.CONTROL, Verdict.class, RpcMethod.Empty.class);

  private static final RpcMethod<RpcMethod.Empty, RpcMethod.Empty> PING =
      RpcMethod.of(
          "verify.ping", TrafficClass.CONTROL, RpcMethod.Empty.class, RpcMethod.Empty.class);

  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(30);
  private static final Logger logger = LoggerFactory.getLogger(VerifyService.class);

  private final Clock clock;
  private final Network network;
  private final NodeCore core;
  private final Executor scanPool;
  private final EventLoop loop;
  private final Disk disk;

  /** Exists while {@link #hasMismatch}, so that a restart does not clear the alert. */
  private final Path mismatchFile;

  /** By node ID, the mismatches that their nodes have not acknowledged. Owned by the loop. */
  private final Map<Integer, Verdict> pendingVerdicts = new TreeMap<>();

  /** Holds {@link #pendingVerdicts}, so that a coordinator that restarts continues to send them. */
  private final StateFile<PendingVerdicts> verdictsFile;

  private volatile boolean hasMismatch;

  public VerifyService(
      Environment environment, Network network, NodeCore core, Path dataDirectory) {
    loop = environment.createEventLoop("verify-report");
    disk = environment.getDisk();
    mismatchFile = dataDirectory.resolve("verify-mismatch");
    verdictsFile =
        new StateFile<>(
            disk, dataDirectory.resolve("verify-alerts"), 1, Codec.derive(PendingVerdicts.class));
    hasMismatch = disk.exists(mismatchFile);
    this.clock = environment.getClock();
    this.network = network;
    this.core = core;
    // Half of the processors stay free for transactions.
    scanPool =
        environment.createWorkerPool(
            "verify", Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
  }

  /** Starts answering coordinators. */
  public void start() {
    network.register(SCAN, Runnable::run, this::scanLocally);
    network.register(PING, Runnable::run, CompletableFuture::completedFuture);
    network.register(REPORT, loop, this::applyVerdict);
    loop.execute(this::resumeVerdicts);
  }

  /** Returns whether a verification has put this node in doubt, and none has confirmed it since. */
  public boolean hasMismatch() {
    return hasMismatch;
  }

  /** Verifies all members that have an address. {@code timeout} limits each member's scan. */
  public CompletableFuture<VerifyReport> verifyCluster(Duration timeout) {
    return core.getSequencerClient()
        .appendBarrier(getNodeId(), /* retainsSnapshot= */ true)
        .orTimeout(BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(barrier -> verifyAt(barrier.position(), timeout));
  }

  private CompletableFuture<VerifyReport> verifyAt(LogPosition position, Duration timeout) {
    Membership view = core.getMembershipView().getMembership().orElseThrow();
    return Futures.collectAll(
            view.members().stream()
                .filter(member -> !member.isDisplaced())
                .map(member -> scanMember(member, position, timeout))
                .toList())
        .thenApply(scans -> VerifyReport.compare(position.value(), scans))
        .thenComposeAsync(report -> publishOutcomes(report).thenApply(_ -> report), loop);
  }

  /** Pings first, so that an unresponsive member costs seconds instead of the scan's timeout. */
  private CompletableFuture<Scan> scanMember(
      Member member, LogPosition position, Duration timeout) {
    var request = new ScanRequest(member.nodeId(), position, timeout.toMillis());
    return network
        .call(member.getPeerAddress(), PING, new RpcMethod.Empty(), RESPONSE_TIMEOUT)
        .thenCompose(_ -> network.call(member.getPeerAddress(), SCAN, request, timeout))
        .exceptionally(
            failure ->
                new Scan(member.nodeId(), List.of(), Futures.unwrapFailure(failure).toString()));
  }

  private CompletableFuture<?> publishOutcomes(VerifyReport report) {
    boolean hasDifference = report.countNodes(Outcome.DIFFERS) > 0;
    List<Verdict> verdicts =
        report.nodes().stream()
            .filter(
                node ->
                    node.outcome() != Outcome.NOT_VERIFIED
                        && (hasDifference || report.isConsistent()))
            .map(node -> new Verdict(node.nodeId(), hasDifference))
            .toList();
    for (Verdict verdict : verdicts) {
      if (verdict.hasMismatch()) {
        pendingVerdicts.put(verdict.nodeId(), verdict);
      } else {
        pendingVerdicts.remove(verdict.nodeId());
      }
    }
    saveVerdicts();
    return Futures.collectAll(verdicts.stream().map(this::sendVerdict).toList())
        .exceptionally(_ -> List.of());
  }

  private void resumeVerdicts() {
    try {
      verdictsFile
          .read()
          .ifPresent(
              stored ->
                  stored
                      .verdicts()
                      .forEach(verdict -> pendingVerdicts.put(verdict.nodeId(), verdict)));
    } catch (MalformedDataException | UncheckedIOException e) {
      logger.error("Cannot read file={}; run verify again: {}", verdictsFile.path(), e.toString());
    }
    List.copyOf(pendingVerdicts.values()).forEach(this::resendVerdict);
  }

  private void saveVerdicts() {
    try {
      if (pendingVerdicts.isEmpty()) {
        disk.deleteRecursively(verdictsFile.path());
      } else {
        verdictsFile.write(new PendingVerdicts(List.copyOf(pendingVerdicts.values())));
      }
    } catch (UncheckedIOException e) {
      logger.warn("Cannot update file={}: {}", verdictsFile.path(), e.toString());
    }
  }

  private void resendVerdict(Verdict verdict) {
    if (verdict.equals(pendingVerdicts.get(verdict.nodeId()))) {
      var _ = sendVerdict(verdict);
    }
  }

  /**
   * Returns the first attempt. A mismatch is sent until its node has acted on it, or has been
   * removed.
   */
  private CompletableFuture<RpcMethod.Empty> sendVerdict(Verdict verdict) {
    CompletableFuture<RpcMethod.Empty> call =
        core.getMembershipView()
            .getMembership()
            .map(
                view ->
                    view.findMember(verdict.nodeId())
                        .map(
                            member ->
                                network.call(
                                    member.getPeerAddress(), REPORT, verdict, RESPONSE_TIMEOUT))
                        .orElseGet(() -> CompletableFuture.completedFuture(new RpcMethod.Empty())))
            .orElseGet(
                () ->
                    CompletableFuture.failedFuture(
                        new IllegalStateException("the node has no view")));
    loop.onCompletion(
        call,
        _ -> {
          if (pendingVerdicts.remove(verdict.nodeId(), verdict)) {
            saveVerdicts();
          }
        },
        _ -> loop.schedule(RETRY_DELAY, () -> resendVerdict(verdict)));
    return call;
  }

  private CompletableFuture<RpcMethod.Empty> applyVerdict(Verdict verdict) {
    if (verdict.nodeId() != getNodeId()) {
      throw new IllegalStateException(
          "the verdict is for nodeId=" + verdict.nodeId() + "; expected " + getNodeId());
    }
    hasMismatch = verdict.hasMismatch();
    try {
      if (!hasMismatch) {
        disk.deleteRecursively(mismatchFile);
      } else if (!disk.exists(mismatchFile)) {
        disk.writeAtomically(mismatchFile, new byte[0]);
      }
    } catch (UncheckedIOException e) {
      logger.warn("Cannot update file={}: {}", mismatchFile, e.toString());
    }
    return CompletableFuture.completedFuture(new RpcMethod.Empty());
  }

  private CompletableFuture<Scan> scanLocally(ScanRequest request) {
    Optional<String> refusal =
        request.nodeId() == getNodeId()
            ? core.getOrigin().getNotServingReason()
            : Optional.of("its address belongs to nodeId=" + getNodeId());
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(
          new Scan(request.nodeId(), List.of(), refusal.get()));
    }
    long startNanos = clock.getMonotonicNanos();
    BooleanSupplier isCancelled =
        () ->
            TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - startNanos)
                > request.timeoutMillis();
    return core.getStore()
        .acquireBarrierView(request.barrierPosition())
        .thenCompose(
            view ->
                summarizeShards(
                    view.orElseThrow(
                        () ->
                            new IllegalStateException(
                                "no snapshot is retained at barrierPosition="
                                    + request.barrierPosition())),
                    isCancelled))
        .thenApply(shards -> new Scan(request.nodeId(), shards, ""));
  }

  private CompletableFuture<List<ShardSummary>> summarizeShards(
      ReadView view, BooleanSupplier isCancelled) {
    List<CompletableFuture<ShardSummary>> summaries =
        IntStream.range(0, view.getShardCount())
            .mapToObj(
                shardIndex ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          try (KeyValueIterator entries = view.scanShard(shardIndex)) {
                            return ShardSummary.compute(entries, isCancelled);
                          }
                        },
                        scanPool))
            .toList();
    return Futures.collectAll(summaries).whenComplete((_, _) -> view.close());
  }

  private int getNodeId() {
    return core.getLifecycle().getStatus().nodeId();
  }
}
