package io.turnstile.changefeed.slot;

import io.turnstile.log.Cursor;
import java.util.ArrayList;
import java.util.List;

/**
 * For some ends of batches, the cursor from which all later transactions can be decoded. Not
 * thread-safe.
 */
final class RestartPoints {
  private record Point(long position, Cursor cursor) {}

  /** At this bound every other point is dropped, which only moves restarts back. */
  private static final int MAX_POINT_COUNT = 1024;

  /** In ascending order. The first is at or before every position that can still be confirmed. */
  private final List<Point> points = new ArrayList<>();

  RestartPoints(Cursor start) {
    points.add(new Point(start.position().value(), start));
  }

  void addPoint(long position, Cursor cursor) {
    if (points.size() == MAX_POINT_COUNT) {
      for (int i = 0; i < MAX_POINT_COUNT / 2; i++) {
        points.set(i, points.get(2 * i));
      }
      points.subList(MAX_POINT_COUNT / 2, MAX_POINT_COUNT).clear();
    }
    points.add(new Point(position, cursor));
  }

  /** Returns the cursor for {@code position}, which never decreases, and drops the earlier ones. */
  Cursor advanceTo(long position) {
    int index = 0;
    while (index + 1 < points.size() && points.get(index + 1).position <= position) {
      index++;
    }
    points.subList(0, index).clear();
    return points.getFirst().cursor;
  }
}
