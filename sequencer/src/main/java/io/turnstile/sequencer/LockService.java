package io.turnstile.sequencer;

import io.turnstile.log.KeyRange;
import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.lock.KeySet;
import io.turnstile.sequencer.lock.LockTable;
import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sequencer.lock.ReadLocks;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.LockKind;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.ReadFootprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lock requests of one term, and ends transactions. Owned by the sequencer's event
 * loop.
 */
final class LockService {
  /** A transaction can have this many locks whatever the others hold. */
  static final int LOCK_ALLOWANCE_COUNT = 1024;

  /** A declaration of this many keys and ranges is accepted whatever the others hold. */
  private static final int DECLARATION_ALLOWANCE_COUNT = 64;

  private final int maxLockCount;
  private final GroupCommit groupCommit;
  private final CommitReplier replier;
  private final ConflictChecker checker;
  private final SequencerStatistics statistics;
  private final LockTable lockTable = new LockTable();
  private final ReadLocks readLocks = new ReadLocks(lockTable);

  LockService(
      GroupCommit groupCommit,
      CommitReplier replier,
      ConflictChecker checker,
      SequencerStatistics statistics,
      int maxLockCount) {
    this.maxLockCount = maxLockCount;
    this.groupCommit = groupCommit;
    this.replier = replier;
    this.checker = checker;
    this.statistics = statistics;
  }

  LockTable getLockTable() {
    return lockTable;
  }

  ReadLocks getReadLocks() {
    return readLocks;
  }

  boolean isAnyLockedByOther(KeyHashes keys, @Nullable TransactionState state) {
    for (long keyHash : keys.values()) {
      if (lockTable.isLockedByOther(keyHash, state == null ? null : state.lockOwner)) {
        return true;
      }
    }
    return false;
  }

  void lockKeys(OriginSession session, long requestId, Operation.Lock lock) {
    TransactionState state = session.getOrCreateTransaction(lock.transactionId());
    if (lock.firstAttemptId() != 0) {
      state.lockOwner.inheritStart(lock.firstAttemptId());
    }
    boolean isExplicit = lock.kind() == LockKind.EXPLICIT;
    KeyHashes relations = lock.relations();
    long[] relationLockHashes =
        isExplicit
            ? readLocks.findRelationLocks(state.lockOwner, relations, lock.shouldWait())
            : KeyHashes.NONE.values();
    boolean awaitsRelation = relationLockHashes.length > 0;
    if (!lock.shouldWait() && (awaitsRelation || isAnyLockedByOther(lock.keys(), state))) {
      session.sendReply(requestId, new Outcome.LockNotAvailable());
      return;
    }
    long[] requestedHashes = lock.keys().values();
    if (isExplicit && exceedsLockLimit(state, countNewKeys(state, requestedHashes))) {
      session.sendReply(requestId, new Outcome.TooManyLocks(maxLockCount));
      return;
    }
    long[] postponedHashes = omitBeyondCapacity(state, lock.postponedLocks().values());
    long[] allHashes =
        awaitsRelation && requestedHashes.length > LOCK_ALLOWANCE_COUNT
            ? concat(postponedHashes, new long[] {requestedHashes[0]})
            : truncateAfterWait(state, concat(postponedHashes, requestedHashes), 1);
    int speculativeCount = Math.min(postponedHashes.length, allHashes.length);
    int keyCount = allHashes.length - speculativeCount;
    boolean isPartial = keyCount < requestedHashes.length;
    var keys = new KeyHashes(concat(Arrays.copyOf(requestedHashes, keyCount), relations.values()));
    var reads = new ReadFootprint(lock.snapshotPosition(), keys, List.of());
    // Read before the wait, in which a yield can lose the first keys.
    LockEpoch epoch = session.getLockEpoch(lock.transactionId());
    // The callbacks must not capture `lock`, which would retain the omitted keys.
    LockKind kind = lock.kind();
    Runnable onGranted =
        () -> {
          var grant = new Outcome.Locked(checker.findLastWrite(reads), epoch);
          Outcome outcome = isPartial ? new Outcome.PartiallyLocked(keyCount, grant) : grant;
          groupCommit.runAfterCommit(grant.position(), _ -> session.sendReply(requestId, outcome));
        };
    awaitRelease(
        session,
        requestId,
        state,
        relationLockHashes,
        () -> {
          if (isExplicit && keyCount > 0) {
            readLocks.addRowLocks(state.lockOwner, relations, keys.values()[0]);
          }
          long[] keyHashes = isExplicit ? allHashes : omitBeyondCapacity(state, allHashes);
          acquireKeys(session, requestId, state, keyHashes, speculativeCount, kind, onGranted);
        });
  }

