package io.turnstile.sql.executor;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.KeyCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.SqlType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The key of a unique index from before 0.3.0, with the case mapping of Unicode. The entries of
 * that index have the mapping of ASCII, so rows with equal keys can have different entries. Also
 * the key of a stale index, whose entries are not searched.
 *
 * @param components one for each declared component of {@code codec}, over the constraint slots
 * @param canSearchIndex whether the entry of a row differs from its key only in the case of
 *     characters outside ASCII. If not, a search scans the table.
 */
public record UnicodeUniqueKey(
    IndexCodec codec, List<Component> components, Expression predicate, boolean canSearchIndex) {
  /**
   * The searches of one statement before it loads its {@link UnicodeKeyFilter}. Their reads cannot
   * be staged, but conflict with far fewer writes than the read of the whole index.
   */
  private static final int MAX_UNFILTERED_INDEX_SEARCH_COUNT = 2_000;

  private static final int MAX_UNFILTERED_TABLE_SCAN_COUNT = 8;

  /**
   * A value of the key; {@code isCaseMapped} is false if the entries contain exactly that value.
   */
  public record Component(Expression value, boolean isCaseMapped) {}

  /** The characters outside ASCII that have a case, by the result of {@link #foldCase}. */
  private static final class CaseVariants {
    static final Map<Integer, List<Integer>> BY_FOLDED_CODE_POINT =
        IntStream.rangeClosed(0x80, Character.MAX_CODE_POINT)
            .filter(
                codePoint ->
                    foldCase(codePoint) != codePoint
                        || Character.toUpperCase(codePoint) != codePoint
                        || Character.isLowerCase(codePoint))
            .boxed()
            .collect(Collectors.groupingBy(UnicodeUniqueKey::foldCase));
  }

  private static int foldCase(int codePoint) {
    return Character.toLowerCase(Character.toUpperCase(codePoint));
  }

  /** Returns the key of {@code row}, or null if the index does not constrain that row. */
  byte @Nullable [] encodeKey(Frame frame, int firstSlot, @Nullable Object[] row) {
    @Nullable Object[] values = evaluateComponents(frame, firstSlot, row);
    if (values == null) {
      return null;
    }
    BinaryWriter key = codec.startKey();
    for (int i = 0; i < values.length; i++) {
      KeyCodec.writeComponent(key, codec.getType(i), values[i]);
    }
    return key.toByteArray();
  }

  private @Nullable Object @Nullable [] evaluateComponents(
      Frame frame, int firstSlot, @Nullable Object[] row) {
    System.arraycopy(row, 0, frame.getSlots(), firstSlot, row.length);
    if (!predicate.isTrue(frame)) {
      return null;
    }
    @Nullable Object[] values =
        frame.evaluateAll(components.stream().map(Component::value).toList());
    return HashKeys.hasNull(values) ? null : values;
  }

  /** Returns the primary key of a row with the key of {@code row}, other than {@code ownKey}. */
  byte @Nullable [] findRow(
      Frame frame,
      int firstSlot,
      RowCodec rowCodec,
      @Nullable Object[] row,
      byte @Nullable [] ownKey) {
    @Nullable Object[] values = evaluateComponents(frame, firstSlot, row);
    if (values == null) {
      return null;
    }
    byte[] key = Objects.requireNonNull(encodeKey(frame, firstSlot, row));
    Predicate<byte[]> isDuplicate =
        rowKey -> {
          frame.countRow();
          byte[] value = Arrays.equals(rowKey, ownKey) ? null : frame.getWrites().get(rowKey);
          return value != null
              && Arrays.equals(key, encodeKey(frame, firstSlot, rowCodec.decodeRow(rowKey, value)));
        };
    // A longer key has no equal entry, and its spellings would take quadratic time.
    if (canSearchIndex && key.length > 3 * TableWriter.MAX_KEY_BYTES) {
      return null;
    }
    UnicodeKeyFilter filter = getFilter(frame);
    if (!filter.isLoaded()
        && filter.countSearch()
            > (canSearchIndex
                ? MAX_UNFILTERED_INDEX_SEARCH_COUNT
                : MAX_UNFILTERED_TABLE_SCAN_COUNT)) {
      loadFilter(frame, firstSlot, rowCodec, ownKey);
    }
    boolean isExcluded = filter.isLoaded() && !filter.mayContainHash(hashKey(key));
    if (!canSearchIndex) {
      return isExcluded
          ? null
          : frame
              .getWrites()
              .findKey(rowCodec.getPrimaryIndex().startKey().toByteArray(), isDuplicate);
    }
    for (byte[] prefix : isExcluded ? List.of(key) : listEntryPrefixes(frame, values)) {
      byte[] entry =
          frame.getWrites().findKey(prefix, other -> isDuplicate.test(codec.getRowKey(other)));
      if (entry != null) {
        return codec.getRowKey(entry);
      }
    }
    return null;
  }

  /** Follows each write of a {@code row}, and its search. {@code entry} is its entry, if any. */
  void recordRow(Frame frame, int firstSlot, @Nullable Object[] row, byte @Nullable [] entry) {
    UnicodeKeyFilter filter = getFilter(frame);
    if (filter.isLoaded()) {
      addToFilter(filter, canSearchIndex ? entry : encodeKey(frame, firstSlot, row));
    }
  }

  private UnicodeKeyFilter getFilter(Frame frame) {
    return frame.getUnicodeKeyFilter(codec.getDefinition().relationId());
  }

  /**
   * Reads the whole index or table. That range is in the read set, so the filter misses no row that
   * commits first. The row at {@code ownKey} is left to {@link #recordRow}.
   */
  private void loadFilter(Frame frame, int firstSlot, RowCodec rowCodec, byte @Nullable [] ownKey) {
    UnicodeKeyFilter filter = getFilter(frame);
    IndexCodec source = canSearchIndex ? codec : rowCodec.getPrimaryIndex();
    frame
        .getWrites()
        .visitEntries(
            source.startKey().toByteArray(),
            (key, value) -> {
              frame.countRow();
              if (canSearchIndex) {
                addToFilter(filter, key);
              } else if (!Arrays.equals(key, ownKey)) {
                addToFilter(filter, encodeKey(frame, firstSlot, rowCodec.decodeRow(key, value)));
              }
            });
    filter.markLoaded();
  }

  /** Omits an entry that is all ASCII, because it can only be the exact spelling of a key. */
  private void addToFilter(UnicodeKeyFilter filter, byte @Nullable [] key) {
    if (key != null && (!canSearchIndex || hasNonAsciiText(key))) {
      filter.addHash(hashKey(key));
    }
  }

  private boolean hasNonAsciiText(byte[] entry) {
    int start = KeyLayout.findComponentEnd(entry, 0);
    for (Component component : components) {
      int end = KeyLayout.findComponentEnd(entry, start);
      for (int i = start + 1; component.isCaseMapped && i < end; i++) {
        if (entry[i] < 0) {
          return true;
        }
      }
      start = end;
    }
    return false;
  }

  /** If {@code canSearchIndex}, a key and the entries with its spellings have the same hash. */
  private long hashKey(byte[] key) {
    if (!canSearchIndex) {
      return Hashes.hashBytes(key, 0);
    }
    long hash = 0;
    int start = KeyLayout.findComponentEnd(key, 0);
    for (Component component : components) {
      int end = KeyLayout.findComponentEnd(key, start);
      if (component.isCaseMapped) {
        var folded = new StringBuilder();
        new String(key, start + 1, end - start - 1, StandardCharsets.UTF_8)
            .codePoints()
            .forEach(codePoint -> folded.appendCodePoint(foldCase(codePoint)));
        hash = Hashes.hashBytes(folded.toString().getBytes(StandardCharsets.UTF_8), hash);
      } else {
        hash = Hashes.hashBytes(key, start, end - start, hash);
      }
      start = end;
    }
    return hash;
  }

  /** Returns the spellings of {@code values} that entries can have. */
  private List<byte[]> listEntryPrefixes(Frame frame, @Nullable Object[] values) {
    List<byte[]> prefixes = List.of(codec.startKey().toByteArray());
    for (int i = 0; i < values.length; i++) {
      byte[] component = encodeComponent(codec.getType(i), values[i]);
      if (components.get(i).isCaseMapped && values[i] instanceof String text) {
        // The text is between a tag and a terminator, and contains no byte that is escaped.
        prefixes = appendToAll(prefixes, new byte[] {component[0]});
        for (int codePoint : text.codePoints().toArray()) {
          frame.countRow();
          prefixes = appendCaseVariants(frame, prefixes, codePoint);
        }
        prefixes = appendToAll(prefixes, new byte[] {component[component.length - 1]});
      } else {
        prefixes = appendToAll(prefixes, component);
      }
    }
    return prefixes;
  }

  /** The scans that find no entry are in the read set, so a concurrent duplicate conflicts. */
  private static List<byte[]> appendCaseVariants(
      Frame frame, List<byte[]> prefixes, int codePoint) {
    List<byte[]> result = appendToAll(prefixes, encodeCodePoint(codePoint));
    for (int variant :
        CaseVariants.BY_FOLDED_CODE_POINT.getOrDefault(foldCase(codePoint), List.of())) {
      if (variant != codePoint) {
        appendToAll(prefixes, encodeCodePoint(variant)).stream()
            .filter(frame.getWrites()::probePrefix)
            .forEach(result::add);
      }
    }
    return result;
  }

  private static byte[] encodeComponent(SqlType type, @Nullable Object value) {
    var output = new BinaryWriter(48);
    KeyCodec.writeComponent(output, type, value);
    return output.toByteArray();
  }

  private static byte[] encodeCodePoint(int codePoint) {
    return Character.toString(codePoint).getBytes(StandardCharsets.UTF_8);
  }

  private static List<byte[]> appendToAll(List<byte[]> prefixes, byte[] suffix) {
    List<byte[]> result = new ArrayList<>();
    for (byte[] prefix : prefixes) {
      byte[] bytes = Arrays.copyOf(prefix, prefix.length + suffix.length);
      System.arraycopy(suffix, 0, bytes, prefix.length, suffix.length);
      result.add(bytes);
    }
    return result;
  }
}
