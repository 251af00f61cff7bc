package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work on the open shards: flushing, moving their pins, and scrubbing. The store's
 * event loop starts each task on a worker, unless its previous run has not ended.
 */
final class ShardMaintenance {
  private static final Logger logger = LoggerFactory.getLogger(ShardMaintenance.class);
  private static final Duration FLUSH_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The steps of a serving node that warm its cache, until its clients' reads maintain that. */
  private static final int WARMING_STEP_COUNT = 20;

  private final FileContext context;
  private final EventLoop eventLoop;
  private final Applier applier;
  private final ChangeLog changeLog;
  private final Scrubber scrubber;
  private volatile long diskBytes;

  /** Owned by the scrub's task. */
  private long servingStepCount;

  ShardMaintenance(
      FileContext context,
      EventLoop eventLoop,
      Applier applier,
      ChangeLog changeLog,
      Store.Listener damageListener) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.applier = applier;
    this.changeLog = changeLog;
    scrubber = new Scrubber(context, damageListener);
  }

  /**
   * The scrub waits until the node serves. Its thread warms the cache until shortly after that.
   *
   * @param isSource whether another node may be copying a shard; it is called on a worker
   */
  void start(BooleanSupplier isServing, BooleanSupplier isSource) {
    eventLoop.scheduleRepeatedly(
        FLUSH_CHECK_INTERVAL,
        () -> {
          applier.removeExpiredEntries();
          // A reset of the change log calls no listener.
          applier.schedulePass();
        });
    scheduleOnWorker("store-flush", FLUSH_CHECK_INTERVAL, this::flushShards);
    scheduleOnWorker(
        "store-scrub",
        Scrubber.STEP_INTERVAL,
        () -> {
          servingStepCount = isServing.getAsBoolean() ? servingStepCount + 1 : 0;
          if (servingStepCount <= WARMING_STEP_COUNT) {
            applier.getShards().forEach(shard -> warmCache(shard, servingStepCount > 0));
          }
          if (servingStepCount > 0) {
            scrubber.runStep(applier.getShards(), diskBytes, isSource.getAsBoolean());
          }
        });
  }

  /** Any thread may call it. */
  long getDiskBytes() {
    return diskBytes;
  }

  /** Runs a task that a transient failure may omit. Any thread may call it. */
  void runShardTask(Shard shard, Runnable task) {
    try {
      task.run();
    } catch (ShardException e) {
      logger.debug("A task failed on shardIndex={}", shard.getIndex(), e);
      applier.reportFailure(shard, e);
    }
  }

  /** Its reads are optional, so a damaged block must not close what can be the only copy. */
  private static void warmCache(Shard shard, boolean shouldLoadRows) {
    try {
      shard.getEngine().warmCache(shouldLoadRows);
    } catch (ShardException e) {
      logger.debug("The cache of shardIndex={} was not warmed", shard.getIndex(), e);
    }
  }

  private void scheduleOnWorker(String threadName, Duration interval, Runnable task) {
    Executor worker = context.environment().createWorkerPool(threadName, 1);
    var isRunning = new AtomicBoolean();
    eventLoop.scheduleRepeatedly(
        interval,
        () -> {
          if (!isRunning.getAndSet(true)) {
            worker.execute(
                () -> {
                  task.run();
                  isRunning.set(false);
                });
          }
        });
  }

  private void flushShards() {
    long nowNanos = context.clock().getMonotonicNanos();
    List<Shard> shards = applier.getShards();
    var totalBytes = new AtomicLong();
    for (Shard shard : shards) {
      runShardTask(
          shard,
          () -> {
            totalBytes.addAndGet(shard.getEngine().getDiskBytes());
            shard.advancePin(nowNanos);
            shard.getEngine().runMaintenance();
          });
    }
    diskBytes = totalBytes.get();
    if (Applier.isComplete(shards)) {
      changeLog.setDataBytes(totalBytes.get());
    }
    List<FlushSchedule.Lag<Shard>> lags =
        shards.stream()
            .map(
                shard ->
                    new FlushSchedule.Lag<>(
                        shard, nowNanos - shard.getDurableNanos(), shard.getUnflushedLogBytes()))
            .toList();
    FlushSchedule schedule =
        FlushSchedule.create(
            context.tuning(),
            context.engineFactory().getMemoryBytes(),
            totalBytes.get(),
            changeLog.getFreeBytes());
    for (Shard shard : schedule.selectShards(lags, FLUSH_CHECK_INTERVAL)) {
      runShardTask(
          shard,
          () -> {
            shard.flush();
            shard.advancePin(nowNanos);
          });
    }
  }
}
