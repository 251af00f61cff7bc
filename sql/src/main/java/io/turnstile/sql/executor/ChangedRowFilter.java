package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Skips the rows that the transaction has changed since a locking query was bound, as PostgreSQL
 * does. That is all that {@code FOR SHARE} needs; {@link LockRows} also locks the others.
 *
 * @param keySlots the slots of the row keys
 * @param rowBoundSlot see {@link StreamingOperators.Limit}
 */
public record ChangedRowFilter(PlanNode input, int[] keySlots, int rowBoundSlot)
    implements PlanNode {
  @Override
  public RowCursor open(Frame frame) {
    return open(frame, input, keySlots, rowBoundSlot);
  }

  static RowCursor open(Frame frame, PlanNode input, int[] keySlots, int rowBoundSlot) {
    LockedRowTracker tracker = frame.findRowTracker();
    BooleanSupplier isNewRow =
        tracker == null ? null : tracker.createReplacementFilter(frame, keySlots);
    if (isNewRow == null
        && frame.getContext().findWriteBoundary() == null
        && !frame.areRowsAlreadyLocked()) {
      return input.open(frame);
    }
    if (rowBoundSlot >= 0) {
      // A sort must keep the rows that replace the skipped ones.
      frame.getSlots()[rowBoundSlot] = null;
    }
    RowCursor cursor = input.open(frame);
    return RowCursor.wrap(
        cursor,
        () -> {
          while (cursor.advance()) {
            if (isNewRow != null && !isNewRow.getAsBoolean()) {
              continue;
            }
            if (Arrays.stream(keySlots)
                .mapToObj(slot -> (byte[]) Objects.requireNonNull(frame.getSlots()[slot]))
                .noneMatch(frame.getTransaction()::hasHiddenChange)) {
              return true;
            }
            frame.recordSkippedChangedRow();
          }
          return false;
        });
  }

  @Override
  public String describe() {
    return "";
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }
}
