package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.TransactionException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Replies that once differed from those of PostgreSQL. */
final class KnownProtocolIssuesTest extends ServerTestBase {
  /** pgjdbc's {@code ResultSet.updateRow} needs it to find the column. */
  @Test
  void rowDescriptionNamesTheTable() throws IOException {
    assertThat(client.query("SELECT total FROM items")).isEqualTo("T D:10 C:SELECT 1 Z:I");
    long tableOid = client.getLastTableOid();
    assertThat(client.query("SELECT 'items'::regclass::oid"))
        .isEqualTo("T D:" + tableOid + " C:SELECT 1 Z:I");
    client.query("SELECT total + 1 FROM items");
    assertThat(client.getLastTableOid()).isZero();
  }

  @Test
  void cursorSurvivesTheTimeoutOfAnotherStatement() throws IOException {
    client.query(
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT pg_sleep(0.1) FROM generate_series(1, 20)");
    client.query("SAVEPOINT s; SET LOCAL statement_timeout = 500; INSERT INTO items VALUES (2, 0)");
    assertThat(client.query("ROLLBACK TO s")).isEqualTo("C:ROLLBACK Z:T");
    String reply = client.query("COMMIT");
    assertThat(reply).isEqualTo("C:COMMIT Z:I");
  }

  @Test
  void boundQueryWithLastvalSeesNoLaterWrite() throws IOException {
    client.query("CREATE SEQUENCE numbers; BEGIN; SELECT nextval('numbers')");
    client.addParse("s", "SELECT count(*), lastval() FROM items").addBind("p", "s").sync();
    assertThat(client.query("INSERT INTO items VALUES (2, 0)")).isEqualTo("C:INSERT 0 1 Z:T");
    String reply = client.addMessage('E', "p", 0).sync();
    assertThat(reply).endsWith("C:SELECT 1 Z:T");
    assertThat(reply).startsWith("D:1,1 ");
  }

  @Test
  void chainedTransactionIsRetried() throws IOException {
    replica.commitFailures.addAll(
        List.of(Optional.empty(), Optional.of(TransactionException.Reason.CONFLICT)));
    String reply =
        client.query(
            "BEGIN; UPDATE items SET total = 1; COMMIT AND CHAIN; UPDATE items SET total = 2; COMMIT");
    assertThat(replica.commitFailures).isEmpty();
    assertThat(reply).endsWith("C:COMMIT Z:I");
  }
}
