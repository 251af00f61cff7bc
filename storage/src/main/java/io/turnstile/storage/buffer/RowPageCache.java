package io.turnstile.storage.buffer;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The often read key ranges of one shard's RocksDB, on the heap. The write buffers lie over it, so
 * apply never touches it; each drain updates the pages that are in use and drops the others that it
 * changes. See journal/row-pages.md. Thread-safe; a read never waits.
 */
final class RowPageCache {
  /** Shared by the caches of a node. Each thread that adds a page can exceed it by that page. */
  record Budget(long limitBytes, AtomicLong usedBytes) {
    Budget(long limitBytes) {
      this(limitBytes, new AtomicLong());
    }

    boolean hasSpace() {
      return usedBytes.get() < limitBytes;
    }

    boolean isNearlyFull() {
      return usedBytes.get() > limitBytes - limitBytes / 8;
    }
  }

  private static final int COUNTER_SLOT_COUNT = 4096;
  private static final int COUNT_MASK = 7;

  private final Budget budget;
  private final IntSupplier openShardCount;

  /**
   * Disjoint, by start key. Each page has RocksDB's rows in every version from its first through
   * {@code version}. {@code changeLock} guards the changes of both.
   */
  private final NavigableMap<byte[], RowPage> pages =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  private final ReentrantLock changeLock = new ReentrantLock();

  /** Counts the writes to RocksDB. */
  private volatile long version;

  /** A key's hash, with its recent misses in the low bits. Races only shift an admission. */
  private final int[] missCounters = new int[COUNTER_SLOT_COUNT];

  RowPageCache(Budget budget, IntSupplier openShardCount) {
    this.budget = budget;
    this.openShardCount = openShardCount;
  }

  int getOpenShardCount() {
    return openShardCount.getAsInt();
  }

  /** Returns the version of a RocksDB snapshot that is created before the next write. */
  long getVersion() {
    return version;
  }

  /** Returns whether a page can be added without causing others to expire. */
  boolean hasUnusedSpace() {
    return !budget.isNearlyFull();
  }

  /** Returns the page that has the range around {@code key} as of {@code snapshotVersion}. */
  @Nullable RowPage findPage(byte[] key, long snapshotVersion) {
    Map.Entry<byte[], RowPage> entry = pages.floorEntry(key);
    if (entry == null) {
      return null;
    }
    RowPage page = entry.getValue();
    if (Arrays.compareUnsigned(key, page.getRange().end()) >= 0
        || page.getFirstVersion() > snapshotVersion
        || !page.isIntact()) {
      return null;
    }
    page.markUsed();
    return page;
  }

  /**
   * Counts a miss at {@code startKey}, and returns whether the caller should build its page: at the
   * miss number {@code requiredMissCount}, which is at most 7, and only if there is space. Only
   * misses with the same {@code counterSeed} add up.
   */
  boolean shouldAdmit(
      byte[] startKey, long snapshotVersion, int requiredMissCount, long counterSeed) {
    if (snapshotVersion != version || !budget.hasSpace()) {
      return false;
    }
    int hash = (int) Hashes.hashBytes(startKey, 0, startKey.length, counterSeed);
    int slot = (hash >>> 3) % COUNTER_SLOT_COUNT;
    int counter = missCounters[slot];
    int missCount = ((counter ^ hash) & ~COUNT_MASK) == 0 ? (counter & COUNT_MASK) + 1 : 1;
    boolean isAdmitted = missCount >= requiredMissCount;
    missCounters[slot] = isAdmitted ? 0 : (hash & ~COUNT_MASK) | missCount;
    return isAdmitted;
  }

  /**
   * Adds {@code page} unless RocksDB has changed since it was read. It replaces the pages that it
   * contains, and yields to those that it only overlaps, so the cached keys only grow.
   */
  void addPage(RowPage page) {
    if (!changeLock.tryLock()) {
      return;
    }
    try {
      if (page.getFirstVersion() != version) {
        return;
      }
      KeyRange range = page.getRange();
      byte[] start = range.start();
      byte[] end = range.end();
      Map.Entry<byte[], RowPage> previous = pages.lowerEntry(start);
      if (previous != null && isBefore(start, previous.getValue().getRange().end())) {
        start = previous.getValue().getRange().end();
      }
      Map.Entry<byte[], RowPage> last = pages.lowerEntry(end);
      if (last != null && isBefore(end, last.getValue().getRange().end())) {
        end = last.getKey();
      }
      if (isBefore(start, end)) {
        List.copyOf(pages.subMap(start, end).entrySet()).forEach(this::removePage);
        boolean isWhole = Arrays.equals(start, range.start()) && Arrays.equals(end, range.end());
        putPage(isWhole ? page : page.clipTo(new KeyRange(start, end)));
      }
    } finally {
      changeLock.unlock();
    }
  }

  /** Follows a write of {@code writes} to RocksDB, and precedes the next snapshot of it. */
  void applyWrites(SortedRun writes) {
    changeLock.lock();
    try {
      version = getVersion() + 1;
      for (Map.Entry<byte[], RowPage> entry : pages.entrySet()) {
        RowPage page = entry.getValue();
        int startIndex = writes.findLowerBound(page.getRange().start());
        int endIndex = writes.findLowerBound(page.getRange().end());
        if (startIndex < endIndex) {
          removePage(entry);
          RowPage updated =
              page.clearUse() && page.isIntact()
                  ? page.applyWrites(writes, startIndex, endIndex, version)
                  : null;
          if (updated != null && budget.hasSpace()) {
            putPage(updated);
          }
        }
      }
    } finally {
      changeLock.unlock();
    }
  }

  /** Like {@link #applyWrites}, for a write to any key. Also releases the memory at the end. */
  void removeAllPages() {
    changeLock.lock();
    try {
      version = getVersion() + 1;
      pages.entrySet().forEach(this::removePage);
    } finally {
      changeLock.unlock();
    }
  }

  /** If the node's caches are full, removes the pages that no read has used since the last call. */
  void removeUnusedPages() {
    if (!budget.isNearlyFull()) {
      return;
    }
    changeLock.lock();
    try {
      for (Map.Entry<byte[], RowPage> entry : pages.entrySet()) {
        if (!entry.getValue().clearUse()) {
          removePage(entry);
        }
      }
    } finally {
      changeLock.unlock();
    }
  }

  private void putPage(RowPage page) {
    pages.put(page.getRange().start(), page);
    budget.usedBytes().addAndGet(page.getSizeBytes());
  }

  private void removePage(Map.Entry<byte[], RowPage> entry) {
    pages.remove(entry.getKey());
    budget.usedBytes().addAndGet(-entry.getValue().getSizeBytes());
  }
}
