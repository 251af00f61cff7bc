package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConnectionLimitTest {
  /** The size of each allowance that a connection has. */
  private static final long[] ALLOWANCE_KIBIBYTES = {128, 128, 60, 32, 32, 32, 32, 16, 16, 16};

  /** Three TLS records, the input buffer and a message that is not charged. */
  private static final long MAX_BUFFER_BYTES = 90 << 10;

  @ParameterizedTest
  @CsvSource({"256, 512", "512, 1024", "1024, 2000", "8192, 2000"})
  void admitsFewerConnectionsInASmallHeap(long memoryMebibytes, int expectedCount) {
    assertThat(MemoryPlan.createDefault(memoryMebibytes << 20).getMaxSqlConnectionCount())
        .isEqualTo(expectedCount);
  }

  @Test
  void sharedReserveBoundsTheSumOfAllAllowances() {
    MemoryPlan plan = MemoryPlan.createDefault(1L << 30);
    assertThat(fillAllowances(plan))
        .isLessThanOrEqualTo(plan.heapBytes() / 8 + plan.getMaxSqlConnectionCount() * (48L << 10));
  }

  @Test
  void allowancesOfAllConnectionsFitBesideTheClientBudget() {
    assertAllowancesFit(MemoryPlan.createDefault(8L << 30));
    KnownIssue.expectFailure(() -> assertAllowancesFit(MemoryPlan.createDefault(1L << 30)));
  }

  private static void assertAllowancesFit(MemoryPlan plan) {
    assertThat(fillAllowances(plan) + plan.getMaxSqlConnectionCount() * MAX_BUFFER_BYTES)
        .isLessThan(plan.heapBytes() / 4);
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
