package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import io.turnstile.transaction.Transaction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows a query locks, beyond those that it returns. The values are PostgreSQL 15's. */
class ExcludedRowEffectsTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createSeats() {
    database.query("CREATE TABLE seat (id int PRIMARY KEY, price int)");
    database.query("INSERT INTO seat SELECT n, n FROM generate_series(1, 5) n");
    database.query("CREATE INDEX ON seat (price)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
SELECT id FROM (SELECT * FROM seat FOR UPDATE) q WHERE id = 3 | 3 | 1;2;4;5
SELECT id FROM (SELECT * FROM seat FOR UPDATE SKIP LOCKED) q WHERE price > 3 LIMIT 1 | 4 | 1;2;3;5
SELECT id FROM (SELECT * FROM seat ORDER BY id DESC FOR UPDATE) q WHERE price IN (2, 4) | 4;2 | 1;3;5
SELECT id FROM (SELECT * FROM seat ORDER BY -id FOR UPDATE) q WHERE id % 2 = 0 OR price IS NULL | 4;2 | 1;3;5
SELECT total FROM (SELECT id + price total FROM seat FOR UPDATE) q WHERE total = 4 | 4 | 1;3;4;5
SELECT id FROM (SELECT * FROM (SELECT * FROM seat FOR UPDATE) a ORDER BY -id) b WHERE id + 1 = 3 | 2 | 1;3;4;5
SELECT id FROM (SELECT * FROM seat FOR UPDATE) q WHERE id = (SELECT max(id) FROM seat) | 5 | 1;2;3;4
SELECT count(*) FROM seat WHERE id = ANY (ARRAY(SELECT id FROM seat LIMIT 1 FOR UPDATE)) AND false | 0 | 1;2;3;4;5
SELECT count(*) FROM seat WHERE id IN (SELECT id FROM seat FOR UPDATE) AND 1 = 0 | 0 | 1;2;3;4;5
SELECT count(*) FROM seat WHERE id + 0 = (SELECT id FROM seat LIMIT 1 FOR UPDATE) AND now() IS NULL | 0 | 1;2;3;4;5
SELECT count(*) FROM seat WHERE id = (SELECT id FROM seat ORDER BY id LIMIT 1 FOR UPDATE) AND 1 = 1 | 1 | 2;3;4;5
SELECT count(*) FROM (SELECT id FROM seat LIMIT 2 FOR UPDATE) q WHERE NULL | 0 | 1;2;3;4;5
SELECT count(*) FROM seat WHERE EXISTS (SELECT FROM seat FOR UPDATE) AND now() IS NULL | 0 | 2;3;4;5
DELETE FROM seat WHERE id IN (SELECT id FROM seat LIMIT 1 FOR UPDATE SKIP LOCKED) AND false RETURNING id | "" | 1;2;3;4;5
SELECT EXISTS (SELECT FROM seat FOR UPDATE) AND false | f | 1;2;3;4;5
SELECT count(*) FROM seat WHERE id = (SELECT id FROM seat LIMIT 1 FOR UPDATE) OR 1 = 1 | 5 | 1;2;3;4;5
SELECT count(*) FROM (SELECT * FROM seat FOR UPDATE) q WHERE 1 = 2 | 0 | 1;2;3;4;5
SELECT (SELECT price FROM (SELECT * FROM seat FOR UPDATE) q WHERE id = g) FROM generate_series(2, 3) g | 2;3 | 1;4;5
SELECT (SELECT q.id FROM seat s, (SELECT * FROM seat FOR UPDATE) q WHERE s.id = g AND q.id = s.id) FROM generate_series(2, 3) g | 2;3 | 1;4;5
SELECT count((SELECT price FROM (SELECT * FROM seat FOR UPDATE) q WHERE g <> 0 AND id = 4 / g)) FROM generate_series(0, 2) g | 2 | 1;3;5
SELECT (SELECT id FROM (SELECT * FROM seat FOR UPDATE SKIP LOCKED) q WHERE price = g LIMIT 1) FROM generate_series(2, 3) g | 2;3 | 1;4;5
SELECT id FROM (SELECT * FROM seat WHERE id <> 3 FOR UPDATE) q WHERE 2 / (id - 3) = 2 | 4 | 1;2;3;5
UPDATE seat SET price = 9 FROM (SELECT id, price FROM seat FOR UPDATE) old WHERE old.id = seat.id AND seat.id = 3 RETURNING old.price | 3 | 1;2;4;5
SELECT q.id FROM seat a JOIN seat b ON b.id = a.price JOIN (SELECT * FROM seat FOR UPDATE) q ON q.id = b.id WHERE a.price = 2::int8 | 2 | 1;3;4;5
SELECT q.id FROM seat s LEFT JOIN (SELECT * FROM seat FOR UPDATE) q ON q.id = s.id WHERE s.id = 3 | 3 | 1;2;4;5
SELECT count(*), count(q.id) FROM seat s LEFT JOIN (SELECT * FROM seat FOR UPDATE) q ON q.id = s.id AND q.price = 2 | 5,1 | 1;3;4;5
SELECT count(*) FROM seat s LEFT JOIN (SELECT * FROM seat FOR UPDATE) q ON q.id = s.id + 1 WHERE q.id IS NULL | 1 | ""
SELECT id FROM (SELECT * FROM seat ORDER BY id LIMIT 3 FOR UPDATE) q WHERE id > 2 | 3 | 4;5
SELECT id FROM (SELECT * FROM seat ORDER BY id OFFSET 0 FOR UPDATE) q WHERE id = 2 | 2 | ""
SELECT id FROM (SELECT *, random() r FROM seat ORDER BY r FOR UPDATE) q WHERE r >= 0 AND id = 2 | 2 | 1;3;4;5
SELECT * FROM (SELECT id, count(*) FROM (SELECT * FROM seat FOR UPDATE) a GROUP BY id) q WHERE id = 1 | 1,1 | 2;3;4;5
SELECT * FROM (SELECT DISTINCT id FROM (SELECT * FROM seat FOR UPDATE) a) q WHERE id = 1 | 1 | 2;3;4;5
SELECT * FROM (SELECT -id n FROM (SELECT * FROM seat FOR UPDATE) a GROUP BY -id) q WHERE n = -1 | -1 | 2;3;4;5
SELECT * FROM (SELECT DISTINCT id % 2 n FROM (SELECT * FROM seat FOR UPDATE) a) q WHERE n = 0 | 0 | 1;3;5
SELECT * FROM (SELECT id FROM (SELECT * FROM seat FOR UPDATE) a UNION SELECT 1 UNION SELECT 7) q WHERE id + 1 = 2 | 1 | 2;3;4;5
WITH q AS (SELECT * FROM seat FOR UPDATE) SELECT id FROM q WHERE id = 2 | 2 | ""
SELECT id FROM (SELECT id FROM (SELECT id FROM seat ORDER BY id FOR UPDATE) a UNION ALL SELECT 0) q LIMIT 1 | 1 | 2;3;4;5
WITH RECURSIVE r AS (SELECT 0 id UNION ALL SELECT (SELECT id FROM seat WHERE id > r.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) FROM r WHERE id IS NOT NULL) SELECT id FROM r WHERE id > 0 LIMIT 1 | 1 | 2;3;4;5
SELECT * FROM ((SELECT id FROM seat) INTERSECT SELECT id FROM (SELECT * FROM seat FOR UPDATE) a) q WHERE id = 1 | 1 | 2;3;4;5
SELECT * FROM (SELECT id FROM (SELECT * FROM seat FOR UPDATE) a INTERSECT ALL SELECT price FROM seat INTERSECT SELECT 2) q WHERE id + 1 = 3 | 2 | 1;3;4;5
SELECT * FROM (SELECT id FROM (SELECT * FROM seat FOR UPDATE) a EXCEPT SELECT 2) q WHERE id = 1 | 1 | ""
""")
  void takesTheRowLocksThatPostgresTakes(
      String query, String expectedRows, String expectedFreeIds) {
    try (Transaction holder = database.begin()) {
      assertThat(database.query(holder, query)).isEqualTo(expectedRows);
      assertThat(listUnlockedIds()).isEqualTo(expectedFreeIds);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
WITH c AS (SELECT id FROM seat WHERE pg_try_advisory_lock(id)) SELECT id FROM c LIMIT 1 | 2;3;4;5
WITH c AS (SELECT id FROM seat WHERE pg_try_advisory_lock(id)), d AS (TABLE c) SELECT (TABLE d LIMIT 1), (TABLE d LIMIT 1) | 2;3;4;5
WITH RECURSIVE r AS (SELECT 0 id, false is_locked UNION ALL SELECT next_id, pg_try_advisory_lock(next_id) FROM (SELECT (SELECT min(id) FROM seat WHERE id > r.id) next_id FROM r WHERE id IS NOT NULL) q) SELECT id FROM r WHERE is_locked LIMIT 1 | 2;3;4;5
SELECT id FROM (SELECT id, pg_try_advisory_lock(id) is_locked FROM seat) q WHERE id = 1 | 2;3;4;5
SELECT id FROM (SELECT id, pg_try_advisory_lock(id) is_locked FROM seat ORDER BY -id) q WHERE is_locked AND id % 2 = 0 | 1;3;5
SELECT * FROM (SELECT DISTINCT ON (id) id, pg_try_advisory_lock(id) FROM seat) q WHERE id = 1 | 2;3;4;5
SELECT * FROM (SELECT id, rank() OVER (PARTITION BY id), pg_try_advisory_lock(id) FROM seat) q WHERE id = 1 | 2;3;4;5
SELECT * FROM (SELECT id, generate_series(1, 2), pg_try_advisory_lock(id) FROM seat) q WHERE id = 1 | 2;3;4;5
SELECT * FROM (SELECT id, rank() OVER (ORDER BY id), pg_try_advisory_lock(id) FROM seat) q WHERE id = 1 | ""
SELECT * FROM (SELECT DISTINCT ON (price) id, pg_try_advisory_lock(id) FROM seat) q WHERE id = 1 | ""
SELECT * FROM (SELECT id, pg_try_advisory_lock(id) FROM seat UNION ALL SELECT 0, false) q WHERE id = 1 | 2;3;4;5
SELECT * FROM ((SELECT id, pg_try_advisory_lock(id) FROM seat LIMIT 3) UNION ALL SELECT 0, false) q WHERE id = 1 | 4;5
SELECT id FROM (SELECT * FROM seat FOR UPDATE SKIP LOCKED) q WHERE pg_try_advisory_lock(id) LIMIT 1 | 2;3;4;5
SELECT id FROM (SELECT id FROM seat WHERE pg_try_advisory_lock(id)) q WHERE id = 2 | 1;3;4;5
SELECT price FROM (SELECT price, count(*) n, pg_try_advisory_lock(price) FROM seat GROUP BY price) q WHERE price + n = 3 | 1;3;4;5
SELECT id FROM (SELECT id, pg_try_advisory_lock(id) FROM seat ORDER BY id LIMIT 3) q WHERE id = 1 | 4;5
SELECT id FROM (SELECT id, pg_try_advisory_lock(id) is_locked FROM seat) q WHERE is_locked OR id = 1 | ""
""")
  void takesTheAdvisoryLocksThatPostgresTakes(String query, String expectedFreeIds) {
    assertThat(listFreeAdvisoryKeysAfter(query)).isEqualTo(expectedFreeIds);
  }

