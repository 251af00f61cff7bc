package io.turnstile.log;

import java.util.Comparator;
import java.util.Optional;

/**
 * The owner of a {@link RetentionSlot} durably has the log through {@code position}.
 *
 * @param recoveryCount identifies the history that {@code position} belongs to; see {@link Terms}
 * @param hash that of the {@link Cursor} at {@code position}; empty if the owner has stated only a
 *     position
 */
public record SlotCursor(long recoveryCount, LogPosition position, Optional<Long> hash) {
  /** The cursor of an owner that may need any record. It precedes every other. */
  public static final SlotCursor UNKNOWN = new SlotCursor(-1, LogPosition.ZERO, Optional.empty());

  public static SlotCursor of(CommitPoint point) {
    return new SlotCursor(
        Terms.getRecoveryCount(point.term()),
        point.cursor().position(),
        Optional.of(point.cursor().hash()));
  }

  public boolean isAfter(SlotCursor other) {
    return recoveryCount == other.recoveryCount
        ? position.isAfter(other.position)
        : recoveryCount > other.recoveryCount;
  }

  /**
   * Returns whether a forced recovery may have discarded a record through {@code position}, whose
   * number the history of {@code view} then uses for another.
   */
  public boolean isInDoubt(Membership view) {
    return recoveryCount != Terms.getRecoveryCount(view.term())
        && view.history().entries().stream()
            .filter(
                entry -> entry.isRecovery() && Terms.getRecoveryCount(entry.term()) > recoveryCount)
            .map(TermHistory.Entry::position)
            .min(Comparator.naturalOrder())
            .orElse(LogPosition.ZERO)
            .isBefore(position);
  }
}
