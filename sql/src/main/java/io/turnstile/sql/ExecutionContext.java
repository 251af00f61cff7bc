package io.turnstile.sql;

import io.turnstile.sql.function.FunctionContext;
import io.turnstile.transaction.Transaction;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a statement needs from its session. */
public interface ExecutionContext extends FunctionContext {
  SessionSequenceValues getSequenceValues();

  DeferredConstraints getDeferredConstraints();

  /** Returns an action that undoes all later changes to the session, before a retry. */
  Runnable saveSessionState();

  void sendNotice(String message);

  /** Records that the transaction has a change that other sessions see only after its commit. */
  default void markDataModified() {}

  /** Returns whether the statement is in a transaction block that later statements may write in. */
  boolean isInWritableBlock();

  /**
   * Returns the error that ends the statement, if it was canceled or has timed out. Thread-safe.
   */
  @Nullable SqlException findInterruption();

  Optional<Duration> getLockTimeout();

  /** Returns whether a later statement of the same query or pipeline may write. */
  default boolean canLaterStatementWrite() {
    return false;
  }

  /** Returns false while a bound query is started on behalf of another statement. */
  default boolean canComputeRows() {
    return true;
  }

  /** Returns null unless the statement is a query that was bound before a write. */
  default @Nullable WriteBoundary findWriteBoundary() {
    return null;
  }

  /** Returns how many savepoints the session has created. */
  default long getLastSavepointNumber() {
    return 0;
  }

  /** Calls {@code step}, during which {@link #getRandom} may return {@code random}. */
  default <T> T runWithRandom(RandomGenerator random, Supplier<T> step) {
    return step.get();
  }

  /**
   * Makes lock reports and deadlock detection attribute the transaction from {@code source} to the
   * session. Any thread may call {@code source}.
   */
  default void setInternalTransactionSource(Supplier<Optional<Transaction>> source) {}

  /** The session's settings at one time. */
  interface SettingsSnapshot {
    /** Calls {@code step}, whose expressions read these settings. Timeouts stay current. */
    <T> T runWithin(Supplier<T> step);

    /** Returns whether the session still has these settings. */
    default boolean isCurrent() {
      return true;
    }
  }

  default SettingsSnapshot captureSettings() {
    return Supplier::get;
  }

  /** Returns whether the statement is the query of {@code DECLARE}. */
  default boolean isDeclaringCursor() {
    return false;
  }

  /** Returns whether the statement runs under a cursor or a portal's row limit. */
  default boolean isFetchedInParts() {
    return false;
  }
}
