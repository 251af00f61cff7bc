package io.turnstile.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.log.Batch;
import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** One node's change log and store, on RocksDB and the real disk. */
final class StoreFixture implements AutoCloseable {
  static final int SHARD_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Path directory;
  final SegmentedChangeLog changeLog;
  final FaultyEngineFactory faults;
  final ShardedStore store;
  final Map<Integer, String> lostShards = new ConcurrentHashMap<>();

  /** Those of {@link #lostShards} that were closed. A failed read leaves its shard open. */
  final Set<Integer> closedShards = ConcurrentHashMap.newKeySet();

  final SystemEnvironment environment = new SystemEnvironment();
  private final RocksDbEngineFactory engines;

  StoreFixture(Path directory, StoreTuning tuning) {
    this.directory = directory;
    changeLog =
        SegmentedChangeLog.open(
            environment, directory.resolve("log"), ChangeLogConfiguration.createDefault(1 << 30));
    engines = new RocksDbEngineFactory(Path.of("target", "native"), 8 << 20, 1 << 20);
    faults = new FaultyEngineFactory(engines);
    store = new ShardedStore(environment, changeLog, faults, directory.resolve("shards"), tuning);
  }

  /** Returns an open store with empty shards, whose log holds all of {@code history}. */
  static StoreFixture createSource(Path directory, ModelHistory history, StoreTuning tuning) {
    var node = new StoreFixture(directory, tuning);
    node.changeLog.reset(history.getInitialCursor());
    getResult(node.store.createShards(SHARD_COUNT, history.getInitialCursor()));
    assertThat(node.open()).isEmpty();
    getResult(node.store.setServing(true));
    node.appendBatches(history);
    return node;
  }

  /** Returns an open store without shards, whose empty log is at {@code cursor}. */
  static StoreFixture createJoiner(Path directory, Cursor cursor) {
    var node = new StoreFixture(directory, StoreTuning.DEFAULT);
    node.changeLog.reset(cursor);
    assertThat(node.open()).containsExactly(0, 1, 2, 3);
    return node;
  }

  static <T> T getResult(CompletableFuture<T> future) {
    return future.copy().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time until the timeout").isPositive();
      LockSupport.parkNanos(1_000_000);
    }
  }

  List<Integer> open() {
    var listener =
        new Store.Listener() {
          @Override
          public void onShardLost(int shardIndex, String reason) {
            lostShards.put(shardIndex, reason);
            closedShards.add(shardIndex);
          }

          @Override
          public void onReadFailure(int shardIndex, String reason) {
            lostShards.put(shardIndex, reason);
          }
        };
    return getResult(store.open(SHARD_COUNT, false, listener));
  }

  /** Appends the batches of {@code history} after the end of the log. */
  void appendBatches(ModelHistory history) {
    LogPosition end = changeLog.getBounds().orElseThrow().end().position();
    for (Batch batch : history.getBatches()) {
      if (batch.getEndCursor().position().isAfter(end)) {
        assertThat(changeLog.append(batch)).isEqualTo(ChangeLog.AppendResult.APPENDED);
      }
    }
  }

  /** Appends the rest of {@code history}, and compares the view at its end with the model. */
  void checkContents(ModelHistory history) {
    appendBatches(history);
    getResult(store.waitUntilApplied(history.getEndCursor().position()));
    try (ReadView view = store.acquireView()) {
      assertThat(view.getCursor()).isEqualTo(history.getEndCursor());
      assertThat(store.getAppliedPosition()).isEqualTo(view.getCursor().position());
      history.checkView(view);
    }
  }

  Store.Checkpoint createCheckpoint(int shardIndex, LogPosition minimumPosition) {
    Path checkpointDirectory = directory.resolve("checkpoints/" + UUID.randomUUID());
    return getResult(store.createCheckpoint(shardIndex, minimumPosition, checkpointDirectory));
  }

  void installShard(int shardIndex, Store.Checkpoint checkpoint) {
    getResult(store.installShard(shardIndex, checkpoint));
  }

  Store.Digests getDigests(LogPosition position) {
    return getResult(store.getDigests(position)).orElseThrow();
  }

  /** Stops without flushing the shards, so they lose their recent writes as in a crash. */
  @Override
  public void close() {
    engines.close();
    changeLog.close();
    environment.close();
  }
}
