package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.testing.KnownIssue;
import io.turnstile.workload.Queries;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Copies that the real {@link PreviousRelease} has begun, across an upgrade and a rollback. */
final class SubscriptionUpgradeTest {
  private static final String FILL_TABLE =
      "INSERT INTO %s SELECT %s, g, repeat('x', 1000) FROM generate_series(1, 4000) g";

  private LocalCluster cluster;
  private SubscriptionPair pair;

  @Test
  void interruptedCopyContinuesAndGetsTheRowsThatThePreviousReleaseSkipped(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path postgresDirectory)
      throws Exception {
    NodeOptions previousRelease = PreviousRelease.createNodeOptions();
    try (var postgres = new PostgresProcess(postgresDirectory);
        LocalCluster started = SubscriptionPair.startCluster(directory, previousRelease)) {
      cluster = started;
      pair = new SubscriptionPair(postgres.connect(), SubscriptionPair.connect(cluster));
      pair.executeOnSource(
          """
          CREATE EXTENSION citext; CREATE TABLE t (k citext PRIMARY KEY, n int, v text);
          CREATE PUBLICATION p FOR ALL TABLES""");
      // The previous release skips the capitals behind a bound in lower case.
      pair.executeOnSource(
          FILL_TABLE.formatted("t", "CASE WHEN g = 1200 THEN 'K' ELSE 'k' END || 1000 + g"));
      pair.executeOnTarget(
          """
          CREATE TABLE t (k text PRIMARY KEY, n int, v text, CONSTRAINT a CHECK (n <> 1500),
            CONSTRAINT b CHECK (n <> 2500), CONSTRAINT c CHECK (n <> 3500))""");
      pair.createSubscription(postgres.getConnectionString());
      pair.waitForError("\"a\"");
      passCheck("a", "b");
      assertThat(query(pair.target(), "SELECT n FROM t WHERE n IN (1200, 1500)"))
          .containsExactly("1500");

      restartNode(NodeOptions.NONE);
      passCheck("b", "c");
      restartNode(previousRelease);
      pair.executeOnSource("UPDATE t SET v = 'changed' WHERE n = 1");
      pair.waitForBarrier();

      restartNode(NodeOptions.NONE);
      pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT c");
      pair.waitUntilReady();
      pair.assertEqualRows("SELECT k, n, md5(v) FROM t");

      checkRestartKeepsLocalRow(previousRelease);
      checkRestartKeepsLocalUpdate();
      finalizeUpgrade();
      pair.executeOnSource("DELETE FROM t WHERE n = 2");
      pair.waitForBarrier();
      pair.assertEqualRows("SELECT k, n, md5(v) FROM t");
    }
  }

  /**
   * The previous release has stored no commit that the restored source would have to repeat. Each
   * subscription has a table of its name. The user of {@code restricted} cannot commit a message on
   * the source, and {@code disabled} first connects after the restore.
   */
  @Test
  void restoredSourceIsAGapBeforeTheFirstTransactionAfterTheUpgrade(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path postgresDirectory)
      throws Exception {
    List<String> names = List.of("s", "restricted", "disabled");
    try (var postgres = new PostgresProcess(postgresDirectory);
        LocalCluster started =
            SubscriptionPair.startCluster(directory, PreviousRelease.createNodeOptions())) {
      cluster = started;
      pair = new SubscriptionPair(postgres.connect(), SubscriptionPair.connect(cluster));
      pair.executeOnSource(
          """
          CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret'; CREATE TABLE unpublished (id int);
          DO $$BEGIN EXECUTE 'REVOKE ALL ON FUNCTION ' || (
            SELECT string_agg(oid::regprocedure::text, ',') FROM pg_proc
            WHERE proname = 'pg_logical_emit_message') || ' FROM PUBLIC'; END$$""");
      for (String name : names) {
        pair.executeOnBoth("CREATE TABLE %s (id int PRIMARY KEY)".formatted(name));
        pair.executeOnSource("CREATE PUBLICATION %s FOR TABLE %<s".formatted(name));
        pair.executeOnTarget(
            "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' PUBLICATION %1$s WITH (copy_data = false)"
                .formatted(
                    name,
                    postgres
                        .getConnectionString()
                        .replace(
                            "=test",
                            name.equals("restricted") ? "=reader password=secret" : "=test")));
      }
      postgres.saveData();
      pair = new SubscriptionPair(postgres.connect(), pair.target());
      // It keeps the source from saving a later position of a slot, so the crash returns them all.
      Connection openTransaction = postgres.connect();
      Queries.execute(openTransaction, "BEGIN; INSERT INTO unpublished VALUES (0)");
      for (String name : names) {
        pair.executeOnSource("INSERT INTO %s VALUES (1)".formatted(name));
      }
      waitUntilConfirmed(names);
      pair.executeOnTarget("ALTER SUBSCRIPTION disabled DISABLE");
      restartNode(NodeOptions.NONE);
      finalizeUpgrade();
      waitUntilConfirmed(List.of("s", "restricted"));
      // Without a message, the evidence is stored only after a confirmation.
      waitUntilConfirmed(List.of("s", "restricted"));
      pair.executeOnTarget("ALTER SUBSCRIPTION restricted DISABLE");

      postgres.crashAndRestart();
      openTransaction.close();
      pair = new SubscriptionPair(postgres.connect(), pair.target());
      waitUntilConfirmed(List.of("s"));
      pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");

      postgres.restoreDataOnSameTimeline();
      pair = new SubscriptionPair(postgres.connect(), pair.target());
      pair.executeOnSource("SELECT pg_switch_wal()");
      for (String name : names) {
        pair.executeOnSource("INSERT INTO %s VALUES (2)".formatted(name));
        pair.executeOnTarget("ALTER SUBSCRIPTION %s ENABLE".formatted(name));
      }
      assertThat(waitForErrorOrLastRow("s")).contains("has lost the transaction");
      assertThat(waitForErrorOrLastRow("restricted")).contains("pg_replication_slot_advance");
      String error = waitForErrorOrLastRow("disabled");
      KnownIssue.expectFailure(() -> assertThat(error).startsWith("55000"));
    }
  }

