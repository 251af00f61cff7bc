package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Oversized and malformed input gets an error, and leaves the server usable. */
final class LimitsTest extends ServerTestBase {
  @Test
  void refusesConnectionsAboveTheLimit() throws Exception {
    while (server.getConnectionCount() < MAX_CONNECTION_COUNT) {
      connect();
    }
    assertThat(openSocket().logIn()).isEqualTo("R E:53300 closed");
    assertThat(server.getRefusedConnectionCount()).isOne();
    client.close();
    waitUntil("a connection ends", () -> server.getConnectionCount() < MAX_CONNECTION_COUNT);
    connect();
  }

  @Test
  void refusesALargeMessageBeforeItsBodyArrives() throws IOException {
    Map<Integer, String> errorsBySize =
        Map.of(
            MessageDecoder.MAX_MESSAGE_BYTES + 1, "E:54000 Z:I", MEMORY_LIMIT_BYTES, "E:53200 Z:I");
    for (var entry : errorsBySize.entrySet()) {
      assertThat(client.addBytes('Q', entry.getKey() + 4).readUntil('Z'))
          .isEqualTo(entry.getValue());
      assertThat(
              client
                  .addBytes(new byte[entry.getKey()])
                  .query("SELECT length('" + "x".repeat(2 << 20) + "')"))
          .contains("D:2097152");
    }
  }

  @Test
  void limitsPreparedStatementsByCountAndMemory() throws IOException {
    for (int index = 0; index < 10_000; index++) {
      assertThat(client.addParse("s" + index, "SHOW timezone").sync()).isEqualTo("1 Z:I");
    }
    assertThat(client.addParse("extra", "SELECT 1").sync()).isEqualTo("E:54000 Z:I");
    client.query("DISCARD ALL");
    String largeText = "SELECT '" + "x".repeat(2 << 20) + "'";
    assertThat(client.addParse("a", largeText).sync()).isEqualTo("1 Z:I");
    assertThat(client.addParse("b", largeText).sync()).isEqualTo("E:53200 Z:I");
  }

  @Test
  void streamsAnEndlessResultAndStopsOnDisconnect() throws Exception {
    assertThat(
            client
                .addMessage('Q', "SELECT * FROM generate_series(1, 1000000000000)")
                .readUntil('D'))
        .isEqualTo("T D:1");
    assertThat(connect().query("SELECT 1")).contains("D:1");
    client.close();
    waitUntil("the query ends", () -> replica.openTransactionCount.get() == 0);
  }

  @Test
  void refusesDeepNestingAndHugeValues() throws IOException {
    assertThat(client.query("SELECT " + "(".repeat(100_000) + "1" + ")".repeat(100_000)))
        .isEqualTo("E:54001 Z:I");
    assertThat(client.query("SELECT '" + "[".repeat(100_000) + "'::jsonb")).endsWith("E:54000 Z:I");
    assertThat(client.query("SELECT repeat('ab', 2000000000)")).endsWith("E:54000 Z:I");
    assertThat(client.query("SELECT 'a' ~ '((a{1000}){1000}){1000}'")).endsWith("E:2201B Z:I");
  }

  @Test
  void largeScriptsRowsAndCopyRecordsShareTheMemoryLimit() throws IOException {
    assertThat(client.query("SELECT 1;".repeat(100_000))).isEqualTo("E:53200 Z:I");
    assertThat(client.query("SELECT repeat('x', 9000000), repeat('y', 9000000)"))
        .isEqualTo("T E:53200 Z:I");
    client
        .addMessage('Q', "COPY items FROM STDIN")
        .addMessage('d', "1".repeat(8 << 20).getBytes(StandardCharsets.UTF_8))
        .addMessage('c');
    assertThat(client.readUntil('Z')).isEqualTo("G E:53200 Z:I");
  }

  @Test
  void limitsTheNoticesOfOneStatement() throws IOException {
    String reply =
        client.query("SELECT count(pg_advisory_unlock(n)) FROM generate_series(1, 300000) n");
    assertThat(reply.replace("N:01000 ", "")).isEqualTo("E:53200 Z:I");
  }

  @Test
  void concurrentCopiesShareTheMemoryLimit() throws IOException {
    Set<String> replies = new HashSet<>();
    while (server.getConnectionCount() < MAX_CONNECTION_COUNT) {
      replies.add(connect().addMessage('Q', "COPY items FROM STDIN").readNext());
    }
    assertThat(replies).containsExactlyInAnyOrder("G", "E:53200");
    assertThat(client.addStatement("UPDATE items SET total = 0").sync())
        .isEqualTo("1 2 C:UPDATE 1 Z:I");
  }

