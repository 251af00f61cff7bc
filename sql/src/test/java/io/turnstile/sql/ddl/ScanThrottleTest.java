package io.turnstile.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class ScanThrottleTest {
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final ScanThrottle throttle = new ScanThrottle(1);

  @Test
  void limitsThreadsOnlyWhileOthersCommit() {
    throttle.recordPosition(100, 0);
    throttle.recordPosition(100, INTERVAL_NANOS - 1);
    assertThat(throttle.limitThreadCount(8)).isEqualTo(1);
    throttle.recordPosition(101, INTERVAL_NANOS);
    assertThat(throttle.limitThreadCount(8)).isEqualTo(8);
    assertThat(throttle.runBatch(() -> throttle.runBatch(() -> true))).isTrue();
    throttle.recordPosition(200, 2 * INTERVAL_NANOS);
    assertThat(throttle.limitThreadCount(8)).isEqualTo(1);
  }

  @Test
  void batchWaitsUntilAnotherHasFailed() {
    var second = new FutureTask<>(() -> throttle.runBatch(() -> true));
    var thread = new Thread(second);
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                throttle.runBatch(
                    () -> {
                      thread.start();
                      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
                        Thread.onSpinWait();
                      }
                      assertThat(second).isNotDone();
                      throw new IllegalStateException("the batch fails");
                    }));
    assertThat(second).succeedsWithin(Duration.ofMinutes(1));
  }
}
