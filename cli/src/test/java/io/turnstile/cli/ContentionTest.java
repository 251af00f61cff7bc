package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Transactions of real clients beside writers that never pause. */
final class ContentionTest {
  private static final int SECTION_COUNT = 400;
  private static final int WRITER_COUNT = 4;
  private static final int MAX_ATTEMPT_COUNT = 6;

  private interface Body {
    void run(Statement statement) throws Exception;
  }

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicInteger writeCount = new AtomicInteger();

  @Test
  void retriesOnOneConnectionDoNotStarve() throws Exception {
    LocalNode node = testCluster.start(1).getNodes().getFirst();
    try (Connection connection = testCluster.connect(node);
        Statement statement = connection.createStatement();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      statement.execute(
          "CREATE TABLE seats (section int, id int, price int, PRIMARY KEY (section, id))");
      statement.execute("INSERT INTO seats SELECT g / 5, g % 5, 1 FROM generate_series(0, 1999) g");
      statement.execute("CREATE TABLE reports (id serial PRIMARY KEY)");
      List<Future<Void>> writers =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(seed -> executor.submit(() -> updateSeatsUntilStopped(node, seed)))
              .toList();
      try {
        connection.setAutoCommit(false);
        SoftAssertions.assertSoftly(
            softly -> {
              for (String change :
                  List.of(
                      "ALTER TABLE seats ADD CHECK (price > 0)",
                      "ALTER TABLE seats ALTER price SET NOT NULL",
                      "CREATE INDEX ON seats (price)")) {
                softly
                    .assertThatCode(
                        () -> commitWithRetries(statement, 1, each -> each.execute(change)))
                    .as(change)
                    .doesNotThrowAnyException();
              }
              softly
                  .assertThatCode(
                      () ->
                          commitWithRetries(
                              statement, MAX_ATTEMPT_COUNT, ContentionTest::readRangesAndWrite))
                  .as("400 range reads")
                  .doesNotThrowAnyException();
            });
      } finally {
        isStopped.set(true);
      }
      for (Future<Void> writer : writers) {
        writer.get();
      }
    }
  }

