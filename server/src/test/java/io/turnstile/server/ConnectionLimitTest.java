package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConnectionLimitTest {
  /** What a connection holds outside the client budget if it fills every allowance. */
  private static final long MAX_ALLOWANCE_BYTES = 300 << 10;

  @ParameterizedTest
  @CsvSource({"256, 512", "512, 1024", "1024, 2000", "8192, 2000"})
  void admitsFewerConnectionsInASmallHeap(long memoryMebibytes, int expectedCount) {
    assertThat(MemoryPlan.createDefault(memoryMebibytes << 20).getMaxSqlConnectionCount())
        .isEqualTo(expectedCount);
  }

  @Test
  void allowancesOfAllConnectionsFitBesideTheClientBudget() {
    assertAllowancesFit(MemoryPlan.createDefault(8L << 30));
    KnownIssue.expectFailure(() -> assertAllowancesFit(MemoryPlan.createDefault(1L << 30)));
  }

  private static void assertAllowancesFit(MemoryPlan plan) {
    assertThat(plan.getMaxSqlConnectionCount() * MAX_ALLOWANCE_BYTES)
        .isLessThan(plan.heapBytes() / 4);
  }
}
