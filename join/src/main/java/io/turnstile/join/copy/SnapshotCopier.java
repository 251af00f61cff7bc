package io.turnstile.join.copy;

import io.turnstile.join.ForegroundLatency;
import io.turnstile.join.JoinConfiguration;
import io.turnstile.join.JoinDependencies;
import io.turnstile.join.JoinProgress;
import io.turnstile.join.StepRunner;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Decides which shards are in flight. The entry point of this package; used on the event loop. */
public final class SnapshotCopier {
  /**
   * Few shards are in flight, so that a lease and a shard's backlog last only a part of the copy.
   */
  private static final int MAX_DOWNLOAD_COUNT = 4;

  private final CopyContext context;
  private final SourceSelector sources;
  private final ChunkScheduler scheduler;
  private final ChunkRelay relay;
  private final StepRunner steps;
  private final Deque<Integer> queuedShards = new ArrayDeque<>();
  private final Map<Integer, ShardCopy> copies = new TreeMap<>();

  /** Keeps the whole log until the partial snapshots on disk are known and have their own pins. */
  private final ChangeLog.Pin startupPin;

  private IntConsumer onInstalled = _ -> {};
  private boolean hasLoadedPartialSnapshots;
  private int firstShardIndex;

  /**
   * Creates the copier, and starts serving snapshots to other nodes.
   *
   * @param damageListener learns, on {@code loop}, of a shard whose snapshot is damaged on this
   *     node
   */
  public SnapshotCopier(
      JoinDependencies node,
      JoinConfiguration configuration,
      EventLoop loop,
      JoinProgress progress,
      ForegroundLatency foregroundLatency,
      Store.Listener damageListener) {
    Environment environment = node.environment();
    context =
        new CopyContext(
            node,
            configuration,
            loop,
            environment.createWorkerPool("copy", 3),
            environment.createWorkerPool("copy-sync", 4),
            progress,
            new DiskShare());
    sources = new SourceSelector(context);
    scheduler = new ChunkScheduler(context, sources);
    relay = new ChunkRelay(context);
    steps = new StepRunner(loop, _ -> false);
    startupPin = node.changeLog().createPin(LogPosition.ZERO);
    new SnapshotSource(context, foregroundLatency, damageListener).start();
  }

  static Path getIncomingDirectory(CopyContext context) {
    return context.configuration().dataDirectory().resolve("incoming");
  }

  /** Returns the cursor at which a joiner's change log begins, at or before {@code barrier}. */
  public CompletableFuture<Cursor> chooseLogStart(Cursor barrier) {
    return sources
        .findStartingPoint(barrier)
        .thenApplyAsync(
            start -> {
              firstShardIndex = start.firstShardIndex();
              return start.logStart();
            },
            context.loop());
  }

  /** Must precede {@link #copyShards} for a shard that the store has reported lost. */
  public void handleShardLost(int shardIndex) {
    Optional.ofNullable(copies.get(shardIndex)).ifPresent(ShardCopy::handleShardLost);
  }

  /** Copies those of {@code shardIndexes} that are not being copied already. */
  public void copyShards(List<Integer> shardIndexes, IntConsumer onShardInstalled) {
    onInstalled = onShardInstalled;
    sources.extendCohortTo(context.getMembership().position());
    shardIndexes.stream()
        .filter(shardIndex -> !copies.containsKey(shardIndex) && !queuedShards.contains(shardIndex))
        .sorted(Comparator.comparing(shardIndex -> shardIndex < firstShardIndex))
        .forEach(queuedShards::add);
    if (hasLoadedPartialSnapshots) {
      startQueuedCopies();
    } else {
      steps.cancelSteps();
      steps.runStep(
          "load partial snapshots",
          () -> CompletableFuture.supplyAsync(this::loadPartialSnapshots, context.workers()),
          this::resumeCopies);
    }
  }

  /** Abandons all copies, and completes when none of them touches the store any more. */
  public CompletableFuture<Void> cancelCopies() {
    steps.cancelSteps();
    queuedShards.clear();
    CompletableFuture<?>[] cancellations =
        copies.values().stream().map(ShardCopy::cancel).toArray(CompletableFuture<?>[]::new);
    copies.clear();
    return CompletableFuture.allOf(cancellations);
  }

  private List<PartialSnapshot> loadPartialSnapshots() {
    List<PartialSnapshot> snapshots = new ArrayList<>();
    for (Path directory : context.getDisk().listDirectory(getIncomingDirectory(context))) {
      PartialSnapshot.load(context.getDisk(), directory)
          .ifPresentOrElse(snapshots::add, () -> context.deleteDirectory(directory));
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
      int shardIndex = snapshot.getManifest().shardIndex();
      if (queuedShards.remove(shardIndex)) {
        sources.extendCohortTo(snapshot.getManifest().cursor().position());
        createCopy(shardIndex).resume(snapshot);
      } else {
        context.deleteDirectory(snapshot.getDirectory());
      }
    }
    startQueuedCopies();
    startupPin.cancel();
  }

  private void startQueuedCopies() {
    while (!queuedShards.isEmpty()
        && copies.size() < 2 * MAX_DOWNLOAD_COUNT
        && copies.values().stream().filter(ShardCopy::isUsingNetwork).count()
            < MAX_DOWNLOAD_COUNT) {
      createCopy(queuedShards.remove()).start();
    }
  }

  private ShardCopy createCopy(int shardIndex) {
    var copy =
        new ShardCopy(
            context,
            shardIndex,
            sources,
            scheduler,
            relay,
            this::startQueuedCopies,
            () -> {
              copies.remove(shardIndex);

              startQueuedCopies();
              onInstalled.accept(shardIndex);
            });
    copies.put(shardIndex, copy);
    return copy;
  }
}
