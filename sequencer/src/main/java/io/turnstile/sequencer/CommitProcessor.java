package io.turnstile.sequencer;

import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.lock.KeySet;
import io.turnstile.sequencer.lock.LockTable;
import io.turnstile.sequencer.lock.ReadLocks;
import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockKind;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Operation.LockPolicy;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.StagedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Logs a submission, queues it for locks, or refuses it. Owned by the sequencer's event loop. */
final class CommitProcessor {
  private static final int MAX_SUCCESSOR_COUNT = 128;
  private static final long[] NO_HASHES = {};

  private final GroupCommit groupCommit;
  private final CommitReplier replier;
  private final ConflictChecker checker;
  private final LockService locks;
  private final LockTable lockTable;
  private final ReadLocks readLocks;
  private final SequencerStatistics statistics;
  private final Consumer<Submission> readmission;
  private final long maxWaitingBytes;

  /** The sum over every transaction's {@code queuedSubmission}. */
  private CommitBytes waitingBytes = CommitBytes.ZERO;

  /**
   * {@code readmission} receives a submission that has waited for locks and must be decided again.
   */
  CommitProcessor(
      GroupCommit groupCommit,
      CommitReplier replier,
      ConflictChecker checker,
      LockService locks,
      SequencerStatistics statistics,
      long maxWaitingBytes,
      Consumer<Submission> readmission) {
    this.groupCommit = groupCommit;
    this.replier = replier;
    this.checker = checker;
    this.locks = locks;
    this.statistics = statistics;
    this.maxWaitingBytes = maxWaitingBytes;
    this.readmission = readmission;
    lockTable = locks.getLockTable();
    readLocks = locks.getReadLocks();
  }

  void decideCommit(Submission submission) {
    OriginSession session = submission.session();
    if (session.isClosed()) {
      return;
    }
    if (submission.hasLostRequiredLocks()) {
      session.sendReply(submission.requestId(), new Outcome.LocksLost());
      return;
    }
    ConflictChecker.Conflicts conflicts = findConflicts(submission);

    if (!conflicts.isEmpty()) {
      refuseCommit(submission, conflicts);
      return;
    }
    if (tryQueueForLocks(submission)) {
      return;
    }
    if (submission.commit().mutations().isEmpty()) {
      long position = submission.getSnapshotPosition();
      groupCommit.runAfterConfirmation(
          () -> replyAfterCommit(submission, position, new Outcome.Success(position)));
    } else {
      appendCommit(submission);
    }
    locks.releaseTransaction(session, submission.commit().transactionId());
  }

  /** Returns whether others have locked any of the writes, so that it is decided again later. */
  private boolean tryQueueForLocks(Submission submission) {
    long[] blockingHashes = findBlockingLocks(submission);
    if (blockingHashes.length == 0) {
      return false;
    }
    StagedWrites staged = submission.commit().stagedWrites();
    if (!staged.isEmpty()
        && LongStream.of(blockingHashes).anyMatch(hash -> hash != staged.directoryHash())
        && releaseDirectory(submission.getOrCreateState(), staged)) {
      // The release can log other commits, so the checks must be repeated.
      readmission.accept(submission);
    } else {
      acquireForCommit(submission, blockingHashes, () -> readmission.accept(submission));
    }
    return true;
  }

  private long[] findBlockingLocks(Submission submission) {
    Operation.Commit commit = submission.commit();
    StagedWrites staged = commit.stagedWrites();
    if (readLocks.hasGrantedDeclarations()
        && commit.lockPolicy() != LockPolicy.BYPASS
        && commit.lockPolicy() != LockPolicy.IGNORE_READ_PROTECTIONS) {
      long[] lockHashes =
          readLocks.queueCommit(
              submission.getOrCreateState().lockOwner,
              new KeySet()
                  .addWrites(submission.writes())
                  .add(staged.keys(), staged.boundingRanges()));
      if (lockHashes.length > 0) {
        return lockHashes;
      }
    }
    TransactionState state = submission.findState();
    LockTable.Owner owner = state == null ? null : state.lockOwner;
    for (int i = 0; i < submission.writeHashes().length; i++) {
      if (submission.isLockable(i)
          && lockTable.isLockedByOther(submission.writeHashes()[i], owner)) {
        return chooseKeyLocks(submission, hash -> lockTable.isLockedByOther(hash, owner));
      }
    }
    return !staged.isEmpty() && locks.isAnyLockedByOther(staged.keys(), state)
        ? chooseKeyLocks(submission, hash -> lockTable.isLockedByOther(hash, owner))
        : NO_HASHES;
  }

