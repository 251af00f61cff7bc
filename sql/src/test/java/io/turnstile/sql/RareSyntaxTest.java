package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.sql.parser.Lexer;
import io.turnstile.sql.parser.Parser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE CONSTRAINT TRIGGER t AFTER INSERT ON a | CREATE CONSTRAINT TRIGGER",
        "CREATE MATERIALIZED VIEW v AS SELECT 1 | CREATE MATERIALIZED VIEW",
        "REFRESH MATERIALIZED VIEW v | REFRESH MATERIALIZED VIEW",
        "ALTER TABLE a FORCE ROW LEVEL SECURITY | ALTER TABLE FORCE ROW LEVEL SECURITY",
        "ALTER TABLE a DISABLE TRIGGER ALL | ALTER TABLE DISABLE TRIGGER",
        "ALTER TABLE a ALTER b SET STATISTICS 5 | ALTER COLUMN SET STATISTICS",
        "SELECT 1 GROUP BY ROLLUP (1) | ROLLUP"
      })
  void refusalNamesTheWholeFeature(String statement, String feature) {
    assertThatThrownBy(() -> Parser.parseStatement(statement, Lexer.tokenize(statement)))
        .hasMessage(feature + " is not supported");
  }
}
