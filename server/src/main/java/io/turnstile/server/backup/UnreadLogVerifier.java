package io.turnstile.server.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Checks that this node's log can replace a range of a removed node's. Confined to one worker. */
final class UnreadLogVerifier {
  /** The removed node's log after {@code startPosition}, and the history that it belongs to. */
  record Range(LogPosition startPosition, LogPosition endPosition, long recoveryCount) {}

  /** {@code problem} is empty if the log has the range intact. */
  record Result(Optional<String> problem) {}

  /** A read that the requests received through {@code expiryNanos} reuse. */
  private record IntactRange(LogPosition startPosition, long expiryNanos) {}

  /** A read that took this long is reused, so that no backlog makes every request time out. */
  private static final Duration MIN_REUSED_DURATION = Duration.ofSeconds(2);

  private static final Duration MAX_REUSED_AGE = Duration.ofHours(1);

  private final Clock clock;
  private final LongSupplier recoveryCount;
  private final Function<LogPosition, Optional<LogPosition>> verifySegmentAfter;
  private final NavigableMap<LogPosition, IntactRange> intactRangesByEnd = new TreeMap<>();

  UnreadLogVerifier(
      Clock clock,
      LongSupplier recoveryCount,
      Function<LogPosition, Optional<LogPosition>> verifySegmentAfter) {
    this.clock = clock;
    this.recoveryCount = recoveryCount;
    this.verifySegmentAfter = verifySegmentAfter;
  }

  /**
   * Reuses the reads that have ended since {@code requestNanos}, so that concurrent requests share
   * one. Blocks. The caller has compared the bounds.
   */
  Result verifyRange(Range range, long requestNanos) {
    if (recoveryCount.getAsLong() < range.recoveryCount()) {
      return new Result(Optional.of("its log precedes the last 'turnstile recover'"));
    }
    long startNanos = clock.getMonotonicNanos();
    LogPosition position = range.startPosition();
    intactRangesByEnd.values().removeIf(known -> requestNanos - known.expiryNanos() > 0);
    Map<LogPosition, LogPosition> readStartsByEnd = new TreeMap<>();
    Optional<String> problem = Optional.empty();
    while (position.isBefore(range.endPosition())) {
      Map.Entry<LogPosition, IntactRange> known = intactRangesByEnd.higherEntry(position);
      if (known != null && !position.isBefore(known.getValue().startPosition())) {
        position = known.getKey();
        continue;
      }
      Optional<LogPosition> segmentEnd = verifySegmentAfter.apply(position);
      if (segmentEnd.isEmpty()) {
        problem =
            Optional.of("its log is damaged in the segment that continues position=" + position);
        break;
      }
      readStartsByEnd.put(segmentEnd.get(), position);
      position = segmentEnd.get();
    }
    long nowNanos = clock.getMonotonicNanos();
    long expiryNanos =
        nowNanos - startNanos >= MIN_REUSED_DURATION.toNanos()
            ? nowNanos + MAX_REUSED_AGE.toNanos()
            : nowNanos;
    readStartsByEnd.forEach(
        (end, start) -> intactRangesByEnd.put(end, new IntactRange(start, expiryNanos)));
    return new Result(problem);
  }
}
