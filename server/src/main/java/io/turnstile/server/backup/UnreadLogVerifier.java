package io.turnstile.server.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Checks that this node's log can replace a range of a removed node's. Confined to one worker. */
final class UnreadLogVerifier {
  /** The removed node's log after {@code startPosition}, and the history that it belongs to. */
  record Range(LogPosition startPosition, LogPosition endPosition, long recoveryCount) {}

  /** {@code problem} is empty if the log has the range intact. */
  record Result(Optional<String> problem) {}

  private record IntactRange(LogPosition startPosition, LogPosition endPosition, long readNanos) {}

  /** A read that took this long is reused, so that no backlog makes every request time out. */
  private static final Duration MIN_REUSED_DURATION = Duration.ofSeconds(2);

  private static final Duration MAX_REUSED_AGE = Duration.ofHours(1);

  private final Clock clock;
  private final LongSupplier recoveryCount;
  private final Function<LogPosition, Optional<LogPosition>> verifySegmentAfter;
  private @Nullable IntactRange intactRange;

  UnreadLogVerifier(
      Clock clock,
      LongSupplier recoveryCount,
      Function<LogPosition, Optional<LogPosition>> verifySegmentAfter) {
    this.clock = clock;
    this.recoveryCount = recoveryCount;
    this.verifySegmentAfter = verifySegmentAfter;
  }

  /** Blocks. The caller has compared the bounds. */
  Result verifyRange(Range range) {
    if (recoveryCount.getAsLong() < range.recoveryCount()) {
      return new Result(Optional.of("its log precedes the last 'turnstile recover'"));
    }
    long startNanos = clock.getMonotonicNanos();
    LogPosition position = range.startPosition();
    IntactRange known = intactRange;
    if (known != null
        && startNanos - known.readNanos() <= MAX_REUSED_AGE.toNanos()
        && !position.isBefore(known.startPosition())
        && position.isBefore(known.endPosition())) {
      position = known.endPosition();
    }
    Optional<String> problem = Optional.empty();
    while (position.isBefore(range.endPosition())) {
      Optional<LogPosition> segmentEnd = verifySegmentAfter.apply(position);
      if (segmentEnd.isEmpty()) {
        problem =
            Optional.of("its log is damaged in the segment that continues position=" + position);
        break;
      }
      position = segmentEnd.get();
    }
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - startNanos >= MIN_REUSED_DURATION.toNanos()) {
      intactRange =
          new IntactRange(
              range.startPosition(), LogPosition.min(position, range.endPosition()), nowNanos);
    }
    return new Result(problem);
  }
}
