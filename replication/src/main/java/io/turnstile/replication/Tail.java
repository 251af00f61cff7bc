package io.turnstile.replication;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Keeps the change log current from a subscription, unless consensus does so on a voter. */
public interface Tail {
  /**
   * Why the log does not continue.
   *
   * @param hasDiverged whether the sequencer's log contradicts this node's committed log
   * @param position the end of this node's log at the time of the loss
   * @param contradictingNodeIds the peers whose logs contradict this node's, whatever their bounds
   */
  record Loss(
      String reason,
      boolean hasDiverged,
      LogPosition position,
      Set<Integer> contradictingNodeIds) {}

  /**
   * Follows the log from the change log's end cursor. Can be called again after {@link #stop}.
   *
   * @param onTailLost receives the reason when no node can continue from that cursor, which stops
   *     the subscription; unreachable nodes alone never cause this
   */
  void start(int nodeId, Consumer<Loss> onTailLost);

  /**
   * Probes all upstream candidates of {@code nodeId} in {@code view}, and completes with whether
   * one can continue its log after {@code loss}. A voter that neither serves nor answers may have
   * the only such log. The probe then fails, unless the complete copies that answer are as many as
   * a majority of the voters.
   */
  CompletableFuture<Boolean> probeContinuation(int nodeId, Membership view, Loss loss);

  /** Completes when no further batch will be appended, so that the change log can be reset. */
  CompletableFuture<Void> stop();

  /** Returns the highest position known to be committed, which can exceed the change log's end. */
  LogPosition getKnownCommittedPosition();
}
