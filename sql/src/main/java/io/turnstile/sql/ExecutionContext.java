package io.turnstile.sql;

import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.function.FunctionContext;
import io.turnstile.transaction.Transaction;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a statement needs from its session. */
public interface ExecutionContext extends FunctionContext {
  /** Returns the values of all built-in settings, by name. */
  Map<String, String> listSettings();

  default SearchPath getSearchPath() {
    return SearchPath.STORED;
  }

  /** Returns the scope of the statement that is being started. */
  default StatementScope getStatementScope() {
    return new StatementScope(getIdentity(), getSearchPath());
  }

  /** Returns the time from the start of the transaction to that of the statement. */
  default Duration getTransactionAge() {
    return Duration.ZERO;
  }

  /** Runs {@code action} with only the privileges of {@code ownerName}. */
  void runAsOwner(String ownerName, Runnable action);

  SessionSequenceValues getSequenceValues();

  DeferredConstraints getDeferredConstraints();

  /** Returns an action that undoes all later changes to the session, before a retry. */
  Runnable saveSessionState();

  void sendNotice(String message);

  default void sendWarning(SqlState state, String message) {}

  /** Returns whether the transaction has run a schema change, even one that was rolled back. */
  default boolean hasChangedSchema() {
    return false;
  }

  /** Returns {@code value} as {@code SHOW} would, or fails if the user cannot set it. */
  default String normalizeSetting(String name, String value) {
    return value;
  }

  /** Declares that the transaction has effects that a retry must not repeat. */
  void preventRetry();

  /** Returns whether the user may create, read and drop replication slots. */
  default boolean canReplicate() {
    return false;
  }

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

  /**
   * Makes lock reports and deadlock detection attribute the transaction from {@code source} to the
   * session. Any thread may call {@code source}.
   */
  default void setInternalTransactionSource(Supplier<Optional<Transaction>> source) {}

  /** Runs {@code step}, which computes further rows of {@code statement} for a later fetch. */
  default void runLaterStep(SqlStatement statement, Runnable step) {
    step.run();
  }
}
