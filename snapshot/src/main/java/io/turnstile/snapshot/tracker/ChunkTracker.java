package io.turnstile.snapshot.tracker;

import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Demand;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.GrantedRun;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Knows which receiver needs and holds which chunk of one snapshot, and answers their claims.
 *
 * <p>A chunk enters a group once, as an <em>initial transfer</em> for a joiner that is not behind
 * and that few others wait for. They fetch it from there, so fast machines upload for slow ones.
 * The first group of a zone gets its initial transfers from the source, and each other group from
 * its parent. A claim therefore involves two groups, whatever the number of joiners. Not
 * thread-safe. See journal/chunk-distribution.md and journal/copy-groups.md.
 */
public final class ChunkTracker {
  /** The usual size of a table file. */
  private static final int FILE_CHUNK_COUNT = 64;

  private final int chunkCount;
  private final int sourceNodeId;
  private final RandomGenerator random;
  private final InitialTransferDurations initialTransferDurations;
  private final IntPredicate isLargeChunk;
  private final Map<Integer, ReceiverSession> sessions = new HashMap<>();

  /** By name. A receiver that uses no relays is alone in a zone that is not listed. */
  private final Map<String, ReceiverZone> zones = new HashMap<>();

  private long uploadCount;
  private long uploadRunCount;

  /** Creates a tracker that measures the chunks which satisfy {@code isLargeChunk}. */
  public ChunkTracker(
      int chunkCount,
      int sourceNodeId,
      RandomGenerator random,
      InitialTransferDurations initialTransferDurations,
      IntPredicate isLargeChunk) {
    this.initialTransferDurations = initialTransferDurations;
    this.isLargeChunk = isLargeChunk;
    this.chunkCount = chunkCount;
    this.sourceNodeId = sourceNodeId;
    this.random = random;
  }

  public long getUploadCount() {
    return uploadCount;
  }

  /** {@code tryReserveUpload} decides whether the source may send a chunk now. */
  public Grant grantChunks(Claim claim, IntPredicate tryReserveUpload, long nowNanos) {
    if (claim.sequenceNumber() == 0) {
      startSession(claim, nowNanos);
    }
    ReceiverSession session = sessions.get(claim.receiverId());
    if (session == null || !session.isNextClaim(claim)) {
      return new Grant.UnknownSession();
    }
    var windows = new Windows(claim.demand().windowSize(), session.group.getSize());
    applyDemand(session, claim.demand(), windows, nowNanos);
    applyReport(session, claim.report(), nowNanos);
    return new Assignment(session, claim.demand(), windows, nowNanos).createGrant(tryReserveUpload);
  }

  private void startSession(Claim claim, long nowNanos) {
    ReceiverZone zone =
        claim.receiverId() > 0
            ? zones.computeIfAbsent(claim.groupId().zone(), _ -> new ReceiverZone())
            : new ReceiverZone();
    var session =
        new ReceiverSession(claim, zone.getOrCreateGroup(claim.groupId().index(), nowNanos));
    session.group.addSession(session);
    ReceiverSession previous = sessions.put(claim.receiverId(), session);
    if (previous != null) {
      previous.group.removeSession(previous);
    }
  }

  private void applyDemand(ReceiverSession session, Demand demand, Windows windows, long nowNanos) {
    session.nextSequenceNumber++;
    session.lastClaimNanos = nowNanos;
    session.congestedNodeIds.clear();
    session.congestedNodeIds.addAll(demand.excludedNodeIds());
    session.isAwaitingSource = false;
    for (SnapshotProtocol.LinkLoad load : demand.linkLoads()) {
      session.isAwaitingSource |= load.nodeId() == sourceNodeId;
      if (load.chunkCount() >= windows.getLinkSize()) {
        session.congestedNodeIds.add(load.nodeId());
      }
    }
  }

  private void applyReport(ReceiverSession session, SnapshotProtocol.Report report, long nowNanos) {
    ReceiverGroup group = session.group;
    report.needed().forEachIndex(chunkCount, session.neededChunks::set);
    report.cached().forEachIndex(chunkCount, session.cachedChunks::set);
    report
        .stored()
        .forEachIndex(
            chunkCount,
            chunkIndex -> {
              session.neededChunks.clear(chunkIndex);
              group.addStoredChunk(session, chunkIndex, nowNanos);
              var _ = group.initialTransfers.recordStored(session.receiverId, chunkIndex, nowNanos);
              var duration =
                  group.zone.initialTransfers.recordStored(
                      session.receiverId, chunkIndex, nowNanos);
              if (duration.isPresent() && session.receiverId > 0 && isLargeChunk.test(chunkIndex)) {
                initialTransferDurations.recordDuration(duration.getAsLong());
              }
            });
  }

  /** The choice of chunks for one claim. */
  private final class Assignment {
    private final ReceiverSession session;
    private final ReceiverGroup group;
    private final ReceiverZone zone;
    private final Demand demand;
    private final Windows windows;
    private final long nowNanos;
    private final GrantBuilder grant;

    /** Needed, and not held by any of the groups that have been considered so far. */
    private final BitSet remainingChunks;

    Assignment(ReceiverSession session, Demand demand, Windows windows, long nowNanos) {
      this.session = session;
      group = session.group;
      zone = group.zone;
      this.demand = demand;
      this.windows = windows;
      this.nowNanos = nowNanos;
      grant = new GrantBuilder(demand, windows, random);
      remainingChunks = (BitSet) session.neededChunks.clone();
    }

