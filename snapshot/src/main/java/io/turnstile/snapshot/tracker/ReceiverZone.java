package io.turnstile.snapshot.tracker;

import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The groups of one zone, which form a binary tree. The source sends each chunk to it once. */
final class ReceiverZone {
  /** Each child adds one copy to the uploads of a group. */
  private static final int CHILD_COUNT = 2;

  /** The chunks that are on their way from the source. */
  final PendingInitialTransfers initialTransfers = new PendingInitialTransfers();

  /** The union of the stored chunks of the groups. */
  final BitSet storedChunks = new BitSet();

  private final Map<Integer, ReceiverGroup> groups = new TreeMap<>();

  ReceiverGroup getOrCreateGroup(int index, long nowNanos) {
    return groups.computeIfAbsent(index, _ -> new ReceiverGroup(this, index, nowNanos));
  }

  Collection<ReceiverGroup> getGroups() {
    return groups.values();
  }

  Optional<ReceiverGroup> findParent(ReceiverGroup group) {
    return group.index <= 0
        ? Optional.empty()
        : Optional.ofNullable(groups.get((group.index - 1) / CHILD_COUNT));
  }

  boolean hasSeveralReceivers() {
    return groups.size() > 1 || groups.values().iterator().next().getSize() > 1;
  }

  void recomputeStoredChunks() {
    storedChunks.clear();
    groups.values().forEach(group -> storedChunks.or(group.getStoredChunks()));
  }
}
