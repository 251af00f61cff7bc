package io.turnstile.sequencer;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.Operation;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A commit that has been neither logged nor answered. */
record Submission(
    OriginSession session, long requestId, Operation.Commit commit, EncodedWrites writes) {

  static Submission create(OriginSession session, long requestId, Operation.Commit commit) {
    return new Submission(session, requestId, commit, EncodedWrites.of(commit.mutations()));
  }

  long[] writeHashes() {
    return writes.getKeyHashes();
  }

  long sizeBytes() {
    return writes.getSizeBytes() + commit.rowChanges().length;
  }

  /** Returns the size of its writes, reads and postponed locks, which a lock wait retains. */
  long countRetainedBytes() {
    long hashCount =
        (long) commit.reads().points().values().length + commit.postponedLocks().values().length;
    long retainedBytes = sizeBytes() + Long.BYTES * hashCount;
    for (KeyRange range : commit.reads().ranges()) {
      retainedBytes += range.start().length + range.end().length;
    }
    return retainedBytes + commit.stagedWrites().countBytes();
  }

  /** Returns whether locks apply to the write at {@code index}. */
  boolean isLockable(int index) {
    return commit.lockPolicy() != Operation.LockPolicy.BYPASS && !writes.isRangeDeletion(index);
  }

  LongStream getLockableHashes() {
    return IntStream.range(0, writes.size())
        .filter(this::isLockable)
        .mapToLong(i -> writeHashes()[i]);
  }

  @Nullable TransactionState findState() {
    return session.getTransactions().get(commit.transactionId());
  }

  TransactionState getOrCreateState() {
    return session.getOrCreateTransaction(commit.transactionId());
  }

  boolean hasLostRequiredLocks() {
    return commit.requiredLockEpoch().isPresent()
        && !commit.requiredLockEpoch().get().equals(session.getLockEpoch(commit.transactionId()));
  }

  long getSnapshotPosition() {
    return commit.reads().snapshotPosition();
  }
}
