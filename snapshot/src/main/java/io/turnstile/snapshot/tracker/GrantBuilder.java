package io.turnstile.snapshot.tracker;

import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.GrantedRun;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Collects the runs of one grant, within the claim's size and the window of each link. */
final class GrantBuilder {
  /** Receivers that are behind get different chunks among these, which they then exchange. */
  private static final int MAX_CANDIDATE_COUNT = 512;

  private final Windows windows;
  private final RandomGenerator random;
  private final Map<Integer, Integer> linkLoads = new HashMap<>();
  private final List<GrantedRun> runs = new ArrayList<>();
  private final boolean isDiskBound;
  private int freeCount;

  GrantBuilder(SnapshotProtocol.Demand demand, Windows windows, RandomGenerator random) {
    freeCount = demand.chunkCount();
    isDiskBound = demand.isDiskBound();
    this.windows = windows;
    this.random = random;
    demand.linkLoads().forEach(load -> linkLoads.put(load.nodeId(), load.chunkCount()));
  }

  List<GrantedRun> getRuns() {
    return runs;
  }

  /** Returns how many more chunks the claim allows. */
  int getFreeCount() {
    return freeCount;
  }

  int getLinkLoad(int nodeId) {
    return linkLoads.getOrDefault(nodeId, 0);
  }

  /** Returns the total load of the links to the nodes that satisfy {@code nodeIdFilter}. */
  int sumLinkLoads(IntPredicate nodeIdFilter) {
    int totalLoad = 0;
    for (Map.Entry<Integer, Integer> load : linkLoads.entrySet()) {
      totalLoad += nodeIdFilter.test(load.getKey()) ? load.getValue() : 0;
    }
    return totalLoad;
  }

  void addRun(GrantedRun run) {
    runs.add(run);
    freeCount -= run.chunkCount();
    linkLoads.merge(run.holderNodeId(), run.chunkCount(), Integer::sum);
  }

  /**
   * Moves up to {@code maxCount} of {@code candidates} into the grant, in runs of random order,
   * each from one of {@code holders}.
   *
   * @param isAllowed skips candidates, by chunk index
   */
  void addRelayedRuns(
      BitSet candidates,
      IntPredicate isAllowed,
      List<ReceiverSession> holders,
      int maxCount,
      boolean areInitialTransfers) {
    int minFreeCount = Math.max(0, freeCount - maxCount);
    if (freeCount <= minFreeCount || candidates.isEmpty()) {
      return;
    }
    int[] freeLinkCounts = new int[holders.size()];
    for (int i = 0; i < freeLinkCounts.length; i++) {
      freeLinkCounts[i] = windows.getLinkSize() - getLinkLoad(holders.get(i).receiverId);
    }
    int[] chunkIndexes = candidates.stream().limit(MAX_CANDIDATE_COUNT).toArray();
    for (int count = chunkIndexes.length; count > 0 && freeCount > minFreeCount; count--) {
      int choice = random.nextInt(count);
      int chunkIndex = chunkIndexes[choice];
      chunkIndexes[choice] = chunkIndexes[count - 1];
      if (!candidates.get(chunkIndex) || !isAllowed.test(chunkIndex)) {
        continue;
      }
      int diskCost = getDiskCost(chunkIndex, holders);
      int holderIndex = chooseHolder(chunkIndex, holders, freeLinkCounts, diskCost);
      if (holderIndex < 0) {
        continue;
      }
      ReceiverSession holder = holders.get(holderIndex);
      boolean isCached = holder.cachedChunks.get(chunkIndex);
      int maxLength =
          Math.min(
              Math.min(Windows.getMaxRunLength(windows.getLinkSize()), freeCount - minFreeCount),
              freeLinkCounts[holderIndex] - (isCached ? 0 : diskCost));
      IntPredicate canExtend =
          index ->
              candidates.get(index)
                  && holder.storedChunks.get(index)
                  && holder.cachedChunks.get(index) == isCached
                  && isAllowed.test(index);
      int startIndex = chunkIndex;
      int endIndex = chunkIndex + 1;
      while (endIndex - startIndex < maxLength
          && startIndex > 0
          && canExtend.test(startIndex - 1)) {
        startIndex--;
      }
      while (endIndex - startIndex < maxLength && canExtend.test(endIndex)) {
        endIndex++;
      }
      candidates.clear(startIndex, endIndex);
      freeLinkCounts[holderIndex] -= endIndex - startIndex;
      addRun(
          new GrantedRun(
              startIndex, endIndex - startIndex, holder.receiverId, areInitialTransfers));
    }
  }

  /**
   * If another holder need not read its disk, one that must gets half of a window, and none from a
   * receiver that the disk limits. See journal/shared-disk.md.
   */
  private int getDiskCost(int chunkIndex, List<ReceiverSession> holders) {
    for (ReceiverSession holder : holders) {
      if (holder.cachedChunks.get(chunkIndex)) {
        return isDiskBound ? windows.getLinkSize() : windows.getLinkSize() / 2;
      }
    }
    return 0;
  }

  /** Returns the index of the holder whose link has the least load, or -1 if all links are full. */
  private int chooseHolder(
      int chunkIndex, List<ReceiverSession> holders, int[] freeLinkCounts, int diskCost) {
    int chosenIndex = -1;
    int highestFreeCount = 0;
    int index = random.nextInt(holders.size());
    for (int i = 0; i < holders.size(); i++) {
      index = index + 1 == holders.size() ? 0 : index + 1;
      ReceiverSession holder = holders.get(index);
      if (freeLinkCounts[index] > highestFreeCount && holder.storedChunks.get(chunkIndex)) {
        int count = freeLinkCounts[index] - (holder.cachedChunks.get(chunkIndex) ? 0 : diskCost);
        if (count > highestFreeCount) {
          chosenIndex = index;
          highestFreeCount = count;
        }
      }
    }
    return chosenIndex;
  }
}
