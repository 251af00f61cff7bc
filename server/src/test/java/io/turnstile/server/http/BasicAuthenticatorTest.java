package io.turnstile.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.handler.ssl.SslContext;
import io.turnstile.pgwire.PgSecurity;
import io.turnstile.pgwire.PgUser;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.ScramVerifier;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BasicAuthenticatorTest {
  List<PgUser> users =
      List.of(new PgUser("reader", FileRole.READ_ONLY, ScramVerifier.create("secret")));
  final List<String> failedUserNames = new ArrayList<>();
  final BasicAuthenticator authenticator =
      new BasicAuthenticator(
          new PgSecurity() {
            @Override
            public SslContext getTlsContext() {
              throw new UnsupportedOperationException();
            }

            @Override
            public List<PgUser> getUsers() {
              return users;
            }

            @Override
            public void recordFailedLogin(Optional<String> userName, SocketAddress clientAddress) {
              failedUserNames.add(userName.orElse(""));
            }
          });

  Optional<FileRole> authenticate(String credentials) {
    String encoded =
        Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
    return authenticator
        .authenticate("Basic " + encoded, new InetSocketAddress(1), Runnable::run)
        .join();
  }

  @Test
  void forgetsAPasswordThatWasReplaced() {
    assertThat(authenticate("reader:secret")).isPresent();
    users = List.of(new PgUser("reader", FileRole.ADMIN, ScramVerifier.create("other")));
    assertThat(authenticate("reader:secret")).isEmpty();
    assertThat(authenticate("reader:other")).contains(FileRole.ADMIN);
    users = List.of();
    assertThat(authenticate("reader:other")).isEmpty();
    assertThat(failedUserNames).containsExactly("reader", "");
  }

  @Test
  void acceptsOnlyTheUsersOwnPassword() {
    assertThat(authenticate("reader:secret")).contains(FileRole.READ_ONLY);
    for (String credentials : List.of("reader:wrong", "reader:", "reader", "other:secret", ":")) {
      assertThat(authenticate(credentials)).as(credentials).isEmpty();
    }
  }

  /** Allocated bytes measure the key derivation's work without a clock. */
  @Test
  void unknownUserCostsAKeyDerivation() {
    measureAllocatedBytes("reader:wrong");
    measureAllocatedBytes("other:wrong");
    assertThat(measureAllocatedBytes("other:wrong"))
        .isGreaterThan(measureAllocatedBytes("reader:wrong") / 2);
  }

  long measureAllocatedBytes(String credentials) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(authenticate(credentials)).isEmpty();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
