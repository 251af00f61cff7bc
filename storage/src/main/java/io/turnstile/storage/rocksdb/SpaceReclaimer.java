package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.Codec;
import io.turnstile.storage.ShardException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the ranges of a shard that hold many dead rows. RocksDB chooses its compactions by
 * bytes, and tombstones are tiny, so those rows would stay on disk and in every copy.
 *
 * <p>Deleted ranges and compaction requests are stored in the shard, so they survive a restart and
 * reach its copies. {@link DeadRowFinder} derives the other ranges from the files. A range waits
 * until no snapshot reads its dead rows. See journal/space-reclamation.md. Thread-safe; callers are
 * inside the guard.
 */
final class SpaceReclaimer {
  private static final Logger logger = LoggerFactory.getLogger(SpaceReclaimer.class);
  private static final long MIN_DELETED_BYTES = 1 << 20;

  /**
   * A compaction rewrites level 0 and the files at the ends of its range, so deleted ranges wait
   * until they are this fraction of their family, or {@link #MAX_WAITING_BYTES}.
   */
  private static final int WAITING_FRACTION = 16;

  private static final long MAX_WAITING_BYTES = 256 << 20;
  private static final Codec<StoredRanges> CODEC = Codec.derive(StoredRanges.class);

  private record StoredRanges(List<KeyRange> ranges) {}

  /**
   * @param range a deleted range, or a {@linkplain KeyLayout#createCompactionRequest request}
   * @param sequence snapshots up to this sequence number still read the dead rows
   */
  private record PendingRange(Family family, KeyRange range, long sizeBytes, long sequence) {
    boolean isRequest() {
      return KeyLayout.findRangeToCompact(range).isPresent();
    }
  }

  private final ShardDatabase database;
  private final NativeGuard guard;
  private final Executor executor;
  private final List<DeadRowFinder> finders;
  private final List<PendingRange> pendingRanges = new ArrayList<>();
  private boolean hasLoadedRanges;

  /** The size of the ranges that are queued or being compacted; 0 if there are none. */
  private long runningBytes;

  SpaceReclaimer(ShardDatabase database, NativeGuard guard, Executor executor) {
    this.database = database;
    this.guard = guard;
    this.executor = executor;
    finders =
        Arrays.stream(Family.values()).map(family -> new DeadRowFinder(database, family)).toList();
  }

  /** Adds the deletion of a non-empty {@code range} to {@code batch}, and records a large one. */
  synchronized void deleteRange(WriteBatch batch, Family family, KeyRange range)
      throws RocksDBException {
    database.addRangeDeletion(batch, family, range);
    addRange(batch, family, range);
  }

  /** Records a {@linkplain KeyLayout#createCompactionRequest request} in {@code batch}. */
  synchronized void requestCompaction(WriteBatch batch, KeyRange request) throws RocksDBException {
    for (Family family : Family.values()) {
      addRange(batch, family, request);
    }
  }

  /**
   * Starts a compaction if one is due. Called about once a second.
   *
   * @param shouldSearchFiles whether to look for dead rows outside the recorded ranges too
   */
  synchronized void compactIfDue(boolean shouldSearchFiles) throws RocksDBException {
    loadRanges();
    for (Family family : Family.values()) {
      if (runningBytes == 0) {
        compactRecordedRanges(family);
      }
      if (runningBytes == 0 && shouldSearchFiles) {
        finders
            .get(family.ordinal())
            .findRangeIfDue()
            .ifPresent(
                dead ->
                    startCompaction(family, List.of(dead.range()), dead.totalBytes(), () -> {}));
      }
    }
  }

  /** Returns the bytes that the queued or running compaction, and those after it, must read. */
  synchronized long getPendingBytes() {
    return runningBytes;
  }

  private void addRange(WriteBatch batch, Family family, KeyRange range) throws RocksDBException {
    loadRanges();
    Optional<PendingRange> pending =
        measureRange(family, range, database.rocksDb().getLatestSequenceNumber());
    if (pending.isPresent()) {
      pendingRanges.add(pending.get());
      storeRanges(batch, family);
    }
  }

