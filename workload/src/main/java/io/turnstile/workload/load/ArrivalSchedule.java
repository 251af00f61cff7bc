package io.turnstile.workload.load;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongToDoubleFunction;

/**
 * Poisson arrivals that do not depend on the server's replies. Idle clients claim the next arrival,
 * so an arrival is late only if all clients of the group are busy.
 */
final class ArrivalSchedule {
  private static final long MAX_WARMUP_BACKLOG_MICROS = 50_000;

  private final double ratePerSecond;
  private final long warmupEndMicros;
  private final LongToDoubleFunction rateFactorAtSecond;
  private final AtomicLong nextArrivalNanos;

  /** No arrival at or after this epoch time is due. */
  private volatile long endMicros = Long.MAX_VALUE;

  /** Until {@code warmupEndMicros}, late arrivals are dropped: a cold JVM leaves no backlog. */
  ArrivalSchedule(
      double ratePerSecond,
      long startMicros,
      long warmupEndMicros,
      LongToDoubleFunction rateFactorAtSecond) {
    this.rateFactorAtSecond = rateFactorAtSecond;
    this.ratePerSecond = ratePerSecond;
    this.warmupEndMicros = warmupEndMicros;
    this.nextArrivalNanos = new AtomicLong(startMicros * 1000);
  }

  /** Returns the intended start of the next transaction, in epoch microseconds. */
  long claimArrival(long nowMicros) {
    if (ratePerSecond == 0) {
      return Math.max(nowMicros, nextArrivalNanos.get() / 1000);
    }
    long earliestNanos = (Math.min(nowMicros, warmupEndMicros) - MAX_WARMUP_BACKLOG_MICROS) * 1000;
    if (nextArrivalNanos.get() < earliestNanos) {
      nextArrivalNanos.accumulateAndGet(earliestNanos, Math::max);
    }
    double currentRate =
        ratePerSecond * rateFactorAtSecond.applyAsDouble(nextArrivalNanos.get() / 1_000_000_000);
    long gapNanos = (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / currentRate);
    return nextArrivalNanos.addAndGet(gapNanos) / 1000;
  }

  void endAt(long endMicros) {
    this.endMicros = endMicros;
  }

  boolean isAfterEnd(long arrivalMicros) {
    return arrivalMicros >= endMicros;
  }

  /** Returns whether every arrival before the end has been claimed. */
  boolean isExhausted(long nowMicros) {
    return isAfterEnd(ratePerSecond == 0 ? nowMicros : nextArrivalNanos.get() / 1000);
  }

  /** Returns the age of the oldest arrival that no client has claimed. */
  long getBacklogMicros(long nowMicros) {
    return ratePerSecond == 0 || isExhausted(nowMicros)
        ? 0
        : Math.max(0, nowMicros - nextArrivalNanos.get() / 1000);
  }
}
