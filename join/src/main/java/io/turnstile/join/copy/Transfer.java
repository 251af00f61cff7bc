package io.turnstile.join.copy;

import io.turnstile.join.copy.SnapshotProtocol.ChunkList;
import io.turnstile.join.copy.SnapshotProtocol.ListOffset;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where the chunks of one download can be fetched, and which are requested. */
final class Transfer {
  /** What one peer has announced and this node still lacks. */
  private record Holding(ListOffset next, BitSet chunks, BitSet cachedChunks) {}

  private static final int CHOICE_CHUNK_COUNT = 256;
  private static final Duration STARVATION_DELAY = Duration.ofMillis(400);
  private static final int MAX_UNAVAILABLE_CHUNK_COUNT = 16;

  private final CopyContext context;
  private final Download download;
  private final Map<Link, Holding> holdings = new LinkedHashMap<>();

  /** Chunks with a request that is not overdue. */
  private final BitSet requestedChunks = new BitSet();

  /** The peers that have answered or failed a poll, until {@link #hasPolledAllPeers}. */
  private final Set<Link> polledPeers = new HashSet<>();

  private boolean hasPolledAllPeers;
  private long lastAnnouncementNanos;

  Transfer(CopyContext context, Download download) {
    this.context = context;
    this.download = download;
    lastAnnouncementNanos = context.getNowNanos();
  }

  Download getDownload() {
    return download;
  }

  int getHolderCount() {
    return holdings.size();
  }

  void setRequested(int chunkIndex, boolean isRequested) {
    requestedChunks.set(chunkIndex, isRequested);
  }

  boolean isRequestable(int chunkIndex) {
    return chunkIndex >= 0
        && chunkIndex < download.getChunkCount()
        && download.isNeeded(chunkIndex)
        && !requestedChunks.get(chunkIndex);
  }

  ListOffset getListOffset(Link peer) {
    Holding holding = holdings.get(peer);
    return holding != null
        ? holding.next()
        : new ListOffset(download.getManifest().snapshotId(), 0, 0);
  }

  /** Records a peer's answer; {@code list} is null if it does not hold the snapshot. */
  void updateHolding(Link peer, @Nullable ChunkList list) {
    if (!hasPolledAllPeers) {
      polledPeers.add(peer);
    }
    if (list == null) {
      holdings.remove(peer);
      return;
    }
    Holding previous = holdings.get(peer);
    Holding holding =
        previous != null && previous.next().listId() == list.next().listId()
            ? new Holding(list.next(), previous.chunks(), previous.cachedChunks())
            : new Holding(list.next(), new BitSet(), new BitSet());
    addMissingChunks(list.chunkIndexes(), holding.chunks());
    addMissingChunks(list.cachedChunkIndexes(), holding.cachedChunks());
    holdings.put(peer, holding);
  }

  void checkPolledPeers(Collection<Link> peers) {
    hasPolledAllPeers |= polledPeers.containsAll(peers);
  }

  private void addMissingChunks(List<Integer> chunkIndexes, BitSet target) {
    for (int chunkIndex : chunkIndexes) {
      if (chunkIndex >= 0
          && chunkIndex < download.getChunkCount()
          && !download.isStored(chunkIndex)) {
        target.set(chunkIndex);
        lastAnnouncementNanos = context.getNowNanos();
      }
    }
  }

  /** Stops asking {@code peer} for a chunk that it delivered damaged. */
  void forgetChunk(Link peer, int chunkIndex) {
    Holding holding = holdings.get(peer);
    if (holding != null) {
      holding.chunks().clear(chunkIndex);
      holding.cachedChunks().clear(chunkIndex);
    }
  }

  /**
   * Returns a chunk to request from {@code peer}, or -1. It is random among the lowest ones, so
   * that joiners behind one holder fetch different chunks, which they can then exchange.
   */
  int findChunkAt(Link peer, boolean mustBeCached) {
    Holding holding = holdings.get(peer);
    if (holding == null) {
      return -1;
    }
    BitSet chunks = mustBeCached ? holding.cachedChunks() : holding.chunks();
    int lowestIndex = findRequestableChunk(chunks, 0);
    if (lowestIndex < 0) {
      return -1;
    }
    int offset = context.node().environment().getRandom().nextInt(CHOICE_CHUNK_COUNT);
    return Math.max(lowestIndex, findRequestableChunk(chunks, lowestIndex + offset));
  }

  private int findRequestableChunk(BitSet chunks, int startIndex) {
    for (int i = chunks.nextSetBit(startIndex); i >= 0; i = chunks.nextSetBit(i + 1)) {
      if (isRequestable(i)) {
        return i;
      }
      if (download.isStored(i)) {
        chunks.clear(i);
      }
    }
    return -1;
  }

  /** Returns the chunks that healthy peers offer and that are neither stored nor requested. */
  BitSet findAvailableChunks() {
    var available = new BitSet();
    long nowNanos = context.getNowNanos();
    holdings.forEach(
        (peer, holding) -> {
          if (peer.isHealthy(nowNanos)) {
            available.or(holding.chunks());
          }
        });
    download.removeStoredChunks(available);
    available.andNot(requestedChunks);
    return available;
  }

  SnapshotProtocol.Claim createClaim(int chunkCount, BitSet availableChunks) {
    // A random start makes joiners that lack the same chunks ask the source for different ones.
    int startIndex =
        context.node().environment().getRandom().nextInt(Math.max(1, download.getChunkCount()));
    List<Integer> unavailableChunks =
        IntStream.range(0, download.getChunkCount())
            .map(i -> (startIndex + i) % download.getChunkCount())
            .filter(i -> isRequestable(i) && !availableChunks.get(i))
            .limit(MAX_UNAVAILABLE_CHUNK_COUNT)
            .boxed()
            .toList();
    boolean isStarved =
        availableChunks.isEmpty() && context.hasElapsed(STARVATION_DELAY, lastAnnouncementNanos);
    // Until the peers have answered, every chunk looks unavailable; only new ones are claimed then.
    return new SnapshotProtocol.Claim(
        download.getManifest().snapshotId(),
        unavailableChunks.isEmpty() ? 0 : chunkCount,
        hasPolledAllPeers ? unavailableChunks : List.of(),
        isStarved);
  }
}
