package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that retries a locking query on one connection does not starve. */
final class LockingRetryTest extends ServerTestBase {
  private static final int MAX_ATTEMPT_COUNT = 2;

  private WireClient writer;

  @BeforeEach
  void connectWriter() throws IOException {
    writer = connect();
    writer.query("INSERT INTO items SELECT g, 10 FROM generate_series(2, 9) g");
    writer.query("SET lock_timeout = 100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
DECLARE c CURSOR FOR SELECT id FROM items FOR UPDATE; FETCH 1 c | UPDATE items SET total = 0 WHERE id = 1 + %d | FETCH ALL c
SELECT id FROM items LIMIT 100 FOR UPDATE SKIP LOCKED           | INSERT INTO items VALUES (10 + %d, 0)        | SELECT 1
""")
  void secondAttemptMakesTheWriterWait(String query, String write, String lastQuery)
      throws IOException {
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      assertThat(client.query("BEGIN; " + query)).endsWith("Z:T");
      String writeReply = writer.query(write.formatted(attempt));
      String reply = client.query(lastQuery + "; UPDATE items SET total = 11 WHERE id = 1; COMMIT");
      client.query("ROLLBACK");
      boolean isLast = attempt == MAX_ATTEMPT_COUNT;
      assertThat(writeReply).contains(isLast ? "E:55P03" : "C:");
      assertThat(reply).contains(isLast ? "C:COMMIT" : "E:40001");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
SELECT total FROM items WHERE id = 8 | NOWAIT      | E:55P03
SELECT total FROM items WHERE id = 8 | SKIP LOCKED | D:2
''                                   | NOWAIT      | E:55P03
''                                   | SKIP LOCKED | D:2
""")
  void retryThatRefusesToWaitDoesNotQueueForItsLostRow(
      String firstQuery, String waitPolicy, String expectedReply) throws IOException {
    String claim =
        "BEGIN; %s; SELECT id FROM items ORDER BY id LIMIT 1 FOR UPDATE %s"
            .formatted(firstQuery, waitPolicy);
    assertThat(client.query(claim)).endsWith("Z:T");
    client.query("SELECT total FROM items WHERE id = 9");
    writer.query("UPDATE items SET total = 0 WHERE id = 9");
    assertThat(client.query("UPDATE items SET total = 11 WHERE id = 1; COMMIT"))
        .contains("E:40001");
    client.query("ROLLBACK; SET statement_timeout = '5s'");
    assertThat(writer.query("BEGIN; SELECT id FROM items WHERE id = 1 FOR UPDATE")).endsWith("Z:T");

    assertThat(client.query(claim)).contains(expectedReply);
  }

  @Test
  void discardAllEndsTheRetry() throws IOException {
    String read = "BEGIN; SELECT total FROM items WHERE id = 9";
    client.query(read);
    writer.query("UPDATE items SET total = 0 WHERE id = 9");
    assertThat(client.query("UPDATE items SET total = 11 WHERE id = 1; COMMIT"))
        .contains("E:40001");
    client.query("ROLLBACK");
    client.query("DISCARD ALL");

    assertThat(client.query(read)).endsWith("Z:T");

    assertThat(writer.query("UPDATE items SET total = 1 WHERE id = 9")).contains("C:UPDATE 1");
  }

  /** PostgreSQL commits, because the producer reads nothing that the worker writes. */
  @Test
  void workerWithAShortBatchCommitsBesideAProducer() throws IOException {
    assertThat(client.query("BEGIN; SELECT id FROM items LIMIT 10 FOR UPDATE SKIP LOCKED"))
        .endsWith("C:SELECT 9 Z:T");
    connect().query("INSERT INTO items VALUES (10, 0)");
    String reply = client.query("DELETE FROM items WHERE id = 1; COMMIT");
    KnownIssue.expectFailure(() -> assertThat(reply).endsWith("C:COMMIT Z:I"));
    assertThat(reply).contains("E:40001");
  }
}
