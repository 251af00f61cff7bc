package io.turnstile.snapshot.source;

import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.GrantedChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Knows which receiver needs and holds which chunk of one snapshot, and answers their claims.
 *
 * <p>The source sends each chunk once, as a <em>seed</em>, to a joiner that is not behind and that
 * few others wait for. They fetch it from there, so fast machines upload for slow ones. Not
 * thread-safe. See journal/chunk-distribution.md.
 */
final class ChunkTracker {
  /** The most recent seed of a chunk. {@code attemptCount} counts those that were not stored. */
  private record Seed(int receiverId, long grantNanos, int attemptCount) {}

  /** Divided among the links of a receiver. */
  private static final int TOTAL_WINDOW_SIZE = 96;

  private static final int MIN_LINK_WINDOW_SIZE = 4;
  private static final int MAX_LINK_WINDOW_SIZE = 16;

  /** Divided among the receivers, so that a slow one holds few chunks that the others lack. */
  private static final int SOURCE_WINDOW_SIZE = 32;

  /** A receiver to which relays offer more chunks than this is behind the other joiners. */
  private static final int MAX_OFFERED_COUNT = 64;

  /** The usual size of a table file. */
  private static final int FILE_CHUNK_COUNT = 64;

  /** How long a claim describes its receiver. */
  private static final long CLAIM_VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A receiver that is running claims every second. */
  private static final long MAX_CLAIM_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MIN_SEED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SEED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final int chunkCount;
  private final int sourceNodeId;
  private final RandomGenerator random;
  private final SeedDurations seedDurations;
  private final IntPredicate isLargeChunk;
  private final Map<Integer, ReceiverSession> sessions = new LinkedHashMap<>();
  private final @Nullable Seed[] seeds;

  private long uploadCount;

  /** The mean time from the grant of a seed until its receiver reports it. */
  private long averageSeedNanos = MIN_SEED_TIMEOUT_NANOS / 4;

  /** Creates a tracker that measures the chunks which satisfy {@code isLargeChunk}. */
  ChunkTracker(
      int chunkCount,
      int sourceNodeId,
      RandomGenerator random,
      SeedDurations seedDurations,
      IntPredicate isLargeChunk) {
    this.seedDurations = seedDurations;
    this.isLargeChunk = isLargeChunk;
    this.chunkCount = chunkCount;
    this.sourceNodeId = sourceNodeId;
    this.random = random;
    seeds = new Seed[chunkCount];
  }

  long getUploadCount() {
    return uploadCount;
  }

  /** {@code tryReserveUpload} decides whether the source may send a chunk now. */
  Grant grantChunks(Claim claim, IntPredicate tryReserveUpload, long nowNanos) {
    if (claim.sequenceNumber() == 0) {
      sessions.put(claim.receiverId(), new ReceiverSession(claim));
    }
    ReceiverSession session = sessions.get(claim.receiverId());
    if (session == null || !session.isNextClaim(claim)) {
      return new Grant.UnknownSession();
    }
    List<ReceiverSession> joiners =
        sessions.values().stream()
            .filter(other -> other.equals(session) || (session.usesRelays() && other.usesRelays()))
            .toList();
    int linkWindowSize =
        Math.clamp(TOTAL_WINDOW_SIZE / joiners.size(), MIN_LINK_WINDOW_SIZE, MAX_LINK_WINDOW_SIZE);
    applyClaim(session, claim, linkWindowSize, nowNanos);

    List<Integer> excludedNodeIds = claim.demand().excludedNodeIds();

    List<ReceiverSession> relays = new ArrayList<>();
    var offeredChunks = new BitSet();
    for (ReceiverSession other : joiners) {
      if (!other.equals(session) && !excludedNodeIds.contains(other.receiverId)) {
        relays.add(other);
        offeredChunks.or(other.storedChunks);
      }
    }
    offeredChunks.and(session.neededChunks);
    var sourceChunks = (BitSet) session.neededChunks.clone();
    sourceChunks.andNot(offeredChunks);

    var grant = new GrantBuilder(claim.demand(), linkWindowSize, random);
    grant.addRelayedChunks(offeredChunks, relays);
    int offeredCount = offeredChunks.cardinality() - grant.getChunks().size();
    boolean isRateLimited =
        claim.demand().offeredCount() <= MAX_OFFERED_COUNT
            && !excludedNodeIds.contains(sourceNodeId)
            && !isCongested(session, joiners, nowNanos)
            && !addSourceChunks(
                grant,
                sourceChunks,
                chunkIndex -> needsSeed(session, chunkIndex, nowNanos),
                tryReserveUpload,
                joiners.size());
    recordGrant(session, grant.getChunks(), nowNanos);
    return new Grant.Chunks(
        grant.getChunks(),
        offeredCount,
        joiners.size(),
        isRateLimited ? CopyLimit.MAX_COPY_RATE : CopyLimit.NONE);
  }

