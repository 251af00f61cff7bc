package io.turnstile.server.verify;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.server.NodeCore;
import io.turnstile.transaction.dispute.DisputeTracker;
import io.turnstile.transaction.dispute.Disputes;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the {@link Disputes} for this node's alert and readiness. While they list this node as
 * uncompared, it starts verifications. Thread-safe.
 */
final class DisputeMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(30);
  private static final Logger logger = LoggerFactory.getLogger(DisputeMonitor.class);

  private final NodeCore core;
  private final EventLoop loop;
  private final Supplier<CompletableFuture<?>> verification;

  /** One thread, so that {@link #disputes} never goes back to an older snapshot. */
  private final Executor reader;

  private volatile Disputes disputes = Disputes.NONE;

  /** Whether a verification runs, or has ended within the last interval. Owned by the loop. */
  private boolean isVerifying;

  /** The last result of {@link #listAwaitedNodeIds}. Owned by the loop. */
  private List<Integer> awaitedNodeIds = List.of();

  DisputeMonitor(
      Environment environment,
      NodeCore core,
      EventLoop loop,
      Supplier<CompletableFuture<?>> verification) {
    this.core = core;
    this.loop = loop;
    this.verification = verification;
    reader = environment.createWorkerPool("verify-monitor", 1);
  }

  void start(Network network) {
    network.register(
        VerifyProtocol.LOAD_DISPUTES,
        loop,
        request ->
            loadDisputes(request.minimumPosition().value()).thenApply(_ -> new RpcMethod.Empty()));
    loop.execute(this::pollDisputes);
  }

  boolean hasMismatch() {
    return findRefusalReason().isPresent()
        || !disputes.retainMembers(listMembers().stream().map(Member::nodeId).toList()).isEmpty();
  }

  Optional<String> findRefusalReason() {
    return core.isUncompared(disputes)
        ? Optional.of(DisputeTracker.UNCOMPARED_REASON)
        : Optional.empty();
  }

  private void pollDisputes() {
    Runnable scheduleNextPoll = () -> loop.schedule(POLL_INTERVAL, this::pollDisputes);
    loop.onCompletion(
        loadDisputes(0),
        _ -> {
          verifyIfUncompared();
          scheduleNextPoll.run();
        },
        _ -> scheduleNextPoll.run());
  }

  /**
   * Reads the disputes at or after {@code minimumPosition}. A node that does not serve fails, and
   * keeps the last disputes that it has read.
   */
  private CompletableFuture<Void> loadDisputes(long minimumPosition) {
    Optional<String> reason = core.getOrigin().getNotServingReason();
    if (reason.isPresent()) {
      return CompletableFuture.failedFuture(new IllegalStateException(reason.get()));
    }
    return core.getOrigin()
        .getSystemCommits()
        .acquireSnapshot(minimumPosition)
        .thenAcceptAsync(
            snapshot -> {
              try (snapshot) {
                disputes = snapshot.getStoredView().readDisputes();
              }
              core.getLifecycle().getRowDoubt().setInDoubt(findRefusalReason().isPresent());
            },
            reader);
  }

  private void verifyIfUncompared() {
    if (isVerifying || findRefusalReason().isEmpty()) {
      return;
    }
    List<Integer> previousNodeIds = awaitedNodeIds;
    awaitedNodeIds = listAwaitedNodeIds();
    if (!awaitedNodeIds.isEmpty()) {
      if (!awaitedNodeIds.equals(previousNodeIds)) {
        logger.warn(
            "This node refuses reads until one of nodeIds={} serves and a verify has compared the two; start them, or remove those whose data is lost",
            awaitedNodeIds);
      }
      return;
    }
    isVerifying = true;
    logger.warn("This node refuses reads until a verify has compared it, and starts one");
    var _ =
        verification
            .get()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    logger.warn(
                        "The verify has failed: {}", Futures.unwrapFailure(failure).toString());
                  }
                  loop.schedule(VERIFICATION_INTERVAL, () -> isVerifying = false);
                });
  }

  /** Returns the other members, or none if one of them serves. */
  private List<Integer> listAwaitedNodeIds() {
    List<Member> others =
        listMembers().stream()
            .filter(member -> member.nodeId() != getNodeId() && !member.isDisplaced())
            .toList();
    return others.stream().anyMatch(Member::isServing)
        ? List.of()
        : others.stream().map(Member::nodeId).toList();
  }

  private List<Member> listMembers() {
    return core.getMembershipView().getMembership().map(Membership::members).orElse(List.of());
  }

  private int getNodeId() {
    return core.getLifecycle().getStatus().nodeId();
  }
}
