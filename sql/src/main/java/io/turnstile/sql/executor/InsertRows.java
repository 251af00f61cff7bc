package io.turnstile.sql.executor;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code INSERT}. Each affected row is placed from {@code firstRowSlot} on, for {@code RETURNING}.
 *
 * @param values one expression over {@code source} for each column of the table
 */
public record InsertRows(
    TableWriter writer,
    PlanNode source,
    List<Expression> values,
    @Nullable ConflictAction conflictAction,
    int firstRowSlot)
    implements PlanNode {
  /**
   * {@code ON CONFLICT}. Its expressions read the existing row from {@code firstRowSlot} on and the
   * proposed row from {@code firstExcludedSlot} on.
   *
   * @param newValues one expression for each column; empty for {@code DO NOTHING}
   */
  public record ConflictAction(
      List<BoundIndex> arbiters,
      List<Expression> newValues,
      Expression condition,
      int firstExcludedSlot) {}

  @Override
  public RowCursor open(Frame frame) {
    TableReplication.requireWritable(writer.getTable());
    RowCursor cursor = source.openCursor(frame);
    Set<ByteBuffer> affectedKeys = new HashSet<>();
    return RowCursor.wrap(
        cursor,
        demand -> {
          while (cursor.advance(demand)) {
            @Nullable Object[] row = insertRow(frame, frame.evaluateAll(values), affectedKeys);
            if (row != null) {
              System.arraycopy(row, 0, frame.getSlots(), firstRowSlot, row.length);
              return true;
            }
          }
          return false;
        });
  }

  /**
   * Returns the inserted or updated row, or null if the conflict action left the table as it is.
   */
  private @Nullable Object @Nullable [] insertRow(
      Frame frame, @Nullable Object[] row, Set<ByteBuffer> affectedKeys) {
    writer.completeRow(frame, row);
    if (conflictAction == null) {
      writer.insertRow(frame, row);
      return row;
    }
    boolean isUpdating = !conflictAction.newValues.isEmpty();
    for (BoundIndex arbiter : conflictAction.arbiters) {
      byte[] key = arbiter.findConflictingRow(frame, row);
      if (key != null) {
        return isUpdating ? updateExistingRow(frame, conflictAction, key, row, affectedKeys) : null;
      }
    }
    writer.insertRow(frame, row);
    if (isUpdating) {
      recordAffectedRow(frame, row, affectedKeys);
    }
    return row;
  }

  private @Nullable Object @Nullable [] updateExistingRow(
      Frame frame,
      ConflictAction action,
      byte[] key,
      @Nullable Object[] proposedRow,
      Set<ByteBuffer> affectedKeys) {
    if (affectedKeys.contains(ByteBuffer.wrap(key)) || frame.getView().hasLaterWrite(key)) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    ModifyRows.lockForWrite(frame, List.of(key));
    @Nullable Object[] oldRow =
        writer.getCodec().decodeRow(key, Objects.requireNonNull(frame.getWrites().get(key)));
    System.arraycopy(oldRow, 0, frame.getSlots(), firstRowSlot, oldRow.length);
    System.arraycopy(
        proposedRow, 0, frame.getSlots(), action.firstExcludedSlot, proposedRow.length);
    if (!action.condition.isTrue(frame)) {
      return null;
    }
    @Nullable Object[] newRow = frame.evaluateAll(action.newValues);
    // As in PostgreSQL, this computes the generated columns whichever columns it assigns.
    var assignedColumns = new BitSet(newRow.length);
    assignedColumns.set(0, newRow.length);
    writer.updateRow(frame, key, oldRow, newRow, assignedColumns, null);
    recordAffectedRow(frame, newRow, affectedKeys);
    return newRow;
  }

  private void recordAffectedRow(
      Frame frame, @Nullable Object[] row, Set<ByteBuffer> affectedKeys) {
    byte[] key = writer.getCodec().getPrimaryIndex().encodeKey(row);
    frame.reserveMemory(2L * MemoryReservation.HASH_ENTRY_BYTES + key.length);
    affectedKeys.add(ByteBuffer.wrap(key));
  }

  @Override
  public String describe() {
    return "Insert on " + writer.getTable().name();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(source);
  }

  @Override
  public List<Expression> getExpressions() {
    return values;
  }
}