  @Test
  void pipelineLongerThanTheQueueIsProcessedInOrder() throws IOException {
    client.addStatement("SELECT pg_sleep(0.1)").addParse("s", "UPDATE items SET total = total + 1");
    for (int index = 0; index < 20_000; index++) {
      client.addMessage('C', 'P', "");
    }
    assertThat(client.addBind("", "s").addMessage('E', "", 0).sync())
        .isEqualTo("1 2 D: C:SELECT 1 1 " + "3 ".repeat(20_000) + "2 C:UPDATE 1 Z:I");
  }

  @Test
  void refusesMalformedStartup() throws IOException {
    byte[] httpRequest = "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8);
    assertThat(openSocket().addBytes(httpRequest).readUntil('Z')).isEqualTo("E:08P01 closed");
    assertThat(openSocket().addUntypedMessage(2 << 16, "").readUntil('Z'))
        .isEqualTo("E:0A000 closed");
    assertThat(
            openSocket()
                .addUntypedMessage(WireClient.PROTOCOL_VERSION, "user", "other", "")
                .readUntil('Z'))
        .isEqualTo("R E:3D000 closed");
    assertThat(
            openSocket()
                .addUntypedMessage(WireClient.PROTOCOL_VERSION + 2, "user", "turnstile", "")
                .readUntil('Z'))
        .isEqualTo("v R Z:I");
  }

  @Test
  void refusesMalformedMessages() throws IOException {
    assertThat(client.addMessage('Q', new byte[] {(byte) 0xff, 0}).readUntil('Z'))
        .isEqualTo("E:22021 Z:I");
    assertThat(client.addMessage('P', "").sync()).isEqualTo("E:08P01 Z:I");
    assertThat(client.addParse("", "SELECT $1::int").addBind("", "").sync())
        .isEqualTo("1 E:08P01 Z:I");
    assertThat(client.addMessage('?').readUntil('Z')).isEqualTo("E:08P01 closed");
    assertThat(connect().addBytes('Q', -1).readUntil('Z')).isEqualTo("E:08P01 closed");
  }

  @Test
  void mutatedMessagesNeverCauseAnInternalError() throws IOException {
    var random = new Random(Long.getLong("turnstile.seed", 1));
    List<byte[]> messages =
        List.of(
            WireClient.encodeFields(
                'P', "", "SELECT $1, total FROM items WHERE id = $2", (short) 2, 1700, 23),
            WireClient.encodeFields(
                'B', "", "", (short) 2, (short) 0, (short) 1, (short) 2, 1, '7', 4, 1, (short) 1,
                (short) 1),
            WireClient.encodeFields('D', 'P', ""),
            WireClient.encodeFields('E', "", 1),
            WireClient.encodeFields('C', 'S', ""),
            WireClient.encodeFields(
                'P', "", "BEGIN READ ONLY, ISOLATION LEVEL SERIALIZABLE", (short) 0),
            WireClient.encodeFields(
                'P', "", "COPY items (id) TO STDOUT (FORMAT csv, FORCE_QUOTE *)", (short) 0),
            WireClient.encodeFields('B', "", "", (short) 0, (short) 0, (short) 0),
            WireClient.encodeFields('E', "", 0),
            WireClient.encodeFields('P', "", "SET LOCAL a.b TO -1, 'x'", (short) 0));
    Set<String> replies = new HashSet<>();
    for (int iteration = 0; iteration < 5000; iteration++) {
      for (byte[] valid : messages) {
        byte[] body = Arrays.copyOfRange(valid, 1, valid.length);
        if (random.nextInt(6) == 0) {
          body[random.nextInt(body.length)] = (byte) random.nextInt(-8, 128);
          body =
              Arrays.copyOf(
                  body, body.length + (random.nextInt(4) == 0 ? random.nextInt(-1, 2) : 0));
        }
        client.addMessage((char) valid[0], body);
      }
      String reply = client.sync();
      assertThat(reply).as("iteration %d", iteration).endsWith("Z:I").doesNotContain("E:XX000");
      replies.add(reply);
    }
    assertThat(replies).hasSizeGreaterThan(20);
  }
}
