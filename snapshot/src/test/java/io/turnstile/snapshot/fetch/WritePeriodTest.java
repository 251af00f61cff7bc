package io.turnstile.snapshot.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WritePeriodTest {
  private static final int JOINER_COUNT = 20;

  private final WritePeriod period = new WritePeriod();

  @ParameterizedTest
  @CsvSource({"1, 12", "5, 12", "10, 6", "20, 3", "100, 3"})
  void queueShrinksAsWritesSlowDown(long writeMillis, double expectedQueueLength) {
    long writeNanos = Duration.ofMillis(writeMillis).toNanos();
    long periodNanos = 0;
    for (int writeIndex = 0; writeIndex < 100; writeIndex++) {
      periodNanos = period.recordWrite(writeNanos, JOINER_COUNT);
    }

    assertThat((double) (JOINER_COUNT * writeNanos) / periodNanos)
        .isCloseTo(expectedQueueLength, within(0.1));
  }

  @Test
  void stallPausesForAtMostOneSecond() {
    assertThat(period.recordWrite(Duration.ofMinutes(1).toNanos(), JOINER_COUNT))
        .isEqualTo(Duration.ofSeconds(1).toNanos());
  }
}
