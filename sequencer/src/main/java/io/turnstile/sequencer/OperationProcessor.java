package io.turnstile.sequencer;

import io.turnstile.runtime.Clock;
import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.protocol.CommitProtocol.Request;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Outcome;
import java.util.List;

/** Routes the operations of all origins in one term. Owned by the sequencer's event loop. */
final class OperationProcessor {
  private final GroupCommit groupCommit;
  private final CommitReplier replier;
  private final LockService locks;
  private final CommitProcessor commits;
  private final AdmissionQueue admissionQueue;

  OperationProcessor(
      Clock clock,
      SequencerConfiguration configuration,
      GroupCommit groupCommit,
      CommitReplier replier,
      ConflictChecker checker,
      FlowControl flowControl,
      SequencerStatistics statistics) {
    this.groupCommit = groupCommit;
    this.replier = replier;
    locks = new LockService(groupCommit, checker, statistics, configuration.maxLockCount());
    commits =
        new CommitProcessor(
            groupCommit,
            replier,
            checker,
            locks,
            statistics,
            configuration.maxLockWaitingBytes(),
            this::admit);
    admissionQueue =
        new AdmissionQueue(clock, groupCommit, flowControl, statistics, commits::decideCommit);
  }

  void processRequest(OriginSession session, Request request) {
    long requestId = request.requestId();
    switch (request.operation()) {
      case Operation.Fragment fragment ->
          session
              .addFragment(fragment)
              .ifPresent(operation -> processRequest(session, new Request(requestId, operation)));
      case Operation.Ping _ -> session.sendReply(requestId, new Outcome.Success(0));
      case Operation.ReadIndex _ -> replyWithReadIndex(session, requestId);
      case Operation.Commit commit -> admit(Submission.create(session, requestId, commit));
      case Operation.AwaitStagedKeys batch -> commits.awaitStagedKeys(session, requestId, batch);
      case Operation.Lock lock -> locks.lockKeys(session, requestId, lock);
      case Operation.LockAvailable lock -> locks.lockAvailableKeys(session, requestId, lock);
      case Operation.LockAccesses lock -> locks.lockAccesses(session, requestId, lock);
      case Operation.TryLock lock -> locks.tryLockKeys(session, lock);
      case Operation.CancelWait cancel -> locks.cancelWait(session, cancel.transactionId());
      case Operation.Unlock unlock -> locks.unlockKeys(session, unlock);
      case Operation.YieldLocks idle -> locks.yieldLocks(session, idle.transactionId());
      case Operation.ConfirmLocks confirm -> locks.confirmLocks(session, requestId, confirm);
      case Operation.Release release -> locks.releaseTransaction(session, release.transactionId());
    }
  }

  void fillBatch() {
    admissionQueue.fillBatch();
  }

  boolean hasQueuedSubmissions() {
    return !admissionQueue.isEmpty();
  }

  /** After this call, no submission of the session is logged. */
  void closeSession(OriginSession session) {
    session.close();
    List.copyOf(session.getTransactions().keySet())
        .forEach(id -> locks.releaseTransaction(session, id));
  }

  private void admit(Submission submission) {
    admissionQueue.submit(submission);
  }

  private void replyWithReadIndex(OriginSession session, long requestId) {
    long position = replier.getReadIndex();
    groupCommit.runAfterConfirmation(
        () ->
            groupCommit.runAfterCommit(
                position, _ -> session.sendReply(requestId, new Outcome.Success(position))));
  }
}
