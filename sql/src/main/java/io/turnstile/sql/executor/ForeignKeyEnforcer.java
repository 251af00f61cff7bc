package io.turnstile.sql.executor;

import io.turnstile.log.Hashes;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.DeferredConstraints;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.catalog.TableDefinition.ForeignKey;
import io.turnstile.sql.encoding.IndexCodec;
import io.turnstile.sql.encoding.RowCodec;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.expression.MemoryPool;
import io.turnstile.sql.expression.StatementWrites;
import io.turnstile.sql.parser.Identifiers;
import io.turnstile.sql.parser.SchemaStatement.ReferentialAction;
import io.turnstile.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the foreign keys from and to one table. As in PostgreSQL, they must hold when the
 * statement ends. Every check is an ordinary read, so commit validates it. Immutable.
 */
public final class ForeignKeyEnforcer {
  private static final int ACTION_OVERHEAD_BYTES = 64;

  /** A foreign key of {@code referencingTable}, and the unique index that it refers to. */
  private record Reference(
      TableDefinition referencingTable, ForeignKey foreignKey, IndexCodec index) {}

  private final TableDefinition table;
  private final List<Reference> outgoingReferences = new ArrayList<>();
  private final List<Reference> incomingReferences = new ArrayList<>();

  /** Reads the related tables; the referencing ones only if {@code canRemoveKeys}. */
  public ForeignKeyEnforcer(TableDefinition table, Catalog catalog, boolean canRemoveKeys) {
    this.table = table;
    for (ForeignKey foreignKey : table.foreignKeys()) {
      outgoingReferences.add(
          createReference(table, foreignKey, catalog.getTable(foreignKey.referencedTableName())));
    }
    for (ObjectName name : canRemoveKeys ? table.referencingTableNames() : List.<ObjectName>of()) {
      TableDefinition referencingTable = catalog.getTable(name);
      for (ForeignKey foreignKey : referencingTable.foreignKeys()) {
        if (foreignKey.referencedTableName().equals(table.fullName())) {
          incomingReferences.add(createReference(referencingTable, foreignKey, table));
        }
      }
    }
  }

  private static Reference createReference(
      TableDefinition referencing, ForeignKey foreignKey, TableDefinition referenced) {
    IndexDefinition index =
        referenced.findUniqueIndex(foreignKey.referencedColumnIndexes()).orElseThrow();
    return new Reference(referencing, foreignKey, new IndexCodec(referenced, index));
  }

  /** Checks the references of the new row at {@code key}. */
  public void checkReferences(Frame frame, byte[] key, @Nullable Object[] row) {
    for (int i = 0; i < outgoingReferences.size(); i++) {
      Reference reference = outgoingReferences.get(i);
      checkReference(frame, reference, key, row, encodeReferencedKey(reference, row), true);
    }
  }

  /** Checks the references that an update changed, and those whose row it moved to {@code key}. */
  void checkUpdatedReferences(
      Frame frame, byte[] oldKey, byte[] key, @Nullable Object[] oldRow, @Nullable Object[] row) {
    boolean isMoved = !Arrays.equals(oldKey, key);
    for (int i = 0; i < outgoingReferences.size(); i++) {
      Reference reference = outgoingReferences.get(i);
      byte[] referencedKey = encodeReferencedKey(reference, row);
      boolean isChanged = !Arrays.equals(referencedKey, encodeReferencedKey(reference, oldRow));
      if (isChanged || (isMoved && needsCheckAfterMove(frame, reference, oldKey))) {
        checkReference(frame, reference, key, row, referencedKey, isChanged);
      }
    }
  }

  /**
   * A check that is queued under the row's old key no longer finds the row, and an online
   * validation may have passed the new key. Otherwise a {@code NOT VALID} key tolerates the old
   * reference.
   */
  private boolean needsCheckAfterMove(Frame frame, Reference reference, byte[] oldKey) {
    String name = reference.foreignKey.name();
    return table
            .findUnvalidated(name)
            .map(TableDefinition.UnvalidatedConstraint::isValidating)
            .orElse(true)
        || frame.getDeferredActions().hasCheck(name, oldKey);
  }

  /**
   * If the statement removes {@code referencedKey} later, an old reference gets the referential
   * action, but the check of a new one precedes that action and fails.
   */
  private void checkReference(
      Frame frame,
      Reference reference,
      byte[] key,
      @Nullable Object[] row,
      byte @Nullable [] referencedKey,
      boolean isNew) {
    if (referencedKey != null
        && ((isNew && frame.getDeferredActions().canRemoveReferencedKeys())
            || !isPresent(frame, reference, referencedKey))) {
      deferCheck(frame, reference, key, hashReferences(row));
      if (!table.isValidated(reference.foreignKey.name())) {
        frame.reserveMemory(MemoryReservation.HASH_ENTRY_BYTES);
        frame.getDeferredActions().recordCheck(reference.foreignKey.name(), key);
      }
    }
  }

