package io.turnstile.server.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk.FileStatus;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Refuses to remove the last live node with the log that an archive has yet to read. The node is
 * marked before the others are asked, so two concurrent removals cannot each count on the node of
 * the other. Thread-safe.
 */
public final class RemovalGuard {
  record ArchivePosition(UUID archiveId, long position) {}

  record NodeLog(
      long logStartPosition,
      long logEndPosition,
      long recoveryCount,
      List<ArchivePosition> archives,
      boolean isBeingRemoved) {
    RetainedLog toRetainedLog() {
      return new RetainedLog(
          logStartPosition,
          logEndPosition,
          archives.stream()
              .collect(Collectors.toMap(ArchivePosition::archiveId, ArchivePosition::position)));
    }
  }

  /**
   * Log that an archive has not read, and that no remaining node has completely.
   *
   * @param hasLaggingCopy whether a remaining node lacks only the end, and so may catch up
   */
  public record MissingLog(
      UUID archiveId, long position, long endPosition, boolean hasLaggingCopy) {
    /** Returns the error message, in which {@code outcome} states that the removal was refused. */
    public String formatMessage(String outcome) {
      return "no remaining node has the log after position=%d, which archiveId=%s has not read; %s. %s 'turnstile log archive', or 'turnstile log release'"
          .formatted(
              position,
              archiveId,
              outcome,
              hasLaggingCopy
                  ? "Retry when the lagging node has reached position=" + endPosition + ", or run"
                  : "Run");
    }
  }

  /** How long a removal waits for a lagging log. Under writes, every other log lags briefly. */
  public static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

  public static final Duration CATCH_UP_POLL_INTERVAL = Duration.ofMillis(100);

