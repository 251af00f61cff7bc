package io.turnstile.transaction.attempt;

import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.LockEpoch;
import io.turnstile.sequencer.protocol.LockKind;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The origin's record of one transaction's locks on keys. One thread uses it at a time. */
final class KeyLocks {
  /** The keys that it has asked for, in that order, and how each is known to be locked. */
  private final LinkedHashMap<Long, Optional<LockKind>> kindsByHash = new LinkedHashMap<>();

  /** The epoch in which the keys that are known to be locked were granted. */
  private @Nullable LockEpoch epoch;

  /** The epoch of the attempt's oldest explicit lock, or null if it has none. */
  private volatile @Nullable LockEpoch requiredEpoch;

  /** While there is a {@link #requiredEpoch}, no explicit lock has a lower index than this. */
  private int firstExplicitIndex;

  int getCount() {
    return kindsByHash.size();
  }

  /** The sequencer can omit or revoke any other kind, so only an explicit lock serves as one. */
  boolean isLocked(long hash, LockKind kind) {
    return kindsByHash
        .getOrDefault(hash, Optional.empty())
        .filter(held -> held == LockKind.EXPLICIT || kind != LockKind.EXPLICIT)
        .isPresent();
  }

  boolean wasRequested(long hash) {
    return kindsByHash.containsKey(hash);
  }

  Optional<LockEpoch> findEpoch() {
    return Optional.ofNullable(epoch);
  }

  /** Returns the epoch outside which the attempt must not commit. */
  Optional<LockEpoch> findRequiredEpoch() {
    return Optional.ofNullable(requiredEpoch);
  }

  void addRequested(long[] hashes) {
    Arrays.stream(hashes).forEach(hash -> kindsByHash.putIfAbsent(hash, Optional.empty()));
  }

  void addGranted(long[] hashes, LockKind kind, LockEpoch grantEpoch) {
    if (!grantEpoch.equals(epoch)) {
      forgetGrants();
      epoch = grantEpoch;
    }
    Arrays.stream(hashes).forEach(hash -> kindsByHash.put(hash, Optional.of(kind)));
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
    kindsByHash.replaceAll((_, _) -> Optional.empty());
  }

  /** Removes and returns the keys from {@code index} on, which is less than {@link #getCount}. */
  KeyHashes removeFrom(int index) {
    long[] hashes = new long[getCount() - index];
    Arrays.setAll(hashes, _ -> kindsByHash.pollLastEntry().getKey());
    if (index <= firstExplicitIndex) {
      clearRequiredEpoch();
    }
    return new KeyHashes(hashes);
  }
}
