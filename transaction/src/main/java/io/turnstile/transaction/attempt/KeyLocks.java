package io.turnstile.transaction.attempt;

import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The origin's record of one transaction's locks on keys. One thread uses it at a time. */
final class KeyLocks {
  /** The keys that it has asked for, in that order, and whether each is known to be locked. */
  private final LinkedHashMap<Long, Boolean> isLockedByHash = new LinkedHashMap<>();

  /** The epoch in which the keys that are known to be locked were granted. */
  private @Nullable LockEpoch epoch;

  /** The epoch of the attempt's oldest explicit lock, or null if it has none. */
  private volatile @Nullable LockEpoch requiredEpoch;

  /** While there is a {@link #requiredEpoch}, no explicit lock has a lower index than this. */
  private int firstExplicitIndex;

  int getCount() {
    return isLockedByHash.size();
  }

  boolean isLocked(long hash) {
    return isLockedByHash.getOrDefault(hash, false);
  }

  boolean wasRequested(long hash) {
    return isLockedByHash.containsKey(hash);
  }

  Optional<LockEpoch> findEpoch() {
    return Optional.ofNullable(epoch);
  }

  /** Returns the epoch outside which the attempt must not commit. */
  Optional<LockEpoch> findRequiredEpoch() {
    return Optional.ofNullable(requiredEpoch);
  }

  void addRequested(long[] hashes) {
    Arrays.stream(hashes).forEach(hash -> isLockedByHash.putIfAbsent(hash, false));
  }

  void addGranted(long[] hashes, LockEpoch grantEpoch) {
    if (!grantEpoch.equals(epoch)) {
      forgetGrants();
      epoch = grantEpoch;
    }
    Arrays.stream(hashes).forEach(hash -> isLockedByHash.put(hash, true));
  }

  /** Declares explicit locks from {@code index} on, which were granted in {@code grantEpoch}. */
  void requireEpoch(LockEpoch grantEpoch, int index) {
    firstExplicitIndex = requiredEpoch == null ? index : Math.min(firstExplicitIndex, index);
    if (requiredEpoch == null) {
      requiredEpoch = grantEpoch;
    }
  }

  void clearRequiredEpoch() {
    requiredEpoch = null;
  }

  /** Makes later requests ask again for the locks that may have been lost. */
  void forgetGrants() {
    isLockedByHash.replaceAll((_, _) -> false);
  }

  /** Removes and returns the keys from {@code index} on, which is less than {@link #getCount}. */
  KeyHashes removeFrom(int index) {
    long[] hashes = new long[getCount() - index];
    Arrays.setAll(hashes, _ -> isLockedByHash.pollLastEntry().getKey());
    if (index <= firstExplicitIndex) {
      clearRequiredEpoch();
    }
    return new KeyHashes(hashes);
  }
}
