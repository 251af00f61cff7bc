package io.turnstile.sequencer;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.CommitProtocol.CallCount;
import io.turnstile.sequencer.protocol.CommitProtocol.OpenResponse;
import io.turnstile.sequencer.protocol.CommitProtocol.Progress;
import io.turnstile.sequencer.protocol.CommitProtocol.Replies;
import io.turnstile.sequencer.protocol.CommitProtocol.Reply;
import io.turnstile.sequencer.protocol.CommitProtocol.SessionId;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The sequencer's end of one {@link CommitProtocol} session. Owned by its event loop. */
final class OriginSession {
  private static final int BUSY_REPLY_COUNT = 16;
  private static final long BUSY_PERIOD_NANOS = 125_000_000;

  private final SessionId id;
  private final EventLoop eventLoop;
  private final Clock clock;
  private final Credits.Account creditAccount;
  private final Supplier<Progress> progressSource;
  private final Deque<CompletableFuture<Replies>> heldCalls = new ArrayDeque<>();
  private final Map<Long, TransactionState> transactions = new LinkedHashMap<>();
  private final CompletableFuture<OpenResponse> openResponse;
  private final CallCount earlierCalls;

  /** The encoded requests of which fragments have arrived, by {@link Operation.Fragment#isBulk}. */
  private final Map<Boolean, byte[]> partialRequests = new HashMap<>();

  private List<Reply> readyReplies = new ArrayList<>();
  private long nextSequenceNumber;
  private long lastEarlyPosition;
  private long sentCommittedPosition;
  private long lastCallNanos;
  private long lastResponseNanos;
  private int callIntervalMicros;
  private long replyCount;
  private long periodStartNanos;
  private long busyUntilNanos;
  private int unansweredProbeCount;
  private boolean isFlushScheduled;
  private boolean isResponseDue;
  private boolean isClosed;

  OriginSession(
      SessionId id,
      EventLoop eventLoop,
      Clock clock,
      Credits.Account creditAccount,
      Supplier<Progress> progressSource,
      CompletableFuture<OpenResponse> openResponse,
      CallCount earlierCalls) {
    this.openResponse = openResponse;
    this.earlierCalls = earlierCalls;
    this.progressSource = progressSource;
    this.creditAccount = creditAccount;
    this.id = id;
    this.eventLoop = eventLoop;
    this.clock = clock;
    lastCallNanos = clock.getMonotonicNanos();
    lastResponseNanos = lastCallNanos;
    periodStartNanos = lastCallNanos;
    busyUntilNanos = lastCallNanos;
  }

  SessionId getId() {
    return id;
  }

  /** Answers a repeated request to open this session, whose origin is evidently still waiting. */
  CompletableFuture<OpenResponse> repeatOpenResponse() {
    lastCallNanos = clock.getMonotonicNanos();
    return openResponse;
  }

  /** Returns the last call of this incarnation that the term has received. */
  CallCount getReceivedCalls() {
    return nextSequenceNumber == 0 ? earlierCalls : new CallCount(id.epoch(), nextSequenceNumber);
  }

  boolean hasReceivedCall(long sequenceNumber) {
    return sequenceNumber < nextSequenceNumber;
  }

  /** Returns the operation that {@code fragment} completes, if any. */
  Optional<Operation> addFragment(Operation.Fragment fragment) {
    if (fragment.offset() == 0) {
      partialRequests.put(fragment.isBulk(), new byte[fragment.totalBytes()]);
    }
    byte[] encoded = Objects.requireNonNull(partialRequests.get(fragment.isBulk()));
    System.arraycopy(fragment.bytes(), 0, encoded, fragment.offset(), fragment.bytes().length);
    if (!fragment.isLast()) {
      return Optional.empty();
    }
    partialRequests.remove(fragment.isBulk());
    return Optional.of(CommitProtocol.Request.CODEC.decode(encoded).operation());
  }

  /** Returns the transactions that hold locks or a watch, by transaction ID. */
  Map<Long, TransactionState> getTransactions() {
    return transactions;
  }

  TransactionState getOrCreateTransaction(long transactionId) {
    return transactions.computeIfAbsent(
        transactionId, _ -> new TransactionState(id.nodeId(), transactionId));
  }

