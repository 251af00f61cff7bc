package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.MigrationServers.Database;
import io.turnstile.cli.TestCluster.CommandResult;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.testing.KnownIssue;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * PostgreSQL's user owns the database and is no superuser, as on a managed service. Its
 * subscription must use a password, so the node has secrets.
 */
final class UnprivilegedMigrationTest {
  private static final String INSERTION = "INSERT INTO t DEFAULT VALUES RETURNING id";

  private PostgresProcess postgres;
  private LocalCluster cluster;

  @Test
  void reverseStreamNeedsOnlyThePrivilegeToSubscribe(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path postgresDirectory)
      throws Exception {
    var settings =
        new LocalCluster.Settings(
            LocalCluster.findFreeBasePort(1),
            false,
            List.of("--memory", "768MiB", "--shards", "2"));
    try (var process =
            new PostgresProcess(postgresDirectory, PostgresProcess.findVersion18BinaryDirectory());
        LocalCluster created = LocalCluster.create(directory, settings)) {
      postgres = process;
      cluster = created;
      cluster.waitUntilServing(cluster.addNodes(1, NodeOptions.NONE), TestCluster.TIMEOUT);
      var source = new Database("PostgreSQL", postgres.connect());
      var target =
          new Database(
              "Turnstile", DriverManager.getConnection(cluster.getJdbcUrl(cluster.getNode(0))));
      source.execute(
          """
          CREATE ROLE owner LOGIN REPLICATION PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO owner;
          SET ROLE owner; CREATE TABLE t (id serial PRIMARY KEY)""");
      target.execute("CREATE TABLE t (id serial PRIMARY KEY)");
      runMigration("start").assertSuccess();

      CommandResult refusal = runMigration("cutover", "--reverse", "--max-pause=1m");
      assertThat(refusal.exitCode()).as(refusal.output()).isEqualTo(ExitCode.FAILURE);
      assertThat(refusal.output()).contains("permission denied to create subscription");
      assertThat(source.query(INSERTION)).containsExactly("1");
      assertThat(target.tryExecute(INSERTION)).isEqualTo("25006");

      source.execute("RESET ROLE; GRANT pg_create_subscription TO owner; SET ROLE owner");
      runMigration("cutover", "--reverse", "--max-pause=1m").assertSuccess();
      assertThat(source.tryExecute(INSERTION)).isEqualTo("25006");
      assertThat(target.query(INSERTION)).containsExactly("2");

      // Only a superuser can create the event trigger that closes a new table.
      source.execute("CREATE TABLE late (id int)");
      String state = source.tryExecute("INSERT INTO late VALUES (1)");
      KnownIssue.expectFailure(() -> assertThat(state).isEqualTo("25006"));
      source.execute("DROP TABLE late");

      runMigration("cutover", "--back", "--max-pause=1m").assertSuccess();
      assertThat(target.tryExecute(INSERTION)).isEqualTo("25006");
      source.query(INSERTION);
      assertThat(source.query("SELECT id FROM t ORDER BY id")).hasSize(3).startsWith("1", "2");
    }
  }

  private CommandResult runMigration(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("migrate"));
    command.addAll(List.of(arguments));
    command.add(
        "--source=" + postgres.getConnectionString().replace("=test", "=owner password=secret"));
    command.add(
        "--target=postgresql://%s:%s@%s/turnstile"
            .formatted(
                SecretsDirectory.ADMIN_USER,
                cluster.getSecrets().orElseThrow().readPassword(SecretsDirectory.ADMIN_USER),
                cluster.getNode(0).getSqlAddress()));
    return TestCluster.runCommand(command.toArray(String[]::new));
  }
}