  @Test
  void blockCommitsAfterADeadlockInASavepoint() throws Exception {
    LocalNode node = testCluster.start(1).getNodes().getFirst();
    String update = "UPDATE wallets SET balance = balance + 1 WHERE id = ";
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection olderConnection = testCluster.connect(node);
        Connection victimConnection = testCluster.connect(node);
        Statement older = olderConnection.createStatement();
        Statement victim = victimConnection.createStatement()) {
      older.execute("CREATE TABLE wallets (id int PRIMARY KEY, balance int)");
      older.execute("INSERT INTO wallets VALUES (1, 0), (2, 0)");
      older.execute("BEGIN; SET LOCAL turnstile.idle_lock_timeout = '200s'; " + update + 1);
      victim.execute("BEGIN; SET LOCAL turnstile.idle_lock_timeout = '200s'; " + update + 2);
      victim.execute("SAVEPOINT s");
      Future<Boolean> olderCommit =
          executor.submit(
              () -> {
                older.execute(update + 2);
                return older.execute("COMMIT");
              });

      assertThatThrownBy(() -> victim.execute(update + 1)).hasMessageContaining("deadlock");
      victim.execute("ROLLBACK TO s");
      victim.execute("COMMIT");

      olderCommit.get();
      assertThat(Queries.queryLong(olderConnection, "SELECT sum(balance) FROM wallets"))
          .isEqualTo(3);
    }
  }

  @Test
  void blocksThatUpdateAHotRowRarelyFail() throws Exception {
    LocalCluster cluster = testCluster.start(2);
    try (Connection connection = testCluster.connect(cluster.getNodes().getFirst());
        Statement statement = connection.createStatement();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      statement.execute(
          "CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 0)");
      List<Future<Integer>> clients =
          IntStream.range(0, 16)
              .mapToObj(
                  i -> executor.submit(() -> incrementBalance(cluster.getNodes().get(i % 2), 60)))
              .toList();
      int commitCount = 0;
      for (Future<Integer> client : clients) {
        commitCount += client.get();
      }
      assertThat(commitCount).isGreaterThan(16 * 60 * 98 / 100);
      assertThat(readBalance(statement)).isEqualTo(commitCount);

      checkOverlappingUpdatesCommit(cluster, executor);

      try (Connection holder = testCluster.connect(cluster.getNodes().getLast());
          Statement idle = holder.createStatement()) {
        idle.execute(
            "SET turnstile.idle_lock_timeout = '2s'; BEGIN; SELECT * FROM wallets FOR UPDATE");
        assertThatThrownBy(
                () ->
                    statement.execute(
                        "SET LOCAL lock_timeout = 10; UPDATE wallets SET balance = 0"))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("55P03"));
        statement.execute("UPDATE wallets SET balance = 0");
        assertThatThrownBy(() -> idle.execute("UPDATE wallets SET balance = balance + 1; COMMIT"))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"))
            .hasMessageContaining("lost its row locks");

        idle.execute("ROLLBACK; BEGIN; SELECT sum(balance) FROM wallets");
        statement.execute("UPDATE wallets SET balance = 1");
        assertThatThrownBy(() -> idle.execute("UPDATE wallets SET balance = balance + 1; COMMIT"))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"))
            .hasMessageContaining("table \"wallets\"");
      }
    }
  }

  /** No row and no statement has lost a conflict before. */
  private void checkOverlappingUpdatesCommit(LocalCluster cluster, ExecutorService executor)
      throws Exception {
    try (Connection firstConnection = testCluster.connect(cluster.getNodes().getFirst());
        Connection secondConnection = testCluster.connect(cluster.getNodes().getLast());
        Statement first = firstConnection.createStatement();
        Statement second = secondConnection.createStatement()) {
      first.execute(
          "CREATE TABLE tiers (id int PRIMARY KEY, remaining int); INSERT INTO tiers VALUES (1, 8)");
      String update = "UPDATE tiers SET remaining = remaining - 1 WHERE id = 1";
      for (List<String> queries :
          List.of(
              List.of("BEGIN", update),
              List.of("BEGIN", "SELECT 1", update),
              List.of("BEGIN; " + update + "; SELECT 1"),
              List.of(
                  "BEGIN",
                  "INSERT INTO tiers VALUES (1) ON CONFLICT (id) DO UPDATE SET remaining = tiers.remaining - 1"))) {
        for (String query : queries) {
          first.execute(query);
        }
        Future<Boolean> overlapping =
            executor.submit(
                () -> {
                  for (String query : queries) {
                    second.execute(query);
                  }
                  return second.execute("COMMIT");
                });
        TestCluster.waitUntil(
            "the second block waits or ends",
            () -> {
              try (ResultSet waiters =
                  first.executeQuery("SELECT FROM pg_locks WHERE NOT granted")) {
                return overlapping.isDone() || waiters.next();
              }
            });
        first.execute("COMMIT");
        overlapping.get();
      }
      assertThat(first.executeUpdate("DELETE FROM tiers WHERE remaining = 0")).isOne();
    }
  }

  /** Makes {@code attemptCount} attempts without retrying any, and returns how many committed. */
  private int incrementBalance(LocalNode node, int attemptCount) throws Exception {
    int commitCount = 0;
    try (Connection connection = testCluster.connect(node);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (int i = 0; i < attemptCount; i++) {
        try {
          statement.execute(
              "UPDATE wallets SET balance = " + (readBalance(statement) + 1) + " WHERE id = 1");
          connection.commit();
          commitCount++;
        } catch (SQLException exception) {
          assertThat(exception.getSQLState()).isEqualTo("40001");
          connection.rollback();
        }
      }
    }
    return commitCount;
  }

  private static int readBalance(Statement statement) throws SQLException {
    try (ResultSet row = statement.executeQuery("SELECT balance FROM wallets WHERE id = 1")) {
      row.next();
      return row.getInt(1);
    }
  }

  private static void readRangesAndWrite(Statement statement) throws SQLException {
    for (int section = 0; section < SECTION_COUNT; section++) {
      statement.execute("SELECT sum(price) FROM seats WHERE section = " + section);
    }
    statement.execute("INSERT INTO reports DEFAULT VALUES");
  }

  private void commitWithRetries(Statement statement, int maxAttemptCount, Body body)
      throws Exception {
    for (int attemptNumber = 1; ; attemptNumber++) {
      int initialWriteCount = writeCount.get();
      TestCluster.waitUntil("the writers run", () -> writeCount.get() > initialWriteCount + 20);
      try {
        body.run(statement);
        // Time for a writer that is not made to wait to invalidate the reads.
        statement.execute("SELECT pg_sleep(0.05)");
        statement.getConnection().commit();
        return;
      } catch (SQLException exception) {
        statement.getConnection().rollback();
        if (!exception.getSQLState().equals("40001") || attemptNumber == maxAttemptCount) {
          throw exception;
        }
      }
    }
  }

  /** Writes only the last quarter of the rows, which the last range reads cover. */
  private Void updateSeatsUntilStopped(LocalNode node, int seed) throws Exception {
    var random = new Random(seed);
    try (Connection connection = testCluster.connect(node);
        Statement statement = connection.createStatement()) {
      while (!isStopped.get()) {
        statement.execute(
            "UPDATE seats SET price = price + 1 WHERE id = 0 AND section = "
                + random.nextInt(SECTION_COUNT * 3 / 4, SECTION_COUNT));
        writeCount.incrementAndGet();
      }
    }
    return null;
  }
}
