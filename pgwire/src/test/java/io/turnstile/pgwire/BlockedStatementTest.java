package io.turnstile.pgwire;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that does not finish delays no other connection, and ends with its own. */
final class BlockedStatementTest extends ServerTestBase {
  /** Far more than the scheduler has slots. */
  private static final int BLOCKED_COUNT = 16 * Runtime.getRuntime().availableProcessors() + 1;

  @SuppressWarnings("restricted")
  private static final MethodHandle USLEEP =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("usleep"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  @Override
  int getMaxConnectionCount() {
    return BLOCKED_COUNT + 2;
  }

  /** Like a read from the disk, a native call cannot be suspended. */
  @Test
  void answersWhileOtherStatementsWaitInNativeCode() throws Exception {
    var blockedCount = new AtomicInteger();
    var isReleased = new AtomicBoolean();
    replica.setCommitListener(
        () -> {
          blockedCount.incrementAndGet();
          while (!isReleased.get()) {
            sleepInNativeCode();
          }
        });
    try {
      for (int index = 0; index < BLOCKED_COUNT; index++) {
        connect().addMessage('Q', "INSERT INTO items VALUES (" + (index + 2) + ", 0)").send();
      }
      waitUntil("all statements block", () -> blockedCount.get() == BLOCKED_COUNT);
      assertThat(connect().query("SELECT total FROM items")).isEqualTo("T D:10 C:SELECT 1 Z:I");
    } finally {
      isReleased.set(true);
    }
  }

  private static void sleepInNativeCode() {
    try {
      var _ = (int) USLEEP.invokeExact(100_000);
    } catch (Throwable e) {
      throw new LinkageError("cannot call usleep", e);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void disconnectStopsAStatementThatSendsNothing(int pipelinedBytes) throws Exception {
    client.addMessage('Q', "SELECT pg_sleep(1000) FROM items").send();
    waitUntil("the statement starts", () -> replica.openTransactionCount.get() == 1);
    client.addMessage('Q', " ".repeat(pipelinedBytes)).addMessage('X').send().close();
    waitUntil("the statement ends", () -> replica.openTransactionCount.get() == 0);
  }

  @Test
  void inputThatArrivesDuringALongStatementIsKept() throws Exception {
    client.addMessage('Q', "SELECT pg_sleep(0.5) FROM items").send();
    waitUntil("the statement starts", () -> replica.openTransactionCount.get() == 1);
    assertThat(client.query("SELECT length('" + "x".repeat(10_000) + "')")).startsWith("T D: ");
    assertThat(client.readUntil('Z')).isEqualTo("T D:10000 C:SELECT 1 Z:I");
  }

  @Test
  void timeoutEndsAComparisonOfLargeJsonArrays() throws Exception {
    client.query("SET statement_timeout = '500ms'");
    String document = "'[" + "0,".repeat(60_000) + "1]'::jsonb";
    assertThat(client.query("SELECT " + document + " @> " + document.replace('0', '1')))
        .endsWith("E:57014 Z:I");
  }
}
