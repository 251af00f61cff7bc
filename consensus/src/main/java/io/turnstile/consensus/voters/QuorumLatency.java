package io.turnstile.consensus.voters;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How fast a node would commit as the leader: its mean round trip to the farthest voter that a
 * majority needs, plus its median time to flush the log, plus the delay of its timers if most of
 * them are late. It grows with distance, a slow disk and the wait for a processor.
 */
final class QuorumLatency {
  /** A shorter delay can be the leader's own work, which would move with the leadership. */
  private static final long LATE_TIMER_MICROS = 10_000;

  private final Map<Integer, LongSummaryStatistics> roundTripMicrosByNodeId = new TreeMap<>();
  private final LongSummaryStatistics timerDelayMicros = new LongSummaryStatistics();
  private final List<Long> flushMicros = new ArrayList<>();
  private int lateTimerCount;

  void recordRoundTrip(int nodeId, long micros) {
    roundTripMicrosByNodeId
        .computeIfAbsent(nodeId, _ -> new LongSummaryStatistics())
        .accept(micros);
  }

  void recordFlush(long micros) {
    flushMicros.add(micros);
  }

  void recordTimerDelay(long micros) {
    timerDelayMicros.accept(micros);
    lateTimerCount += micros >= LATE_TIMER_MICROS ? 1 : 0;
  }

  /** Returns empty unless a majority has answered. */
  Optional<Long> getMicros(int voterCount) {
    long timerMicros =
        2L * lateTimerCount > timerDelayMicros.getCount()
            ? (long) timerDelayMicros.getAverage()
            : 0;
    long medianFlushMicros =
        flushMicros.stream().sorted().skip(flushMicros.size() / 2).findFirst().orElse(0L);
    return roundTripMicrosByNodeId.values().stream()
        .map(roundTrips -> (long) roundTrips.getAverage() + medianFlushMicros + timerMicros)
        .sorted()
        .skip(Math.max(0, voterCount / 2 - 1))
        .findFirst();
  }
}
