package io.turnstile.sql.session;

import io.turnstile.sql.activity.SessionActivity.Progress;
import io.turnstile.sql.activity.SessionActivity.State;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.sql.type.DateTimes;
import io.turnstile.sql.type.Json;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records which query a session runs and since when, and logs the slow ones. The session's thread
 * changes it, and any thread may call {@link #getProgress}.
 */
final class QueryTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger("io.turnstile.sql.SlowStatements");

  private static final long NO_TIMESTAMP = Long.MIN_VALUE;

  /** {@link Progress} without its boxed values, because each statement creates several. */
  private record Status(
      State state,
      long stateTimestamp,
      long transactionTimestamp,
      long queryTimestamp,
      String query) {}

  private final StatementContext context;
  private final long connectTimestamp = readClock();
  private volatile Status status =
      new Status(State.IDLE, connectTimestamp, NO_TIMESTAMP, NO_TIMESTAMP, "");

  /** Whether the query has executed, so that the same text again is another query. */
  private boolean hasExecuted;

  private boolean isRetrying;

  QueryTracker(StatementContext context) {
    this.context = context;
  }

  long getConnectTimestamp() {
    return connectTimestamp;
  }

  Progress getProgress() {
    Status current = status;
    return new Progress(
        current.state,
        current.stateTimestamp,
        toOptional(current.transactionTimestamp),
        toOptional(current.queryTimestamp),
        current.query);
  }

  /**
   * Ends the previous query of a pipeline and starts the next, unless this is the Bind or Execute
   * of the query that has just been parsed or bound.
   */
  void startQuery(String text) {
    String query = formatQuery(text);
    Status previous = status;
    if (isRetrying
        || (previous.state == State.ACTIVE && !hasExecuted && query.equals(previous.query))) {
      return;
    }
    long timestamp = readClock();
    logIfSlow(previous, timestamp);
    hasExecuted = false;
    status = new Status(State.ACTIVE, timestamp, previous.transactionTimestamp, timestamp, query);
  }

  /** Attributes a commit to the last query, if the client has received its result already. */
  void resumeQuery() {
    if (status.state != State.ACTIVE) {
      startQuery(status.query);
    }
  }

  void markExecuted() {
    hasExecuted = true;
  }

  /**
   * While the node repeats a transaction, the query that met the conflict stays the running one.
   */
  void setRetrying(boolean isRepeatingQueries) {
    isRetrying = isRepeatingQueries;
  }

  void setTransactionTimestamp(long timestamp) {
    Status current = status;
    if (current.transactionTimestamp != timestamp && !isRetrying) {
      status =
          new Status(
              current.state,
              current.stateTimestamp,
              timestamp,
              current.queryTimestamp,
              current.query);
    }
  }

  void finishQuery(TransactionStatus transactionStatus) {
    Status previous = status;
    long timestamp = readClock();
    logIfSlow(previous, timestamp);
    isRetrying = false;
    State state =
        switch (transactionStatus) {
          case IDLE -> State.IDLE;
          case IMPLICIT, EXPLICIT -> State.IDLE_IN_TRANSACTION;
          case FAILED -> State.IDLE_IN_FAILED_TRANSACTION;
        };
    status =
        new Status(
            state,
            timestamp,
            state == State.IDLE ? NO_TIMESTAMP : context.getTransactionTimestamp(),
            previous.queryTimestamp,
            previous.query);
  }

  private void logIfSlow(Status finished, long endTimestamp) {
    long thresholdMillis = context.getSettings().getMinLoggedDurationMillis();
    if (thresholdMillis < 0 || finished.state != State.ACTIVE) {
      return;
    }
    long durationMillis = Math.max(0, endTimestamp - finished.queryTimestamp) / 1000;
    if (durationMillis >= thresholdMillis) {
      // As JSON strings, a client's text cannot end its field or its line.
      LOGGER.info(
          "Slow statement: durationMillis={} pid={} user={} application={} statement={}",
          durationMillis,
          context.getClusterSessions().getOwnProcessId(),
          Json.format(context.getUserName()),
          Json.format(context.getSettings().getValue("application_name")),
          Json.format(finished.query));
    }
  }

  /** Returns as much of {@code text} as a session shows and retains. */
  static String formatQuery(String text) {
    return QueryRedaction.removeSecrets(StatementShape.truncateText(text));
  }

  private static Optional<Long> toOptional(long timestamp) {
    return timestamp == NO_TIMESTAMP ? Optional.empty() : Optional.of(timestamp);
  }

  private static long readClock() {
    return DateTimes.fromInstant(Instant.now());
  }
}
