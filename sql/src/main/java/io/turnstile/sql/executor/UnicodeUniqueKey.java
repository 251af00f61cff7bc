package io.turnstile.sql.executor;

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
 * that index have the mapping of ASCII, so rows with equal keys can have different entries.
 *
 * @param components one for each declared component of {@code codec}, over the constraint slots
 * @param canSearchIndex whether the entry of a row differs from its key only in the case of
 *     characters outside ASCII. If not, each search scans the table.
 */
public record UnicodeUniqueKey(
    IndexCodec codec, List<Component> components, Expression predicate, boolean canSearchIndex) {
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
    byte[] key = encodeKey(frame, firstSlot, row);
    Predicate<byte[]> isDuplicate =
        rowKey -> {
          frame.countRow();
          byte[] value = Arrays.equals(rowKey, ownKey) ? null : frame.getWrites().get(rowKey);
          return value != null
              && Arrays.equals(key, encodeKey(frame, firstSlot, rowCodec.decodeRow(rowKey, value)));
        };
    // A longer key has no equal entry, and its spellings would take quadratic time.
    if (canSearchIndex && Objects.requireNonNull(key).length > 3 * TableWriter.MAX_KEY_BYTES) {
      return null;
    }
    if (!canSearchIndex) {
      return frame
          .getWrites()
          .findKey(rowCodec.getPrimaryIndex().startKey().toByteArray(), isDuplicate);
    }
    for (byte[] prefix : listEntryPrefixes(frame, values)) {
      byte[] entry =
          frame.getWrites().findKey(prefix, other -> isDuplicate.test(codec.getRowKey(other)));
      if (entry != null) {
        return codec.getRowKey(entry);
      }
    }
    return null;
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
            .filter(prefix -> frame.getWrites().findKey(prefix, _ -> true) != null)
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
