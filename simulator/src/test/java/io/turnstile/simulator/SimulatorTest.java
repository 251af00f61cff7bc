package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.Defect;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatorTest {
  @Test
  void keepsEveryInvariantUnderFaults() {
    Simulator.Report report = Simulator.runSeeds(0, 400, Set.of());

    assertThat(report.describeFailures()).isEmpty();
    assertThat(report.counts())
        .containsKeys(
            "faultInPhase.COPYING",
            "faultInPhase.SERVING",
            "destructiveFaults",
            "purgedDuringPause",
            "corruptedChunks",
            "gateClosings",
            "failed.CONFLICT",
            "failed.DEADLOCK",
            "failed.LOCK_NOT_AVAILABLE",
            "reads.Strict",
            "reads.Validated",
            "reads.Bounded",
            "committed.lock",
            "committed.skipLocked",
            "committed.protectReads",
            "committed.bulk",
            "committed.increment",
            "skippedLockedRows",
            "lockEscalations",
            "contendedWriteLocks",
            "canceledLockWaits",
            "commitsChangingStages");
    for (String name :
        List.of(
            "copyRestarts", "refreshes", "stagedCommits", "forwardedCommits", "chainHandoffs")) {
      assertThat(report.counts().get(name)).as(name).isPositive();
    }
  }

  @Test
  void repeatsTheSameRunForTheSameSeed() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(Simulation.runWithFaults(seed, Set.of()))
          .isEqualTo(Simulation.runWithFaults(seed, Set.of()));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HANDOFF_BY_LOG_KEY", "HANDOFF_BY_CLOCK", "EARLY_READ_GATE"})
  void reportsWrongDataUnderDefect(Defect defect) {
    assertThat(Simulator.runSeeds(0, 40, Set.of(defect)).describeFailures())
        .containsAnyOf("P1: ", "P2: ");
  }

  @ParameterizedTest
  @EnumSource(names = {"SKIPPED_BATCH", "REPEATED_BATCH"})
  void failsUnderApplyDefect(Defect defect) {
    assertThat(Simulator.runSeeds(0, 8, Set.of(defect)).failures()).isNotEmpty();
  }

  @Test
  void uploadsAboutOneCopyForManyJoiners() {
    Map<String, Long> counts = Simulation.runMassJoin(1, 100, Duration.ZERO);

    assertThat(counts.get("existingNodesSentBytes"))
        .isLessThanOrEqualTo(counts.get("snapshotBytes") * 3 / 2);
  }

  @Test
  void sharesSnapshotsWithJoinersThatStartLater() {
    Map<String, Long> counts = Simulation.runMassJoin(2, 20, Duration.ofMillis(700));

    assertThat(counts.get("existingNodesSentBytes"))
        .isLessThanOrEqualTo(counts.get("snapshotBytes") * 3 / 2);
  }
}
