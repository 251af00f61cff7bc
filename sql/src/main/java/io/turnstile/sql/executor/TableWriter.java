package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.replication.RowChangeEncoder;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.sql.type.SqlTimeZone;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one table, maintains its indexes and enforces its constraints. Immutable. */
public final class TableWriter {
  public static final int MAX_ROW_BYTES = 16 << 20;
  public static final int MAX_KEY_BYTES = 8 << 10;

  private static final byte[] EMPTY_VALUE = new byte[0];
  private static final List<OutputStyle> INTERVAL_STYLES =
      List.of(OutputStyle.CANONICAL, new OutputStyle(SqlTimeZone.UTC, true));

  /** A {@code CHECK} constraint over the constraint slots. */
  public record BoundCheck(String name, Expression condition) {}

  /**
   * An index, and the condition over the constraint slots that its rows fulfil.
   *
   * @param expressions the values of its hidden columns, by their indexes
   * @param dependsOnIntervalStyle whether an earlier release can have written entries in any style,
   *     and left some without a row. New entries have the default style.
   * @param unicodeKey what must be unique besides the entries, if an upgrade has kept their ASCII
   *     case mapping; or instead of them, if the index is stale
   */
  public record BoundIndex(
      IndexCodec codec,
      Expression predicate,
      Map<Integer, Expression> expressions,
      boolean dependsOnIntervalStyle,
      @Nullable UnicodeUniqueKey unicodeKey) {}

  private final TableDefinition table;
  private final RowCodec codec;
  private final int firstConstraintSlot;
  private final int[] notNullColumnIndexes;
  private final List<BoundCheck> checks;
  private final List<BoundIndex> indexes;
  private final List<BoundIndex> secondaryIndexes;
  private final ForeignKeyEnforcer foreignKeys;
  private final @Nullable TableWriter pendingWriter;
  private final @Nullable RowChangeEncoder changeEncoder;

