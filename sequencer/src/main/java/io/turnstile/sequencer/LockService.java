package io.turnstile.sequencer;

import io.turnstile.sequencer.conflict.ConflictChecker;
import io.turnstile.sequencer.lock.LockTable;
import io.turnstile.sequencer.lock.LockUse;
import io.turnstile.sequencer.lock.ReadProtections;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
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
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lock requests of one term, and ends transactions. Owned by the sequencer's event
 * loop.
 */
final class LockService {
  /** A transaction can have this many locks whatever the others hold. */
  static final int LOCK_ALLOWANCE_COUNT = 1024;

  /**
   * Small transactions share {@code maxLockCount} divided by this as optional locks, even in a full
   * table.
   */
  private static final int OPTIONAL_RESERVE_DIVISOR = 16;

  private final int maxLockCount;
  private final GroupCommit groupCommit;
  private final ConflictChecker checker;
  private final SequencerStatistics statistics;
  private final LockTable lockTable = new LockTable();
  private final ReadProtections protections = new ReadProtections(lockTable);

  LockService(
      GroupCommit groupCommit,
      ConflictChecker checker,
      SequencerStatistics statistics,
      int maxLockCount) {
    this.maxLockCount = maxLockCount;
    this.groupCommit = groupCommit;
    this.checker = checker;
    this.statistics = statistics;
  }

  LockTable getLockTable() {
    return lockTable;
  }

  ReadProtections getProtections() {
    return protections;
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
    if (!lock.shouldWait() && isAnyLockedByOther(lock.keys(), state)) {
      session.sendReply(requestId, new Outcome.LockNotAvailable());
      return;
    }
    long[] keyHashes = lock.keys().values();
    int newKeyCount = 0;
    for (long keyHash : keyHashes) {
      newKeyCount += lockTable.isHeldBy(keyHash, state.lockOwner) ? 0 : 1;
    }
    boolean exceedsOptionalLimit =
        lock.isOptional()
            && newKeyCount > Operation.Lock.OPTIONAL_KEY_ALLOWANCE_COUNT
            && !hasCapacityForOptionalLocks(state, newKeyCount);
    if (exceedsOptionalLimit || (newKeyCount > 0 && exceedsLockLimit(state, newKeyCount))) {
      state.hasOmittedLocks |= lock.isOptional();
      session.sendReply(requestId, new Outcome.TooManyLocks(maxLockCount));
      return;
    }
    long[] postponedHashes = lock.postponedLocks().values();
    if (postponedHashes.length > Operation.Lock.OPTIONAL_KEY_ALLOWANCE_COUNT
        && !hasCapacityForOptionalLocks(state, postponedHashes.length + keyHashes.length)) {
      state.hasOmittedLocks = true;
      postponedHashes = Arrays.copyOf(postponedHashes, Operation.Lock.OPTIONAL_KEY_ALLOWANCE_COUNT);
    }
    long[] keptHashes =
        hasCapacityForOptionalLocks(state, keyHashes.length)
            ? keyHashes
            : truncateAfterFirstContendedKey(keyHashes, state);
    boolean isPartial = keptHashes.length < keyHashes.length;
    var reads = new ReadFootprint(lock.snapshotPosition(), new KeyHashes(keptHashes), List.of());
    state.hasExplicitLocks = true;
    state.lockOwner.setPreferredVictim(state.hasOmittedLocks && !lock.hasSentResults());
    state.lockOwner.setKeepLocksAtDeadlock(lock.shouldKeepLocksAtDeadlock());
    // Read before the wait, in which a yield can lose the first keys.
    LockEpoch epoch = session.getLockEpoch(lock.transactionId());
    // The callback must not capture `lock` or `keyHashes`, which would retain the omitted keys.
    lockTable.acquire(
        state.lockOwner,
        postponedHashes.length == 0
            ? keptHashes
            : LongStream.concat(LongStream.of(postponedHashes), LongStream.of(keptHashes))
                .toArray(),
        postponedHashes.length + (lock.isOptional() ? keptHashes.length : 0),
        result -> {
          if (result != LockTable.Result.GRANTED) {
            replyLockFailure(session, requestId, state, result);
          } else if (isPartial) {
            replyWithLastWrite(
                session,
                requestId,
                reads,
                position ->
                    new Outcome.PartiallyLocked(
                        keptHashes.length, new Outcome.Locked(position, epoch)));
          } else {
            replyWithLastWrite(
                session, requestId, reads, position -> new Outcome.Locked(position, epoch));
          }
        });
  }

