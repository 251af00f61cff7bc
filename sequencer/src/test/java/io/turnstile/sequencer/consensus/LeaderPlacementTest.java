package io.turnstile.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LeaderPlacementTest {
  private static final int VOTER_COUNT = 5;

  /** Voters whose round trip is the sum of the delays at its two ends. Voter 0 leads at first. */
  private static final class Voters {
    private final List<LeaderPlacement> placements =
        Stream.generate(LeaderPlacement::new).limit(VOTER_COUNT).toList();
    private final List<Integer> leaders = new ArrayList<>(List.of(0));

    void runWindows(int windowCount, long leaderDelayMicros, long... delayMicros) {
      for (int window = 0; window < windowCount; window++) {
        int leader = leaders.getLast();
        for (int from = 0; from < VOTER_COUNT; from++) {
          for (int to = 0; to < VOTER_COUNT; to++) {
            if (from != to) {
              long loadMicros = from == leader || to == leader ? leaderDelayMicros : 0;
              placements
                  .get(from)
                  .recordRoundTrip(
                      to,
                      delayMicros[from] + delayMicros[to] + loadMicros,
                      placements.get(to).getExpectedMicros());
            }
          }
        }
        for (int voter = 0; voter < VOTER_COUNT; voter++) {
          boolean isLeader = voter == leader;
          placements.get(voter).finishWindow(VOTER_COUNT, _ -> isLeader).ifPresent(leaders::add);
        }
      }
    }
  }

  @Test
  void movesFromADistantVoterToTheFastestOne() {
    var voters = new Voters();
    voters.runWindows(100, 300, 5000, 1000, 1400, 2500, 2600);
    assertThat(voters.leaders).hasSize(2).last().isIn(1, 2);
  }

  @Test
  void ignoresSmallDifferencesAndShortDelays() {
    var voters = new Voters();
    voters.runWindows(50, 300, 1600, 1200, 1200, 1200, 1200);
    assertThat(voters.leaders).containsExactly(0);
    voters = new Voters();
    for (int i = 0; i < 10; i++) {
      voters.runWindows(9, 200, 200, 50, 50, 50, 50);
      voters.runWindows(4, 200, 50_000, 50, 50, 50, 50);
    }
    assertThat(voters.leaders).containsExactly(0);
  }

  @Test
  void ignoresOneDistantFollower() {
    var voters = new Voters();
    voters.runWindows(50, 300, 1000, 1000, 1000, 1000, 80_000);
    assertThat(voters.leaders).containsExactly(0);
  }

  @Test
  void stopsCirculatingWhenTheLoadSlowsEveryLeader() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      long[] delayMicros = random.longs(VOTER_COUNT, 100, 3000).toArray();
      var voters = new Voters();
      voters.runWindows(190, random.nextLong(5000, 50_000), delayMicros);
      assertThat(voters.leaders)
          .as("seed=%d delayMicros=%s", seed, Arrays.toString(delayMicros))
          .hasSizeBetween(2, VOTER_COUNT + 1);
    }
  }

  @Test
  void choosesNobodyWithoutAnAnsweringMajority() {
    var placement = new LeaderPlacement();
    List<OptionalInt> successors =
        IntStream.range(0, 10)
            .mapToObj(
                _ -> {
                  placement.recordRoundTrip(1, 50_000, OptionalLong.of(100));
                  return placement.finishWindow(VOTER_COUNT, _ -> true);
                })
            .toList();
    assertThat(successors).containsOnly(OptionalInt.empty());
  }
}
