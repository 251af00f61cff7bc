package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a connection retains between statements is charged to a budget. */
final class RetainedStateTest extends ServerTestBase {
  private static final int VALUE_LENGTH = 1 << 20;
  private static final String LARGE_QUERY = "SELECT length('" + "x".repeat(VALUE_LENGTH) + "')";

  @AfterEach
  void checkThatQueryMemoryIsReleased() throws Exception {
    client.close();
    waitUntil("the query memory is released", () -> queryMemory.getUsedBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "FOR UPDATE SKIP LOCKED"})
  void cursorIsChargedForParametersThatAreInNoRow(String clause) throws IOException {
    client.query("BEGIN");
    client.addParse(
        "", "DECLARE c CURSOR FOR SELECT id FROM items WHERE $1::bytea <> '' " + clause);
    String value = "x".repeat(VALUE_LENGTH);
    client.addMessage(
        'B', "", "", (short) 1, (short) 1, (short) 1, VALUE_LENGTH + 1, value, (short) 0);
    assertThat(client.addMessage('E', "", 0).sync()).endsWith("C:DECLARE CURSOR Z:T");
    assertThat(queryMemory.getUsedBytes()).isGreaterThan(VALUE_LENGTH);
  }

  @Test
  void portalIsChargedForTheArgumentsOfExecute() throws IOException {
    client.query("BEGIN; PREPARE s(text) AS SELECT generate_series(1, 5) WHERE $1 <> ''");
    client.addParse("", "EXECUTE s(repeat('x', " + VALUE_LENGTH + "))").addBind("p", "");
    assertThat(client.addMessage('E', "p", 1).sync()).endsWith("D:1 s Z:T");
    assertThat(queryMemory.getUsedBytes()).isGreaterThan(VALUE_LENGTH);
  }

  @Test
  void suspendedPortalsOfManySessionsLeaveAQuarterOfTheQueryMemory() throws IOException {
    List<WireClient> idleClients = new ArrayList<>();
    String reply = "";
    while (!reply.contains("E:")) {
      WireClient idle = connect();
      idleClients.add(idle);
      idle.query("BEGIN; PREPARE s(text) AS SELECT generate_series(1, 5) WHERE $1 <> ''");
      idle.addParse("", "EXECUTE s(repeat('x', " + 4 * VALUE_LENGTH + "))").addBind("p", "");
      reply = idle.addMessage('E', "p", 1).sync();
    }
    long usedBytes = queryMemory.getUsedBytes();
    for (WireClient idle : idleClients) {
      idle.close();
    }
    assertThat(reply).contains("E:53200");
    assertThat(usedBytes).isLessThanOrEqualTo(queryMemory.getLimitBytes() / 4 * 3);
  }

  @Test
  void statementIsChargedOnceUntilItsLastPortalIsClosed() throws Exception {
    client.query("BEGIN");
    client.addParse("s", LARGE_QUERY).addBind("p", "s").addBind("q", "s").sync();
    assertThat(server.getUsedMemoryBytes()).isBetween(3L * VALUE_LENGTH, 5L * VALUE_LENGTH);
    client.addMessage('C', 'S', "s").addMessage('C', 'P', "p").sync();
    assertThat(server.getUsedMemoryBytes()).isBetween(3L * VALUE_LENGTH, 5L * VALUE_LENGTH);
    client.addMessage('C', 'P', "q").sync();
    assertThat(server.getUsedMemoryBytes()).isZero();
  }

  @Test
  void finishedPortalDoesNotBlockTheNextLargeStatement() throws IOException {
    String query = "SELECT length('" + "x".repeat(MEMORY_LIMIT_BYTES / 8) + "')";
    client.query("BEGIN");
    assertThat(client.addStatement(query).sync()).endsWith("C:SELECT 1 Z:T");
    assertThat(client.addStatement(query).sync()).endsWith("C:SELECT 1 Z:T");
  }

