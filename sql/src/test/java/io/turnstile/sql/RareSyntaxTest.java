package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class RareSyntaxTest {
  @AutoClose private final TestDatabase database = new TestDatabase();

  @Test
  void castToUnknownIsRefusedAsUnsupported() {
    String sqlState = database.tryExecute("SELECT '1'::unknown").sqlState();
    assertThat(sqlState).isEqualTo("0A000");
  }

  @Test
  void variadicArgumentIsRefusedAsUnsupported() {
    String sqlState =
        database.tryExecute("SELECT jsonb_extract_path('{}', VARIADIC ARRAY[]::text[])").sqlState();
    assertThat(sqlState).isEqualTo("0A000");
  }

  @Test
  void qualifierWithoutAnOperatorClassIsASyntaxError() {
    database.query("CREATE TABLE items (name text PRIMARY KEY)");
    String sqlState =
        database
            .tryExecute("INSERT INTO items VALUES ('a') ON CONFLICT (name pg_catalog.) DO NOTHING")
            .sqlState();
    assertThat(sqlState).isEqualTo("42601");
  }
}
