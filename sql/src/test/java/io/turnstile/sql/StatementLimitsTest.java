package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.expression.EngineServices;
import io.turnstile.sql.expression.Frame;
import io.turnstile.sql.planner.TablePlanner;
import io.turnstile.sql.sort.TemporaryFiles;
import io.turnstile.transaction.Transaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementLimitsTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT g FROM generate_series(1, 100000000) g ORDER BY -g",
        "SELECT count(*) FROM generate_series(1, 100000000) g GROUP BY g",
        "SELECT count(DISTINCT g) FROM generate_series(1, 100000000) g",
        "SELECT 0 IN (SELECT generate_series(1, 100000000))",
        "SELECT 1 EXCEPT SELECT generate_series(1, 100000000)"
      })
  void failsAtTheTemporaryFileLimitAndReleasesTheFiles(String statement) {
    assertThat(database.tryExecute(statement).sqlState()).isEqualTo("53400");
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
    assertThat(database.getEngine().getSpillLimits().files().getUsedBytes()).isZero();
  }

  @Test
  void cancellationReleasesTheTemporaryFiles() throws Exception {
    TemporaryFiles files = database.getEngine().getSpillLimits().files();
    try (var session = new TestSession(database);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Outcome> outcome =
          executor.submit(
              () ->
                  session.execute("SELECT count(DISTINCT g) FROM generate_series(1, 100000000) g"));
      while (files.getUsedBytes() == 0 && !outcome.isDone()) {
        Thread.onSpinWait();
      }
      session.cancelStatement();
      assertThat(outcome.get().sqlState()).isEqualTo("57014");
    }
    assertThat(files.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT string_agg(g::text, '') FROM generate_series(1, 100000000) g",
        "SELECT ARRAY(SELECT generate_series(1, 100000000))"
      })
  void failsAtTheMemoryLimitAndReleasesTheMemory(String statement) {
    assertThat(database.tryExecute(statement).sqlState()).isEqualTo("53200");
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void sortWithLimitNeedsMemoryOnlyForItsResult() {
    assertThat(database.query("SELECT g FROM generate_series(1, 1000000) g ORDER BY -g LIMIT 1"))
        .isEqualTo("1000000");
  }

  /** Every depth either runs on a virtual thread's stack or is refused. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (                          | 1    | )
          (SELECT                    | 1    | )
          (SELECT * FROM (SELECT     | 1    | ) s)
          NOT                        | true | IS TRUE
          1 +                        | 1    | ::int
          nullif(                    | 1    | , 2)
          abs(                       | 1    | )
          CASE                       | 1    | WHEN 1 THEN 1 END
          true IN (                  | true | , false)
          true IN (SELECT            | true | )
          (WITH w AS (SELECT         | 1    | ) TABLE w)
          1 UNION SELECT             | 1    | UNION SELECT 1
          """)
  void refusesDeepNestingBeforeTheStackOverflows(String prefix, String value, String suffix)
      throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      String sqlState = "";
      int depth = 8;
      for (; sqlState.isEmpty(); depth += depth / 8) {
        String statement =
            "SELECT " + (prefix + " ").repeat(depth) + value + (" " + suffix).repeat(depth);
        sqlState = executor.submit(() -> database.tryExecute(statement).sqlState()).get();
      }
      assertThat(sqlState).isEqualTo("54001");
      assertThat(depth).isGreaterThan(30);
    }
  }

  @Test
  void countsALongStatementAgainstTheMemoryLimit() {
    assertThat(database.tryExecute("SELECT 1 IN (1" + ",1".repeat(100_000) + ")").sqlState())
        .isEqualTo("53200");
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void refusesExponentialExpansion() {
    String statement = "SELECT " + "(".repeat(40) + "true" + " BETWEEN false AND true)".repeat(40);
    assertThat(database.tryExecute(statement).sqlState()).isEqualTo("54001");
  }

  @Test
  void acceptsLongListsAndLargeRowsAndRefusesOversizedOnes() {
    String list =
        IntStream.range(0, 15_000).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(","));
    database.query("CREATE TABLE t (id int PRIMARY KEY, body text, code text UNIQUE)");
    database.query("INSERT INTO t VALUES " + list);
    assertThat(database.query("SELECT count(*) FROM t WHERE id IN (" + list + ")"))
        .isEqualTo("15000");
    assertThat(
            database.query(
                "INSERT INTO t VALUES (-1, repeat('x', 2000000)) RETURNING length(body)"))
        .isEqualTo("2000000");
    assertThat(database.tryExecute("INSERT INTO t VALUES (-2, repeat('x', 17000000))").sqlState())
        .isEqualTo("54000");
    assertThat(database.tryExecute("INSERT INTO t VALUES (-2, '', repeat('x', 9000))").sqlState())
        .isEqualTo("54000");
  }

  /** A statement with deleted, repeated or exchanged tokens runs or fails with an SQLSTATE. */
  @Test
  void mutatedStatementsNeverFailWithAnInternalError() throws IOException {
    var random = new Random(1);
    int failureCount = 0;
    for (String name :
        List.of("expressions", "queries", "modifications", "schema", "foreign-keys")) {
      try (var node = new TestDatabase()) {
        List<String> statements = PostgresDifferentialTest.readStatements(name);
        for (String statement : statements) {
          for (int i = 0;
              i < Integer.getInteger("turnstile.mutationCount", 30)
                  && !statement.matches(".*\\d{4}.*");
              i++) {
            List<String> words = splitWords(statement);
            List<String> donor =
                random.nextBoolean()
                    ? words
                    : splitWords(statements.get(random.nextInt(statements.size())));
            String word = donor.get(random.nextInt(donor.size()));
            int index = random.nextInt(words.size());
            words.set(
                index, List.of("", word, word + " " + words.get(index)).get(random.nextInt(3)));
            String mutated = String.join("", words);
            try (Transaction transaction = node.begin()) {
              if (!mutated.matches(".*\\d{5}.*")) {
                node.query(transaction, mutated);
              }
            } catch (SqlException e) {
              failureCount++;
            } catch (RuntimeException e) {
              throw new AssertionError(mutated, e);
            }
          }
          node.tryExecute(statement);
        }
      }
    }
    assertThat(failureCount).isGreaterThan(1000);
  }

  /** A search that compares the substring at every index takes minutes for each call. */
  @Test
  void searchesForALongSubstringInLinearTime() {
    assertThat(
            database.query(
                "SELECT strpos(t, s), length(replace(t, s, '')), length(split_part(t, s, 1)),"
                    + " cardinality(string_to_array(t, s)), length(ltrim(t, repeat('c', 200000) || 'a'))"
                    + " FROM (SELECT repeat('a', 600000) || 'b', repeat('a', 300000) || 'b') v (t, s)"))
        .isEqualTo("300001,300000,300000,2,1");
  }

  private static List<String> splitWords(String statement) {
    return new ArrayList<>(List.of(statement.split("(?=[ (),])|(?<=[(])")));
  }

  @Test
  void regularExpressionMatchEndsAtTheStatementTimeout() {
    try (var session = new TestSession(database)) {
      session.execute("SET statement_timeout = 200");
      assertThat(
              session
                  .execute("SELECT 1 WHERE repeat('a', 300000) ~ (repeat('a?', 2000) || 'b')")
                  .sqlState())
          .isEqualTo("57014");
    }
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void refusesRegularExpressionWhoseRepetitionsExpandBeyondTheLimit() {
    assertThat(database.tryExecute("SELECT 'x' ~ repeat('.{1,255}', 400)").sqlState())
        .isEqualTo("2201B");
  }

  @Test
  void limitsTheWritesOfAStatementExceptCopyAndSchemaChanges() {
    var services =
        new EngineServices(
            database.getTransactionManager(),
            null,
            null,
            database.getEngine().getSpillLimits(),
            null,
            null,
            null,
            null);
    byte[] value = new byte[1 << 20];
    Consumer<Frame> writeNineGibibytes =
        frame ->
            IntStream.range(0, 9 << 10).forEach(_ -> frame.getWrites().put(new byte[1], value));
    Transaction transaction = MemoryReplica.implementPartially(Transaction.class, new WriteSink());
    assertThatThrownBy(
            () ->
                writeNineGibibytes.accept(
                    new Frame(0, transaction, transaction, database, services, null)))
        .hasMessageContaining("maxBytes=8589934592");
    writeNineGibibytes.accept(
        new TablePlanner(new Catalog(transaction))
            .createFrame(transaction, database, services, null));
  }

  /** The part of a transaction that a statement's writes reach. It retains none. */
  static final class WriteSink {
    void put(byte[] key, byte[] value) {}

    CompletableFuture<Void> stageWritesIfNeeded() {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** The writes are twice the query memory, and are staged while the statement reads. */
  @Test
  void statementThatReadsItsTargetSeesNoneOfItsStagedWrites() {
    database.query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    database.query(
        "INSERT INTO notes SELECT 2 * g, repeat('x', 10000) FROM generate_series(1, 3200) g");
    database.query(
        "INSERT INTO notes SELECT id + 1, body FROM notes n WHERE NOT EXISTS (SELECT FROM notes WHERE id = n.id - 1)");
    assertThat(database.query("SELECT count(*), max(id) FROM notes")).isEqualTo("6400,6401");
  }

  @Test
  void lookupsInAUniqueIndexLeaveNoReadThatCannotBeStaged() {
    database.query("CREATE TABLE shows (code int UNIQUE)");
    database.query("CREATE TABLE bookings (code int REFERENCES shows (code))");
    database.query("INSERT INTO shows VALUES (1), (2)");
    database.getTransactionManager().partialScanCount.set(0);
    database.query("INSERT INTO bookings VALUES (1), (2), (1)");
    database.query("INSERT INTO shows VALUES (1), (2) ON CONFLICT DO NOTHING");
    assertThat(database.getTransactionManager().partialScanCount).hasValue(0);
  }

  @Test
  void enumTakesHundredsOfLabelsNextToOneLabel() {
    database.query("CREATE TYPE reason AS ENUM ('first', 'other', 'last')");
    for (int i = 0; i < 250; i++) {
      database.query("ALTER TYPE reason ADD VALUE 'before" + i + "' BEFORE 'other'");
      database.query("ALTER TYPE reason ADD VALUE 'after" + i + "' AFTER 'other'");
    }
    assertThat(
            database.query(
                "SELECT label FROM unnest('{last,after0,after249,other,before249,before0}'::reason[]) label ORDER BY 1"))
        .isEqualTo("before0;before249;other;after249;after0;last");
  }

  @Test
  void droppedExpressionIndexesDoNotCountTowardTheColumnLimit() {

    database.query(
        IntStream.range(0, 1599)
            .mapToObj(i -> "c" + i + " int")
            .collect(Collectors.joining(", ", "CREATE TABLE wide (", ")")));
    database.query("INSERT INTO wide VALUES (-1)");
    for (String key : List.of("abs(c0)", "(c0 + 1)", "(c0::text)", "abs(c0)")) {
      database.query("DROP INDEX IF EXISTS by_key");
      database.query("CREATE UNIQUE INDEX by_key ON wide (" + key + ")");
    }
    assertThat(database.tryExecute("INSERT INTO wide VALUES (1)").sqlState()).isEqualTo("23505");
    database.query("ALTER TABLE wide ADD last int");
    assertThat(database.tryExecute("ALTER TABLE wide ADD excess int").sqlState())
        .isEqualTo("54011");
  }
}
