package io.turnstile.storage.buffer;

import io.turnstile.storage.ReferenceCount;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A RocksDB snapshot under write buffers. It also keeps those buffers' arrays out of the pool, so
 * one reference protects everything that a read uses.
 */
final class BaseSnapshot {
  private record CachedRow(byte[] key, byte @Nullable [] value) {}

  private static final int CACHE_SLOT_COUNT = 256;
  private static final int MAX_CACHED_ROW_BYTES = 4096;

  private final CachedSnapshot snapshot;
  private final KeyGaps gaps;

  /**
   * Recent results by key hash, mainly for the catalog rows that every transaction reads. The
   * snapshot never changes, so nothing is invalidated. The entries are immutable, so races are
   * harmless.
   */
  private final @Nullable CachedRow[] cachedRows = new CachedRow[CACHE_SLOT_COUNT];

  private final List<ReferenceCount> bufferReferences = new CopyOnWriteArrayList<>();
  private final ReferenceCount references;

  /** {@code executor} closes the snapshot, because that waits for a mutex that compactions take. */
  BaseSnapshot(CachedSnapshot snapshot, KeyGaps gaps, Executor executor) {
    this.snapshot = snapshot;
    this.gaps = gaps;
    references =
        new ReferenceCount(
            () -> {
              executor.execute(snapshot::close);
              bufferReferences.forEach(ReferenceCount::release);
            });
  }

  byte @Nullable [] get(byte[] key) {
    int slot = Math.floorMod(Arrays.hashCode(key), CACHE_SLOT_COUNT);
    CachedRow row = cachedRows[slot];
    if (row != null && Arrays.equals(row.key(), key)) {
      return row.value();
    }
    if (gaps.isAbsent(key)) {
      return null;
    }
    byte[] value = snapshot.get(key);
    if (value == null) {
      gaps.recordAbsentKey(key, snapshot);
    }
    if (key.length + (value == null ? 0 : value.length) <= MAX_CACHED_ROW_BYTES) {
      cachedRows[slot] = new CachedRow(key.clone(), value);
    }
    return value;
  }

  CachedSnapshot getSnapshot() {
    return snapshot;
  }

  KeyGaps getGaps() {
    return gaps;
  }

  ReferenceCount getReferences() {
    return references;
  }

  /** Takes over the first reference to {@code buffer}, which is now the active one. */
  void addBuffer(RecordBuffer buffer, ArrayPool pool) {
    bufferReferences.add(new ReferenceCount(() -> pool.releaseBuffer(buffer)));
  }

  /** Also protects the buffer that was last added to {@code previous}. */
  void shareNewestBuffer(BaseSnapshot previous) {
    ReferenceCount newest = previous.bufferReferences.getLast();
    newest.retain();
    bufferReferences.add(newest);
  }
}
