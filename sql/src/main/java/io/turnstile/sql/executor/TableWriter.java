package io.turnstile.sql.executor;

import io.turnstile.log.RowChanges;
import io.turnstile.log.RowChanges.CountKind;
import io.turnstile.sql.access.Acl;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.RowChangeEncoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one table, maintains its indexes and enforces its constraints. Immutable. */
public final class TableWriter {
  public static final int MAX_ROW_BYTES = 16 << 20;

  /** A {@code CHECK} constraint over the constraint slots. */
  public record BoundCheck(String name, Expression condition) {}

  /**
   * A generated column, whose {@code expression} reads the constraint slots.
   *
   * @param baseColumns the indexes of the columns that {@code expression} reads
   */
  public record GeneratedColumn(int columnIndex, Expression expression, BitSet baseColumns) {}

  private final TableDefinition table;
  private final RowCodec codec;
  private final int firstConstraintSlot;
  private final int[] notNullColumnIndexes;
  private final List<GeneratedColumn> generatedColumns;
  private final List<BoundCheck> checks;
  private final List<BoundIndex> indexes;
  private final ForeignKeyEnforcer foreignKeys;
  private final @Nullable TableWriter pendingWriter;
  private final @Nullable RowChangeEncoder changeEncoder;
  private final RowChanges.Table countedTable;

  /**
   * Creates a writer.
   *
   * @param firstConstraintSlot where a row is placed to evaluate checks
   * @param indexes in the order of {@link TableDefinition#indexes}
   * @param pendingWriter the writer of {@link TableDefinition#getPendingTable}, which gets a copy
   *     of every change
   */
  public TableWriter(
      TableDefinition table,
      int firstConstraintSlot,
      List<GeneratedColumn> generatedColumns,
      List<BoundCheck> checks,
      List<BoundIndex> indexes,
      ForeignKeyEnforcer foreignKeys,
      @Nullable TableWriter pendingWriter) {
    this.pendingWriter = pendingWriter;
    this.table = table;
    this.codec = new RowCodec(table);
    this.firstConstraintSlot = firstConstraintSlot;
    this.notNullColumnIndexes =
        IntStream.range(0, table.columns().size())
            .filter(i -> table.columns().get(i).isNotNull())
            .toArray();
    this.generatedColumns = generatedColumns;
    this.checks = checks;
    this.indexes = indexes;
    this.foreignKeys = foreignKeys;
    this.changeEncoder = RowChangeEncoder.createIfPublished(table);
    this.countedTable = CountedTable.encodeTable(table);
  }

  public TableDefinition getTable() {
    return table;
  }

  public RowCodec getCodec() {
    return codec;
  }

  public List<BoundIndex> getIndexes() {
    return indexes;
  }

  public ForeignKeyEnforcer getForeignKeys() {
    return foreignKeys;
  }

  /** Stores all generated columns in {@code row}, and checks it. */
  public void completeRow(Frame frame, @Nullable Object[] row) {
    completeRow(frame, row, 0);
  }

  /** Stores the generated columns from {@code firstNewColumnIndex} on, and checks {@code row}. */
  public void completeRow(Frame frame, @Nullable Object[] row, int firstNewColumnIndex) {
    for (int i = 0; i < generatedColumns.size(); i++) {
      GeneratedColumn column = generatedColumns.get(i);
      if (column.columnIndex >= firstNewColumnIndex) {
        row[column.columnIndex] = evaluateOnRow(frame, column.expression, row);
      }
    }
    checkRow(frame, row);
  }

  /**
   * Checks {@code NOT NULL} and {@code CHECK}, and leaves {@code row} unchanged. A stored generated
   * value is authoritative: its expression can give another after a change of its type or of the
   * time zone rules.
   */
  public void checkRow(Frame frame, @Nullable Object[] row) {
    for (int columnIndex : notNullColumnIndexes) {
      if (row[columnIndex] == null) {
        throw ConstraintErrors.createNotNullViolation(frame, table, columnIndex, row);
      }
    }
    for (int i = 0; i < checks.size(); i++) {
      if (Boolean.FALSE.equals(evaluateCheck(frame, checks.get(i), row))) {
        throw ConstraintErrors.createCheckViolation(frame, table, checks.get(i).name, row);
      }
    }
  }

  /** The user whose statement causes a referential action need not trust this table's owner. */
  private @Nullable Object evaluateCheck(Frame frame, BoundCheck check, @Nullable Object[] row) {
    if (!frame.isReferentialAction()) {
      return evaluateOnRow(frame, check.condition, row);
    }
    @Nullable Object[] result = new Object[1];
    frame
        .getContext()
        .runAsOwner(
            Acl.readOwner(frame.getTransaction(), table),
            () -> result[0] = evaluateOnRow(frame, check.condition, row));
    return result[0];
  }

  /** Returns the stored value of {@code row}, or null if it has a generated column. */
  byte @Nullable [] encodeFinalValue(@Nullable Object[] row) {
    return generatedColumns.isEmpty() ? codec.encodeValue(row) : null;
  }

  /** Inserts a row that has passed {@link #checkRow}. */
  public void insertRow(Frame frame, @Nullable Object[] row) {
    insertRow(frame, row, null);
  }

