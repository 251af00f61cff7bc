package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens what each release wrote; see {@code src/test/fixtures/generate}. */
@ParameterizedClass
@CsvSource({"0.1.0, 32000", "0.2.0, 15390", "0.3.0, 16390", "0.3.1, 19390", "0.4.0, 18590"})
@Execution(ExecutionMode.CONCURRENT)
final class ReleasedDataTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures").toAbsolutePath();

  /** The fixtures of a release also have the schemas of all earlier ones. */
  private static final List<String> RELEASES = List.of("0.1.0", "0.2.0", "0.3.0", "0.3.1", "0.4.0");

  private static final List<String> START_FLAGS = List.of("--memory", "768MiB");

  @Parameter(0)
  String release = "";

  /** The data directories record their addresses. */
  @Parameter(1)
  int recordedBasePort;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void opensStoppedVotersAndAddsReplicaFromTheirBackup() throws Exception {
    extractArchive("stopped");
    extractArchive("backup");
    try (var _ = reserveRecordedPorts();
        LocalCluster cluster = createCluster(recordedBasePort)) {
      deleteVoterMarks(cluster);
      startNodes(cluster);
      restoreBackup(cluster.planNode(3), "--replica");
      cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TIMEOUT);
      assertThat(
              cluster.getClient().getStatus(cluster.getNode(3).getHttpAddress()).copyRestartCount())
          .isZero();
      checkRows(cluster, "stopped");
      checkSlot(cluster);
      checkWrites(cluster);
    }
  }

  /**
   * The last commits are in two of the three voters' logs, and in no shard. All nodes are killed
   * again while they rebuild the indexes.
   */
  @Test
  void opensKilledVoters() throws Exception {
    extractArchive("killed");
    try (var _ = reserveRecordedPorts();
        LocalCluster cluster = createCluster(recordedBasePort)) {
      deleteVoterMarks(cluster);
      startNodes(cluster);
      checkRows(cluster, "killed");
      boolean hasOldIndexes = !listSchemaReleases().contains("0.4.0");
      if (hasOldIndexes) {
        waitUntilLogged(cluster, "Upgrading the layout");
      }
      for (LocalNode node : cluster.getNodes()) {
        node.kill();
      }
      startNodes(cluster);
      checkRows(cluster, "killed");
      if (hasOldIndexes) {
        waitUntilLogged(cluster, "No index awaits an upgrade");
        checkRows(cluster, "killed");
      }
      checkSlot(cluster);
      checkWrites(cluster);
    }
  }

  @Test
  void restoresBackupIntoNewCluster() throws Exception {
    extractArchive("backup");
    try (LocalCluster cluster = createCluster(LocalCluster.findFreeBasePort(2))) {
      restoreBackup(cluster.planNode(0), "--new-cluster");
      cluster.waitUntilServing(cluster.addNodes(2, NodeOptions.NONE), TIMEOUT);
      checkRows(cluster, "stopped");
      checkWrites(cluster);
    }
  }

  @Test
  void restoresBackupAndArchiveIntoNewCluster() throws Exception {
    assumeTrue(listSchemaReleases().contains("0.3.0"), "Earlier releases have no archive");
    extractArchive("backup");
    extractArchive("archive");
    try (LocalCluster cluster = createCluster(LocalCluster.findFreeBasePort(2))) {
      String archive = directory.resolve("archive").toString();
      restoreBackup(cluster.planNode(0), "--new-cluster", "--archive", archive);
      cluster.waitUntilServing(cluster.addNodes(2, NodeOptions.NONE), TIMEOUT);
      checkRows(cluster, "killed");
      checkWrites(cluster);
    }
  }

  private void extractArchive(String name) throws Exception {
    String archive = FIXTURE_DIRECTORY.resolve(release).resolve(name + ".tar.xz").toString();
    TestCluster.runSuccessfully("tar", "-C", directory.toString(), "-xof", archive);
  }

  /** Waits for any other test, also of another checkout, that uses the recorded ports. */
  private ServerSocket reserveRecordedPorts() throws Exception {
    List<ServerSocket> reservation = new ArrayList<>();
    TestCluster.waitUntil(
        "the recorded ports are free",
        () -> {
          try {
            return reservation.add(
                new ServerSocket(recordedBasePort + 600, 1, InetAddress.getLoopbackAddress()));
          } catch (BindException e) {
            return false;
          }
        });
    return reservation.getFirst();
  }

  private LocalCluster createCluster(int basePort) throws IOException {
    return LocalCluster.create(directory, new LocalCluster.Settings(basePort, true, START_FLAGS));
  }

  /** Another run of these disks on this machine has left marks, by which they would be old. */
  private static void deleteVoterMarks(LocalCluster cluster) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      Files.deleteIfExists(TestCluster.getVoterMarkPath(node));
    }
  }

  private static void startNodes(LocalCluster cluster) throws Exception {
    assertThat(cluster.getNodes()).hasSize(3);
    for (LocalNode node : cluster.getNodes()) {
      cluster.startNode(node, NodeOptions.NONE);
    }
    cluster.waitUntilServing(cluster.getNodes(), TIMEOUT);
  }

  private static void waitUntilLogged(LocalCluster cluster, String text) throws Exception {
    TestCluster.waitUntil(
        "a node logs: " + text,
        () -> {
          for (LocalNode node : cluster.getNodes()) {
            if (Files.readString(node.getLogFile()).contains(text)) {
              return true;
            }
          }
          return false;
        });
  }

  private void restoreBackup(LocalNode node, String... options) {
    String backup = directory.resolve("backup").toString();
    String dataDirectory = node.getDataDirectory().toString();
    List<String> arguments =
        new ArrayList<>(List.of("restore", "--backup", backup, "--data-dir", dataDirectory));
    arguments.addAll(List.of(options));
    runCommand(arguments.toArray(String[]::new)).assertSuccess();
  }

  private void checkRows(LocalCluster cluster, String fixtureName) throws Exception {
    List<String> expectedRows =
        Files.readAllLines(FIXTURE_DIRECTORY.resolve(release).resolve(fixtureName + ".rows"));
    for (LocalNode node : cluster.getNodes()) {
      List<String> rows = new ArrayList<>();
      try (Connection connection = connect(cluster, node);
          Statement statement = connection.createStatement()) {
        statement.execute("SET TIME ZONE 'UTC'");
        for (String query : readQueries()) {
          try (ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
              rows.add(formatRow(result));
            }
          }
        }
      }
      assertThat(rows).as("node-%d", node.getIndex()).containsExactlyElementsOf(expectedRows);
    }
  }

  private List<String> listSchemaReleases() {
    return RELEASES.subList(0, RELEASES.indexOf(release) + 1);
  }

  private List<String> readQueries() throws IOException {
    List<String> queries = new ArrayList<>();
    for (String name : listSchemaReleases()) {
      queries.addAll(Files.readAllLines(FIXTURE_DIRECTORY.resolve(name).resolve("queries.sql")));
    }
    return queries;
  }

  private static String formatRow(ResultSet result) throws SQLException {
    var row = new StringJoiner("|");
    for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
      row.add(Objects.requireNonNullElse(result.getString(column), "NULL"));
    }
    return row.toString();
  }

  /** The slot was created before the first invoices, and has never been read. */
  private void checkSlot(LocalCluster cluster) throws Exception {
    if (listSchemaReleases().contains("0.4.0")) {
      try (var feed = new FeedClient(cluster.getJdbcUrl(cluster.getNode(0)))) {
        feed.startStream("invoice_consumer", "invoice_feed", 0);
        assertThat(feed.readChanges()).hasSize(3).last().asString().contains("Ünïcode", "=999");
      }
    }
  }

  /** The stored constraints, defaults and counters still apply, and all replicas stay equal. */
  private void checkWrites(LocalCluster cluster) throws Exception {
    try (Connection connection = connect(cluster, cluster.getNode(1))) {
      assertRefused(connection, "INSERT INTO events (name) VALUES ('Matinée')", "23505");
      assertRefused(connection, "INSERT INTO events (name) VALUES (NULL)", "23502");
      assertRefused(connection, "INSERT INTO events (name) VALUES (repeat('x', 41))", "22001");
      assertRefused(connection, "INSERT INTO typed_keys SELECT * FROM typed_keys", "23505");
      assertRefused(connection, "UPDATE customers SET email = 'buyer1@example.com'", "23505");
      assertRefused(connection, "UPDATE customers SET balance = -1", "23514");
      assertRefused(connection, "UPDATE orders SET order_id = 0", "428C9");
      assertRefused(connection, "INSERT INTO seats VALUES (99, 1)", "23503");
      assertRefused(connection, "DELETE FROM customers WHERE balance = 1.25", "23503");
      assertRefused(connection, "CREATE TABLE seats_sold (id integer)", "42P07");

      // A counter that restarted would repeat a primary key, or overwrite a row.
      long messageCount = Queries.queryLong(connection, "SELECT count(*) FROM messages");
      Queries.execute(
          connection,
          """
          CREATE TABLE added (id integer PRIMARY KEY);
          INSERT INTO messages SELECT 'new' FROM generate_series(1, 10);
          INSERT INTO events (name) VALUES ('Encore');
          INSERT INTO orders (customer_id) SELECT md5('1')::uuid FROM generate_series(1, 50);
          INSERT INTO numbers SELECT 'ordered', nextval('ordered_numbers') FROM generate_series(1, 5);
          INSERT INTO numbers VALUES ('descending', nextval('descending_numbers'));
          DELETE FROM customers WHERE email = 'buyer9@example.com';
          DELETE FROM events WHERE event_id = 2
          """);
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM added")).isZero();
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM messages"))
          .isEqualTo(messageCount + 10);
      assertThat(
              Queries.queryLong(
                  connection,
                  "SELECT count(*) FROM seats WHERE seat_id = 9 AND customer_id IS NULL"))
          .isOne();
      if (listSchemaReleases().contains("0.2.0")) {
        checkWritesWithStoredExpressions(connection);
      }
      if (listSchemaReleases().contains("0.3.0")) {
        checkWritesWithOnlineConstraints(connection);
      }
      if (listSchemaReleases().contains("0.3.1")) {
        checkWritesWithLocalTimes(connection);
      }
      if (listSchemaReleases().contains("0.4.0")) {
        checkWritesWithRoles(connection);
      }
    }
    String endpoint = cluster.getNode(0).getHttpAddress().toString();
    runCommand("verify", "--insecure", "--endpoints", endpoint).assertSuccess();
    String version = cluster.getClient().getStatus(cluster.getNode(0).getHttpAddress()).version();
    assertThat(version).matches("\\d+\\.\\d+\\.\\d+").isNotEqualTo(release);
    assertThat(runCommand("node", "list", "--insecure", "--endpoints", endpoint).output())
        .contains("VERSION", " " + version);
  }

  private static void checkWritesWithStoredExpressions(Connection connection) throws SQLException {
    assertRefused(connection, "INSERT INTO tickets (status) VALUES ('void')", "22P02");
    assertRefused(connection, "INSERT INTO tickets (price_cents) VALUES (0)", "23514");
    assertRefused(connection, "UPDATE tickets SET valid_from = '2029-12-31 21:59+00'", "23514");
    assertRefused(connection, "UPDATE tickets SET replaces = 1 WHERE ticket_id = 4", "23514");
    assertRefused(connection, "UPDATE tickets SET replaces = 99 WHERE ticket_id = 1", "23503");
    assertRefused(connection, "UPDATE tickets SET valid_from = '2030-06-30 22:00+00'", "23505");
    assertRefused(connection, "INSERT INTO artists VALUES (6, 'bjÖrk')", "23505");
    assertRefused(connection, "INSERT INTO artists VALUES (6, 'Falco', 'Wien')", "23514");
    assertRefused(connection, "DROP VIEW sold_tickets", "2BP01");
    assertRefused(connection, "DROP TYPE ticket_status", "2BP01");

    Queries.execute(
        connection,
        """
        SET TIME ZONE 'Asia/Tokyo';
        INSERT INTO tickets (replaces, status) VALUES (99, 'sold');
        INSERT INTO tickets (ticket_id, valid_from) VALUES (99, '2029-12-31 22:00+00');
        INSERT INTO numbers VALUES ('invoice', nextval('invoice_numbers'));
        DELETE FROM artists WHERE artist_id IN (1, 3);
        INSERT INTO artists VALUES (6, 'BJÖRK');
        ALTER TABLE artists ADD COLUMN agent text;
        UPDATE artists SET name = 'ÉDITH' WHERE artist_id = 5
        """);
    Map<String, Long> expectedResults =
        Map.of(
            "SELECT total FROM revenue",
            399L,
            "SELECT count(*) FROM tickets WHERE replaces = 99 AND valid_from = '2030-06-01 18:00+00' AND valid_until = '2030-06-02 19:00+00'",
            1L,
            "SELECT sum(artist_id) FROM artists WHERE lower(name) = lower('BJÖRK')",
            6L,
            "SELECT sum(artist_id) FROM artists WHERE upper(name) = upper('Édith')",
            5L,
            "SELECT sum(artist_id) FROM artists WHERE name ILIKE 'zoë%' AND city = 'wien'",
            2L);
    for (var entry : expectedResults.entrySet()) {
      assertThat(Queries.queryLong(connection, entry.getKey()))
          .as("%s", entry.getKey())
          .isEqualTo(entry.getValue());
    }
  }

  private static void checkWritesWithOnlineConstraints(Connection connection) throws SQLException {
    assertRefused(connection, "INSERT INTO venues VALUES (1, 'Halle')", "23505");
    assertRefused(connection, "INSERT INTO venues VALUES (4, 'óPERAN')", "23505");
    assertRefused(connection, "INSERT INTO venues VALUES (4, 'Halle', 0)", "23514");
    assertRefused(connection, "INSERT INTO shows VALUES (9, 8, '1 hour', 'rock')", "23503");
    assertRefused(connection, "INSERT INTO shows VALUES (9, 1, '1 hour', 'jazz')", "23514");
    assertRefused(connection, "INSERT INTO shows VALUES (9, 1, '2 hours', 'rock')", "23505");
    assertRefused(connection, "INSERT INTO shows VALUES (9, 1, NULL, 'rock')", "23502");
    assertRefused(connection, "ALTER TABLE shows VALIDATE CONSTRAINT shows_venue", "23503");

    // A foreign key that was added as NOT VALID runs its action.
    Queries.execute(connection, "DELETE FROM venues WHERE venue_id = 3");
    assertThat(Queries.queryLong(connection, "SELECT sum(show_id) FROM shows")).isEqualTo(4);
  }

  private static void checkWritesWithLocalTimes(Connection connection) throws Exception {
    String insert = "INSERT INTO bookings (room, starts_at) VALUES ";
    assertRefused(connection, insert + "(1, '2030-12-01 22:30+01')", "23505");
    assertRefused(connection, insert + "(1, '2030-06-02 05:59+00')", "23514");
    assertThat(
            Queries.queryLong(
                connection, insert + "(1, '2030-06-02 06:00+00') RETURNING booking_id"))
        .isGreaterThan(701);

    String plan =
        "EXPLAIN SELECT * FROM bookings WHERE room = 1 AND starts_at AT TIME ZONE 'Europe/Berlin' = '2030-12-01 22:30'";
    TestCluster.waitUntil(
        "the stale index is rebuilt",
        () -> explainQuery(connection, plan).contains("bookings_local_time"));
    assertRefused(connection, insert + "(1, '2030-12-01 22:30+01')", "23505");
  }

  private static void checkWritesWithRoles(Connection connection) throws SQLException {
    String insert = "INSERT INTO billing.invoices (reference, net_cents) VALUES ";
    Queries.execute(connection, "SET ROLE auditor");
    assertRefused(connection, insert + "('new', 10)", "42501");
    Queries.execute(connection, "SET ROLE cashier");
    assertRefused(connection, insert + "(md5('1'), 10)", "23505");
    assertRefused(connection, "DELETE FROM billing.invoices", "42501");
    assertThat(Queries.queryLong(connection, insert + "('new', 10) RETURNING gross_cents"))
        .isEqualTo(12);
  }

  private static String explainQuery(Connection connection, String sql) throws SQLException {
    var lines = new StringBuilder();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        lines.append(result.getString(1));
      }
    }
    return lines.toString();
  }

  private static Connection connect(LocalCluster cluster, LocalNode node) throws Exception {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(node) + "&preferQueryMode=simple&socketTimeout=" + TIMEOUT.toSeconds());
  }

  private static void assertRefused(Connection connection, String sql, String expectedState) {
    assertThatThrownBy(() -> Queries.execute(connection, sql), "%s", sql)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as(sql).isEqualTo(expectedState));
  }
}
