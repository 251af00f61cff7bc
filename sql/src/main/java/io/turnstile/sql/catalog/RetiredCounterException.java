package io.turnstile.sql.catalog;

import io.turnstile.transaction.TransactionException;
import java.io.Serial;

/** The snapshot's definition of a sequence names a counter that a later commit has replaced. */
public final class RetiredCounterException extends TransactionException {
  @Serial private static final long serialVersionUID = 1;

  RetiredCounterException() {
    super(Reason.CONFLICT, "a concurrent transaction has changed the sequence");
  }
}
