package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.workload.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A PostgreSQL server and a node without TLS, between which tests migrate the schema {@code app}.
 */
final class MigrationServers implements AutoCloseable {
  /** A session for a test's statements. */
  record Database(String name, Connection connection) {
    void execute(String sql) throws SQLException {
      Queries.execute(connection, sql);
    }

    List<String> query(String sql) throws SQLException {
      return PublisherTest.query(connection, sql);
    }

    /** Returns the SQLSTATE, or an empty string after success. */
    String tryExecute(String sql) {
      try {
        execute(sql);
        return "";
      } catch (SQLException e) {
        return e.getSQLState();
      }
    }
  }

  /** Where a command reaches the two servers. */
  record Ports(int sourcePort, int targetPort) {}

  private final PostgresProcess postgres;
  private final LocalCluster cluster;
  private final Database source;
  private Database target;

  MigrationServers(Path directory, Path postgresBinaryDirectory, NodeOptions nodeOptions)
      throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    cluster =
        LocalCluster.create(
            Files.createDirectory(directory.resolve("cluster")),
            new LocalCluster.Settings(
                LocalCluster.findFreeBasePort(1),
                true,
                List.of("--memory", "768MiB", "--shards", "2")));
    List<LocalNode> nodes = cluster.addNodes(1, nodeOptions);
    postgres =
        new PostgresProcess(
            Files.createDirectory(directory.resolve("postgres")), postgresBinaryDirectory);
    cluster.waitUntilServing(nodes, TestCluster.TIMEOUT);
    source = new Database("PostgreSQL", postgres.connect());
    target = connectToTarget();
  }

  private Database connectToTarget() throws Exception {
    return new Database(
        "Turnstile", DriverManager.getConnection(cluster.getJdbcUrl(cluster.getNode(0))));
  }

  Database getSource() {
    return source;
  }

  Database getTarget() {
    return target;
  }

  PostgresProcess getPostgres() {
    return postgres;
  }

  LocalNode getNode() {
    return cluster.getNode(0);
  }

  void restartNode(NodeOptions options) throws Exception {
    target.connection.close();
    cluster.stopAll();
    cluster.startNode(getNode(), options);
    cluster.waitUntilServing(cluster.getNodes(), TestCluster.TIMEOUT);
    target = connectToTarget();
  }

  Ports getPorts() {
    return new Ports(postgres.getPort(), getNode().getSqlAddress().port());
  }

  Ports addListeners(QueryProxy proxy) throws Exception {
    return new Ports(
        proxy.addListener(getPorts().sourcePort), proxy.addListener(getPorts().targetPort));
  }

  /** An existing schema spares {@code start} the {@code pg_dump} of PostgreSQL's version. */
  void executeOnBoth(String sql) throws SQLException {
    source.execute(sql);
    target.execute(sql);
  }

  CommandResult runMigration(String... arguments) {
    return runMigration(getPorts(), arguments);
  }

  CommandResult runMigration(Ports ports, String... arguments) {
    return TestCluster.runCommand(createCommand(ports, arguments).toArray(String[]::new));
  }

  interface Command {
    CommandResult runThrough(Ports ports) throws Exception;
  }

  /** No server gets the first query with {@code sqlPart} or a later one, as after a kill. */
  CommandResult runUntilQuery(String sqlPart, Command command) throws Exception {
    var isKilled = new AtomicBoolean();
    try (var proxy =
        new QueryProxy(
            sql -> {
              isKilled.compareAndSet(false, sql.contains(sqlPart));
              return isKilled.get() ? QueryProxy.Action.REFUSE : QueryProxy.Action.FORWARD;
            })) {
      CommandResult result = command.runThrough(addListeners(proxy));
      assertThat(isKilled).as("sqlPart=%s in %s", sqlPart, result).isTrue();
      return result;
    }
  }

  /** The reverse stream passes no proxy. */
  List<String> createCommand(Ports ports, String... arguments) {
    List<String> command = new ArrayList<>(List.of("migrate"));
    for (String argument : arguments) {
      command.add(
          argument.equals("--reverse") ? "--reverse=" + formatTarget(getPorts()) : argument);
    }
    command.add(
        "--source=host=127.0.0.1 port=%d dbname=postgres user=test sslmode=disable"
            .formatted(ports.sourcePort));
    command.add("--target=" + formatTarget(ports));
    return command;
  }

  private static String formatTarget(Ports ports) {
    return "host=127.0.0.1 port=%d dbname=turnstile user=turnstile sslmode=disable"
        .formatted(ports.targetPort);
  }

  /** Removes the migration in any state, and replaces {@code app} by an empty schema. */
  void resetDatabases() throws SQLException {
    source.execute("DROP SCHEMA IF EXISTS turnstile_migration CASCADE");
    for (Database database : List.of(source, target)) {
      database.execute("DROP SUBSCRIPTION IF EXISTS turnstile_migration");
    }
    executeOnBoth(
        """
        DROP PUBLICATION IF EXISTS turnstile_migration;
        DROP SCHEMA IF EXISTS app, turnstile_migration CASCADE; CREATE SCHEMA app""");
  }

  @Override
  public void close() throws Exception {
    cluster.close();
    postgres.close();
  }
}
