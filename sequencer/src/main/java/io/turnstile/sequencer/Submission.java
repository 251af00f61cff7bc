package io.turnstile.sequencer;

import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.Operation;
import java.util.function.LongPredicate;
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
    return writes.getSizeBytes();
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

  /** Returns the locks to take, in order, for the lockable keys that are required. */
  LongStream chooseKeyLocks(LongPredicate isRequired) {
    return getLockableHashes().anyMatch(isRequired)
        ? LongStream.concat(
            LongStream.of(commit.postponedLocks().values()), getLockableHashes().filter(isRequired))
        : LongStream.empty();
  }

  @Nullable TransactionState findState() {
    return session.getTransactions().get(commit.transactionId());
  }

  TransactionState getOrCreateState() {
    return session.getOrCreateTransaction(commit.transactionId());
  }

  long getSnapshotPosition() {
    return commit.reads().snapshotPosition();
  }
}