  /**
   * Returns the keys to lock, in order: those of its earlier statements, and then the contended
   * ones. After a revocation it locks all, so that it forms no cycle with locks in key order.
   */
  private long[] chooseKeyLocks(Submission submission, LongPredicate isContended) {
    TransactionState state = submission.getOrCreateState();
    StagedWrites staged = submission.commit().stagedWrites();
    boolean shouldLockAll = state.lockOwner.getRevocationCount() > 0;
    long[] hashes =
        LongStream.concat(LongStream.of(staged.keys().values()), submission.getLockableHashes())
            .filter(hash -> !isDirectory(staged, hash))
            .filter(hash -> shouldLockAll || isContended.test(hash))
            .toArray();
    if (!staged.isEmpty()
        && isContended.test(staged.directoryHash())
        && !locks.isAnyLockedByOther(new KeyHashes(hashes), state)) {
      return new long[] {staged.directoryHash()};
    }
    return hashes.length == 0
        ? hashes
        : locks.limitKeys(
            state, LockService.concat(submission.commit().postponedLocks().values(), hashes));
  }

  private static boolean isDirectory(StagedWrites staged, long keyHash) {
    return !staged.isEmpty() && keyHash == staged.directoryHash();
  }

  /** Keeps the key locks that it has waited for, if the lock table has capacity for them. */
  void awaitStagedKeys(OriginSession session, long requestId, Operation.AwaitStagedKeys request) {
    TransactionState state = session.getOrCreateTransaction(request.transactionId());
    if (!hasOtherLocks(state)) {
      session.sendReply(requestId, new Outcome.NoOtherLocks());
      return;
    }
    StagedWrites staged = request.stagedWrites();
    Runnable repetition = () -> awaitStagedKeys(session, requestId, request);
    long[] readLockHashes =
        readLocks.hasGrantedDeclarations()
            ? readLocks.queueCommit(
                state.lockOwner, new KeySet().add(staged.keys(), staged.boundingRanges()))
            : NO_HASHES;
    long[] blockingHashes =
        readLockHashes.length > 0 ? readLockHashes : findContendedKeys(state, staged).toArray();
    if (blockingHashes.length > 0 && releaseDirectory(state, staged)) {
      repetition.run();
      return;
    }
    Runnable reply =
        () -> {
          if (locks.countImplicitCapacity(state) < 0) {
            lockTable.releaseKeys(state.lockOwner, blockingHashes);
          }
          session.sendReply(requestId, new Outcome.Success(0));
        };
    acquireLocks(
        session,
        requestId,
        state,
        blockingHashes,
        false,
        readLockHashes.length > 0 ? repetition : reply,
        repetition);
  }

  private boolean hasOtherLocks(TransactionState state) {
    return lockTable.getLockCount() > state.lockOwner.getHeldCount();
  }

  private LongStream findContendedKeys(TransactionState state, StagedWrites staged) {
    return LongStream.of(staged.keys().values())
        .filter(hash -> lockTable.isLockedByOther(hash, state.lockOwner));
  }

  /**
   * A refused publication locks the stage directory, and may protect its read of it. Keeping either
   * during a wait would deadlock with a holder that writes its row, and block other publications.
   * It keeps its relation locks, without which it could starve.
   *
   * @return whether it held either
   */
  private boolean releaseDirectory(TransactionState state, StagedWrites staged) {
    long[] readLockHashes = readLocks.removeKeyDeclarations(state.lockOwner);
    boolean isHeld =
        readLockHashes.length > 0 || lockTable.isHeldBy(staged.directoryHash(), state.lockOwner);
    lockTable.releaseKeys(
        state.lockOwner, LockService.concat(readLockHashes, new long[] {staged.directoryHash()}));
    return isHeld;
  }

  private ConflictChecker.Conflicts findConflicts(Submission submission) {
    Operation.Commit commit = submission.commit();
    ConflictChecker.Conflicts conflicts = checker.findConflicts(commit);
    TransactionState state = submission.findState();
    if (state != null && !commit.isResubmission()) {
      checker.removeWatch(state.watchSlot);
    }
    if (!checker.coversSnapshot(submission.getSnapshotPosition())) {
      checker.addEvictedConflicts(
          conflicts,
          commit.reads(),
          submission.getOrCreateState().watchSlot,
          groupCommit.getAppendedPosition());
    }
    return conflicts;
  }

  private void appendCommit(Submission submission) {
    OriginSession session = submission.session();
    EncodedWrites writes = submission.writes();
    var logKey =
        new LogKey(
            submission.commit().transactionId(),
            session.getId().nodeId(),
            new LogPosition(session.getId().incarnation()));
    long position =
        groupCommit.appendCommit(
            logKey, submission.commit().userName(), writes, submission.commit().rowChanges());
    checker.addWrites(position, writes);
    TransactionState state = submission.findState();
    for (int i = 0; state != null && i < writes.size(); i++) {
      long keyHash = writes.getKeyHashes()[i];
      if (lockTable.isHeldBy(keyHash, state.lockOwner)) {
        checker.retainValue(keyHash, position, writes.get(i));
      }
    }
    statistics.commitCount.increment();
    replier.addCommit(session, submission.requestId(), position);
  }

