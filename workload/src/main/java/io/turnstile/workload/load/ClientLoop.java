package io.turnstile.workload.load;

import io.turnstile.workload.EpochClock;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.load.LoadInterval.Counter;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs one client's transactions at their arrival times, with retries. */
record ClientLoop(
    Category category,
    Supplier<Operation> client,
    Session session,
    ArrivalSchedule schedule,
    LoadMetrics metrics,
    BooleanSupplier isStopped) {
  private static final long TIMEOUT_MICROS =
      TimeUnit.MICROSECONDS.convert(SqlEndpoint.TRANSACTION_TIMEOUT);
  private static final long RECONNECT_DELAY_MICROS = 50_000;
  private static final long MAX_RETRY_DELAY_MICROS = 100_000;

  void run() {
    try (session) {
      while (!isStopped.getAsBoolean() && !schedule.isExhausted(EpochClock.getMicros())) {
        // An arrival that has timed out needs no connection to be counted as refused.
        if (schedule.getBacklogMicros(EpochClock.getMicros()) > TIMEOUT_MICROS
            || prepareConnection()) {
          long arrivalMicros = schedule.claimArrival(EpochClock.getMicros());
          BooleanSupplier isCancelled =
              () -> isStopped.getAsBoolean() || schedule.isAfterEnd(arrivalMicros);
          EpochClock.sleepUntil(arrivalMicros, isCancelled);
          if (!isCancelled.getAsBoolean()) {
            runTransaction(arrivalMicros);
          }
        }
      }
    }
  }

  private boolean prepareConnection() {
    try {
      session.prepareConnection();
      return true;
    } catch (SQLException exception) {
      metrics.recordError(exception);
      session.failOver();
      EpochClock.sleepMicros(RECONNECT_DELAY_MICROS);
      return false;
    }
  }

  private void runTransaction(long arrivalMicros) {
    Operation operation = client.get();
    Outcome outcome = Outcome.ABORTED;
    int attemptCount = 0;
    while (outcome == Outcome.ABORTED && EpochClock.getMicros() < arrivalMicros + TIMEOUT_MICROS) {
      if (attemptCount > 0) {
        metrics.count(Counter.RETRIES);
        long maxDelayMicros = Math.min(MAX_RETRY_DELAY_MICROS, 250L << Math.min(attemptCount, 16));
        EpochClock.sleepMicros(ThreadLocalRandom.current().nextLong(maxDelayMicros));
      }
      outcome = attempt(operation);
      operation.recordOutcome(outcome);
      attemptCount++;
    }
    if (outcome == Outcome.ACKNOWLEDGED) {
      metrics.recordAcknowledgment(category, operation, arrivalMicros, EpochClock.getMicros());
    } else if (category == Category.READ) {
      metrics.count(Counter.FAILED_READS);
    } else if (category != Category.MAINTENANCE) {
      Counter refusal = attemptCount == 0 ? Counter.EXPIRED_WRITES : Counter.SERVER_ERROR_WRITES;
      metrics.count(outcome == Outcome.UNKNOWN ? Counter.UNKNOWN_WRITES : refusal);
    }
  }

  private Outcome attempt(Operation operation) {
    session.startAttempt();
    try {
      operation.attempt(session);
    } catch (SQLException exception) {
      metrics.recordError(exception);
      Outcome outcome = session.recover(exception);
      return outcome == Outcome.UNKNOWN && category == Category.READ ? Outcome.ABORTED : outcome;
    }
    if (operation.getWrittenRowCount() > 0 && session.finishWrite()) {
      metrics.count(Counter.OUT_OF_ORDER_COMMITS);
    }
    return Outcome.ACKNOWLEDGED;
  }
}
