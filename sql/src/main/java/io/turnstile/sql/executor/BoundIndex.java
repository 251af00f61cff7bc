package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.type.OutputStyle;
import io.turnstile.transaction.snapshot.Keys;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes and writes the entries of one index, and enforces its uniqueness. Immutable. */
public final class BoundIndex {
  static final int MAX_KEY_BYTES = 8 << 10;

  /**
   * The expressions of an index, over the slots from {@code firstSlot} on.
   *
   * @param predicate the condition that the indexed rows fulfil
   * @param columns the values of its hidden columns, by their indexes
   * @param dependsOnIntervalStyle true only for an index that a release up to 0.3.0 has accepted.
   *     Its entries have the default style.
   */
  public record Expressions(
      int firstSlot,
      Expression predicate,
      Map<Integer, Expression> columns,
      boolean dependsOnIntervalStyle) {}

  private final TableDefinition table;
  private final IndexDefinition definition;
  private final IndexCodec codec;
  private final Expressions expressions;
  private final boolean isStale;

  /**
   * The entries of a rebuild. They get a copy of every change without any read, so that no writer
   * conflicts with the build.
   */
  private final @Nullable IndexCodec replacement;

  /** Creates an index; if {@code isStale}, its stored entries are neither read nor written. */
  public BoundIndex(
      TableDefinition table, IndexDefinition definition, Expressions expressions, boolean isStale) {
    this.table = table;
    this.definition = definition;
    this.expressions = expressions;
    this.isStale = isStale;
    codec = new IndexCodec(table, definition);
    replacement =
        definition.isPublished() && definition.build().isPresent()
            ? new IndexCodec(table, definition.toBuilt())
            : null;
  }

  public IndexDefinition getDefinition() {
    return definition;
  }

  public IndexCodec getCodec() {
    return codec;
  }

  public boolean isStale() {
    return isStale;
  }

