package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.PinnedView;
import io.turnstile.transaction.RowFilter;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.snapshot.Keys;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * See {@link PinnedView#trackNewRows}. It needs no digest, and so no scan before a refresh: it
 * holds at a newer snapshot if each selected row there is equal in the attempt's present one.
 */
final class NewRowRead implements ReadSet.Read {
  private static final int KEY_OVERHEAD_BYTES = 32;
  private static final int MAX_BYTES_PER_STEP = 1 << 20;

  private final KeyRange range;
  private final RowFilter filter;
  private final List<byte[]> exemptKeys;
  private final Supplier<Snapshot> presentSnapshot;

  /** The row that has failed a comparison. */
  private volatile byte @Nullable [] newRowKey;

  NewRowRead(
      KeyRange range,
      RowFilter filter,
      List<byte[]> exemptKeys,
      Supplier<Snapshot> presentSnapshot) {
    this.range = range;
    this.filter = filter;
    this.exemptKeys = exemptKeys;
    this.presentSnapshot = presentSnapshot;
  }

  @Override
  public byte[] getFirstKey() {
    return range.start();
  }

  @Override
  public KeyRange getPassedRange() {
    return range;
  }

  /** Returns the key of the row that has failed a comparison, or else {@link #getFirstKey}. */
  @Override
  public byte[] getChangedKey() {
    byte[] key = newRowKey;
    return key == null ? getFirstKey() : key;
  }

  /** Returns the row that has failed a comparison, which a secondary index's range lacks. */
  @Nullable KeyRange findNewRowRange() {
    byte[] key = newRowKey;
    return key == null ? null : new KeyRange(key, KeyLayout.getSuccessor(key));
  }

  long estimateExemptKeyBytes() {
    return exemptKeys.stream().mapToLong(key -> KEY_OVERHEAD_BYTES + key.length).sum();
  }

  @Override
  public ReadSet.Comparison startComparison(Snapshot snapshot) {
    return new RowComparison(presentSnapshot.get(), snapshot);
  }

  /** Fails with {@code CONFLICT} if the present snapshot has a row that {@code older} lacks. */
  void requireNoNewRowSince(Snapshot older, Runnable cancellationCheck) {
    Snapshot present = presentSnapshot.get();
    if (older.equals(present)) {
      return;
    }
    var comparison = new RowComparison(older, present);
    ReadSet.Comparison.Result result;
    do {
      cancellationCheck.run();
      result = comparison.compareMore(MAX_BYTES_PER_STEP);
    } while (result == ReadSet.Comparison.Result.UNFINISHED);
    if (result == ReadSet.Comparison.Result.CHANGED) {
      throw TransactionException.createReadConflict(Keys.getRelationId(getChangedKey()));
    }
  }

  /** Omits the exempt entries, whose writers would otherwise cause a refresh each. */
  @Override
  public void addTo(CommitPlan plan) {
    if (filter.isPrimary() && Arrays.equals(range.end(), KeyLayout.getSuccessor(range.start()))) {
      if (!filter.isExempt(range.start())) {
        plan.addPointRead(range.start());
      }
      return;
    }
    List<byte[]> cutKeys = filter.isPrimary() ? exemptKeys : addIndexedRowsTo(plan);
    listGaps(range, cutKeys, filter.isPrimary()).forEach(plan::addRangeRead);
  }

  /**
   * Returns {@code range} without the ascending {@code keys}. The sequencer checks each part, so
   * those of a primary index that can hold no row are omitted. See journal/skip-locked-latency.md.
   */
  static List<KeyRange> listGaps(KeyRange range, List<byte[]> keys, boolean isPrimary) {
    List<KeyRange> gaps = new ArrayList<>();
    byte[] start = range.start();
    for (int i = 0; i < keys.size(); i++) {
      if (i == 0 || !isPrimary || !areConsecutive(keys.get(i - 1), keys.get(i))) {
        gaps.add(new KeyRange(start, keys.get(i)));
      }
      start = KeyLayout.getSuccessor(keys.get(i));
    }
    gaps.add(new KeyRange(start, range.end()));
    return gaps;
  }

  /**
   * Returns true only if no key with as many components lies between the two. Such a key would
   * extend {@code first}, whose last component has a fixed length unless it ends with a zero byte.
   */
  private static boolean areConsecutive(byte[] first, byte[] second) {
    int lastIndex = first.length - 1;
    return second.length == first.length
        && Arrays.mismatch(first, second) == lastIndex
        && first[lastIndex] != 0
        && Byte.toUnsignedInt(second[lastIndex]) == Byte.toUnsignedInt(first[lastIndex]) + 1;
  }

  /** A row can change without its entry. Returns the keys of the exempt rows' entries. */
  private List<byte[]> addIndexedRowsTo(CommitPlan plan) {
    List<byte[]> exemptEntryKeys = new ArrayList<>();
    try (KeyValueIterator entries = plan.getSnapshot().scanShared(range, false)) {
      while (entries.advance()) {
        byte[] rowKey = filter.getRowKey(entries.getKey(), entries.getValue());
        if (!filter.isExempt(rowKey)) {
          plan.addPointRead(rowKey);
        } else if (!filter.canReuseEntries()) {
          exemptEntryKeys.add(entries.getKey());
        }
      }
    }
    return exemptEntryKeys;
  }

  private final class RowComparison implements ReadSet.Comparison {
    private final Snapshot older;
    private final Snapshot newer;
    private KeyRange remainingRange = range;

    RowComparison(Snapshot older, Snapshot newer) {
      this.older = older;
      this.newer = newer;
    }

    @Override
    public Result compareMore(long maxBytes) {
      try (KeyValueIterator entries = newer.scanShared(remainingRange, false)) {
        for (long sizeBytes = 0; entries.advance(); ) {
          byte[] key = entries.getKey();
          byte[] rowKey = filter.getRowKey(key, entries.getValue());
          byte[] value = filter.isPrimary() ? entries.getValue() : newer.get(rowKey);
          if (value != null
              && !filter.isExempt(rowKey)
              && filter.canMatch(rowKey, value)
              && !Arrays.equals(value, older.get(rowKey))) {
            newRowKey = rowKey;
            return Result.CHANGED;
          }
          sizeBytes += key.length + (value == null ? 0 : value.length);
          if (sizeBytes >= maxBytes) {
            remainingRange = remainingRange.getRemainder(key, false);
            return Result.UNFINISHED;
          }
        }
      }
      return Result.UNCHANGED;
    }
  }
}