    Grant createGrant(IntPredicate tryReserveUpload) {
      List<ReceiverSession> holders = group.listHolders(demand.excludedNodeIds());
      BitSet offeredChunks = group.extractStoredChunks(remainingChunks, holders);
      grant.addRelayedRuns(
          offeredChunks, _ -> true, holders, demand.chunkCount(), /* areInitialTransfers= */ false);
      boolean isRateLimited =
          grant.getFreeCount() > 0
              && demand.offeredCount() <= windows.getMaxOfferedCount()
              && !remainingChunks.isEmpty()
              && group.admitInitialTransferDemand(session, nowNanos)
              && !addInitialTransfers(tryReserveUpload);
      grant
          .getRuns()
          .forEach(run -> session.neededChunks.clear(run.firstChunkIndex(), run.getEndIndex()));
      return new Grant.Chunks(
          grant.getRuns(),
          offeredChunks.cardinality(),
          isRateLimited ? CopyLimit.MAX_COPY_RATE : CopyLimit.NONE);
    }

    /**
     * A group whose parent cannot feed it acts like the first: it takes what any group of the zone
     * holds, and the rest from the source. Returns false if {@code tryReserveUpload} has refused.
     */
    private boolean addInitialTransfers(IntPredicate tryReserveUpload) {
      Optional<ReceiverGroup> parent = zone.findParent(group);
      parent.ifPresent(this::addImports);
      if (parent.isPresent() && parent.get().canFeedChildren(nowNanos)) {
        return true;
      }
      if (remainingChunks.intersects(zone.storedChunks)) {
        zone.getGroups().stream().filter(other -> !other.equals(group)).forEach(this::addImports);
      }
      return demand.excludedNodeIds().contains(sourceNodeId) || addUploads(tryReserveUpload);
    }

    private void addImports(ReceiverGroup other) {
      if (!remainingChunks.intersects(other.getStoredChunks())) {
        return;
      }
      List<ReceiverSession> holders = other.listHolders(demand.excludedNodeIds());
      int importCount =
          grant.sumLinkLoads(
              nodeId -> {
                ReceiverSession holder = sessions.get(nodeId);
                return holder != null && !holder.group.equals(group);
              });
      int firstRunIndex = grant.getRuns().size();
      grant.addRelayedRuns(
          other.extractStoredChunks(remainingChunks, holders),
          chunkIndex ->
              group.initialTransfers.needsInitialTransfer(
                  session.receiverId, chunkIndex, _ -> 0, nowNanos),
          holders,
          windows.getImportSize() - importCount,
          /* areInitialTransfers= */ true);
      for (GrantedRun run : grant.getRuns().subList(firstRunIndex, grant.getRuns().size())) {
        for (int chunkIndex = run.firstChunkIndex(); chunkIndex < run.getEndIndex(); chunkIndex++) {
          group.initialTransfers.recordGrant(session.receiverId, chunkIndex, nowNanos);
        }
      }
    }

    private boolean addUploads(IntPredicate tryReserveUpload) {
      boolean areInitialTransfers = zone.hasSeveralReceivers();
      int windowSize =
          areInitialTransfers || (session.receiverId > 0 && zones.size() > 1)
              ? Math.min(initialTransferDurations.getMaxWindowSize(), windows.getSourceSize())
              : windows.getExclusiveSourceSize();
      boolean isAllowed = true;
      while (isAllowed && !remainingChunks.isEmpty()) {
        int maxLength =
            Math.min(
                Math.min(Windows.getMaxRunLength(windowSize), grant.getFreeCount()),
                windowSize - grant.getLinkLoad(sourceNodeId));
        if (maxLength <= 0) {
          break;
        }
        int startIndex = chooseUploadStart();
        int endIndex = startIndex;
        while (endIndex - startIndex < maxLength
            && remainingChunks.get(endIndex)
            && zone.initialTransfers.needsInitialTransfer(
                session.receiverId, endIndex, this::getQueueTimeoutNanos, nowNanos)) {
          isAllowed = tryReserveUpload.test(endIndex);
          if (!isAllowed) {
            break;
          }
          zone.initialTransfers.recordGrant(session.receiverId, endIndex++, nowNanos);
        }
        remainingChunks.clear(startIndex, Math.max(endIndex, startIndex + 1));
        if (endIndex > startIndex) {
          grant.addRun(
              new GrantedRun(startIndex, endIndex - startIndex, sourceNodeId, areInitialTransfers));
          session.isAwaitingSource = true;
          uploadCount += endIndex - startIndex;
          uploadRunCount++;
        }
      }
      return isAllowed;
    }

    /** A receiver that still waits for the source may take a few times as long as others have. */
    private long getQueueTimeoutNanos(int receiverId) {
      ReceiverSession receiver = sessions.get(receiverId);
      return receiver != null && receiver.isAwaitingSource && receiver.isClaiming(nowNanos)
          ? initialTransferDurations.getTimeoutNanos()
          : 0;
    }

    /** Uploads alternate between four parts of the snapshot, so receivers write several files. */
    private int chooseUploadStart() {
      int chunkIndex =
          remainingChunks.nextSetBit(
              (int) (uploadRunCount % 4) * Math.max(FILE_CHUNK_COUNT, chunkCount / 4));
      return chunkIndex < 0 ? remainingChunks.nextSetBit(0) : chunkIndex;
    }
  }
}
