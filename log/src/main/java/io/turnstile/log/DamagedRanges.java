package io.turnstile.log;

import io.turnstile.log.SegmentReader.Location;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The damage that reads have found and that is not repaired. Beyond {@link #MAX_RANGE_COUNT} it
 * forgets the least recently read range, which the next read finds again. Thread-safe.
 */
final class DamagedRanges {
  static final int MAX_RANGE_COUNT = 1_024;

  /**
   * Unreadable entries from {@code start} to the intact entry after {@code end}, if known.
   *
   * @param isRewritten whether a repair has overwritten the first entry without making it readable
   */
  private record Range(Location start, Optional<Cursor> end, boolean isRewritten) {}

  /** In the order of their last reads. */
  private final SequencedMap<LogPosition, Range> rangesByStart = new LinkedHashMap<>();

  private long foundCount;

  /** Returns whether the range is new. */
  synchronized boolean addRange(Location start, Optional<Cursor> end) {
    LogPosition position = start.cursor().position();
    var range = new Range(start, end, isRewritten(position));
    boolean isNew = rangesByStart.putLast(position, range) == null;
    if (rangesByStart.size() > MAX_RANGE_COUNT) {
      rangesByStart.pollFirstEntry();
    }
    foundCount += isNew ? 1 : 0;
    return isNew;
  }

  synchronized void markRewritten(LogPosition start) {
    rangesByStart.computeIfPresent(start, (_, range) -> new Range(range.start, range.end, true));
  }

  synchronized boolean isRewritten(LogPosition start) {
    Range range = rangesByStart.get(start);
    return range != null && range.isRewritten;
  }

  synchronized void removeRanges(Predicate<LogPosition> isStartRemoved) {
    rangesByStart.keySet().removeIf(isStartRemoved);
  }

  /** Returns the start of the range that was read last. */
  synchronized @Nullable Location findLatestStart() {
    return rangesByStart.isEmpty() ? null : rangesByStart.lastEntry().getValue().start;
  }

  synchronized Optional<Cursor> findEnd(LogPosition start) {
    return Optional.ofNullable(rangesByStart.get(start)).flatMap(Range::end);
  }

  synchronized long getFoundCount() {
    return foundCount;
  }
}
