package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Skips the rows that the transaction has changed since a locking query was bound, or in the same
 * statement, as PostgreSQL does. That is all that {@code FOR SHARE} needs; {@link LockRows} also
 * locks the others. {@link LockingNode} describes the components.
 */
public record ChangedRowFilter(
    PlanNode input, int[] keySlots, int[] slots, int rowBoundSlot, boolean hasStableOrder)
    implements LockingNode {
  @Override
  public RowCursor open(Frame frame) {
    return openOperator(frame, this);
  }

  static RowCursor openOperator(Frame frame, LockingNode node) {
    LockedRowTracker tracker = frame.findRowTracker();
    if (tracker != null && tracker.shouldTrack(node)) {
      return tracker.openScan(frame, node);
    }
    if (tracker != null) {
      tracker.recordUntrackedOperator(node);
    }
    long rowBound = node.getRowBound(frame);
    RowCursor lockedRows = node.lockCandidates(frame, rowBound, () -> openInput(frame, node));
    // The statement can change a row after it was locked. Under a bound, none would replace it.
    return frame.getWrites().isDeferred() && rowBound == Long.MAX_VALUE
        ? skipChangedRows(frame, node, lockedRows)
        : lockedRows;
  }

  private static RowCursor openInput(Frame frame, LockingNode node) {
    LockedRowTracker tracker = frame.findRowTracker();
    if (frame.getContext().findWriteBoundary() != null
        || (tracker != null && tracker.isResumed())) {
      if (node.rowBoundSlot() >= 0) {
        // A sort must keep the rows that replace the skipped ones.
        frame.getSlots()[node.rowBoundSlot()] = null;
      }
    } else if (!frame.getWrites().isDeferred()) {
      return node.input().open(frame);
    }
    // A sort keeps only the first rows, so it must not receive those that the statement has
    // changed.
    return skipChangedRows(
        frame,
        node,
        node.input() instanceof Sort sort
            ? sort.sortRows(frame, () -> skipChangedRows(frame, node, sort.input().open(frame)))
            : node.input().open(frame));
  }

  static RowCursor skipChangedRows(Frame frame, LockingNode node, RowCursor cursor) {
    return RowCursor.wrap(
        cursor,
        () -> {
          while (cursor.advance()) {
            if (!isRowChanged(frame, node)) {
              return true;
            }
          }
          return false;
        });
  }

  private static boolean isRowChanged(Frame frame, LockingNode node) {
    LockedRowTracker tracker = frame.findRowTracker();
    for (int slot : node.keySlots()) {
      byte[] key = (byte[]) Objects.requireNonNull(frame.getSlots()[slot]);
      boolean isChanged =
          frame.getWrites().isPending(key) || frame.getTransaction().hasHiddenChange(key);
      if (tracker == null ? isChanged : tracker.checkUntrackedKey(node, key, isChanged)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long getRowBound(Frame frame) {
    return StreamingOperators.Limit.getRowBound(frame, rowBoundSlot);
  }

  @Override
  public boolean isIncremental(Frame frame) {
    return getRowBound(frame) == Long.MAX_VALUE;
  }

  @Override
  public RowCursor lockCandidates(Frame frame, long rowBound, Supplier<RowCursor> candidates) {
    return candidates.get();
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
