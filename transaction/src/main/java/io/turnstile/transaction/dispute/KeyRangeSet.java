package io.turnstile.transaction.dispute;

import static io.turnstile.log.KeyLayout.isBefore;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable set of keys. */
public final class KeyRangeSet {
  public static final KeyRangeSet EMPTY = new KeyRangeSet(List.of());

  /** With {@link #MAX_BOUND_BYTES}, limits the result of {@link #coarsen} to about 512 KiB. */
  public static final int MAX_COARSE_RANGE_COUNT = 1024;

  private static final int MAX_BOUND_BYTES = 256;

  /** In key order. None is empty, and a gap separates each from the next. */
  private final List<KeyRange> ranges;

  private KeyRangeSet(List<KeyRange> ranges) {
    this.ranges = List.copyOf(ranges);
  }

  /** {@code ranges} may overlap, and be in any order. */
  public static KeyRangeSet of(Collection<KeyRange> ranges) {
    List<KeyRange> sorted = new ArrayList<>(ranges);
    sorted.removeIf(range -> !isBefore(range.start(), range.end()));
    sorted.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
    List<KeyRange> merged = new ArrayList<>();
    for (KeyRange range : sorted) {
      if (merged.isEmpty() || isBefore(merged.getLast().end(), range.start())) {
        merged.add(range);
      } else if (isBefore(merged.getLast().end(), range.end())) {
        merged.add(new KeyRange(merged.removeLast().start(), range.end()));
      }
    }
    return new KeyRangeSet(merged);
  }

  public static KeyRangeSet ofKeys(Collection<byte[]> keys) {
    return of(keys.stream().map(KeyRangeSet::getRangeOfKey).toList());
  }

  public static KeyRange getRangeOfKey(byte[] key) {
    return new KeyRange(key, KeyLayout.getSuccessor(key));
  }

  public static boolean isSingleKey(KeyRange range) {
    return Arrays.equals(range.end(), KeyLayout.getSuccessor(range.start()));
  }

  public List<KeyRange> getRanges() {
    return ranges;
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(byte[] key) {
    int index = countRangesBefore(key);
    return index < ranges.size() && ranges.get(index).contains(key);
  }

  /** Returns the parts of {@code range} that are in this set, in key order. */
  public List<KeyRange> intersect(KeyRange range) {
    if (ranges.isEmpty() || !isBefore(range.start(), range.end())) {
      return List.of();
    }
    List<KeyRange> parts = new ArrayList<>();
    for (KeyRange own : ranges.subList(countRangesBefore(range.start()), ranges.size())) {
      if (!isBefore(own.start(), range.end())) {
        break;
      }
      parts.add(
          new KeyRange(
              isBefore(own.start(), range.start()) ? range.start() : own.start(),
              isBefore(own.end(), range.end()) ? own.end() : range.end()));
    }
    return parts;
  }

  public KeyRangeSet union(KeyRangeSet other) {
    return of(Stream.concat(ranges.stream(), other.ranges.stream()).toList());
  }

  /**
   * Returns a superset with at most {@link #MAX_COARSE_RANGE_COUNT} ranges and short bounds. It
   * first fills the gaps whose two sides have the longest common prefix, so those between relations
   * come last.
   */
  public KeyRangeSet coarsen() {
    List<KeyRange> shortened = of(ranges.stream().map(KeyRangeSet::shortenBounds).toList()).ranges;
    Set<Integer> filledGapIndexes =
        IntStream.range(1, shortened.size())
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    index ->
                        -Arrays.mismatch(
                            shortened.get(index - 1).start(), shortened.get(index).start())))
            .limit(Math.max(0, shortened.size() - MAX_COARSE_RANGE_COUNT))
            .collect(Collectors.toSet());
    List<KeyRange> merged = new ArrayList<>();
    for (int index = 0; index < shortened.size(); index++) {
      KeyRange range = shortened.get(index);
      merged.add(
          filledGapIndexes.contains(index)
              ? new KeyRange(merged.removeLast().start(), range.end())
              : range);
    }
    return new KeyRangeSet(merged);
  }

  private static KeyRange shortenBounds(KeyRange range) {
    byte[] end = range.end();
    if (end.length > MAX_BOUND_BYTES) {
      // No key starts with 0xFF, so one of the bytes can be incremented.
      int length = MAX_BOUND_BYTES;
      while (end[length - 1] == (byte) 0xFF) {
        length--;
      }
      end = Arrays.copyOf(end, length);
      end[length - 1]++;
    }
    return new KeyRange(
        Arrays.copyOf(range.start(), Math.min(range.start().length, MAX_BOUND_BYTES)), end);
  }

  /** Returns the number of ranges whose keys all precede {@code key}. */
  private int countRangesBefore(byte[] key) {
    int low = 0;
    int high = ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore(key, ranges.get(middle).end())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
