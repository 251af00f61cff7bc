package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IntervalTextIndexTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((name || d))",
        "((d::text))",
        "((ARRAY[d]::text))",
        "(name) WHERE d::varchar = '1 day'"
      })
  void newIndexIsRefused(String keys) {
    database.query("CREATE TABLE passes (name text, d interval)");
    assertThat(database.tryExecute("CREATE INDEX ON passes " + keys).sqlState()).isEqualTo("42P17");
  }

  @ParameterizedTest
  @CsvSource({"postgres, false", "iso_8601, false", "postgres, true", "iso_8601, true"})
  void indexOfAnEarlierReleaseAdmitsNoDuplicateAndServesNoQuery(String style, boolean isRebuilt) {
    // The column "printed" gives the entries that sessions with different styles wrote.
    database.query("CREATE TABLE passes (id int PRIMARY KEY, name text, d interval, printed text)");
    database.query("CREATE UNIQUE INDEX ON passes ((name || printed))");
    database.query(
        """
        INSERT INTO passes VALUES
          (1, 'a', '1 day', '1 day'), (2, 'b', '1 day', 'P1D'), (3, 'c', '1 day', 'P1D')""");
    ReleasedCatalog.storeTable(
        database, "passes", 3, builder -> builder.replaceExpressions(_ -> "name || d"));
    if (isRebuilt) {
      database.upgradeIndexes();
    }
    try (var session = new TestSession(database)) {
      session.execute("SET IntervalStyle = " + style);
      assertThat(session.execute("INSERT INTO passes VALUES (4, 'a', '1 day')").sqlState())
          .isEqualTo("23505");
      assertThat(session.execute("INSERT INTO passes VALUES (4, 'b', '1 day')").sqlState())
          .isEqualTo("23505");
      String query =
          "SELECT id FROM passes WHERE name || d IN ('a' || interval '1 day', 'b' || interval '1 day', 'c' || interval '1 day') ORDER BY id";
      session.execute("DELETE FROM passes WHERE id = 3");
      assertThat(session.execute(query).formatRows()).isEqualTo("1;2");
      assertThat(session.execute("INSERT INTO passes VALUES (3, 'c', '1 day')").sqlState())
          .isEmpty();
      assertThat(session.execute("UPDATE passes SET id = id + 10").sqlState()).isEmpty();
      assertThat(session.execute(query).formatRows()).isEqualTo("11;12;13");
    }
  }
}
