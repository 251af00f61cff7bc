package io.turnstile.transaction.client;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An operation from its submission to its outcome. The origin's event loop owns its state. */
final class PendingOperation {
  final Operation operation;
  final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

  /** The number of forced recoveries in the history on which the operation's reads depend. */
  final long recoveryCount;

  /** The size of a commit's written keys and values, or 0. */
  final long writeBytes;

  /** The approximate size of its request. */
  final long messageBytes;

  /** The request while its fragments are being sent, of which {@link #fragmentOffset} is next. */
  byte @Nullable [] encodedRequest;

  int fragmentOffset;

  /** The start of the current wait for a session or for a scan of the change log. */
  long waitingSinceNanos;

  /** The end of the change log before the operation was sent; any commit of it is later. */
  @Nullable Cursor scanStart;

  /** The position of the first {@link #scanStart}; no submission is logged at or before it. */
  long firstScanPosition = Long.MAX_VALUE;

  /** When the last fragment was last sent. */
  long sentNanos;

  /** The last {@link Outcome.LockWait} since then. */
  boolean hasReportedLockWait;

  /** The number of sessions that ended without its outcome, since it last waited for a lock. */
  int lostSessionCount;

  /** The end of the first of those sessions, plus the time of answered submissions since then. */
  long firstSessionLossNanos;

  /** The term of the first of those sessions. */
  long firstSessionLossTerm;

  PendingOperation(Operation operation, long recoveryCount, long nowNanos) {
    this.recoveryCount = recoveryCount;
    this.operation = operation;
    waitingSinceNanos = nowNanos;
    long sizeBytes = 0;
    if (operation instanceof Operation.Commit commit) {
      sizeBytes = commit.rowChanges().length;
      for (Mutation mutation : commit.mutations()) {
        sizeBytes += mutation.key().length + mutation.value().length;
      }
    }
    writeBytes = sizeBytes;
    messageBytes = 32 + writeBytes + estimateReadBytes(operation);
  }

  boolean hasOutcome() {
    return !(operation instanceof Operation.Release
        || operation instanceof Operation.Unlock
        || operation instanceof Operation.TryLock
        || operation instanceof Operation.CancelWait
        || operation instanceof Operation.YieldLocks);
  }

  /** Returns whether sending the operation twice could log it twice. */
  boolean hasWrites() {
    return operation instanceof Operation.Commit commit && !commit.mutations().isEmpty();
  }

  /** Returns the transaction ID of a commit. */
  long getTransactionId() {
    return ((Operation.Commit) operation).transactionId();
  }

  void recordSessionLoss(long nowNanos, long term) {
    waitingSinceNanos = nowNanos;
    if (lostSessionCount++ == 0) {
      firstSessionLossNanos = nowNanos;
      firstSessionLossTerm = term;
    }
  }

  /** Makes the next transmission start from the first fragment. */
  void discardEncoding() {
    encodedRequest = null;
    fragmentOffset = 0;
  }

  private static long estimateReadBytes(Operation operation) {
    return switch (operation) {
      case Operation.Commit commit ->
          estimateFootprintBytes(commit.reads()) + commit.stagedWrites().countBytes();
      case Operation.AwaitStagedKeys batch -> batch.stagedWrites().countBytes();
      case Operation.LockAccesses lock ->
          estimateFootprintBytes(lock.reads())
              + countRangeBytes(lock.writes())
              + (long) Long.BYTES * lock.relationLocks().relations().values().length;
      case Operation.Lock lock ->
          (long) Long.BYTES * (lock.keys().values().length + lock.postponedLocks().values().length);
      case Operation.Unlock unlock -> (long) Long.BYTES * unlock.keys().values().length;
      case Operation.LockAvailable lock -> (long) Long.BYTES * lock.candidates().values().length;
      default -> 0;
    };
  }

  private static long estimateFootprintBytes(ReadFootprint reads) {
    return (long) Long.BYTES * reads.points().values().length + countRangeBytes(reads.ranges());
  }

  private static long countRangeBytes(List<KeyRange> ranges) {
    long sizeBytes = 0;
    for (KeyRange range : ranges) {
      sizeBytes += range.start().length + range.end().length;
    }
    return sizeBytes;
  }
}
