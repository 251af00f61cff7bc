package io.turnstile.transaction.attempt;

import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.LockKind;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The origin's record of one transaction's locks on keys. One thread uses it at a time. */
final class KeyLocks {
  /**
   * @param kind how the key is known to be locked, or null
   * @param explicitKey the key, if the attempt has locked it explicitly
   * @param releaseCount the value of {@code explicitReleaseCount} at the grant
   */
  private record KeyLock(@Nullable LockKind kind, byte @Nullable [] explicitKey, int releaseCount) {
    static final KeyLock REQUESTED = new KeyLock(null, null, 0);

    long countKeyBytes() {
      return explicitKey == null ? 0 : explicitKey.length;
    }
  }

  private static final int HEAP_BYTES_PER_LOCK = 80;

  /** The keys that it has asked for, in that order. */
  private final LinkedHashMap<Long, KeyLock> locksByHash = new LinkedHashMap<>();

  /** The sum of {@link KeyLock#countKeyBytes} over {@link #locksByHash}. */
  private long explicitKeyBytes;

  /** The epoch in which the keys that are known to be locked were granted. */
  private @Nullable LockEpoch epoch;

  /** The epoch of the attempt's oldest explicit lock, or null if it has none. */
  private volatile @Nullable LockEpoch requiredEpoch;

  /** While there is a {@link #requiredEpoch}, no explicit lock has a lower index than this. */
  private int firstExplicitIndex;

  /**
   * How many explicit locks {@link #removeFrom} has released. The sequencer knows one explicit lock
   * for each relation, and a key that was first locked for a write can outlast that one. An
   * explicit lock is therefore requested again after a release.
   */
  private int explicitReleaseCount;

  int getCount() {
    return locksByHash.size();
  }

  long estimateHeapBytes() {
    return (long) HEAP_BYTES_PER_LOCK * getCount() + explicitKeyBytes;
  }

  /** The sequencer can omit or revoke any other kind, so only an explicit lock serves as one. */
  boolean isLocked(long hash, LockKind kind) {
    KeyLock lock = getLock(hash);
    return kind == LockKind.EXPLICIT
        ? lock.kind == LockKind.EXPLICIT && lock.releaseCount == explicitReleaseCount
        : lock.kind != null;
  }

  private KeyLock getLock(long hash) {
    return locksByHash.getOrDefault(hash, KeyLock.REQUESTED);
  }

  boolean wasRequested(long hash) {
    return locksByHash.containsKey(hash);
  }

  Optional<LockEpoch> findEpoch() {
    return Optional.ofNullable(epoch);
  }

  /** Returns the epoch outside which the attempt must not commit. */
  Optional<LockEpoch> findRequiredEpoch() {
    return Optional.ofNullable(requiredEpoch);
  }

  void addRequested(long[] hashes) {
    Arrays.stream(hashes).forEach(hash -> locksByHash.putIfAbsent(hash, KeyLock.REQUESTED));
  }

  void addGranted(long[] hashes, LockKind kind, LockEpoch grantEpoch) {
    if (!grantEpoch.equals(epoch)) {
      forgetGrants();
      epoch = grantEpoch;
    }
    Arrays.stream(hashes)
        .forEach(
            hash ->
                locksByHash.put(
                    hash, new KeyLock(kind, getLock(hash).explicitKey, explicitReleaseCount)));
  }

  /** Adds granted {@code keys} to {@link #listExplicitKeys}. */
  void addExplicitKeys(List<byte[]> keys) {
    for (byte[] key : keys) {
      long hash = KeyHashes.hashKey(key);
      KeyLock lock = getLock(hash);
      explicitKeyBytes += key.length - lock.countKeyBytes();
      locksByHash.put(hash, new KeyLock(lock.kind, key, lock.releaseCount));
    }
  }

  /** Returns the keys that the attempt has locked explicitly and has not released. */
  List<byte[]> listExplicitKeys() {
    return locksByHash.values().stream()
        .map(KeyLock::explicitKey)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Declares explicit locks from {@code index} on, which were granted in {@code grantEpoch}. */
  void requireEpoch(LockEpoch grantEpoch, int index) {
    firstExplicitIndex = requiredEpoch == null ? index : Math.min(firstExplicitIndex, index);
    if (requiredEpoch == null) {
      requiredEpoch = grantEpoch;
    }
  }

  /** Keeps the locks for a new attempt, which has not asked for them yet. */
  void startRetry() {
    requiredEpoch = null;
    explicitKeyBytes = 0;
    locksByHash.replaceAll((_, lock) -> new KeyLock(lock.kind, null, lock.releaseCount));
  }

  /** Makes later requests ask again for the locks that may have been lost. */
  void forgetGrants() {
    locksByHash.replaceAll((_, lock) -> new KeyLock(null, lock.explicitKey, 0));
  }

  /** Removes and returns the keys from {@code index} on, which is less than {@link #getCount}. */
  KeyHashes removeFrom(int index) {
    long[] hashes = new long[getCount() - index];
    for (int i = 0; i < hashes.length; i++) {
      Map.Entry<Long, KeyLock> last = locksByHash.pollLastEntry();
      hashes[i] = last.getKey();
      explicitKeyBytes -= last.getValue().countKeyBytes();
      explicitReleaseCount += last.getValue().kind == LockKind.EXPLICIT ? 1 : 0;
    }
    if (index <= firstExplicitIndex) {
      requiredEpoch = null;
    }
    return new KeyHashes(hashes);
  }
}
