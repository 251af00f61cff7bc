package io.turnstile.sql.advisory;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.activity.ClusterActivity;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.PoolAccount;
import io.turnstile.sql.function.AdvisoryLocks;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The advisory locks of one session. A stored lock outlives its last use until {@link
 * #releaseUnused}, so that a repeated statement or transaction finds it again. Not thread-safe.
 */
public final class SessionLocks implements AdvisoryLocks {
  /** What a wait needs from the session. */
  public interface Host {
    /** Waits for {@code future}, or fails if the statement is canceled or times out. */
    <T> T await(CompletableFuture<T> future);

    /** Returns the error that ends the statement, if it was canceled or has timed out. */
    @Nullable SqlException findInterruption();

    /** Declares that the transaction's statements so far must not be repeated. */
    default void preventRetry() {}

    /** Returns whether the transaction has a write, which an unlocked lock may guard. */
    default boolean hasModifiedData() {
      return false;
    }

    Optional<Duration> getLockTimeout();

    MemoryPool getMemoryPool();

    void sendWarning(SqlState state, String message);

    /** See {@link ClusterActivity#findMixedCycle}. */
    default List<ClusterActivity.Wait> findMixedCycle() {
      return List.of();
    }
  }

  /**
   * An immutable list, whose tail the savepoints share.
   *
   * @param bindSavepointNumber a rollback to a savepoint with a greater number keeps the lock
   */
  private record LockNode(Lock lock, long bindSavepointNumber, @Nullable LockNode previous) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLocks.class);
  private static final long NO_PORTAL = Long.MAX_VALUE;
  private static final int MAX_LOCK_COUNT = 1000;

  /** Includes the unused locks, all of which one transaction must be able to release. */
  private static final int MAX_STORED_LOCK_COUNT = 20_000;

  private static final long STORED_LOCK_BYTES = 192;
  private static final long MIN_POLL_MILLIS = 2;
  private static final long MAX_POLL_MILLIS = 100;
  private static final Duration DEADLOCK_CHECK_DELAY = Duration.ofSeconds(1);

  private final TransactionManager manager;
  private final LeaseMonitor monitor;
  private final Host host;

  /** This and the next are replaced on each change, so that saving them needs no copy. */
  private Map<Lock, Integer> sessionLockCounts = Map.of();

  private @Nullable LockNode transactionLocks;

  /** Other threads read this and the next, for {@code pg_locks}. */
  private volatile @Nullable LockLease lease;

  private volatile @Nullable Lock awaitedLock;
  private long grantCount;

  /** The query memory of the stored locks beyond {@code MAX_LOCK_COUNT}. */
  private @Nullable PoolAccount excessMemory;

  private long reservedBytes;

  /** The transaction-level locks that were granted within {@link #runForPortal}. */
  private @Nullable Set<Lock> portalLocks;

  /** The stored locks that were unlocked since the last {@link #releaseUnused}. */
  private final Set<Lock> unlockedLocks = new HashSet<>();

  /** The stored locks of an earlier attempt, which guard nothing and are kept for the retry. */
  private final Set<Lock> retainedLocks = new HashSet<>();

  /** The locks that were held when the transaction began. A retry does not request them again. */
  private Set<Lock> initialLocks = Set.of();

  /** The locks that were held at {@link #startStep}. A restart of the step counts them as held. */
  private Set<Lock> stepLocks = Set.of();

  /** Whether the transaction has released a stored lock before its end. */
  private boolean hasReleasedLock;

  public SessionLocks(TransactionManager manager, LeaseMonitor monitor, Host host) {
    this.manager = manager;
    this.monitor = monitor;
    this.host = host;
  }

  @Override
  public boolean lock(Lock lock, Scope scope, boolean shouldWait) {
    try {
      if (shouldWait && !retainedLocks.isEmpty() && !acquireIfAbsent(lock, false)) {
        // The holder may be waiting for a retained lock.
        releaseRetainedLocks();
      }
      if (!acquireIfAbsent(lock, shouldWait)) {
        return false;
      }
    } finally {
      awaitedLock = null;
    }
    retainedLocks.remove(lock);
    // Also if a failed call has left the lock stored, since that call did not move the snapshot.
    if (!sessionLockCounts.containsKey(lock) && !hasTransactionLock(lock)) {
      grantCount++;
    }
    if (scope == Scope.SESSION) {
      sessionLockCounts = new HashMap<>(sessionLockCounts);
      sessionLockCounts.merge(lock, 1, Integer::sum);
    } else if (!hasTransactionLock(lock)) {
      transactionLocks = new LockNode(lock, NO_PORTAL, transactionLocks);
    }
    if (scope != Scope.SESSION && portalLocks != null) {
      portalLocks.add(lock);
    }
    return true;
  }

  private boolean acquireIfAbsent(Lock lock, boolean shouldWait) {
    if (unlockedLocks.size() >= MAX_LOCK_COUNT && !host.hasModifiedData()) {
      // A lock that one step takes and unlocks guards no read, because the snapshot precedes it.
      unlockedLocks.retainAll(stepLocks);
      releaseRolledBackLocks();
    }
    // Read first: a lease that ends after the check for a loss must not be replaced.
    LockLease current = lease == null || lease.hasEnded() ? null : lease;
    requireNoLoss();
    if (current == null) {
      if (lease != null && !Collections.disjoint(lease.getLocks(), initialLocks)) {
        host.preventRetry();
      }
      current = new LockLease(manager, monitor, host::findInterruption);
      lease = current;
    }
    requireCapacity(current.getLocks(), lock);
    return current.getLocks().contains(lock) || acquire(current, lock, shouldWait);
  }

  private void requireCapacity(Set<Lock> storedLocks, Lock lock) {
    if (storedLocks.size() < MAX_LOCK_COUNT) {
      return;
    }
    Set<Lock> usedLocks = new HashSet<>(sessionLockCounts.keySet());
    for (LockNode node = transactionLocks; node != null; node = node.previous) {
      usedLocks.add(node.lock);
    }
    if (usedLocks.size() >= MAX_LOCK_COUNT && !usedLocks.contains(lock)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session holds at most " + MAX_LOCK_COUNT + " advisory locks");
    }
    if (storedLocks.contains(lock)) {
      return;
    }
    if (storedLocks.size() >= MAX_STORED_LOCK_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction keeps at most "
              + MAX_STORED_LOCK_COUNT
              + " advisory locks, including those that it has unlocked");
    }
    long sizeBytes = STORED_LOCK_BYTES * (storedLocks.size() + 1 - MAX_LOCK_COUNT);
    if (sizeBytes > reservedBytes) {
      if (excessMemory == null) {
        excessMemory = new PoolAccount(host.getMemoryPool(), 0);
      }
      excessMemory.reserve(sizeBytes - reservedBytes);
      reservedBytes = sizeBytes;
    }
  }

  private boolean hasTransactionLock(Lock lock) {
    LockNode node = transactionLocks;
    while (node != null && !node.lock.equals(lock)) {
      node = node.previous;
    }
    return node != null;
  }

  private boolean acquire(LockLease current, Lock lock, boolean shouldWait) {
    long startNanos = System.nanoTime();
    Duration nextCycleCheck = DEADLOCK_CHECK_DELAY;
    List<ClusterActivity.Wait> lastCycle = List.of();
    for (long pollMillis = MIN_POLL_MILLIS;
        ;
        pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS)) {
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      boolean shouldRecordWait = shouldWait && waited.compareTo(DEADLOCK_CHECK_DELAY) > 0;
      switch (current.request(lock, shouldRecordWait)) {
        case GRANTED -> {
          return true;
        }
        case REVOKED -> throw createLossError();
        case DEADLOCK -> throw createDeadlockError(lock);
        case BLOCKED -> {
          if (!shouldWait) {
            return false;
          }
          awaitedLock = lock;
          try {
            if (waited.compareTo(nextCycleCheck) >= 0) {
              // The nodes report at different times, so only a cycle that persists is real.
              List<ClusterActivity.Wait> cycle = host.findMixedCycle();
              if (!cycle.isEmpty() && cycle.equals(lastCycle)) {
                throw createDeadlockError(lock);
              }
              lastCycle = cycle;
              nextCycleCheck =
                  Duration.ofNanos(System.nanoTime() - startNanos).plus(DEADLOCK_CHECK_DELAY);
            }
            pause(waited, pollMillis);
          } catch (SqlException e) {
            current.endWait();
            throw e;
          }
        }
      }
    }
  }

  private static SqlException createDeadlockError(Lock lock) {
    return new SqlException(
        SqlState.DEADLOCK_DETECTED,
        "deadlock detected while waiting for advisory lock " + lock.key());
  }

  private void pause(Duration waited, long pollMillis) {
    if (host.getLockTimeout().filter(timeout -> waited.compareTo(timeout) >= 0).isPresent()) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    }
    host.await(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, pollMillis, TimeUnit.MILLISECONDS));
  }

  @Override
  public boolean unlock(Lock lock) {
    if (!sessionLockCounts.containsKey(lock)) {
      host.sendWarning(
          SqlState.WARNING,
          "you don't own a lock of type " + (lock.isShared() ? "ShareLock" : "ExclusiveLock"));
      return false;
    }
    sessionLockCounts = new HashMap<>(sessionLockCounts);
    sessionLockCounts.computeIfPresent(lock, (_, count) -> count == 1 ? null : count - 1);
    unlockedLocks.add(lock);
    return true;
  }

  @Override
  public void unlockAll() {
    unlockedLocks.addAll(sessionLockCounts.keySet());
    sessionLockCounts = Map.of();
  }

  /** Returns how many times the session was granted a lock that it was not using. */
  public long getGrantCount() {
    return grantCount;
  }

  public boolean hasReleasedLock() {
    return hasReleasedLock;
  }

  /** Returns the locks that exclude other sessions. Thread-safe. */
  public List<Lock> listStoredLocks() {
    LockLease current = lease;
    return current == null || current.hasEnded() ? List.of() : List.copyOf(current.getLocks());
  }

  /** Thread-safe. */
  public Optional<Lock> findAwaitedLock() {
    return Optional.ofNullable(awaitedLock);
  }

  @Override
  public boolean hasStoredLocks() {
    return lease != null && !lease.getLocks().isEmpty();
  }

  /** Fails if the session believes that it holds a lock which another session can take. */
  public void requireNoLoss() {
    LockLease current = lease;
    // An unlocked lock may guard uncommitted writes.
    if (current != null
        && !(sessionLockCounts.isEmpty() && transactionLocks == null && unlockedLocks.isEmpty())) {
      current.renewIfExpired();
      if (current.hasEnded()) {
        throw createLossError();
      }
    }
  }

  @Override
  public void addFence(Transaction transaction) {
    if (lease != null && hasStoredLocks() && !lease.addFence(transaction)) {
      throw createLossError();
    }
  }

  /** Replaces {@link #addFence} before a commit without writes. Depends on no clock. */
  public void confirmTransactionLocks() {
    if (lease != null && transactionLocks != null && !lease.confirmExistence()) {
      throw createLossError();
    }
  }

  private static SqlException createLossError() {
    return new SqlException(
            SqlState.CONNECTION_FAILURE,
            "the session lost its advisory locks, because this node could not renew them")
        .withHint("The open transaction is not committed. Connect again.");
  }

  /** Returns an action that restores which locks are in use. */
  public Runnable saveState() {
    Map<Lock, Integer> savedCounts = sessionLockCounts;
    LockNode savedLocks = transactionLocks;
    return () -> {
      sessionLockCounts = savedCounts;
      transactionLocks = savedLocks;
    };
  }

  /** Returns an action that undoes the later lock calls, but no unlock call. */
  public Runnable startStep() {
    stepLocks = sessionLockCounts.keySet();
    Map<Lock, Integer> savedCounts = sessionLockCounts;
    LockNode savedLocks = transactionLocks;
    return () -> {
      Map<Lock, Integer> counts = new HashMap<>(sessionLockCounts);
      counts.keySet().retainAll(savedCounts.keySet());
      counts.replaceAll((lock, count) -> Math.min(count, savedCounts.getOrDefault(lock, count)));
      sessionLockCounts = counts;
      transactionLocks = transactionLocks == null ? null : savedLocks;
    };
  }

  /**
   * Like {@link #saveState} for a savepoint, which does not affect the locks with session scope.
   */
  public Runnable saveTransactionLocks(long savepointNumber) {
    LockNode savedLocks = transactionLocks;
    return () -> {
      LockNode node = transactionLocks;
      transactionLocks = savedLocks;
      for (; node != null; node = node.previous) {
        if (node.bindSavepointNumber < savepointNumber) {
          addPortalLock(node.lock, node.bindSavepointNumber);
        }
      }
    };
  }

  /**
   * Calls {@code start}. If it succeeds, its transaction-level locks survive a rollback to any
   * savepoint after {@code bindSavepointNumber}, as its portal does.
   */
  public <T> T runForPortal(long bindSavepointNumber, Supplier<T> start) {
    Set<Lock> outerLocks = portalLocks;
    Set<Lock> grantedLocks = new HashSet<>();
    portalLocks = grantedLocks;
    try {
      T result = start.get();
      for (Lock lock : grantedLocks) {
        // A repetition of the statement can have discarded the lock.
        if (hasTransactionLock(lock)) {
          addPortalLock(lock, bindSavepointNumber);
        }
      }
      return result;
    } finally {
      portalLocks = outerLocks;
    }
  }

  private void addPortalLock(Lock lock, long bindSavepointNumber) {
    for (LockNode node = transactionLocks; node != null; node = node.previous) {
      if (node.bindSavepointNumber <= bindSavepointNumber && node.lock.equals(lock)) {
        return;
      }
    }
    transactionLocks = new LockNode(lock, bindSavepointNumber, transactionLocks);
  }

  public void endTransaction() {
    transactionLocks = null;
    initialLocks = sessionLockCounts.keySet();
    retainedLocks.clear();
    releaseUnused();
    hasReleasedLock = false;
    if (excessMemory != null) {
      excessMemory.close();
      excessMemory = null;
      reservedBytes = 0;
    }
  }

  /**
   * Keeps the failed attempt's locks for the next one. That inherits row locks, so it would
   * otherwise take the two kinds in the opposite order.
   */
  public void retainLocksForRetry() {
    unlockedLocks.clear();
    retainedLocks.clear();
    retainedLocks.addAll(findUnusedLocks());
  }

  /** Releases the locks that were kept only for a retry. */
  public void releaseRetainedLocks() {
    if (!retainedLocks.isEmpty()) {
      retainedLocks.clear();
      releaseRolledBackLocks();
    }
  }

  /** Returns the stored locks that are no longer in use. */
  public Set<Lock> findUnusedLocks() {
    Set<Lock> unused = new HashSet<>(lease == null ? Set.of() : lease.getLocks());
    unused.removeAll(sessionLockCounts.keySet());
    for (LockNode node = transactionLocks; node != null; node = node.previous) {
      unused.remove(node.lock);
    }
    return unused;
  }

  /**
   * Releases the stored locks that are neither in use nor retained. The lease repeats a release
   * that fails.
   */
  public void releaseUnused() {
    unlockedLocks.clear();
    releaseRolledBackLocks();
  }

  /**
   * Like {@link #releaseUnused}, but keeps the unlocked locks, which may guard uncommitted writes.
   */
  public void releaseRolledBackLocks() {
    LockLease current = lease;
    if (current == null) {
      return;
    }
    Set<Lock> unused = findUnusedLocks();
    unused.removeAll(unlockedLocks);
    unused.removeAll(retainedLocks);
    if (!Collections.disjoint(unused, initialLocks)) {
      host.preventRetry();
    }
    try {
      if (!unused.isEmpty()) {
        hasReleasedLock = true;
        current.release(unused);
      }
    } catch (SqlException | TransactionException e) {
      LOGGER.warn(
          "Could not release lockCount={} advisory locks; retrying in the background: {}",
          unused.size(),
          e.getMessage());
    }
    lease = current.getLocks().isEmpty() ? null : current;
  }
}
