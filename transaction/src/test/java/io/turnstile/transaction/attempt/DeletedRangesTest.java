package io.turnstile.transaction.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.KeyRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DeletedRangesTest {
  private static final KeyRange RANGE = new KeyRange(new byte[] {10}, new byte[] {90});
  private static final long WRITE_COUNT = 100;

  private final ReadSet reads = new ReadSet(1);
  private final DeletedRanges ranges = new DeletedRanges(reads);

  @BeforeEach
  void addGaps() {
    reads.startRangeRead(RANGE, false);
    ranges.addGap(RANGE, false, new byte[] {30}, WRITE_COUNT);
    ranges.addGap(RANGE, true, new byte[] {70}, WRITE_COUNT);
  }

  @Test
  void scanBeginsAfterTheGapInItsDirection() {
    assertThat(ranges.skipGap(RANGE, false, WRITE_COUNT).start()).containsExactly(30);
    assertThat(ranges.skipGap(RANGE, true, WRITE_COUNT).end()).containsExactly(70, 0);
  }

  @Test
  void earlierViewSkipsNothing() {
    assertThat(ranges.skipGap(RANGE, false, WRITE_COUNT - 1)).isSameAs(RANGE);
  }

  @Test
  void putEndsOnlyItsOwnGap() {
    ranges.handlePut(new byte[] {20});
    assertThat(ranges.skipGap(RANGE, false, WRITE_COUNT + 1)).isSameAs(RANGE);
    assertThat(ranges.skipGap(RANGE, true, WRITE_COUNT + 1)).isNotSameAs(RANGE);
  }

  @Test
  void gapEndsWithItsRead() {
    reads.truncate(0);
    assertThat(ranges.skipGap(RANGE, false, WRITE_COUNT)).isSameAs(RANGE);
  }
}
