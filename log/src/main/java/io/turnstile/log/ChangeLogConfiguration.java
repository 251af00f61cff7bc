package io.turnstile.log;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Limits of a {@link SegmentedChangeLog}.
 *
 * @param retentionBytes the log keeps at least this much, unless age or disk space purges it first
 * @param segmentBytes a segment is closed once it reaches this size; the unit of purging
 * @param cacheBytes memory for recent batches; at most half holds batches not yet written
 * @param minFreeBytes below this much free disk space, only irrevocable pins prevent purging
 * @param isAdaptive whether retention rises above {@code retentionBytes} with the size of the data,
 *     and falls below it with the free disk space
 */
public record ChangeLogConfiguration(
    long retentionBytes,
    Duration retentionAge,
    long segmentBytes,
    long cacheBytes,
    long minFreeBytes,
    boolean isAdaptive) {
  public static final long DEFAULT_CACHE_BYTES = 32 << 20;

  public static final long DEFAULT_MIN_FREE_BYTES = 512 << 20;

  public ChangeLogConfiguration {
    if (retentionBytes < 0 || segmentBytes < 1 || cacheBytes < 1) {
      throw new IllegalArgumentException(
          "retentionBytes=%d must not be negative; segmentBytes=%d and cacheBytes=%d must be positive"
              .formatted(retentionBytes, segmentBytes, cacheBytes));
    }
  }

  public ChangeLogConfiguration(
      long retentionBytes,
      Duration retentionAge,
      long segmentBytes,
      long cacheBytes,
      long minFreeBytes) {
    this(retentionBytes, retentionAge, segmentBytes, cacheBytes, minFreeBytes, false);
  }

  public static ChangeLogConfiguration createDefault(long retentionBytes) {
    return createForNode(OptionalLong.of(retentionBytes), DEFAULT_CACHE_BYTES);
  }

  /** {@code retentionBytes} is {@code --log-retention}; without it, retention is adaptive. */
  public static ChangeLogConfiguration createForNode(OptionalLong retentionBytes, long cacheBytes) {
    long bytes = retentionBytes.orElse(4L << 30);
    return new ChangeLogConfiguration(
        bytes,
        Duration.ofDays(30),
        Math.clamp(bytes / 8, 4 << 10, 64 << 20),
        cacheBytes,
        DEFAULT_MIN_FREE_BYTES,
        retentionBytes.isEmpty());
  }
}
