package io.turnstile.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  @Test
  void keepsEveryInvariantUnderFaults() {
    Simulator.Report report = Simulator.runSeeds(0, 800, _ -> false);

    assertThat(report.describeFailures()).isEmpty();
    assertThat(report.counts())
        .containsKeys(
            "faultInPhase.COPYING",
            "faultInPhase.SERVING",
            "fault.ZONE_ISOLATION",
            "fault.ZONE_POWER_LOSS",
            "destructiveFaults",
            "restoredImages",
            "forcedRecoveries",
            "diskConfirmations",
            "witnessedStops",
            "discardedSuffixes",
            "removedNodes",
            "finalizations",
            "refusedFinalizations",
            "refusedOldReleases",
            "halts",
            "ioErrors.SYNC",
            "triggeredFaults.ELECTION",
            "triggeredFaults.VOTER_CHANGE",
            "triggeredFaults.COMMIT",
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
            "committed.mutex",
            "committed.skipLocked",
            "committed.scan",
            "committed.readThenUpdate",
            "committed.bulk",
            "committed.increment",
            "skippedLockedRows",
            "retryLocks",
            "contendedReadLocks",
            "prefetchedReadIndexes",
            "canceledLockWaits",
            "timeouts.begin",
            "timeouts.lock",
            "timeouts.lockAvailable",
            "timeouts.lockHotRows",
            "timeouts.lockLostAccesses",
            "timeouts.restartFrom",
            "timeouts.moveToCurrentSnapshot",
            "timeouts.stageWritesIfNeeded",
            "timeouts.commit",
            "rollbacksAfterTimeout",
            "commitsChangingStages");
    for (String name :
        List.of(
            "copyRestarts",
            "followerPolls",
            "checkedDeletions",
            "reusedBytes",
            "refreshes",
            "stagedCommits",
            "unappliedReadCommits",
            "forwardedCommits",
            "quorumCommits",
            "parentCalls",
            "acknowledgmentsBeforeCommit",
            "chainHandoffs")) {
      assertThat(report.counts().get(name)).as(name).isPositive();
    }
  }

  @Test
  void progressesAfterACleanRebootBesideADeadVoter() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(SeedRunner.runCleanRebootBesideDeadVoter(seed))
          .containsKey("rebootsBesideDeadNodes");
    }
  }

  @Test
  void repeatsTheSameRunForTheSameSeed() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(SeedRunner.runWithFaults(seed)).isEqualTo(SeedRunner.runWithFaults(seed));
    }
  }

  @Test
  @WithDefect(Defect.HANDOFF_BY_LOG_KEY)
  void detectsHandoffByLogKey() {
    checkThatASeedViolates("P1");
  }

  @Test
  @WithDefect(Defect.HANDOFF_BY_CLOCK)
  void detectsHandoffByClock() {
    checkThatASeedViolates("P1");
  }

  @Test
  @WithDefect(Defect.EARLY_READ_GATE)
  void detectsEarlyReadGate() {
    checkThatASeedViolates("P2");
  }

  @Test
  @WithDefect(Defect.SKIPPED_BATCH)
  void detectsSkippedBatch() {
    checkThatAWrongBatchIsDetected();
  }

  @Test
  @WithDefect(Defect.REPEATED_BATCH)
  void detectsRepeatedBatch() {
    checkThatAWrongBatchIsDetected();
  }

  @Test
  @WithDefect(Defect.DISCARD_BEFORE_COPY)
  void detectsADeletionBeforeItsReplacement() {
    checkThatASeedViolates("recoverable position");
  }

  @Test
  @WithDefect(Defect.REUSE_BY_FILE_NAME)
  void detectsReuseByFileName() {
    checkThatASeedViolates("P1");
  }

  @Test
  @WithDefect(Defect.UNCONFIRMED_READ_INDEX)
  void detectsAStaleRead() {
    checkThatASeedViolates("P5");
  }

  @Test
  @WithDefect(Defect.READ_INDEX_WITHOUT_EARLY_REPLIES)
  void detectsAReadThatMissesAnEarlyAcknowledgment() {
    checkThatASeedViolates("P5");
  }

  @Test
  @WithDefect(Defect.ORIGIN_COUNTS_MINORITY)
  void detectsAnOriginThatCountsAMinority() {
    checkThatASeedViolates("P1", "leader completeness", "state machine safety");
  }

  @Test
  @WithDefect(Defect.NO_RELEASE_AFTER_CANCELLATION)
  void detectsALockWithoutAHolder() {
    checkThatASeedViolates("release", "progress", "liveness");
  }

  @Test
  @WithDefect(Defect.COMMIT_AFTER_LOCK_LOSS)
  void detectsTwoHoldersOfOneLock() {
    checkThatASeedViolates("mutual exclusion");
  }

  @Test
  @WithDefect(Defect.NO_VOTE_PERSISTENCE)
  void detectsAForgottenVote() {
    checkThatASeedViolates("election safety");
  }

  @Test
  @WithDefect(Defect.EARLIER_TERM_COMMIT)
  void detectsTheCommitOfAnEarlierTerm() {
    checkThatASeedViolates("leader completeness", "state machine safety");
  }

  @Test
  @WithDefect(Defect.NO_FSYNC)
  void detectsAcknowledgmentsWithoutFsync() {
    checkThatASeedViolates("leader completeness", "state machine safety");
  }

  @Test
  @WithDefect(Defect.NO_RECOVERY_GATE)
  void detectsAMissingRecoveryGate() {
    checkThatASeedViolates("leader completeness", "state machine safety");
  }

  @Test
  @WithDefect(Defect.UNUSED_VOTER_MARK)
  void detectsARestartThatNeedsAnOperator() {
    checkThatASeedViolates("progress", "liveness");
  }

  @Test
  @WithDefect(Defect.CONCURRENT_VOTER_CHANGES)
  void detectsConcurrentVoterChanges() {
    checkThatASeedViolates("leader completeness", "state machine safety");
  }

  @Test
  @WithDefect(Defect.FINALIZE_WITHOUT_SUPPORT)
  void detectsAFinalizationBesideAnOldRelease() {
    checkThatASeedViolates("version");
  }

  @Test
  @WithDefect(Defect.NO_VERSION_MARKER)
  void detectsARollbackOfAFinalizedDirectory() {
    checkThatASeedViolates("version");
  }

  @Test
  @WithDefect(Defect.UNCHECKED_BATCH_VERSION)
  void detectsAnOldReleaseThatLogsTheFinalization() {
    checkThatASeedViolates("version");
  }

  @Test
  void uploadsAboutOneCopyForManyJoiners() {
    Map<String, Long> counts = SeedRunner.runMassJoin(1, 100, Duration.ZERO);

    assertThat(counts.get("existingNodesSentBytes"))
        .isLessThanOrEqualTo(counts.get("snapshotBytes") * 3 / 2);
  }

  @Test
  void sharesSnapshotsWithJoinersThatStartLater() {
    Map<String, Long> counts = SeedRunner.runMassJoin(2, 20, Duration.ofMillis(700));

    assertThat(counts.get("existingNodesSentBytes"))
        .isLessThanOrEqualTo(counts.get("snapshotBytes") * 3 / 2);
  }

  /**
   * Stops at the first such seed. Many seeds pass, because the digests reject a wrong batch before
   * the ready barrier, and the next copy can be right.
   */
  private static void checkThatAWrongBatchIsDetected() {
    assertThat(Simulator.runSeeds(0, 200, _ -> true).describeFailures())
        .containsAnyOf("do not serve", "P1: ", "P5: ");
  }

  /** Stops at the first such seed. The limit is many times the expected number of seeds. */
  private static void checkThatASeedViolates(String... invariantNames) {
    List<String> expectedNames = List.of(invariantNames);
    Simulator.Report report =
        Simulator.runSeeds(
            0, 3000, failure -> expectedNames.contains(Simulator.findInvariantName(failure)));
    assertThat(report.countFailuresByInvariant().keySet()).containsAnyElementsOf(expectedNames);
  }
}
