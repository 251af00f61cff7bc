package io.turnstile.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.sql.activity.SessionPeers.Cancellation;
import io.turnstile.sql.session.SessionRegistry;
import org.junit.jupiter.api.Test;

final class ForwardedCancellationTest {
  @Test
  void cancelsOnlyTheQueryThatItNames() {
    try (var database = new TestDatabase();
        var session = new TestSession(database)) {
      SessionRegistry registry = session.getRegistry();
      long key = session.getCancellationKey();
      var cancellation = new Cancellation(key, registry.getLocalQueryNumber(key));
      String query = "SELECT count(*) FROM generate_series(1, 100000)";
      Outcome expected = session.execute(query);

      assertThat(registry.cancelLocalStatement(cancellation)).isTrue();
      assertThat(session.execute(query)).isEqualTo(expected);

      assertThat(
              registry.cancelLocalStatement(
                  new Cancellation(key, registry.getLocalQueryNumber(key))))
          .isTrue();
      assertThat(session.execute(query)).isEqualTo(Outcome.ofError("57014")).isNotEqualTo(expected);
    }
  }
}
