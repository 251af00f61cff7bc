package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Clock;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes a store's shards, attaches the open ones to its {@link Applier}, and remembers
 * which failed ones may be reopened. The event loop owns all state.
 */
final class ShardLifecycle {
  private static final Logger logger = LoggerFactory.getLogger(ShardLifecycle.class);
  private static final Duration OPEN_RETRY_DELAY = Duration.ofSeconds(1);

  /** A shard with a second device error within this time is copied again instead of reopened. */
  private static final Duration MIN_REOPEN_INTERVAL = Duration.ofMinutes(1);

  private static final Duration LOST_SHARD_RETRY_INTERVAL = Duration.ofSeconds(5);

  /**
   * {@code pin} keeps the log from which the shard continues, should its errors end. {@code
   * lastState} is empty if the shard was lost while it was being opened.
   */
  private record LostShard(
      ChangeLog.Pin pin,
      Optional<ShardState> lastState,
      boolean hasCompactionFailed,
      long lastAttemptNanos) {}

  private record FailedShard(Shard shard, ShardException failure) {
    void close() {
      shard.getInventory().suspectCauses(failure);
      shard.close();
    }

    boolean hasCompactionFailed() {
      try {
        return failure.getKind() == ShardException.Kind.DAMAGED
            && shard.getEngine().hasBackgroundError();
      } catch (ShardException e) {
        return false;
      }
    }
  }

  private final Clock clock;
  private final ChangeLog changeLog;
  private final ShardOperations operations;
  private final EventLoop eventLoop;
  private final Executor workers;
  private final ShardDirectories directories;
  private final ShardLoader loader;
  private final DamageReporter damage;
  private final Applier applier;
  private final Map<Integer, Long> reopenNanosByShard = new TreeMap<>();

  /** The shards that are detached and still open. The first operation on one closes it. */
  private final Map<Integer, FailedShard> failedShards = new TreeMap<>();

  /** The closed shards that {@link #reopenLostShard} may open. */
  private final Map<Integer, LostShard> lostShards = new TreeMap<>();

  /** 0 until the store is opened. */
  private int openShardCount;

  private volatile boolean isServing;

  ShardLifecycle(
      FileContext context,
      ChangeLog changeLog,
      ShardOperations operations,
      ShardDirectories directories,
      ShardLoader loader,
      DamageReporter damage) {
    clock = context.clock();
    this.changeLog = changeLog;
    this.operations = operations;
    eventLoop = operations.getEventLoop();
    workers = operations.getWorkers();
    this.directories = directories;
    this.loader = loader;
    this.damage = damage;
    applier =
        new Applier(
            context.environment(),
            eventLoop,
            changeLog,
            context.engineFactory(),
            context.tuning(),
            this::closeFailedShard,
            damage::reportReadDamage);
  }

  Applier getApplier() {
    return applier;
  }

  void markOpen(int shardCount) {
    if (openShardCount != 0) {
      throw new IllegalStateException("the store is already open");
    }
    openShardCount = shardCount;
  }

  int getShardCount() {
    if (openShardCount == 0) {
      throw new IllegalStateException("the store is not open");
    }
    return openShardCount;
  }

  /** Any thread may call it. */
  boolean isServing() {
    return isServing;
  }

  void setServing(boolean shouldServe) {
    isServing = shouldServe;
    applier.getShards().forEach(shard -> shard.getEngine().setServing(shouldServe));
  }

  /** Returns the failure of a shard whose engine stays open until the next operation. */
  Optional<ShardException> findFailure(int shardIndex) {
    return Optional.ofNullable(failedShards.get(shardIndex)).map(FailedShard::failure);
  }

  /** See {@link Store#tryReopenIntactShard}. */
  CompletableFuture<Boolean> reopenIntactShard(int shardIndex) {
    LostShard lost = lostShards.get(shardIndex);
    return lost == null || lost.hasCompactionFailed()
        ? CompletableFuture.completedFuture(false)
        : reopenLostShard(shardIndex);
  }

