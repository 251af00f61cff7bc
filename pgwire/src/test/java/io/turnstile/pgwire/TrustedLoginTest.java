package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Logins to a server without security. */
final class TrustedLoginTest extends ServerTestBase {
  @Test
  void roleThatTheNodeHasNotAppliedIsNoAdministrator() throws IOException {
    replica.freezeLocalSnapshot();
    assertThat(client.query("CREATE ROLE tenant LOGIN")).contains("CREATE ROLE");
    WireClient tenant = openSocket();
    tenant
        .addUntypedMessage(
            WireClient.PROTOCOL_VERSION, "user", "tenant", "database", "turnstile", "")
        .readUntil('Z');
    assertThat(tenant.query("TABLE items")).contains("42501");
  }
}
