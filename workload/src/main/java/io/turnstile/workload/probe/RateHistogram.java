package io.turnstile.workload.probe;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts bytes over a period, and finds the fastest third of it. Thread-safe. */
final class RateHistogram {
  private static final int BUCKET_COUNT = 24;
  private static final int WINDOW_BUCKET_COUNT = BUCKET_COUNT / 3;

  private final AtomicLongArray byteCounts = new AtomicLongArray(BUCKET_COUNT);
  private final long startMicros;
  private final long durationMicros;

  RateHistogram(long startMicros, long durationMicros) {
    this.startMicros = startMicros;
    this.durationMicros = durationMicros;
  }

  /** Ignores bytes outside the period. */
  void recordBytes(long byteCount, long nowMicros) {
    long bucketIndex = Math.floorDiv((nowMicros - startMicros) * BUCKET_COUNT, durationMicros);
    if (bucketIndex >= 0 && bucketIndex < BUCKET_COUNT) {
      byteCounts.addAndGet((int) bucketIndex, byteCount);
    }
  }

  /** Interference only ever lowers a rate, so the best window is the better estimate of a limit. */
  long computePeakBytesPerSecond() {
    long peakBytes =
        IntStream.rangeClosed(0, BUCKET_COUNT - WINDOW_BUCKET_COUNT)
            .mapToLong(
                first ->
                    IntStream.range(first, first + WINDOW_BUCKET_COUNT)
                        .mapToLong(byteCounts::get)
                        .sum())
            .max()
            .orElseThrow();
    return (long) (peakBytes * 1e6 * BUCKET_COUNT / WINDOW_BUCKET_COUNT / durationMicros);
  }
}
