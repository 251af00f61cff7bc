package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.InMemoryTransactionManager;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.session.ClientConnection;
import io.turnstile.sql.session.Role;
import io.turnstile.sql.session.SessionFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Output that was retained for a retry counts toward the budget until the socket has taken it. */
final class RetainedOutputTest {
  private static final String LARGE_QUERY =
      "SELECT repeat('x', 1000) FROM generate_series(1, 3000)";

  private final MemoryBudget budget = new MemoryBudget(256 << 20);
  private final List<Long> unbudgetedBytes = new ArrayList<>();

  private final ByteStream socket =
      new ByteStream() {
        @Override
        public int read(ByteBuffer target, int timeoutMillis) {
          return -1;
        }

        @Override
        public void write(ByteBuffer source) {
          unbudgetedBytes.add(source.remaining() - budget.getUsedBytes());
        }

        @Override
        public void shutDownOutput() {}

        @Override
        public void close() {}
      };

  @ParameterizedTest
  @ValueSource(strings = {LARGE_QUERY + "; SELECT 1", "CREATE TABLE t (a int); " + LARGE_QUERY})
  void blockedWriteHoldsItsReservation(String text) throws Exception {
    var replica = new InMemoryTransactionManager();
    var sessions = new SessionFactory(new SqlEngine(replica, new MemoryBudget(256 << 20)), replica);
    var decoder = new MessageDecoder(budget);
    decoder.endStartup();
    decoder.markAuthenticated();
    var channel = new MessageChannel(socket, decoder, () -> {});
    var protocol =
        new QueryProtocol(
            new InetSocketAddress(0),
            channel,
            new MessageWriter(channel, budget),
            budget,
            () -> {},
            (ClientConnection client) ->
                sessions.openSession("turnstile", Role.ADMIN, Map.of(), client));

    protocol.handleMessage(
        decoder.decodeMessage(
            ByteBuffer.wrap(WireClient.encodeFields('Q', text.length() + 5, text))));

    assertThat(unbudgetedBytes).isNotEmpty().allMatch(byteCount -> byteCount < 64 << 10);
    protocol.close();
    assertThat(budget.getUsedBytes()).isZero();
  }
}
