package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the same statements here and on PostgreSQL, and compares rows, column names, types, row
 * counts and SQLSTATE. {@code -Dturnstile.seedCount} sets the number of generated workloads, and
 * {@code -Dturnstile.firstSeed} the first seed.
 */
class PostgresDifferentialTest {
  private static final int STATEMENTS_PER_SEED = 300;

  private static final int TYPE_CHANGES_PER_SEED = 15;
  private static final int VOLATILE_STATEMENTS_PER_SEED = 60;
  private static final int PRIVILEGE_STATEMENTS_PER_SEED = 100;
  private static final int SCHEMA_CHANGES_PER_SEED = 8;
  private static PostgresServer postgres;

  @AutoClose private TestDatabase database = new TestDatabase();
  private TestSession session = new TestSession(database);
  private final List<String> differences = new ArrayList<>();

  @BeforeAll
  static void startPostgres(@TempDir Path directory) throws Exception {
    postgres = new PostgresServer(directory);
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.close();
    }
  }

  @BeforeEach
  void resetPostgres() {
    postgres.dropAllObjects();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "expressions",
        "functions",
        "collations",
        "queries",
        "modifications",
        "schema",
        "schemas",
        "privileges",
        "roles",
        "indexes",
        "statistics",
        "large-modifications",
        "foreign-keys",
        "edge-cases",
        "referential-actions",
        "strictness",
        "guards",
        "volatility",
        "types",
        "windows-and-recursion",
        "migrations",
        "owned-sequences",
        "row-lists",
        "stored-expressions",
        "catalogs",
        "sessions",
        "activity",
        "spilling",
        "networks",
        "generated-columns",
        "table-definitions",
        "ticket-sale"
      })
  void scriptMatchesPostgres(String name) throws IOException {
    readStatements(name).forEach(this::compareOutcomes);
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(database.getMemoryBudget().getUsedBytes()).isZero();
    assertThat(database.getEngine().getSpillLimits().files().getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"queries", "windows-and-recursion", "guards", "types", "sort-keys"})
  void scriptMatchesPostgresWhenEveryOperatorSpills(String name) throws IOException {
    database = new TestDatabase(database.getTransactionManager(), true);
    session = new TestSession(database);
    scriptMatchesPostgres(name);
  }

  @Test
  void refusesUnsupportedFeaturesThatPostgresAccepts() throws IOException {
    List<String> statements = readStatements("unsupported");
    compareOutcomes(statements.getFirst());
    for (String statement : statements.subList(1, statements.size())) {
      String expected = postgres.execute("BEGIN; " + statement).sqlState();
      postgres.execute("ROLLBACK");
      String actual = session.execute(statement).sqlState();
      if (!expected.isEmpty() || !actual.equals("0A000")) {
        differences.add(statement + "\n  PostgreSQL: " + expected + ", Turnstile: " + actual);
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  /** Long lists take other paths than short ones: a hash lookup, and ranges that are refined. */
  @ParameterizedTest
  @ValueSource(ints = {3, 40, 120})
  void keyListsMatchPostgres(int valueCount) {
    compareOutcomes("CREATE TABLE k (a int, b int, c int, d int, PRIMARY KEY (a, b, c))");
    compareOutcomes("CREATE UNIQUE INDEX ON k (d, b)");
    compareOutcomes(
        "INSERT INTO k SELECT g % 3, g / 3 % 200, g / 600, CASE WHEN g % 7 > 0 THEN g % 3 + g / 600 * 3 END FROM generate_series(0, 5999) g");
    BiFunction<String, String, String> repeat =
        (format, separator) ->
            IntStream.range(0, valueCount)
                .mapToObj(i -> format.formatted(i, i * 7 % 230, i % 3, i % 11))
                .collect(Collectors.joining(separator));
    String first = repeat.apply("%1$d", ", ");
    String second = repeat.apply("%2$d", ", ");
    for (String condition :
        List.of(
            "a IN (%s) AND b IN (%s)".formatted(first, second),
            "a IN (%s) AND b IN (%s) AND c > 6".formatted(first, second),
            "a IN (%s) AND b IN (%s) AND c IN (%1$s)".formatted(first, second),
            "d IN (%s) AND b IN (%s) AND a IN (%1$s)".formatted(first, second),
            "(a, c) IN (%s) AND b IN (%s)".formatted(repeat.apply("(%3$d, %4$d)", ", "), second),
            "(a, c) IN (%s) AND b IN (%s)".formatted(repeat.apply("(%1$d, %4$d)", ", "), second),
            repeat.apply("(a = %3$d AND b = %2$d)", " OR "),
            repeat.apply("(d = %1$d AND b = %2$d)", " OR ") + " OR (d = NULL AND b = 1)",
            repeat.apply("(a = %3$d AND b = %2$d AND c > %4$d)", " OR "),
            repeat.apply("d = %1$d.0", " OR "))) {
      for (String order : List.of("a, b, c", "a DESC, b DESC, c DESC")) {
        assertThat(
                compareOutcomes("SELECT * FROM k WHERE %s ORDER BY %s".formatted(condition, order))
                    .rowCount())
            .isPositive();
      }
      compareOutcomes("UPDATE k SET c = c + 1000 WHERE " + condition);
      compareOutcomes("UPDATE k SET c = c - 1000 WHERE c >= 1000");
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  static Stream<List<String>> listScenarios() {
    String sequence = "CREATE SEQUENCE s";
    String table =
        "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 1)";
    return Stream.of(
        List.of("SET LOCAL lock_timeout = 2000; DECLARE c CURSOR FOR SELECT 1"),
        List.of(table, "SET LOCAL lock_timeout = 2000; LOCK TABLE t IN ACCESS SHARE MODE"),
        List.of(
            sequence, table, "SELECT nextval('s') IN (a + 5, a + 6) FROM t", "SELECT nextval('s')"),
        List.of(
            sequence,
            table,
            "SELECT lag(id, 1, nextval('s')::int) OVER (ORDER BY id) IS NULL FROM t",
            "SELECT nextval('s')"),
        List.of(
            sequence,
            "CREATE TABLE u (a int, b bigint)",
            table,
            "INSERT INTO u (b, a) SELECT nextval('s'), generate_series(1, 2) FROM t RETURNING *"),
        List.of(
            sequence,
            table,
            "SELECT nextval('s') * 0 FROM t ORDER BY nextval('s')",
            "SELECT nextval('s')"),
        List.of(
            table,
            "SELECT (SELECT max(u.id) FROM t u WHERE u.a = t.a) FROM t GROUP BY (SELECT max(id) FROM t u WHERE u.a = t.a)"),
        List.of(
            table,
            "ALTER TABLE t ADD UNIQUE (id); CREATE TABLE child (id int REFERENCES t (id))",
            "ALTER TABLE t DROP CONSTRAINT t_pkey CASCADE",
            "INSERT INTO child VALUES (9)"),
        List.of(
            "CREATE TYPE e AS ENUM ('a', 'z')",
            IntStream.range(0, 1000)
                .mapToObj(index -> "ALTER TYPE e ADD VALUE 'v" + index + "' BEFORE 'z'")
                .collect(Collectors.joining("; "))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listScenarios")
  void scenarioMatchesPostgres(List<String> statements) {
    statements.forEach(
        statement -> assertThat(compareOutcomes(statement).sqlState()).as(statement).isEmpty());
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lower(email COLLATE \"C\")",
        "lower((email COLLATE \"C\"))",
        "lower((email) COLLATE \"C\")",
        "lower(((email)::text COLLATE \"C\"))",
        "lower(((email || '') COLLATE \"C\"))"
      })
  void writtenCollationOfAnIndexOrCheckKeepsItsMeaning(String key) {
    compareOutcomes(
        "CREATE TABLE users (email text CHECK (email = %s)); CREATE UNIQUE INDEX ON users (%<s)"
            .formatted(key));
    compareOutcomes("INSERT INTO users VALUES ('a') ON CONFLICT (lower(email)) DO NOTHING");
    compareOutcomes("INSERT INTO users VALUES ('a') ON CONFLICT (lower(email || '')) DO NOTHING");
    compareOutcomes("INSERT INTO users VALUES ('É'), ('é') ON CONFLICT (" + key + ") DO NOTHING");
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(k) WHERE v IN ('held', 'sold')",
        "(k) WHERE t NOT IN ('a', 'b')",
        "(k) WHERE t NOT IN ('a')",
        "(k) WHERE lower(v) IN ('a')",
        "(k) WHERE n IN (-1, 2)",
        "(k) WHERE n IN (1, NULL)",
        "(k) WHERE n IN (k, 1, 2)",
        "(k) WHERE g IN (1, 2)",
        "(k) WHERE m IN (1, -2.5)",
        "(k) WHERE f IN (0.1, -2)",
        "(k) WHERE c IN ('a', 'b')",
        "(k) WHERE e IN ('held', 'sold')",
        "(k) WHERE (k, n) IN ((1, 2), (3, 4))",
        "(k) WHERE n NOT BETWEEN -1 AND 3",
        "(k) WHERE n > -1",
        "(k) WHERE g > -3000000000",
        "(k) WHERE m > -1.5",
        "(k) WHERE f > -1",
        "(k) WHERE z > '2020-01-01 00:00+00'",
        "(k) WHERE z > '2020-01-01'",
        "(k) WHERE z IN ('2020-01-01', 'infinity')",
        "(k) WHERE v NOT LIKE 'a%'",
        "(k) WHERE v IS DISTINCT FROM NULL",
        "(k) WHERE n IS NOT DISTINCT FROM -1",
        "(k) WHERE b = 't'",
        "(k) WHERE b IS NOT TRUE",
        "(k) WHERE n > ALL (ARRAY[-1, 2])",
        "(k) WHERE b OR v NOT IN ('a', 'b')",
        "(coalesce(n, -1))",
        "(coalesce(g, -1))",
        "(coalesce(m, -1))",
        "(k, coalesce(z, 'infinity'))",
        "(k, coalesce(z, '1970-01-01'))",
        "(nullif(n + 1, -1))",
        "((CASE WHEN v IN ('a', 'b') THEN k ELSE -1 END))"
      })
  void conflictTargetMatchesItsIndexAlsoAfterADump(String target) {
    createConflictIndex(target);
    String upsert = "INSERT INTO booking (k) VALUES (1) ON CONFLICT " + target + " DO NOTHING";
    assertThat(compareOutcomes(upsert).sqlState()).isEmpty();
    // The dump of a restored index can differ from the first dump.
    for (int i = 0; i < 2; i++) {
      Outcome definition = postgres.execute("SELECT pg_get_indexdef('booking_key'::regclass)");
      compareOutcomes("DROP INDEX booking_key");
      compareOutcomes(definition.rows().getFirst().getFirst());
      assertThat(compareOutcomes(upsert).sqlState()).as("%s", definition).isEmpty();
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "b | b = true",
        "lower(v) IN ('a') | upper(v) IN ('a')",
        "nullif(abs(n + 1), 0) > 0 | nullif(abs(k + 1), 0) > 0",
        "b = false | NOT b",
        "b | b = false",
        "b | b <> true",
        "NOT b | b IS NOT TRUE",
        "n IN (1, 2) | n IN (2, 1)",
        "n IN (1, 2) | n = 1",
        "n IN (1, 2) | n = ANY ('{1,2}')",
        "n IN (1, 2) | n IN (1, 3)",
        "n IN (1, 2) | n IN (1, 2, 3)",
        "n IN (1, 2) | k IN (1, 2)",
        "n IN (1, 2) | n NOT IN (1, 2)",
        "n NOT IN (1, 2) | n <> 1",
        "n NOT IN (1, 2) | n = 3",
        "n NOT IN (1, NULL) | n = 3",
        "n NOT IN (1, 2) | n <> ANY (ARRAY[1, 2])",
        "n IS NOT NULL | n IN (1, 2)",
        "n IS NOT NULL | n <> ALL ('{}')",
        "n > 1 | n > -1",
        "n > -1 | n > -2",
        "-1 < n | n >= 0",
        "n < k | k > n",
        "n < k | n <= k",
        "f = 0.1 | f = 0.1::real",
        "t IN ('ab', 'cd') | t = ANY (ARRAY['ab', 'cd']::varchar(1)[])",
        "b AND n = 1 | b OR n = 1",
        "b OR n = 1 | n = 1",
        "z > '2020-01-01 00:00+00' | z > '2020-01-01'"
      })
  void conflictTargetMatchesOnlyAnImpliedPredicate(String predicate, String condition) {
    createConflictIndex("(k) WHERE " + predicate);
    // The first statement leaves a cached plan, which other literals and zones must not reuse.
    String upsert = "INSERT INTO booking (k) VALUES (1) ON CONFLICT (k) WHERE %s DO NOTHING";
    compareOutcomes(upsert.formatted(predicate));
    for (String zone : List.of("UTC", "Asia/Tokyo", "America/New_York")) {
      compareOutcomes("SET TIME ZONE '" + zone + "'");
      compareOutcomes(upsert.formatted(condition));
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "date; ''::text::date",
        "date; ''::varchar::date + 1",
        "date; '2030-01-02'::text::date",
        "time; ''::text::time",
        "timestamp(0); ''::text::timestamp",
        "interval; ('x' || ' minutes')::interval",
        "int[]; ''::text::int[]",
        "text[]; ''::text::text[]",
        "date[]; ARRAY['']::text[]::date[]",
        "int[]; '{x}'::text[]::int[]",
        "int; ''::text::int",
        "uuid; ''::text::uuid",
        "jsonb; ''::text::jsonb",
        "varchar(3); date '2030-01-02'",
        "varchar(3); timestamp '2030-01-02'",
        "varchar(3); time '10:00'",
        "varchar(3); ARRAY[1, 2]",
        "varchar(3); 'abcd'",
        "varchar(3); 'a' || date '2030-01-02'",
        "varchar(3); 'abc' || 1"
      })
  void stableConversionIsEvaluatedOnlyForARow(String type, String expression) {
    compareOutcomes("CREATE TABLE booking (id int PRIMARY KEY, v " + type + ")");
    for (String statement :
        List.of(
            "UPDATE booking SET v = %s WHERE id = 1",
            "INSERT INTO booking SELECT id, %s FROM booking",
            "INSERT INTO booking SELECT random(), %s FROM booking",
            "INSERT INTO booking VALUES (1) ON CONFLICT (id) DO UPDATE SET v = %s",
            "INSERT INTO booking VALUES (2, %s) RETURNING v",
            "UPDATE booking SET v = %s WHERE id = 1 RETURNING v")) {
      compareOutcomes(statement.replace("%s", expression));
    }
    compareOutcomes("DROP TABLE booking");
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @Test
  void invalidConstantFailsAnUpdateWithoutRows() {
    compareOutcomes("CREATE TABLE coupon (id int PRIMARY KEY, code varchar(3), amount smallint)");
    compareOutcomes("INSERT INTO coupon VALUES (1, 'a', 1)");
    for (String assignment :
        List.of(
            "code = 'abc'",
            "code = 'abcd'",
            "code = 'ab  '",
            "amount = 40000",
            "amount = 1 / 0",
            "amount = id / 0",
            "amount = CASE WHEN true THEN 2 ELSE 1 / 0 END",
            "code = DEFAULT")) {
      compareOutcomes("UPDATE coupon SET " + assignment + " WHERE id = 0");
      compareOutcomes("UPDATE coupon SET " + assignment + " WHERE id = 1 RETURNING *");
      compareOutcomes("WITH u AS (UPDATE coupon SET " + assignment + " WHERE id = 0) SELECT 1");
      compareOutcomes(
          "INSERT INTO coupon VALUES (2) ON CONFLICT (id) DO UPDATE SET "
              + assignment.replace("id /", "coupon.id /"));
      compareOutcomes("DELETE FROM coupon WHERE id = 2");
    }
    compareOutcomes("DROP TABLE coupon");
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "coalesce(a, null)",
        "coalesce(a, null::int)",
        "greatest((null), a)",
        "CASE WHEN a IS NULL THEN null ELSE a END"
      })
  void nullArgumentOfAnIndexKeepsItsType(String expression) {
    compareOutcomes("CREATE TABLE voucher (a int)");
    compareOutcomes("CREATE UNIQUE INDEX ON voucher ((" + expression + "))");
    for (String type : List.of("bigint", "numeric", "text")) {
      compareOutcomes(
          "INSERT INTO voucher VALUES (1) ON CONFLICT ((" + expression + ")) DO NOTHING");
      compareOutcomes("ALTER TABLE voucher ALTER a TYPE " + type);
    }
    compareOutcomes("DROP TABLE voucher");
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "concat(a, null)",
        "concat(a, (null)::unknown)",
        "coalesce(ARRAY[a], null)",
        "array_append(ARRAY[a], null)",
        "jsonb_build_object('a', null)",
        "format('%s', null)",
        "trim(BOTH null FROM 'a')",
        "coalesce(null, null)",
        "CASE WHEN a > 0 THEN a END"
      })
  void storedExpressionAcceptsANullArgument(String expression) {
    compareOutcomes("CREATE TABLE gift (a int CHECK ((" + expression + ") IS NULL OR a > 0))");
    compareOutcomes("CREATE VIEW gift_view AS SELECT (" + expression + ") IS NULL AS b FROM gift");
    compareOutcomes("INSERT INTO gift VALUES (1)");
    compareOutcomes("INSERT INTO gift VALUES (0)");
    compareOutcomes("SELECT b FROM gift_view ORDER BY b");
    compareOutcomes("DROP TABLE gift CASCADE");
    assertThat(String.join("\n", differences)).isEmpty();
  }

  private void createConflictIndex(String target) {
    compareOutcomes("SET TIME ZONE 'Asia/Tokyo'");
    compareOutcomes("CREATE TYPE state AS ENUM ('held', 'sold')");
    compareOutcomes(
        "CREATE TABLE booking (k int, v varchar(9), t text, n int, g bigint, e state, b bool, z timestamptz, m numeric, f real, c char(2))");
    compareOutcomes("CREATE UNIQUE INDEX booking_key ON booking " + target);
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("turnstile.seedCount", 20))
        .map(index -> index + Long.getLong("turnstile.firstSeed", 0));
  }

  /** Adds the seeds that have found a difference. */
  static LongStream getTypeChangeSeeds() {
    return LongStream.concat(getSeeds(), LongStream.of(27, 112, 148)).distinct();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void generatedStatementsMatchPostgres(long seed) {
    var generator = new StatementGenerator(seed);
    generator.generateSchema().forEach(this::compareOutcomes);
    int nonEmptyResultCount = 0;
    for (int i = 0; i < STATEMENTS_PER_SEED && differences.isEmpty(); i++) {
      nonEmptyResultCount +=
          compareOutcomes(generator.generateStatement()).rows().isEmpty() ? 0 : 1;
    }
    assertThat(String.join("\n", differences)).as("seed=%d", seed).isEmpty();
    assertThat(nonEmptyResultCount).isGreaterThan(STATEMENTS_PER_SEED / 4);
  }

  @ParameterizedTest
  @MethodSource("getTypeChangeSeeds")
  void generatedTypeChangesMatchPostgres(long seed) {
    var generator = new TypeChangeGenerator(seed);
    long successCount = 0;
    for (int i = 0; i < TYPE_CHANGES_PER_SEED; i++) {
      List<String> statements = generator.generateScenario();
      successCount +=
          statements.stream()
              .filter(
                  statement ->
                      compareOutcomes(statement).sqlState().isEmpty()
                          && statement.contains(" TYPE "))
              .count();
      assertThat(String.join("\n", differences)).as("seed=%d %s", seed, statements).isEmpty();
    }
    assertThat(successCount).isPositive();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void storedGeneratedValuesMatchPostgres(long seed) {
    var generator = new GeneratedColumnGenerator(seed);
    for (int i = 0; i < SCHEMA_CHANGES_PER_SEED; i++) {
      List<String> statements = generator.generateScenario();
      statements.forEach(this::compareOutcomes);
      assertThat(String.join("\n", differences)).as("seed=%d %s", seed, statements).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void generatedVolatileCallsMatchPostgres(long seed) {
    var generator = new VolatileCallGenerator(seed);
    generator.generateSchema().forEach(this::compareOutcomes);
    int successCount = 0;
    for (int i = 0; i < VOLATILE_STATEMENTS_PER_SEED; i++) {
      String statement = generator.generateStatement();
      successCount += compareOutcomes(statement).sqlState().isEmpty() ? 1 : 0;
      compareOutcomes("SELECT nextval('s')");
      assertThat(String.join("\n", differences)).as("seed=%d %s", seed, statement).isEmpty();
    }
    assertThat(successCount).isGreaterThan(VOLATILE_STATEMENTS_PER_SEED * 3 / 4);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void generatedPrivilegeChangesMatchPostgres(long seed) {
    var generator = new PrivilegeGenerator(seed);
    generator.generateSchema().forEach(this::compareOutcomes);
    List<String> history = new ArrayList<>();
    int successCount = 0;
    for (int i = 0; i < PRIVILEGE_STATEMENTS_PER_SEED; i++) {
      List<String> step = generator.generateStep();
      history.addAll(step);
      successCount +=
          step.stream().allMatch(statement -> compareOutcomes(statement).sqlState().isEmpty())
              ? 1
              : 0;
      assertThat(String.join("\n", differences)).as("seed=%d %s", seed, history).isEmpty();
    }
    assertThat(successCount)
        .isBetween(PRIVILEGE_STATEMENTS_PER_SEED / 10, PRIVILEGE_STATEMENTS_PER_SEED * 9 / 10);
  }

  /**
   * Runs other statements between the commits of a schema change. Those that succeed must have the
   * same results in PostgreSQL one after another, with the change last, and leave the same rows and
   * constraints.
   */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void generatedConcurrentSchemaChangesMatchPostgres(long seed) {
    var generator = new SchemaChangeGenerator(seed);
    var otherNode = new TestDatabase(database.getTransactionManager());
    int interleavedCount = 0;
    for (int i = 0; i < SCHEMA_CHANGES_PER_SEED; i++) {
      generator.generateSchema().forEach(this::compareOutcomes);
      String change = generator.generateOnlineChange();
      List<String> committed = new CopyOnWriteArrayList<>();
      String changeText = generator.resolveNames(change);
      Thread testThread = Thread.currentThread();
      List<Outcome> outcomes = new CopyOnWriteArrayList<>();
      var isInterleaving = new AtomicBoolean();
      database
          .getTransactionManager()
          .setCommitListener(
              () -> {
                // Other threads reserve IDs at times that the seed does not determine.
                Thread thread = Thread.currentThread();
                if ((thread.equals(testThread) || thread.getName().equals("sql-backfill"))
                    && isInterleaving.compareAndSet(false, true)) {
                  for (String statement : generator.generateConcurrentStatements()) {
                    String text = generator.resolveNames(statement);
                    Outcome outcome = otherNode.tryExecute(text);
                    if (outcome.sqlState().isEmpty()) {
                      generator.recordSuccess(statement);
                      committed.add(text);
                      outcomes.add(outcome);
                    }
                  }
                  isInterleaving.set(false);
                }
              });
      String state = session.execute(changeText).sqlState();
      database.getTransactionManager().setCommitListener(() -> {});
      String history =
          "seed=%d %s got '%s' during %s".formatted(seed, changeText, state, committed);
      assertThat(state).as(history).matches("|23...|40001|42...");
      for (int k = 0; k < committed.size(); k++) {
        Outcome expected = postgres.execute(committed.get(k));
        assertThat(expected.sqlState()).as("%s in %s", committed.get(k), history).isEmpty();
        assertThat(outcomes.get(k).sortRows().rows())
            .as(history)
            .isEqualTo(expected.sortRows().rows());
      }
      if (state.isEmpty()) {
        assertThat(postgres.execute(generator.resolveNames(change)).sqlState())
            .as(history)
            .isEmpty();
      }
      generator.generateChecks().forEach(this::compareOutcomes);
      assertThat(String.join("\n", differences)).as(history).isEmpty();
      interleavedCount += committed.size();
    }
    assertThat(interleavedCount).isGreaterThan(SCHEMA_CHANGES_PER_SEED);
  }

  private Outcome compareOutcomes(String statement) {
    Outcome expected = postgres.execute(statement);
    Outcome actual;
    try {
      actual = session.execute(statement);
    } catch (RuntimeException e) {
      throw new AssertionError(statement, e);
    }
    if (hasTopLevelOrder(statement)
        ? !actual.equals(expected)
        : !actual.sortRows().equals(expected.sortRows())) {
      differences.add(statement + "\n  PostgreSQL: " + expected + "\n  Turnstile:  " + actual);
    }
    return actual;
  }

  private static boolean hasTopLevelOrder(String statement) {
    String suffix = statement.substring(Math.max(0, statement.lastIndexOf(" ORDER BY ")));
    return suffix.startsWith(" ORDER BY ")
        && suffix.replace("(", "").length() == suffix.replace(")", "").length();
  }

  /** Reads a script with one statement on each line. */
  static List<String> readStatements(String name) throws IOException {
    try (var input =
        PostgresDifferentialTest.class.getResourceAsStream("/differential/" + name + ".sql")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    }
  }
}
