package io.turnstile.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.Queries;
import io.turnstile.workload.Tasks;
import java.io.StringReader;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;

/** Clients use all kinds of memory at once, on a node whose heap is 384 MiB. */
@Execution(ExecutionMode.CONCURRENT)
final class MemoryLimitTest {
  private interface Client {
    void run(Connection connection) throws Exception;
  }

  private static final int CLIENTS_PER_KIND = 8;
  private static final List<String> MEMORY_STATES = List.of("53200", "54000");

  @RegisterExtension final TestCluster testCluster = new TestCluster();
  private final List<Connection> connections = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeConnections() {
    connections.forEach(Queries::discard);
    connections.clear();
  }

  @Test
  void refusesClientsThatFillEveryBudgetAndThenTakesALargeTransaction() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, "CREATE TABLE document (id bigserial PRIMARY KEY, body text)");
      Queries.execute(connection, "CREATE TABLE number (id bigserial PRIMARY KEY, value int)");

      // Each kind keeps what it has taken, so the later ones meet a heap that is already full.
      assertThat(runClients(node, MemoryLimitTest::holdPreparedLiterals)).contains("53200");
      assertThat(runClients(node, client -> insertBehindSavepoints(client, 64))).contains("54000");
      assertThat(runClients(node, MemoryLimitTest::holdSortedRows)).contains("53200");
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM document")).isZero();
      closeConnections();
      TestCluster.waitUntil(
          "a transaction of 64 MiB commits",
          () -> runClient(node, MemoryLimitTest::commitLargeTransaction).isEmpty());
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM document"))
          .isEqualTo(64 << 10);

      assertThat(runClients(node, MemoryLimitTest::copyNumbers)).isEmpty();
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM number"))
          .isEqualTo(CLIENTS_PER_KIND * 200_000);
    }
  }

  @Test
  void commitsLargeTransactionBesideOverlappingCursors() throws Exception {
    try (Connection connection = testCluster.connect(testCluster.start(1).getNode(0))) {
      Queries.execute(connection, "CREATE TABLE document (id int PRIMARY KEY, body text)");
      connection.setAutoCommit(false);
      for (int id = 0; id < 200; id++) {
        Queries.execute(
            connection, "INSERT INTO document VALUES (" + id + ", repeat('x', 500000))");
        Queries.execute(
            connection,
            "DECLARE c" + id + " CURSOR FOR SELECT count(*) FROM document WHERE id >= " + id);
        if (id > 0) {
          assertThat(Queries.queryLong(connection, "FETCH 1 c" + (id - 1))).isOne();
          Queries.execute(connection, "CLOSE c" + (id - 1));
        }
      }
      connection.commit();
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM document")).isEqualTo(200);
    }
  }

  @Test
  void stagesLargeTransactionBesideExhaustedLockingCursors() throws Exception {
    try (Connection connection = testCluster.connect(testCluster.start(1).getNode(0))) {
      Queries.execute(connection, "CREATE TABLE document (id int PRIMARY KEY, body text)");
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");
      Queries.execute(connection, "INSERT INTO seat VALUES (1), (2), (3)");
      connection.setAutoCommit(false);
      for (int id = 0; id < 200; id++) {
        Queries.execute(
            connection,
            "DECLARE c" + id + " CURSOR FOR SELECT id FROM seat ORDER BY id LIMIT 2 FOR UPDATE");
        Queries.execute(connection, (id == 11 ? "MOVE 1 c" : "MOVE ALL c") + id);
        Queries.execute(
            connection, "INSERT INTO document VALUES (" + id + ", repeat('x', 500000))");
      }

      Queries.execute(connection, "DELETE FROM seat WHERE id = 2");
      assertThat(Queries.queryLong(connection, "FETCH 1 c11")).isEqualTo(3);
    }
  }

  @Test
  void lockingCursorReplacesChangedRowsBesideLargeWrites() throws Exception {
    try (Connection connection = testCluster.connect(testCluster.start(1).getNode(0))) {
      Queries.execute(connection, "CREATE TABLE document (id int PRIMARY KEY, body text)");
      Queries.execute(connection, "CREATE TABLE seat (id int PRIMARY KEY)");
      connection.setAutoCommit(false);
      Queries.execute(connection, "INSERT INTO seat SELECT generate_series(1, 2000)");
      for (int id = 0; id < 50; id++) {
        Queries.execute(
            connection,
            "DECLARE c%d CURSOR FOR SELECT id FROM seat ORDER BY id LIMIT %d FOR UPDATE"
                .formatted(id, id == 10 ? 5000 : 1));
        Queries.execute(
            connection, "INSERT INTO document VALUES (" + id + ", repeat('x', 1000000))");
      }
      Queries.execute(connection, "UPDATE seat SET id = id WHERE id < 1000");
      assertThat(Queries.queryLong(connection, "FETCH 1 c9")).isEqualTo(1000);

      Queries.execute(connection, "DELETE FROM seat WHERE id < 2000");
      assertThat(Queries.queryLong(connection, "FETCH ALL c10")).isEqualTo(2000);
      assertThat(Queries.queryLong(connection, "FETCH 1 c11")).isEqualTo(2000);
    }
  }

  @Test
  void refusesCursorsThatHoldLargeRows() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    try (Connection connection = testCluster.connect(node)) {
      Queries.execute(connection, "CREATE TABLE document (id bigserial PRIMARY KEY, body text)");
      Queries.execute(
          connection,
          "INSERT INTO document (body) SELECT repeat('x', 2000000) FROM generate_series(1, 16)");
      String query = "SELECT length(body) FROM document";
      assertThat(runClients(node, client -> holdCursors(client, query, 100))).contains("53200");
      closeConnections();
      TestCluster.waitUntil(
          "a large row is read",
          () ->
              runClient(node, client -> Queries.execute(client, "SELECT * FROM document LIMIT 1"))
                  .isEmpty());
    }
  }

  @Test
  void refusesLargeValuesThatManyConnectionsBuildAtOnce() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    while (connections.size() < 64) {
      assertThat(runClients(node, _ -> {})).isEmpty();
    }
    String columns =
        IntStream.range(0, 100).mapToObj("part_%d text"::formatted).collect(joining(","));
    Queries.execute(
        connections.getFirst(),
        "CREATE TABLE document (body text); INSERT INTO document VALUES (repeat('x', 8000000));"
            + " CREATE TABLE part (%s); CREATE INDEX ON part (part_0, part_1)".formatted(columns));
    String bodies = String.join(",", Collections.nCopies(100, "body")) + " FROM document";
    for (String statement :
        List.of(
            "SELECT length(body), pg_sleep(0.5) FROM document",
            "SELECT length(repeat('€', 16000000)), pg_sleep(0.5)",
            "SELECT length(max(body || n)) FROM document, generate_series(1, 100) n GROUP BY n",
            "SELECT 1 FROM part WHERE part_0 = repeat('x', 100000)"
                + " AND part_1 = ANY(ARRAY(SELECT generate_series(1, 9000)::text))",
            "SELECT length('€'::char(10000000)), pg_sleep(0.5)",
            "SELECT array_agg(n ORDER BY body || n) FROM document, generate_series(1, 100) n",
            "COPY (SELECT " + bodies + ") TO STDOUT",
            "INSERT INTO part SELECT " + bodies)) {
      List<Optional<String>> states =
          Tasks.mapInParallel(
              connections, each -> runClient(each, client -> executeOrExport(client, statement)));
      assertThat(states).as(statement).contains(Optional.of("53200"));
    }
    assertThat(Queries.queryLong(connections.getFirst(), "SELECT length(body) FROM document"))
        .isEqualTo(8_000_000);
  }

  @Test
  void refusesExpressionsWhoseValuesExceedTheHeap() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    String values = String.join(",", Collections.nCopies(60, "repeat('x', 16000000)"));
    for (String expression :
        List.of(
            values,
            "length(greatest(" + values + "))",
            "cardinality(ARRAY[" + values + "])",
            "('[' || repeat('1,', 7000000) || '1]')::jsonb IS NULL",
            "('[' || repeat('1e100000,', 20000) || '1]')::jsonb::text IS NULL",
            "cardinality(('{' || repeat('1,', 7000000) || '1}')::text[])")) {
      assertThat(runClients(node, client -> Queries.execute(client, "SELECT " + expression)))
          .as(expression)
          .hasSize(CLIENTS_PER_KIND);
      closeConnections();
    }
    try (Connection connection = testCluster.connect(node)) {
      assertThat(Queries.queryLong(connection, "SELECT length(upper(repeat('x', 16000000)))"))
          .isEqualTo(16_000_000);
    }
  }

  /** Each cursor and each savepoint is below the size from which it alone would be charged. */
  @Test
  void refusesManySmallCursorsAndSavepoints() throws Exception {
    LocalNode node = testCluster.start(1).getNode(0);
    String query = "SELECT repeat('x', 1000) || n FROM generate_series(1, 70) n ORDER BY 1";
    assertThat(runClients(node, client -> holdCursors(client, query, 990))).contains("53200");
    closeConnections();
    assertThat(runClients(node, MemoryLimitTest::holdSettingsInSavepoints)).contains("53200");
  }

  private static void executeOrExport(Connection connection, String statement) throws Exception {
    if (statement.startsWith("COPY")) {
      connection.unwrap(PGConnection.class).getCopyAPI().copyOut(statement, Writer.nullWriter());
    } else {
      Queries.execute(connection, statement);
    }
  }

  private static void holdSettingsInSavepoints(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    for (int i = 0; i < 20_000; i++) {
      Queries.execute(connection, "SAVEPOINT step; SET custom.name%d = '%d'".formatted(i % 200, i));
    }
  }

  /** Returns the SQLSTATEs of the clients that were refused. The others stay connected. */
  private List<String> runClients(LocalNode node, Client client) {
    return Tasks.mapInParallel(
            Collections.nCopies(CLIENTS_PER_KIND, client), each -> runClient(node, each))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> runClient(LocalNode node, Client client) {
    try {
      Connection connection = testCluster.connect(node);
      connections.add(connection);
      return runClient(connection, client);
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static Optional<String> runClient(Connection connection, Client client) {
    try {
      client.run(connection);
      return Optional.empty();
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.toString()).isIn(MEMORY_STATES);
      return Optional.of(e.getSQLState());
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static void holdPreparedLiterals(Connection connection) throws SQLException {
    for (int i = 0; i < 200; i++) {
      var statement =
          connection.prepareStatement("SELECT " + i + " IN (" + "1,".repeat(8000) + "1)");
      statement.unwrap(org.postgresql.PGStatement.class).setPrepareThreshold(1);
      statement.execute();
    }
  }

  private static void insertBehindSavepoints(Connection connection, int sizeMebibytes)
      throws SQLException {
    connection.setAutoCommit(false);
    for (int i = 0; i < 4 * sizeMebibytes; i++) {
      Queries.execute(connection, "SAVEPOINT step");
      Queries.execute(
          connection,
          "INSERT INTO document (body) SELECT repeat('x', 1024) FROM generate_series(1, 256)");
    }
  }

  private static void commitLargeTransaction(Connection connection) throws SQLException {
    try (connection) {
      insertBehindSavepoints(connection, 64);
      connection.commit();
    }
  }

  private static void holdSortedRows(Connection connection) throws SQLException {
    holdCursors(
        connection,
        "SELECT repeat('x', 1000) || n FROM generate_series(1, 2000) n ORDER BY 1",
        100);
  }

  private static void holdCursors(Connection connection, String query, int cursorCount)
      throws SQLException {
    connection.setAutoCommit(false);
    for (int i = 0; i < cursorCount; i++) {
      var statement = connection.createStatement();
      statement.setFetchSize(1);
      statement.execute(query);
    }
  }

  private static void copyNumbers(Connection connection) throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY number (value) FROM STDIN", new StringReader("1\n".repeat(200_000)));
  }
}
