package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What {@code ROLLBACK TO} and the end of a block wait for, also after an interrupted statement.
 */
final class InterruptedStatementTest extends ServerTestBase {
  @Test
  void cursorIsNotReadWhileAnAbandonedRefreshRuns() throws Exception {
    client.query("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2)");
    client.query("BEGIN; DECLARE pending CURSOR FOR SELECT id FROM orders; SAVEPOINT s");
    connect().query("CREATE TABLE events (id int PRIMARY KEY)");
    var refresh = new CompletableFuture<Void>();
    replica.restartDelay = refresh;
    // The snapshot lacks the table, so the statement is repeated.
    client.addMessage('Q', "SELECT id FROM events").send();
    waitUntil("the statement restarts", () -> refresh.getNumberOfDependents() > 0);
    sendCancelRequest(client.getCancellationKey());
    assertThat(client.readUntil('Z')).endsWith("E:57014 Z:E");

    client.addMessage('Q', "ROLLBACK TO s; FETCH ALL pending").send();
    waitUntil("the rollback waits", () -> replica.lastCallRequestCount.get() > 0);
    refresh.complete(null);

    assertThat(client.readUntil('Z')).isEqualTo("C:ROLLBACK T D:1 D:2 C:FETCH 2 Z:T");
    assertThat(replica.racingReadCount).hasValue(0);
  }

  @Test
  void rollbackDoesNotWaitForTheAdmissionOfASkipLockedStatement() throws Exception {
    String query = "SELECT id FROM items FOR UPDATE SKIP LOCKED";
    int concurrencyLimit = Math.clamp(4L * Runtime.getRuntime().availableProcessors(), 8, 32);
    List<WireClient> buyers = new ArrayList<>();
    while (buyers.size() < 40) {
      buyers.add(connect());
    }
    assertThat(client.query(query)).isEqualTo("T D:1 C:SELECT 1 Z:I");
    var release = new CompletableFuture<Void>();
    replica.setLockListener(release::join);
    try {
      // The queue admits at most 32 statements, and more after a second without progress.
      for (WireClient buyer : buyers) {
        buyer.addMessage('Q', query).send();
      }
      waitUntil("all statements start", () -> replica.openTransactionCount.get() == 40);
      waitUntil("the queue is full", () -> release.getNumberOfDependents() >= concurrencyLimit);
      replica.setLockListener(() -> {});
      client.query("BEGIN; SET LOCAL statement_timeout = '100ms'");
      client.query(query);
      client.query("ROLLBACK");
    } finally {
      release.complete(null);
    }

    assertThat(client.query("BEGIN; SELECT total FROM items; SAVEPOINT s; ROLLBACK TO s"))
        .isEqualTo("C:BEGIN T D:10 C:SELECT 1 C:SAVEPOINT C:ROLLBACK Z:T");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "COMMIT", "ROLLBACK TO s"})
  void endOfALockingBlockWaitsForTheRelease(String command) throws Exception {
    client.query("BEGIN; SAVEPOINT s; SELECT id FROM items FOR UPDATE");
    var confirmation = new CompletableFuture<Void>();
    replica.releaseConfirmation = confirmation;

    client.addMessage('Q', command).send();

    waitUntil("the command waits", () -> confirmation.getNumberOfDependents() > 0);
    confirmation.complete(null);
    assertThat(client.readUntil('Z')).startsWith("C:" + command.replace(" TO s", ""));
  }

  @Test
  void rollbackToIgnoresTheTimeoutOfTheFailedSubtransaction() throws Exception {
    client.query("BEGIN; SELECT id FROM items; SAVEPOINT s");
    connect().query("CREATE TABLE events (id int PRIMARY KEY)");
    var refresh = new CompletableFuture<Void>();
    replica.restartDelay = refresh;
    client.query("SET LOCAL statement_timeout = '200ms'");
    assertThat(client.query("SELECT id FROM events")).endsWith("E:57014 Z:E");

    client.addMessage('Q', "ROLLBACK TO s").send();
    waitUntil("the rollback waits", () -> replica.lastCallRequestCount.get() > 0);
    var _ = refresh.completeOnTimeout(null, 1, TimeUnit.SECONDS);

    assertThat(client.readUntil('Z')).isEqualTo("C:ROLLBACK Z:T");
  }
}
