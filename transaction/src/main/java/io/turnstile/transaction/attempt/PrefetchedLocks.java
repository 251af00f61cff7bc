package io.turnstile.transaction.attempt;

import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The outcome of {@code SKIP LOCKED} on a snapshot from before the statement's read index.
 *
 * @param keyLockCount the transaction's locks before the request
 */
record PrefetchedLocks(KeyHashes candidates, Outcome.Selected outcome, int keyLockCount) {
  /**
   * Returns the indexes of the granted rows in {@code newCandidates}, which were read at {@code
   * readPosition}. It stops at the first other row that was neither locked nor written after that.
   */
  List<Integer> findSelection(KeyHashes newCandidates, long readPosition) {
    List<Integer> indexes = new ArrayList<>();
    if (outcome.indexes().isEmpty()
        || outcome.indexes().getLast() >= Outcome.Selected.MAX_REPORTED_INDEX) {
      return indexes;
    }
    long[] hashes = candidates.values();
    Map<Long, Long> positionsByHash = new HashMap<>();
    for (int i = 0; i < outcome.indexes().getLast(); i++) {
      int changeIndex = outcome.changedIndexes().indexOf(i);
      positionsByHash.put(
          hashes[i], changeIndex < 0 ? Long.MAX_VALUE : outcome.changePositions().get(changeIndex));
    }
    Set<Long> grantedHashes =
        outcome.indexes().stream().map(index -> hashes[index]).collect(Collectors.toSet());
    for (int i = 0; i < newCandidates.values().length; i++) {
      long hash = newCandidates.values()[i];
      if (grantedHashes.contains(hash)) {
        indexes.add(i);
      } else if (positionsByHash.getOrDefault(hash, 0L) <= readPosition) {
        break;
      }
    }
    return indexes;
  }
}