  private void loadRanges() throws RocksDBException {
    if (!hasLoadedRanges) {
      List<PendingRange> loaded = new ArrayList<>();
      for (Family family : Family.values()) {
        byte[] value = database.rocksDb().get(createRangesKey(family));
        if (value != null) {
          CODEC.decode(value).ranges().stream()
              .flatMap(range -> measureRange(family, range, -1).stream())
              .forEach(loaded::add);
        }
      }
      pendingRanges.addAll(loaded);
      hasLoadedRanges = true;
    }
  }

  private void storeRanges(WriteBatch batch, Family family) throws RocksDBException {
    List<KeyRange> ranges =
        pendingRanges.stream()
            .filter(pending -> pending.family() == family)
            .map(PendingRange::range)
            .toList();
    batch.put(createRangesKey(family), CODEC.encode(new StoredRanges(ranges)));
  }

  private static byte[] createRangesKey(Family family) {
    return family == Family.DEFAULT
        ? new byte[] {0, 'd'}
        : new byte[] {0, 'd', (byte) family.ordinal()};
  }

  /** Returns empty for a deleted range that is too small for a compaction of its own. */
  private Optional<PendingRange> measureRange(Family family, KeyRange range, long sequence) {
    Optional<KeyRange> requested = KeyLayout.findRangeToCompact(range);
    long sizeBytes = database.estimateBytes(family, requested.orElse(range));
    return requested.isPresent() || sizeBytes >= MIN_DELETED_BYTES
        ? Optional.of(new PendingRange(family, range, sizeBytes, sequence))
        : Optional.empty();
  }

  private void compactRecordedRanges(Family family) throws RocksDBException {
    if (pendingRanges.isEmpty()) {
      return;
    }
    long snapshotSequence = database.getOldestSnapshotSequence();
    List<PendingRange> ready =
        pendingRanges.stream()
            .filter(pending -> pending.family() == family && pending.sequence() < snapshotSequence)
            .toList();
    long sizeBytes = ready.stream().mapToLong(PendingRange::sizeBytes).sum();
    if (ready.stream().anyMatch(PendingRange::isRequest)
        || sizeBytes
            > Math.min(database.getLiveBytes(family) / WAITING_FRACTION, MAX_WAITING_BYTES)) {
      startCompaction(
          family,
          ready.stream()
              .map(pending -> KeyLayout.findRangeToCompact(pending.range()).orElse(pending.range()))
              .toList(),
          sizeBytes,
          () -> removeRanges(family, ready));
    }
  }

  private void startCompaction(
      Family family, List<KeyRange> ranges, long sizeBytes, Runnable onCompacted) {
    runningBytes = Math.max(1, sizeBytes);
    executor.execute(
        () -> {
          try {
            guard.run(() -> database.flushMemtables(/* shouldWait= */ true));
            ranges.forEach(range -> compactRange(family, range));
            onCompacted.run();
          } catch (ShardException e) {
            logger.debug("The compaction of dead rows failed and will be retried", e);
          } finally {
            finishCompaction();
          }
        });
  }

  private void compactRange(Family family, KeyRange range) {
    try (var options = new CompactRangeOptions().setExclusiveManualCompaction(false)) {
      // A tombstone can have reached the last level while a snapshot still needed its rows.
      // The optimized mode skips the output of a compaction that began beside that snapshot.
      options.setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
      guard.run(
          () ->
              database
                  .rocksDb()
                  .compactRange(database.getHandle(family), range.start(), range.end(), options));
    }
  }

  private synchronized void finishCompaction() {
    runningBytes = 0;
  }

  /** Enters the guard before the monitor, as all other callers do. */
  private void removeRanges(Family family, List<PendingRange> compacted) {
    try (var batch = new WriteBatch();
        var options = new WriteOptions().setDisableWAL(true)) {
      guard.run(
          () -> {
            synchronized (this) {
              pendingRanges.removeAll(new HashSet<>(compacted));
              storeRanges(batch, family);
              database.rocksDb().write(options, batch);
            }
          });
    }
  }
}
