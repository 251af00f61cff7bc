package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class SavepointTableLockTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @Test
  void rollbackToReleasesTheTableLockOfASchemaChange() {
    database.query("CREATE TABLE seats (id int PRIMARY KEY, price int)");
    database.query("INSERT INTO seats VALUES (1, 5)");
    database.query("CREATE TABLE migration_log (id int)");
    try (var migration = new TestSession(database);
        var buyer = new TestSession(database)) {
      // A block without writes would yield its locks when it is idle.
      String statements =
          "BEGIN; INSERT INTO migration_log VALUES (1); SAVEPOINT attempt;"
              + " ALTER TABLE seats ADD CHECK (price > 0); ROLLBACK TO attempt";
      assertThat(migration.execute("SET turnstile.idle_lock_timeout = 0").sqlState()).isEmpty();
      assertThat(migration.execute(statements).sqlState()).isEmpty();
      assertThat(buyer.execute("SET lock_timeout = '1s'").sqlState()).isEmpty();
      String sqlState = buyer.tryExecute("UPDATE seats SET price = 6").sqlState();
      assertThat(sqlState).isIn("", "55P03");
      KnownIssue.expectFailure(() -> assertThat(sqlState).isEmpty());
    }
  }
}
