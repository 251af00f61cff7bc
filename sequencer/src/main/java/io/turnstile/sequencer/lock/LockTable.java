package io.turnstile.sequencer.lock;

import io.turnstile.sequencer.protocol.LockKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive locks on key hashes, granted in arrival order. Not thread-safe.
 *
 * <p>An owner acquires its keys in the given order and waits for one at a time. The wait graph
 * therefore has one edge per owner, and a deadlock is found by following the holders.
 */
public final class LockTable {
  /** How a request ended. */
  public enum Result {
    GRANTED,
    CANCELED,
    /** The owner was the victim of a cycle of requested locks, and keeps those. */
    DEADLOCK,
    /**
     * The owner has lost locks to end a cycle, as {@link LockKind} describes, and can try again.
     */
    REVOKED
  }

  /** One transaction's locks. */
  public static final class Owner {
    private final int nodeId;
    private long startMicros;
    private final List<Lock> heldLocks = new ArrayList<>();
    private @Nullable Request request;

    /** Non-null exactly while the owner is among that lock's waiters; it then has a request. */
    private @Nullable Lock awaitedLock;

    /** While set, the owner loses all its locks as soon as one has a waiter. */
    private boolean isYielding;

    /** Whether it has locked rows although another owner has locked their relation. */
    private boolean hasPassedRelationLock;

    private int lossCount;
    private int revocationCount;

    public Owner(int nodeId, long startMicros) {
      this.nodeId = nodeId;
      this.startMicros = startMicros;
    }

    /** Gives it the age of an earlier attempt, so that a retry is not always the youngest. */
    public void inheritStart(long earlierStartMicros) {
      startMicros = Math.min(startMicros, earlierStartMicros);
    }

    public int getNodeId() {
      return nodeId;
    }

    /** Returns how often it has lost all its locks to a waiter. */
    public int getLossCount() {
      return lossCount;
    }

    /** Makes it lose all its locks in a cycle that would otherwise revoke a read lock. */
    void markRelationLockPassed() {
      hasPassedRelationLock = true;
    }

    public int getHeldCount() {
      return heldLocks.size();
    }

    /** Returns how many of its requests have ended with {@link Result#REVOKED}. */
    public int getRevocationCount() {
      return revocationCount;
    }

    public boolean isHoldingOrWaiting() {
      return awaitedLock != null || !heldLocks.isEmpty();
    }

    /** Returns the holder of the lock that this owner waits for. */
    public Optional<Owner> findBlocker() {
      return Optional.ofNullable(awaitedLock).map(lock -> lock.holder);
    }
  }

  private static final class Lock {
    private final long keyHash;
    private final Deque<Owner> waiters = new ArrayDeque<>(0);
    private Owner holder;
    private LockKind kind = LockKind.SPECULATIVE;

    /** Only for {@link LockKind#READ}, whose holder never changes. */
    private boolean isIrrevocable;

    private boolean winsDeadlocks;

    Lock(long keyHash, Owner holder) {
      this.keyHash = keyHash;
      this.holder = holder;
    }
  }

  private static final class Request {
    private final long[] keyHashes;
    private final int speculativeCount;
    private final LockKind kind;
    private final Consumer<Result> callback;
    private int nextIndex;

    Request(long[] keyHashes, int speculativeCount, LockKind kind, Consumer<Result> callback) {
      this.keyHashes = keyHashes;
      this.speculativeCount = speculativeCount;
      this.kind = kind;
      this.callback = callback;
    }

    LockKind getCurrentKind() {
      return nextIndex <= speculativeCount ? LockKind.SPECULATIVE : kind;
    }
  }

  /** After this many revocations an owner's rows count as requested, so that it cannot starve. */
  public static final int MAX_REVOCATION_COUNT = 3;

  /** The holder of the greatest lock in a deadlock is its victim. */
  private static final Comparator<Lock> VICTIM_ORDER =
      Comparator.comparing((Lock lock) -> !lock.winsDeadlocks)
          .thenComparingLong(lock -> lock.holder.startMicros);

  private final Map<Long, Lock> locks = new HashMap<>();
  private final Deque<Runnable> continuations = new ArrayDeque<>();
  private boolean isRunningContinuations;

  /**
   * The number of {@link #locks} of kind {@link LockKind#EXPLICIT}; only {@link #setKind} changes
   * it.
   */
  private int explicitLockCount;

  public int getLockCount() {
    return locks.size();
  }

  public int getExplicitLockCount() {
    return explicitLockCount;
  }

  public boolean isLockedByOther(long keyHash, @Nullable Owner owner) {
    Lock lock = locks.isEmpty() ? null : locks.get(keyHash);
    return lock != null && !lock.holder.equals(owner);
  }

  public boolean isHeldBy(long keyHash, Owner owner) {
    Lock lock = locks.get(keyHash);
    return lock != null && lock.holder.equals(owner);
  }

