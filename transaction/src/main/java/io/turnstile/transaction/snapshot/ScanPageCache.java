package io.turnstile.transaction.snapshot;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BlockingHook;
import io.turnstile.storage.KeyValueIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Shares the forward scans of {@code SKIP LOCKED} among a node's transactions at one position.
 * Concurrent buyers of the best available rows all pass the same thousands of entries, which are
 * then read from the store once. See journal/hot-rows.md. Thread-safe.
 */
final class ScanPageCache {
  private static final int MAX_POSITION_COUNT = 4;
  private static final int MAX_BYTES_PER_POSITION = 2 << 20;
  private static final int MIN_PAGE_ENTRY_COUNT = 32;
  private static final int MAX_PAGE_ENTRY_COUNT = 512;
  private static final int MAX_PAGE_BYTES = 128 << 10;
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  /** All entries from the page's start key up to {@code endKey}, which is exclusive. */
  private record Page(List<byte[]> keys, List<byte[]> values, byte[] endKey) {}

  /** The pages of one position, by start key. {@code readLock} guards additions. */
  private static final class Pages {
    private final NavigableMap<byte[], Page> pagesByStartKey =
        new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private final ReentrantLock readLock = new ReentrantLock();
    private long sizeBytes;

    /** Returns a page that covers the start of {@code range}. */
    Page getPage(Snapshot snapshot, KeyRange range, int maxEntryCount) {
      Page page = findPage(range.start());
      if (page != null) {
        return page;
      }
      // Transactions that share a read index start together, and would all read the same page.
      if (!readLock.tryLock()) {
        BlockingHook.prepareToBlock();
        readLock.lock();
      }
      try {
        page = findPage(range.start());
        return page != null ? page : readPage(snapshot, range, maxEntryCount);
      } finally {
        readLock.unlock();
      }
    }

    private @Nullable Page findPage(byte[] key) {
      Map.Entry<byte[], Page> entry = pagesByStartKey.floorEntry(key);
      return entry != null && isBefore(key, entry.getValue().endKey()) ? entry.getValue() : null;
    }

    private Page readPage(Snapshot snapshot, KeyRange range, int maxEntryCount) {
      byte[] nextStartKey = pagesByStartKey.higherKey(range.start());
      byte[] endKey =
          nextStartKey != null && isBefore(nextStartKey, range.end()) ? nextStartKey : range.end();
      List<byte[]> keys = new ArrayList<>();
      List<byte[]> values = new ArrayList<>();
      long pageBytes = 4L * ENTRY_OVERHEAD_BYTES + range.start().length + endKey.length;
      try (KeyValueIterator entries = snapshot.scan(new KeyRange(range.start(), endKey), false)) {
        while (entries.advance()) {
          keys.add(entries.getKey());
          values.add(entries.getValue());
          pageBytes +=
              (long) ENTRY_OVERHEAD_BYTES + keys.getLast().length + values.getLast().length;
          if (keys.size() == maxEntryCount || pageBytes >= MAX_PAGE_BYTES) {
            endKey = KeyLayout.getSuccessor(keys.getLast());
            break;
          }
        }
      }
      var page = new Page(keys, values, endKey);
      if (sizeBytes + pageBytes <= MAX_BYTES_PER_POSITION) {
        sizeBytes += pageBytes;
        pagesByStartKey.put(range.start(), page);
      }
      return page;
    }
  }

  private static final class PageIterator implements KeyValueIterator {
    private final Pages pages;
    private final Snapshot snapshot;
    private final byte[] endKey;
    private Page page;
    private int index;
    private int endIndex;
    private int pageEntryCount = MIN_PAGE_ENTRY_COUNT;

    PageIterator(Pages pages, Snapshot snapshot, KeyRange range) {
      this.pages = pages;
      this.snapshot = snapshot;
      endKey = range.end();
      page = new Page(List.of(), List.of(), range.start());
    }

    @Override
    public boolean advance() {
      index++;
      while (index >= endIndex) {
        byte[] startKey = page.endKey();
        if (!isBefore(startKey, endKey)) {
          return false;
        }
        page = pages.getPage(snapshot, new KeyRange(startKey, endKey), pageEntryCount);
        pageEntryCount = Math.min(4 * pageEntryCount, MAX_PAGE_ENTRY_COUNT);
        index = countKeysBefore(startKey);
        endIndex = countKeysBefore(endKey);
      }
      return true;
    }

    @Override
    public byte[] getKey() {
      return page.keys().get(index);
    }

    @Override
    public byte[] getValue() {
      return page.values().get(index);
    }

    @Override
    public void close() {
      // Pages hold no resource of the store.
    }

    private int countKeysBefore(byte[] key) {
      int result = Collections.binarySearch(page.keys(), key, Arrays::compareUnsigned);
      return result >= 0 ? result : -result - 1;
    }
  }

  private final NavigableMap<Long, Pages> pagesByPosition = new TreeMap<>();

  /** Like a forward {@link Snapshot#scan}. The caller must not modify the arrays. */
  KeyValueIterator scan(Snapshot snapshot, KeyRange range) {
    return new PageIterator(getPages(snapshot.getPosition()), snapshot, range);
  }

  private synchronized Pages getPages(long position) {
    Pages pages = pagesByPosition.computeIfAbsent(position, _ -> new Pages());
    if (pagesByPosition.size() > MAX_POSITION_COUNT) {
      pagesByPosition.pollFirstEntry();
    }
    return pages;
  }
}
