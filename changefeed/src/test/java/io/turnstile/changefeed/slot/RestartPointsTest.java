package io.turnstile.changefeed.slot;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class RestartPointsTest {
  @Test
  void restartNeverFollowsTheConfirmedPositionAfterThinning() {
    var points = new RestartPoints(createCursor(0));
    for (long position = 10; position <= 50_000; position += 10) {
      points.addPoint(position, createCursor(position));
    }
    long previousPosition = 0;
    for (long confirmedPosition = 5; confirmedPosition < 50_000; confirmedPosition += 7) {
      long position = points.advanceTo(confirmedPosition).position().value();
      assertThat(position).isBetween(previousPosition, confirmedPosition);
      previousPosition = position;
    }
    assertThat(points.advanceTo(50_000)).isEqualTo(createCursor(50_000));
  }

  private static Cursor createCursor(long position) {
    return new Cursor(new UUID(1, 2), new LogPosition(position), position);
  }
}