  private void applyClaim(ReceiverSession session, Claim claim, int linkWindowSize, long nowNanos) {
    session.nextSequenceNumber++;
    session.lastClaimNanos = nowNanos;

    session.congestedNodeIds.clear();
    session.congestedNodeIds.addAll(claim.demand().excludedNodeIds());
    session.isAwaitingSource = false;
    for (SnapshotProtocol.LinkLoad load : claim.demand().linkLoads()) {
      session.isAwaitingSource |= load.nodeId() == sourceNodeId;
      if (load.chunkCount() >= linkWindowSize) {
        session.congestedNodeIds.add(load.nodeId());
      }
    }
    claim.report().needed().forEachIndex(chunkCount, session.neededChunks::set);
    claim.report().cached().forEachIndex(chunkCount, session.cachedChunks::set);
    claim
        .report()
        .stored()
        .forEachIndex(
            chunkCount,
            chunkIndex -> {
              session.neededChunks.clear(chunkIndex);
              session.storedChunks.set(chunkIndex);
              Seed seed = seeds[chunkIndex];
              if (seed != null && seed.receiverId() == session.receiverId) {
                long durationNanos = Math.min(nowNanos - seed.grantNanos(), getSeedTimeoutNanos(1));
                averageSeedNanos += (durationNanos - averageSeedNanos) / 8;
                if (isLargeChunk.test(chunkIndex)) {
                  seedDurations.recordDuration(nowNanos - seed.grantNanos());
                }
                seeds[chunkIndex] = null;
              }
            });
  }

  /** Returns whether a quarter of the joiners, and at least two, wait for {@code relay}. */
  private static boolean isCongested(
      ReceiverSession relay, List<ReceiverSession> joiners, long nowNanos) {
    int waitingCount = 0;
    for (ReceiverSession joiner : joiners) {
      if (nowNanos - joiner.lastClaimNanos < CLAIM_VALIDITY_NANOS
          && joiner.congestedNodeIds.contains(relay.receiverId)) {
        waitingCount++;
      }
    }
    return waitingCount >= Math.max(2, joiners.size() / 4);
  }

  /** Returns false if {@code tryReserveUpload} has refused a chunk. */
  private boolean addSourceChunks(
      GrantBuilder grant,
      BitSet candidates,
      IntPredicate needsSeed,
      IntPredicate tryReserveUpload,
      int joinerCount) {
    int windowSize =
        joinerCount == 1
            ? SOURCE_WINDOW_SIZE
            : Math.min(
                seedDurations.getMaxWindowSize(), Math.max(2, SOURCE_WINDOW_SIZE / joinerCount));
    while (!grant.isFull()
        && grant.getLinkLoad(sourceNodeId) < windowSize
        && !candidates.isEmpty()) {
      // Uploads alternate between four parts of the snapshot, so receivers write several files.
      int chunkIndex =
          candidates.nextSetBit(
              (int) (uploadCount % 4) * Math.max(FILE_CHUNK_COUNT, chunkCount / 4));
      chunkIndex = chunkIndex < 0 ? candidates.nextSetBit(0) : chunkIndex;
      candidates.clear(chunkIndex);
      if (needsSeed.test(chunkIndex)) {
        if (!tryReserveUpload.test(chunkIndex)) {
          return false;
        }
        uploadCount++;
        grant.addChunk(new GrantedChunk(chunkIndex, sourceNodeId));
      }
    }
    return true;
  }

  /** Returns whether {@code session} need not wait for an earlier seed of the chunk. */
  private boolean needsSeed(ReceiverSession session, int chunkIndex, long nowNanos) {
    Seed seed = seeds[chunkIndex];
    return !session.usesRelays()
        || seed == null
        || seed.receiverId() == session.receiverId
        || (nowNanos - seed.grantNanos() >= getSeedTimeoutNanos(seed.attemptCount())
            && !isQueuedOnLink(seed, nowNanos));
  }

  /**
   * Returns whether the receiver still waits for the source, and not much longer than others have.
   */
  private boolean isQueuedOnLink(Seed seed, long nowNanos) {
    ReceiverSession receiver = sessions.get(seed.receiverId());
    return receiver != null
        && receiver.isAwaitingSource
        && nowNanos - receiver.lastClaimNanos < MAX_CLAIM_SILENCE_NANOS
        && nowNanos - seed.grantNanos() < seedDurations.getTimeoutNanos();
  }

  /** Follows the measured time of seeds, so that a slow network causes no repeated uploads. */
  private long getSeedTimeoutNanos(int attemptCount) {
    return Math.min(
        MAX_SEED_TIMEOUT_NANOS,
        Math.max(MIN_SEED_TIMEOUT_NANOS, 4 * averageSeedNanos) * attemptCount);
  }

  private void recordGrant(ReceiverSession session, List<GrantedChunk> chunks, long nowNanos) {
    for (GrantedChunk chunk : chunks) {
      session.neededChunks.clear(chunk.chunkIndex());

      if (chunk.holderNodeId() == sourceNodeId && session.usesRelays()) {
        session.isAwaitingSource = true;
        Seed previous = seeds[chunk.chunkIndex()];
        seeds[chunk.chunkIndex()] =
            new Seed(
                session.receiverId, nowNanos, previous == null ? 1 : previous.attemptCount() + 1);
      }
    }
  }
}