  /** Opens all shards after {@code precondition}, and returns the indexes of the absent ones. */
  CompletableFuture<List<Integer>> recoverShards(
      boolean shouldVerify, CompletableFuture<Void> precondition) {
    // Purging must wait until every shard has its own pin.
    ChangeLog.Pin pin = changeLog.createPin(LogPosition.ZERO);
    Set<Integer> absentIndexes = new TreeSet<>();
    CompletableFuture<Void> start = precondition.thenRun(directories::resumeDeletions);
    return operations
        .runForEachShard(
            getShardCount(),
            index ->
                start.thenComposeAsync(
                    _ -> recoverShard(index, shouldVerify, absentIndexes::add), eventLoop))
        .whenComplete((_, _) -> pin.cancel())
        .thenApply(_ -> List.copyOf(absentIndexes));
  }

  void allowReopen(int shardIndex) {
    lostShards.computeIfAbsent(
        shardIndex,
        _ ->
            new LostShard(
                changeLog.createPin(LogPosition.ZERO),
                findLastState(shardIndex),
                Optional.ofNullable(failedShards.get(shardIndex))
                    .filter(FailedShard::hasCompactionFailed)
                    .isPresent(),
                clock.getMonotonicNanos()));
  }

  /** Returns whether the shard is open or may be reopened, so that a copy must keep its files. */
  boolean isRecoverable(int shardIndex) {
    FailedShard failedShard = failedShards.get(shardIndex);
    return failedShard != null
        ? failedShard.failure().getKind() != ShardException.Kind.STALE
        : lostShards.containsKey(shardIndex) || findOpenShard(shardIndex).isPresent();
  }

  Optional<ShardState> findLastState(int shardIndex) {
    return findOpenShard(shardIndex)
        .or(() -> Optional.ofNullable(failedShards.get(shardIndex)).map(FailedShard::shard))
        .map(Shard::getState)
        .or(() -> Optional.ofNullable(lostShards.get(shardIndex)).flatMap(LostShard::lastState));
  }

  CompletableFuture<Boolean> reopenLostShard(int shardIndex) {
    if (findOpenShard(shardIndex).filter(Shard::isCursorConfirmed).isPresent()) {
      // As after an open, the files of abandoned downloads are obsolete.
      return operations
          .runOnWorker(() -> directories.deleteSpareFiles(shardIndex))
          .handle((_, _) -> true);
    }
    LostShard lost = lostShards.get(shardIndex);
    long nowNanos = clock.getMonotonicNanos();
    if (lost == null || nowNanos - lost.lastAttemptNanos() < LOST_SHARD_RETRY_INTERVAL.toNanos()) {
      return CompletableFuture.completedFuture(false);
    }
    lostShards.put(
        shardIndex,
        new LostShard(lost.pin(), lost.lastState(), lost.hasCompactionFailed(), nowNanos));
    int shardCount = getShardCount();
    return CompletableFuture.supplyAsync(
            () ->
                lost.hasCompactionFailed()
                    ? loader.recoverAfterFailedCompaction(shardIndex, shardCount)
                    : loader.recoverShard(shardIndex, shardCount, /* shouldVerify= */ true),
            workers)
        .exceptionally(
            failure -> {
              logger.warn("shardIndex={} cannot be reopened: {}", shardIndex, failure.getMessage());
              return Optional.empty();
            })
        .thenApplyAsync(
            shard -> {
              shard.ifPresent(this::attachShard);
              return shard.isPresent();
            },
            eventLoop);
  }

  void attachShard(Shard shard) {
    forbidReopen(shard.getIndex());
    shard.getEngine().setServing(isServing);
    applier.attachShard(shard);
  }

  CompletableFuture<Void> retireShard(int shardIndex) {
    return removeShard(shardIndex, () -> directories.retireShard(shardIndex));
  }

  /** {@code moveDirectory} makes the closed shard absent, on a worker. */
  CompletableFuture<Void> removeShard(int shardIndex, Runnable moveDirectory) {
    forbidReopen(shardIndex);
    return closeShard(shardIndex, moveDirectory);
  }

  CompletableFuture<Void> closeShard(int shardIndex, Runnable onClosed) {
    Optional<Shard> shard = applier.detachShard(shardIndex);
    Optional<FailedShard> failedShard = Optional.ofNullable(failedShards.remove(shardIndex));
    applier.resetPublishedPosition();
    return operations.runOnWorker(
        () -> {
          shard.ifPresent(Shard::close);
          failedShard.ifPresent(FailedShard::close);
          onClosed.run();
        });
  }

