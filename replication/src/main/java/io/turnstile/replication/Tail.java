package io.turnstile.replication;

import io.turnstile.log.LogPosition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Keeps the change log current from a subscription, unless consensus does so on a voter. */
public interface Tail {
  /**
   * Why the log does not continue.
   *
   * @param hasDiverged whether the sequencer's log contradicts this node's committed log
   * @param hasSilentPeer whether a member that may continue the log has not answered the search
   */
  record Loss(String reason, boolean hasDiverged, boolean hasSilentPeer) {
    /** For a loss that no search has found. */
    public Loss(String reason, boolean hasDiverged) {
      this(reason, hasDiverged, false);
    }
  }

  /**
   * Follows the log from the change log's end cursor. Can be called again after {@link #stop}.
   *
   * @param onTailLost receives the reason when no node can continue from that cursor, which stops
   *     the subscription; unreachable nodes alone never cause this
   */
  void start(int nodeId, Consumer<Loss> onTailLost);

  /** Completes when no further batch will be appended, so that the change log can be reset. */
  CompletableFuture<Void> stop();

  /** Returns the highest position known to be committed, which can exceed the change log's end. */
  LogPosition getKnownCommittedPosition();

  /**
   * Returns for how long the backlog has not halved, while only slow nodes had the missing log. It
   * is zero on a voter.
   */
  Duration getOutpacedDuration();
}
