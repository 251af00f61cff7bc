package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.TransactionException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A message that waits for its snapshot or its commit has no thread, and can be interrupted. */
final class SuspensionTest extends ServerTestBase {
  enum Read {
    SIMPLE,
    PARSE,
    EXECUTE
  }

  enum Commit {
    SIMPLE_IMPLICIT("C:INSERT 0 1 Z:I"),
    SIMPLE_EXPLICIT("C:COMMIT Z:I"),
    SYNC("C:INSERT 0 1 Z:I"),
    EXECUTE("C:COMMIT Z:I");

    private final String expectedEnd;

    Commit(String expectedEnd) {
      this.expectedEnd = expectedEnd;
    }
  }

  private static final String QUERY = "SELECT total FROM items WHERE id = 1";

  private final CompletableFuture<Boolean> snapshotDelay = new CompletableFuture<>();
  private final CompletableFuture<Void> commitDelay = new CompletableFuture<>();

  @AfterEach
  void endDelays() {
    snapshotDelay.complete(true);
    commitDelay.complete(null);
  }

  @ParameterizedTest
  @EnumSource
  void readWaitsForItsSnapshotWithoutAThread(Read read) throws Exception {
    suspendRead(read);
    assertNoThreadWaits();
    snapshotDelay.complete(true);
    assertThat(client.readUntil('Z')).endsWith("D:10 C:SELECT 1 Z:I");
  }

  @ParameterizedTest
  @EnumSource
  void cancelRequestEndsTheWaitForASnapshot(Read read) throws Exception {
    suspendRead(read);
    sendCancelRequest(client.getCancellationKey());
    assertThat(client.readUntil('Z')).endsWith("E:57014 Z:I");
    snapshotDelay.complete(true);
    assertThat(client.query(QUERY)).isEqualTo("T D:10 C:SELECT 1 Z:I");
  }

  @ParameterizedTest
  @EnumSource
  void statementTimeoutEndsTheWaitForASnapshot(Read read) throws Exception {
    client.query("SET statement_timeout = '300ms'");
    suspendRead(read);
    assertThat(client.readUntil('Z')).endsWith("E:57014 Z:I");
    assertThat(client.getLastError()).contains("statement timeout");
  }

  @ParameterizedTest
  @EnumSource
  void disconnectEndsTheWaitForASnapshot(Read read) throws Exception {
    suspendRead(read);
    client.close();
    waitUntil("the session ends", () -> server.getConnectionCount() == 0);
  }

  /** The failed statement leaves the transaction open, and with it any unused snapshot. */
  @Test
  void snapshotOfACanceledStatementIsNotUsedByTheNext() throws Exception {
    client.query("BEGIN; SAVEPOINT s");
    suspendRead(Read.SIMPLE);
    sendCancelRequest(client.getCancellationKey());
    assertThat(client.readUntil('Z')).isEqualTo("E:57014 Z:E");
    snapshotDelay.complete(true);
    connect().query("UPDATE items SET total = 11");
    assertThat(client.query("ROLLBACK TO s; " + QUERY)).contains("D:11");
  }

  @ParameterizedTest
  @EnumSource
  void commitsWaitWithoutThreads(Commit commit) throws Exception {
    List<WireClient> writers = new ArrayList<>();
    for (int id = 2; id < 12; id++) {
      writers.add(connect());
      suspendCommit(writers.getLast(), commit, id);
    }
    assertNoThreadWaits();
    commitDelay.complete(null);
    for (WireClient writer : writers) {
      assertThat(writer.readUntil('Z')).endsWith(commit.expectedEnd);
    }
  }

  @ParameterizedTest
  @EnumSource
  void submittedCommitSucceedsDespiteCancelRequestAndTimeout(Commit commit) throws Exception {
    client.query("SET statement_timeout = '1s'");
    suspendCommit(client, commit, 2);
    sendCancelRequest(client.getCancellationKey());
    var _ = commitDelay.completeOnTimeout(null, 1100, TimeUnit.MILLISECONDS);
    assertThat(client.readUntil('Z')).endsWith(commit.expectedEnd);
  }

