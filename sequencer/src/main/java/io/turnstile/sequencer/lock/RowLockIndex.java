package io.turnstile.sequencer.lock;

import io.turnstile.sequencer.lock.LockTable.Owner;
import io.turnstile.sequencer.protocol.KeyHashes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the explicit row locks of a relation, which a key hash does not reveal. An owner releases
 * its newest locks first, so its oldest one in a relation stands for all. Not thread-safe.
 */
final class RowLockIndex {
  private final LockTable lockTable;

  /** For each owner, the key hash of its oldest explicit lock by relation hash. */
  private final Map<Owner, Map<Long, Long>> keyHashesByOwner = new LinkedHashMap<>();

  RowLockIndex(LockTable lockTable) {
    this.lockTable = lockTable;
  }

  /** Records a request for rows of {@code relations}, which begins with {@code firstKeyHash}. */
  void addRequest(Owner owner, KeyHashes relations, long firstKeyHash) {
    Map<Long, Long> keyHashes = keyHashesByOwner.computeIfAbsent(owner, _ -> new HashMap<>(2));
    for (long relationHash : relations.values()) {
      keyHashes.merge(
          relationHash,
          firstKeyHash,
          (older, newer) -> lockTable.holdsOrAwaitsExplicitLock(owner, older) ? older : newer);
    }
  }

  void removeOwner(Owner owner) {
    keyHashesByOwner.remove(owner);
  }

  boolean hasLock(Owner owner, Set<Long> relationHashes) {
    return findKeyHashes(owner, relationHashes).findAny().isPresent();
  }

  /** Returns one lock in these relations that another owner holds or awaits, or none. */
  long[] findOtherLock(Owner requester, Set<Long> relationHashes) {
    return relationHashes.isEmpty()
        ? new long[0]
        : keyHashesByOwner.keySet().stream()
            .flatMap(owner -> findKeyHashes(owner, relationHashes))
            .filter(keyHash -> lockTable.isLockedByOther(keyHash, requester))
            .limit(1)
            .mapToLong(Long::longValue)
            .toArray();
  }

  private Stream<Long> findKeyHashes(Owner owner, Set<Long> relationHashes) {
    return keyHashesByOwner.getOrDefault(owner, Map.of()).entrySet().stream()
        .filter(entry -> relationHashes.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .filter(hash -> lockTable.holdsOrAwaitsExplicitLock(owner, hash));
  }
}
