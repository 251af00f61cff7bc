package io.turnstile.transaction.client;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import io.turnstile.log.TermHistory;
import io.turnstile.log.Terms;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.transaction.OriginContext;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds commits of this incarnation that this process has not sent, which show that it is a clone
 * of another process's memory. A sequencer notices a clone only from the calls of its own term, so
 * the log is the evidence for earlier terms. Owned by the origin's event loop.
 */
final class CloneDetector {
  private final OriginContext context;
  private final NodeStart nodeStart;

  /** The commits that this process sent in its last session, and whose outcome it did not get. */
  private final Set<Long> undecidedTransactionIds = new HashSet<>();

  /** Every other commit that this process has sent is at or before it. */
  private long lastOwnPosition;

  /** The history of {@link #lastOwnPosition}. A discarded log can have own commits beyond it. */
  private long sessionRecoveryCount;

  /** The end of the change log when a sequencer last accepted a call of this process. */
  private Cursor scanStart;

  CloneDetector(OriginContext context, NodeStart nodeStart) {
    this.context = context;
    this.nodeStart = nodeStart;
    scanStart = nodeStart.barrier();
  }

  void startSession(long recoveryCount, long epochStartPosition) {
    sessionRecoveryCount = recoveryCount;
    undecidedTransactionIds.clear();
    lastOwnPosition = epochStartPosition;
  }

  void recordResponse() {
    context.changeLog().getBounds().ifPresent(bounds -> scanStart = bounds.end());
  }

  void recordOutcomePosition(long position) {
    lastOwnPosition = Math.max(lastOwnPosition, position);
  }

  void recordUndecidedCommit(long transactionId) {
    undecidedTransactionIds.add(transactionId);
  }

  /**
   * Completes with the positions of some such commits before the term of {@code view}, once the
   * change log has reached that term. Fails if the log has a gap. Canceling it stops the scan.
   */
  CompletableFuture<Map<LogKey, Long>> findForeignCommits(Membership view) {
    LogPosition termStart =
        view.history().entries().reversed().stream()
            .filter(entry -> entry.term() == view.term())
            .findFirst()
            .map(TermHistory.Entry::position)
            .orElse(view.position());
    if (!termStart.isAfter(scanStart.position()) || context.changeLog().getBounds().isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    Set<Long> ownTransactionIds = Set.copyOf(undecidedTransactionIds);
    long ownPosition = lastOwnPosition;
    long ownRecoveryCount = sessionRecoveryCount;
    return new CommitScanner(
            context.changeLog(),
            context.eventLoop(),
            context.workers(),
            (key, entry) ->
                key.nodeId() == nodeStart.nodeId()
                    && key.incarnation().equals(nodeStart.incarnation())
                    && Terms.getRecoveryCount(entry.term()) >= ownRecoveryCount
                    && entry.position().value() > ownPosition
                    && !ownTransactionIds.contains(key.hybridMicros()),
            /* maxMatchCount= */ 1,
            scanStart,
            termStart.value(),
            /* minRecoveryCount= */ 0)
        .scan();
  }
}
