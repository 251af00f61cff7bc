package io.turnstile.workload.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.workload.load.LoadInterval;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The control lasts from second 0 to 30, and the joins from there to second 60. */
final class BacklogGrowthTest {
  @Test
  void refusesADeficitOfOnePercentThatReachesNoTimeout() {
    assertThat(computeGrowth(second -> Math.max(0, 10 * (second - 30))))
        .isEqualTo(new BacklogGrowth(0, 10, false));
  }

  @Test
  void refusesABacklogThatTheJoinsLeave() {
    assertThat(computeGrowth(second -> second > 31 ? 3000 : 0).isBounded()).isFalse();
  }

  @Test
  void acceptsPausesFromWhichTheNodeRecovers() {
    assertThat(computeGrowth(second -> second == 33 || second >= 57 ? 2000 : 0))
        .isEqualTo(new BacklogGrowth(0, 0, true));
  }

  @Test
  void doesNotChargeTheJoinsWithTheGrowthOfTheControl() {
    assertThat(computeGrowth(second -> 40 * second)).isEqualTo(new BacklogGrowth(40, 40, true));
  }

  private static BacklogGrowth computeGrowth(LongUnaryOperator backlogMillis) {
    List<LoadInterval> intervals =
        LongStream.range(0, 60)
            .mapToObj(
                second ->
                    new LoadInterval(
                        second,
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        1000 * backlogMillis.applyAsLong(second)))
            .toList();
    return BacklogGrowth.compute(intervals, new TimeRange(0, 30), new TimeRange(30, 60));
  }
}
