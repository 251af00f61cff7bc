package io.turnstile.sequencer.lock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
    /** The owner was the victim of a cycle; see {@link Owner#setKeepLocksAtDeadlock}. */
    DEADLOCK
  }

  /** One transaction's locks. */
  public static final class Owner {
    private final int nodeId;
    private final long startMicros;
    private final List<Lock> heldLocks = new ArrayList<>();
    private @Nullable Request request;
    private @Nullable Lock awaitedLock;
    private boolean isYielding;
    private int lossCount;
    private boolean isPreferredVictim;
    private boolean shouldKeepLocksAtDeadlock;

    public Owner(int nodeId, long startMicros) {
      this.nodeId = nodeId;
      this.startMicros = startMicros;
    }

    public int getNodeId() {
      return nodeId;
    }

    /** Returns how often a waiter or a deadlock has taken its locks. */
    public int getLossCount() {
      return lossCount;
    }

    public int getHeldCount() {
      return heldLocks.size();
    }

    /** A deadlock's victim is the youngest of its preferred owners, or else of all. */
    public void setPreferredVictim(boolean isPreferred) {
      isPreferredVictim = isPreferred;
    }

    /** By default, a deadlock's victim loses all its locks. */
    public void setKeepLocksAtDeadlock(boolean shouldKeep) {
      shouldKeepLocksAtDeadlock = shouldKeep;
    }

    private boolean isBetterVictimThan(Owner other) {
      return isPreferredVictim == other.isPreferredVictim
          ? startMicros > other.startMicros
          : isPreferredVictim;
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
    private boolean isOptional;

    Lock(long keyHash, Owner holder) {
      this.keyHash = keyHash;
      this.holder = holder;
    }
  }

  private static final class Request {
    private final long[] keyHashes;
    private final int optionalCount;
    private final Consumer<Result> callback;
    private int nextIndex;

    Request(long[] keyHashes, int optionalCount, Consumer<Result> callback) {
      this.optionalCount = optionalCount;
      this.keyHashes = keyHashes;
      this.callback = callback;
    }

    boolean isCurrentKeyOptional() {
      return nextIndex > 0 && nextIndex <= optionalCount;
    }
  }

  private final Map<Long, Lock> locks = new HashMap<>();
  private final Deque<Runnable> continuations = new ArrayDeque<>();
  private boolean isRunningContinuations;
  private long pendingKeyCount;
  private int optionalLockCount;

  /** Returns how many keys the waiting requests have yet to reach. */
  public long getPendingKeyCount() {
    return pendingKeyCount;
  }

  public int getLockCount() {
    return locks.size();
  }

  /** Returns how many of {@link #getLockCount} were acquired as optional keys. */
  public int getOptionalLockCount() {
    return optionalLockCount;
  }

  public boolean isLockedByOther(long keyHash, @Nullable Owner owner) {
    Lock lock = locks.isEmpty() ? null : locks.get(keyHash);
    return lock != null && !lock.holder.equals(owner);
  }

  public boolean isHeldBy(long keyHash, Owner owner) {
    Lock lock = locks.get(keyHash);
    return lock != null && lock.holder.equals(owner);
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
      setRequest(owner, new Request(new long[0], 0, _ -> {}));
      waiters.addFirst(owner);
    }
  }

  /** Returns whether {@code owner} now holds the key. */
  public boolean tryAcquire(Owner owner, long keyHash) {
    return tryAcquire(owner, keyHash, false);
  }

  private boolean tryAcquire(Owner owner, long keyHash, boolean isOptional) {
    owner.isYielding = false;
    Lock lock = locks.get(keyHash);
    if (lock == null) {
      lock = new Lock(keyHash, owner);
      setOptional(lock, isOptional);
      locks.put(keyHash, lock);
      owner.heldLocks.add(lock);
    }
    return lock.holder.equals(owner);
  }

  /** Acquires all keys. {@code callback} runs exactly once, possibly before this call returns. */
  public void acquire(Owner owner, long[] keyHashes, Consumer<Result> callback) {
    acquire(owner, keyHashes, 0, callback);
  }

  /** The first {@code optionalCount} keys count toward {@link #getOptionalLockCount}. */
  public void acquire(Owner owner, long[] keyHashes, int optionalCount, Consumer<Result> callback) {
    endRequest(owner, Result.CANCELED);
    setRequest(owner, new Request(keyHashes, optionalCount, callback));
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
    releaseLocks(owner);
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

  private void setOptional(Lock lock, boolean isOptional) {
    optionalLockCount += (isOptional ? 1 : 0) - (lock.isOptional ? 1 : 0);
    lock.isOptional = isOptional;
  }

  private void setRequest(Owner owner, @Nullable Request request) {
    pendingKeyCount += countPendingKeys(request) - countPendingKeys(owner.request);
    owner.request = request;
  }

  private static int countPendingKeys(@Nullable Request request) {
    return request == null ? 0 : request.keyHashes.length - request.nextIndex;
  }

  private void continueRequest(Owner owner) {
    Request request = owner.request;
    if (request == null || owner.awaitedLock != null) {
      return;
    }
    while (request.nextIndex < request.keyHashes.length) {
      long keyHash = request.keyHashes[request.nextIndex++];
      pendingKeyCount--;
      if (!tryAcquire(owner, keyHash, request.isCurrentKeyOptional())) {
        Lock lock = Objects.requireNonNull(locks.get(keyHash));
        lock.waiters.addLast(owner);
        owner.awaitedLock = lock;
        if (lock.holder.isYielding) {
          revokeLocks(lock.holder);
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
    Owner victim = waiter;
    for (Lock lock = waiter.awaitedLock; lock != null; lock = lock.holder.awaitedLock) {
      if (lock.holder.equals(waiter)) {
        endRequest(victim, Result.DEADLOCK);
        if (!victim.shouldKeepLocksAtDeadlock) {
          revokeLocks(victim);
        }
        return;
      }
      if (lock.holder.isBetterVictimThan(victim)) {
        victim = lock.holder;
      }
    }
  }

  private void endRequest(Owner owner, Result result) {
    if (owner.awaitedLock != null) {
      owner.awaitedLock.waiters.remove(owner);
      owner.awaitedLock = null;
    }
    Request request = owner.request;
    if (request != null) {
      setRequest(owner, null);
      continuations.addLast(() -> request.callback.accept(result));
    }
  }

  private void releaseYieldedLocksIfAwaited(Owner owner) {
    if (owner.isYielding && owner.heldLocks.stream().anyMatch(lock -> !lock.waiters.isEmpty())) {
      revokeLocks(owner);
    }
  }

  private void revokeLocks(Owner owner) {
    owner.lossCount++;
    releaseLocks(owner);
  }

  private void releaseLocks(Owner owner) {
    owner.heldLocks.forEach(this::passToNextWaiter);
    owner.heldLocks.clear();
  }

  private void passToNextWaiter(Lock lock) {
    Owner next = lock.waiters.pollFirst();
    setOptional(lock, next != null && next.request != null && next.request.isCurrentKeyOptional());
    if (next == null) {
      locks.remove(lock.keyHash);
    } else {
      lock.holder = next;
      next.awaitedLock = null;
      next.heldLocks.add(lock);
      continuations.addLast(
          () -> {
            continueRequest(next);
            // A promoted waiter has no pending request at its origin, so it may have yielded.
            releaseYieldedLocksIfAwaited(next);
          });
    }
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
