package io.turnstile.join.lifecycle;

import io.turnstile.membership.JoinDependencies;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Publishes in the view whether one incarnation serves. Each request waits for the previous one, so
 * that the last one issued is the last to commit. Confined to the lifecycle's event loop.
 */
final class ServiceAnnouncer {
  private final JoinDependencies node;
  private final NodeStart start;
  private CompletableFuture<?> lastRequest = CompletableFuture.allOf();
  private CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  ServiceAnnouncer(JoinDependencies node, NodeStart start) {
    this.node = node;
    this.start = start;
  }

  NodeStart getStart() {
    return start;
  }

  CompletableFuture<Void> announceServing() {
    return enqueue(
        () -> node.sequencerClient().announceServing(start.nodeId(), start.incarnation()));
  }

  /** Also demotes a voter. Needs no sequencer if the view says that it neither serves nor votes. */
  CompletableFuture<?> withdrawIfInService() {
    return isInService()
        ? enqueue(
            () -> node.sequencerClient().withdrawFromService(start.nodeId(), start.incarnation()))
        : CompletableFuture.allOf();
  }

  /** Like {@link #withdrawIfInService}, for a node that keeps its log, and so may keep its vote. */
  CompletableFuture<Void> withdrawForRepair() {
    return isInService()
        ? enqueue(
            () -> node.sequencerClient().withdrawForRepair(start.nodeId(), start.incarnation()))
        : CompletableFuture.allOf();
  }

  /**
   * Stops the retries of all requests issued so far. An attempt that is in flight cannot commit
   * after a later request, because the sequencer refuses its outdated view.
   */
  void cancelRequests() {
    cancellation.complete(true);
    cancellation = new CompletableFuture<>();
  }

  boolean hasPendingRequest() {
    return !lastRequest.isDone();
  }

  private boolean isInService() {
    return hasPendingRequest()
        || node.membershipView()
            .getMembership()
            .flatMap(view -> view.findMember(start.nodeId()))
            .filter(member -> member.servingSince().isPresent() || member.isVoter())
            .isPresent();
  }

  private <T> CompletableFuture<T> enqueue(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<Boolean> requestCancellation = cancellation;
    CompletableFuture<T> result =
        lastRequest
            .handle((_, _) -> start)
            .thenCompose(
                _ -> {
                  if (requestCancellation.isDone()) {
                    throw new CancellationException();
                  }
                  CompletableFuture<T> call = request.get();
                  var _ = requestCancellation.thenRun(() -> call.cancel(false));
                  return call;
                });
    lastRequest = result;
    return result;
  }
}