  /** A transaction without state has an epoch in which nothing was granted. */
  LockEpoch getLockEpoch(long transactionId) {
    TransactionState state = transactions.get(transactionId);
    return new LockEpoch(
        id.term(), id.epoch(), state == null ? -1 : state.lockOwner.getLossCount());
  }

  Credits.Account getCreditAccount() {
    return creditAccount;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the session's start has committed, and it is not closed. */
  boolean isOpen() {
    return openResponse.isDone() && !isClosed;
  }

  boolean isExpired() {
    return clock.getMonotonicNanos() - lastCallNanos > CommitProtocol.SESSION_TIMEOUT.toNanos();
  }

  /** Holds {@code call} for later replies, unless an earlier call was lost. */
  boolean tryHoldCall(long sequenceNumber, CompletableFuture<Replies> call) {
    if (isClosed || sequenceNumber != nextSequenceNumber) {
      return false;
    }
    nextSequenceNumber++;
    unansweredProbeCount = 0;
    lastCallNanos = clock.getMonotonicNanos();
    heldCalls.addLast(call);
    if (isResponseDue) {
      scheduleFlush();
    }
    return true;
  }

  void sendReply(long requestId, Outcome outcome) {
    if (!isClosed) {
      readyReplies.add(new Reply(requestId, outcome));
      countReply();
      scheduleFlush();
    }
  }

  void sendEarlyReply(long requestId, long position) {
    lastEarlyPosition = position;
    sendReply(requestId, new Outcome.Synced(position));
  }

  /** Returns whether no response has reported the commit of the last early reply's position. */
  boolean hasUnconfirmedReply() {
    return !isClosed && sentCommittedPosition < lastEarlyPosition;
  }

  long getSentCommittedPosition() {
    return sentCommittedPosition;
  }

  /** Returns whether the origin has had many replies recently. A joiner has none. */
  boolean isBusy() {
    return clock.getMonotonicNanos() - busyUntilNanos < 0;
  }

  private void countReply() {
    if (++replyCount % BUSY_REPLY_COUNT == 0) {
      long nowNanos = clock.getMonotonicNanos();
      if (nowNanos - periodStartNanos < BUSY_PERIOD_NANOS) {
        busyUntilNanos = nowNanos + BUSY_PERIOD_NANOS;
      }
      periodStartNanos = nowNanos;
    }
  }

  void setCallIntervalMicros(int intervalMicros) {
    callIntervalMicros = intervalMicros;
  }

  void sendHeartbeatIfIdle(Duration interval) {
    if (clock.getMonotonicNanos() - lastResponseNanos >= interval.toNanos()) {
      scheduleFlush();
    }
  }

  /**
   * Answers a held call, which the origin replaces. Returns the number of probes since its last
   * call.
   */
  int sendProbe() {
    scheduleFlush();
    return ++unansweredProbeCount;
  }

  void close() {
    flushReplies();
    isClosed = true;
    partialRequests.clear();
    heldCalls.forEach(call -> call.complete(Replies.SESSION_CLOSED));
    heldCalls.clear();
  }

  /** Sends the ready outcomes and the current credit once the running task has ended. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      eventLoop.execute(this::flushReplies);
    }
  }

  private void flushReplies() {
    isFlushScheduled = false;
    isResponseDue = heldCalls.isEmpty();
    if (isResponseDue) {
      return;
    }
    lastResponseNanos = clock.getMonotonicNanos();
    Progress progress = progressSource.get();
    sentCommittedPosition = progress.committedPosition();
    CommitBytes credit = creditAccount.getCredit();
    heldCalls
        .removeFirst()
        .complete(
            new Replies(
                true, nextSequenceNumber, callIntervalMicros, credit, progress, readyReplies));
    readyReplies = new ArrayList<>();
    while (heldCalls.size() > CommitProtocol.HELD_CALL_COUNT) {
      heldCalls
          .removeFirst()
          .complete(
              new Replies(
                  true, nextSequenceNumber, callIntervalMicros, credit, progress, List.of()));
    }
  }
}
