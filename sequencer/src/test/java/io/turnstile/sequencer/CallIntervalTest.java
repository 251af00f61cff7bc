package io.turnstile.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CallIntervalTest {
  private static final int ORIGIN_COUNT = 12;

  @Test
  void backlogsAtMostDoubleTheCalls() {
    for (int backloggedCount = 1; backloggedCount < ORIGIN_COUNT; backloggedCount++) {
      assertThat(computeCallsPerSecond(backloggedCount)).isLessThan(2 * computeCallsPerSecond(0));
    }
  }

  @Test
  void backlogsOnAllOriginsAddNoCalls() {
    assertThat(computeCallsPerSecond(ORIGIN_COUNT)).isEqualTo(computeCallsPerSecond(0));
  }

  private static double computeCallsPerSecond(int backloggedCount) {
    var pacing = new Pacing();
    pacing.setOriginCounts(ORIGIN_COUNT, backloggedCount);
    double callsPerSecond = 0;
    for (int index = 0; index < ORIGIN_COUNT; index++) {
      callsPerSecond += 1e9 / pacing.getCallIntervalNanos(index < backloggedCount);
    }
    return callsPerSecond;
  }
}
