package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.Freshness;
import io.turnstile.transaction.TransactionException;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a stale snapshot produced reaches a client, and unseen conflicts are retried. */
final class RetryTest extends ServerTestBase {
  private static final String INCREMENT =
      "UPDATE items SET total = total + 1 WHERE id = 1 RETURNING total";

  @Test
  void autocommitWriteNeedsNoReadIndex() throws IOException {
    replica.requestedFreshness.clear();
    assertThat(client.query(INCREMENT)).isEqualTo("T D:11 C:UPDATE 1 Z:I");
    assertThat(client.addStatement(INCREMENT).sync()).isEqualTo("1 2 D:12 C:UPDATE 1 Z:I");
    assertThat(replica.requestedFreshness)
        .hasSize(2)
        .hasOnlyElementsOfType(Freshness.Validated.class);
  }

  @Test
  void deadlockWhileARetryLocksItsTablesIsRetried() throws IOException {
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    replica.retryLockFailures.add(Optional.empty());
    replica.retryLockFailures.add(Optional.of(TransactionException.Reason.DEADLOCK));
    assertThat(client.query(INCREMENT)).isEqualTo("T D:11 C:UPDATE 1 Z:I");
    assertThat(replica.retryLockFailures).isEmpty();
    assertThat(client.query("SELECT total FROM items")).isEqualTo("T D:11 C:SELECT 1 Z:I");
  }

  @Test
  void staleRowIsNotRevealed() throws IOException {
    commitAfterFreezing("UPDATE items SET total = 20");
    assertThat(client.query(INCREMENT)).isEqualTo("T D:21 C:UPDATE 1 Z:I");
    assertThat(client.addParse("s", INCREMENT).addBind("p", "s").addMessage('E', "p", 0).sync())
        .isEqualTo("1 2 D:22 C:UPDATE 1 Z:I");
  }

