package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * {@code UPDATE} or {@code DELETE}. It reads all matching rows before it writes, so the scan never
 * meets a row that it has moved. The new or deleted row replaces the old one in the table's slots,
 * for {@code RETURNING}.
 *
 * @param slots the slots of {@code source} that are read later
 * @param newValues one expression for each column; empty for {@code DELETE}
 * @param canRepeatRows whether a join can return a row of the table more than once
 */
public record ModifyRows(
    TableWriter writer,
    PlanNode source,
    int[] slots,
    int firstRowSlot,
    int keySlot,
    List<Expression> newValues,
    boolean canRepeatRows)
    implements PlanNode {
  @Override
  public RowCursor open(Frame frame) {
    var memory = new MemoryReservation(frame);
    List<@Nullable Object[]> rows = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    Set<ByteBuffer> seenKeys = new HashSet<>();
    try (RowCursor cursor = source.open(frame)) {
      while (cursor.advance(RowCursor.ALL_ROWS)) {
        if (!canRepeatRows || seenKeys.add(ByteBuffer.wrap(getKey(frame)))) {
          rows.add(frame.saveSlots(slots));
          keys.add(getKey(frame));
          memory.add(
              rows.getLast(),
              canRepeatRows ? 2 * MemoryReservation.HASH_ENTRY_BYTES : 2 * Integer.BYTES);
        }
      }
    }
    lockForWrite(frame, keys);
    RowCursor cursor = memory.openCursor(slots, rows);
    return RowCursor.wrap(
        cursor,
        demand -> {
          while (cursor.advance(demand)) {
            // As in PostgreSQL, a row that another part of the statement has modified is skipped.
            if (!frame.getView().hasLaterWrite(getKey(frame))) {
              modifyRow(frame);
              return true;
            }
          }
          return false;
        });
  }

  private void modifyRow(Frame frame) {
    int columnCount = writer.getTable().columns().size();
    byte[] key = getKey(frame);
    @Nullable Object[] oldRow =
        Arrays.copyOfRange(frame.getSlots(), firstRowSlot, firstRowSlot + columnCount);
    if (newValues.isEmpty()) {
      writer.deleteRow(frame, key, oldRow);
    } else {
      @Nullable Object[] newRow = frame.evaluateAll(newValues);
      writer.updateRow(frame, key, oldRow, newRow);
      System.arraycopy(newRow, 0, frame.getSlots(), firstRowSlot, columnCount);
    }
  }

  private byte[] getKey(Frame frame) {
    return (byte[]) Objects.requireNonNull(frame.getSlots()[keySlot]);
  }

  /**
   * Waits for the other writers of {@code keys}, if the statement's result can precede its commit.
   */
  static void lockForWrite(Frame frame, List<byte[]> keys) {
    if (keys.isEmpty()) {
      return;
    }
    Transaction transaction = frame.getTransaction();
    boolean isInBlock = frame.getContext().isInWritableBlock();
    if (!isInBlock && !frame.getContext().canLaterStatementWrite()) {
      transaction.recordLockOrder(keys);
      return;
    }
    CompletableFuture<Boolean> isCurrent =
        isInBlock ? transaction.lockForWrite(keys) : transaction.lockForImplicitWrite(keys);
    if (!frame.getContext().await(isCurrent)) {
      throw new StaleSnapshotException();
    }
  }

  @Override
  public String describe() {
    return (newValues.isEmpty() ? "Delete on " : "Update on ") + writer.getTable().name();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(source);
  }

  @Override
  public List<Expression> getExpressions() {
    return newValues;
  }
}
