package io.turnstile.sequencer;

import io.turnstile.log.LogKey;
import io.turnstile.log.LogPosition;
import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.lock.LockTable;
import io.turnstile.sequencer.lock.ReadProtections;
import io.turnstile.sequencer.protocol.CommitBytes;
import io.turnstile.sequencer.protocol.EncodedWrites;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Operation.LockPolicy;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.StagedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Logs a submission, queues it for locks, or refuses it. Owned by the sequencer's event loop. */
final class CommitProcessor {
  private static final int MAX_SUCCESSOR_COUNT = 128;

  /** After this many restarts, age decides a commit's deadlocks, so that it cannot starve. */
  private static final int MAX_PREFERRED_RESTART_COUNT = 3;

  /**
   * A protected range inside a bounding range need not contain a staged key. After this many waits
   * for such ranges a commit ignores them, so that unrelated readers cannot starve it.
   */
  private static final int MAX_BOUNDING_RANGE_WAIT_COUNT = 8;

  private final GroupCommit groupCommit;
  private final CommitReplier replier;
  private final ConflictChecker checker;
  private final LockService locks;
  private final LockTable lockTable;
  private final ReadProtections protections;
  private final SequencerStatistics statistics;
  private final Consumer<Submission> readmission;
  private final long maxWaitingBytes;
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
    protections = locks.getProtections();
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
    if (tryQueueForStagedWrites(submission)) {
      return;
    }
    long[] blockingHashes = findBlockingLocks(submission);
    if (blockingHashes.length > 0) {
      acquireForCommit(submission, blockingHashes, () -> readmission.accept(submission));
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

  /** Returns whether it has queued a publication, because others hold locks on its writes. */
  private boolean tryQueueForStagedWrites(Submission submission) {
    StagedWrites staged = submission.commit().stagedWrites();
    if (staged.isEmpty()) {
      return false;
    }
    TransactionState state = submission.getOrCreateState();
    if (!hasOtherLocks(state)) {
      return false;
    }
    long[] contendedHashes =
        findContendedKeys(state, staged).limit(LockService.LOCK_ALLOWANCE_COUNT).toArray();
    long[] protectionHashes =
        submission.commit().lockPolicy() == LockPolicy.IGNORE_READ_PROTECTIONS
                || contendedHashes.length > 0
            ? new long[0]
            : chooseStagedProtections(state, staged);
    if (contendedHashes.length == 0 && protectionHashes.length == 0) {
      if (submission
              .getLockableHashes()
              .filter(hash -> hash != staged.directoryHash())
              .anyMatch(hash -> lockTable.isLockedByOther(hash, state.lockOwner))
          && lockTable.isHeldBy(staged.directoryHash(), state.lockOwner)) {
        // The release can log other commits, so the conflict check must be repeated.
        releaseDirectory(state, staged);
        readmission.accept(submission);
        return true;
      }
      return false;
    }
    releaseDirectory(state, staged);
    acquireForCommit(
        submission,
        contendedHashes.length == 0
            ? protectionHashes
            : chooseStagedKeyLocks(submission, contendedHashes),
        () -> readmission.accept(submission));
    return true;
  }

  private long[] chooseStagedProtections(TransactionState state, StagedWrites staged) {
    if (state.boundingRangeWaitCount < MAX_BOUNDING_RANGE_WAIT_COUNT) {
      long[] lockHashes = protections.findLocksOfRanges(state.lockOwner, staged.boundingRanges());
      if (lockHashes.length > 0) {
        state.boundingRangeWaitCount++;
        return lockHashes;
      }
    }
    return protections.findLocksOfKeys(state.lockOwner, staged.keys().values());
  }

  /** Like {@link #chooseKeyLocks}, for the staged keys. */
  private long[] chooseStagedKeyLocks(Submission submission, long[] contendedHashes) {
    Operation.Commit commit = submission.commit();
    long[] postponedHashes = commit.postponedLocks().values();
    long[] hashes =
        wasRestarted(submission) ? commit.stagedWrites().keys().values() : contendedHashes;
    if (!locks.hasCapacityForOptionalLocks(
        submission.getOrCreateState(), postponedHashes.length + hashes.length)) {
      submission.getOrCreateState().hasOmittedLocks = true;
      return contendedHashes;
    }
    return LongStream.concat(LongStream.of(postponedHashes), LongStream.of(hashes)).toArray();
  }

  /** Keeps the key locks that it has waited for, if the lock table has capacity for them. */
  void awaitStagedKeys(OriginSession session, long requestId, Operation.AwaitStagedKeys request) {
    TransactionState state = session.getOrCreateTransaction(request.transactionId());
    if (!hasOtherLocks(state)) {
      session.sendReply(requestId, new Outcome.NoOtherLocks());
      return;
    }
    StagedWrites staged = request.stagedWrites();
    long[] protectionHashes = protections.findLocksOfKeys(state.lockOwner, staged.keys().values());
    long[] blockingHashes =
        LongStream.concat(findContendedKeys(state, staged), LongStream.of(protectionHashes))
            .toArray();
    if (blockingHashes.length > 0) {
      releaseDirectory(state, staged);
    }
    setDeadlockPolicy(state, request.hasSentResults());
    acquireLocks(
        session,
        requestId,
        state,
        blockingHashes,
        false,
        () -> {
          lockTable.releaseKeys(
              state.lockOwner,
              locks.hasCapacityForOptionalLocks(state, 0) ? protectionHashes : blockingHashes);
          session.sendReply(requestId, new Outcome.Success(0));
        },
        () -> awaitStagedKeys(session, requestId, request));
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
   */
  private void releaseDirectory(TransactionState state, StagedWrites staged) {
    protections.releaseReadsAndLock(state.lockOwner);
    lockTable.releaseKeys(state.lockOwner, new long[] {staged.directoryHash()});
  }

  private static void setDeadlockPolicy(TransactionState state, boolean hasSentResults) {
    state.lockOwner.setPreferredVictim(
        state.hasExplicitLocks
            ? state.hasOmittedLocks && !hasSentResults
            : state.restartCount < MAX_PREFERRED_RESTART_COUNT);
    state.lockOwner.setKeepLocksAtDeadlock(false);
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

  private long[] findBlockingLocks(Submission submission) {
    TransactionState state = submission.findState();
    LockTable.Owner owner = state == null ? null : state.lockOwner;
    LongStream.Builder lockHashes = LongStream.builder();
    LockPolicy policy = submission.commit().lockPolicy();
    if (policy != LockPolicy.BYPASS
        && policy != LockPolicy.IGNORE_READ_PROTECTIONS
        && !protections.isEmpty()) {
      // The publication of a stage shows as a range deletion at the start of its relation.
      protections.findBlockingLocks(owner, submission.writes(), lockHashes);
    }
    for (int i = 0; i < submission.writeHashes().length; i++) {

      long keyHash = submission.writeHashes()[i];
      if (submission.isLockable(i) && lockTable.isLockedByOther(keyHash, owner)) {
        lockHashes.add(keyHash);
      }
    }
    long[] blockingHashes = lockHashes.build().toArray();
    boolean shouldLockAll = wasRestarted(submission);
    if (blockingHashes.length == 0
        || (!shouldLockAll
            && blockingHashes.length <= LockService.LOCK_ALLOWANCE_COUNT
            && submission.commit().postponedLocks().values().length == 0)) {
      return blockingHashes;
    }
    Set<Long> writtenHashes = submission.getLockableHashes().boxed().collect(Collectors.toSet());
    return LongStream.concat(
            LongStream.of(blockingHashes).filter(hash -> !writtenHashes.contains(hash)),
            LongStream.of(
                chooseKeyLocks(
                    submission, shouldLockAll, hash -> lockTable.isLockedByOther(hash, owner))))
        .toArray();
  }

  /**
   * Returns the keys to lock, in order. If the lock table is too full, those are only the first few
   * keys and the first contended ones, and the commit is checked against the others when it is
   * decided again.
   */
  private long[] chooseKeyLocks(
      Submission submission, boolean shouldLockAll, LongPredicate isContended) {
    long[] hashes =
        submission
            .getLockableHashes()
            .filter(hash -> shouldLockAll || isContended.test(hash))
            .toArray();
    if (hashes.length == 0) {
      return hashes;
    }
    long[] postponedHashes = submission.commit().postponedLocks().values();
    if (!locks.hasCapacityForOptionalLocks(
        submission.getOrCreateState(), postponedHashes.length + hashes.length)) {
      submission.getOrCreateState().hasOmittedLocks = true;
      return LongStream.concat(
              LongStream.concat(LongStream.of(postponedHashes), LongStream.of(hashes))
                  .limit(Operation.Lock.OPTIONAL_KEY_ALLOWANCE_COUNT),
              LongStream.of(hashes).filter(isContended))
          .limit(LockService.LOCK_ALLOWANCE_COUNT)
          .toArray();
    }
    return postponedHashes.length == 0
        ? hashes
        : LongStream.concat(LongStream.of(postponedHashes), LongStream.of(hashes)).toArray();
  }

  private static boolean wasRestarted(Submission submission) {
    TransactionState state = submission.findState();
    return state != null && state.restartCount > 0;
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
    boolean shouldLockAll =
        submission.commit().lockPolicy() == LockPolicy.ALL || wasRestarted(submission);
    statistics.staleCount.increment();
    acquireForCommit(
        submission,
        chooseKeyLocks(submission, shouldLockAll, conflicts::containsKey),
        () -> replyStale(submission, conflicts));
  }

  /** Tells the origin, which now holds its locks, what a retry must see. */
  private void replyStale(Submission submission, ConflictChecker.Conflicts conflicts) {
    LockTable.Owner owner = submission.getOrCreateState().lockOwner;
    Operation.Commit commit = submission.commit();
    if (commit.lockPolicy() == LockPolicy.ALL) {
      protections.protectCommit(owner, commit.reads());
    }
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
    setDeadlockPolicy(state, submission.commit().hasSentResults());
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

  /** {@code onRestart} runs if a deadlock has taken only locks that the origin did not ask for. */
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
        keyHashes.length,
        result -> {
          dequeueSubmission(state);
          if (session.isClosed()) {
            return;
          }
          if (shouldReportWait) {
            session.sendReply(requestId, new Outcome.LockWait(false));
          }
          if (result == LockTable.Result.GRANTED) {
            onGranted.run();
          } else if (result == LockTable.Result.DEADLOCK && !state.hasExplicitLocks) {
            protections.releaseReads(state.lockOwner);
            state.restartCount++;
            onRestart.run();
          } else {
            locks.replyLockFailure(session, requestId, state, result);
          }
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
