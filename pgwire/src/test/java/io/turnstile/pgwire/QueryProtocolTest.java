package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class QueryProtocolTest extends ServerTestBase {

  @Test
  void simpleQueryIsOneTransaction() throws IOException {
    assertThat(client.query("INSERT INTO items VALUES (2, 0); SELECT 1 / 0; SELECT 2"))
        .matches("C:INSERT 0 1 (T )?E:22012 Z:I");
    assertThat(client.query("SELECT count(*), ';' FROM items; -- ;\n;"))
        .isEqualTo("T D:1,; C:SELECT 1 Z:I");
    assertThat(client.query(" ; ")).isEqualTo("I Z:I");
    assertThat(client.query("DELETE FROM items; SELEC")).isEqualTo("E:42601 Z:I");
  }

  @Test
  void sendsIntegersOfEveryLengthAsText() throws IOException {
    String values = "0,-1,9,10,-10,99,100,2147483647,9223372036854775807,-9223372036854775808";
    assertThat(client.query("SELECT " + values.replaceAll("([-0-9]+)", "'$1'::int8") + ", 7::int2"))
        .contains("D:" + values + ",7 ");
    assertThat(client.query("SELECT " + "1234567890,".repeat(1000) + "'x'"))
        .contains("D:" + "1234567890,".repeat(1000) + "x ");
  }

  @Test
  void errorDiscardsMessagesUntilSync() throws IOException {
    client
        .addStatement("DELETE FROM items")
        .addStatement("SELECT missing")
        .addStatement("SELECT 1");
    assertThat(client.sync()).isEqualTo("1 2 C:DELETE 1 E:42703 Z:I");
    assertThat(client.addStatement("SELECT id FROM items").sync())
        .isEqualTo("1 2 D:1 C:SELECT 1 Z:I");
  }

  @Test
  void savepointEndsTheFailedStateAndRestoresSettings() throws IOException {
    client.query("BEGIN; SAVEPOINT a; DELETE FROM items; SET application_name = 'x'");
    assertThat(client.query("SELECT missing")).isEqualTo("E:42703 Z:E");
    assertThat(client.query("SELECT 1")).isEqualTo("E:25P02 Z:E");
    assertThat(client.query("ROLLBACK TO b")).isEqualTo("E:3B001 Z:E");
    assertThat(client.query("ROLLBACK TO a; SHOW application_name; SELECT id FROM items"))
        .isEqualTo("C:ROLLBACK T D: C:SHOW T D:1 C:SELECT 1 Z:T");
    assertThat(client.query("DELETE FROM items; RELEASE a; RELEASE a")).endsWith("E:3B001 Z:E");
    assertThat(client.query("COMMIT; SELECT id FROM items"))
        .isEqualTo("C:ROLLBACK T D:1 C:SELECT 1 Z:I");
  }

  @Test
  void settingsHaveTheirScope() throws IOException {
    client.query("SET statement_timeout = 60000; BEGIN; SET LOCAL statement_timeout = '5s'");
    assertThat(client.query("SHOW statement_timeout; COMMIT; SHOW statement_timeout"))
        .contains("D:5s", "D:1min");
    assertThat(
            client.query(
                "SET TIME ZONE 'America/New_York'; SELECT '2024-03-09 12:00'::timestamptz + interval '1 day'"))
        .contains("D:2024-03-10 12:00:00-04");
    assertThat(client.query("RESET ALL; SHOW timezone")).contains("D:UTC");
    assertThat(client.query("SET nonsense = 1")).isEqualTo("E:42704 Z:I");
    assertThat(client.query("SET datestyle = german")).isEqualTo("E:0A000 Z:I");
    assertThat(client.query("SET turnstile.max_staleness = 'soon'")).isEqualTo("E:22023 Z:I");
  }

  @Test
  void readOnlyTransactionRefusesWrites() throws IOException {
    assertThat(client.query("BEGIN READ ONLY; COMMIT AND CHAIN; DELETE FROM items"))
        .endsWith("E:25006 Z:E");
    client.query("ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");
    assertThat(client.query("DELETE FROM items")).isEqualTo("E:25006 Z:I");
    assertThat(client.query("BEGIN READ WRITE; DELETE FROM items; COMMIT")).contains("C:DELETE 1");
  }

  @Test
  void suspendedPortalDoesNotSeeLaterWritesAndEndsWithItsTransaction() throws IOException {
    client.query("BEGIN; INSERT INTO items VALUES (2, 20), (3, 30)");
    client.addParse("s", "SELECT total FROM items ORDER BY id").addBind("p", "s");
    assertThat(client.addMessage('E', "p", 1).sync()).isEqualTo("1 2 D:10 s Z:T");
    client.query("UPDATE items SET total = 0");
    assertThat(client.addMessage('E', "p", 5).sync()).isEqualTo("D:20 D:30 C:SELECT 2 Z:T");
    client.query("COMMIT");
    assertThat(client.addMessage('E', "p", 1).sync()).isEqualTo("E:34000 Z:I");
  }

  @Test
  void rollbackToASavepointClosesOnlyThePortalsBoundAfterIt() throws IOException {
    client.query("BEGIN");
    client.addParse("all", "SELECT id FROM items").addBind("before", "all").sync();
    client.query("SAVEPOINT step; INSERT INTO items VALUES (2, 20)");
    assertThat(client.addBind("after", "all").addMessage('E', "after", 1).sync())
        .isEqualTo("2 D:1 s Z:T");
    assertThat(client.addStatement("ROLLBACK TO step").sync()).isEqualTo("1 2 C:ROLLBACK Z:T");
    assertThat(client.addMessage('E', "before", 0).sync()).isEqualTo("D:1 C:SELECT 1 Z:T");
    assertThat(client.addMessage('E', "after", 1).sync()).isEqualTo("E:34000 Z:E");
    assertThat(client.addMessage('D', 'S', "all").sync()).isEqualTo("E:25P02 Z:E");
  }

  @Test
  void simpleQueryRemovesTheUnnamedStatementAndDeallocateAllDoesNot() throws IOException {
    client.addParse("", "SELECT 1").addParse("deallocate", "DEALLOCATE ALL");
    client.addBind("", "deallocate").addMessage('E', "", 0);
    assertThat(client.addBind("", "").sync()).isEqualTo("1 1 2 C:DEALLOCATE ALL 2 Z:I");
    client.query("SELECT 2");
    assertThat(client.addBind("", "").sync()).isEqualTo("E:26000 Z:I");
  }

  @Test
  void acceptsAStartupMessageThatDeclinesReplication() throws IOException {
    WireClient other = openSocket();
    other.addUntypedMessage(
        WireClient.PROTOCOL_VERSION, "user", "turnstile", "replication", "false", "");
    assertThat(other.readUntil('Z')).isEqualTo("R Z:I");
  }

  @Test
  void portalExecutesItsWriteOnce() throws IOException {
    client.query("BEGIN");
    assertThat(
            client.addStatement("UPDATE items SET total = total + 1").addMessage('E', "", 0).sync())
        .isEqualTo("1 2 C:UPDATE 1 E:55000 Z:E");
  }

  @Test
  void preparedStatementDetectsAChangedResultType() throws IOException {
    assertThat(client.addParse("s", "SELECT * FROM items").addMessage('D', 'S', "s").sync())
        .isEqualTo("1 t T Z:I");
    assertThat(client.addParse("s", "SELECT 1").sync()).isEqualTo("E:42P05 Z:I");
    client.query("ALTER TABLE items ADD COLUMN extra text");
    assertThat(client.addBind("", "s").addMessage('E', "", 0).sync()).isEqualTo("2 E:0A000 Z:I");
    client.query("DEALLOCATE s");
    assertThat(client.addBind("", "s").sync()).isEqualTo("E:26000 Z:I");
  }

  @Test
  void copyIsAtomic() throws IOException {
    byte[] rows = "2\t20\n3\t\\N\n".getBytes(StandardCharsets.UTF_8);
    assertThat(client.addMessage('Q', "COPY items FROM STDIN").readUntil('G')).isEqualTo("G");
    assertThat(client.addMessage('d', rows).addMessage('f', "stop").readUntil('Z'))
        .isEqualTo("E:57014 Z:I");
    client
        .addMessage('Q', "COPY items FROM STDIN")
        .addMessage('d', rows)
        .addMessage('d', rows)
        .addMessage('d', rows)
        .addMessage('c');
    assertThat(client.readUntil('Z')).isEqualTo("G E:23505 Z:I");
    client
        .addStatement("COPY items FROM STDIN")
        .addMessage('S')
        .addMessage('d', rows)
        .addMessage('c');
    assertThat(client.sync()).isEqualTo("1 2 G C:COPY 2 Z:I");
    assertThat(
            client.query("COPY (SELECT * FROM items ORDER BY id) TO STDOUT (FORMAT csv, HEADER)"))
        .isEqualTo("H d:id,total d:1,10 d:2,20 d:3, c C:COPY 3 Z:I");
  }

  @Test
  void statementTimeoutEndsWaitsAndLoops() throws IOException {
    client.query("SET statement_timeout = '50ms'");
    assertThat(client.query("SELECT pg_sleep(1000)")).endsWith("E:57014 Z:I");
    assertThat(client.query("SELECT count(*) FROM generate_series(1, 1000000000000)"))
        .endsWith("E:57014 Z:I");
    assertThat(client.query("COPY items FROM STDIN")).isEqualTo("G E:57014 Z:I");
  }

  @Test
  void cancelRequestNeedsTheKeyAndAffectsOnlyTheRunningStatement() throws Exception {
    sendCancelRequest(client.getCancellationKey());
    assertThat(client.addMessage('Q', "COPY items FROM STDIN").readUntil('G')).isEqualTo("G");
    sendCancelRequest(client.getCancellationKey() + 1);
    assertThat(client.addMessage('c').readUntil('Z')).isEqualTo("C:COPY 0 Z:I");
    client.addMessage('Q', "SELECT pg_sleep(1000)").send();
    waitUntil("the statement runs", () -> replica.openTransactionCount.get() == 1);
    sendCancelRequest(client.getCancellationKey());
    assertThat(client.readUntil('Z')).endsWith("E:57014 Z:I");
    assertThat(client.query("SELECT 1")).contains("D:1");
  }

  @Test
  void closedReadGateRefusesConnectionsAndStatements() throws IOException {
    client.query("BEGIN; SELECT 1");
    replica.notServingReason = Optional.of("joining");
    assertThat(openSocket().logIn()).isEqualTo("E:57P03 closed");
    assertThat(client.query("SELECT 1")).isEqualTo("E:57P03 Z:E");
    assertThat(client.query("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");
  }

  @Test
  void idleTimeoutEndsOnlyASessionThatIsIdleInATransaction() throws IOException {
    WireClient outside = connect();
    outside.query("SET idle_in_transaction_session_timeout = 1");
    assertThat(
            client.query(
                "SET idle_in_transaction_session_timeout = 1; BEGIN; DELETE FROM items; SELECT pg_sleep(0.05)"))
        .endsWith("Z:T");
    assertThat(client.readUntil('Z')).isEqualTo("E:25P03 closed");
    assertThat(outside.query("SELECT count(*) FROM items")).contains("D:1 ");
  }

  @Test
  void drainLetsOpenTransactionsFinish() throws Exception {
    WireClient idle = connect();
    client.query("BEGIN; DELETE FROM items");
    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ofMinutes(1)));
    assertThat(idle.readUntil('Z')).isEqualTo("E:57P01 closed");
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(client.readUntil('Z')).isEqualTo("E:57P01 closed");
    drainer.join();
  }

  @Test
  void drainServesConnectionsUntilTheirDeclaredLifetimeEnds() throws Exception {
    WireClient pooled = openSocket();
    WireClient longLived = openSocket();
    assertThat(logInWithLifetime(pooled, "30s")).isEqualTo("R Z:I");
    assertThat(logInWithLifetime(longLived, "1800s")).isEqualTo("R Z:I");
    assertThat(logInWithLifetime(openSocket(), "soon")).isEqualTo("R E:22023 closed");
    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ZERO));
    assertThat(longLived.readUntil('Z')).isEqualTo("E:57P01 closed");
    assertThat(pooled.query("DELETE FROM items")).isEqualTo("C:DELETE 1 Z:I");
    pooled.close();
    drainer.join();
  }

  @Test
  void drainLetsAClientThatHasConnectedLogIn() throws Exception {
    WireClient pooled = openSocket();
    int port = server.getPort();
    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ZERO));
    while (isListening(port)) {
      Thread.sleep(1);
    }
    assertThat(logInWithLifetime(pooled, "30s")).isEqualTo("R Z:I");
    assertThat(pooled.query("DELETE FROM items")).isEqualTo("C:DELETE 1 Z:I");
    pooled.close();
    drainer.join();
  }

  private static boolean isListening(int port) throws IOException {
    try (var _ = new WireClient(port)) {
      return true;
    } catch (SocketException _) {
      return false;
    }
  }

  @Test
  void resettingAllSettingsKeepsTheDeclaredLifetime() throws Exception {
    client.query("SET turnstile.connection_lifetime = '30s'");
    client.query("RESET ALL");
    client.query("DISCARD ALL");
    assertThat(client.query("SHOW turnstile.connection_lifetime")).contains("D:30s ");
    client.query("RESET turnstile.connection_lifetime");
    assertThat(client.query("SHOW turnstile.connection_lifetime")).contains("D:0 ");
  }

  @Test
  void concurrentIndexBuildAcceptsALateSyncOrAFlush() throws Exception {
    client.addStatement("CREATE INDEX CONCURRENTLY ON items (total)").send();
    // The node gives no sign that it waits. A shorter delay could only make the test pass.
    Thread.sleep(200);
    assertThat(client.sync()).isEqualTo("1 2 C:CREATE INDEX Z:I");

    client
        .addParse("s", "SELECT * FROM items")
        .addStatement("CREATE INDEX CONCURRENTLY ON items (total)");
    assertThat(client.addMessage('H').readUntil('C')).isEqualTo("1 1 2 C:CREATE INDEX");
    assertThat(client.sync()).isEqualTo("Z:I");
  }

  @Test
  void indexBuildThatAnotherStatementFollowsStaysAtomic() throws Exception {
    client.addStatement("CREATE INDEX totals ON items (total)").addMessage('H').readUntil('C');
    assertThat(client.addStatement("SELECT 1 / 0").sync()).endsWith("E:22012 Z:I");
    assertThat(client.query("DROP INDEX totals")).isEqualTo("E:42704 Z:I");
  }

  @Test
  void preparedLiteralKeepsTheTimeZoneOfItsParse() throws Exception {
    client.addParse("s", "SELECT timestamptz '2030-01-01 20:00' AT TIME ZONE 'UTC'").sync();
    client.query("SET TIME ZONE 'America/New_York'");
    assertThat(client.addBind("", "s").addMessage('E', "", 0).sync())
        .contains("D:2030-01-01 20:00:00 ");
  }

  @Test
  void cancelRequestBetweenShortWritesEndsTheirBatch() throws Exception {
    long key = client.getCancellationKey();
    replica.setCommitListener(() -> sessions.getRegistry().cancelStatement(key).join());
    assertThat(
            client.query(
                "BEGIN; UPDATE items SET total = 11; COMMIT; UPDATE items SET total = 12 WHERE id = 1"))
        .isEqualTo("C:BEGIN C:UPDATE 1 C:COMMIT E:57014 Z:I");
  }

  @Test
  void cancelRequestAfterAFlushHasNoEffect() throws Exception {
    client.addStatement("SELECT 1").addMessage('H').readUntil('C');
    sendCancelRequest(client.getCancellationKey());
    assertThat(client.addStatement("SELECT 2").sync()).isEqualTo("1 2 D:2 C:SELECT 1 Z:I");
  }

  @Test
  void copyNamesTheColumnOfAValueThatIsTooLong() throws Exception {
    client.query("CREATE TABLE codes (code varchar(2))");
    client.addMessage('Q', "COPY codes FROM STDIN").addMessage('d', 'a', 'b', 'c', '\n');
    assertThat(client.addMessage('c').readUntil('Z')).isEqualTo("G E:22001 Z:I");
    assertThat(client.getLastError()).contains("COPY codes, line 1, column code");
  }

  /** Each new idle period restarts the timeout after which the transaction yields its locks. */
  @Test
  void clientThatStallsInCopyStaysInOneIdlePeriod() throws Exception {
    client.query("BEGIN; UPDATE items SET total = 0");
    client.addMessage('Q', "COPY items FROM STDIN").readUntil('G');
    int initialCount = replica.idlePeriodCount.get();
    // Several polls of the socket. Fewer could only make the test pass.
    Thread.sleep(700);
    assertThat(replica.idlePeriodCount.get() - initialCount).isLessThanOrEqualTo(1);
  }

  private static String logInWithLifetime(WireClient connection, String lifetime) throws Exception {
    String options = "-c turnstile.connection_lifetime=" + lifetime;
    return connection
        .addUntypedMessage(3 << 16, "user", "turnstile", "options", options, "")
        .readUntil('Z');
  }
}
