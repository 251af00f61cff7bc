package io.turnstile.sequencer.consensus;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Decides from round trips between voters whether another voter would commit much faster than this
 * one. A voter's <em>quorum latency</em> is its mean round trip to the farthest voter that a commit
 * needs, so it grows with distance and with the wait for a processor. Not thread-safe. See
 * journal/leader-placement.md.
 */
final class LeaderPlacement {
  static final Duration WINDOW = Duration.ofSeconds(3);

  /** The estimate is the median of this many windows, which ignores pauses and compilation. */
  private static final int HISTORY_WINDOW_COUNT = 9;

  /** A transfer pauses writes, and the successor's code is not yet compiled. */
  private static final int REQUIRED_WINDOW_COUNT = 3;

  private static final int REQUIRED_RATIO_PERCENT = 120;
  private static final long REQUIRED_GAIN_MICROS = 400;

  /** The expected increase of a follower's quorum latency under the leader's work. */
  private static final int LEADER_LOAD_PERCENT = 110;

  /** For this many windows, a voter that has handed over reports its latency as the leader. */
  private static final long MEMORY_WINDOW_COUNT = Duration.ofMinutes(10).dividedBy(WINDOW);

  private final Map<Integer, LongSummaryStatistics> roundTripMicrosByNodeId = new TreeMap<>();
  private final Map<Integer, Long> expectedMicrosByNodeId = new TreeMap<>();
  private final Deque<Long> windowMicros = new ArrayDeque<>();
  private OptionalLong quorumMicros = OptionalLong.empty();
  private long rememberedMicros;
  private long remainingMemoryWindowCount;
  private int slowWindowCount;

  /** Records a round trip, and the {@link #getExpectedMicros} of the voter that answered. */
  void recordRoundTrip(int nodeId, long roundTripMicros, OptionalLong expectedMicros) {
    roundTripMicrosByNodeId
        .computeIfAbsent(nodeId, _ -> new LongSummaryStatistics())
        .accept(roundTripMicros);
    expectedMicros.ifPresent(micros -> expectedMicrosByNodeId.put(nodeId, micros));
  }

  /** Returns the recent quorum latency, if a majority has answered for five windows. */
  OptionalLong getQuorumMicros() {
    return quorumMicros;
  }

  /** Returns the quorum latency that this voter expects to have as the leader. */
  OptionalLong getExpectedMicros() {
    long lowerBoundMicros = remainingMemoryWindowCount > 0 ? rememberedMicros : 0;
    return quorumMicros.stream()
        .map(micros -> Math.max(lowerBoundMicros, micros * LEADER_LOAD_PERCENT / 100))
        .findFirst();
  }

  /**
   * Ends a window, and returns the voter that should lead instead of this one.
   *
   * @param canSucceed false for all voters unless this one leads
   */
  OptionalInt finishWindow(int voterCount, IntPredicate canSucceed) {
    updateQuorumLatency(voterCount);
    OptionalInt successor =
        expectedMicrosByNodeId.entrySet().stream()
            .filter(entry -> canSucceed.test(entry.getKey()) && isWorthTransfer(entry.getValue()))
            .sorted(Map.Entry.comparingByValue())
            .mapToInt(Map.Entry::getKey)
            .findFirst();
    roundTripMicrosByNodeId.clear();
    expectedMicrosByNodeId.clear();
    remainingMemoryWindowCount--;
    slowWindowCount = successor.isPresent() ? slowWindowCount + 1 : 0;
    if (slowWindowCount < REQUIRED_WINDOW_COUNT) {
      return OptionalInt.empty();
    }
    // If the load slows every leader, this stops the leadership from circulating.
    slowWindowCount = 0;
    rememberedMicros = quorumMicros.orElseThrow();
    remainingMemoryWindowCount = MEMORY_WINDOW_COUNT;
    return successor;
  }

  private void updateQuorumLatency(int voterCount) {
    roundTripMicrosByNodeId.values().stream()
        .mapToLong(roundTrips -> (long) roundTrips.getAverage())
        .sorted()
        .skip(Math.max(0, voterCount / 2 - 1))
        .findFirst()
        .ifPresentOrElse(windowMicros::addLast, windowMicros::clear);
    if (windowMicros.size() > HISTORY_WINDOW_COUNT) {
      windowMicros.removeFirst();
    }
    quorumMicros =
        windowMicros.size() > HISTORY_WINDOW_COUNT / 2
            ? windowMicros.stream()
                .mapToLong(Long::longValue)
                .sorted()
                .skip(windowMicros.size() / 2)
                .findFirst()
            : OptionalLong.empty();
  }

  private boolean isWorthTransfer(long expectedMicros) {
    long ownMicros = quorumMicros.orElse(0);
    return ownMicros * 100 >= expectedMicros * REQUIRED_RATIO_PERCENT
        && ownMicros - expectedMicros >= REQUIRED_GAIN_MICROS;
  }
}
