package io.turnstile.subscriber;

import io.turnstile.sql.subscription.SubscribedTable;

/** A table whose copy is unfinished has a row that the source lacks. */
final class CopyMismatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient SubscribedTable table;

  CopyMismatchException(SubscribedTable table, String difference) {
    super("the copy of table \"" + table.source() + "\" has " + difference);
    this.table = table;
  }

  SubscribedTable getTable() {
    return table;
  }
}
