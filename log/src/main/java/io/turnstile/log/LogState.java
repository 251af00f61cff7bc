package io.turnstile.log;

import java.util.List;
import java.util.UUID;

/**
 * The end of a {@link ConsensusLog} at one instant.
 *
 * @param committed the committed watermark
 * @param last the end of the uncommitted suffix, which is {@code committed} if there is none
 * @param lastTerm the term of the batch that ends at {@code last}; 0 if none followed the reset
 * @param syncedPosition the end of the prefix that is on disk, committed or not
 * @param syncedTerm the term of the batch that ends at {@code syncedPosition}, like {@code
 *     lastTerm}
 * @param voters those of the last voter change, committed or not; none if the log has not seen one
 * @param resetCount changes whenever the log discards all its batches
 */
public record LogState(
    Cursor committed,
    Cursor last,
    long lastTerm,
    LogPosition syncedPosition,
    long syncedTerm,
    List<Voter> voters,
    List<Voter> committedVoters,
    int resetCount) {
  /** The cursor of a log that has no start yet. No batch follows it. */
  static final Cursor NO_CURSOR = Cursor.createInitial(new UUID(0, 0));

  /** Returns false before the first reset, and during a reset. */
  public boolean hasLog() {
    return !last.equals(NO_CURSOR);
  }
}
