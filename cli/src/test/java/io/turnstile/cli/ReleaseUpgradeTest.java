package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.runCommand;
import static io.turnstile.cli.TestCluster.runProcess;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.fault.ClientLoad;
import io.turnstile.runtime.Release;
import io.turnstile.workload.Queries;
import io.turnstile.workload.SqlEndpoint;
import io.turnstile.workload.sale.SaleLayout;
import io.turnstile.workload.sale.SaleLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster of the real {@link PreviousRelease} under load. That release begins a
 * subscription, a slot and an archive, and each step passes one more row through all three.
 */
final class ReleaseUpgradeTest {
  private static final NodeOptions CURRENT_RELEASE = NodeOptions.NONE;
  private static final String CREATE_TABLE = "CREATE TABLE step (id int PRIMARY KEY)";

  @RegisterExtension final TestCluster testCluster = new TestCluster();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private NodeOptions previousRelease;
  private LocalCluster cluster;
  private PostgresProcess postgres;
  private PooledWriters writers;
  private int stepCount;
  private long consumedLsn;

  @Test
  void upgradesRollsBackJoinsAndFinalizes(@TempDir Path postgresDirectory) throws Exception {
    previousRelease = PreviousRelease.createNodeOptions();
    cluster = testCluster.create(4, 6);
    cluster.waitUntilServing(cluster.addNodes(3, previousRelease), TIMEOUT);
    testCluster.waitUntilAllVote();
    new SaleLoader(new SaleLayout(4, 5000), 1 << 20)
        .load(List.of(createEndpoint(cluster.getJdbcUrl(cluster.getNode(0)))), 2);
    try (var source = new PostgresProcess(postgresDirectory);
        var haProxy = new HaProxy()) {
      postgres = source;
      createSubscriptionAndSlot();
      String url = haProxy.startAndGetUrl(cluster, directory);
      try (var load = new ClientLoad(List.of(createEndpoint(url)), 50);
          var pooledWriters = new PooledWriters(url)) {
        writers = pooledWriters;
        archiveLog(previousRelease);
        runTool(previousRelease, "backup", "--output", directory.resolve("backup").toString());
        passRow();

        restartNodes(CURRENT_RELEASE, 0, 1, 2);
        archiveLog(CURRENT_RELEASE);
        // Every possible source of this joiner has the other release.
        addReplica(PreviousRelease.createNodeOptions("--never-vote"));
        assertThat(testCluster.runClientCommand("upgrade", "finalize").output())
            .contains("do not support");

        restartNodes(previousRelease, 0, 1, 2);
        archiveLog(previousRelease);
        addReplica(new NodeOptions(List.of("--never-vote"), List.of()));

        restartNodes(CURRENT_RELEASE, 3, 2, 1, 0);
        assertThat(testCluster.runClientCommand("upgrade", "finalize").assertSuccess())
            .contains("Finalized");
        passRow();
        restartNodes(CURRENT_RELEASE, 0);
        load.waitUntilWritesCommit();

        writers.close();
        assertThat(writers.listFailures()).isEmpty();
        List<SqlEndpoint> endpoints = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
          endpoints.add(createEndpoint(cluster.getJdbcUrl(node)));
          checkRows(cluster, node);
        }
        var _ = load.stopAndCheck(endpoints);
      }
      testCluster.runClientCommand("verify").assertSuccess();
      archiveLog(CURRENT_RELEASE);
    }
    checkRestoredCluster();
  }

  private void createSubscriptionAndSlot() throws Exception {
    try (Connection source = postgres.connect();
        Connection target = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(source, CREATE_TABLE + "; CREATE PUBLICATION p FOR TABLE step");
      Queries.execute(target, CREATE_TABLE + "; CREATE PUBLICATION p FOR TABLE step");
      Queries.execute(target, "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
      Queries.execute(
          target,
          "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p"
              .formatted(postgres.getConnectionString()));
      waitUntil(
          "the table is copied",
          () -> query(target, "SELECT srsubstate FROM pg_subscription_rel").contains("r"));
    }
  }

  /** The row goes from PostgreSQL through the subscription to the slot's consumer. */
  private void passRow() throws Exception {
    stepCount++;
    try (Connection source = postgres.connect()) {
      Queries.execute(source, "INSERT INTO step VALUES (" + stepCount + ")");
    }
    LocalNode node = cluster.getNode(stepCount % cluster.getNodes().size());
    try (var feed = new FeedClient(cluster.getJdbcUrl(node))) {
      feed.startStream("feed", "p", consumedLsn);
      List<FeedClient.Event> events = feed.readTransaction();
      assertThat(events)
          .extracting(FeedClient.Event::text)
          .containsExactly("B", "I step {id=" + stepCount + "}", "C");
      consumedLsn = events.getLast().lsn();
      feed.confirmLsn(consumedLsn);
      feed.endStream();
    }
    writers.waitUntilWritesCommit();
  }

  private void restartNodes(NodeOptions release, int... nodeIndexes) throws Exception {
    for (int nodeIndex : nodeIndexes) {
      LocalNode node = cluster.getNode(nodeIndex);
      node.stop();
      assertThat(node.getExitCode()).hasValue(ExitCode.SUCCESS);
      cluster.startNode(node, release);
      waitUntilReady(node, release);
    }
  }

  private void addReplica(NodeOptions release) throws Exception {
    waitUntilReady(cluster.addNodes(1, release).getFirst(), release);
  }

  private void waitUntilReady(LocalNode node, NodeOptions release) throws Exception {
    cluster.waitUntilServing(List.of(node), TIMEOUT);
    waitUntil(
        "node-" + node.getIndex() + " is ready",
        () -> testCluster.getStatus(node).waitReason().isEmpty());
    assertThat(testCluster.getStatus(node).version())
        .isEqualTo(release.launcher().isPresent() ? PreviousRelease.NAME : Release.CURRENT.name());
    passRow();
  }

  private void archiveLog(NodeOptions release) throws Exception {
    String archive = directory.resolve("archive").toString();
    runTool(release, "log", "archive", "--once", "--archive", archive);
  }

  private void runTool(NodeOptions release, String... arguments) throws Exception {
    ProcessBuilder builder = testCluster.createClientProcess(arguments);
    runProcess(release.launcher().isPresent() ? PreviousRelease.replaceLauncher(builder) : builder)
        .assertSuccess();
  }

  /** The previous release's backup and the archive of both releases hold every row. */
  private void checkRestoredCluster() throws Exception {
    var settings =
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(1), true, List.of("--memory", "768MiB"));
    try (var restored = LocalCluster.create(directory.resolve("restored"), settings)) {
      runCommand(
              "restore",
              "--new-cluster",
              "--backup=" + directory.resolve("backup"),
              "--archive=" + directory.resolve("archive"),
              "--data-dir=" + restored.planNode(0).getDataDirectory())
          .assertSuccess();
      restored.waitUntilServing(restored.addNodes(1, CURRENT_RELEASE), TIMEOUT);
      checkRows(restored, restored.getNode(0));
    }
  }

  private void checkRows(LocalCluster checkedCluster, LocalNode node) throws Exception {
    try (Connection connection = DriverManager.getConnection(checkedCluster.getJdbcUrl(node))) {
      writers.checkRows(connection);
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM step")).isEqualTo(stepCount);
    }
    assertThat(checkedCluster.getClient().getStatus(node.getHttpAddress()).clusterVersion())
        .isEqualTo(Release.CURRENT.maxVersion().number());
  }

  private static SqlEndpoint createEndpoint(String url) {
    return new SqlEndpoint(url, Map.of());
  }
}
