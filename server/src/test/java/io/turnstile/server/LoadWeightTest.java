package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LoadWeightTest {
  private final LoadWeight weight = new LoadWeight();

  @Test
  void risesOverFifteenSecondsEachTimeTheNodeBecomesReady() {
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      weight.updatePercent(false, 0);
      assertThat(runFor(1, 0)).isLessThan(15);
      assertThat(runFor(6, 0)).isBetween(45, 60);
      assertThat(runFor(8, 0)).isEqualTo(100);
    }
  }

  @Test
  void fallsAtOnceWhileSlowerThanTheMedianPeer() {
    LongStream.of(5000, 0, 6000, 900_000, 0, 0).forEach(weight::addPeerLatency);
    assertThat(runFor(15, 10_000)).isEqualTo(100);
    assertThat(runFor(1, 22_000)).isEqualTo(25);
    assertThat(runFor(30, 22_000)).isEqualTo(25);
    assertThat(runFor(1, 2_000_000)).isEqualTo(5);
    assertThat(runFor(15, 6000)).isEqualTo(100);
  }

  @Test
  void staysFullWhenAllNodesAreSlow() {
    weight.addPeerLatency(400_000);
    assertThat(runFor(15, 500_000)).isEqualTo(100);
  }

  private int runFor(int seconds, long latencyMicros) {
    LongStream.range(0, Duration.ofSeconds(seconds).dividedBy(LoadWeight.UPDATE_PERIOD))
        .forEach(_ -> weight.updatePercent(true, latencyMicros));
    return weight.getPercent();
  }
}
