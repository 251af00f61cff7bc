package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Portals of the protocol beside SQL commands. The expected replies are PostgreSQL's. */
final class PortalTest extends ServerTestBase {
  private static final String FREE_ITEMS =
      "SELECT id FROM items WHERE total >= 0 ORDER BY id FOR UPDATE SKIP LOCKED";

  @BeforeEach
  void beginTransaction() throws IOException {
    client.query("BEGIN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FOR UPDATE"})
  void portalAndCursorKeepTheirSearchPath(String clause) throws IOException {
    client.query(
        """
        CREATE SCHEMA other; CREATE TABLE other.items (id int PRIMARY KEY, total int);
        INSERT INTO other.items VALUES (7, 0)""");
    String query =
        "SELECT id FROM items WHERE 'items'::regclass = 'public.items'::regclass" + clause;
    client.query("DECLARE c CURSOR FOR " + query);
    bindPortal(query);
    client.query("SET LOCAL search_path = other");
    assertThat(executePortal(0)).isEqualTo("D:1 C:SELECT 1 Z:T");
    assertThat(client.query("FETCH c")).contains("D:1 ");
  }

  @Test
  void boundQuerySeesNoLaterWrite() throws IOException {
    bindPortal("SELECT id FROM items ORDER BY id");
    client.query("INSERT INTO items VALUES (2, 0)");
    assertThat(executePortal(0)).isEqualTo("D:1 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE set_config('app.id', id::text, true) <> ''",
        "WHERE pg_try_advisory_xact_lock(id)",
        "WHERE nextval('numbers') > 0",
        "WHERE setval('numbers', id) > 0",
        "FOR UPDATE",
        "FOR UPDATE SKIP LOCKED"
      })
  void boundQueryWithEffectsSeesNoLaterWrite(String clause) throws IOException {
    client.query("CREATE SEQUENCE numbers; INSERT INTO items VALUES (2, 0)");
    bindPortal("SELECT id FROM items " + clause);
    client.query("SAVEPOINT a; INSERT INTO items VALUES (3, 0)");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    assertThat(client.query("SELECT count(*) FROM items")).contains("D:3 ");
    client.query("ROLLBACK TO a");
    assertThat(executePortal(0)).isEqualTo("D:2 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"FOR UPDATE", "FOR UPDATE SKIP LOCKED", "LIMIT 1 FOR UPDATE", "FOR SHARE"})
  void boundLockingQuerySkipsRowsThatItsTransactionChangedLater(String clause) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    bindPortal("SELECT id FROM items ORDER BY id " + clause);
    client.query("UPDATE items SET total = 5 WHERE id = 1; DELETE FROM items WHERE id = 2");
    assertThat(executePortal(5)).isEqualTo("D:3 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"FOR UPDATE", "LIMIT 2 FOR UPDATE", "FOR UPDATE SKIP LOCKED", "FOR SHARE"})
  void boundLockingQueryReturnsARowWhoseChangeWasRolledBack(String clause) throws IOException {
    assertThat(fetchAcrossRolledBackUpdate(clause)).isEqualTo("D:2 s Z:T");
  }

  @Test
  void boundLockingQueryWithHotRowsReturnsARowWhoseChangeWasRolledBack() throws IOException {
    replica.hasHotRows = true;
    assertThat(fetchAcrossRolledBackUpdate("FOR UPDATE")).isEqualTo("D:2 s Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LIMIT 2 FOR UPDATE SKIP LOCKED", "LIMIT nextval('numbers') FOR UPDATE"})
  void boundLockingQueryWithALimitReturnsARowWhoseChangeWasRolledBack(String clause)
      throws IOException {
    client.query("CREATE SEQUENCE numbers START 2");
    assertThat(fetchAcrossRolledBackUpdate(clause)).isEqualTo("D:2 s Z:T");
    assertThat(executePortal(0)).isEqualTo("C:SELECT 0 Z:T");
  }

  @Test
  void boundLockingQueryWithEffectsReturnsARowWhoseChangeWasRolledBack() throws IOException {
    String reply =
        fetchAcrossRolledBackUpdate("LIMIT set_config('app.count', '2', true)::int FOR UPDATE");
    assertThat(reply).isEqualTo("D:2 s Z:T");
  }

  private String fetchAcrossRolledBackUpdate(String clause) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    bindPortal("SELECT id FROM items ORDER BY id " + clause);
    client.query(
        "SAVEPOINT a; INSERT INTO items VALUES (0, 0); UPDATE items SET total = 7 WHERE id = 2");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    client.query("ROLLBACK TO a; DELETE FROM items WHERE id = 1");
    return executePortal(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR SHARE"})
  void boundLockingQuerySortsEnoughRowsToReplaceChangedOnes(String clause) throws IOException {
    client.query("INSERT INTO items SELECT g, 10 * g FROM generate_series(2, 5000) g");
    bindPortal("SELECT id FROM items ORDER BY total LIMIT 1 " + clause);
    client.query("UPDATE items SET total = 0 WHERE id = 1");
    assertThat(executePortal(0)).isEqualTo("D:2 C:SELECT 1 Z:T");
  }

  @Test
  void boundLastvalUsesALaterSequence() throws IOException {
    bindPortal("SELECT lastval() WHERE set_config('app.id', '1', true) <> ''");
    client.query("CREATE SEQUENCE numbers START 5; SELECT nextval('numbers')");
    assertThat(executePortal(0)).isEqualTo("D:5 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"last_value FROM numbers", "pg_sequence_last_value('numbers')"})
  void boundReadOfASequenceFollowsALaterSetval(String text) throws IOException {
    client.query("CREATE SEQUENCE numbers");
    bindPortal("SELECT " + text);
    client.query("SELECT setval('numbers', 100)");
    assertThat(executePortal(0)).isEqualTo("D:100 C:SELECT 1 Z:T");
  }

  @Test
  void boundNextvalFollowsALaterSetval() throws IOException {
    client.query("CREATE SEQUENCE numbers");
    bindPortal("SELECT nextval('numbers')");
    client.query("SELECT setval('numbers', 100)");
    assertThat(executePortal(0)).isEqualTo("D:101 C:SELECT 1 Z:T");
  }

  @Test
  void boundQueryReadsSequenceValuesWhenItRuns() throws IOException {
    client.query("CREATE SEQUENCE numbers");
    bindPortal("SELECT currval('numbers')");
    assertThat(client.query("INSERT INTO items VALUES (2, nextval('numbers'))"))
        .isEqualTo("C:INSERT 0 1 Z:T");
    assertThat(executePortal(0)).isEqualTo("D:1 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK AND CHAIN", "COMMIT AND CHAIN", "CLOSE ALL"})
  void commandClosesPortals(String command) throws IOException {
    bindPortal("INSERT INTO items VALUES (2, 0)");
    assertThat(client.addStatement(command).sync()).endsWith("Z:T");
    assertThat(executePortal(0)).isEqualTo("E:34000 Z:E");
  }

  @Test
  void errorInASavepointReleasesTheLocksOfAPortalThatWasBoundInIt() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0)");
    client.query("SAVEPOINT a");
    bindPortal("SELECT id FROM items ORDER BY id FOR UPDATE");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    assertThat(client.query("SELECT 1 / 0")).endsWith("Z:E");
    assertThat(listFreeItems()).isEqualTo("T D:1 D:2 C:SELECT 2 Z:I");
    assertThat(executePortal(1)).isEqualTo("E:25P02 Z:E");
    client.query("ROLLBACK TO a");
    assertThat(executePortal(1)).isEqualTo("E:34000 Z:E");
  }

  @Test
  void errorInASavepointReleasesOtherLocksBesideASurvivingPortal() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0), (3, 0)");
    bindPortal("SELECT id FROM items WHERE id < 3 ORDER BY id FOR UPDATE");
    client.query("SAVEPOINT a");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    assertThat(client.query("SELECT FROM items WHERE id = 3 FOR UPDATE; SELECT 1 / 0"))
        .endsWith("Z:E");
    assertThat(listFreeItems()).isEqualTo("T D:1 D:2 D:3 C:SELECT 3 Z:I");
  }

  @ParameterizedTest
  @CsvSource({
    "FOR UPDATE, ROLLBACK TO a",
    "FOR UPDATE SKIP LOCKED, ROLLBACK TO a",
    "FOR UPDATE, SELECT 1 / 0"
  })
  void rowLockBelongsToTheSavepointOfItsFetch(String clause, String statement) throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0), (3, 0), (4, 0)");
    bindPortal("SELECT id FROM items ORDER BY id " + clause);
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    client.query("SAVEPOINT a");
    assertThat(executePortal(1)).isEqualTo("D:2 s Z:T");
    client.query(statement);
    assertThat(listFreeItems()).isEqualTo("T D:2 D:3 D:4 C:SELECT 3 Z:I");
    client.query("ROLLBACK TO a");
    assertThat(executePortal(1)).isEqualTo("D:3 s Z:T");
    assertThat(listFreeItems()).isEqualTo("T D:2 D:4 C:SELECT 2 Z:I");
  }

