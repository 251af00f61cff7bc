package io.turnstile.sequencer;

import io.turnstile.consensus.Consensus;
import io.turnstile.log.Batch;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Membership;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.VersionGate;
import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sequencer.protocol.CommitProtocol;
import io.turnstile.sequencer.protocol.CommitProtocol.CallCount;
import io.turnstile.sequencer.protocol.CommitProtocol.OpenRequest;
import io.turnstile.sequencer.protocol.CommitProtocol.OpenResponse;
import io.turnstile.sequencer.protocol.CommitProtocol.Replies;
import io.turnstile.sequencer.protocol.CommitProtocol.Requests;
import io.turnstile.sequencer.protocol.CommitProtocol.SessionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** All state of one term that this node leads. Owned by the sequencer's event loop. */
final class LeaderTerm {
  /** What a term needs from its node. */
  record Dependencies(
      Consensus consensus,
      EventLoop eventLoop,
      Clock clock,
      VersionGate versionGate,
      SequencerConfiguration configuration,
      SequencerStatistics statistics) {}

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
  private static final Duration COMMAND_RETENTION = Duration.ofMinutes(1);

  /** A count and not a timeout, so that a pause of this node ends no session. */
  private static final int MAX_UNANSWERED_PROBE_COUNT = 15;

  private final long term;
  private final Dependencies dependencies;
  private final GroupCommit groupCommit;
  private final CommitReplier replier;
  private final FlowControl flowControl;
  private final OperationProcessor processor;
  private final MembershipEditor membershipEditor;
  private final Pacing pacing = new Pacing();
  private final Credits credits = new Credits();
  private final Map<Integer, OriginSession> sessions = new TreeMap<>();
  private final PendingResponses<OpenResponse> openResponses = new PendingResponses<>();
  private final Map<UUID, CompletableFuture<ControlProtocol.Response>> commandResponses =
      new HashMap<>();
  private Set<Integer> blockingNodeIds = Set.of();

  /** Starts the term. {@code membership} is the view at {@code endCursor}. */
  LeaderTerm(
      Dependencies dependencies, long term, int nodeId, Cursor endCursor, Membership membership) {
    this.dependencies = dependencies;
    this.term = term;
    Consensus consensus = dependencies.consensus();
    EventLoop eventLoop = dependencies.eventLoop();
    groupCommit =
        new GroupCommit(
            term, endCursor, consensus, eventLoop, dependencies.clock(), pacing, this::fillBatch);
    var checker =
        new ConflictChecker(
            dependencies.configuration().windowWriteCount(), endCursor.position().value());
    replier = new CommitReplier(dependencies, nodeId, endCursor.position().value());
    flowControl = new FlowControl(dependencies.clock());
    processor =
        new OperationProcessor(
            dependencies.clock(),
            dependencies.configuration(),
            groupCommit,
            replier,
            checker,
            flowControl,
            dependencies.statistics());
    membershipEditor =
        new MembershipEditor(
            term,
            nodeId,
            membership,
            consensus,
            eventLoop,
            groupCommit,
            dependencies.versionGate());
    groupCommit.append(new LogRecord.TermStart(term, nodeId), 0);
  }

  GroupCommit getGroupCommit() {
    return groupCommit;
  }

  void setVoters(List<Integer> committedVoterNodeIds) {
    replier.setVoters(committedVoterNodeIds);
    membershipEditor.setVoters(committedVoterNodeIds);
  }

  void appendVoterChange(LogRecord.VoterChange record) {
    replier.addVoterChange(groupCommit.append(record, 0));
  }

  boolean handleSynced(LogPosition position) {
    return replier.handleSynced(position.value());
  }

  void handleCommitted(Batch batch) {
    if (batch.getTerm() == term) {
      dependencies.statistics().batchCount.increment();
      flowControl.addCommittedBatch(
          batch.getEndCursor().position().value(), batch.getUncompressedBytes());
      replier.handleCommitted(batch.getEndCursor().position().value());
      groupCommit.handleCommitted(batch.getEndCursor());
    }
  }

  /** Answers the repetitions of a command as its first attempt, whose commit can take longer. */
  CompletableFuture<ControlProtocol.Response> executeCommand(ControlProtocol.Attempt attempt) {
    UUID callId = attempt.callId();
    CompletableFuture<ControlProtocol.Response> earlier = commandResponses.get(callId);
    if (earlier != null
        && !(earlier.isDone() && earlier.join() instanceof ControlProtocol.Response.Retry)) {
      return earlier;
    }
    CompletableFuture<ControlProtocol.Response> response =
        membershipEditor.execute(attempt.request());
    commandResponses.put(callId, response);
    var _ =
        dependencies
            .eventLoop()
            .schedule(COMMAND_RETENTION, () -> commandResponses.remove(callId, response));
    return response;
  }

