package io.turnstile.storage;

import io.turnstile.log.Mutation;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One shard's point mutations in log order with the range deletions of an apply pass. Every shard
 * applies every range deletion, so all shards share one list of them. Used by one thread at a time.
 */
public final class InterleavedMutations extends AbstractList<Mutation> {
  /** Consecutive range deletions from {@code startIndex} of this list, after {@code pointCount}. */
  private record Run(int startIndex, int pointCount) {}

  private final EncodedMutations pointMutations;
  private final EncodedMutations rangeDeletions;
  private final int firstRangeIndex;
  private final List<Run> runs = new ArrayList<>();
  private int rangeCount;

  /** The list starts with the last element of {@code rangeDeletions}, once that is included. */
  InterleavedMutations(EncodedMutations pointMutations, EncodedMutations rangeDeletions) {
    this.pointMutations = pointMutations;
    this.rangeDeletions = rangeDeletions;
    firstRangeIndex = rangeDeletions.size() - 1;
  }

  /** Appends the next shared range deletion, after the point mutations that exist now. */
  void includeNextRangeDeletion() {
    if (runs.isEmpty() || runs.getLast().pointCount() != pointMutations.size()) {
      runs.add(new Run(size(), pointMutations.size()));
    }
    rangeCount++;
  }

  public EncodedMutations getPointMutations() {
    return pointMutations;
  }

  @Override
  public Mutation get(int index) {
    Objects.checkIndex(index, size());
    int startedRunCount = countRunsThrough(index);
    if (startedRunCount == 0) {
      return pointMutations.get(index);
    }
    int rangeIndex = index - runs.get(startedRunCount - 1).pointCount();
    Run nextRun = startedRunCount < runs.size() ? runs.get(startedRunCount) : null;
    int rangeEndIndex = nextRun == null ? rangeCount : nextRun.startIndex() - nextRun.pointCount();
    return rangeIndex < rangeEndIndex
        ? rangeDeletions.get(firstRangeIndex + rangeIndex)
        : pointMutations.get(index - rangeEndIndex);
  }

  @Override
  public int size() {
    return pointMutations.size() + rangeCount;
  }

  /** Returns the number of runs that start at or before {@code index}. */
  private int countRunsThrough(int index) {
    int low = 0;
    int high = runs.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (runs.get(middle).startIndex() <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
