package io.turnstile.transaction.client;

import io.turnstile.consensus.recovery.InDoubtProtocol;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogKey;
import io.turnstile.log.Terms;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.SequencerClient.NodeStart;
import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.CommitProtocol.Reply;
import io.turnstile.sequencer.protocol.CommitProtocol.Request;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.contention.LockChains;
import io.turnstile.transaction.readindex.ReadIndexRounds;
import io.turnstile.transaction.snapshot.ReadGate;
import io.turnstile.transaction.snapshot.SnapshotProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's operations to the sequencer in batches, and carries them across sessions. A commit
 * whose session ended is sent again only after the change log has shown that it was not logged.
 *
 * <p>Methods are thread-safe. The event loop owns all state but the concurrent queues, and
 * completes the futures. It shares no monitor with the submitters, because it preempts them when
 * they wake it.
 */
public final class CommitClient implements SessionClient.Listener {
  /** How long an operation waits for a session, or for the scan that resolves it. */
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration MAX_DEFERRAL = Duration.ofMillis(5);
  private static final Duration LOG_RESET_RETRY_DELAY = Duration.ofMillis(100);

  private static final long ANY_RECOVERY_COUNT = -1;

  /** A few clients that were idle for long must not dominate the mean think time. */
  private static final long MAX_THINK_TIME_MICROS = 40_000;

  private static final int THINK_TIME_SAMPLE_COUNT = 32;

  /** A {@code CancelWait} or {@code Release} of the operation that has {@code outcome}. */
  private record Interruption(Operation operation, CompletableFuture<Outcome> outcome) {}

  private final OriginContext context;
  private final NodeStart nodeStart;
  private final SessionClient sessionClient;
  private final ReadGate gate;
  private final LongConsumer recoveryCountListener;
  private final LockChains lockChains;
  private final CommitResolver resolver;
  private final CloneDetector cloneDetector;
  private final ResendLimit resendLimit;
  private final Queue<PendingOperation> submitted = new ConcurrentLinkedQueue<>();
  private final Queue<CompletableFuture<Void>> callWaiters = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDeferredSendScheduled = new AtomicBoolean();
  private final AtomicBoolean isSendScheduled = new AtomicBoolean();
  private final ReadIndexRounds readIndexRounds;
  private final QuorumCommits quorumCommits;

  private final SendQueue sendQueue = new SendQueue();

  /**
   * By request ID, in the order of sending; all are of the current session. An undecided operation
   * is in exactly one of {@link #submitted}, {@link #sendQueue}, this map, {@link #quorumCommits},
   * {@link #resolver} and {@link #lockChains}.
   */
  private final Map<Long, PendingOperation> awaitingReply = new LinkedHashMap<>();

  /** An entry lasts until its operation has an outcome. */
  private final Map<Long, Interruption> interruptionsByTransactionId = new ConcurrentHashMap<>();

  /** That of {@link #sessionTerm}, once a session has opened. */
  private long sessionRecoveryCount;

  private long nextRequestId;

  /**
   * The time of the last call, plus the {@link #callIntervalNanos} that the sequencer asked for.
   */
  private long nextSendNanos;

  private long callIntervalNanos;
  private @Nullable Registration sendTimer;
  private volatile long sessionTerm;

  /** No two responses since then were more than a session timeout apart. */
  private volatile long connectedSinceNanos;

  private volatile long lastResponseNanos;

  /** A moving average. Concurrent updates can get lost. */
  private volatile long thinkTimeMicros;

