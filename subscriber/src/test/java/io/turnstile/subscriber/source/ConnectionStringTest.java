package io.turnstile.subscriber.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ConnectionStringTest {
  @Test
  void keywordsAndUriGiveTheSameConnection() {
    for (String text :
        List.of(
            " host = a,::1 port=1,5432 dbname='d b?' user=u password='it\\'s +@\\\\' sslmode=require ",
            "postgresql://u:it's%20+%40%5C@a:1,[::1]/d%20b%3F?sslmode=require")) {
      ConnectionString parsed = ConnectionString.parse(text);
      for (ConnectionString same :
          List.of(parsed, ConnectionString.parse(parsed.formatWithSecrets()))) {
        assertThat(same.getUrl()).isEqualTo("jdbc:postgresql://a:1,[::1]:5432/d+b%3F");
        assertThat(same.getPassword()).isEqualTo("it's +@\\");
        assertThat(same).hasToString("host=a,::1 port=1,5432 dbname='d b?' user=u sslmode=require");
      }
    }
  }

  @Test
  void errorRepeatsNoInput() {
    for (String text :
        List.of(
            "",
            "user=secret",
            "host=h user=u password=my secret",
            "host=h user=u password=my secret=1",
            "host=h user=u password='secret",
            "host=h user=u socketFactory=secret",
            "host=h/?secret=1 user=u",
            "host=h port=secret user=u",
            "host=h port=65536 user=u",
            "host=a,b,c port=1,2 user=u",
            "postgresql://u:my/secret@h/d",
            "postgresql://u:my@secret@h/d",
            "postgresql://u:secret%@h/d",
            "postgresql://u@h/d?secret=1")) {
      assertThatThrownBy(() -> ConnectionString.parse(text), "%s", text)
          .hasMessageStartingWith("invalid connection string")
          .hasMessageNotContaining("secret");
    }
  }
}
