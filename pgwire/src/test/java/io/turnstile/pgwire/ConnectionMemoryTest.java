package io.turnstile.pgwire;

import static io.turnstile.pgwire.PgServerConfiguration.HEAP_BYTES_PER_CONNECTION;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** What connections hold outside their statements is charged, or has a fixed bound. */
final class ConnectionMemoryTest extends ServerTestBase {
  private static final int UNBUDGETED_COUNT = 2;

  @Override
  int getMaxConnectionCount() {
    return 1000;
  }

  @Override
  int getUnbudgetedConnectionCount() {
    return UNBUDGETED_COUNT;
  }

  @Test
  void refusesAConnectionWhoseHeapTheBudgetCannotCover() throws Exception {
    WireClient last = client;
    for (int count = 1;
        count < UNBUDGETED_COUNT + MEMORY_LIMIT_BYTES / HEAP_BYTES_PER_CONNECTION;
        count++) {
      last = connect();
    }
    WireClient refused = openSocket();
    assertThat(refused.readUntil('Z')).isEqualTo("E:53300 closed");
    assertThat(refused.getLastError()).contains("memory for clients");
    assertThat(client.query("SELECT length('" + "x".repeat(10_000) + "')")).contains("D:10000");

    long usedBytes = server.getUsedMemoryBytes();
    last.close();
    waitUntil("the connection's heap is released", () -> server.getUsedMemoryBytes() < usedBytes);
    connect();
  }

  @Test
  void incompleteMessageIsChargedAndAnIdleConnectionIsNot() throws Exception {
    byte[] body = WireClient.encodeFields("SELECT 1" + " ".repeat(15_000));
    client.addBytes('Q', body.length + Integer.BYTES).send();
    waitUntil("the message is charged", () -> allowanceReserve.getUsedBytes() > 10_000);
    assertThat(client.addBytes(body).readUntil('Z')).isEqualTo("T D:1 C:SELECT 1 Z:I");
    waitUntil("the buffers are released", () -> allowanceReserve.getUsedBytes() == 0);
  }

  /** A refused chunk must not count as an empty one. */
  @Test
  void copyFailsIfItsDataCannotBeCharged() throws Exception {
    client.addMessage('Q', "COPY items FROM STDIN").readUntil('G');
    long reserveBytes = allowanceReserve.getLimitBytes() - allowanceReserve.getUsedBytes();
    long budgetBytes = MEMORY_LIMIT_BYTES - messageMemory.getUsedBytes();
    assertThat(allowanceReserve.tryReserve(reserveBytes)).isTrue();
    assertThat(messageMemory.tryReserve(budgetBytes)).isTrue();
    try {
      byte[] row = ("2\t" + "0".repeat(20_000) + "\n").getBytes(StandardCharsets.UTF_8);
      client.addMessage('d', row).addMessage('c');
      assertThat(client.readUntil('Z')).isEqualTo("E:53200 Z:I");
    } finally {
      allowanceReserve.release(reserveBytes);
      messageMemory.release(budgetBytes);
    }
  }
}
