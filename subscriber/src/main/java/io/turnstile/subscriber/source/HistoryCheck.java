package io.turnstile.subscriber.source;

import io.turnstile.sql.subscription.SourceCommit;
import io.turnstile.sql.type.UnsignedValues;
import java.util.Optional;

/**
 * Proves that a source whose slot is behind the applied LSN has the applied history. A restored
 * server can have other transactions at the same LSNs, with the same system ID and timeline. The
 * stream therefore starts at the last applied commit, and must repeat exactly that one. Nothing is
 * confirmed meanwhile, so each later attempt fails too. Used by one thread.
 */
final class HistoryCheck {
  private final long appliedLsn;
  private Optional<SourceCommit> expectedCommit = Optional.empty();
  private boolean isComplete = true;

  /**
   * Without {@code lastCommit}, the stream starts at {@code appliedLsn}, and nothing is checked.
   */
  HistoryCheck(long confirmedLsn, long appliedLsn, Optional<SourceCommit> lastCommit) {
    this.appliedLsn = appliedLsn;
    if (lastCommit.isPresent() && confirmedLsn < appliedLsn) {
      expectedCommit =
          lastCommit.filter(
              commit -> commit.timestamp().isPresent() && commit.lsn() >= confirmedLsn);
      isComplete = false;
    }
  }

  boolean isComplete() {
    return isComplete;
  }

  void checkCommit(SourceCommit commit) {
    checkLsn(commit.lsn());
    if (!isComplete) {
      if (!expectedCommit.equals(Optional.of(commit))) {
        throw createGapError("has an unknown", commit);
      }
      expectedCommit = Optional.empty();
    }
  }

  /** Declares that the source has sent every transaction that commits below {@code lsn}. */
  void checkLsn(long lsn) {
    if (!isComplete && lsn >= appliedLsn) {
      if (expectedCommit.isPresent()) {
        throw createGapError("has lost the", expectedCommit.get());
      }
      isComplete = true;
    }
  }

  private RuntimeException createGapError(String predicate, SourceCommit commit) {
    return SourceSlot.createGapError(
        "the source %s transaction with lsn=%s, which is before the applied lsn=%s"
            .formatted(
                predicate,
                UnsignedValues.formatLsn(commit.lsn()),
                UnsignedValues.formatLsn(appliedLsn)));
  }
}
