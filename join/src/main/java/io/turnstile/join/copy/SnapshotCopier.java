package io.turnstile.join.copy;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.StepRunner;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Member;
import io.turnstile.membership.JoinConfiguration;
import io.turnstile.membership.JoinDependencies;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.ChunkRelay;
import io.turnstile.snapshot.fetch.ChunkScheduler;
import io.turnstile.snapshot.fetch.FileReuse;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.snapshot.source.SnapshotSource;
import io.turnstile.storage.FileSample;
import io.turnstile.storage.Store;
import io.turnstile.transport.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which shards are in flight. The entry point of this package; used on the event loop. */
public final class SnapshotCopier {
  private record FailedRepair(long endNanos, Duration backoff) {}

  private static final Logger logger = LoggerFactory.getLogger(SnapshotCopier.class);

  /**
   * Few shards are in flight, so that a lease and a shard's backlog last only a part of the copy.
   */
  private static final int MAX_DOWNLOAD_COUNT = 4;

  /** Includes the shards whose download is nearly or fully done. */
  private static final int MAX_COPY_COUNT = 8;

  /** A shard with less left makes way for the next, whose checkpoint takes about as long. */
  private static final long NEARLY_DONE_CHUNK_COUNT = 16;

  private static final Duration TICK_PERIOD = Duration.ofMillis(50);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);
  private static final Duration RETENTION_PERIOD = Duration.ofSeconds(1);

  /**
   * After a repair has ended with the old shard, reports of damage in that open shard are ignored
   * for this long, which doubles with each failure. Otherwise nodes that all have damage would keep
   * starting each other's repairs.
   */
  private static final Duration MIN_REPAIR_BACKOFF = Duration.ofMinutes(1);

  private static final Duration MAX_REPAIR_BACKOFF = Duration.ofMinutes(16);

  private final CopyContext context;
  private final TransferContext transfer;
  private final SnapshotSource source;
  private final SourceSelector sources;
  private final ShardCopy.Services services;

  private final LocalLimits localLimits;
  private final StepRunner steps;
  private final Deque<Integer> queuedShards = new ArrayDeque<>();
  private final Map<Integer, ShardCopy> copies = new TreeMap<>();
  private final Map<Integer, FailedRepair> failedRepairs = new TreeMap<>();

  /** Keeps the whole log until the partial snapshots on disk are known and have their own pins. */
  private final ChangeLog.Pin startupPin;

  private IntConsumer onInstalled = _ -> {};
  private boolean hasLoadedPartialSnapshots;
  private boolean isTicking;
  private boolean isBlocked;
  private boolean isLogReleaseDue;
  private long lastCheckNanos;
  private long lastRetentionNanos;
  private int firstShardIndex;

  /**
   * Creates the copier, and starts serving snapshots to other nodes.
   *
   * @param damageListener learns, on {@code loop}, of an open shard that must be copied again
   */
  public SnapshotCopier(
      JoinDependencies node,
      JoinConfiguration configuration,
      CopyLimits limits,
      EventLoop loop,
      JoinProgress progress,
      BooleanSupplier isReady,
      PeerShards peerShards,
      Store.Listener damageListener) {
    transfer =
        TransferContext.create(
            node.environment(), node.network(), loop, limits, progress.getCopyProgress());
    context =
        new CopyContext(
            transfer,
            configuration.dataDirectory(),
            configuration.descriptor().peerAddress(),
            progress,
            node.changeLog(),
            node.store(),
            node.membershipView());
    sources = new SourceSelector(context, peerShards);

    localLimits = new LocalLimits(context);
    services =
        new ShardCopy.Services(
            context,
            progress,
            sources,
            new ChunkScheduler(transfer, new JoiningNode()),
            new ChunkRelay(context),
            new FileReuse(transfer, node.store()),
            peerShards.getVerification(),
            localLimits);
    steps = new StepRunner(loop, _ -> false);
    startupPin = node.changeLog().createPin(LogPosition.ZERO);
    lastCheckNanos = transfer.getNowNanos() - CHECK_PERIOD.toNanos();
    lastRetentionNanos = transfer.getNowNanos() - RETENTION_PERIOD.toNanos();
    source =
        new SnapshotSource(
            context,
            isReady,
            peerShards::canOfferShard,
            (shardIndex, reason) -> reportDamage(damageListener, shardIndex, reason));
    source.start();
  }

  private void reportDamage(Store.Listener damageListener, int shardIndex, String reason) {
    FailedRepair repair = failedRepairs.get(shardIndex);
    if (repair == null || transfer.hasElapsed(repair.backoff(), repair.endNanos())) {
      damageListener.onShardLost(shardIndex, reason);
    } else {
      logger.error(
          "shardIndex={} is damaged, and no node sent an intact copy in its last repair: {}",
          shardIndex,
          reason);
    }
  }

  static Path getIncomingDirectory(CopyContext context) {
    return context.dataDirectory().resolve("incoming");
  }

  /** Returns the cursor at which a joiner's change log begins, at or before {@code barrier}. */
  public CompletableFuture<Cursor> chooseLogStart(Cursor barrier) {
    return sources
        .findStartingPoint(barrier)
        .thenApplyAsync(
            start -> {
              // Joiners that start together open the first shards in any order.
              firstShardIndex =
                  start.firstShardIndex() < MAX_DOWNLOAD_COUNT ? 0 : start.firstShardIndex();
              return start.logStart();
            },
            transfer.loop());
  }

  public void setMaxBytesPerSecond(OptionalLong bytesPerSecond) {
    transfer.setMaxBytesPerSecond(bytesPerSecond);
  }

  public void pauseUploads() {
    transfer.pauseUploads();
  }

  /** Must precede {@link #copyShards} for a shard that the store has reported lost. */
  public void handleShardLost(int shardIndex) {
    source.endLeases(shardIndex);
    Optional.ofNullable(copies.get(shardIndex)).ifPresent(ShardCopy::handleShardLost);
  }

  /** The shard's source can have the wrong digest itself, so the next copy prefers another. */
  public void handleDigestMismatch(int shardIndex) {
    sources.avoidInstalledSource(shardIndex);
  }

  /** Copies those of {@code shardIndexes} that are not being copied already. */
  public void copyShards(List<Integer> shardIndexes, IntConsumer onShardInstalled) {
    onInstalled = onShardInstalled;
    sources.extendCohortTo(context.getMembership().position());
    shardIndexes.stream()
        .filter(shardIndex -> !copies.containsKey(shardIndex) && !queuedShards.contains(shardIndex))
        .sorted(Comparator.comparing(shardIndex -> shardIndex < firstShardIndex))
        .forEach(queuedShards::add);
    steps.cancelSteps();
    steps.runStep(
        "measure the shards on disk",
        this::sampleShards,
        samples -> {
          recordShardSizes(samples);
          if (hasLoadedPartialSnapshots) {
            startQueuedCopies();
          } else {
            steps.runStep(
                "load partial snapshots",
                () -> CompletableFuture.supplyAsync(this::loadPartialSnapshots, transfer.workers()),
                this::resumeCopies);
          }
        });
  }

  /**
   * Reopens a lost shard whose copy cannot start yet, if no node offers it. Completes with false if
   * only a copy can restore the shard, or one has started. Fails if it can succeed later.
   */
  public CompletableFuture<Boolean> reopenUnofferedShard(int shardIndex) {
    if (!canReopen(shardIndex)) {
      return CompletableFuture.completedFuture(false);
    }
    return sources
        .findAvailableSource(shardIndex)
        .exceptionally(_ -> false)
        .thenComposeAsync(
            hasSource ->
                hasSource || !canReopen(shardIndex)
                    ? CompletableFuture.completedFuture(false)
                    : context.store().tryReopenShard(shardIndex),
            transfer.loop())
        .thenApply(
            isOpen -> {
              if (!isOpen) {
                throw new IllegalStateException("a node offers it, or its files do not open");
              }
              return true;
            });
  }

  /** Returns whether no copy is responsible for the shard, and its old contents are trusted. */
  public boolean canReopen(int shardIndex) {
    return !copies.containsKey(shardIndex)
        && !queuedShards.contains(shardIndex)
        && services.verification().getStatus(shardIndex) != ShardVerification.Status.UNVERIFIED;
  }

  /** Abandons all copies, and completes when none of them touches the store any more. */
  public CompletableFuture<Void> cancelCopies() {
    steps.cancelSteps();
    queuedShards.clear();
    CompletableFuture<?>[] cancellations =
        copies.values().stream().map(ShardCopy::cancel).toArray(CompletableFuture<?>[]::new);
    copies.clear();
    transfer.progress().clearShards();
    return CompletableFuture.allOf(cancellations);
  }

  private CompletableFuture<List<FileSample>> sampleShards() {
    return Futures.collectAll(
        IntStream.range(0, queuedShards.isEmpty() ? 0 : context.getMembership().shardCount())
            .mapToObj(context.store()::sampleReusableFiles)
            .toList());
  }

  private void recordShardSizes(List<FileSample> samples) {
    for (int shardIndex = 0; shardIndex < samples.size(); shardIndex++) {
      long sizeBytes = samples.get(shardIndex).totalBytes();
      if (queuedShards.contains(shardIndex)) {
        localLimits.setOldFileBytes(shardIndex, sizeBytes);
      } else if (!copies.containsKey(shardIndex)) {
        transfer.progress().addInstalledShard(shardIndex, sizeBytes);
      }
    }
  }

  private List<PartialSnapshot> loadPartialSnapshots() {
    List<PartialSnapshot> snapshots = new ArrayList<>();
    for (Path directory :
        transfer
            .getDisk()
            .listDirectory(getIncomingDirectory(context), "\\d+-" + Disk.UUID_PATTERN)) {
      PartialSnapshot.load(transfer.getDisk(), directory)
          .ifPresentOrElse(snapshots::add, () -> transfer.deleteDirectory(directory));
    }
    snapshots.sort(
        Comparator.comparing(
                (PartialSnapshot snapshot) -> snapshot.getManifest().cursor().position())
            .reversed());
    return snapshots;
  }

  private void resumeCopies(List<PartialSnapshot> snapshots) {
    hasLoadedPartialSnapshots = true;
    for (PartialSnapshot snapshot : snapshots) {
      SnapshotManifest manifest = snapshot.getManifest();
      if (queuedShards.remove(manifest.shardIndex())) {
        sources.extendCohortTo(manifest.cursor().position());
        transfer.progress().setEstimatedBytes(manifest.sourceStoreBytes());
        createCopy(manifest.shardIndex()).resume(snapshot);
      } else {
        transfer.deleteDirectory(snapshot.getDirectory());
      }
    }
    startQueuedCopies();
    startupPin.cancel();
  }

  private void startQueuedCopies() {
    while (!queuedShards.isEmpty()
        && copies.size() < MAX_COPY_COUNT
        && copies.entrySet().stream()
                .filter(entry -> isDownloading(entry.getKey(), entry.getValue()))
                .count()
            < MAX_DOWNLOAD_COUNT) {
      createCopy(queuedShards.remove()).start();
    }
    if (!isTicking && !copies.isEmpty()) {
      isTicking = true;

      tick();
    }
  }

  /** A shard with old files counts only once it is known to lack much. */
  private boolean isDownloading(int shardIndex, ShardCopy copy) {
    OptionalLong missingBytes = copy.getMissingBytes();
    return missingBytes.isEmpty()
        ? !localLimits.hasOldFiles(shardIndex)
        : missingBytes.getAsLong()
            > Math.min(
                NEARLY_DONE_CHUNK_COUNT * transfer.limits().chunkSizeBytes(),
                transfer.progress().getBytesPerSecond() / 4);
  }

  private void tick() {
    if (copies.isEmpty()) {
      isTicking = false;
      localLimits.clearWaitReasons();
      return;
    }
    transfer.loop().schedule(TICK_PERIOD, this::tick);

    if (transfer.hasElapsed(RETENTION_PERIOD, lastRetentionNanos)) {
      lastRetentionNanos = transfer.getNowNanos();
      sources.requestLogRetention(context.changeLog().getDurablePosition());
    }
    if (isLogReleaseDue) {
      isLogReleaseDue = false;
      copies.values().forEach(ShardCopy::releasePinnedLog);
    }
    if (localLimits.pollSpaceShortage() && !tryFreeSpaceWithoutDiscard()) {
      discardOldShardsForSpace();
    }
    startQueuedCopies();
  }

  /**
   * Reopens the lost shards that are intact, and suspends all repairs but one. Returns false if
   * nothing of that remains to be done.
   */
  private boolean tryFreeSpaceWithoutDiscard() {
    boolean canFreeSpace = !localLimits.areRepairsSerial() && !queuedShards.isEmpty();
    localLimits.serializeRepairs();
    List.copyOf(queuedShards).forEach(this::dequeueIfPinningLog);
    for (ShardCopy copy : listDownloadsBesideOldShards().stream().skip(1).toList()) {
      copy.suspendDownload();
      canFreeSpace = true;
    }
    for (Map.Entry<Integer, ShardCopy> entry : copies.entrySet()) {
      canFreeSpace |= requestReopening(entry.getKey(), entry.getValue());
      canFreeSpace |= entry.getValue().isInstalling();
    }
    return canFreeSpace;
  }

  /** A closed shard that can be reopened pins the whole log, and only its copy can release that. */
  private void dequeueIfPinningLog(int shardIndex) {
    steps.runStep(
        "look up the old shardIndex=" + shardIndex,
        () -> context.store().isShardRecoverable(shardIndex),
        isRecoverable -> {
          if (isRecoverable
              && context.store().findShardCursor(shardIndex).isEmpty()
              && queuedShards.remove(shardIndex)) {
            ShardCopy copy = createCopy(shardIndex);
            var _ = requestReopening(shardIndex, copy);
            copy.start();
          }
        });
  }

  /** A shard that is lost again soon after its reopening needs a copy, although its files open. */
  private boolean requestReopening(int shardIndex, ShardCopy copy) {
    FailedRepair repair = failedRepairs.get(shardIndex);
    return (repair == null || transfer.hasElapsed(MAX_REPAIR_BACKOFF, repair.endNanos()))
        && copy.requestReopening();
  }

  private void discardOldShardsForSpace() {
    List<ShardCopy> downloads = listDownloadsBesideOldShards();
    if (localLimits.isBlockedByOldShards() && !downloads.isEmpty()) {
      downloads.getFirst().discardOldShardForSpace();
      if (localLimits.needsSpaceOfLog()) {
        copies.values().forEach(ShardCopy::allowDiscardIfPinningLog);
      }
    }
  }

  /** The download with the fewest missing bytes comes first. */
  private List<ShardCopy> listDownloadsBesideOldShards() {
    return copies.values().stream()
        .filter(ShardCopy::isDownloadingBesideOldShard)
        .sorted(Comparator.comparingLong(copy -> copy.getMissingBytes().orElse(0)))
        .toList();
  }

  private ShardCopy createCopy(int shardIndex) {
    var copy =
        new ShardCopy(
            services,
            shardIndex,
            () -> {
              ShardCopy finished = copies.remove(shardIndex);
              if (finished != null && finished.wasInstalled()) {
                failedRepairs.remove(shardIndex);
              } else {
                recordFailedRepair(shardIndex);
              }
              localLimits.removeReplacement(shardIndex);
              localLimits.setOldFileBytes(shardIndex, 0);
              startQueuedCopies();
              onInstalled.accept(shardIndex);
            });
    copies.put(shardIndex, copy);
    return copy;
  }

  private void recordFailedRepair(int shardIndex) {
    FailedRepair previous = failedRepairs.get(shardIndex);
    Duration backoff =
        previous == null
            ? MIN_REPAIR_BACKOFF
            : Collections.min(List.of(previous.backoff().multipliedBy(2), MAX_REPAIR_BACKOFF));
    failedRepairs.put(shardIndex, new FailedRepair(transfer.getNowNanos(), backoff));
  }

  private final class JoiningNode implements ChunkScheduler.Receiver {
    @Override
    public int getReceiverId() {
      return context.localNode().getNodeId();
    }

    @Override
    public Optional<Address> findRelayAddress(int nodeId) {
      return context.getMembership().findMember(nodeId).map(Member::getPeerAddress);
    }

    @Override
    public List<Address> listOtherSourceAddresses(int sourceNodeId) {
      List<Member> others =
          context
              .listOtherServingMembers()
              .filter(member -> member.nodeId() != sourceNodeId)
              .toList();
      // Every commit needs the sequencer's uplink.
      int sequencerNodeId = context.getMembership().sequencerNodeId();
      return others.stream()
          .filter(member -> member.nodeId() != sequencerNodeId || others.size() == 1)
          .map(Member::getPeerAddress)
          .toList();
    }

    @Override
    public Optional<Address> findFallbackSourceAddress(int sourceNodeId) {
      int sequencerNodeId = context.getMembership().sequencerNodeId();
      return context
          .listOtherServingMembers()
          .filter(member -> member.nodeId() == sequencerNodeId && member.nodeId() != sourceNodeId)
          .map(Member::getPeerAddress)
          .findFirst();
    }

    @Override
    public long countJoinersOnSharedDisk() {
      List<Member> localMembers =
          context.getMembership().members().stream()
              .filter(member -> member.getPeerAddress().host().equals(context.ownAddress().host()))
              .toList();
      return localMembers.stream().anyMatch(Member::isServing)
          ? localMembers.stream().filter(Member::isJoining).count()
          : 0;
    }

    @Override
    public boolean isBlocked() {
      if (transfer.hasElapsed(CHECK_PERIOD, lastCheckNanos)) {
        lastCheckNanos = transfer.getNowNanos();
        copies.forEach(
            (shardIndex, copy) ->
                copy.getMissingBytes().ifPresent(_ -> localLimits.setOldFileBytes(shardIndex, 0)));
        isBlocked = !localLimits.checkLimits();
        isLogReleaseDue = localLimits.isBlockedByLog();
      }
      return isBlocked;
    }
  }
}
