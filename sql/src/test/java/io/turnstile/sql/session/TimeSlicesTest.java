package io.turnstile.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class TimeSlicesTest {
  private static final Duration MORE_THAN_A_SLICE = Duration.ofMillis(6);

  private long runNanos;

  /** Grows by 50 ms at each check, as in a run queue of many threads. */
  private long runnableNanos;

  private final TimeSlices slices = new TimeSlices(() -> runNanos, () -> runnableNanos);

  @Test
  void statementThatOnlyWaitsForAProcessorIsNeverPaced() throws InterruptedException {
    slices.startFirstSlice();
    for (int checkIndex = 0; checkIndex < 20; checkIndex++) {
      assertThat(chargeAfter(Duration.ofNanos(200_000))).isZero();
      assertThat(slices.isLong()).isFalse();
    }
  }

  @Test
  void statementIsPacedAfterASliceOfProcessorTime() throws InterruptedException {
    slices.startFirstSlice();
    var _ = chargeAfter(MORE_THAN_A_SLICE);
    var _ = chargeAfter(MORE_THAN_A_SLICE);
    assertThat(slices.isLong()).isTrue();
    slices.startFirstSlice();
    assertThat(slices.isLong()).isFalse();
  }

  private long chargeAfter(Duration processorTime) throws InterruptedException {
    Thread.sleep(MORE_THAN_A_SLICE);
    runNanos += processorTime.toNanos();
    runnableNanos += Duration.ofMillis(50).toNanos();
    return slices.chargeSliceIfExpired();
  }
}
