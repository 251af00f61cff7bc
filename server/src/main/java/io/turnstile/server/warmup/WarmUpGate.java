package io.turnstile.server.warmup;

import java.time.Duration;
import java.util.function.Supplier;

/** Decides whether a node needs a warm-up. Its threads' low priority decides when that runs. */
public final class WarmUpGate {
  /**
   * The state of the node.
   *
   * @param dataBytes what the node holds, or will hold after its copy
   * @param isObsolete whether real clients have taken the place of the warm-up, or will not come
   */
  public record Sample(long dataBytes, boolean isObsolete) {}

  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(250);

  /** A smaller database is assumed to have no load that needs a warm-up. */
  private static final long MIN_DATA_BYTES = 128 << 20;

  private final Supplier<Sample> sampler;

  public WarmUpGate(Supplier<Sample> sampler) {
    this.sampler = sampler;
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
}
