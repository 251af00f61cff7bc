package io.turnstile.snapshot.fetch;

import io.turnstile.runtime.Clock;
import io.turnstile.snapshot.TransferContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a joiner's direct writes, and spaces them while many joiners share a serving node's disk. By
 * Little's law, if each of N joiners writes for Q/N of the time, the disk's mean queue length is Q,
 * and a commit's fsync waits only for that queue. See journal/join-deletions.md.
 */
final class DiskPacer implements Executor {
  private static final int MIN_QUEUE_LENGTH = 3;
  private static final int MAX_QUEUE_LENGTH = Integer.getInteger("maxQueue", 12);

  /** The queue length times the duration of a write, so that a slower disk gets a shorter queue. */
  private static final double QUEUE_NANOS = Integer.getInteger("queueMillis", 60) * 1e6;

  private static final int SAMPLES_PER_MEAN = 8;

  /** Bounds the pause after a write that measured a stall of the disk or of this process. */
  private static final long MAX_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A write that starts late, for lack of a processor or a chunk, lets later ones start early. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final TransferContext context;

  /** The first is running or scheduled. Guarded by this object's monitor. */
  private final Deque<Runnable> writes = new ArrayDeque<>();

  /** Belongs to the thread that has the first of {@link #writes}. */
  private long nextStartNanos;

  /** Of recent writes. Belongs to the same thread. */
  private long meanBlockedNanos;

  private volatile long joinerCount;

  DiskPacer(TransferContext context) {
    this.context = context;
    nextStartNanos = context.getNowNanos();
  }

  void setJoinerCount(long newJoinerCount) {
    joinerCount = newJoinerCount;
  }

  boolean isPacing() {
    return joinerCount > MIN_QUEUE_LENGTH;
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
    meanBlockedNanos += (blockedNanos - meanBlockedNanos) / SAMPLES_PER_MEAN;
    double queueLength =
        Math.clamp(QUEUE_NANOS / Math.max(1, meanBlockedNanos), MIN_QUEUE_LENGTH, MAX_QUEUE_LENGTH);
    long periodNanos =
        Math.min(MAX_PERIOD_NANOS, (long) ((double) (blockedNanos * joinerCount) / queueLength));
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
