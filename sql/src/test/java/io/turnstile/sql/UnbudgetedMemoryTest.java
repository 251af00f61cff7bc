package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.access.ScramVerifier;
import io.turnstile.sql.catalog.CounterAllocator;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.testing.HeapSize;
import io.turnstile.testing.KnownIssue;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionManager;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Heap that clients can make a node retain, and that the query memory does not count. */
final class UnbudgetedMemoryTest {
  /** What a session may retain without a reservation. */
  private static final long ALLOWANCE_BYTES = 128 << 10;

  @AutoClose private final TestDatabase database = new TestDatabase();

  @Test
  void rowsOfAclexplodeAreCharged() {
    String query =
        "SELECT * FROM %s(string_to_array(repeat('=arwdDxt/turnstile,', %%d) || '=r/turnstile', ','))";
    assertThat(measureUnchargedGrowth(query.formatted("unnest"))).isLessThan(ALLOWANCE_BYTES);
    long sizeBytes = measureUnchargedGrowth(query.formatted("aclexplode"));
    KnownIssue.expectFailure(() -> assertThat(sizeBytes).isLessThan(ALLOWANCE_BYTES));
  }

  /** A cursor cannot call {@code nextval}, which resolves its argument in the same way. */
  @Test
  void spellingsOfASequenceNameAreCharged() {
    String query = "SELECT currval(repeat(' ', %s) || 'numbers') FROM generate_series(0, %%d) i";
    assertThat(measureUnchargedGrowth(query.formatted("1"))).isLessThan(ALLOWANCE_BYTES);
    long sizeBytes = measureUnchargedGrowth(query.formatted("i"));
    KnownIssue.expectFailure(() -> assertThat(sizeBytes).isLessThan(ALLOWANCE_BYTES));
  }

  /** Each unfinished login as the role retains the salt twice, before any budget applies. */
  @Test
  void roleCannotGiveItselfAVerifierWithAHugeSalt() {
    database.query("CREATE ROLE visitor LOGIN");
    String key = ScramVerifier.encodeBase64(new byte[32]);
    String statement =
        "ALTER ROLE visitor PASSWORD 'SCRAM-SHA-256$4096:%s$" + key + ":" + key + "'";
    try (var session = new TestSession(database, "visitor")) {
      assertThat(session.execute(statement.formatted("A".repeat(24))).sqlState()).isEmpty();
      String sqlState = session.execute(statement.formatted("A".repeat(400_000))).sqlState();
      KnownIssue.expectFailure(() -> assertThat(sqlState).isNotEmpty());
    }
  }

  @Test
  void lastValuesOfSequencesAreCharged() {
    try (var session = new TestSession(database)) {
      for (int batch = 0; batch < 10; batch++) {
        int firstIndex = 250 * batch;
        executeStatements(
            session, joinTerms(250, i -> "CREATE SEQUENCE s" + (firstIndex + i), ";"));
      }
      long initialBytes = measureUnchargedBytes(session);
      executeStatements(session, "SELECT count(nextval('s' || i)) FROM generate_series(0, 2499) i");
      long sizeBytes = measureUnchargedBytes(session) - initialBytes;
      KnownIssue.expectFailure(() -> assertThat(sizeBytes).isLessThan(ALLOWANCE_BYTES));
    }
  }

  @Test
  void cachedStatisticsStayBelowTheWholeQueryMemory() {
    int indexCount = 16;
    String value = "'https://tickets.example.com/orders/' || md5(n::text) || md5(n::text)";
    for (int tableIndex = 0; tableIndex < 30; tableIndex++) {
      String table = "t" + tableIndex;
      database.query(
          "CREATE TABLE %s (id int PRIMARY KEY, %s)"
              .formatted(table, joinTerms(indexCount, i -> "c" + i + " text UNIQUE", ",")));
      database.query(
          "INSERT INTO %s SELECT n, %s FROM generate_series(1, 300) n"
              .formatted(table, joinTerms(indexCount, _ -> value, ",")));
      database.getEngine().getStatistics().analyzeTable(database.getTable(table), database);
    }
    long sizeBytes =
        HeapSize.measureReachableBytes(
            database.getEngine().getStatistics(), TransactionManager.class);
    long limitBytes = database.getMemoryBudget().getLimitBytes();
    KnownIssue.expectFailure(() -> assertThat(sizeBytes).isLessThan(limitBytes));
  }

  /** Compares two open cursors, for which {@code queryFormat} gets 1,000 and 4,000. */
  private long measureUnchargedGrowth(String queryFormat) {
    database.query("CREATE SEQUENCE IF NOT EXISTS numbers");
    long smallBytes = measureUnchargedCursorBytes(queryFormat, 1000);
    return measureUnchargedCursorBytes(queryFormat, 4000) - smallBytes;
  }

  private long measureUnchargedCursorBytes(String queryFormat, int size) {
    try (var session = new TestSession(database)) {
      executeStatements(session, "SELECT nextval('numbers')");
      executeStatements(session, "BEGIN; DECLARE c CURSOR FOR " + queryFormat.formatted(size));
      executeStatements(session, "FETCH " + size + " FROM c");
      return measureUnchargedBytes(session);
    }
  }

  /** Omits what all sessions share, and the transaction, which has another budget. */
  private long measureUnchargedBytes(TestSession session) {
    return HeapSize.measureReachableBytes(
            session,
            SqlEngine.class,
            EngineServices.class,
            CounterAllocator.class,
            TransactionManager.class,
            Transaction.class)
        - database.getMemoryBudget().getUsedBytes();
  }

  private static void executeStatements(TestSession session, String text) {
    assertThat(session.execute(text).sqlState()).isEmpty();
  }

  private static String joinTerms(int termCount, IntFunction<String> createTerm, String separator) {
    return IntStream.range(0, termCount)
        .mapToObj(createTerm)
        .collect(Collectors.joining(separator));
  }
}
