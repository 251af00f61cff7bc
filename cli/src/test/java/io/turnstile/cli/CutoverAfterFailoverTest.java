package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.cli.MigrationServers.Database;
import io.turnstile.cli.TestCluster.CommandResult;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The source has failed over to a standby that lacks a part of what the subscription has read. */
final class CutoverAfterFailoverTest {
  @Test
  void refusesASubscriptionThatIsBeyondTheLogOfTheSource(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var servers =
        new MigrationServers(directory, PostgresProcess.findBinaryDirectory(), NodeOptions.NONE)) {
      servers.resetDatabases();
      servers.executeOnBoth("CREATE TABLE app.t (id int PRIMARY KEY)");
      servers.runMigration("start").assertSuccess();
      PostgresProcess postgres = servers.getPostgres();
      postgres.saveData();
      try (Connection connection = postgres.connect()) {
        var source = new Database("PostgreSQL", connection);
        source.execute("SELECT pg_logical_emit_message(true, 'other', ''), pg_switch_wal()");
        source.execute("INSERT INTO app.t VALUES (1); DELETE FROM app.t");
        String query =
            "SELECT FROM pg_stat_subscription WHERE latest_end_lsn >= '%s'"
                .formatted(source.query("SELECT pg_current_wal_flush_lsn()").getFirst());
        waitUntil("the log is applied", () -> !servers.getTarget().query(query).isEmpty());
      }
      postgres.restoreData();

      CommandResult result = servers.runMigration("cutover", "--max-pause=1m");

      assertThat(result.output()).contains("but PostgreSQL's log ends at");
      assertThat(servers.getTarget().tryExecute("DELETE FROM app.t")).isEqualTo("25006");
    }
  }
}
