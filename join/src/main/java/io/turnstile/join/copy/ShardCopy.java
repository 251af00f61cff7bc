package io.turnstile.join.copy;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.StepRunner;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Futures;
import io.turnstile.snapshot.CopyContext;
import io.turnstile.snapshot.CopyLimit;
import io.turnstile.snapshot.CopyProgress;
import io.turnstile.snapshot.SnapshotManifest;
import io.turnstile.snapshot.TransferContext;
import io.turnstile.snapshot.fetch.ChunkRelay;
import io.turnstile.snapshot.fetch.ChunkScheduler;
import io.turnstile.snapshot.fetch.Download;
import io.turnstile.snapshot.fetch.FileReuse;
import io.turnstile.snapshot.fetch.PartialSnapshot;
import io.turnstile.storage.ShardException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one shard: opens a snapshot or resumes one, reuses the files that this node already holds,
 * downloads the rest, and installs it. A local error repeats a step and discards nothing. If the
 * snapshot cannot be finished, the copy starts again with another, and keeps the complete files.
 *
 * <p>A trusted old shard stays until the installation, whatever the disk space; {@link
 * ShardReopener} can end the copy with it.
 */
final class ShardCopy {
  /** What the copies of all shards share. */
  record Services(
      CopyContext context,
      JoinProgress progress,
      SourceSelector sources,
      ChunkScheduler scheduler,
      ChunkRelay relay,
      FileReuse reuse,
      IncomingDirectory incoming,
      ShardTrust trust,
      LocalLimits localLimits) {}

  private enum State {
    /** The copies beside other old shards need the free disk space. */
    AWAITING_ADMISSION,
    /** Opens a snapshot, and finds the local files. */
    PREPARING,
    DOWNLOADING,
    /** The source does not answer, or the log lacks its snapshot's cursor; sources are sought. */
    STALLED,
    INSTALLING,
    /** The store has lost the shard before its installation was reported. */
    LOST_WHILE_INSTALLING
  }

  private static final Logger logger = LoggerFactory.getLogger(ShardCopy.class);
  private static final Duration LOCAL_ERROR_DELAY = Duration.ofSeconds(1);
  private static final Duration FAILED_SOURCE_DELAY = Duration.ofSeconds(2);

  /** A snapshot whose cursor the log does not reach in this time can be of a discarded history. */
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(30);

  private final Services services;
  private final CopyContext context;
  private final TransferContext transfer;
  private final int shardIndex;
  private final Runnable onInstalled;
  private final StepRunner steps;
  private final SourceAvailability availability;
  private final CopyLogPin pin;
  private final CopyDirectory directory;

  /** Non-null if {@code state} is neither {@code AWAITING_ADMISSION} nor {@code PREPARING}. */
  private @Nullable Download download;

  /** The size of the old shard and its spare files when the copy began. */
  private final long oldFileBytes;

  /** Of all snapshots of this copy, except those that the store rejected as stale. */
  private int installationFailureCount;

  /** Whether the store kept the old shard when it last linked files. */
  private boolean hasOldShard;

  /** Once set, no step runs, and {@code pin} and the admission are released. */
  private boolean isCancelled;

  private State state = State.PREPARING;

  ShardCopy(Services services, int shardIndex, Runnable onInstalled) {
    this.services = services;
    this.shardIndex = shardIndex;
    this.onInstalled = onInstalled;
    context = services.context();
    transfer = context.transfer();
    oldFileBytes = services.localLimits().getOldFileBytes(shardIndex);
    availability = new SourceAvailability(transfer, services.sources(), shardIndex);
    steps = new StepRunner(transfer.loop(), _ -> false);
    pin = new CopyLogPin(context.changeLog());
    directory = new CopyDirectory(services, shardIndex, steps);
  }

  void start() {
    long startNanos = transfer.getNowNanos();
    steps.runStep(
        "open a snapshot of shardIndex=" + shardIndex,
        () -> {
          if ((oldFileBytes > 0 || services.localLimits().areRepairsSerial())
              && services.trust().isTrusted(shardIndex)
              && !services.localLimits().tryAddReplacement(shardIndex, oldFileBytes)) {
            state = State.AWAITING_ADMISSION;
            return CompletableFuture.failedFuture(
                new IllegalStateException("the copies of other shards need the free disk space"));
          }
          state = State.PREPARING;
          return openSnapshot()
              .whenCompleteAsync(
                  (_, failure) -> recordOpenResult(startNanos, failure), transfer.loop());
        },
        this::createSnapshot);
  }

  boolean lacksSource() {
    return availability.lacksSource();
  }

  long getOldFileBytes() {
    return oldFileBytes;
  }

  boolean isAwaitingAdmission() {
    return state == State.AWAITING_ADMISSION;
  }

