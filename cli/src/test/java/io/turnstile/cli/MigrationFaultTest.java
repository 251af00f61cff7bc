package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.workload.EpochClock;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.Tasks;
import io.turnstile.workload.check.CheckResult;
import io.turnstile.workload.load.Category;
import io.turnstile.workload.load.ClientGroup;
import io.turnstile.workload.load.Isolation;
import io.turnstile.workload.load.LoadGenerator;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import io.turnstile.workload.sale.SaleOptions;
import io.turnstile.workload.sale.SaleWorkload;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * A real PostgreSQL under the shop moves to Turnstile and back. The writers know both sides, and
 * try the next server after each error, so they find any moment in which both accept writes.
 */
@Execution(ExecutionMode.CONCURRENT)
final class MigrationFaultTest {
  private static final NodeOptions SHORT_COPY_ROUNDS =
      new NodeOptions(List.of(), List.of("-Dturnstile.copyRoundMillis=100"));
  private static final String INSERT_LARGE =
      "INSERT INTO notes (body) SELECT repeat(md5(n::text), 32) FROM generate_series(1, 9000) n";

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path postgresDirectory;

  private LocalCluster cluster;
  private PostgresProcess postgres;

  @Test
  void shopMovesInAndBackWithoutLosingOrRepeatingAWrite() throws Exception {
    try (var process = new PostgresProcess(postgresDirectory)) {
      postgres = process;
      cluster = testCluster.create(4, 3);
      List<LocalNode> nodes = cluster.addNodes(3, SHORT_COPY_ROUNDS);
      var source = SqlEndpoint.parse(postgres.getJdbcUrl(), Map.of());
      new SaleLoader(new SaleLayout(3, 2000), 24 << 20, SaleOptions.Mix.SHOP)
          .load(List.of(source), 2);
      executeOnPostgres(
          """
          CREATE TABLE notes (id serial PRIMARY KEY, body text, tags int[],
            size int GENERATED ALWAYS AS (length(body)) STORED);
          INSERT INTO notes (tags) VALUES ('{{1}}');
          CREATE TABLE drafts (n int); ALTER TABLE drafts REPLICA IDENTITY FULL;
          INSERT INTO drafts VALUES (1), (1)""");
      cluster.waitUntilServing(nodes, TestCluster.TIMEOUT);
      testCluster.waitUntilAllVote();
      List<SqlEndpoint> endpoints = new ArrayList<>(List.of(source));
      for (LocalNode node : nodes) {
        endpoints.add(SqlEndpoint.parse(cluster.getJdbcUrl(node), Map.of()));
      }
      var shop =
          SaleWorkload.create(
              source,
              new SaleOptions(
                  SaleOptions.Mix.SHOP, 400, 16, 30, Optional.empty(), Isolation.SERIALIZABLE));
      // The readers are omitted, because they would read the unfinished copy.
      List<ClientGroup> writers =
          shop.clientGroups().stream().filter(group -> group.category() != Category.READ).toList();
      try (var _ = LoadGenerator.start(endpoints, writers, EpochClock.getSeconds())) {
        waitUntilShopWritesToPostgres();
        copyThroughFaults();
        followPostgresThroughFaults();
        assertThat(runMigration("cutover", "--reverse").assertSuccess()).contains("rows are equal");
        followTurnstileThroughFaults();
        assertThat(runMigration("cutover", "--back").assertSuccess()).contains("rows are equal");
        waitUntilShopWritesToPostgres();
      }
      CheckResult result = shop.check(List.of(source));
      assertThat(result.isPassed()).as(result.describe()).isTrue();
      executeOnPostgres("INSERT INTO notes DEFAULT VALUES");
      assertThat(queryPostgres("SELECT count(*), count(rank), count(flag), count(size) FROM notes"))
          .containsExactly("18002|20|20|18000");
      assertThat(queryPostgres("TABLE drafts")).containsExactly("3");
      assertThat(queryPostgres("SELECT FROM pg_replication_slots")).isEmpty();
      assertThat(queryTurnstile("SELECT FROM pg_replication_slots")).isEmpty();
    }
  }

  private void copyThroughFaults() throws Exception {
    Future<TestCluster.CommandResult> start = Tasks.start("start", () -> runMigration("start"));
    waitUntil(
        "the copy has begun",
        () ->
            start.isDone()
                || !queryTurnstile("SELECT FROM pg_subscription_rel WHERE copied_rows > 0")
                    .isEmpty());
    assertThat(start.isDone()).as(() -> Tasks.getResult(start).output()).isFalse();
    LocalNode worker = waitForWorker();
    worker.kill();
    assertThat(queryTurnstile("SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'"))
        .as("the tables that were unfinished at the kill")
        .isNotEmpty();
    // Turnstile refuses that array, so the copy cannot have ended before the kill.
    executeOnPostgres("UPDATE notes SET tags = NULL");
    restart(worker);
    Tasks.getResult(start).assertSuccess();
  }

