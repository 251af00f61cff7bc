package io.turnstile.sql.executor;

import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.expression.DeferredActions;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.sql.type.SqlType;
import io.turnstile.sql.type.TypeModifiers;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.snapshot.Prefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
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

    private ParsedRow(@Nullable Object[] values, byte @Nullable [] finalValue) {
      this.values = values;
      this.finalValue = finalValue;
    }
  }

  private record StoredRow(byte[] key, @Nullable Object[] values) {}

  private final TableWriter writer;
  private final Frame frame;
  private final int columnCount;

  /** Has a null in each column that rows do not store, and {@link #UNCHANGED} in the others. */
  private final @Nullable Object[] unchangedRow;

  private final int[] columnIndexes;
  private final SqlType[] types;
  private final int[] typeModifiers;
  private final int[] keyFieldIndexes;
  private final int[] defaultedColumnIndexes;
  private final List<Expression> defaults;

  /** A unique index on some of the key columns. Without one, each search scans the table. */
  private final @Nullable BoundIndex keyIndex;

  /** The indexes in which a unique value is one key. */
  private final List<IndexCodec> uniqueIndexes;

  /** Creates a writer; {@code keyColumnNames} are those that identify an old row. */
  public ReplicaWriter(
      TableDefinition table,
      List<String> columnNames,
      List<String> keyColumnNames,
      Transaction transaction,
      ExecutionContext context,
      EngineServices services) {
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
    keyFieldIndexes = keyColumnNames.stream().mapToInt(columnNames::indexOf).toArray();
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
            .filter(index -> isKeyWithin(table, index.getDefinition(), keyColumnNames))
            .findFirst()
            .orElse(null);
    uniqueIndexes =
        writer.getIndexes().stream()
            .filter(index -> !index.isStale())
            .map(BoundIndex::getCodec)
            .filter(IndexCodec::hasUniqueKeys)
            .toList();
    frame = planner.createFrame(transaction, context, services, DeferredActions.create(false));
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
    return new ParsedRow(values, isComplete ? writer.encodeFinalValue(values) : null);
  }

  /** Parses only the fields that identify an old row. */
  public ParsedRow parseKey(@Nullable Object[] fields) {
    @Nullable Object[] values = unchangedRow.clone();
    for (int fieldIndex : keyFieldIndexes) {
      parseField(fields, fieldIndex, values);
      if (UNCHANGED.equals(fields[fieldIndex])) {
        values[columnIndexes[fieldIndex]] = null;
      }
    }
    return new ParsedRow(values, null);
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
  }

  public boolean containsRow(ParsedRow key) {
    return findRow(key) != null;
  }

  /** Returns false if no row has {@code key}. */
  public boolean updateRow(ParsedRow key, ParsedRow newRow) {
    StoredRow old = findRow(key);
    if (old != null) {
      @Nullable Object[] row = old.values.clone();
      BitSet assignedColumns = copyChangedValues(newRow, row);
      writer.updateRow(frame, old.key, old.values, row, assignedColumns, newRow.finalValue);
    }
    return old != null;
  }

  /** Returns false if no row has {@code key}. */
  public boolean deleteRow(ParsedRow key) {
    StoredRow old = findRow(key);
    if (old != null) {
      writer.deleteRow(frame, old.key, old.values);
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
    return keyIndex != null && hasValues(key.values, keyIndex.getDefinition())
        ? lookUpRow(keyIndex, key.values)
        : scanForRow(key.values);
  }

  private @Nullable StoredRow lookUpRow(BoundIndex index, @Nullable Object[] keyRow) {
    byte[] key =
        index.getDefinition().isPrimary()
            ? writer.getCodec().getPrimaryIndex().encodeKey(keyRow)
            : index.findConflictingRow(frame, keyRow);
    byte[] value = key == null ? null : frame.getWrites().get(key);
    return key == null || value == null
        ? null
        : new StoredRow(key, writer.getCodec().decodeRow(key, value));
  }

  private static boolean hasValues(@Nullable Object[] row, IndexDefinition index) {
    for (int columnIndex : index.columnIndexes()) {
      if (row[columnIndex] == null || UNCHANGED.equals(row[columnIndex])) {
        return false;
      }
    }
    return true;
  }

  /**
   * Rows that match in every field are interchangeable. With fewer fields, only one may match:
   * PostgreSQL omits the generated columns of a key, and a key that only the partitions have.
   */
  private @Nullable StoredRow scanForRow(@Nullable Object[] keyRow) {
    StoredRow match = null;
    try (KeyValueIterator rows =
        frame.getTransaction().scan(writer.getCodec().getPrimaryIndex().getRange(), false)) {
      while (rows.advance()) {
        @Nullable Object[] row = writer.getCodec().decodeRow(rows.getKey(), rows.getValue());
        if (Arrays.stream(keyFieldIndexes).allMatch(i -> isIdentical(i, row, keyRow))) {
          if (match != null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "several rows match the published columns of the replica identity")
                .withHint(
                    "Give the published table a key without generated columns, or REPLICA IDENTITY FULL, and subscribe again.");
          }
          match = new StoredRow(rows.getKey(), row);
          if (keyFieldIndexes.length == columnIndexes.length) {
            break;
          }
        }
      }
    }
    return match;
  }

  /** Unlike {@code =}, this tells 1.0 from 1.00, and applies to nulls and to every type. */
  private boolean isIdentical(int fieldIndex, @Nullable Object[] row, @Nullable Object[] other) {
    Object value = row[columnIndexes[fieldIndex]];
    Object otherValue = other[columnIndexes[fieldIndex]];
    return (value == null || otherValue == null || value instanceof Long || value instanceof String)
        ? Objects.equals(value, otherValue)
        : types[fieldIndex]
            .formatText(value, OutputStyle.CANONICAL)
            .equals(types[fieldIndex].formatText(otherValue, OutputStyle.CANONICAL));
  }

  @Override
  public void close() {
    frame.close();
  }
}
