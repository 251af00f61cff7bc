package io.turnstile.snapshot;

import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Spaces transfers evenly at a byte rate that can change. Not thread-safe. */
public final class RateLimiter {
  /** The unused time that later transfers can make up for. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Clock clock;
  private OptionalLong bytesPerSecond;
  private long nextFreeNanos;

  /** An empty {@code bytesPerSecond} means no limit. */
  RateLimiter(Clock clock, OptionalLong bytesPerSecond) {
    this.clock = clock;
    this.bytesPerSecond = bytesPerSecond;
    nextFreeNanos = clock.getMonotonicNanos();
  }

  void setBytesPerSecond(OptionalLong newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
    nextFreeNanos = clock.getMonotonicNanos();
  }

  /** Makes {@link #getDelay} at least {@code duration}. */
  void pauseFor(Duration duration) {
    if (getDelay().compareTo(duration) < 0) {
      nextFreeNanos = clock.getMonotonicNanos() + duration.toNanos();
    }
  }

  /** Returns how long the next transfer must wait. */
  public Duration getDelay() {
    return Duration.ofNanos(Math.max(0, nextFreeNanos - clock.getMonotonicNanos()));
  }

  /** Returns how many bytes can be transferred now. */
  public long getAvailableBytes() {
    long unusedNanos = Math.clamp(clock.getMonotonicNanos() - nextFreeNanos, 0, MAX_BURST_NANOS);
    return bytesPerSecond.isEmpty()
        ? Long.MAX_VALUE
        : (long) (unusedNanos / 1e9 * (double) bytesPerSecond.getAsLong());
  }

  /** Accounts for a transfer that starts after {@link #getDelay}. */
  public void reserveBytes(long byteCount) {
    bytesPerSecond.ifPresent(
        rate ->
            nextFreeNanos =
                Math.max(nextFreeNanos, clock.getMonotonicNanos() - MAX_BURST_NANOS)
                    + (long) (byteCount * 1e9 / rate));
  }
}
