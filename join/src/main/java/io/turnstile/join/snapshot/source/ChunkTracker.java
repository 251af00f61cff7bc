package io.turnstile.join.snapshot.source;

import io.turnstile.join.snapshot.CopyLimit;
import io.turnstile.join.snapshot.SnapshotProtocol;
import io.turnstile.join.snapshot.SnapshotProtocol.Claim;
import io.turnstile.join.snapshot.SnapshotProtocol.Grant;
import io.turnstile.join.snapshot.SnapshotProtocol.RelayedChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Knows which receiver needs and holds which chunk of one snapshot, and answers their claims. The
 * source sends a chunk once, to a receiver that is not behind and can upload more; {@link
 * RelaySelector} tells the others who holds it. It sends a chunk again only when that has evidently
 * failed. Not thread-safe. See journal/relay-load.md.
 */
final class ChunkTracker {

  /** The source's most recent upload of a chunk, and how many it has made. */
  private record Upload(int receiverId, long grantNanos, int count) {}

  private static final int MAX_GRANT_CHUNK_COUNT = 64;

  /** Divided among the receivers, so that a slow one holds few chunks that the others lack. */
  private static final int MAX_PENDING_UPLOAD_COUNT = 16;

  /** How long a receiver's claim describes its links. */
  private static final long LINK_LOAD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MIN_UPLOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_UPLOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final int chunkCount;
  private final int sourceNodeId;
  private final RandomGenerator random;
  private final List<ReceiverSession> sessions = new ArrayList<>();

  private final @Nullable Upload[] uploads;
  private long uploadCount;

  /** The mean time from the grant of an upload until its receiver reports the chunk. */
  private long averageUploadNanos = MIN_UPLOAD_TIMEOUT_NANOS / 4;

  ChunkTracker(int chunkCount, int sourceNodeId, RandomGenerator random) {
    this.chunkCount = chunkCount;
    this.sourceNodeId = sourceNodeId;
    this.random = random;
    uploads = new Upload[chunkCount];
  }

  long getUploadCount() {
    return uploadCount;
  }

  /** {@code tryReserveUpload} decides whether the source may send a chunk now. */
  Grant grantChunks(Claim claim, IntPredicate tryReserveUpload, long nowNanos) {
    ReceiverSession session = findSession(claim);
    if (session == null) {
      return new Grant.UnknownSession();
    }
    SnapshotProtocol.Demand demand = claim.demand();
    session.recordDemand(demand, nowNanos);
    applyReport(session, claim.report(), nowNanos);
    int maxCount = Math.min(demand.chunkCount(), MAX_GRANT_CHUNK_COUNT);
    var relays = new RelaySelector(session, sessions, random);
    List<RelayedChunk> relayed = relays.grantChunks(maxCount);
    BitSet offeredChunks = relays.getOfferedChunks();
    int offeredCount = offeredChunks.cardinality();
    int receiverCount = session.usesRelays() ? countActiveJoiners(nowNanos) : 1;
    int maxUploadCount =
        session.avoids(sourceNodeId)
                || session.isBehind()
                || isSaturatedRelay(session, relays.getLinkLimit(), nowNanos)
            ? 0
            : Math.min(
                maxCount - relayed.size(),
                Math.max(2, MAX_PENDING_UPLOAD_COUNT / receiverCount) - demand.sourceChunkCount());
    List<Integer> fromSource = new ArrayList<>();
    for (int chunkIndex = session.neededChunks.nextSetBit(0);
        chunkIndex >= 0 && fromSource.size() < maxUploadCount;
        chunkIndex = session.neededChunks.nextSetBit(chunkIndex + 1)) {
      if (shouldUpload(session, chunkIndex, nowNanos) && !offeredChunks.get(chunkIndex)) {
        if (!tryReserveUpload.test(chunkIndex)) {
          return new Grant.Chunks(
              relayed, fromSource, offeredCount, receiverCount, CopyLimit.MAX_COPY_RATE);
        }
        recordUpload(session, chunkIndex, nowNanos);
        fromSource.add(chunkIndex);
      }
    }
    return new Grant.Chunks(relayed, fromSource, offeredCount, receiverCount, CopyLimit.NONE);
  }

  private @Nullable ReceiverSession findSession(Claim claim) {
    if (claim.sequenceNumber() == 0) {
      sessions.removeIf(session -> session.receiverId == claim.receiverId());
      sessions.add(new ReceiverSession(claim));
    }
    return sessions.stream().filter(session -> session.expects(claim)).findFirst().orElse(null);
  }

  private void applyReport(ReceiverSession session, SnapshotProtocol.Report report, long nowNanos) {
    report.needed().forEachIndex(chunkCount, session.neededChunks::set);
    report.cached().forEachIndex(chunkCount, session.cachedChunks::set);
    report
        .stored()
        .forEachIndex(
            chunkCount,
            chunkIndex -> {
              session.neededChunks.clear(chunkIndex);
              session.storedChunks.set(chunkIndex);
              Upload upload = uploads[chunkIndex];
              if (upload != null && upload.receiverId() == session.receiverId) {
                long durationNanos =
                    Math.min(nowNanos - upload.grantNanos(), getUploadTimeoutNanos(1));
                averageUploadNanos += (durationNanos - averageUploadNanos) / 8;
              }
            });
  }

  /**
   * Returns whether a quarter of the joiners, and at least two, wait for {@code relay}. Each chunk
   * that it got from the source would be one more for all of them to wait for.
   */
  private boolean isSaturatedRelay(ReceiverSession relay, int linkLimit, long nowNanos) {
    int waitingCount = 0;
    for (ReceiverSession other : sessions) {
      if (other.hasClaimedWithin(LINK_LOAD_NANOS, nowNanos)
          && (other.getLinkLoad(relay) >= linkLimit || other.avoids(relay.receiverId))) {
        waitingCount++;
      }
    }
    return waitingCount >= Math.max(2, countActiveJoiners(nowNanos) / 4);
  }

  private int countActiveJoiners(long nowNanos) {
    return (int)
        sessions.stream()
            .filter(other -> other.usesRelays() && other.hasClaimedWithin(ACTIVITY_NANOS, nowNanos))
            .count();
  }

  /** Returns whether {@code session} need not wait for an earlier upload of a chunk. */
  private boolean shouldUpload(ReceiverSession session, int chunkIndex, long nowNanos) {
    Upload upload = uploads[chunkIndex];
    return !session.usesRelays()
        || upload == null
        || upload.receiverId() == session.receiverId
        || nowNanos - upload.grantNanos() >= getUploadTimeoutNanos(upload.count());
  }

  /** Follows the measured time of uploads, so that a slow network causes no repeated uploads. */
  private long getUploadTimeoutNanos(int earlierUploadCount) {
    return Math.min(
        MAX_UPLOAD_TIMEOUT_NANOS,
        Math.max(MIN_UPLOAD_TIMEOUT_NANOS, 4 * averageUploadNanos) * earlierUploadCount);
  }

  private void recordUpload(ReceiverSession session, int chunkIndex, long nowNanos) {
    session.neededChunks.clear(chunkIndex);
    uploadCount++;
    if (session.usesRelays()) {
      Upload previous = uploads[chunkIndex];
      uploads[chunkIndex] =
          new Upload(session.receiverId, nowNanos, previous == null ? 1 : previous.count() + 1);
    }
  }
}
