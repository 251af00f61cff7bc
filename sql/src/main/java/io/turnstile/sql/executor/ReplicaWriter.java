package io.turnstile.sql.executor;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.executor.KeylessRowSearch.StoredRow;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.snapshot.Prefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies another database's rows to one table. Checks and unique indexes hold. Foreign keys are
 * neither checked nor acted on, because the source sends the effects of its own.
 *
 * <p>A row has one <em>field</em> for each of the source's columns: its text, null, or {@link
 * #UNCHANGED}. Used by one thread, except for the methods that parse or prefetch.
 */
public final class ReplicaWriter implements AutoCloseable {
  /** The field of a large value that an update has not changed. */
  public static final Object UNCHANGED = new Object();

  /** The values of fields by their columns, with {@link #UNCHANGED} in other stored columns. */
  public static final class ParsedRow {
    private final @Nullable Object[] values;

    /** The stored form, if the fields alone decide it. */
    private final byte @Nullable [] finalValue;

    /** Whether the source has sent these as old values, and so only those of the row's identity. */
    private final boolean isOldKey;

    private ParsedRow(@Nullable Object[] values, byte @Nullable [] finalValue, boolean isOldKey) {
      this.isOldKey = isOldKey;
      this.values = values;
      this.finalValue = finalValue;
    }
  }

  /** How the table's row with the key of a source's row relates to that. */
  public enum Comparison {
    ABSENT,
    IDENTICAL,
    DIFFERENT
  }

  private final TableWriter writer;
  private final Frame frame;
  private final int columnCount;

  /** Has a null in each column that rows do not store, and {@link #UNCHANGED} in the others. */
  private final @Nullable Object[] unchangedRow;

  private final int[] columnIndexes;
  private final SqlType[] types;
  private final int[] typeModifiers;
  private final int[] keyFieldIndexes;
  private final boolean hasFullIdentity;

  /** The fields whose columns store the source's value, which a generated column does not. */
  private final int[] storedFieldIndexes;

  /** The stored fields of an index identity that {@code keyIndex} does not compare. */
  private final int[] remainingKeyFieldIndexes;

  /**
   * The stored fields of each of {@link ReplicaIdentity#partitionKeys}, if {@code keyIndex} exists.
   */
  private final List<int[]> partitionKeys;

  private final int[] defaultedColumnIndexes;
  private final List<Expression> defaults;

  /** A unique index on some of the key columns. */
  private final @Nullable BoundIndex keyIndex;

  private final KeylessRowSearch keylessSearch;

  /** The indexes in which a unique value is one key. */
  private final List<IndexCodec> uniqueIndexes;