  /** The join makes the first fetch lock more rows than it returns. */
  @Test
  void rowThatWasLockedAheadIsLockedAgainAfterARollback() throws IOException {
    connect().query("INSERT INTO items SELECT g, 0 FROM generate_series(2, 200) g");
    client.query(
        "DECLARE c CURSOR FOR SELECT id FROM (SELECT id FROM items ORDER BY id FOR UPDATE) l, generate_series(id, id) g");
    client.query("SAVEPOINT a; MOVE 150 c");
    assertThat(listFreeItems()).doesNotContain("D:151 ");
    assertThat(client.query("ROLLBACK TO a; FETCH 1 c")).contains("D:151 ");
    assertThat(listFreeItems()).contains("D:150 D:152 ");
  }

  @Test
  void cursorDoesNotReturnASeatThatItsTransactionHasSold() throws IOException {
    connect()
        .query(
            "CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat SELECT generate_series(1, 5)");
    client.query(
        "DECLARE c CURSOR FOR SELECT id FROM (SELECT * FROM seat WHERE buyer IS NULL ORDER BY id FOR UPDATE) s,"
            + " generate_series(1, 1) g WHERE pg_try_advisory_xact_lock(id + g)");
    client.query("FETCH 1 c; UPDATE seat SET buyer = 'x' WHERE id IN (1, 2)");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:3 D:4 D:5 C:FETCH 3 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "id + 0"})
  void changedRowRestartsTheFirstFetchAndFailsALaterOne(String sortKey) throws IOException {
    WireClient other = connect();
    other.query("INSERT INTO items VALUES (2, 0)");
    client.query(
        "DECLARE c CURSOR FOR SELECT total FROM items ORDER BY " + sortKey + " FOR UPDATE");
    other.query("UPDATE items SET total = 11 WHERE id = 1");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:11 C:FETCH 1 Z:T");
    assertThat(other.query("UPDATE items SET total = 12 WHERE id = 2")).isEqualTo("C:UPDATE 1 Z:I");
    assertThat(client.query("FETCH 1 c")).endsWith("E:40001 Z:E");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR UPDATE SKIP LOCKED"})
  void eachFetchNeedsOneLockRequest(String clause) throws IOException {
    connect().query("INSERT INTO items SELECT g, 0 FROM generate_series(2, 200) g");
    client.query(
        "DECLARE c CURSOR FOR SELECT id + 1 FROM (SELECT * FROM items ORDER BY id "
            + clause
            + ") l WHERE id > 0");
    long requestCount = replica.getLockRequestCount();
    assertThat(client.query("MOVE 50 c; MOVE 1 c; MOVE ALL c")).endsWith("C:MOVE 149 Z:T");
    assertThat(replica.getLockRequestCount()).isEqualTo(requestCount + 3);
  }

  @Test
  void laterFetchObeysALaterLockTimeout() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0)");
    connect().query("BEGIN; SELECT FROM items WHERE id = 2 FOR UPDATE");
    client.query("DECLARE c CURSOR FOR SELECT id FROM items ORDER BY id FOR UPDATE; FETCH 1 c");
    assertThat(client.query("SET LOCAL lock_timeout = 50; FETCH 1 c")).endsWith("E:55P03 Z:E");
  }

  /** The sequencer has forgotten the write, so it grants the lock. */
  @Test
  void skipLockedCursorSkipsARowThatChangedBeforeTheConflictWindow() throws IOException {
    WireClient other = connect();
    other.query("INSERT INTO items VALUES (2, 0), (3, 0); CREATE TABLE events (id int)");
    client.query("DECLARE c CURSOR FOR " + FREE_ITEMS + "; FETCH 1 c");
    other.query("UPDATE items SET total = -1 WHERE id = 2");
    for (int i = 0; i < 8; i++) {
      other.query("INSERT INTO events SELECT generate_series(1, 10000)");
    }
    // The snapshot then includes the change of row 2.
    client.query("SELECT pg_advisory_xact_lock(1)");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:3 C:FETCH 1 Z:T");
    assertThat(client.query("FETCH ALL c; COMMIT")).isEqualTo("T C:FETCH 0 C:COMMIT Z:I");
  }

  /** A new sequencer knows no earlier write, and the buyer has no lock that it could lose. */
  @Test
  void skipLockedCursorSkipsASeatThatWasSoldBeforeAFailover() throws IOException {
    WireClient other = connect();
    other.query("INSERT INTO items VALUES (2, 0), (3, 0), (4, 0)");
    client.query("DECLARE c CURSOR FOR " + FREE_ITEMS + "; SAVEPOINT a; FETCH 1 c; ROLLBACK TO a");
    other.query("UPDATE items SET total = -1 WHERE id = 2");
    replica.simulateFailover();
    // This lock moves the snapshot past the sale.
    assertThat(client.query("UPDATE items SET total = -2 WHERE id = 4")).endsWith("Z:T");
    assertThat(client.query("FETCH 1 c; COMMIT")).isEqualTo("T D:3 C:FETCH 1 C:COMMIT Z:I");
  }

  @Test
  void fetchThatIsGrantedAnAdvisoryLockSeesWhatItsHolderCommitted() throws IOException {
    client.query(
        "DECLARE c CURSOR FOR SELECT pg_advisory_xact_lock(g) FROM generate_series(1, 2) g; FETCH 1 c");
    assertThat(connect().query("SELECT pg_advisory_xact_lock(2); UPDATE items SET total = 11"))
        .endsWith("C:UPDATE 1 Z:I");
    assertThat(client.query("FETCH 1 c; SELECT total FROM items")).contains("D:11 ");
  }

  @Test
  void laterFetchFollowsASetvalAfterTheFirst() throws IOException {
    client.query("CREATE SEQUENCE numbers");
    bindPortal("SELECT nextval('numbers') FROM generate_series(1, 2)");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    client.query("SELECT setval('numbers', 100)");
    assertThat(executePortal(1)).isEqualTo("D:101 s Z:T");
  }

  @Test
  void sortReplacesMoreRowsThanItHasKept() throws IOException {
    connect().query("INSERT INTO items SELECT g, 10 * g FROM generate_series(2, 9000) g");
    client.query(
        "DECLARE c CURSOR FOR SELECT id FROM items ORDER BY total LIMIT 3 FOR UPDATE; FETCH 1 c");
    client.query("DELETE FROM items WHERE id < 8000");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:8000 D:8001 C:FETCH 2 Z:T");
  }

  @Test
  void skipLockedCursorConflictsWithARowThatWasAddedBeforeItsSnapshotMoved() throws IOException {
    client.query("DECLARE c CURSOR FOR " + FREE_ITEMS + "; FETCH 1 c");
    connect().query("INSERT INTO items VALUES (100, 0)");
    assertThat(client.query("SELECT pg_advisory_xact_lock(1)")).endsWith("Z:T");
    assertThat(client.query("FETCH 1 c")).endsWith("E:40001 Z:E");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeDoesNotBufferABoundQuery(boolean hasHotRows) throws IOException {
    replica.hasHotRows = hasHotRows;
    bindPortal("SELECT id FROM items, generate_series(1, 100000000)");
    assertThat(client.query("DELETE FROM items")).isEqualTo("C:DELETE 1 Z:T");
    assertThat(executePortal(2)).isEqualTo("D:1 D:1 s Z:T");
  }

  @Test
  void cursorSeesEarlierWritesAndNoLaterOnesAcrossARollback() throws IOException {
    client.query("INSERT INTO items VALUES (2, 20), (3, 30)");
    client.query(
        "DECLARE c CURSOR FOR SELECT (SELECT total FROM items WHERE id = g) FROM generate_series(1, 4) g");
    client.query("SAVEPOINT a; UPDATE items SET total = 0");
    assertThat(client.query("FETCH 2 c")).isEqualTo("T D:10 D:20 C:FETCH 2 Z:T");
    client.query("ROLLBACK TO a; DELETE FROM items");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:30 C:FETCH 1 Z:T");
    assertThat(client.query("SELECT count(*) FROM items")).isEqualTo("T D:0 C:SELECT 1 Z:T");
  }

  @Test
  void skipLockedPortalLocksEachRowWhenItIsFetched() throws IOException {
    WireClient other = connect();
    other.query("INSERT INTO items SELECT g, 0 FROM generate_series(2, 6) g");
    bindPortal(FREE_ITEMS);
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    assertThat(other.query("BEGIN; " + FREE_ITEMS + " LIMIT 1")).contains("D:2 ");
    connect().query("UPDATE items SET total = -1 WHERE id = 3");
    // The snapshot then includes the change of row 3.
    client.query("SELECT FROM items WHERE id = 1 FOR UPDATE SKIP LOCKED");
    client.query("DELETE FROM items WHERE id IN (1, 4)");
    assertThat(executePortal(1)).isEqualTo("D:5 s Z:T");
    assertThat(other.query(FREE_ITEMS)).isEqualTo("T D:2 D:6 C:SELECT 2 Z:T");
    assertThat(executePortal(0)).isEqualTo("C:SELECT 0 Z:T");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
  }

  @Test
  void firstFetchReturnsAFreeRowThatChangedAfterDeclare() throws IOException {
    client.query("DECLARE c CURSOR FOR SELECT total FROM items FOR UPDATE SKIP LOCKED");
    connect().query("UPDATE items SET total = 11");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:11 C:FETCH 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO items VALUES (0, 0)",
        "SAVEPOINT a; ROLLBACK TO a",
        "SELECT nextval('numbers')"
      })
  void firstFetchAfterAWriteReturnsAFreeRowThatChanged(String statement) throws IOException {
    connect().query("CREATE SEQUENCE numbers");
    client.query("DECLARE c CURSOR FOR SELECT total FROM items FOR UPDATE SKIP LOCKED");
    client.query(statement);
    connect().query("UPDATE items SET total = 11");
    assertThat(client.query("FETCH 2 c")).isEqualTo("T D:11 C:FETCH 1 Z:T");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
  }

  @Test
  void repeatedSkipLockedQuerySkipsRowsThatItsTransactionChanged() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("DECLARE c CURSOR FOR " + FREE_ITEMS);
    client.query("UPDATE items SET total = 5 WHERE id = 2");
    connect().query("UPDATE items SET total = 11 WHERE id IN (1, 3)");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:1 D:3 C:FETCH 2 Z:T");
  }

  @Test
  void skipLockedCursorFailsInsteadOfEndingWithoutAFreeRow() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0)");
    client.query("DECLARE c CURSOR FOR " + FREE_ITEMS);
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:1 C:FETCH 1 Z:T");
    connect().query("UPDATE items SET total = 11 WHERE id = 2");
    assertThat(client.query("FETCH 1 c")).endsWith("E:40001 Z:E");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "items ORDER BY id FOR UPDATE",
        "items ORDER BY id FOR SHARE",
        "(SELECT * FROM items ORDER BY id FOR UPDATE) locked WHERE now() > '2020-01-01'",
        "(WITH locked AS (SELECT * FROM items ORDER BY id LIMIT 3 FOR UPDATE) SELECT * FROM locked) w",
        "items ORDER BY id FOR UPDATE SKIP LOCKED",
        "items ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED",
        "items WHERE nextval('numbers') > 0 ORDER BY id FOR UPDATE",
        "items JOIN items other USING (id) ORDER BY id FOR UPDATE",
        "(SELECT * FROM items ORDER BY id FOR UPDATE) locked WHERE total >= 0 LIMIT 3"
      })
  void lockingCursorSkipsRowsThatItsTransactionChangedLater(String source) throws IOException {
    connect().query("CREATE SEQUENCE numbers; INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("INSERT INTO items VALUES (4, 0), (5, 0), (6, 0)");
    client.query("DECLARE c CURSOR FOR SELECT id FROM " + source);
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:1 C:FETCH 1 Z:T");
    client.query("UPDATE items SET total = 5 WHERE id IN (1, 4); DELETE FROM items WHERE id = 3");
    client.query("UPDATE items SET total = total WHERE id = 2");
    client.query("SAVEPOINT a; DELETE FROM items WHERE id = 6");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:5 C:FETCH 1 Z:T");
    client.query("ROLLBACK TO a; INSERT INTO items VALUES (7, 0)");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:6 C:FETCH 1 Z:T");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR SHARE", "FOR UPDATE SKIP LOCKED"})
  void changedRowsCountForNeitherLimitNorOffset(String clause) throws IOException {
    connect().query("INSERT INTO items SELECT g, 10 * g FROM generate_series(2, 5000) g");
    client.query(
        "DECLARE c CURSOR FOR SELECT id FROM items ORDER BY total LIMIT 3 OFFSET 2 " + clause);
    client.query("DELETE FROM items WHERE id = 1");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:4 C:FETCH 1 Z:T");
    client.query("UPDATE items SET total = 0 WHERE id IN (2, 3, 4, 5, 6, 8)");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:7 D:9 C:FETCH 2 Z:T");
  }

  @Test
  void portalLocksTheRowThatReplacesAChangedOne() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0), (3, 0), (4, 0)");
    bindPortal(FREE_ITEMS + " LIMIT 2");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    client.query("DELETE FROM items WHERE id = 2");
    assertThat(executePortal(0)).isEqualTo("D:3 C:SELECT 1 Z:T");
    assertThat(connect().query("BEGIN; " + FREE_ITEMS)).endsWith("T D:4 C:SELECT 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT * FROM items FOR UPDATE) locked ORDER BY total DESC",
        "(SELECT * FROM items ORDER BY id LIMIT 1 FOR UPDATE) locked WHERE total >= 0",
        "items WHERE nextval('numbers') > 0 ORDER BY id LIMIT 1 FOR UPDATE"
      })
  void lockingCursorDoesNotCountADeletedRow(String source) throws IOException {
    client.query("CREATE SEQUENCE numbers; INSERT INTO items VALUES (2, 0)");
    client.query("DECLARE c CURSOR FOR SELECT id FROM " + source);
    client.query("DELETE FROM items WHERE id = 1");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:2 C:FETCH 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id FROM (SELECT id FROM items ORDER BY id LIMIT 2 FOR UPDATE) l LEFT JOIN items USING (id)",
        "id FROM (SELECT id FROM items ORDER BY id FOR SHARE) l UNION ALL SELECT 0 WHERE false",
        "(SELECT id FROM items WHERE id >= g ORDER BY id LIMIT 1 FOR UPDATE) FROM items i, generate_series(1, 2) g WHERE i.id = 1 FOR UPDATE OF i",
        "id FROM generate_series(1, 2) g, LATERAL (SELECT id FROM items WHERE id >= g ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) l",
        "(SELECT id FROM items WHERE id >= g ORDER BY id LIMIT 1 FOR UPDATE) FROM generate_series(1, 2) g"
      })
  void enclosingQuerySkipsARowThatWasDeletedBetweenFetches(String query) throws IOException {
    assertThat(fetchAcrossDeletion(query)).isEqualTo("T D:3 C:FETCH 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id FROM items WHERE pg_try_advisory_xact_lock(id) ORDER BY id LIMIT 2 FOR UPDATE",
        "id FROM (SELECT id FROM items ORDER BY id LIMIT 2 FOR UPDATE) l WHERE clock_timestamp() > '2020-01-01'",
        "g FROM items i, generate_series(i.id, 3) g WHERE i.id = 1 AND EXISTS (SELECT FROM items WHERE id = g FOR UPDATE) FOR UPDATE OF i",
        "id FROM (SELECT id, g FROM items, generate_series(id, 100000) g FOR SHARE OF items OFFSET 0) l WHERE g = 9 UNION ALL SELECT 0 WHERE false"
      })
  void lockingCursorWithEffectsOrSubqueriesSkipsADeletedRow(String query) throws IOException {
    String reply = fetchAcrossDeletion(query);
    assertThat(reply).isEqualTo("T D:3 C:FETCH 1 Z:T");
  }

  @Test
  void cursorReplacesADeletedRowUnderAVolatileCondition() throws IOException {
    client.query("CREATE SEQUENCE numbers");
    String reply =
        fetchAcrossDeletion(
            "id FROM items WHERE nextval('numbers') <> 4 ORDER BY id LIMIT 2 FOR UPDATE");
    assertThat(reply).isEqualTo("T D:3 C:FETCH 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM seats WHERE hall = (%s) LIMIT 3 FOR UPDATE SKIP LOCKED",
        "SELECT id FROM seats WHERE hall = (%s) ORDER BY id LIMIT 3 FOR UPDATE",
        "SELECT id FROM seats WHERE hall = (SELECT nextval('numbers')) ORDER BY id LIMIT 3 FOR UPDATE",
        "WITH h AS (%s) SELECT id FROM seats WHERE hall IN (TABLE h) LIMIT 3 FOR SHARE",
        "WITH h AS (%s) SELECT s.id FROM seats s, h WHERE hall = h.id ORDER BY 1 LIMIT 3 FOR UPDATE OF s"
      })
  void resumedCursorKeepsTheResultOfItsSubquery(String query) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0); CREATE SEQUENCE numbers");
    client.query("CREATE TABLE seats (id int PRIMARY KEY, hall int)");
    client.query("INSERT INTO seats SELECT g, 1 + g / 5 FROM generate_series(1, 9) g");
    client.query(
        "DECLARE c CURSOR FOR "
            + query.replace("%s", "SELECT id FROM items ORDER BY id LIMIT 1 FOR UPDATE"));
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:1 C:FETCH 1 Z:T");
    client.query("UPDATE items SET total = 1 WHERE id = 1; DELETE FROM seats WHERE id = 2");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:3 D:4 C:FETCH 2 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"created::date = '2020-01-01'", "id > current_setting('app.id')::int"})
  void resumedCursorRepeatsNoRowAfterASettingChanges(String condition) throws IOException {
    client.query("CREATE TABLE orders (id int PRIMARY KEY, created timestamptz)");
    client.query(
        "INSERT INTO orders SELECT g, '2020-01-01 00:00+00'::timestamptz + g * interval '1 h'"
            + " FROM generate_series(1, 9) g");
    client.query("SET LOCAL timezone = 'America/New_York'; SET LOCAL app.id = 4");
    client.query(
        "DECLARE c CURSOR FOR SELECT id FROM (SELECT * FROM orders ORDER BY id LIMIT 8 FOR UPDATE) l WHERE "
            + condition);
    assertThat(client.query("FETCH 2 c")).isEqualTo("T D:5 D:6 C:FETCH 2 Z:T");
    client.query("SET LOCAL timezone = 'UTC'; SET LOCAL app.id = 0");
    client.query("DELETE FROM orders WHERE id = 7");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:8 D:9 C:FETCH 2 Z:T");
    assertThat(client.query("SELECT count(*) FROM orders WHERE " + condition)).contains("D:8 ");
  }

  @Test
  void selectListOfALockingCursorReadsALaterSetting() throws IOException {
    client.query("INSERT INTO items VALUES (2, 0); SET LOCAL app.id = 1");
    client.query("DECLARE c CURSOR FOR SELECT current_setting('app.id') FROM items FOR UPDATE");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:1 C:FETCH 1 Z:T");
    client.query("SET LOCAL app.id = 2");
    String reply = client.query("FETCH 1 c");
    assertThat(reply).isEqualTo("T D:2 C:FETCH 1 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR UPDATE SKIP LOCKED", "LIMIT 3 FOR SHARE"})
  void laterSettingAppliesAfterASkippedRow(String clauses) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0), (4, 0); SET LOCAL app.id = a");
    client.query(
        "DECLARE c CURSOR FOR SELECT current_setting('app.id') || id FROM items " + clauses);
    assertThat(client.query("SET LOCAL app.id = b; FETCH 1 c")).contains("T D:b1 C:");
    client.query("SET LOCAL app.id = c; DELETE FROM items WHERE id = 2");
    assertThat(client.query("FETCH ALL c")).contains("T D:c3 D:c4 C:");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id FROM items WHERE id + 0 = current_setting('app.id')::int FOR UPDATE",
        "current_setting('app.id') FROM (SELECT * FROM items ORDER BY total FOR UPDATE) q",
        "* FROM (SELECT current_setting('app.id') FROM items FOR UPDATE) q"
      })
  void conditionsAndSubqueriesOfALockingCursorReadALaterSetting(String query) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0); SET LOCAL app.id = 1");
    client.query("DECLARE c CURSOR FOR SELECT " + query);
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:1 C:FETCH 1 Z:T");
    String reply = client.query("SET LOCAL app.id = 2; FETCH 1 c");
    assertThat(reply).endsWith("T D:2 C:FETCH 1 Z:T");
  }

  /** As in PostgreSQL under {@code DECLARE}. The subquery skips the updated row. */
  @Test
  void sortedPortalEvaluatesItsSelectListAtEachFetch() throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    bindPortal(
        "SELECT (SELECT id FROM items WHERE id = i.id / i.id FOR UPDATE) FROM items i ORDER BY total");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    client.query("UPDATE items SET total = 1 WHERE id = 1");
    assertThat(executePortal(0)).isEqualTo("D: D: C:SELECT 2 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 / 0", "ROLLBACK TO a; ROLLBACK TO a"})
  void portalThatWasBoundBeforeASavepointKeepsItsAdvisoryLocks(String statement)
      throws IOException {
    bindPortal("SELECT pg_try_advisory_xact_lock(g) FROM generate_series(1, 2) g");
    client.query("SAVEPOINT a; SELECT pg_advisory_xact_lock(2), pg_advisory_xact_lock(3)");
    assertThat(executePortal(2)).startsWith("D:t D:t ");
    client.query(statement);
    String probe = "SELECT pg_try_advisory_xact_lock(g) FROM generate_series(1, 3) g";
    assertThat(connect().query(probe)).contains("D:f D:f D:t ");
    client.query("ROLLBACK");
    assertThat(connect().query(probe)).contains("D:t D:t D:t ");
  }

  @Test
  void failedPortalThatWasBoundBeforeASavepointReleasesItsAdvisoryLocks() throws IOException {
    bindPortal("SELECT pg_try_advisory_xact_lock(g), 1 / (2 - g) FROM generate_series(1, 2) g");
    client.query("SAVEPOINT a");
    assertThat(executePortal(0)).endsWith("E:22012 Z:E");
    assertThat(connect().query("SELECT pg_try_advisory_xact_lock(1)")).contains("D:t ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "* FROM jobs ORDER BY id LIMIT 1 OFFSET 490",
        "length(payload) FROM jobs LIMIT 500"
      })
  void lockingCursorRetainsNoValuesThatItDoesNotReturn(String query) throws IOException {
    declareCursorOverWideRows(query + " FOR SHARE");
    assertThat(queryMemory.getUsedBytes()).isLessThan(1 << 20);
  }

  @Test
  void lockingSubqueryUnderAConditionRetainsNoValuesThatItDoesNotReturn() throws IOException {
    declareCursorOverWideRows(
        "id FROM (SELECT * FROM jobs LIMIT 500 FOR SHARE) q WHERE payload <> ''");
    assertThat(queryMemory.getUsedBytes()).isLessThan(1 << 20);
  }

  private void declareCursorOverWideRows(String query) throws IOException {
    client.query("CREATE TABLE jobs (id int PRIMARY KEY, payload text)");
    client.query("INSERT INTO jobs SELECT g, repeat('x', 10000) FROM generate_series(1, 500) g");
    assertThat(client.query("DECLARE c CURSOR FOR SELECT " + query))
        .isEqualTo("C:DECLARE CURSOR Z:T");
    assertThat(client.query("MOVE 1 c")).isEqualTo("C:MOVE 1 Z:T");
  }

  private String fetchAcrossDeletion(String query) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("DECLARE c CURSOR FOR SELECT " + query);
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:1 C:FETCH 1 Z:T");
    client.query("DELETE FROM items WHERE id = 2");
    return client.query("FETCH ALL c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY random() LIMIT 100 FOR UPDATE",
        "ORDER BY gen_random_uuid() LIMIT 100 FOR UPDATE SKIP LOCKED",
        "ORDER BY total, random() LIMIT 100 FOR SHARE"
      })
  void lockingCursorReplacesAllChangedRowsUnderAVolatileOrder(String clauses) throws IOException {
    connect().query("INSERT INTO items SELECT g, 10 FROM generate_series(2, 200) g");
    client.query("DECLARE c CURSOR FOR SELECT id FROM items " + clauses);
    client.query("DELETE FROM items WHERE id % 2 = 0");
    String reply = client.query("FETCH ALL c");
    assertThat(reply).endsWith("C:FETCH 100 Z:T").doesNotContainPattern("D:\\d*[02468] ");
    assertThat(reply.split(" ", -1)).doesNotHaveDuplicates();
  }

  @Test
  void skipLockedReplacementIsAFreeRowThatChangedAfterDeclare() throws IOException {
    connect().query("INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("DECLARE c CURSOR FOR " + FREE_ITEMS + " LIMIT 1");
    client.query("DELETE FROM items WHERE id = 1");
    connect().query("UPDATE items SET total = 1 WHERE id = 2");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:2 C:FETCH 1 Z:T");
  }

  @Test
  void replacementRowsFollowTheRandomKeysOfTheFetchedOnes() throws IOException {
    connect().query("INSERT INTO items SELECT g, 10 FROM generate_series(2, 200) g");
    client.query(
        "DECLARE c CURSOR FOR SELECT random(1000, 9999) r FROM items ORDER BY r LIMIT 100 FOR UPDATE");
    client.query("DELETE FROM items WHERE id % 2 = 0");
    assertThat(client.query("FETCH ALL c").split(" ", -1))
        .filteredOn(message -> message.startsWith("D:"))
        .hasSize(100)
        .isSorted();
  }

  @Test
  void singleFetchesShareOneScan() throws IOException {
    connect().query("INSERT INTO items SELECT g, 10 FROM generate_series(2, 200) g");
    client.query("DECLARE c CURSOR FOR SELECT id FROM items ORDER BY id LIMIT 100 FOR UPDATE");
    client.query("DELETE FROM items WHERE id <= 100; SAVEPOINT a");
    long initialReadCount = replica.getEntryReadCount();
    for (int id = 101; id <= 200; id++) {
      assertThat(client.query("FETCH 1 c; ROLLBACK TO a")).startsWith("T D:" + id + " ");
    }
    assertThat(replica.getEntryReadCount() - initialReadCount).isLessThan(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "LIMIT 2 FOR SHARE", "FOR UPDATE SKIP LOCKED"})
  void lockingCursorSkipsARowAfterASecondWriteOfItsValue(String clause) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("DECLARE c CURSOR FOR SELECT id FROM items ORDER BY id " + clause);
    client.query("UPDATE items SET total = 0 WHERE id = 2");
    assertThat(client.query("FETCH ALL c")).isEqualTo("T D:1 D:3 C:FETCH 2 Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "LIMIT 20000 FOR UPDATE"})
  void lockingCursorNeedsNoMoreMemoryThanItsLockedAndBufferedRows(String clause)
      throws IOException {
    connect().query("INSERT INTO items SELECT g, 10 FROM generate_series(2, 20000) g");
    assertThat(
            client.query("DECLARE c CURSOR FOR SELECT id FROM items " + clause + "; MOVE 19999 c"))
        .endsWith("Z:T");
    assertThat(queryMemory.getUsedBytes()).isLessThan(20_000 * 144);
  }

  @Test
  void failedCursorExistsUntilItIsClosedOrItsTransactionEnds() throws IOException {
    String declaration =
        "DECLARE c CURSOR WITH HOLD FOR SELECT 1 / (2 - g) FROM generate_series(1, 3) g";
    assertThat(client.query(declaration + "; SAVEPOINT a; MOVE 3 c")).endsWith("E:22012 Z:E");
    assertThat(client.query("ROLLBACK TO a; FETCH 1 c")).endsWith("E:55000 Z:E");
    assertThat(client.query("ROLLBACK TO a; " + declaration)).endsWith("E:42P03 Z:E");
    assertThat(client.query("ROLLBACK TO a; CLOSE c")).endsWith("C:CLOSE CURSOR Z:T");
    assertThat(client.query(declaration + "; SAVEPOINT b; MOVE 3 c")).endsWith("E:22012 Z:E");
    assertThat(client.query("ROLLBACK TO b; COMMIT")).endsWith("C:COMMIT Z:I");
    assertThat(client.query("FETCH 1 c")).isEqualTo("E:34000 Z:I");
  }

  @Test
  void failedMoveClosesThePortal() throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0), (4, 0)");
    bindPortal("SELECT 10 / (3 - id) FROM items ORDER BY id FOR UPDATE SKIP LOCKED");
    assertThat(executePortal(1)).isEqualTo("D:5 s Z:T");
    assertThat(client.query("SAVEPOINT a; MOVE 2 p")).endsWith("E:22012 Z:E");
    client.query("ROLLBACK TO a");
    assertThat(executePortal(0)).isEqualTo("E:55000 Z:E");
  }

  @Test
  void suspendedFetchFailsIfItsRemainingRowsFailed() throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("DECLARE c CURSOR FOR SELECT 10 / (2 - id) FROM items ORDER BY id");
    bindPortal("FETCH 3 c");
    assertThat(executePortal(1)).isEqualTo("D:10 s Z:T");
    assertThat(client.query("SAVEPOINT a; MOVE 1 c")).endsWith("E:22012 Z:E");
    client.query("ROLLBACK TO a");
    assertThat(executePortal(0)).isEqualTo("E:22012 Z:E");
  }

  @Test
  void skipLockedCursorRaisesOnlyTheErrorsOfFetchedRows() throws IOException {
    WireClient other = connect();
    other.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    other.query("BEGIN; " + FREE_ITEMS + " LIMIT 1");
    client.query(
        "DECLARE c CURSOR FOR SELECT 10 / (id - 1) / (3 - id) FROM (" + FREE_ITEMS + ") f");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:10 C:FETCH 1 Z:T");
    assertThat(client.query("FETCH 1 c")).endsWith("E:22012 Z:E");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "LIMIT 3 FOR UPDATE SKIP LOCKED"})
  void lockingCursorRaisesAnOutputErrorWhenItsRowIsFetched(String clause) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0), (3, 0)");
    client.query("DECLARE c CURSOR FOR SELECT 10 / (2 - id) FROM items ORDER BY id " + clause);
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:10 C:FETCH 1 Z:T");
    assertThat(client.query("UPDATE items SET id = 4 WHERE id = 3")).endsWith("C:UPDATE 1 Z:T");
    assertThat(client.query("FETCH 1 c")).endsWith("E:22012 Z:E");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR UPDATE SKIP LOCKED"})
  void lockingCursorRaisesAConditionErrorWhenItsRowIsFetched(String clause) throws IOException {
    client.query("INSERT INTO items VALUES (2, 0)");
    client.query("DECLARE c CURSOR FOR SELECT id FROM items WHERE 10 / (2 - id) > 0 " + clause);
    String response = client.query("FETCH 1 c");
    assertThat(response).isEqualTo("T D:1 C:FETCH 1 Z:T");
    assertThat(client.query("FETCH 1 c")).endsWith("E:22012 Z:E");
  }

  @Test
  void skipLockedCursorDefersTheRefusalOfAnUnsupportedValue() throws IOException {
    client.query("CREATE TABLE notes (id int PRIMARY KEY, due text)");
    client.query("INSERT INTO notes VALUES (1, '2027-01-31'), (2, 'J2451187')");
    client.query("DECLARE c CURSOR FOR SELECT due::date FROM notes FOR UPDATE SKIP LOCKED");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:2027-01-31 C:FETCH 1 Z:T");
    assertThat(client.query("FETCH 1 c")).endsWith("E:0A000 Z:E");
  }

  @Test
  void cursorIsChargedForItsParameters() throws IOException {
    // The binary value includes the string's terminator.
    String value = "x".repeat(2 << 20);
    client.addParse("", "DECLARE c CURSOR FOR SELECT $1::bytea");
    client.addMessage(
        'B', "", "", (short) 1, (short) 1, (short) 1, value.length() + 1, value, (short) 0);
    assertThat(client.addMessage('E', "", 0).sync()).endsWith("C:DECLARE CURSOR Z:T");
    assertThat(client.addStatement("SELECT 1").sync()).endsWith("Z:T");
    assertThat(queryMemory.getUsedBytes()).isGreaterThan(1 << 20);
  }

  @Test
  void skipLockedCursorRetainsNoUnselectedColumn() throws IOException {
    client.query("CREATE TABLE jobs (id int PRIMARY KEY, payload text)");
    client.query("INSERT INTO jobs SELECT g, repeat('x', 10000) FROM generate_series(1, 500) g");
    assertThat(client.query("DECLARE c CURSOR FOR SELECT id FROM jobs FOR UPDATE SKIP LOCKED"))
        .isEqualTo("C:DECLARE CURSOR Z:T");
    assertThat(client.query("MOVE 1 c")).isEqualTo("C:MOVE 1 Z:T");
    assertThat(queryMemory.getUsedBytes()).isLessThan(1 << 20);
  }

  @Test
  void moveSkipsRowsOfAPortal() throws IOException {
    bindPortal("SELECT generate_series(1, 5)");
    assertThat(client.query("MOVE FORWARD 2 p")).isEqualTo("C:MOVE 2 Z:T");
    assertThat(executePortal(1)).isEqualTo("D:3 s Z:T");
    assertThat(client.query("MOVE FORWARD 9 p")).isEqualTo("C:MOVE 2 Z:T");
  }

  @Test
  void suspendedFetchHasMovedItsCursor() throws IOException {
    client.query("DECLARE c CURSOR FOR SELECT generate_series(1, 10)");
    bindPortal("FETCH 3 c");
    assertThat(executePortal(1)).isEqualTo("D:1 s Z:T");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:4 C:FETCH 1 Z:T");
    assertThat(executePortal(0)).startsWith("D:2 D:3 C:FETCH");
    assertThat(client.query("FETCH 1 c")).isEqualTo("T D:5 C:FETCH 1 Z:T");
  }

  private void bindPortal(String text) throws IOException {
    assertThat(client.addParse("s", text).addBind("p", "s").sync()).isEqualTo("1 2 Z:T");
  }

  private String listFreeItems() throws IOException {
    return connect().query(FREE_ITEMS);
  }

  private String executePortal(int maxRowCount) throws IOException {
    return client.addMessage('E', "p", maxRowCount).sync();
  }
}