  boolean isDownloadingBesideOldShard() {
    return hasOldShard && state == State.DOWNLOADING;
  }

  boolean isInstalling() {
    return state == State.INSTALLING || state == State.LOST_WHILE_INSTALLING;
  }

  /** Deletes the download, and waits for a new admission. */
  void suspendDownload() {
    resetProgress(Objects.requireNonNull(download).getManifest());
    deleteDownload();
    services.localLimits().setOldFileBytes(shardIndex, oldFileBytes);
    services.localLimits().removeReplacement(shardIndex);
    restart("the copy of another shard needs the disk space of its download");
  }

  private void recordOpenResult(long startNanos, @Nullable Throwable failure) {
    if (isCancelled) {
      return;
    }
    availability.recordOpening(startNanos, failure);
    if (failure != null) {
      // Otherwise a shard without a source would keep the other repairs from their admission.
      services.localLimits().removeReplacement(shardIndex);
    }
  }

  /**
   * Continues with a new snapshot if the present one keeps log segments from being purged. Its
   * complete files are reused.
   */
  void releasePinnedLog() {
    if (isAwaitingAdmission()) {
      pin.releaseLog();
    }
    if (download != null && !isInstalling() && pin.tryReleaseSegments(download.getManifest())) {
      restart("the log since its snapshot takes the disk space that the copy needs");
    }
  }

  void resume(PartialSnapshot partial) {
    directory.adoptSnapshot(partial);
    if (!pin.isWithinLog(partial.getManifest())) {
      restart("the change log no longer continues from its snapshot");
      return;
    }
    collectContents(
        partial,
        contents -> {
          logger.info(
              "Resuming shardIndex={} with storedChunkCount={}",
              shardIndex,
              contents.getStoredChunkCount());
          startDownload(partial, contents);
        });
  }

  /** Returns the bytes that are still to be fetched, or empty until they are known. */
  OptionalLong getMissingBytes() {
    return download == null
        ? OptionalLong.empty()
        : OptionalLong.of(state == State.STALLED ? 0 : download.getMissingBytes());
  }

  /**
   * The store lost this shard, which can be the copy whose installation is about to be reported.
   */
  void handleShardLost() {
    if (state == State.INSTALLING) {
      state = State.LOST_WHILE_INSTALLING;
    }
  }

  /** Completes when the copy no longer touches the store. */
  CompletableFuture<?> cancel() {
    isCancelled = true;
    abandonSnapshot();
    pin.cancel();
    services.localLimits().removeReplacement(shardIndex);
    return directory.waitUntilIdle();
  }

  /** Like {@link #cancel}, but keeps no downloaded file, because the old shard is used again. */
  void abort() {
    deleteDownload();
    var _ = cancel();
  }

  private void deleteDownload() {
    stopDownload();
    directory.deleteSnapshot();
  }

  private CompletableFuture<SnapshotManifest> openSnapshot() {
    // The choice of a source depends on the files that an abandoned snapshot leaves.
    return directory
        .waitUntilIdle()
        .thenComposeAsync(
            _ -> services.sources().openSnapshot(shardIndex, pin.getMinimumSnapshotPosition()),
            transfer.loop())
        .thenApply(
            manifest -> {
              if (manifest.shardIndex() != shardIndex || !pin.isWithinLog(manifest)) {
                throw new IllegalStateException(
                    "the change log does not continue from snapshot cursor=" + manifest.cursor());
              }
              return manifest;
            });
  }

  /** Repeats {@code search} in {@link State#STALLED}, until it succeeds. */
  private void runSourceSearch(
      String description,
      Supplier<CompletableFuture<Boolean>> search,
      Consumer<Boolean> onSuccess) {
    long startNanos = transfer.getNowNanos();
    steps.runStep(
        description,
        () ->
            search
                .get()
                .whenCompleteAsync(
                    (_, failure) -> availability.recordSearch(startNanos, failure),
                    transfer.loop()),
        onSuccess);
  }

  private void resetProgress(SnapshotManifest manifest) {
    transfer
        .progress()
        .setShard(
            shardIndex,
            new CopyProgress.Shard(manifest.sourceNodeId(), 0, 0, 0, manifest.getSizeBytes()));
  }

  private void createSnapshot(SnapshotManifest manifest) {
    transfer.progress().setEstimatedBytes(manifest.sourceStoreBytes());
    resetProgress(manifest);
    directory.createSnapshot(manifest, this::prepareDownload);
  }

  private void prepareDownload(PartialSnapshot partial) {
    collectContents(partial, contents -> startDownload(partial, contents));
  }

