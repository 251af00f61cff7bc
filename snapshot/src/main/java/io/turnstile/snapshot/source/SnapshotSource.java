package io.turnstile.snapshot.source;

import io.turnstile.log.Cursor;
import io.turnstile.log.VoterEligibility;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.EventLoop;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.RateLimiter;
import io.turnstile.snapshot.SnapshotProtocol;
import io.turnstile.snapshot.SnapshotProtocol.ChunkRequest;
import io.turnstile.snapshot.SnapshotProtocol.Claim;
import io.turnstile.snapshot.SnapshotProtocol.Grant;
import io.turnstile.snapshot.SnapshotProtocol.Offer;
import io.turnstile.snapshot.SnapshotProtocol.OpenRequest;
import io.turnstile.snapshot.SnapshotProtocol.OpenResponse;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.tracker.InitialTransferDurations;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.ShardException;
import io.turnstile.storage.Store;
import io.turnstile.transport.FileSlice;
import io.turnstile.transport.Network;
import io.turnstile.transport.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of {@link SnapshotProtocol} on a serving node. */
public final class SnapshotSource {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotSource.class);
  private static final Duration EXPIRY_PERIOD = Duration.ofMillis(500);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final String UNCOMPARED_MESSAGE = "verify has yet to compare the node's rows";

  private final CopyContext context;
  private final EventLoop loop;
  private final BooleanSupplier isReady;
  private final IntPredicate canOfferShard;
  private final SourceDoubt doubt;
  private final Store.Listener damageListener;
  private final Path snapshotsDirectory;

  private final InitialTransferDurations initialTransferDurations = new InitialTransferDurations();

  /** In order of creation. */
  private final Map<UUID, SnapshotLease> leases = new LinkedHashMap<>();

  /**
   * Creates a source that has not started.
   *
   * @param canOfferShard tells, on the event loop, whether a shard may be copied even if the node
   *     does not serve
   * @param damageListener learns, on the event loop, of a shard that must be copied again
   */
  public SnapshotSource(
      CopyContext context,
      BooleanSupplier isReady,
      SourceDoubt doubt,
      IntPredicate canOfferShard,
      Store.Listener damageListener) {
    this.canOfferShard = canOfferShard;
    this.isReady = isReady;
    this.doubt = doubt;
    this.context = context;
    this.damageListener = damageListener;
    loop = context.getLoop();
    snapshotsDirectory = context.dataDirectory().resolve("snapshots");
  }

  public void start() {
    TransferContext transfer = context.transfer();
    // RocksDB builds a checkpoint under the suffix.
    transfer
        .getDisk()
        .listDirectory(snapshotsDirectory, Disk.UUID_PATTERN + "(\\.tmp)?")
        .forEach(transfer::deleteDirectory);
    registerHandler(SnapshotProtocol.LIST_SNAPSHOTS, _ -> createOffer());
    registerHandler(SnapshotProtocol.CLAIM_CHUNKS, this::grantChunks);
    registerHandler(SnapshotProtocol.RENEW_LEASE, this::renewLease);
    registerHandler(SnapshotProtocol.PROBE_LINK, _ -> createProbeData());
    registerHandler(
        SnapshotProtocol.REPORT_REJECTION,
        snapshotId -> {
          SnapshotLease lease = getLease(snapshotId);
          verifyFiles(lease, lease.getContents().resultNow().manifest().files());
          return new RpcMethod.Empty();
        });
    Network network = transfer.network();
    network.register(
        SnapshotProtocol.OPEN_SNAPSHOT,
        loop,
        request ->
            openSnapshot(request, getAppliedCursor()).thenCompose(this::checkRowsAtCheckpoint));
    network.register(SnapshotProtocol.OPEN_REPAIR_SNAPSHOT, loop, this::openRepairSnapshot);
    network.register(
        SnapshotProtocol.COMPARE_FILES,
        loop,
        request -> {
          checkCanBeSource();
          return context.store().estimateSharedBytes(request.shardIndex(), request.sample());
        });
    network.registerBulk(SnapshotProtocol.FETCH_SOURCE_CHUNK, loop, this::readChunk);
    context
        .store()
        .addDamageListener(
            new Store.Listener() {
              @Override
              public void onShardLost(int shardIndex, String reason) {
                loop.execute(() -> repairShard(shardIndex, reason, /* willReportRepeat= */ false));
              }

              @Override
              public void onScrubFailure(int shardIndex, String reason) {
                loop.execute(() -> repairShard(shardIndex, reason, /* willReportRepeat= */ true));
              }
            });
    loop.scheduleRepeatedly(
        EXPIRY_PERIOD,
        () -> {
          leases.values().stream()
              .filter(SnapshotLease::isExpired)
              .toList()
              .forEach(this::endLease);
        });
  }

  private <RequestT, ResponseT> void registerHandler(
      RpcMethod<RequestT, ResponseT> method, Function<RequestT, ResponseT> handler) {
    context
        .transfer()
        .network()
        .register(
            method, loop, request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  /** The exception fails the request. */
  private void checkCanBeSource() {
    if (!context.localNode().isServing()) {
      throw new IllegalStateException("the node is not serving");
    }
    if (doubt.withholdsAllShards()) {
      throw new IllegalStateException(UNCOMPARED_MESSAGE);
    }
    if (context.isDiskSpaceLow()) {
      throw new IllegalStateException(
          "the node is low on disk space: it has freeBytes=%d, and keeps reservedBytes=%d for its own writes"
              .formatted(
                  context.getFreeBytes(),
                  CopyContext.computeReservedBytes(context.store().getDiskBytes())));
    }
  }

  private Cursor getAppliedCursor() {
    checkCanBeSource();
    try (ReadView view = context.store().acquireView()) {
      return view.getCursor();
    }
  }

  private Offer createOffer() {
    return new Offer(
        getAppliedCursor(),
        leases.values().stream().map(SnapshotLease::describeSnapshot).toList(),
        isReady.getAsBoolean());
  }

  private Cursor getOfferedCursor(int shardIndex) {
    return context
        .store()
        .findShardCursor(shardIndex)
        .filter(_ -> canOfferShard.test(shardIndex) && !context.isDiskSpaceLow())
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the node has no intact shardIndex="
                        + shardIndex
                        + ", or is low on disk space"));
  }

  private CompletableFuture<OpenResponse> openRepairSnapshot(OpenRequest request) {
    return openSnapshot(request, getOfferedCursor(request.shardIndex()))
        .thenCompose(this::checkRowsAtCheckpoint);
  }

  /** The checkpoint can be far ahead of what a lagging node had applied at the request. */
  private CompletableFuture<OpenResponse> checkRowsAtCheckpoint(OpenResponse response) {
    return doubt
        .withholdsCheckpoint(
            response.manifest().shardIndex(), response.manifest().cursor().position())
        .thenApply(
            isWithheld -> {
              if (isWithheld) {
                throw new IllegalStateException(UNCOMPARED_MESSAGE);
              }
              return response;
            });
  }

  private CompletableFuture<OpenResponse> openSnapshot(OpenRequest request, Cursor appliedCursor) {
    SnapshotLease lease =
        leases.values().stream()
            .filter(candidate -> candidate.satisfies(request))
            .reduce((_, newer) -> newer)
            .orElseGet(
                () ->
                    new SnapshotLease(
                        context,
                        snapshotsDirectory,
                        request,
                        appliedCursor,
                        initialTransferDurations));
    leases.put(lease.getSnapshotId(), lease);
    lease.renew(false);
    // The view is read after the checkpoint, which can follow a finalization.
    return lease
        .getContents()
        .thenApply(
            contents ->
                new OpenResponse(contents.manifest(), context.getMembership().clusterVersion()));
  }

  private boolean renewLease(UUID snapshotId) {
    SnapshotLease lease = leases.get(snapshotId);
    if (lease != null) {
      lease.renew(false);
    }
    return lease != null;
  }

  private Grant grantChunks(Claim claim) {
    SnapshotLease lease = leases.get(claim.snapshotId());
    if (lease == null) {
      // A node that is restarting fails the claim instead, so that the receiver waits for it.
      checkCanBeSource();
      return new Grant.LeaseEnded();
    }
    SnapshotLease.Contents contents = lease.getContents().resultNow();
    if (!claim.report().suspect().bounds().isEmpty()) {
      Set<CheckpointFile> files = new LinkedHashSet<>();
      claim
          .report()
          .suspect()
          .forEachIndex(
              contents.chunks().getChunkCount(),
              chunkIndex -> files.add(lease.getFile(chunkIndex)));
      verifyFiles(lease, List.copyOf(files));
    }
    Grant grant =
        contents
            .tracker()
            .grantChunks(
                claim,
                chunkIndex ->
                    tryReserveUpload(contents.chunks().getChunk(chunkIndex).lengthBytes()),
                context.transfer().getNowNanos());
    lease.renew(
        claim.receiverId() > 0 && grant instanceof Grant.Chunks chunks && !chunks.runs().isEmpty());
    return grant;
  }

  private SnapshotProtocol.ProbeData createProbeData() {
    int sizeBytes = context.transfer().limits().chunkSizeBytes();
    if (!tryReserveUpload(sizeBytes)) {
      throw new IllegalStateException("uploads are paused, or --max-copy-rate is exhausted");
    }
    return new SnapshotProtocol.ProbeData(new byte[sizeBytes]);
  }

  private boolean tryReserveUpload(int lengthBytes) {
    RateLimiter limiter = context.transfer().uploadLimiter();
    boolean isAllowed = limiter.getDelay().isZero();
    if (isAllowed) {
      limiter.reserveBytes(lengthBytes);
    }
    return isAllowed;
  }

  private CompletableFuture<FileSlice> readChunk(ChunkRequest request) {
    return getLease(request.snapshotId())
        .readChunk(request.chunkIndex())
        .thenApply(
            slice -> {
              context.transfer().progress().addSentBytes(slice.lengthBytes());
              return slice;
            });
  }

  private SnapshotLease getLease(UUID snapshotId) {
    SnapshotLease lease = leases.get(snapshotId);
    if (lease == null) {
      throw new IllegalStateException("snapshotId=" + snapshotId + " has no lease");
    }
    return lease;
  }

  /** The receiver or the network can be at fault, so only this node's own read decides. */
  private void verifyFiles(SnapshotLease lease, List<CheckpointFile> files) {
    loop.onCompletion(
        lease.verifyFiles(files),
        _ -> {},
        failure -> {
          // The files of a lease that has ended are missing because they were deleted.
          if (leases.containsKey(lease.getSnapshotId())
              && failure instanceof ShardException shardFailure
              && shardFailure.getKind() == ShardException.Kind.DAMAGED) {
            repairShard(
                lease.getShardIndex(),
                String.valueOf(failure.getMessage()),
                /* willReportRepeat= */ false);
          }
          endLease(lease);
        });
  }

  /** A snapshot consists of hard links, so the shard's damage is also in its snapshots. */
  public void endLeases(int shardIndex) {
    leases.values().stream()
        .filter(lease -> lease.getShardIndex() == shardIndex)
        .toList()
        .forEach(this::endLease);
  }

  private void repairShard(int shardIndex, String reason, boolean willReportRepeat) {
    endLeases(shardIndex);
    if (context.listOtherServingMembers().findAny().isEmpty()) {
      logger.error(
          "shardIndex={} is damaged, and no other node serves a copy; restore a backup: {}",
          shardIndex,
          reason);
    } else if (!VoterEligibility.canOtherMemberVote(
        context.getMembership(), context.localNode().getNodeId())) {
      // The only voter would have to order all commits while its disk takes the copy.
      logger.error(
          "shardIndex={} is damaged, and no other node can vote during its repair; add one that can: {}",
          shardIndex,
          reason);
    } else if (!willReportRepeat) {
      damageListener.onShardLost(shardIndex, reason);
    } else {
      loop.onCompletion(
          probeOtherSources(),
          _ -> damageListener.onShardLost(shardIndex, reason),
          _ ->
              logger.error(
                  "shardIndex={} is damaged, and its repair waits until another node offers a copy: {}",
                  shardIndex,
                  reason));
    }
  }

  /**
   * Completes with the first offer of another member, or fails if none makes one. Without a
   * sequencer, the view lists stopped members as serving.
   */
  private CompletableFuture<Offer> probeOtherSources() {
    var firstOffer = new CompletableFuture<Offer>();
    Network network = context.transfer().network();
    var _ =
        CompletableFuture.allOf(
                context
                    .listOtherServingMembers()
                    .map(
                        member ->
                            network
                                .call(
                                    member.getPeerAddress(),
                                    SnapshotProtocol.LIST_SNAPSHOTS,
                                    new RpcMethod.Empty(),
                                    PROBE_TIMEOUT)
                                .thenAccept(firstOffer::complete))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, failure) ->
                    firstOffer.completeExceptionally(
                        new IllegalStateException("no other member offers a snapshot", failure)));
    return firstOffer;
  }

  private void endLease(SnapshotLease lease) {
    if (leases.remove(lease.getSnapshotId()) != null) {
      lease.deleteSnapshot();
    }
    if (leases.isEmpty()) {
      initialTransferDurations.clearDurations();
    }
  }
}
