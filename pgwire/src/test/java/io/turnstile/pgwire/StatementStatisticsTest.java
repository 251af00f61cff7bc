package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.TransactionException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StatementStatisticsTest extends ServerTestBase {
  private String getTotals(String columns, String pattern) throws IOException {
    return client
        .query(
            "SELECT concat_ws('/', "
                + columns
                + ") FROM pg_stat_statements WHERE query LIKE '"
                + pattern
                + "' ORDER BY query")
        .replaceAll("^T | ?C:SELECT \\d+ Z:I$", "");
  }

  @Test
  void countsStatementsThatDifferInLiteralsCommentsOrCaseTogether() throws IOException {
    client.query("SELECT total FROM items WHERE id IN (1, 2) AND 'secret' > '' ORDER BY 1");
    client
        .addStatement(
            "select total /* request=7 */ from items\nwhere id in (3,4) and 'a' > 'b' order by 1")
        .sync();
    client.query("SELECT total FROM items WHERE id IN (1, 2) AND 'a' > '' ORDER BY 2");
    assertThat(
            getTotals(
                "query, calls, rows, errors, min_exec_time > 0 AND max_exec_time <= total_exec_time",
                "SELECT total%"))
        .isEqualTo(
            "D:SELECT total FROM items WHERE id IN ($1, $2) AND $3 > $4 ORDER BY $5/3/1/1/t");
    client.query("SELECT pg_stat_statements_reset()");
    assertThat(getTotals("calls", "SELECT total%")).isEmpty();
  }

  @Test
  void countsTheRowsOfModificationsAndCursors() throws IOException {
    client.query("INSERT INTO items SELECT g, 0 FROM generate_series(2, 6) g");
    client.query("BEGIN; DECLARE c CURSOR FOR TABLE items; FETCH 2 FROM c; FETCH 1 FROM c; COMMIT");
    assertThat(getTotals("calls, rows", "INSERT%generate%")).isEqualTo("D:1/5");
    assertThat(getTotals("calls, rows", "TABLE items")).isEqualTo("D:1/3");
  }

  @Test
  void attributesAConflictAtCommitToTheStatementsOnItsTable() throws IOException {
    client.query("CREATE TABLE notes (id int PRIMARY KEY)");
    client.query("BEGIN; SELECT count(*) FROM items; INSERT INTO notes VALUES (1)");
    connect().query("INSERT INTO items VALUES (2, 0)");
    assertThat(client.query("COMMIT")).isEqualTo("E:40001 Z:I");
    assertThat(getTotals("conflicts, retries", "SELECT count%")).isEqualTo("D:1/0");
    assertThat(getTotals("conflicts, retries", "INSERT INTO notes%")).isEqualTo("D:0/0");
    assertThat(client.query("SELECT xact_rollback + conflicts FROM pg_stat_database"))
        .contains("D:2 ");
  }

  @Test
  void countsTheRetriesThatTheClientDoesNotSee() throws IOException {
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.query("UPDATE items SET total = total + 1")).isEqualTo("C:UPDATE 1 Z:I");
    assertThat(getTotals("calls, conflicts, retries", "UPDATE%")).isEqualTo("D:2/1/1");
  }

  @Test
  void evictionKeepsTheStatementWithTheMostTime() throws IOException {
    client.query("SELECT pg_sleep(0.2)");
    client.query(
        IntStream.range(0, 1100)
            .mapToObj(i -> "SELECT 1 AS c" + i)
            .collect(Collectors.joining(";")));
    assertThat(getTotals("calls", "SELECT pg_sleep%")).isEqualTo("D:1");
    assertThat(client.query("SELECT count(*) BETWEEN 900 AND 1000 FROM pg_stat_statements"))
        .contains("D:t");
  }

  @Test
  void noticesAreNotCountedAsErrors() throws IOException {
    assertThat(client.query("DROP TABLE IF EXISTS absent; COMMIT; SELECT 1 / 0"))
        .contains("N:00000", "N:25P01", "E:22012");
    List<String> sqlStates = new ArrayList<>();
    ErrorCounts.visitCounts((sqlState, _) -> sqlStates.add(sqlState));
    assertThat(sqlStates).contains("22012").doesNotContain("00000", "01000");
  }
}
