package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.workload.Queries;
import io.turnstile.workload.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** An operator finds and ends a blocker on another node. Node 0 is the only voter. */
final class SessionActivityTest {
  private static final String ADMIN = "turnstile";
  private static final String LOCK_SEAT = "BEGIN; SELECT * FROM seats FOR UPDATE";
  private static final String SELL_SEAT = "UPDATE seats SET status = 'sold'";
  private static final String SUCCESS = "00000";

  private static ClientCluster clients;
  private final List<Connection> connections = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    clients = new ClientCluster(directory, "--log-min-duration-statement", "200ms");
    clients.runPsql(
        "CREATE TABLE seats (id int PRIMARY KEY, status text)",
        "INSERT INTO seats VALUES (1, 'available')");
  }

  @AfterAll
  static void stopCluster() {
    clients.getCluster().close();
  }

  @AfterEach
  void closeConnections() {
    connections.forEach(Queries::discard);
  }

  @Test
  void runbookFindsAndEndsTheHolderOfARow() throws Exception {
    Connection holder = connect(1, "writer");
    Connection waiter = connect(0, "writer");
    long holderId = getProcessId(holder);
    long waiterId = getProcessId(waiter);
    Queries.execute(holder, "SET turnstile.idle_lock_timeout = 0");
    Queries.execute(holder, "SET application_name = 'box office'");
    Queries.execute(holder, LOCK_SEAT);
    Future<String> sale = startBlockedStatement(waiter, SELL_SEAT, holderId);

    assertThat(clients.runPsql(readRunbookQuery()))
        .matches(
            holderId
                + "\\|2\\|writer\\|box office\\|idle in transaction\\|[0-9:.]+\\|1\\| ?SELECT \\* FROM seats FOR UPDATE\n");
    assertThat(
            query(
                connect(1, ADMIN),
                """
                SELECT concat_ws(',', w.pid, h.pid, w.mode, h.mode, a.state, a.wait_event, a.query)
                FROM pg_locks w JOIN pg_locks h USING (locktype, transactionid)
                JOIN pg_stat_activity a ON a.pid = w.pid
                WHERE h.granted AND NOT w.granted"""))
        .isEqualTo(
            "%d,%d,ShareLock,ExclusiveLock,active,transactionid,%s", waiterId, holderId, SELL_SEAT);

    assertThat(clients.runPsql("SELECT pg_terminate_backend(" + holderId + ", 60000)"))
        .isEqualTo("t\n");
    assertThat(sale.get()).isEqualTo(SUCCESS);
    assertThat(tryExecute(holder, "COMMIT")).isEqualTo("57P01");
    assertThat(clients.runPsql("SELECT pg_terminate_backend(" + holderId + ")"))
        .isEqualTo("WARNING:  no session has pid " + holderId + "\nf\n");
  }

  @Test
  void waiterForAnAdvisoryLockCanBeCanceledOrTerminatedFromAnotherNode() throws Exception {
    Connection holder = connect(0, "writer");
    Connection waiter = connect(1, "writer");
    long holderId = getProcessId(holder);
    long waiterId = getProcessId(waiter);
    Queries.execute(holder, "SELECT pg_advisory_lock_shared(7, 8)");

    Future<String> wait = startBlockedStatement(waiter, "SELECT pg_advisory_lock(7, 8)", holderId);
    assertThat(
            query(
                holder,
                """
                SELECT string_agg(concat_ws(',', pid, classid, objid, objsubid, mode, granted), ' ' ORDER BY granted)
                FROM pg_locks WHERE locktype = 'advisory' AND classid = 7"""))
        .isEqualTo("%d,7,8,2,ExclusiveLock,f %d,7,8,2,ShareLock,t", waiterId, holderId);
    assertThat(query(holder, "SELECT pg_cancel_backend(" + waiterId + ")")).isEqualTo("t");
    assertThat(wait.get()).isEqualTo("57014");

    wait = startBlockedStatement(waiter, "SELECT pg_advisory_lock(7, 8)", holderId);
    assertThat(query(holder, "SELECT pg_terminate_backend(" + waiterId + ")")).isEqualTo("t");
    assertThat(wait.get()).isEqualTo("57P01");
  }

  @Test
  void cycleOfAnAdvisoryAndARowLockFailsTheAdvisoryWaiter() throws Exception {
    Connection rowHolder = connect(0, "writer");
    Connection advisoryHolder = connect(1, "writer");
    long rowHolderId = getProcessId(rowHolder);
    // Otherwise the idle holder could lose its row lock before the cycle closes.
    Queries.execute(rowHolder, "SET turnstile.idle_lock_timeout = '10min'");
    Queries.execute(rowHolder, LOCK_SEAT);
    Queries.execute(advisoryHolder, "SELECT pg_advisory_lock(9)");
    Future<String> rowWait = startBlockedStatement(advisoryHolder, LOCK_SEAT, rowHolderId);
    Queries.execute(rowHolder, "SET lock_timeout = '100s'");
    assertThat(tryExecute(rowHolder, "SELECT pg_advisory_xact_lock(9)")).isEqualTo("40P01");
    Queries.execute(rowHolder, "ROLLBACK");
    assertThat(rowWait.get()).isEqualTo(SUCCESS);
  }

  @Test
  void cycleOfAnAdvisoryLockAndAnOnlineChangeFailsTheAdvisoryWaiter() throws Exception {
    Connection tableHolder = connect(0, ADMIN);
    Connection advisoryHolder = connect(1, ADMIN);
    long tableHolderId = getProcessId(tableHolder);
    Queries.execute(
        tableHolder, "CREATE TABLE venues (id int, size int); INSERT INTO venues VALUES (1, 1)");
    Queries.execute(
        tableHolder, "SET turnstile.idle_lock_timeout = '10min'; SET statement_timeout = '100s'");
    Queries.execute(tableHolder, "BEGIN; CREATE INDEX ON venues (size)");
    Queries.execute(advisoryHolder, "SET lock_timeout = '200s'; SELECT pg_advisory_lock(19)");
    Future<String> change =
        startBlockedStatement(
            advisoryHolder, "ALTER TABLE venues ADD PRIMARY KEY (id)", tableHolderId);
    // Not 40P01, because the declaration has changed a definition that the victim has read.
    assertThat(tryExecute(tableHolder, "SELECT pg_advisory_xact_lock(19)")).isEqualTo("40001");
    Queries.execute(tableHolder, "ROLLBACK");
    assertThat(change.get()).isEqualTo(SUCCESS);
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT * FROM stock WHERE id = 1 FOR UPDATE NOWAIT, 55P03, 00000",
    "SET LOCAL lock_timeout = 50; UPDATE stock SET amount = 5 WHERE id < 2, 55P03, 00000",
    "SET LOCAL statement_timeout = 500; SELECT * FROM stock FOR UPDATE, 57014, 00000",
    "SELECT nextval('tickets') + (SELECT amount FROM stock WHERE id = 1 FOR UPDATE NOWAIT), 55P03, 40001",
    "SELECT 1 / amount FROM stock WHERE id = 1, 22012, 40001"
  })
  void readsOfAFailedStatementConflictOnlyIfItsErrorIsAResult(
      String statement, String expectedState, String expectedCommitState) throws Exception {
    Connection holder = connect(0, ADMIN);
    Connection buyer = connect(1, ADMIN);
    Queries.execute(
        holder,
        "DROP TABLE IF EXISTS stock; CREATE TABLE stock (id int PRIMARY KEY, amount int); INSERT INTO stock VALUES (1, 0), (2, 0); SET turnstile.idle_lock_timeout = '10min'");
    Queries.execute(holder, "CREATE SEQUENCE IF NOT EXISTS tickets");
    Queries.execute(holder, "BEGIN; UPDATE stock SET amount = 1 WHERE id = 1");
    Queries.execute(buyer, "BEGIN; UPDATE stock SET amount = 1 WHERE id = 2; SAVEPOINT a");
    assertThat(tryExecute(buyer, statement)).isEqualTo(expectedState);
    Queries.execute(buyer, "ROLLBACK TO a");
    Queries.execute(holder, "COMMIT");
    assertThat(tryExecute(buyer, "COMMIT")).isEqualTo(expectedCommitState);
  }

  @Test
  void firstLockingStatementDoesNotConflictWithItsOwnNextval() throws Exception {
    clients.runPsql(
        "CREATE SEQUENCE ranges ORDER; CREATE TABLE quotas (id int PRIMARY KEY); INSERT INTO quotas VALUES (1)");

    clients.runPsql(
        "BEGIN",
        "SELECT setval('ranges', nextval('ranges') + 50) FROM quotas WHERE id = 1 FOR UPDATE",
        "COMMIT");

    assertThat(Queries.queryLong(connect(0, ADMIN), "SELECT nextval('ranges')")).isEqualTo(52);
  }

  @Test
  void setvalInABlockRevokesTheValuesThatAnotherNodeHasReserved() throws Exception {
    Connection setter = connect(0, ADMIN);
    Connection other = connect(1, ADMIN);
    Queries.execute(other, "CREATE SEQUENCE receipts");
    assertThat(Queries.queryLong(other, "SELECT nextval('receipts')")).isEqualTo(1);
    Queries.execute(setter, "BEGIN; SELECT setval('receipts', 1)");
    assertThat(Queries.queryLong(setter, "SELECT nextval('receipts')")).isEqualTo(2);

    assertThat(Queries.queryLong(other, "SELECT nextval('receipts')")).isGreaterThan(2);

    assertThatThrownBy(() -> Queries.execute(setter, "COMMIT"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
  }

  @Test
  void userNeitherSeesNorSignalsTheSessionsOfOthers() throws Exception {
    Connection writer = connect(1, "writer");
    long writerId = getProcessId(writer);
    for (int nodeIndex = 0; nodeIndex < ClientCluster.NODE_COUNT; nodeIndex++) {
      Connection reader = connect(nodeIndex, "reader");
      assertThat(
              query(
                  reader,
                  "SELECT concat_ws(',', usename, state, client_addr, query_start, query)"
                      + " FROM pg_stat_activity WHERE pid = "
                      + writerId))
          .isEqualTo("writer,<insufficient privilege>");
      for (String function : List.of("pg_cancel_backend", "pg_terminate_backend")) {
        assertThat(tryExecute(reader, "SELECT " + function + "(" + writerId + ")"))
            .isEqualTo("42501");
      }
    }
    assertThat(tryExecute(writer, "SET log_min_duration_statement = -1")).isEqualTo("42501");
    assertThat(getProcessId(writer)).isEqualTo(writerId);
  }

  @Test
  void pausedNodeGivesAWarningInsteadOfAHang() throws Exception {
    long pausedId = getProcessId(connect(1, "writer"));
    LocalNode paused = clients.getCluster().getNode(1);
    paused.sendSignal("STOP");
    try {
      assertThat(clients.runPsql("SELECT DISTINCT node_id FROM pg_stat_activity"))
          .isEqualTo("WARNING:  node 2 did not answer, so its sessions and locks are missing\n1\n");
      assertThat(tryExecute(connect(0, ADMIN), "SELECT pg_cancel_backend(" + pausedId + ")"))
          .isEqualTo("55000");
    } finally {
      paused.sendSignal("CONT");
    }
    waitUntil(
        "both nodes answer",
        () ->
            clients
                .runPsql("SELECT count(*) FROM pg_stat_activity WHERE pid = " + pausedId)
                .equals("1\n"));
  }

  @Test
  void idleHolderLearnsThatItLostItsRowLocksAndKeepsItsAdvisoryLock() throws Exception {
    Connection holder = connect(1, "writer");
    Connection other = connect(0, "writer");
    Queries.execute(holder, "SET turnstile.idle_lock_timeout = 1; SELECT pg_advisory_lock(1)");
    Queries.execute(holder, LOCK_SEAT);
    // It changes nothing, so no validation would notice it.
    Queries.execute(other, LOCK_SEAT);
    Queries.execute(other, "COMMIT");

    assertThatThrownBy(() -> Queries.execute(holder, "COMMIT"))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"))
        .hasMessageContaining("lost its row locks", "turnstile.idle_lock_timeout");
    assertThat(query(other, "SELECT pg_try_advisory_lock(1)")).isEqualTo("f");
  }

  @Test
  void holderThatStallsInsideCopyCountsAsIdle() throws Exception {
    Connection holder = connect(1, "writer");
    Queries.execute(holder, "SET turnstile.idle_lock_timeout = 1");
    Queries.execute(holder, LOCK_SEAT);
    CopyIn copy = holder.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY seats FROM STDIN");
    Queries.execute(connect(0, "writer"), SELL_SEAT);
    copy.endCopy();
    assertThat(tryExecute(holder, "COMMIT")).isEqualTo("40001");
  }

  @Test
  void slowStatementIsLoggedOnOneLineWithoutItsParameters() throws Exception {
    Connection connection = connect(0, ADMIN);
    long processId = getProcessId(connection);
    Queries.queryLong(
        connection,
        "SELECT length(?)\nFROM (SELECT pg_sleep(0.2)::text) s (v) WHERE v = ''",
        "secret");
    Queries.execute(connection, "SET log_min_duration_statement = '1h'");
    Queries.execute(connection, "SELECT pg_sleep(0.21)");
    Queries.execute(connection, "SET log_min_duration_statement = 0");
    Queries.execute(connection, "SELECT 'last'");

    Path logFile = clients.getCluster().getNode(0).getLogFile();
    waitUntil("the last statement is logged", () -> Files.readString(logFile).contains("'last'"));
    assertThat(Files.readString(logFile))
        .containsPattern(
            "Slow statement: durationMillis=[0-9]{3,} pid="
                + processId
                + " user=\"turnstile\" application=\".*\" statement=\"SELECT length\\(\\$1\\)\\\\nFROM")
        .doesNotContain("\"secret", "pg_sleep(0.21)");
  }

  @Test
  void statementTotalsCoverAllNodesAndHideTheTextsOfOtherUsers() throws Exception {
    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      Queries.execute(connect(nodeIndex, "writer"), "SELECT 'a' AS counted FROM seats");
    }
    String totals =
        "SELECT string_agg(calls || '/' || rows, ' ') FROM pg_stat_statements WHERE query = 'SELECT $1 AS counted FROM seats'";
    assertThat(query(connect(0, ADMIN), totals)).isEqualTo("2/2");
    assertThat(query(connect(1, "writer"), totals)).isEqualTo("2/2");
    Connection reader = connect(1, "reader");
    assertThat(
            query(
                reader,
                "SELECT string_agg(DISTINCT concat(query, queryid), ' ') FROM pg_stat_statements WHERE usename = 'writer'"))
        .isEqualTo("<insufficient privilege>");
    assertThat(tryExecute(reader, "SELECT pg_stat_statements_reset()")).isEqualTo("42501");
    Queries.execute(connect(1, ADMIN), "SELECT pg_stat_statements_reset()");
    assertThat(query(connect(1, ADMIN), totals)).isNull();
  }

  @Test
  void loginsAndSchemaChangesAreLoggedWithoutStrings() throws Exception {
    Connection connection = connect(1, ADMIN);
    long processId = getProcessId(connection);
    Queries.execute(connection, "BEGIN; DROP TABLE IF EXISTS audited; ROLLBACK");
    String longStatement = "DROP TABLE IF EXISTS " + "absent, ".repeat(200) + "last_absent";
    Queries.execute(connection, "BEGIN; " + longStatement + "; ROLLBACK");
    Queries.execute(connection, "CREATE TABLE audited (pin varchar(9) DEFAULT 'hidden') -- hidden");

    Path logFile = clients.getCluster().getNode(1).getLogFile();
    waitUntil(
        "the commit is logged",
        () -> Files.readString(logFile).contains("Schema changes committed: pid=" + processId));
    assertThat(
            Files.readAllLines(logFile).stream()
                .filter(
                    line -> line.contains("pid=" + processId) && !line.contains("Slow statement"))
                .collect(Collectors.joining("\n")))
        .containsSubsequence(
            "Login: pid=",
            "user=\"turnstile\"",
            "client=127.0.0.1:",
            "statement=\"DROP TABLE IF EXISTS audited\"",
            "ended without a confirmed commit",
            longStatement,
            "statement=\"CREATE TABLE audited (pin varchar(9) DEFAULT $1)\"",
            "committed")
        .doesNotContain("hidden");
  }

  @Test
  void sizesCoverTheRowsAndIndexEntriesOfATable() throws Exception {
    clients.runPsql(
        "CREATE TABLE sized (id int PRIMARY KEY, token uuid UNIQUE, body text)",
        "INSERT INTO sized SELECT g, gen_random_uuid(), md5(g::text) || md5((-g)::text) FROM generate_series(1, 20000) g",
        "VACUUM FULL sized");
    // The random bytes of each row and of each entry cannot be compressed.
    waitUntil(
        "the rows are in table files",
        () ->
            clients
                .runPsql(
                    "SELECT pg_table_size('sized') BETWEEN 20000 * 48 AND 20000 * 200, pg_indexes_size('sized') BETWEEN 20000 * 14 AND 20000 * 48")
                .equals("t|t\n"));
    assertThat(
            clients.runPsql(
                "SELECT pg_relation_size('sized_token_key') > 0, pg_relation_size('sized_pkey'), pg_total_relation_size('sized') > pg_table_size('sized'), pg_database_size('turnstile') > pg_table_size('sized'), pg_table_size(1)"))
        .isEqualTo("t|0|t|t|\n");
  }

  @Test
  void postgresExporterScrapesWithoutErrors() throws Exception {
    TestCluster.requireProgram("command -v prometheus-postgres-exporter");
    assertThat(
            clients.runSuccessfully(
                "bash",
                ClientCluster.SCRIPT_DIRECTORY.resolve("scrape_exporter.sh").toString(),
                Integer.toString(LocalCluster.findFreeBasePort(1))))
        .contains(
            "\npg_up 1\n",
            "\npg_exporter_last_scrape_error 0\n",
            "\npg_stat_database_xact_commit{",
            "\npg_database_size_bytes{")
        .doesNotContain("level=error")
        .doesNotContainPattern("collector_success.* 0\n");
  }

  private static String readRunbookQuery() throws Exception {
    String runbook =
        Files.readString(Path.of(System.getProperty("turnstile.home"), "docs", "operations.md"));
    int start = runbook.indexOf("SELECT pid, node_id");
    return runbook.substring(start, runbook.indexOf(';', start));
  }

  /** Returns the statement's SQLSTATE, once the session {@code holderId} blocks it. */
  private Future<String> startBlockedStatement(Connection waiter, String sql, long holderId)
      throws Exception {
    String blockerQuery = "SELECT pg_blocking_pids(" + getProcessId(waiter) + ")";
    Future<String> sqlState = Tasks.start("waiter", () -> tryExecute(waiter, sql));
    Connection observer = connect(1, "reader");
    waitUntil(
        "the statement waits", () -> query(observer, blockerQuery).equals("{" + holderId + "}"));
    return sqlState;
  }

  private Connection connect(int nodeIndex, String user) throws Exception {
    connections.add(clients.connect(nodeIndex, user));
    return connections.getLast();
  }

  private static long getProcessId(Connection connection) throws SQLException {
    return Queries.queryLong(connection, "SELECT pg_backend_pid()");
  }

  private static String query(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).as(sql).isTrue();
      return rows.getString(1);
    }
  }

  private static String tryExecute(Connection connection, String sql) {
    try {
      Queries.execute(connection, sql);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
