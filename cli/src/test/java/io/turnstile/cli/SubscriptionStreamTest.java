package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.LocalCluster.NodeOptions;
import io.turnstile.testing.KnownIssue;
import io.turnstile.workload.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscription to PostgreSQL 18 applies every change, or stays stopped at the gap. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class SubscriptionStreamTest {
  private PostgresProcess postgres;
  private LocalCluster cluster;
  private SubscriptionPair pair;

  @BeforeAll
  void startServers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory, @TempDir Path postgresDirectory)
      throws Exception {
    postgres =
        new PostgresProcess(postgresDirectory, PostgresProcess.findVersion18BinaryDirectory());
    cluster = SubscriptionPair.startCluster(directory, NodeOptions.NONE);
    pair = new SubscriptionPair(postgres.connect(), SubscriptionPair.connect(cluster));
  }

  @AfterAll
  void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    pair.executeOnBoth("CREATE TABLE t (id int PRIMARY KEY, n int)");
    pair.executeOnSource("CREATE PUBLICATION p FOR ALL TABLES");
  }

  @AfterEach
  void dropObjects() throws SQLException {
    pair.executeOnTarget("DROP SUBSCRIPTION IF EXISTS s");
    pair.executeOnBoth("DROP PUBLICATION IF EXISTS p; DROP TABLE IF EXISTS t, u");
  }

  /** The subscriber first connects when the restored log has passed the applied LSN. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (3)",
        "SELECT pg_logical_emit_message(true, 'nothing', 'is published')"
      })
  void restoredSourceOnTheSameTimelineStaysAnError(String laterWrite) throws Exception {
    subscribe();
    postgres.saveData();
    reconnectToSource();
    pair.executeOnSource("INSERT INTO t VALUES (2)");
    pair.waitForBarrier();
    pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    postgres.restoreDataOnSameTimeline();
    reconnectToSource();
    pair.executeOnSource(laterWrite);
    pair.executeOnSource("SELECT pg_switch_wal(); INSERT INTO t VALUES (4)");
    long streamCount = countStreams();
    pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    pair.waitUntil(
        "two attempts have failed, or the last row is applied",
        () ->
            countStreams() > streamCount + 2
                || query(pair.target(), "SELECT id FROM t").contains("4"));
    assertThat(query(pair.target(), "SELECT id FROM t ORDER BY 1")).containsExactly("1", "2");
    pair.waitForError("transaction with lsn");
  }

  /** The slot returns to its last checkpoint, so the source repeats the last transaction. */
  @Test
  void continuesAfterACrashOfTheSource() throws Exception {
    subscribe();
    pair.executeOnSource("INSERT INTO t VALUES (2)");
    pair.executeOnSource("INSERT INTO t VALUES (3)");
    pair.waitForBarrier();
    postgres.crashAndRestart();
    reconnectToSource();
    pair.executeOnSource("INSERT INTO t VALUES (4)");
    assertEqualAfterBarrier("t");
  }

  /** The first commit of a session with an origin has the commit time 0. */
  @Test
  void continuesAfterACrashThatFollowsACommitWithoutATimestamp() throws Exception {
    subscribe();
    pair.executeOnSource("SELECT pg_replication_origin_create('loader')");
    reconnectToSource();
    pair.executeOnSource("SELECT pg_replication_origin_session_setup('loader')");
    pair.executeOnSource("INSERT INTO t VALUES (2)");
    pair.waitForBarrier();
    pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    postgres.crashAndRestart();
    reconnectToSource();
    pair.executeOnSource("INSERT INTO t VALUES (3)");
    pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    pair.waitUntil(
        "the last row is decided",
        () -> pair.readError().startsWith("55000") || query(pair.target(), "TABLE t").size() == 3);
    pair.assertEqualRows("TABLE t");
  }

  /** PostgreSQL describes the root's identity, but sends the key of the partition's. */
  @ParameterizedTest
  @ValueSource(strings = {"UPDATE u SET region = 2 WHERE id = 1", "DELETE FROM u WHERE id = 1"})
  void appliesTheChangeOfAPartitionWithANarrowerIdentity(String change) throws Exception {
    subscribeToPartitionedTable("");
    pair.executeOnTarget("INSERT INTO u VALUES (1, 1, 0), (2, 1, 0)");
    pair.executeOnSource(change);
    waitForChangeOrError();
    pair.assertEqualRows("TABLE u");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE u SET n = 1 WHERE id = 1", "DELETE FROM u WHERE id = 1"})
  void partitionWithTheIdentityOfItsRootChangesNoOtherRow(String change) throws Exception {
    subscribeToPartitionedTable("ALTER TABLE u1 REPLICA IDENTITY USING INDEX u1_id_region_key");
    pair.executeOnTarget("INSERT INTO u VALUES (1, 9, 0), (2, 1, 0)");
    pair.executeOnSource(change);
    waitForChangeOrError();
    assertThat(query(pair.target(), "TABLE u ORDER BY id")).containsExactly("1|9|0", "2|1|0");
  }

  /** The partitions have the identities {@code (id, region)} and {@code (id, zone)}. */
  @ParameterizedTest
  @CsvSource({
    "UPDATE u SET n = 1 WHERE id = 1, 9, 9, false",
    "DELETE FROM u WHERE id = 1, 9, 1, false",
    "UPDATE u SET region = 2 WHERE id = 1, 9, 1, false",
    "UPDATE u SET zone = 2 WHERE id = 1, 1, 1, true",
    "UPDATE u SET region = 2 WHERE id = 1, 1, 1, true",
    "UPDATE u SET region = 2 WHERE id = 11, 1, 1, true",
    "DELETE FROM u WHERE id = 11, 1, 1, true"
  })
  void narrowerIdentityOfAPartitionIsComparedBeyondTheTargetKey(
      String change, int targetRegion, int targetZone, boolean isSameRow) throws Exception {
    List<String> originalRows = subscribeToPartitionsWithTwoIdentities(targetRegion, targetZone);
    pair.executeOnSource(change);
    waitForChangeOrError();
    assertThat(query(pair.target(), "TABLE u ORDER BY id"))
        .isEqualTo(isSameRow ? query(pair.source(), "TABLE u ORDER BY id") : originalRows);
  }

  /** The stream has the same message for an update of {@code region} in the other partition. */
  @Test
  void updateChangesNoRowThatHasOnlyTheIdentityOfAnotherPartition() throws Exception {
    List<String> originalRows = subscribeToPartitionsWithTwoIdentities(9, 1);
    pair.executeOnSource("UPDATE u SET n = 1 WHERE id = 1");
    waitForChangeOrError();
    List<String> rows = query(pair.target(), "TABLE u ORDER BY id");
    KnownIssue.expectFailure(() -> assertThat(rows).isEqualTo(originalRows));
  }

  /** Returns the target's rows. The parameters are values of its row with {@code id = 1}. */
  private List<String> subscribeToPartitionsWithTwoIdentities(int targetRegion, int targetZone)
      throws Exception {
    pair.executeOnSource(
        """
        CREATE TABLE u (id int, region int, zone int, n int, PRIMARY KEY (id, region, zone))
          PARTITION BY RANGE (id);
        CREATE TABLE u1 PARTITION OF u FOR VALUES FROM (0) TO (10); CREATE TABLE u2 PARTITION OF u DEFAULT;
        CREATE UNIQUE INDEX u1_key ON u1 (id, region); ALTER TABLE u1 REPLICA IDENTITY USING INDEX u1_key;
        CREATE UNIQUE INDEX u2_key ON u2 (id, zone); ALTER TABLE u2 REPLICA IDENTITY USING INDEX u2_key;
        INSERT INTO u VALUES (1, 1, 1, 0), (11, 1, 1, 0);
        ALTER PUBLICATION p SET (publish_via_partition_root)""");
    pair.executeOnTarget(
        """
        CREATE TABLE u (id int PRIMARY KEY, region int, zone int, n int);
        INSERT INTO u VALUES (1, %d, %d, 0), (11, 1, 1, 0)"""
            .formatted(targetRegion, targetZone));
    pair.executeOnTarget(
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
            .formatted(postgres.getConnectionString()));
    return query(pair.target(), "TABLE u ORDER BY id");
  }

  /** The stream repeats the root's description before the first change of each partition. */
  @Test
  void appliesAnUpdateOfManyPartitionsWithoutAKey() throws Exception {
    pair.executeOnSource(
        """
        CREATE TABLE u (id int, n int) PARTITION BY RANGE (id); ALTER TABLE u REPLICA IDENTITY FULL;
        DO $$BEGIN FOR i IN 0..364 LOOP
          EXECUTE format('CREATE TABLE u%s PARTITION OF u FOR VALUES FROM (%s) TO (%s)',
            i, i * 100, i * 100 + 100);
          EXECUTE format('ALTER TABLE u%s REPLICA IDENTITY FULL', i);
        END LOOP; END$$;
        INSERT INTO u SELECT generate_series(0, 36499), 0;
        ALTER PUBLICATION p SET (publish_via_partition_root)""");
    pair.executeOnTarget("CREATE TABLE u (id int, n int)");
    subscribe();
    pair.executeOnSource("UPDATE u SET n = 1 WHERE id % 100 < 4");
    pair.waitUntil(
        "the update is decided",
        () ->
            pair.readError().startsWith("53200")
                || !query(pair.target(), "SELECT FROM u WHERE n = 1").isEmpty());
    pair.assertEqualRows("SELECT n, count(*), sum(id) FROM u GROUP BY n");
  }

  /** Leaves the target's table {@code u} empty. */
  private void subscribeToPartitionedTable(String partitionChange) throws Exception {
    pair.executeOnSource(
        """
        CREATE TABLE u (id int PRIMARY KEY, region int NOT NULL, n int, UNIQUE (id, region))
          PARTITION BY RANGE (id);
        CREATE TABLE u1 PARTITION OF u DEFAULT; INSERT INTO u VALUES (1, 1, 0), (2, 1, 0);
        ALTER TABLE u REPLICA IDENTITY USING INDEX u_id_region_key;
        ALTER PUBLICATION p SET (publish_via_partition_root);"""
            + partitionChange);
    pair.executeOnTarget("CREATE TABLE u (id int PRIMARY KEY, region int, n int)");
    pair.executeOnTarget(
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
            .formatted(postgres.getConnectionString()));
  }

  private void waitForChangeOrError() throws Exception {
    String lsn = query(pair.source(), "SELECT pg_current_wal_flush_lsn()").getFirst();
    pair.waitUntil(
        "the change is decided", () -> pair.hasApplied(lsn) || !pair.readError().isEmpty());
  }

  @Test
  void missingPublicationStopsTheSubscription() throws Exception {
    subscribe();
    pair.executeOnSource("DROP PUBLICATION p");
    pair.executeOnSource("INSERT INTO t VALUES (2)");
    pair.executeOnSource("CREATE PUBLICATION p FOR ALL TABLES");
    pair.executeOnSource("INSERT INTO t VALUES (3)");
    pair.waitUntil(
        "the last row is decided",
        () -> !pair.readError().isEmpty() || query(pair.target(), "TABLE t").size() > 1);
    assertThat(query(pair.target(), "SELECT id FROM t")).containsExactly("1");
    assertThat(pair.readError()).startsWith("55000").contains("publication");
  }

  /** The WAL sender's warning has the SQLSTATE of a missing publication. */
  @Test
  void waitForAnInactiveStandbyIsNoGap() throws Exception {
    pair.executeOnSource("SELECT pg_create_physical_replication_slot('standby', true)");
    pair.executeOnSource(
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput', failover => true)");
    pair.executeOnTarget(
        """
        CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p
        WITH (create_slot = false, copy_data = false)"""
            .formatted(postgres.getConnectionString()));
    pair.executeOnSource("ALTER SYSTEM SET synchronized_standby_slots = 'standby'");
    pair.executeOnSource("SELECT pg_reload_conf()");
    pair.waitUntil(
        "the WAL sender waits for the standby",
        () -> {
          pair.executeOnSource("INSERT INTO t SELECT count(*) FROM t");
          return postgres.readLog().contains("active_pid");
        });
    pair.executeOnSource("ALTER SYSTEM RESET synchronized_standby_slots");
    pair.executeOnSource("SELECT pg_reload_conf(), pg_drop_replication_slot('standby')");
    pair.executeOnSource("INSERT INTO t VALUES (-1)");
    assertEqualAfterBarrier("t");
    assertThat(Files.readString(cluster.getNode(0).getLogFile())).doesNotContain("active_pid");
  }

  @Test
  void streamThatOutlivesThePromotionOfItsStandbyReconnects(
      @TempDir Path primaryDirectory, @TempDir Path standbyDirectory) throws Exception {
    try (var primary =
            new PostgresProcess(primaryDirectory, PostgresProcess.findVersion18BinaryDirectory());
        var standby =
            new PostgresProcess(standbyDirectory, PostgresProcess.findVersion18BinaryDirectory());
        Connection writer = primary.connect()) {
      Queries.execute(
          writer, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE PUBLICATION p FOR TABLE t");
      standby.followPrimary(primary);
      var standbyPair = new SubscriptionPair(standby.connect(), pair.target());
      // A slot on a standby waits for such a record.
      try (var _ = new RepeatedStatement(writer, "SELECT pg_log_standby_snapshot()")) {
        pair.executeOnTarget(
            "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
                .formatted(standby.getConnectionString()));
      }
      Queries.execute(writer, "INSERT INTO t VALUES (1)");
      pair.waitUntil("the row arrives", () -> !query(pair.target(), "TABLE t").isEmpty());
      standbyPair.executeOnSource("SELECT pg_promote(wait_seconds => 120)");
      standbyPair.executeOnSource("INSERT INTO t VALUES (2)");
      standbyPair.waitForBarrier();
      pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
      standbyPair.executeOnSource("INSERT INTO t VALUES (3)");
      pair.executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
      pair.waitUntil(
          "the last row is decided",
          () ->
              pair.readError().startsWith("55000") || query(pair.target(), "TABLE t").size() == 3);
      standbyPair.assertEqualRows("TABLE t");
      pair.executeOnTarget("DROP SUBSCRIPTION s");
    }
  }

  @Test
  void restoredClusterTakesNoSlotUntilItsSubscriptionIsEnabled(@TempDir Path directory)
      throws Exception {
    subscribe();
    pair.executeOnTarget("ALTER SUBSCRIPTION s SET (stop_lsn = '0/1')");
    String backup = directory.resolve("backup").toString();
    String endpoint = cluster.getNode(0).getHttpAddress().toString();
    TestCluster.runCommand("backup", "--output", backup, "--endpoints", endpoint, "--insecure")
        .assertSuccess();
    pair.executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    pair.executeOnSource("INSERT INTO t VALUES (2)");
    try (LocalCluster restored = SubscriptionPair.createCluster(directory.resolve("restored"))) {
      String dataDirectory = restored.planNode(0).getDataDirectory().toString();
      TestCluster.runCommand(
              "restore", "--new-cluster", "--backup", backup, "--data-dir", dataDirectory)
          .assertSuccess();
      restored.waitUntilServing(restored.addNodes(1, NodeOptions.NONE), TestCluster.TIMEOUT);
      var restoredPair = new SubscriptionPair(pair.source(), SubscriptionPair.connect(restored));
      assertThat(query(restoredPair.target(), "SELECT subenabled FROM pg_subscription"))
          .containsExactly("f");
      restoredPair.executeOnTarget(
          "ALTER SUBSCRIPTION s SET (stop_lsn = NONE); ALTER SUBSCRIPTION s ENABLE");
      restoredPair.waitForBarrier();
      restoredPair.assertEqualRows("TABLE t");
    }
  }

  @Test
  void silentStartOfTheStreamTimesOut() throws Exception {
    var timeoutSignal = new CountDownLatch(1);
    try (var proxy =
        new QueryProxy(
            sql -> {
              if (!sql.startsWith("START_REPLICATION") || timeoutSignal.getCount() == 0) {
                return QueryProxy.Action.FORWARD;
              }
              timeoutSignal.await();
              return QueryProxy.Action.HOLD;
            })) {
      pair.executeOnSource("INSERT INTO t VALUES (1)");
      pair.createSubscription(
          "host=127.0.0.1 port=%d dbname=postgres user=test sslmode=disable"
              .formatted(proxy.addListener(postgres.getPort())));
      try {
        pair.waitForError("timed out");
      } finally {
        timeoutSignal.countDown();
      }
      pair.waitUntilReady();
      pair.assertEqualRows("TABLE t");
      pair.executeOnTarget("DROP SUBSCRIPTION s");
    }
  }

  @Test
  void localWriterDoesNotStarveALargeTransaction() throws Exception {
    pair.executeOnSource("INSERT INTO t SELECT g, 0 FROM generate_series(2, 40000) g");
    pair.executeOnTarget("ALTER TABLE t ADD COLUMN view_count int DEFAULT 0");
    subscribe();
    try (Connection writer = SubscriptionPair.connect(cluster);
        var _ =
            new RepeatedStatement(
                writer, "UPDATE t SET view_count = view_count + 1 WHERE id = 2")) {
      pair.executeOnSource("UPDATE t SET n = 1");
      pair.waitForBarrier();
    }
    pair.assertEqualRows("SELECT id, n FROM t");
  }

  /** A scan for each change would read 2 billion rows. */
  @Test
  void appliesLargeChangesOfATableWithoutAKey() throws Exception {
    createKeylessTable();
    pair.executeOnSource("INSERT INTO u SELECT g % 2 * g, 0 FROM generate_series(1, 100000) g");
    subscribe();
    pair.executeOnSource(
        "UPDATE u SET n = 1.0 WHERE id = 0 OR id > 80000; DELETE FROM u WHERE id > 90000");
    assertEqualAfterBarrier("u");
  }

  @Test
  void findsRowsWithoutAKeyAfterEarlierChangesOfTheirTransaction() throws Exception {
    createKeylessTable();
    subscribe();
    var random = new Random(1);
    for (int transaction = 0; transaction < 5; transaction++) {
      var sql = new StringBuilder();
      for (int i = 0; i < 300; i++) {
        int id = random.nextInt(8);
        String value = new String[] {"1.0", "1.00", "2", "NULL"}[random.nextInt(4)];
        String someRows = "ctid IN (SELECT ctid FROM u WHERE id = %d LIMIT 2);".formatted(id);
        sql.append(
            switch (random.nextInt(4)) {
              case 0 -> "DELETE FROM u WHERE " + someRows;
              case 1 -> "UPDATE u SET n = " + value + " WHERE " + someRows;
              case 2 -> "UPDATE u SET id = " + random.nextInt(8) + " WHERE " + someRows;
              default ->
                  "INSERT INTO u SELECT %d, %s FROM generate_series(1, 3);".formatted(id, value);
            });
      }
      pair.executeOnSource(sql.toString());
      assertEqualAfterBarrier("u");
    }
  }

  private void createKeylessTable() throws SQLException {
    pair.executeOnBoth("CREATE TABLE u (id int, n numeric); ALTER TABLE u REPLICA IDENTITY FULL");
  }

  private void subscribe() throws Exception {
    pair.executeOnSource("INSERT INTO t VALUES (1)");
    pair.createSubscription(postgres.getConnectionString());
    pair.waitUntilReady();
  }

  private void reconnectToSource() throws SQLException {
    pair = new SubscriptionPair(postgres.connect(), pair.target());
  }

  private long countStreams() throws Exception {
    return postgres
        .readLog()
        .lines()
        .filter(line -> line.contains("starting logical decoding"))
        .count();
  }

  private void assertEqualAfterBarrier(String tableName) throws Exception {
    pair.waitForBarrier();
    pair.assertEqualRows("TABLE " + tableName);
  }
}
