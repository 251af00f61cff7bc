package io.turnstile.join.snapshot.fetch;

import io.turnstile.join.snapshot.CopyLimit;
import io.turnstile.join.snapshot.RateLimiter;
import io.turnstile.join.snapshot.SnapshotManifest;
import io.turnstile.join.snapshot.SnapshotProtocol;
import io.turnstile.join.snapshot.SnapshotProtocol.RelayedChunk;
import io.turnstile.join.snapshot.TransferContext;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Runs a receiver's downloads: claims chunks from their sources, and requests each from the holder
 * that its source names. Downloads have priority in the order of their start. The entry point of
 * this package; used on the event loop. See journal/chunk-scheduling.md.
 */
public final class ChunkScheduler {
  /** The receiver's identity, and its view of the other joiners. */
  public interface Receiver {
    /** See {@link SnapshotProtocol.Claim#receiverId}. */
    int getReceiverId();

    default Optional<Address> findRelayAddress(int nodeId) {
      return Optional.empty();
    }

    /** Returns whether a local limit forbids fetching now. Called at every tick. */
    default boolean isBlocked() {
      return false;
    }
  }

  private record Entry(SourceSession session, Runnable onStalled) {}

  private static final Duration TICK_PERIOD = Duration.ofMillis(25);

  private final TransferContext context;
  private final Receiver receiver;

  private final RequestWindow window;
  private final RateLimiter limiter;
  private final Links links;
  private final List<Entry> entries = new ArrayList<>();
  private boolean isTicking;
  private boolean isBlocked;

  public ChunkScheduler(TransferContext context, Receiver receiver) {
    this.context = context;
    this.receiver = receiver;
    links = new Links(context);
    window = new RequestWindow(context.limits());

    limiter = context.downloadLimiter();
  }

  /**
   * Fetches what {@code contents} lacks.
   *
   * @param onStalled runs repeatedly while the source does not answer and no chunk arrives
   */
  public Download startDownload(
      PartialSnapshot snapshot, PartialSnapshot.Contents contents, Runnable onStalled) {
    var download = new Download(context, snapshot, contents);
    var session =
        new SourceSession(context, download, links, receiver.getReceiverId(), this::sendRequests);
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
      sendRequests();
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
    isBlocked = receiver.isBlocked();
    sendRequests();
    context.progress().recordLimit(findLimit());
    for (Entry entry : List.copyOf(entries)) {
      if (entry.session().isStalled() && !entry.session().getDownload().getCompletion().isDone()) {
        entry.onStalled().run();
      }
    }
  }

  private CopyLimit findLimit() {
    if (!limiter.getDelay().isZero()) {
      return CopyLimit.MAX_COPY_RATE;
    }
    if (2
            * entries.stream()
                .mapToInt(entry -> entry.session().getDownload().getPendingWriteCount())
                .sum()
        >= window.getSize()) {
      return CopyLimit.DISK;
    }
    return entries.stream()
        .map(entry -> entry.session().getSourceLimit())
        .filter(limit -> limit != CopyLimit.NONE && window.getFreeCount() > 0)
        .findFirst()
        .orElse(CopyLimit.NETWORK);
  }

  private void sendRequests() {
    // Other joiners wait for the chunks that come from a source, so those go first.
    for (Entry entry : entries) {
      requestSourceChunks(entry.session());
    }
    int offeredCount = 0;
    for (Entry entry : entries) {
      offeredCount += entry.session().getOfferedCount();
    }
    int backlogCount = 0;
    for (Entry entry : entries) {
      SourceSession session = entry.session();
      requestRelayedChunks(session);
      backlogCount += session.getBacklogCount();
      int claimCount =
          canFetch(session) && limiter.getDelay().isZero()
              ? Math.max(0, window.getSize() + Math.min(0, window.getFreeCount()) - backlogCount)
              : 0;
      session.claimIfDue(claimCount, 2 * claimCount >= window.getSize(), offeredCount);
    }
  }

  private void requestSourceChunks(SourceSession session) {
    Deque<Integer> backlog = session.getSourceBacklog();
    if (backlog.isEmpty()) {
      return;
    }
    SnapshotManifest manifest = session.getDownload().getManifest();
    Link link = links.getLink(manifest.sourceNodeId());
    while (!backlog.isEmpty()) {
      if (!link.isHealthy(context.getNowNanos())) {
        session.releaseChunk(backlog.remove());
      } else if (canRequest(session) && link.getRequestCount() < Link.MAX_REQUEST_COUNT) {
        fetchChunk(session, link, manifest.sourceAddress(), backlog.remove(), false);
      } else {
        return;
      }
    }
  }

  private void requestRelayedChunks(SourceSession session) {
    for (Iterator<RelayedChunk> chunks = session.getRelayBacklog().iterator();
        chunks.hasNext() && canRequest(session); ) {
      RelayedChunk chunk = chunks.next();
      Link link = links.getLink(chunk.holderNodeId());
      boolean isHealthy = link.isHealthy(context.getNowNanos());
      if (isHealthy && link.getRequestCount() >= Link.MAX_REQUEST_COUNT) {
        continue;
      }
      chunks.remove();
      link.addBacklog(-1);
      Optional<Address> address = receiver.findRelayAddress(chunk.holderNodeId());
      if (address.isEmpty()) {
        // The holder has registered more recently than this node's membership view.
        link.suspendUntil(context.getNowNanos() + 4 * TICK_PERIOD.toNanos());
      }
      if (isHealthy && address.isPresent()) {
        fetchChunk(session, link, address.get(), chunk.chunkIndex(), true);
      } else {
        session.releaseChunk(chunk.chunkIndex());
      }
    }
  }

  private void fetchChunk(
      SourceSession session, Link link, Address address, int chunkIndex, boolean isRelayed) {
    Download download = session.getDownload();
    if (download.isStored(chunkIndex)) {
      session.releaseChunk(chunkIndex);
      return;
    }
    limiter.reserveBytes(download.getSnapshot().getChunks().getChunk(chunkIndex).lengthBytes());
    new ChunkFetch(context, window, session, link, chunkIndex, isRelayed, this::sendRequests)
        .start(address);
  }

  private boolean canFetch(SourceSession session) {
    Download download = session.getDownload();
    return !isBlocked && download.canAcceptChunks() && !download.getCompletion().isDone();
  }

  private boolean canRequest(SourceSession session) {
    return window.getFreeCount() > 0 && limiter.getDelay().isZero() && canFetch(session);
  }
}
