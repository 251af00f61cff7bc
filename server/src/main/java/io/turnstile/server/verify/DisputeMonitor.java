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
import java.util.Collections;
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
    core.getLifecycle().setDoubtReader(position -> loadDisputes(position.value()));
    loop.execute(this::pollDisputes);
  }

  boolean hasMismatch() {
    return findRefusalReason().isPresent()
        || !disputes.retainMembers(listMembers().stream().map(Member::nodeId).toList()).isEmpty();
  }

  Optional<String> findRefusalReason() {
    return disputes.uncomparedNodeIds().contains(getNodeId())
            || !Collections.disjoint(
                disputes.uncomparedNodeIds(), core.getOrigin().getFormerNodeIds())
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
   * Returns whether this node is uncompared at or after {@code minimumPosition}. A node that does
   * not serve fails, and keeps the last disputes that it has read.
   */
  private CompletableFuture<Boolean> loadDisputes(long minimumPosition) {
    Optional<String> reason = core.getOrigin().getNotServingReason();
    if (reason.isPresent()) {
      return CompletableFuture.failedFuture(new IllegalStateException(reason.get()));
    }
    return core.getOrigin()
        .getSystemCommits()
        .acquireSnapshot(minimumPosition)
        .thenApplyAsync(
            snapshot -> {
              try (snapshot) {
                disputes = snapshot.getStoredView().readDisputes();
              }
              boolean isUncompared = findRefusalReason().isPresent();
              core.getLifecycle().setRowsInDoubt(isUncompared);
              return isUncompared;
            },
            reader);
  }

  private void verifyIfUncompared() {
    if (isVerifying || findRefusalReason().isEmpty() || !canBeCompared()) {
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

  private boolean canBeCompared() {
    List<Member> others =
        listMembers().stream()
            .filter(member -> member.nodeId() != getNodeId() && !member.isDisplaced())
            .toList();
    return others.isEmpty() || others.stream().anyMatch(Member::isServing);
  }

  private List<Member> listMembers() {
    return core.getMembershipView().getMembership().map(Membership::members).orElse(List.of());
  }

  private int getNodeId() {
    return core.getLifecycle().getStatus().nodeId();
  }
}
