package io.turnstile.sql.executor;

import io.turnstile.sql.function.FunctionContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent executions of one {@code SKIP LOCKED} statement while they compete for the
 * same rows. Each passes the rows of all others, so their total cost is quadratic. See
 * journal/hot-rows.md. Thread-safe.
 */
public final class SkipLockedQueue {
  private static final int MIN_CONCURRENCY_LIMIT =
      Math.clamp(4L * Runtime.getRuntime().availableProcessors(), 8, 32);
  private static final int MAX_UNCONTENDED_SKIP_COUNT = 16;

  /** If no execution ends in this time, as when all wait for locks, they no longer count. */
  private static final Executor STALL_TIMER =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  /** One execution, which takes its snapshot after its admission. */
  public final class Ticket implements AutoCloseable {
    private final long arrivalNumber = ++lastEventNumber;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private long admissionNumber;
    private boolean canShareScan;

    public boolean hasWaited() {
      return canShareScan;
    }

    long getArrivalNumber() {
      return arrivalNumber;
    }

    long getAdmissionNumber() {
      return admissionNumber;
    }

    /**
     * True only for the first scan after a wait: a later one can meet the transaction's own locks.
     */
    boolean tryShareScan() {
      boolean isFirstScan = canShareScan;
      canShareScan = false;
      return isFirstScan;
    }

    void reportSkipCount(int meanSkipCount) {
      isContended = meanSkipCount > MAX_UNCONTENDED_SKIP_COUNT;
    }

    @Override
    public void close() {
      removeTicket(this);
    }
  }

  private final Queue<Ticket> waiters = new ArrayDeque<>(0);

  /** Orders the arrivals and admissions. */
  private long lastEventNumber;

  private long lastAdmissionNumber;
  private long lastUncountedAdmissionNumber;
  private int runningCount;
  private int concurrencyLimit = MIN_CONCURRENCY_LIMIT;
  private boolean isStallCheckScheduled;
  private volatile boolean isContended;

  /** Waits for admission, in arrival order, or until the statement is canceled. */
  public Ticket awaitAdmission(FunctionContext context) {
    Ticket ticket = addTicket();
    try {
      context.await(ticket.admission);
      return ticket;
    } catch (RuntimeException e) {
      ticket.close();
      throw e;
    }
  }

  private synchronized Ticket addTicket() {
    var ticket = new Ticket();
    if (waiters.isEmpty() && runningCount < concurrencyLimit) {
      admitTicket(ticket);
    } else {
      ticket.canShareScan = true;
      waiters.add(ticket);
      scheduleStallCheck();
    }
    return ticket;
  }

  private synchronized void removeTicket(Ticket ticket) {
    if (!ticket.admission.isDone()) {
      waiters.remove(ticket);
    } else if (ticket.admissionNumber > lastUncountedAdmissionNumber) {
      runningCount--;
      if (isContended) {
        concurrencyLimit = MIN_CONCURRENCY_LIMIT;
      } else if (!waiters.isEmpty()) {
        concurrencyLimit++;
      }
      admitWaiters();
    }
  }

  private void admitWaiters() {

    while (runningCount < concurrencyLimit && !waiters.isEmpty()) {
      admitTicket(waiters.remove());
    }
  }

  private void admitTicket(Ticket ticket) {
    runningCount++;
    lastAdmissionNumber = ++lastEventNumber;
    ticket.admissionNumber = lastAdmissionNumber;
    ticket.admission.complete(true);
  }

  private void scheduleStallCheck() {
    if (!isStallCheckScheduled && !waiters.isEmpty()) {
      isStallCheckScheduled = true;
      long admissionNumber = lastAdmissionNumber;
      STALL_TIMER.execute(() -> admitWaitersIfStalled(admissionNumber));
    }
  }

  private synchronized void admitWaitersIfStalled(long earlierAdmissionNumber) {
    isStallCheckScheduled = false;
    if (lastAdmissionNumber == earlierAdmissionNumber) {
      lastUncountedAdmissionNumber = lastAdmissionNumber;
      runningCount = 0;
      admitWaiters();
    }
    scheduleStallCheck();
  }
}
