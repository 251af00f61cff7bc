package io.turnstile.join.copy;

import io.turnstile.snapshot.TransferContext;
import io.turnstile.storage.Store;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns a lost shard to its old files if its copy cannot proceed. It runs beside the copy, and
 * also while that is queued or waits for a sequencer. Confined to the lifecycle's event loop.
 *
 * <ul>
 *   <li>If no node delivers the shard, any files that open are used, because the errors can have
 *       hit all nodes, and damage fails only the reads that need it.
 *   <li>If the disk cannot hold the copy, only intact files are used.
 * </ul>
 */
final class ShardReopener {
  private static final Logger logger = LoggerFactory.getLogger(ShardReopener.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ShardCopy.Services services;
  private final RepairBackoff backoff;
  private final TransferContext transfer;
  private final int shardIndex;
  private final Supplier<Optional<ShardCopy>> findCopy;
  private final Runnable onReopened;

  /** A reopening counts only if this has not changed since it began. */
  private int lossCount;

  private boolean isStopped;

  /** {@code onReopened} runs at most once, and never while the shard's copy is being installed. */
  ShardReopener(
      ShardCopy.Services services,
      RepairBackoff backoff,
      int shardIndex,
      Supplier<Optional<ShardCopy>> findCopy,
      Runnable onReopened) {
    this.services = services;
    this.backoff = backoff;
    this.shardIndex = shardIndex;
    this.findCopy = findCopy;
    this.onReopened = onReopened;
    transfer = services.context().transfer();
  }

  void start() {
    transfer.loop().schedule(SourceAvailability.MIN_SEARCH_DURATION, this::checkCopy);
  }

  void stop() {
    isStopped = true;
  }

  void handleShardLost() {
    lossCount++;
  }

  private void checkCopy() {
    if (isStopped) {
      return;
    }
    int expectedLossCount = lossCount;
    transfer
        .loop()
        .onCompletion(
            checkForMissingSource().thenComposeAsync(this::tryReopen, transfer.loop()),
            isOpen -> {
              if (isOpen && lossCount == expectedLossCount && mayUseOldFiles()) {
                logger.info(
                    "Using the old files of shardIndex={} again, because no other node offers it, or its copy lacks disk space",
                    shardIndex);
                onReopened.run();
              } else {
                scheduleCheck();
              }
            },
            _ -> scheduleCheck());
  }

  private void scheduleCheck() {
    transfer.loop().schedule(CHECK_INTERVAL, this::checkCopy);
  }

  private CompletableFuture<Boolean> checkForMissingSource() {
    return findCopy
        .get()
        .filter(copy -> !copy.isAwaitingAdmission())
        .map(copy -> CompletableFuture.completedFuture(copy.lacksSource()))
        .orElseGet(
            () ->
                services
                    .sources()
                    .findAvailableSource(shardIndex)
                    .handle((_, failure) -> failure != null));
  }

  private CompletableFuture<Boolean> tryReopen(boolean lacksSource) {
    Store store = services.context().store();
    if (mayUseOldFiles() && lacksSource) {
      return store.tryReopenShard(shardIndex);
    }
    return mayUseOldFiles()
            && services.localLimits().hasLastingShortage()
            && !backoff.wasRecentlyReopened(shardIndex)
        ? store.tryReopenIntactShard(shardIndex)
        : CompletableFuture.completedFuture(false);
  }

  private boolean mayUseOldFiles() {
    return !isStopped
        && services.trust().isTrusted(shardIndex)
        && findCopy.get().filter(ShardCopy::isInstalling).isEmpty();
  }
}
