package io.turnstile.sql.activity;

import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sql.function.AdvisoryLocks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The reports of the nodes, joined. Each node made its report at a slightly different time. */
public final class ClusterActivity {
  /** Identifies one wait of a session, so that two reports of it are equal. */
  public record Wait(
      int processId,
      Optional<Long> queryTimestamp,
      Optional<LockUse.TransactionId> transactionId,
      Optional<AdvisoryLocks.Lock> awaitedAdvisoryLock) {}

  private final Map<Integer, SessionActivity> sessionsByProcessId = new TreeMap<>();
  private final Map<LockUse.TransactionId, Integer> processIdsByTransaction = new HashMap<>();
  private final Map<LockUse.TransactionId, LockUse> rowLocksByTransaction = new HashMap<>();
  private final Map<AdvisoryLocks.Lock, List<Integer>> processIdsByAdvisoryLock = new HashMap<>();

  public ClusterActivity(List<NodeActivity> reports) {
    for (NodeActivity report : reports) {
      report.rowLocks().forEach(use -> rowLocksByTransaction.put(use.transaction(), use));
      report.sessions().forEach(this::addSession);
    }
  }

  private void addSession(SessionActivity session) {
    int processId = session.processId();
    sessionsByProcessId.put(processId, session);
    session.transactionId().ifPresent(id -> processIdsByTransaction.put(id, processId));
    for (AdvisoryLocks.Lock lock : session.advisoryLocks()) {
      processIdsByAdvisoryLock.computeIfAbsent(lock, _ -> new ArrayList<>()).add(processId);
    }
  }

  public Collection<SessionActivity> getSessions() {
    return sessionsByProcessId.values();
  }

  public Collection<LockUse> getRowLocks() {
    return rowLocksByTransaction.values();
  }

  /** Returns empty if the transaction has ended since, or if its node did not answer. */
  public Optional<Integer> findProcessId(LockUse.TransactionId transactionId) {
    return Optional.ofNullable(processIdsByTransaction.get(transactionId));
  }

  /** Returns the transaction that holds the row lock which {@code session} waits for. */
  public Optional<LockUse.TransactionId> findBlockingTransaction(SessionActivity session) {
    return session.transactionId().map(rowLocksByTransaction::get).flatMap(LockUse::blocker);
  }

  /** Returns the sessions that hold the lock which the session {@code processId} waits for. */
  public List<Integer> listBlockingProcessIds(int processId) {
    SessionActivity session = sessionsByProcessId.get(processId);
    if (session == null) {
      return List.of();
    }
    return Stream.concat(
            findBlockingTransaction(session).flatMap(this::findProcessId).stream(),
            session.awaitedAdvisoryLock().stream().flatMap(this::listConflictingHolders))
        .filter(holderId -> holderId != processId)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the waits of a cycle in which {@code processId} awaits an advisory lock and holds a row
   * lock, or none. Only the highest such process ID of a cycle finds it, so that one session fails.
   */
  public List<Wait> findMixedCycle(int processId) {
    Map<Integer, Integer> waiterIdByHolderId = new HashMap<>();
    Queue<Integer> pendingIds = new ArrayDeque<>(List.of(processId));
    while (!pendingIds.isEmpty()) {
      int waiterId = pendingIds.remove();
      boolean isRowWait = !isAwaitingAdvisoryLock(waiterId);
      for (int holderId : listBlockingProcessIds(waiterId)) {
        if (holderId == processId && isRowWait) {
          return listWaits(waiterId, waiterIdByHolderId);
        }
        boolean isPreferredVictim =
            isRowWait && holderId > processId && isAwaitingAdvisoryLock(holderId);
        if (holderId != processId
            && !isPreferredVictim
            && waiterIdByHolderId.putIfAbsent(holderId, waiterId) == null) {
          pendingIds.add(holderId);
        }
      }
    }
    return List.of();
  }

  private boolean isAwaitingAdvisoryLock(int processId) {
    SessionActivity session = sessionsByProcessId.get(processId);
    return session != null && session.awaitedAdvisoryLock().isPresent();
  }

  private List<Wait> listWaits(int lastId, Map<Integer, Integer> waiterIdByHolderId) {
    List<Wait> waits = new ArrayList<>();
    for (Integer id = lastId; id != null; id = waiterIdByHolderId.get(id)) {
      SessionActivity session = Objects.requireNonNull(sessionsByProcessId.get(id));
      waits.add(
          new Wait(
              id,
              session.progress().queryTimestamp(),
              session.transactionId(),
              session.awaitedAdvisoryLock()));
    }
    return waits;
  }

  private Stream<Integer> listConflictingHolders(AdvisoryLocks.Lock awaited) {
    return (awaited.isShared() ? Stream.of(false) : Stream.of(false, true))
        .map(isShared -> new AdvisoryLocks.Lock(awaited.key(), awaited.isPair(), isShared))
        .flatMap(lock -> processIdsByAdvisoryLock.getOrDefault(lock, List.of()).stream());
  }
}