  private void collectContents(PartialSnapshot partial, Consumer<PartialSnapshot.Contents> next) {
    directory.collectContents(
        partial,
        contents ->
            directory.checkOldShard(
                isRecoverable -> {
                  hasOldShard = isRecoverable;
                  if (isRecoverable) {
                    services.localLimits().addReplacement(shardIndex, oldFileBytes);
                  } else {
                    services.localLimits().removeReplacement(shardIndex);
                  }
                  next.accept(contents);
                }));
  }

  private void startDownload(PartialSnapshot partial, PartialSnapshot.Contents contents) {
    pin.moveToSnapshot(partial.getManifest());
    availability.recordSource();
    // The contents include the reused files. This precedes the download's first space check.
    services.localLimits().setOldFileBytes(shardIndex, 0);
    Download started =
        services
            .scheduler()
            .startDownload(partial, contents, () -> replaceStalledSnapshot(partial.getManifest()));
    download = started;
    state = State.DOWNLOADING;
    services.relay().addDownload(started);
    steps.runStep(
        "download shardIndex=" + shardIndex,
        () -> captureFailure(started.getCompletion()),
        failure ->
            failure.ifPresentOrElse(
                cause -> retryDownload(partial, cause), () -> installOnceLogged(started)));
  }

  /**
   * Gives up a snapshot only once some node offers a replacement and the source still does not
   * answer, so that a joiner that was cut off from everything loses no progress.
   */
  private void replaceStalledSnapshot(SnapshotManifest stalled) {
    if (state == State.STALLED) {
      return;
    }
    state = State.STALLED;
    if (download != null && download.isUndeliverable()) {
      replaceUndeliveringSource(download);
      return;
    }

    runSourceSearch(
        "replace the snapshot of shardIndex=" + shardIndex,
        () -> services.sources().findAvailableSource(shardIndex),
        _ ->
            steps.runStep(
                "check the lease",
                () -> services.sources().hasLease(stalled),
                hasLease -> {
                  state = State.DOWNLOADING;
                  if (!hasLease) {
                    replaceFailedSnapshot(
                        "sourceNodeId="
                            + stalled.sourceNodeId()
                            + " is unreachable or ended the lease");
                  }
                }));
  }

  /** The download goes on meanwhile, and its source is kept if it recovers. */
  private void replaceUndeliveringSource(Download stalled) {
    int sourceNodeId = stalled.getManifest().sourceNodeId();
    String reason = "sourceNodeId=" + sourceNodeId + " answers, but sends no intact chunk";
    runSourceSearch(
        "replace the source of shardIndex=" + shardIndex,
        () -> {
          if (!stalled.isUndeliverable()) {
            return CompletableFuture.completedFuture(false);
          }
          transfer
              .progress()
              .setWaitReason(
                  CopyLimit.SOURCE_UNAVAILABLE,
                  reason + " of shardIndex=" + shardIndex + "; waiting for another source");
          return services.sources().findOtherSource(shardIndex, sourceNodeId);
        },
        hasOtherSource -> {
          state = State.DOWNLOADING;
          transfer.progress().clearWaitReason(CopyLimit.SOURCE_UNAVAILABLE);
          if (hasOtherSource && stalled.isUndeliverable()) {
            services.sources().avoidUndeliveringSource(sourceNodeId);
            replaceFailedSnapshot(reason);
          }
        });
  }

  /** Without its sources, a copy that is ahead of the log is unusable, unlike the old shard. */
  private void installOnceLogged(Download complete) {
    LogPosition position = complete.getManifest().cursor().position();
    if (!mustWaitForLog(position)) {
      install(complete);
      return;
    }
    steps.cancelSteps();
    state = State.STALLED;
    long startNanos = transfer.getNowNanos();
    LogPosition startPosition = pin.getLogEnd();
    runSourceSearch(
        "install shardIndex=" + shardIndex,
        () ->
            context
                .store()
                .isShardRecoverable(shardIndex)
                .thenComposeAsync(
                    isRecoverable -> {
                      hasOldShard = isRecoverable;
                      return checkLogWait(position, startNanos);
                    },
                    transfer.loop()),
        canInstall -> {
          if (canInstall || pin.getLogEnd().isAfter(startPosition)) {
            installOnceLogged(complete);
          } else {
            replaceFailedSnapshot(describeLogWait(position));
          }
        });
  }

  /** Completes with true when the wait is over and false at its timeout, and fails until then. */
  private CompletableFuture<Boolean> checkLogWait(LogPosition position, long startNanos) {
    if (!mustWaitForLog(position)) {
      return CompletableFuture.completedFuture(true);
    }
    Optional<String> appendPause = context.changeLog().findAppendPause();
    appendPause.ifPresent(services.localLimits()::reportShortage);
    return services
        .sources()
        .findAvailableSource(shardIndex)
        .thenCompose(
            _ ->
                appendPause.isEmpty() && transfer.hasElapsed(LOG_TIMEOUT, startNanos)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(
                        new IllegalStateException(describeLogWait(position))));
  }

