package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.turnstile.sql.access.FileRole;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose privileges a statement has, where that is not simply its user. */
final class EffectiveRoleTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void createSchema() {
    List.of(
            "CREATE ROLE partner LOGIN",
            "CREATE TABLE orders (id int PRIMARY KEY)",
            "INSERT INTO orders VALUES (1)",
            "CREATE SEQUENCE numbers",
            "GRANT ALL ON orders TO PUBLIC")
        .forEach(database::query);
  }

  static Stream<Arguments> listCallsAndActions() {
    return Stream.of(
            "setval('numbers', 9)",
            "nextval('numbers')",
            "set_config('search_path', 'partner', false)",
            "set_config('role', 'none', false)",
            "pg_stat_statements_reset()")
        .flatMap(
            call ->
                Stream.of("DELETE FROM orders", "UPDATE orders SET id = 2")
                    .map(statement -> Arguments.of(call, statement)));
  }

  @ParameterizedTest
  @MethodSource("listCallsAndActions")
  void checkOfAReferentialActionLacksTheCallersPrivileges(String call, String statement) {
    database.query(
        """
        CREATE TABLE notes (id int REFERENCES orders ON DELETE SET NULL ON UPDATE CASCADE
          CHECK (CASE WHEN id = 1 THEN true ELSE (%s)::text IS NOT NULL END))"""
            .formatted(call));
    database.query("INSERT INTO notes VALUES (1)");
    database.query("ALTER TABLE notes OWNER TO partner");
    try (var administrator = new TestSession(database)) {
      assertThat(administrator.execute(statement).sqlState()).isEqualTo("42501");
      assertThat(administrator.execute("SELECT nextval('numbers')").formatRows()).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM orders",
        "SELECT set_config('role', 'none', false), nextval('numbers')",
        "SELECT FROM orders FOR UPDATE",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC"
      })
  void readOnlyUserCannotWriteUnderAnotherRole(String statement) {
    try (var reader = new TestSession(database, "reader", FileRole.READ_ONLY)) {
      assertThat(reader.execute("SET ROLE pg_read_all_data").sqlState()).isEmpty();
      assertThat(reader.execute(statement).sqlState()).isEqualTo("42501");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET temp_file_limit = -1",
        "ALTER ROLE partner SET temp_file_limit = -1",
        "ALTER ROLE partner RESET ALL"
      })
  void roleCannotLiftItsFileLimit(String statement) {
    try (var earlier = new TestSession(database, "partner");
        var administrator = new TestSession(database)) {
      assertThat(earlier.execute("SET temp_file_limit = '1GB'").sqlState()).isEmpty();
      assertThat(administrator.execute("ALTER ROLE partner SET temp_file_limit = '1MB'").sqlState())
          .isEmpty();
    }
    try (var partner = new TestSession(database, "partner")) {
      assertThat(partner.execute(statement).sqlState()).isEqualTo("42501");
    }
  }

  @Test
  void repeatedPrivilegesAndGranteesCountOnce() {
    String statement =
        "ALTER DEFAULT PRIVILEGES GRANT %s ON TABLES TO %s"
            .formatted(
                String.join(",", Collections.nCopies(10_000, "SELECT")),
                String.join(",", Collections.nCopies(10_000, "PUBLIC")));
    try (var partner = new TestSession(database, "partner")) {
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      assertThat(partner.execute(statement).sqlState()).isEmpty();
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(200 << 20);
    }
  }
}
