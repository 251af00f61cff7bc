package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code ROLLBACK TO} after a statement that was interrupted while it waited. */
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
    var release = new CompletableFuture<Void>();
    replica.setLockListener(release::join);
    try {
      // The queue admits at most 32 statements, and more after a second without progress.
      for (int index = 0; index < 40; index++) {
        connect().addMessage('Q', query).send();
      }
      waitUntil("all statements start", () -> replica.openTransactionCount.get() == 40);
      replica.setLockListener(() -> {});
      client.query("BEGIN; SET LOCAL statement_timeout = '100ms'; " + query);
      client.query("ROLLBACK");
    } finally {
      release.complete(null);
    }

    assertThat(client.query("BEGIN; SELECT total FROM items; SAVEPOINT s; ROLLBACK TO s"))
        .isEqualTo("C:BEGIN T D:10 C:SELECT 1 C:SAVEPOINT C:ROLLBACK Z:T");
  }
}
