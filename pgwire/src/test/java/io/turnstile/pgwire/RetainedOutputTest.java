package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.TestTransactionManager;
import io.turnstile.sql.access.FileRole;
import io.turnstile.sql.access.Identity;
import io.turnstile.sql.session.SessionConnection;
import io.turnstile.sql.session.SessionFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Output that was retained for a retry counts toward the budget until the socket has taken it. */
final class RetainedOutputTest {
  @AutoClose private final TestTransactionManager replica = new TestTransactionManager();
  private static final String LARGE_QUERY =
      "SELECT repeat('x', 1000) FROM generate_series(1, 3000)";

  private final MemoryBudget reserve = new MemoryBudget(1 << 20);
  private final MemoryBudget budget = new MemoryBudget(256 << 20, reserve);
  private final MemoryBudget queryBudget = new MemoryBudget(256 << 20, reserve);
  private final StringBuilder output = new StringBuilder();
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
          output.append(StandardCharsets.ISO_8859_1.decode(source));
        }

        @Override
        public void shutDownOutput() {}

        @Override
        public void close() {}
      };

  @ParameterizedTest
  @ValueSource(strings = {LARGE_QUERY + "; SELECT 1", "CREATE TABLE t (a int); " + LARGE_QUERY})
  void blockedWriteHoldsItsReservation(String text) throws Exception {
    QueryProtocol protocol = runQuery(text);
    assertThat(unbudgetedBytes).isNotEmpty().allMatch(byteCount -> byteCount < 64 << 10);
    protocol.close();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT repeat('x', 10000), repeat('y', 10000)",
        "SELECT count(DISTINCT n) FROM generate_series(1, 500) n"
      })
  void allowanceNeedsTheReserveOrTheBudget(String text) throws Exception {
    List<MemoryBudget> budgets = List.of(budget, queryBudget);
    budgets.forEach(RetainedOutputTest::fillBudget);
    runQuery(text).close();
    fillBudget(reserve);
    budgets.forEach(each -> each.release(each.getLimitBytes()));
    runQuery(text).close();
    budgets.forEach(RetainedOutputTest::fillBudget);
    runQuery("SELECT 1").close();
    assertThat(output).doesNotContain("ERROR");
    runQuery(text).close();
    assertThat(output).contains("53200");
  }

  @Test
  void cursorIsChargedForItsLiterals() throws Exception {
    QueryProtocol protocol =
        runQuery("BEGIN; DECLARE c CURSOR FOR SELECT '" + "x".repeat(1 << 20) + "'");
    assertThat(queryBudget.getUsedBytes()).isGreaterThan(1 << 20);
    protocol.close();
    assertThat(queryBudget.getUsedBytes()).isZero();
  }

  @Test
  void portalIsChargedForItsReplacedStatement() throws Exception {
    QueryProtocol protocol = runQuery("BEGIN");
    handleMessage(protocol, MessageType.PARSE, "\0SELECT '" + "x".repeat(1 << 20) + "'\0\0\0");
    handleMessage(protocol, MessageType.BIND, "portal" + "\0".repeat(8));
    handleMessage(protocol, MessageType.PARSE, "\0SELECT 1\0\0\0");
    assertThat(budget.getUsedBytes()).isGreaterThan(3 << 20);
    protocol.close();
    assertThat(budget.getUsedBytes() + reserve.getUsedBytes()).isZero();
  }

  private static void handleMessage(QueryProtocol protocol, MessageType type, String body) {
    finishMessage(protocol, new Message(type, body.getBytes(StandardCharsets.UTF_8), 0, null));
    finishMessage(protocol, new Message(MessageType.SYNC, new byte[0], 0, null));
  }

  private static void finishMessage(QueryProtocol protocol, Message message) {
    protocol.handleMessage(message);
    while (protocol.hasUnfinishedMessage()) {
      protocol.continueMessage();
    }
  }

  /** Fails if an earlier connection has leaked a reservation. */
  private static void fillBudget(MemoryBudget target) {
    assertThat(target.tryReserve(target.getLimitBytes())).isTrue();
  }

  private QueryProtocol runQuery(String text) throws Exception {

    var sessions = new SessionFactory(new SqlEngine(replica, queryBudget), replica);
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
            () -> {},
            (SessionConnection client) ->
                sessions.openSession(
                    new Identity.FileLogin("turnstile", FileRole.ADMIN), Map.of(), client));

    finishMessage(
        protocol,
        decoder.decodeMessage(
            ByteBuffer.wrap(WireClient.encodeFields('Q', text.length() + 5, text))));
    return protocol;
  }
}
