package io.turnstile.transaction.client;

import io.turnstile.log.LogKey;
import io.turnstile.log.Member;
import io.turnstile.log.Membership;
import io.turnstile.replication.MembershipView;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.sequencer.SequencerClient;
import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.CommitProtocol.CallCount;
import io.turnstile.sequencer.protocol.CommitProtocol.OpenRequest;
import io.turnstile.sequencer.protocol.CommitProtocol.OpenResponse;
import io.turnstile.sequencer.protocol.CommitProtocol.Replies;
import io.turnstile.sequencer.protocol.CommitProtocol.Request;
import io.turnstile.sequencer.protocol.CommitProtocol.Requests;
import io.turnstile.sequencer.protocol.CommitProtocol.SessionId;
import io.turnstile.transport.Address;
import io.turnstile.transport.Network;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link CommitProtocol} session open with the current sequencer. Any failed call, and any
 * newer term in the membership view, ends the session and starts the next epoch. Owned by the
 * origin's event loop.
 */
final class SessionClient {
  private static final Logger logger = LoggerFactory.getLogger(SessionClient.class);
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 200;

  /** Callbacks, on the event loop. */
  interface Listener {
    /** Returns the applied watermark to report, or 0. */
    long getAppliedPosition();

    /** See {@link Requests#thinkTimeMicros}. */
    long getThinkTimeMicros();

    /** Returns the size of all commits of this session. */
    CommitBytes getSentBytes();

    /** No commit that was sent in an earlier session is after {@code epochStartPosition}. */
    void onSessionOpened(long term, long epochStartPosition);

    void onReplies(Replies replies);

    /** Requests without a reply will never get one. */
    void onSessionLost();

    /** No session will ever open again. */
    void onFenced(String reason);
  }

  private static final class Session {
    private final SessionId id;
    private final Address address;
    private final SendWindow window;
    private boolean isOpen;
    private long nextSequenceNumber;
    private int outstandingCallCount;

    Session(SessionId id, Address address, SendWindow window) {
      this.window = window;
      this.id = id;
      this.address = address;
    }
  }

  private final Clock clock;
  private final Network network;
  private final MembershipView membershipView;
  private final EventLoop eventLoop;
  private final SequencerClient.NodeStart nodeStart;
  private final CloneDetector cloneDetector;
  private final Listener listener;
  private @Nullable Session session;
  private long nextEpoch = 1;
  private CallCount sentCalls = CallCount.ZERO;

  /** The last session whose opening got no response. The sequencer may still be committing it. */
  private @Nullable SessionId unansweredId;

  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private boolean isFenced;

  /** No session opens in {@link #cloneCheckTerm} until it is done. */
  private CompletableFuture<Map<LogKey, Long>> cloneCheck =
      CompletableFuture.completedFuture(Map.of());

  private long cloneCheckTerm = -1;
  private boolean wasCongested;
  private OptionalLong overdueLossNanos = OptionalLong.empty();

  SessionClient(
      Clock clock,
      Network network,
      MembershipView membershipView,
      EventLoop eventLoop,
      SequencerClient.NodeStart nodeStart,
      CloneDetector cloneDetector,
      Listener listener) {
    this.clock = clock;
    this.network = network;
    this.membershipView = membershipView;
    this.eventLoop = eventLoop;
    this.nodeStart = nodeStart;
    this.cloneDetector = cloneDetector;
    this.listener = listener;
  }

  void start() {
    var _ = membershipView.addListener(view -> eventLoop.execute(() -> handleView(view)));
    openSession();
  }

  boolean isOpen() {
    return session != null && session.isOpen;
  }

  /** Returns whether a call is about to be sent anyway, to replace one that was answered. */
  boolean isCallDue() {
    return session != null && session.outstandingCallCount < CommitProtocol.HELD_CALL_COUNT;
  }

  /**
   * See {@link SendWindow#isOverdue}. A session that was lost with such a call counts until the
   * next one opens, or for {@link CommitClient#RECOVERY_TIMEOUT}.
   */
  boolean hasOverdueCall() {
    long nowNanos = clock.getMonotonicNanos();
    if (session != null && session.isOpen) {
      return session.window.isOverdue(nowNanos);
    }
    return overdueLossNanos.isPresent()
        && nowNanos - overdueLossNanos.getAsLong() < CommitClient.RECOVERY_TIMEOUT.toNanos();
  }

  /** See {@link SendWindow#getCallBytes}. Returns 0 without an open session. */
  int getCallBytes() {
    return session != null && session.isOpen
        ? session.window.getCallBytes(clock.getMonotonicNanos())
        : 0;
  }

