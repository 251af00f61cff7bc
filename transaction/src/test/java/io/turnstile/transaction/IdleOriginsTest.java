package io.turnstile.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Joiners open a session before they serve. Simulated time, on a network with hops of 0.15 ms. */
final class IdleOriginsTest {
  private final TestCluster cluster =
      new TestCluster(1, 12, 1024, TransactionLimits.DEFAULT, 1L << 30, 0.1);
  private int commitCount;

  @Test
  void twentyJoinersChangeCommitLatencyByUnderFivePercent() {
    for (int writerIndex = 0; writerIndex < 48; writerIndex++) {
      commitRepeatedly(writerIndex);
    }
    int countWithoutJoiners = countCommits();
    for (int count = 0; count < 20; count++) {
      cluster.addJoiner();
    }
    assertThat(countCommits()).isCloseTo(countWithoutJoiners, withinPercentage(5));
  }

  /** In a closed loop, the count is inversely proportional to the mean latency. */
  private int countCommits() {
    cluster.simulation.runFor(Duration.ofMillis(300));
    commitCount = 0;
    cluster.simulation.runFor(Duration.ofMillis(100));
    return commitCount;
  }

  private void commitRepeatedly(int writerIndex) {
    var _ =
        cluster
            .runWithRetries(
                writerIndex % 12,
                transaction ->
                    transaction.put(TestKeys.createKey(1, writerIndex), TestKeys.encodeValue(1)))
            .thenRun(
                () -> {
                  commitCount++;
                  cluster.runAfterRandomDelay(300, () -> commitRepeatedly(writerIndex));
                });
  }
}
