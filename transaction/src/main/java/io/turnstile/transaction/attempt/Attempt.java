package io.turnstile.transaction.attempt;

import io.turnstile.runtime.Futures;
import io.turnstile.transaction.ClientHistory;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.contention.ContentionPolicy;
import io.turnstile.transaction.snapshot.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of one attempt of a transaction, which its classes share. */
record Attempt(
    OriginServices services,
    RemoteTransaction remote,
    ClientHistory history,
    ContentionPolicy contention,
    AttemptLifecycle lifecycle,
    ReadSet reads,
    WriteSet writes,
    AtomicReference<@Nullable TransactionException> conflict) {
  Snapshot getSnapshot() {
    return lifecycle.getSnapshot();
  }

  long getSnapshotPosition() {
    return getSnapshot().getPosition();
  }

  void checkReadSetIsComplete() {
    if (reads.isIncomplete()) {
      throw createMemoryException();
    }
  }

  TransactionException createMemoryException() {
    return new TransactionException(
        TransactionException.Reason.LIMIT_EXCEEDED,
        "the reads and writes of this node's open transactions exceed their memory: "
            + services.context().memoryBudget());
  }

  static boolean hasReason(@Nullable Throwable failure, TransactionException.Reason reason) {
    return failure != null
        && Futures.unwrapFailure(failure) instanceof TransactionException exception
        && exception.getReason() == reason;
  }

  /** Makes the end of the attempt report {@code failure}, if it is a conflict. */
  void recordIfConflict(@Nullable Throwable failure) {
    if (failure != null
        && Futures.unwrapFailure(failure) instanceof TransactionException exception
        && exception.getReason() == TransactionException.Reason.CONFLICT) {
      conflict.set(exception);
    }
  }

  static <T extends @Nullable Object> CompletableFuture<T> runCatching(
      Supplier<CompletableFuture<T>> action) {
    try {
      return action.get();
    } catch (TransactionException | IllegalStateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
