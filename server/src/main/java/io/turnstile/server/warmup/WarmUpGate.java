package io.turnstile.server.warmup;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides whether a node needs a warm-up, and delays its readiness for that. The priority of the
 * warm-up's threads decides when it runs. Thread-safe.
 */
public final class WarmUpGate {
  /**
   * The state of the node.
   *
   * @param dataBytes what the node holds, or will hold after its copy
   * @param isObsolete whether real clients have taken the place of the warm-up, or will not come
   */
  public record Sample(long dataBytes, boolean isObsolete) {}

  static final Duration MAX_READINESS_DELAY = Duration.ofSeconds(5);

  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(250);

  /** A smaller database is assumed to have no load that needs a warm-up. */
  private static final long MIN_DATA_BYTES =
      Long.getLong("turnstile.warmUpMinDataBytes", 128 << 20);

  private final Supplier<Sample> sampler;
  private final LongSupplier nanoClock;
  private OptionalLong firstCheckNanos = OptionalLong.empty();

  /** Never becomes true again, so a warm-up that starts late does not end a node's readiness. */
  private boolean canDelayReadiness = true;

  public WarmUpGate(Supplier<Sample> sampler, LongSupplier nanoClock) {
    this.sampler = sampler;
    this.nanoClock = nanoClock;
  }

  /** The caller has found the node ready otherwise. The maximum delay starts at its first call. */
  public synchronized Optional<String> findNotReadyReason() {
    if (canDelayReadiness) {
      long nowNanos = nanoClock.getAsLong();
      firstCheckNanos = OptionalLong.of(firstCheckNanos.orElse(nowNanos));
      Sample sample = sampler.get();
      canDelayReadiness =
          !sample.isObsolete()
              && sample.dataBytes() >= MIN_DATA_BYTES
              && nowNanos - firstCheckNanos.getAsLong() < MAX_READINESS_DELAY.toNanos();
    }
    return canDelayReadiness
        ? Optional.of("warming up, for at most " + MAX_READINESS_DELAY.toSeconds() + " s")
        : Optional.empty();
  }

  /** Blocks until a round may run. Returns false once the warm-up is obsolete. */
  boolean waitUntilOpen() throws InterruptedException {
    for (Sample sample = sampler.get(); !sample.isObsolete(); sample = sampler.get()) {
      if (sample.dataBytes() >= MIN_DATA_BYTES) {
        return true;
      }
      Thread.sleep(SAMPLE_PERIOD);
    }
    return false;
  }

  /** Records that the warm-up has ended, has failed or is disabled. */
  synchronized void recordEnd() {
    canDelayReadiness = false;
  }
}
