package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.SqlEngine;
import io.turnstile.sql.TestTransactionManager;
import io.turnstile.sql.session.SessionFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a listener on loopback, a connected client and the table {@code items}. */
abstract class ServerTestBase {
  static final int MAX_CONNECTION_COUNT = 50;
  static final int MEMORY_LIMIT_BYTES = 16 << 20;

  private static final int CANCEL_REQUEST_CODE = 80_877_102;

  @AutoClose final TestTransactionManager replica = new TestTransactionManager();
  final MemoryBudget allowanceReserve = new MemoryBudget(64 << 20);
  final MemoryBudget messageMemory = new MemoryBudget(MEMORY_LIMIT_BYTES, allowanceReserve);
  final MemoryBudget queryMemory = new MemoryBudget(256 << 20, allowanceReserve);
  final SessionFactory sessions = new SessionFactory(new SqlEngine(replica, queryMemory), replica);
  private final List<WireClient> clients = new CopyOnWriteArrayList<>();
  PgServer server;
  WireClient client;

  @BeforeEach
  void startServer() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        PgServer.start(
            new PgServerConfiguration(
                address,
                Optional.empty(),
                getMaxConnectionCount(),
                getUnbudgetedConnectionCount(),
                messageMemory,
                Optional.empty(),
                "sql-"),
            sessions);
    client = connect();
    assertThat(
            client.query(
                "CREATE TABLE items (id int PRIMARY KEY, total int); INSERT INTO items VALUES (1, 10)"))
        .isEqualTo("C:CREATE TABLE C:INSERT 0 1 Z:I");
  }

  @AfterEach
  void checkThatDisconnectsReleaseEverything() throws Exception {
    try {
      for (WireClient opened : clients) {
        opened.close();
      }
      waitUntil("all sessions end", () -> server.getConnectionCount() == 0);
      waitUntil("all memory is released", () -> server.getUsedMemoryBytes() == 0);
      waitUntil("the allowances' reserve is empty", () -> allowanceReserve.getUsedBytes() == 0);
      // The origin's thread opens and closes a transaction whose session has stopped waiting.
      waitUntil("all transactions are closed", () -> replica.openTransactionCount.get() == 0);
    } finally {
      server.close();
    }
  }

  int getMaxConnectionCount() {
    return MAX_CONNECTION_COUNT;
  }

  int getUnbudgetedConnectionCount() {
    return Integer.MAX_VALUE;
  }

  WireClient openSocket() throws IOException {
    clients.add(new WireClient(server.getPort()));
    return clients.getLast();
  }

  WireClient connect() throws IOException {
    WireClient opened = openSocket();
    assertThat(opened.logIn()).isEqualTo("R Z:I");
    return opened;
  }

  void sendCancelRequest(long key) throws IOException {
    assertThat(openSocket().addUntypedMessage(CANCEL_REQUEST_CODE, key).readUntil('Z'))
        .isEqualTo("closed");
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout until %s", description)
          .isNegative();
      Thread.sleep(2);
    }
  }
}
