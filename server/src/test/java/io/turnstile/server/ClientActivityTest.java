package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ClientActivityTest {
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicLong transactionCount = new AtomicLong();
  private final ClientActivity activity = new ClientActivity(nanos::get, transactionCount::get);

  @Test
  void ignoresAnyNumberOfHealthChecks() {
    for (int pollIndex = 0; pollIndex < 1000; pollIndex++) {
      assertThat(pollAfter(1)).isFalse();
    }
  }

  @Test
  void reportsLoadAtOnceAndAfterItHasEnded() {
    assertThat(pollAfter(20)).isTrue();
    for (int pollIndex = 0; pollIndex < 100; pollIndex++) {
      assertThat(pollAfter(0)).isTrue();
    }
  }

  private boolean pollAfter(int newTransactionCount) {
    nanos.addAndGet(Duration.ofMillis(100).toNanos());
    transactionCount.addAndGet(newTransactionCount);
    return activity.hasHadClients();
  }
}
