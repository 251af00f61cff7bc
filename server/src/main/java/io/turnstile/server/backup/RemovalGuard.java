package io.turnstile.server.backup;

import io.turnstile.log.Member;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.server.backup.ArchiveRegistry.RetainedLog;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Refuses to remove the last live node with the log that an archive has yet to read. The node is
 * marked before the others are asked, so two concurrent removals cannot each count on the node of
 * the other. Thread-safe.
 */
public final class RemovalGuard {
  record ArchivePosition(UUID archiveId, long position) {}

  record NodeLog(long logStartPosition, List<ArchivePosition> archives, boolean isBeingRemoved) {
    RetainedLog toRetainedLog() {
      return new RetainedLog(
          logStartPosition,
          archives.stream()
              .collect(Collectors.toMap(ArchivePosition::archiveId, ArchivePosition::position)));
    }
  }

  private static final RpcMethod<UUID, NodeLog> BEGIN_REMOVAL =
      RpcMethod.of("backup.beginRemoval", TrafficClass.CONTROL, UUID.class, NodeLog.class);
  private static final RpcMethod<UUID, NodeLog> CANCEL_REMOVAL =
      RpcMethod.of("backup.cancelRemoval", TrafficClass.CONTROL, UUID.class, NodeLog.class);
  private static final RpcMethod<RpcMethod.Empty, NodeLog> DESCRIBE_LOG =
      RpcMethod.of(
          "backup.describeLog", TrafficClass.CONTROL, RpcMethod.Empty.class, NodeLog.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);

  /**
   * Longer than a removal request lasts. From then on, the membership shows the node as leaving.
   */
  private static final Duration MARK_DURATION = Duration.ofSeconds(90);

  private final Environment environment;
  private final Clock clock;
  private final Network network;
  private final Supplier<RetainedLog> retainedLog;

  /** When each pending removal of this node began, by its ID. Confined to the event loop. */
  private final Map<UUID, Long> removalStartNanos = new HashMap<>();

  /** Registers the handlers that answer for this node, which has {@code retainedLog}. */
  public RemovalGuard(Environment environment, Network network, Supplier<RetainedLog> retainedLog) {
    this.environment = environment;
    this.network = network;
    this.retainedLog = retainedLog;
    clock = environment.getClock();
    EventLoop eventLoop = environment.createEventLoop("removal-guard");
    network.register(DESCRIBE_LOG, eventLoop, _ -> describeLog());
    network.register(
        BEGIN_REMOVAL,
        eventLoop,
        removalId -> {
          removalStartNanos.put(removalId, clock.getMonotonicNanos());
          return describeLog();
        });
    network.register(
        CANCEL_REMOVAL,
        eventLoop,
        removalId -> {
          removalStartNanos.remove(removalId);
          return describeLog();
        });
  }

  /** Fails with an {@link IllegalStateException} if {@code member} has to stay. */
  public CompletableFuture<Void> checkRemoval(Member member, List<Member> members) {
    if (!member.isLive() || member.isLeaving()) {
      return CompletableFuture.allOf();
    }
    return checkRemoval(
        member.getPeerAddress(),
        members.stream()
            .filter(other -> other.nodeId() != member.nodeId())
            .filter(other -> other.isLive() && !other.isLeaving())
            .map(Member::getPeerAddress)
            .toList());
  }

  /** A node that does not answer is of no use to an archive, so it can be removed. */
  CompletableFuture<Void> checkRemoval(Address address, List<Address> otherAddresses) {
    UUID removalId = environment.generateUuid();
    return callNode(address, BEGIN_REMOVAL, removalId)
        .thenCompose(
            answer ->
                answer
                    .filter(log -> !log.archives().isEmpty())
                    .map(log -> compareLogs(log, otherAddresses))
                    .orElseGet(CompletableFuture::allOf))
        .exceptionallyCompose(
            failure ->
                callNode(address, CANCEL_REMOVAL, removalId)
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Void> compareLogs(NodeLog removed, List<Address> otherAddresses) {
    return Futures.collectAll(
            otherAddresses.stream()
                .map(address -> callNode(address, DESCRIBE_LOG, new RpcMethod.Empty()))
                .toList())
        .thenAccept(
            answers ->
                checkLogRemains(removed, answers.stream().flatMap(Optional::stream).toList()));
  }

  private static void checkLogRemains(NodeLog removed, List<NodeLog> others) {
    // The latest, because a node that has missed an archive's last report has an earlier position.
    Map<UUID, Long> positions = new TreeMap<>(removed.toRetainedLog().archivePositions());
    others.stream()
        .filter(NodeLog::isBeingRemoved)
        .flatMap(log -> log.archives().stream())
        .filter(archive -> positions.containsKey(archive.archiveId()))
        .forEach(archive -> positions.merge(archive.archiveId(), archive.position(), Math::max));
    positions.forEach(
        (archiveId, position) -> {
          if (others.stream()
              .filter(log -> !log.isBeingRemoved())
              .noneMatch(log -> log.toRetainedLog().canContinueArchive(archiveId, position))) {
            throw new IllegalStateException(
                "no remaining node has the log after position=%d, which archiveId=%s has not read; the node was not removed. Run 'turnstile log archive', or 'turnstile log release'"
                    .formatted(position, archiveId));
          }
        });
  }

  private <RequestT> CompletableFuture<Optional<NodeLog>> callNode(
      Address address, RpcMethod<RequestT, NodeLog> method, RequestT request) {
    return network
        .call(address, method, request, CALL_TIMEOUT)
        .handle((log, _) -> Optional.ofNullable(log));
  }

  private CompletableFuture<NodeLog> describeLog() {
    removalStartNanos
        .values()
        .removeIf(startNanos -> clock.getMonotonicNanos() - startNanos >= MARK_DURATION.toNanos());
    RetainedLog log = retainedLog.get();
    return CompletableFuture.completedFuture(
        new NodeLog(
            log.logStartPosition(),
            log.archivePositions().entrySet().stream()
                .map(entry -> new ArchivePosition(entry.getKey(), entry.getValue()))
                .toList(),
            !removalStartNanos.isEmpty()));
  }
}
