package io.turnstile.sql;

import io.turnstile.transaction.Transaction;

/** The end of the writes of {@code transaction} that a bound query will see when it runs. */
public record WriteBoundary(Transaction transaction, Transaction.Savepoint savepoint) {
  public void release() {
    transaction.releaseSavepoint(savepoint);
  }
}
