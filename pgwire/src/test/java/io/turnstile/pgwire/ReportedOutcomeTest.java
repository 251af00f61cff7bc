package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** An error that means "not committed" is never sent for a committed transaction. */
final class ReportedOutcomeTest extends ServerTestBase {
  private static final String INCREMENT = "UPDATE items SET total = total + 1";
  private static final char INVALID_MESSAGE_TYPE = '?';

  @Test
  void cancelRequestDuringCommitDoesNotHideItsSuccess() throws IOException {
    WireClient observer = connect();
    replica.setCommitListener(this::cancelClientStatement);
    client.query("BEGIN; " + INCREMENT);
    assertThat(client.addStatement("COMMIT").sync()).isEqualTo("1 2 C:COMMIT Z:I");
    client.query("BEGIN; " + INCREMENT);
    assertThat(client.addStatement("COMMIT AND CHAIN").sync()).isEqualTo("1 2 C:COMMIT Z:T");
    assertThat(client.query(INCREMENT + "; COMMIT")).isEqualTo("C:UPDATE 1 C:COMMIT Z:I");
    assertThat(client.addStatement(INCREMENT).sync()).isEqualTo("1 2 C:UPDATE 1 Z:I");
    assertThat(client.query(INCREMENT)).isEqualTo("C:UPDATE 1 Z:I");
    assertThat(observer.query("SELECT total FROM items")).contains("D:15 ");
  }

  @Test
  void cancelRequestDuringAnyCommitOfAnIndexBuildGivesItsTrueOutcome() throws IOException {
    var remainingCommitCount = new AtomicInteger();
    replica.setCommitListener(
        () -> {
          if (remainingCommitCount.decrementAndGet() == 0) {
            cancelClientStatement();
          }
        });
    for (int commitNumber = 1; remainingCommitCount.get() <= 0; commitNumber++) {
      remainingCommitCount.set(commitNumber);
      String reply = client.addStatement("CREATE INDEX by_total ON items (total)").sync();
      int unusedCount = remainingCommitCount.getAndSet(0);
      String plan = client.query("EXPLAIN SELECT id FROM items WHERE total = 10");
      assertThat(plan.contains("by_total")).as(reply).isEqualTo(reply.contains("C:CREATE INDEX"));
      client.query("DROP INDEX IF EXISTS by_total");
      remainingCommitCount.set(unusedCount);
    }
  }

  /** pgjdbc sends BEGIN as a simple query and the next statement at once, and reports any error. */
  @Test
  void writeBehindABeginDoesNotAutocommitWhenTheNodeResumesServing() throws IOException {
    replica.notServingReason = Optional.of("repairing");
    client.query("BEGIN");
    replica.notServingReason = Optional.empty();
    client.addStatement(INCREMENT).sync();
    assertThat(connect().query("SELECT total FROM items")).contains("D:10 ");
  }

  /** A client takes an error as the reply to its first unanswered statement. */
  @Test
  void fatalErrorFollowsTheReplyToAnEarlierCommit() throws IOException {
    client.addStatement("BEGIN").addStatement(INCREMENT).addStatement("COMMIT");
    assertThat(client.addMessage(INVALID_MESSAGE_TYPE).readUntil('E'))
        .isEqualTo("1 2 C:BEGIN 1 2 C:UPDATE 1 1 2 C:COMMIT E:08P01");
    assertThat(connect().query("SELECT total FROM items")).contains("D:11 ");
  }

  @Test
  void fatalErrorDiscardsUnvalidatedResults() throws IOException {
    client.addParse("increment", INCREMENT + " RETURNING total").sync();
    client.addStatement("BEGIN").addStatement(INCREMENT).addStatement("COMMIT");
    client.addBind("", "increment").addMessage('E', "", 0);
    assertThat(client.addMessage(INVALID_MESSAGE_TYPE).readUntil('E')).endsWith("C:COMMIT E:08P01");
    assertThat(connect().query("SELECT total FROM items")).contains("D:11 ");
  }

  private void cancelClientStatement() {
    try {
      sendCancelRequest(client.getCancellationKey());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
