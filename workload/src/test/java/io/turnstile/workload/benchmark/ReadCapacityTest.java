package io.turnstile.workload.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.load.Category;
import io.turnstile.workload.load.LoadInterval;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

final class ReadCapacityTest {
  private static final long JOIN_SECOND = 70;
  private static final TimeRange RANGE = new TimeRange(100, 107);
  private static final int NO_READ = 0;

  @Test
  void beginsWithTheSlowestJoinersFirstThreeSecondsWithinTheRatio() {
    assertThat(computeSeconds(createNode(3, 3, 3, 3, 3, 3, 3), createNode(90, 3, 3, 5, 3, 3, 3)))
        .isEqualTo(34);
  }

  @Test
  void isNotReachedByAJoinerThatIsSlowOrAnswersNothing() {
    assertThat(computeSeconds(createNode(5, 5, 5, 5, 5, 3, 3))).isNull();
    assertThat(computeSeconds(createNode(9, NO_READ, NO_READ, NO_READ, 9, 9, 9))).isNull();
  }

  @Test
  void isNotReachedByMatchingAnOverloadedExistingNode() {
    List<List<LoadInterval>> nodes = List.of(createNode(900, 900, 900, 900, 900, 900, 900));
    assertThat(ReadCapacity.compute(JOIN_SECOND, RANGE, 1, nodes, nodes).timeToCapacitySeconds())
        .isNull();
  }

  @Test
  void reportsTheJoinersThatReachedItBesideOneThatDidNot() {
    List<LoadInterval> fastNode = createNode(3, 3, 3, 3, 3, 3, 3);
    List<List<LoadInterval>> joiners =
        List.of(createNode(90, 90, 3, 3, 3, 3, 3), createNode(9, 9, 9, 9, 9, 9, 9), fastNode);

    ReadCapacity capacity = ReadCapacity.compute(JOIN_SECOND, RANGE, 1, joiners, List.of(fastNode));

    assertThat(capacity.joinerSeconds()).containsExactly(30L, 32L);
    assertThat(capacity.describe()).contains("half of the joiners: 32 s, 90%: not reached, 2 of 3");
  }

  /** The existing node's p99 is 2 ms, but for one pause. */
  @SafeVarargs
  private static Double computeSeconds(List<LoadInterval>... joiners) {
    return ReadCapacity.compute(
            JOIN_SECOND, RANGE, 1, List.of(joiners), List.of(createNode(2, 2, 500, 2, 2, 2, 2)))
        .timeToCapacitySeconds();
  }

  /** Returns intervals with one read each. */
  private static List<LoadInterval> createNode(int... latenciesMillis) {
    return IntStream.range(0, latenciesMillis.length)
        .mapToObj(
            index ->
                new LoadInterval(
                    RANGE.startSecond() + index,
                    createHistograms(latenciesMillis[index]),
                    createHistograms(NO_READ),
                    Map.of(),
                    Map.of(),
                    0))
        .toList();
  }

  private static Map<Category, Histogram> createHistograms(int readMillis) {
    Map<Category, Histogram> histograms = new EnumMap<>(Category.class);
    for (Category category : Category.values()) {
      histograms.put(category, new Histogram(2));
    }
    if (readMillis != NO_READ) {
      histograms.get(Category.READ).recordValue(readMillis * 1000L);
    }
    return histograms;
  }
}