  /** Closes a shard that the applier has detached, and reopens it or reports it as lost. */
  private void closeFailedShard(Shard shard, ShardException failure) {
    int shardIndex = shard.getIndex();
    var failedShard = new FailedShard(shard, failure);
    failedShards.put(shardIndex, failedShard);
    boolean shouldReopen = tryStartReopen(shardIndex, failure);
    var _ =
        operations.enqueueOperation(
            shardIndex,
            () -> {
              if (!failedShards.remove(shardIndex, failedShard)) {
                // An earlier operation has discarded the shard.
                return CompletableFuture.allOf();
              }
              return shouldReopen
                  ? reopenShard(failedShard)
                  : operations.runOnWorker(failedShard::close);
            });
    if (!shouldReopen) {
      allowReopen(shardIndex, failure);
      damage.reportLostShard(shardIndex, String.valueOf(failure.getMessage()));
    }
  }

  Optional<Shard> findOpenShard(int shardIndex) {
    return applier.getShards().stream().filter(shard -> shard.getIndex() == shardIndex).findAny();
  }

  /** Opens a shard and attaches it, or reports it to {@code onAbsent} or as lost. */
  private CompletableFuture<Void> recoverShard(
      int shardIndex, boolean shouldVerify, IntConsumer onAbsent) {
    int shardCount = getShardCount();
    var result = new CompletableFuture<Void>();
    eventLoop.onCompletion(
        CompletableFuture.supplyAsync(
            () -> loader.recoverShard(shardIndex, shardCount, shouldVerify), workers),
        shard -> {
          shard.ifPresentOrElse(this::attachShard, () -> onAbsent.accept(shardIndex));
          result.complete(null);
        },
        failure -> {
          if (!(failure instanceof ShardException shardFailure)
              || shardFailure.getKind() == ShardException.Kind.CLOSED) {
            result.completeExceptionally(failure);
          } else if (shardFailure.getKind() == ShardException.Kind.TRANSIENT
              || tryStartReopen(shardIndex, shardFailure)) {
            logger.warn(
                "Opening shardIndex={} will be retried: {}", shardIndex, failure.toString());
            var _ =
                eventLoop.schedule(
                    OPEN_RETRY_DELAY,
                    () ->
                        eventLoop.onCompletion(
                            recoverShard(shardIndex, shouldVerify, onAbsent),
                            result::complete,
                            result::completeExceptionally));
          } else {
            allowReopen(shardIndex, shardFailure);
            damage.reportLostShard(shardIndex, String.valueOf(failure.getMessage()));
            result.complete(null);
          }
        });
    return result;
  }

  private void allowReopen(int shardIndex, ShardException failure) {
    if (failure.getKind() != ShardException.Kind.STALE) {
      allowReopen(shardIndex);
    }
  }

  private void forbidReopen(int shardIndex) {
    Optional.ofNullable(lostShards.remove(shardIndex)).ifPresent(lost -> lost.pin().cancel());
  }

  private CompletableFuture<Void> reopenShard(FailedShard failedShard) {
    int shardIndex = failedShard.shard().getIndex();
    logger.warn("Reopening shardIndex={}: {}", shardIndex, failedShard.failure().getMessage());
    ChangeLog.Pin pin = changeLog.createPin(LogPosition.ZERO);
    return operations
        .runOnWorker(failedShard::close)
        .thenComposeAsync(
            _ ->
                recoverShard(
                    shardIndex,
                    /* shouldVerify= */ true,
                    _ -> damage.reportLostShard(shardIndex, "its directory is missing")),
            eventLoop)
        .whenCompleteAsync(
            (_, cause) -> {
              pin.cancel();
              if (cause != null) {
                damage.reportLostShard(shardIndex, "it cannot be reopened: " + cause);
              }
            },
            eventLoop);
  }

  private boolean tryStartReopen(int shardIndex, ShardException failure) {
    long nowNanos = clock.getMonotonicNanos();
    Long previousNanos = reopenNanosByShard.get(shardIndex);
    if (failure.getKind() != ShardException.Kind.DEVICE_ERROR
        || (previousNanos != null && nowNanos - previousNanos < MIN_REOPEN_INTERVAL.toNanos())) {
      return false;
    }
    reopenNanosByShard.put(shardIndex, nowNanos);
    return true;
  }
}
