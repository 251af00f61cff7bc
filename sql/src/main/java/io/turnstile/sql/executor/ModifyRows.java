package io.turnstile.sql.executor;

import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.expression.Expression;
import io.turnstile.sql.expression.Frame;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code UPDATE} or {@code DELETE}. It reads its first rows before it writes, so that a small
 * statement locks them in one request. A larger one locks none, and streams its further rows from a
 * view without its own writes, so the scan never meets a row that it has moved. The new or deleted
 * row replaces the old one in the table's slots, for {@code RETURNING}.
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
    BitSet assignedColumns,
    boolean canRepeatRows)
    implements PlanNode {
  /** Beyond this, a buffered row keeps only its key, and is read again. */
  private static final int MAX_BUFFERED_ROW_BYTES = 2 << 20;

  @Override
  public RowCursor open(Frame frame) {
    TableReplication.requireWritable(writer.getTable());
    var cursor = new ModifyCursor(frame, source.openCursor(frame));
    try {
      cursor.bufferFirstRows();
      return cursor;
    } catch (RuntimeException e) {
      cursor.close();
      throw e;
    }
  }

  private final class ModifyCursor implements RowCursor {
    private final Frame frame;
    private final MemoryReservation memory;
    private final Queue<@Nullable Object[]> bufferedRows = new ArrayDeque<>();

    /** The number of leading {@link #bufferedRows} that have the table's columns. */
    private int completeRowCount;

    /** Null once it has ended. */
    private @Nullable RowCursor input;

    /** The slots as {@link #input} has left them, which a join still needs for its next row. */
    private @Nullable Object[] inputSlots = {};

    ModifyCursor(Frame frame, RowCursor input) {
      this.frame = frame;
      this.input = input;
      memory = new MemoryReservation(frame);
    }

    void bufferFirstRows() {
      List<byte[]> keys = new ArrayList<>();
      Set<ByteBuffer> seenKeys = new HashSet<>();
      while (keys.size() <= Transaction.MAX_WRITE_LOCK_KEY_COUNT && advanceInput()) {
        if (!canRepeatRows || seenKeys.add(ByteBuffer.wrap(getKey(frame)))) {
          keys.add(getKey(frame));
          bufferRow();
        }
      }
      lockForWrite(frame, keys);
      if (input != null) {
        frame.hideLaterWrites();
      }
    }

    private void bufferRow() {
      @Nullable Object[] row = inputSlots;
      if (memory.getSizeBytes() < MAX_BUFFERED_ROW_BYTES) {
        completeRowCount++;
      } else {
        row = row.clone();
        int endSlot = firstRowSlot + writer.getTable().columns().size();
        for (int i = 0; i < slots.length; i++) {
          row[i] = slots[i] >= firstRowSlot && slots[i] < endSlot ? null : row[i];
        }
      }
      bufferedRows.add(row);
      memory.add(row, canRepeatRows ? 2 * MemoryReservation.HASH_ENTRY_BYTES : 2 * Integer.BYTES);
    }

    private boolean advanceInput() {
      if (input == null || !input.advance(ALL_ROWS)) {
        closeInput();
        return false;
      }
      inputSlots = frame.saveSlots(slots);
      return true;
    }

    @Override
    public boolean advance(long demand) {
      while (loadNextRow()) {
        // As in PostgreSQL, a row that the statement has already modified is skipped.
        if (!frame.getView().hasLaterWrite(getKey(frame))) {
          modifyRow(frame);
          return true;
        }
      }
      return false;
    }

    private boolean loadNextRow() {
      @Nullable Object[] row = bufferedRows.poll();
      if (row == null) {
        if (input != null) {
          frame.restoreSlots(slots, inputSlots);
        }
        return advanceInput();
      }
      frame.countRow();
      frame.restoreSlots(slots, row);
      if (completeRowCount-- <= 0) {
        byte[] key = getKey(frame);
        @Nullable Object[] columns =
            writer.getCodec().decodeRow(key, Objects.requireNonNull(frame.getView().get(key)));
        System.arraycopy(columns, 0, frame.getSlots(), firstRowSlot, columns.length);
      }
      return true;
    }

    private void closeInput() {
      if (input != null) {
        input.close();
        input = null;
      }
    }

    @Override
    public void close() {
      memory.close();
      closeInput();
    }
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
      writer.updateRow(frame, key, oldRow, newRow, assignedColumns, null);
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
    if (!frame.getContext().isInWritableBlock() && !frame.getContext().canLaterStatementWrite()) {
      transaction.recordLockOrder(keys);
      return;
    }
    if (!frame.getContext().await(transaction.lockForWrite(keys))) {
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