  /** {@code finalValue} is null, or from {@link #encodeFinalValue}. */
  void insertRow(Frame frame, @Nullable Object[] row, byte @Nullable [] finalValue) {
    byte[] key = codec.getPrimaryIndex().encodeKey(row);
    requireUnusedKey(frame, key, row);
    putRow(frame, key, row, finalValue);
    updateEntries(frame, null, row, true);
    updatePendingTable(frame, null, row);
    logRowChange(frame, null, row);
    foreignKeys.checkReferences(frame, key, row);
  }

  /**
   * Replaces a row. A generated column keeps its value unless it reads one of {@code
   * assignedColumns}.
   *
   * @param finalValue null, or from {@link #encodeFinalValue}
   */
  void updateRow(
      Frame frame,
      byte[] oldKey,
      @Nullable Object[] oldRow,
      @Nullable Object[] newRow,
      BitSet assignedColumns,
      byte @Nullable [] finalValue) {
    for (int i = 0; i < generatedColumns.size(); i++) {
      GeneratedColumn column = generatedColumns.get(i);
      newRow[column.columnIndex] =
          column.baseColumns.intersects(assignedColumns)
              ? evaluateOnRow(frame, column.expression, newRow)
              : oldRow[column.columnIndex];
    }
    checkRow(frame, newRow);
    byte[] newKey = codec.getPrimaryIndex().encodeKey(newRow);
    if (!Arrays.equals(oldKey, newKey)) {
      requireUnusedKey(frame, newKey, newRow);
      frame.getWrites().delete(oldKey);
    }
    putRow(frame, newKey, newRow, finalValue);
    updateEntries(frame, oldRow, newRow, true);
    updatePendingTable(frame, oldRow, newRow);
    logRowChange(frame, oldRow, newRow);
    foreignKeys.handleRemovedKeys(frame, oldRow, newRow);
    foreignKeys.checkUpdatedReferences(frame, oldKey, newKey, oldRow, newRow);
  }

  void deleteRow(Frame frame, byte[] key, @Nullable Object[] row) {
    deleteEntries(frame, key, row);
    updatePendingTable(frame, row, null);
    logRowChange(frame, row, null);
    foreignKeys.handleRemovedKeys(frame, row, null);
  }

  /** Precedes the referential actions, whose changes a consumer then receives after their cause. */
  private void logRowChange(
      Frame frame, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    frame.getServices().statistics().recordWrite(table);
    frame
        .getTransaction()
        .countRowChange(
            countedTable,
            oldRow == null
                ? CountKind.INSERT
                : newRow == null ? CountKind.DELETE : CountKind.UPDATE);
    if (changeEncoder != null) {
      frame.getWrites().addRowChange(changeEncoder, oldRow, newRow);
    }
  }

  private void deleteEntries(Frame frame, byte[] key, @Nullable Object[] row) {
    frame.getWrites().delete(key);
    updateEntries(frame, row, null, false);
  }

  private void updateEntries(
      Frame frame,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object @Nullable [] newRow,
      boolean shouldCheckUniqueness) {
    for (int i = 1; i < indexes.size(); i++) {
      indexes.get(i).updateEntry(frame, oldRow, newRow, shouldCheckUniqueness);
    }
  }

  private void updatePendingTable(
      Frame frame, @Nullable Object @Nullable [] oldRow, @Nullable Object @Nullable [] newRow) {
    if (pendingWriter == null) {
      return;
    }
    IndexCodec primaryKey = pendingWriter.codec.getPrimaryIndex();
    if (oldRow != null) {
      pendingWriter.deleteEntries(frame, primaryKey.encodeKey(oldRow), oldRow);
    }
    if (newRow != null) {
      pendingWriter.requireUnusedKey(frame, primaryKey.encodeKey(newRow), newRow);
      pendingWriter.copyRow(frame, newRow);
    }
  }

  /**
   * Checks and writes {@code row} and its index entries, regardless of uniqueness and references.
   */
  public void copyRow(Frame frame, @Nullable Object[] row) {
    checkRow(frame, row);
    putRow(frame, codec.getPrimaryIndex().encodeKey(row), row, null);
    updateEntries(frame, null, row, false);
  }

  private void requireUnusedKey(Frame frame, byte[] key, @Nullable Object[] row) {
    IndexDefinition primaryIndex = table.getPrimaryIndex();
    if (primaryIndex.kind() != IndexDefinition.Kind.ROW_ID && frame.getWrites().get(key) != null) {
      throw ConstraintErrors.createUniqueViolation(frame, table, primaryIndex, row);
    }
  }

  private void putRow(
      Frame frame, byte[] key, @Nullable Object[] row, byte @Nullable [] finalValue) {
    byte[] value = finalValue != null ? finalValue : codec.encodeValue(row);
    ConstraintErrors.requireSizeWithin(table, key.length, BoundIndex.MAX_KEY_BYTES, "primary key");
    ConstraintErrors.requireSizeWithin(table, value.length, MAX_ROW_BYTES, "row");
    frame.getWrites().put(key, value);
  }

  private @Nullable Object evaluateOnRow(
      Frame frame, Expression expression, @Nullable Object[] row) {
    System.arraycopy(row, 0, frame.getSlots(), firstConstraintSlot, row.length);
    return expression.evaluate(frame);
  }
}
