package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.IndexLayout;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.type.Collation;
import io.turnstile.sql.type.UnicodeData;
import io.turnstile.transaction.Transaction;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys of an index must not depend on the data or the arithmetic of a node's JDK. */
@Execution(ExecutionMode.SAME_THREAD)
final class JdkDataTest {
  private static final String ZONE = "'" + MutableZoneRulesProvider.ZONE_ID + "'";
  private static final String LOCAL_TIME = "(at AT TIME ZONE " + ZONE + ")";
  private static final String INSERT = "INSERT INTO shows VALUES ('2027-06-01 12:00+00')";
  private static final String REFRESH = "ALTER SYSTEM REFRESH TIME ZONE RULES";

  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createTable() {
    MutableZoneRulesProvider.setOffsetHours(2);
    database.query("CREATE TABLE shows (at timestamptz, price float8)");
  }

  @Test
  void caseMappingsAreThoseOfUnicode16() {
    assertThat(countMappedCodePoints(Collation.DEFAULT::toLowerCase)).isEqualTo(1460);
    assertThat(countMappedCodePoints(Collation.DEFAULT::toUpperCase)).isEqualTo(1477);
    // Unicode 17 gives both a case, and takes it from the third.
    assertThat(Collation.DEFAULT.toUpperCase(0xA7D3)).isEqualTo(0xA7D3);
    assertThat(Collation.DEFAULT.toLowerCase(0x16EA0)).isEqualTo(0x16EA0);
    assertThat(UnicodeData.isInClass("lower", 0x295)).isTrue();
  }

