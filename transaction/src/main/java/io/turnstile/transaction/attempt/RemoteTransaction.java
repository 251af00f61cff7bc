package io.turnstile.transaction.attempt;

import io.turnstile.log.KeyRange;
import io.turnstile.log.LogKey;
import io.turnstile.log.Mutation;
import io.turnstile.log.RowChanges;
import io.turnstile.runtime.Registration;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.LockKind;
import io.turnstile.sequencer.protocol.Operation;
import io.turnstile.sequencer.protocol.Operation.LockPolicy;
import io.turnstile.sequencer.protocol.Outcome;
import io.turnstile.sequencer.protocol.Outcome.ForwardedValue;
import io.turnstile.sequencer.protocol.ReadFootprint;
import io.turnstile.sequencer.protocol.RelationLocks;
import io.turnstile.sequencer.protocol.StagedWrites;
import io.turnstile.transaction.OriginContext;
import io.turnstile.transaction.OriginStatistics;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionException;
import io.turnstile.transaction.TransactionException.Reason;
import io.turnstile.transaction.client.CommitClient;
import io.turnstile.transaction.snapshot.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as the sequencer knows it: its ID and its locks, which all its attempts share. One
 * thread uses it at a time, except for {@link #cancelLockWait}, {@link #yieldLocks} and {@link
 * #release}.
 */
public final class RemoteTransaction {
  /** How many keys, and how many {@link #lockRelations} calls, a rollback keeps. */
  record LockCounts(int keyCount, int relationRequestCount) {}

  /** A canceled operation may not have begun to wait yet, so the request is repeated. */
  private static final Duration CANCELLATION_INTERVAL = Duration.ofMillis(50);

  private static final int HEAP_BYTES_PER_RANGE = 80;
  private static final int REFUSAL_COUNT_TO_LOCK_READS = 3;

  private final CommitClient client;
  private final OriginContext context;
  private final long id;
  private final String userName;
  private final long recoveryCount;

  private final KeyLocks keyLocks = new KeyLocks();

  /** Keys that the sequencer has reported as changed, so that any lock on them was lost. */
  private final Set<Long> changedHashes = new HashSet<>();

  private List<KeyRange> lockedRanges = List.of();

  private long sessionCount;
  private Set<Long> lockedRelationIds = Set.of();

  /** The value of {@link #lockedRelationIds} before each request of the attempt's statements. */
  private final List<Set<Long>> earlierRelationIds = new ArrayList<>(0);

  private Optional<Duration> lockTimeout = Optional.empty();
  private long requiredPosition;
  private boolean wasRetried;
  private int refusalCount;
  private List<ForwardedValue> forwardedValues = List.of();
  private @Nullable ReadFootprint lastSubmittedReads;
  private volatile boolean hasSequencerState;
  private volatile boolean hasYielded;
  private volatile boolean wasDeadlockVictim;
  private volatile boolean isReleased;
  private volatile boolean isLockWaitCanceled;
  private volatile boolean hasUnconfirmedRelease;

  private volatile @Nullable CompletableFuture<Outcome> lastOutcome;

  public RemoteTransaction(
      CommitClient client, OriginContext context, long id, String userName, long recoveryCount) {
    this.client = client;
    this.context = context;
    this.id = id;
    this.userName = userName;
    this.recoveryCount = recoveryCount;
    sessionCount = context.statistics().getSessionCount();
  }

  public long getId() {
    return id;
  }

  LogKey getLogKey() {
    return client.createLogKey(id);
  }

  /**
   * Returns a position that includes the last known write to every locked or conflicting key, other
   * than the forwarded values.
   */
  public long getRequiredPosition() {
    return requiredPosition;
  }

  /** Makes {@link #getRequiredPosition} include {@code position}. */
  void requireAtLeast(long position) {
    requiredPosition = Math.max(requiredPosition, position);
  }

  List<ForwardedValue> getForwardedValues() {
    return forwardedValues;
  }

  Set<Long> getLockedRelationIds() {
    return lockedRelationIds;
  }

  boolean mayHoldLocks() {
    return hasSequencerState;
  }

  boolean wasRetried() {
    return wasRetried;
  }

  void setLockTimeout(Optional<Duration> timeout) {
    lockTimeout = timeout;
  }

  /**
   * Locks {@code keys} in their order, and returns whether none was written after the snapshot. The
   * sequencer can omit {@code postponedKeys}, so they are not recorded as locked.
   */
  CompletableFuture<Boolean> lock(
      List<byte[]> keys,
      boolean shouldWait,
      long snapshotPosition,
      List<byte[]> postponedKeys,
      LockKind kind) {
    if (hasYielded || sessionCount != context.statistics().getSessionCount()) {
      forgetLocks();
    }
    long[] hashes =
        keys.stream()
            .filter(key -> needsLockRequest(key, kind))
            .mapToLong(KeyHashes::hashKey)
            .toArray();
    List<byte[]> earlierKeys =
        postponedKeys.stream().filter(key -> needsLockRequest(key, LockKind.SPECULATIVE)).toList();
    changedHashes.clear();
    // The keys that need no request were granted earlier.
    Optional<LockEpoch> earlierEpoch =
        keyLocks.findEpoch().filter(_ -> hashes.length < keys.size());
    int firstIndex = hashes.length < keys.size() ? 0 : findFirstLockIndex(hashes);
    if (hashes.length == 0 && earlierKeys.isEmpty()) {
      if (kind == LockKind.EXPLICIT) {
        earlierEpoch.ifPresent(epoch -> keyLocks.requireEpoch(epoch, firstIndex));
        keyLocks.addExplicitKeys(keys);
      }
      return CompletableFuture.completedFuture(requiredPosition <= snapshotPosition);
    }
    if (shouldWait) {
      // A canceled request keeps the locks that it has received.
      keyLocks.addRequested(hashes);
    }
    return requestLocks(
            new Operation.Lock(
                id,
                snapshotPosition,
                new KeyHashes(hashes),
                shouldWait,
                KeyHashes.ofKeys(earlierKeys),
                kind,
                KeyHashes.ofRelations(keys),
                0))
        .thenApply(
            grant -> {
              keyLocks.addGranted(hashes, kind, grant.epoch());
              requireAtLeast(grant.position());
              if (kind == LockKind.EXPLICIT) {
                keyLocks.requireEpoch(earlierEpoch.orElse(grant.epoch()), firstIndex);
                keyLocks.addExplicitKeys(keys);
              }
              return requiredPosition <= snapshotPosition;
            });
  }

  /**
   * Submits {@code lock}, and its remaining keys after each {@link Outcome.PartiallyLocked}. The
   * result has the epoch of the first part.
   */
  private CompletableFuture<Outcome.Locked> requestLocks(Operation.Lock lock) {
    isLockWaitCanceled = false;
    var result = new CompletableFuture<Outcome.Locked>();
    submitLockPart(lock, Optional.empty(), result);
    return result;
  }

  private void submitLockPart(
      Operation.Lock lock,
      Optional<LockEpoch> firstEpoch,
      CompletableFuture<Outcome.Locked> result) {
    var _ =
        submit(lock)
            .whenComplete(
                (outcome, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (outcome
                      instanceof Outcome.PartiallyLocked(int keyCount, Outcome.Locked grant)) {
                    requireAtLeast(grant.position());
                    long[] hashes = lock.keys().values();
                    var remainingKeys =
                        new KeyHashes(Arrays.copyOfRange(hashes, keyCount, hashes.length));
                    submitLockPart(
                        new Operation.Lock(
                            id,
                            lock.snapshotPosition(),
                            remainingKeys,
                            true,
                            KeyHashes.NONE,
                            lock.kind(),
                            lock.relations(),
                            0),
                        Optional.of(firstEpoch.orElse(grant.epoch())),
                        result);
                  } else {
                    var grant = (Outcome.Locked) outcome;
                    result.complete(
                        new Outcome.Locked(grant.position(), firstEpoch.orElse(grant.epoch())));
                  }
                });
    if (isLockWaitCanceled) {
      // The cancellation may have reached the sequencer between two parts.
      cancelLockWait();
    }
  }

  boolean wasDeadlockVictim() {
    return wasDeadlockVictim;
  }

  /** See {@link Operation.Lock#firstAttemptId}. A commit cannot carry that. */
  CompletableFuture<Void> inheritAge(long firstAttemptId) {
    return submit(
            new Operation.Lock(
                id,
                0,
                KeyHashes.NONE,
                true,
                KeyHashes.NONE,
                LockKind.SPECULATIVE,
                KeyHashes.NONE,
                firstAttemptId))
        .thenAccept(_ -> {});
  }

  /** Locks those of {@code keys} that are free, without a reply. False if it has no other lock. */
  boolean tryLockWithoutReply(List<byte[]> keys) {
    if ((getKeyLockCount() == 0 && lockedRanges.isEmpty()) || hasYielded) {
      return false;
    }
    KeyHashes hashes =
        KeyHashes.ofKeys(
            keys.stream().filter(key -> needsLockRequest(key, LockKind.WRITE)).toList());
    if (hashes.values().length > 0) {
      keyLocks.addRequested(hashes.values());
      client.sendDeferred(new Operation.TryLock(id, hashes));
    }
    return true;
  }

  /** Returns a lower bound of the indexes that {@code hashes} have once they are locked. */
  private int findFirstLockIndex(long[] hashes) {
    return Arrays.stream(hashes).anyMatch(keyLocks::wasRequested) ? 0 : getKeyLockCount();
  }

  private boolean needsLockRequest(byte[] key, LockKind kind) {
    long hash = KeyHashes.hashKey(key);
    if (changedHashes.contains(hash)) {
      return true;
    }
    return !keyLocks.isLocked(hash, kind) && (kind == LockKind.EXPLICIT || !areWritersBlocked(key));
  }

  /** A lock on a relation or a range delays writers, but can be lost without notice. */
  private boolean areWritersBlocked(byte[] key) {
    return (!lockedRelationIds.isEmpty() && lockedRelationIds.contains(Keys.getRelationId(key)))
        || (!lockedRanges.isEmpty()
            && lockedRanges.stream().anyMatch(range -> range.contains(key)));
  }

  private void forgetLocks() {
    sessionCount = context.statistics().getSessionCount();
    keyLocks.forgetGrants();
    lockedRanges = List.of();
  }

  /** Returns the number of keys that it has locked or waited for. */
  private int getKeyLockCount() {
    return keyLocks.getCount();
  }

  long estimateHeapBytes() {
    return keyLocks.estimateHeapBytes() + (long) HEAP_BYTES_PER_RANGE * lockedRanges.size();
  }

  LockCounts getLockCounts() {
    return new LockCounts(getKeyLockCount(), earlierRelationIds.size());
  }

  /** Releases the keys and relations that it has first asked for since it had {@code counts}. */
  void unlockAfter(LockCounts counts) {
    if (getKeyLockCount() > counts.keyCount) {
      sendUnlock(keyLocks.removeFrom(counts.keyCount), KeyHashes.NONE);
    }
    if (earlierRelationIds.size() > counts.relationRequestCount) {
      Set<Long> keptIds = earlierRelationIds.get(counts.relationRequestCount);
      earlierRelationIds.subList(counts.relationRequestCount, earlierRelationIds.size()).clear();
      // A declaration also locks the first key of each relation.
      List<byte[]> startKeys =
          lockedRelationIds.stream()
              .filter(relationId -> !keptIds.contains(relationId))
              .sorted()
              .map(relationId -> Keys.getRelationRange(relationId).start())
              .toList();
      lockedRelationIds = keptIds;
      lockedRanges = List.of();
      sendUnlock(KeyHashes.ofKeys(startKeys), KeyHashes.ofRelations(startKeys));
    }
  }

  private void sendUnlock(KeyHashes keys, KeyHashes relations) {
    client.sendOneWay(new Operation.Unlock(id, keys, relations));
    hasUnconfirmedRelease = true;
  }

  /**
   * Afterward {@link #getRequiredPosition} includes the last write to each locked or changed
   * candidate.
   */
  CompletableFuture<Transaction.Selection> lockAvailable(
      List<byte[]> candidateKeys, int count, long snapshotPosition) {
    KeyHashes candidates = KeyHashes.ofKeys(candidateKeys);
    return submit(
            new Operation.LockAvailable(
                id, snapshotPosition, candidates, count, KeyHashes.ofRelations(candidateKeys)))
        .thenApply(
            outcome -> {
              var selected = (Outcome.Selected) outcome;
              long[] hashes =
                  selected.indexes().stream()
                      .mapToLong(index -> candidates.values()[index])
                      .toArray();
              if (hashes.length > 0) {
                keyLocks.requireEpoch(selected.epoch(), findFirstLockIndex(hashes));
              }
              keyLocks.addGranted(hashes, LockKind.EXPLICIT, selected.epoch());
              keyLocks.addExplicitKeys(
                  selected.indexes().stream().map(candidateKeys::get).toList());
              requireAtLeast(selected.position());
              selected
                  .changedIndexes()
                  .forEach(index -> changedHashes.add(candidates.values()[index]));
              return new Transaction.Selection(selected.indexes(), selected.changedIndexes());
            });
  }

  /**
   * Makes the writers of these relations wait, and takes {@link RelationLocks} on them. The commit
   * ignores read protections from then on: their holders may be waiting for this transaction.
   */
  CompletableFuture<Void> lockRelations(
      Set<Long> relationIds, boolean shouldWait, boolean isImplicit) {
    List<KeyRange> ranges = relationIds.stream().sorted().map(Keys::getRelationRange).toList();
    var relationLocks =
        new RelationLocks(
            KeyHashes.ofRelations(ranges.stream().map(KeyRange::start).toList()), isImplicit);
    return declareAccesses(ranges, ranges, shouldWait, relationLocks)
        .thenRun(
            () -> {
              if (!isImplicit) {
                earlierRelationIds.add(lockedRelationIds);
              }
              lockedRanges = ranges;
              lockedRelationIds = relationIds;
            });
  }

  /** Takes {@link RelationLocks} on the relations of {@code keys}, and delays no writer. */
  CompletableFuture<Void> excludeRowLocks(List<byte[]> keys) {
    return declareAccesses(
        List.of(), List.of(), true, new RelationLocks(KeyHashes.ofRelations(keys), false));
  }

  /** See {@link Operation.LockAccesses}. */
  CompletableFuture<Void> lockAccesses(
      List<KeyRange> reads, List<KeyRange> writes, boolean shouldWait) {
    return declareAccesses(reads, writes, shouldWait, RelationLocks.NONE)
        .thenRun(() -> lockedRanges = reads);
  }

  private CompletableFuture<Void> declareAccesses(
      List<KeyRange> reads,
      List<KeyRange> writes,
      boolean shouldWait,
      RelationLocks relationLocks) {
    var footprint = new ReadFootprint(0, KeyHashes.NONE, reads);
    return submit(new Operation.LockAccesses(id, footprint, writes, shouldWait, relationLocks))
        .thenAccept(this::requirePosition);
  }

  /**
   * Follows a refused {@link #commit} with {@code policy}. After repeated refusals it locks the
   * submitted reads. They include the hashes of their relations, so publications there wait too.
   */
  CompletableFuture<Void> recordRefusal(LockPolicy policy) {
    if (++refusalCount < REFUSAL_COUNT_TO_LOCK_READS
        || policy == LockPolicy.IGNORE_READ_PROTECTIONS
        || policy == LockPolicy.BYPASS) {
      return CompletableFuture.completedFuture(null);
    }
    return submit(
            new Operation.LockAccesses(
                id,
                Objects.requireNonNull(lastSubmittedReads),
                List.of(),
                true,
                RelationLocks.NONE))
        .thenAccept(this::requirePosition);
  }

  /** Waits for others' locks on {@code batch}, and returns false if others hold no lock at all. */
  CompletableFuture<Boolean> awaitStagedKeys(StagedWrites batch) {
    return submit(new Operation.AwaitStagedKeys(id, batch))
        .thenApply(outcome -> !(outcome instanceof Outcome.NoOtherLocks));
  }

  /** Like {@link #commit}, for an internal transaction, which neither takes nor awaits locks. */
  public CompletableFuture<OptionalLong> commitWithoutLocks(CommitPlan plan) {
    return commit(plan, LockPolicy.BYPASS, List.of(), Optional.empty(), StagedWrites.NONE);
  }

  /**
   * Submits a commit, and returns its position, or empty if the reads need a refresh at {@link
   * #getRequiredPosition}.
   */
  CompletableFuture<OptionalLong> commit(
      CommitPlan plan,
      LockPolicy policy,
      List<byte[]> postponedKeys,
      Optional<LockEpoch> requiredLockEpoch,
      StagedWrites stagedWrites) {
    List<Mutation> mutations = plan.getMutations();
    ReadFootprint reads = plan.buildFootprint();
    LockPolicy writePolicy =
        lockedRelationIds.isEmpty() ? policy : LockPolicy.IGNORE_READ_PROTECTIONS;
    return submitCommit(
        new Operation.Commit(
            id,
            userName,
            reads,
            mutations,
            mutations.isEmpty() ? LockPolicy.BYPASS : writePolicy,
            isResubmission(reads),
            plan.getSnapshot().getAssumedValues(),
            KeyHashes.ofKeys(postponedKeys),
            requiredLockEpoch,
            stagedWrites,
            plan.getRowChanges()));
  }

  /**
   * Like {@link #commit} without writes, for point reads of {@code lockedKeys} whose values hold at
   * {@code position}.
   */
  CompletableFuture<OptionalLong> commitLockedReads(List<byte[]> lockedKeys, long position) {
    long[] hashes =
        LongStream.concat(
                lockedKeys.stream().mapToLong(KeyHashes::hashKey),
                LongStream.of(KeyHashes.ofRelations(lockedKeys).values()))
            .toArray();
    var reads = new ReadFootprint(position, new KeyHashes(hashes), List.of());
    return submitCommit(
        new Operation.Commit(
            id,
            userName,
            reads,
            List.of(),
            LockPolicy.BYPASS,
            isResubmission(reads),
            List.of(),
            KeyHashes.NONE,
            findRequiredLockEpoch(),
            StagedWrites.NONE,
            RowChanges.NONE));
  }

  /** Returns the keys that the attempt has locked explicitly and has not released. */
  List<byte[]> listExplicitKeys() {
    return keyLocks.listExplicitKeys();
  }

  private boolean isResubmission(ReadFootprint reads) {
    return lastSubmittedReads != null && reads.hasSameKeys(lastSubmittedReads);
  }

  private CompletableFuture<OptionalLong> submitCommit(Operation.Commit commit) {
    lastSubmittedReads = commit.reads();
    return submit(commit)
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Stale stale) {
                forwardedValues = stale.forwardedValues();
                requireAtLeast(stale.position());
                return OptionalLong.empty();
              }
              hasSequencerState = false;
              return OptionalLong.of(((Outcome.Success) outcome).position());
            });
  }

  void cancelLockWait() {
    isLockWaitCanceled = true;
    if (hasSequencerState) {

      client.interruptOperation(id, new Operation.CancelWait(id), lastOutcome);
    }
  }

  /**
   * Lets a waiter take the locks, until this transaction's next request. Returns false if it has
   * none or has yielded them already.
   */
  boolean yieldLocks() {
    if (!hasSequencerState || hasYielded) {
      return false;
    }
    hasYielded = true;
    client.sendOneWay(new Operation.YieldLocks(id));
    return true;
  }

  /**
   * Any thread may call this. The sequencer would end the yield when it grants a pending request.
   */
  public void yieldLocksUnlessRequestIsPending() {
    CompletableFuture<Outcome> outcome = lastOutcome;
    if (outcome != null && outcome.isDone()) {
      var _ = yieldLocks();
    }
  }

  /** Returns the epoch of the attempt's explicit locks, if it has any. */
  Optional<LockEpoch> findRequiredLockEpoch() {
    return keyLocks.findRequiredEpoch();
  }

  /** Keeps the locks for a new attempt, which has not asked for them yet. */
  void startRetry() {
    keyLocks.startRetry();
    earlierRelationIds.clear();
    wasRetried = true;
  }

  /** Ends {@link #yieldLocks}, and fails with {@code CONFLICT} if an explicit lock was lost. */
  CompletableFuture<Void> confirmLocks() {
    hasYielded = false;
    return client
        .submit(new Operation.ConfirmLocks(id, false), recoveryCount, true)
        .thenAccept(
            outcome -> {
              LockEpoch epoch = ((Outcome.Locked) outcome).epoch();
              keyLocks.addGranted(KeyHashes.NONE.values(), LockKind.EXPLICIT, epoch);
              if (!findRequiredLockEpoch().orElse(epoch).equals(epoch)) {
                throw createLossConflict();
              }
            });
  }

  private static TransactionException createLossConflict() {
    return new TransactionException(
        Reason.CONFLICT,
        "could not serialize access: the transaction lost its row locks after a failover,"
            + " a stall of its node, turnstile.idle_lock_timeout or a deadlock with a table lock");
  }

  /** Ends the transaction at the sequencer. No request is sent afterward. */
  public void release() {
    isReleased = true;
    if (hasSequencerState) {
      sendRelease();
    }
  }

  boolean isReleased() {
    return isReleased;
  }

  private void sendRelease() {
    hasSequencerState = false;
    client.interruptOperation(id, new Operation.Release(id), lastOutcome);
    hasUnconfirmedRelease = true;
  }

  /** See {@link Transaction#confirmRelease}. */
  CompletableFuture<Void> confirmRelease() {
    if (!hasUnconfirmedRelease) {
      return CompletableFuture.completedFuture(null);
    }
    hasUnconfirmedRelease = false;
    return client.pingSequencer();
  }

  private void requirePosition(Outcome outcome) {
    requireAtLeast(((Outcome.Success) outcome).position());
  }

  private CompletableFuture<Outcome> submit(Operation operation) {
    if (isReleased) {
      return CompletableFuture.failedFuture(
          new TransactionException(Reason.LOCK_NOT_AVAILABLE, "the transaction has ended"));
    }
    hasSequencerState = true;
    if (hasYielded) {
      hasYielded = false;
      forgetLocks();
    }
    OriginStatistics statistics = context.statistics();
    (operation instanceof Operation.Commit
            ? statistics.commitRequestCount
            : statistics.lockRequestCount)
        .increment();
    // Others are queued behind a transaction that received forwarded values.
    CompletableFuture<Outcome> outcome =
        client.submit(operation, recoveryCount, !forwardedValues.isEmpty());
    lastOutcome = outcome;
    if (isReleased) {
      // A concurrent release() may have been enqueued before the operation.
      sendRelease();
    }
    lockTimeout.ifPresent(timeout -> cancelWaitAfter(timeout, outcome));
    return outcome.thenApply(this::throwIfLockFailed);
  }

  private void cancelWaitAfter(Duration delay, CompletableFuture<Outcome> outcome) {
    Registration timer =
        context
            .eventLoop()
            .schedule(
                delay,
                () -> {
                  if (!outcome.isDone()) {
                    cancelLockWait();
                    cancelWaitAfter(CANCELLATION_INTERVAL, outcome);
                  }
                });
    var _ = outcome.whenComplete((_, _) -> timer.cancel());
  }

  private Outcome throwIfLockFailed(Outcome outcome) {

    if (outcome instanceof Outcome.Deadlock) {
      wasDeadlockVictim = true;
      throw new TransactionException(Reason.DEADLOCK, "deadlock detected");
    }
    if (outcome instanceof Outcome.LocksLost) {
      forgetLocks();
      throw createLossConflict();
    }
    if (outcome instanceof Outcome.TooManyLocks(int maxLockCount)) {
      throw new TransactionException(
          Reason.LIMIT_EXCEEDED,
          "the row locks of all open transactions exceed maxLockCount=" + maxLockCount);
    }
    if (outcome instanceof Outcome.LockNotAvailable) {
      throw new TransactionException(
          Reason.LOCK_NOT_AVAILABLE, "could not obtain a lock that another transaction holds");
    }

    return outcome;
  }
}
