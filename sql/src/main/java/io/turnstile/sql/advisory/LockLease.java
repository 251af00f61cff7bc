package io.turnstile.sql.advisory;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.function.AdvisoryLocks.Lock;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored locks of one session, from its first until it holds none. Each operation is a
 * transaction of its own. The session's thread uses this object; another thread renews the lease.
 */
final class LockLease {
  /** With the second that a {@link LeaseMonitor} takes to see the last renewal, this is 30 s. */
  static final Duration DURATION = Duration.ofSeconds(29);

  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

  /** An interrupted statement still waits this long for a release. */
  private static final Duration MIN_RELEASE_WAIT = Duration.ofSeconds(1);

  private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DELETION_RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(LockLease.class);

  private final TransactionManager manager;
  private final LeaseMonitor monitor;
  private final Supplier<@Nullable SqlException> statementInterruption;
  private final UUID id = UUID.randomUUID();

  /** Concurrent, because {@code pg_locks} reads it. */
  private final Set<Lock> locks = ConcurrentHashMap.newKeySet();

  private final CountDownLatch end = new CountDownLatch(1);

  /**
   * The locks that a failed request or release may have left stored, each with a token of that
   * failure. A renewal releases them. It also writes the lease's key, which the failed transaction
   * has read, so that one cannot commit afterwards.
   */
  private final Map<Lock, Object> uncertainLocks = new ConcurrentHashMap<>();

  /** Until then no other session revokes the lease. */
  private volatile long expiryNanos;

  /** Only prompts a renewal: the monotonic clock stands still while the machine is suspended. */
  private volatile long expiryEpochMillis;

  /** While false, a renewal removes the record of a wait. */
  private volatile boolean isWaiting;

  LockLease(
      TransactionManager manager,
      LeaseMonitor monitor,
      Supplier<@Nullable SqlException> statementInterruption) {
    this.statementInterruption = statementInterruption;
    this.manager = manager;
    this.monitor = monitor;
  }

  Set<Lock> getLocks() {
    return locks;
  }

  /** Returns whether the lease was released or revoked, or is no longer renewed. */
  boolean hasEnded() {
    return end.getCount() == 0;
  }

  StoredLocks.Outcome request(Lock lock, boolean shouldRecordWait) {
    boolean isStored = !locks.isEmpty();
    long requestNanos = monitor.getNowNanos();
    long requestEpochMillis = System.currentTimeMillis();
    // First, so that a renewal either conflicts with the grant or does not release the lock.
    boolean wasUncertain = uncertainLocks.remove(lock) != null;
    isWaiting = shouldRecordWait;
    StoredLocks.Outcome outcome;
    try {
      outcome =
          run(statementInterruption, table -> table.request(lock, isStored, shouldRecordWait));
    } catch (SqlException e) {
      // An interrupted transaction has not committed.
      if (wasUncertain) {
        uncertainLocks.put(lock, new Object());
      }
      if (shouldRecordWait) {
        endWait();
      }
      throw e;
    } catch (TransactionException e) {
      isWaiting = false;
      if (isStored || e.getReason() == TransactionException.Reason.OUTCOME_UNKNOWN) {
        releaseInBackground(Set.of(lock));
      }
      throw e;
    }
    isWaiting = shouldRecordWait && outcome == StoredLocks.Outcome.BLOCKED;
    if (wasUncertain && outcome != StoredLocks.Outcome.GRANTED) {
      uncertainLocks.put(lock, new Object());
    }
    if (outcome == StoredLocks.Outcome.REVOKED) {
      end.countDown();
    } else if (outcome == StoredLocks.Outcome.GRANTED && locks.add(lock) && !isStored) {
      extendExpiry(requestNanos, requestEpochMillis);
      Thread.startVirtualThread(this::renewUntilEnd);
    }
    return outcome;
  }

  /** Removes the record of a wait that was canceled, or leaves that to the next renewal. */
  void endWait() {
    isWaiting = false;
    try {
      run(createReleaseInterruption(), table -> table.renewLease(true));
    } catch (SqlException | TransactionException e) {
      LOGGER.debug("Could not end the wait of leaseId={}", id, e);
    }
  }