  @ParameterizedTest
  @EnumSource
  void terminatedSessionReportsItsSubmittedCommit(Commit commit) throws Exception {
    WireClient target = connect();
    suspendCommit(target, commit, 2);
    client.query("SELECT pg_terminate_backend(" + (target.getCancellationKey() >>> 32) + ")");
    commitDelay.complete(null);
    assertThat(target.readUntil('E')).endsWith(commit.expectedEnd + " E:57P01");
  }

  @ParameterizedTest
  @EnumSource
  void drainWaitsForASubmittedCommit(Commit commit) throws Exception {
    WireClient writer = connect();
    suspendCommit(writer, commit, 2);
    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ofMinutes(1)));
    assertThat(client.readUntil('E')).isEqualTo("E:57P01");
    commitDelay.complete(null);
    assertThat(writer.readUntil('E')).endsWith(commit.expectedEnd + " E:57P01");
    drainer.join();
  }

  @Test
  void repeatedTransactionSuspendsItsCommitAgain() throws Exception {
    replica.commitFailures.add(Optional.of(Reason.DEADLOCK));
    suspendCommit(client, Commit.SYNC, 2);
    assertNoThreadWaits();
    commitDelay.complete(null);
    assertThat(client.readUntil('Z')).isEqualTo("1 2 C:INSERT 0 1 Z:I");
  }

  @Test
  void inputThatArrivesDuringASuspensionIsHandledAfterIt() throws Exception {
    suspendCommit(client, Commit.SYNC, 2);
    client.addMessage('Q', "SELECT max(id) FROM items").send();
    // The check for a disconnect reads the query ahead meanwhile.
    var _ = commitDelay.completeOnTimeout(null, 400, TimeUnit.MILLISECONDS);
    assertThat(client.readUntil('Z')).endsWith("C:INSERT 0 1 Z:I");
    assertThat(client.readUntil('Z')).isEqualTo("T D:2 C:SELECT 1 Z:I");
  }

  private void suspendRead(Read read) throws Exception {
    if (read == Read.EXECUTE) {
      client.addParse("query", QUERY).sync();
    }
    replica.outageEnd = snapshotDelay;
    WireClient request =
        switch (read) {
          case SIMPLE -> client.addMessage('Q', QUERY);
          case PARSE -> client.addStatement(QUERY).addMessage('S');
          case EXECUTE -> client.addBind("", "query").addMessage('E', "", 0).addMessage('S');
        };
    request.send();
    waitUntil("the snapshot is requested", () -> snapshotDelay.getNumberOfDependents() > 0);
  }

  private void suspendCommit(WireClient writer, Commit commit, int id) throws Exception {
    int previousCount = commitDelay.getNumberOfDependents();
    replica.commitDelay = commitDelay;
    addCommit(writer, commit, "INSERT INTO items VALUES (" + id + ", 0)").send();
    waitUntil("the commit is durable", () -> commitDelay.getNumberOfDependents() > previousCount);
  }

  private static WireClient addCommit(WireClient writer, Commit commit, String write)
      throws IOException {
    return switch (commit) {
      case SIMPLE_IMPLICIT -> writer.addMessage('Q', write);
      case SIMPLE_EXPLICIT -> writer.addMessage('Q', "BEGIN; " + write + "; COMMIT");
      case SYNC -> writer.addStatement(write).addMessage('S');
      case EXECUTE ->
          writer.addStatement("BEGIN").addStatement(write).addStatement("COMMIT").addMessage('S');
    };
  }

  private static void assertNoThreadWaits() throws InterruptedException {
    waitUntil(
        "no thread is inside a connection",
        () ->
            Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .noneMatch(frame -> frame.getClassName().equals(Connection.class.getName())));
  }
}
