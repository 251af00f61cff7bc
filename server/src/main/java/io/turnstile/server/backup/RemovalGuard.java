package io.turnstile.server.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.RetentionSlot;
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
 * Refuses to remove the last node that can have the log which an archive or a feed has yet to read.
 * The node is marked before the others are asked, so two concurrent removals cannot each count on
 * the node of the other. Thread-safe.
 */
public final class RemovalGuard {
  record ArchivePosition(UUID archiveId, long position) {}

  record FeedPosition(String slotName, long position) {}

  record NodeLog(
      long logStartPosition,
      long logEndPosition,
      long recoveryCount,
      List<ArchivePosition> archives,
      boolean isBeingRemoved,
      List<FeedPosition> feeds) {
    RetainedLog toRetainedLog() {
      return new RetainedLog(
          logStartPosition,
          logEndPosition,
          archives.stream()
              .collect(Collectors.toMap(ArchivePosition::archiveId, ArchivePosition::position)),
          feeds.stream().collect(Collectors.toMap(FeedPosition::slotName, FeedPosition::position)));
    }
  }

  /**
   * Log that the reader of {@code slotName} has not read, and that no remaining node has
   * completely.
   *
   * @param hasLaggingCopy whether a remaining node lacks only the end, and so may catch up
   */
  public record MissingLog(
      String slotName, long position, long endPosition, boolean hasLaggingCopy) {
    /** Returns the error message, in which {@code outcome} states that the removal was refused. */
    public String formatMessage(String outcome) {
      return "no remaining node has the log after position=%d, which slot=%s has not read; %s. %s %s"
          .formatted(
              position,
              slotName,
              outcome,
              hasLaggingCopy
                  ? "Retry when the lagging node has reached position=" + endPosition + ", or run"
                  : "Run",
              describeRemedy(slotName));
    }
  }

