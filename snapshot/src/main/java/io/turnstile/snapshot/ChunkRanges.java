package io.turnstile.snapshot;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * A set of chunk indexes in a message, whose size follows the number of runs.
 *
 * @param bounds the inclusive start and the exclusive end of each run
 */
public record ChunkRanges(List<Integer> bounds) {
  public static final ChunkRanges EMPTY = new ChunkRanges(List.of());

  public static ChunkRanges of(BitSet chunkIndexes) {
    List<Integer> bounds = new ArrayList<>();
    for (int start = chunkIndexes.nextSetBit(0);
        start >= 0;
        start = chunkIndexes.nextSetBit(bounds.getLast())) {
      bounds.add(start);
      bounds.add(chunkIndexes.nextClearBit(start));
    }
    return new ChunkRanges(bounds);
  }

  /** Passes each index to {@code action}; throws if one is not below {@code chunkCount}. */
  public void forEachIndex(int chunkCount, IntConsumer action) {
    for (int i = 0; i + 1 < bounds.size(); i += 2) {
      int end = bounds.get(i + 1);
      for (int index = Objects.checkFromToIndex(bounds.get(i), end, chunkCount);
          index < end;
          index++) {
        action.accept(index);
      }
    }
  }
}