  /** Returns the entry of {@code row}, or null if the predicate excludes it. */
  public @Nullable Entry encodeEntry(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] values = computeValues(frame, row);
    return values == null ? null : codec.encodeEntry(values);
  }

  /**
   * Follows the insertion, update or deletion of a row in the table. A row that an earlier release
   * admitted as a duplicate can change, if its unique values do not.
   */
  void updateEntry(
      Frame frame,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object @Nullable [] newRow,
      boolean shouldCheckUniqueness) {
    if (newRow == null && isStale && replacement == null) {
      // Its expressions can fail for this row, whose deletion then makes the rebuild possible.
      return;
    }
    @Nullable Object[] oldValues = oldRow == null ? null : computeValues(frame, oldRow);
    @Nullable Object[] newValues = newRow == null ? null : computeValues(frame, newRow);
    Entry oldEntry = oldValues == null ? null : codec.encodeEntry(oldValues);
    Entry newEntry = newValues == null ? null : codec.encodeEntry(newValues);
    if (newEntry == null ? oldEntry == null : newEntry.hasSameBytes(oldEntry)) {
      return;
    }
    if (oldValues != null && definition.build().isPresent()) {
      recordDeletion(frame, oldValues);
    }
    if (oldEntry != null && !canOwnKey(frame, oldEntry)) {
      oldEntry = null;
    }
    if (shouldCheckUniqueness
        && definition.isUnique()
        && newEntry != null
        && (oldEntry == null || !hasSameUniqueValues(oldEntry, newEntry))) {
      requireUnique(frame, Objects.requireNonNull(newValues), newEntry);
    }
    if (!isStale) {
      replaceEntry(frame, oldEntry, newEntry);
    }
    if (replacement != null) {
      replaceEntry(
          frame,
          oldValues == null ? null : replacement.encodeEntry(oldValues),
          newValues == null ? null : replacement.encodeEntry(newValues));
    }
  }

  /** Tells the build not to write the entry, which it may have computed from the old row. */
  private void recordDeletion(Frame frame, @Nullable Object[] oldValues) {
    IndexCodec target = Objects.requireNonNullElse(replacement, codec);
    long logId = definition.build().orElseThrow().deletionLogId();
    frame
        .getWrites()
        .put(target.encodeDeletion(target.encodeEntry(oldValues), logId), Keys.EMPTY_VALUE);
  }

  private boolean hasSameUniqueValues(Entry entry, Entry other) {
    return Arrays.equals(entry.key(), other.key()) || codec.isDuplicate(entry.key(), other.key());
  }

  /**
   * During its build a unique index lacks rows, so the key of {@code entry} can belong to a
   * duplicate. That entry must outlive this row.
   */
  private boolean canOwnKey(Frame frame, Entry entry) {
    if (definition.isPublished() || !codec.hasUniqueKeys()) {
      return true;
    }
    byte[] value = frame.getWrites().get(entry.key());
    return value == null || codec.isSameRow(entry, value);
  }

  private void requireUnique(Frame frame, @Nullable Object[] values, Entry entry) {
    byte[] ownKey = isStale ? codec.getRowKey(entry.key(), entry.value()) : null;
    if (findRow(frame, values, ownKey) != null) {
      throw ConstraintErrors.createUniqueViolation(frame, table, definition, values);
    }
  }

  private void replaceEntry(Frame frame, @Nullable Entry oldEntry, @Nullable Entry newEntry) {
    if (oldEntry != null && (newEntry == null || !Arrays.equals(oldEntry.key(), newEntry.key()))) {
      frame.getWrites().delete(oldEntry.key());
    }
    if (newEntry != null) {
      requireValidSize(table, newEntry);
      frame.getWrites().put(newEntry.key(), newEntry.value());
    }
  }

  public static void requireValidSize(TableDefinition table, Entry entry) {
    ConstraintErrors.requireSizeWithin(table, entry.key().length, MAX_KEY_BYTES, "index entry");
  }

  /** Writes the entry of a stored row to this unpublished index, which may have it already. */
  public void backfillRow(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] values = computeValues(frame, row);
    if (values == null) {
      return;
    }
    Entry entry = codec.encodeEntry(values);
    byte[] storedValue = codec.hasUniqueKeys() ? frame.getWrites().get(entry.key()) : null;
    if (storedValue == null) {
      replaceEntry(frame, null, entry);
    } else if (!codec.isSameRow(entry, storedValue)) {
      throw ConstraintErrors.createUniqueViolation(frame, table, definition, values);
    }
  }

  /** Returns the key of the row that {@code row} would duplicate in this unique index, or null. */
  byte @Nullable [] findConflictingRow(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] values = computeValues(frame, row);
    return values == null ? null : findRow(frame, values, null);
  }

  /** {@code writtenRowKey} is that of the row with {@code values}, if the table already has it. */
  private byte @Nullable [] findRow(
      Frame frame, @Nullable Object[] values, byte @Nullable [] writtenRowKey) {
    byte[] prefix = codec.encodeUniquePrefix(values);
    if (prefix == null) {
      return null;
    }
    if (isStale) {
      return frame
          .getUniqueKeySearch(definition.relationId())
          .findRow(
              new RowCodec(table), row -> encodeUniquePrefix(frame, row), prefix, writtenRowKey);
    }
    if (codec.hasUniqueKeys()) {
      byte[] value = frame.getWrites().get(prefix);
      return value == null ? null : codec.getRowKey(prefix, value);
    }
    // This layout has the primary key in the key.
    byte[] key = frame.getWrites().findKey(prefix);
    return key == null ? null : codec.getRowKey(key, key);
  }

  private byte @Nullable [] encodeUniquePrefix(Frame frame, @Nullable Object[] row) {
    @Nullable Object[] values = computeValues(frame, row);
    return values == null ? null : codec.encodeUniquePrefix(values);
  }

  public SqlException createUniqueViolation(Frame frame, @Nullable Object[] row) {
    return ConstraintErrors.createUniqueViolation(
        frame, table, definition, Objects.requireNonNull(computeValues(frame, row)));
  }

  /**
   * Returns {@code row}, or a copy with the values of the index's expressions; null if the
   * predicate excludes it.
   */
  private @Nullable Object @Nullable [] computeValues(Frame frame, @Nullable Object[] row) {
    if (definition.predicate().isEmpty() && expressions.columns.isEmpty()) {
      return row;
    }
    System.arraycopy(row, 0, frame.getSlots(), expressions.firstSlot, row.length);
    if (expressions.dependsOnIntervalStyle) {
      frame.setOutputStyle(OutputStyle.CANONICAL);
    }
    try {
      if (!expressions.predicate.isTrue(frame)) {
        return null;
      }
      @Nullable Object[] values = row.clone();
      expressions.columns.forEach((i, expression) -> values[i] = expression.evaluate(frame));
      return values;
    } finally {
      frame.resetOutputStyle();
    }
  }
}
