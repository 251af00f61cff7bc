package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Clients that insert rows and never retry. Like a pool, they declare a connection lifetime, but a
 * shorter one than HikariCP accepts, so that a node drains within a second.
 */
final class PooledWriters implements AutoCloseable {
  /**
   * A failed connection attempt or insert.
   *
   * @param rowId 0 for a connection attempt
   * @param connectNanos when the attempt to open its connection began
   */
  record Failure(long rowId, long connectNanos, long failureNanos, SQLException cause) {}

  private static final int WRITER_COUNT = 8;
  private static final Duration CONNECTION_LIFETIME = Duration.ofSeconds(1);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

  private final SqlEndpoint endpoint;
  private final AtomicLong lastRowId = new AtomicLong();
  private final Set<Long> acknowledgedRowIds = ConcurrentHashMap.newKeySet();
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads;
  private volatile boolean isStopped;

  PooledWriters(String url) throws SQLException {
    endpoint =
        new SqlEndpoint(
            url,
            Map.of(
                "options",
                "-c turnstile.connection_lifetime=" + CONNECTION_LIFETIME.toSeconds() + "s"));
    try (Connection connection = endpoint.connect(TIMEOUT)) {
      Queries.execute(connection, "CREATE TABLE pooled_write (id bigint PRIMARY KEY)");
    }
    threads =
        Stream.generate(() -> Thread.startVirtualThread(this::runWriter))
            .limit(WRITER_COUNT)
            .toList();
  }

  List<Failure> listFailures() {
    return List.copyOf(failures);
  }

  int countAcknowledgedWrites() {
    return acknowledgedRowIds.size();
  }

  void waitUntilWritesCommit() throws Exception {
    int expectedCount = acknowledgedRowIds.size() + 20 * WRITER_COUNT;
    waitUntil("the pooled writers commit", () -> acknowledgedRowIds.size() >= expectedCount);
  }

  /** Requires every acknowledged row, and no other but those of failed inserts. */
  void checkRows(Connection connection) throws SQLException {
    Set<Long> rowIds = new HashSet<>();
    Queries.forEachRow(
        connection, "SELECT id FROM pooled_write", row -> rowIds.add(row.getLong(1)));
    failures.forEach(failure -> rowIds.remove(failure.rowId()));
    assertThat(rowIds).isEqualTo(acknowledgedRowIds);
  }

  @Override
  public void close() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void runWriter() {
    while (!isStopped) {
      long connectNanos = System.nanoTime();
      long rowId = 0;
      try (Connection connection = endpoint.connect(TIMEOUT)) {
        while (!isStopped && System.nanoTime() - connectNanos < CONNECTION_LIFETIME.toNanos()) {
          rowId = lastRowId.incrementAndGet();
          Queries.execute(connection, "INSERT INTO pooled_write VALUES (" + rowId + ")");
          acknowledgedRowIds.add(rowId);
          LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
        }
      } catch (SQLException e) {
        failures.add(new Failure(rowId, connectNanos, System.nanoTime(), e));
      }
    }
  }
}