  /** Releases {@code released}, and ends the lease if no lock remains. */
  void release(Set<Lock> released) {
    locks.removeAll(released);
    if (locks.isEmpty()) {
      end.countDown();
    }
    try {
      run(
          createReleaseInterruption(),
          table -> {
            released.forEach(table::release);
            if (locks.isEmpty()) {
              deleteLease(table);
            }
            return true;
          });
    } catch (SqlException | TransactionException e) {
      releaseInBackground(released);
      throw e;
    }
  }

  /** Keeps a release, which the background can finish, from delaying an error during an outage. */
  private Supplier<@Nullable SqlException> createReleaseInterruption() {
    long startNanos = System.nanoTime();
    return () -> {
      if (System.nanoTime() - startNanos < MIN_RELEASE_WAIT.toNanos()) {
        return null;
      }
      return manager.getConnectedDuration().isZero()
          ? new SqlException(SqlState.CANNOT_CONNECT_NOW, "the sequencer does not respond")
          : statementInterruption.get();
    };
  }

  /**
   * Makes {@code transaction} fail unless it commits while the lease exists; false if it is gone.
   */
  boolean addFence(Transaction transaction) {
    if (!openTable(transaction).readFence()) {
      end.countDown();
    }
    return !hasEnded();
  }

  /** Returns whether the lease has existed until this call. */
  boolean confirmExistence() {
    if (!hasEnded() && !run(statementInterruption, StoredLocks::readFence)) {
      end.countDown();
    }
    return !hasEnded();
  }

  /** After a pause or a partition, finds out whether the lease was revoked in the meantime. */
  void renewIfExpired() {
    if (!locks.isEmpty()
        && !hasEnded()
        && (monitor.getNowNanos() - expiryNanos >= 0
            || System.currentTimeMillis() >= expiryEpochMillis)) {
      renewLease(statementInterruption);
    }
  }

  private void extendExpiry(long requestNanos, long requestEpochMillis) {
    expiryNanos = requestNanos + DURATION.toNanos();
    expiryEpochMillis = requestEpochMillis + DURATION.toMillis();
  }

  private void renewLease(Supplier<@Nullable SqlException> interruption) {
    long requestNanos = monitor.getNowNanos();
    long requestEpochMillis = System.currentTimeMillis();
    Map<Lock, Object> released = new HashMap<>();
    boolean isRenewed =
        run(
            interruption,
            table -> {
              // Each attempt reads these after it has taken its snapshot.
              released.clear();
              released.putAll(uncertainLocks);
              released.keySet().forEach(table::release);
              return table.renewLease(!isWaiting);
            });
    released.forEach(uncertainLocks::remove);
    if (isRenewed) {
      extendExpiry(requestNanos, requestEpochMillis);
    } else {
      end.countDown();
    }
  }

  private void renewUntilEnd() {
    try {
      while (!end.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        try {
          renewLease(() -> null);
        } catch (TransactionException e) {
          LOGGER.debug("Could not renew the advisory locks of leaseId={}; retrying", id, e);
        }
      }
    } catch (InterruptedException _) {
      end.countDown();
    }
  }

  /** Without another lock the lease ends, so that the session's next request has a new ID. */
  private void releaseInBackground(Set<Lock> released) {
    released.forEach(lock -> uncertainLocks.put(lock, new Object()));
    if (locks.isEmpty()) {
      end.countDown();
      Thread.startVirtualThread(this::deleteUntilExpiry);
    }
  }

  private void deleteUntilExpiry() {
    long startNanos = monitor.getNowNanos();
    do {
      LockSupport.parkNanos(DELETION_RETRY_INTERVAL.toNanos());
      try {
        run(
            () -> null,
            table -> {
              deleteLease(table);
              return true;
            });
        return;
      } catch (TransactionException e) {
        LOGGER.debug("Could not delete leaseId={}; retrying until it expires", id, e);
      }
    } while (monitor.getNowNanos() - startNanos < DELETION_TIMEOUT.toNanos());
  }

  private void deleteLease(StoredLocks table) {
    uncertainLocks.keySet().forEach(table::release);
    table.deleteLease(id);
  }

  private <T> T run(
      Supplier<@Nullable SqlException> interruption, Function<StoredLocks, T> operation) {
    return InternalTransactions.runWithProtectionTimeout(
        manager, interruption, transaction -> operation.apply(openTable(transaction)));
  }

  private StoredLocks openTable(Transaction transaction) {
    return new StoredLocks(transaction, id, monitor);
  }
}