  /** Sends {@code requests}, of about {@code sizeBytes}, in the open session. */
  void send(List<Request> requests, long sizeBytes) {
    Session current = Objects.requireNonNull(session);
    long sequenceNumber = current.nextSequenceNumber++;
    sentCalls = new CallCount(current.id.epoch(), current.nextSequenceNumber);
    current.outstandingCallCount++;
    eventLoop.onCompletion(
        network.call(
            current.address,
            CommitProtocol.EXCHANGE,
            new Requests(
                current.id,
                sequenceNumber,
                listener.getAppliedPosition(),
                listener.getSentBytes(),
                current.window.addCall(sequenceNumber, sizeBytes, clock.getMonotonicNanos()),
                requests,
                listener.getThinkTimeMicros()),
            CommitProtocol.SESSION_TIMEOUT),
        replies -> handleReplies(current, replies),
        failure -> abandonSession(current, String.valueOf(failure.getMessage())));
  }

  private void handleView(Membership view) {
    if (session != null && view.term() > session.id.term()) {
      abandonSession(session, "term=" + view.term() + " has started");
    }
    openSession();
  }

  private void openSession() {
    if (session != null || isFenced) {
      return;
    }
    Membership view = membershipView.getMembership().orElseThrow();
    if (!passesCloneCheck(view)) {
      return;
    }
    Member sequencer = view.findMember(view.sequencerNodeId()).orElseThrow();
    SessionId id =
        unansweredId != null && unansweredId.term() == view.term()
            ? unansweredId
            : new SessionId(
                nodeStart.nodeId(), nodeStart.incarnation().value(), view.term(), nextEpoch++);
    var opening = new Session(id, sequencer.getPeerAddress(), new SendWindow(wasCongested));
    session = opening;
    unansweredId = id;
    eventLoop.onCompletion(
        network.call(
            opening.address,
            CommitProtocol.OPEN_SESSION,
            new OpenRequest(id, sentCalls),
            OPEN_TIMEOUT),
        response -> handleOpenResponse(opening, response),
        failure -> abandonSession(opening, String.valueOf(failure.getMessage())));
  }

  /** Precedes the request, which would make the sequencer fence the original instead. */
  private boolean passesCloneCheck(Membership view) {
    if (view.term() != cloneCheckTerm) {
      cloneCheck.cancel(false);
      cloneCheckTerm = view.term();
      cloneCheck = cloneDetector.findForeignCommits(view);
      if (!cloneCheck.isDone()) {
        eventLoop.onCompletion(cloneCheck, _ -> openSession(), _ -> openSession());
        return false;
      }
    }
    if (!cloneCheck.isDone()) {
      return false;
    }
    if (cloneCheck.state() == Future.State.SUCCESS && !cloneCheck.resultNow().isEmpty()) {
      fenceProcess(
          "this process is a copy of nodeId=%d, which has committed at position=%d"
              .formatted(nodeStart.nodeId(), Collections.min(cloneCheck.resultNow().values())));
    }
    // A log with a gap is no evidence: any node that was cut off for long has one.
    return !isFenced;
  }

  private void fenceProcess(String reason) {
    logger.error("This node can no longer commit: {}", reason);
    session = null;
    isFenced = true;
    listener.onFenced(reason);
  }

  private void handleOpenResponse(Session opening, OpenResponse response) {
    if (!opening.equals(session)) {
      return;
    }
    unansweredId = null;
    switch (response) {
      case OpenResponse.Opened opened -> {
        opening.isOpen = true;
        backoffMillis = MIN_BACKOFF_MILLIS;
        listener.onSessionOpened(opening.id.term(), opened.epochStartPosition());
        replenishCalls(opening);
      }
      case OpenResponse.Unavailable _ -> abandonSession(opening, "the node does not lead");
      case OpenResponse.Fenced fenced -> fenceProcess(fenced.reason());
    }
  }

  private void handleReplies(Session source, Replies replies) {
    if (!source.equals(session)) {
      return;
    }
    if (replies.isSessionOpen()) {
      source.outstandingCallCount--;
      source.window.acknowledgeCalls(replies.receivedCallCount(), clock.getMonotonicNanos());
      listener.onReplies(replies);
      replenishCalls(source);
    } else {
      abandonSession(source, "the sequencer closed it");
    }
  }

  private void replenishCalls(Session current) {
    while (current.outstandingCallCount < CommitProtocol.HELD_CALL_COUNT) {
      send(List.of(), 0);
    }
  }

  private void abandonSession(Session failed, String reason) {
    if (!failed.equals(session)) {
      return;
    }
    session = null;
    if (failed.isOpen) {
      wasCongested = failed.window.isCongested();
      long nowNanos = clock.getMonotonicNanos();
      overdueLossNanos =
          failed.window.isOverdue(nowNanos) ? OptionalLong.of(nowNanos) : OptionalLong.empty();
      logger.info(
          "Lost the session of term={} with sequencer={}: {}",
          failed.id.term(),
          failed.address,
          reason);
      listener.onSessionLost();
    } else {
      var _ = membershipView.refresh();
    }
    var _ = eventLoop.schedule(Duration.ofMillis(backoffMillis), this::openSession);
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
  }
}
