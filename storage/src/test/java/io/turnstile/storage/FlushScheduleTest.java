package io.turnstile.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FlushScheduleTest {
  private static final long GIBIBYTE = 1L << 30;
  private static final long TEBIBYTE = 1L << 40;

  @Test
  void shardsTakeTurnsForAgeAndForLogSize() {
    FlushSchedule schedule = createSchedule(GIBIBYTE, GIBIBYTE, TEBIBYTE);
    assertThat(selectShards(schedule, 19, 255 << 20)).isEmpty();
    assertThat(selectShards(schedule, 20, 1 << 20)).hasSize(1);
    assertThat(selectShards(schedule, 14, 260 << 20)).hasSize(2);
    assertThat(selectShards(schedule, 1, 260 << 20)).hasSize(16);
    assertThat(selectShards(schedule, 40, 1 << 20)).hasSize(16);
    assertThat(selectShards(schedule, 14, 512 << 20)).hasSize(16);
  }

  @Test
  void noShardWaitsOnALowDisk() {
    assertThat(selectShards(createSchedule(GIBIBYTE, GIBIBYTE, 64 << 20), 14, 32 << 20))
        .hasSize(16);
  }

  @Test
  void flushesGrowOnlyWithBothMemoryAndData() {
    assertThat(createSchedule(91 * GIBIBYTE, 2 * TEBIBYTE, TEBIBYTE))
        .isEqualTo(new FlushSchedule(Duration.ofSeconds(160), 2 * GIBIBYTE, 4 * GIBIBYTE));
    assertThat(createSchedule(91 * GIBIBYTE, 13 * GIBIBYTE, TEBIBYTE))
        .isEqualTo(createSchedule(2 * GIBIBYTE, 2 * TEBIBYTE, TEBIBYTE))
        .isEqualTo(new FlushSchedule(Duration.ofSeconds(20), 256 << 20, 512 << 20));
  }

  private static FlushSchedule createSchedule(long memoryBytes, long dataBytes, long freeBytes) {
    return FlushSchedule.create(StoreTuning.DEFAULT, memoryBytes, dataBytes, freeBytes);
  }

  private static List<Integer> selectShards(FlushSchedule schedule, int ageSeconds, long logBytes) {
    long ageNanos = Duration.ofSeconds(ageSeconds).toNanos();
    return schedule.selectShards(
        IntStream.range(0, 16)
            .mapToObj(index -> new FlushSchedule.Lag<>(index, ageNanos, logBytes))
            .toList(),
        Duration.ofSeconds(1));
  }
}