  /** {@code recoveryCountListener} hears of each session before any of its outcomes is known. */
  public CommitClient(
      OriginContext context,
      NodeStart nodeStart,
      ReadGate gate,
      LongConsumer recoveryCountListener) {
    this.context = context;
    this.nodeStart = nodeStart;
    this.gate = gate;
    this.recoveryCountListener = recoveryCountListener;
    lockChains = new LockChains(context.eventLoop());
    resolver = new CommitResolver(context, this::createLogKey, this::resubmitCommits);
    cloneDetector = new CloneDetector(context, nodeStart);
    resendLimit = new ResendLimit(context.clock());
    sessionTerm = context.membershipView().getMembership().orElseThrow().term();
    readIndexRounds =
        new ReadIndexRounds(context, gate, nodeStart.nodeId(), this::requestSequencerReadIndex);
    quorumCommits = new QuorumCommits(context, nodeStart.nodeId());
    nextSendNanos = context.getNowNanos();
    connectedSinceNanos = nextSendNanos;
    lastResponseNanos = nextSendNanos;
    sessionClient =
        new SessionClient(
            context.clock(),
            context.network(),
            context.membershipView(),
            context.eventLoop(),
            nodeStart,
            cloneDetector,
            this);
  }

  public void start() {
    context
        .network()
        .register(
            InDoubtProtocol.ASK_ORIGIN,
            context.eventLoop(),
            _ ->
                CompletableFuture.completedFuture(
                    new InDoubtProtocol.OriginState(
                        nodeStart.nodeId(),
                        nodeStart.incarnation(),
                        sessionTerm,
                        quorumCommits.getCommittedPosition())));
    readIndexRounds.start();
    context.eventLoop().execute(sessionClient::start);
    context.eventLoop().scheduleRepeatedly(Duration.ofSeconds(1), this::expireOperations);
  }

  /** Returns the term of the last session that opened, or of the node's start. */
  public long getSessionTerm() {
    return sessionTerm;
  }

  public LogKey createLogKey(long transactionId) {
    return new LogKey(transactionId, nodeStart.nodeId(), nodeStart.incarnation());
  }

  /**
   * Sends an operation that has an outcome. An urgent one does not wait to share a call. It fails
   * with {@code CONFLICT} instead of entering a session that has another {@code recoveryCount}.
   */
  public CompletableFuture<Outcome> submit(
      Operation operation, long recoveryCount, boolean isUrgent) {
    PendingOperation pending = enqueue(operation, recoveryCount);
    boolean hasSuccessor =
        operation instanceof Operation.Commit commit
            && lockChains.passOn(commit.transactionId(), commit.mutations());
    if (hasSuccessor) {
      context.statistics().chainHandoffCount.increment();
    } else if (isUrgent) {
      context.eventLoop().execute(this::sendSubmitted);
    }
    return pending.outcome;
  }

  /** Records the time between two waits of one client. */
  public void addThinkTime(long thinkTimeNanos) {
    long sampleMicros = Math.min(thinkTimeNanos / 1000, MAX_THINK_TIME_MICROS);
    long meanMicros = thinkTimeMicros;
    thinkTimeMicros = meanMicros + (sampleMicros - meanMicros) / THINK_TIME_SAMPLE_COUNT;
  }

  /** Sends an operation that has no outcome. */
  public void sendOneWay(Operation operation) {
    enqueue(operation, ANY_RECOVERY_COUNT);
    if (operation instanceof Operation.Release release) {
      lockChains.passOn(release.transactionId(), List.of());
    }
  }

  /** Like {@link #sendOneWay}, but in the next call, or after {@link #MAX_DEFERRAL}. */
  public void sendDeferred(Operation operation) {
    submitted.add(new PendingOperation(operation, ANY_RECOVERY_COUNT, context.getNowNanos()));
    if (!isDeferredSendScheduled.getAndSet(true)) {
      var _ =
          context
              .eventLoop()
              .schedule(
                  MAX_DEFERRAL,
                  () -> {
                    isDeferredSendScheduled.set(false);
                    sendSubmitted();
                  });
    }
  }

  /**
   * Sends a {@code CancelWait} or {@code Release}. Each later session repeats the transaction's
   * last operation until {@code lastOutcome} is complete, so it then repeats this one too.
   */
  public void interruptOperation(
      long transactionId, Operation operation, @Nullable CompletableFuture<Outcome> lastOutcome) {
    if (lastOutcome != null && !lastOutcome.isDone()) {
      var interruption = new Interruption(operation, lastOutcome);
      interruptionsByTransactionId.merge(
          transactionId,
          interruption,
          (earlier, later) ->
              earlier.operation() instanceof Operation.Release
                  ? new Interruption(earlier.operation(), later.outcome())
                  : later);
      var _ =
          lastOutcome.whenComplete(
              (_, _) ->
                  interruptionsByTransactionId.computeIfPresent(
                      transactionId, (_, current) -> current.outcome().isDone() ? null : current));
    }
    sendOneWay(operation);
  }

