package io.turnstile.sql.session;

import io.turnstile.sql.SqlStatement;
import io.turnstile.sql.StatementResult;
import io.turnstile.sql.activity.StatementStatistics;
import io.turnstile.sql.activity.StatementStatistics.Counters;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.sql.parser.StatementShape;
import io.turnstile.transaction.TransactionException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** Reports one session's statements to the node's statistics and to its audit log. */
final class StatementTracker {
  /** A conflict is attributed only among this many different statements of a transaction. */
  private static final int MAX_TRACKED_STATEMENT_COUNT = 64;

  private record Execution(Counters counters, LongPredicate relationFilter) {}

  private final StatementStatistics statistics;
  private final AuditLog auditLog;
  private final StatementContext context;

  /** The statements of the current transaction. */
  private final List<Execution> executions = new ArrayList<>();

  private boolean hasSchemaChange;

  StatementTracker(SessionRegistry registry, StatementContext context) {
    statistics = registry.getStatistics();
    auditLog = registry.getAuditLog();
    this.context = context;
  }

  /** Calls {@code start}. {@code isSuspendable}: the client can do other work between two rows. */
  StatementResult trackStatement(
      SqlStatement statement, boolean isSuspendable, Supplier<StatementResult> start) {
    if (statement.isSchemaChange()) {
      hasSchemaChange = true;
      auditLog.logSchemaChange(
          context.getClusterSessions().getOwnProcessId(),
          context.getUserName(),
          statement.getShape());
    }
    Counters counters =
        addExecution(statement.getShape().truncate(), statement.getRelationFilter());
    long startNanos = System.nanoTime();
    StatementResult result = countFailure(counters, startNanos, start);
    if (statement.returnsRows()) {
      return new MeasuredResult(result, counters, startNanos, isSuspendable);
    }
    counters.addCall(
        System.nanoTime() - startNanos, result.getRowCount(), result.getTemporaryBytes());
    return result;
  }

  /** Calls {@code load}, which returns the row count of a {@code COPY FROM}. */
  long trackLoad(QualifiedName tableName, Supplier<Long> load) {
    String text = "COPY " + tableName.format() + " FROM STDIN";
    Counters counters = addExecution(StatementShape.create(text, Lexer.tokenize(text)), _ -> true);
    long startNanos = System.nanoTime();
    long rowCount = countFailure(counters, startNanos, load);
    counters.addCall(System.nanoTime() - startNanos, rowCount, 0);
    return rowCount;
  }

  private static <T> T countFailure(Counters counters, long startNanos, Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      counters.addError();
      counters.addCall(System.nanoTime() - startNanos, 0, 0);
      throw e;
    }
  }

  private Counters addExecution(StatementShape shape, LongPredicate relationFilter) {
    Counters counters = statistics.getCounters(context.getUserName(), shape);
    for (Execution execution : executions) {
      if (execution.counters.equals(counters)) {
        return counters;
      }
    }
    if (executions.size() == MAX_TRACKED_STATEMENT_COUNT) {
      executions.removeFirst();
    }
    executions.add(new Execution(counters, relationFilter));
    return counters;
  }

  /** Attributes a conflict to the statements that name its table, and otherwise to all. */
  void recordConflict(TransactionException conflict, boolean isRetried) {
    statistics.addConflict(conflict.getReason() == TransactionException.Reason.DEADLOCK);
    List<Execution> causes =
        executions.stream()
            .filter(
                execution -> conflict.findRelationId().stream().anyMatch(execution.relationFilter))
            .toList();
    (causes.isEmpty() ? executions : causes)
        .forEach(execution -> execution.counters.addConflict(isRetried));
    if (isRetried) {
      executions.clear();
    }
  }

  void endTransaction(boolean isCommitted) {
    if (!executions.isEmpty()) {
      executions.clear();
      statistics.addTransaction(isCommitted);
    }
    if (hasSchemaChange) {
      hasSchemaChange = false;
      auditLog.logOutcome(context.getClusterSessions().getOwnProcessId(), isCommitted);
    }
  }
}