  private static final RpcMethod<UUID, NodeLog> BEGIN_REMOVAL =
      RpcMethod.of("backup.beginRemoval", TrafficClass.CONTROL, UUID.class, NodeLog.class);
  private static final RpcMethod<UUID, NodeLog> CANCEL_REMOVAL =
      RpcMethod.of("backup.cancelRemoval", TrafficClass.CONTROL, UUID.class, NodeLog.class);
  private static final RpcMethod<RpcMethod.Empty, NodeLog> DESCRIBE_LOG =
      RpcMethod.of(
          "backup.describeLog", TrafficClass.CONTROL, RpcMethod.Empty.class, NodeLog.class);
  private static final RpcMethod<UnreadLogVerifier.Range, UnreadLogVerifier.Result> VERIFY_RANGE =
      RpcMethod.of(
          "backup.verifyLogRange",
          TrafficClass.CONTROL,
          UnreadLogVerifier.Range.class,
          UnreadLogVerifier.Result.class);
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(6);
  private static final String OUTCOME = "the node was not removed";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);

  /**
   * Longer than a removal request lasts. From then on, the membership shows the node as leaving.
   */
  private static final Duration MARK_DURATION = Duration.ofSeconds(90);

  private final Environment environment;
  private final Clock clock;
  private final EventLoop eventLoop;
  private final Network network;
  private final Supplier<RetainedLog> retainedLog;
  private final LongSupplier recoveryCount;

  /** When each pending removal of this node began, by its ID. Confined to the event loop. */
  private final Map<UUID, Long> removalStartNanos = new HashMap<>();

  /**
   * Registers the handlers that answer for this node, which has {@code retainedLog}. The last three
   * parameters are the methods of its change log.
   */
  public RemovalGuard(
      Environment environment,
      Network network,
      Supplier<RetainedLog> retainedLog,
      LongSupplier recoveryCount,
      Function<LogPosition, Optional<LogPosition>> verifySegmentAfter,
      Function<LogPosition, Optional<FileStatus>> findSegmentStatusAfter) {
    this.recoveryCount = recoveryCount;
    this.environment = environment;
    this.network = network;
    this.retainedLog = retainedLog;
    clock = environment.getClock();
    eventLoop = environment.createEventLoop("removal-guard");
    var verifier =
        new UnreadLogVerifier(clock, recoveryCount, verifySegmentAfter, findSegmentStatusAfter);
    Executor worker = environment.createWorkerPool("removal-log-verifier", 1);
    network.register(
        VERIFY_RANGE,
        eventLoop,
        range -> {
          long requestNanos = clock.getMonotonicNanos();
          return CompletableFuture.supplyAsync(
              () -> verifier.verifyRange(range, requestNanos), worker);
        });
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
                    .map(
                        log ->
                            compareLogs(
                                log,
                                otherAddresses,
                                clock.getMonotonicNanos() + CATCH_UP_TIMEOUT.toNanos()))
                    .orElseGet(CompletableFuture::allOf))
        .exceptionallyCompose(
            failure ->
                callNode(address, CANCEL_REMOVAL, removalId)
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  /**
   * Returns the log between {@code startPosition} and {@code endPosition} that follows one of
   * {@code archivePositions}, and that none of {@code remainingLogs} has. Prefers a result without
   * a lagging copy, which needs no retry.
   */
  public static Optional<MissingLog> findMissingLog(
      Map<UUID, Long> archivePositions,
      long startPosition,
      long endPosition,
      List<RetainedLog> remainingLogs) {
    return archivePositions.entrySet().stream()
        .map(archive -> Map.entry(archive.getKey(), Math.max(archive.getValue(), startPosition)))
        .filter(
            archive ->
                remainingLogs.stream()
                    .noneMatch(
                        log ->
                            log.canContinueArchiveThrough(
                                archive.getKey(), archive.getValue(), endPosition)))
        .map(
            archive ->
                new MissingLog(
                    archive.getKey(),
                    archive.getValue(),
                    endPosition,
                    remainingLogs.stream()
                        .anyMatch(
                            log -> log.canContinueArchive(archive.getKey(), archive.getValue()))))
        .min(Comparator.comparing(MissingLog::hasLaggingCopy));
  }

  private CompletableFuture<Void> compareLogs(
      NodeLog removed, List<Address> otherAddresses, long deadlineNanos) {
    // Evaluated before the calls, because one that times out delays the others' answers.
    boolean canRetry = clock.getMonotonicNanos() - deadlineNanos < 0;
    return Futures.collectAll(
            otherAddresses.stream()
                .map(address -> callNode(address, DESCRIBE_LOG, new RpcMethod.Empty()))
                .toList())
        .thenComposeAsync(
            answers -> {
              List<NodeLog> others = answers.stream().flatMap(Optional::stream).toList();
              MissingLog missingLog = findMissingLogOfNode(removed, others).orElse(null);
              if (missingLog != null && !missingLog.hasLaggingCopy()) {
                throw new IllegalStateException(missingLog.formatMessage(OUTCOME));
              }
              CompletableFuture<Optional<String>> refusal =
                  missingLog == null
                      ? verifyCopies(removed, otherAddresses, answers)
                      : CompletableFuture.completedFuture(
                          Optional.of(missingLog.formatMessage(OUTCOME)));
              return refusal.thenComposeAsync(
                  message -> {
                    if (message.isEmpty()) {
                      return CompletableFuture.allOf();
                    }
                    if (!canRetry
                        || (missingLog == null && clock.getMonotonicNanos() - deadlineNanos >= 0)) {
                      throw new IllegalStateException(message.get());
                    }
                    // A lagging log catches up meanwhile, and a damaged one is repaired.
                    var delay = new CompletableFuture<Boolean>();
                    var _ = eventLoop.schedule(CATCH_UP_POLL_INTERVAL, () -> delay.complete(true));
                    return delay.thenCompose(
                        _ -> compareLogs(removed, otherAddresses, deadlineNanos));
                  },
                  eventLoop);
            },
            eventLoop);
  }

  /** Completes with the refusal, unless each archive has an intact copy of its unread log. */
  private CompletableFuture<Optional<String>> verifyCopies(
      NodeLog removed, List<Address> addresses, List<Optional<NodeLog>> answers) {
    List<CompletableFuture<Optional<String>>> refusals = new ArrayList<>();
    long endPosition = removed.logEndPosition();
    mergeArchivePositions(removed, answers.stream().flatMap(Optional::stream).toList())
        .forEach(
            (archiveId, archivePosition) -> {
              long position = Math.max(archivePosition, removed.logStartPosition());
              if (position >= endPosition) {
                return;
              }
              List<Address> holders =
                  IntStream.range(0, addresses.size())
                      .filter(
                          index ->
                              answers
                                  .get(index)
                                  .filter(log -> !log.isBeingRemoved())
                                  .map(NodeLog::toRetainedLog)
                                  .filter(
                                      log ->
                                          log.canContinueArchiveThrough(
                                              archiveId, position, endPosition))
                                  .isPresent())
                      .mapToObj(addresses::get)
                      .toList();
              refusals.add(
                  verifyAnyCopy(
                      archiveId,
                      holders,
                      new UnreadLogVerifier.Range(
                          new LogPosition(position),
                          new LogPosition(endPosition),
                          removed.recoveryCount())));
            });
    return Futures.collectAll(refusals)
        .thenApply(all -> all.stream().flatMap(Optional::stream).findFirst());
  }

  /** Completes with empty as soon as one of {@code holders} has {@code range} intact. */
  private CompletableFuture<Optional<String>> verifyAnyCopy(
      UUID archiveId, List<Address> holders, UnreadLogVerifier.Range range) {
    var refusal = new CompletableFuture<Optional<String>>();
    List<CompletableFuture<String>> problems = new ArrayList<>();
    for (Address address : holders) {
      problems.add(
          network
              .call(address, VERIFY_RANGE, range, VERIFICATION_TIMEOUT)
              .thenApply(UnreadLogVerifier.Result::problem)
              .exceptionally(_ -> Optional.of("it has not finished reading its log"))
              .thenApply(
                  problem -> {
                    if (problem.isEmpty()) {
                      refusal.complete(Optional.empty());
                    }
                    return "address=" + address + ": " + problem.orElse("intact");
                  }));
    }
    var _ =
        Futures.collectAll(problems)
            .thenAccept(
                all ->
                    refusal.complete(
                        Optional.of(
                            "no remaining node has verified the log after position=%s, which archiveId=%s has not read (%s); %s. Repeat the command, or run 'turnstile log archive', or 'turnstile log release'"
                                .formatted(
                                    range.startPosition(),
                                    archiveId,
                                    String.join("; ", all),
                                    OUTCOME))));
    return refusal;
  }

  private static Optional<MissingLog> findMissingLogOfNode(NodeLog removed, List<NodeLog> others) {
    return findMissingLog(
        mergeArchivePositions(removed, others),
        removed.logStartPosition(),
        removed.logEndPosition(),
        others.stream().filter(log -> !log.isBeingRemoved()).map(NodeLog::toRetainedLog).toList());
  }

  private static Map<UUID, Long> mergeArchivePositions(NodeLog removed, List<NodeLog> others) {
    // The latest, because a node that has missed an archive's last report has an earlier position.
    Map<UUID, Long> positions = new TreeMap<>(removed.toRetainedLog().archivePositions());
    others.stream()
        .filter(NodeLog::isBeingRemoved)
        .flatMap(log -> log.archives().stream())
        .filter(archive -> positions.containsKey(archive.archiveId()))
        .forEach(archive -> positions.merge(archive.archiveId(), archive.position(), Math::max));
    return positions;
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
            log.logEndPosition(),
            recoveryCount.getAsLong(),
            log.archivePositions().entrySet().stream()
                .map(entry -> new ArchivePosition(entry.getKey(), entry.getValue()))
                .toList(),
            !removalStartNanos.isEmpty()));
  }
}
