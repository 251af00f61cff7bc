package io.turnstile.cli;

import static io.turnstile.cli.ClientCluster.NODE_COUNT;
import static io.turnstile.cli.ClientCluster.SCRIPT_DIRECTORY;
import static io.turnstile.workload.Queries.execute;
import static io.turnstile.workload.Queries.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.zaxxer.hikari.HikariDataSource;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.workload.Queries;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PGobject;

/** Unmodified PostgreSQL clients against a secured cluster of two processes. */
final class ClientsTest {

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path directory;

  private static ClientCluster clients;
  private static LocalCluster cluster;
  private static SecretsDirectory secrets;

  @BeforeAll
  static void startCluster() throws Exception {
    clients = new ClientCluster(directory);
    cluster = clients.getCluster();
    secrets = cluster.getSecrets().orElseThrow();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The sizes cross those of the connection's buffers and of a TLS record, in any order. */
  @Test
  void valuesOfAnySizePassThroughTlsUnchanged() throws Exception {
    var random = new Random(Long.getLong("turnstile.seed", 1));
    try (Connection connection = clients.connect(0, "reader");
        var statement = connection.prepareStatement("SELECT ?::bytea")) {
      for (int iteration = 0; iteration < 300; iteration++) {
        byte[] value = new byte[(int) Math.pow(100_000, random.nextDouble())];
        random.nextBytes(value);
        statement.setBytes(1, value);
        try (var rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getBytes(1)).as("iteration %d", iteration).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void clientsLogInWithChannelBindingAndWithDirectTls() throws Exception {
    assertThat(clients.runSuccessfully("psql", "-XAtc", "SELECT 1", "channel_binding=require"))
        .isEqualTo("1\n");
    LocalCluster cluster = clients.getCluster();
    String url =
        clients.formatUrl(cluster.getNode(0).getSqlAddress().toString())
            + "&sslNegotiation=direct&channelBinding=require";
    try (Connection connection =
        DriverManager.getConnection(
            url, "reader", cluster.getSecrets().orElseThrow().readPassword("reader"))) {
      assertThat(Queries.queryLong(connection, "SELECT 1")).isOne();
    }
  }

  @Test
  void psqlDescribesTheSchema() throws Exception {
    clients.runPsql(
        "CREATE TABLE venues (id int PRIMARY KEY)",
        "CREATE TABLE \"Shows\" (id int PRIMARY KEY, venue_id int REFERENCES venues, title varchar(20) NOT NULL UNIQUE CHECK ((title)::text <> ''::text))");
    assertThat(clients.runPsql("\\dt ven*")).isEqualTo("public|venues|table|turnstile\n");
    assertThat(clients.runPsql("\\di+", "\\l", "\\dn"))
        .contains("public|venues_pkey|index|turnstile|venues", "turnstile|turnstile|UTF8");
    assertThat(
            clients.runPsql(
                "\\pset tuples_only off", "\\pset format aligned", "\\d \"Shows\"", "\\d+ venues"))
        .contains(
            "title    | character varying(20) |           | not null",
            "\"Shows_pkey\" PRIMARY KEY, btree (id)",
            "\"Shows_title_key\" UNIQUE CONSTRAINT, btree (title)",
            "CHECK ((title)::text <> ''::text)",
            "TABLE \"\"Shows\"\" CONSTRAINT \"Shows_venue_id_fkey\" FOREIGN KEY (venue_id) REFERENCES venues(id)");
  }

  @Test
  void psqlCopiesSpreadsheetFiles() throws Exception {
    Path utf8File =
        Files.writeString(
            directory.resolve("utf8.csv"),
            "\ufeffid,name,day\r\n1,\"Zoë, \"\"Z\"\"\nB\",2/3/2024\r\n2,,\r\n");
    Path ansiFile =
        Files.writeString(
            directory.resolve("ansi.csv"),
            "3;5 €;2024-02-29\r\n",
            java.nio.charset.Charset.forName("windows-1252"));
    clients.runPsql(
        "CREATE TABLE guests (id int PRIMARY KEY, name text, day date)",
        "\\copy guests FROM '" + utf8File + "' CSV HEADER");
    CommandResult refusal =
        clients.runClient(
            "psql",
            "-X",
            "-c",
            "\\copy guests FROM '" + ansiFile + "' (FORMAT csv, DELIMITER ';')");
    assertThat(refusal.output())
        .contains("invalid byte sequence", "WIN1252", "COPY guests, line 1");
    clients.runPsql(
        "\\copy guests FROM '" + ansiFile + "' (FORMAT csv, DELIMITER ';', ENCODING 'WIN1252')");
    assertThat(clients.runPsql("\\copy (SELECT * FROM guests ORDER BY id) TO STDOUT CSV"))
        .isEqualTo("1,\"Zoë, \"\"Z\"\"\nB\",2024-02-03\n2,,\n3,5 €,2024-02-29\n");
  }

  @Test
  void pgbenchRunsItsBuiltInScriptsInAllModes() throws Exception {
    clients.runSuccessfully("pgbench", "--initialize", "--foreign-keys", "--quiet");
    for (String mode : List.of("simple", "extended", "prepared")) {
      for (String script : List.of("tpcb-like", "simple-update", "select-only")) {
        assertThat(
                clients.runSuccessfully(
                    "pgbench",
                    "--no-vacuum",
                    "--protocol",
                    mode,
                    "--builtin",
                    script,
                    "--client=2",
                    "--transactions=10",
                    "--max-tries=1000"))
            .contains("processed: 20/20");
      }
    }
    assertThat(
            clients.runPsql(
                "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history"))
        .isEqualTo("120|t\n");
  }

  @Test
  void psycopgWorks() throws Exception {
    TestCluster.requireProgram("/usr/bin/python3 -c 'import psycopg'");
    assertThat(clients.runSuccessfully("/usr/bin/python3", SCRIPT_DIRECTORY + "/check_psycopg.py"))
        .contains("passed");
  }

  @Test
  void nodePostgresWorks() throws Exception {
    TestCluster.requireProgram("test -d " + SCRIPT_DIRECTORY.resolve("node_modules"));
    assertThat(clients.runSuccessfully("node", SCRIPT_DIRECTORY + "/check_node_postgres.js"))
        .contains("passed");
  }

  @Test
  void pgjdbcRoundTripsEveryTypeInTextAndBinary() throws Exception {
    var json = new PGobject();
    json.setType("jsonb");
    json.setValue("{\"a\": 1}");
    List<Object> values =
        List.of(
            true,
            7,
            1L << 40,
            -1.5e-300,
            new BigDecimal("-12345.67890"),
            "O'Hara",
            new byte[] {0, -1},
            UUID.randomUUID(),
            json,
            new PGInterval(1, 2, 3, 4, 5, 6));
    List<Object> temporalValues =
        List.of(
            LocalDate.of(2024, 2, 29),
            LocalDateTime.of(1969, 7, 20, 20, 17, 40, 5000),
            OffsetDateTime.parse("2024-02-29T12:00Z"));
    try (Connection connection = clients.connect(0, SecretsDirectory.ADMIN_USER)) {
      for (Object value : Stream.concat(values.stream(), temporalValues.stream()).toList()) {
        try (PreparedStatement statement = connection.prepareStatement("SELECT ?")) {
          // pgjdbc changes to a named statement and binary results after five executions.
          for (int execution = 0; execution < 7; execution++) {
            statement.setObject(1, value);
            ResultSet result = statement.executeQuery();
            assertThat(result.next()).isTrue();
            assertThat(
                    values.contains(value)
                        ? result.getObject(1)
                        : (Object) result.getObject(1, value.getClass()))
                .isEqualTo(value);
          }
        }
      }
    }
  }

  @Test
  void pgjdbcUsesBatchesCopyFetchSizeAndCancellation() throws Exception {
    try (Connection connection = clients.connect(1, SecretsDirectory.ADMIN_USER);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE java_rows (id int PRIMARY KEY)");
      PreparedStatement insert = connection.prepareStatement("INSERT INTO java_rows VALUES (?)");
      for (int id = 1; id <= 1000; id++) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(1000).containsOnly(1);
      assertThat(
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY java_rows FROM STDIN", new StringReader("1001\n")))
          .isOne();
      connection.setAutoCommit(false);
      statement.setFetchSize(7);
      int rowCount = 0;
      for (ResultSet result = statement.executeQuery("SELECT id FROM java_rows ORDER BY id");
          result.next(); ) {
        assertThat(result.getInt(1)).isEqualTo(++rowCount);
      }
      assertThat(rowCount).isEqualTo(1001);
      statement.setQueryTimeout(1);
      assertThat(getSqlState(() -> statement.execute("SELECT pg_sleep(1000)"))).isEqualTo("57014");
    }
  }

  @Test
  void statementTimeoutEndsAWaitForALockWithoutCommitting() throws Exception {
    try (Connection holder = clients.connect(0, SecretsDirectory.ADMIN_USER);
        Connection waiter = clients.connect(1, SecretsDirectory.ADMIN_USER)) {
      execute(
          holder,
          "CREATE TABLE locked_rows (id int PRIMARY KEY, total int); INSERT INTO locked_rows VALUES (1, 0)");
      execute(holder, "BEGIN; SELECT * FROM locked_rows FOR UPDATE");
      execute(waiter, "SET statement_timeout = '500ms'");
      assertThat(getSqlState(() -> execute(waiter, "SELECT * FROM locked_rows FOR UPDATE")))
          .isEqualTo("57014");
      assertThat(
              getSqlState(() -> execute(waiter, "UPDATE locked_rows SET total = 100 WHERE id = 1")))
          .isEqualTo("57014");
      execute(holder, "COMMIT");
      execute(waiter, "RESET statement_timeout");
      assertThat(queryLong(waiter, "UPDATE locked_rows SET total = total + 1 RETURNING total"))
          .isOne();
    }
  }

  @Test
  void poolSkipsAJoiningNodeAndAutocommitWritesNeverConflict() throws Exception {
    // Its only seed address is its own, so this node stays in the joining state.
    LocalNode joiner = cluster.planNode(NODE_COUNT);
    joiner.startProcess(
        new LocalCluster.NodeOptions(
            List.of(
                "--join",
                joiner.getPeerAddress().toString(),
                "--memory",
                "1GiB",
                "--secrets-dir",
                secrets.path().toString()),
            List.of()));

    try (var pool = new HikariDataSource();
        Connection administrator = clients.connect(0, SecretsDirectory.ADMIN_USER);
        ExecutorService executor = Executors.newFixedThreadPool(8)) {
      TestCluster.waitUntil(
          "the joiner listens",
          () -> "57P03".equals(getSqlState(() -> clients.connect(NODE_COUNT, "writer"))));
      execute(
          administrator,
          "CREATE TABLE counters (id int PRIMARY KEY, total bigint); INSERT INTO counters VALUES (1, 0)");
      String hosts =
          joiner.getSqlAddress()
              + ","
              + cluster.getNode(0).getSqlAddress()
              + ","
              + cluster.getNode(1).getSqlAddress();
      pool.setJdbcUrl(
          clients.formatUrl(hosts)
              + "&loadBalanceHosts=true&hostRecheckSeconds=0&targetServerType=primary");
      pool.setUsername("writer");
      pool.setPassword(secrets.readPassword("writer"));
      Callable<Long> increment =
          () -> {
            try (Connection connection = pool.getConnection()) {
              assertThat(connection.isValid(0)).isTrue();
              return queryLong(
                  connection, "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total");
            }
          };
      Set<Long> totals = new TreeSet<>();
      for (Future<Long> total : executor.invokeAll(Collections.nCopies(400, increment))) {
        totals.add(total.get());
      }
      assertThat(totals).hasSize(400).startsWith(1L).endsWith(400L);
      assertThat(getSqlState(() -> clients.connect(NODE_COUNT, "writer"))).isEqualTo("57P03");
    } finally {
      joiner.kill();
    }
  }

  @Test
  void rolesLimitEachStatement() throws Exception {
    try (Connection administrator = clients.connect(0, SecretsDirectory.ADMIN_USER);
        Connection writer = clients.connect(1, "writer");
        Connection reader = clients.connect(1, "reader")) {
      execute(administrator, "CREATE TABLE notes (id serial PRIMARY KEY)");
      execute(writer, "INSERT INTO notes DEFAULT VALUES");
      for (String statement :
          List.of(
              "DROP TABLE notes",
              "TRUNCATE notes",
              "CREATE INDEX ON notes (id)",
              "ALTER TABLE notes ADD x int")) {
        assertThat(getSqlState(() -> execute(writer, statement))).as(statement).isEqualTo("42501");
      }
      for (String statement :
          List.of(
              "DELETE FROM notes",
              "WITH d AS (DELETE FROM notes RETURNING id) SELECT * FROM d",
              "SELECT * FROM notes FOR UPDATE",
              "SELECT nextval('notes_id_seq')",
              "SELECT pg_catalog.setval('notes_id_seq', 5)",
              "COPY notes FROM STDIN",
              "COPY (DELETE FROM notes RETURNING id) TO STDOUT",
              "SET TRANSACTION READ WRITE; DELETE FROM notes")) {
        assertThat(getSqlState(() -> execute(reader, statement))).as(statement).isEqualTo("42501");
      }
      assertThat(queryLong(reader, "SELECT count(*) FROM notes")).isOne();
    }
  }

  @Test
  void loginNeedsTlsAndTheUsersOwnPassword() throws Exception {
    String url = clients.formatUrl(cluster.getNode(0).getSqlAddress().toString());
    String password = secrets.readPassword("reader");
    assertThat(getSqlState(() -> DriverManager.getConnection(url, "writer", password)))
        .isEqualTo("28P01");
    assertThat(getSqlState(() -> DriverManager.getConnection(url, "unknown", password)))
        .isEqualTo("28P01");
    assertThat(
            getSqlState(
                () ->
                    DriverManager.getConnection(
                        url.replace("verify-full", "disable"), "reader", password)))
        .isEqualTo("28000");
  }

  private static String getSqlState(ThrowingCallable action) {
    SQLException exception = catchThrowableOfType(SQLException.class, action);
    return exception == null ? "no error" : exception.getSQLState();
  }
}