  @Test
  void staleAbsenceIsNotRevealed() throws IOException {
    commitAfterFreezing("INSERT INTO items VALUES (2, 0)");
    assertThat(client.query("DELETE FROM items WHERE id = 2")).isEqualTo("C:DELETE 1 Z:I");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleIndexEntryWithoutItsRowIsNotRevealed(boolean isInBlock) throws IOException {
    client.query("CREATE INDEX ON items (total); ALTER TABLE items ADD note text");
    commitAfterFreezing("DELETE FROM items");
    replica.arePointReadsForwarded = true;
    if (isInBlock) {
      client.query("BEGIN");
    }
    assertThat(client.query("UPDATE items SET note = 'a' WHERE total = 10"))
        .startsWith("C:UPDATE 0 ");
  }

  /** psycopg's {@code executemany(returning=True)} reads its results before it sends Sync. */
  @Test
  void writeWhoseResultIsFlushedBeforeItsCommitLocksItsRows() throws IOException {
    assertThat(client.addStatement(INCREMENT).addMessage('H').readUntil('C'))
        .endsWith("C:UPDATE 1");
    assertThat(connect().query("SELECT id FROM items FOR UPDATE NOWAIT")).endsWith("E:55P03 Z:I");
    assertThat(client.sync()).isEqualTo("Z:I");
  }

  @Test
  void staleErrorIsNotRevealed() throws IOException {
    commitAfterFreezing("DELETE FROM items; CREATE TABLE later (id int PRIMARY KEY)");
    assertThat(client.query("INSERT INTO items VALUES (1, 0)")).isEqualTo("C:INSERT 0 1 Z:I");
    assertThat(client.addStatement("INSERT INTO later VALUES (1)").sync())
        .isEqualTo("1 2 C:INSERT 0 1 Z:I");
    assertThat(client.query("INSERT INTO later VALUES (1)")).isEqualTo("E:23505 Z:I");
  }

  @Test
  void staleRowIsNotRevealedByFlushRollbackOrBegin() throws IOException {
    commitAfterFreezing("UPDATE items SET total = 20");
    assertThat(client.addStatement(INCREMENT).addMessage('H').readUntil('C'))
        .isEqualTo("1 2 D:21 C:UPDATE 1");
    assertThat(client.sync()).isEqualTo("Z:I");
    assertThat(client.query(INCREMENT + "; ROLLBACK"))
        .isEqualTo("T D:22 C:UPDATE 1 N:25P01 C:ROLLBACK Z:I");
    assertThat(client.query(INCREMENT + "; BEGIN")).isEqualTo("T D:22 C:UPDATE 1 C:BEGIN Z:T");
  }

  @Test
  void staleRowsAreNotRevealedByALargeResult() throws IOException {
    commitAfterFreezing("UPDATE items SET total = 20");
    String reply = client.query(INCREMENT + ", repeat('x', 9000000)");
    assertThat(reply.replace("x", "")).isEqualTo("T D:21, C:UPDATE 1 Z:I");
  }

  @Test
  void unvalidatedResultsAreDroppedWhenTheOutcomeIsUnknown() throws IOException {
    replica.commitFailures.add(Optional.of(TransactionException.Reason.OUTCOME_UNKNOWN));
    assertThat(client.addParse("s", INCREMENT).addBind("", "s").addMessage('E', "", 0).sync())
        .isEqualTo("E:40003 Z:I");
    assertThat(
            client
                .addParse("s", "SELECT total FROM items")
                .addBind("", "s")
                .addMessage('E', "", 0)
                .sync())
        .isEqualTo("1 2 D:10 C:SELECT 1 Z:I");
  }

  @Test
  void statementWhoseReplyWasDroppedCanBeExecutedAndPreparedAgain() throws IOException {
    client.addParse("closed", "SELECT 1").addParse("replaced", "SELECT 2").sync();
    replica.commitFailures.add(Optional.of(TransactionException.Reason.LOCK_NOT_AVAILABLE));
    client.addParse("first", INCREMENT).addBind("", "first").addMessage('E', "", 0);
    client.addMessage('C', 'S', "closed").addMessage('C', 'S', "replaced");
    client.addParse("replaced", INCREMENT).addParse("second", INCREMENT);
    assertThat(client.sync()).isEqualTo("E:55P03 Z:I");

    for (String name : List.of("first", "second", "replaced")) {
      client.addBind("", name).addMessage('E', "", 0);
    }
    assertThat(client.sync()).isEqualTo("2 D:11 C:UPDATE 1 2 D:12 C:UPDATE 1 2 D:2 C:SELECT 1 Z:I");
    assertThat(client.addParse("closed", "SELECT 5").addParse("second", "SELECT 6").sync())
        .isEqualTo("1 1 Z:I");
    assertThat(client.addParse("second", "SELECT 7").sync()).isEqualTo("E:42P05 Z:I");
  }

  @Test
  void pipelinedTransactionIsRetriedAndAppliedOnce() throws IOException {
    replica.commitFailures.addAll(
        Collections.nCopies(100, Optional.of(TransactionException.Reason.CONFLICT)));
    assertThat(
            client
                .addStatement("BEGIN")
                .addStatement(INCREMENT)
                .addStatement(INCREMENT)
                .addStatement("COMMIT")
                .sync())
        .isEqualTo("1 2 C:BEGIN 1 2 D:11 C:UPDATE 1 1 2 D:12 C:UPDATE 1 1 2 C:COMMIT Z:I");
    assertThat(replica.commitFailures).isEmpty();
  }

  @Test
  void pipelinedBlockNeedsNoReadIndexAndRevealsNoStaleRow() throws IOException {
    commitAfterFreezing("UPDATE items SET total = 20");
    replica.requestedFreshness.clear();
    assertThat(client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; " + INCREMENT + "; COMMIT"))
        .isEqualTo("C:BEGIN T D:21 C:UPDATE 1 C:COMMIT Z:I");
    assertThat(replica.requestedFreshness).singleElement().isInstanceOf(Freshness.Validated.class);
    assertThat(client.query("BEGIN; " + INCREMENT + "; SHOW timezone"))
        .startsWith("C:BEGIN T D:22 ")
        .endsWith("Z:T");
    client.query("ROLLBACK");
    assertThat(client.query("BEGIN; " + INCREMENT + "; SAVEPOINT a; SELECT 1 / 0"))
        .startsWith("C:BEGIN T D:22 ")
        .endsWith("Z:E");
  }

  @Test
  void blockThatBeginsWithALockRevealsNoStaleResult() throws IOException {
    commitAfterFreezing("INSERT INTO items VALUES (2, 0); CREATE TABLE later (id int PRIMARY KEY)");
    client.query("BEGIN");
    assertThat(client.query("SELECT id FROM items FOR UPDATE"))
        .isEqualTo("T D:1 D:2 C:SELECT 2 Z:T");
    client.query("ROLLBACK; BEGIN");
    assertThat(client.query("SELECT id FROM later FOR UPDATE")).isEqualTo("T C:SELECT 0 Z:T");
  }

  @Test
  void blockContinuesFromASavepointAfterItsFirstLockFailed() throws IOException {
    commitAfterFreezing("INSERT INTO items VALUES (2, 0)");
    connect().query("BEGIN; SELECT id FROM items WHERE id = 1 FOR UPDATE");
    client.query("BEGIN; SAVEPOINT a");
    assertThat(client.query("SELECT id FROM items FOR UPDATE NOWAIT")).isEqualTo("E:55P03 Z:E");
    assertThat(client.query("ROLLBACK TO a; SELECT count(*) FROM items")).contains("D:2 ");
  }

  @Test
  void retryDoesNotRepeatAnEarlierTransactionOfTheSameQuery() throws IOException {
    client.query("INSERT INTO items VALUES (2, 0)");
    commitAfterFreezing("UPDATE items SET total = 20 WHERE id = 1");
    assertThat(
            client.query(
                "BEGIN; UPDATE items SET total = total + 1 WHERE id = 2; COMMIT; " + INCREMENT))
        .isEqualTo("C:BEGIN C:UPDATE 1 C:COMMIT T D:21 C:UPDATE 1 Z:I");
    assertThat(client.query("SELECT total FROM items WHERE id = 2")).contains("D:1 ");
  }

  @Test
  void chainedTransactionIsNotRepeatedWithItsSuccessor() throws IOException {
    replica.commitFailures.addAll(
        List.of(Optional.empty(), Optional.of(TransactionException.Reason.CONFLICT)));
    client.query("BEGIN; " + INCREMENT + "; COMMIT AND CHAIN; SELECT 1; COMMIT");
    assertThat(replica.commitFailures).isEmpty();
    assertThat(client.query("SELECT total FROM items")).contains("D:11 ");
  }

  @Test
  void retryStartsFromTheSessionsSequenceValues() throws IOException {
    client.query("CREATE SEQUENCE numbers; SELECT nextval('numbers')");
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    client.query("INSERT INTO items VALUES (2, currval('numbers')); SELECT nextval('numbers')");
    assertThat(client.query("SELECT total FROM items WHERE id = 2")).contains("D:1 ");
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.query("SELECT lastval(); " + INCREMENT + "; SELECT nextval('numbers')"))
        .startsWith("T D:3 ")
        .endsWith("D:5 C:SELECT 1 Z:I");
  }

  @Test
  void writeAfterAFlushStartsFromACurrentSnapshot() throws IOException {
    commitAfterFreezing("UPDATE items SET total = 20");
    client.addStatement("SHOW timezone").addMessage('H').readUntil('C');
    assertThat(client.addStatement(INCREMENT).sync()).isEqualTo("1 2 D:21 C:UPDATE 1 Z:I");
  }

  @Test
  void transactionIsRetriedAfterLargeMessagesAndResultsThatPrecedeItsWrite() throws IOException {
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.addStatement(INCREMENT + " -- " + "x".repeat(100_000)).sync())
        .isEqualTo("1 2 D:11 C:UPDATE 1 Z:I");
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.query("BEGIN; SELECT repeat('x', 100000); " + INCREMENT + "; COMMIT"))
        .endsWith("T D:12 C:UPDATE 1 C:COMMIT Z:I");
    assertThat(replica.commitFailures).isEmpty();
  }

  @Test
  void retryRestoresOnlyTheStatementsThatItsTransactionDeallocated() throws IOException {
    client.query("PREPARE earlier AS SELECT 1");
    for (String name : List.of("ALL", "increment")) {
      client.query("PREPARE increment AS " + INCREMENT);
      replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
      assertThat(client.query("EXECUTE increment; DEALLOCATE " + name)).doesNotContain("E:");
      assertThat(client.query("EXECUTE increment")).isEqualTo("E:26000 Z:I");
    }
    client.query("PREPARE other AS SELECT 1");
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.query("BEGIN; DEALLOCATE other; COMMIT; " + INCREMENT)).contains("D:13 ");
    assertThat(client.query("EXECUTE other")).isEqualTo("E:26000 Z:I");
    assertThat(client.query("EXECUTE earlier")).isEqualTo("E:26000 Z:I");
  }

  @Test
  void retryRepeatsItsOwnCursorsAndPreparedStatementsButMovesNoHeldCursor() throws IOException {
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(
            client.query(
                "BEGIN; PREPARE p AS "
                    + INCREMENT
                    + "; DECLARE c CURSOR FOR SELECT 7; FETCH c; CLOSE c; EXECUTE p; COMMIT"))
        .endsWith("T D:7 C:FETCH 1 C:CLOSE CURSOR T D:11 C:UPDATE 1 C:COMMIT Z:I");
    client.query("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 3)");
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.query("FETCH held; EXECUTE p")).startsWith("T D:1 ").endsWith("E:40001 Z:I");
  }

  @Test
  void conflictIsReportedOnceAResultWasSent() throws IOException {
    client.query("BEGIN; " + INCREMENT);
    connect().query(INCREMENT);
    assertThat(client.query("COMMIT")).isEqualTo("E:40001 Z:I");
  }

  @Test
  void onlyReadOnlyTransactionsUseTheMaximumStaleness() throws IOException {
    commitAfterFreezing("UPDATE items SET total = 20");
    assertThat(client.query("SELECT total FROM items")).contains("D:20");
    client.query("SET turnstile.max_staleness = '1h'");
    commitAfterFreezing("UPDATE items SET total = 30");
    assertThat(client.query("SELECT total FROM items")).contains("D:20");
    assertThat(client.query("BEGIN READ ONLY; SELECT total FROM items; COMMIT")).contains("D:20");
    assertThat(client.query("BEGIN; SELECT total FROM items; COMMIT")).contains("D:30");
    commitAfterFreezing("UPDATE items SET total = 40");
    assertThat(client.query("SELECT total FROM items; DELETE FROM items WHERE total = 40"))
        .isEqualTo("T D:40 C:SELECT 1 C:DELETE 1 Z:I");
  }

  private void commitAfterFreezing(String statements) throws IOException {
    replica.freezeLocalSnapshot();
    assertThat(connect().query("BEGIN; " + statements + "; COMMIT")).endsWith("C:COMMIT Z:I");
  }

  @Test
  void implicitTransactionLocksLostAccessesBeforeTheQueryThatPrecedesItsWrite() throws IOException {
    replica.retryLockCallCount.set(0);
    assertThat(client.query("SELECT sum(total) FROM items")).endsWith("C:SELECT 1 Z:I");
    assertThat(replica.retryLockCallCount).hasValue(0);

    assertThat(client.query("SELECT sum(total) FROM items; UPDATE items SET total = 11"))
        .endsWith("C:UPDATE 1 Z:I");
    assertThat(replica.retryLockCallCount).hasValue(2);
  }
}