  @Test
  void unicodeDataEqualsThatOfJdk25() {
    assumeTrue(Runtime.version().feature() == 25);
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(
                    point ->
                        Collation.DEFAULT.toLowerCase(point) != Character.toLowerCase(point)
                            || Collation.DEFAULT.toUpperCase(point) != Character.toUpperCase(point)
                            || Collation.DEFAULT.isAlphanumeric(point)
                                != (Character.isAlphabetic(point) || Character.isDigit(point))))
        .isEmpty();
  }

  /** Another result, as after an update of the library, needs a new catalog version. */
  @Test
  void approximationsHaveFixedResults() {
    assertThat(
            database.query(
                "SELECT md5(string_agg(concat_ws(' ', exp(x), ln(x), log(x), x ^ 1.7), ' '))"
                    + " FROM (SELECT g / 997::float8 x FROM generate_series(1, 10000) g) xs"))
        .isEqualTo("09dcc404cf647ec063755a591e6dac76");
  }

  private static long countMappedCodePoints(IntUnaryOperator mapping) {
    return IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
        .filter(codePoint -> mapping.applyAsInt(codePoint) != codePoint)
        .count();
  }

  @Test
  void indexOnLocalTimeSurvivesAChangeOfZoneRules() {
    database.query("CREATE UNIQUE INDEX by_time ON shows (" + LOCAL_TIME + ")");
    database.query(INSERT);

    TestDatabase node = startNode(3);

    assertThat(node.query("SELECT " + LOCAL_TIME + " FROM shows")).isEqualTo("2027-06-01 14:00:00");
    assertIndexFindsRow(node, "14:00");
    assertThat(node.tryExecute(INSERT).sqlState()).isEqualTo("23505");
  }

  @Test
  void sessionZoneAndLiteralsHaveTheClustersRules() throws InterruptedException {
    String query = "SELECT timestamptz '2027-06-01 12:00+00'";
    String literal = "SELECT extract(epoch FROM timestamptz '1970-01-01 03:00 Test/Mutable')::int";
    database.query("SELECT now() AT TIME ZONE " + ZONE);
    try (var session = new TestSession(startNode(3))) {
      session.execute("SET TIME ZONE 'test/mutable'");
      assertThat(session.execute("SHOW TimeZone").formatRows()).isEqualTo("Test/Mutable");
      assertThat(session.execute(query).formatRows()).isEqualTo("2027-06-01 14:00:00+02");
      assertThat(session.execute(literal).formatRows()).isEqualTo("3600");

      database.query(REFRESH);

      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (!session.execute(query).formatRows().equals("2027-06-01 15:00:00+03")) {
        assertThat(deadlineNanos - System.nanoTime()).as("the session has the update").isPositive();
        Thread.sleep(50);
      }
      assertThat(session.execute(literal).formatRows()).isEqualTo("0");
    }
  }

  @Test
  void refreshRebuildsTheIndexesForAllNodes() {
    database.query("CREATE UNIQUE INDEX by_time ON shows (" + LOCAL_TIME + ")");
    database.query("CREATE INDEX late ON shows (price) WHERE " + LOCAL_TIME + "::time > '14:30'");
    database.query("CREATE INDEX by_day ON shows (date_trunc('day', at, " + ZONE + "))");
    database.query("INSERT INTO shows VALUES ('2027-06-01 12:00+00', 1)");

    startNode(3).query(REFRESH);
    MutableZoneRulesProvider.setOffsetHours(2);

    assertIndexFindsRow(database, "15:00");
    assertIndexFindsRow(database, "late", "price = 1 AND " + LOCAL_TIME + "::time > '14:30'");
    assertIndexFindsRow(
        database, "by_day", "date_trunc('day', at, " + ZONE + ") = '2027-05-31 21:00+00'");
    assertThat(database.tryExecute(INSERT).sqlState()).isEqualTo("23505");
    database.query("DELETE FROM shows");
    assertThat(database.tryExecute(INSERT).sqlState()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          23505 | CREATE UNIQUE INDEX ON shows ((%s::date))
          23514 | ALTER TABLE shows ADD CHECK (%s < '2027-06-01 14:30')
          """)
  void refreshThatViolatesAConstraintChangesNothing(String expectedState, String definition) {
    database.query("CREATE INDEX by_time ON shows (" + LOCAL_TIME + ")");
    database.query(definition.formatted(LOCAL_TIME));
    database.query(INSERT + ", ('2027-05-31 21:30+00')");

    assertThat(startNode(3).tryExecute(REFRESH).sqlState()).isEqualTo(expectedState);

    assertIndexFindsRow(startNode(3), "14:00");
  }

  @Test
  void indexCheckAppliesNoLaterRulesToItsSnapshot() {
    database.query("CREATE INDEX ON shows (" + LOCAL_TIME + ")");
    database.query(INSERT);
    IndexCheckerTest.assertCheckIsRepeatedAfter(database, () -> startNode(3).query(REFRESH));
  }

  @Test
  void writerThatUsedTheEarlierRulesConflictsWithARefresh() {
    try (Transaction writer = database.begin()) {
      database.query(writer, "CREATE TABLE doors (at timestamptz)");
      database.query(writer, "CREATE INDEX ON doors (" + LOCAL_TIME + ")");
      database.query(writer, INSERT.replace("shows", "doors"));
      startNode(3).query(REFRESH);
      assertThat(writer.commit()).failsWithin(Duration.ofSeconds(10));
    }
  }

  @Test
  void indexAndCheckOfAnEarlierReleaseAreNotTrustedUntilARebuildAndARefresh() {
    String validity = "SELECT convalidated FROM pg_constraint WHERE conname = 'opening'";
    database.query("CREATE UNIQUE INDEX by_time ON shows (" + LOCAL_TIME + ")");
    database.query("ALTER TABLE shows ADD CONSTRAINT opening CHECK (" + LOCAL_TIME + " > 'epoch')");
    database.query(INSERT);
    storeAsVersion4();

    TestDatabase node = startNode(3);

    assertThat(
            node.query("SELECT count(*) FROM shows WHERE " + LOCAL_TIME + " = '2027-06-01 15:00'"))
        .isEqualTo("1");
    assertThat(node.tryExecute(INSERT).sqlState()).isEqualTo("23505");
    assertThat(node.query(validity)).isEqualTo("f");
    node.upgradeIndexes();
    assertIndexFindsRow(node, "15:00");
    node.query(REFRESH);
    assertThat(node.query(validity)).isEqualTo("t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | at AT TIME ZONE 'UTC'
          false | at AT TIME ZONE 'PST'
          false | at AT TIME ZONE interval '2 hours'
          false | price * 2 ^ 10
          true  | at AT TIME ZONE 'Japan'
          true  | at AT TIME ZONE price::text
          true  | date_trunc('day', at, 'Europe/Paris')
          true  | ln(price)
          true  | price ^ 1.5
          """)
  void upgradeDistrustsOnlyWhatDependedOnTheJdk(boolean isStale, String expression) {
    database.query("CREATE INDEX ON shows ((" + expression + "))");
    storeAsVersion4();
    assertThat(database.getTable("shows").indexes().getLast().layout())
        .isEqualTo(isStale ? IndexLayout.STALE : IndexLayout.VERSION_1);
  }

  /** Returns a new node of the same cluster, whose JDK gives the zone {@code offsetHours}. */
  private TestDatabase startNode(int offsetHours) {
    MutableZoneRulesProvider.setOffsetHours(offsetHours);
    return new TestDatabase(database.getTransactionManager());
  }

  private static void assertIndexFindsRow(TestDatabase node, String time) {
    assertIndexFindsRow(node, "by_time", LOCAL_TIME + " = '2027-06-01 " + time + "'");
  }

  private static void assertIndexFindsRow(TestDatabase node, String indexName, String condition) {
    String query = "SELECT count(*) FROM shows WHERE " + condition;
    assertThat(node.query("EXPLAIN " + query)).contains(indexName);
    assertThat(node.query(query)).isEqualTo("1");
  }

  /** Leaves the table and its index entries as release 0.3.1 would, which stored no rules. */
  private void storeAsVersion4() {
    ReleasedCatalog.storeTable(database, "shows", 4);
    BinaryWriter rulesKey = KeyLayout.startKey(4);
    KeyLayout.writeInteger(rulesKey, 0);
    InternalTransactions.run(
        database.getTransactionManager(),
        transaction -> {
          transaction.delete(rulesKey.toByteArray());
          return true;
        });
  }
}