  /**
   * The slots, and the log between the two positions, that a removal must not lose.
   *
   * @param outcome states in an error message that the removal was refused
   */
  private record Removal(
      Map<String, Long> slotPositions,
      long startPosition,
      long endPosition,
      long recoveryCount,
      String outcome) {}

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
    if (member.isLeaving()) {
      return CompletableFuture.allOf();
    }
    List<Address> otherAddresses =
        members.stream()
            .filter(other -> other.nodeId() != member.nodeId())
            .filter(other -> other.isLive() && !other.isLeaving())
            .map(Member::getPeerAddress)
            .toList();
    return member.isLive()
        ? checkRemoval(member.getPeerAddress(), otherAddresses)
        : checkRemainingLogs(createSilentNodeRemoval(), otherAddresses);
  }

  CompletableFuture<Void> checkRemoval(Address address, List<Address> otherAddresses) {
    UUID removalId = environment.generateUuid();
    return callNode(address, BEGIN_REMOVAL, removalId)
        .thenCompose(
            answer ->
                checkRemainingLogs(
                    answer.map(this::createRemoval).orElseGet(this::createSilentNodeRemoval),
                    otherAddresses))
        .exceptionallyCompose(
            failure ->
                callNode(address, CANCEL_REMOVAL, removalId)
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  /** Adds the feeds that this node knows, because a node of 0.4.0 reports none. */
  private Removal createRemoval(NodeLog removed) {
    Map<String, Long> slotPositions = new TreeMap<>(removed.toRetainedLog().listSlotPositions());
    retainedLog
        .get()
        .feedPositions()
        .forEach((slotName, position) -> slotPositions.merge(slotName, position, Math::max));
    return new Removal(
        slotPositions,
        removed.logStartPosition(),
        removed.logEndPosition(),
        removed.recoveryCount(),
        OUTCOME);
  }

  /** A node that does not answer can return, and can have the whole log. */
  private Removal createSilentNodeRemoval() {
    RetainedLog ownLog = retainedLog.get();
    return new Removal(
        ownLog.listSlotPositions(),
        0,
        ownLog.logEndPosition(),
        recoveryCount.getAsLong(),
        OUTCOME + ", because it does not answer and can have that log. Start it if you can");
  }

  private CompletableFuture<Void> checkRemainingLogs(
      Removal removal, List<Address> otherAddresses) {
    return removal.slotPositions().isEmpty()
        ? CompletableFuture.allOf()
        : compareLogs(
            removal, otherAddresses, clock.getMonotonicNanos() + CATCH_UP_TIMEOUT.toNanos());
  }

  /**
   * Returns the log between {@code startPosition} and {@code endPosition} that follows one of
   * {@code slotPositions}, and that none of {@code remainingLogs} has. Prefers a result without a
   * lagging copy, which needs no retry.
   */
  public static Optional<MissingLog> findMissingLog(
      Map<String, Long> slotPositions,
      long startPosition,
      long endPosition,
      List<RetainedLog> remainingLogs) {
    return slotPositions.entrySet().stream()
        .map(slot -> Map.entry(slot.getKey(), Math.max(slot.getValue(), startPosition)))
        .filter(
            slot ->
                remainingLogs.stream()
                    .noneMatch(
                        log ->
                            log.canContinueSlotThrough(
                                slot.getKey(), slot.getValue(), endPosition)))
        .map(
            slot ->
                new MissingLog(
                    slot.getKey(),
                    slot.getValue(),
                    endPosition,
                    remainingLogs.stream()
                        .anyMatch(log -> log.canContinueSlot(slot.getKey(), slot.getValue()))))
        .min(Comparator.comparing(MissingLog::hasLaggingCopy));
  }

  private CompletableFuture<Void> compareLogs(
      Removal removal, List<Address> otherAddresses, long deadlineNanos) {
    // Evaluated before the calls, because one that times out delays the others' answers.
    boolean canRetry = clock.getMonotonicNanos() - deadlineNanos < 0;
    return Futures.collectAll(
            otherAddresses.stream()
                .map(address -> callNode(address, DESCRIBE_LOG, new RpcMethod.Empty()))
                .toList())
        .thenComposeAsync(
            answers -> {
              List<NodeLog> others = answers.stream().flatMap(Optional::stream).toList();
              MissingLog missingLog = findMissingLogOfNode(removal, others).orElse(null);
              if (missingLog != null && !missingLog.hasLaggingCopy()) {
                throw new IllegalStateException(missingLog.formatMessage(removal.outcome()));
              }
              CompletableFuture<Optional<String>> refusal =
                  missingLog == null
                      ? verifyCopies(removal, otherAddresses, answers)
                      : CompletableFuture.completedFuture(
                          Optional.of(missingLog.formatMessage(removal.outcome())));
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
                        _ -> compareLogs(removal, otherAddresses, deadlineNanos));
                  },
                  eventLoop);
            },
            eventLoop);
  }

  /** Completes with the refusal, unless each slot has an intact copy of its unread log. */
  private CompletableFuture<Optional<String>> verifyCopies(
      Removal removal, List<Address> addresses, List<Optional<NodeLog>> answers) {
    List<CompletableFuture<Optional<String>>> refusals = new ArrayList<>();
    long endPosition = removal.endPosition();
    mergeSlotPositions(removal, answers.stream().flatMap(Optional::stream).toList())
        .forEach(
            (slotName, slotPosition) -> {
              long position = Math.max(slotPosition, removal.startPosition());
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
                                          log.canContinueSlotThrough(
                                              slotName, position, endPosition))
                                  .isPresent())
                      .mapToObj(addresses::get)
                      .toList();
              refusals.add(
                  verifyAnyCopy(
                      slotName,
                      holders,
                      new UnreadLogVerifier.Range(
                          new LogPosition(position),
                          new LogPosition(endPosition),
                          removal.recoveryCount())));
            });
    return Futures.collectAll(refusals)
        .thenApply(all -> all.stream().flatMap(Optional::stream).findFirst());
  }

  /** Completes with empty as soon as one of {@code holders} has {@code range} intact. */
  private CompletableFuture<Optional<String>> verifyAnyCopy(
      String slotName, List<Address> holders, UnreadLogVerifier.Range range) {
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
                            "no remaining node has verified the log after position=%s, which slot=%s has not read (%s); %s. Repeat the command, or run %s"
                                .formatted(
                                    range.startPosition(),
                                    slotName,
                                    String.join("; ", all),
                                    OUTCOME,
                                    describeRemedy(slotName)))));
    return refusal;
  }

  private static String describeRemedy(String slotName) {
    return RetentionSlot.isArchiveSlotName(slotName)
        ? "'turnstile log archive', or give up that log with 'turnstile log release'"
        : "the slot's consumer, or give up that log with pg_drop_replication_slot";
  }

  private static Optional<MissingLog> findMissingLogOfNode(Removal removal, List<NodeLog> others) {
    return findMissingLog(
        mergeSlotPositions(removal, others),
        removal.startPosition(),
        removal.endPosition(),
        others.stream().filter(log -> !log.isBeingRemoved()).map(NodeLog::toRetainedLog).toList());
  }

  private static Map<String, Long> mergeSlotPositions(Removal removal, List<NodeLog> others) {
    // The latest, because a node that has missed an archive's last report has an earlier position.
    Map<String, Long> positions = new TreeMap<>(removal.slotPositions());
    others.stream()
        .filter(NodeLog::isBeingRemoved)
        .flatMap(log -> log.toRetainedLog().listSlotPositions().entrySet().stream())
        .filter(slot -> positions.containsKey(slot.getKey()))
        .forEach(slot -> positions.merge(slot.getKey(), slot.getValue(), Math::max));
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
            !removalStartNanos.isEmpty(),
            log.feedPositions().entrySet().stream()
                .map(entry -> new FeedPosition(entry.getKey(), entry.getValue()))
                .toList()));
  }
}
