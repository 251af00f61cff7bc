package io.turnstile.snapshot.tracker;

import io.turnstile.snapshot.SnapshotProtocol.GroupId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Receivers that fetch from each other, so that each chunk enters the group once. */
final class ReceiverGroup {
  /** How long a claim describes the links of its receiver. */
  private static final long CLAIM_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_GROWTH_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  final ReceiverZone zone;
  final int index;

  /** The chunks that are on their way from other groups. */
  final PendingInitialTransfers initialTransfers = new PendingInitialTransfers();

  private final List<ReceiverSession> sessions = new ArrayList<>();

  /** The union of the stored chunks of {@link #sessions}. */
  private final BitSet storedChunks = new BitSet();

  private long lastGrowthNanos;

  /** When a receiver that was not congested last asked for initial transfers. */
  private long lastInitialTransferDemandNanos;

  ReceiverGroup(ReceiverZone zone, int index, long nowNanos) {
    this.zone = zone;
    this.index = index;
    lastGrowthNanos = nowNanos;
    lastInitialTransferDemandNanos = nowNanos;
  }

  int getSize() {
    return sessions.size();
  }

  BitSet getStoredChunks() {
    return storedChunks;
  }

  void addSession(ReceiverSession session) {
    sessions.add(session);
  }

  void removeSession(ReceiverSession session) {
    sessions.remove(session);
    storedChunks.clear();
    sessions.forEach(other -> storedChunks.or(other.storedChunks));
    zone.recomputeStoredChunks();
  }

  void addStoredChunk(ReceiverSession session, int chunkIndex, long nowNanos) {
    session.storedChunks.set(chunkIndex);
    if (!storedChunks.get(chunkIndex)) {
      storedChunks.set(chunkIndex);
      zone.storedChunks.set(chunkIndex);
      lastGrowthNanos = nowNanos;
    }
  }

  List<ReceiverSession> listHolders(List<Integer> excludedNodeIds) {
    return excludedNodeIds.isEmpty()
        ? sessions
        : sessions.stream().filter(holder -> !excludedNodeIds.contains(holder.receiverId)).toList();
  }

  /**
   * Removes from {@code chunks} those that one of {@code holders} stores, and returns them.
   *
   * @param holders a result of {@link #listHolders}
   */
  BitSet extractStoredChunks(BitSet chunks, List<ReceiverSession> holders) {
    var extracted = new BitSet();
    if (holders.size() == sessions.size()) {
      extracted.or(storedChunks);
    } else {
      holders.forEach(holder -> extracted.or(holder.storedChunks));
    }
    extracted.and(chunks);
    chunks.andNot(extracted);
    return extracted;
  }

  /**
   * Records that {@code session} asks for initial transfers, and returns whether it may have some.
   * A congested relay leaves them to the others, unless all that ask are congested.
   */
  boolean admitInitialTransferDemand(ReceiverSession session, long nowNanos) {
    if (isCongested(session, nowNanos)) {
      return nowNanos - lastInitialTransferDemandNanos >= CLAIM_VALIDITY_NANOS;
    }
    lastInitialTransferDemandNanos = nowNanos;
    return true;
  }

  /** Returns whether a quarter of the group, and at least two, wait for {@code relay}. */
  private boolean isCongested(ReceiverSession relay, long nowNanos) {
    int waitingCount = 0;
    for (ReceiverSession session : sessions) {
      if (nowNanos - session.lastClaimNanos < CLAIM_VALIDITY_NANOS
          && session.congestedNodeIds.contains(relay.receiverId)) {
        waitingCount++;
      }
    }
    return waitingCount >= Math.max(2, sessions.size() / 4);
  }

  /**
   * Returns whether a child group can wait for the chunks that this one lacks. A group advances at
   * the rate of its fastest receiver, which can be low if few remain.
   */
  boolean canFeedChildren(long nowNanos) {
    int claimingCount = 0;
    for (ReceiverSession session : sessions) {
      claimingCount += session.isClaiming(nowNanos) ? 1 : 0;
    }
    return 2 * claimingCount >= GroupId.SIZE && nowNanos - lastGrowthNanos < MAX_GROWTH_PAUSE_NANOS;
  }
}
