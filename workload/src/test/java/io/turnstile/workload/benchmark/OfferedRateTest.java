package io.turnstile.workload.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.load.LatencySummary;
import io.turnstile.workload.load.LoadSummary;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class OfferedRateTest {
  @Test
  void refusesAWindowThatFallsBehindTheOfferedRate() {
    var rate = new OfferedRate(40_000, 40_000, 0);
    assertThat(rate.isSustained(createWindow(37, 39_900), 100)).isTrue();
    assertThat(rate.isSustained(createWindow(37, 27_000), 100)).isFalse();
  }

  @Test
  void allowsForTheVarianceOfAShortWindow() {
    assertThat(new OfferedRate(50, 50, 0).isSustained(createWindow(2, 40), 100)).isTrue();
  }

  @Test
  void expectsTheFullRateFromTheSecondOfTheRise() {
    var rate = new OfferedRate(4_000, 40_000, 105);
    assertThat(rate.isSustained(createWindow(10, 22_000), 100)).isTrue();
    assertThat(rate.isSustained(createWindow(10, 4_000), 100)).isFalse();
  }

  private static LoadSummary createWindow(int durationSeconds, double writesPerSecond) {
    var latency = new LatencySummary(0, 0, 0, 0, 0);
    return new LoadSummary(
        durationSeconds,
        writesPerSecond,
        0,
        0,
        latency,
        latency,
        latency,
        latency,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        Map.of());
  }
}
