package io.turnstile.sql;

import io.turnstile.transaction.Transaction;
import java.util.function.Supplier;

/** The end of the writes of a transaction that a bound query will see when it runs. */
public final class WriteBoundary {
  private final Transaction transaction;
  private final Transaction.Savepoint savepoint;
  private int referenceCount = 1;

  public WriteBoundary(Transaction transaction, Transaction.Savepoint savepoint) {
    this.transaction = transaction;
    this.savepoint = savepoint;
  }

  Transaction getTransaction() {
    return transaction;
  }

  Transaction.Savepoint getSavepoint() {
    return savepoint;
  }

  /** Calls {@code reader} with the later writes hidden. */
  <T> T runWithin(Supplier<T> reader) {
    Transaction.Savepoint previous = transaction.hideWritesAfter(savepoint);
    try {
      return reader.get();
    } finally {
      transaction.hideWritesAfter(previous);
    }
  }

  /** Keeps the savepoint until one more call of {@link #release}. */
  void retain() {
    referenceCount++;
  }

  public void release() {
    if (--referenceCount == 0) {
      transaction.releaseSavepoint(savepoint);
    }
  }
}
