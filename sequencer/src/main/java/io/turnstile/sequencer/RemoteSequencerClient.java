package io.turnstile.sequencer;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.log.NodeDescriptor;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.ControlProtocol.Command;
import io.turnstile.sequencer.ControlProtocol.Response;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends control requests to the sequencer of the newest known membership view. */
public final class RemoteSequencerClient implements SequencerClient {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 250;

  private final Environment environment;
  private final Network network;
  private final MembershipView membershipView;
  private final EventLoop eventLoop;

  public RemoteSequencerClient(
      Environment environment, Network network, MembershipView membershipView) {
    this.environment = environment;
    this.network = network;
    this.membershipView = membershipView;
    eventLoop = environment.createEventLoop("sequencer-client");
  }

  @Override
  public CompletableFuture<NodeStart> startNode(
      NodeDescriptor descriptor, OptionalInt expectedNodeId) {
    return execute(
        new Command.StartNode(descriptor, expectedNodeId.stream().boxed().findFirst()),
        committed -> {
          Member member =
              committed.membership().orElseThrow().members().stream()
                  .filter(other -> other.descriptor().diskId().equals(descriptor.diskId()))
                  .findFirst()
                  .orElseThrow();
          return new NodeStart(member.nodeId(), member.incarnation(), committed.cursor());
        });
  }

  @Override
  public CompletableFuture<Cursor> appendBarrier(int nodeId, boolean retainsSnapshot) {
    return execute(new Command.AppendBarrier(nodeId, retainsSnapshot), Response.Committed::cursor);
  }

  @Override
  public CompletableFuture<Void> announceServing(int nodeId, LogPosition incarnation) {
    return execute(new Command.SetServing(nodeId, incarnation, /* isServing= */ true));
  }

  @Override
  public CompletableFuture<Membership> withdrawFromService(int nodeId, LogPosition incarnation) {
    return execute(
        new Command.SetServing(nodeId, incarnation, /* isServing= */ false),
        committed -> committed.membership().orElseThrow());
  }

  @Override
  public CompletableFuture<Void> withdrawForRepair(int nodeId, LogPosition incarnation) {
    return execute(new Command.StartRepair(nodeId, incarnation));
  }

  @Override
  public CompletableFuture<Void> setLiveness(
      long term, int nodeId, LogPosition incarnation, boolean isLive) {
    return execute(new Command.SetLiveness(term, nodeId, incarnation, isLive));
  }

  @Override
  public CompletableFuture<Void> removeNode(int nodeId) {
    return execute(new Command.RemoveNode(nodeId, /* isDrained= */ false));
  }

  @Override
  public CompletableFuture<Membership> changeSlots(List<SlotChange> changes) {
    return execute(
        new Command.ChangeSlots(changes), committed -> committed.membership().orElseThrow());
  }

  @Override
  public CompletableFuture<Void> leaveCluster(int nodeId) {
    return execute(new Command.RemoveNode(nodeId, /* isDrained= */ true));
  }

  @Override
  public CompletableFuture<Void> finalizeUpgrade(ClusterVersion version) {
    return execute(new Command.FinalizeUpgrade(version));
  }

  @SuppressWarnings("NullAway") // Null is the only value of Void.
  private CompletableFuture<Void> execute(Command command) {
    return execute(command, _ -> null);
  }

  /** The attempts end when the caller cancels or completes the result. */
  private <T> CompletableFuture<T> execute(
      Command command, Function<Response.Committed, T> toResult) {
    var call = new Call(command);
    CompletableFuture<T> result = call.result.thenApply(toResult);
    var _ = result.whenComplete((_, _) -> call.result.cancel(false));
    eventLoop.execute(call::sendAttempt);
    return result;
  }

  /** One command and its attempts, owned by the event loop. */
  private final class Call {
    private final UUID id = environment.generateUuid();
    private final Command command;
    private final CompletableFuture<Response.Committed> result = new CompletableFuture<>();
    private long backoffMillis = MIN_BACKOFF_MILLIS;

    Call(Command command) {
      this.command = command;
    }

    void sendAttempt() {
      if (result.isDone()) {
        return;
      }
      Membership view = membershipView.getMembership().orElse(null);
      Member sequencer = view == null ? null : view.findMember(view.sequencerNodeId()).orElse(null);
      if (view == null || sequencer == null) {
        scheduleRetry();
        return;
      }
      eventLoop.onCompletion(
          network.call(
              sequencer.getPeerAddress(),
              ControlProtocol.EXECUTE,
              new ControlProtocol.Attempt(
                  id, new ControlProtocol.Request(view.position(), command)),
              CALL_TIMEOUT),
          this::handleResponse,
          _ -> scheduleRetry());
    }

    private void handleResponse(Response response) {
      switch (response) {
        case Response.Committed committed -> {
          committed.membership().ifPresent(membershipView::offer);
          result.complete(committed);
        }
        case Response.Retry retry -> {
          retry.membership().ifPresent(membershipView::offer);
          scheduleRetry();
        }
        case Response.Rejected rejected -> {
          rejected.membership().ifPresent(membershipView::offer);
          result.completeExceptionally(new RejectedException(rejected.reason()));
        }
      }
    }

    private void scheduleRetry() {
      if (backoffMillis > MIN_BACKOFF_MILLIS) {
        var _ = membershipView.refresh();
      }
      var _ = eventLoop.schedule(Duration.ofMillis(backoffMillis), this::sendAttempt);
      backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }
  }
}
