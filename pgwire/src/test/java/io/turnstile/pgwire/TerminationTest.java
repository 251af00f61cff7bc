package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What the target of {@code pg_terminate_backend} receives. */
final class TerminationTest extends ServerTestBase {
  @Test
  void sessionThatTerminatesItselfKeepsTheResultOfItsEarlierCommit() throws Exception {
    assertThat(
            connect()
                .query(
                    "BEGIN; INSERT INTO items VALUES (2, 0); COMMIT; INSERT INTO items VALUES (3, 0);"
                        + " SELECT pg_terminate_backend(pg_backend_pid())"))
        .startsWith("C:BEGIN C:INSERT 0 1 C:COMMIT")
        .endsWith("E:57P01 closed");
    assertThat(client.query("SELECT max(id) FROM items")).isEqualTo("T D:2 C:SELECT 1 Z:I");
  }

  /** The commit outlasts several checks for a disconnected client. */
  @Test
  void sessionInsideASlowCommitReportsItsResult() throws Exception {
    WireClient target = connect();
    var isCommitting = new AtomicBoolean();
    var commitEnd = new CompletableFuture<Boolean>();
    replica.setCommitListener(
        () -> {
          isCommitting.set(true);
          commitEnd.join();
        });
    target.addMessage('Q', "DELETE FROM items").send();
    waitUntil("the commit starts", isCommitting::get);
    client.query("SELECT pg_terminate_backend(" + (target.getCancellationKey() >>> 32) + ")");
    var _ = commitEnd.completeOnTimeout(true, 700, TimeUnit.MILLISECONDS);
    assertThat(target.readUntil('E')).isEqualTo("C:DELETE 1 Z:I E:57P01");
  }

  @Test
  void sessionInsideCopyEnds() throws Exception {
    WireClient target = connect();
    target.addMessage('Q', "COPY items FROM STDIN").readUntil('G');
    terminateSession(target);
    assertThat(target.readUntil('Z')).isEqualTo("E:57P01 closed");
  }

  @Test
  void sessionBetweenFlushAndSyncIsIdleAndRollsBack() throws Exception {
    WireClient target = connect();
    target.addStatement("DELETE FROM items").addMessage('H').readUntil('C');
    String stateQuery = "SELECT state FROM pg_stat_activity WHERE query = 'DELETE FROM items'";
    assertThat(client.query(stateQuery)).isEqualTo("T D:idle in transaction C:SELECT 1 Z:I");
    terminateSession(target);
    assertThat(target.readUntil('Z')).isEqualTo("E:57P01 closed");
    assertThat(client.query("SELECT count(*) FROM items")).isEqualTo("T D:1 C:SELECT 1 Z:I");
  }

  @Test
  void sessionWhoseClientDoesNotReadEnds() throws Exception {
    WireClient target = connect();
    target
        .addMessage('Q', "SELECT repeat('x', 10000000) FROM generate_series(1, 100)")
        .readUntil('T');
    terminateSession(target);
  }

  private void terminateSession(WireClient target) throws Exception {
    long processId = target.getCancellationKey() >>> Integer.SIZE;
    assertThat(client.query("SELECT pg_terminate_backend(" + processId + ", 20000)"))
        .isEqualTo("T D:t C:SELECT 1 Z:I");
  }
}