  public ReplicaWriter(
      TableDefinition table,
      List<String> columnNames,
      ReplicaIdentity identity,
      Transaction transaction,
      ExecutionContext context,
      EngineServices services) {
    hasFullIdentity = identity.kind() == ReplicaIdentity.Kind.FULL;
    var planner = new TablePlanner(new Catalog(transaction));
    List<Integer> suppliedIndexes = table.getColumnIndexes(columnNames);
    columnCount = table.columns().size();
    unchangedRow = new Object[columnCount];
    for (int i = 0; i < columnCount; i++) {
      unchangedRow[i] = table.columns().get(i).isStored() ? UNCHANGED : null;
    }
    columnIndexes = suppliedIndexes.stream().mapToInt(Integer::intValue).toArray();
    types =
        suppliedIndexes.stream().map(i -> table.columns().get(i).getType()).toArray(SqlType[]::new);
    typeModifiers =
        suppliedIndexes.stream().mapToInt(i -> table.columns().get(i).typeModifier()).toArray();
    defaultedColumnIndexes =
        IntStream.range(0, columnCount).filter(i -> !suppliedIndexes.contains(i)).toArray();
    defaults =
        Arrays.stream(defaultedColumnIndexes)
            .mapToObj(i -> planner.bindDefault(table.columns().get(i)))
            .toList();
    writer =
        planner.createWriter(
            table.retainConstraints(name -> table.findForeignKey(name).isEmpty()), false);
    keyIndex =
        writer.getIndexes().stream()
            .filter(index -> isKeyWithin(table, index.getDefinition(), identity.columnNames()))
            .findFirst()
            .orElse(null);
    uniqueIndexes =
        writer.getIndexes().stream()
            .filter(index -> !index.isStale())
            .map(BoundIndex::getCodec)
            .filter(IndexCodec::hasUniqueKeys)
            .toList();
    frame = planner.createFrame(transaction, context, services, DeferredActions.create(false));
    storedFieldIndexes =
        IntStream.range(0, columnIndexes.length)
            .filter(i -> !table.columns().get(columnIndexes[i]).isGenerated())
            .toArray();
    List<Integer> indexedColumnIndexes =
        keyIndex == null ? List.of() : keyIndex.getDefinition().columnIndexes();
    // A column outside a partition's identity is null in an old key, and can change without one.
    List<String> keyColumnNames =
        !identity.partitionKeys().isEmpty() && keyIndex != null
            ? indexedColumnIndexes.stream().map(i -> table.columns().get(i).name()).toList()
            : identity.columnNames();
    keyFieldIndexes = keyColumnNames.stream().mapToInt(columnNames::indexOf).toArray();
    remainingKeyFieldIndexes =
        Arrays.stream(storedFieldIndexes)
            .filter(i -> !hasFullIdentity && keyColumnNames.contains(columnNames.get(i)))
            .filter(i -> !indexedColumnIndexes.contains(columnIndexes[i]))
            .toArray();
    partitionKeys =
        keyIndex == null
            ? List.of()
            : identity.partitionKeys().stream()
                .map(
                    key ->
                        Arrays.stream(storedFieldIndexes)
                            .filter(i -> key.contains(columnNames.get(i)))
                            .toArray())
                .toList();
    // PostgreSQL omits the generated columns of a key, and a key that only the partitions have.
    keylessSearch =
        new KeylessRowSearch(
            frame,
            writer.getCodec(),
            row -> readFields(row, keyFieldIndexes),
            keyFieldIndexes.length == columnIndexes.length);
  }

  /** Returns whether an index finds the row of {@code table} with given {@code columnNames}. */
  public static boolean hasKeyWithin(TableDefinition table, List<String> columnNames) {
    return table.indexes().stream().anyMatch(index -> isKeyWithin(table, index, columnNames));
  }

  private static boolean isKeyWithin(
      TableDefinition table, IndexDefinition index, List<String> columnNames) {
    return index.isUnique()
        && index.isPublished()
        && index.predicate().isEmpty()
        && table.getColumnIndexes(columnNames).containsAll(index.columnIndexes());
  }

  public ParsedRow parseRow(@Nullable Object[] fields) {
    @Nullable Object[] values = unchangedRow.clone();
    for (int i = 0; i < fields.length; i++) {
      parseField(fields, i, values);
    }
    boolean isComplete = !Arrays.asList(values).contains(UNCHANGED);
    return new ParsedRow(values, isComplete ? writer.encodeFinalValue(values) : null, false);
  }

