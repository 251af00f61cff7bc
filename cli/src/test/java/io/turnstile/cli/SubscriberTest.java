package io.turnstile.cli;

import static io.turnstile.cli.PublisherTest.query;
import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.server.SecretsDirectory;
import io.turnstile.workload.Queries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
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

/** {@code CREATE SUBSCRIPTION} on two real nodes, with a real PostgreSQL as the source. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class SubscriberTest {
  private static final String PASSWORD = "s3cret-Passw0rd";

  /** PostgreSQL stores it apart from its row, and omits it from an update that keeps it. */
  private static final String TOASTED_VALUE =
      "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 400) g)";

  private ClientCluster clients;
  private PostgresProcess postgres;
  private Connection target;
  private Connection source;

  @BeforeAll
  void startServers(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory,
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path postgresDirectory)
      throws Exception {
    postgres = new PostgresProcess(postgresDirectory);
    clients = new ClientCluster(directory, "--memory", "1GiB");
    target = clients.connect(0, SecretsDirectory.ADMIN_USER);
    source = postgres.connect();
    executeOnSource(
        "CREATE USER feed REPLICATION PASSWORD '%s' IN ROLE pg_read_all_data".formatted(PASSWORD));
  }

  @AfterAll
  void stopServers() throws Exception {
    postgres.close();
    clients.getCluster().close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    executeOnBoth("CREATE TABLE t (id int PRIMARY KEY, v text)");
    executeOnSource("CREATE PUBLICATION p FOR ALL TABLES");
  }

  @AfterEach
  void dropObjects() throws Exception {
    executeOnTarget("DROP SUBSCRIPTION IF EXISTS s");
    waitUntil(
        "the source has no slot",
        () -> query(source, "SELECT FROM pg_replication_slots").isEmpty());
    executeOnBoth("DROP PUBLICATION IF EXISTS p; DROP TABLE IF EXISTS t, u, w CASCADE");
    executeOnBoth("DROP TYPE IF EXISTS size");
  }

  @Test
  void copiesAndFollowsEveryTypeExactly() throws Exception {
    executeOnBoth(
        """
        CREATE TYPE size AS ENUM ('s', 'l');
        CREATE TABLE u (id numeric PRIMARY KEY, n bigint, f float8, r real, c char(3), s text,
          b bytea, g uuid, d date, m time, z timestamptz, i interval, j json, k jsonb, e size,
          a text[], o boolean)""");
    String insert =
        """
        INSERT INTO u VALUES (%s, 9007199254740993, 0.1::float8 + 0.2, 1e-7, 'a', E'\\t\\n\\\\N é😀',
          '\\x005c', gen_random_uuid(), '0044-03-15 BC', '23:59:59.999999', 'infinity',
          '-1 year 2 days -00:00:00.000001', '{"a":  1.0}', '{"b": 1e30, "a": 0.10}', 'l',
          ARRAY['', NULL, 'NULL', '"'], true); INSERT INTO u (id) VALUES (-%<s)""";
    executeOnSource(insert.formatted("12345678901234567890.1234567890"));
    subscribe();
    executeOnSource(insert.formatted("12345678901234567890.1234567891"));
    executeOnSource("UPDATE u SET n = n + 2 WHERE id = 12345678901234567890.1234567890");
    assertEqualAfterBarrier("u");
  }

  @Test
  void appliesEachOperationWithoutReferentialActions() throws Exception {
    executeOnBoth(
        "CREATE TABLE u (id int PRIMARY KEY, t int REFERENCES t ON DELETE CASCADE, n int UNIQUE)");
    executeOnTarget(
        "ALTER TABLE u ADD COLUMN added serial, ADD COLUMN at timestamptz DEFAULT now()");
    executeOnSource(
        "INSERT INTO t VALUES (1, 'a'), (2, 'b'); INSERT INTO u VALUES (1, 1, 1), (2, 2, 2)");
    subscribe();
    executeOnSource(
        """
        UPDATE u SET n = 3 WHERE id = 1; UPDATE u SET n = 1 WHERE id = 2; UPDATE u SET id = 5 WHERE id = 2;
        DELETE FROM t WHERE id = 1""");
    waitForBarrier();
    assertThat(query(target, "SELECT id, t, n, added, at > '2020-01-01' FROM u"))
        .containsExactly("5|2|1|2|t");
    executeOnSource("INSERT INTO t VALUES (3); TRUNCATE t CASCADE; INSERT INTO t VALUES (3, 'c')");
    assertEqualAfterBarrier("t");
    assertThat(query(target, "SELECT FROM u")).isEmpty();
  }

  @Test
  void findsRowsByEveryReplicaIdentity() throws Exception {
    executeOnBoth(
        """
        CREATE TABLE u (n numeric, j json); ALTER TABLE u REPLICA IDENTITY FULL;
        CREATE TABLE w (id int PRIMARY KEY, k int NOT NULL UNIQUE);
        ALTER TABLE w REPLICA IDENTITY USING INDEX w_k_key""");
    executeOnSource(
        """
        INSERT INTO u VALUES (1.0, '1'), (1.00, '1'), (1.00, '1'), (NULL, NULL);
        INSERT INTO w VALUES (1, 1), (2, 2)""");
    subscribe();
    executeOnSource(
        """
        DELETE FROM u WHERE ctid = '(0,2)'; UPDATE u SET j = '2' WHERE n IS NULL;
        UPDATE w SET id = 7 WHERE k = 1; UPDATE w SET k = 8 WHERE k = 2; DELETE FROM w WHERE k = 8""");
    assertEqualAfterBarrier("u", "w");
  }

  @Test
  void stopsIfOnlyThePartitionsHaveAReplicaIdentity() throws Exception {
    executeOnSource(
        """
        CREATE TABLE u (id int) PARTITION BY HASH (id);
        CREATE TABLE w PARTITION OF u (PRIMARY KEY (id)) FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        ALTER PUBLICATION p SET (publish_via_partition_root); INSERT INTO u VALUES (1), (2)""");
    executeOnTarget("CREATE TABLE u (id int PRIMARY KEY)");
    assertThatDeletionIsAmbiguous();
  }

  @Test
  void stopsIfTheStreamOmitsAGeneratedColumnOfTheKey() throws Exception {
    executeOnBoth(
        "CREATE TABLE u (id int, a int, g int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (a, g))");
    executeOnSource("INSERT INTO u VALUES (1, 0), (2, 0)");
    assertThatDeletionIsAmbiguous();
  }

  @Test
  void mapsEachSchemaToTheOneWithItsName() throws Exception {
    executeOnBoth("CREATE SCHEMA \"A b\"; CREATE TABLE \"A b\".t (id int PRIMARY KEY)");
    executeOnSource("INSERT INTO t VALUES (1); INSERT INTO \"A b\".t VALUES (2)");
    subscribe();
    executeOnSource("UPDATE \"A b\".t SET id = 3");
    assertEqualAfterBarrier("t", "\"A b\".t");
    executeOnBoth("DROP SCHEMA \"A b\" CASCADE");
  }

  @Test
  void keepsAnUnchangedToastedValue() throws Exception {
    executeOnSource("INSERT INTO t VALUES (1, " + TOASTED_VALUE + ")");
    subscribe();
    executeOnSource("UPDATE t SET id = id; UPDATE t SET id = 2");
    assertEqualAfterBarrier("t");
  }

  @Test
  void stopsAtRowThatEntersTheFilterWithoutItsToastedValue() throws Exception {
    executeOnSource(
        """
        DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t WHERE (id > 1);
        INSERT INTO t VALUES (1, %s)"""
            .formatted(TOASTED_VALUE));
    subscribe();
    executeOnSource("UPDATE t SET id = 2");
    waitUntil(
        "the update fails or is applied",
        () -> !readError().isEmpty() || !query(target, "TABLE t").isEmpty());
    assertThat(query(target, "TABLE t")).isEmpty();
    assertThat(readError()).startsWith("55000").contains("row filter");
    executeOnTarget("INSERT INTO t VALUES (2, %s)".formatted(TOASTED_VALUE));
    assertEqualAfterBarrier("t");
  }

  @Test
  void copiesRowThatEntersTheFilterBehindTheCopyWithoutItsToastedValue() throws Exception {
    executeOnSource(
        """
        DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t WHERE (id > 0);
        INSERT INTO t SELECT g, repeat('x', 200) FROM generate_series(2, 12000) g;
        INSERT INTO t VALUES (0, %s)"""
            .formatted(TOASTED_VALUE));
    executeOnTarget("ALTER TABLE t ADD CONSTRAINT stop CHECK (id <> 9000)");
    executeOnTarget(formatCreate(""));
    assertThat(waitForError()).startsWith("23514");
    executeOnSource("UPDATE t SET id = 1 WHERE id = 0");
    waitForBarrier();
    executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    waitUntilCopied();
    assertEqualAfterBarrier("(SELECT * FROM t WHERE id = 1) s");
  }

  @Test
  void transactionsThatAreOpenAtTheSnapshotOrCommitOutOfOrderArriveWhole() throws Exception {
    executeOnTarget(formatCreate(" WITH (enabled = false)"));
    try (Connection first = postgres.connect();
        Connection second = postgres.connect()) {
      // The snapshot waits for the transactions at its start, and then for those of that moment.
      first.setAutoCommit(false);
      second.setAutoCommit(false);
      Queries.execute(first, "INSERT INTO t VALUES (1)");
      executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
      waitUntilSnapshotWaitsFor(first);
      Queries.execute(second, "INSERT INTO t VALUES (2)");
      first.commit();
      waitUntilSnapshotWaitsFor(second);
      Queries.execute(first, "INSERT INTO t VALUES (3)");
      second.commit();
      waitUntilCopied();
      assertThat(query(target, "SELECT id FROM t ORDER BY 1")).containsExactly("1", "2");
      Queries.execute(second, "INSERT INTO t VALUES (4)");
      second.commit();
      assertEqualAfterBarrier("t");
      Queries.execute(first, "INSERT INTO t VALUES (5)");
      first.commit();
    }
    assertEqualAfterBarrier("t");
  }

  @Test
  void interruptedCopyResumesAndCombinesWithLaterChanges() throws Exception {
    executeOnBoth(
        "CREATE TABLE u (id int PRIMARY KEY, n int UNIQUE, v text); CREATE TABLE w (n int, v text)");
    executeOnSource(
        """
        INSERT INTO u SELECT g, g, repeat('x', 200) FROM generate_series(1, 12000) g;
        INSERT INTO w SELECT n, v FROM u; ALTER TABLE w REPLICA IDENTITY FULL;
        UPDATE u SET v = %s WHERE id > 11990"""
            .formatted(TOASTED_VALUE));
    executeOnTarget("ALTER TABLE u ADD CONSTRAINT stop CHECK (id <> 9000)");
    executeOnTarget("ALTER TABLE w ADD CONSTRAINT stop CHECK (n <> 9000)");
    executeOnTarget(formatCreate(""));
    waitUntil(
        "both copies have begun",
        () -> !query(target, "SELECT FROM u, w LIMIT 1").isEmpty() && !readError().isEmpty());
    assertThat(readError()).contains("23514", "the copy of table");
    executeOnSource(
        """
        UPDATE u SET n = -1 WHERE id = 1; UPDATE u SET n = 1 WHERE id = 11000;
        UPDATE u SET n = -2 WHERE id = 11001; UPDATE u SET n = 11001 WHERE id = 2;
        UPDATE u SET id = -3 WHERE id = 11003; UPDATE u SET id = 20000 WHERE id = 3;
        DELETE FROM u WHERE id IN (4, 11004); INSERT INTO u VALUES (0), (30000);
        UPDATE u SET n = -4 WHERE id = 11995; DELETE FROM w WHERE n IN (1, 11000)""");
    waitUntil(
        "the copied rows have the changes",
        () -> !query(target, "SELECT FROM u WHERE id = -3").isEmpty());
    assertThat(
            query(
                target,
                "SELECT copied_rows > 0 FROM pg_subscription_rel WHERE srrelid = 'u'::regclass"))
        .containsExactly("t");
    // This row moves behind the copy, and the stream lacks its value.
    executeOnSource("UPDATE u SET id = -5 WHERE id = 11996");
    executeOnTarget("ALTER TABLE u DROP CONSTRAINT stop; ALTER TABLE w DROP CONSTRAINT stop");
    waitUntilCopied();
    assertEqualAfterBarrier("u", "w");
  }

  @Test
  void copiesRangesOfCompositeKeyInTheSourcesOrder() throws Exception {
    executeOnSource(
        "CREATE TABLE u (n int, k text COLLATE \"und-x-icu\", v text, PRIMARY KEY (k, n))");
    executeOnTarget("CREATE TABLE u (v text, k text, n bigint, PRIMARY KEY (n, k))");
    executeOnSource(
        """
        INSERT INTO u SELECT g, (ARRAY['a', 'B', '''', E'\\\\', 'é'])[g % 5 + 1], repeat('x', 500)
        FROM generate_series(1, 30000) g""");
    subscribe();
    assertThat(
            query(
                target,
                "SELECT copied_rows, estimated_rows > 20000 FROM pg_subscription_rel WHERE srrelid = 'u'::regclass"))
        .containsExactly("30000|t");
    assertEqualAfterBarrier("(SELECT k, n, md5(v) FROM u) s");
  }

  @Test
  void tableThatIsRewrittenAfterTheSnapshotIsCopiedFromAnother() throws Exception {
    executeOnSource("INSERT INTO t VALUES (1, 'a')");
    subscribe();
    executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    executeOnSource("UPDATE t SET v = 'b'; CREATE TABLE u AS SELECT generate_series(1, 3) id");
    executeOnTarget("CREATE TABLE u (id int, added float8)");
    executeOnTarget("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    try (Connection locker = clients.connect(0, SecretsDirectory.ADMIN_USER)) {
      // The round cannot reach its snapshot while this row is locked.
      Queries.execute(locker, "SET turnstile.idle_lock_timeout = '2min'");
      locker.setAutoCommit(false);
      Queries.execute(locker, "SELECT FROM t FOR UPDATE");
      executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
      waitUntilSourceHas(
          "pg_stat_activity WHERE usename = 'feed' AND state = 'idle in transaction' AND backend_type = 'client backend'");
      executeOnSource("ALTER TABLE u ADD COLUMN added float8 DEFAULT random()");
    }
    waitUntilCopied();
    assertEqualAfterBarrier("t", "u");
  }

  @Test
  void largeTransactionIsAtomicAlthoughItsConnectionEnds() throws Exception {
    subscribe();
    executeOnTarget("ALTER TABLE t ADD CONSTRAINT stop CHECK (id <> 29000)");
    executeOnSource(
        """
        INSERT INTO t VALUES (1); TRUNCATE t;
        INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(1, 30000) g;
        UPDATE t SET id = -id WHERE id % 100 = 1""");
    assertThat(waitForError()).contains("23514");
    assertThat(query(target, "SELECT count(*) FROM t")).containsExactly("0");
    executeOnTarget("ALTER TABLE t DROP CONSTRAINT stop");
    waitUntilSourceHas("pg_replication_slots WHERE active AND pg_terminate_backend(active_pid)");
    assertEqualAfterBarrier("t");
  }

  @Test
  void confirmsNothingThatItHasNotCommitted() throws Exception {
    executeOnSource("INSERT INTO t VALUES (1, 'a')");
    subscribe();
    try (Connection locker = clients.connect(0, SecretsDirectory.ADMIN_USER)) {
      Queries.execute(locker, "SET turnstile.idle_lock_timeout = '2min'");
      locker.setAutoCommit(false);
      Queries.execute(locker, "SELECT FROM t FOR UPDATE");
      executeOnSource("UPDATE t SET v = 'b'");
      String commitLsn = readSourceLsn();
      executeOnSource("SELECT pg_logical_emit_message(true, 'only a keepalive', 'follows this')");
      waitUntilSourceHas("pg_stat_replication WHERE write_lsn > '" + commitLsn + "'");
      assertThat(
              query(
                  source,
                  "SELECT confirmed_flush_lsn < '" + commitLsn + "' FROM pg_replication_slots"))
          .containsExactly("t");
    }
    assertEqualAfterBarrier("t");
    String idleLsn = query(source, "SELECT pg_logical_emit_message(true, 'a', 'b')").getFirst();
    waitUntilSourceHas("pg_replication_slots WHERE confirmed_flush_lsn >= '" + idleLsn + "'");
  }

  @Test
  void stopsAtSlotThatWasDroppedOrCreatedAgain() throws Exception {
    subscribe();
    executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    waitUntilSourceHas("pg_replication_slots WHERE NOT active");
    executeOnSource("INSERT INTO t VALUES (1)");
    executeOnSource("SELECT pg_drop_replication_slot('s')");
    executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    assertThat(waitForError()).contains("42704", "does not exist");
    executeOnSource("SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    executeOnSource("INSERT INTO t VALUES (2)");
    waitUntil("the gap is reported", () -> readError().contains("after the applied lsn"));
    assertThat(query(target, "SELECT FROM t")).isEmpty();
  }

  @Test
  void followsPromotedSourceUnlessItHasLostAppliedTransactions() throws Exception {
    subscribe();
    postgres.restartAndPromote();
    source = postgres.connect();
    executeOnSource("INSERT INTO t VALUES (1)");
    assertEqualAfterBarrier("t");
    postgres.saveData();
    source = postgres.connect();
    executeOnSource("INSERT INTO t VALUES (2)");
    assertEqualAfterBarrier("t");
    postgres.restoreData();
    source = postgres.connect();
    executeOnSource("INSERT INTO t SELECT generate_series(3, 3000)");
    waitUntil("the loss is reported", () -> readError().contains("before the applied lsn"));
    assertThat(query(target, "SELECT count(*) FROM t")).containsExactly("2");
  }

  @Test
  void stopsAtUnknownColumnOrMissingRowUntilThatIsCorrectedOrSkipped() throws Exception {
    executeOnSource("INSERT INTO t VALUES (1), (2)");
    subscribe();
    executeOnSource("ALTER TABLE t ADD COLUMN n int DEFAULT 7; INSERT INTO t VALUES (3)");
    assertThat(waitForError()).contains("column \"n\" of relation \"t\" does not exist");
    executeOnTarget("ALTER TABLE t ADD COLUMN n int DEFAULT 7");
    assertEqualAfterBarrier("t");
    waitUntil("the error is cleared", () -> readError().isEmpty());
    executeOnTarget("DELETE FROM t WHERE id = 1");
    executeOnSource("UPDATE t SET n = 8 WHERE id = 1");
    executeOnSource("DELETE FROM t WHERE id = 2");
    String error = waitForError();
    assertThat(error).contains("the row does not exist (UPDATE of table \"public.t\"");
    executeOnTarget(
        "ALTER SUBSCRIPTION s SKIP (lsn = '%s')"
            .formatted(error.replaceAll(".*lsn=([0-9A-F/]+).*", "$1")));
    waitForBarrier();
    assertThat(query(target, "SELECT id FROM t")).containsExactly("3");
  }

  @Test
  void skipsConsecutiveFailingTransactionsOfABacklog() throws Exception {
    executeOnSource("INSERT INTO t VALUES (1)");
    subscribe();
    executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    executeOnTarget("DELETE FROM t");
    executeOnSource(
        """
        DO $$ BEGIN FOR i IN 2..1000 LOOP
          SET LOCAL synchronous_commit = off; INSERT INTO t VALUES (i); COMMIT;
        END LOOP; END $$""");
    executeOnSource("UPDATE t SET v = 'a' WHERE id = 1");
    executeOnSource("DELETE FROM t WHERE id = 1");
    executeOnTarget("ALTER SUBSCRIPTION s ENABLE");
    for (String operation : List.of("UPDATE", "DELETE")) {
      waitUntil(operation + " fails", () -> readError().contains(operation + " of table"));
      executeOnTarget(
          "ALTER SUBSCRIPTION s SKIP (lsn = '%s')"
              .formatted(readError().replaceAll(".*lsn=([0-9A-F/]+).*", "$1")));
    }
    assertEqualAfterBarrier("t");
  }

  @Test
  void changesThatAreReadAheadSeeTheEarlierOnesOfTheirBatch() throws Exception {
    executeOnBoth(
        """
        CREATE TABLE u (id int PRIMARY KEY, n int UNIQUE);
        CREATE TABLE w (id int PRIMARY KEY, k int NOT NULL UNIQUE);
        ALTER TABLE w REPLICA IDENTITY USING INDEX w_k_key""");
    executeOnSource(
        """
        INSERT INTO t SELECT g, 'a' FROM generate_series(1, 300) g;
        INSERT INTO u SELECT id, id FROM t; INSERT INTO w SELECT id, id FROM t""");
    subscribe();
    executeOnSource(
        """
        UPDATE u SET n = -n; UPDATE u SET id = -id; INSERT INTO u SELECT id, id FROM t;
        UPDATE w SET id = -id; UPDATE w SET k = -k; DELETE FROM w WHERE k % 2 = 0;
        TRUNCATE t; INSERT INTO t SELECT id, 'b' FROM u; UPDATE t SET v = v || id""");
    assertEqualAfterBarrier("t", "u", "w");
  }

  @Test
  void columnThatOnlyTheTargetGeneratesIgnoresTheSourcesValue() throws Exception {
    executeOnSource("CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 0)");
    executeOnTarget(
        "CREATE TABLE u (id int PRIMARY KEY, n int GENERATED ALWAYS AS (2 * id) STORED)");
    subscribe();
    executeOnSource("INSERT INTO u VALUES (2, 0), (3, 0); UPDATE u SET id = 4 WHERE id = 3");
    waitForBarrier();
    assertThat(query(target, "SELECT n FROM u ORDER BY id")).containsExactly("2", "4", "8");
  }

  @Test
  void firstFailureAmongChangesThatAreReadAheadIsReported() throws Exception {
    executeOnSource("CREATE TABLE u (id int PRIMARY KEY, n bigint)");
    executeOnTarget("CREATE TABLE u (id int PRIMARY KEY, n int UNIQUE)");
    subscribe();
    executeOnTarget("INSERT INTO u VALUES (0, 499)");
    executeOnSource(
        """
        INSERT INTO u SELECT g, g FROM generate_series(1, 500) g;
        INSERT INTO u VALUES (501, 1e10)""");
    assertThat(waitForError()).startsWith("23505");
    executeOnTarget("DELETE FROM u");
    waitUntil("the value is refused", () -> readError().startsWith("22003"));
    assertThat(query(target, "SELECT FROM u")).isEmpty();
  }

  @Test
  void followsRenamedTablesAndStopsAtReplacedOne() throws Exception {
    subscribe();
    executeOnSource("ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (1)");
    executeOnTarget("ALTER TABLE t RENAME TO u");
    assertEqualAfterBarrier("u");
    executeOnSource("CREATE TABLE t (id int); INSERT INTO t VALUES (2)");
    assertThat(waitForError()).contains("has replaced the table");
    executeOnTarget("CREATE TABLE t (id int)");
    executeOnTarget("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
    waitUntilCopied();
    assertEqualAfterBarrier("t", "u");
  }

  @Test
  void obeysRowFilterColumnListAndStopLsn() throws Exception {
    executeOnSource(
        """
        DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t (id) WHERE (id > 1);
        INSERT INTO t VALUES (1, 'a'), (2, 'b')""");
    subscribe();
    executeOnTarget("ALTER SUBSCRIPTION s DISABLE");
    executeOnSource("INSERT INTO t VALUES (0), (3)");
    String stopLsn = readSourceLsn();
    executeOnSource("INSERT INTO t VALUES (4)");
    executeOnTarget(
        "ALTER SUBSCRIPTION s SET (stop_lsn = '" + stopLsn + "'); ALTER SUBSCRIPTION s ENABLE");
    waitUntil(
        "it stops",
        () ->
            !query(target, "SELECT FROM pg_stat_subscription WHERE received_lsn = stop_lsn")
                .isEmpty());
    assertThat(query(target, "TABLE t ORDER BY 1")).containsExactly("2|null", "3|null");
    executeOnTarget("ALTER SUBSCRIPTION s SET (stop_lsn = NONE)");
    waitForBarrier();
    assertThat(query(target, "SELECT count(*) FROM t")).containsExactly("3");
  }

  @Test
  void oversizedValueStopsTheSubscriptionAndNoNode() throws Exception {
    executeOnSource("INSERT INTO t SELECT g, repeat('x', 3000000) FROM generate_series(1, 4) g");
    subscribe();
    assertEqualAfterBarrier("(SELECT id, md5(v) FROM t) s");
    executeOnSource("INSERT INTO t VALUES (0, repeat('x', 100000000))");
    assertThat(waitForError()).contains("a message of sizeBytes=1000000", "exceeds maxBytes");
    assertThat(clients.getCluster().getNodes()).allMatch(LocalNode::isRunning);
  }

  @Test
  void passwordAppearsNowhereAndOnlyAnAdministratorSubscribes() throws Exception {
    try (Connection reader = clients.connect(1, "reader");
        Connection admin = clients.connect(0, SecretsDirectory.ADMIN_USER)) {
      assertFails(reader, formatCreate(""), "42501");
      Queries.execute(admin, "SET log_min_duration_statement = 0");
      assertFails(admin, formatCreate("").replace("CONNECTION", "CONNECTION 'a'"), "42601");
      assertFails(admin, formatCreate("").replace("password=", ""), "42601");
      assertFails(admin, formatCreate("").replace("password=", "password=x"), "28P01");
      Queries.execute(admin, formatCreate(""));
      for (String command : List.of("ALTER SUBSCRIPTION s DISABLE", "DROP SUBSCRIPTION s")) {
        assertFails(reader, command, "42501");
      }
      assertThat(query(target, "SELECT query FROM pg_stat_activity"))
          .contains("CREATE SUBSCRIPTION s CONNECTION <redacted>");
      assertThat(query(target, "SELECT subconninfo FROM pg_subscription"))
          .containsExactly(
              "host=127.0.0.1 port=" + postgres.getPort() + " dbname=postgres user=feed");
      assertThat(query(target, "SELECT query FROM pg_stat_statements").toString())
          .contains("CREATE SUBSCRIPTION")
          .doesNotContain(PASSWORD);
      assertThat(query(reader, "SELECT subconninfo FROM pg_subscription"))
          .containsExactly("<insufficient privilege>");
    }
    assertThat(Files.readString(clients.getCluster().getNode(0).getLogFile()))
        .contains("CONNECTION <redacted>")
        .doesNotContain(PASSWORD);
    assertThat(clients.runSuccessfully("pg_dump", "--schema-only")).doesNotContain(PASSWORD);
  }

  @Test
  void refusedStatementLeavesNoSlot() throws Exception {
    assertFails(target, formatCreate(", absent"), "42704");
    assertFails(target, formatCreate(" WITH (binary)"), "0A000");
    assertFails(target, formatCreate(" WITH (slot_name = 'a b')"), "42602");
    assertFails(target, "SELECT 1; " + formatCreate(""), "25001");
    assertFails(target, "ALTER SUBSCRIPTION s ENABLE", "42704");
    executeOnTarget("INSERT INTO t VALUES (1)");
    assertFails(target, formatCreate(""), "55000");
    executeOnTarget("DROP TABLE t");
    assertFails(target, formatCreate(""), "42P01");
    assertThat(query(source, "SELECT FROM pg_replication_slots")).isEmpty();
  }

  @Test
  void subscribesToAnotherTurnstile(@TempDir Path directory) throws Exception {
    try (LocalCluster other =
        LocalCluster.create(
            directory,
            new LocalCluster.Settings(
                LocalCluster.findFreeBasePort(1),
                true,
                List.of("--memory", "768MiB", "--shards", "4")))) {
      other.waitUntilServing(other.addNodes(1, LocalCluster.NodeOptions.NONE), TestCluster.TIMEOUT);
      LocalNode node = other.getNode(0);
      Connection publisher = DriverManager.getConnection(other.getJdbcUrl(node));
      Queries.execute(
          publisher,
          "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a'); CREATE PUBLICATION p FOR TABLE t");
      executeOnTarget(
          "CREATE SUBSCRIPTION s CONNECTION 'postgresql://turnstile@%s/turnstile' PUBLICATION p"
              .formatted(node.getSqlAddress()));
      waitUntilCopied();
      Queries.execute(publisher, "UPDATE t SET id = 2");
      waitUntil("the update arrives", () -> query(target, "TABLE t").equals(List.of("2|a")));
      executeOnTarget("DROP SUBSCRIPTION s");
      assertThat(query(publisher, "SELECT FROM pg_replication_slots")).isEmpty();
    }
  }

  private void assertThatDeletionIsAmbiguous() throws Exception {
    subscribe();
    executeOnSource("DELETE FROM u WHERE id = 2");
    waitUntil(
        "the deletion fails or is applied",
        () -> !readError().isEmpty() || query(target, "TABLE u").size() < 2);
    assertThat(query(target, "SELECT id FROM u ORDER BY 1")).containsExactly("1", "2");
    assertThat(readError()).startsWith("55000").contains("several rows");
  }

  private String formatCreate(String suffix) {
    return "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port=%d dbname=postgres user=feed password=%s' PUBLICATION p%s"
        .formatted(postgres.getPort(), PASSWORD, suffix);
  }

  private void subscribe() throws Exception {
    executeOnTarget(formatCreate(""));
    waitUntilCopied();
  }

  private void waitUntilCopied() throws Exception {
    waitUntilTargetHas(
        "pg_subscription WHERE NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')");
  }

  private void waitUntilSnapshotWaitsFor(Connection connection) throws Exception {
    waitUntilSourceHas(
        "pg_stat_activity WHERE %s = ANY (pg_blocking_pids(pid))"
            .formatted(query(connection, "SELECT pg_backend_pid()").getFirst()));
  }

  private void waitUntilSourceHas(String rows) throws Exception {
    waitUntil("the source has " + rows, () -> !query(source, "SELECT FROM " + rows).isEmpty());
  }

  private void waitUntilTargetHas(String rows) throws Exception {
    try {
      waitUntil("the target has " + rows, () -> !query(target, "SELECT FROM " + rows).isEmpty());
    } catch (AssertionError e) {
      throw new AssertionError("the subscription has error=" + readError(), e);
    }
  }

  private String readSourceLsn() throws SQLException {
    return query(source, "SELECT pg_current_wal_flush_lsn()").getFirst();
  }

  private void waitForBarrier() throws Exception {
    waitUntilTargetHas("pg_stat_subscription WHERE received_lsn >= '" + readSourceLsn() + "'");
  }

  private void assertEqualAfterBarrier(String... relations) throws Exception {
    waitForBarrier();
    for (String relation : relations) {
      assertThat(query(target, "SELECT * FROM " + relation).stream().sorted().toList())
          .isNotEmpty()
          .isEqualTo(query(source, "SELECT * FROM " + relation).stream().sorted().toList());
    }
  }

  private String readError() throws SQLException {
    return query(target, "SELECT coalesce(error, '') FROM pg_stat_subscription").getFirst();
  }

  private String waitForError() throws Exception {
    waitUntilTargetHas("pg_stat_subscription WHERE error IS NOT NULL");
    return readError();
  }

  private static void assertFails(Connection connection, String sql, String expectedState) {
    assertThatThrownBy(() -> Queries.execute(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(expectedState))
        .hasMessageNotContaining(PASSWORD);
  }

  private void executeOnSource(String sql) throws SQLException {
    Queries.execute(source, sql);
  }

  private void executeOnTarget(String sql) throws SQLException {
    Queries.execute(target, sql);
  }

  private void executeOnBoth(String sql) throws SQLException {
    executeOnSource(sql);
    executeOnTarget(sql);
  }
}
