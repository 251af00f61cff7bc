package io.turnstile.sql.session;

import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.activity.NodeActivity;
import io.turnstile.sql.activity.SessionActivity;
import io.turnstile.sql.activity.SessionPeers;
import io.turnstile.sql.activity.Signal;
import io.turnstile.sql.activity.StatementStatistics;
import io.turnstile.sql.activity.StatementTotals;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * A node's sessions by cancellation key, whose high half is the process ID and whose low half is a
 * secret. A process ID holds the low 15 bits of the node ID and a 16-bit session number, because a
 * cancel request or a signal can arrive at any node. Thread-safe.
 */
public final class SessionRegistry {
  private static final int SESSION_NUMBER_BITS = 16;
  private static final int NODE_ID_MASK = (1 << 15) - 1;

  private record Entry(long cancellationKey, Session session) {}

  private final SessionPeers peers;
  private final AuditLog auditLog;
  private final StatementStatistics statistics = new StatementStatistics();
  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Entry> entriesByProcessId = new ConcurrentHashMap<>();
  private char lastSessionNumber;

  public SessionRegistry(SessionPeers peers) {
    this(peers, AuditLog.DISABLED);
  }

  public SessionRegistry(SessionPeers peers, AuditLog auditLog) {
    this.peers = peers;
    this.auditLog = auditLog;
  }

  /** Returns the new session's key, or empty if there are {@code maxSessionCount} already. */
  public OptionalLong addSession(Session session, int maxSessionCount) {
    OptionalLong cancellationKey = assignKey(session, maxSessionCount);
    if (cancellationKey.isPresent()) {
      auditLog.logLogin(session.describeActivity(peers.getOwnNodeId()));
    }
    return cancellationKey;
  }

  private synchronized OptionalLong assignKey(Session session, int maxSessionCount) {
    if (entriesByProcessId.size() >= Math.min(maxSessionCount, 1 << SESSION_NUMBER_BITS)) {
      return OptionalLong.empty();
    }
    int processId;
    do {
      processId =
          (peers.getOwnNodeId() & NODE_ID_MASK) << SESSION_NUMBER_BITS | ++lastSessionNumber;
    } while (entriesByProcessId.containsKey(processId));
    long cancellationKey =
        (long) processId << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
    session.setProcessId(processId);
    entriesByProcessId.put(processId, new Entry(cancellationKey, session));
    return OptionalLong.of(cancellationKey);
  }

  public void removeSession(long cancellationKey) {
    entriesByProcessId.remove(getProcessId(cancellationKey));
  }

  public int getSessionCount() {
    return entriesByProcessId.size();
  }

  /** Completes once the session's node has received the request, or cannot be reached. */
  public CompletableFuture<?> cancelStatement(long cancellationKey) {
    Optional<Session> session = findSession(cancellationKey);
    session.ifPresent(Session::cancelStatement);
    return session.isPresent()
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.allOf(
            listPossibleIssuers(getProcessId(cancellationKey)).stream()
                .map(nodeId -> forwardCancellation(nodeId, cancellationKey))
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Answers {@link SessionPeers#requestQueryNumber}. */
  public long getLocalQueryNumber(long cancellationKey) {
    return findSession(cancellationKey).map(Session::getQueryNumber).orElse(0L);
  }

  /** Cancels a query of this node's session, and returns whether the key is valid. */
  public boolean cancelLocalStatement(SessionPeers.Cancellation cancellation) {
    Optional<Session> session = findSession(cancellation.cancellationKey());
    session.ifPresent(found -> found.cancelQuery(cancellation.queryNumber()));
    return session.isPresent();
  }

  public Signal.Result signalLocalSession(Signal signal) {
    Entry entry = entriesByProcessId.get(signal.processId());
    return entry == null ? Signal.Result.NO_SUCH_SESSION : entry.session().receiveSignal(signal);
  }

  List<Session> listSessions() {
    return entriesByProcessId.values().stream().map(Entry::session).toList();
  }

  /** Ends each session of the users file whose user name and role fail {@code isAuthorized}. */
  public void terminateUnauthorizedSessions(BiPredicate<String, FileRole> isAuthorized) {
    entriesByProcessId.values().forEach(entry -> entry.session().terminateUnless(isAuthorized));
  }

  public CompletableFuture<NodeActivity> collectLocalActivity() {
    int nodeId = peers.getOwnNodeId();
    List<SessionActivity> sessions =
        entriesByProcessId.values().stream()
            .map(entry -> entry.session().describeActivity(nodeId))
            .toList();
    return peers.listRowLocks().thenApply(rowLocks -> new NodeActivity(sessions, rowLocks));
  }

  /** Answers {@link SessionPeers#requestStatements}. */
  public SessionPeers.StatementReport reportLocalStatements(SessionPeers.StatementRequest request) {
    if (request.shouldReset()) {
      statistics.resetStatements();
    }
    return new SessionPeers.StatementReport(statistics.listStatements(request.maxCount()));
  }

  /**
   * Returns the {@code maxCount} statements with the most time on the nodes that answer. A node
   * omits those that are not among its own first {@code maxCount}.
   */
  public CompletableFuture<List<StatementTotals>> collectStatements(
      SessionPeers.StatementRequest request, IntConsumer onMissingNode) {
    CompletableFuture<List<StatementTotals>> result =
        CompletableFuture.completedFuture(reportLocalStatements(request).statements());
    for (int nodeId : peers.listOtherNodeIds()) {
      CompletableFuture<List<StatementTotals>> answer =
          peers
              .requestStatements(nodeId, request)
              .thenApply(SessionPeers.StatementReport::statements)
              .exceptionally(
                  _ -> {
                    onMissingNode.accept(nodeId);
                    return List.of();
                  });
      result =
          result.thenCombineAsync(
              answer,
              (first, second) ->
                  StatementTotals.mergeAll(
                      Stream.concat(first.stream(), second.stream()),
                      StatementStatistics.MAX_STATEMENT_COUNT),
              Thread::startVirtualThread);
    }
    return result.thenApply(totals -> totals.stream().limit(request.maxCount()).toList());
  }

  StatementStatistics getStatistics() {
    return statistics;
  }

  AuditLog getAuditLog() {
    return auditLog;
  }

  SessionPeers getPeers() {
    return peers;
  }

  /** Returns the other nodes that may have issued {@code processId}. */
  List<Integer> listPossibleIssuers(int processId) {
    return peers.listOtherNodeIds().stream()
        .filter(nodeId -> processId >>> SESSION_NUMBER_BITS == (nodeId & NODE_ID_MASK))
        .toList();
  }

  /**
   * A request that has timed out can still arrive, after the client has begun another query. So it
   * names the query that was running while the client waited.
   */
  private CompletableFuture<Boolean> forwardCancellation(int nodeId, long cancellationKey) {
    return peers
        .requestQueryNumber(nodeId, cancellationKey)
        .thenCompose(
            queryNumber ->
                peers.forwardCancellation(
                    nodeId, new SessionPeers.Cancellation(cancellationKey, queryNumber)));
  }

  private Optional<Session> findSession(long cancellationKey) {
    return Optional.ofNullable(entriesByProcessId.get(getProcessId(cancellationKey)))
        .filter(entry -> entry.cancellationKey() == cancellationKey)
        .map(Entry::session);
  }

  private static int getProcessId(long cancellationKey) {
    return (int) (cancellationKey >>> Integer.SIZE);
  }
}
