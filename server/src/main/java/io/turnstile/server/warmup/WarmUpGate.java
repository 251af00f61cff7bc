package io.turnstile.server.warmup;

import io.turnstile.join.JoinStatus;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets a warm-up run only on processors that nothing else needs. Used by one thread. */
public final class WarmUpGate {
  /**
   * The state of the node and its machine.
   *
   * @param cpuLoad the busy fraction of all processors since the previous sample
   */
  public record Sample(JoinStatus join, long storeBytes, double cpuLoad, boolean hasClients) {}

  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(250);

  /** A smaller database is assumed to have no load that needs a warm-up. */
  private static final long MIN_DATA_BYTES = 128 << 20;

  /** A shorter copy would only be delayed. */
  private static final long MIN_REMAINING_SECONDS = 5;

  private static final double MAX_CPU_LOAD = 0.6;

  private final Supplier<Sample> sampler;
  private long openUntilNanos = System.nanoTime();

  public WarmUpGate(Supplier<Sample> sampler) {
    this.sampler = sampler;
  }

  static boolean isOpen(Sample sample) {
    JoinStatus join = sample.join();
    boolean isCopyLong =
        join.bytesPerSecond() > 0
            && join.totalBytes() - join.copiedBytes()
                >= MIN_REMAINING_SECONDS * join.bytesPerSecond();
    return Math.max(sample.storeBytes(), join.totalBytes()) >= MIN_DATA_BYTES
        && sample.cpuLoad() <= MAX_CPU_LOAD
        && (join.state() != JoinStatus.State.JOINING || isCopyLong);
  }

  /** Blocks until a round may run. Returns false once the node serves clients. */
  boolean waitUntilOpen() throws InterruptedException {
    while (System.nanoTime() - openUntilNanos >= 0) {
      Sample sample = sampler.get();
      if (sample.hasClients() && sample.join().state() == JoinStatus.State.SERVING) {
        return false;
      }
      if (isOpen(sample)) {
        openUntilNanos = System.nanoTime() + SAMPLE_PERIOD.toNanos();
      } else {
        Thread.sleep(SAMPLE_PERIOD);
      }
    }
    return true;
  }
}
