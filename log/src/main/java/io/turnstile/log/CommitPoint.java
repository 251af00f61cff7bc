package io.turnstile.log;

import java.util.List;
import java.util.Optional;

/**
 * The committed watermark, and what the batches up to it have established, also purged ones.
 *
 * @param term the term of the batch that ends at {@code cursor}, or 0 if unknown
 */
public record CommitPoint(
    Cursor cursor,
    long term,
    List<Voter> voters,
    Optional<Membership> membership,
    Optional<InitialVoters> initialVoters) {
  static CommitPoint createInitial(Cursor cursor) {
    return new CommitPoint(cursor, 0, List.of(), Optional.empty(), Optional.empty());
  }

  /**
   * Compares the log through this point with that of a current sequencer, which has {@code view}.
   */
  public TermHistory.Comparison compareWith(Membership view) {
    return membership
        .map(own -> own.history().compareWith(view.history(), cursor.position(), term))
        .orElse(TermHistory.Comparison.UNKNOWN);
  }

  /** Takes what no batch of this log has established from {@code earlier}, a point of that log. */
  CommitPoint completeFrom(CommitPoint earlier) {
    return new CommitPoint(
        cursor,
        term == 0 ? earlier.term : term,
        voters.isEmpty() ? earlier.voters : voters,
        membership.or(earlier::membership),
        initialVoters.or(earlier::initialVoters));
  }

  CommitPoint advanceOver(Batch batch) {
    return new CommitPoint(
        batch.getEndCursor(),
        batch.getTerm(),
        batch.findLastVoters().orElse(voters),
        batch.findLastMembership().or(() -> membership),
        initialVoters);
  }
}
