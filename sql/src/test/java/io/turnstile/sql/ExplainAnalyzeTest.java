package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ExplainAnalyzeTest {
  private static final String EXPLAIN = "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) ";

  @AutoClose private final TestDatabase database = new TestDatabase();
  @AutoClose private final TestSession session = new TestSession(database);

  @BeforeEach
  void createTable() {
    execute("CREATE TABLE seats (id int PRIMARY KEY, price int)");
    execute("INSERT INTO seats SELECT g, g % 10 FROM generate_series(1, 5000) g");
    execute("ANALYZE seats");
  }

  private String execute(String statement) {
    Outcome outcome = session.execute(statement);
    assertThat(outcome.sqlState()).as(statement).isEmpty();
    return outcome.rows().stream().map(List::getFirst).collect(Collectors.joining("\n"));
  }

  @Test
  void countsTheRowsAndLoopsOfEachOperator() {
    assertThat(
            execute(
                EXPLAIN
                    + "WITH s AS (SELECT price FROM seats) SELECT count(*) FROM s WHERE price = 3"))
        .startsWith("Aggregate (actual rows=1 loops=1)")
        .containsPattern("Filter: .* \\(actual rows=500 loops=1\\)")
        .endsWith("Seq Scan on seats (actual rows=5000 loops=1)");
    assertThat(execute(EXPLAIN + "SELECT * FROM seats LIMIT 0"))
        .endsWith("Seq Scan on seats (never executed)");
  }

  @Test
  void showsTimesAndTemporaryFiles() {
    assertThat(execute("EXPLAIN ANALYZE SELECT g FROM generate_series(1, 100000) g ORDER BY -g"))
        .containsPattern("^Sort.* \\(actual time=[0-9.]+\\.\\.[0-9.]+ rows=100000 loops=1\\)")
        .containsPattern("Temporary Files: [0-9]+ kB\nExecution Time: [0-9]+\\.[0-9]{3} ms$");
  }

  @Test
  void joinSwitchesToAHashTableOnlyAfterManyProbes() {
    String join =
        EXPLAIN + "SELECT sum(price) FROM generate_series(1, %d) g LEFT JOIN seats ON id = g";
    assertThat(execute(join.formatted(100)))
        .containsPattern("Index Scan.*loops=100\\)")
        .doesNotContain("Hash Lookup");
    assertThat(execute(join.formatted(5000))).containsPattern("Hash Lookup.*rows=1 loops=2952");
  }
}
