package io.turnstile.join.copy;

import io.turnstile.transport.BulkMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Decides which chunk to request from which node. Downloads have priority in the order of their
 * start. New chunks are claimed from a source only while the peers offer little, so the fastest
 * joiners draw each chunk from the source once and all others receive it from a peer. See
 * journal/chunk-scheduling.md.
 */
final class ChunkScheduler {
  private record Entry(Transfer transfer, SourceClaims claims, Runnable onStalled) {}

  private static final Duration TICK_PERIOD = Duration.ofMillis(100);

  /** Bounds the pause after a write that measured a stall of the disk or of this process. */
  private static final double MIN_BYTES_PER_SECOND = 1 << 20;

  private final CopyContext context;
  private final RelayPeers peers;
  private final RequestWindow window;
  private final Pacer pacer;
  private final List<Entry> entries = new ArrayList<>();
  private boolean isTicking;
  private boolean isPacingTimerSet;

  ChunkScheduler(CopyContext context, SourceSelector sources) {
    this.context = context;
    peers = new RelayPeers(context, sources);
    window = new RequestWindow(context.configuration().limits());
    pacer = context.createCeilingPacer();
  }

  /** Starts fetching; {@code onStalled} runs while no node can supply the remaining chunks. */
  void addDownload(Download download, Runnable onStalled) {
    var transfer = new Transfer(context, download);
    var source = new Link(download.getManifest().sourceAddress(), context.getNowNanos());
    entries.add(new Entry(transfer, new SourceClaims(context, transfer, source), onStalled));
    if (!isTicking) {
      tick();
    }
  }

  void removeDownload(Download download) {
    entries.removeIf(entry -> entry.transfer().getDownload().equals(download));
  }

  private void tick() {
    isTicking = !entries.isEmpty();
    if (!isTicking) {
      return;
    }
    context.loop().schedule(TICK_PERIOD, this::tick);
    double diskBytesPerSecond =
        context
            .diskShare()
            .computeBytesPerSecond(context.getMembership(), context.getOwnAddress().host());
    pacer.setBytesPerSecond(
        Math.min(
            context.getMaxBytesPerSecond(), Math.max(MIN_BYTES_PER_SECOND, diskBytesPerSecond)));
    peers.pollPeers(entries.stream().map(Entry::transfer).toList(), this::sendRequests);
    sendRequests();
    for (Entry entry : List.copyOf(entries)) {
      entry.claims().renewLeaseIfDue();
      if (entry.claims().isStalled()) {
        entry.onStalled().run();
      }
    }
  }

  private void sendRequests() {
    if (!checkCapacity()) {
      return;
    }
    List<Entry> accepting =
        entries.stream().filter(entry -> entry.transfer().getDownload().canAcceptChunks()).toList();
    int backlogCount = 0;
    for (int i = 0; i < accepting.size() && backlogCount < window.getSize(); i++) {
      Entry entry = accepting.get(i);
      BitSet available = entry.transfer().findAvailableChunks();
      backlogCount += available.cardinality();
      int claimCount = Math.min(entry.claims().getClaimableCount(), window.getFreeCount());
      if (claimCount > 0 && backlogCount < window.getSize()) {
        entry
            .claims()
            .sendClaim(
                entry.transfer().createClaim(claimCount, available),
                granted -> fetchGrantedChunks(entry, granted));
      }
    }
    for (Entry entry : accepting) {
      boolean hasRequested = true;
      while (hasRequested && checkCapacity()) {
        hasRequested =
            fetchFromLeastBusyPeer(entry.transfer(), true)
                || fetchFromLeastBusyPeer(entry.transfer(), false);
      }
    }
  }

  /** Returns whether a request can start now, and sets a timer if the pacer delays it. */
  private boolean checkCapacity() {
    Duration delay = pacer.getDelay();
    if (!delay.isZero() && !isPacingTimerSet) {
      isPacingTimerSet = true;
      context
          .loop()
          .schedule(
              delay,
              () -> {
                isPacingTimerSet = false;
                sendRequests();
              });
    }
    return window.getFreeCount() > 0 && delay.isZero();
  }

  /** Other joiners wait for these chunks, so they do not wait for the window. */
  private void fetchGrantedChunks(Entry entry, List<Integer> chunkIndexes) {
    if (entries.contains(entry) && !chunkIndexes.isEmpty()) {
      chunkIndexes.stream()
          .filter(entry.transfer()::isRequestable)
          .forEach(
              chunkIndex ->
                  fetchChunk(
                      entry.transfer(),
                      entry.claims().getSource(),
                      SnapshotProtocol.FETCH_SOURCE_CHUNK,
                      chunkIndex));
      sendRequests();
    }
  }

  private boolean fetchFromLeastBusyPeer(Transfer transfer, boolean mustBeCached) {
    long nowNanos = context.getNowNanos();
    int maxRequestCount = mustBeCached ? Link.MAX_REQUEST_COUNT / 2 : Link.MAX_REQUEST_COUNT;
    Link chosenPeer = null;
    int chosenChunk = -1;
    for (Link peer : peers.getLinks()) {
      if (peer.isHealthy(nowNanos)
          && peer.getRequestCount()
              < (chosenPeer == null ? maxRequestCount : chosenPeer.getRequestCount())) {
        int chunkIndex = transfer.findChunkAt(peer, mustBeCached);
        if (chunkIndex >= 0) {
          chosenPeer = peer;
          chosenChunk = chunkIndex;
        }
      }
    }
    if (chosenPeer != null) {
      fetchChunk(transfer, chosenPeer, SnapshotProtocol.FETCH_RELAYED_CHUNK, chosenChunk);
    }
    return chosenPeer != null;
  }

  private void fetchChunk(
      Transfer transfer,
      Link link,
      BulkMethod<SnapshotProtocol.ChunkRequest> method,
      int chunkIndex) {
    pacer.reserveBytes(
        transfer.getDownload().getSnapshot().getChunks().getChunk(chunkIndex).lengthBytes());
    new ChunkFetch(context, window, transfer, link, chunkIndex, this::sendRequests).start(method);
  }
}
