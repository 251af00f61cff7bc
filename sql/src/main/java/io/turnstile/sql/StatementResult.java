package io.turnstile.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of an executed statement. Used by one thread, and closed before its transaction. */
public interface StatementResult extends AutoCloseable {
  List<ResultColumn> getColumns();

  /** Returns the next row, or null after the last. */
  @Nullable Object @Nullable [] nextRow();

  /** Returns the command tag, which is final once {@link #nextRow} has returned null. */
  String getCommandTag();

  /** Reads the remaining rows into memory, so that later writes cannot change them. */
  void materialize();

  /**
   * Like {@link #materialize} on behalf of another statement, which an error in these rows does not
   * fail.
   */
  default void detachFromTransaction() {
    materialize();
  }

  /** Makes the remaining rows available after the transaction has committed. */
  default void prepareHold() {
    materialize();
  }

  /** Keeps the transaction's later writes out of the remaining rows, without computing them. */
  default void hideLaterWrites() {}

  /**
   * Reads the remaining rows into memory if they fit, and {@link #hideLaterWrites} keeps too many
   * writes from being staged. Returns whether those writes can now be staged.
   */
  default boolean releaseRetainedWrites() {
    return false;
  }

  /** Declares that {@code rowCount} calls of {@link #nextRow} follow, unless the rows end first. */
  default void prepareFetch(long rowCount) {}

  /**
   * Returns the session's last savepoint number when a fetch last locked rows that later fetches
   * may return, or 0.
   */
  default long getLockSavepointNumber() {
    return 0;
  }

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
