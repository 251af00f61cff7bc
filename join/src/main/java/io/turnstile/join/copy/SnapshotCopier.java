package io.turnstile.join.copy;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.StepRunner;
import io.turnstile.log.Cursor;
import io.turnstile.log.Member;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.SnapshotProtocol.GroupId;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.ChunkRelay;
import io.turnstile.snapshot.fetch.ChunkScheduler;
import io.turnstile.snapshot.fetch.FileReuse;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.storage.FileSample;
import io.turnstile.transport.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Decides which shards of one generation are in flight. Used on the lifecycle's event loop. */
public final class SnapshotCopier {
  /** What the copiers of all generations share. */
  record SharedParts(
      JoinProgress progress,
      PeerShards peerShards,
      ChunkRelay relay,
      IncomingDirectory incoming,
      RepairBackoff backoff) {}

  /**
   * Few shards are in flight, so that a lease and a shard's backlog last only a part of the copy.
   */
  private static final int MAX_DOWNLOAD_COUNT = 4;

  /** Includes the shards whose download is nearly or fully done. */
  private static final int MAX_COPY_COUNT = 8;

  /** A shard with less left makes way for the next, whose checkpoint takes about as long. */
  private static final long NEARLY_DONE_CHUNK_COUNT = 16;

  private static final Duration TICK_PERIOD = Duration.ofMillis(50);

  /** The period of the descriptor check, and of the release of a log that blocks the copy. */
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  private static final Duration RETENTION_PERIOD = Duration.ofSeconds(1);

  private final CopyContext context;
  private final TransferContext transfer;
  private final RepairBackoff backoff;
  private final SourceSelector sources;
  private final ShardCopy.Services services;

  private final LocalLimits localLimits;
  private final StepRunner steps;

  /** The shards that wait for a copy. None of them is in {@link #copies}. */
  private final Deque<Integer> queuedShards = new ArrayDeque<>();

  private final Map<Integer, ShardCopy> copies = new TreeMap<>();

  /** Of the trusted shards that are lost, whether their copies run, are queued or cannot start. */
  private final Map<Integer, ShardReopener> reopeners = new TreeMap<>();

  private IntConsumer onInstalled = _ -> {};

  /** Whether a call of {@link #tick} is scheduled; true whenever {@link #copies} is not empty. */
  private boolean isTicking;

  private boolean hasFreeDescriptors;

  /** Set if only the pinned log keeps the copy from fitting, until the next tick releases it. */
  private boolean isLogReleaseDue;

  private long lastCheckNanos;
  private long lastRetentionNanos;

  /** The shards before this one are copied last, so that this node shares the open snapshots. */
  private int firstShardIndex;

  /** Changes only while no copy runs. */
  private GroupId groupId = new GroupId("", 0);

  /** {@code predecessor} is the live generation, if {@code context} is that of its successor. */
  SnapshotCopier(
      CopyContext context, SharedParts parts, ShardTrust trust, Optional<CopyContext> predecessor) {
    this.context = context;
    transfer = context.transfer();
    backoff = parts.backoff();
    var reuse = new FileReuse(transfer, context.store(), predecessor.map(CopyContext::store));
    sources = new SourceSelector(context, parts.peerShards(), reuse);
    localLimits = new LocalLimits(context, predecessor);
    services =
        new ShardCopy.Services(
            context,
            parts.progress(),
            sources,
            new ChunkScheduler(transfer, new JoiningNode()),
            parts.relay(),
            reuse,
            parts.incoming(),
            trust,
            localLimits);
    steps = new StepRunner(transfer.loop(), _ -> false);
    lastCheckNanos = transfer.getNowNanos() - CHECK_PERIOD.toNanos();
    lastRetentionNanos = transfer.getNowNanos() - RETENTION_PERIOD.toNanos();
  }