  @Test
  void closedStatementIsChargedWhileARetryCanRestoreIt() throws Exception {
    client.addParse("s", LARGE_QUERY).sync();
    client.addStatement("SET application_name = 'test'");
    client.addMessage('C', 'S', "s").addStatement("INSERT INTO items VALUES (2, 0)").send();
    waitUntil("the insert runs", () -> replica.openTransactionCount.get() == 1);
    assertThat(server.getUsedMemoryBytes()).isGreaterThan(3L * VALUE_LENGTH);
    assertThat(client.sync()).endsWith("C:INSERT 0 1 Z:I");
    assertThat(server.getUsedMemoryBytes()).isZero();
  }

  @Test
  void portalsThatAWriteStartsShareOneAllowance() throws IOException {
    client.query("BEGIN");
    client.addParse("s", "SELECT '" + "x".repeat(50_000) + "'");
    for (int index = 0; index < 100; index++) {
      client.addBind("p" + index, "s");
    }
    client.sync();
    assertThat(client.query("INSERT INTO items VALUES (2, 0)")).endsWith("Z:T");
    assertThat(queryMemory.getUsedBytes()).isGreaterThan(99 * 50_000);
  }

  @Test
  void settingsAreChargedAndStayUnchangedIfThatFails() throws IOException {
    for (int index = 0; index < 200; index++) {
      client.query("SET app.name" + index + " = '" + "x".repeat(1000) + "'");
    }
    assertThat(queryMemory.getUsedBytes()).isGreaterThan(200 * 1000);
    long freeBytes = queryMemory.getLimitBytes() - queryMemory.getUsedBytes();
    assertThat(queryMemory.tryReserve(freeBytes)).isTrue();
    String reply = "";
    int index = 200;
    for (; index < 250 && !reply.contains("53200"); index++) {
      reply = client.query("SET app.name" + index + " = '" + "x".repeat(1000) + "'");
    }
    queryMemory.release(freeBytes);
    assertThat(reply).contains("53200");
    assertThat(client.query("SHOW app.name" + (index - 1))).contains("42704");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT|DISCARD ALL", "COMMIT|RESET ALL", "RESET ALL|COMMIT", "ROLLBACK"})
  void chargeForSettingsEndsWithTheTransactionThatDiscardsThem(String commands) throws IOException {
    client.query("BEGIN");
    for (int index = 0; index < 200; index++) {
      client.query("SET app.name" + index + " = '" + "x".repeat(1000) + "'");
    }
    for (String command : commands.split("\\|", -1)) {
      assertThat(queryMemory.getUsedBytes()).isGreaterThan(200 * 1000);
      assertThat(client.query(command)).doesNotContain("E:");
    }
    // The session keeps the 200 names.
    assertThat(queryMemory.getUsedBytes()).isLessThan(200 * 128);
  }

  @Test
  void holdableCursorDoesNotRetainItsTransaction() throws Exception {
    client.query("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 3)");
    assertThat(client.query("FETCH 1 c")).contains("D:1 ");
    WeakReference<?> transaction = replica.lastTransaction;
    client.query("COMMIT");
    waitUntilCollected(transaction);
    assertThat(client.query("FETCH ALL c")).endsWith("D:2 D:3 C:FETCH 2 Z:I");
  }

  @Test
  void finishedPortalsDoNotRetainTheirPlans() throws Exception {
    client.query("BEGIN");
    client.addParse("s", LARGE_QUERY).sync();
    long initialBytes = measureLiveBytes();
    for (int index = 0; index < 200; index++) {
      client.addBind("p" + index, "s").addMessage('E', "p" + index, 0);
    }
    assertThat(client.sync()).endsWith("C:SELECT 1 Z:T");
    assertThat(measureLiveBytes() - initialBytes).isLessThan(100L * VALUE_LENGTH);
  }

  private static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void waitUntilCollected(WeakReference<?> reference) throws InterruptedException {
    waitUntil(
        "the object is collected",
        () -> {
          System.gc();
          return reference.refersTo(null);
        });
  }
}