  /**
   * Completes once the sequencer has answered a ping, or after a session's timeout. Never fails.
   */
  public CompletableFuture<Void> pingSequencer() {
    var result = new CompletableFuture<Void>();
    Registration timer =
        context.eventLoop().schedule(CommitProtocol.SESSION_TIMEOUT, () -> result.complete(null));
    var _ =
        submit(new Operation.Ping(), ANY_RECOVERY_COUNT, true)
            .whenComplete(
                (_, _) -> {
                  timer.cancel();
                  result.complete(null);
                });
    return result;
  }

  /** Returns a read index obtained after this call. */
  public CompletableFuture<Long> requestReadIndex() {
    return readIndexRounds.requestReadIndex();
  }

  /** Completes {@code waiter} with the next call, which it does not cause. */
  public void completeAtNextCall(CompletableFuture<Void> waiter) {
    callWaiters.add(waiter);
  }

  /** Like {@link #requestReadIndex}, but through the session, as a commit goes. */
  public CompletableFuture<Outcome> requestSequencerReadIndex() {
    return submit(new Operation.ReadIndex(), ANY_RECOVERY_COUNT, true);
  }

  /** Returns the time since the last interval of a whole session timeout without a response. */
  public Duration getConnectedDuration() {
    return Duration.ofNanos(isDisconnected() ? 0 : context.getNowNanos() - connectedSinceNanos);
  }

  /**
   * Returns whether requests take over a second to reach the sequencer. Call it on the event loop.
   */
  public boolean isLinkCongested() {
    return sessionClient.hasOverdueCall();
  }

  private boolean isDisconnected() {
    return context.getNowNanos() - lastResponseNanos > CommitProtocol.SESSION_TIMEOUT.toNanos();
  }

  @Override
  public long getAppliedPosition() {
    return gate.getServedPosition();
  }

  @Override
  public long getThinkTimeMicros() {
    return thinkTimeMicros;
  }

  @Override
  public CommitBytes getSentBytes() {
    return sendQueue.getSentBytes();
  }

  @Override
  public void onSessionOpened(long term, long epochStartPosition) {
    sessionTerm = term;
    long recoveryCount = Terms.getRecoveryCount(term);
    if (recoveryCount != sessionRecoveryCount) {
      // A recovery can keep a former leader's batches, which the earlier history had replaced.
      resolver.cancelScans();
      sendQueue
          .removeMatching(pending -> pending.hasWrites() && pending.scanStart != null)
          .forEach(resolver::addFirst);
    }
    sessionRecoveryCount = recoveryCount;
    cloneDetector.startSession(recoveryCount, epochStartPosition);
    quorumCommits.startSession(term);
    recoveryCountListener.accept(sessionRecoveryCount);
    context.statistics().sessionCount.increment();
    readIndexRounds.startSession(term);
    resolver.resolveCommits(recoveryCount, epochStartPosition);
    sendUnsent();
  }

