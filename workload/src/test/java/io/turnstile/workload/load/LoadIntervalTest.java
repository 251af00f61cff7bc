package io.turnstile.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

final class LoadIntervalTest {
  /** The offset of {@code highestTrackableValue} in HdrHistogram's encoding. */
  private static final int RANGE_OFFSET = 24;

  @Test
  void decodesCountsBeyondTheRangeInTheHeader() {
    var histogram = new Histogram(LoadMetrics.SIGNIFICANT_DIGITS);
    histogram.recordValue(5);
    histogram.recordValue(5_000_000);
    byte[] bytes = new LoadInterval.HistogramEncoder().convert(histogram);
    assertThat(ByteBuffer.wrap(bytes).getLong(RANGE_OFFSET))
        .isEqualTo(histogram.getHighestTrackableValue());
    ByteBuffer.wrap(bytes).putLong(RANGE_OFFSET, 1000);

    assertThat(new LoadInterval.HistogramDecoder().convert(bytes)).isEqualTo(histogram);
  }
}
