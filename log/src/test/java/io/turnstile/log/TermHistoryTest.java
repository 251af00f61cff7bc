package io.turnstile.log;

import static io.turnstile.log.TermHistory.Comparison.DIVERGED;
import static io.turnstile.log.TermHistory.Comparison.REPLACEABLE;
import static io.turnstile.log.TermHistory.Comparison.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.TermHistory.Comparison;
import io.turnstile.log.TermHistory.Entry;
import org.junit.jupiter.api.Test;

final class TermHistoryTest {
  private static final long RECOVERY_TERM = 5 * Terms.RECOVERY_GAP;
  private static final TermHistory SHARED = addTerm(TermHistory.EMPTY, 1, 1, 0);

  @Test
  void prefixIsReplaceable() {
    TermHistory later = addTerm(SHARED, 2, 20, 0);
    assertThat(compare(SHARED, 30, 1, SHARED)).isEqualTo(REPLACEABLE);
    assertThat(compare(SHARED, 19, 1, later)).isEqualTo(REPLACEABLE);
    assertThat(compare(SHARED, 20, 2, later)).isEqualTo(REPLACEABLE);
    assertThat(compare(TermHistory.EMPTY, 0, 0, later)).isEqualTo(REPLACEABLE);
  }

  @Test
  void commitsThatARestoredVoterLacksHaveDiverged() {
    TermHistory restored = addTerm(SHARED, 2, 20, 0);
    assertThat(compare(SHARED, 20, 1, restored)).isEqualTo(DIVERGED);
    assertThat(compare(SHARED, 21, 1, restored)).isEqualTo(DIVERGED);
    assertThat(compare(addTerm(SHARED, 2, 20, 7), 25, 2, restored)).isEqualTo(DIVERGED);
  }

  @Test
  void recoveryExcusesOnlyTheCommitsAfterItsKeptPosition() {
    TermHistory own = addTerm(SHARED, 2, 20, 7);
    assertThat(compare(own, 50, 2, addRecovery(own, 30, 0))).isEqualTo(REPLACEABLE);
    assertThat(compare(own, 50, 2, addRecovery(SHARED, 15, 0))).isEqualTo(REPLACEABLE);
    assertThat(compare(own, 50, 2, addRecovery(SHARED, 30, 0))).isEqualTo(DIVERGED);
    assertThat(compare(own, 25, 2, addRecovery(addTerm(SHARED, 2, 20, 0), 90, 0)))
        .isEqualTo(DIVERGED);
  }

  @Test
  void recoveriesWithTheSameNumberConflict() {
    TermHistory first = addRecovery(SHARED, 10, 1);
    TermHistory second = addRecovery(SHARED, 10, 2);
    assertThat(first.conflictsWith(second)).isTrue();
    assertThat(first.conflictsWith(SHARED)).isFalse();
    assertThat(compare(first, 15, RECOVERY_TERM, second)).isEqualTo(DIVERGED);
  }

  @Test
  void recoverySupersedesOneThatItKnowsOf() {
    TermHistory first = addTerm(addRecovery(SHARED, 10, 1), RECOVERY_TERM + 1, 13, 0);
    TermHistory second =
        SHARED.withRecovery(new Entry(2 * RECOVERY_TERM, new LogPosition(40), 2), first);
    assertThat(first.conflictsWith(second)).isFalse();
    assertThat(compare(first, 20, RECOVERY_TERM + 1, second)).isEqualTo(REPLACEABLE);
  }

  @Test
  void eachRecoveryHasItsOwnLsnOffset() {
    TermHistory history = SHARED;
    long previousOffset = 0;
    for (int count = 1; count <= 60; count++) {
      long nonce = Long.MAX_VALUE - count;
      var recovery =
          new Entry(
              count * Terms.RECOVERY_GAP, LogPosition.ZERO, nonce, history.chooseLsnOffset(nonce));
      history = history.withRecovery(recovery, history);
      assertThat(history.getLsnOffset(count - 1)).isEqualTo(previousOffset);
      assertThat(history.getLsnOffset(count)).isBetween(previousOffset + (1L << 36), 1L << 43);
      previousOffset = history.getLsnOffset(count);
    }
  }

  @Test
  void logBeforeTheOldestTermIsNotReplaceableAndRecoveriesStay() {
    TermHistory own = addTerm(addRecovery(SHARED, 10, 1), RECOVERY_TERM + 1, 13, 0);
    TermHistory later = own;
    for (int i = 2; i < TermHistory.MAX_TERM_COUNT + 2; i++) {
      later = addTerm(later, RECOVERY_TERM + i, 10L * i, 0);
    }
    assertThat(later.entries()).hasSize(TermHistory.MAX_TERM_COUNT + 1);
    assertThat(compare(own, 15, RECOVERY_TERM + 1, later)).isEqualTo(Comparison.TRUNCATED);
  }

  @Test
  void recoveryOfAnEarlierReleaseIsUnknown() {
    TermHistory upgraded = addTerm(TermHistory.EMPTY, RECOVERY_TERM + 3, 20, 0);
    assertThat(compare(TermHistory.EMPTY, 50, 2, upgraded)).isEqualTo(UNKNOWN);
  }

  private static Comparison compare(TermHistory own, long position, long term, TermHistory other) {
    return own.compareWith(other, new LogPosition(position), term);
  }

  private static TermHistory addTerm(TermHistory history, long term, long position, long nonce) {
    return history.withTerm(new Entry(term, new LogPosition(position), nonce));
  }

  private static TermHistory addRecovery(TermHistory history, long keptPosition, long nonce) {
    return history.withRecovery(
        new Entry(RECOVERY_TERM, new LogPosition(keptPosition), nonce), history);
  }
}
