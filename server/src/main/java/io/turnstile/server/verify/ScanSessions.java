package io.turnstile.server.verify;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Futures;
import io.turnstile.server.NodeCore;
import io.turnstile.server.verify.VerifyProtocol.HashedEntries;
import io.turnstile.server.verify.VerifyProtocol.OpenRequest;
import io.turnstile.server.verify.VerifyProtocol.OpenResponse;
import io.turnstile.server.verify.VerifyProtocol.Ranges;
import io.turnstile.server.verify.VerifyProtocol.Summaries;
import io.turnstile.server.verify.VerifyProtocol.Value;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.dispute.KeyRangeSet;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod.Empty;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Holds this node's snapshots for coordinators, and answers their reads. Thread-safe. */
final class ScanSessions {
  /** A session that gets no ping for this long ends, and with it its running scans. */
  static final Duration SESSION_TIMEOUT = Duration.ofMinutes(1);

  private record Session(ViewScanner scanner, long lastPingNanos) {}

  private final NodeCore core;
  private final Clock clock;
  private final Executor scanPool;
  private final Map<Long, Session> sessionsById = new ConcurrentHashMap<>();

  ScanSessions(NodeCore core, Clock clock, Executor scanPool) {
    this.core = core;
    this.clock = clock;
    this.scanPool = scanPool;
  }

  void registerMethods(Network network) {
    network.register(VerifyProtocol.OPEN, Runnable::run, this::openSession);
    network.register(
        VerifyProtocol.PING,
        Runnable::run,
        request -> {
          sessionsById.computeIfPresent(
              request.sessionId(),
              (_, session) -> new Session(session.scanner(), clock.getMonotonicNanos()));
          return CompletableFuture.completedFuture(new Empty());
        });
    network.register(
        VerifyProtocol.CLOSE,
        Runnable::run,
        request -> {
          closeSession(request.sessionId());
          return CompletableFuture.completedFuture(new Empty());
        });
    network.register(
        VerifyProtocol.SPLIT,
        Runnable::run,
        request ->
            runScan(
                request.sessionId(),
                scanner ->
                    new Ranges(
                        scanner.splitRange(
                            request.shardIndex(), request.range(), request.entryCountPerPart()))));
    network.register(
        VerifyProtocol.SUMMARIZE,
        Runnable::run,
        request ->
            Futures.collectAll(
                    request.ranges().stream()
                        .map(
                            range ->
                                runScan(
                                    request.sessionId(),
                                    scanner -> scanner.summarizeRange(request.shardIndex(), range)))
                        .toList())
                .thenApply(Summaries::new));
    network.register(
        VerifyProtocol.LIST_ENTRIES,
        Runnable::run,
        request ->
            runScan(
                request.sessionId(),
                scanner ->
                    new HashedEntries(scanner.listEntries(request.shardIndex(), request.range()))));
    network.register(
        VerifyProtocol.READ_VALUE,
        Runnable::run,
        request ->
            runScan(
                request.sessionId(),
                scanner ->
                    new Value(scanner.readFirstValue(request.shardIndex(), request.range()))));
  }

  void closeExpiredSessions() {
    long nowNanos = clock.getMonotonicNanos();
    sessionsById.forEach(
        (sessionId, session) -> {
          if (nowNanos - session.lastPingNanos() > SESSION_TIMEOUT.toNanos()) {
            closeSession(sessionId);
          }
        });
  }

  private CompletableFuture<OpenResponse> openSession(OpenRequest request) {
    int nodeId = core.getLifecycle().getStatus().nodeId();
    Optional<String> refusal =
        request.nodeId() == nodeId
            ? core.getOrigin().getNotServingReason()
            : Optional.of("its address belongs to nodeId=" + nodeId);
    if (refusal.isPresent()) {
      return CompletableFuture.failedFuture(new IllegalStateException(refusal.get()));
    }
    return core.getStore()
        .acquireBarrierView(request.barrierPosition())
        .thenCompose(
            view ->
                summarizeShards(
                    request,
                    view.orElseThrow(
                        () ->
                            new IllegalStateException(
                                "no snapshot is retained at barrierPosition="
                                    + request.barrierPosition()))));
  }

  private CompletableFuture<OpenResponse> summarizeShards(OpenRequest request, ReadView view) {
    long sessionId = request.sessionId();
    var scanner =
        new ViewScanner(
            view, KeyRangeSet.of(request.scope()), () -> !sessionsById.containsKey(sessionId));
    if (sessionsById.putIfAbsent(sessionId, new Session(scanner, clock.getMonotonicNanos()))
        != null) {
      view.close();
    }
    return Futures.collectAll(
            IntStream.range(0, view.getShardCount())
                .mapToObj(
                    index ->
                        runScan(sessionId, own -> own.summarizeRange(index, ViewScanner.ALL_KEYS)))
                .toList())
        .thenApply(
            shards ->
                new OpenResponse(
                    shards,
                    core.getChangeLog()
                        .getOfferedBounds()
                        .map(bounds -> bounds.start().position())
                        .orElse(LogPosition.MAX)));
  }

  private <T> CompletableFuture<T> runScan(long sessionId, Function<ViewScanner, T> scan) {
    return CompletableFuture.supplyAsync(
        () -> {
          Session session = sessionsById.get(sessionId);
          if (session == null) {
            throw new IllegalStateException("sessionId=" + sessionId + " of verify has ended");
          }
          return scan.apply(session.scanner());
        },
        scanPool);
  }

  private void closeSession(long sessionId) {
    Session session = sessionsById.remove(sessionId);
    if (session != null) {
      session.scanner().view().close();
    }
  }
}
