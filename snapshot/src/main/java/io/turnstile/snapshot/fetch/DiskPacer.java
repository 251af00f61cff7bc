package io.turnstile.snapshot.fetch;

import io.turnstile.runtime.Clock;
import io.turnstile.snapshot.TransferContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a joiner's direct writes, and spaces them while many joiners share a serving node's disk.
 * The syncs of its files then count as writes. See {@link WritePeriod}.
 */
final class DiskPacer implements Executor {
  /** A write that starts late, for lack of a processor or a chunk, lets later ones start early. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final TransferContext context;

  /** The first is running or scheduled. Guarded by this object's monitor. */
  private final Deque<Runnable> writes = new ArrayDeque<>();

  /** Belongs to the thread that has the first of {@link #writes}. */
  private long nextStartNanos;

  /** Belongs to the same thread. */
  private final WritePeriod period = new WritePeriod();

  private volatile long joinerCount;

  DiskPacer(TransferContext context) {
    this.context = context;
    nextStartNanos = context.getNowNanos();
  }

  void setJoinerCount(long newJoinerCount) {
    joinerCount = newJoinerCount;
  }

  boolean isPacing() {
    return joinerCount > WritePeriod.MIN_QUEUE_LENGTH;
  }

  /**
   * A disk with a write cache completes writes quickly while its syncs, and so the commits, are
   * slow. Only a paced sync makes the writes pause then. See journal/shared-disk.md.
   */
  Executor getSyncExecutor() {
    return isPacing() ? this : context.syncWorkers();
  }

  @Override
  public void execute(Runnable write) {
    if (!isPacing()) {
      context.workers().execute(write);
      return;
    }
    synchronized (this) {
      writes.add(write);
      if (writes.size() > 1) {
        return;
      }
    }
    context.workers().execute(this::runDueWrites);
  }

  private void runDueWrites() {
    do {
      long pauseNanos = nextStartNanos - context.getNowNanos();
      if (pauseNanos > 0) {
        context
            .loop()
            .schedule(
                Duration.ofNanos(pauseNanos), () -> context.workers().execute(this::runDueWrites));
        return;
      }
      runWrite(getFirstWrite());
    } while (removeFirstWrite());
  }

  private void runWrite(Runnable write) {
    Clock clock = context.environment().getClock();
    long startNanos = clock.getMonotonicNanos();
    // On a busy machine, most of the elapsed time would be the wait for a processor.
    long startBlockedNanos = clock.getThreadBlockedNanos();
    write.run();
    long blockedNanos = Math.max(0, clock.getThreadBlockedNanos() - startBlockedNanos);
    long periodNanos = period.recordWrite(blockedNanos, joinerCount);
    nextStartNanos =
        startNanos - Math.min(startNanos - nextStartNanos, MAX_CREDIT_NANOS) + periodNanos;
  }

  private synchronized Runnable getFirstWrite() {
    return writes.getFirst();
  }

  /** Returns whether another write waits. */
  private synchronized boolean removeFirstWrite() {
    writes.removeFirst();
    return !writes.isEmpty();
  }
}
