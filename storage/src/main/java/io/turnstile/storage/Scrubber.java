package io.turnstile.storage;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the table files of a serving node in the background: new and suspected files soon, so that
 * checkpoints find them hashed, and all others in turn, to find damage before a client or a joiner
 * does. While another node copies a shard, only the first kind is read, at the lowest rate: the
 * copy's next checkpoint would otherwise wait for those hashes. One thread at a time calls {@link
 * #runStep}.
 */
final class Scrubber {
  static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  private static final Logger logger = LoggerFactory.getLogger(Scrubber.class);

  /** About 0.1 cores. Each step has this much more for each step in a row that left new files. */
  private static final long NEW_BYTES_PER_STEP = 128 << 20;

  /** More than all compaction threads write. */
  private static final int MAX_NEW_RATE_FACTOR = 8;

  /** Each step lists a part of the shards, because a large node has 65,000 files. */
  private static final int STEP_COUNT_PER_ROUND = 4;

  private static final int MIN_SHARD_COUNT_PER_STEP = 4;

  private static final long MIN_SCRUB_BYTES_PER_STEP = 2 << 20;
  private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);
  private static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

  private final FileContext context;
  private final Store.Listener damageListener;

  /** When each damaged file was last reported. It is not read again until the next report. */
  private final Map<Path, Long> reportNanosByPath = new HashMap<>();

  private final Map<Integer, Long> saveNanosByShard = new HashMap<>();
  private int nextShardIndex;
  private int newRateFactor = 1;
  private boolean hasSkippedNewFile;

  // What may still be read. Files are read whole, so both can be negative.
  private long newCreditBytes;
  private long scrubCreditBytes;

  Scrubber(FileContext context, Store.Listener damageListener) {
    this.context = context;
    this.damageListener = damageListener;
  }

  /** Blocks for the reads of one {@link #STEP_INTERVAL}. */
  void runStep(List<Shard> shards, long diskBytes, boolean isSource) {
    long nowNanos = context.clock().getMonotonicNanos();
    reportNanosByPath.values().removeIf(nanos -> nowNanos - nanos > REPORT_INTERVAL.toNanos());
    // At this rate a round takes half the period, so files seldom wait once they are due.
    long scrubBytes =
        Math.max(
            MIN_SCRUB_BYTES_PER_STEP,
            2 * diskBytes / Math.max(1, context.tuning().scrubPeriod().dividedBy(STEP_INTERVAL)));
    newRateFactor =
        isSource
            ? 1
            : Math.clamp(newRateFactor + (hasSkippedNewFile ? 1 : -1), 1, MAX_NEW_RATE_FACTOR);
    hasSkippedNewFile = false;
    newCreditBytes = Math.min(newCreditBytes, 0) + newRateFactor * NEW_BYTES_PER_STEP;
    scrubCreditBytes = Math.min(scrubCreditBytes, 0) + (isSource ? 0 : scrubBytes);
    int shardCount =
        Math.max(
            Math.min(shards.size(), MIN_SHARD_COUNT_PER_STEP),
            Math.ceilDiv(shards.size(), STEP_COUNT_PER_ROUND));
    for (int i = 0; i < shardCount; i++) {
      nextShardIndex = (nextShardIndex + 1) % shards.size();
      Shard shard = shards.get(nextShardIndex);
      try {
        scrubShard(shard, nowNanos);
      } catch (ShardException | UncheckedIOException e) {
        logger.debug("The scrub of shardIndex={} will be repeated", shard.getIndex(), e);
      }
    }
  }

  private void scrubShard(Shard shard, long nowNanos) {
    FileInventory inventory = shard.getInventory();
    long nowMicros = context.clock().getEpochMicros();
    long minAgeMicros = TimeUnit.MICROSECONDS.convert(context.tuning().scrubPeriod()) / 2;
    List<FileInventory.Entry> dueEntries = new ArrayList<>();
    for (String name : inventory.retainLiveFiles(shard.getEngine())) {
      FileInventory.Entry entry = inventory.findEntry(name).orElse(null);
      if (entry == null
          || entry.state() == FileInventory.State.SUSPECTED
          || entry.state() == FileInventory.State.SYNC_FAILED) {
        hasSkippedNewFile |= newCreditBytes <= 0;
        newCreditBytes -= newCreditBytes > 0 ? verifyFile(shard, name, nowNanos) : 0;
      } else if (entry.state() == FileInventory.State.VERIFIED
          && Math.abs(nowMicros - entry.readEpochMicros()) >= minAgeMicros) {
        dueEntries.add(entry);
      }
    }
    if (scrubCreditBytes > 0) {
      dueEntries.sort(Comparator.comparingLong(FileInventory.Entry::readEpochMicros));
      for (int i = 0; i < dueEntries.size() && scrubCreditBytes > 0; i++) {
        scrubCreditBytes -= verifyFile(shard, dueEntries.get(i).name(), nowNanos);
      }
    }
    long saveNanos = saveNanosByShard.computeIfAbsent(shard.getIndex(), _ -> nowNanos);
    if (nowNanos - saveNanos >= SAVE_INTERVAL.toNanos()) {
      saveNanosByShard.put(shard.getIndex(), nowNanos);
      inventory.save();
    }
  }

  /** Returns the bytes that were verified. */
  private long verifyFile(Shard shard, String name, long nowNanos) {
    Path path = shard.getInventory().getDirectory().resolve(name);
    if (reportNanosByPath.containsKey(path)) {
      return 0;
    }
    try {
      return shard
          .getInventory()
          .verifyLiveFile(name, shard.getEngine())
          .map(entry -> entry.status().sizeBytes())
          .orElse(0L);
    } catch (ShardException e) {
      if (e.getKind() != ShardException.Kind.DAMAGED) {
        throw e;
      }
      reportNanosByPath.put(path, nowNanos);
      damageListener.onShardLost(shard.getIndex(), String.valueOf(e.getMessage()));
      return 0;
    }
  }
}
