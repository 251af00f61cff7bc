package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Futures;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.rocksdb.Checkpoint;

/**
 * The {@link Store}: creates, inspects, copies and replaces shards. {@link ShardLifecycle} opens
 * and closes them, and hands the open ones to an {@link Applier}.
 *
 * <p>The event loop owns all state, and disk work runs on a worker pool.
 */
public final class ShardedStore implements Store, AutoCloseable {
  private static final int WORKER_THREAD_COUNT = 8;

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
  private final ShardOperations operations;
  private final DamageReporter damage;
  private final ShardLifecycle lifecycle;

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
    operations = new ShardOperations(eventLoop, workers);
    damage = new DamageReporter(environment.getClock(), operations);
    lifecycle = new ShardLifecycle(context, changeLog, operations, directories, loader, damage);
    applier = lifecycle.getApplier();
    maintenance =
        new ShardMaintenance(context, eventLoop, applier, changeLog, damage::reportScrubFailure);
  }

  @Override
  public CompletableFuture<Void> createShards(int shardCount, Cursor cursor) {
    return operations.callOnEventLoop(
        () ->
            operations.runForEachShard(
                shardCount,
                index ->
                    operations.runOnWorker(
                        () ->
                            directories.createShard(
                                new ShardState(index, shardCount, cursor, 0)))));
  }

  @Override
  public CompletableFuture<Void> replaceShardCursors(int shardCount, Cursor cursor) {
    return operations.callOnEventLoop(
        () ->
            operations.runForEachShard(
                shardCount,
                index -> operations.runOnWorker(() -> directories.replaceCursor(index, cursor))));
  }

  @Override
  public CompletableFuture<List<Integer>> open(
      int shardCount, boolean shouldVerify, Listener listener) {
    return operations.callOnEventLoop(
        () -> {
          lifecycle.markOpen(shardCount);
          damage.setOwner(listener);
          var _ = changeLog.addListener(_ -> applier.schedulePass());
          maintenance.start(lifecycle::isServing, checkpoints::hasCheckpoint);
          return lifecycle.recoverShards(shouldVerify, CompletableFuture.allOf());
        });
  }

  @Override
  public CompletableFuture<List<Integer>> reopenShards(Supplier<CompletableFuture<?>> whileClosed) {
    return operations.callOnEventLoop(
        () -> {
          CompletableFuture<Void> action =
              operations
                  .runForEachShard(
                      lifecycle.getShardCount(), index -> lifecycle.removeShard(index, () -> {}))
                  .thenCompose(_ -> CompletableFuture.allOf(whileClosed.get()));
          return lifecycle
              .recoverShards(/* shouldVerify= */ false, action.exceptionally(_ -> null))
              .thenCombine(action, (absentIndexes, _) -> absentIndexes);
        });
  }

  @Override
  public CompletableFuture<Void> flushShards() {
    return operations.callOnEventLoop(
        () ->
            operations.runForEachShard(
                lifecycle.getShardCount(),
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
    return operations
        .callOnEventLoop(() -> applier.waitForShard(shardIndex, expected.cursor().position()))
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
    return operations.submitOperation(
        shardIndex,
        () -> {
          Optional<ShardException> failure = lifecycle.findFailure(shardIndex);
          if (failure.isPresent()) {
            // Its engine is open until the next operation.
            return CompletableFuture.failedFuture(failure.get());
          }
          Optional<Shard> openShard = lifecycle.findOpenShard(shardIndex);
          return CompletableFuture.supplyAsync(
              () ->
                  openShard
                      .map(
                          shard ->
                              new ShardLoader.Contents(
                                  shard.getCursor(),
                                  shard.getInventory(),
                                  shard.getEngine().listTableFiles()))
                      .orElseGet(() -> loader.readContents(shardIndex, shardCount, suspectedNames)),
              workers);
        });
  }

  @Override
  public void addDamageListener(Listener listener) {
    damage.addListener(listener);
  }

  @Override
  public CompletableFuture<Checkpoint> createCheckpoint(
      int shardIndex, LogPosition minimumPosition, Path directory) {
    return operations
        .callOnEventLoop(() -> applier.waitForShard(shardIndex, minimumPosition))
        .thenApplyAsync(
            shard -> {
              try {
                return checkpoints.createCheckpoint(shard, directory);
              } catch (ShardException e) {
                if (e.getKind() == ShardException.Kind.DAMAGED) {
                  // Reads may not need the file, and this may be the only copy.
                  shard.getInventory().suspectFiles(e::mentionsFile);
                  damage.reportDamage(shardIndex, String.valueOf(e.getMessage()));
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
    return operations.runOnWorker(
        () -> {
          try {
            checkpoints.verifyCheckpoint(checkpoint);
          } catch (ShardException e) {
            if (e.getKind() == ShardException.Kind.DAMAGED
                && checkpoint.listPaths().stream().allMatch(environment.getDisk()::exists)) {
              damage.countDamage();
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
    return operations.enqueueOnWorker(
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
    return operations.submitOperation(
        shardIndex,
        () -> {
          Optional<ShardException> failure = lifecycle.findFailure(shardIndex);
          if (failure.isPresent()) {
            // Only the next operation records which of its files are suspected.
            return CompletableFuture.failedFuture(failure.get());
          }
          Optional<Shard> openShard = lifecycle.findOpenShard(shardIndex);
          return (lifecycle.isRecoverable(shardIndex)
                  ? CompletableFuture.allOf()
                  : lifecycle.retireShard(shardIndex))
              .thenApplyAsync(
                  _ -> spareFiles.linkFiles(shardIndex, openShard, neededFiles, targetDirectory),
                  workers);
        });
  }

  @Override
  public CompletableFuture<Boolean> compareReplacement(int shardIndex, Checkpoint checkpoint) {
    return operations.submitOperation(
        shardIndex,
        () -> {
          if (!lifecycle.isRecoverable(shardIndex)) {
            return CompletableFuture.completedFuture(false);
          }
          Optional<ShardState> state = lifecycle.findLastState(shardIndex);
          return suspectFilesOnFailure(
              shardIndex,
              CompletableFuture.supplyAsync(
                  () -> loader.compareReplacement(shardIndex, state, checkpoint), workers));
        });
  }

  @Override
  public CompletableFuture<Void> retainFiles(
      int shardIndex, Path directory, List<CheckpointFile> completeFiles) {
    return operations.submitOperation(
        shardIndex,
        () ->
            operations.runOnWorker(
                () -> spareFiles.retainFiles(shardIndex, directory, completeFiles)));
  }

  @Override
  public CompletableFuture<Void> installShard(int shardIndex, Checkpoint checkpoint) {
    return operations.callOnEventLoop(
        () -> {
          int shardCount = lifecycle.getShardCount();
          Objects.checkIndex(shardIndex, shardCount);
          ChangeLog.Pin pin = changeLog.createPin(checkpoint.cursor().position());
          return operations
              .enqueueOperation(
                  shardIndex,
                  () ->
                      suspectFilesOnFailure(
                              shardIndex, replaceShard(shardIndex, shardCount, checkpoint))
                          .thenAcceptAsync(lifecycle::attachShard, eventLoop))
              .whenComplete((_, _) -> pin.cancel());
        });
  }

  private CompletableFuture<Shard> replaceShard(
      int shardIndex, int shardCount, Checkpoint checkpoint) {
    return operations
        .runOnWorker(() -> loader.prepareCheckpoint(shardIndex, shardCount, checkpoint))
        .thenComposeAsync(
            _ -> {
              if (!lifecycle.isRecoverable(shardIndex)) {
                return lifecycle.retireShard(shardIndex);
              }
              // A failed installation restores the old directory.
              lifecycle.allowReopen(shardIndex);
              return lifecycle.closeShard(shardIndex, () -> {});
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
    return operations.submitOperation(shardIndex, () -> lifecycle.retireShard(shardIndex));
  }

  @Override
  public CompletableFuture<Void> deleteShard(int shardIndex) {
    return operations.submitOperation(
        shardIndex,
        () ->
            lifecycle
                .retireShard(shardIndex)
                .thenRunAsync(() -> directories.deleteSpareFiles(shardIndex), workers));
  }

  @Override
  public CompletableFuture<Boolean> tryReopenShard(int shardIndex) {
    return operations.submitOperation(shardIndex, () -> lifecycle.reopenLostShard(shardIndex));
  }

  @Override
  public CompletableFuture<Boolean> tryReopenIntactShard(int shardIndex) {
    return operations.submitOperation(shardIndex, () -> lifecycle.reopenIntactShard(shardIndex));
  }

  @Override
  public CompletableFuture<Boolean> isShardRecoverable(int shardIndex) {
    return operations.submitOperation(
        shardIndex, () -> CompletableFuture.completedFuture(lifecycle.isRecoverable(shardIndex)));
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
    return operations
        .callOnEventLoop(() -> applier.waitForShard(shardIndex, cursor.position()))
        .thenRunAsync(() -> checkLogContains(cursor), workers)
        .thenApplyAsync(_ -> applier.findShardDigest(shardIndex, cursor), eventLoop);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> readValue(byte[] key, LogPosition minimumPosition) {
    return operations
        .callOnEventLoop(
            () ->
                applier.waitForShard(
                    KeyLayout.getShardIndex(key, lifecycle.getShardCount()), minimumPosition))
        .thenApplyAsync(
            shard -> {
              try (ShardEngine.Snapshot snapshot = shard.createSnapshot()) {
                return Optional.ofNullable(snapshot.get(key));
              }
            },
            workers);
  }

  @Override
  public CompletableFuture<Void> setServing(boolean shouldServe) {
    return CompletableFuture.runAsync(() -> lifecycle.setServing(shouldServe), eventLoop)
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
  public long estimateDiskBytes(KeyRange range) {
    var totalBytes = new AtomicLong();
    for (Shard shard : applier.getShards()) {
      maintenance.runShardTask(
          shard, () -> totalBytes.addAndGet(shard.getEngine().estimateDiskBytes(range)));
    }
    return totalBytes.get();
  }

  @Override
  public long getPendingCompactionBytes() {
    return engineFactory.getPendingCompactionBytes();
  }

  /** Returns how often a shard was found damaged or unusable. */
  public long getDamageCount() {
    return damage.getDamageCount();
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

  /** Returns the inventory of an open shard. Any thread may call it. */
  private Optional<FileInventory> findInventory(int shardIndex) {
    return lifecycle.findOpenShard(shardIndex).map(Shard::getInventory);
  }
}
