package io.turnstile.server;

import static io.turnstile.pgwire.PgServerConfiguration.HEAP_BYTES_PER_CONNECTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.MemoryBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConnectionLimitTest {
  /** The size of each allowance that a connection has. */
  private static final long[] ALLOWANCE_KIBIBYTES = {128, 128, 64, 60, 32, 32, 32, 32, 16, 16, 16};

  /** An idle connection's objects and input buffer, and the most that its other buffers add. */
  private static final long MAX_UNCHARGED_BYTES = 20 << 10;

  @ParameterizedTest
  @CsvSource({"256, 340", "512, 924", "1024, 2417", "4096, 6837", "8192, 16000"})
  void derivesTheLimitFromTheMemory(long memoryMebibytes, int expectedCount) {
    assertThat(MemoryPlan.createDefault(memoryMebibytes << 20).getMaxSqlConnectionCount())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 1024, 4096, 8192})
  void allowancesOfAllConnectionsFitBesideTheClientBudget(long memoryMebibytes) {
    MemoryPlan plan = MemoryPlan.createDefault(memoryMebibytes << 20);
    long connectionCount = plan.getMaxSqlConnectionCount();
    long budgetedBytes =
        (connectionCount - plan.getUnbudgetedSqlConnectionCount()) * HEAP_BYTES_PER_CONNECTION;
    assertThat(budgetedBytes).isLessThanOrEqualTo(plan.getClientBytes() / 2);
    assertThat(fillAllowances(plan) + connectionCount * MAX_UNCHARGED_BYTES - budgetedBytes)
        .isLessThanOrEqualTo(plan.heapBytes() / 4);
  }

  /** Returns the bytes that all connections can hold in their allowances at once. */
  private static long fillAllowances(MemoryPlan plan) {
    MemoryBudget budget = plan.createClientBudgets().queries();
    long coveredBytes = 0;
    for (int index = 0; index < plan.getMaxSqlConnectionCount(); index++) {
      for (long kibibytes : ALLOWANCE_KIBIBYTES) {
        coveredBytes += budget.createAllowance(kibibytes << 10).coverBytes(kibibytes << 10);
      }
    }
    return coveredBytes;
  }
}
