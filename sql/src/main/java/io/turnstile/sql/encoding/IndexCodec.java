package io.turnstile.sql.encoding;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.type.SqlType;
import io.turnstile.transaction.snapshot.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one index. An entry has <em>components</em>, which are the index's columns and
 * then the primary key's other columns, followed by the {@code INCLUDE} columns. The key is the
 * relation ID and the first {@link #countKeyComponents} components, and the value is the rest. For
 * the primary index this class encodes only the keys, and {@link RowCodec} the values.
 */
public final class IndexCodec {
  /** An entry of a secondary index. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(byte[] key, byte[] value) {
    public boolean hasSameBytes(@Nullable Entry other) {
      return other != null && Arrays.equals(key, other.key) && Arrays.equals(value, other.value);
    }
  }

  private static final byte[] EMPTY_VALUE = new byte[0];

  private final IndexDefinition definition;
  private final byte[] prefix;
  private final byte[] tablePrefix;
  private final int[] columnIndexes;
  private final SqlType[] types;
  private final int declaredComponentCount;

  /** For each column of the primary key, its component in this index's entries. */
  private final int[] primaryKeyComponents;

  /** The {@code INCLUDE} columns that no component gives. */
  private final int[] includedColumnIndexes;

  private final SqlType[] includedTypes;
  private final boolean hasUniqueKeys;

  public IndexCodec(TableDefinition table, IndexDefinition definition) {
    this.definition = definition;
    IndexDefinition primaryIndex = table.getPrimaryIndex();
    List<Integer> keyColumns =
        Stream.concat(definition.columnIndexes().stream(), primaryIndex.columnIndexes().stream())
            .distinct()
            .toList();
    prefix = KeyLayout.startKey(definition.relationId()).toByteArray();
    tablePrefix = KeyLayout.startKey(primaryIndex.relationId()).toByteArray();
    columnIndexes = keyColumns.stream().mapToInt(Integer::intValue).toArray();
    types = getTypes(table, columnIndexes);
    primaryKeyComponents =
        primaryIndex.columnIndexes().stream().mapToInt(keyColumns::indexOf).toArray();
    declaredComponentCount = (int) definition.columnIndexes().stream().distinct().count();
    includedColumnIndexes =
        definition.includedColumnIndexes().stream()
            .distinct()
            .filter(i -> !definition.isPrimary() && !isDecodableComponent(i))
            .mapToInt(Integer::intValue)
            .toArray();
    includedTypes = getTypes(table, includedColumnIndexes);
    hasUniqueKeys =
        definition.isPrimary()
            || definition.layout() == IndexLayout.UNIQUE_KEYS
            || definition.hasEqualNulls();
  }

  private static SqlType[] getTypes(TableDefinition table, int[] columnIndexes) {
    return Arrays.stream(columnIndexes)
        .mapToObj(i -> table.columns().get(i).getType())
        .toArray(SqlType[]::new);
  }

  public IndexDefinition getDefinition() {
    return definition;
  }

  public KeyRange getRange() {
    return KeyRange.ofPrefix(prefix);
  }

  public int getComponentCount() {
    return columnIndexes.length;
  }

  /** Returns the number of leading components that the index was declared on. */
  public int getDeclaredComponentCount() {
    return declaredComponentCount;
  }

  public int getColumnIndex(int component) {
    return columnIndexes[component];
  }

  public SqlType getType(int component) {
    return types[component];
  }

  /** Returns whether a result of {@link #encodeUniquePrefix} is a complete key. */
  public boolean hasUniqueKeys() {
    return hasUniqueKeys;
  }

  /** Returns false if every entry of this secondary index has an empty value. */
  public boolean hasValues() {
    return includedColumnIndexes.length > 0
        || (hasUniqueKeys && declaredComponentCount < columnIndexes.length);
  }

  /** Returns whether an entry alone gives the value of the table's column {@code columnIndex}. */
  public boolean canDecode(int columnIndex) {
    return isDecodableComponent(columnIndex)
        || Arrays.stream(includedColumnIndexes).anyMatch(i -> i == columnIndex);
  }

  private boolean isDecodableComponent(int columnIndex) {
    return IntStream.range(0, types.length)
        .anyMatch(i -> columnIndexes[i] == columnIndex && KeyCodec.isDecodable(types[i]));
  }

  public BinaryWriter startKey() {
    var key = new BinaryWriter(48);
    key.writeRaw(prefix, 0, prefix.length);
    return key;
  }

  /** Appends {@code value} to {@code key}, which has the components before {@code component}. */
  public void writeComponent(BinaryWriter key, int component, @Nullable Object value) {
    KeyCodec.writeComponent(key, types[component], value);
  }

  /**
   * Returns whether one of the declared components that {@code keyPrefix} has is a null that equals
   * no other.
   */
  private boolean hasDistinctNull(byte[] keyPrefix) {
    if (definition.hasEqualNulls()) {
      return false;
    }
    int start = prefix.length;
    for (int i = 0; i < declaredComponentCount && start < keyPrefix.length; i++) {
      if (KeyCodec.isNull(keyPrefix, start)) {
        return true;
      }
      start = KeyLayout.findComponentEnd(keyPrefix, start);
    }
    return false;
  }

  /**
   * Returns the number of components in the keys that continue {@code keyPrefix} without a null.
   * Nulls are distinct, so even a unique index needs all components in a key that has one.
   */
  public int countKeyComponents(byte[] keyPrefix) {
    return hasUniqueKeys
            && declaredComponentCount < columnIndexes.length
            && !hasDistinctNull(keyPrefix)
        ? declaredComponentCount
        : columnIndexes.length;
  }

  public byte[] encodeKey(@Nullable Object[] row) {
    return encodePrefix(row, countKeyComponents(row));
  }

  private int countKeyComponents(@Nullable Object[] row) {
    return hasUniqueKeys && !hasDistinctNull(row) ? declaredComponentCount : columnIndexes.length;
  }

  private boolean hasDistinctNull(@Nullable Object[] row) {
    for (int i = 0; i < declaredComponentCount; i++) {
      if (row[columnIndexes[i]] == null) {
        return !definition.hasEqualNulls();
      }
    }
    return false;
  }

  /** Encodes an entry of a secondary index. {@code row} has the values of its expressions. */
  public Entry encodeEntry(@Nullable Object[] row) {
    int keyComponentCount = countKeyComponents(row);
    byte[] key = encodePrefix(row, keyComponentCount);
    if (!hasValues()) {
      return new Entry(key, EMPTY_VALUE);
    }
    var value = new BinaryWriter(32);
    for (int i = keyComponentCount; i < columnIndexes.length; i++) {
      KeyCodec.writeComponent(value, types[i], row[columnIndexes[i]]);
    }
    for (int columnIndex : includedColumnIndexes) {
      Object included = row[columnIndex];
      value.writeByte(included == null ? 0 : 1);
      if (included != null) {
        ValueCodec.writeValue(value, included);
      }
    }
    return new Entry(key, value.toByteArray());
  }

  /** Returns the prefix that a unique index allows once, or null if it would contain a null. */
  public byte @Nullable [] encodeUniquePrefix(@Nullable Object[] row) {
    return hasDistinctNull(row) ? null : encodePrefix(row, declaredComponentCount);
  }

  private byte[] encodePrefix(@Nullable Object[] row, int componentCount) {
    BinaryWriter key = startKey();
    for (int i = 0; i < componentCount; i++) {
      writeComponent(key, i, row[columnIndexes[i]]);
    }
    return key.toByteArray();
  }

  /** Returns whether two keys have the same declared components, none of which is null. */
  public boolean isDuplicate(byte[] key, byte[] otherKey) {
    int end = prefix.length;
    for (int i = 0; i < declaredComponentCount; i++) {
      end = KeyLayout.findComponentEnd(key, end);
    }
    return !hasDistinctNull(key) && KeyRange.ofPrefix(Arrays.copyOf(key, end)).contains(otherKey);
  }

  /**
   * Stores the decodable columns of {@code key} that {@code isNeeded} selects at {@code offset} +
   * their index.
   */
  public void decodeKey(byte[] key, boolean[] isNeeded, @Nullable Object[] output, int offset) {
    int start = prefix.length;
    int keyComponentCount = countKeyComponents(key);
    for (int i = 0; i < keyComponentCount; i++) {
      start = decodeComponent(key, i, start, isNeeded, output, offset);
    }
  }

  /** Like {@link #decodeKey}, for all columns of an entry that {@link #canDecode}. */
  public void decodeEntry(
      byte[] key, byte[] value, boolean[] isNeeded, @Nullable Object[] output, int offset) {
    decodeKey(key, isNeeded, output, offset);
    int start = 0;
    for (int i = countKeyComponents(key); i < columnIndexes.length; i++) {
      start = decodeComponent(value, i, start, isNeeded, output, offset);
    }
    if (includedColumnIndexes.length == 0) {
      return;
    }
    var input = new BinaryReader(value);
    input.skipBytes(start);
    for (int i = 0; i < includedColumnIndexes.length; i++) {
      boolean isNull = input.readUnsignedByte() == 0;
      if (isNeeded[includedColumnIndexes[i]]) {
        output[offset + includedColumnIndexes[i]] =
            isNull ? null : ValueCodec.readValue(input, includedTypes[i]);
      } else if (!isNull) {
        ValueCodec.skipValue(input, includedTypes[i]);
      }
    }
  }

  /** Returns the end of {@code component}, which begins at {@code start}. */
  private int decodeComponent(
      byte[] bytes,
      int component,
      int start,
      boolean[] isNeeded,
      @Nullable Object[] output,
      int offset) {
    int end = KeyLayout.findComponentEnd(bytes, start);
    if (isNeeded[columnIndexes[component]] && KeyCodec.isDecodable(types[component])) {
      output[offset + columnIndexes[component]] =
          KeyCodec.readComponent(bytes, start, end, types[component]);
    }
    return end;
  }

  /**
   * Returns whether {@code entry} and the entry with its key and {@code otherValue} have one row.
   */
  public boolean isSameRow(Entry entry, byte[] otherValue) {
    return Arrays.equals(getRowKey(entry.key, entry.value), getRowKey(entry.key, otherValue));
  }

  /** Returns the key that records the removal or change of {@code entry} in a deletion log. */
  public byte[] encodeDeletion(Entry entry, long deletionLogId) {
    BinaryWriter key = KeyLayout.startKey(deletionLogId);
    key.writeRaw(entry.key, prefix.length, entry.key.length - prefix.length);
    if (hasUniqueKeys) {
      KeyLayout.writeBytes(key, getRowKey(entry.key, entry.value));
    }
    return key.toByteArray();
  }

  /** Returns the part of a deletion log that has the entries of {@code range}. */
  public static KeyRange toDeletionLogRange(KeyRange range, long deletionLogId) {
    return new KeyRange(
        Keys.replaceRelationId(range.start(), deletionLogId),
        Keys.replaceRelationId(range.end(), deletionLogId));
  }

  /** Returns the key of the row that an entry stands for. */
  public byte[] getRowKey(byte[] key, byte[] value) {
    if (definition.isPrimary()) {
      return key;
    }
    int keyComponentCount = countKeyComponents(key);
    int[] starts = new int[columnIndexes.length];
    starts[0] = prefix.length;
    for (int i = 1; i < columnIndexes.length; i++) {
      starts[i] =
          i == keyComponentCount
              ? 0
              : KeyLayout.findComponentEnd(i < keyComponentCount ? key : value, starts[i - 1]);
    }
    var rowKey = new BinaryWriter(32);
    rowKey.writeRaw(tablePrefix, 0, tablePrefix.length);
    for (int component : primaryKeyComponents) {
      byte[] bytes = component < keyComponentCount ? key : value;
      int start = starts[component];
      rowKey.writeRaw(bytes, start, KeyLayout.findComponentEnd(bytes, start) - start);
    }
    return rowKey.toByteArray();
  }
}
