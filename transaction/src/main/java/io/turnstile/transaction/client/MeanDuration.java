package io.turnstile.transaction.client;

/** A moving average of the clients' durations. Thread-safe, but concurrent samples can get lost. */
final class MeanDuration {
  /** A few clients that were idle or blocked for long must not dominate the mean. */
  private static final long MAX_SAMPLE_MICROS = 40_000;

  private static final int SMOOTHING_SAMPLE_COUNT = 32;

  private volatile long meanMicros;

  void addSample(long durationNanos) {
    long sampleMicros = Math.min(durationNanos / 1000, MAX_SAMPLE_MICROS);
    long previousMicros = meanMicros;
    meanMicros = previousMicros + (sampleMicros - previousMicros) / SMOOTHING_SAMPLE_COUNT;
  }

  long getMicros() {
    return meanMicros;
  }
}
