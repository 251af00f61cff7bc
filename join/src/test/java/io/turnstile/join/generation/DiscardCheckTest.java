package io.turnstile.join.generation;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.TermHistory;
import io.turnstile.membership.identity.RefusalFile;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.sequencer.SequencerClient.RejectedException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The histories here overflow, which takes too many elections for a simulation. */
final class DiscardCheckTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final int POSITIONS_PER_TERM = 10;

  @TempDir Path directory;

  @Test
  void logIsDiscardedOnlyWhileTheHistoryReachesIt() {
    DiscardCheck check = createCheck(POSITIONS_PER_TERM + 5);

    assertThatNoException()
        .isThrownBy(
            () -> check.checkLogMayBeDiscarded(createView(TermHistory.MAX_TERM_COUNT), false));
    assertThatThrownBy(
            () -> check.checkLogMayBeDiscarded(createView(TermHistory.MAX_TERM_COUNT + 1), false))
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining("cannot show that the voters have them");
  }

  @Test
  void refusalIsRepeatedAfterTheHistoryHasPassedTheLog() {
    for (int termCount : List.of(3, TermHistory.MAX_TERM_COUNT + 10)) {
      DiscardCheck check = createCheck(2 * POSITIONS_PER_TERM + 5);

      assertThatThrownBy(() -> check.checkLogMayBeDiscarded(createView(termCount), false))
          .isInstanceOf(RejectedException.class)
          .hasMessageContaining("that the sequencer lacks");
    }
  }

  /** Returns the check of a log whose first and only term has commits through {@code position}. */
  private DiscardCheck createCheck(long position) {
    var point =
        new CommitPoint(
            new Cursor(CLUSTER_ID, new LogPosition(position), 0),
            1,
            List.of(),
            Optional.of(createView(1)),
            Optional.empty());
    var log =
        (ConsensusLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ConsensusLog.class},
                (_, _, _) -> point);
    return new DiscardCheck(log, new RefusalFile(new SystemDisk(), directory.resolve("diverged")));
  }

  private static Membership createView(int termCount) {
    TermHistory history = TermHistory.EMPTY;
    LogPosition position = new LogPosition(0);
    for (long term = 1; term <= termCount; term++) {
      position = new LogPosition(POSITIONS_PER_TERM * term);
      history = history.withTerm(new TermHistory.Entry(term, position, 0));
    }
    return new Membership(
        CLUSTER_ID,
        position,
        1,
        termCount,
        1,
        2,
        List.of(),
        history,
        ClusterVersion.FIRST,
        List.of());
  }
}
