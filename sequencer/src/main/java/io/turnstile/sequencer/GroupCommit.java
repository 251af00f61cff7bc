package io.turnstile.sequencer;

import io.turnstile.consensus.Consensus;
import io.turnstile.log.Batch;
import io.turnstile.log.BatchBuilder;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.LogRecord;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.protocol.EncodedWrites;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Assigns positions to the records of one term, and proposes them in batches. Owned by the
 * sequencer's event loop. After {@link #close}, no callback runs.
 */
final class GroupCommit {
  private static final int MAX_BATCHES_IN_FLIGHT = 6;

  /** How soon {@code beforeProposal} runs again if it has held all records back. */
  private static final long ADMISSION_RETRY_NANOS = 1_000_000;

  /** The callbacks that wait for one batch. */
  private record Proposal(long endPosition, long startNanos, List<Consumer<Cursor>> callbacks) {}

  private final long term;
  private final Consensus consensus;
  private final EventLoop eventLoop;
  private final Clock clock;
  private final Runnable beforeProposal;
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final Pacing pacing;
  private final BatchBuilder openBatch = new BatchBuilder();
  private List<Consumer<Cursor>> openCallbacks = new ArrayList<>();
  private List<Runnable> unconfirmedCallbacks = new ArrayList<>();
  private long openBytes;
  private Cursor proposedCursor;
  private Cursor committedCursor;
  private long nextProposalNanos;
  private boolean isProposalRequested;
  private boolean isProposalScheduled;
  private boolean isConfirmationInFlight;
  private boolean isClosed;

  /**
   * Continues the log after {@code endCursor}.
   *
   * @param beforeProposal runs just before a batch is sealed, and can append to it
   */
  GroupCommit(
      long term,
      Cursor endCursor,
      Consensus consensus,
      EventLoop eventLoop,
      Clock clock,
      Pacing pacing,
      Runnable beforeProposal) {
    this.term = term;
    this.consensus = consensus;
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.pacing = pacing;
    this.beforeProposal = beforeProposal;
    proposedCursor = endCursor;
    committedCursor = endCursor;
    nextProposalNanos = clock.getMonotonicNanos();
  }

  /** Returns the time that a batch would get now. */
  long getEpochMicros() {
    return clock.getEpochMicros();
  }

  /** Returns the position of the last appended record. */
  long getAppendedPosition() {
    return getProposedPosition() + openBatch.getRecordCount();
  }

  boolean isProposalScheduled() {
    return isProposalScheduled;
  }

  long getOpenBytes() {
    return openBytes;
  }

  /** Appends {@code record} to the open batch, and returns its position. */
  long append(LogRecord record, long sizeBytes) {
    openBatch.addRecord(record);
    return finishAppend(sizeBytes);
  }

  /** Like {@link #append} for a commit, whose writes are copied and not encoded again. */
  long appendCommit(LogKey logKey, String userName, EncodedWrites writes, byte[] rowChanges) {
    openBatch.addCommit(logKey, userName, writes.size(), writes.getLogBytes(), rowChanges);
    return finishAppend(writes.getSizeBytes() + rowChanges.length);
  }

  /** Makes {@code beforeProposal} run as soon as another batch may be proposed. */
  void requestProposal() {
    isProposalRequested = true;
    if (!isProposalScheduled && proposals.size() < MAX_BATCHES_IN_FLIGHT) {
      isProposalScheduled = true;
      long delayNanos = nextProposalNanos - clock.getMonotonicNanos();
      if (delayNanos > 0) {
        var _ = eventLoop.schedule(Duration.ofNanos(delayNanos), this::proposeBatch);
      } else {
        eventLoop.execute(this::proposeBatch);
      }
    }
  }

  /**
   * Runs {@code callback} once {@code position} is committed. It receives the end of that batch, or
   * the committed watermark if the position is committed already.
   */
  void runAfterCommit(long position, Consumer<Cursor> callback) {
    if (position > getProposedPosition()) {
      openCallbacks.add(callback);
      return;
    }
    if (position <= committedCursor.position().value()) {
      callback.accept(committedCursor);
      return;
    }
    for (Proposal proposal : proposals) {
      if (position <= proposal.endPosition()) {
        proposal.callbacks().add(callback);
        return;
      }
    }
  }

  /** Runs {@code callback} once a quorum has confirmed, after this call, that this node leads. */
  void runAfterConfirmation(Runnable callback) {
    unconfirmedCallbacks.add(callback);
    requestConfirmation();
  }

  void handleCommitted(Cursor endCursor) {
    while (!proposals.isEmpty()
        && proposals.getFirst().endPosition() <= endCursor.position().value()) {
      committedCursor = endCursor;
      Proposal proposal = proposals.removeFirst();
      pacing.addCommitLatency(clock.getMonotonicNanos() - proposal.startNanos());
      proposal.callbacks().forEach(callback -> callback.accept(endCursor));
    }
    if (isProposalRequested) {
      requestProposal();
    }
  }

  void close() {
    isClosed = true;
  }

  private long getProposedPosition() {
    return proposedCursor.position().value();
  }

  private long finishAppend(long sizeBytes) {
    openBytes += sizeBytes;
    requestProposal();
    return getAppendedPosition();
  }

  private void proposeBatch() {
    if (isClosed) {
      return;
    }
    isProposalRequested = false;
    long nowNanos = clock.getMonotonicNanos();
    beforeProposal.run();
    if (openBatch.getRecordCount() == 0) {
      nextProposalNanos = nowNanos + ADMISSION_RETRY_NANOS;
    } else {
      nextProposalNanos = nowNanos + pacing.getBatchIntervalNanos(openBatch.getRecordCount());
      // The commit of a batch that is proposed after a request also confirms leadership.
      unconfirmedCallbacks.forEach(callback -> openCallbacks.add(_ -> callback.run()));
      unconfirmedCallbacks.clear();
      Batch batch = openBatch.buildAndClear(term, proposedCursor, clock.getEpochMicros());
      proposedCursor = batch.getEndCursor();
      proposals.addLast(new Proposal(getProposedPosition(), nowNanos, openCallbacks));
      openCallbacks = new ArrayList<>();
      openBytes = 0;
      consensus.propose(batch);
    }
    isProposalScheduled = false;
    if (isProposalRequested) {
      requestProposal();
    }
  }

  private void requestConfirmation() {
    if (isConfirmationInFlight
        || unconfirmedCallbacks.isEmpty()
        || openBatch.getRecordCount() > 0) {
      return;
    }
    isConfirmationInFlight = true;
    List<Runnable> callbacks = unconfirmedCallbacks;
    unconfirmedCallbacks = new ArrayList<>();
    eventLoop.onCompletion(
        consensus.confirmLeadership(term),
        _ -> finishConfirmation(() -> callbacks.forEach(Runnable::run)),
        _ -> {
          var _ =
              eventLoop.schedule(
                  Duration.ofMillis(20),
                  () -> finishConfirmation(() -> unconfirmedCallbacks.addAll(callbacks)));
        });
  }

  private void finishConfirmation(Runnable action) {
    if (!isClosed) {
      isConfirmationInFlight = false;
      action.run();
      requestConfirmation();
    }
  }
}
