package io.turnstile.cli;

import static io.turnstile.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.cli.FeedClient.Event;
import io.turnstile.server.SecretsDirectory;
import io.turnstile.server.SecretsGenerator;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.workload.Queries;
import io.turnstile.workload.Tasks;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The replication protocol and its catalogs, on one cluster. Node 0 takes the writes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
final class PublisherTest {
  /** Above the staging threshold. */
  private static final int LARGE_ROW_COUNT = 12_000;

  private static final String LARGE_INSERT =
      "INSERT INTO t SELECT n, repeat('x', 500) FROM generate_series(%d, %<d + "
          + (LARGE_ROW_COUNT - 1)
          + ") n";

  private final List<AutoCloseable> resources = new ArrayList<>();
  private ClientCluster clients;
  private Connection admin;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    clients = new ClientCluster(directory, "--memory", "1GiB");
    admin = clients.connect(0, SecretsDirectory.ADMIN_USER);
  }

  @AfterAll
  void stopCluster() throws SQLException {
    admin.close();
    clients.getCluster().close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, v text)");
  }

  @AfterEach
  void dropObjects() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    resources.clear();
    try (var client = new FeedClient(getUrl(0))) {
      for (String name : query("SELECT slot_name FROM pg_replication_slots")) {
        Queries.execute(client.getConnection(), "DROP_REPLICATION_SLOT " + name + " WAIT");
      }
    }
    execute(
        "DROP PUBLICATION IF EXISTS p, q; DROP TABLE IF EXISTS t, u CASCADE; DROP TYPE IF EXISTS size");
  }

  @Test
  void omitsGeneratedColumnsAsCopyDoes() throws Exception {
    execute("ALTER TABLE t ADD size int GENERATED ALWAYS AS (length(v)) STORED");
    FeedClient feed = publishAndStream();
    execute("INSERT INTO t VALUES (1, 'abcdefg')");
    assertThat(feed.readChanges())
        .singleElement()
        .asString()
        .contains("abcdefg")
        .doesNotContain("7");
    assertThat(clients.runPsql("COPY t TO STDOUT")).isEqualTo("1\tabcdefg\n");
    assertThat(clients.runClient("psql", "-c", "COPY t (size) TO STDOUT").toString())
        .contains("is a generated column");
  }

  @Test
  void sendsAGeneratedColumnOfTheKey() throws Exception {
    FeedClient feed = publishAndStream();
    execute(
        "CREATE TABLE u (id int, g int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (g, id));"
            + " INSERT INTO u VALUES (1); DELETE FROM u");
    assertThat(feed.readChanges()).containsExactly("I u {id=1, g=2}", "D u {id=1, g=2}");
  }

  /** Debezium replaces each null with the text of its column's default. */
  @Test
  void defaultNullIsNoDefault() throws Exception {
    execute(
        "CREATE TABLE u (a text DEFAULT NULL, b varchar(9) DEFAULT (null::text), c text DEFAULT 'NULL')");
    assertThat(
            query(
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'u' AND column_default IS NOT NULL"))
        .containsExactly("c");
  }

  @Test
  void sendsEachTruncationAsItsOwnMessage() throws Exception {
    execute("CREATE TABLE u (id int REFERENCES t)");
    FeedClient feed = publishAndStream();
    execute("TRUNCATE u CASCADE; TRUNCATE t CASCADE");
    assertThat(feed.readChanges()).containsExactly("T u", "T t,u");
  }

  @Test
  void renamedPublicationDeliversItsBacklogUnderEitherName() throws Exception {
    execute("CREATE PUBLICATION q FOR TABLE t");
    createSlot("s");
    execute("INSERT INTO t VALUES (1)");
    execute("ALTER PUBLICATION q RENAME TO p");
    execute("INSERT INTO t VALUES (2)");
    FeedClient feed = connectFeed(1);
    feed.startStream("s", "q", 0);
    assertThat(feed.readChanges()).containsExactly("I t {id=1}");
    assertFails(feed::readChanges, "42704");
    feed = startFeed(1, 0);
    assertThat(feed.readChanges()).containsExactly("I t {id=1}");
    assertThat(feed.readChanges()).containsExactly("I t {id=2}");
  }

  @Test
  void newerPublicationFailsBeforeTheBacklogOfItsTablesIsSkipped() throws Exception {
    execute("CREATE TABLE u (id int); CREATE PUBLICATION q FOR TABLE t");
    createSlot("s");
    execute("INSERT INTO u VALUES (1)");
    execute("INSERT INTO t VALUES (1)");
    long backlogLsn = readCurrentLsn();
    execute("CREATE PUBLICATION p FOR TABLE t, u");
    execute("INSERT INTO u VALUES (2)");
    FeedClient feed = startFeed(1, 0);
    assertFails(
        () -> {
          while (true) {
            assertThat(feed.readEvent().lsn()).isLessThan(backlogLsn);
          }
        },
        "42704");

    // Beside the older publication, the new one only adds a table, which a consumer copies.
    FeedClient both = connectFeed(1);
    both.startStream("s", "p, Q", 0);
    assertThat(both.readChanges()).containsExactly("I t {id=1}");
    assertThat(both.readChanges()).containsExactly("I u {id=2}");
  }

  @Test
  void publicationCanFollowItsSlotAndBeReplacedIfItsTablesHaveNoUnloggedChange() throws Exception {
    createSlot("s");
    execute("CREATE TABLE u (id int); INSERT INTO u VALUES (1)");
    execute("CREATE PUBLICATION p FOR TABLE t");
    FeedClient feed = startFeed(1, 0);
    String replacement = "DROP PUBLICATION p; %s; CREATE PUBLICATION p FOR TABLE t";
    execute(replacement.formatted("INSERT INTO u VALUES (2)"));
    execute(
        "INSERT INTO t VALUES (1); "
            + replacement.formatted("ALTER TABLE t ALTER id TYPE bigint USING id + 0")
            + "; INSERT INTO t VALUES (2)");
    assertThat(feed.readChanges()).containsExactly("I t {id=1}", "I t {id=2}");
    execute(replacement.formatted("TRUNCATE t"));
    assertFails(feed::readChanges, "42704");
  }

  @Test
  void failsIfOnlyTheReplacedPublicationHasATableThatChangedMeanwhile() throws Exception {
    FeedClient feed = publishAndStream();
    execute(
        "DROP PUBLICATION p; CREATE TABLE u (id int); INSERT INTO u VALUES (1); CREATE PUBLICATION p FOR ALL TABLES");
    execute("INSERT INTO u VALUES (2)");
    assertFails(feed::readChanges, "42704");
  }

  @Test
  void newerPublicationFailsAtTheBacklogOfATableThatItHasLostSince() throws Exception {
    execute("CREATE PUBLICATION q FOR TABLE t");
    createSlot("s");
    execute("INSERT INTO t VALUES (1)");
    execute("CREATE PUBLICATION p FOR TABLE t");
    execute("INSERT INTO t VALUES (2)");
    execute("ALTER PUBLICATION p DROP TABLE t");
    assertFails(() -> startFeed(1, 0).readChanges(), "42704");
  }

  @Test
  void publicationNamesNeedNoQuotes() throws Exception {
    execute("CREATE PUBLICATION \"1-sale\" FOR TABLE t");
    createSlot("s");
    FeedClient feed = connectFeed(1);
    feed.startStream("s", "1-sale", 0);
    execute("INSERT INTO t VALUES (1)");
    assertThat(feed.readChanges()).containsExactly("I t {id=1}");
    execute("DROP PUBLICATION \"1-sale\"");
  }

  @Test
  void waitOfNewSlotEndsAtLockTimeoutAndNeverIsForItsOwnTransaction() throws Exception {
    execute("CREATE PUBLICATION p FOR TABLE t");
    Connection load =
        beginTransaction(LARGE_INSERT.formatted(1) + "; " + LARGE_INSERT.formatted(100_000));
    Connection creator = connectFeed(1).getConnection();
    Queries.execute(creator, "SET lock_timeout = '200ms'; SET statement_timeout = '30s'");
    String creation = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')";
    assertFails(() -> query(creator, creation), "55P03");
    Queries.execute(load, "SET statement_timeout = '30s'");
    assertFails(() -> query(load, creation), "25001");
  }

  @Test
  void deliversEachOperationInStatementOrder() throws Exception {
    execute("CREATE UNIQUE INDEX ON t (v)");
    FeedClient feed = publishAndStream();
    execute(
        """
        BEGIN;
        INSERT INTO t VALUES (2, 'a'), (1, 'b');
        UPDATE t SET v = 'c' WHERE id = 2;
        UPDATE t SET v = 'a' WHERE id = 1;
        SAVEPOINT s; DELETE FROM t; ROLLBACK TO s;
        INSERT INTO t VALUES (1, 'd'), (3, NULL) ON CONFLICT (id) DO UPDATE SET v = excluded.v;
        UPDATE t SET id = 4 WHERE id = 2;
        DELETE FROM t WHERE id = 3;
        COMMIT\
        """);
    assertThat(feed.readChanges())
        .containsExactly(
            "I t {id=2, v=a}",
            "I t {id=1, v=b}",
            "U t {id=2, v=c}",
            "U t {id=1, v=a}",
            "U t {id=1, v=d}",
            "I t {id=3}",
            "U t {id=2} {id=4, v=c}",
            "D t {id=3}");
  }

  @Test
  void namesTheSchemaThatATableHadAtEachChange() throws Exception {
    execute("CREATE SCHEMA sales; CREATE TABLE sales.t (id int PRIMARY KEY)");
    FeedClient feed = publishAndStream();
    execute("INSERT INTO sales.t VALUES (1); INSERT INTO t VALUES (2)");
    execute("ALTER SCHEMA sales RENAME TO archive");
    execute("INSERT INTO archive.t VALUES (3)");
    execute("DROP SCHEMA archive CASCADE");
    assertThat(feed.readChanges()).containsExactly("I sales.t {id=1}", "I t {id=2}");
    assertThat(feed.readChanges()).containsExactly("I archive.t {id=3}");
  }

  @Test
  void replicaIdentitySelectsTheOldRow() throws Exception {
    execute("CREATE TABLE u (a int NOT NULL, b text); CREATE UNIQUE INDEX u_a ON u (a)");
    FeedClient feed = publishAndStream();
    execute("INSERT INTO u VALUES (1, 'x')");
    feed.readChanges();
    assertFails("UPDATE u SET b = 'y'", "55000");
    assertFails("DELETE FROM u", "55000");
    execute("ALTER TABLE u REPLICA IDENTITY FULL; UPDATE u SET b = 'y'");
    assertThat(feed.readChanges()).containsExactly("U u {a=1, b=x} {a=1, b=y}");
    execute(
        "ALTER TABLE u REPLICA IDENTITY USING INDEX u_a; ALTER INDEX u_a RENAME TO u_key;"
            + " UPDATE u SET b = 'z'; UPDATE u SET a = 2; DELETE FROM u");
    assertThat(feed.readChanges())
        .containsExactly("U u {a=1, b=z}", "U u {a=1} {a=2, b=z}", "D u {a=2}");
    assertThat(
            query(
                "SELECT relreplident, pg_get_replica_identity_index(oid) FROM pg_class WHERE relname = 'u'"))
        .containsExactly("i|u_key");
    execute("CREATE INDEX t_v ON t (v)");
    assertFails("ALTER TABLE t REPLICA IDENTITY USING INDEX t_v", "42809");
  }

  @Test
  void followsSchemaChangesAndOmitsTheirRewrites() throws Exception {
    execute(
        "CREATE TYPE size AS ENUM ('s', 'l'); CREATE TABLE u (id int REFERENCES t ON DELETE CASCADE, n int NOT NULL)");
    FeedClient feed = publishAndStream();
    execute("INSERT INTO t VALUES (1, 'a'), (2, 'b'); INSERT INTO u VALUES (1, 7)");
    feed.readChanges();
    execute("CREATE INDEX ON t (v)");
    execute("ALTER TABLE u ADD PRIMARY KEY (n)");
    execute("ALTER TABLE t ALTER v TYPE varchar(9) USING upper(v)");
    execute(
        "ALTER TABLE t ADD COLUMN token uuid DEFAULT gen_random_uuid(); ALTER TABLE t DROP token");
    execute(
        "INSERT INTO t VALUES (3, 'c'); ALTER TABLE t ADD s size[] DEFAULT '{l}';"
            + " UPDATE t SET v = v WHERE id = 2; DELETE FROM t WHERE id = 1; TRUNCATE t CASCADE");
    assertThat(feed.readChanges())
        .containsExactly(
            "I t {id=3, v=c}", "U t {id=2, v=B, s={l}}", "D t {id=1}", "D u {n=7}", "T t,u");
  }

  @Test
  void streamsOnlyTheTablesAndOperationsOfItsPublications() throws Exception {
    execute(
        "CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert'); CREATE PUBLICATION q FOR ALL TABLES");
    createSlot("s");
    execute("CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)");
    execute("INSERT INTO t VALUES (1, 'a'); DELETE FROM t");
    execute(
        "ALTER PUBLICATION p SET TABLE u; INSERT INTO t VALUES (2, 'b'); INSERT INTO u VALUES (2)");
    FeedClient feed = connectFeed(1);
    feed.startStream(
        "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '3', publication_names '\"p\"', binary 'true')");
    assertThat(feed.readChanges()).containsExactly("I t {id=0x00000001, v=0x61}");
    assertThat(feed.readChanges()).containsExactly("I u {id=0x00000002}");
    assertThat(
            query("SELECT pubname, tablename, attnames FROM pg_publication_tables ORDER BY 1, 2"))
        .containsExactly("p|u|{id}", "q|t|{id,v}", "q|u|{id}");
    assertThat(clients.runSuccessfully("pg_dump", "--schema-only"))
        .contains(
            "CREATE PUBLICATION p WITH (publish = 'insert');",
            "ALTER PUBLICATION p ADD TABLE ONLY public.u;",
            "CREATE PUBLICATION q FOR ALL TABLES");

    execute("DROP PUBLICATION p");
    assertFails(feed::readChanges, "42704");
  }

  @Test
  void everyMessageHasItsOwnLsnAndEveryNodeTheSame() throws Exception {
    FeedClient first = publishAndStream();
    execute("INSERT INTO t VALUES (1, 'a'), (2, 'b')");
    execute("INSERT INTO t VALUES (3, 'c')");
    execute(LARGE_INSERT.formatted(10));
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      events.addAll(first.readTransaction());
    }
    first.endStream();
    assertThat(events).hasSize(9 + LARGE_ROW_COUNT);
    assertThat(events.stream().map(Event::lsn).distinct().count()).isEqualTo(events.size());

    FeedClient second = startFeed(0, 0);
    List<Event> repeatedEvents = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      repeatedEvents.addAll(second.readTransaction());
    }
    assertThat(repeatedEvents).isEqualTo(events);
    second.endStream();

    // A start at a row repeats its transaction, and one at a commit's end repeats nothing.
    second.startStream("s", "p", events.get(2).lsn());
    assertThat(second.readTransaction()).isEqualTo(events.subList(0, 4));
    second.endStream();
    second.startStream("s", "p", events.get(3).lsn());
    assertThat(second.readTransaction()).isEqualTo(events.subList(4, 7));
  }

  @Test
  void keepaliveOfLaggingNodeIsNeverAheadOfItsRows() throws Exception {
    FeedClient feed = publishAndStream();
    LocalNode replica = clients.getCluster().getNode(1);
    replica.sendSignal("STOP");
    try {
      for (int id = 0; id < 200; id++) {
        execute("INSERT INTO t VALUES (" + id + ")");
      }
      execute(LARGE_INSERT.formatted(1000));
    } finally {
      replica.sendSignal("CONT");
    }
    long endLsn = readCurrentLsn();
    long keepaliveLsn = 0;
    int commitCount = 0;
    while (keepaliveLsn < endLsn) {
      Event event = feed.readEvent();
      if (event.text().equals("k")) {
        keepaliveLsn = event.lsn();
      } else if (event.text().equals("C")) {
        assertThat(event.lsn()).isGreaterThan(keepaliveLsn);
        commitCount++;
      }
    }
    assertThat(commitCount).isEqualTo(201);
  }

  @Test
  void transactionThatOverlapsNewPublicationCannotCommitUnlogged() throws Exception {
    for (String insert : List.of("INSERT INTO t VALUES (1)", LARGE_INSERT.formatted(1))) {
      Connection open = beginTransaction(insert);
      execute("CREATE PUBLICATION p FOR TABLE t");
      assertFails(open::commit, "40001");
      execute("ALTER PUBLICATION p DROP TABLE t");
      open = beginTransaction(insert);
      execute("ALTER PUBLICATION p ADD TABLE t");
      assertFails(open::commit, "40001");
      execute("DROP PUBLICATION p");
    }
    Connection creator = beginTransaction("CREATE TABLE u (id int PRIMARY KEY)");
    execute("CREATE PUBLICATION p FOR ALL TABLES");
    assertFails(creator::commit, "40001");
  }

  @Test
  void largeTransactionAppearsOnceAtItsCommitDespiteRestarts() throws Exception {
    FeedClient feed = publishAndStream();
    beginTransaction(LARGE_INSERT.formatted(100_000)).rollback();
    Connection load =
        beginTransaction("INSERT INTO t VALUES (-1, 'first'); " + LARGE_INSERT.formatted(1));
    Queries.execute(
        load,
        "SAVEPOINT s; "
            + LARGE_INSERT.formatted(200_000)
            + "; ROLLBACK TO s; DELETE FROM t WHERE id = 1");
    execute("INSERT INTO t VALUES (-2, 'small')");
    List<Event> small = feed.readTransaction();
    assertThat(small.get(1).text()).isEqualTo("I t {id=-2, v=small}");

    // The slot is confirmed beyond the load's chunks, and another node continues it.
    feed.confirmLsn(small.getLast().lsn());
    feed.endStream();
    load.commit();
    execute("DELETE FROM t WHERE id = -2");
    feed = startFeed(0, 0);
    List<Event> events = feed.readTransaction();
    List<String> expected = new ArrayList<>(List.of("B", "I t {id=-1, v=first}"));
    IntStream.rangeClosed(1, LARGE_ROW_COUNT)
        .forEach(id -> expected.add("I t {id=" + id + ", v=" + "x".repeat(500) + "}"));
    expected.addAll(List.of("D t {id=1}", "C"));
    assertThat(events.stream().map(Event::text).toList().equals(expected)).isTrue();
    assertThat(feed.readChanges()).containsExactly("D t {id=-2}");
  }

  @Test
  void newSlotWaitsForLargeTransactionThatHasLoggedChanges() throws Exception {
    execute("CREATE PUBLICATION p FOR TABLE t");
    Connection load =
        beginTransaction(LARGE_INSERT.formatted(1) + "; " + LARGE_INSERT.formatted(100_000));
    FeedClient creator = connectFeed(1);
    Future<List<String>> creation =
        Tasks.start(
            "creator",
            () -> query(creator.getConnection(), "CREATE_REPLICATION_SLOT s LOGICAL pgoutput"));
    waitUntil(
        "the creation runs",
        () ->
            creation.isDone()
                || !query(
                        "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'CREATE_REPL%' AND query_start < clock_timestamp() - interval '0.3 s'")
                    .isEmpty());
    load.commit();
    Connection reader =
        beginTransaction(
            "SET TRANSACTION SNAPSHOT '" + creation.get().getFirst().split("\\|", -1)[2] + "'");
    assertThat(query(reader, "SELECT count(*) FROM t"))
        .containsExactly(Integer.toString(2 * LARGE_ROW_COUNT));
  }

  @Test
  void snapshotOnAnyNodeAndStreamMeetAtTheConsistentPoint() throws Exception {
    execute("CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES (1, 'before')");
    Connection earlierWriter = beginTransaction("INSERT INTO t VALUES (2, 'began before')");
    FeedClient feed = connectFeed(0);
    String[] slot =
        query(feed.getConnection(), "CREATE_REPLICATION_SLOT \"s\" LOGICAL pgoutput")
            .getFirst()
            .split("\\|", -1);
    FeedClient copier = connectFeed(1);
    Queries.execute(copier.getConnection(), "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
    Queries.execute(
        copier.getConnection(), "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')");
    earlierWriter.commit();

    Connection reader = beginTransaction("SET TRANSACTION SNAPSHOT '" + slot[2] + "'");
    Queries.execute(reader, "SELECT pg_advisory_xact_lock(1)");
    assertThat(query(reader, "SELECT v, pg_current_wal_lsn() FROM t"))
        .containsExactly("before|" + slot[1]);
    assertFails(() -> Queries.execute(reader, "DELETE FROM t"), "25006");
    assertThat(query(copier.getConnection(), "SELECT v FROM t")).containsExactly("before");
    feed.startStream("s", "p", 0);
    assertThat(feed.readChanges()).containsExactly("I t {id=2, v=began before}");
    assertFails(
        () ->
            beginTransaction("SELECT count(*) FROM t; SET TRANSACTION SNAPSHOT '" + slot[2] + "'"),
        "25001");
    assertFails(
        () -> beginTransaction("SET TRANSACTION SNAPSHOT '7000000000000000-0000000000000000'"),
        "42704");
  }

  /** A consumer whose copy was interrupted repeats it without the slot's snapshot. */
  @Test
  void repeatedCopyContinuesFromTheLsnOfItsTransaction() throws Exception {
    execute("CREATE PUBLICATION p FOR TABLE t");
    createSlot("s");
    execute("INSERT INTO t VALUES (1, 'copied')");
    Connection reader = beginTransaction("SELECT count(*) FROM t");
    execute("INSERT INTO t VALUES (2, 'streamed')");
    long lsn = FeedClient.parseLsn(query(reader, "SELECT pg_current_wal_lsn()").getFirst());
    assertThat(query(reader, "SELECT v FROM t")).containsExactly("copied");
    assertThat(startFeed(1, lsn).readChanges()).containsExactly("I t {id=2, v=streamed}");
  }

  @Test
  void readerKeepsTheSnapshotWhoseLsnItHasGot() throws Exception {
    Connection reader = beginTransaction("SELECT pg_current_wal_lsn()");
    execute("INSERT INTO t VALUES (1); CREATE TABLE u (id int)");
    Queries.execute(reader, "SELECT pg_advisory_xact_lock(1); SAVEPOINT s");
    assertFails(() -> query(reader, "SELECT id FROM u"), "42P01");
    Queries.execute(reader, "ROLLBACK TO s");
    assertThat(query(reader, "SELECT id FROM t")).isEmpty();
    Queries.execute(reader, "INSERT INTO t VALUES (2)");
    assertFails(reader::commit, "40001");
  }

  @Test
  void retryKeepsTheSnapshotWhoseLsnItHasGot() throws Exception {
    execute("CREATE TABLE u (id int)");
    // After a Parse, the retry would already be recognized at the first statement.
    LocalCluster cluster = clients.getCluster();
    Connection exporter =
        DriverManager.getConnection(
            cluster.getJdbcUrl(cluster.getNode(1)) + "&preferQueryMode=simple");
    resources.add(exporter);
    exporter.setAutoCommit(false);
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      Queries.execute(exporter, "SELECT pg_current_wal_lsn()");
      execute("INSERT INTO t VALUES (" + attemptIndex + ")");
      assertThat(query(exporter, "SELECT id FROM t")).hasSize(attemptIndex);
      assertFails(
          () -> {
            Queries.execute(exporter, "INSERT INTO u VALUES (1)");
            exporter.commit();
          },
          "40001");
      exporter.rollback();
    }
  }

  @Test
  void confirmationNeitherMovesBackNorPassesWhatWasSent() throws Exception {
    FeedClient feed = publishAndStream();
    execute("INSERT INTO t VALUES (1)");
    execute("INSERT INTO t VALUES (2)");
    long firstLsn = feed.readTransaction().getLast().lsn();
    List<Event> second = feed.readTransaction();
    feed.confirmLsn(second.get(1).lsn());
    feed.confirmLsn(firstLsn - 1);
    feed.endStream();
    feed = startFeed(0, firstLsn - 1);
    assertThat(feed.readTransaction()).isEqualTo(second);
    feed.confirmLsn(Long.MAX_VALUE);
    feed.endStream();
    execute("INSERT INTO t VALUES (3)");
    assertFails(() -> startFeed(1, Long.MAX_VALUE), "22023");
    assertThat(startFeed(1, 0).readChanges()).containsExactly("I t {id=3}");
  }

  @Test
  void lagShowsUntilTheConsumerConfirms() throws Exception {
    FeedClient feed = publishAndStream();
    execute("INSERT INTO t VALUES (1)");
    long lsn = feed.readTransaction().getLast().lsn();
    waitUntil(
        "the slot lags",
        () -> query("SELECT lag > '0.2 s' FROM pg_replication_slots").equals(List.of("t")));
    assertThat(
            query(
                "SELECT active, node_id, wal_status, confirmed_flush_lsn < pg_current_wal_lsn() FROM pg_replication_slots"))
        .containsExactly("t|2|reserved|t");
    assertFails(() -> startFeed(0, 0), "55006");
    assertFails("SELECT pg_drop_replication_slot('s')", "55006");

    for (int i = 0; i < 5000; i++) {
      feed.confirmLsn(0);
    }
    feed.confirmLsn(lsn);
    waitUntil(
        "the lag ends",
        () ->
            query("SELECT flush_lag, state FROM pg_stat_replication")
                .equals(List.of("00:00:00|streaming")));
    assertThat(query("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots"))
        .containsExactly("t");
    execute("INSERT INTO t VALUES (2)");
    execute("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())");
    execute("INSERT INTO t VALUES (3)");
    assertThat(startFeed(0, 0).readChanges()).containsExactly("I t {id=3}");
  }

  /** Together, the slots' copies of the row would exceed the node's heap. */
  @Test
  void manySlotsDeliverTheLargestRow() throws Exception {
    execute("CREATE TABLE u (a bytea, b text, c int); CREATE PUBLICATION p FOR TABLE u");
    List<FeedClient> feeds = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      createSlot("s" + i);
      feeds.add(connectFeed(1));
      feeds.getLast().startStream("s" + i, "p", 0);
    }
    execute("INSERT INTO u VALUES (repeat('x', 14000000)::bytea, repeat('é', 9000), 1)");
    String expected = "I u {a=\\x" + "78".repeat(14_000_000) + ", b=" + "é".repeat(9000) + ", c=1}";
    List<Future<Boolean>> results = new ArrayList<>();
    for (FeedClient feed : feeds) {
      results.add(Tasks.start("consumer", () -> feed.readChanges().equals(List.of(expected))));
    }
    assertThat(results).allMatch(Tasks::getResult);
  }

  @Test
  void deliversAnArrayWhoseTextExceedsTheLimitOfValues() throws Exception {
    execute("CREATE TABLE u (a numeric[], b text[], c numeric, d int[])");
    FeedClient feed = publishAndStream();
    execute(
        "INSERT INTO u SELECT array_agg(0e-16000), array_agg('é é é é'::text), 0e-16000, '{1,NULL}' FROM generate_series(1, 1100)");
    String zero = "0." + "0".repeat(16_000);
    String expected =
        "I u {a={%s}, b={%s}, c=%s, d={1,NULL}}"
            .formatted(
                String.join(",", Collections.nCopies(1100, zero)),
                String.join(",", Collections.nCopies(1100, "\"é é é é\"")),
                zero);
    assertThat(feed.readChanges().equals(List.of(expected))).isTrue();
  }

  @Test
  void replicationNeedsItsOwnRole() throws Exception {
    SecretsDirectory secrets = clients.getCluster().getSecrets().orElseThrow();
    SecretsGenerator.setUser(secrets, "feed", FileRole.REPLICATION);
    execute("CREATE PUBLICATION p FOR TABLE t");
    for (String user : List.of("writer", "reader")) {
      assertFails(() -> new FeedClient(getUrl(0, user)).close(), "42501");
      try (Connection connection = clients.connect(0, user)) {
        assertFails(
            () -> query(connection, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"),
            "42501");
      }
    }
    waitUntil("the node knows the user", () -> canLogIn("feed"));
    try (var feed = new FeedClient(getUrl(0, "feed"))) {
      Queries.execute(
          feed.getConnection(), "CREATE_REPLICATION_SLOT s LOGICAL pgoutput NOEXPORT_SNAPSHOT");
      assertFails(() -> Queries.execute(feed.getConnection(), "INSERT INTO t VALUES (1)"), "42501");
      assertFails(() -> Queries.execute(feed.getConnection(), "DROP PUBLICATION p"), "42501");
      execute("INSERT INTO t VALUES (2)");
      feed.startStream("s", "p", 0);
      assertThat(feed.readChanges()).containsExactly("I t {id=2}");
    }
  }

  @Test
  void logDumpCountsAndPrintsTheLoggedChanges() throws Exception {
    execute("CREATE PUBLICATION p FOR TABLE t");
    String from = Long.toString(Lsns.INITIAL.getCompletePosition(readCurrentLsn()) + 1);
    beginTransaction(LARGE_INSERT.formatted(100_000)).rollback();
    execute(
        LARGE_INSERT.formatted(1)
            + "; UPDATE t SET id = 0, v = NULL WHERE id = 1; DELETE FROM t WHERE id = 2");
    String[] dump = {
      "log",
      "dump",
      "--data-dir",
      clients.getCluster().getNode(0).getDataDirectory().toString(),
      "--from",
      from,
      "--table=t",
      "--rows"
    };
    waitUntil(
        "the log has the commit",
        () -> TestCluster.runCommand(dump).assertSuccess().contains("DELETE"));
    List<String> lines = TestCluster.runCommand(dump).assertSuccess().lines().toList();
    assertThat(lines.size()).isEqualTo(LARGE_ROW_COUNT + 4);
    assertThat(lines.get(1)).endsWith("; t written=12001 inserted=12000 deleted=1");
    assertThat(lines.get(2)).contains("INSERT t {\"new\":{\"id\":\"1\",\"v\":\"xxx");
    assertThat(lines.get(LARGE_ROW_COUNT + 2))
        .endsWith("UPDATE t {\"old\":{\"id\":\"1\"},\"new\":{\"id\":\"0\",\"v\":null}}");
    assertThat(lines.getLast()).endsWith("DELETE t {\"old\":{\"id\":\"2\"}}");
  }

  @Test
  void invalidCommandsGetClearErrors() throws Exception {
    execute("CREATE PUBLICATION p FOR TABLE t");
    createSlot("s");
    Connection feed = connectFeed(0).getConnection();
    String errors =
        """
        42710 CREATE_REPLICATION_SLOT s LOGICAL pgoutput
        42602 CREATE_REPLICATION_SLOT "S-1" LOGICAL pgoutput
        0A000 CREATE_REPLICATION_SLOT a LOGICAL wal2json
        0A000 CREATE_REPLICATION_SLOT a PHYSICAL
        25001 CREATE_REPLICATION_SLOT a LOGICAL pgoutput (SNAPSHOT 'use')
        42601 CREATE_REPLICATION_SLOT a LOGICAL pgoutput (SNAPSHOT
        42704 DROP_REPLICATION_SLOT a
        0A000 START_REPLICATION 0/0
        42704 START_REPLICATION SLOT a LOGICAL 0/0 (proto_version '1', publication_names 'p')
        42704 START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p,x')
        0A000 START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '9', publication_names 'p')
        22023 START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1')
        42710 CREATE PUBLICATION p
        42710 ALTER PUBLICATION p ADD TABLE t
        42P01 CREATE PUBLICATION q FOR TABLE missing
        0A000 CREATE PUBLICATION q FOR TABLE t WHERE (id > 0)
        0A000 CREATE PUBLICATION q FOR TABLE t (id)
        42601 CREATE PUBLICATION q WITH (publish = 'select')
        22P02 SELECT '1-2'::pg_lsn
        """;
    errors
        .lines()
        .forEach(
            line ->
                assertFails(() -> Queries.execute(feed, line.substring(6)), line.substring(0, 5)));
  }

  private boolean canLogIn(String user) throws IOException {
    try (var _ = clients.connect(0, user)) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private FeedClient publishAndStream() throws Exception {
    execute("CREATE PUBLICATION p FOR ALL TABLES");
    createSlot("s");
    return startFeed(1, 0);
  }

  private void createSlot(String name) throws SQLException {
    execute("SELECT lsn FROM pg_create_logical_replication_slot('" + name + "', 'pgoutput')");
  }

  private FeedClient startFeed(int nodeIndex, long lsn) throws Exception {
    FeedClient feed = connectFeed(nodeIndex);
    feed.startStream("s", "p", lsn);
    return feed;
  }

  private FeedClient connectFeed(int nodeIndex) throws Exception {
    var feed = new FeedClient(getUrl(nodeIndex));
    resources.add(feed);
    return feed;
  }

  private String getUrl(int nodeIndex) throws IOException {
    return getUrl(nodeIndex, SecretsDirectory.ADMIN_USER);
  }

  private String getUrl(int nodeIndex, String user) throws IOException {
    LocalCluster cluster = clients.getCluster();
    return "%s&user=%s&password=%s"
        .formatted(
            clients.formatUrl(cluster.getNode(nodeIndex).getSqlAddress().toString()),
            user,
            URLEncoder.encode(
                cluster.getSecrets().orElseThrow().readPassword(user), StandardCharsets.UTF_8));
  }

  /** Begins on node 1. */
  private Connection beginTransaction(String sql) throws Exception {
    Connection connection = clients.connect(1, SecretsDirectory.ADMIN_USER);
    resources.add(connection);
    connection.setAutoCommit(false);
    Queries.execute(connection, sql);
    return connection;
  }

  private long readCurrentLsn() throws SQLException {
    return FeedClient.readCurrentLsn(admin);
  }

  private void execute(String sql) throws SQLException {
    Queries.execute(admin, sql);
  }

  private List<String> query(String sql) throws SQLException {
    return query(admin, sql);
  }

  /** Joins the columns of each row with {@code |}. */
  static List<String> query(Connection connection, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        var row = new StringJoiner("|");
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          row.add(result.getString(i));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  private void assertFails(String sql, String expectedState) {
    assertFails(() -> execute(sql), expectedState);
  }

  static void assertFails(ThrowingCallable action, String expectedState) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }
}
