package io.turnstile.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class EarlyReplyPolicyTest {
  private final EarlyReplyPolicy policy = new EarlyReplyPolicy(Duration.ofMillis(1));

  @Test
  void repliesEarlyOnASlowNetworkDespiteOccasionalFastBatches() {
    addBatches(10);
    assertThat(policy.shouldReplyEarly()).isTrue();
  }

  @Test
  void doesNotReplyEarlyIfOnlySomeBatchesAreSlow() {
    addBatches(10);
    addBatches(2);
    assertThat(policy.shouldReplyEarly()).isFalse();
  }

  /** Adds batches, of which every {@code fastPeriod}th has no delay. */
  private void addBatches(int fastPeriod) {
    for (int i = 0; i < 2000; i++) {
      policy.addQuorumDelay(i % fastPeriod == 0 ? 0 : 3_000_000);
    }
  }
}