  @Override
  public void onReplies(CommitProtocol.Replies replies) {
    if (isDisconnected()) {
      connectedSinceNanos = context.getNowNanos();
    }
    lastResponseNanos = context.getNowNanos();
    callIntervalNanos = TimeUnit.MICROSECONDS.toNanos(replies.callIntervalMicros());
    sendQueue.setCredit(replies.credit());
    cloneDetector.recordResponse();
    for (Reply reply : replies.replies()) {
      if (reply.outcome() instanceof Outcome.LockWait(boolean isWaiting)) {
        PendingOperation waiting = awaitingReply.get(reply.requestId());
        if (waiting != null) {
          waiting.hasReportedLockWait = isWaiting;
        }
        continue;
      }
      PendingOperation pending = removeAwaited(reply.requestId());
      if (reply.outcome() instanceof Outcome.Stale stale
          && !stale.successorRequestIds().isEmpty()) {
        List<LockChains.Successor> successors =
            stale.successorRequestIds().stream()
                .map(this::removeAwaited)
                .map(
                    successor ->
                        new LockChains.Successor(successor.getTransactionId(), successor.outcome))
                .toList();
        lockChains.startChain(pending.getTransactionId(), stale, successors);
      }
      if (reply.outcome() instanceof Outcome.Stale) {
        resendLimit.saveSessionLosses(pending, sessionTerm);
      }
      if (reply.outcome() instanceof Outcome.Success success) {
        cloneDetector.recordOutcomePosition(success.position());
      }
      if (reply.outcome() instanceof Outcome.Synced synced) {
        cloneDetector.recordOutcomePosition(synced.position());
        quorumCommits.addCommit(pending, synced.position());
      } else if (reply.outcome() instanceof Outcome.Resend) {
        sendQueue.addLast(pending);
      } else {
        pending.outcome.complete(reply.outcome());
      }
    }
    quorumCommits.handleProgress(replies.progress());
    if (sessionClient.isCallDue()) {
      sendSubmitted();
    } else if (!sendQueue.isEmpty()) {
      sendUnsent();
    }
  }

  @Override
  public void onSessionLost() {
    sendQueue.resetSession(context.getNowNanos(), sessionTerm);
    List<PendingOperation> undecided = new ArrayList<>(quorumCommits.removeAll());
    undecided.addAll(awaitingReply.values());
    for (PendingOperation pending : undecided.reversed()) {
      pending.recordSessionLoss(context.getNowNanos(), sessionTerm);
      if (pending.hasWrites()) {
        cloneDetector.recordUndecidedCommit(pending.getTransactionId());
        resolver.addFirst(pending);
      } else {
        sendQueue.addFirst(pending);
      }
    }
    awaitingReply.values().stream()
        .filter(this::isWaitingForLock)
        .forEach(pending -> pending.lostSessionCount = 0);
    awaitingReply.clear();
    failExhaustedOperations();
    for (Interruption interruption : interruptionsByTransactionId.values()) {
      if (!interruption.outcome().isDone()) {
        enqueue(interruption.operation(), ANY_RECOVERY_COUNT);
      }
    }
    readIndexRounds.endSession();
  }

  @Override
  public void onFenced(String reason) {
    gate.closePermanently(reason);
    failMatching(_ -> true, reason);
  }

  private PendingOperation enqueue(Operation operation, long recoveryCount) {
    var pending = new PendingOperation(operation, recoveryCount, context.getNowNanos());
    submitted.add(pending);
    if (!isSendScheduled.getAndSet(true)) {
      context.eventLoop().execute(this::scheduleSend);
    }
    return pending;
  }

  private void scheduleSend() {
    long delayNanos = nextSendNanos - context.getNowNanos();
    if (delayNanos > 0 && !(awaitingReply.isEmpty() && quorumCommits.isEmpty())) {
      cancelSendTimer();
      sendTimer = context.eventLoop().schedule(Duration.ofNanos(delayNanos), this::sendSubmitted);
    } else {
      sendSubmitted();
    }
  }