  @Test
  void rechecksAPushedConditionOnARowThatChangedBeforeItsLock() {
    try (Transaction holder = database.begin()) {
      database.query(holder, "SELECT price FROM seat WHERE id = 1");
      database.query("UPDATE seat SET price = 9 WHERE id = 3");
      assertThat(
              database.query(
                  holder,
                  "SELECT id FROM (SELECT * FROM seat ORDER BY id FOR UPDATE) q WHERE price + 0 IN (3, 4)"))
          .isEqualTo("4");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (SELECT * FROM seat FOR UPDATE) q WHERE id + 0 * random() = 1",
        "SELECT (SELECT id FROM (SELECT DISTINCT id FROM (SELECT * FROM seat FOR UPDATE) a) q WHERE id = g) FROM generate_series(1, 1) g"
      })
  void someConditionsStillFollowTheRowLocks(String query) {
    try (Transaction holder = database.begin()) {
      database.query(holder, query);
      String freeIds = listUnlockedIds();
      KnownIssue.expectFailure(() -> assertThat(freeIds).isEqualTo("2;3;4;5"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (WITH c AS (SELECT id FROM seat WHERE id > g AND pg_try_advisory_lock(id)) TABLE c LIMIT 1) FROM generate_series(0, 0) g",
        "BEGIN; DECLARE c CURSOR FOR SELECT id FROM seat WHERE pg_try_advisory_lock(id); FETCH 1 FROM c; COMMIT",
        "SELECT id FROM seat WHERE pg_try_advisory_lock(id) LIMIT 1 FOR UPDATE SKIP LOCKED"
      })
  void takesNoAdvisoryLocksForUnreadRows(String query) {
    String freeKeys = listFreeAdvisoryKeysAfter(query);
    assertThat(freeKeys).isEqualTo("2;3;4;5");
  }

  @Test
  void lockingWithQueryUnderInStillLocksAllRows() {
    try (Transaction holder = database.begin()) {
      String query =
          "WITH c AS (SELECT id FROM seat ORDER BY id FOR UPDATE) SELECT id FROM seat WHERE id IN (TABLE c) AND id = 2";
      assertThat(database.query(holder, query)).isEqualTo("2");
      String freeIds = listUnlockedIds();
      KnownIssue.expectFailure(() -> assertThat(freeIds).isEqualTo("3;4;5"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT id, random() r FROM item) q ON q.id = o.id",
        "(SELECT id, random() r FROM item) q ON o.id = q.id",
        "(SELECT id, random() r FROM item) q ON q.id + 0 = o.id",
        "(SELECT id, random() r FROM item) q ON q.id = o.id + 0",
        "(SELECT code, random() r FROM item GROUP BY code) q ON q.code = o.id",
        "(SELECT max(id) m, random() r FROM item GROUP BY code) q ON q.m = o.id + 0",
        "(SELECT * FROM (SELECT id + 1 n, code r FROM item FOR UPDATE) a ORDER BY -n) q ON q.n = o.id + 1",
        "(SELECT code, random() r FROM item) q ON q.code = o.id",
        "(SELECT * FROM (SELECT id, random() r FROM item) a ORDER BY -id) q ON q.id = o.id",
        "(SELECT id, code r FROM item FOR UPDATE) q ON q.id = o.id",
        "(SELECT code, id r FROM item FOR UPDATE SKIP LOCKED) q ON q.code = o.id"
      })
  void correlatedEqualityDoesNotScanTheSubqueryForEachOuterRow(String joinClause) {
    assertThat(countReadsPerOuterRow(joinClause)).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"i.id", "i.code"})
  void guardedKeyErrorDoesNotScanTheTable(String column) {
    String joinClause =
        "item i ON o.id %% 2 <> 0 AND %s = o.id / (o.id %% 2) CROSS JOIN (SELECT 1 r) q"
            .formatted(column);
    assertThat(countReadsPerOuterRow(joinClause)).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "seat WHERE 0 <> 0 AND id IN (SELECT 4 / (3 - id) FROM seat FOR UPDATE)",
        "(SELECT id FROM seat WHERE id = 4 / 0 LIMIT 1 FOR UPDATE) q WHERE 0 <> 0"
      })
  void falseGuardSkipsAFailingLockingSubquery(String fromClause) {
    String sqlState = database.tryExecute("SELECT id FROM " + fromClause).sqlState();
    assertThat(sqlState).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "* FROM (SELECT id - 1 AS g, sum(4 / (id - 1)) FROM seat GROUP BY 1) q WHERE g <> 0",
        "(SELECT s FROM (SELECT id, sum(4 / (id - 1)) s FROM seat GROUP BY id) q WHERE id = o.id) FROM seat o WHERE id = 2"
      })
  void someGuardsStillFollowTheDataError(String selection) {
    String sqlState = database.tryExecute("SELECT " + selection).sqlState();
    KnownIssue.expectFailure(() -> assertThat(sqlState).isNotEqualTo("22012"));
  }

