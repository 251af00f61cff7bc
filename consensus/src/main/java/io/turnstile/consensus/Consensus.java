package io.turnstile.consensus;

import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import java.io.Serial;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Consensus as the sequencer uses it. Both run on one event loop: the methods and the callbacks are
 * direct calls on it. Committed batches reach all other readers through the change log.
 */
public interface Consensus {
  /** The sequencer. No callback runs inside a method of {@link Consensus}. */
  interface Listener {
    /** This node leads {@code term}, and its change log is committed through {@code endCursor}. */
    void onLeadershipAcquired(long term, Cursor endCursor);

    /**
     * The log of this leader is on its own disk through {@code position}. Returns whether origins
     * are about to be told so, and may then acknowledge commits before {@link #onCommitted}.
     */
    default boolean onSynced(LogPosition position) {
      return false;
    }

    /** A proposed batch is on disk on a majority, and below the change log's watermark. */
    void onCommitted(Batch batch);

    /** Proposed batches that have not been reported may or may not commit. */
    void onLeadershipLost(long term);

    /** On the leader, after it acquires leadership and after each committed change of voters. */
    void onVotersChanged(List<Integer> voterNodeIds);

    /** Includes {@code record} in a proposal soon, in the order of these calls. */
    void appendRecord(LogRecord.VoterChange record);

    /** Returns whether a proposal is about to follow, which then carries the commit position. */
    boolean isProposalScheduled();
  }

  /** A request that cannot succeed in the present state of the cluster. */
  final class RefusedException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public RefusedException(String message) {
      super(message);
    }
  }

  /** This node does not lead the term that a request needs. */
  final class NotLeaderException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    public NotLeaderException() {
      super("this node is not the leader of the requested term", null, false, false);
    }
  }

  /**
   * Sends {@code batch} to the followers at once, while this node syncs it. A batch of another term
   * is ignored. One that does not chain to the previous proposal ends the term.
   */
  void propose(Batch batch);

  /**
   * Completes on the event loop once a majority has confirmed, after this call, that this node
   * leads {@code term}. It takes one round trip and no fsync. Every commit before this call is then
   * at or below the position that {@link Listener#onCommitted} has reported.
   */
  CompletableFuture<Void> confirmLeadership(long term);

  /**
   * Returns whether this node leads and has uncommitted batches, of which no majority has long
   * taken any part. A slow transfer is no stall.
   */
  default boolean isCommitStalled() {
    return false;
  }

  /**
   * On the leader, replaces or removes a voter. Completes when the node no longer votes, or when it
   * is one of two voters and keeps its vote because no operator has removed it. Fails with {@link
   * RefusedException} if it is the last voter.
   */
  CompletableFuture<Void> demoteVoter(int nodeId);

  /**
   * Like {@link #demoteVoter}, but also completes if the node keeps its vote, because no change of
   * voters can remove it now.
   */
  default CompletableFuture<Void> demoteVoterIfPossible(int nodeId) {
    return demoteVoter(nodeId);
  }
}
