package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.ChunkRanges;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.GrantedRun;
import io.turnstile.snapshot.TransferContext;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The claims of one download: what its source has granted, what the source has yet to be told, and
 * whether it answers. Each missing chunk is either granted, or needed in the source's session.
 */
final class SourceSession {
  private static final Duration RENEWAL_PERIOD = Duration.ofSeconds(1);

  private static final Duration FAILURE_DELAY = Duration.ofMillis(200);

  /**
   * How long chunk requests must keep failing, from the first failure on. Requests that time out
   * together, as after a pause of this process, do not reach it.
   */
  private static final long MIN_FAILURE_SPAN_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Three timeouts of a chunk request, which take a minute, span this. */
  private static final long MAX_FAILURE_SPAN_NANOS = TimeUnit.SECONDS.toNanos(35);

  /** Bounds the page cache that is spent on joiners that never claim. */
  private static final int MAX_EARLY_INITIAL_TRANSFER_COUNT = 128;

  private final TransferContext context;
  private final Download download;
  private final RequestWindow window;
  private final Links links;
  private final BiConsumer<SourceSession, GrantedRun> onGrant;
  private final ChunkScheduler.Receiver receiver;
  private final TrackerClient tracker;
  private final Runnable onAnswer;

  /** With a request that is not overdue. */
  private final BitSet grantedChunks = new BitSet();

  /** Those of {@link #grantedChunks} that other joiners wait for. */
  private final BitSet initialTransferChunks = new BitSet();

  // The next report.
  private final BitSet neededChunks = new BitSet();
  private final BitSet storedChunks = new BitSet();
  private final BitSet suspectChunks = new BitSet();

  private long sessionId;

  /** Of the next claim. Zero starts a new session, whose report has every chunk. */
  private long sequenceNumber;

  /** At most one claim is unanswered, and its chunks count in {@link #window}. */
  private boolean isClaimPending;

  /** Whether the next report has a stored chunk that other joiners wait for. */
  private boolean hasUrgentReport;

  private long exclusiveChunkCount;
  private boolean isClosed;
  private int offeredCount;
  private Duration claimDelay = Duration.ZERO;
  private long lastClaimNanos;
  private long lastAnswerNanos;

  /** The shortest time of an answered claim; negative before the first. */
  private long roundTripNanos = -1;

  private CopyLimit sourceLimit = CopyLimit.NONE;

  SourceSession(
      TransferContext context,
      Download download,
      RequestWindow window,
      Links links,
      ChunkScheduler.Receiver receiver,
      BiConsumer<SourceSession, GrantedRun> onGrant,
      Runnable onAnswer) {
    this.window = window;
    this.onGrant = onGrant;
    this.links = links;
    this.context = context;
    this.download = download;
    this.receiver = receiver;
    tracker = new TrackerClient(context, download, receiver);
    this.onAnswer = onAnswer;
    lastAnswerNanos = context.getNowNanos();
  }

  Download getDownload() {
    return download;
  }

  /** Returns the chunks that relays hold and that are not yet requested. */
  int getOfferedCount() {
    return offeredCount;
  }

  /** Returns whether other joiners wait to fetch a granted chunk from this one. */
  boolean isAwaitedByOthers(int chunkIndex) {
    return initialTransferChunks.get(chunkIndex);
  }

  /** Returns the round trip to the source without any time in queues, or zero if it is unknown. */
  long getRoundTripNanos() {
    return Math.max(0, roundTripNanos);
  }

  CopyLimit getSourceLimit() {
    return tracker.isSourceFailing() ? CopyLimit.SOURCE_UNAVAILABLE : sourceLimit;
  }

  /**
   * Returns whether to request a chunk of a grant, which then lasts until {@link #releaseChunk}.
   */
  boolean tryStartGrant(int chunkIndex, GrantedRun run) {
    if (isClosed || download.isStored(chunkIndex) || grantedChunks.get(chunkIndex)) {
      return false;
    }
    grantedChunks.set(chunkIndex);
    neededChunks.clear(chunkIndex);
    initialTransferChunks.set(chunkIndex, run.isInitialTransfer() || isEarlyInitialTransfer(run));
    return true;
  }

  /**
   * The source knows only the joiners that have claimed, so it grants no initial transfers to the
   * first. The others would read those chunks from this node's disk. See journal/shared-disk.md.
   */
  private boolean isEarlyInitialTransfer(GrantedRun run) {
    return run.holderNodeId() == download.getManifest().sourceNodeId()
        && exclusiveChunkCount++ < MAX_EARLY_INITIAL_TRANSFER_COUNT
        && receiver.hasOtherJoiners();
  }

  /** Ends the grant of a chunk. The source grants it again unless it is stored. */
  void releaseChunk(int chunkIndex) {
    grantedChunks.clear(chunkIndex);
    hasUrgentReport |= isAwaitedByOthers(chunkIndex) && download.isStored(chunkIndex);
    initialTransferChunks.clear(chunkIndex);
    reportChunk(chunkIndex);
  }

  /** Reports a chunk after a request whose grant had already ended. */
  void reportChunk(int chunkIndex) {
    storedChunks.set(chunkIndex, download.isStored(chunkIndex));
    neededChunks.set(chunkIndex, !download.isStored(chunkIndex) && !grantedChunks.get(chunkIndex));
  }

  /** Asks the source to verify its own copy of a chunk. */
  void reportSuspectChunk(int chunkIndex) {
    suspectChunks.set(chunkIndex);
  }

