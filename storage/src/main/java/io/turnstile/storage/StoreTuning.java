package io.turnstile.storage;

import java.time.Duration;

/**
 * Parameters that affect only the speed of a {@link ShardedStore}, never its contents.
 *
 * @param maxPassBytes the encoded batches that one apply pass coalesces
 * @param parallelMutationCount the size from which a pass writes its shards in parallel
 * @param applyThreadCount the threads that write such a pass
 * @param flushInterval how long a shard's durable cursor may stay behind its cursor
 * @param flushLogBytes how many bytes of log a shard's durable cursor may stay behind
 * @param checksumSegmentBytes the part of a file that each checksum in a {@link FileDigest} covers
 * @param scrubPeriod the time within which each table file is read and verified again
 */
public record StoreTuning(
    int maxPassBytes,
    int parallelMutationCount,
    int applyThreadCount,
    Duration flushInterval,
    long flushLogBytes,
    int checksumSegmentBytes,
    Duration scrubPeriod) {
  public static final StoreTuning DEFAULT =
      new StoreTuning(
          1 << 20, 2048, 4, Duration.ofSeconds(20), 256L << 20, 1 << 20, Duration.ofDays(14));

  public StoreTuning withChecksumSegmentBytes(int segmentBytes) {
    return new StoreTuning(
        maxPassBytes,
        parallelMutationCount,
        applyThreadCount,
        flushInterval,
        flushLogBytes,
        segmentBytes,
        scrubPeriod);
  }
}
