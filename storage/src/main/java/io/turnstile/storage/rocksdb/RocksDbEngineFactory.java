package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import io.turnstile.storage.buffer.NodeBuffers;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Opens the RocksDB engines of one node, which share one memory budget. */
public final class RocksDbEngineFactory implements ShardEngine.Factory, AutoCloseable {
  private static final int DRAIN_THREAD_COUNT = 2;
  private static final int MAX_REPLAY_THREAD_COUNT = 16;

  /** About this many keep up with the one thread that consumes a scan. */
  private static final int MAX_SCAN_THREAD_COUNT = 4;

  /** A scan runs a dropped task itself. */
  private static final int MAX_QUEUED_SCAN_TASK_COUNT = 32;

  /** For the tasks of which each engine queues a bounded number. */
  private static final int UNBOUNDED = Integer.MAX_VALUE;

  private final CompletableFuture<RocksDbSettings> settings;
  private final Set<RocksDbEngine> openEngines = ConcurrentHashMap.newKeySet();
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private final ThreadPoolExecutor drainExecutor =
      createThreadPool("shard-flush-", DRAIN_THREAD_COUNT, UNBOUNDED);
  private final ExecutorService reclaimExecutor = createThreadPool("shard-reclaim-", 1, UNBOUNDED);
  private final ExecutorService compactionExecutor =
      createThreadPool("shard-compact-", RocksDbSettings.COMPACTION_THREAD_COUNT, UNBOUNDED);
  private final ExecutorService scanExecutor =
      createThreadPool(
          "shard-scan-",
          Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, MAX_SCAN_THREAD_COUNT),
          MAX_QUEUED_SCAN_TASK_COUNT);
  private final ReadAheadIterator.Resources readAhead;
  private final NodeBuffers buffers;
  private boolean isClosed;

  /**
   * Returns at once, and loads the native library in the background.
   *
   * @param nativeLibraryDirectory where the native library is extracted
   * @param memoryBytes the budget for all memtables and cached blocks outside the Java heap
   * @param writeBufferBytes the budget for all write buffers, on the heap; scans take up to a
   *     sixteenth more
   */
  public RocksDbEngineFactory(
      Path nativeLibraryDirectory, long memoryBytes, long writeBufferBytes) {
    this(nativeLibraryDirectory, writeBufferBytes, () -> new RocksDbSettings(memoryBytes));
  }

  RocksDbEngineFactory(
      Path nativeLibraryDirectory,
      long writeBufferBytes,
      Supplier<RocksDbSettings> createSettings) {
    buffers =
        new NodeBuffers(
            writeBufferBytes,
            openEngines::size,
            drainExecutor,
            ThreadLocalRandom.current().nextLong());
    readAhead = ReadAheadIterator.Resources.create(scanExecutor, writeBufferBytes / 16);
    settings =
        CompletableFuture.supplyAsync(
            () -> {
              NativeLibrary.load(nativeLibraryDirectory);
              return createSettings.get();
            },
            task -> Thread.ofPlatform().name("rocksdb-loader").daemon().start(task));
  }

  @Override
  public void createEngine(Path directory, byte[] state) {
    try (ShardEngine engine = openDatabase(directory, /* shouldCreate= */ true)) {
      engine.write(List.of(), state);
      engine.flush();
    }
  }

  @Override
  public ShardEngine openEngine(Path directory) {
    return buffers.createEngine(openDatabase(directory, /* shouldCreate= */ false));
  }

  @Override
  public ShardEngine openEngineWithoutCompaction(Path directory) {
    return buffers.createEngine(
        openDatabase(directory, /* shouldCreate= */ false, /* isCompactionEnabled= */ false));
  }

  @Override
  public byte[] readCheckpointState(Path directory) {
    return callWhileOpen(
        directory,
        () -> {
          try (Options options = createReadOptions();
              RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
            return RocksDbEngine.readState(database, directory);
          }
        });
  }

  @Override
  public void setReplaying(boolean isReplaying) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    int maxThreadCount = Math.clamp(processorCount, DRAIN_THREAD_COUNT, MAX_REPLAY_THREAD_COUNT);
    drainExecutor.setMaximumPoolSize(maxThreadCount);
    drainExecutor.setCorePoolSize(isReplaying ? maxThreadCount : DRAIN_THREAD_COUNT);
    Env.getDefault()
        .setBackgroundThreads(
            isReplaying ? maxThreadCount : RocksDbSettings.FLUSH_THREAD_COUNT, Priority.HIGH);
  }

  @Override
  public boolean isTableFile(String name) {
    return name.endsWith(RocksDbEngine.TABLE_SUFFIX);
  }

  @Override
  public void verifyTableFiles(List<Path> paths) {
    // In parallel, because a join waits for this pass over the files that have no digest.
    paths.parallelStream().forEach(this::verifyTableFile);
  }

  @Override
  public long getMemoryBytes() {
    return settings.thenApply(RocksDbSettings::getMemoryBytes).getNow(0L);
  }

  @Override
  public long getPendingCompactionBytes() {
    return settings.thenApply(loaded -> loaded.getPacer().getPendingBytes()).getNow(0L);
  }

  /** Closes the engines that are still open, without flushing them. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
      openEngines.forEach(RocksDbEngine::close);
      drainExecutor.close();
      reclaimExecutor.close();
      compactionExecutor.close();
      scanExecutor.close();

      settings.join().close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  /** Returns an engine without write buffers. */
  RocksDbEngine openDatabase(Path directory, boolean shouldCreate) {
    return openDatabase(directory, shouldCreate, /* isCompactionEnabled= */ true);
  }

  private RocksDbEngine openDatabase(
      Path directory, boolean shouldCreate, boolean isCompactionEnabled) {
    return callWhileOpen(
        directory,
        () -> {
          RocksDbSettings loaded = settings.join();
          int openFileLimit = loaded.getOpenFileBudget().getInitialLimit();
          ShardDatabase database;
          try (var options = new DBOptions(loaded.getDatabaseOptions())) {
            options.setCreateIfMissing(shouldCreate).setMaxOpenFiles(openFileLimit);
            ManifestGuard.restoreSavedCurrentFile(loaded, directory);
            database = ShardDatabase.open(options, loaded, isCompactionEnabled, directory);
          }
          try {
            var engine =
                new RocksDbEngine(
                    directory,
                    database,
                    reclaimExecutor,
                    compactionExecutor,
                    readAhead,
                    loaded,
                    new ShardOptions(directory, loaded, openFileLimit, isCompactionEnabled),
                    openEngines::remove);
            openEngines.add(engine);
            return engine;
          } catch (RocksDBException | RuntimeException e) {
            database.close();
            throw e;
          }
        });
  }

  private void verifyTableFile(Path path) {
    var _ =
        callWhileOpen(
            path,
            () -> {
              try (Options options = createReadOptions();
                  var reader = new SstFileReader(options)) {
                reader.open(path.toString());
                reader.verifyChecksum();
                return true;
              }
            });
  }

  /** A task that finds the queue full, or the pool closed, is dropped. */
  private static ThreadPoolExecutor createThreadPool(
      String namePrefix, int threadCount, int queueCapacity) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(queueCapacity),
        Thread.ofPlatform().name(namePrefix, 0).daemon().factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private Options createReadOptions() {
    RocksDbSettings loaded = settings.join();
    return new Options(loaded.getDatabaseOptions(), loaded.getFamilyOptions(Family.DEFAULT));
  }

  private <T> T callWhileOpen(Path directory, NativeGuard.Call<T> call) {
    closeLock.readLock().lock();
    try {
      if (isClosed) {
        throw new ShardException(ShardException.Kind.CLOSED, "the engine factory is closed");
      }
      return call.call();
    } catch (RocksDBException e) {
      throw RocksDbFailures.translate(directory, e);
    } finally {
      closeLock.readLock().unlock();
    }
  }
}