  /** Runs {@code action} once the present holders have released {@code lockHashes}. */
  private void awaitRelease(
      OriginSession session,
      long requestId,
      TransactionState state,
      long[] lockHashes,
      Runnable action) {
    if (lockHashes.length == 0) {
      action.run();
      return;
    }
    Runnable onGranted =
        () -> {
          lockTable.releaseKeys(state.lockOwner, lockHashes);
          action.run();
        };
    acquireKeys(session, requestId, state, lockHashes, 0, LockKind.SPECULATIVE, onGranted);
  }

  /** Like {@link LockTable#acquire}, and starts again after a revocation. */
  private void acquireKeys(
      OriginSession session,
      long requestId,
      TransactionState state,
      long[] keyHashes,
      int speculativeCount,
      LockKind kind,
      Runnable onGranted) {
    Runnable onRevoked =
        () -> acquireKeys(session, requestId, state, keyHashes, speculativeCount, kind, onGranted);
    lockTable.acquire(
        state.lockOwner,
        keyHashes,
        speculativeCount,
        kind,
        result -> handleResult(session, requestId, state, result, onGranted, onRevoked));
  }

  /** Continues or answers a request whose wait has ended. */
  void handleResult(
      OriginSession session,
      long requestId,
      TransactionState state,
      LockTable.Result result,
      Runnable onGranted,
      Runnable onRevoked) {
    switch (state.isReleased ? LockTable.Result.CANCELED : result) {
      case GRANTED -> onGranted.run();
      case REVOKED -> onRevoked.run();
      case CANCELED -> session.sendReply(requestId, new Outcome.LockNotAvailable());
      case DEADLOCK -> {
        statistics.deadlockCount.increment();
        session.sendReply(requestId, new Outcome.Deadlock());
      }
    }
  }

  /** Returns the keys that a commit locks for {@code keyHashes}. It is decided again afterward. */
  long[] limitKeys(TransactionState state, long[] keyHashes) {
    return truncateAfterWait(state, omitBeyondCapacity(state, keyHashes), LOCK_ALLOWANCE_COUNT);
  }

  /**
   * Keeps {@code keptCount} keys from the first contended one on, if a waiting request would
   * otherwise retain more than {@link #LOCK_ALLOWANCE_COUNT}, and add them to the table at its
   * grant.
   */
  private long[] truncateAfterWait(TransactionState state, long[] keyHashes, int keptCount) {
    for (int i = 0; i < keyHashes.length - LOCK_ALLOWANCE_COUNT; i++) {
      if (lockTable.isLockedByOther(keyHashes[i], state.lockOwner)) {
        return Arrays.copyOf(keyHashes, i + keptCount);
      }
    }
    return keyHashes;
  }

  /** Omits the unlocked keys beyond {@link #countImplicitCapacity}. */
  private long[] omitBeyondCapacity(TransactionState state, long[] keyHashes) {
    int capacity = Math.max(1, countImplicitCapacity(state));
    return keyHashes.length <= capacity
        ? keyHashes
        : IntStream.range(0, keyHashes.length)
            .filter(i -> i < capacity || lockTable.isLockedByOther(keyHashes[i], state.lockOwner))
            .mapToLong(i -> keyHashes[i])
            .toArray();
  }

  /** The locks that are not explicit share half of {@code maxLockCount}, apart from the others. */
  int countImplicitCapacity(TransactionState state) {
    return Math.max(
        LOCK_ALLOWANCE_COUNT - state.lockOwner.getHeldCount(),
        maxLockCount / 2 - (lockTable.getLockCount() - lockTable.getExplicitLockCount()));
  }

  private int countNewKeys(TransactionState state, long[] keyHashes) {
    int newKeyCount = 0;
    for (long keyHash : keyHashes) {
      newKeyCount += lockTable.isHeldBy(keyHash, state.lockOwner) ? 0 : 1;
    }
    return newKeyCount;
  }

  static long[] concat(long[] first, long[] second) {
    return first.length == 0
        ? second
        : LongStream.concat(LongStream.of(first), LongStream.of(second)).toArray();
  }

  void lockAvailableKeys(OriginSession session, long requestId, Operation.LockAvailable lock) {
    TransactionState state = session.getOrCreateTransaction(lock.transactionId());
    awaitRelease(
        session,
        requestId,
        state,
        readLocks.findRelationLocks(state.lockOwner, lock.relations(), false),
        () -> selectKeys(session, requestId, state, lock));
  }

