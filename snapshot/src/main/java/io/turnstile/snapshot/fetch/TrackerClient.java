package io.turnstile.snapshot.fetch;

import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.TransferContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the claims of one download to its source. While the source fails, a {@link PeerTracker}
 * answers them, so the download finishes if other joiners hold the rest. Used on the event loop.
 */
final class TrackerClient {
  private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_PERIOD = Duration.ofMillis(200);
  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Applies while peers hold missing chunks. It exceeds the timeout of a chunk request. */
  private static final long MIN_RELAY_STALL_NANOS = TimeUnit.SECONDS.toNanos(25);

  /**
   * A download that was throttled says little about the cost of its restart, so that is bounded.
   */
  private static final Duration BASE_MAX_RESTART_COST = Duration.ofSeconds(60);

  private static final long MIN_RESTART_BYTES_PER_SECOND = 256 << 20;

  private final TransferContext context;
  private final Download download;
  private final ChunkScheduler.Receiver receiver;

  /** Of this download, and of all of the receiver's, when this one began. */
  private final long missingBytesAtStart;

  private final long totalReceivedBytesAtStart;

  /** Present from a failed claim until the source shows that it has the snapshot. */
  private @Nullable PeerTracker peerTracker;

  private boolean isSourceFailing;
  private boolean hasLeaseEnded;
  private boolean isProbePending;
  private long lastProbeNanos;
  private long lastAnswerNanos;

  /** The time to fetch this download's bytes again with the whole link, when the source failed. */
  private long restartCostNanos;

  TrackerClient(TransferContext context, Download download, ChunkScheduler.Receiver receiver) {
    this.context = context;
    this.download = download;
    this.receiver = receiver;
    missingBytesAtStart = download.getMissingBytes();
    totalReceivedBytesAtStart = context.progress().getReceivedBytes();
    lastAnswerNanos = context.getNowNanos();
  }

  /** Returns whether the last claim that was sent to the source failed, or found no lease. */
  boolean isSourceFailing() {
    return isSourceFailing;
  }

  /** Each change between the source and the peers makes the caller start a new session. */
  CompletableFuture<Grant> claimChunks(Claim claim) {
    if (peerTracker != null) {
      probeSourceIfDue(claim);
      return CompletableFuture.completedFuture(peerTracker.grantChunks(claim));
    }
    return callSource(claim)
        .whenCompleteAsync((grant, _) -> handleAnswer(claim, grant), context.loop());
  }

  /**
   * Returns whether the source has failed and nothing else can be fetched. A source that does not
   * answer is waited for as long as a restart of the download would cost, because it would still
   * have the same files after its own restart, and another source might not.
   */
  boolean isStalled() {
    if (peerTracker == null || !peerTracker.hasPolledAllPeers()) {
      return false;
    }
    long waitNanos =
        Math.clamp(
            hasLeaseEnded ? 0 : restartCostNanos,
            MIN_STALL_NANOS,
            CopyContext.MAX_IDLE_TIME.toNanos());
    long idleNanos = context.getNowNanos() - download.getLastProgressNanos();
    return context.getNowNanos() - lastAnswerNanos >= waitNanos
        && idleNanos >= (peerTracker.hasMissingChunks() ? MIN_RELAY_STALL_NANOS : MIN_STALL_NANOS);
  }

  private void handleAnswer(Claim claim, @Nullable Grant grant) {
    hasLeaseEnded = grant instanceof Grant.LeaseEnded;
    if (grant != null && !hasLeaseEnded) {
      isSourceFailing = false;
      lastAnswerNanos = context.getNowNanos();
      return;
    }
    if (!isSourceFailing) {
      isSourceFailing = true;
      restartCostNanos = estimateRestartCostNanos();
    }
    if (peerTracker == null) {
      peerTracker = new PeerTracker(context, download, receiver.listPeers(download.getManifest()));
      lastProbeNanos = context.getNowNanos() - PROBE_PERIOD.toNanos();
      probeSourceIfDue(claim);
    }
  }

  private long estimateRestartCostNanos() {
    long fetchedBytes = missingBytesAtStart - download.getMissingBytes();
    double share =
        (double) fetchedBytes
            / Math.max(1, context.progress().getReceivedBytes() - totalReceivedBytesAtStart);
    return Math.min(
        (long) (share * (download.getLastProgressNanos() - download.getStartNanos())),
        BASE_MAX_RESTART_COST.plusSeconds(fetchedBytes / MIN_RESTART_BYTES_PER_SECOND).toNanos());
  }

  /** The probe is a claim of no session, which renews the lease if the source still has it. */
  private void probeSourceIfDue(Claim claim) {
    if (hasLeaseEnded || isProbePending || !context.hasElapsed(PROBE_PERIOD, lastProbeNanos)) {
      return;
    }
    isProbePending = true;
    lastProbeNanos = context.getNowNanos();
    context
        .loop()
        .onCompletion(
            callSource(
                new Claim(
                    claim.snapshotId(),
                    claim.receiverId(),
                    claim.groupId(),
                    claim.sessionId(),
                    /* sequenceNumber= */ -1,
                    SnapshotProtocol.Report.EMPTY,
                    SnapshotProtocol.Demand.NONE)),
            grant -> {
              isProbePending = false;
              hasLeaseEnded = grant instanceof Grant.LeaseEnded;
              peerTracker = hasLeaseEnded ? peerTracker : null;
            },
            _ -> isProbePending = false);
  }

  private CompletableFuture<Grant> callSource(Claim claim) {
    return context
        .network()
        .call(
            download.getManifest().sourceAddress(),
            SnapshotProtocol.CLAIM_CHUNKS,
            claim,
            CLAIM_TIMEOUT);
  }
}
