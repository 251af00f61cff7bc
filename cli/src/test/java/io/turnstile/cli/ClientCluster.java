package io.turnstile.cli;

import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A secured cluster of two processes, and the client programs that connect to it. */
final class ClientCluster {
  static final Path SCRIPT_DIRECTORY = Path.of("src/test/clients");
  static final int NODE_COUNT = 2;

  private final LocalCluster cluster;
  private final SecretsDirectory secrets;

  ClientCluster(Path directory, String... startFlags) throws Exception {
    List<String> flags = new ArrayList<>(List.of("--shards", "4"));
    flags.addAll(List.of(startFlags));
    var settings =
        new LocalCluster.Settings(LocalCluster.findFreeBasePort(NODE_COUNT + 1), false, flags);
    cluster = LocalCluster.create(directory, settings);
    var _ = cluster.addNodes(1, LocalCluster.NodeOptions.NONE);
    // Tests pause the second node, which as a voter would stop the first.
    var _ =
        cluster.addNodes(
            NODE_COUNT - 1, new LocalCluster.NodeOptions(List.of("--never-vote"), List.of()));
    cluster.waitUntilServing(cluster.getNodes(), TestCluster.TIMEOUT);
    secrets = cluster.getSecrets().orElseThrow();
  }

  LocalCluster getCluster() {
    return cluster;
  }

  String formatUrl(String hosts) {
    return "jdbc:postgresql://"
        + hosts
        + "/turnstile?socketTimeout="
        + TestCluster.TIMEOUT.toSeconds()
        + "&sslmode=verify-full&sslrootcert="
        + secrets.getCaCertificateFile();
  }

  Connection connect(int nodeIndex, String user) throws IOException, SQLException {
    return DriverManager.getConnection(
        formatUrl(cluster.planNode(nodeIndex).getSqlAddress().toString()),
        user,
        secrets.readPassword(user));
  }

  String runPsql(String... commands) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("psql", "-XqAt", "--set=ON_ERROR_STOP=1"));
    Arrays.stream(commands).forEach(command -> arguments.add("--command=" + command));
    return runSuccessfully(arguments.toArray(String[]::new));
  }

  String runSuccessfully(String... command) throws Exception {
    return runClient(command).assertSuccess();
  }

  /** Runs a program with libpq's variables set for the first node. */
  CommandResult runClient(String... command) throws Exception {
    TestCluster.requireProgram("command -v " + command[0]);
    var builder = new ProcessBuilder(command);
    Address address = cluster.getNode(0).getSqlAddress();
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST", address.host(),
                "PGPORT", Integer.toString(address.port()),
                "PGDATABASE", "turnstile",
                "PGUSER", SecretsDirectory.ADMIN_USER,
                "PGPASSWORD", secrets.readPassword(SecretsDirectory.ADMIN_USER),
                "PGSSLMODE", "verify-full",
                "PGSSLROOTCERT", secrets.getCaCertificateFile().toString()));
    return TestCluster.runProcess(builder);
  }
}
