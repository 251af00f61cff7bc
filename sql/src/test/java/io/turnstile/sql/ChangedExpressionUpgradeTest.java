package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyLayout;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.CatalogEntry;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.ViewDefinition;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes and checks whose expressions had other values in an earlier release. */
final class ChangedExpressionUpgradeTest {
  /** Stands for a condition that was false in the earlier release. */
  private static final String FALSE_CONDITION = "other < 0";

  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createTable() {
    database.query(
        """
        CREATE TABLE seats (
          id int PRIMARY KEY, code text DEFAULT '12', rate real DEFAULT 0.1, other int DEFAULT 5,
          pattern text DEFAULT '^1{01}', control text COLLATE "C" DEFAULT chr(133),
          kind varchar DEFAULT 'a ', fixed char(3) DEFAULT 'z',
          opens_at time DEFAULT '19:00', duration interval DEFAULT '4 hours')""");
    database.query("INSERT INTO seats VALUES (1)");
  }

  static Stream<Arguments> listChangedConditions() {
    return Stream.of(
        Arguments.of(3, "code ~ '^\\d{02}$'"),
        Arguments.of(3, "code ~* ANY ('{\"^1{1,02}\"}')"),
        Arguments.of(3, "regexp_replace(code, '1{01}', '') = '2'"),
        Arguments.of(3, "code ~ pattern"),
        Arguments.of(2, "control ~ '[[:cntrl:]]'"),
        Arguments.of(2, "(rate, 1) NOT IN ((0.1, 1), (1.1, 1))"),
        Arguments.of(3, "(fixed, 1) NOT IN (('z '::text, 1), ('y', 1))"),
        Arguments.of(3, "(kind, 1) IN (('a'::char(3), 1), ('b', 1))"),
        Arguments.of(3, "rate IN (0.1, 0.2, other)"),
        Arguments.of(3, "nullif(opens_at, duration) + '6 hours' > '24:00'"),
        Arguments.of(3, "kind NOT IN ('a'::char(3), 'b'::char(3), fixed)"));
  }

