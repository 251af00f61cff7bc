package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.testing.KnownIssue;
import java.nio.file.Path;
import java.util.List;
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
      finalizeUpgrade();
      pair.executeOnSource("DELETE FROM t WHERE n = 2");
      pair.waitForBarrier();
      pair.assertEqualRows("SELECT k, n, md5(v) FROM t");
    }
  }

  /** The previous release has stored no commit that the restored source would have to repeat. */
  @Test
  void restoredSourceIsAGapBeforeTheFirstTransactionAfterTheUpgrade(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path postgresDirectory)
      throws Exception {
    try (var postgres = new PostgresProcess(postgresDirectory);
        LocalCluster started =
            SubscriptionPair.startCluster(directory, PreviousRelease.createNodeOptions())) {
      cluster = started;
      pair = new SubscriptionPair(postgres.connect(), SubscriptionPair.connect(cluster));
      pair.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY)");
      pair.executeOnSource("CREATE PUBLICATION p FOR TABLE t");
      pair.createSubscription(postgres.getConnectionString());
      pair.waitUntilReady();
      postgres.saveData();
      pair = new SubscriptionPair(postgres.connect(), pair.target());
      pair.executeOnSource("INSERT INTO t VALUES (1)");
      pair.waitForBarrier();
      restartNode(NodeOptions.NONE);
      finalizeUpgrade();
      pair.executeOnSource("CREATE TABLE unpublished ()");
      pair.waitForBarrier();
      pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");

      postgres.restoreDataOnSameTimeline();
      pair = new SubscriptionPair(postgres.connect(), pair.target());
      pair.executeOnSource("SELECT pg_switch_wal(); INSERT INTO t VALUES (2)");
      pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
      pair.waitUntil(
          "the last row is decided",
          () -> pair.readError().startsWith("55000") || query(pair.target(), "TABLE t").size() > 1);
      List<String> rows = query(pair.target(), "TABLE t");
      KnownIssue.expectFailure(() -> assertThat(rows).containsExactly("1"));
    }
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