  /**
   * Creates a writer.
   *
   * @param firstConstraintSlot where a row is placed to evaluate checks and index predicates
   * @param indexes in the order of {@link TableDefinition#indexes}
   * @param pendingWriter the writer of {@link TableDefinition#getPendingTable}, which gets a copy
   *     of every change
   */
  public TableWriter(
      TableDefinition table,
      int firstConstraintSlot,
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
    this.checks = checks;
    this.indexes = indexes;
    this.secondaryIndexes = List.copyOf(indexes.subList(1, indexes.size()));
    this.foreignKeys = foreignKeys;
    this.changeEncoder = RowChangeEncoder.createIfPublished(table);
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

  /** Checks {@code NOT NULL} and {@code CHECK}. */
  public void checkRow(Frame frame, @Nullable Object[] row) {
    for (int columnIndex : notNullColumnIndexes) {
      if (row[columnIndex] == null) {
        throw ConstraintErrors.createNotNullViolation(frame, table, columnIndex, row);
      }
    }
    for (int i = 0; i < checks.size(); i++) {
      if (evaluateOnRow(frame, checks.get(i).condition, row) instanceof Boolean result && !result) {
        throw ConstraintErrors.createCheckViolation(frame, table, checks.get(i).name, row);
      }
    }
  }

  /** Inserts a row that has passed {@link #checkRow}. */
  public void insertRow(Frame frame, @Nullable Object[] row) {
    byte[] key = codec.getPrimaryIndex().encodeKey(row);
    requireUnusedKey(frame, key, row);
    putRow(frame, key, row);
    for (BoundIndex index : secondaryIndexes) {
      addIndexEntry(frame, index, row);
      requireUniqueUnicodeKey(frame, index, key, null, row);
    }
    updatePendingTable(frame, null, row);
    logRowChange(frame, null, row);
    foreignKeys.checkReferences(frame, key, row);
  }

  void updateRow(Frame frame, byte[] oldKey, @Nullable Object[] oldRow, @Nullable Object[] newRow) {
    checkRow(frame, newRow);
    byte[] newKey = codec.getPrimaryIndex().encodeKey(newRow);
    if (!Arrays.equals(oldKey, newKey)) {
      requireUnusedKey(frame, newKey, newRow);
      frame.getWrites().delete(oldKey);
    }
    putRow(frame, newKey, newRow);
    for (BoundIndex index : secondaryIndexes) {
      byte[] oldEntry = encodeEntry(frame, index, oldRow);
      if (!Arrays.equals(oldEntry, encodeEntry(frame, index, newRow))) {
        if (oldEntry != null) {
          frame.getWrites().delete(oldEntry);
        }
        addIndexEntry(frame, index, newRow);
      }
      requireUniqueUnicodeKey(frame, index, newKey, oldRow, newRow);
    }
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
    if (changeEncoder != null) {
      frame.getWrites().addRowChange(changeEncoder, oldRow, newRow);
    }
  }

  private void deleteEntries(Frame frame, byte[] key, @Nullable Object[] row) {
    frame.getWrites().delete(key);
    for (BoundIndex index : secondaryIndexes) {
      byte[] entry = encodeEntry(frame, index, row);
      if (entry != null) {
        frame.getWrites().delete(entry);
      }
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
    putRow(frame, codec.getPrimaryIndex().encodeKey(row), row);
    secondaryIndexes.forEach(index -> putIndexEntry(frame, index, row));
  }

  private void addIndexEntry(Frame frame, BoundIndex index, @Nullable Object[] row) {
    IndexDefinition definition = index.codec.getDefinition();
    if (definition.isUnique()
        && !table.isStale(definition)
        && (index.dependsOnIntervalStyle
                ? findRowInAnyStyle(frame, index, row, codec.getPrimaryIndex().encodeKey(row))
                : findRowByEntry(frame, index, row))
            != null) {
      throw createUniqueViolation(frame, index, row);
    }
    putIndexEntry(frame, index, row);
  }

  /** A row that an earlier release admitted as a duplicate can change, if its key does not. */
  private void requireUniqueUnicodeKey(
      Frame frame,
      BoundIndex index,
      byte[] rowKey,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object[] row) {
    UnicodeUniqueKey key = index.unicodeKey;
    if (key == null) {
      return;
    }
    if ((oldRow == null
            || !Arrays.equals(
                key.encodeKey(frame, firstConstraintSlot, oldRow),
                key.encodeKey(frame, firstConstraintSlot, row)))
        && key.findRow(frame, firstConstraintSlot, codec, row, rowKey) != null) {
      throw createUniqueViolation(frame, index, row);
    }
    key.recordRow(frame, firstConstraintSlot, row, encodeEntry(frame, index, row));
  }

  public SqlException createUniqueViolation(Frame frame, BoundIndex index, @Nullable Object[] row) {
    return ConstraintErrors.createUniqueViolation(
        frame, table, index.codec.getDefinition(), addExpressionValues(frame, index, row));
  }

  /** Returns {@code row}, or a copy with the values of the index's expressions. */
  private @Nullable Object[] addExpressionValues(
      Frame frame, BoundIndex index, @Nullable Object[] row) {
    return addExpressionValues(frame, index, row, OutputStyle.CANONICAL);
  }

  private @Nullable Object[] addExpressionValues(
      Frame frame, BoundIndex index, @Nullable Object[] row, OutputStyle style) {
    if (index.expressions.isEmpty()) {
      return row;
    }
    @Nullable Object[] result = row.clone();
    index.expressions.forEach(
        (columnIndex, expression) ->
            result[columnIndex] = evaluateForIndex(frame, index, expression, row, style));
    return result;
  }

  /** Writes the entry of {@code row} in a secondary index, without checking uniqueness. */
  public void putIndexEntry(Frame frame, BoundIndex index, @Nullable Object[] row) {
    byte[] entry = encodeEntry(frame, index, row);
    if (entry != null) {
      requireSizeWithin(entry.length, MAX_KEY_BYTES, "index entry");
      frame.getWrites().put(entry, EMPTY_VALUE);
    }
  }

  /** Returns the key of the row that {@code row} would duplicate in a unique index, or null. */
  byte @Nullable [] findConflictingRow(Frame frame, BoundIndex index, @Nullable Object[] row) {
    byte[] key =
        table.isStale(index.codec.getDefinition()) ? null : findRowByEntry(frame, index, row);
    return key != null || index.unicodeKey == null
        ? key
        : index.unicodeKey.findRow(frame, firstConstraintSlot, codec, row, null);
  }

  private byte @Nullable [] findRowByEntry(Frame frame, BoundIndex index, @Nullable Object[] row) {
    if (index.dependsOnIntervalStyle) {
      return findRowInAnyStyle(frame, index, row, null);
    }
    byte[] prefix = encodeUniquePrefix(frame, index, row, OutputStyle.CANONICAL);
    if (prefix == null) {
      return null;
    }
    if (index.codec.getDefinition().isPrimary()) {
      return frame.getWrites().get(prefix) == null ? null : prefix;
    }
    byte[] entry = frame.getWrites().findKey(prefix);
    return entry == null ? null : index.codec.getRowKey(entry);
  }

  private byte @Nullable [] encodeUniquePrefix(
      Frame frame, BoundIndex index, @Nullable Object[] row, OutputStyle style) {
    return isIndexed(frame, index, row)
        ? index.codec.encodeUniquePrefix(addExpressionValues(frame, index, row, style))
        : null;
  }

  /** Like {@link #findConflictingRow}, but trusts no entry, and skips the row at {@code ownKey}. */
  private byte @Nullable [] findRowInAnyStyle(
      Frame frame, BoundIndex index, @Nullable Object[] row, byte @Nullable [] ownKey) {
    byte[] canonicalPrefix = encodeUniquePrefix(frame, index, row, OutputStyle.CANONICAL);
    if (canonicalPrefix == null) {
      return null;
    }
    for (OutputStyle style : INTERVAL_STYLES) {
      byte[] prefix = encodeUniquePrefix(frame, index, row, style);
      for (byte[] entry : prefix == null ? List.<byte[]>of() : frame.getWrites().listKeys(prefix)) {
        byte[] key = index.codec.getRowKey(entry);
        byte[] value = Arrays.equals(key, ownKey) ? null : frame.getWrites().get(key);
        if (value != null
            && Arrays.equals(
                canonicalPrefix,
                encodeUniquePrefix(
                    frame, index, codec.decodeRow(key, value), OutputStyle.CANONICAL))) {
          return key;
        }
      }
    }
    return null;
  }

  private void requireUnusedKey(Frame frame, byte[] key, @Nullable Object[] row) {
    IndexDefinition primaryIndex = table.getPrimaryIndex();
    if (primaryIndex.kind() != IndexDefinition.Kind.ROW_ID && frame.getWrites().get(key) != null) {
      throw ConstraintErrors.createUniqueViolation(frame, table, primaryIndex, row);
    }
  }

  private void putRow(Frame frame, byte[] key, @Nullable Object[] row) {
    byte[] value = codec.encodeValue(row);
    requireSizeWithin(key.length, MAX_KEY_BYTES, "primary key");
    requireSizeWithin(value.length, MAX_ROW_BYTES, "row");
    frame.getWrites().put(key, value);
  }

  /** Returns the entry of {@code row}, or null if the index's predicate excludes it. */
  public byte @Nullable [] encodeEntry(Frame frame, BoundIndex index, @Nullable Object[] row) {
    return isIndexed(frame, index, row)
        ? index.codec.encodeKey(addExpressionValues(frame, index, row))
        : null;
  }

  private boolean isIndexed(Frame frame, BoundIndex index, @Nullable Object[] row) {
    return index.codec.getDefinition().predicate().isEmpty()
        || (evaluateForIndex(frame, index, index.predicate, row, OutputStyle.CANONICAL)
                instanceof Boolean result
            && result);
  }

  private @Nullable Object evaluateForIndex(
      Frame frame,
      BoundIndex index,
      Expression expression,
      @Nullable Object[] row,
      OutputStyle style) {
    if (!index.dependsOnIntervalStyle) {
      return evaluateOnRow(frame, expression, row);
    }
    frame.setOutputStyle(style);
    try {
      return evaluateOnRow(frame, expression, row);
    } finally {
      frame.resetOutputStyle();
    }
  }

  private @Nullable Object evaluateOnRow(
      Frame frame, Expression expression, @Nullable Object[] row) {
    System.arraycopy(row, 0, frame.getSlots(), firstConstraintSlot, row.length);
    return expression.evaluate(frame);
  }

  private void requireSizeWithin(int sizeBytes, int maxBytes, String description) {
    if (sizeBytes > maxBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%s of table \"%s\" has sizeBytes=%d, above the limit of %d"
              .formatted(description, table.name(), sizeBytes, maxBytes));
    }
  }
}
