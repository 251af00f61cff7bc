package io.turnstile.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class QueryRedactionTest {
  @Test
  void removesEveryFormOfLiteral() {
    for (String text :
        List.of(
            "CREATE SUBSCRIPTION s CONNECTION 'password=secret' PUBLICATION p",
            "alter subscription s connection'password=secret",
            "ALTER SUBSCRIPTION s Connection\n$x$password=secret$x$",
            "ALTER SUBSCRIPTON s CONNECTION /* a */ E'password=secret'",
            "ALTER SUBSCRIPTION s CONNECTION \"password=secret\"",
            "SELECT 1; ALTER ROLE r PASSWORD U&'secret'")) {
      assertThat(QueryRedaction.removeSecrets(text))
          .doesNotContain("secret")
          .endsWith("<redacted>");
    }
  }

  @Test
  void keepsColumnsWithThoseNames() {
    for (String text :
        List.of(
            "CREATE TABLE users (password text, connection text DEFAULT 'a')",
            "UPDATE users SET password = $1")) {
      assertThat(QueryRedaction.removeSecrets(text)).isEqualTo(text);
    }
  }
}
