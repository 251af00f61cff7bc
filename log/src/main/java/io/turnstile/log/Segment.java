package io.turnstile.log;

import java.util.ArrayList;
import java.util.List;

/**
 * The extent of one segment file, which holds the batches after {@code start} through {@code end}.
 *
 * @param lastWriteEpochMicros wall-clock time, used only for retention by age
 */
record Segment(Cursor start, Cursor end, long sizeBytes, long lastWriteEpochMicros) {
  static Segment createEmpty(Cursor start) {
    return new Segment(start, start, 0, 0);
  }

  Segment extendTo(Cursor newEnd, long newSizeBytes, long epochMicros) {
    return new Segment(start, newEnd, newSizeBytes, epochMicros);
  }

  /** Assumes that all records have one size. */
  long estimateBytesAfter(LogPosition position) {
    long recordCount = end.position().value() - start.position().value();
    long laterCount = Math.clamp(end.position().value() - position.value(), 0, recordCount);
    return laterCount == 0 ? 0 : sizeBytes * laterCount / recordCount;
  }

  /** Returns those of {@code segments} that start before {@code last}, followed by it. */
  static List<Segment> listThrough(List<Segment> segments, Segment last) {
    List<Segment> result = new ArrayList<>(segments);
    while (!result.isEmpty()
        && !result.getLast().start().position().isBefore(last.start().position())) {
      result.removeLast();
    }
    result.add(last);
    return result;
  }
}
