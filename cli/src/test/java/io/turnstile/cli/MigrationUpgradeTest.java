package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.MigrationServers.Database;
import io.turnstile.cli.MigrationServers.Ports;
import io.turnstile.cli.TestCluster.CommandResult;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The current command continues what that of the {@link PreviousRelease} has begun. The node has
 * the previous release too, until the last test upgrades it.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class MigrationUpgradeTest {
  private MigrationServers servers;
  private int rowCount;

  @BeforeAll
  void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    servers =
        new MigrationServers(
            directory, PostgresProcess.findBinaryDirectory(), PreviousRelease.createNodeOptions());
  }

  @AfterAll
  void stopServers() throws Exception {
    if (servers != null) {
      servers.close();
    }
  }

  @BeforeEach
  void startWithPreviousRelease() throws Exception {
    servers.resetDatabases();
    rowCount = 0;
    servers.executeOnBoth("CREATE TABLE app.sales (id serial PRIMARY KEY)");
    runPreviousRelease(servers.getPorts(), "start").assertSuccess();
    assertOnlyWriter(servers.getSource());
  }

  /** The first queries are the decisions of the two directions, and the second ones follow them. */
  @ParameterizedTest
  @CsvSource({
    "' READ WRITE;', 'turnstile_migration DISABLE'",
    "'DROP SUBSCRIPTION IF EXISTS', 'DROP PUBLICATION'"
  })
  void continuesKilledCutovers(String forwardSqlPart, String backSqlPart) throws Exception {
    servers.runUntilQuery(
        forwardSqlPart,
        ports -> runPreviousRelease(ports, "cutover", "--reverse", "--max-pause=2m"));
    servers.runMigration("cutover", "--reverse", "--max-pause=2m").assertSuccess();
    assertOnlyWriter(servers.getTarget());
    returnToPostgres();

    startWithPreviousRelease();
    runPreviousRelease(servers.getPorts(), "cutover", "--reverse", "--max-pause=2m")
        .assertSuccess();
    assertOnlyWriter(servers.getTarget());
    servers.runUntilQuery(
        backSqlPart, ports -> runPreviousRelease(ports, "cutover", "--back", "--max-pause=2m"));
    returnToPostgres();
  }

  @Test
  void previousReleaseOpensNoSecondSideAfterTheCurrentCutover() throws Exception {
    servers.runMigration("cutover", "--reverse", "--max-pause=2m").assertSuccess();
    assertThat(runPreviousRelease(servers.getPorts(), "cutover", "--back").exitCode()).isNotZero();
    assertOnlyWriter(servers.getTarget());
    returnToPostgres();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void completesTheFenceAndReturnsAfterAnUpgrade() throws Exception {
    runPreviousRelease(servers.getPorts(), "cutover", "--reverse", "--max-pause=2m")
        .assertSuccess();
    Database source = servers.getSource();
    source.execute("CREATE TABLE app.late (id int PRIMARY KEY)");
    servers.restartNode(NodeOptions.NONE);

    assertThat(servers.runMigration("cutover").assertSuccess()).contains("follows Turnstile");

    assertThat(source.tryExecute("INSERT INTO app.late VALUES (1)")).isEqualTo("25006");
    assertOnlyWriter(servers.getTarget());
    returnToPostgres();
  }

  private void returnToPostgres() throws SQLException {
    servers.runMigration("cutover", "--back", "--max-pause=2m").assertSuccess();
    assertOnlyWriter(servers.getSource());
    for (Database database : List.of(servers.getSource(), servers.getTarget())) {
      assertThat(database.query("SELECT FROM pg_replication_slots")).isEmpty();
    }
  }

  private void assertOnlyWriter(Database writer) throws SQLException {
    for (Database database : List.of(servers.getSource(), servers.getTarget())) {
      assertThat(database.tryExecute("INSERT INTO app.sales DEFAULT VALUES"))
          .isEqualTo(database.equals(writer) ? "" : "25006");
    }
    assertThat(writer.query("TABLE app.sales")).hasSize(++rowCount);
  }

  private CommandResult runPreviousRelease(Ports ports, String... arguments) throws Exception {
    var builder = new ProcessBuilder(PreviousRelease.getLauncher().toString());
    builder.command().addAll(servers.createCommand(ports, arguments));
    return TestCluster.runProcess(builder);
  }
}
