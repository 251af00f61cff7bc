package io.turnstile.server.backup;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Disk.FileStatus;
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

  /** The start of one segment's read, and the status of its file before that read. */
  private record SegmentRead(LogPosition startPosition, Optional<FileStatus> fileStatus) {}

  /**
   * A read that the requests received through {@code endNanos} reuse; and those received through
   * {@code expiryNanos}, while the file is unchanged.
   */
  private record IntactRange(SegmentRead read, long endNanos, long expiryNanos) {}

  /** A read that took this long is reused, so that no backlog makes every request time out. */
  private static final Duration MIN_REUSED_DURATION = Duration.ofSeconds(2);

  private static final Duration MAX_REUSED_AGE = Duration.ofHours(1);

  private final Clock clock;
  private final LongSupplier recoveryCount;
  private final Function<LogPosition, Optional<LogPosition>> verifySegmentAfter;
  private final Function<LogPosition, Optional<FileStatus>> findSegmentStatusAfter;
  private final NavigableMap<LogPosition, IntactRange> intactRangesByEnd = new TreeMap<>();

  UnreadLogVerifier(
      Clock clock,
      LongSupplier recoveryCount,
      Function<LogPosition, Optional<LogPosition>> verifySegmentAfter,
      Function<LogPosition, Optional<FileStatus>> findSegmentStatusAfter) {
    this.clock = clock;
    this.recoveryCount = recoveryCount;
    this.verifySegmentAfter = verifySegmentAfter;
    this.findSegmentStatusAfter = findSegmentStatusAfter;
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
    Map<LogPosition, SegmentRead> readsByEnd = new TreeMap<>();
    Optional<String> problem = Optional.empty();
    while (position.isBefore(range.endPosition())) {
      Map.Entry<LogPosition, IntactRange> known = intactRangesByEnd.higherEntry(position);
      if (known != null && !position.isBefore(known.getValue().read().startPosition())) {
        if (canReuse(known.getValue(), requestNanos)) {
          position = known.getKey();
          continue;
        }
        intactRangesByEnd.remove(known.getKey());
      }
      var read = new SegmentRead(position, findSegmentStatusAfter.apply(position));
      Optional<LogPosition> segmentEnd = verifySegmentAfter.apply(position);
      if (segmentEnd.isEmpty()) {
        problem =
            Optional.of("its log is damaged in the segment that continues position=" + position);
        break;
      }
      readsByEnd.put(segmentEnd.get(), read);
      position = segmentEnd.get();
    }
    long nowNanos = clock.getMonotonicNanos();
    long expiryNanos =
        nowNanos - startNanos >= MIN_REUSED_DURATION.toNanos()
            ? nowNanos + MAX_REUSED_AGE.toNanos()
            : nowNanos;
    readsByEnd.forEach(
        (end, read) -> intactRangesByEnd.put(end, new IntactRange(read, nowNanos, expiryNanos)));
    return new Result(problem);
  }

  private boolean canReuse(IntactRange known, long requestNanos) {
    SegmentRead read = known.read();
    return requestNanos - known.endNanos() <= 0
        || (read.fileStatus().isPresent()
            && read.fileStatus().equals(findSegmentStatusAfter.apply(read.startPosition())));
  }
}