  boolean holdsOrAwaitsExplicitLock(Owner owner, long keyHash) {
    Lock lock = locks.get(keyHash);
    return (lock != null && lock.holder.equals(owner))
        ? lock.kind == LockKind.EXPLICIT
        : isWaitingFor(owner, keyHash)
            && Objects.requireNonNull(owner.request).getCurrentKind() == LockKind.EXPLICIT;
  }

  /**
   * Makes a held {@link LockKind#READ} lock count as {@link LockKind#EXPLICIT} in a cycle.
   *
   * @param winsDeadlocks whether the holders of other locks in the cycle are the preferred victims
   */
  void markIrrevocable(long keyHash, boolean winsDeadlocks) {
    Lock lock = Objects.requireNonNull(locks.get(keyHash));
    lock.isIrrevocable = true;
    lock.winsDeadlocks = winsDeadlocks;
  }

  public boolean isWaitingFor(Owner owner, long keyHash) {
    return owner.awaitedLock != null && owner.awaitedLock.keyHash == keyHash;
  }

  /**
   * Moves waiters for one key to the front of its queue, in order. They get only that lock, and
   * their callbacks never run.
   */
  public void promoteWaiters(long keyHash, List<Owner> owners) {
    Deque<Owner> waiters = Objects.requireNonNull(locks.get(keyHash)).waiters;
    waiters.removeAll(Set.copyOf(owners));
    for (Owner owner : owners.reversed()) {
      owner.request = new Request(new long[0], 0, LockKind.SPECULATIVE, _ -> {});
      waiters.addFirst(owner);
    }
  }

  /** Returns whether {@code owner} now holds the key. */
  public boolean tryAcquire(Owner owner, long keyHash, LockKind kind) {
    owner.isYielding = false;
    Lock lock = locks.get(keyHash);
    if (lock == null) {
      lock = new Lock(keyHash, owner);
      locks.put(keyHash, lock);
      owner.heldLocks.add(lock);
    }
    boolean isHeld = lock.holder.equals(owner);
    if (isHeld && kind.compareTo(lock.kind) > 0) {
      setKind(lock, kind);
    }
    return isHeld;
  }

  /**
   * Acquires all keys: the first {@code speculativeCount} as {@link LockKind#SPECULATIVE}, and the
   * others as {@code kind}. For a {@link LockKind#READ} lock, it only awaits the release. {@code
   * callback} runs exactly once, possibly before this call returns.
   */
  public void acquire(
      Owner owner,
      long[] keyHashes,
      int speculativeCount,
      LockKind kind,
      Consumer<Result> callback) {
    endRequest(owner, Result.CANCELED);
    owner.request = new Request(keyHashes, speculativeCount, kind, callback);
    continueRequest(owner);
    runContinuations();
  }

  public void cancelWait(Owner owner) {
    endRequest(owner, Result.CANCELED);
    runContinuations();
  }

  /**
   * Makes the owner lose all its locks once another waits for one, unless it acquires a lock first.
   */
  public void yieldLocks(Owner owner) {
    owner.isYielding = true;

    releaseYieldedLocksIfAwaited(owner);
    runContinuations();
  }

  /** Ends {@link #yieldLocks}. */
  public void endYield(Owner owner) {
    owner.isYielding = false;
  }

  /** Cancels the owner's wait and passes each of its locks to the next waiter. */
  public void releaseAll(Owner owner) {
    endRequest(owner, Result.CANCELED);
    releaseLocks(owner, _ -> true);
    runContinuations();
  }

  /** Passes on those of the keys that {@code owner} holds, which are usually its newest locks. */
  public void releaseKeys(Owner owner, long[] keyHashes) {
    Set<Lock> released = new LinkedHashSet<>();
    for (long keyHash : keyHashes) {
      if (isHeldBy(keyHash, owner)) {
        released.add(Objects.requireNonNull(locks.get(keyHash)));
      }
    }
    int fromIndex = owner.heldLocks.size();
    for (int remainingCount = released.size(); remainingCount > 0; ) {
      remainingCount -= released.contains(owner.heldLocks.get(--fromIndex)) ? 1 : 0;
    }
    owner.heldLocks.subList(fromIndex, owner.heldLocks.size()).removeIf(released::contains);
    released.forEach(this::passToNextWaiter);
    runContinuations();
  }

  private void setKind(Lock lock, LockKind kind) {
    explicitLockCount +=
        (kind == LockKind.EXPLICIT ? 1 : 0) - (lock.kind == LockKind.EXPLICIT ? 1 : 0);
    lock.kind = kind;
  }

