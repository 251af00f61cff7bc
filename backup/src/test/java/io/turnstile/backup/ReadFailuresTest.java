package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.transport.Address;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ReadFailuresTest {
  private static final Address FIRST = new Address("node-0", 7432);
  private static final Address SECOND = new Address("node-1", 7432);
  private static final Duration DURATION = Duration.ofNanos(60);

  @Test
  void measuresFromTheFirstFailureAfterTheLastSuccess() {
    var failures = new ReadFailures();
    failures.recordFailure(SECOND, 0);
    failures.recordSuccess();
    failures.recordFailure(FIRST, 100);
    failures.recordFailure(FIRST, 150);
    assertThat(failures.haveAllReadsFailed(FIRST, DURATION, 159)).isFalse();
    assertThat(failures.haveAllReadsFailed(FIRST, DURATION, 160)).isTrue();
    assertThat(failures.haveAllReadsFailed(SECOND, DURATION, 160)).isFalse();
  }
}
