package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.access.Authorizer;
import io.turnstile.sql.advisory.SessionLocks;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.SearchPath;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.function.AdvisoryLocks;
import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Token;
import io.turnstile.sql.planner.StatementPlan;
import io.turnstile.sql.planner.StatementValues;
import io.turnstile.sql.type.SqlTimeZone;
import io.turnstile.transaction.Transaction;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What statements and sessions retain is charged to the 16 MiB of a {@link TestDatabase}. */
final class MemoryAccountingTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @Test
  void chargesTheRowThatACursorOnKeysHolds() {
    database.query("CREATE TABLE documents (id int PRIMARY KEY, body text)");
    database.query("INSERT INTO documents SELECT generate_series(1, 2), repeat('x', 1000000)");
    assertThat(
            findFirstError(
                50,
                i -> "DECLARE c" + i + " CURSOR FOR SELECT id FROM documents; FETCH 1 FROM c" + i))
        .isEqualTo("53200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SAVEPOINT s; DECLARE c%1$d CURSOR FOR %2$s; FETCH 1 FROM c%1$d",
        "DECLARE c%1$d CURSOR WITH HOLD FOR %2$s; COMMIT; BEGIN; SAVEPOINT s"
      })
  void idleCursorsLeaveMemoryToOtherSessions(String statementFormat) {
    database.query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    database.query("INSERT INTO notes SELECT n, repeat('x', 500) FROM generate_series(1, 60) n");
    try (var session = new TestSession(database)) {
      session.execute("BEGIN");
      String sqlState = "";
      for (int i = 0; sqlState.isEmpty(); i++) {
        String query = "SELECT * FROM notes ORDER BY body";
        sqlState = session.execute(statementFormat.formatted(i, query)).sqlState();
      }
      assertThat(sqlState).isEqualTo("53200");

      assertThat(
              database.query("SELECT cardinality(array_agg(n)) FROM generate_series(1, 20000) n"))
          .isEqualTo("20000");
    }
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  /** Rows beyond the limit for objects are in the buffers of an {@code EntrySorter}. */
  @Test
  void chargesTheEncodedRowsOfSortsToTheCursorShare() {
    database.query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    database.query("INSERT INTO notes SELECT n, repeat('x', 250) FROM generate_series(1, 2000) n");
    MemoryBudget budget = database.getMemoryBudget();
    try (var session = new TestSession(database)) {
      session.execute("BEGIN");
      String sqlState = "";
      for (int i = 0; sqlState.isEmpty(); i++) {
        String declaration = "DECLARE c" + i + " CURSOR FOR TABLE notes ORDER BY body";
        sqlState =
            session.execute("SAVEPOINT s; " + declaration + "; FETCH 1 FROM c" + i).sqlState();
      }

      assertThat(sqlState).isEqualTo("53200");
      assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(budget.getLimitBytes() / 4 * 3);
    }
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void releasesTheMemoryOfASubqueryWhoseErrorIsDeferred() {
    database.query("CREATE TABLE items (id int PRIMARY KEY)");
    database.query("INSERT INTO items SELECT generate_series(1, 100)");
    database.query(
        "CREATE VIEW counts AS SELECT id, (SELECT count(DISTINCT repeat('x', 10000) || i.id"
            + " || 1 / (100 - i.id + o.id / 100)) FROM items i) AS n FROM items o");
    database.query("CREATE VIEW outer_counts AS SELECT * FROM counts");
    assertThat(database.tryExecute("SELECT sum(n) FROM outer_counts WHERE id + 0 > 99").sqlState())
        .isEmpty();
  }

  @Test
  void dropsCachedPlansByTheirHeapSize() {
    var cache = new StatementCache();
    String text = "SELECT 1";
    List<Token> tokens = Lexer.tokenize(text, _ -> {});
    StatementCache.Entry prepared = cache.getEntry(text, tokens, List.of());
    StatementPlan firstPlan = getPlan(prepared, text);
    assertThat(getPlan(prepared, text)).isSameAs(firstPlan);
    database.query("CREATE TABLE wide (" + joinTerms(1000, i -> "attribute_" + i + " text") + ")");
    for (int i = 0; i < 400; i++) {
      String query = "SELECT * FROM wide /* request=" + i + " */";
      getPlan(cache.getEntry(query, Lexer.tokenize(query, _ -> {}), List.of()), query);
    }
    assertThat(getPlan(prepared, text)).isNotSameAs(firstPlan);
  }

  @Test
  void chargesLiteralsThatAreFarLargerThanTheirText() {
    assertThat(
            database.tryExecute("SELECT 1 IN (" + joinTerms(4000, _ -> "1e9999") + ")").sqlState())
        .isEqualTo("53200");
    // The second statement supplies its literals to the cached plan of the first.
    database.query("SELECT 1 WHERE 0 < greatest(" + joinTerms(400, _ -> "1.0") + ")");
    assertThat(
            database
                .tryExecute("SELECT 1 WHERE 0 < greatest(" + joinTerms(400, _ -> "1e99999") + ")")
                .sqlState())
        .isEqualTo("53200");
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void reservesForTheCatalogWhileItIsScanned() {
    for (int i = 0; i < 10; i++) {
      database.query(
          "CREATE TABLE t"
              + i
              + " ("
              + joinTerms(1000, column -> "attribute_" + column + " text")
              + ")");
    }
    assertThat(
            measureReservedBytes(
                () -> {
                  try (Transaction transaction = database.begin()) {
                    assertThat(new Catalog(transaction).listTables()).hasSize(10);
                  }
                }))
        .isGreaterThan(100_000);
  }

  @Test
  void reservesForAllPaddedElementsOfAnArray() {
    assertThat(
            measureReservedBytes(
                () ->
                    database.query(
                        "SELECT cardinality(array_agg(id)::char(100000)[]) FROM generate_series(1, 50) id")))
        .isGreaterThan(5_000_000);
  }

  @Test
  void limitsPreparedStatementsByTheirResultColumns() {
    String query = "SELECT " + joinTerms(44, _ -> "*") + " FROM pg_class";
    assertThat(findFirstError(500, i -> "PREPARE p" + i + " AS " + query)).isEqualTo("53200");
  }

  @Test
  void limitsTheNumberOfSmallPreparedStatements() {
    assertThat(findFirstError(50_000, i -> "PREPARE p" + i + " AS SELECT 1")).isEqualTo("53200");
  }

  @Test
  void savepointsShareTheAdvisoryLocksOfTheirTransaction() {
    var locks = (SessionLocks) database.getAdvisoryLocks();
    for (int key = 0; key < 200; key++) {
      locks.lock(createLock(key), AdvisoryLocks.Scope.TRANSACTION, true);
    }
    Runnable restoreLocks = locks.saveTransactionLocks(1);
    locks.lock(createLock(200), AdvisoryLocks.Scope.TRANSACTION, true);
    restoreLocks.run();
    assertThat(locks.findUnusedLocks()).containsExactly(createLock(200));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 1000; i++) {
      var _ = locks.saveTransactionLocks(1);
      locks.lock(createLock(1), AdvisoryLocks.Scope.TRANSACTION, true);
    }
    // A copy of the locks takes over 6 KB.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1000 * 3000L);
    locks.endTransaction();
  }

  private static AdvisoryLocks.Lock createLock(long key) {
    return new AdvisoryLocks.Lock(key, false, false);
  }

  private StatementPlan getPlan(StatementCache.Entry entry, String text) {
    List<Token> literals =
        Lexer.tokenize(text, _ -> {}).stream().filter(token -> token.literalIndex() >= 0).toList();
    try (Transaction transaction = database.begin()) {
      var services =
          new EngineServices(
              null,
              null,
              null,
              database.getEngine().getSpillLimits(),
              null,
              database.getEngine().getStatistics(),
              null,
              null);
      return entry.getPlan(
          text,
          new StatementValues(literals, SqlTimeZone.UTC, null),
          transaction,
          SearchPath.STORED,
          Authorizer.UNRESTRICTED,
          true,
          services);
    }
  }

  /** Runs statements in one block, and returns the first SQLSTATE, or "" if all succeed. */
  private String findFirstError(int statementCount, IntFunction<String> statementFactory) {
    try (var session = new TestSession(database)) {
      session.execute("BEGIN READ ONLY");
      String sqlState = "";
      for (int i = 0; i < statementCount && sqlState.isEmpty(); i++) {
        sqlState = session.execute(statementFactory.apply(i)).sqlState();
      }
      return sqlState;
    }
  }

  private static long measureReservedBytes(Runnable task) {
    long[] reservedBytes = {0};
    LargeAllocations.runWithAccount(
        new LargeAllocations.Account() {
          @Override
          public void reserveAtLeast(long sizeBytes) {
            reservedBytes[0] = Math.max(reservedBytes[0], sizeBytes);
          }

          @Override
          public void release() {}
        },
        task);
    return reservedBytes[0];
  }

  private static String joinTerms(int termCount, IntFunction<String> termFactory) {
    return IntStream.range(0, termCount).mapToObj(termFactory).collect(Collectors.joining(","));
  }
}
