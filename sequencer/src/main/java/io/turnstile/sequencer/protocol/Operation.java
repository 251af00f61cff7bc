package io.turnstile.sequencer.protocol;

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
     * can be waiting for one, and deadlock detection would not see that edge. Also for a
     * transaction that has locked whole relations.
     */
    BYPASS,
    /** The conflicting keys that the transaction also writes. */
    CONFLICTING_WRITES,
    /** Like {@link #CONFLICTING_WRITES}, and accepts {@link Outcome.ForwardedValue}s. */
    CONFLICTING_WRITES_WITH_VALUES,
    /** All written keys; the reads are protected as by {@link ProtectReads}. */
    ALL,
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
   * @param hasSentResults whether the client may have results, so that the origin cannot retry the
   *     transaction after a deadlock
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
      boolean hasSentResults,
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
   * @param postponedLocks as in {@link Commit}. They are locked before {@code keys} if the lock
   *     table has capacity, and the outcome does not cover them
   * @param isOptional whether the transaction continues after {@link Outcome.TooManyLocks}, which a
   *     large request then gets once the capacity for optional locks is exhausted
   * @param hasSentResults as in {@link Commit}
   * @param shouldKeepLocksAtDeadlock whether {@link Outcome.Deadlock} ends only the wait. The
   *     origin then releases the locks that followed its savepoint
   */
  record Lock(
      long transactionId,
      long snapshotPosition,
      KeyHashes keys,
      boolean shouldWait,
      KeyHashes postponedLocks,
      boolean isOptional,
      boolean hasSentResults,
      boolean shouldKeepLocksAtDeadlock)
      implements Operation {
    /**
     * How many optional keys of a request are locked even without capacity for them. Every
     * connection can use this at once, so it is small. The first keys suffice to queue behind a
     * block that runs the same statements.
     */
    public static final int OPTIONAL_KEY_ALLOWANCE_COUNT = 32;
  }

  /** Locks the first {@code count} candidates that are free and unchanged since the snapshot. */
  record LockAvailable(long transactionId, long snapshotPosition, KeyHashes candidates, int count)
      implements Operation {}

  /**
   * Adds {@code reads} to those whose writers wait for this transaction, and reports the position
   * of the last such write.
   */
  record ProtectReads(long transactionId, ReadFootprint reads) implements Operation {}

  /** Fails the transaction's operation if it is waiting for a lock. Has no outcome. */
  record CancelWait(long transactionId) implements Operation {}

  /** Releases those of {@code keys} that the transaction holds. Has no outcome. */
  record Unlock(long transactionId, KeyHashes keys) implements Operation {}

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
   * @param shouldRelease whether it also acts as a {@link Release}, for a commit without writes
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
   *
   * @param hasSentResults as in {@link Commit}
   */
  record AwaitStagedKeys(long transactionId, StagedWrites stagedWrites, boolean hasSentResults)
      implements Operation {}
}
