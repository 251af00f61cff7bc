package io.turnstile.sql.executor;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scan's conditions that its index serves. The ranges can contain rows that do not
 * match, so a filter evaluates every condition again.
 *
 * @param equalities the sources of the values of the leading components
 * @param prefixComponents for each leading component, where its values come from
 * @param bounds limits on the components that follow the prefix
 */
public record KeyConditions(
    List<Equality> equalities, List<PrefixComponent> prefixComponents, List<Bound> bounds) {
  /**
   * Up to this many integers are read one by one: in the last component by key, and in the first
   * from one shard each instead of from all.
   */
  private static final int MAX_ENUMERATED_KEY_COUNT = 8;

  /**
   * A prefix ends early, with a {@link Refinement}, rather than multiply lists into more ranges.
   */
  private static final int MAX_PRODUCT_RANGE_COUNT = 1024;

  private static final int RANGE_OVERHEAD_BYTES = 80;

  /** The possible values of one or more columns; they can be null only if {@code isNullTest}. */
  public record Equality(Function<Frame, List<@Nullable Object[]>> source, boolean isNullTest) {}

  /** Selects the element {@code fieldIndex} from the rows of an equality. */
  public record PrefixComponent(int equalityIndex, int fieldIndex) {}

  /** A lexicographic limit on one or more consecutive components. */
  public record Bound(List<Expression> values, boolean isLower, boolean isInclusive) {}

  /** A range; if {@code isSingleKey}, its start is a complete key and nothing else is in it. */
  record ScanRange(KeyRange range, boolean isSingleKey, @Nullable Refinement refinement) {
    ScanRange(KeyRange range, boolean isSingleKey) {
      this(range, isSingleKey, null);
    }
  }

  /**
   * The parts of a range that a further list selects. A scan switches to them after it has read
   * {@code rangeCount} entries, so it costs at most twice the better of scanning and seeking.
   */
  record Refinement(long rangeCount, Supplier<List<ScanRange>> ranges) {
    /** Returns the parts that intersect {@code remainder}, in ascending order. */
    List<ScanRange> listParts(KeyRange remainder) {
      List<ScanRange> parts = new ArrayList<>();
      for (ScanRange part : ranges.get()) {
        byte[] start = part.range.start();
        byte[] end = part.range.end();
        start = Arrays.compareUnsigned(start, remainder.start()) > 0 ? start : remainder.start();
        end = Arrays.compareUnsigned(end, remainder.end()) < 0 ? end : remainder.end();
        if (part.isSingleKey) {
          if (remainder.contains(part.range.start())) {
            parts.add(part);
          }
        } else if (Arrays.compareUnsigned(start, end) < 0) {
          parts.add(new ScanRange(new KeyRange(start, end), false, part.refinement));
        }
      }
      return parts;
    }
  }

  /** The encoded values that {@code combination} selects from the equalities. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Prefix(byte[] key, long combination) {}

  /** Returns disjoint ranges in ascending order. */
  List<ScanRange> computeRanges(Frame frame, IndexCodec index) {
    List<List<@Nullable Object[]>> rowsByEquality = new ArrayList<>(equalities.size());
    for (Equality equality : equalities) {
      rowsByEquality.add(equality.source.apply(frame));
    }
    return computeRanges(frame, index, rowsByEquality, 1);
  }

  /** Uses at least the first {@code minEqualityCount} equalities. */
  private List<ScanRange> computeRanges(
      Frame frame,
      IndexCodec index,
      List<List<@Nullable Object[]>> rowsByEquality,
      int minEqualityCount) {
    int equalityCount = 0;
    long combinationCount = 1;
    for (List<@Nullable Object[]> rows : rowsByEquality) {
      if (equalityCount >= minEqualityCount
          && combinationCount > 1
          && rows.size() > 1
          && combinationCount * rows.size() > MAX_PRODUCT_RANGE_COUNT) {
        break;
      }
      combinationCount *= rows.size();
      equalityCount++;
    }
    int componentCount = 0;
    while (componentCount < prefixComponents.size()
        && prefixComponents.get(componentCount).equalityIndex < equalityCount) {
      componentCount++;
    }
    List<Prefix> prefixes = new ArrayList<>();
    long sizeBytes = 0;
    for (long combination = 0; combination < combinationCount; combination++) {
      frame.countRow();
      byte[] prefix = encodePrefix(index, rowsByEquality, combination, componentCount);
      if (prefix != null) {
        prefixes.add(new Prefix(prefix, combination));
        sizeBytes += RANGE_OVERHEAD_BYTES + 2L * prefix.length;
        frame.reserveForOwner(
            minEqualityCount == 1 ? this : equalities.get(minEqualityCount - 1), sizeBytes);
      }
    }
    prefixes.sort((left, right) -> Arrays.compareUnsigned(left.key, right.key));
    List<ScanRange> ranges = new ArrayList<>();
    int end = 0;
    while (end < prefixes.size()) {
      int start = end++;
      byte[] key = prefixes.get(start).key;
      while (end < prefixes.size() && Arrays.equals(key, prefixes.get(end).key)) {
        end++;
      }
      if (equalityCount == equalities.size() || index.countKeyComponents(key) <= componentCount) {
        addRanges(frame, index, key, componentCount, bounds, ranges);
      } else {
        ranges.add(
            new ScanRange(
                KeyRange.ofPrefix(key),
                false,
                createRefinement(
                    frame, index, rowsByEquality, equalityCount, prefixes.subList(start, end))));
      }
    }
    return ranges;
  }

  /** Refines the range that the first {@code equalityCount} equalities give for equal prefixes. */
  private Refinement createRefinement(
      Frame frame,
      IndexCodec index,
      List<List<@Nullable Object[]>> rowsByEquality,
      int equalityCount,
      List<Prefix> prefixes) {
    return new Refinement(
        (long) prefixes.size() * rowsByEquality.get(equalityCount).size(),
        () -> {
          List<List<@Nullable Object[]>> selectedRows = new ArrayList<>(rowsByEquality);
          for (int i = 0; i < equalityCount; i++) {
            Set<@Nullable Object[]> rows = Collections.newSetFromMap(new IdentityHashMap<>());
            for (Prefix prefix : prefixes) {
              rows.add(selectRow(rowsByEquality, prefix.combination, i));
            }
            selectedRows.set(i, List.copyOf(rows));
          }
          return computeRanges(frame, index, selectedRows, equalityCount + 1);
        });
  }

  private static @Nullable Object[] selectRow(
      List<List<@Nullable Object[]>> rowsByEquality, long combination, int equalityIndex) {
    long quotient = combination;
    for (int earlier = 0; quotient > 0 && earlier < equalityIndex; earlier++) {
      quotient /= rowsByEquality.get(earlier).size();
    }
    List<@Nullable Object[]> rows = rowsByEquality.get(equalityIndex);
    return rows.get((int) (quotient % rows.size()));
  }

  private byte @Nullable [] encodePrefix(
      IndexCodec index,
      List<List<@Nullable Object[]>> rowsByEquality,
      long combination,
      int componentCount) {
    BinaryWriter key = index.startKey();
    for (int i = 0; i < componentCount; i++) {
      if (i == index.getDeclaredComponentCount()
          && i == index.countKeyComponents(key.toByteArray())) {
        // The key is complete, and the other components are in its value.
        break;
      }
      PrefixComponent component = prefixComponents.get(i);
      Object value =
          selectRow(rowsByEquality, combination, component.equalityIndex)[component.fieldIndex];
      if (value == null && !equalities.get(component.equalityIndex).isNullTest) {
        return null;
      }
      index.writeComponent(key, i, value);
    }
    return key.toByteArray();
  }

  private static void addRanges(
      Frame frame,
      IndexCodec index,
      byte[] prefix,
      int componentCount,
      List<Bound> bounds,
      List<ScanRange> ranges) {
    int remainingCount = index.countKeyComponents(prefix) - componentCount;
    if (bounds.isEmpty() || remainingCount <= 0) {
      ranges.add(new ScanRange(KeyRange.ofPrefix(prefix), remainingCount <= 0));
      return;
    }
    byte[] start = prefix;
    byte[] end = appendComponents(index, prefix, componentCount, new Object[1], 1);
    long minInteger = Long.MIN_VALUE;
    long maxInteger = Long.MAX_VALUE;
    for (Bound bound : bounds) {
      @Nullable Object[] values = frame.evaluateAll(bound.values);
      int valueCount = 0;
      while (valueCount < values.length && values[valueCount] != null) {
        valueCount++;
      }
      if (valueCount == 0) {
        return;
      }
      // A limit on components that are not in the key excludes no entry with equal other ones.
      boolean isInclusive =
          valueCount > remainingCount || (bound.isInclusive && valueCount == values.length);
      byte[] limit =
          appendComponents(
              index, prefix, componentCount, values, Math.min(valueCount, remainingCount));
      limit = isInclusive == bound.isLower ? limit : KeyRange.ofPrefix(limit).end();
      if (bound.isLower && Arrays.compareUnsigned(limit, start) > 0) {
        start = limit;
        minInteger = values[0] instanceof Long value ? value : minInteger;
      } else if (!bound.isLower && Arrays.compareUnsigned(limit, end) < 0) {
        end = limit;
        maxInteger = values[0] instanceof Long value ? value : maxInteger;
      }
    }
    if (Arrays.compareUnsigned(start, end) >= 0) {
      return;
    }
    var range = new KeyRange(start, end);
    boolean isLastComponent = remainingCount == 1;
    if ((!isLastComponent && componentCount > 0)
        || Long.compareUnsigned(maxInteger - minInteger, MAX_ENUMERATED_KEY_COUNT) >= 0) {
      ranges.add(new ScanRange(range, false));
      return;
    }
    for (long i = 0; i <= maxInteger - minInteger; i++) {
      byte[] key =
          appendComponents(index, prefix, componentCount, new Object[] {minInteger + i}, 1);
      KeyRange keys = KeyRange.ofPrefix(key);
      // A row comparison can begin or end among the keys of one integer.
      byte[] partStart = Arrays.compareUnsigned(key, start) > 0 ? key : start;
      byte[] partEnd = Arrays.compareUnsigned(keys.end(), end) < 0 ? keys.end() : end;
      if (isLastComponent ? range.contains(key) : Arrays.compareUnsigned(partStart, partEnd) < 0) {
        ranges.add(
            isLastComponent
                ? new ScanRange(keys, true)
                : new ScanRange(new KeyRange(partStart, partEnd), false));
      }
    }
  }

  private static byte[] appendComponents(
      IndexCodec index,
      byte[] prefix,
      int firstComponent,
      @Nullable Object[] values,
      int valueCount) {
    var key = new BinaryWriter(prefix.length + 24);
    key.writeRaw(prefix, 0, prefix.length);
    for (int i = 0; i < valueCount; i++) {
      index.writeComponent(key, firstComponent + i, values[i]);
    }
    return key.toByteArray();
  }
}
