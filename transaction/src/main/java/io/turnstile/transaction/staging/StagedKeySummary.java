package io.turnstile.transaction.staging;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.sequencer.protocol.KeyHashes;
import io.turnstile.sequencer.protocol.StagedWrites;
import io.turnstile.transaction.snapshot.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The hashes of the first keys that one statement has staged, and the bounding range of all its
 * keys in each relation. Not thread-safe.
 */
public final class StagedKeySummary {
  static final long DIRECTORY_HASH = KeyHashes.hashKey(StageDirectory.KEY);

  private final List<long[]> hashBatches = new ArrayList<>();
  private final Map<Long, KeyRange> rangesByRelation = new TreeMap<>();
  private boolean hasUnlistedKeys;

  public static StagedWrites mergeSummaries(List<StagedKeySummary> summaries) {
    return new StagedWrites(
        new KeyHashes(
            summaries.stream()
                .flatMap(summary -> summary.hashBatches.stream())
                .flatMapToLong(Arrays::stream)
                .toArray()),
        summaries.stream().flatMap(summary -> summary.rangesByRelation.values().stream()).toList(),
        DIRECTORY_HASH);
  }

  /** Returns the number of hashes that it has added, at most {@code maxHashCount}. */
  public int addWrites(List<Mutation> writes, long maxHashCount) {
    writes.forEach(write -> extendRange(write.key()));
    long[] hashes =
        writes.stream()
            .limit(maxHashCount)
            .map(Mutation::key)
            .mapToLong(KeyHashes::hashKey)
            .toArray();
    if (hashes.length > 0) {
      hashBatches.add(hashes);
    }
    hasUnlistedKeys |= hashes.length < writes.size();
    return hashes.length;
  }

  public boolean hasUnlistedKeys() {
    return hasUnlistedKeys;
  }

  /** Frees the hashes after a rollback of the statement, and returns their number. */
  public int clearHashes() {
    int hashCount = hashBatches.stream().mapToInt(hashes -> hashes.length).sum();
    hashBatches.clear();
    return hashCount;
  }

  private void extendRange(byte[] key) {
    long relationId = Keys.getRelationId(key);
    KeyRange range = rangesByRelation.get(relationId);
    if (range == null || Arrays.compareUnsigned(key, range.end()) >= 0) {
      rangesByRelation.put(
          relationId,
          new KeyRange(range == null ? key : range.start(), KeyLayout.getSuccessor(key)));
    } else if (Arrays.compareUnsigned(key, range.start()) < 0) {
      rangesByRelation.put(relationId, new KeyRange(key, range.end()));
    }
  }
}
