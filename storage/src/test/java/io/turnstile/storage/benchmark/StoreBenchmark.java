package io.turnstile.storage.benchmark;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.storage.ShardedStore;
import io.turnstile.storage.Store;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures one node's store under a stream of committed batches: CPU per row, apply and read
 * latency, checkpoints and installs. See docs/storage.md for the command and its system properties.
 */
public final class StoreBenchmark {
  private static final int SHARD_COUNT = Integer.getInteger("shardCount", 16);
  private static final long ROW_COUNT = Long.getLong("rowCount", 4_000_000);
  private static final int ROWS_PER_SECOND = Integer.getInteger("rowsPerSecond", 160_000);
  private static final int ROWS_PER_BATCH = Integer.getInteger("rowsPerBatch", 320);
  private static final long MEMORY_BYTES = Long.getLong("memoryMiB", 1024) << 20;
  private static final boolean IS_JOINER = Boolean.getBoolean("joiner");
  private static final RowGenerator.Workload WORKLOAD =
      RowGenerator.Workload.valueOf(System.getProperty("workload", "RANDOM"));

  /** 24 transactions in a thousand keep their views for about a second. */
  private static final int SLOW_VIEW_COUNT = Integer.getInteger("slowViewCount", 80);

  private final Latencies latencies = new Latencies();
  private final ThreadUsage usage = new ThreadUsage();
  private final RowGenerator rows = createGenerator(1);
  private final Path directory;
  private final ChangeLog changeLog;
  private final Store store;
  private final LogFeeder feeder;

  private StoreBenchmark(Path directory, ChangeLog changeLog, Store store) {
    this.directory = directory;
    this.changeLog = changeLog;
    this.store = store;
    feeder = new LogFeeder(changeLog);
  }

  /** The argument is a new directory, which is deleted at the end. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    try (var environment = new SystemEnvironment();
        var engines =
            new RocksDbEngineFactory(directory.resolve("native"), MEMORY_BYTES, MEMORY_BYTES / 5);
        var changeLog =
            SegmentedChangeLog.open(
                environment,
                directory.resolve("log"),
                ChangeLogConfiguration.createDefault(64 << 20))) {
      var store = new ShardedStore(environment, changeLog, engines, directory.resolve("shards"));
      var benchmark = new StoreBenchmark(directory, changeLog, store);
      environment
          .createEventLoop("sampler")
          .scheduleRepeatedly(Duration.ofSeconds(2), benchmark.usage::sampleThreads);
      if (Boolean.getBoolean("syncProbe")) {
        environment
            .createEventLoop("probe")
            .scheduleRepeatedly(Duration.ofMillis(2), benchmark::measureSync);
      }
      benchmark.runPhases();
    } finally {
      new SystemDisk().deleteRecursively(directory);
    }
  }

  private void runPhases() throws IOException {
    store.createShards(SHARD_COUNT, feeder.getCursor()).join();
    store.open(SHARD_COUNT, false, (_, reason) -> System.err.println(reason)).join();
    store.setServing(!IS_JOINER).join();
    loadSeats();
    runLoad("warm-up", Math.min(ROW_COUNT, 800_000), !IS_JOINER);
    runLoad("load", ROW_COUNT, !IS_JOINER && WORKLOAD != RowGenerator.Workload.HISTORY);
    if (IS_JOINER) {
      latencies.measureAction("setServing", () -> store.setServing(true).join());
      runLoad("enabled", 3 * 160_000, true);
    }
    if (Boolean.getBoolean("checkpoints")) {
      measureCheckpoints();
    }
    for (int i = Integer.getInteger("idleIntervals", 0); i > 0; i--) {
      usage.startInterval();
      long endNanos = System.nanoTime() + 10_000_000_000L;
      runReads(() -> System.nanoTime() < endNanos);
      printResults("idle", ROW_COUNT);
    }
    System.out.println(
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .collect(Collectors.joining()));
  }

  private void loadSeats() {
    for (int event = 0; event < RowGenerator.EVENT_COUNT; event++) {
      List<Mutation> seats = new ArrayList<>();
      for (int seat = 0; seat < RowGenerator.SEATS_PER_EVENT; seat++) {
        seats.add(rows.createSeat(event, seat));
      }
      feeder.appendBatch(List.of(seats));
    }
    store.waitUntilApplied(feeder.getCursor().position()).join();
  }

  /** Open loop at {@link #ROWS_PER_SECOND}, or if that is 0, with 200 batches in flight. */
  private void runLoad(String name, long rowCount, boolean shouldRead) {
    var isRunning = new AtomicBoolean(true);
    CompletableFuture<Void> reader =
        runOnThread(
            "reader",
            () -> {
              runReads(() -> shouldRead && isRunning.get());
              usage.sampleThreads();
            });
    usage.startInterval();
    long startNanos = System.nanoTime();
    long startBytes = feeder.getLogicalBytes();
    Queue<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
    for (long row = 0; row < rowCount; row += ROWS_PER_BATCH) {
      if (ROWS_PER_SECOND > 0) {
        LockSupport.parkNanos(
            startNanos + (long) (row * 1e9 / ROWS_PER_SECOND) - System.nanoTime());
      }
      feeder.appendBatch(
          Stream.generate(rows::createTransaction).limit(ROWS_PER_BATCH / 4).toList());
      long appendNanos = System.nanoTime();
      inFlight.add(
          store
              .waitUntilApplied(feeder.getCursor().position())
              .thenRun(() -> latencies.recordSince("apply", appendNanos)));
      if (inFlight.size() > (ROWS_PER_SECOND > 0 ? 10_000 : 200)) {
        inFlight.remove().join();
      }
    }
    inFlight.forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    isRunning.set(false);
    reader.join();
    printResults(
        "%s %.0f rows/s %.0f MB/s"
            .formatted(
                name, rowCount / seconds, (feeder.getLogicalBytes() - startBytes) / 1e6 / seconds),
        rowCount);
  }