  private boolean mustWaitForLog(LogPosition position) {
    return hasOldShard && pin.getLogEnd().isBefore(position);
  }

  private static String describeLogWait(LogPosition position) {
    return "the change log has not reached its snapshot's position=" + position;
  }

  private void install(Download complete) {
    steps.cancelSteps();
    state = State.INSTALLING;
    CompletableFuture<Void> installation = directory.installSnapshot(complete.getSnapshot());
    steps.runStep(
        "install shardIndex=" + shardIndex,
        () -> captureFailure(installation),
        failure -> {
          if (failure.isPresent()) {
            handleInstallationFailure(complete, failure.get());
          } else if (state == State.LOST_WHILE_INSTALLING) {
            restart("the store lost it during installation");
          } else {
            finish(complete);
          }
        });
  }

  private void finish(Download installed) {
    SnapshotManifest manifest = installed.getManifest();
    logger.info(
        "Installed shardIndex={} with sizeBytes={} at position={} from sourceNodeId={} copyLimit={}",
        shardIndex,
        manifest.getSizeBytes(),
        manifest.cursor().position(),
        manifest.sourceNodeId(),
        transfer.progress().getSummary().limit());
    transfer.progress().clearWaitReason(CopyLimit.DISK_ERROR);
    transfer.progress().clearWaitReason(CopyLimit.SOURCE_UNAVAILABLE);
    pin.cancel();
    services.relay().retainInstalled(installed);
    services.sources().recordInstallation(manifest);

    onInstalled.run();
  }

  /** The source is at fault only if every chunk on this disk still matches its checksum. */
  private void handleInstallationFailure(Download complete, Throwable failure) {
    if (failure instanceof ShardException cause && cause.getKind() == ShardException.Kind.STALE) {
      services.sources().rejectSnapshot(complete.getManifest());
      replaceFailedSnapshot(String.valueOf(failure.getMessage()));
      return;
    }
    PartialSnapshot partial = complete.getSnapshot();
    boolean isDamage =
        failure instanceof ShardException shardFailure
            && shardFailure.getKind() == ShardException.Kind.DAMAGED;
    // Any error can come from one unreadable file, so every second attempt reads them all.
    if (++installationFailureCount % 2 == 1 && !isDamage) {
      retryDownload(partial, failure);
      return;
    }
    int chunkCount = complete.getContents().getStoredChunkCount();
    stopDownload();
    directory.verifyChunks(
        partial,
        contents -> {
          if (contents.getStoredChunkCount() < chunkCount) {
            logger.warn(
                "Chunks of shardIndex={} were damaged on this disk: {}",
                shardIndex,
                failure.toString());
            startDownload(partial, contents);
          } else if (!isDamage) {
            retryDownload(partial, failure);
          } else {
            services.sources().rejectSnapshot(partial.getManifest());
            replaceFailedSnapshot(
                "the snapshot of sourceNodeId="
                    + partial.getManifest().sourceNodeId()
                    + " could not be installed: "
                    + failure);
          }
        });
  }

  /** Continues with the chunks that are intact after a local error. */
  private void retryDownload(PartialSnapshot partial, Throwable failure) {
    directory.reportLocalError("store shardIndex=" + shardIndex, failure);
    stopDownload();
    var delay = new CompletableFuture<Boolean>();
    transfer.loop().schedule(LOCAL_ERROR_DELAY, () -> delay.complete(true));
    steps.runStep("wait after a local error", () -> delay, _ -> prepareDownload(partial));
  }

  private void replaceFailedSnapshot(String reason) {
    availability.recordFailedSnapshot();
    restart(reason);
  }

  private void restart(String reason) {
    services.progress().recordRestart("shardIndex=" + shardIndex + ": " + reason);
    abandonSnapshot();
    if (availability.lacksSource()) {
      // Each snapshot flushes its source, whose compaction can then meet the same damage.
      steps.runStepAfter(FAILED_SOURCE_DELAY, this::start);
    } else {
      start();
    }
  }

  private void stopDownload() {
    steps.cancelSteps();
    state = State.PREPARING;
    if (download != null) {
      download.cancel();
      services.relay().removeDownload(download);
      download = null;
    }
  }

  private void abandonSnapshot() {
    Optional<PartialSnapshot.Contents> knownContents =
        Optional.ofNullable(download).map(Download::getContents);
    stopDownload();
    directory.abandonSnapshot(knownContents);
  }

  private static CompletableFuture<Optional<Throwable>> captureFailure(
      CompletableFuture<?> future) {
    return future.handle((_, failure) -> Optional.ofNullable(failure).map(Futures::unwrapFailure));
  }
}