  private void cancelSendTimer() {
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
    }
  }

  private void sendSubmitted() {
    cancelSendTimer();
    isSendScheduled.set(false);
    for (PendingOperation pending; (pending = submitted.poll()) != null; ) {
      resendLimit.restoreSessionLosses(pending);
      sendQueue.addLast(pending);
    }
    sendUnsent();
    for (CompletableFuture<Void> waiter; (waiter = callWaiters.poll()) != null; ) {
      waiter.complete(null);
    }
  }

  private void sendUnsent() {
    while (sessionClient.isOpen()) {
      Optional<ChangeLog.Bounds> bounds = context.changeLog().getBounds();
      if (bounds.isEmpty()) {
        // The change log is being reset, so there is no position from which to scan for outcomes.
        cancelSendTimer();
        sendTimer = context.eventLoop().schedule(LOG_RESET_RETRY_DELAY, this::sendSubmitted);
        return;
      }
      if (!sendCall(bounds.get().end())) {
        return;
      }
    }
  }

  /**
   * Sends what the credit and the window allow in one call, and returns false if that is nothing.
   */
  private boolean sendCall(Cursor logEnd) {
    int maxBytes = sessionClient.getCallBytes();
    List<Request> requests = new ArrayList<>();
    long sizeBytes = 0;
    for (PendingOperation pending; sizeBytes < maxBytes && (pending = findSendable()) != null; ) {
      SendQueue.Part part = sendQueue.pollPart(pending, maxBytes);
      if (part.isLast()) {
        pending.sentNanos = context.getNowNanos();
        pending.hasReportedLockWait = false;
        pending.scanStart = logEnd;
        pending.firstScanPosition = Math.min(pending.firstScanPosition, logEnd.position().value());
        if (pending.hasOutcome()) {
          awaitingReply.put(nextRequestId, pending);
        }
      }
      requests.add(new Request(nextRequestId++, part.operation()));
      sizeBytes += part.sizeBytes();
    }
    if (requests.isEmpty()) {
      return false;
    }
    nextSendNanos = context.getNowNanos() + callIntervalNanos;
    sessionClient.send(requests, sizeBytes);
    return true;
  }

  /** Returns the next operation to send, and fails those from before a forced recovery. */
  private @Nullable PendingOperation findSendable() {
    PendingOperation pending;
    while ((pending = sendQueue.findSendable()) != null
        && pending.recoveryCount != ANY_RECOVERY_COUNT
        && pending.recoveryCount != sessionRecoveryCount) {
      sendQueue.removeFirst(pending);
      pending.outcome.completeExceptionally(SnapshotProvider.createRecoveryConflict());
    }
    return pending;
  }

  private void resubmitCommits(List<PendingOperation> commits) {
    for (PendingOperation pending : commits) {
      pending.waitingSinceNanos = context.getNowNanos();
      if (resendLimit.hasExhaustedRetries(pending)) {
        resendLimit.failExhausted(pending);
      } else {
        sendQueue.addLast(pending);
      }
    }
    sendUnsent();
  }

  /**
   * Bounds the wait of operations whose sessions keep opening and ending, as each restarts the
   * timeout of {@link #expireOperations}. A commit that may be logged is left to the resolver.
   */
  private void failExhaustedOperations() {
    sendQueue.removeMatching(resendLimit::hasExhaustedRetries).forEach(resendLimit::failExhausted);
  }

  /**
   * Returns whether the sequencer kept responding for longer than a call can take, without a reply
   * to {@code pending}. A bulk commit also needs a report of its wait, because its replication can
   * take that long.
   */
  private boolean isWaitingForLock(PendingOperation pending) {
    return (!CommitBytes.isBulk(pending.writeBytes) || pending.hasReportedLockWait)
        && lastResponseNanos - pending.sentNanos > CommitProtocol.SESSION_TIMEOUT.toNanos();
  }

  /** An operation that waits for credit in an open session is slowed, and never refused. */
  private void expireOperations() {
    long oldestNanos = context.getNowNanos() - RECOVERY_TIMEOUT.toNanos();
    resendLimit.expireSessionLosses(oldestNanos);
    if (!sessionClient.isOpen() || context.changeLog().getBounds().isEmpty()) {
      failMatching(
          // An open session keeps its locks, so it must still get each release.
          pending ->
              pending.waitingSinceNanos - oldestNanos < 0
                  && (pending.hasOutcome() || !sessionClient.isOpen()),
          "no sequencer was reachable within timeoutSeconds=" + RECOVERY_TIMEOUT.toSeconds());
    }
  }

  private void failMatching(Predicate<PendingOperation> condition, String reason) {
    for (PendingOperation pending : sendQueue.removeMatching(condition)) {
      pending.outcome.completeExceptionally(new TransactionException(Reason.NOT_SERVING, reason));
    }
    resolver.failMatching(condition, reason);
  }

  private PendingOperation removeAwaited(long requestId) {
    return Objects.requireNonNull(awaitingReply.remove(requestId));
  }
}
