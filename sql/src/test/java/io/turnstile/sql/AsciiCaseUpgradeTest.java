package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expressions of catalog format 2 were evaluated with the case and classes of ASCII. */
final class AsciiCaseUpgradeTest {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesFollowUnicodeAndRegularExpressionsOfChecksKeepTheirClasses(boolean isRebuilt) {
    try (var session = new TestSession(database)) {
      session.execute(
          """
          CREATE TABLE fans (id int PRIMARY KEY, name text CHECK (id || name !~ '^\\w+$' AND name !~ '^[[:^alpha:]]{2}'));
          CREATE UNIQUE INDEX ON fans (lower(upper(name COLLATE "C")));
          CREATE INDEX ON fans (id) WHERE name ILIKE 'ZOË.' COLLATE "C";
          INSERT INTO fans VALUES (1, 'Zoë.'), (2, 'ZOË.')""");
      replaceCollations("fans");
      if (isRebuilt) {
        database.upgradeIndexes();
      }
      assertThat(session.execute("INSERT INTO fans VALUES (3, 'é')").sqlState()).isEmpty();
      assertThat(session.execute("INSERT INTO fans VALUES (4, '..')").sqlState())
          .isEqualTo("23514");
      session.execute("ALTER TABLE fans RENAME name TO alias");
      assertThat(session.execute("INSERT INTO fans VALUES (4, 'zoË.')").sqlState())
          .isEqualTo("23505");
      assertThat(session.execute("INSERT INTO fans VALUES (4, 'É')").sqlState()).isEqualTo("23505");
      assertThat(
              session
                  .execute("SELECT count(*) FROM fans WHERE lower(upper(alias)) = 'zoë.'")
                  .formatRows())
          .isEqualTo("2");
      assertThat(session.execute("SELECT count(*) FROM fans WHERE alias ILIKE 'ZOË.'").formatRows())
          .isEqualTo("2");
      assertThat(session.execute("UPDATE fans SET id = id + 10").rowCount()).isEqualTo(3);
    }
  }

