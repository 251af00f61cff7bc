package io.turnstile.storage;

import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the damage of a store's shards, and passes it to the listeners. */
final class DamageReporter {
  private static final Logger logger = LoggerFactory.getLogger(DamageReporter.class);

  /** Every read of a damaged block fails, so their reports are at least this far apart. */
  private static final Duration READ_DAMAGE_REPORT_INTERVAL = Duration.ofSeconds(5);

  private final Clock clock;
  private final ShardOperations operations;
  private final List<Store.Listener> damageListeners = new CopyOnWriteArrayList<>();
  private final LongAdder damageCount = new LongAdder();

  // Owned by the event loop.
  private final Map<Integer, Long> readDamageNanosByShard = new TreeMap<>();
  private Store.@Nullable Listener owner;

  DamageReporter(Clock clock, ShardOperations operations) {
    this.clock = clock;
    this.operations = operations;
  }

  /** Sets the listener of {@link Store#open}, before any shard is opened. */
  void setOwner(Store.Listener listener) {
    owner = listener;
  }

  void addListener(Store.Listener listener) {
    damageListeners.add(listener);
  }

  long getDamageCount() {
    return damageCount.sum();
  }

  void countDamage() {
    damageCount.increment();
  }

  void reportLostShard(int shardIndex, String reason) {
    damageCount.increment();
    logger.warn("shardIndex={} is lost: {}", shardIndex, reason);
    Objects.requireNonNull(owner).onShardLost(shardIndex, reason);
  }

  void reportReadDamage(Shard shard, ShardException failure) {
    int shardIndex = shard.getIndex();
    if (hasRecentReadDamage(shardIndex)) {
      return;
    }
    readDamageNanosByShard.put(shardIndex, clock.getMonotonicNanos());
    String reason = String.valueOf(failure.getMessage());
    // The repair's operations follow this one, so they do not reuse the file.
    var _ =
        operations.enqueueOperation(
            shardIndex,
            () -> operations.runOnWorker(() -> shard.getInventory().suspectCauses(failure)));
    recordDamage(shardIndex, reason);
    Objects.requireNonNull(owner).onReadFailure(shardIndex, reason);
  }

  void reportScrubFailure(int shardIndex, String reason) {
    recordDamage(shardIndex, reason);
    damageListeners.forEach(listener -> listener.onScrubFailure(shardIndex, reason));
  }

  private boolean hasRecentReadDamage(int shardIndex) {
    Long reportNanos = readDamageNanosByShard.get(shardIndex);
    return reportNanos != null
        && clock.getMonotonicNanos() - reportNanos < READ_DAMAGE_REPORT_INTERVAL.toNanos();
  }

  void reportDamage(int shardIndex, String reason) {
    recordDamage(shardIndex, reason);
    damageListeners.forEach(listener -> listener.onShardLost(shardIndex, reason));
  }

  private void recordDamage(int shardIndex, String reason) {
    damageCount.increment();
    logger.warn("shardIndex={} has a damaged file: {}", shardIndex, reason);
  }
}