  /** Sets what learns of each shard that is installed, or open again with its old files. */
  public void setInstallationListener(IntConsumer listener) {
    onInstalled = listener;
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

  /** Must precede {@link #copyShards} for a shard that the store has reported lost. */
  public void handleShardLost(int shardIndex) {
    Optional.ofNullable(reopeners.get(shardIndex)).ifPresent(ShardReopener::handleShardLost);
    Optional.ofNullable(copies.get(shardIndex)).ifPresent(ShardCopy::handleShardLost);
  }

  /** The shard's source can have the wrong digest itself, so the next copy prefers another. */
  public void handleDigestMismatch(int shardIndex) {
    sources.avoidInstalledSource(shardIndex);
  }

  /** Copies those of {@code shardIndexes} that are not being copied already. */
  public void copyShards(List<Integer> shardIndexes) {
    sources.extendCohortTo(context.getMembership().position());
    if (copies.isEmpty()) {
      groupId = JoinerGroups.chooseGroup(context.getMembership(), context.localNode().getNodeId());
    }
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
          steps.runStep(
              "load partial snapshots",
              services.incoming()::loadEarlierDownloads,
              this::resumeCopies);
        });
  }

  /**
   * Lets those of the lost {@code shardIndexes} that are trusted return to their old files, if
   * their copies cannot proceed. It can precede {@link #copyShards}, which can need a sequencer.
   */
  public void enableReopening(List<Integer> shardIndexes) {
    for (int shardIndex : shardIndexes) {
      if (services.trust().isTrusted(shardIndex) && !reopeners.containsKey(shardIndex)) {
        var reopener =
            new ShardReopener(
                services,
                backoff,
                shardIndex,
                () -> Optional.ofNullable(copies.get(shardIndex)),
                () -> finishWithOldFiles(shardIndex));
        reopeners.put(shardIndex, reopener);
        reopener.start();
      }
    }
  }

  /**
   * Ends the pin for the downloads of an earlier process, if there are none. Requires that no shard
   * is missing. Unlike {@link #copyShards}, it can precede the node's registration.
   */
  public CompletableFuture<Void> unpinLogWithoutDownloads() {
    return services.incoming().unpinLogIfEmpty();
  }

  /** Returns whether no copy runs or is queued. */
  public boolean isIdle() {
    return copies.isEmpty() && queuedShards.isEmpty();
  }

  /** Abandons all copies, and completes when none of them touches the store any more. */
  public CompletableFuture<Void> cancelCopies() {
    steps.cancelSteps();
    queuedShards.clear();
    reopeners.values().forEach(ShardReopener::stop);
    reopeners.clear();
    localLimits.clearWaitReasons();
    CompletableFuture<?>[] cancellations =
        copies.values().stream().map(ShardCopy::cancel).toArray(CompletableFuture<?>[]::new);
    copies.clear();
    transfer.progress().clearShards();
    return CompletableFuture.allOf(cancellations);
  }

  private CompletableFuture<List<FileSample>> sampleShards() {
    return Futures.collectAll(
        IntStream.range(0, queuedShards.isEmpty() ? 0 : context.getMembership().shardCount())
            .mapToObj(services.reuse()::sampleFiles)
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

  private void resumeCopies(List<PartialSnapshot> snapshots) {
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
    services.incoming().markEarlierDownloadsClaimed();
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
    // The next shard takes about a quarter of a second to open, and must be open by then.
    long leadBytes = transfer.progress().getBytesPerSecond() / 4;
    long nearlyDoneBytes =
        Math.clamp(
            NEARLY_DONE_CHUNK_COUNT * transfer.limits().chunkSizeBytes(),
            leadBytes / MAX_DOWNLOAD_COUNT,
            leadBytes);
    return missingBytes.isEmpty()
        ? !localLimits.hasOldFiles(shardIndex)
        : missingBytes.getAsLong() > nearlyDoneBytes;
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
    if (localLimits.hasLastingShortage()) {
      localLimits.serializeRepairs();
      listDownloadsBesideOldShards().stream().skip(1).forEach(ShardCopy::suspendDownload);
    }
    startQueuedCopies();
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
              backoff.recordSuccess(shardIndex);
              finishShard(shardIndex);
            });
    copies.put(shardIndex, copy);
    return copy;
  }

  private void finishWithOldFiles(int shardIndex) {
    Optional<ShardCopy> copy = Optional.ofNullable(copies.get(shardIndex));
    long sizeBytes =
        copy.map(ShardCopy::getOldFileBytes).orElse(localLimits.getOldFileBytes(shardIndex));
    copy.ifPresent(ShardCopy::abort);
    queuedShards.remove(shardIndex);
    backoff.recordFailure(shardIndex);
    transfer.progress().clearWaitReason(CopyLimit.DISK_ERROR);
    transfer.progress().setShard(shardIndex, new CopyProgress.Shard(0, sizeBytes, 0, 0, sizeBytes));
    finishShard(shardIndex);
  }

  private void finishShard(int shardIndex) {
    copies.remove(shardIndex);
    Optional.ofNullable(reopeners.remove(shardIndex)).ifPresent(ShardReopener::stop);
    localLimits.removeReplacement(shardIndex);
    localLimits.setOldFileBytes(shardIndex, 0);
    startQueuedCopies();
    onInstalled.accept(shardIndex);
  }

  private final class JoiningNode implements ChunkScheduler.Receiver {
    @Override
    public int getReceiverId() {
      return context.localNode().getNodeId();
    }

    @Override
    public GroupId getGroupId() {
      return groupId;
    }

    @Override
    public List<ChunkScheduler.Peer> listPeers(SnapshotManifest manifest) {
      return JoinerGroups.samplePeers(
          context.getMembership(),
          getReceiverId(),
          manifest.cursor().position(),
          transfer.environment().getRandom());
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
    public boolean hasOtherJoiners() {
      return context.getMembership().members().stream()
          .anyMatch(member -> member.isJoining() && member.nodeId() != getReceiverId());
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
      // Never cached: a fast copy writes more than the disk's reserve in one CHECK_PERIOD.
      boolean hasDiskSpace = localLimits.checkDiskSpace();
      if (transfer.hasElapsed(CHECK_PERIOD, lastCheckNanos)) {
        lastCheckNanos = transfer.getNowNanos();
        hasFreeDescriptors = localLimits.checkDescriptors();
        isLogReleaseDue = localLimits.isBlockedByLog();
      }
      return !hasDiskSpace || !hasFreeDescriptors;
    }
  }
}
