package io.turnstile.snapshot.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LinkTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Test
  void failingRelaysAreAllAvoidedAtOnceAlthoughEachAttemptIsSlow() {
    List<Link> links = Stream.generate(() -> new Link(0)).limit(20).toList();
    int attemptCount = 0;
    for (; attemptCount < 1000; attemptCount++) {
      long nowNanos = attemptCount * SECOND_NANOS;
      var link = links.stream().filter(candidate -> candidate.isHealthy(nowNanos)).findFirst();
      if (link.isEmpty()) {
        break;
      }
      link.get().suspendAfterRelayFailure(nowNanos);
    }
    assertThat(attemptCount).isLessThan(1000);
  }

  @Test
  void concurrentFailuresCountOnceAndASuccessEndsTheBackoff() {
    var link = new Link(0);
    link.suspendAfterRelayFailure(0);
    link.suspendAfterRelayFailure(0);
    assertThat(link.isHealthy(SECOND_NANOS)).isTrue();
    link.suspendAfterRelayFailure(SECOND_NANOS);
    assertThat(link.isHealthy(2 * SECOND_NANOS)).isFalse();
    link.recordSuccess();
    link.suspendAfterRelayFailure(3 * SECOND_NANOS);
    assertThat(link.isHealthy(4 * SECOND_NANOS)).isTrue();
  }
}
