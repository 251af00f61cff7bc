package io.turnstile.join.generation;

import io.turnstile.log.CommitPoint;
import io.turnstile.log.ConsensusLog;
import io.turnstile.log.Membership;
import io.turnstile.log.TermHistory;
import io.turnstile.log.TermHistory.Comparison;
import io.turnstile.membership.identity.RefusalFile;
import io.turnstile.sequencer.SequencerClient;

/**
 * Precedes the build and the installation of a successor. Only a forced recovery discards commits.
 * Without one, this directory may be their last copy.
 */
record DiscardCheck(ConsensusLog log, RefusalFile refusalFile) {
  /**
   * Throws {@link SequencerClient.RejectedException} unless the log may be discarded. Blocks.
   *
   * @param view from the log of a current leader
   * @param isContradicted whether that log contradicts this one, with no recovery between them
   */
  void checkLogMayBeDiscarded(Membership view, boolean isContradicted) {
    CommitPoint point = log.getCommitPoint();
    Comparison comparison = isContradicted ? Comparison.DIVERGED : point.compareWith(view);
    if (comparison == Comparison.REPLACEABLE) {
      refusalFile.delete();
    } else if (comparison == Comparison.DIVERGED || refusalFile.exists()) {
      String reason =
          "the data directory has commits through position="
              + point.cursor().position()
              + " that the sequencer lacks. No 'turnstile recover' is known to have discarded all of them, so the voters may run on old disks. The directory is unchanged; empty it to join them and lose those commits";
      refusalFile.write(reason);
      throw new SequencerClient.RejectedException(reason);
    } else if (comparison == Comparison.TRUNCATED) {
      throw new SequencerClient.RejectedException(
          "the data directory has commits through position=%d, and the sequencer's history of termCount=%d elections begins later, so it cannot show that the voters have them. The directory is unchanged; empty it to join them"
              .formatted(point.cursor().position().value(), TermHistory.MAX_TERM_COUNT));
    }
  }
}
