package io.turnstile.membership.identity;

import io.turnstile.log.LogPosition;
import io.turnstile.log.Membership;

/** What a starting process does with its data directory. Reasons are messages for the operator. */
sealed interface Decision {
  /** No decision is possible from the answers so far. */
  record Wait(String reason) implements Decision {}

  /** The process exits, and changes nothing. */
  record Refuse(String reason) implements Decision {}

  /** The process exits, and so does every later one until an operator chooses a history. */
  record RefuseOtherRecovery(String reason) implements Decision {}

  /** The process exits, because the cluster has removed its node. */
  record ExitRemoved() implements Decision {}

  record CreateCluster() implements Decision {}

  /** The directory has no node ID, and registers with the cluster of {@code view}. */
  record Join(Membership view) implements Decision {}

  /**
   * The process is the holder of the stored node ID. See {@link
   * RollbackCheck#findRequiredPosition}.
   */
  record Resume(Membership view, int moveCount, LogPosition requiredPosition) implements Decision {}

  /** The stored node ID may have another holder, so the directory registers under a new one. */
  record BecomeReplica(Membership view, String reason) implements Decision {}
}