  private void refuseCommit(Submission submission, ConflictChecker.Conflicts conflicts) {
    statistics.staleCount.increment();
    acquireForCommit(
        submission,
        chooseKeyLocks(submission, conflicts::containsKey),
        () -> replyStale(submission, conflicts));
    TransactionState state = submission.findState();
    // Most refusals of a publication are for the directory, so it keeps its position in the queue.
    if (state != null && submission.commit().stagedWrites().isEmpty()) {
      readLocks.removeCommit(state.lockOwner);
    }
  }

  /** Tells the origin, which now holds its locks, what a retry must see. */
  private void replyStale(Submission submission, ConflictChecker.Conflicts conflicts) {
    LockTable.Owner owner = submission.getOrCreateState().lockOwner;
    Operation.Commit commit = submission.commit();
    boolean acceptsValues = commit.lockPolicy() == LockPolicy.CONFLICTING_WRITES_WITH_VALUES;
    ConflictChecker.RetryInput retry =
        checker.findRetryInput(
            commit.reads(),
            conflicts,
            keyHash -> acceptsValues && lockTable.isHeldBy(keyHash, owner));
    List<Long> successorRequestIds =
        retry.values().size() == 1
            ? promoteSuccessors(submission.session(), retry.values().getFirst().keyHash())
            : List.of();
    replyAfterCommit(
        submission,
        retry.position(),
        new Outcome.Stale(retry.position(), retry.values(), successorRequestIds));
  }

  /** Queues the origin's other retryable commits of the key next, and returns their request IDs. */
  private List<Long> promoteSuccessors(OriginSession session, long keyHash) {
    List<LockTable.Owner> owners = new ArrayList<>();
    List<Long> requestIds = new ArrayList<>();
    for (TransactionState state : session.getTransactions().values()) {
      Submission queued = state.queuedSubmission;
      if (owners.size() < MAX_SUCCESSOR_COUNT
          && queued != null
          && queued.commit().lockPolicy() == LockPolicy.CONFLICTING_WRITES_WITH_VALUES
          && lockTable.isWaitingFor(state.lockOwner, keyHash)) {
        dequeueSubmission(state);
        owners.add(state.lockOwner);
        requestIds.add(queued.requestId());
      }
    }
    lockTable.promoteWaiters(keyHash, owners);
    return requestIds;
  }

  /**
   * Withholding credit for a waiting commit could block the commit of the lock's holder. Beyond
   * {@code maxWaitingBytes}, the transaction therefore waits without its commit, which the origin
   * then sends again.
   */
  private void acquireForCommit(Submission submission, long[] keyHashes, Runnable onGranted) {
    TransactionState state = submission.getOrCreateState();
    OriginSession session = submission.session();
    long requestId = submission.requestId();
    long retainedBytes = submission.countRetainedBytes();
    boolean isBulk = CommitBytes.isBulk(retainedBytes);
    long classBytes = isBulk ? waitingBytes.bulk() : waitingBytes.small();
    if (classBytes >= maxWaitingBytes
        && locks.isAnyLockedByOther(new KeyHashes(keyHashes), state)) {
      Runnable requestResend = () -> session.sendReply(requestId, new Outcome.Resend());
      acquireLocks(session, requestId, state, keyHashes, isBulk, requestResend, requestResend);
    } else {
      dequeueSubmission(state);
      state.queuedSubmission = submission;
      setWaitingBytes(waitingBytes.plusCommit(retainedBytes));
      acquireLocks(
          session,
          requestId,
          state,
          keyHashes,
          isBulk,
          onGranted,
          () -> readmission.accept(submission));
    }
  }

  /** {@code onRestart} runs after {@link LockTable.Result#REVOKED}. */
  private void acquireLocks(
      OriginSession session,
      long requestId,
      TransactionState state,
      long[] keyHashes,
      boolean shouldReportWait,
      Runnable onGranted,
      Runnable onRestart) {
    if (shouldReportWait) {
      session.sendReply(requestId, new Outcome.LockWait(true));
    }
    lockTable.acquire(
        state.lockOwner,
        keyHashes,
        0,
        LockKind.SPECULATIVE,
        result -> {
          dequeueSubmission(state);
          if (session.isClosed()) {
            return;
          }
          if (shouldReportWait) {
            session.sendReply(requestId, new Outcome.LockWait(false));
          }
          locks.handleResult(session, requestId, state, result, onGranted, onRestart);
        });
  }

  private void dequeueSubmission(TransactionState state) {
    if (state.queuedSubmission != null) {
      setWaitingBytes(waitingBytes.minusCommit(state.queuedSubmission.countRetainedBytes()));
      state.queuedSubmission = null;
    }
  }

  private void setWaitingBytes(CommitBytes total) {
    waitingBytes = total;
    statistics.lockWaitingBytes = total.small() + total.bulk();
  }

  private void replyAfterCommit(Submission submission, long position, Outcome outcome) {
    OriginSession session = submission.session();
    long requestId = submission.requestId();
    groupCommit.runAfterCommit(position, _ -> session.sendReply(requestId, outcome));
  }
}