  /**
   * Parses only the fields that identify an old row. Unless {@code isOldKey}, they are a new row's.
   */
  public ParsedRow parseKey(@Nullable Object[] fields, boolean isOldKey) {
    @Nullable Object[] values = unchangedRow.clone();
    for (int fieldIndex : keyFieldIndexes) {
      parseField(fields, fieldIndex, values);
      if (UNCHANGED.equals(fields[fieldIndex])) {
        values[columnIndexes[fieldIndex]] = null;
      }
      if (!hasFullIdentity && values[columnIndexes[fieldIndex]] == null) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the source has sent no value of the replica identity's column \"%s\""
                    .formatted(writer.getTable().columns().get(columnIndexes[fieldIndex]).name()))
            .withHint("Give each partition the replica identity of its root, and subscribe again.");
      }
    }
    for (int[] partitionKey : partitionKeys) {
      for (int fieldIndex : partitionKey) {
        parseField(fields, fieldIndex, values);
      }
    }
    return new ParsedRow(values, null, isOldKey);
  }

  /** Reads the keys that {@link #insertRow} checks. */
  public List<Prefetcher.Entry> prefetchUniqueKeys(ParsedRow row, Prefetcher prefetcher) {
    List<Prefetcher.Entry> entries = new ArrayList<>();
    for (IndexCodec index : uniqueIndexes) {
      var _ = prefetchEntry(index, row, prefetcher, entries);
    }
    return entries;
  }

  /** Reads the keys that lead to the row of {@code key}, unless that takes a scan. */
  public List<Prefetcher.Entry> prefetchRow(ParsedRow key, Prefetcher prefetcher) {
    List<Prefetcher.Entry> entries = new ArrayList<>();
    if (keyIndex != null && uniqueIndexes.contains(keyIndex.getCodec())) {
      Prefetcher.Entry entry = prefetchEntry(keyIndex.getCodec(), key, prefetcher, entries);
      if (entry != null && entry.value() != null && !keyIndex.getDefinition().isPrimary()) {
        var _ =
            prefetchKey(
                keyIndex.getCodec().getRowKey(entry.key(), entry.value()), prefetcher, entries);
      }
    }
    return entries;
  }

  private static Prefetcher.@Nullable Entry prefetchEntry(
      IndexCodec index, ParsedRow row, Prefetcher prefetcher, List<Prefetcher.Entry> output) {
    return hasValues(row.values, index.getDefinition())
        ? prefetchKey(index.encodeKey(row.values), prefetcher, output)
        : null;
  }

  private static Prefetcher.@Nullable Entry prefetchKey(
      byte[] key, Prefetcher prefetcher, List<Prefetcher.Entry> output) {
    Prefetcher.Entry entry = prefetcher.tryRead(key);
    if (entry != null) {
      output.add(entry);
    }
    return entry;
  }

  public void insertRow(ParsedRow newRow) {
    @Nullable Object[] row = new Object[columnCount];
    copyChangedValues(newRow, row);
    for (int i = 0; i < defaultedColumnIndexes.length; i++) {
      row[defaultedColumnIndexes[i]] = defaults.get(i).evaluate(frame);
    }
    writer.completeRow(frame, row);
    writer.insertRow(frame, row, newRow.finalValue);
    keylessSearch.addRow(row);
  }

  /** Compares {@code row}, which has all fields. The identity must contain a unique index. */
  public Comparison compareRow(ParsedRow row) {
    if (keyIndex == null) {
      throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the table's key was dropped");
    }
    StoredRow stored = lookUpRow(keyIndex, row.values);
    if (stored == null) {
      return Comparison.ABSENT;
    }
    return areIdentical(storedFieldIndexes, stored.values(), row.values)
        ? Comparison.IDENTICAL
        : Comparison.DIFFERENT;
  }

  /** Returns false if no row has {@code key}. */
  public boolean updateRow(ParsedRow key, ParsedRow newRow) {
    StoredRow old = findRow(key);
    if (old != null) {
      @Nullable Object[] row = old.values().clone();
      BitSet assignedColumns = copyChangedValues(newRow, row);
      writer.updateRow(frame, old.key(), old.values(), row, assignedColumns, newRow.finalValue);
      keylessSearch.addRow(row);
    }
    return old != null;
  }

  /** Returns false if no row has {@code key}. */
  public boolean deleteRow(ParsedRow key) {
    StoredRow old = findRow(key);
    if (old != null) {
      writer.deleteRow(frame, old.key(), old.values());
    }
    return old != null;
  }

  /** Returns the indexes of the copied columns. */
  private static BitSet copyChangedValues(ParsedRow source, @Nullable Object[] row) {
    var copiedColumns = new BitSet(row.length);
    for (int i = 0; i < row.length; i++) {
      if (!UNCHANGED.equals(source.values[i])) {
        row[i] = source.values[i];
        copiedColumns.set(i);
      }
    }
    return copiedColumns;
  }

  private void parseField(@Nullable Object[] fields, int fieldIndex, @Nullable Object[] row) {
    if (fields[fieldIndex] instanceof String text) {
      Object value = types[fieldIndex].parseText(text, SqlTimeZone.UTC);
      row[columnIndexes[fieldIndex]] =
          typeModifiers[fieldIndex] == TypeModifiers.NONE
              ? value
              : TypeModifiers.apply(types[fieldIndex], typeModifiers[fieldIndex], value, false);
    } else if (fields[fieldIndex] == null) {
      row[columnIndexes[fieldIndex]] = null;
    }
  }

  private @Nullable StoredRow findRow(ParsedRow key) {
    if (keyIndex == null || !hasValues(key.values, keyIndex.getDefinition())) {
      return keylessSearch.findRow(key.values);
    }
    StoredRow row = lookUpRow(keyIndex, key.values);
    return row == null || partitionKeys.isEmpty() || hasPartitionKey(row, key) ? row : null;
  }

  /** Without an old key, the update has kept the identity of some partition. */
  private boolean hasPartitionKey(StoredRow row, ParsedRow key) {
    Predicate<int[]> isEqual =
        fieldIndexes ->
            areIdentical(
                Arrays.stream(fieldIndexes)
                    .filter(i -> hasValue(key.values, columnIndexes[i]))
                    .toArray(),
                row.values(),
                key.values);
    return key.isOldKey
        ? partitionKeys.stream().allMatch(isEqual)
        : partitionKeys.stream().anyMatch(isEqual);
  }

  private @Nullable StoredRow lookUpRow(BoundIndex index, @Nullable Object[] keyRow) {
    byte[] key =
        index.getDefinition().isPrimary()
            ? writer.getCodec().getPrimaryIndex().encodeKey(keyRow)
            : index.findConflictingRow(frame, keyRow);
    byte[] value = key == null ? null : frame.getWrites().get(key);
    if (key == null || value == null) {
      return null;
    }
    // If the source's key has more columns than the index, this can be another of its rows.
    @Nullable Object[] row = writer.getCodec().decodeRow(key, value);
    return areIdentical(remainingKeyFieldIndexes, row, keyRow) ? new StoredRow(key, row) : null;
  }

  private static boolean hasValues(@Nullable Object[] row, IndexDefinition index) {
    for (int columnIndex : index.columnIndexes()) {
      if (!hasValue(row, columnIndex)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasValue(@Nullable Object[] row, int columnIndex) {
    return row[columnIndex] != null && !UNCHANGED.equals(row[columnIndex]);
  }

  private boolean areIdentical(
      int[] fieldIndexes, @Nullable Object[] row, @Nullable Object[] other) {
    return fieldIndexes.length == 0
        || readFields(row, fieldIndexes).equals(readFields(other, fieldIndexes));
  }

  /** Unlike {@code =}, equality of the results tells 1.0 from 1.00, and applies to every type. */
  private List<@Nullable Object> readFields(@Nullable Object[] row, int[] fieldIndexes) {
    List<@Nullable Object> values = new ArrayList<>(fieldIndexes.length);
    for (int fieldIndex : fieldIndexes) {
      Object value = row[columnIndexes[fieldIndex]];
      values.add(
          value == null || value instanceof Long || value instanceof String
              ? value
              : types[fieldIndex].formatText(value, OutputStyle.CANONICAL));
    }
    return values;
  }

  @Override
  public void close() {
    keylessSearch.close();
    frame.close();
  }
}
