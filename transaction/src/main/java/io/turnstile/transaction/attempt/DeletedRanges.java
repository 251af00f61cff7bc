package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Ranges whose keys a transaction has all deleted, so that a loop which deletes the first rows of a
 * queue does not pass those of its earlier statements again. A tracked scan has found each range
 * empty, and its read also stands for the later scans that skip the range. Not thread-safe.
 */
final class DeletedRanges {
  private static final int MAX_RANGE_COUNT = 8;

  /** {@code keys} is empty in every view that has the first {@code writeCount} writes. */
  private record Gap(KeyRange keys, long writeCount) {}

  private final ReadSet reads;

  /** Oldest first. Valid only while {@code reads} has {@link #truncationCount}. */
  private final List<Gap> gaps = new ArrayList<>(0);

  /**
   * That of {@link #reads} when the gaps were last checked. A truncation can remove the read that
   * stands for a gap.
   */
  private long truncationCount;

  private long generation;

  DeletedRanges(ReadSet reads) {
    this.reads = reads;
  }

  /** Returns {@code range} without a gap at its beginning, for a view of {@code writeCount}. */
  KeyRange skipGap(KeyRange range, boolean isReverse, long writeCount) {
    dropIfReadsAreGone();
    for (int i = gaps.size() - 1; i >= 0; i--) {
      KeyRange gap = gaps.get(i).keys;
      if (gaps.get(i).writeCount > writeCount) {
        continue;
      }
      if (!isReverse && gap.contains(range.start()) && range.contains(gap.end())) {
        return new KeyRange(gap.end(), range.end());
      }
      if (isReverse
          && range.contains(gap.start())
          && Arrays.compareUnsigned(range.end(), gap.end()) <= 0) {
        return new KeyRange(range.start(), gap.start());
      }
    }
    return range;
  }

  /** Records that {@code firstKey} is the first of {@code range} after all present writes. */
  void addGap(KeyRange range, boolean isReverse, byte[] firstKey, long writeCount) {
    dropIfReadsAreGone();
    KeyRange keys =
        isReverse
            ? new KeyRange(KeyLayout.getSuccessor(firstKey), range.end())
            : new KeyRange(range.start(), firstKey);
    gaps.removeIf(gap -> keys.contains(gap.keys.start()));
    if (gaps.size() == MAX_RANGE_COUNT) {
      gaps.removeFirst();
    }
    gaps.add(new Gap(keys, writeCount));
  }

  void handlePut(byte[] key) {
    if (!gaps.isEmpty()) {
      gaps.removeIf(gap -> gap.keys.contains(key));
    }
  }

  /** Returns a number that changes when an open scan can no longer prove a gap. */
  long getGeneration() {
    dropIfReadsAreGone();
    return generation;
  }

  void clear() {
    generation++;
    gaps.clear();
  }

  private void dropIfReadsAreGone() {
    if (truncationCount != reads.getTruncationCount()) {
      truncationCount = reads.getTruncationCount();
      clear();
    }
  }
}
