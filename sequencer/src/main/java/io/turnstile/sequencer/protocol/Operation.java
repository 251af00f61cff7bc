package io.turnstile.sequencer.protocol;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.message.OpaqueEncoding;
import java.util.List;
import java.util.Optional;

/** A request from an origin. {@code transactionId} is unique within the origin's incarnation. */
public sealed interface Operation {
  /** Which keys a commit that fails its conflict check locks before it is answered. */
  enum LockPolicy {
    /**
     * None, and the commit ignores the locks of others. For internal transactions: a lock holder
     * can be waiting for one, and deadlock detection would not see that edge.
     */
    BYPASS,
    /** The conflicting keys that the transaction also writes. */
    CONFLICTING_WRITES,
    /** Like {@link #CONFLICTING_WRITES}, and accepts {@link Outcome.ForwardedValue}s. */
    CONFLICTING_WRITES_WITH_VALUES,
    /** Like {@link #CONFLICTING_WRITES}, and the commit does not wait for protected reads. */
    IGNORE_READ_PROTECTIONS
  }

  /** Asks for a position that includes every transaction that any client has seen. */
  record ReadIndex() implements Operation {}

  /** Is answered at once. The session's earlier releases of locks have then taken effect. */
  record Ping() implements Operation {}

  /**
   * Validates the reads and logs the mutations, if there are any.
   *
   * @param isResubmission whether the reads equal those of the transaction's previous commit
   * @param assumedValues the values that it read instead of the snapshot's; each must be its key's
   *     last write
   * @param postponedLocks the keys that its statements would have locked, in their order. A commit
   *     that needs any key's lock takes these first, and so forms no cycle with a block that runs
   *     the same statements
   * @param requiredLockEpoch the epoch of its explicit locks. In any other, the outcome is {@link
   *     Outcome.LocksLost}
   * @param rowChanges logged with the mutations, and never without one
   */
  record Commit(
      long transactionId,
      String userName,
      ReadFootprint reads,
      List<Mutation> mutations,
      LockPolicy lockPolicy,
      boolean isResubmission,
      List<Outcome.ForwardedValue> assumedValues,
      KeyHashes postponedLocks,
      Optional<LockEpoch> requiredLockEpoch,
      StagedWrites stagedWrites,
      byte[] rowChanges)
      implements Operation {
    public static final OpaqueEncoding<Commit> OPAQUE_ENCODING =
        new OpaqueEncoding<>(CommitEncoding::encodeCommit, CommitEncoding::readCommit);
  }

  /**
   * Locks {@code keys}, in their order, and reports the position of their last write.
   *
   * @param postponedLocks as in {@link Commit}. They are locked before {@code keys}, and the
   *     outcome does not cover them
   * @param kind unless it is {@link LockKind#EXPLICIT}, a full lock table omits keys without notice
   * @param relations the relation hashes of {@code keys}. A publication or a range deletion writes
   *     those instead of the keys. Release 0.4.0 neither sends nor reads them
   * @param firstAttemptId for the retry of a deadlock's victim, the transaction whose age it has in
   *     later deadlocks; otherwise 0
   */
  record Lock(
      long transactionId,
      long snapshotPosition,
      KeyHashes keys,
      boolean shouldWait,
      KeyHashes postponedLocks,
      LockKind kind,
      KeyHashes relations,
      long firstAttemptId)
      implements Operation {}

  /**
   * Locks the first {@code count} candidates that are free and have no known write after the
   * snapshot. A lock under which a key was written can last until a client can see that commit.
   *
   * @param relations as in {@link Lock}
   */
  record LockAvailable(
      long transactionId,
      long snapshotPosition,
      KeyHashes candidates,
      int count,
      KeyHashes relations)
      implements Operation {}

  /**
   * Waits for the earlier such requests that write what this one reads, or read what it writes.
   * Then locks the first key of each of {@code writes}, makes the writers of {@code reads} wait,
   * and reports the end of the log. Beyond the sequencer's capacity, a large one locks nothing.
   *
   * @param shouldWait if false, it fails instead of queueing, and omits the keys that others hold
   * @param relationLocks granted together with the accesses. Release 0.4.0 ignores them
   */
  record LockAccesses(
      long transactionId,
      ReadFootprint reads,
      List<KeyRange> writes,
      boolean shouldWait,
      RelationLocks relationLocks)
      implements Operation {}

  /** Fails the transaction's operation if it is waiting for a lock. Has no outcome. */
  record CancelWait(long transactionId) implements Operation {}

  /**
   * Releases those of {@code keys} that the transaction holds. Has no outcome.
   *
   * @param relations also ends each of its {@link LockAccesses} that locks one of these. Release
   *     0.4.0 ignores them
   */
  record Unlock(long transactionId, KeyHashes keys, KeyHashes relations) implements Operation {}

  /** Releases the transaction's locks and registered reads. Has no outcome. */
  record Release(long transactionId) implements Operation {}

  /**
   * Makes the transaction lose its locks once another waits for one, until its next operation. Has
   * no outcome.
   */
  record YieldLocks(long transactionId) implements Operation {}

  /**
   * Ends a {@link YieldLocks}, and reports the transaction's epoch as {@link Outcome.Locked} once a
   * majority has confirmed the term.
   *
   * @param shouldRelease whether it also acts as a {@link Release}. Only release 0.4.0 sets it
   */
  record ConfirmLocks(long transactionId, boolean shouldRelease) implements Operation {}

  /**
   * The {@code bytes} at {@code offset} of an encoded {@link CommitProtocol.Request}. The last
   * fragment has the outcome of that operation, and the others have none. The fragments of one bulk
   * commit and of one other operation can interleave.
   */
  record Fragment(boolean isBulk, int totalBytes, int offset, byte[] bytes) implements Operation {
    public boolean isLast() {
      return offset + bytes.length == totalBytes;
    }
  }

  /**
   * Queues for the locks and read protections that others hold on one batch of {@code
   * stagedWrites}. Precedes a commit whose staged keys are too many for its own message.
   */
  record AwaitStagedKeys(long transactionId, StagedWrites stagedWrites) implements Operation {}

  /** Adds the free {@code keys} to the locks of a transaction that has some. Has no outcome. */
  record TryLock(long transactionId, KeyHashes keys) implements Operation {}
}