  private void followPostgresThroughFaults() throws Exception {
    executeOnPostgres(INSERT_LARGE);
    LocalNode worker = waitForWorker();
    // The paused worker continues after another has taken over, with changes that it has received.
    worker.sendSignal("STOP");
    executeOnPostgres("SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
    String lsn = queryPostgres("SELECT pg_current_wal_flush_lsn()").getFirst();
    waitUntil(
        "another node continues",
        () ->
            !queryPostgres(
                    "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn > '" + lsn + "'")
                .isEmpty());
    worker.sendSignal("CONT");
    cluster.waitUntilServing(List.of(worker), TestCluster.TIMEOUT);
    executeOnPostgres("UPDATE notes SET id = -id WHERE id % 1000 = 1");
    executeOnPostgres("TRUNCATE drafts; INSERT INTO drafts VALUES (2)");
    executeOnPostgres(
        "ALTER TABLE notes ADD rank int; UPDATE notes SET rank = id WHERE id BETWEEN 2 AND 21");
    waitUntil(
        "the metrics show that the column is missing",
        () ->
            testCluster
                .fetchPage(worker, "/metrics")
                .body()
                .matches(
                    "(?s).*subscription_failures\\{subscription=\"turnstile_migration\"} [1-9].*"));
    executeOnTurnstile("ALTER TABLE notes ADD rank int");
    killAndRestart(testCluster.waitForSequencer());
    postgres.crashAndRestart();
    waitUntilShopWritesToPostgres();
  }

  private void followTurnstileThroughFaults() throws Exception {
    // Its keys come from the sequence, which the cutover has advanced.
    executeOnTurnstile(INSERT_LARGE);
    waitUntil("PostgreSQL follows", () -> !listSenders().isEmpty());
    killAndRestart(findNode(listSenders().getFirst()));
    executeOnTurnstile("UPDATE notes SET id = -id WHERE id % 1000 = 2");
    executeOnTurnstile("TRUNCATE drafts; INSERT INTO drafts VALUES (3)");
    executeOnPostgres("ALTER TABLE notes ADD flag bool");
    executeOnTurnstile(
        "ALTER TABLE notes ADD flag bool; UPDATE notes SET flag = true WHERE rank > 0");
    killAndRestart(testCluster.waitForSequencer());
    postgres.crashAndRestart();
    long auditCount = Long.parseLong(queryTurnstile("SELECT count(*) FROM audit").getFirst());
    waitUntil(
        "the shop writes to Turnstile",
        () ->
            !queryTurnstile("SELECT FROM audit OFFSET " + (auditCount + 100) + " LIMIT 1")
                .isEmpty());
  }

  private void waitUntilShopWritesToPostgres() throws Exception {
    long auditCount = Long.parseLong(queryPostgres("SELECT count(*) FROM audit").getFirst());
    waitUntil(
        "the shop writes to PostgreSQL",
        () ->
            !queryPostgres("SELECT FROM audit OFFSET " + (auditCount + 100) + " LIMIT 1")
                .isEmpty());
  }

  private List<String> listSenders() throws Exception {
    return queryTurnstile("SELECT node_id FROM pg_replication_slots WHERE active");
  }

  private LocalNode waitForWorker() throws Exception {
    List<String> nodeIds = new ArrayList<>();
    waitUntil(
        "the subscription has a worker",
        () ->
            nodeIds.addAll(
                queryTurnstile("SELECT node_id FROM pg_stat_subscription WHERE node_id > 0")));
    return findNode(nodeIds.getFirst());
  }

  private LocalNode findNode(String nodeId) {
    return cluster.getNodes().stream()
        .filter(node -> testCluster.getStatus(node).nodeId() == Integer.parseInt(nodeId))
        .findAny()
        .orElseThrow();
  }

  private void killAndRestart(LocalNode node) throws Exception {
    node.kill();
    restart(node);
  }

  private void restart(LocalNode node) throws Exception {
    cluster.startNode(node, SHORT_COPY_ROUNDS);
    cluster.waitUntilServing(List.of(node), TestCluster.TIMEOUT);
    testCluster.waitUntilAllVote();
  }

  private TestCluster.CommandResult runMigration(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("migrate"));
    command.addAll(List.of(arguments));
    command.add("--source=" + postgres.getConnectionString());
    command.add(
        "--target=postgresql://%s:%s@%s/turnstile?sslmode=require"
            .formatted(
                SecretsDirectory.ADMIN_USER,
                cluster.getSecrets().orElseThrow().readPassword(SecretsDirectory.ADMIN_USER),
                cluster.getNodes().stream()
                    .map(node -> node.getSqlAddress().toString())
                    .collect(Collectors.joining(","))));
    return TestCluster.runCommand(command.toArray(String[]::new));
  }

  private Connection connectToTurnstile() throws Exception {
    return testCluster.connect(
        cluster.getNodes().stream().filter(LocalNode::isRunning).findFirst().orElseThrow());
  }

  private List<String> queryTurnstile(String sql) throws Exception {
    try (Connection connection = connectToTurnstile()) {
      return query(connection, sql);
    }
  }

  private void executeOnTurnstile(String sql) throws Exception {
    try (Connection connection = connectToTurnstile()) {
      Queries.execute(connection, sql);
    }
  }

  private List<String> queryPostgres(String sql) throws SQLException {
    try (Connection connection = postgres.connect()) {
      return query(connection, sql);
    }
  }

  private void executeOnPostgres(String sql) throws SQLException {
    try (Connection connection = postgres.connect()) {
      Queries.execute(connection, sql);
    }
  }
}