  /** Writes to the source's log, and waits until the slots with {@code names} have passed that. */
  private void waitUntilConfirmed(List<String> names) throws Exception {
    pair.executeOnSource("INSERT INTO unpublished VALUES (1)");
    String sql =
        "SELECT slot_name FROM pg_replication_slots WHERE confirmed_flush_lsn >= '%s'"
            .formatted(query(pair.source(), "SELECT pg_current_wal_flush_lsn()").getFirst());
    pair.waitUntil(names + " have confirmed", () -> query(pair.source(), sql).containsAll(names));
  }

  /** Returns the error of a gap, or an empty string if the row with {@code id = 2} is applied. */
  private String waitForErrorOrLastRow(String name) throws Exception {
    String sql =
        """
        SELECT '' FROM %s WHERE id = 2 UNION ALL
        SELECT error FROM pg_stat_subscription WHERE subname = '%<s' AND error LIKE '55000%%'"""
            .formatted(name);
    var result = new AtomicReference<List<String>>(List.of());
    pair.waitUntil(
        "the last row of " + name + " is decided",
        () -> {
          result.set(query(pair.target(), sql));
          return !result.get().isEmpty();
        });
    return result.get().getFirst();
  }

  private void finalizeUpgrade() throws Exception {
    String endpoint = cluster.getNode(0).getHttpAddress().toString();
    TestCluster.runCommand("upgrade", "finalize", "--endpoints", endpoint, "--insecure")
        .assertSuccess();
  }

  /** Before {@code finalize}, a table without a key accepts a client's row during its copy. */
  private void checkRestartKeepsLocalRow(NodeOptions previousRelease) throws Exception {
    pair.executeOnBoth("CREATE TABLE u (k int, n int, v text)");
    pair.executeOnSource(FILL_TABLE.formatted("u", "g"));
    pair.executeOnTarget("ALTER TABLE u ADD CONSTRAINT d CHECK (n <> 1500)");
    pair.executeOnTarget("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    pair.waitForError("\"d\"");
    pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    // The previous release reads the table's entry.
    restartNode(previousRelease);
    pair.executeOnTarget("INSERT INTO u VALUES (-1); ALTER TABLE u DROP CONSTRAINT d");
    restartNode(NodeOptions.NONE);
    pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    pair.waitUntil(
        "the copy is decided", () -> pair.isReady() || pair.readError().startsWith("55000"));
    assertThat(query(pair.target(), "SELECT k FROM u WHERE k < 0")).containsExactly("-1");
    pair.executeOnTarget("TRUNCATE u");
    pair.waitUntilReady();
    pair.assertEqualRows("SELECT k, md5(v) FROM u");
  }

  /** Before {@code finalize}, nothing records a client's write that keeps the row count. */
  private void checkRestartKeepsLocalUpdate() throws Exception {
    pair.executeOnBoth("CREATE TABLE w (k int, n int, v text)");
    pair.executeOnSource(FILL_TABLE.formatted("w", "g"));
    pair.executeOnTarget("ALTER TABLE w ADD CONSTRAINT e CHECK (n <> 1500)");
    pair.executeOnTarget("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    pair.disableCopyWithRows("w");
    pair.executeOnTarget("UPDATE w SET k = -1 WHERE k = (SELECT min(k) FROM w)");
    pair.executeOnTarget("ALTER TABLE w DROP CONSTRAINT e; ALTER SUBSCRIPTION s ENABLE");
    pair.waitUntil(
        "the copy is decided", () -> pair.isReady() || pair.readError().startsWith("55000"));
    List<String> rows = query(pair.target(), "SELECT k FROM w WHERE k < 0");
    KnownIssue.expectFailure(() -> assertThat(rows).containsExactly("-1"));
  }

  private void passCheck(String name, String nextName) throws Exception {
    pair.executeOnTarget("ALTER TABLE t DROP CONSTRAINT " + name);
    pair.waitForError("\"" + nextName + "\"");
  }

  private void restartNode(NodeOptions release) throws Exception {
    LocalNode node = cluster.getNode(0);
    node.stop();
    cluster.startNode(node, release);
    cluster.waitUntilServing(List.of(node), TestCluster.TIMEOUT);
    pair = new SubscriptionPair(pair.source(), SubscriptionPair.connect(cluster));
  }
}
