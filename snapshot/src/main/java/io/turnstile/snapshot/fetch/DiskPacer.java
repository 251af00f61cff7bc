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
  private static final int TARGET_QUEUE_LENGTH = 3;

  /** Bounds the pause after a write that measured a stall of the disk or of this process. */
  private static final long MAX_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TransferContext context;
  private final Deque<Runnable> writes = new ArrayDeque<>();
  private volatile long joinerCount;

  DiskPacer(TransferContext context) {
    this.context = context;
  }

  void setJoinerCount(long newJoinerCount) {
    joinerCount = newJoinerCount;
  }

  boolean isPacing() {
    return joinerCount > TARGET_QUEUE_LENGTH;
  }

  @Override
  public void execute(Runnable write) {
    if (!isPacing()) {
      context.workers().execute(write);
      return;
    }
    context
        .loop()
        .execute(
            () -> {
              writes.add(write);
              if (writes.size() == 1) {
                context.workers().execute(() -> runWrite(write));
              }
            });
  }

  private void runWrite(Runnable write) {
    Clock clock = context.environment().getClock();
    long startNanos = clock.getMonotonicNanos();
    // On a busy machine, most of the elapsed time would be the wait for a processor.
    long startBlockedNanos = clock.getThreadBlockedNanos();
    write.run();
    long periodNanos =
        Math.min(
            MAX_PERIOD_NANOS,
            (clock.getThreadBlockedNanos() - startBlockedNanos)
                * joinerCount
                / TARGET_QUEUE_LENGTH);
    long pauseNanos = Math.max(0, startNanos + periodNanos - clock.getMonotonicNanos());
    context.loop().schedule(Duration.ofNanos(pauseNanos), this::startNextWrite);
  }

  private void startNextWrite() {
    writes.remove();
    Runnable next = writes.peek();
    if (next != null) {
      context.workers().execute(() -> runWrite(next));
    }
  }
}
