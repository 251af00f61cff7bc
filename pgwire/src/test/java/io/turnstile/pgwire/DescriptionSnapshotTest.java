package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transaction.TransactionException;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that precede a transaction's first statement do not fix its snapshot. */
final class DescriptionSnapshotTest extends ServerTestBase {
  private static final String READ_TOTAL = "SELECT total FROM items";
  private static final String INCREMENT = "UPDATE items SET total = total + 1 RETURNING total";

  @Test
  void preparedStatementSeesALaterCommit() throws IOException {
    prepareStatement(READ_TOTAL);
    connect().query(INCREMENT);
    assertThat(client.addBind("", "s").addMessage('E', "", 0).sync())
        .isEqualTo("2 D:11 C:SELECT 1 Z:I");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; ", "BEGIN ISOLATION LEVEL REPEATABLE READ; "})
  void otherQuerySeesALaterCommit(String prefix) throws IOException {
    prepareStatement(INCREMENT);
    connect().query(INCREMENT);
    assertThat(client.query(prefix + READ_TOTAL)).contains("D:11 ");
  }

  @Test
  void boundPortalSurvivesAndSeesALaterCommit() throws IOException {
    client.addParse("s", READ_TOTAL).addBind("p", "s").addMessage('H').readUntil('2');
    connect().query(INCREMENT);
    assertThat(client.addMessage('E', "p", 0).sync()).isEqualTo("D:11 C:SELECT 1 Z:I");
  }

  @Test
  void statementWhoseParseWasNotFlushedSeesALaterCommit() throws Exception {
    replica.requestedFreshness.clear();
    client.addParse("s", READ_TOTAL).send();
    waitUntil("Parse takes a snapshot", () -> !replica.requestedFreshness.isEmpty());
    connect().query(INCREMENT);
    assertThat(client.addBind("", "s").addMessage('E', "", 0).sync())
        .isEqualTo("1 2 D:11 C:SELECT 1 Z:I");
  }

  @Test
  void preparedWriteIsRetried() throws IOException {
    prepareStatement(INCREMENT);
    replica.commitFailures.add(Optional.of(TransactionException.Reason.CONFLICT));
    assertThat(client.addBind("", "s").addMessage('E', "", 0).sync())
        .isEqualTo("2 D:11 C:UPDATE 1 Z:I");
    assertThat(replica.commitFailures).isEmpty();
  }

  @Test
  void flushAfterAStatementKeepsItsTransaction() throws IOException {
    client.addStatement(INCREMENT).addMessage('H').readUntil('C');
    prepareStatement(READ_TOTAL);
    assertThat(client.addStatement("SELECT 1 / 0").sync()).endsWith("E:22012 Z:I");
    assertThat(client.query(READ_TOTAL)).contains("D:10 ");
  }

  /** Sends the messages of asyncpg's {@code prepare}. */
  private void prepareStatement(String text) throws IOException {
    assertThat(client.addParse("s", text).addMessage('D', 'S', "s").addMessage('H').readUntil('T'))
        .isEqualTo("1 t T");
  }
}
