package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table locks of schema changes inside a savepoint. */
final class SavepointTableLockTest {
  private static final String ADD_CHECK = "ALTER TABLE seats ADD CHECK (price > 0)";
  private static final String UPDATE_SEATS = "UPDATE seats SET price = price + 1";

  /** A block without writes would yield its locks when it is idle. */
  private static final String BEGIN = "BEGIN; INSERT INTO migration_log VALUES (1)";

  @AutoClose private final TestDatabase database = new TestDatabase();
  @AutoClose private final TestSession migration = new TestSession(database);
  @AutoClose private final TestSession buyer = new TestSession(database);

  @BeforeEach
  void createTables() {
    database.query("CREATE TABLE seats (id int PRIMARY KEY, price int)");
    database.query("INSERT INTO seats VALUES (1, 5)");
    database.query("CREATE TABLE halls (id int PRIMARY KEY)");
    database.query("CREATE TABLE migration_log (id int)");
    migration.execute("SET turnstile.idle_lock_timeout = 0; SET lock_timeout = '30s'");
    buyer.execute("SET lock_timeout = '30s'");
    migration.execute(BEGIN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPDATE_SEATS,
        "SELECT FROM seats FOR UPDATE NOWAIT",
        "BEGIN; ALTER TABLE seats ADD CHECK (price < 9); COMMIT"
      })
  void rollbackToReleasesTheTableLockOfASchemaChange(String statement) {
    migration.execute("SAVEPOINT attempt; " + ADD_CHECK + "; ROLLBACK TO attempt");

    assertThat(buyer.tryExecute(statement).sqlState()).isEmpty();
  }

  @Test
  void errorReleasesTheTableLockBeforeTheRollback() {
    migration.execute("SAVEPOINT attempt");
    assertThat(migration.tryExecute("ALTER TABLE seats ADD CHECK (price > 5)").sqlState())
        .isEqualTo("23514");

    assertThat(buyer.tryExecute(UPDATE_SEATS).sqlState()).isEmpty();
  }

  @Test
  void rollbackToKeepsAnEarlierTableLock() {
    migration.execute(ADD_CHECK + "; SAVEPOINT attempt; " + ADD_CHECK);
    migration.execute("ALTER TABLE halls ADD CHECK (id > 0); ROLLBACK TO attempt");

    assertThat(buyer.tryExecute("INSERT INTO halls VALUES (0)").sqlState()).isEmpty();
    assertSeatsAreLocked();
  }

  @Test
  void repeatedSchemaChangeLocksTheTableAgain() {
    migration.execute("SAVEPOINT attempt; " + ADD_CHECK + "; ROLLBACK TO attempt");
    migration.execute(ADD_CHECK + "; RELEASE attempt");

    assertSeatsAreLocked();
    assertThat(migration.tryExecute("COMMIT").sqlState()).isEmpty();
  }

  /** The client has learned that no row violates the check. */
  @Test
  void scanOfAnUndoneSchemaChangeIsValidatedAndItsRetryIsProtected() {
    String probe = "SAVEPOINT attempt; " + ADD_CHECK + "; ROLLBACK TO attempt";
    migration.execute(probe);
    buyer.execute(UPDATE_SEATS);
    assertThat(migration.tryExecute("COMMIT").sqlState()).isEqualTo("40001");

    migration.execute(BEGIN);
    migration.execute(probe);
    buyer.execute("SET lock_timeout = '50ms'");
    assertThat(buyer.tryExecute(UPDATE_SEATS).sqlState()).isEqualTo("55P03");
    assertThat(migration.tryExecute("COMMIT").sqlState()).isEmpty();
  }

  private void assertSeatsAreLocked() {
    assertThat(buyer.tryExecute("SELECT FROM seats FOR UPDATE NOWAIT").sqlState())
        .isEqualTo("55P03");
  }
}
