package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.LagTracker;
import org.junit.jupiter.api.Test;

final class LagTrackerTest {
  private long nowMillis;

  private final LagTracker tracker =
      new LagTracker(
          new Clock() {
            @Override
            public long getMonotonicNanos() {
              return nowMillis * 1_000_000;
            }

            @Override
            public long getEpochMicros() {
              throw new AssertionError("lag must not depend on the wall clock");
            }
          });

  @Test
  void reportsAgeOfOldestUnappliedRecord() {
    assertThat(tracker.updateLagMillis(10, 5)).isZero();
    nowMillis = 300;
    assertThat(tracker.updateLagMillis(20, 9)).isEqualTo(300);
    nowMillis = 1000;
    assertThat(tracker.updateLagMillis(20, 10)).isEqualTo(700);
    assertThat(tracker.updateLagMillis(20, 20)).isZero();
  }

  @Test
  void neverUnderstatesLagAfterALongStall() {
    for (nowMillis = 1; nowMillis <= 10_000; nowMillis++) {
      assertThat(tracker.updateLagMillis(nowMillis, 0)).isEqualTo(nowMillis - 1);
    }
    assertThat(tracker.updateLagMillis(10_000, 9000)).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void forgetsPositionsThatARecoveryHasDiscarded() {
    assertThat(tracker.updateLagMillis(1000, 5)).isZero();
    nowMillis = 9000;
    assertThat(tracker.updateLagMillis(20, 10)).isEqualTo(9000);
    assertThat(tracker.updateLagMillis(20, 20)).isZero();
  }
}
