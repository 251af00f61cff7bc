package io.turnstile.snapshot.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.snapshot.CopyLimits;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RequestWindowTest {
  private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private long nowNanos;

  @Test
  void followsTheRateTimesTheRoundTrip() {
    RequestWindow window = createWindow(10_000);
    receiveChunks(window, 1000, 1);
    assertThat(window.getSize()).isEqualTo(96);
    assertThat(window.getMaxConnectionCount()).isEqualTo(4);

    receiveChunks(window, 1000, 30);
    assertThat(window.getSize()).isBetween(350, 360);
    assertThat(window.getMaxConnectionCount()).isBetween(29, 30);

    receiveChunks(window, 200, 30);
    assertThat(window.getSize()).isEqualTo(96);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 71, 286, 573})
  void overdueAndActiveRequestsFitIntoTheBuffers(int bufferCount) {
    RequestWindow window = createWindow(bufferCount);
    receiveChunks(window, 2000, 30);
    int requestCount = 0;
    for (; window.getFreeCount() > 0; requestCount++) {
      window.startRequest();
      window.markRequestOverdue();
    }
    assertThat(requestCount).isStrictlyBetween(window.getSize(), bufferCount + 1);
  }

  private RequestWindow createWindow(int bufferCount) {
    return new RequestWindow(new CopyLimits(OptionalLong.empty(), bufferCount, 1), nowNanos);
  }

  /** Simulates three seconds. */
  private void receiveChunks(RequestWindow window, int chunksPerSecond, int roundTripMillis) {
    for (int tick = 0; tick < 120; tick++) {
      for (int i = 0; i < chunksPerSecond / 40; i++) {
        window.recordLatency(2L * roundTripMillis * MILLISECOND_NANOS);
      }
      nowNanos += 25 * MILLISECOND_NANOS;
      window.updateEstimate(roundTripMillis * MILLISECOND_NANOS, nowNanos);
    }
  }
}
