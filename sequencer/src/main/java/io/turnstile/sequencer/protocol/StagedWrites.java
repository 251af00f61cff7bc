package io.turnstile.sequencer.protocol;

import io.turnstile.log.KeyRange;
import java.util.List;

/**
 * Writes that a commit publishes without containing them. Locks apply to them as to its mutations.
 *
 * @param keys a bounded number of the staged keys, in the order in which to lock them
 * @param boundingRanges ranges that contain all staged keys, for comparison with protected ranges
 * @param directoryHash the hash of the key that lists the stages. Another writer of a staged key
 *     also writes that key, to discard the stage
 */
public record StagedWrites(KeyHashes keys, List<KeyRange> boundingRanges, long directoryHash) {
  public static final StagedWrites NONE = new StagedWrites(KeyHashes.NONE, List.of(), 0);

  /** Returns the size of the hashes and ranges. */
  public long countBytes() {
    long sizeBytes = (long) Long.BYTES * keys.values().length;
    for (KeyRange range : boundingRanges) {
      sizeBytes += range.start().length + range.end().length;
    }
    return sizeBytes;
  }

  public StagedWrites withoutKeys() {
    return new StagedWrites(KeyHashes.NONE, boundingRanges, directoryHash);
  }

  public boolean isEmpty() {
    return keys.values().length == 0 && boundingRanges.isEmpty();
  }
}