  /** Repeats the reads of about 3,000 transactions a second: one node's share of the sale. */
  private void runReads(BooleanSupplier shouldContinue) {
    RowGenerator keys = createGenerator(2);
    byte[] catalogKey = keys.chooseAbsentKey();
    Queue<ReadView> slowTransactions = new ArrayDeque<>();
    for (int i = 0; shouldContinue.getAsBoolean(); i++) {
      try (ReadView view = store.acquireView()) {
        latencies.measureAction("scan4", () -> scanSeats(view, keys, 4));
        latencies.measureAction(
            "absent", () -> checkRead(view.get(keys.chooseAbsentKey()) == null));
        latencies.measureAction("get", () -> checkRead(view.get(keys.chooseSeatKey()) != null));
        latencies.measureAction("sameKey", () -> checkRead(view.get(catalogKey) == null));
        if (i % 16 == 0) {
          latencies.measureAction("scan500", () -> scanSeats(view, keys, 500));
        }
        if (WORKLOAD == RowGenerator.Workload.HISTORY) {
          byte[] key = keys.chooseHistoryKey(Math.max(1, view.getCursor().position().value() * 2));
          latencies.measureAction("history", () -> view.get(key));
        }
      }
      if (i % 40 == 0
          && slowTransactions.add(store.acquireView())
          && slowTransactions.size() > SLOW_VIEW_COUNT) {
        slowTransactions.remove().close();
      }
      LockSupport.parkNanos(220_000);
    }
    slowTransactions.forEach(ReadView::close);
  }

  private void measureCheckpoints() {
    List<Store.Checkpoint> checkpoints = new ArrayList<>();
    Runnable createCheckpoints =
        () -> {
          for (int index = 0; index < SHARD_COUNT; index++) {
            long startNanos = System.nanoTime();
            Path target = directory.resolve("checkpoint-" + index);
            checkpoints.add(store.createCheckpoint(index, LogPosition.ZERO, target).join());
            latencies.recordSince("checkpoint", startNanos);
          }
        };
    // The installs apply the log from their checkpoints.
    var _ = changeLog.createPin(LogPosition.ZERO);
    CompletableFuture<Void> created = runOnThread("checkpoints", createCheckpoints);
    runLoad("checkpoints", 2 * 160_000, true);
    created.join();
    usage.startInterval();
    for (int index = 0; index < SHARD_COUNT; index++) {
      store.discardShard(index).join();
      long startNanos = System.nanoTime();
      store.installShard(index, checkpoints.get(index)).join();
      latencies.recordSince("install", startNanos);
    }
    latencies.measureAction(
        "catchUp", () -> store.waitUntilApplied(feeder.getCursor().position()).join());
    printResults("installs", ROW_COUNT);
  }

  /** Writes and syncs 32 KiB, as a voter does for each commit. */
  private void measureSync() {
    try (DiskFile file = new SystemDisk().openForWriting(directory.resolve("probe"))) {
      file.writeFully(ByteBuffer.allocate(32 << 10), file.getSizeBytes());
      latencies.measureAction("fsync", file::sync);
    }
  }

  private void printResults(String name, long rowCount) {
    System.out.printf(
        "%s | %s appliedMB=%d diskMB=%d | %s%n",
        name,
        usage.summarizeInterval(rowCount),
        feeder.getLogicalBytes() / 1_000_000,
        store.getDiskBytes() / 1_000_000,
        latencies.drainSummary());
  }

  private static void scanSeats(ReadView view, RowGenerator keys, int seatCount) {
    int rowCount = 0;
    try (KeyValueIterator seats = view.scan(keys.chooseSeatRange(seatCount), false)) {
      while (seats.advance()) {
        rowCount += seats.getValue().length > 0 ? 1 : 0;
      }
    }
    checkRead(rowCount == seatCount);
  }

  private static void checkRead(boolean isCorrect) {
    if (!isCorrect) {
      throw new IllegalStateException("a read returned a wrong result");
    }
  }

  private static RowGenerator createGenerator(long seed) {
    return new RowGenerator(seed, WORKLOAD, Boolean.getBoolean("wholeKeySharding"));
  }

  private static CompletableFuture<Void> runOnThread(String name, Runnable task) {
    return CompletableFuture.runAsync(task, next -> Thread.ofPlatform().name(name).start(next));
  }
}
