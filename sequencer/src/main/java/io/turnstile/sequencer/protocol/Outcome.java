package io.turnstile.sequencer.protocol;

import java.util.List;

/** The result of an {@link Operation}. Its own position is committed, except in {@link Synced}. */
public sealed interface Outcome {
  /** The last write to a key that the receiver has locked. It may not be committed yet. */
  record ForwardedValue(long keyHash, long position, byte[] key, byte[] value) {}

  /** The read index, the commit position, or the end of the log when reads were locked. */
  record Success(long position) implements Outcome {}

  /** The keys were locked in {@code epoch}, and {@code position} includes their last write. */
  record Locked(long position, LockEpoch epoch) implements Outcome {}

  /**
   * The commit was not logged, because its {@link Operation.Commit#requiredLockEpoch} has ended.
   */
  record LocksLost() implements Outcome {}

  /**
   * The commit is at {@code position} on the sequencer's disk. It has succeeded once that position
   * is committed in the session's term, which the origin determines.
   */
  record Synced(long position) implements Outcome {}

  /**
   * The commit was not logged, because its reads may have changed at or before {@code position}.
   * The origin decides by a refresh whether they did.
   *
   * @param forwardedValues conflicting writes, which {@code position} need not include
   * @param successorRequestIds commits of the same origin that this outcome also refuses. Their
   *     transactions are queued next, in this order, for the key of the only forwarded value.
   */
  record Stale(long position, List<ForwardedValue> forwardedValues, List<Long> successorRequestIds)
      implements Outcome {}

  /**
   * The indexes of the candidates that were locked, in ascending order.
   *
   * @param changedIndexes the candidates that were passed only because they changed after the
   *     snapshot. Release 0.4.0 lists them only if too few were locked
   * @param position includes the last write to every locked or changed candidate. It also follows
   *     the snapshot if the sequencer cannot exclude such a write. Release 0.4.0 sends 0
   */
  record Selected(
      List<Integer> indexes, List<Integer> changedIndexes, LockEpoch epoch, long position)
      implements Outcome {}

  /** Another transaction holds a lock, and the operation did not wait or its wait was canceled. */
  record LockNotAvailable() implements Outcome {}

  /** The explicit locks of all transactions would exceed {@code maxLockCount}. None was taken. */
  record TooManyLocks(int maxLockCount) implements Outcome {}

  /**
   * Only the first {@code keyCount} keys of a lock request were kept while it waited. They are
   * locked, as {@code grant} states. The origin requests the others again.
   */
  record PartiallyLocked(int keyCount, Locked grant) implements Outcome {}

  /** The transaction was the youngest in a wait cycle. It keeps the locks that it requested. */
  record Deadlock() implements Outcome {}

  /**
   * The commit was not logged. The sequencer discarded it while its transaction waited for locks,
   * and the origin sends it again unchanged.
   */
  record Resend() implements Outcome {}

  /** A bulk commit has begun or ended a wait for locks. Its actual outcome follows. */
  record LockWait(boolean isWaiting) implements Outcome {}

  /**
   * No other transaction holds any lock, so no more {@link Operation.AwaitStagedKeys} is needed.
   */
  record NoOtherLocks() implements Outcome {}
}