  /**
   * Sends a claim for {@code chunkCount} chunks if one is due.
   *
   * @param totalOfferedCount the sum of {@link #getOfferedCount} over the receiver's sessions
   */
  void claimIfDue(int chunkCount, int totalOfferedCount, boolean isDiskBound) {
    Duration delay = hasUrgentReport ? Duration.ZERO : chunkCount > 0 ? claimDelay : RENEWAL_PERIOD;
    if (!isClaimPending && context.hasElapsed(delay, lastAnswerNanos)) {
      sendClaim(
          new SnapshotProtocol.Demand(
              chunkCount,
              window.getSize(),
              totalOfferedCount,
              links.listLoads(),
              links.listExcludedNodeIds(download.getManifest().sourceNodeId()),
              isDiskBound));
    }
  }

  /** Reports the last chunks, so that the source can name this node as their holder. */
  void close() {
    isClosed = true;

    if (!isClaimPending && !tracker.isSourceFailing() && !storedChunks.isEmpty()) {
      sendClaim(SnapshotProtocol.Demand.NONE);
    }
  }

  /** Returns whether the source has failed and nothing else can be fetched. */
  boolean isStalled() {
    return download.isUndeliverable() || tracker.isStalled();
  }

  /**
   * Gives up a source that answers claims, if its chunks of any snapshot keep failing while this
   * download does not advance. Requests without an answer count only while another node can send to
   * the receiver, whose own link can be the cause.
   */
  void checkDelivery() {
    long spanNanos =
        Math.clamp(
            download.getLastProgressNanos() - download.getStartNanos(),
            MIN_FAILURE_SPAN_NANOS,
            MAX_FAILURE_SPAN_NANOS);
    int sourceNodeId = download.getManifest().sourceNodeId();
    Link link = links.getLink(sourceNodeId);
    LinkProbe probe = links.getProbe(sourceNodeId);
    if (!tracker.isSourceFailing() && link.needsProbe(context.getNowNanos()) && probe.isDue()) {
      probe.sendProbe(
          receiver.listOtherSourceAddresses(sourceNodeId),
          receiver.findFallbackSourceAddress(sourceNodeId));
    }
    long sinceNanos = download.getLastProgressNanos();
    download.setUndeliverable(
        !tracker.isSourceFailing()
            && download.getMissingBytes() > 0
            && (receiver
                    .findDeliveryTimeout()
                    .filter(timeout -> link.hasLostRequestsFor(timeout, sinceNanos))
                    .isPresent()
                || Math.max(
                        link.getFailureSpanNanos(sinceNanos),
                        link.getLossSpanNanos(sinceNanos, probe))
                    >= spanNanos));
  }

  private void sendClaim(SnapshotProtocol.Demand demand) {
    if (sequenceNumber == 0) {
      sessionId = context.environment().getRandom().nextLong();
      IntStream.range(0, download.getChunkCount()).forEach(this::reportChunk);
    }
    var cachedChunks = new BitSet();
    for (int i = storedChunks.nextSetBit(0); i >= 0; i = storedChunks.nextSetBit(i + 1)) {
      cachedChunks.set(i, download.isCached(i));
    }
    var report =
        new SnapshotProtocol.Report(
            ChunkRanges.of(neededChunks),
            ChunkRanges.of(storedChunks),
            ChunkRanges.of(cachedChunks),
            ChunkRanges.of(suspectChunks));
    neededChunks.clear();
    storedChunks.clear();
    suspectChunks.clear();
    hasUrgentReport = false;
    isClaimPending = true;
    lastClaimNanos = context.getNowNanos();
    window.addClaimedChunks(demand.chunkCount());
    var claim =
        new SnapshotProtocol.Claim(
            download.getManifest().snapshotId(),
            receiver.getReceiverId(),
            receiver.getGroupId(),
            sessionId,
            sequenceNumber,
            report,
            demand);
    context
        .loop()
        .onCompletion(
            tracker.claimChunks(claim),
            grant -> handleAnswer(grant, demand.chunkCount()),
            _ -> handleAnswer(null, demand.chunkCount()));
  }

  private void handleAnswer(@Nullable Grant grant, int claimedCount) {
    isClaimPending = false;
    window.addClaimedChunks(-claimedCount);
    lastAnswerNanos = context.getNowNanos();
    if (grant == null) {
      // This node can be the one that is cut off, so the failed chunks are no evidence.
      links.getLink(download.getManifest().sourceNodeId()).clearSourceFailures();
    }
    if (grant instanceof Grant.Chunks chunks) {
      sequenceNumber++;
      sourceLimit = chunks.limit();
      offeredCount = chunks.offeredCount();
      int grantedCount = 0;
      for (GrantedRun run : chunks.runs()) {
        grantedCount += run.chunkCount();
        onGrant.accept(this, run);
      }
      long claimNanos = lastAnswerNanos - lastClaimNanos;
      roundTripNanos = roundTripNanos < 0 ? claimNanos : Math.min(roundTripNanos, claimNanos);
      claimDelay = grantedCount == claimedCount ? Duration.ZERO : window.getShortGrantDelay();
    } else {
      sequenceNumber = 0;
      offeredCount = 0;
      claimDelay = FAILURE_DELAY;
    }
    if (isClosed) {
      close();
    } else {
      onAnswer.run();
    }
  }
}
