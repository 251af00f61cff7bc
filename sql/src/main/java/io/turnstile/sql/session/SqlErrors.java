package io.turnstile.sql.session;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.transaction.TransactionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps failures to the errors that clients see. */
public final class SqlErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlErrors.class);

  private SqlErrors() {}

  public static SqlException translateFailure(Throwable failure) {
    return switch (failure) {
      case SqlException exception -> exception;
      case TransactionException exception -> translateTransactionFailure(exception);
      case StackOverflowError _ ->
          new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
      default -> {
        LOGGER.error("Statement failed unexpectedly", failure);
        yield new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
      }
    };
  }

  /** Returns whether the transaction certainly did not commit, and can succeed when repeated. */
  public static boolean isRetryable(TransactionException exception) {
    return exception.getReason() == TransactionException.Reason.CONFLICT
        || exception.getReason() == TransactionException.Reason.DEADLOCK;
  }

  static SqlException createConflict(String message) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, message)
        .withHint("Retry the transaction.");
  }

  static SqlException createNotServing(String reason) {
    return new SqlException(SqlState.CANNOT_CONNECT_NOW, "this node is not serving: " + reason)
        .withHint("Connect to another node, or wait until /readyz returns 200.");
  }

  private static SqlException translateTransactionFailure(TransactionException exception) {
    String message = String.valueOf(exception.getMessage());
    return switch (exception.getReason()) {
      case CONFLICT -> createConflict(message);
      case DEADLOCK ->
          new SqlException(SqlState.DEADLOCK_DETECTED, message).withHint("Retry the transaction.");
      case LOCK_NOT_AVAILABLE -> new SqlException(SqlState.LOCK_NOT_AVAILABLE, message);
      case OUTCOME_UNKNOWN ->
          new SqlException(SqlState.STATEMENT_COMPLETION_UNKNOWN, message)
              .withHint("Check whether the transaction committed before repeating it.");
      case NOT_SERVING -> createNotServing(message);
      case LIMIT_EXCEEDED -> new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
      case DISPUTED ->
          new SqlException(SqlState.DATA_CORRUPTED, message)
              .withHint("Run 'turnstile verify', which shows the copies and how to choose one.");
    };
  }
}
