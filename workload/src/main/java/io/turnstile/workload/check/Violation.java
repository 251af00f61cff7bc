package io.turnstile.workload.check;

/** The kinds of wrong result that the checkers count. */
public enum Violation {
  /** An acknowledged transaction that the snapshot must contain and does not. */
  MISSING_TRANSACTION,
  /** An attempt that met its own audit row, or an increment that no audit row accounts for. */
  REPEATED_WRITE,
  /** A transaction that was aborted, never sent, or sent after the snapshot was taken. */
  UNEXPECTED_TRANSACTION,
  /** An audit row that differs from the request or the reply. */
  ALTERED_TRANSACTION,
  /** An increment of an audited transaction that is absent: it was lost or overwritten. */
  LOST_UPDATE,
  /** An order that does not own exactly its seats, or a seat whose order does not exist. */
  SEAT_MISMATCH,
  /** A writer whose orders differ from the sum of its audit rows. */
  ORDER_MISMATCH,
  /**
   * A read of a list, or of a customer's orders, that contradicts the other reads and the writes.
   */
  INCONSISTENT_READ,
  /** List transactions that have no serial order consistent with real time. One is reported. */
  DEPENDENCY_CYCLE,
  /** The snapshot could not be read. */
  CHECK_FAILED
}
