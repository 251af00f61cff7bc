package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.DEPLOY_DIRECTORY;
import static io.turnstile.cli.TestCluster.TIMEOUT;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.server.NodeStatus;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.workload.Queries;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs HAProxy, PgBouncer and HikariCP with the files in deploy/, changing only their addresses.
 */
@Execution(ExecutionMode.CONCURRENT)
final class LoadBalancerTest {

  private static final int BUYER_COUNT = 32;

  @RegisterExtension final TestCluster testCluster = new TestCluster();
  @TempDir Path directory;

  private final HaProxy haProxy = new HaProxy();
  private final int proxyPort = haProxy.getPort();
  private final AtomicLong purchaseCount = new AtomicLong();
  private final Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
  private final List<Thread> buyers = new ArrayList<>();
  private volatile boolean isSelling = true;
  private LocalCluster cluster;
  private final List<Process> proxies = new ArrayList<>();
  private Duration purchaseInterval = Duration.ofMillis(100);

  LoadBalancerTest() throws IOException {}

  @AfterEach
  void stopProxies() {
    isSelling = false;
    haProxy.close();
    proxies.forEach(proxy -> proxy.destroyForcibly().onExit().join());
  }

  @Test
  void replicaThatDidNotResolveTakesItsShareOfARunningPool() throws Exception {
    startCluster(2);
    try (HikariDataSource pool = startSale()) {
      haProxy.resolveNode(2);
      List<LocalNode> added = cluster.addNodes(1, NodeOptions.NONE);
      cluster.waitUntilServing(added, TIMEOUT);
      long startNanos = System.nanoTime();
      waitUntil(
          "the two nodes other than the sequencer originate about half of the writes each",
          () -> haveEqualShares(cluster.getNodes().stream().map(testCluster::getStatus).toList()));
      System.out.println(
          "Shares are equal after " + Duration.ofNanos(System.nanoTime() - startNanos));
      finishSale(pool);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stoppingOrRemovingABusyNodeFailsNoPurchase(boolean isRemoved) throws Exception {
    startCluster(4);
    try (HikariDataSource pool = startSale()) {
      LocalNode busiest =
          cluster.getNodes().stream()
              .max(Comparator.comparingLong(node -> testCluster.getStatus(node).writeCount()))
              .orElseThrow();
      if (isRemoved) {
        String nodeId = Integer.toString(testCluster.getStatus(busiest).nodeId());
        testCluster.runClientCommand("node", "remove", nodeId).assertSuccess();
        waitUntil("the node exits", busiest::isRemoved);
      } else {
        busiest.stop(TIMEOUT);
        assertThat(busiest.getExitCode()).hasValue(ExitCode.SUCCESS);
      }
      finishSale(pool);
    }
  }

  /**
   * HAProxy counts a node as ready until it has seen a 503, or five checks have failed. After a
   * kill, the start must allow for that. In a rollback to the previous release, the stop must.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quickRestartRefusesNoLogin(boolean isRollback) throws Exception {
    NodeOptions release = isRollback ? PreviousRelease.createNodeOptions() : NodeOptions.NONE;
    cluster = testCluster.create(2, 4);
    cluster.waitUntilServing(cluster.addNodes(1, release), TIMEOUT);
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE purchase (id bigserial PRIMARY KEY)");
    }
    List<String> flags = List.of("--never-vote");
    LocalNode replica = cluster.addNodes(1, new NodeOptions(flags, List.of())).getFirst();
    cluster.waitUntilServing(List.of(replica), TIMEOUT);
    haProxy.ignoreFailedChecks();
    String url = haProxy.startAndGetUrl(cluster, directory);
    while (buyers.size() < 4) {
      buyers.add(Thread.startVirtualThread(() -> buySeatsWithoutAPool(url)));
    }
    waitUntil("the replica sells", () -> testCluster.getStatus(replica).writeCount() > 0);

    if (isRollback) {
      replica.stop();
    } else {
      replica.kill();
    }
    cluster.startNode(replica, new NodeOptions(flags, List.of(), Map.of(), release.launcher()));
    cluster.waitUntilServing(List.of(replica), TIMEOUT);
    waitUntil("the replica sells again", () -> testCluster.getStatus(replica).writeCount() > 0);

    assertThat(failures.stream().map(SQLException::getSQLState).distinct()).doesNotContain("57P03");
  }

  @Test
  void sequencerTakesConnectionsWhenItIsTheOnlyNode() throws Exception {
    startCluster(1);
    try (HikariDataSource pool = startSale()) {
      finishSale(pool);
    }
  }

  /** TCP keepalive would not detect this node, unlike one whose machine has vanished. */
  @Test
  void clientOfAFrozenNodeGetsAnError() throws Exception {
    startCluster(1);
    try (HikariDataSource pool = startSale()) {
      finishSale(pool);
      try (Connection connection = pool.getConnection()) {
        connection.setNetworkTimeout(Runnable::run, (int) TIMEOUT.toMillis());
        cluster.getNode(0).sendSignal("STOP");
        try {
          assertThatThrownBy(() -> Queries.execute(connection, "SELECT 1"))
              .isInstanceOf(SQLException.class)
              .rootCause()
              .isNotInstanceOf(SocketTimeoutException.class);
        } finally {
          cluster.getNode(0).kill();
        }
      }
    }
  }

  @Test
  void stoppingABusyNodeBehindPgBouncerFailsNoPurchase() throws Exception {
    startCluster(1);
    // As a second voter, the replica would take the majority with it.
    cluster.waitUntilServing(
        cluster.addNodes(1, new NodeOptions(List.of("--never-vote"), List.of())), TIMEOUT);
    haProxy.resolveNode(1);
    purchaseInterval = Duration.ZERO;
    try (HikariDataSource pool = startSale(startPgBouncer())) {
      LocalNode replica = cluster.getNode(1);
      waitUntil("the replica sells", () -> testCluster.getStatus(replica).writeCount() > 1000);
      replica.stop(TIMEOUT);
      finishSale(pool);
    }
  }

  private static boolean haveEqualShares(List<NodeStatus> statuses) {
    long totalRate = statuses.stream().mapToLong(NodeStatus::writesPerSecond).sum();
    return statuses.stream()
        .allMatch(
            status ->
                status.sequencer()
                    ? status.writesPerSecond() == 0
                    : status.writesPerSecond() > 0.4 * totalRate);
  }

  private void startCluster(int nodeCount) throws Exception {
    cluster = testCluster.start(nodeCount);
    try (Connection connection = testCluster.connect(cluster.getNode(0))) {
      Queries.execute(connection, "CREATE TABLE purchase (id bigserial PRIMARY KEY)");
    }
    haProxy.start(cluster, directory);
  }

  private HikariConfig startPgBouncer() throws IOException {
    int port = proxyPort + 200;
    SecretsDirectory secrets = cluster.getSecrets().orElseThrow();
    String password = secrets.readPassword("writer");
    Files.writeString(directory.resolve("userlist.txt"), "\"writer\" \"" + password + "\"\n");
    Files.writeString(
        directory.resolve("ca.crt"), Files.readString(secrets.getCaCertificateFile()));
    Files.writeString(
        directory.resolve("pgbouncer.ini"),
        Files.readString(DEPLOY_DIRECTORY.resolve("pgbouncer.ini"))
            .replace("lb.example.com port=5432", "127.0.0.1 port=" + proxyPort)
            .replace("listen_port = 6432", "listen_port = " + port));
    var command = new ArrayList<>(List.of("pgbouncer", "pgbouncer.ini"));
    // PgBouncer refuses to run as root.
    if (System.getProperty("user.name").equals("root")) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
      command.add(1, "--user=nobody");
    }
    startProxy(command);
    var configuration = new HikariConfig();
    configuration.setJdbcUrl(
        "jdbc:postgresql://127.0.0.1:" + port + "/turnstile?prepareThreshold=0");
    configuration.setUsername("writer");
    configuration.setPassword(password);
    configuration.setMaximumPoolSize(BUYER_COUNT);
    return configuration;
  }

  private void startProxy(List<String> command) throws IOException {
    proxies.add(
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(command.getFirst() + ".log").toFile())
            .start());
  }