  @Test
  void lockingQuerySkipsARowThatItsOwnStatementUpdated() {
    String rows =
        database.query(
            """
            WITH u AS (UPDATE seat SET price = 6 WHERE id = 1 RETURNING id)
            SELECT seat.* FROM u JOIN seat USING (id) FOR UPDATE OF seat""");
    assertThat(rows).isEmpty();
  }

  @Test
  void lockingQuerySkipsARowThatItsStatementUpdatesAfterTheLock() {
    assertThat(upsertSuccessors("")).isEqualTo("2");
  }

  @Test
  void lockingQueryWithALimitSkipsARowThatItsStatementUpdatesAfterTheLock() {
    String rows = upsertSuccessors("LIMIT 2");
    assertThat(rows).isEqualTo("2");
  }

  private String upsertSuccessors(String limitClause) {
    database.query("CREATE TABLE item (id int PRIMARY KEY, code int)");
    database.query("INSERT INTO item VALUES (1, 1), (2, 2)");
    return database.query(
        """
        INSERT INTO item SELECT id + 1, code FROM item %s FOR UPDATE
        ON CONFLICT (id) DO UPDATE SET code = 0 RETURNING id"""
            .formatted(limitClause));
  }

  @Test
  void rowsThatItsOwnStatementUpdatedDoNotCountForTheLimitOfALockingQuery() {
    database.query("CREATE TABLE item (id int PRIMARY KEY, code int)");
    database.query("INSERT INTO item SELECT n, n FROM generate_series(1, 3000) n");
    String rows =
        database.query(
            """
            WITH u AS (UPDATE item SET code = 0 WHERE id <= 2000 RETURNING id)
            SELECT (SELECT count(*) FROM u), (SELECT id FROM item ORDER BY code LIMIT 1 FOR SHARE)""");
    assertThat(rows).isEqualTo("2000,2001");
  }

  private long countReadsPerOuterRow(String joinClause) {
    database.query("CREATE TABLE item (id int PRIMARY KEY, code int)");
    database.query("INSERT INTO item SELECT n, n FROM generate_series(1, 200) n");
    long initialCount = database.getTransactionManager().getEntryReadCount();
    assertThat(
            database.query(
                "SELECT count((SELECT r FROM (SELECT 1) one LEFT JOIN %s)) FROM item o"
                    .formatted(joinClause)))
        .isEqualTo("200");
    return (database.getTransactionManager().getEntryReadCount() - initialCount) / 200;
  }

  private String listUnlockedIds() {
    return database.query("SELECT id FROM seat ORDER BY id FOR UPDATE SKIP LOCKED");
  }

  private String listFreeAdvisoryKeysAfter(String query) {
    try (var holder = new TestSession(database);
        var other = new TestSession(database)) {
      assertThat(holder.execute(query).sqlState()).isEmpty();
      return other
          .execute("SELECT id FROM seat WHERE pg_try_advisory_lock(id) ORDER BY id")
          .formatRows();
    }
  }
}
