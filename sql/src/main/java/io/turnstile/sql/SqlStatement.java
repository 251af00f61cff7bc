package io.turnstile.sql;

import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.transaction.Transaction;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A parsed statement. Thread-safe. Its plan is cached, and replaced when the schema changes. */
public interface SqlStatement {
  /** Returns whether the statement neither writes nor locks rows nor advances a sequence. */
  boolean isReadOnly();

  boolean isSchemaChange();

  /** Returns whether a schema change checks the user's privileges. Any other needs a superuser. */
  default boolean checksPrivileges() {
    return false;
  }

  /** Returns whether it has a {@code FOR UPDATE} or a similar clause. */
  boolean locksRows();

  /** Returns whether the statement is an {@code UPDATE} or a {@code DELETE}. */
  default boolean changesExistingRows() {
    return false;
  }

  /** Returns a number that statements which differ only in their literals share. */
  long getStatementId();

  StatementShape getShape();

  /**
   * Returns a test of whether a relation ID is of a table that a cached plan of the statement
   * names.
   */
  default LongPredicate getRelationFilter() {
    return _ -> false;
  }

  /** Returns whether the statement calls {@code set_config} or an advisory lock function. */
  default boolean changesSession() {
    return false;
  }

  /** Returns whether the statement is a query without a data-modifying {@code WITH}. */
  default boolean isQuery() {
    return false;
  }

  boolean returnsRows();

  int getParameterCount();

  /** Estimates the heap that this object retains besides its text. */
  long estimateHeapBytes();

  /**
   * Returns the statement with its date and time literals read in {@code zone} at every execution.
   * A statement that already has such a zone keeps it.
   */
  default SqlStatement withLiteralZone(SqlTimeZone zone) {
    return this;
  }

  /** Resolves the parameter and result types against the schema that {@code transaction} sees. */
  StatementDescription describe(Transaction transaction, ExecutionContext context);

  /**
   * Executes the statement. A query without effects streams. Any other query has computed {@code
   * firstRowCount} rows when this returns, and any other statement has finished. After an exception
   * the caller must roll back the statement's writes.
   *
   * @param parameters values of the types that {@link #describe} reports
   * @param firstRowCount {@link StatementResult#ALL_ROWS}, or how many rows the client fetches
   *     before other statements can run, whose writes the query does not see
   */
  StatementResult execute(
      Transaction transaction,
      @Nullable Object[] parameters,
      ExecutionContext context,
      long firstRowCount);

  /** Returns the command's name if it must be the only statement of its transaction. */
  default Optional<String> findStandaloneCommandName() {
    return Optional.empty();
  }

  /** Returns whether {@link #executeOnline} is preferable outside a transaction block. */
  boolean canRunOnline();

  /** Executes the statement in transactions of its own, and returns the command tag. */
  String executeOnline(ExecutionContext context);
}
