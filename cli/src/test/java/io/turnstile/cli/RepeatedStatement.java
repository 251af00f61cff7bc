package io.turnstile.cli;

import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;

/** Executes a statement on another thread until it is closed, and repeats it after a conflict. */
final class RepeatedStatement implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 10;

  private final FutureTask<Boolean> task;
  private volatile boolean isClosed;

  RepeatedStatement(Connection connection, String sql) {
    task =
        new FutureTask<>(
            () -> {
              while (!isClosed) {
                executeOnce(connection, sql);
                Thread.sleep(INTERVAL_MILLIS);
              }
              return true;
            });
    Thread.ofPlatform().daemon().start(task);
  }

  private static void executeOnce(Connection connection, String sql) throws SQLException {
    try {
      Queries.execute(connection, sql);
    } catch (SQLException e) {
      if (!"40001".equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  /** Throws the statement's failure. */
  @Override
  public void close() throws Exception {
    isClosed = true;
    task.get();
  }
}
