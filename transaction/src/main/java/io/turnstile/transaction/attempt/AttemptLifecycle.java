package io.turnstile.transaction.attempt;

import io.turnstile.transaction.Origin;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.snapshot.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The state and the snapshot of one attempt of a transaction. Thread-safe, because expiry comes
 * from another thread than the user's; {@code this} guards all changes.
 */
final class AttemptLifecycle {
  private enum State {
    ACTIVE,
    COMMITTING,
    /** The commit failed with a conflict. The locks are kept for a retry. */
    CONFLICTED,
    EXPIRED,
    ENDED
  }

  private final OriginServices services;
  private final RemoteTransaction remote;
  private final Runnable releaseResources;
  private volatile State state = State.ACTIVE;
  private volatile Snapshot snapshot;
  private final long startNanos;
  private volatile long deadlineNanos;
  private volatile Duration maxDuration = Origin.MAX_READER_DURATION;
  private boolean isCloseRequested;

  /** One element for each {@link #pinSnapshot}. These stay open after their replacement. */
  private final List<Snapshot> pinnedSnapshots = new ArrayList<>(0);

  /** Takes ownership of {@code snapshot}. {@code releaseResources} runs when the attempt ends. */
  AttemptLifecycle(
      OriginServices services,
      RemoteTransaction remote,
      Snapshot snapshot,
      Runnable releaseResources) {
    this.services = services;
    this.remote = remote;
    this.snapshot = snapshot;
    this.releaseResources = releaseResources;
    startNanos = services.context().getNowNanos();
    deadlineNanos = startNanos + maxDuration.toNanos();
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  void checkActive() {
    State currentState = state;
    if (currentState == State.EXPIRED) {
      throw createExpiryException();
    }
    if (currentState != State.ACTIVE) {
      throw new IllegalStateException("the transaction has state=" + currentState);
    }
    services.snapshots().checkServing();
  }

  /** Runs {@code step} while the attempt cannot end, and restarts the time until its expiry. */
  synchronized void runProgressStep(Runnable step) {
    checkActive();
    deadlineNanos = services.context().getNowNanos() + maxDuration.toNanos();
    step.run();
  }

  /**
   * From the first call on, the attempt has the shorter duration of one that others can wait for.
   */
  void limitDuration() {
    if (!maxDuration.equals(Origin.MAX_TRANSACTION_DURATION)) {
      maxDuration = Origin.MAX_TRANSACTION_DURATION;
      deadlineNanos = services.context().getNowNanos() + maxDuration.toNanos();
    }
  }

  /** Returns whether the attempt has only read, for longer than a writer may last. */
  boolean isLongReader(long nowNanos) {
    return maxDuration.equals(Origin.MAX_READER_DURATION)
        && nowNanos - startNanos > Origin.MAX_TRANSACTION_DURATION.toNanos();
  }

  void checkActiveOrCommitting() {
    if (state != State.COMMITTING) {
      checkActive();
    }
  }

  /** Takes ownership of {@code newSnapshot}, unless this throws. */
  synchronized void replaceSnapshot(Snapshot newSnapshot) {
    checkActiveOrCommitting();
    Snapshot previous = snapshot;
    snapshot = newSnapshot;
    closeIfUnused(previous);
  }

  /** Keeps the present snapshot open until {@link #unpinSnapshot}, or the end of the attempt. */
  synchronized Snapshot pinSnapshot() {
    checkActive();
    pinnedSnapshots.add(snapshot);
    return snapshot;
  }

  synchronized void unpinSnapshot(Snapshot pinned) {
    if (pinnedSnapshots.remove(pinned)) {
      closeIfUnused(pinned);
    }
  }

  private void closeIfUnused(Snapshot candidate) {
    if (!candidate.equals(snapshot) && !pinnedSnapshots.contains(candidate)) {
      candidate.close();
    }
  }

  synchronized void beginCommit() {
    checkActive();
    state = State.COMMITTING;
  }

  synchronized void endCommit(boolean isConflict) {
    if (isConflict && !isCloseRequested) {
      state = State.CONFLICTED;
    } else {
      endAttempt(State.ENDED);
      remote.release();
    }
  }

  /** Ends the attempt and keeps its locks for the next one, or throws if it has expired. */
  synchronized void endForRetry() {
    if (state == State.EXPIRED) {
      throw createExpiryException();
    }
    endAttempt(State.ENDED);
  }

  synchronized void close() {
    isCloseRequested = true;
    abortUnlessCommitting(State.ENDED);
  }

  void expireIfDue(long nowNanos) {
    if (nowNanos - deadlineNanos > 0) {
      abortUnlessCommitting(State.EXPIRED);
    }
  }

  private synchronized void abortUnlessCommitting(State finalState) {
    if (state == State.ACTIVE || state == State.CONFLICTED) {
      endAttempt(finalState);
      remote.release();
    }
  }

  private void endAttempt(State finalState) {
    state = finalState;
    while (!pinnedSnapshots.isEmpty()) {
      closeIfUnused(pinnedSnapshots.removeLast());
    }
    snapshot.close();
    releaseResources.run();
  }

  private TransactionException createExpiryException() {
    return new TransactionException(
        Reason.LIMIT_EXCEEDED,
        "the transaction was open for more than maxDurationSeconds=" + maxDuration.toSeconds());
  }
}
