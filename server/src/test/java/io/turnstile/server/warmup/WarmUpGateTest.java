package io.turnstile.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.server.warmup.WarmUpGate.Sample;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class WarmUpGateTest {
  private static final long MIB = 1 << 20;

  private Sample sample = new Sample(128 * MIB, false);
  private long nanos;
  private final WarmUpGate gate = new WarmUpGate(() -> sample, () -> nanos);

  @Test
  void clientsEndTheWarmUpAndTheDelay() throws InterruptedException {
    assertThat(gate.waitUntilOpen()).isTrue();
    assertThat(gate.findNotReadyReason()).isPresent();
    sample = new Sample(128 * MIB, true);
    assertThat(gate.waitUntilOpen()).isFalse();
    assertThat(gate.findNotReadyReason()).isEmpty();
  }

  @Test
  void waitsUntilTheNodeHasEnoughData() throws InterruptedException {
    var mebibytes = new AtomicLong(126);
    var growingGate =
        new WarmUpGate(() -> new Sample(mebibytes.getAndIncrement() * MIB, false), () -> 0);

    assertThat(growingGate.waitUntilOpen()).isTrue();
    assertThat(mebibytes).hasValue(129);
  }

  @Test
  void delayIsBoundedFromTheFirstCheck() {
    nanos += 10 * WarmUpGate.MAX_READINESS_DELAY.toNanos();
    assertThat(gate.findNotReadyReason()).contains("warming up, for at most 5 s");
    nanos += WarmUpGate.MAX_READINESS_DELAY.toNanos() - 1;
    assertThat(gate.findNotReadyReason()).isPresent();
    nanos++;
    assertThat(gate.findNotReadyReason()).isEmpty();
  }

  @Test
  void readyNodeStaysReadyWhenItsDataGrows() {
    sample = new Sample(127 * MIB, false);
    assertThat(gate.findNotReadyReason()).isEmpty();
    sample = new Sample(128 * MIB, false);
    assertThat(gate.findNotReadyReason()).isEmpty();
  }
}
