package io.turnstile.snapshot.source;

import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.GrantedChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Collects the chunks of one grant, within the claim's size and the window of each link. */
final class GrantBuilder {
  /** Receivers that are behind get different chunks among these, which they then exchange. */
  private static final int MAX_CANDIDATE_COUNT = 512;

  private final int maxChunkCount;
  private final int linkWindowSize;
  private final RandomGenerator random;
  private final Map<Integer, Integer> linkLoads = new HashMap<>();
  private final List<GrantedChunk> chunks = new ArrayList<>();

  GrantBuilder(SnapshotProtocol.Demand demand, int linkWindowSize, RandomGenerator random) {
    maxChunkCount = demand.chunkCount();
    this.linkWindowSize = linkWindowSize;
    this.random = random;
    demand.linkLoads().forEach(load -> linkLoads.put(load.nodeId(), load.chunkCount()));
  }

  List<GrantedChunk> getChunks() {
    return chunks;
  }

  boolean isFull() {
    return chunks.size() >= maxChunkCount;
  }

  int getLinkLoad(int nodeId) {
    return linkLoads.getOrDefault(nodeId, 0);
  }

  void addChunk(GrantedChunk chunk) {
    chunks.add(chunk);
    linkLoads.merge(chunk.holderNodeId(), 1, Integer::sum);
  }

  /** Adds some of {@code candidates} in random order, each from one of {@code holders}. */
  void addRelayedChunks(BitSet candidates, List<ReceiverSession> holders) {
    int[] chunkIndexes = candidates.stream().limit(isFull() ? 0 : MAX_CANDIDATE_COUNT).toArray();
    for (int count = chunkIndexes.length; count > 0 && !isFull(); count--) {
      int choice = random.nextInt(count);
      int chunkIndex = chunkIndexes[choice];
      chunkIndexes[choice] = chunkIndexes[count - 1];
      ReceiverSession holder = chooseHolder(chunkIndex, holders);
      if (holder != null) {
        addChunk(new GrantedChunk(chunkIndex, holder.receiverId));
      }
    }
  }

  /** Returns the holder whose link has the least load, or null if the links of all are full. */
  private @Nullable ReceiverSession chooseHolder(int chunkIndex, List<ReceiverSession> holders) {
    // A holder that must read its disk gets only half of a window, if another need not.
    int diskCost = 0;
    for (ReceiverSession holder : holders) {
      diskCost = holder.cachedChunks.get(chunkIndex) ? linkWindowSize / 2 : diskCost;
    }
    ReceiverSession chosen = null;
    int lowestCost = linkWindowSize;
    int firstIndex = random.nextInt(holders.size());
    for (int i = 0; i < holders.size(); i++) {
      ReceiverSession holder = holders.get((firstIndex + i) % holders.size());
      if (holder.storedChunks.get(chunkIndex)) {
        int cost =
            getLinkLoad(holder.receiverId) + (holder.cachedChunks.get(chunkIndex) ? 0 : diskCost);
        if (cost < lowestCost) {
          chosen = holder;
          lowestCost = cost;
        }
      }
    }
    return chosen;
  }
}
