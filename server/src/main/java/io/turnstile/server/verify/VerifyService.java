package io.turnstile.server.verify;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  /** Tells a node whether it differed, and which shards it must copy again. */
  private record Verdict(int nodeId, boolean hasMismatch, List<Integer> wrongShardIndexes) {}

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

  private volatile boolean hasMismatch;

  public VerifyService(
      Environment environment, Network network, NodeCore core, Path dataDirectory) {
    loop = environment.createEventLoop("verify-report");
    disk = environment.getDisk();
    mismatchFile = dataDirectory.resolve("verify-mismatch");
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
  }

  /** Returns whether this node differed in the last verification . */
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
        .thenCompose(report -> publishOutcomes(view, report).thenApply(_ -> report));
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

  private CompletableFuture<?> publishOutcomes(Membership view, VerifyReport report) {
    boolean isConclusive =
        report.isConclusive(
            view.members().stream().filter(Member::isVoter).map(Member::nodeId).toList());
    var calls = new ArrayList<CompletableFuture<RpcMethod.Empty>>();
    for (VerifyReport.NodeResult node : report.nodes()) {
      if (node.outcome() == Outcome.DIFFERS) {
        logger.error(
            "nodeId={} differs in shards={} at barrierPosition={}; {}",
            node.nodeId(),
            node.differingShards(),
            report.barrierPosition(),
            isConclusive ? "it copies them again" : "no majority shows which contents are right");
      }
      if (node.outcome() != Outcome.NOT_VERIFIED) {
        calls.add(
            sendVerdict(
                new Verdict(
                    node.nodeId(),
                    node.outcome() == Outcome.DIFFERS,
                    isConclusive ? node.differingShards() : List.of())));
      }
    }
    return Futures.collectAll(calls).exceptionally(_ -> List.of());
  }

  /** Returns the first attempt. A member with wrong shards is called until it has deleted them. */
  private CompletableFuture<RpcMethod.Empty> sendVerdict(Verdict verdict) {
    CompletableFuture<RpcMethod.Empty> call =
        core.getMembershipView()
            .getMembership()
            .flatMap(view -> view.findMember(verdict.nodeId()))
            .map(member -> network.call(member.getPeerAddress(), REPORT, verdict, RESPONSE_TIMEOUT))
            .orElseGet(() -> CompletableFuture.completedFuture(new RpcMethod.Empty()));
    if (!verdict.wrongShardIndexes().isEmpty()) {
      loop.onCompletion(
          call,
          _ -> {},
          _ ->
              loop.schedule(
                  RETRY_DELAY,
                  () -> {
                    var _ = sendVerdict(verdict);
                  }));
    }
    return call;
  }

  private CompletableFuture<RpcMethod.Empty> applyVerdict(Verdict verdict) {
    if (verdict.nodeId() != getNodeId()) {
      throw new IllegalStateException(
          "the verdict is for nodeId=" + verdict.nodeId() + "; expected " + getNodeId());
    }
    // The deletion comes first, because it also works on a full disk.
    CompletableFuture<?> deletion =
        core.getLifecycle()
            .replaceShards(verdict.wrongShardIndexes(), "it differs from the majority in verify");
    hasMismatch = verdict.hasMismatch();
    try {
      if (hasMismatch) {
        disk.writeAtomically(mismatchFile, new byte[0]);
      } else {
        disk.deleteRecursively(mismatchFile);
      }
    } catch (UncheckedIOException e) {
      logger.warn("Cannot update file={}: {}", mismatchFile, e.toString());
    }
    return deletion.thenApply(_ -> new RpcMethod.Empty());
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
