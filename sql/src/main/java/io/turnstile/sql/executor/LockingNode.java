package io.turnstile.sql.executor;

import io.turnstile.sql.expression.Frame;
import java.util.function.Supplier;

/** The operator of {@code FOR UPDATE} or {@code FOR SHARE}. */
sealed interface LockingNode extends PlanNode permits LockRows, ChangedRowFilter {
  PlanNode input();

  /** Returns the slots of the row keys. */
  int[] keySlots();

  /** Returns the slots that later operators read, followed by {@link #getSkipCountSlot}. */
  int[] slots();

  /** See {@link StreamingOperators.Limit}. */
  int rowBoundSlot();

  /** Returns whether the query has an {@code ORDER BY}, and none of its keys is volatile. */
  boolean hasStableOrder();

  /**
   * Returns the slot in which {@link LockedScan} stores how many changed rows precede a candidate.
   * It also identifies the operator.
   */
  default int getSkipCountSlot() {
    return slots()[slots().length - 1];
  }

  /** Returns how many rows the consumer reads at most. */
  long getRowBound(Frame frame);

  /** Returns whether the consumer may stop long before {@link #getRowBound}. */
  boolean isIncremental(Frame frame);

  /** Returns those of {@code candidates} that it could lock, and locks at most {@code rowBound}. */
  RowCursor lockCandidates(Frame frame, long rowBound, Supplier<RowCursor> candidates);
}
