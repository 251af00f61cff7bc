package io.turnstile.sql.advisory;

import io.turnstile.log.LogPosition;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionManager;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures on this node's monotonic clock how long each stored lease has gone without a renewal, so
 * that no two nodes' clocks are ever compared. Thread-safe.
 */
public final class LeaseMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaseMonitor.class);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** The deleted keys of many short leases can slow a scan, which then runs less often. */
  private static final int MIN_INTERVAL_PER_SCAN_TIME = 20;

  private record Observation(long renewalId, long firstSeenNanos) {}

  private final TransactionManager manager;
  private final LongSupplier monotonicNanos;
  private final Map<UUID, Observation> observations = new ConcurrentHashMap<>();

  public LeaseMonitor(TransactionManager manager, LongSupplier monotonicNanos) {
    this.manager = manager;
    this.monotonicNanos = monotonicNanos;
  }

  /** Repeats {@link #scanLeases} until the process ends. */
  public void startScanning() {
    Thread.ofPlatform().daemon().name("advisory-leases").start(this::scanRepeatedly);
  }

  /** Observes all leases, so that the first request for a dead holder's lock need not wait. */
  public void scanLeases() {
    // A stale snapshot only delays an observation, and so needs no validation.
    try (Transaction transaction =
        InternalTransactions.await(manager.begin(new Freshness.Validated(LogPosition.ZERO)))) {
      Map<UUID, Long> renewalIds = StoredLocks.readRenewalIds(transaction);
      observations.keySet().retainAll(renewalIds.keySet());
      renewalIds.forEach(this::observeLease);
    }
  }

  long getNowNanos() {
    return monotonicNanos.getAsLong();
  }

  /** Records a read of a lease, and returns whether it has expired and may be revoked. */
  boolean canRevoke(UUID leaseId, long renewalId) {
    long firstSeenNanos = observeLease(leaseId, renewalId).firstSeenNanos();
    // No holder can renew during an outage, so each gets time to do that afterwards.
    return getNowNanos() - firstSeenNanos >= LockLease.DURATION.toNanos()
        && manager.getConnectedDuration().compareTo(LockLease.RENEWAL_INTERVAL.multipliedBy(3))
            >= 0;
  }

  private Observation observeLease(UUID leaseId, long renewalId) {
    return Objects.requireNonNull(
        observations.compute(
            leaseId,
            (_, previous) ->
                previous != null && previous.renewalId() == renewalId
                    ? previous
                    : new Observation(renewalId, getNowNanos())));
  }

  private void scanRepeatedly() {
    while (true) {
      long startNanos = System.nanoTime();
      try {
        if (manager.getNotServingReason().isEmpty()) {
          scanLeases();
        }
      } catch (RuntimeException e) {
        LOGGER.debug("Could not scan the advisory leases; retrying", e);
      }
      LockSupport.parkNanos(
          Math.clamp(
              MIN_INTERVAL_PER_SCAN_TIME * (System.nanoTime() - startNanos),
              SCAN_INTERVAL.toNanos(),
              LockLease.RENEWAL_INTERVAL.toNanos()));
    }
  }
}
