package io.turnstile.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestMeterTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final RequestMeter meter = new RequestMeter();

  /** Poisson arrivals go to the connection that has been free for longest. */
  @ParameterizedTest
  @CsvSource({"0.1, false", "0.5, false", "0.95, true", "1.5, true"})
  void findsBacklogOnlyInAnExhaustedPool(double utilization, boolean isBacklogExpected) {
    var random = new SplittableRandom(1);
    List<RequestMeter.RequestTimer> timers = Stream.generate(meter::createTimer).limit(64).toList();
    long[] freeNanos = new long[timers.size()];
    long durationNanos = 20 * NANOS_PER_MILLI;
    long arrivalNanos = 0;
    for (int index = 0; index < 10_000; index++) {
      arrivalNanos +=
          (long) (random.nextExponential() * durationNanos / timers.size() / utilization);
      int timerIndex = index % timers.size();
      long startNanos = Math.max(arrivalNanos, freeNanos[timerIndex]) + NANOS_PER_MILLI / 2;
      freeNanos[timerIndex] = startNanos + durationNanos;
      timers.get(timerIndex).startRequest(startNanos);
      timers.get(timerIndex).endRequest(freeNanos[timerIndex]);
    }

    assertThat(meter.takeSample().hasBacklog()).isEqualTo(isBacklogExpected);
    assertThat(meter.takeSample().hasBacklog()).as("without requests").isFalse();
  }

  @Test
  void countsSlowRequestsOnNewConnections() {
    runOnNewConnection(300);
    runOnNewConnection(20);

    assertThat(meter.takeSample().hasBacklog()).isTrue();
  }

  @Test
  void boundsTheWeightOfALongTransaction() {
    runOnNewConnection(60_000);
    for (int index = 0; index < 100; index++) {
      runOnNewConnection(5);
    }

    assertThat(meter.takeSample().hasBacklog()).isFalse();
  }

  private void runOnNewConnection(long durationMillis) {
    RequestMeter.RequestTimer timer = meter.createTimer();
    timer.startRequest(-1);
    timer.endRequest(durationMillis * NANOS_PER_MILLI);
  }
}
