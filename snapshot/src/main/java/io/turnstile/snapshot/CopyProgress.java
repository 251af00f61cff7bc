package io.turnstile.snapshot;

import io.turnstile.runtime.Clock;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters of a node's transfers. Thread-safe. */
public final class CopyProgress {
  /**
   * One shard's part of a copy.
   *
   * @param copiedBytes what is on this node, including {@code reusedBytes}
   */
  public record Shard(
      int sourceNodeId, long copiedBytes, long reusedBytes, long unsyncedBytes, long totalBytes) {}

  /**
   * The state of a copy.
   *
   * @param totalBytes an estimate until every shard's manifest is known
   * @param limit what has limited the copy most in the last seconds
   * @param waitReason empty unless a local limit or error has stopped the copy
   * @param unsyncedBytes received and not yet durable
   */
  public record Summary(
      long copiedBytes,
      long reusedBytes,
      long totalBytes,
      long bytesPerSecond,
      List<Integer> sourceNodeIds,
      long sentBytes,
      long receivedBytes,
      long unsyncedBytes,
      CopyLimit limit,
      String waitReason) {}

  private static final Logger logger = LoggerFactory.getLogger(CopyProgress.class);
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The weight of the history at each sample, which averages over about 64 samples. */
  private static final double LIMIT_DECAY = 63.0 / 64;

  private final Clock clock;
  private final Map<Integer, Shard> shards = new TreeMap<>();
  private final Map<CopyLimit, Double> limitWeights = new EnumMap<>(CopyLimit.class);
  private final Map<CopyLimit, String> waitReasons = new EnumMap<>(CopyLimit.class);
  private int shardCount;
  private long estimatedBytes;
  private long sentBytes;
  private long receivedBytes;

  private long rateWindowStartNanos;
  private long rateWindowStartBytes;
  private long bytesPerSecond;

  public CopyProgress(Clock clock) {
    this.clock = clock;
    rateWindowStartNanos = clock.getMonotonicNanos();
  }

  public synchronized void setShardCount(int newShardCount) {
    shardCount = newShardCount;
  }

  /** Records the size of all shards on a source, which stands in for the unknown manifests. */
  public synchronized void setEstimatedBytes(long sourceStoreBytes) {
    estimatedBytes = sourceStoreBytes;
  }

  public synchronized void setShard(int shardIndex, Shard shard) {
    shards.put(shardIndex, shard);
  }

  /** Records a shard that an earlier process installed, unless this one has copied it. */
  public synchronized void addInstalledShard(int shardIndex, long sizeBytes) {
    shards.putIfAbsent(shardIndex, new Shard(0, sizeBytes, 0, 0, sizeBytes));
  }

  /** Forgets the shards of the previous copy. */
  public synchronized void clearShards() {
    shards.clear();
    limitWeights.clear();
    estimatedBytes = 0;
  }

  public synchronized void addSentBytes(long byteCount) {
    sentBytes += byteCount;
  }

  public synchronized void addReceivedBytes(long byteCount) {
    receivedBytes += byteCount;
  }

  public synchronized long getReceivedBytes() {
    return receivedBytes;
  }

  /** Records one of the periodic samples of what limits the copy. */
  public synchronized void recordLimit(CopyLimit limit) {
    limitWeights.replaceAll((_, weight) -> weight * LIMIT_DECAY);
    limitWeights.merge(limit, 1.0, Double::sum);
  }

  /** Reports that {@code limit} has stopped the copy, until {@link #clearWaitReason}. */
  public synchronized void setWaitReason(CopyLimit limit, String reason) {
    if (waitReasons.put(limit, reason) == null) {
      logger.warn("The copy waits: {}", reason);
    }
  }

  public synchronized void clearWaitReason(CopyLimit limit) {
    waitReasons.remove(limit);
  }

  /** Returns the receive rate of about the last second. */
  public synchronized long getBytesPerSecond() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - rateWindowStartNanos >= RATE_WINDOW_NANOS) {
      bytesPerSecond =
          (long) ((receivedBytes - rateWindowStartBytes) * 1e9 / (nowNanos - rateWindowStartNanos));
      rateWindowStartNanos = nowNanos;
      rateWindowStartBytes = receivedBytes;
    }
    return bytesPerSecond;
  }

  /** Returns the lower median, so that one dominant shard does not inflate the estimate. */
  private long estimateShardBytes() {
    long[] sizes = shards.values().stream().mapToLong(Shard::totalBytes).sorted().toArray();
    return sizes.length < 2 ? 0 : sizes[(sizes.length - 1) / 2];
  }

  public synchronized Summary getSummary() {
    long copiedBytes = shards.values().stream().mapToLong(Shard::copiedBytes).sum();
    long knownBytes = shards.values().stream().mapToLong(Shard::totalBytes).sum();
    long totalBytes =
        shards.isEmpty() || shards.size() >= shardCount
            ? knownBytes
            : Math.max(
                estimatedBytes, knownBytes + (shardCount - shards.size()) * estimateShardBytes());
    return new Summary(
        copiedBytes,
        shards.values().stream().mapToLong(Shard::reusedBytes).sum(),
        totalBytes,
        getBytesPerSecond(),
        shards.values().stream()
            .filter(shard -> shard.copiedBytes() < shard.totalBytes())
            .map(Shard::sourceNodeId)
            .distinct()
            .toList(),
        sentBytes,
        receivedBytes,
        shards.values().stream().mapToLong(Shard::unsyncedBytes).sum(),
        waitReasons.keySet().stream()
            .findFirst()
            .or(
                () ->
                    limitWeights.entrySet().stream()
                        .filter(_ -> copiedBytes < totalBytes)
                        .max(Map.Entry.comparingByValue())
                        .map(Map.Entry::getKey))
            .orElse(CopyLimit.NONE),
        waitReasons.values().stream().findFirst().orElse(""));
  }
}
