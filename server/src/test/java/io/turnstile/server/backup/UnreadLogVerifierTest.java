package io.turnstile.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk.FileStatus;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnreadLogVerifierTest {
  private static final Duration READ_DURATION = Duration.ofSeconds(10);

  private int readCount;
  private long nowNanos;
  private boolean isDamaged;
  private Optional<FileStatus> fileStatus = Optional.of(new FileStatus(100, 1));

  private final Clock clock =
      new Clock() {
        @Override
        public long getMonotonicNanos() {
          return nowNanos;
        }

        @Override
        public long getEpochMicros() {
          return 0;
        }
      };
  private final UnreadLogVerifier verifier =
      new UnreadLogVerifier(clock, () -> 0, this::verifySegmentAfter, _ -> fileStatus);

  @Test
  void reusesASlowReadOfAnUnchangedFile() {
    assertThat(findProblem()).isEmpty();
    assertThat(findProblem()).isEmpty();

    assertThat(readCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsASlowReadOfAModifiedOrMissingFile(boolean isMissing) {
    assertThat(findProblem()).isEmpty();

    isDamaged = true;
    fileStatus = isMissing ? Optional.empty() : Optional.of(new FileStatus(100, 2));

    assertThat(findProblem()).isPresent();
  }

  private Optional<LogPosition> verifySegmentAfter(LogPosition position) {
    readCount++;
    nowNanos += READ_DURATION.toNanos();
    return isDamaged ? Optional.empty() : Optional.of(position.plus(1));
  }

  private Optional<String> findProblem() {
    var range = new UnreadLogVerifier.Range(LogPosition.ZERO, new LogPosition(1), 0);
    return verifier.verifyRange(range, ++nowNanos).problem();
  }
}