  @ParameterizedTest
  @MethodSource("listChangedConditions")
  void queriesIgnoreTheIndexUntilItIsRebuilt(int version, String condition) {
    database.query("CREATE INDEX flags ON seats ((" + FALSE_CONDITION + "))");
    storeCondition(version, condition);
    String query = "SELECT id FROM seats WHERE (" + condition + ") = ";
    assertThat(database.query(query + "true")).isEqualTo("1");
    database.query("ALTER INDEX flags RENAME TO renamed");
    database.query("ALTER TABLE seats ADD note text");
    assertThat(database.query(query + "true")).isEqualTo("1");
    database.query("DELETE FROM seats");
    assertThat(database.query(query + "false")).isEmpty();
    database.query("INSERT INTO seats VALUES (2)");
    database.upgradeIndexes();
    assertThat(database.query("EXPLAIN " + query + "true")).contains("renamed");
    assertThat(database.query(query + "true")).isEqualTo("2");
    assertThat(database.query(query + "false")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listChangedConditions")
  void uniqueIndexRefusesADuplicateOfARowWithoutAnEntry(int version, String condition) {
    database.query("CREATE UNIQUE INDEX ON seats (code) WHERE " + FALSE_CONDITION);
    storeCondition(version, condition);
    assertThat(database.tryExecute("INSERT INTO seats VALUES (2)").sqlState()).isEqualTo("23505");
    assertThat(
            database.query(
                "INSERT INTO seats VALUES (2) ON CONFLICT (code) WHERE %s DO UPDATE SET other = 6 RETURNING id"
                    .formatted(condition)))
        .isEqualTo("1");
    database.query("UPDATE seats SET id = 3");
    assertThat(database.tryExecute("INSERT INTO seats VALUES (2)").sqlState()).isEqualTo("23505");
  }

  @Test
  void obsoleteEntryOfAUniqueIndexRefusesNoRow() {
    database.query("CREATE UNIQUE INDEX ON seats ((CASE WHEN other < 0 THEN code ELSE '13' END))");
    storeCondition(3, "code ~ '^\\d{02}$'");
    database.query("INSERT INTO seats VALUES (2, '13')");
    database.query("DELETE FROM seats");
    database.query("INSERT INTO seats VALUES (3, '13') ON CONFLICT DO NOTHING");
    assertThat(database.query("SELECT id FROM seats")).isEqualTo("3");
    assertThat(database.tryExecute("INSERT INTO seats VALUES (4, '14'), (5, '14')").sqlState())
        .isEqualTo("23505");
  }

  @ParameterizedTest
  @MethodSource("listChangedConditions")
  void checkIsNotValidated(int version, String condition) {
    database.query("ALTER TABLE seats ADD CONSTRAINT k CHECK (NOT (" + FALSE_CONDITION + "))");
    storeCondition(version, condition);
    assertThat(database.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .isEqualTo("k");
    assertThat(database.tryExecute("ALTER TABLE seats VALIDATE CONSTRAINT k").sqlState())
        .isEqualTo("23514");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "code ~ '^\\d{0,10}$'",
        "control ~ '[[:cntrl:]]'",
        "rate IN (0.1, 0.2)",
        "nullif(other, id) = 5",
        "nullif(opens_at, '00:00') = '19:00'",
        "(other, code) IN ((5, '12'), (6, '13'))",
        "(fixed, lower(code)) IN (('z'::char(3), '12'), ('y', '13'))",
        "other IN (-1, 5, id + 1)",
        "code IN ('12', '13', kind)"
      })
  void unchangedConditionKeepsItsIndexAndCheck(String condition) {
    database.query("CREATE INDEX flags ON seats ((" + condition + "))");
    database.query("ALTER TABLE seats ADD CHECK (" + condition + ")");
    storeExpressions(3, text -> text);
    assertThat(database.query("EXPLAIN SELECT id FROM seats WHERE (" + condition + ") = true"))
        .contains("flags");
    assertThat(database.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .isEmpty();
  }

  @Test
  void nestedArrayKeepsItsValueAsText() {
    database.query("CREATE UNIQUE INDEX ON seats ((ARRAY[ARRAY[other]::text]::text))");
    storeExpressions(
        3, text -> text.contains("ARRAY") ? "ARRAY[ARRAY[other]]::text[]::text" : text);
    assertThat(database.query("SELECT id FROM seats")).isEqualTo("1");
    assertThat(database.tryExecute("INSERT INTO seats VALUES (2)").sqlState()).isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "string_to_array(code, ',')",
        "ARRAY[code] || ARRAY[code]",
        "CASE WHEN other > 0 THEN ARRAY[code] END"
      })
  void arrayFromAFunctionKeepsItsValueAsText(String element) {
    database.query("CREATE UNIQUE INDEX ON seats ((ARRAY[(" + element + ")::text]::text))");
    storeExpressions(
        3, text -> text.contains("ARRAY") ? "ARRAY[" + element + "]::text[]::text" : text);
    assertThat(database.tryExecute("INSERT INTO seats VALUES (2)").sqlState()).isEqualTo("23505");
    assertThat(database.tryExecute("INSERT INTO seats VALUES (2, '13')").sqlState()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "varchar(2)", "bpchar", "char(4)"})
  void arrayOfScalarsKeepsItsIndex(String typeName) {
    String key =
        "ARRAY[lower(code), other + 1, coalesce(fixed, fixed), other > 0]::%s[]::text"
            .formatted(typeName);
    database.query("CREATE UNIQUE INDEX elements ON seats ((" + key + "))");
    storeExpressions(3, text -> text.contains("ARRAY") ? key : text);
    assertThat(database.tryExecute("INSERT INTO seats VALUES (2)").sqlState()).isEqualTo("23505");
    assertThat(database.query("EXPLAIN SELECT id FROM seats WHERE " + key + " = ''"))
        .contains("elements");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ARRAY[q.code]", "string_to_array(q.code, ',')", "q.codes", "(SELECT q.codes)"})
  void nestedArrayOfAViewKeepsItsValueAsText(String element) {
    String query =
        "SELECT ARRAY[%s]::varchar[] AS nested FROM (SELECT seats.code, ARRAY[seats.code] AS codes FROM seats) q";
    database.query("CREATE VIEW labels AS " + query.formatted("q.code"));
    storeEntry(
        3,
        "labels",
        catalog ->
            ((ViewDefinition) catalog.getRelation(ObjectName.ofPublic("labels")))
                .withQueryText(query.formatted(element)));
    assertThat(database.query("SELECT nested[1] FROM labels")).isEqualTo("{12}");
    database.query("ALTER TABLE seats ADD note text");
    database.query("ALTER VIEW labels RENAME TO renamed");
    assertThat(database.query("SELECT nested[1] FROM renamed")).isEqualTo("{12}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"varchar", "varchar(6)"})
  void arrayOfScalarsWithALengthRemainsAConflictTarget(String typeName) {
    database.query("ALTER TABLE seats ADD tags varchar(6)[] DEFAULT '{a,b}'");
    String key = "(ARRAY[tags[1], tags[2]]::" + typeName + "[])[1]";
    database.query("CREATE UNIQUE INDEX ON seats ((" + key + "))");
    storeExpressions(3, text -> text.contains("ARRAY") ? key : text);
    database.query("INSERT INTO seats VALUES (2) ON CONFLICT ((" + key + ")) DO NOTHING");
    assertThat(database.query("SELECT count(*) FROM seats")).isEqualTo("1");
  }

  @Test
  void arrayOfScalarsWithALengthMatchesTheGroupingKeyOfAView() {
    String query =
        "SELECT ARRAY[seats.fixed]::bpchar[] AS codes FROM seats GROUP BY ARRAY[seats.fixed]";
    database.query("CREATE VIEW labels AS " + query);
    storeEntry(
        3,
        "labels",
        catalog ->
            ((ViewDefinition) catalog.getRelation(ObjectName.ofPublic("labels")))
                .withQueryText(query));
    assertThat(database.query("SELECT codes FROM labels")).isEqualTo(database.query(query));
  }

  private void storeCondition(int version, String condition) {
    storeExpressions(version, text -> text.replace(FALSE_CONDITION, condition));
  }

  /** Changes the definition and its format version, and leaves the index entries as they are. */
  private void storeExpressions(int version, UnaryOperator<String> change) {
    ReleasedCatalog.storeTable(
        database, "seats", version, builder -> builder.replaceExpressions(change));
  }

  private void storeEntry(int version, String name, Function<Catalog, CatalogEntry> entryFactory) {
    BinaryWriter key = KeyLayout.startKey(Catalog.RELATION_ID);
    KeyLayout.writeBytes(key, name.getBytes(StandardCharsets.UTF_8));
    InternalTransactions.run(
        database.getTransactionManager(),
        transaction -> {
          var catalog = new Catalog(transaction);
          catalog.putEntry(entryFactory.apply(catalog));
          byte[] value = Objects.requireNonNull(transaction.get(key.toByteArray())).clone();
          value[0] = (byte) version;
          transaction.put(key.toByteArray(), value);
          return true;
        });
  }
}
