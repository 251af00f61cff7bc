package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Store}: orders the operations on each shard, and hands the open shards to an {@link
 * Applier}.
 *
 * <p>The event loop owns all state. Disk work runs on a worker pool, and the operations that open
 * or close one shard run in the order of their calls.
 */
public final class ShardedStore implements Store, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ShardedStore.class);
  private static final Duration OPEN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int WORKER_THREAD_COUNT = 8;

  /** A shard with a second device error within this time is copied again instead of reopened. */
  private static final Duration MIN_REOPEN_INTERVAL = Duration.ofMinutes(1);

  private static final Duration LOST_SHARD_RETRY_INTERVAL = Duration.ofSeconds(5);

  /** Every read of a damaged block fails, so their reports are at least this far apart. */
  private static final Duration READ_DAMAGE_REPORT_INTERVAL = Duration.ofSeconds(5);

  private record OpenArguments(int shardCount, Listener listener) {}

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

  private final Environment environment;
  private final ChangeLog changeLog;
  private final ShardEngine.Factory engineFactory;
  private final EventLoop eventLoop;
  private final Executor workers;
  private final ShardDirectories directories;
  private final SpareFiles spareFiles;
  private final ShardLoader loader;
  private final Checkpoints checkpoints;
  private final TableFileChecker tableFileChecker;
  private final Applier applier;
  private final ShardMaintenance maintenance;
  private final List<Listener> damageListeners = new CopyOnWriteArrayList<>();
  private final Map<Integer, CompletableFuture<?>> lastOperationByShard = new TreeMap<>();
  private final Map<Integer, Long> reopenNanosByShard = new TreeMap<>();
  private final Map<Integer, Long> readDamageNanosByShard = new TreeMap<>();

  /** The shards that are detached and still open. The first operation on one closes it. */
  private final Map<Integer, FailedShard> failedShards = new TreeMap<>();

  /** The closed shards that {@link #tryReopenShard} may open. */
  private final Map<Integer, LostShard> lostShards = new TreeMap<>();

  private @Nullable OpenArguments openArguments;
  private volatile boolean isServing;
  private final LongAdder damageCount = new LongAdder();

  public ShardedStore(
      Environment environment,
      ChangeLog changeLog,
      ShardEngine.Factory engineFactory,
      Path shardsDirectory) {
    this(environment, changeLog, engineFactory, shardsDirectory, StoreTuning.DEFAULT);
  }

  public ShardedStore(
      Environment environment,
      ChangeLog changeLog,
      ShardEngine.Factory engineFactory,
      Path shardsDirectory,
      StoreTuning tuning) {
    this.environment = environment;
    this.changeLog = changeLog;
    this.engineFactory = engineFactory;
    eventLoop = environment.createEventLoop("store");
    workers = environment.createWorkerPool("store-files", WORKER_THREAD_COUNT);
    var context = new FileContext(environment, engineFactory, tuning);
    directories = new ShardDirectories(context, shardsDirectory);
    spareFiles = new SpareFiles(context, directories);
    loader = new ShardLoader(context, changeLog, directories);
    checkpoints = new Checkpoints(context);
    tableFileChecker = new TableFileChecker(context);
    applier =
        new Applier(
            environment,
            eventLoop,
            changeLog,
            engineFactory,
            tuning,
            this::closeFailedShard,
            this::reportReadDamage);
    maintenance =
        new ShardMaintenance(context, eventLoop, applier, changeLog, this::reportScrubFailure);
  }

  @Override
  public CompletableFuture<Void> createShards(int shardCount, Cursor cursor) {
    return callOnEventLoop(
        () ->
            runForEachShard(
                shardCount,
                index ->
                    runOnWorker(
                        () ->
                            directories.createShard(
                                new ShardState(index, shardCount, cursor, 0)))));
  }

  @Override
  public CompletableFuture<List<Integer>> open(
      int shardCount, boolean shouldVerify, Listener listener) {
    return callOnEventLoop(
        () -> {
          if (openArguments != null) {
            throw new IllegalStateException("the store is already open");
          }
          openArguments = new OpenArguments(shardCount, listener);
          var _ = changeLog.addListener(_ -> applier.schedulePass());
          maintenance.start(() -> isServing);
          return recoverShards(shouldVerify, CompletableFuture.allOf());
        });
  }

  @Override
  public CompletableFuture<List<Integer>> reopenShards(Supplier<CompletableFuture<?>> whileClosed) {
    return callOnEventLoop(
        () -> {
          CompletableFuture<Void> action =
              runForEachShard(
                      getOpenArguments().shardCount(), index -> removeShard(index, () -> {}))
                  .thenCompose(_ -> CompletableFuture.allOf(whileClosed.get()));
          return recoverShards(/* shouldVerify= */ false, action.exceptionally(_ -> null))
              .thenCombine(action, (absentIndexes, _) -> absentIndexes);
        });
  }

  /** Opens all shards after {@code precondition}, and returns the indexes of the absent ones. */
  private CompletableFuture<List<Integer>> recoverShards(
      boolean shouldVerify, CompletableFuture<Void> precondition) {
    // Purging must wait until every shard has its own pin.
    ChangeLog.Pin pin = changeLog.createPin(LogPosition.ZERO);
    Set<Integer> absentIndexes = new TreeSet<>();
    CompletableFuture<Void> start = precondition.thenRun(directories::resumeDeletions);
    return runForEachShard(
            getOpenArguments().shardCount(),
            index ->
                start.thenComposeAsync(
                    _ -> recoverShard(index, shouldVerify, absentIndexes::add), eventLoop))
        .whenComplete((_, _) -> pin.cancel())
        .thenApply(_ -> List.copyOf(absentIndexes));
  }

  @Override
  public CompletableFuture<Void> flushShards() {
    return callOnEventLoop(
        () ->
            runForEachShard(
                getOpenArguments().shardCount(),
                index ->
                    applier
                        .waitForShard(index, LogPosition.ZERO)
                        .thenAcceptAsync(this::flushShard, workers)));
  }

  private void flushShard(Shard shard) {
    try {
      shard.flush();
    } catch (ShardException e) {
      applier.reportFailure(shard, e);
      throw e;
    }
  }

  @Override
  public SortedMap<Integer, ShardDigest> getShardDigests() {
    SortedMap<Integer, ShardDigest> digests = new TreeMap<>();
    for (Shard shard : applier.getShards()) {
      ShardState state = shard.getState();
      digests.put(state.shardIndex(), new ShardDigest(state.cursor(), state.digest()));
    }
    return digests;
  }

  @Override
  public CompletableFuture<Boolean> matchesDigest(int shardIndex, ShardDigest expected) {
    return callOnEventLoop(() -> applier.waitForShard(shardIndex, expected.cursor().position()))
        .thenApplyAsync(
            shard -> {
              ShardState state = shard.getState();
              boolean isMatch =
                  DigestReplay.areConsistent(
                      changeLog,
                      new ShardState(
                          shardIndex, state.shardCount(), expected.cursor(), expected.digest()),
                      state);
              if (!isMatch) {
                checkLogContains(expected.cursor());
              }
              return isMatch;
            },
            workers);
  }

  private void checkLogContains(Cursor cursor) {
    if (!(changeLog.read(cursor, 0) instanceof ChangeLog.ReadResult.Batches)) {
      throw new IllegalStateException("the change log does not contain cursor=" + cursor);
    }
  }

  @Override
  public CompletableFuture<List<Integer>> listStoredShards(int shardCount) {
    return CompletableFuture.supplyAsync(
        () -> IntStream.range(0, shardCount).filter(directories::hasShard).boxed().toList(),
        workers);
  }

  @Override
  public CompletableFuture<Cursor> readShardCursor(
      int shardIndex, int shardCount, boolean shouldVerifyTables) {
    return inspectShard(shardIndex, shardCount, Set.of())
        .thenCompose(
            contents ->
                shouldVerifyTables
                    ? verifyTableFiles(shardIndex, shardCount, contents)
                    : CompletableFuture.completedFuture(contents.cursor()));
  }

  /** Reads outside the shard's operations, so that a long check delays no start of the shard. */
  private CompletableFuture<Cursor> verifyTableFiles(
      int shardIndex, int shardCount, ShardLoader.Contents contents) {
    return tableFileChecker
        .findFailedFile(contents.inventory(), contents.tableNames())
        .thenCompose(
            result -> {
              if (result.isEmpty()) {
                return CompletableFuture.completedFuture(contents.cursor());
              }
              String name = result.get().name();
              // A compaction can have deleted the file meanwhile.
              return inspectShard(shardIndex, shardCount, Set.of(name))
                  .thenCompose(
                      current ->
                          current.tableNames().contains(name)
                              ? CompletableFuture.failedFuture(result.get().failure())
                              : verifyTableFiles(shardIndex, shardCount, current));
            });
  }

  private CompletableFuture<ShardLoader.Contents> inspectShard(
      int shardIndex, int shardCount, Set<String> suspectedNames) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex,
                () -> {
                  FailedShard failedShard = failedShards.get(shardIndex);
                  if (failedShard != null) {
                    // Its engine is open until the next operation.
                    return CompletableFuture.failedFuture(failedShard.failure());
                  }
                  Optional<Shard> openShard = findOpenShard(shardIndex);
                  return CompletableFuture.supplyAsync(
                      () ->
                          openShard
                              .map(
                                  shard ->
                                      new ShardLoader.Contents(
                                          shard.getCursor(),
                                          shard.getInventory(),
                                          shard.getEngine().listTableFiles()))
                              .orElseGet(
                                  () ->
                                      loader.readContents(shardIndex, shardCount, suspectedNames)),
                      workers);
                }));
  }

  @Override
  public void addDamageListener(Listener listener) {
    damageListeners.add(listener);
  }

  @Override
  public CompletableFuture<Checkpoint> createCheckpoint(
      int shardIndex, LogPosition minimumPosition, Path directory) {
    return callOnEventLoop(() -> applier.waitForShard(shardIndex, minimumPosition))
        .thenApplyAsync(
            shard -> {
              try {
                return checkpoints.createCheckpoint(shard, directory);
              } catch (ShardException e) {
                if (e.getKind() == ShardException.Kind.DAMAGED) {
                  // Reads may not need the file, and this may be the only copy.
                  shard.getInventory().suspectFiles(e::mentionsFile);
                  reportDamage(shardIndex, String.valueOf(e.getMessage()));
                } else {
                  applier.reportFailure(shard, e);
                }
                throw e;
              }
            },
            workers);
  }

  @Override
  public CompletableFuture<Void> verifyCheckpoint(int shardIndex, Checkpoint checkpoint) {
    return runOnWorker(
        () -> {
          try {
            checkpoints.verifyCheckpoint(checkpoint);
          } catch (ShardException e) {
            if (e.getKind() == ShardException.Kind.DAMAGED
                && checkpoint.listPaths().stream().allMatch(environment.getDisk()::exists)) {
              damageCount.increment();
            }
            // The shard's own links decide: the checkpoint can have been deleted meanwhile.
            findInventory(shardIndex)
                .ifPresent(inventory -> inventory.suspectFiles(e::mentionsFile));
            throw e;
          }
        });
  }

  @Override
  public CompletableFuture<FileSample> sampleReusableFiles(int shardIndex) {
    return enqueueOnWorker(
        shardIndex, () -> spareFiles.sampleFiles(shardIndex, findInventory(shardIndex)));
  }

  @Override
  public CompletableFuture<Long> estimateSharedBytes(int shardIndex, FileSample sample) {
    return CompletableFuture.supplyAsync(
        () ->
            findInventory(shardIndex)
                .map(inventory -> sample.estimateSharedBytes(inventory.listEntries()))
                .orElse(0L),
        workers);
  }

  @Override
  public CompletableFuture<Set<String>> linkReusableFiles(
      int shardIndex, List<CheckpointFile> neededFiles, Path targetDirectory) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex,
                () -> {
                  FailedShard failedShard = failedShards.get(shardIndex);
                  if (failedShard != null) {
                    // Only the next operation records which of its files are suspected.
                    return CompletableFuture.failedFuture(failedShard.failure());
                  }
                  Optional<Shard> openShard = findOpenShard(shardIndex);
                  return (isRecoverable(shardIndex)
                          ? CompletableFuture.allOf()
                          : retireShard(shardIndex))
                      .thenApplyAsync(
                          _ ->
                              spareFiles.linkFiles(
                                  shardIndex, openShard, neededFiles, targetDirectory),
                          workers);
                }));
  }

  @Override
  public CompletableFuture<Boolean> compareReplacement(int shardIndex, Checkpoint checkpoint) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex,
                () -> {
                  if (!isRecoverable(shardIndex)) {
                    return CompletableFuture.completedFuture(false);
                  }
                  Optional<ShardState> state = findLastState(shardIndex);
                  return suspectFilesOnFailure(
                      shardIndex,
                      CompletableFuture.supplyAsync(
                          () -> loader.compareReplacement(shardIndex, state, checkpoint), workers));
                }));
  }

  @Override
  public CompletableFuture<Void> retainFiles(
      int shardIndex, Path directory, List<CheckpointFile> completeFiles) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex,
                () ->
                    runOnWorker(
                        () -> spareFiles.retainFiles(shardIndex, directory, completeFiles))));
  }

  @Override
  public CompletableFuture<Void> installShard(int shardIndex, Checkpoint checkpoint) {
    return callOnEventLoop(
        () -> {
          int shardCount = getOpenArguments().shardCount();
          Objects.checkIndex(shardIndex, shardCount);
          ChangeLog.Pin pin = changeLog.createPin(checkpoint.cursor().position());
          return enqueueOperation(
                  shardIndex,
                  () ->
                      suspectFilesOnFailure(
                              shardIndex, replaceShard(shardIndex, shardCount, checkpoint))
                          .thenAcceptAsync(this::attachShard, eventLoop))
              .whenComplete((_, _) -> pin.cancel());
        });
  }

  private CompletableFuture<Shard> replaceShard(
      int shardIndex, int shardCount, Checkpoint checkpoint) {
    return runOnWorker(() -> loader.prepareCheckpoint(shardIndex, shardCount, checkpoint))
        .thenComposeAsync(
            _ -> {
              if (!isRecoverable(shardIndex)) {
                return retireShard(shardIndex);
              }
              // A failed installation restores the old directory.
              allowReopen(shardIndex);
              return closeShard(shardIndex, () -> {});
            },
            eventLoop)
        .thenApplyAsync(_ -> loader.installShard(shardIndex, shardCount, checkpoint), workers);
  }

  /** A reused file can be what fails {@code operation}, and would fail every later attempt too. */
  private <T> CompletableFuture<T> suspectFilesOnFailure(
      int shardIndex, CompletableFuture<T> operation) {
    return operation.exceptionallyComposeAsync(
        failure -> {
          if (Futures.unwrapFailure(failure) instanceof ShardException shardFailure
              && shardFailure.getKind().requiresClose()) {
            spareFiles.suspectFiles(shardIndex, findInventory(shardIndex));
          }
          return CompletableFuture.failedFuture(failure);
        },
        workers);
  }

  @Override
  public CompletableFuture<Void> discardShard(int shardIndex) {
    return callOnEventLoop(() -> enqueueOperation(shardIndex, () -> retireShard(shardIndex)));
  }

  @Override
  public CompletableFuture<Void> deleteShard(int shardIndex) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex,
                () ->
                    retireShard(shardIndex)
                        .thenRunAsync(() -> directories.deleteSpareFiles(shardIndex), workers)));
  }

  @Override
  public CompletableFuture<Boolean> tryReopenShard(int shardIndex) {
    return callOnEventLoop(() -> enqueueOperation(shardIndex, () -> reopenLostShard(shardIndex)));
  }

  @Override
  public CompletableFuture<Boolean> tryReopenIntactShard(int shardIndex) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex,
                () -> {
                  LostShard lost = lostShards.get(shardIndex);
                  return lost == null || lost.hasCompactionFailed()
                      ? CompletableFuture.completedFuture(false)
                      : reopenLostShard(shardIndex);
                }));
  }

  @Override
  public CompletableFuture<Boolean> isShardRecoverable(int shardIndex) {
    return callOnEventLoop(
        () ->
            enqueueOperation(
                shardIndex, () -> CompletableFuture.completedFuture(isRecoverable(shardIndex))));
  }

  @Override
  public List<Cursor> listUnconfirmedCursors() {
    return applier.getShards().stream()
        .filter(shard -> !shard.isCursorConfirmed())
        .map(Shard::getCursor)
        .distinct()
        .toList();
  }

  @Override
  public void rejectUnconfirmedCursor(Cursor cursor) {
    for (Shard shard : applier.getShards()) {
      if (!shard.isCursorConfirmed() && shard.getCursor().equals(cursor)) {
        applier.reportFailure(
            shard,
            new ShardException(
                ShardException.Kind.STALE,
                "the cluster's log ends before the shard's position=" + cursor.position()));
      }
    }
  }

  @Override
  public Optional<Cursor> findShardCursor(int shardIndex) {
    return applier.getShards().stream()
        .filter(shard -> shard.getIndex() == shardIndex && shard.isCursorConfirmed())
        .findAny()
        .map(Shard::getCursor);
  }

  @Override
  public CompletableFuture<Optional<Long>> getShardDigest(int shardIndex, Cursor cursor) {
    return callOnEventLoop(() -> applier.waitForShard(shardIndex, cursor.position()))
        .thenRunAsync(() -> checkLogContains(cursor), workers)
        .thenApplyAsync(_ -> applier.findShardDigest(shardIndex, cursor), eventLoop);
  }

  @Override
  public CompletableFuture<Void> setServing(boolean shouldServe) {
    return CompletableFuture.runAsync(
            () -> {
              isServing = shouldServe;
              applier.getShards().forEach(shard -> shard.getEngine().setServing(shouldServe));
            },
            eventLoop)
        .thenCompose(
            _ ->
                shouldServe
                    ? CompletableFuture.runAsync(
                        () -> changeLog.syncThrough(getAppliedPosition()), workers)
                    : CompletableFuture.allOf());
  }

  @Override
  public LogPosition getAppliedPosition() {
    return applier.getAppliedPosition();
  }

  @Override
  public CompletableFuture<Void> waitUntilApplied(LogPosition position) {
    return applier.waitUntilApplied(position);
  }

  @Override
  public ReadView acquireView() {
    return applier.acquireView();
  }

  @Override
  public CompletableFuture<Optional<Digests>> getDigests(LogPosition position) {
    return waitUntilApplied(position).thenApplyAsync(_ -> applier.getDigests(position), eventLoop);
  }

  @Override
  public CompletableFuture<Optional<ReadView>> acquireBarrierView(LogPosition position) {
    return waitUntilApplied(position)
        .thenApplyAsync(_ -> applier.acquireBarrierView(position), eventLoop);
  }

  @Override
  public long getDiskBytes() {
    return maintenance.getDiskBytes();
  }

  @Override
  public long getPendingCompactionBytes() {
    return engineFactory.getPendingCompactionBytes();
  }

  /** Returns how often a shard was found damaged or unusable. */
  public long getDamageCount() {
    return damageCount.sum();
  }

  /** Flushes and closes the open shards, so that the next start replays little. Blocks. */
  @Override
  public void close() {
    for (Shard shard : applier.getShards()) {
      maintenance.runShardTask(shard, shard::flush);
      // The pin stays, because the next start needs the log from the durable cursor.
      shard.closeFiles();
    }
  }

  /** Opens a shard and attaches it, or reports it to {@code onAbsent} or as lost. */
  private CompletableFuture<Void> recoverShard(
      int shardIndex, boolean shouldVerify, IntConsumer onAbsent) {
    int shardCount = getOpenArguments().shardCount();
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
            reportLostShard(shardIndex, String.valueOf(failure.getMessage()));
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

  private void allowReopen(int shardIndex) {
    lostShards.computeIfAbsent(
        shardIndex,
        _ ->
            new LostShard(
                changeLog.createPin(LogPosition.ZERO),
                findLastState(shardIndex),
                Optional.ofNullable(failedShards.get(shardIndex))
                    .filter(FailedShard::hasCompactionFailed)
                    .isPresent(),
                environment.getClock().getMonotonicNanos()));
  }

  /** Returns whether the shard is open or may be reopened, so that a copy must keep its files. */
  private boolean isRecoverable(int shardIndex) {
    FailedShard failedShard = failedShards.get(shardIndex);
    return failedShard != null
        ? failedShard.failure().getKind() != ShardException.Kind.STALE
        : lostShards.containsKey(shardIndex) || findOpenShard(shardIndex).isPresent();
  }

  private Optional<ShardState> findLastState(int shardIndex) {
    return findOpenShard(shardIndex)
        .or(() -> Optional.ofNullable(failedShards.get(shardIndex)).map(FailedShard::shard))
        .map(Shard::getState)
        .or(() -> Optional.ofNullable(lostShards.get(shardIndex)).flatMap(LostShard::lastState));
  }

  private void forbidReopen(int shardIndex) {
    Optional.ofNullable(lostShards.remove(shardIndex)).ifPresent(lost -> lost.pin().cancel());
  }

  private CompletableFuture<Boolean> reopenLostShard(int shardIndex) {
    if (findShardCursor(shardIndex).isPresent()) {
      // As after an open, the files of abandoned downloads are obsolete.
      return runOnWorker(() -> directories.deleteSpareFiles(shardIndex)).handle((_, _) -> true);
    }
    LostShard lost = lostShards.get(shardIndex);
    long nowNanos = environment.getClock().getMonotonicNanos();
    if (lost == null || nowNanos - lost.lastAttemptNanos() < LOST_SHARD_RETRY_INTERVAL.toNanos()) {
      return CompletableFuture.completedFuture(false);
    }
    lostShards.put(
        shardIndex,
        new LostShard(lost.pin(), lost.lastState(), lost.hasCompactionFailed(), nowNanos));
    int shardCount = getOpenArguments().shardCount();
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

  private void attachShard(Shard shard) {
    forbidReopen(shard.getIndex());
    shard.getEngine().setServing(isServing);
    applier.attachShard(shard);
  }

  private CompletableFuture<Void> retireShard(int shardIndex) {
    return removeShard(shardIndex, () -> directories.retireShard(shardIndex));
  }

  /** {@code moveDirectory} makes the closed shard absent, on a worker. */
  private CompletableFuture<Void> removeShard(int shardIndex, Runnable moveDirectory) {
    forbidReopen(shardIndex);
    return closeShard(shardIndex, moveDirectory);
  }

  private CompletableFuture<Void> closeShard(int shardIndex, Runnable onClosed) {
    Optional<Shard> shard = applier.detachShard(shardIndex);
    Optional<FailedShard> failedShard = Optional.ofNullable(failedShards.remove(shardIndex));
    applier.resetPublishedPosition();
    return runOnWorker(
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
        enqueueOperation(
            shardIndex,
            () -> {
              if (!failedShards.remove(shardIndex, failedShard)) {
                // An earlier operation has discarded the shard.
                return CompletableFuture.allOf();
              }
              return shouldReopen ? reopenShard(failedShard) : runOnWorker(failedShard::close);
            });
    if (!shouldReopen) {
      allowReopen(shardIndex, failure);
      reportLostShard(shardIndex, String.valueOf(failure.getMessage()));
    }
  }

  private CompletableFuture<Void> reopenShard(FailedShard failedShard) {
    int shardIndex = failedShard.shard().getIndex();
    logger.warn("Reopening shardIndex={}: {}", shardIndex, failedShard.failure().getMessage());
    ChangeLog.Pin pin = changeLog.createPin(LogPosition.ZERO);
    return runOnWorker(failedShard::close)
        .thenComposeAsync(
            _ ->
                recoverShard(
                    shardIndex,
                    /* shouldVerify= */ true,
                    _ -> reportLostShard(shardIndex, "its directory is missing")),
            eventLoop)
        .whenCompleteAsync(
            (_, cause) -> {
              pin.cancel();
              if (cause != null) {
                reportLostShard(shardIndex, "it cannot be reopened: " + cause);
              }
            },
            eventLoop);
  }

  private boolean tryStartReopen(int shardIndex, ShardException failure) {
    long nowNanos = environment.getClock().getMonotonicNanos();
    Long previousNanos = reopenNanosByShard.get(shardIndex);
    if (failure.getKind() != ShardException.Kind.DEVICE_ERROR
        || (previousNanos != null && nowNanos - previousNanos < MIN_REOPEN_INTERVAL.toNanos())) {
      return false;
    }
    reopenNanosByShard.put(shardIndex, nowNanos);
    return true;
  }

  private void reportLostShard(int shardIndex, String reason) {
    damageCount.increment();
    logger.warn("shardIndex={} is lost: {}", shardIndex, reason);
    getOpenArguments().listener().onShardLost(shardIndex, reason);
  }

  private void reportReadDamage(Shard shard, ShardException failure) {
    int shardIndex = shard.getIndex();
    long nowNanos = environment.getClock().getMonotonicNanos();
    Long previousNanos = readDamageNanosByShard.get(shardIndex);
    if (previousNanos != null && nowNanos - previousNanos < READ_DAMAGE_REPORT_INTERVAL.toNanos()) {
      return;
    }
    readDamageNanosByShard.put(shardIndex, nowNanos);
    String reason = String.valueOf(failure.getMessage());
    // The repair's operations follow this one, so they do not reuse the file.
    var _ =
        enqueueOperation(
            shardIndex, () -> runOnWorker(() -> shard.getInventory().suspectCauses(failure)));
    recordDamage(shardIndex, reason);
    getOpenArguments().listener().onReadFailure(shardIndex, reason);
  }

  private void reportScrubFailure(int shardIndex, String reason) {
    recordDamage(shardIndex, reason);
    damageListeners.forEach(listener -> listener.onScrubFailure(shardIndex, reason));
  }

  private void recordDamage(int shardIndex, String reason) {
    damageCount.increment();
    logger.warn("shardIndex={} has a damaged file: {}", shardIndex, reason);
  }

  private void reportDamage(int shardIndex, String reason) {
    recordDamage(shardIndex, reason);
    damageListeners.forEach(listener -> listener.onShardLost(shardIndex, reason));
  }

  /** Returns the inventory of an open shard. Any thread may call it. */
  private Optional<FileInventory> findInventory(int shardIndex) {
    return findOpenShard(shardIndex).map(Shard::getInventory);
  }

  private Optional<Shard> findOpenShard(int shardIndex) {
    return applier.getShards().stream().filter(shard -> shard.getIndex() == shardIndex).findAny();
  }

  private CompletableFuture<Void> runForEachShard(
      int shardCount, IntFunction<CompletableFuture<Void>> operation) {
    if (shardCount < 1) {
      throw new IllegalArgumentException("shardCount=" + shardCount + " must be positive");
    }
    return CompletableFuture.allOf(
        IntStream.range(0, shardCount)
            .mapToObj(index -> enqueueOperation(index, () -> operation.apply(index)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Starts {@code operation} on the event loop after the shard's earlier operations have ended. */
  private <T> CompletableFuture<T> enqueueOperation(
      int shardIndex, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperationByShard
            .getOrDefault(shardIndex, CompletableFuture.allOf())
            .handle((_, _) -> true)
            .thenComposeAsync(_ -> operation.get(), eventLoop);
    lastOperationByShard.put(shardIndex, result);
    return result;
  }

  private <T> CompletableFuture<T> enqueueOnWorker(int shardIndex, Supplier<T> task) {
    return callOnEventLoop(
        () -> enqueueOperation(shardIndex, () -> CompletableFuture.supplyAsync(task, workers)));
  }

  private <T> CompletableFuture<T> callOnEventLoop(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.allOf().thenComposeAsync(_ -> task.get(), eventLoop);
  }

  private CompletableFuture<Void> runOnWorker(Runnable task) {
    return CompletableFuture.runAsync(task, workers);
  }

  private OpenArguments getOpenArguments() {
    if (openArguments == null) {
      throw new IllegalStateException("the store is not open");
    }
    return openArguments;
  }
}
