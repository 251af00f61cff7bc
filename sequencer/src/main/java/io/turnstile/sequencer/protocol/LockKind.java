package io.turnstile.sequencer.protocol;

/**
 * Why a lock is held. A wait cycle that includes a {@link #SPECULATIVE} or {@link #READ} lock ends
 * without an error: its first lock in this order is revoked.
 */
public enum LockKind {
  /** A row that a commit or an earlier conflict has added. */
  SPECULATIVE,
  /** A row that a statement writes. */
  WRITE,
  /**
   * The reads of {@link Operation.LockAccesses}. With {@link RelationLocks} that are not implicit,
   * it counts as {@link #EXPLICIT} after its grant or repeated revocations.
   */
  READ,
  /** A row that the client has locked. A wait cycle never revokes it. */
  EXPLICIT
}
