package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.activity.ClusterActivity;
import io.turnstile.sql.activity.ClusterSessions;
import io.turnstile.sql.activity.NodeActivity;
import io.turnstile.sql.activity.SessionPeers;
import io.turnstile.sql.activity.Signal;
import io.turnstile.sql.activity.StatementStatistics;
import io.turnstile.sql.activity.StatementTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** One session's access to the sessions of all nodes. Used by that session's thread. */
final class SessionMonitor implements ClusterSessions {
  private static final long TERMINATION_POLL_MILLIS = 20;

  private final SessionRegistry registry;
  private final StatementContext context;

  private volatile int processId;

  SessionMonitor(SessionRegistry registry, StatementContext context) {
    this.registry = registry;
    this.context = context;
  }

  void setOwnProcessId(int assignedId) {
    processId = assignedId;
  }

  @Override
  public int getOwnProcessId() {
    return processId;
  }

  @Override
  public ClusterActivity collectActivity() {
    return collectActivity(
        nodeId ->
            context.sendWarning(
                SqlState.WARNING,
                "node %d did not answer, so its sessions and locks are missing".formatted(nodeId)));
  }

  List<ClusterActivity.Wait> findMixedCycle() {
    return collectActivity(_ -> {}).findMixedCycle(processId);
  }

  private ClusterActivity collectActivity(IntConsumer onMissingNode) {
    SessionPeers peers = registry.getPeers();
    Map<Integer, CompletableFuture<NodeActivity>> requests = new TreeMap<>();
    peers.listOtherNodeIds().forEach(nodeId -> requests.put(nodeId, peers.requestActivity(nodeId)));
    requests.put(peers.getOwnNodeId(), registry.collectLocalActivity());
    List<NodeActivity> reports = new ArrayList<>();
    requests.forEach(
        (nodeId, request) ->
            awaitAnswer(request).ifPresentOrElse(reports::add, () -> onMissingNode.accept(nodeId)));
    return new ClusterActivity(reports);
  }

  @Override
  public List<StatementTotals> collectStatements() {
    return requestStatements(
        new SessionPeers.StatementRequest(StatementStatistics.MAX_STATEMENT_COUNT, false));
  }

  @Override
  public void resetStatements() {
    if (!context.isSuperuser()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for function pg_stat_statements_reset");
    }
    var _ = requestStatements(new SessionPeers.StatementRequest(0, true));
  }

  private List<StatementTotals> requestStatements(SessionPeers.StatementRequest request) {
    Queue<Integer> missingNodeIds = new ConcurrentLinkedQueue<>();
    List<StatementTotals> totals =
        context.await(registry.collectStatements(request, missingNodeIds::add));
    missingNodeIds.forEach(
        nodeId ->
            context.sendWarning(
                SqlState.WARNING,
                "node %d did not answer, so its statements are omitted".formatted(nodeId)));
    return totals;
  }

  @Override
  public StatementStatistics.DatabaseTotals getDatabaseTotals() {
    return registry.getStatistics().getDatabaseTotals();
  }

  @Override
  public int getLocalSessionCount() {
    return registry.getSessionCount();
  }

  @Override
  public boolean signalSession(int targetId, Signal.Kind kind) {
    boolean isDelivered = deliverSignal(targetId, kind);
    if (!isDelivered) {
      context.sendWarning(SqlState.WARNING, "no session has pid " + targetId);
    }
    return isDelivered;
  }

  @Override
  public boolean terminateAndWait(int targetId, long timeoutMillis) {
    long startNanos = System.nanoTime();
    if (!signalSession(targetId, Signal.Kind.TERMINATE)) {
      return false;
    }
    while (deliverSignal(targetId, Signal.Kind.TERMINATE)) {
      if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= timeoutMillis) {
        context.sendWarning(
            SqlState.WARNING,
            "the session with pid %d did not end within %d ms".formatted(targetId, timeoutMillis));
        return false;
      }
      context.await(
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, TERMINATION_POLL_MILLIS, TimeUnit.MILLISECONDS));
    }
    return true;
  }

  /** Returns false if the session does not exist. */
  private boolean deliverSignal(int targetId, Signal.Kind kind) {
    var signal =
        new Signal(targetId, kind, context.getIdentity().login().name(), context.isSuperuser());
    Signal.Result result = registry.signalLocalSession(signal);
    for (int nodeId : registry.listPossibleIssuers(targetId)) {
      if (result == Signal.Result.NO_SUCH_SESSION) {
        result =
            awaitAnswer(registry.getPeers().forwardSignal(nodeId, signal))
                .orElseThrow(() -> createNoAnswerError(nodeId, targetId));
      }
    }
    if (result == Signal.Result.PERMISSION_DENIED) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only a superuser can signal the session with pid " + targetId);
    }
    // The session may have signaled itself.
    context.throwIfInterrupted();
    return result == Signal.Result.DELIVERED;
  }

  /** Not of class 08, for which a pool would discard the caller's own connection. */
  private static SqlException createNoAnswerError(int nodeId, int targetId) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "node %d, which runs the session with pid %d, did not answer"
                .formatted(nodeId, targetId))
        .withHint("The locks of a node that is down or cut off end by themselves.");
  }

  private <T> Optional<T> awaitAnswer(CompletableFuture<T> request) {
    return context.await(request.handle((answer, _) -> Optional.ofNullable(answer)));
  }
}
