package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.RateLimiter;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.GrantedRun;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs a receiver's downloads: claims chunks from their sources, and requests each from the holder
 * that its source names. Downloads have priority in the order of their start. The entry point of
 * this package; used on the event loop. See journal/chunk-distribution.md.
 */
public final class ChunkScheduler {
  /** Another joiner, which can hold chunks of a snapshot. */
  public record Peer(int nodeId, Address address, boolean isInSameZone) {}

  /** The receiver's identity, and its view of the other joiners. */
  public interface Receiver {
    /** See {@link SnapshotProtocol.Claim#receiverId}. */
    int getReceiverId();

    default SnapshotProtocol.GroupId getGroupId() {
      return new SnapshotProtocol.GroupId("", 0);
    }

    /** Returns a bounded number of joiners to ask for chunks while the snapshot's source fails. */
    default List<Peer> listPeers(SnapshotManifest manifest) {
      return List.of();
    }

    default Optional<Address> findRelayAddress(int nodeId) {
      return Optional.empty();
    }

    /** Returns a source that is tried only after all others have long failed. */
    default Optional<Address> findFallbackSourceAddress(int sourceNodeId) {
      return Optional.empty();
    }

    /** Returns the nodes that could replace {@code sourceNodeId}. */
    default List<Address> listOtherSourceAddresses(int sourceNodeId) {
      return List.of();
    }

    /** Returns for how long chunk requests may go unanswered, whichever side is the cause. */
    default Optional<Duration> findDeliveryTimeout() {
      return Optional.empty();
    }

    /** Returns whether a local limit forbids fetching now. Called at each tick and new download. */
    default boolean isBlocked() {
      return false;
    }

    /** Returns whether another node is likely to copy the same snapshots. */
    default boolean hasOtherJoiners() {
      return false;
    }

    /** Returns how many joiners probably share this node's disk with a serving node. */
    default long countJoinersOnSharedDisk() {
      return 0;
    }
  }

  private record Entry(SourceSession session, Runnable onStalled) {}

  private static final Duration TICK_PERIOD = Duration.ofMillis(25);
  private static final Duration JOINER_COUNT_PERIOD = Duration.ofMillis(250);

  private final TransferContext context;
  private final Receiver receiver;

  private final DiskPacer diskPacer;
  private final RequestWindow window;
  private final RateLimiter limiter;
  private final Links links;
  private final List<Entry> entries = new ArrayList<>();
  private long lastJoinerCountNanos;
  private boolean isTicking;
  private boolean isBlocked;

  public ChunkScheduler(TransferContext context, Receiver receiver) {
    this.context = context;
    this.receiver = receiver;
    links = new Links(context);
    diskPacer = new DiskPacer(context);
    window = new RequestWindow(context.limits(), context.getNowNanos());

    limiter = context.downloadLimiter();
    lastJoinerCountNanos = context.getNowNanos() - JOINER_COUNT_PERIOD.toNanos();
  }

  /**
   * Fetches what {@code contents} lacks.
   *
   * @param onStalled runs repeatedly while no chunk arrives, and the source does not answer or is
   *     {@link Download#isUndeliverable unable to send}
   */
  public Download startDownload(
      PartialSnapshot snapshot, PartialSnapshot.Contents contents, Runnable onStalled) {
    var download = new Download(context, diskPacer, snapshot, contents);
    var session =
        new SourceSession(
            context, download, window, links, receiver, this::fetchRun, this::sendClaims);
    var entry = new Entry(session, onStalled);
    entries.add(entry);
    Runnable removeEntry =
        () -> {
          entries.remove(entry);
          session.close();
        };
    context
        .loop()
        .onCompletion(download.getCompletion(), _ -> removeEntry.run(), _ -> removeEntry.run());
    if (isTicking) {
      isBlocked = receiver.isBlocked();
      sendClaims();
    } else {
      tick();
    }
    return download;
  }

  private void tick() {
    isTicking = !entries.isEmpty();
    if (!isTicking) {
      return;
    }
    context.loop().schedule(TICK_PERIOD, this::tick);
    long roundTripNanos = 0;
    for (Entry entry : entries) {
      roundTripNanos = Math.max(roundTripNanos, entry.session().getRoundTripNanos());
    }
    window.updateEstimate(roundTripNanos, context.getNowNanos());
    isBlocked = receiver.isBlocked();
    if (context.hasElapsed(JOINER_COUNT_PERIOD, lastJoinerCountNanos)) {
      lastJoinerCountNanos = context.getNowNanos();
      diskPacer.setJoinerCount(receiver.countJoinersOnSharedDisk());
    }
    sendClaims();
    context.progress().recordLimit(findLimit());
    for (Entry entry : List.copyOf(entries)) {
      entry.session().checkDelivery();
      if (entry.session().isStalled() && !entry.session().getDownload().getCompletion().isDone()) {
        entry.onStalled().run();
      }
    }
  }

  private CopyLimit findLimit() {
    if (!limiter.getDelay().isZero()) {
      return CopyLimit.MAX_COPY_RATE;
    }
    if (areWritesQueued()) {
      return CopyLimit.DISK;
    }
    return entries.stream()
        .map(entry -> entry.session().getSourceLimit())
        .filter(limit -> limit != CopyLimit.NONE && window.getFreeCount() > 0)
        .findFirst()
        .orElse(CopyLimit.NETWORK);
  }

  private boolean areWritesQueued() {
    int pendingCount = 0;
    for (Entry entry : entries) {
      pendingCount += entry.session().getDownload().getPendingWriteCount();
    }
    return 2 * pendingCount >= window.getSize();
  }

  private void sendClaims() {
    int offeredCount = 0;
    for (Entry entry : entries) {
      offeredCount += entry.session().getOfferedCount();
    }
    long allowedCount =
        Math.ceilDiv(limiter.getAvailableBytes(), context.limits().chunkSizeBytes());
    // On a shared disk, a holder's read takes the place of a write.
    boolean isDiskBound = diskPacer.isPacing() || areWritesQueued();
    for (Entry entry : entries) {
      SourceSession session = entry.session();
      boolean canFetch = !isBlocked && session.getDownload().canAcceptChunks();
      session.claimIfDue(
          canFetch ? (int) Math.min(allowedCount, window.getClaimableCount()) : 0,
          offeredCount,
          isDiskBound);
    }
  }

  private void fetchRun(SourceSession session, GrantedRun run) {
    for (int chunkIndex = run.firstChunkIndex(); chunkIndex < run.getEndIndex(); chunkIndex++) {
      if (session.tryStartGrant(chunkIndex, run)) {
        fetchChunk(session, chunkIndex, run.holderNodeId());
      }
    }
  }

  private void fetchChunk(SourceSession session, int chunkIndex, int holderNodeId) {
    SnapshotManifest manifest = session.getDownload().getManifest();
    Link link = links.getLink(holderNodeId);
    boolean isRelayed = holderNodeId != manifest.sourceNodeId();
    Optional<Address> address =
        isRelayed ? receiver.findRelayAddress(holderNodeId) : Optional.of(manifest.sourceAddress());
    if (address.isEmpty()) {
      link.suspendUnknownRelay(context.getNowNanos());
      session.releaseChunk(chunkIndex);
      return;
    }
    limiter.reserveBytes(
        session.getDownload().getSnapshot().getChunks().getChunk(chunkIndex).lengthBytes());
    new ChunkFetch(context, window, session, link, chunkIndex, isRelayed, this::sendClaims)
        .start(address.get());
  }
}