  private void continueRequest(Owner owner) {
    Request request = owner.request;
    if (request == null || owner.awaitedLock != null) {
      return;
    }
    while (request.nextIndex < request.keyHashes.length) {
      long keyHash = request.keyHashes[request.nextIndex++];
      if (!tryAcquire(owner, keyHash, request.getCurrentKind())) {
        Lock lock = Objects.requireNonNull(locks.get(keyHash));
        lock.waiters.addLast(owner);
        owner.awaitedLock = lock;
        if (lock.holder.isYielding) {
          takeYieldedLocks(lock.holder);
        } else {
          resolveDeadlock(owner);
        }
        return;
      }
    }
    endRequest(owner, Result.GRANTED);
  }

  /** The graph had no cycle before {@code waiter} began to wait, so any cycle includes it. */
  private void resolveDeadlock(Owner waiter) {
    Lock weakest = Objects.requireNonNull(waiter.awaitedLock);
    Lock victimLock = weakest;
    Owner passer = null;
    boolean isRevocable = false;
    for (Lock lock = weakest; lock != null; lock = lock.holder.awaitedLock) {
      int order = getPriority(lock).compareTo(getPriority(weakest));
      if (order < 0 || (order == 0 && lock.holder.startMicros > weakest.holder.startMicros)) {
        weakest = lock;
      }
      victimLock = VICTIM_ORDER.compare(lock, victimLock) >= 0 ? lock : victimLock;
      isRevocable |= getPriority(lock) == LockKind.SPECULATIVE || lock.kind == LockKind.READ;
      passer = lock.holder.hasPassedRelationLock ? lock.holder : passer;
      if (!lock.holder.equals(waiter)) {
        continue;
      }
      if (passer != null && getPriority(weakest) == LockKind.READ) {
        endRequest(passer, Result.REVOKED);
        takeYieldedLocks(passer);
        passer.revocationCount++;
        return;
      }
      isRevocable &= getPriority(weakest) != LockKind.EXPLICIT;
      Owner victim = isRevocable ? weakest.holder : victimLock.holder;
      LockKind revokedKind = isRevocable ? getPriority(weakest) : LockKind.SPECULATIVE;
      endRequest(victim, isRevocable ? Result.REVOKED : Result.DEADLOCK);
      releaseLocks(
          victim,
          held ->
              held.kind == LockKind.SPECULATIVE
                  || (held.kind == revokedKind && !held.isIrrevocable));
      victim.revocationCount += isRevocable ? 1 : 0;
      return;
    }
  }

  private static LockKind getPriority(Lock lock) {
    if (lock.isIrrevocable) {
      return LockKind.EXPLICIT;
    }
    return lock.kind == LockKind.SPECULATIVE && lock.holder.revocationCount >= MAX_REVOCATION_COUNT
        ? LockKind.WRITE
        : lock.kind;
  }

  private void endRequest(Owner owner, Result result) {
    if (owner.awaitedLock != null) {
      owner.awaitedLock.waiters.remove(owner);
      owner.awaitedLock = null;
    }
    Request request = owner.request;
    if (request != null) {
      owner.request = null;
      continuations.addLast(() -> request.callback.accept(result));
    }
  }

  private void releaseYieldedLocksIfAwaited(Owner owner) {
    if (owner.isYielding && owner.heldLocks.stream().anyMatch(lock -> !lock.waiters.isEmpty())) {
      takeYieldedLocks(owner);
    }
  }

  private void takeYieldedLocks(Owner owner) {
    owner.lossCount++;
    releaseLocks(owner, _ -> true);
  }

  private void releaseLocks(Owner owner, Predicate<Lock> isReleased) {
    List<Lock> released = owner.heldLocks.stream().filter(isReleased).toList();
    owner.heldLocks.removeIf(isReleased);
    released.forEach(this::passToNextWaiter);
  }

  private void passToNextWaiter(Lock lock) {
    Owner next = lock.kind == LockKind.READ ? null : lock.waiters.pollFirst();
    if (next == null) {
      setKind(lock, LockKind.SPECULATIVE);
      locks.remove(lock.keyHash);
      lock.waiters.forEach(this::resumeWaiter);
    } else {
      setKind(lock, Objects.requireNonNull(next.request).getCurrentKind());
      lock.holder = next;
      next.heldLocks.add(lock);
      resumeWaiter(next);
    }
  }

  private void resumeWaiter(Owner waiter) {
    waiter.awaitedLock = null;
    continuations.addLast(
        () -> {
          continueRequest(waiter);
          // A promoted waiter has no pending request at its origin, so it may have yielded.
          releaseYieldedLocksIfAwaited(waiter);
        });
  }

  /** Callbacks call this table again; queueing them keeps a long handoff chain off the stack. */
  private void runContinuations() {
    if (!isRunningContinuations) {
      isRunningContinuations = true;
      while (!continuations.isEmpty()) {
        continuations.removeFirst().run();
      }
      isRunningContinuations = false;
    }
  }
}
