package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.Terms;

/** A log position that can be compared across forced recoveries, which reuse positions. */
record HistoryPosition(long recoveryCount, LogPosition position) {
  static final HistoryPosition ZERO = new HistoryPosition(0, LogPosition.ZERO);

  static HistoryPosition of(Membership view) {
    return new HistoryPosition(Terms.getRecoveryCount(view.term()), view.position());
  }

  /**
   * Returns the later of this position and {@code logPosition} in a log that ends in {@code term}.
   */
  HistoryPosition advanceTo(long term, LogPosition logPosition) {
    var other = new HistoryPosition(Terms.getRecoveryCount(term), logPosition);
    return other.isAfter(this) ? other : this;
  }

  boolean isAfter(HistoryPosition other) {
    return recoveryCount == other.recoveryCount
        ? position.isAfter(other.position)
        : recoveryCount > other.recoveryCount;
  }
}
