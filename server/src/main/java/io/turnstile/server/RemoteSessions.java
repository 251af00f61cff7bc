package io.turnstile.server;

import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sql.activity.NodeActivity;
import io.turnstile.sql.activity.SessionPeers;
import io.turnstile.sql.activity.Signal;
import io.turnstile.sql.session.AuditLog;
import io.turnstile.sql.session.SessionRegistry;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import io.turnstile.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Carries cancel requests, signals, and listings of sessions and statements between nodes. */
final class RemoteSessions implements SessionPeers {
  /** The request for a node's sessions. */
  public record ActivityRequest() {}

  private static final RpcMethod<Long, Long> GET_QUERY_NUMBER =
      RpcMethod.of("sql.getQueryNumber", TrafficClass.CONTROL, Long.class, Long.class);
  private static final RpcMethod<Cancellation, Boolean> CANCEL =
      RpcMethod.of("sql.cancel", TrafficClass.CONTROL, Cancellation.class, Boolean.class);
  private static final RpcMethod<Signal, Signal.Result> SIGNAL =
      RpcMethod.of("sql.signal", TrafficClass.CONTROL, Signal.class, Signal.Result.class);
  private static final RpcMethod<ActivityRequest, NodeActivity> GET_ACTIVITY =
      RpcMethod.of(
          "sql.getActivity", TrafficClass.CONTROL, ActivityRequest.class, NodeActivity.class);
  private static final RpcMethod<StatementRequest, StatementReport> GET_STATEMENTS =
      RpcMethod.of(
          "sql.getStatements", TrafficClass.BULK, StatementRequest.class, StatementReport.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Network network;
  private final NodeCore core;

  private RemoteSessions(Network network, NodeCore core) {
    this.network = network;
    this.core = core;
  }

  /** Returns a registry that reaches those of the other nodes, and that answers their requests. */
  static SessionRegistry createRegistry(Network network, NodeCore core) {
    var registry = new SessionRegistry(new RemoteSessions(network, core), AuditLog.ENABLED);
    network.register(
        GET_STATEMENTS,
        Thread::startVirtualThread,
        request -> CompletableFuture.completedFuture(registry.reportLocalStatements(request)));
    network.register(
        GET_QUERY_NUMBER,
        Runnable::run,
        key -> CompletableFuture.completedFuture(registry.getLocalQueryNumber(key)));
    network.register(
        CANCEL,
        Runnable::run,
        request -> CompletableFuture.completedFuture(registry.cancelLocalStatement(request)));
    network.register(
        SIGNAL,
        Thread::startVirtualThread,
        signal -> CompletableFuture.completedFuture(registry.signalLocalSession(signal)));
    network.register(
        GET_ACTIVITY, Thread::startVirtualThread, _ -> registry.collectLocalActivity());
    return registry;
  }

  @Override
  public int getOwnNodeId() {
    return core.getLifecycle().getStatus().nodeId();
  }

  @Override
  public List<Integer> listOtherNodeIds() {
    int ownNodeId = getOwnNodeId();
    return listMembers().stream().map(Member::nodeId).filter(id -> id != ownNodeId).toList();
  }

  /** Completes on another thread than the sequencer's, which must not encode the response. */
  @Override
  public CompletableFuture<List<LockUse>> listRowLocks() {
    return core.getSequencer()
        .listLocks()
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApplyAsync(locks -> locks, Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<NodeActivity> requestActivity(int nodeId) {
    return callNode(nodeId, GET_ACTIVITY, new ActivityRequest());
  }

  @Override
  public CompletableFuture<StatementReport> requestStatements(
      int nodeId, StatementRequest request) {
    return callNode(nodeId, GET_STATEMENTS, request);
  }

  @Override
  public CompletableFuture<Signal.Result> forwardSignal(int nodeId, Signal signal) {
    return callNode(nodeId, SIGNAL, signal);
  }

  @Override
  public CompletableFuture<Long> requestQueryNumber(int nodeId, long cancellationKey) {
    return callNode(nodeId, GET_QUERY_NUMBER, cancellationKey);
  }

  @Override
  public CompletableFuture<Boolean> forwardCancellation(int nodeId, Cancellation cancellation) {
    return callNode(nodeId, CANCEL, cancellation);
  }

  private <RequestT, ResponseT> CompletableFuture<ResponseT> callNode(
      int nodeId, RpcMethod<RequestT, ResponseT> method, RequestT request) {
    return listMembers().stream()
        .filter(member -> member.nodeId() == nodeId)
        .findFirst()
        .map(member -> network.call(member.getPeerAddress(), method, request, TIMEOUT))
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new IllegalStateException("nodeId=" + nodeId + " is no longer a member")));
  }

  private List<Member> listMembers() {
    return core.getMembershipView().getMembership().map(Membership::members).orElse(List.of());
  }
}