  private HikariDataSource startSale() throws Exception {
    var configuration = new HikariConfig(DEPLOY_DIRECTORY.resolve("hikari.properties").toString());
    SecretsDirectory secrets = cluster.getSecrets().orElseThrow();
    configuration.setJdbcUrl(
        configuration
            .getJdbcUrl()
            .replace("lb.example.com:5432", "127.0.0.1:" + proxyPort)
            .replace("ca.crt", secrets.getCaCertificateFile().toString()));
    configuration.setPassword(secrets.readPassword(configuration.getUsername()));
    return startSale(configuration);
  }

  /** The buyers never retry, and reuse connections too quickly for the pool to validate them. */
  private HikariDataSource startSale(HikariConfig configuration) throws Exception {
    configuration.setInitializationFailTimeout(TIMEOUT.toMillis());
    var pool = new HikariDataSource(configuration);
    waitUntil(
        "the pool is full",
        () -> pool.getHikariPoolMXBean().getTotalConnections() == pool.getMaximumPoolSize());
    while (buyers.size() < BUYER_COUNT) {
      buyers.add(Thread.startVirtualThread(() -> buySeats(pool)));
    }
    waitUntil("the sale runs", () -> purchaseCount.get() > 10 * BUYER_COUNT);
    return pool;
  }

  private void buySeats(HikariDataSource pool) {
    while (isSelling) {
      try (Connection connection = pool.getConnection()) {
        Queries.execute(connection, "INSERT INTO purchase DEFAULT VALUES");
        purchaseCount.incrementAndGet();
        LockSupport.parkNanos(purchaseInterval.toNanos());
      } catch (SQLException e) {
        failures.add(e);
      }
    }
  }

  private void buySeatsWithoutAPool(String url) {
    while (isSelling) {
      try (Connection connection = DriverManager.getConnection(url)) {
        Queries.execute(connection, "INSERT INTO purchase DEFAULT VALUES");
      } catch (SQLException e) {
        failures.add(e);
      }
    }
  }

  private void finishSale(HikariDataSource pool) throws Exception {
    long expectedCount = purchaseCount.get() + 10 * BUYER_COUNT;
    waitUntil("the sale continues", () -> purchaseCount.get() > expectedCount);
    isSelling = false;
    for (Thread buyer : buyers) {
      buyer.join();
    }
    assertThat(failures).isEmpty();
    try (Connection connection = pool.getConnection()) {
      assertThat(Queries.queryLong(connection, "SELECT count(*) FROM purchase"))
          .isEqualTo(purchaseCount.get());
    }
  }
}