  /** The result adds no lock to the table after its wait has begun. */
  private long[] truncateAfterFirstContendedKey(long[] keyHashes, TransactionState state) {
    for (int i = 0; i < keyHashes.length; i++) {
      if (lockTable.isLockedByOther(keyHashes[i], state.lockOwner)) {
        return Arrays.copyOf(keyHashes, i + 1);
      }
    }
    return keyHashes;
  }

  void lockAvailableKeys(OriginSession session, long requestId, Operation.LockAvailable lock) {
    TransactionState state = session.getOrCreateTransaction(lock.transactionId());
    if (exceedsLockLimit(state, Math.min(lock.count(), lock.candidates().values().length))) {
      session.sendReply(requestId, new Outcome.TooManyLocks(maxLockCount));
      return;
    }
    state.hasExplicitLocks = true;
    long[] candidates = lock.candidates().values();
    List<Integer> indexes = new ArrayList<>();
    List<Integer> changedIndexes = new ArrayList<>();
    for (int i = 0; i < candidates.length && indexes.size() < lock.count(); i++) {
      if (lockTable.isLockedByOther(candidates[i], state.lockOwner)) {
        continue;
      }
      if (!checker.hasWriteAfter(candidates[i], lock.snapshotPosition())) {
        lockTable.tryAcquire(state.lockOwner, candidates[i]);
        indexes.add(i);
      } else {
        changedIndexes.add(i);
      }
    }
    session.sendReply(
        requestId,
        new Outcome.Selected(
            indexes,
            indexes.size() < lock.count() ? changedIndexes : List.of(),
            session.getLockEpoch(lock.transactionId())));
  }

  void protectReads(OriginSession session, long requestId, Operation.ProtectReads protect) {
    protections.protectReads(
        session.getOrCreateTransaction(protect.transactionId()).lockOwner, protect.reads());
    replyWithLastWrite(session, requestId, protect.reads(), Outcome.Success::new);
  }

  void unlockKeys(OriginSession session, Operation.Unlock unlock) {
    TransactionState state = session.getTransactions().get(unlock.transactionId());
    if (state != null) {
      lockTable.releaseKeys(state.lockOwner, unlock.keys().values());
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
      protections.releaseReads(state.lockOwner);
      lockTable.releaseAll(state.lockOwner);
    }
  }

  void replyLockFailure(
      OriginSession session, long requestId, TransactionState state, LockTable.Result result) {
    if (result == LockTable.Result.DEADLOCK) {
      statistics.deadlockCount.increment();
      protections.releaseReads(state.lockOwner);
      session.sendReply(requestId, new Outcome.Deadlock());
    } else {
      session.sendReply(requestId, new Outcome.LockNotAvailable());
    }
  }

  /**
   * Returns whether a request may take or queue for locks that it can omit or request later. They
   * use at most half of the capacity that the other locks leave, so that half of {@code
   * maxLockCount} always remains for the requests that would otherwise fail.
   */
  boolean hasCapacityForOptionalLocks(TransactionState state, int requestedCount) {
    int ownCount = state.lockOwner.getHeldCount() + requestedCount;
    int requiredCount = lockTable.getLockCount() - lockTable.getOptionalLockCount();
    long optionalCount =
        lockTable.getPendingKeyCount() + lockTable.getOptionalLockCount() + requestedCount;
    return ownCount <= Operation.Lock.OPTIONAL_KEY_ALLOWANCE_COUNT
        || optionalCount <= (maxLockCount - requiredCount) / 2
        || (ownCount <= LOCK_ALLOWANCE_COUNT
            && optionalCount <= maxLockCount / OPTIONAL_RESERVE_DIVISOR);
  }

  private boolean exceedsLockLimit(TransactionState state, int requestedCount) {
    return state.lockOwner.getHeldCount() + requestedCount > LOCK_ALLOWANCE_COUNT
        && lockTable.getLockCount() + requestedCount > maxLockCount;
  }

  private void replyWithLastWrite(
      OriginSession session,
      long requestId,
      ReadFootprint reads,
      LongFunction<Outcome> createOutcome) {
    long position = checker.findLastWrite(reads);
    groupCommit.runAfterCommit(
        position, _ -> session.sendReply(requestId, createOutcome.apply(position)));
  }
}
