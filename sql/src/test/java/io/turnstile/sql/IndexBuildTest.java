package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.catalog.IndexDefinition;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.ddl.IndexBuildService;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.snapshot.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sorted builds of new indexes and of those of earlier releases, beside writers and crashes. */
final class IndexBuildTest {
  private static final String CREATE_UNIQUE = "CREATE UNIQUE INDEX k ON orders (token)";
  private static final long TAKEOVER_NANOS = IndexBuildService.TAKEOVER_TIMEOUT.toNanos();

  @AutoClose private final TestDatabase database = new TestDatabase();
  private final TestTransactionManager manager = database.getTransactionManager();
  private final TestDatabase otherNode = new TestDatabase(manager);

  @BeforeEach
  void createTable() {
    database.query("CREATE TABLE orders (id int PRIMARY KEY, token text, cents int)");
    database.query("INSERT INTO orders VALUES (1, 'a', 10), (2, 'b', 20), (3, NULL, 30)");
  }

  private void insertRows(int rowCount) {
    database.query(
        "INSERT INTO orders SELECT n, md5(n::text), n FROM generate_series(4, %d) n"
            .formatted(rowCount));
  }

  private IndexDefinition getIndex() {
    return database.getTable("orders").indexes().getLast();
  }

  /**
   * Runs {@code action} before the commit of the build's chunk with the 1-based {@code number}.
   * Every row has been scanned by then.
   */
  private void runBeforeChunk(int number, Runnable action) {
    var chunkCount = new AtomicInteger();
    manager.setCommitListener(
        () -> {
          if (Thread.currentThread().getName().equals("sql-backfill")
              && chunkCount.incrementAndGet() == number) {
            action.run();
          }
        });
  }

  private void crashBeforeChunk(int number, Runnable build) {
    runBeforeChunk(
        number,
        () -> {
          database.getEngine().getIndexBuilds().storeProgress();
          throw new IllegalStateException("simulated crash");
        });
    assertThatThrownBy(build::run).hasMessage("simulated crash");
  }

  private void takeOverBuilds() {
    IndexBuildService builds = new TestDatabase(manager).getEngine().getIndexBuilds();
    builds.maintainIndexes(0);
    builds.maintainIndexes(TAKEOVER_NANOS);
  }

  private void assertIndexMatchesTable() {
    assertThat(getIndex().isPublished()).isTrue();
    assertThat(getIndex().build()).isEmpty();
    try (Snapshot snapshot = manager.acquireSnapshot()) {
      assertThat(
              database
                  .getEngine()
                  .createIndexChecker()
                  .checkTable(snapshot, database.getTable("orders"), () -> {}))
          .hasValue(List.of());
    }
  }

  @Test
  void includedColumnsGiveAnIndexOnlyScan() {
    database.query("CREATE INDEX k ON orders (token) INCLUDE (cents)");
    assertThat(database.query("EXPLAIN SELECT id, cents FROM orders WHERE token = 'a'"))
        .contains("Index Only Scan using k");
  }

  @Test
  void uniqueAndForeignKeyChecksScanNothing() {
    database.query(CREATE_UNIQUE);
    database.query("CREATE TABLE refunds (token text PRIMARY KEY REFERENCES orders (token))");
    manager.trackedScanCount.set(0);
    database.query("INSERT INTO orders VALUES (4, 'c') ON CONFLICT (token) DO NOTHING");
    database.query("INSERT INTO refunds VALUES ('c')");
    assertThat(database.query("SELECT cents FROM orders WHERE token = 'b'")).isEqualTo("20");
    assertThat(manager.trackedScanCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM orders WHERE id = 1",
        "UPDATE orders SET token = 'c' WHERE id = 1",
        "UPDATE orders SET cents = cents + 1",
        "UPDATE orders SET id = id + 10",
        "UPDATE orders SET token = 'c' WHERE id = 1; UPDATE orders SET token = 'a' WHERE id = 2",
        "DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (1, 'a', 11)"
      })
  void rowThatChangesAfterTheScanKeepsOnlyItsNewEntry(String writes) {
    for (String kind : List.of("UNIQUE", "")) {
      long keyCount = manager.countStoredKeys() - countRows();
      runBeforeChunk(1, () -> List.of(writes.split("; ")).forEach(otherNode::query));
      database.query("CREATE " + kind + " INDEX k ON orders (token) INCLUDE (cents)");
      assertIndexMatchesTable();
      database.query("DROP INDEX k");
      assertThat(manager.countStoredKeys() - countRows()).isEqualTo(keyCount);
      database.query("DELETE FROM orders");
      database.query("INSERT INTO orders VALUES (1, 'a', 10), (2, 'b', 20), (3, NULL, 30)");
    }
  }