  private void deferCheck(Frame frame, Reference reference, byte[] key, long referencesHash) {
    deferAction(frame, key, () -> recheckReference(frame, reference, key, referencesHash));
  }

  /** Detects a change to another reference of {@code row}. A collision only keeps a check early. */
  private long hashReferences(@Nullable Object[] row) {
    long hash = 0;
    if (outgoingReferences.size() > 1) {
      for (Reference reference : outgoingReferences) {
        byte[] referencedKey = encodeReferencedKey(reference, row);
        hash = referencedKey == null ? hash + 1 : Hashes.hashBytes(referencedKey, hash);
      }
    }
    return hash;
  }

  /**
   * As in PostgreSQL, if a referential action has changed the row since {@code referencesHash} was
   * computed, the check follows the actions that are already queued.
   */
  private void recheckReference(Frame frame, Reference reference, byte[] key, long referencesHash) {
    byte[] value = frame.getWrites().get(key);
    if (value == null) {
      return;
    }
    @Nullable Object[] row = new RowCodec(table).decodeRow(key, value);
    byte[] referencedKey = encodeReferencedKey(reference, row);
    if (referencedKey == null || isPresent(frame, reference, referencedKey)) {
      return;
    }
    long currentHash = hashReferences(row);
    if (currentHash != referencesHash) {
      deferCheck(frame, reference, key, currentHash);
    } else if (!deferViolation(frame, reference, reference.foreignKey.columnIndexes(), row)) {
      throw ConstraintErrors.createMissingReference(frame, table, reference.foreignKey, row);
    }
  }

  /** Records a violation for the commit, and returns false if the constraint is not deferred. */
  private boolean deferViolation(
      Frame frame, Reference reference, List<Integer> columnIndexes, @Nullable Object[] row) {
    DeferredConstraints constraints = frame.getContext().getDeferredConstraints();
    if (!frame.getDeferredActions().canDeferToCommit()
        || !constraints.isDeferred(reference.referencingTable.fullName(), reference.foreignKey)) {
      return false;
    }
    List<Object> values = columnIndexes.stream().map(i -> Objects.requireNonNull(row[i])).toList();
    constraints.addViolation(
        new DeferredConstraints.Violation(
            reference.referencingTable.fullName(), reference.foreignKey, values, table.fullName()));
    return true;
  }

  /**
   * Fails if the key of {@code violation} is still absent, and a row of this table still refers to
   * it.
   */
  public void requireResolved(Frame frame, DeferredConstraints.Violation violation) {
    for (Reference reference : outgoingReferences) {
      if (reference.foreignKey.equals(violation.foreignKey())) {
        List<Integer> columnIndexes = reference.foreignKey.columnIndexes();
        @Nullable Object[] row = new Object[table.columns().size()];
        IntStream.range(0, columnIndexes.size())
            .forEach(i -> row[columnIndexes.get(i)] = violation.values().get(i));
        List<SqlType> types =
            columnIndexes.stream().map(i -> table.columns().get(i).getType()).toList();
        if (!isPresent(
                frame, reference, Objects.requireNonNull(encodeReferencedKey(reference, row)))
            && runOnReferencingRows(
                frame,
                reference,
                "SELECT 1 FROM " + formatTableName(reference),
                types,
                violation.values().toArray())) {
          throw ConstraintErrors.createMissingReference(frame, table, reference.foreignKey, row);
        }
      }
    }
  }

  /**
   * Runs {@code command} on the rows whose key is the leading parameters; true if it returned one.
   */
  private static boolean runOnReferencingRows(
      Frame frame,
      Reference reference,
      String command,
      List<SqlType> types,
      @Nullable Object[] parameters) {
    List<String> columnNames =
        reference.referencingTable.getColumnNames(reference.foreignKey.columnIndexes());
    String text = command + " WHERE " + formatPairs(columnNames, " AND ", i -> "$" + (i + 1));
    return frame.getServices().nestedStatements().run(frame, text, types, parameters);
  }

  private static String formatTableName(Reference reference) {
    return reference.referencingTable.fullName().formatQualified();
  }

  /**
   * Schedules the referential actions for a row that was updated or, without a new row, deleted.
   */
  void handleRemovedKeys(
      Frame frame, @Nullable Object[] oldRow, @Nullable Object @Nullable [] newRow) {
    for (int i = 0; i < incomingReferences.size(); i++) {
      Reference reference = incomingReferences.get(i);
      byte[] oldKey = reference.index.encodeUniquePrefix(oldRow);
      if (oldKey != null
          && (newRow == null
              || !isIdentical(reference.foreignKey.referencedColumnIndexes(), oldRow, newRow))) {
        @Nullable Object[] oldValues = retainReferencedColumns(reference, oldRow);
        @Nullable Object[] newValues =
            newRow == null ? null : retainReferencedColumns(reference, newRow);
        deferAction(
            frame,
            new @Nullable Object[] {oldValues, newValues},
            () -> runAction(frame, reference, oldKey, oldValues, newValues));
      }
    }
  }