  private void selectKeys(
      OriginSession session, long requestId, TransactionState state, Operation.LockAvailable lock) {
    if (exceedsLockLimit(state, Math.min(lock.count(), lock.candidates().values().length))) {
      session.sendReply(requestId, new Outcome.TooManyLocks(maxLockCount));
      return;
    }
    long[] candidates = lock.candidates().values();
    List<Integer> indexes = new ArrayList<>();
    List<Integer> changedIndexes = new ArrayList<>();
    long position = lock.snapshotPosition();
    long lastVisiblePosition = Math.max(position, replier.getReadIndex());
    for (int i = 0; i < candidates.length && indexes.size() < lock.count(); i++) {
      if (lockTable.isLockedByOther(candidates[i], state.lockOwner)) {
        continue;
      }
      long writePosition = checker.findLastWrite(candidates[i], lock.snapshotPosition());
      if (writePosition > lastVisiblePosition
          && checker.wasWrittenUnderLock(candidates[i], writePosition)) {
        // No client can have seen that write commit, so its transaction's lock still counts.
        continue;
      }
      position = Math.max(position, writePosition);
      if (writePosition == lock.snapshotPosition()) {
        lockTable.tryAcquire(state.lockOwner, candidates[i], LockKind.EXPLICIT);
        indexes.add(i);
      } else {
        changedIndexes.add(i);
      }
    }
    if (!indexes.isEmpty()) {
      readLocks.addRowLocks(state.lockOwner, lock.relations(), candidates[indexes.getFirst()]);
      position = checker.findLastWrite(new ReadFootprint(position, lock.relations(), List.of()));
    }
    var outcome =
        new Outcome.Selected(
            indexes, changedIndexes, session.getLockEpoch(lock.transactionId()), position);
    groupCommit.runAfterCommit(position, _ -> session.sendReply(requestId, outcome));
  }

  void lockAccesses(OriginSession session, long requestId, Operation.LockAccesses lock) {
    TransactionState state = session.getOrCreateTransaction(lock.transactionId());
    ReadFootprint reads = lock.reads();
    if (exceedsDeclarationCapacity(lock)
        || (lock.writes().isEmpty()
            && lock.relationLocks().isEmpty()
            && readLocks.tryExtend(state.lockOwner, reads))) {
      replyWithLogEnd(session, requestId);
      return;
    }
    KeyHashes rows = KeyHashes.ofKeys(lock.writes().stream().map(KeyRange::start).toList());
    ReadLocks.Entry declaration =
        readLocks.declareAccesses(
            state.lockOwner,
            new KeySet().add(reads.points(), reads.ranges()),
            new KeySet().add(rows, lock.writes()),
            lock.relationLocks());
    if (lock.shouldWait()) {
      // A cycle moves relation locks to the end of the queue. If that is in vain, it is a deadlock.
      Runnable onLost =
          lock.relationLocks().isEmpty()
                  || state.lockOwner.getRevocationCount() >= LockTable.MAX_REVOCATION_COUNT
              ? null
              : () -> lockAccesses(session, requestId, lock);
      awaitDeclaration(session, requestId, state, declaration, rows, onLost);
    } else if (readLocks.findBlockingLock(declaration).length > 0) {
      readLocks.withdraw(declaration);
      session.sendReply(requestId, new Outcome.LockNotAvailable());
    } else {
      lockFreeKeys(state, rows);
      readLocks.grant(declaration);
      replyWithLogEnd(session, requestId);
    }
  }

  /** Declarations take heap, and each new one is compared with all of them. */
  private boolean exceedsDeclarationCapacity(Operation.LockAccesses lock) {
    int elementCount =
        lock.reads().points().values().length + lock.reads().ranges().size() + lock.writes().size();
    return elementCount > DECLARATION_ALLOWANCE_COUNT
        && readLocks.getDeclaredElementCount() > maxLockCount / 4;
  }

  /**
   * The rows precede the grant, because the commits of their holders would wait for it. {@code
   * onLost}, if present, replaces the wait once a cycle has revoked {@code declaration}.
   */
  private void awaitDeclaration(
      OriginSession session,
      long requestId,
      TransactionState state,
      ReadLocks.Entry declaration,
      KeyHashes rows,
      @Nullable Runnable onLost) {
    if (onLost != null && !readLocks.isHeld(declaration)) {
      onLost.run();
      return;
    }
    long[] blockingHashes = readLocks.findBlockingLock(declaration);
    Runnable repetition =
        () -> {
          lockTable.releaseKeys(state.lockOwner, blockingHashes);
          awaitDeclaration(session, requestId, state, declaration, rows, onLost);
        };
    Runnable grant =
        () -> {
          readLocks.grant(declaration);
          replyWithLogEnd(session, requestId);
        };
    boolean isBlocked = blockingHashes.length > 0;
    lockTable.acquire(
        state.lockOwner,
        isBlocked ? blockingHashes : limitKeys(state, rows.values()),
        0,
        LockKind.SPECULATIVE,
        result -> {
          if (result == LockTable.Result.CANCELED || result == LockTable.Result.DEADLOCK) {
            readLocks.withdraw(declaration);
          }
          handleResult(
              session, requestId, state, result, isBlocked ? repetition : grant, repetition);
        });
  }

