package io.turnstile.storage;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The digests and retained snapshots of recent barriers, which each shard adds when it passes one.
 * Owned by the store's event loop.
 */
final class BarrierTable {
  static final Duration SNAPSHOT_RETENTION = Duration.ofMinutes(2);
  private static final int MAX_BARRIER_COUNT = 8192;
  private static final int MAX_SNAPSHOT_COUNT = 8;

  private record DigestEntry(Cursor cursor, TreeMap<Integer, Long> digestByShard) {}

  private static final class SnapshotEntry {
    private final TreeMap<Integer, StoreSnapshot.Part> partByShard = new TreeMap<>();
    private long updateNanos;

    /** Owns the parts, once all shards have added theirs. */
    private @Nullable StoreSnapshot snapshot;

    void release() {
      if (snapshot == null) {
        partByShard.values().forEach(part -> part.snapshot().close());
      } else {
        snapshot.release();
      }
    }
  }

  private final Clock clock;
  private final BiConsumer<Shard, ShardException> onReadFailure;
  private final TreeMap<LogPosition, DigestEntry> digestEntries = new TreeMap<>();
  private final TreeMap<LogPosition, SnapshotEntry> snapshotEntries = new TreeMap<>();

  BarrierTable(Clock clock, BiConsumer<Shard, ShardException> onReadFailure) {
    this.clock = clock;
    this.onReadFailure = onReadFailure;
  }

  /** Records a shard whose cursor is a barrier. */
  void addShard(Shard shard, boolean retainsSnapshot) {
    ShardState state = shard.getState();
    LogPosition position = state.cursor().position();
    DigestEntry entry = digestEntries.get(position);
    if (entry == null || !entry.cursor().equals(state.cursor())) {
      entry = new DigestEntry(state.cursor(), new TreeMap<>());
      digestEntries.put(position, entry);
    }
    entry.digestByShard().put(state.shardIndex(), state.digest());
    if (digestEntries.size() > MAX_BARRIER_COUNT) {
      digestEntries.pollFirstEntry();
    }
    if (retainsSnapshot) {
      addSnapshot(shard, state);
    }
  }

  /** Drops all that depends on a shard that is being closed. */
  void removeShard(int shardIndex) {
    digestEntries.values().forEach(entry -> entry.digestByShard().remove(shardIndex));
    releaseSnapshots(entry -> entry.partByShard.containsKey(shardIndex));
  }

  void releaseExpiredSnapshots() {
    long nowNanos = clock.getMonotonicNanos();
    releaseSnapshots(entry -> nowNanos - entry.updateNanos > SNAPSHOT_RETENTION.toNanos());
  }

  Optional<Store.Digests> getDigests(LogPosition position, int shardCount) {
    return Optional.ofNullable(digestEntries.get(position))
        .filter(entry -> entry.digestByShard().size() == shardCount)
        .map(
            entry ->
                new Store.Digests(entry.cursor(), List.copyOf(entry.digestByShard().values())));
  }

  Optional<Long> findShardDigest(int shardIndex, Cursor barrier) {
    return Optional.ofNullable(digestEntries.get(barrier.position()))
        .filter(entry -> entry.cursor().equals(barrier))
        .map(entry -> entry.digestByShard().get(shardIndex));
  }

  Optional<ReadView> acquireView(LogPosition position) {
    return Optional.ofNullable(snapshotEntries.get(position))
        .map(entry -> entry.snapshot)
        .map(StoreSnapshot::tryAcquireView);
  }

  private void addSnapshot(Shard shard, ShardState state) {
    var part = new StoreSnapshot.Part(shard, shard.createSnapshot());
    SnapshotEntry entry =
        snapshotEntries.computeIfAbsent(state.cursor().position(), _ -> new SnapshotEntry());
    entry.updateNanos = clock.getMonotonicNanos();
    entry.partByShard.put(state.shardIndex(), part);
    if (entry.partByShard.size() == state.shardCount()) {
      entry.snapshot =
          new StoreSnapshot(state.cursor(), List.copyOf(entry.partByShard.values()), onReadFailure);
    }
    if (snapshotEntries.size() > MAX_SNAPSHOT_COUNT) {
      snapshotEntries.sequencedValues().removeFirst().release();
    }
  }

  private void releaseSnapshots(Predicate<SnapshotEntry> shouldRelease) {
    for (Iterator<SnapshotEntry> entries = snapshotEntries.values().iterator();
        entries.hasNext(); ) {
      SnapshotEntry entry = entries.next();
      if (shouldRelease.test(entry)) {
        entry.release();
        entries.remove();
      }
    }
  }
}