  private static @Nullable Object[] retainReferencedColumns(
      Reference reference, @Nullable Object[] row) {
    @Nullable Object[] values = new Object[row.length];
    reference.foreignKey.referencedColumnIndexes().forEach(i -> values[i] = row[i]);
    return values;
  }

  /** Unlike SQL's equality, distinguishes values such as 2.5 and 2.50, whose change cascades. */
  private static boolean isIdentical(
      List<Integer> columnIndexes, @Nullable Object[] oldRow, @Nullable Object[] newRow) {
    for (int columnIndex : columnIndexes) {
      if (!Objects.deepEquals(oldRow[columnIndex], newRow[columnIndex])) {
        return false;
      }
    }
    return true;
  }

  private void runAction(
      Frame frame,
      Reference reference,
      byte[] oldKey,
      @Nullable Object[] oldRow,
      @Nullable Object @Nullable [] newRow) {
    ForeignKey foreignKey = reference.foreignKey;
    ReferentialAction action = newRow == null ? foreignKey.onDelete() : foreignKey.onUpdate();
    if (action == ReferentialAction.NO_ACTION && isPresent(frame, reference, oldKey)) {
      return;
    }
    List<String> columnNames =
        reference.referencingTable.getColumnNames(foreignKey.columnIndexes());
    int count = columnNames.size();
    boolean hasNewKey = action == ReferentialAction.CASCADE && newRow != null;
    List<SqlType> types = new ArrayList<>();
    @Nullable Object[] parameters = new Object[hasNewKey ? 2 * count : count];
    for (int i = 0; i < parameters.length; i++) {
      int columnIndex = foreignKey.referencedColumnIndexes().get(i % count);
      types.add(table.columns().get(columnIndex).getType());
      parameters[i] = i >= count && newRow != null ? newRow[columnIndex] : oldRow[columnIndex];
    }
    String tableName = formatTableName(reference);
    if ((action == ReferentialAction.CASCADE || action == ReferentialAction.SET_NULL)
        && reference.referencingTable.isProvisional(foreignKey.name())) {
      // The statement that adds the key can still fail, and must then have changed no row.
      if (runOnReferencingRows(frame, reference, "SELECT 1 FROM " + tableName, types, parameters)) {
        throw new SqlException(
                SqlState.OBJECT_IN_USE,
                "foreign key \"%s\" of table \"%s\" is still being added, so its referential action cannot run"
                    .formatted(foreignKey.name(), reference.referencingTable.name()))
            .withHint(
                "Retry after ALTER TABLE has ended. If its node failed, validate or drop the constraint.");
      }
      return;
    }
    String command =
        switch (action) {
          case NO_ACTION, RESTRICT -> "SELECT 1 FROM " + tableName;
          case SET_NULL ->
              "UPDATE " + tableName + " SET " + formatPairs(columnNames, ", ", _ -> "NULL");
          case CASCADE ->
              hasNewKey
                  ? "UPDATE "
                      + tableName
                      + " SET "
                      + formatPairs(columnNames, ", ", i -> "$" + (count + i + 1))
                  : "DELETE FROM " + tableName;
        };
    if (runOnReferencingRows(frame, reference, command, types, parameters)
        && (action == ReferentialAction.RESTRICT
            || !deferViolation(frame, reference, foreignKey.referencedColumnIndexes(), oldRow))) {
      throw ConstraintErrors.createRemainingReference(
          frame, table, reference.referencingTable.fullName(), foreignKey, oldRow);
    }
  }

  private static String formatPairs(
      List<String> columnNames, String separator, IntFunction<String> valueFormatter) {
    return IntStream.range(0, columnNames.size())
        .mapToObj(i -> Identifiers.quote(columnNames.get(i)) + " = " + valueFormatter.apply(i))
        .collect(Collectors.joining(separator));
  }

  private static void deferAction(Frame frame, Object retainedValue, Runnable action) {
    frame.reserveMemory(ACTION_OVERHEAD_BYTES + MemoryPool.estimateSizeBytes(retainedValue));
    frame.getDeferredActions().add(action);
  }

  /** Returns the prefix in the referenced index, or null if a referencing column is null. */
  private static byte @Nullable [] encodeReferencedKey(
      Reference reference, @Nullable Object[] row) {
    List<Integer> columnIndexes = reference.foreignKey.columnIndexes();
    IndexCodec index = reference.index;
    BinaryWriter key = index.startKey();
    for (int i = 0; i < index.getDeclaredComponentCount(); i++) {
      Object value =
          row[
              columnIndexes.get(
                  reference.foreignKey.referencedColumnIndexes().indexOf(index.getColumnIndex(i)))];
      if (value == null) {
        return null;
      }
      index.writeComponent(key, i, value);
    }
    return key.toByteArray();
  }

  private static boolean isPresent(Frame frame, Reference reference, byte[] prefix) {
    StatementWrites writes = frame.getWrites();
    return reference.index.hasUniqueKeys()
        ? writes.containsKey(prefix)
        : writes.findKey(prefix) != null;
  }
}