  private void replyWithLogEnd(OriginSession session, long requestId) {
    long position = groupCommit.getAppendedPosition();
    groupCommit.runAfterCommit(
        position, _ -> session.sendReply(requestId, new Outcome.Success(position)));
  }

  void tryLockKeys(OriginSession session, Operation.TryLock lock) {
    TransactionState state = session.getTransactions().get(lock.transactionId());
    if (state != null) {
      lockFreeKeys(state, lock.keys());
    }
  }

  private void lockFreeKeys(TransactionState state, KeyHashes keys) {
    for (long keyHash : omitBeyondCapacity(state, keys.values())) {
      lockTable.tryAcquire(state.lockOwner, keyHash, LockKind.SPECULATIVE);
    }
  }

  void unlockKeys(OriginSession session, Operation.Unlock unlock) {
    TransactionState state = session.getTransactions().get(unlock.transactionId());
    if (state != null) {
      long[] declarationHashes =
          readLocks.removeRelationDeclarations(state.lockOwner, unlock.relations());
      lockTable.releaseKeys(state.lockOwner, concat(declarationHashes, unlock.keys().values()));
    }
  }

  void cancelWait(OriginSession session, long transactionId) {
    TransactionState state = session.getTransactions().get(transactionId);
    if (state != null) {
      lockTable.cancelWait(state.lockOwner);
    }
  }

  void yieldLocks(OriginSession session, long transactionId) {
    TransactionState state = session.getTransactions().get(transactionId);
    if (state != null) {
      lockTable.yieldLocks(state.lockOwner);
    }
  }

  void confirmLocks(OriginSession session, long requestId, Operation.ConfirmLocks confirm) {
    var outcome = new Outcome.Locked(0, session.getLockEpoch(confirm.transactionId()));
    TransactionState state = session.getTransactions().get(confirm.transactionId());
    if (state != null) {
      lockTable.endYield(state.lockOwner);
    }
    if (confirm.shouldRelease()) {
      releaseTransaction(session, confirm.transactionId());
    }
    // The sequencer of a later term may already have granted the locks again.
    groupCommit.runAfterConfirmation(() -> session.sendReply(requestId, outcome));
  }

  /** Takes time in proportion to the number of open transactions, not of their locks. */
  static List<LockUse> listLocks(Collection<OriginSession> sessions) {
    Map<LockTable.Owner, LockUse.TransactionId> idsByOwner = new LinkedHashMap<>();
    for (OriginSession session : sessions) {
      int nodeId = session.getId().nodeId();
      session
          .getTransactions()
          .forEach(
              (id, state) ->
                  idsByOwner.put(state.lockOwner, new LockUse.TransactionId(nodeId, id)));
    }
    return idsByOwner.entrySet().stream()
        .filter(entry -> entry.getKey().isHoldingOrWaiting())
        .map(
            entry ->
                new LockUse(entry.getValue(), entry.getKey().findBlocker().map(idsByOwner::get)))
        .toList();
  }

  /** Returns the nodes that hold a lock for which another node waits. */
  static Set<Integer> findBlockingNodeIds(Collection<OriginSession> sessions) {
    Set<Integer> nodeIds = new HashSet<>();
    for (OriginSession session : sessions) {
      for (TransactionState state : session.getTransactions().values()) {
        state
            .lockOwner
            .findBlocker()
            .map(LockTable.Owner::getNodeId)
            .filter(nodeId -> nodeId != session.getId().nodeId())
            .ifPresent(nodeIds::add);
      }
    }
    return nodeIds;
  }

  void releaseTransaction(OriginSession session, long transactionId) {
    TransactionState state = session.getTransactions().remove(transactionId);
    if (state != null) {
      checker.removeWatch(state.watchSlot);
      state.isReleased = true;
      readLocks.releaseAll(state.lockOwner);
    }
  }

  private boolean exceedsLockLimit(TransactionState state, int requestedCount) {
    return requestedCount > 0
        && state.lockOwner.getHeldCount() + requestedCount > LOCK_ALLOWANCE_COUNT
        && lockTable.getExplicitLockCount() + requestedCount > maxLockCount;
  }
}
