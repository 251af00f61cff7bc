package io.turnstile.workload.sale;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.WorkloadException;
import io.turnstile.workload.load.Operation;
import io.turnstile.workload.load.Outcome;
import io.turnstile.workload.load.Session;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** A write transaction whose every attempt has a number, a history entry and an audit row. */
abstract class AuditedWrite implements Operation {
  final WriterHistory history;
  final Action action;

  /** The number of seats that the current attempt changed. */
  int seatCount;

  private int attemptNumber;
  private long commitDelayMicros;
  private boolean hasStatementPerRow;

  AuditedWrite(WriterHistory history, Action action) {
    this.history = history;
    this.action = action;
  }

  /** Makes the first attempt wait between its write and its COMMIT. */
  final void setCommitDelayMicros(long commitDelayMicros) {
    this.commitDelayMicros = commitDelayMicros;
  }

  /** Makes the write use {@link SaleSteps}. */
  final void useStatementPerRow() {
    hasStatementPerRow = true;
  }

  final boolean hasStatementPerRow() {
    return hasStatementPerRow;
  }

  /** Returns whether the transaction has several statements. */
  abstract boolean isInteractive();

  abstract void executeStatements(Session session, int attemptNumber) throws SQLException;

  /** Receives an outcome that ends the transaction. */
  abstract void finish(Outcome outcome);

  @Override
  public final String getName() {
    return action.name();
  }

  @Override
  public final boolean isPurchase() {
    return action.getSoldSign() > 0;
  }

  @Override
  public final void attempt(Session session) throws SQLException {
    attemptNumber = history.startAttempt(EpochClock.getMicros());
    seatCount = 0;
    if (!isInteractive() && !hasStatementPerRow && commitDelayMicros == 0) {
      executeStatements(session, attemptNumber);
      return;
    }
    session.begin();
    executeStatements(session, attemptNumber);
    EpochClock.sleepMicros(commitDelayMicros);
    commitDelayMicros = 0;
    session.commit();
  }

  @Override
  public final void recordOutcome(Outcome outcome) {
    history.finishAttempt(EpochClock.getMicros(), outcome, seatCount);
    if (outcome != Outcome.ABORTED) {
      finish(outcome);
    }
  }

  @Override
  public int getWrittenRowCount() {
    return 1 + seatCount + (seatCount > 0 || action == Action.COUNT_VISIT ? 1 : 0);
  }

  /** Appends the parameters of the audit row, with which every write statement ends. */
  final Object[] withAuditParameters(int orderNumber, Object... parameters) {
    Object[] auditParameters = {
      history.getWriterId(),
      attemptNumber,
      history.getToken(attemptNumber),
      action.name(),
      orderNumber,
      CustomerData.generateUuid(ThreadLocalRandom.current())
    };
    Object[] all = Arrays.copyOf(parameters, parameters.length + auditParameters.length);
    System.arraycopy(auditParameters, 0, all, parameters.length, auditParameters.length);
    return all;
  }

  /** Ends a transaction that has a statement for each row. */
  final void insertAuditRow(Session session, int orderNumber, int changedSeatCount)
      throws SQLException {
    seatCount = changedSeatCount;
    session.update(SaleStatements.INSERT_AUDIT_ROW, withAuditParameters(orderNumber, seatCount));
  }

  static ResultSet getOnlyRow(ResultSet rows) throws SQLException {
    if (!rows.next()) {
      throw new WorkloadException("a write statement returned no row; expected exactly one");
    }
    return rows;
  }
}
