package io.turnstile.storage.buffer;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ranges in which one {@link BaseSnapshot} has no key: for each of a few key prefixes, the range
 * after its last key. An insert with an ascending key, such as a sequence number or a time, then
 * checks uniqueness without asking the filter of every table file. See journal/sql-read-path.md.
 * Thread-safe.
 */
final class KeyGaps {
  private static final int MAX_GAP_COUNT = 512;
  private static final int CANDIDATE_SLOT_COUNT = 256;

  private static final class Gap {
    private final KeyRange range;

    /** Only decides whether the gap is kept, so a lost update is harmless. */
    private boolean isUsed;

    Gap(KeyRange range) {
      this.range = range;
    }
  }

  private final Map<ByteBuffer, Gap> gapsByPrefix = new ConcurrentHashMap<>();

  /** The hashes of prefixes that had one absent key. Races only delay or hasten a search. */
  private final int[] candidateHashes = new int[CANDIDATE_SLOT_COUNT];

  /** Returns true only if the snapshot does not have {@code key}. */
  boolean isAbsent(byte[] key) {
    Gap gap = gapsByPrefix.get(getPrefix(key));
    if (gap == null || !gap.range.contains(key)) {
      return false;
    }
    gap.isUsed = true;
    return true;
  }

  /** Searches the gap of a prefix at its second absent key, because that costs several lookups. */
  void recordAbsentKey(byte[] key, ShardEngine.Snapshot snapshot) {
    ByteBuffer prefix = getPrefix(key);
    if (!prefix.hasRemaining()
        || gapsByPrefix.size() >= MAX_GAP_COUNT
        || gapsByPrefix.containsKey(prefix)) {
      return;
    }
    int hash = prefix.hashCode();
    int slot = Math.floorMod(hash, CANDIDATE_SLOT_COUNT);
    if (candidateHashes[slot] != hash) {
      candidateHashes[slot] = hash;
      return;
    }
    KeyRange range = KeyRange.ofPrefix(Arrays.copyOf(key, prefix.remaining()));
    try (KeyValueIterator entries = snapshot.scan(range, true)) {
      gapsByPrefix.put(
          ByteBuffer.wrap(range.start()),
          new Gap(entries.advance() ? range.getRemainder(entries.getKey(), false) : range));
    }
  }

  /** Returns the gaps that a lookup has used. */
  KeyGaps selectUsedGaps() {
    var result = new KeyGaps();
    result.gapsByPrefix.putAll(gapsByPrefix);
    result.gapsByPrefix.values().removeIf(gap -> !gap.isUsed);
    return result;
  }

  /** Returns the gaps, narrowed so that they stay valid after {@code writes}. */
  KeyGaps excludeWrites(SortedRun writes) {
    var result = new KeyGaps();
    gapsByPrefix.forEach(
        (prefix, gap) ->
            result.gapsByPrefix.put(prefix, new Gap(excludeWrites(gap.range, writes))));
    return result;
  }

  private static KeyRange excludeWrites(KeyRange range, SortedRun writes) {
    int lastIndex = writes.findLowerBound(range.end()) - 1;
    if (lastIndex < 0) {
      return range;
    }
    byte[] lastKey = BufferRecords.copyKey(writes.getRecords(), writes.getRecordOffset(lastIndex));
    return range.contains(lastKey) ? range.getRemainder(lastKey, false) : range;
  }

  /** Returns {@code key} without its last component. */
  private static ByteBuffer getPrefix(byte[] key) {
    int prefixLength = 0;
    for (int end = KeyLayout.findComponentEnd(key, 0);
        end > 0 && end < key.length;
        end = KeyLayout.findComponentEnd(key, end)) {
      prefixLength = end;
    }
    return ByteBuffer.wrap(key, 0, prefixLength);
  }
}