  @Test
  void upsertKeepsInferringAnIndexOnLower() {
    database.query("CREATE TABLE fans (id int PRIMARY KEY, email varchar(99))");
    database.query("CREATE UNIQUE INDEX ON fans (lower(email))");
    setFormatVersion("fans", 2);
    database.query("INSERT INTO fans VALUES (1, 'Kim')");
    assertThat(
            database.query(
                "INSERT INTO fans VALUES (2, 'KIM') ON CONFLICT (lower(email)) DO UPDATE SET email = excluded.email RETURNING id"))
        .isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(lower(email))",
        "(lower(email::text))",
        "(lower(trim(email)))",
        "(lower(email || 'x'))",
        "(upper(lower(email)))",
        "(id) WHERE email ILIKE 'k%'",
        "(id) WHERE lower(email) = 'kim'"
      })
  void upsertInfersAnUpgradedIndexLikeANewOneAfterTypeChanges(String target) {
    for (String firstType : List.of("text", "varchar(9)")) {
      for (String name : List.of("upgraded", "created")) {
        database.query("CREATE TABLE %s (id int, email %s)".formatted(name, firstType));
        database.query("CREATE UNIQUE INDEX ON " + name + " " + target);
      }
      setFormatVersion("upgraded", 2);
      for (String change :
          List.of(
              "email TYPE varchar(20)",
              "id TYPE bigint",
              "email TYPE text",
              "email TYPE text COLLATE \"C\"",
              "email TYPE varchar(30)")) {
        List<String> sqlStates = new ArrayList<>();
        for (String name : List.of("upgraded", "created")) {
          database.query("ALTER TABLE " + name + " ALTER " + change);
          String upsert =
              "INSERT INTO %s VALUES (1, 'Kim') ON CONFLICT %s DO NOTHING".formatted(name, target);
          sqlStates.add(database.tryExecute(upsert).sqlState());
        }
        assertThat(sqlStates).as(change).containsOnly("");
      }
      database.query("DROP TABLE upgraded, created");
    }
  }

  @Test
  void upgradedCheckRefusesNewRowsAndNamesStoredOnes() {
    database.query(
        "CREATE TABLE fans (name varchar CONSTRAINT k CHECK (name = lower(name COLLATE \"C\")), city text CONSTRAINT j CHECK (city COLLATE \"C\" NOT ILIKE ALL ('{É}')))");
    database.query("INSERT INTO fans VALUES ('Émile')");
    replaceCollations("fans");
    assertThat(database.tryExecute("INSERT INTO fans VALUES ('Ève')").sqlState())
        .isEqualTo("23514");
    assertThat(database.tryExecute("INSERT INTO fans VALUES ('x', 'é')").sqlState())
        .isEqualTo("23514");
    database.query("ALTER TABLE fans ADD id serial");
    database.query("ALTER TABLE fans VALIDATE CONSTRAINT j");
    assertThat(database.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .isEqualTo("k");
    assertThat(database.tryExecute("ALTER TABLE fans VALIDATE CONSTRAINT k").sqlState())
        .isEqualTo("23514");
    assertThat(database.query("UPDATE fans SET name = lower(name) RETURNING name"))
        .isEqualTo("émile");
    database.query("ALTER TABLE fans VALIDATE CONSTRAINT k");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(lower(email))",
        "(upper(email))",
        "(shop, lower(email)) WHERE id > 5",
        "(lower(trim(email)), shop)",
        "(trim(lower(email)))",
        "(lower(shop || email))",
        "(initcap(email))",
        "(md5(lower(email)))",
        "(shop) WHERE email ILIKE 'é%'"
      })
  void upgradedIndexAdmitsTheSameRowsAsANewOne(String definition) {
    for (String name : List.of("upgraded", "created")) {
      database.query("CREATE TABLE " + name + " (id int PRIMARY KEY, shop int, email varchar(9))");
      database.query("CREATE UNIQUE INDEX ON " + name + " " + definition);
    }
    setFormatVersion("upgraded", 2);
    var random = new Random(1);
    int[] codePoints = "éÉiIİıkK\u212AσςΣ ".codePoints().toArray();
    for (int id = 0; id < 400; id++) {
      var email = new StringBuilder();
      random
          .ints(1 + random.nextInt(2), 0, codePoints.length)
          .forEach(i -> email.appendCodePoint(codePoints[i]));
      String values = "(%d, %d, '%s')".formatted(id, random.nextInt(2), email);
      String statement =
          switch (random.nextInt(5)) {
            case 0 -> "UPDATE %s SET email = '" + email + "' WHERE id = " + random.nextInt(id + 1);
            case 1 -> "DELETE FROM %s WHERE id = " + random.nextInt(id + 1);
            case 2 ->
                "INSERT INTO %s AS t VALUES "
                    + values
                    + " ON CONFLICT "
                    + definition
                    + " DO UPDATE SET id = excluded.id RETURNING t.email";
            default -> "INSERT INTO %s VALUES " + values;
          };
      assertThat(database.tryExecute(statement.replace("%s", "upgraded")))
          .as(statement)
          .isEqualTo(database.tryExecute(statement.replace("%s", "created")));
      if (id == 100) {
        // Stores the entry in the current version.
        database.query("ALTER TABLE upgraded RENAME CONSTRAINT upgraded_pkey TO renamed");
      } else if (id == 200) {
        database.upgradeIndexes();
      } else if (id == 300) {
        database.query("ALTER TABLE upgraded ALTER email TYPE text");
        database.query("ALTER TABLE created ALTER email TYPE text");
      }
    }
  }

  @Test
  void upgradedIndexRefusesConcurrentDuplicatesAndThoseOfOneStatement() {
    database.query("CREATE TABLE fans (email text)");
    database.query("CREATE UNIQUE INDEX ON fans (lower(email))");
    setFormatVersion("fans", 2);
    assertThat(
            database
                .tryExecute(
                    "INSERT INTO fans SELECT unnest('{Ä,ä}'::text[]) WHERE NOT EXISTS (TABLE fans)")
                .sqlState())
        .isEqualTo("23505");
    try (Transaction duplicate = database.begin()) {
      database.query(duplicate, "INSERT INTO fans VALUES ('Émile')");
      database.query("INSERT INTO fans VALUES ('émile')");
      assertThat(duplicate.commit())
          .failsWithin(COMMIT_TIMEOUT)
          .withThrowableOfType(ExecutionException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"lower(email), kiss", "lower(email), Éric", "md5(lower(email)), kiss"})
  void largeStatementStopsScanningTheTable(String key, String name) {
    createUpgradedTable(key);
    AtomicInteger scanCount = database.getTransactionManager().trackedScanCount;
    int[] scanCounts = new int[2];
    for (int i = 0; i < scanCounts.length; i++) {
      try (Transaction transaction = database.begin()) {
        scanCount.set(0);
        database.query(
            transaction,
            "INSERT INTO fans SELECT g, g || '%s' FROM generate_series(1, %d) g"
                .formatted(name, 2100 + 500 * i));
        scanCounts[i] = scanCount.get();
      }
    }
    assertThat(scanCounts[1]).isEqualTo(scanCounts[0]).isLessThan(5);
  }

  @ParameterizedTest
  @CsvSource({
    "lower(email), É, é",
    "lower(email), é, É",
    "lower(email), \u212A, k",
    "lower(email), k, \u212A",
    "upper(email), ı, i",
    "'(id / 9999), lower(email)', Σa, σA",
    "md5(lower(email)), É, é"
  })
  void largeStatementRefusesOtherSpellings(String key, String first, String second) {
    createUpgradedTable(key);
    String insert =
        "INSERT INTO fans SELECT g, CASE g WHEN %d THEN '%s' WHEN 2100 THEN '%s' ELSE g::text END FROM generate_series(1, 2100) g";
    // The first spelling precedes, triggers or follows the load of the filter.
    for (int id : new int[] {1, 3, 9, 2050}) {
      assertThat(database.tryExecute(insert.formatted(id, first, second)).sqlState())
          .isEqualTo("23505");
    }
    String deferringInsert = insert + " WHERE NOT EXISTS (TABLE fans)";
    assertThat(database.tryExecute(deferringInsert.formatted(1, first, second)).sqlState())
        .isEqualTo("23505");
    String secondInsert = insert.formatted(0, first, second);
    try (Transaction duplicate = database.begin()) {
      database.query(duplicate, secondInsert);
      database.query("INSERT INTO fans VALUES (0, '" + first + "')");
      assertThat(duplicate.commit())
          .failsWithin(COMMIT_TIMEOUT)
          .withThrowableOfType(ExecutionException.class);
    }
    assertThat(database.tryExecute(secondInsert).sqlState()).isEqualTo("23505");
    assertThat(database.tryExecute(secondInsert + " ON CONFLICT DO NOTHING").rowCount())
        .isEqualTo(2099);
  }

  /** The statement's writes are staged, and its last key is checked only by the filter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagedStatementConflictsWithAConcurrentDuplicate(boolean hasDuplicate) {
    createUpgradedTable("lower(email)");
    database.query("ALTER TABLE fans ADD note text");
    try (Transaction load = database.begin()) {
      database.query(
          load,
          "INSERT INTO fans SELECT g, 'É' || g, repeat('x', 10000) FROM generate_series(1, 1000) g");
      if (hasDuplicate) {
        database.query("INSERT INTO fans VALUES (0, 'é1000')");
        assertThat(load.commit())
            .failsWithin(COMMIT_TIMEOUT)
            .withThrowableOfType(ExecutionException.class)
            .withCauseInstanceOf(TransactionException.class);
      } else {
        assertThat(load.commit()).succeedsWithin(COMMIT_TIMEOUT);
      }
    }
  }

  private void createUpgradedTable(String key) {
    database.query("CREATE TABLE fans (id int PRIMARY KEY, email text)");
    database.query("CREATE UNIQUE INDEX ON fans (" + key + ")");
    setFormatVersion("fans", 2);
  }

  @Test
  void dumpedDefinitionOfAnUpgradedIndexIsTheDeclaredOne() {
    database.query("CREATE TABLE fans (email varchar)");
    database.query("CREATE UNIQUE INDEX by_email ON fans (lower(email || '.'))");
    setFormatVersion("fans", 2);
    String definition =
        database.query("SELECT indexdef FROM pg_indexes WHERE indexname = 'by_email'");
    assertThat(definition).doesNotContain("COLLATE");
    database.query("DROP INDEX by_email");
    database.query("INSERT INTO fans VALUES ('É'), ('ä')");
    database.query(definition);
    assertThat(database.tryExecute("INSERT INTO fans VALUES ('Ä')").sqlState()).isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fans_pkey", "fans_id_key"})
  void foreignKeyOutlivesEitherOfTwoUpgradedKeys(String keyName) {
    database.query("CREATE TABLE fans (id int PRIMARY KEY)");
    database.query("ALTER TABLE fans ADD UNIQUE (id)");
    ReleasedCatalog.storeTable(database, "fans", 3, builder -> builder.keyUses().clear());
    database.query("CREATE TABLE orders (fan_id int REFERENCES fans (id))");
    database.query("ALTER TABLE fans DROP CONSTRAINT " + keyName + " CASCADE");
    assertThat(database.tryExecute("INSERT INTO orders VALUES (1)").sqlState()).isEqualTo("23503");
  }

  @Test
  void checkThatWasStoredWithTheAddedCollationIsUpgraded() {
    database.query("CREATE TABLE fans (name varchar CHECK (name = lower(((name) COLLATE \"C\"))))");
    database.query("INSERT INTO fans VALUES ('Émile')");
    setFormatVersion("fans", 3);
    assertThat(database.tryExecute("INSERT INTO fans VALUES ('Ève')").sqlState())
        .isEqualTo("23514");
  }

  /** Leaves the rows and entries of {@code COLLATE "C"} under a definition of version 2 without. */
  private void replaceCollations(String tableName) {
    ReleasedCatalog.storeTable(
        database,
        tableName,
        2,
        builder -> builder.replaceExpressions(text -> text.replace(" COLLATE \"C\"", "")));
  }

  private void setFormatVersion(String tableName, int version) {
    ReleasedCatalog.storeTable(database, tableName, version);
  }
}
