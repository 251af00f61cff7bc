package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.type.CancellationChecks;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No analysis of stored text takes a cancellation for text that it cannot bind. */
final class CanceledSchemaChangeTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER TYPE status RENAME VALUE 'open' TO 'free'", "ALTER TABLE seats ADD x int"})
  void cancellationAtAnyCheckFailsTheStatement(String statement) {

    database.query("CREATE TYPE status AS ENUM ('open', 'sold')");
    database.query("CREATE TABLE seats (id int, status status DEFAULT 'open')");
    database.query(
        "CREATE VIEW open_seats AS SELECT id FROM seats WHERE status = 'open' AND id IN ("
            + "1 + 1, ".repeat(40)
            + "0)");

    for (int checkIndex = 0; ; checkIndex++) {
      var remainingChecks = new AtomicInteger(checkIndex);
      var outcome = new AtomicReference<Outcome>();
      CancellationChecks.runWithCheck(
          () -> {
            if (remainingChecks.getAndDecrement() == 0) {
              throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
            }
          },
          () -> outcome.set(database.tryExecute(statement)));
      if (remainingChecks.get() >= 0) {
        assertThat(outcome.get().sqlState()).isEmpty();
        assertThat(checkIndex).isPositive();
        return;
      }
      assertThat(outcome.get().sqlState()).as("checkIndex=%d", checkIndex).isEqualTo("57014");
    }
  }
}
