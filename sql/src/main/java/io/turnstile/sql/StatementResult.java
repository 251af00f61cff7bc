package io.turnstile.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of an executed statement. Used by one thread, and closed before its transaction. */
public interface StatementResult extends AutoCloseable {
  /** The row count of a fetch without a limit. */
  long ALL_ROWS = Long.MAX_VALUE;

  List<ResultColumn> getColumns();

  /** Returns the next row, or null after the last. */
  @Nullable Object @Nullable [] nextRow();

  /** Returns the command tag, which is final once {@link #nextRow} has returned null. */
  String getCommandTag();

  /** Returns how many rows have been returned or modified so far, for the statistics. */
  default long getRowCount() {
    return 0;
  }

  /** Returns how much the statement has written to temporary files. */
  default long getTemporaryBytes() {
    return 0;
  }

  /** Buffers the remaining rows, which runs their effects. */
  void materialize();

  /**
   * Like {@link #materialize} on behalf of another statement, which an error in these rows does not
   * fail. A query with effects ignores it.
   */
  default void detachFromTransaction() {}

  /**
   * Reads the remaining rows into memory if they fit and have no effects, and their view keeps too
   * many writes from being staged. Returns whether those writes can now be staged.
   */
  default boolean releaseRetainedWrites() {
    return false;
  }

  /** Declares that {@code rowCount} calls of {@link #nextRow} follow, unless the rows end first. */
  default void prepareFetch(long rowCount) {}

  /** Charges the result to the cursors' share of the query memory, or fails with {@code 53200}. */
  default void moveToCursorShare() {}

  /** Charges what the result retains to the node's query memory, or fails with {@code 53200}. */
  default void endMemoryAllowance() {}

  /**
   * Charges the result for parameter values of {@code sizeBytes} that no message or portal is
   * charged for, or fails with {@code 53200}.
   */
  default void reserveForParameters(long sizeBytes) {}

  @Override
  void close();
}