  private long countRows() {
    return Long.parseLong(database.query("SELECT count(*) FROM orders"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          23505 | INSERT INTO orders VALUES (4, 'a')
          23505 | UPDATE orders SET token = 'a' WHERE id = 3
          ""    | INSERT INTO orders VALUES (4, 'a'); DELETE FROM orders WHERE id = 1
          ""    | INSERT INTO orders VALUES (4, 'a'); DELETE FROM orders WHERE id = 4
          ""    | INSERT INTO orders VALUES (4, 'a'); UPDATE orders SET token = 'c' WHERE id = 1
          """)
  void duplicateOfAnUnwrittenEntryFailsTheBuildOnlyIfItRemains(
      String expectedState, String writes) {
    runBeforeChunk(1, () -> List.of(writes.split("; ")).forEach(otherNode::query));
    assertThat(database.tryExecute(CREATE_UNIQUE).sqlState()).isEqualTo(expectedState);
    assertIndexMatchesTable();
  }

  /** The first pair is within a chunk, and the second spans the first two. */
  @ParameterizedTest
  @ValueSource(ints = {7, 4096})
  void storedDuplicateFailsTheBuild(int position) {
    database.query("TRUNCATE orders");
    database.query(
        "INSERT INTO orders SELECT n, repeat('x', 20) || (10000 + n - (n = %d + 1)::int) FROM generate_series(1, 5000) n"
            .formatted(position));
    long keyCount = manager.countStoredKeys();
    assertThat(database.tryExecute(CREATE_UNIQUE).sqlState()).isEqualTo("23505");
    assertThat(manager.countStoredKeys()).isEqualTo(keyCount);
  }

  /** The table needs several scan batches, and its entries exceed the sort's memory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buildBesideRandomWritesMatchesTheTable(boolean isUpgrade) {
    int rowCount = 80_000;
    insertRows(rowCount);
    if (isUpgrade) {
      database.query(CREATE_UNIQUE);
      ReleasedCatalog.storeTable(database, "orders", 4);
    }
    var isBuilt = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              var random = new Random(1);
              for (int number = rowCount + 1; !isBuilt.get(); number++) {
                String write =
                    switch (random.nextInt(4)) {
                      case 0 -> "INSERT INTO orders VALUES (%1$d, md5('%1$d'))";
                      case 1 -> "UPDATE orders SET token = md5('%1$d') WHERE id = %2$d";
                      case 2 -> "UPDATE orders SET id = %1$d WHERE id = %2$d";
                      default -> "DELETE FROM orders WHERE id = %2$d";
                    };
                otherNode.query(write.formatted(number, random.nextInt(rowCount)));
              }
            },
            Thread.ofPlatform()::start);
    try {
      if (isUpgrade) {
        database.upgradeIndexes();
      } else {
        database.query(CREATE_UNIQUE);
      }
    } finally {
      isBuilt.set(true);
      writer.join();
    }
    assertThat(getIndex().layout()).isEqualTo(IndexLayout.UNIQUE_KEYS);
    assertIndexMatchesTable();
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void otherNodeContinuesABuildAtItsLastStoredKey() {
    insertRows(60_000);
    crashBeforeChunk(12, () -> database.query(CREATE_UNIQUE));
    IndexBuildService builds = otherNode.getEngine().getIndexBuilds();
    builds.maintainIndexes(0);
    builds.maintainIndexes(TAKEOVER_NANOS - 1);
    assertThat(getIndex().isPublished()).isFalse();
    otherNode.query("DELETE FROM orders WHERE id % 100 = 0");
    int scanCount = manager.trackedScanCount.get();

    builds.maintainIndexes(TAKEOVER_NANOS);

    // A chunk scans the deletion log and the index, and the whole index has 15 chunks.
    assertThat(manager.trackedScanCount.get() - scanCount).isLessThan(2 * 15);
    assertIndexMatchesTable();
    assertThat(database.tryExecute(CREATE_UNIQUE).sqlState()).isEqualTo("42P07");
  }

  @Test
  void continuedBuildThatFindsADuplicateIsRemoved() {
    long keyCount = manager.countStoredKeys();
    crashBeforeChunk(1, () -> database.query(CREATE_UNIQUE));
    otherNode.query("UPDATE orders SET token = 'a' WHERE id = 3");
    takeOverBuilds();
    assertThat(getIndex().isPrimary()).isTrue();
    assertThat(manager.countStoredKeys()).isEqualTo(keyCount);
  }

  @Test
  void pausedStatementSucceedsIfAnotherNodeHasCompletedItsBuild() {
    runBeforeChunk(
        1,
        () -> {
          takeOverBuilds();
          assertThat(getIndex().isPublished()).isTrue();
        });
    assertThat(database.tryExecute(CREATE_UNIQUE).sqlState()).isEmpty();
    assertIndexMatchesTable();
  }

  /** Another node could publish it after the lock has passed to another session. */
  @Test
  void buildUnderAnAdvisoryLockIsNotTakenOverButCanBeRepeated() {
    try (var holder = new TestSession(database)) {
      holder.execute("SELECT pg_advisory_lock(1)");
      runBeforeChunk(
          1,
          () -> {
            takeOverBuilds();
            assertThat(getIndex().isPublished()).isFalse();
            otherNode.query(CREATE_UNIQUE);
          });
      assertThat(holder.execute(CREATE_UNIQUE).sqlState()).isEqualTo("42P07");
    }
    assertIndexMatchesTable();
  }

  @Test
  void buildWithHeartbeatsIsNotTakenOver() {
    runBeforeChunk(
        1,
        () -> {
          IndexBuildService builds = otherNode.getEngine().getIndexBuilds();
          builds.maintainIndexes(0);
          database.getEngine().getIndexBuilds().storeProgress();
          builds.maintainIndexes(TAKEOVER_NANOS);
          assertThat(getIndex().isPublished()).isFalse();
        });
    database.query(CREATE_UNIQUE);
  }

  @Test
  void upgradeEnforcesTheIndexAtEachCommitAndContinuesAfterACrashThere() {
    for (int crashNumber = 1; ; crashNumber++) {
      database.query("ALTER TABLE orders ADD CONSTRAINT k UNIQUE (token)");
      database.query("CREATE TABLE refunds (token text REFERENCES orders (token))");
      ReleasedCatalog.storeTable(database, "orders", 4);
      var remainingCount = new AtomicInteger(crashNumber);
      manager.setCommitListener(
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              throw new IllegalStateException("simulated crash");
            }
          });
      try {
        database.upgradeIndexes();
        assertThat(crashNumber).as("the declaration, a chunk and the publication").isGreaterThan(3);
        return;
      } catch (IllegalStateException _) {
        assertThat(getIndex().layout()).isEqualTo(IndexLayout.VERSION_1);
      }
      assertConstraintsHold();
      long keyCount = manager.countStoredKeys();
      takeOverBuilds();
      assertThat(getIndex().layout()).isEqualTo(IndexLayout.UNIQUE_KEYS);
      assertThat(manager.countStoredKeys()).isLessThanOrEqualTo(keyCount);
      assertConstraintsHold();
      assertIndexMatchesTable();
      database.query("DROP TABLE refunds");
      database.query("ALTER TABLE orders DROP CONSTRAINT k");
    }
  }

  private void assertConstraintsHold() {
    List<String> states = new ArrayList<>();
    for (String write :
        List.of(
            "INSERT INTO orders VALUES (4, 'a')",
            "INSERT INTO refunds VALUES ('c')",
            "UPDATE orders SET token = 'c' WHERE token = 'b'",
            "INSERT INTO refunds VALUES ('b')",
            "UPDATE orders SET token = 'b' WHERE token = 'c'",
            "INSERT INTO refunds VALUES ('a')")) {
      states.add(otherNode.tryExecute(write).sqlState());
    }
    assertThat(states).containsExactly("23505", "23503", "", "23503", "", "");
    assertThat(otherNode.query("SELECT id FROM orders WHERE token = 'b'")).isEqualTo("2");
  }

  @Test
  void writerDoesNotConflictWithTheChunksOfAnUpgrade() {
    database.query(CREATE_UNIQUE);
    ReleasedCatalog.storeTable(database, "orders", 4);
    crashBeforeChunk(1, database::upgradeIndexes);
    try (Transaction writer = otherNode.begin()) {
      otherNode.query(writer, "UPDATE orders SET token = 'c' WHERE id = 1");
      Thread testThread = Thread.currentThread();
      var commitCount = new AtomicInteger();
      // The takeover and the publication commit on this thread, and the chunk between them.
      manager.setCommitListener(
          () -> {
            if (Thread.currentThread().equals(testThread) && commitCount.incrementAndGet() == 2) {
              assertThat(writer.commit()).succeedsWithin(Duration.ofSeconds(30));
            }
          });
      takeOverBuilds();
    }
    assertThat(database.query("SELECT id FROM orders WHERE token = 'c'")).isEqualTo("1");
    assertIndexMatchesTable();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE orders",
        "DROP INDEX k",
        "ALTER TABLE orders ALTER token TYPE varchar(3)",
        "ALTER TABLE orders RENAME TO sales; ALTER TABLE sales RENAME TO orders",
        "ALTER INDEX k RENAME TO m"
      })
  void schemaChangeDuringAnUpgradeLeavesNoEntries(String changes) {
    long keyCount = manager.countStoredKeys() - countRows();
    database.query(CREATE_UNIQUE);
    ReleasedCatalog.storeTable(database, "orders", 4);
    runBeforeChunk(
        1,
        () -> {
          otherNode.query("UPDATE orders SET token = 'c' WHERE id = 1");
          List.of(changes.split("; ")).forEach(otherNode::query);
        });
    database.upgradeIndexes();
    takeOverBuilds();
    assertThat(getIndex().isPrimary() || getIndex().layout() == IndexLayout.UNIQUE_KEYS).isTrue();
    assertIndexMatchesTable();
    database.query("DROP INDEX IF EXISTS k, m");
    assertThat(manager.countStoredKeys() - countRows()).isEqualTo(keyCount);
  }

  @Test
  void upgradeKeepsTheDuplicatesOfAnEarlierReleaseAndAdmitsNoOther() {
    database.query("CREATE UNIQUE INDEX k ON orders (lower(token COLLATE \"C\"))");
    database.query("INSERT INTO orders VALUES (4, 'É'), (5, 'é')");
    ReleasedCatalog.storeTable(
        database,
        "orders",
        2,
        builder -> builder.replaceExpressions(text -> text.replace(" COLLATE \"C\"", "")));
    database.upgradeIndexes();
    assertThat(getIndex().layout()).isEqualTo(IndexLayout.NON_UNIQUE_KEYS);
    database.query("UPDATE orders SET id = id + 10 WHERE id > 3");
    String query = "SELECT id FROM orders WHERE lower(token) = 'é' ORDER BY id";
    assertThat(database.query("EXPLAIN " + query)).contains("using k");
    assertThat(database.query(query)).isEqualTo("14;15");
    assertThat(database.tryExecute("INSERT INTO orders VALUES (6, 'É')").sqlState())
        .isEqualTo("23505");

    database.query("DELETE FROM orders WHERE id = 14");
    database.upgradeIndexes();
    assertThat(getIndex().layout()).isEqualTo(IndexLayout.UNIQUE_KEYS);
    assertThat(database.query(query)).isEqualTo("15");
  }

  /** A rebuild compares keys only within a chunk, so it must not begin beside duplicates. */
  @Test
  void upgradeKeepsDuplicatesThatSpanTwoChunks() {
    database.query("TRUNCATE orders");
    database.query("CREATE UNIQUE INDEX k ON orders (lower(token COLLATE \"C\"))");
    database.query(
        """
        INSERT INTO orders
        SELECT n, repeat('x', 20) || CASE n WHEN 4097 THEN '14096É' ELSE (10000 + n) || 'é' END
        FROM generate_series(1, 5000) n""");
    ReleasedCatalog.storeTable(
        database,
        "orders",
        2,
        builder -> builder.replaceExpressions(text -> text.replace(" COLLATE \"C\"", "")));
    database.upgradeIndexes();
    String query =
        "SELECT id FROM orders WHERE lower(token) = repeat('x', 20) || '14096é' ORDER BY id";
    assertThat(database.query("EXPLAIN " + query)).contains("using k");
    assertThat(database.query(query)).isEqualTo("4096;4097");
    assertIndexMatchesTable();
  }

  @Test
  void nonUniqueIndexOfAnEarlierReleaseKeepsItsEntries() {
    database.query("CREATE INDEX k ON orders (token)");
    ReleasedCatalog.storeTable(database, "orders", 4);
    IndexDefinition released = getIndex();
    database.upgradeIndexes();
    assertThat(getIndex()).isEqualTo(released);
    assertIndexMatchesTable();
  }

  @Test
  void indexWhoseRebuildFailsStaysStale() {
    database.query("CREATE INDEX k ON orders ((cents::float8))");
    ReleasedCatalog.storeTable(
        database,
        "orders",
        4,
        builder -> builder.replaceExpressions(_ -> "ln(cents::float8 - 10)"));
    long keyCount = manager.countStoredKeys();
    database.upgradeIndexes();
    assertThat(getIndex().layout()).isEqualTo(IndexLayout.STALE);
    assertThat(manager.countStoredKeys()).isEqualTo(keyCount);
    database.query("DELETE FROM orders WHERE id = 1");
    database.upgradeIndexes();
    assertThat(getIndex().layout()).isEqualTo(IndexLayout.NON_UNIQUE_KEYS);
  }
}
