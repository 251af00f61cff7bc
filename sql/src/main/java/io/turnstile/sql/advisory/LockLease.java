package io.turnstile.sql.advisory;

import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.function.AdvisoryLocks.Lock;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored locks of one session, from its first until it holds none. Each operation is a
 * transaction of its own. The session's thread uses this object; another thread renews the lease.
 */
final class LockLease {
  static final Duration DURATION = Duration.ofSeconds(30);

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);
  private static final Logger LOGGER = LoggerFactory.getLogger(LockLease.class);

  private final TransactionManager manager;
  private final InstantSource clock;
  private final UUID id = UUID.randomUUID();

  /** Concurrent, because {@code pg_locks} reads it. */
  private final Set<Lock> locks = ConcurrentHashMap.newKeySet();

  private final CountDownLatch end = new CountDownLatch(1);

  /** Until then no other session revokes the lease, unless its clock is ahead. */
  private volatile long expiryEpochMillis;

  LockLease(TransactionManager manager, InstantSource clock) {
    this.manager = manager;
    this.clock = clock;
  }

  Set<Lock> getLocks() {
    return locks;
  }

  /** Returns whether the lease was released or revoked, or is no longer renewed. */
  boolean hasEnded() {
    return end.getCount() == 0;
  }

  LockTable.Outcome request(Lock lock, boolean shouldRecordWait) {
    boolean isStored = !locks.isEmpty();
    long requestEpochMillis = clock.millis();
    LockTable.Outcome outcome =
        runOrAbandon(table -> table.request(lock, isStored, shouldRecordWait));
    if (outcome == LockTable.Outcome.REVOKED) {
      end.countDown();
    } else if (outcome == LockTable.Outcome.GRANTED && locks.add(lock) && !isStored) {
      expiryEpochMillis = requestEpochMillis + DURATION.toMillis();
      Thread.startVirtualThread(this::renewUntilEnd);
    }
    return outcome;
  }

  /** Removes the record of a wait that was canceled. */
  void endWait() {
    runOrAbandon(table -> table.renewLease(true));
  }

  /** Releases {@code released}, and ends the lease if no lock remains. */
  void release(Set<Lock> released) {
    locks.removeAll(released);
    if (locks.isEmpty()) {
      end.countDown();
    }
    runOrAbandon(
        table -> {
          released.forEach(table::release);
          if (locks.isEmpty()) {
            table.deleteLease(id);
          }
          return true;
        });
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

  /** After a pause or a partition, finds out whether the lease was revoked in the meantime. */
  void renewIfExpired() {
    if (!locks.isEmpty() && !hasEnded() && clock.millis() >= expiryEpochMillis) {
      renewLease();
    }
  }

  private void renewLease() {
    long requestEpochMillis = clock.millis();
    if (run(table -> table.renewLease(false))) {
      expiryEpochMillis = requestEpochMillis + DURATION.toMillis();
    } else {
      end.countDown();
    }
  }

  private void renewUntilEnd() {
    try {
      while (!end.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        try {
          renewLease();
        } catch (TransactionException e) {
          LOGGER.debug("Could not renew the advisory locks of leaseId={}; retrying", id, e);
        }
      }
    } catch (InterruptedException _) {
      end.countDown();
    }
  }

  /** After a failure the stored locks are unknown, so the lease is left to expire. */
  private <T> T runOrAbandon(Function<LockTable, T> operation) {
    try {
      return run(operation);
    } catch (TransactionException e) {
      end.countDown();
      throw e;
    }
  }

  private <T> T run(Function<LockTable, T> operation) {
    return InternalTransactions.run(
        manager, transaction -> operation.apply(openTable(transaction)));
  }

  private LockTable openTable(Transaction transaction) {
    // No holder can renew during an outage, so each gets time to do that afterwards.
    boolean canRevoke =
        manager.getConnectedDuration().compareTo(RENEWAL_INTERVAL.multipliedBy(3)) >= 0;
    return new LockTable(transaction, id, clock.millis(), canRevoke);
  }
}