  CompletableFuture<OpenResponse> openSession(OpenRequest request) {
    SessionId id = request.sessionId();
    OriginSession previous = sessions.get(id.nodeId());
    CallCount receivedCalls =
        previous != null && previous.getId().incarnation() == id.incarnation()
            ? previous.getReceivedCalls()
            : CallCount.ZERO;
    if (request.sentCalls().isBefore(receivedCalls)) {
      // Its reserved row IDs and sequence values may have been used since.
      return CompletableFuture.completedFuture(
          new OpenResponse.Fenced(
              "this process is a copy or an earlier state of nodeId=%d, which has sent later requests"
                  .formatted(id.nodeId())));
    }
    if (previous != null && previous.getId().equals(id) && !previous.isClosed()) {
      return previous.repeatOpenResponse();
    }
    if (id.term() != term
        || (previous != null
            && previous.getId().incarnation() == id.incarnation()
            && previous.getId().epoch() >= id.epoch())) {
      return CompletableFuture.completedFuture(new OpenResponse.Unavailable());
    }
    var response = openResponses.create();
    Optional<String> fencingReason =
        membershipEditor.findFencingReason(id.nodeId(), id.incarnation());
    if (fencingReason.isPresent()) {
      // Fencing is final, so it must be committed, and this node must still lead.
      groupCommit.runAfterCommit(
          groupCommit.getAppendedPosition(),
          _ ->
              groupCommit.runAfterConfirmation(
                  () -> response.complete(new OpenResponse.Fenced(fencingReason.get()))));
      return response;
    }
    if (previous != null) {
      processor.closeSession(previous);
    }
    sessions.put(
        id.nodeId(),
        new OriginSession(
            id,
            dependencies.eventLoop(),
            dependencies.clock(),
            credits.createAccount(),
            replier::getProgress,
            response,
            receivedCalls));
    long position =
        groupCommit.append(
            new LogRecord.EpochStart(id.nodeId(), new LogPosition(id.incarnation()), id.epoch()),
            0);
    groupCommit.runAfterCommit(position, _ -> response.complete(new OpenResponse.Opened(position)));
    return response;
  }

  CompletableFuture<Replies> exchange(Requests requests) {
    OriginSession session = sessions.get(requests.sessionId().nodeId());
    // Only a copy of the origin's process repeats a sequence number.
    if (session == null
        || !session.getId().equals(requests.sessionId())
        || session.hasReceivedCall(requests.sequenceNumber())) {
      return CompletableFuture.completedFuture(Replies.SESSION_CLOSED);
    }
    var call = new CompletableFuture<Replies>();
    if (session.tryHoldCall(requests.sequenceNumber(), call)) {
      int nodeId = session.getId().nodeId();
      flowControl.reportAppliedPosition(
          nodeId, membershipEditor.isVoter(nodeId) ? requests.appliedPosition() : 0);

      session.getCreditAccount().setReceivedBytes(requests.sentBytes());
      if (!requests.requests().isEmpty()) {
        pacing.addThinkTime(requests.thinkTimeMicros() * 1000);
      }
      requests.requests().forEach(request -> processor.processRequest(session, request));
      if (requests.isAcknowledgmentDue()) {
        session.scheduleFlush();
      }
    } else {
      processor.closeSession(session);
      call.complete(Replies.SESSION_CLOSED);
    }
    return call;
  }

  List<LockUse> listLocks() {
    return LockService.listLocks(sessions.values());
  }

  Duration getCheckInterval() {
    return processor.hasQueuedSubmissions() || !blockingNodeIds.isEmpty()
        ? PROBE_INTERVAL
        : CommitProtocol.HEARTBEAT_INTERVAL.dividedBy(2);
  }

  /** Paces the origins, sends heartbeats, and ends the sessions and locks of silent origins. */
  void checkSessions() {
    if (dependencies.consensus().isCommitStalled()) {
      closeOpenSessions();
    }
    blockingNodeIds = LockService.findBlockingNodeIds(sessions.values());
    pacing.setBusyOriginCount(
        (int) sessions.values().stream().filter(OriginSession::isBusy).count());
    int callIntervalMicros = (int) (pacing.getCallIntervalNanos() / 1000);
    for (OriginSession session : sessions.values()) {
      session.setCallIntervalMicros(callIntervalMicros);
      if (session.isExpired()
          || (blockingNodeIds.contains(session.getId().nodeId())
              && session.sendProbe() > MAX_UNANSWERED_PROBE_COUNT)) {
        processor.closeSession(session);
      } else {
        // Each heartbeat makes the origin report its applied position again.
        session.sendHeartbeatIfIdle(
            flowControl.isReportNeeded(session.getId().nodeId())
                ? Duration.ZERO
                : CommitProtocol.HEARTBEAT_INTERVAL);
      }
    }
  }

  void close() {
    groupCommit.close();
    membershipEditor.close();
    sessions.values().forEach(OriginSession::close);
    openResponses.completeAll(new OpenResponse.Unavailable());
  }

  /**
   * An origin has timeouts only while it has no session, and the next one opens with a commit.
   * Until then it answers no strict read either, which could miss a commit with an unknown outcome.
   */
  private void closeOpenSessions() {
    List<OriginSession> openSessions =
        sessions.values().stream().filter(OriginSession::isOpen).toList();
    // All are closed before any lock is passed on, which could let another of them commit.
    openSessions.forEach(OriginSession::close);
    openSessions.forEach(processor::closeSession);
  }

  private void fillBatch() {
    processor.fillBatch();
    if (membershipEditor.appendChanges()) {
      List<OriginSession> fencedSessions =
          sessions.values().stream()
              .filter(
                  session ->
                      membershipEditor
                          .findFencingReason(
                              session.getId().nodeId(), session.getId().incarnation())
                          .isPresent())
              .toList();
      // All are closed before any lock is passed on, which could let another of them commit.
      fencedSessions.forEach(OriginSession::close);
      for (OriginSession session : fencedSessions) {
        processor.closeSession(session);
        sessions.remove(session.getId().nodeId());
      }
    }
  }
}
