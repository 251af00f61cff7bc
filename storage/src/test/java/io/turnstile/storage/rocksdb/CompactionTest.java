package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Mutation;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.ShardEngine;
import io.turnstile.storage.ShardException;
import io.turnstile.storage.buffer.NodeBuffers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class CompactionTest {
  private static final Path NATIVE_DIRECTORY = Path.of("target", "native");
  private static final byte[] STATE = {1};

  @TempDir Path directory;
  private final RocksDbEngineFactory factory =
      new RocksDbEngineFactory(NATIVE_DIRECTORY, 2 << 20, 256 << 10);

  @BeforeAll
  static void loadNativeLibrary() {
    NativeLibrary.load(NATIVE_DIRECTORY);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @Test
  void keepsStaticFilesWhileTheRelationsAroundThemChange() {
    Path shard = directory.resolve("shard");
    factory.createEngine(shard, STATE);
    ShardEngine engine = factory.openEngine(shard);
    engine.setServing(true);
    var random = new Random(1);
    engine.write(
        IntStream.range(0, 400).mapToObj(i -> createPut(2, i, 60_000, random)).toList(), STATE);
    engine.flush();
    writeOuterRelations(engine, random, 80, 4);
    List<String> earlierNames = engine.listTableFiles();
    writeOuterRelations(engine, random, 160, 160);
    // Only the file at each end of the 24 MB of static rows can have other rows too.
    assertThat(
            engine.listTableFiles().stream()
                .filter(earlierNames::contains)
                .mapToLong(name -> shard.resolve(name).toFile().length())
                .sum())
        .isGreaterThan(24_000_000 - 2 * (StorageSizes.MIN_TABLE_BYTES + 400_000));
  }

  @Test
  void smallWriteBuffersShareAFlush() throws RocksDBException {
    var random = new Random(1);
    try (var otherFactory = new RocksDbEngineFactory(NATIVE_DIRECTORY, 1 << 30, 256 << 10)) {
      RocksDbEngine base = otherFactory.openDatabase(directory.resolve("shard"), true);
      // Buffers of 1 MiB, which this thread drains.
      ShardEngine engine = new NodeBuffers(32 << 20, () -> 1, Runnable::run, 1).createEngine(base);
      for (int i = 0; i < 27_000; i++) {
        engine.write(List.of(ColumnFamilyTest.createPut(20, i, 100, random)), STATE);
      }
      engine.flush();

      // One flush for the first two buffers and one for the remainder, unless RocksDB merges them.
      assertThat(base.getDatabase().countFlushedFiles(Family.DEFAULT)).isBetween(1L, 2L);
    }
  }

  /** The shards' compactions into the last level queue for a thread. */
  @Test
  void finishesDueCompactionsWithoutAFurtherFlush() throws RocksDBException {
    List<RocksDbEngine> engines =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    factory.openDatabase(
                        directory.resolve("shard-" + index), /* shouldCreate= */ true))
            .toList();
    // The next factory restores the number.
    Env.getDefault().setBackgroundThreads(1, Priority.BOTTOM);
    var random = new Random(1);
    for (int flushIndex = 0; flushIndex < 10; flushIndex++) {
      // As in a concurrent load, some files overlap an earlier one.
      int firstKey = flushIndex < 8 ? 1200 * flushIndex : 4800 * (flushIndex - 8) + 1;
      for (RocksDbEngine engine : engines) {
        engine.write(
            IntStream.range(0, 600)
                .mapToObj(i -> ColumnFamilyTest.createPut(20, firstKey + 2 * i, 2000, random))
                .toList(),
            STATE);
        engine.flush();
      }
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    for (RocksDbEngine engine : engines) {
      ShardDatabase database = engine.getDatabase();
      assertThat(database.getLiveBytes(Family.WIDE)).isGreaterThan(10 * 600 * 2000);
      while (hasDueCompaction(engine) && System.nanoTime() < deadlineNanos) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThat(hasDueCompaction(engine)).isFalse();
    }
  }

  @Test
  void slowsCompactionUntilTheShardServesAndThenChangesNoOption() {
    var settings = new RocksDbSettings(2 << 20);
    Path shard = directory.resolve("shard");
    try (var otherFactory = new RocksDbEngineFactory(NATIVE_DIRECTORY, 256 << 10, () -> settings)) {
      otherFactory.createEngine(shard, STATE);
      ShardEngine engine = otherFactory.openEngine(shard);
      engine.runMaintenance();
      assertThat(settings.getPacer().getLimiter().getBytesPerSecond())
          .isEqualTo(CompactionPacer.WAITING_BYTES_PER_SECOND);
      List<Path> optionsFiles = new SystemDisk().listDirectory(shard, "OPTIONS-\\d+");

      engine.setServing(true);
      engine.runMaintenance();
      assertThat(settings.getPacer().getLimiter().getBytesPerSecond())
          .isEqualTo(CompactionPacer.MIN_BYTES_PER_SECOND);
      assertThat(new SystemDisk().listDirectory(shard, "OPTIONS-\\d+")).isEqualTo(optionsFiles);
    }
  }

  @Test
  void keepsSmallRelationsInFewFiles() {
    Path shard = directory.resolve("shard");
    factory.createEngine(shard, STATE);
    ShardEngine engine = factory.openEngine(shard);
    var random = new Random(1);
    for (int i = 0; i < 30; i++) {
      int index = i;
      engine.write(
          IntStream.range(1, 240).mapToObj(id -> createPut(id, index, 100, random)).toList(),
          STATE);
      engine.flush();
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    // Level 0 alone has 31 files until it is compacted.
    while (engine.listTableFiles().size() > 20 && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(engine.listTableFiles()).hasSizeLessThanOrEqualTo(20);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsManyTableFilesThroughFewDescriptorsAndMergesThem() {
    Path shard = directory.resolve("shard");
    List<Mutation> rows = createSmallFiles(shard);
    ShardEngine engine = factory.openEngine(shard);
    assertThat(engine.listTableFiles()).hasSizeGreaterThan(350);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      assertThat(rows)
          .allSatisfy(row -> assertThat(snapshot.get(row.key())).isEqualTo(row.value()));
    }
    assertThat(
            listFiles(Path.of("/proc/self/fd")).stream()
                .filter(descriptor -> isOpenBelow(descriptor, shard)))
        .hasSizeBetween(1, 30);

    engine.setServing(true);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (engine.listTableFiles().size() >= 256 && System.nanoTime() < deadlineNanos) {
      engine.runMaintenance();
      LockSupport.parkNanos(100_000);
    }
    assertThat(engine.listTableFiles()).hasSizeLessThan(256);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      assertThat(rows)
          .allSatisfy(row -> assertThat(snapshot.get(row.key())).isEqualTo(row.value()));
    }
  }

  @Test
  void reportsAFailedMergeOfSmallFiles() throws IOException {
    Path shard = directory.resolve("shard");
    var _ = createSmallFiles(shard);
    ShardEngine engine = factory.openEngine(shard);
    int lastNumber = Integer.parseInt(Collections.max(engine.listTableFiles()).replace(".sst", ""));
    for (int number = lastNumber + 1; number < lastNumber + 100; number++) {
      Files.createDirectory(shard.resolve(String.format(Locale.ROOT, "%06d.sst", number)));
    }
    engine.setServing(true);

    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    assertThatThrownBy(
            () -> {
              while (System.nanoTime() < deadlineNanos) {
                engine.runMaintenance();
                LockSupport.parkNanos(100_000);
              }
            })
        .hasMessageContaining("Is a directory");
  }

  /** Creates a closed shard with enough small files for a merge, and returns its rows. */
  private List<Mutation> createSmallFiles(Path shard) {
    factory.createEngine(shard, STATE);
    var random = new Random(1);
    List<Mutation> rows =
        IntStream.range(0, 1200).mapToObj(i -> createPut(1, i, 17_000, random)).toList();
    try (ShardEngine engine = factory.openEngine(shard)) {
      engine.write(rows, STATE);
      engine.flush();
    }
    try (var settings = new RocksDbSettings(8 << 20)) {
      TableSplitter.splitTables(settings, shard, rows.size());
    }
    return rows;
  }

  @Test
  void givesMostOpenFilesToDominantShard() {
    var budget = new OpenFileBudget(2048);
    int totalLimit = 0;
    assertThat(budget.updateLimit(Path.of("large"), 2L << 40)).isGreaterThanOrEqualTo(1024);
    for (int i = 0; i < 15; i++) {
      totalLimit += budget.updateLimit(Path.of("small" + i), 1 << 20);
    }
    assertThat(totalLimit + budget.updateLimit(Path.of("large"), 2L << 40)).isBetween(1500, 2048);
  }

  private static boolean isOpenBelow(Path descriptor, Path shard) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(shard);
    } catch (IOException _) {
      // The descriptor has been closed.
      return false;
    }
  }

  @Test
  void opensAndCompactsShardsOfUniversalCompaction() throws RocksDBException {
    List<Mutation> rows = new ArrayList<>();
    var random = new Random(1);
    try (var options =
            new Options().setCreateIfMissing(true).setCompactionStyle(CompactionStyle.UNIVERSAL);
        var flushOptions = new FlushOptions().setWaitForFlush(true);
        RocksDB database = RocksDB.open(options, directory.toString())) {
      database.put(new byte[] {0, 's'}, STATE);
      for (int i = 0; i < 30; i++) {
        rows.add(createPut(2, i, 3_000_000 / (i + 1), random));
        database.put(rows.getLast().key(), rows.getLast().value());
        database.flush(flushOptions);
      }
    }
    factory.verifyTableFiles(
        new SystemDisk()
            .listDirectory(directory).stream()
                .filter(path -> factory.isTableFile(path.toString()))
                .toList());
    assertThat(factory.readCheckpointState(directory)).isEqualTo(STATE);
    ShardEngine engine = factory.openEngine(directory);
    writeOuterRelations(engine, random, 80, 4);
    try (ShardEngine.Snapshot snapshot = engine.createSnapshot()) {
      assertThat(rows)
          .allSatisfy(row -> assertThat(snapshot.get(row.key())).isEqualTo(row.value()));
    }
  }

  @Test
  void startsNoFlushDuringAWriteStopAndLosesNothing() {
    RocksDbEngine engine =
        factory.openDatabase(directory.resolve("shard"), /* shouldCreate= */ true);
    var random = new Random(1);
    for (byte index = 0; index < 30; index++) {
      // Three unflushed memtables stop the writes. The second call then meets that stop.
      engine.write(List.of(createPut(1, index, 100_000, random)), new byte[] {index});
      engine.startFlush();
      engine.startFlush();
    }
    engine.flush();
    assertThat(engine.getDurableState()).containsExactly(29);
  }

  @Test
  void countsTheBacklogOfAWaitGradually() {
    long minRate = CompactionPacer.MIN_BYTES_PER_SECOND;
    var nowNanos = new AtomicLong();
    Path shard = Path.of("a");
    try (var pacer = new CompactionPacer(1000, nowNanos::get)) {
      pacer.setBacklog(shard, new CompactionPacer.Backlog(2000, 0, /* canWait= */ true));
      pacer.setBacklog(shard, new CompactionPacer.Backlog(2000, 0));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(minRate);
      pacer.setBacklog(shard, new CompactionPacer.Backlog(5000, 0));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(8 * minRate);
      for (int factor : new int[] {2, 4, 4}) {
        nowNanos.addAndGet(CompactionPacer.RAMP_DURATION.toNanos() / 2);
        pacer.setBacklog(shard, new CompactionPacer.Backlog(2000, 0));
        assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(factor * minRate);
      }
      pacer.setBacklog(shard, new CompactionPacer.Backlog(8000, 0, /* canWait= */ true));
      pacer.setBacklog(shard, new CompactionPacer.Backlog(8000, 0));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(32 * minRate);
    }
  }

  @Test
  void doublesTheRateWithTheBacklog() {
    long minRate = CompactionPacer.MIN_BYTES_PER_SECOND;
    try (var pacer = new CompactionPacer(1000, () -> 0)) {
      pacer.setBacklog(Path.of("a"), new CompactionPacer.Backlog(1000, -4));
      pacer.setBacklog(Path.of("b"), new CompactionPacer.Backlog(1000, 1));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(4 * minRate);
      pacer.setBacklog(Path.of("b"), new CompactionPacer.Backlog(0, 6));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(8 * minRate);
      pacer.setBacklog(Path.of("b"), new CompactionPacer.Backlog(Long.MAX_VALUE, 0));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(1024 * minRate);
      pacer.removeBacklog(Path.of("a"));
      pacer.removeBacklog(Path.of("b"));
      assertThat(pacer.getLimiter().getBytesPerSecond()).isEqualTo(minRate);
    }
  }

  @Test
  void retriesOnlyTheBackgroundErrorsFromWhichRocksDbResumes() {
    assertThat(translateIoError(Status.SubCode.NoSpace, "No space left on device"))
        .isInstanceOfSatisfying(
            ShardException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ShardException.Kind.TRANSIENT));
    assertThat(translateIoError(Status.SubCode.None, "Too many open files"))
        .isNotInstanceOf(ShardException.class)
        .hasMessageContaining("until the node restarts");
  }

  private static boolean hasDueCompaction(RocksDbEngine engine) throws RocksDBException {
    return engine
            .getDatabase()
            .getLongProperty(Family.WIDE, "rocksdb.estimate-pending-compaction-bytes")
        > 0;
  }

  private RuntimeException translateIoError(Status.SubCode subCode, String message) {
    return RocksDbFailures.translateBackgroundError(
        directory,
        new RocksDBException(message, new Status(Status.Code.IOError, subCode, message)));
  }

  /** Each flush writes 600 KB to relations 1 and 3, cycling through {@code keyCount} keys. */
  private static void writeOuterRelations(
      ShardEngine engine, Random random, int flushCount, int keyCount) {
    for (int i = 0; i < flushCount; i++) {
      engine.write(
          List.of(
              createPut(1, i % keyCount, 300_000, random),
              createPut(3, i % keyCount, 300_000, random)),
          STATE);
      engine.flush();
      engine.runMaintenance();
    }
  }

  private static List<Path> listFiles(Path shard) {
    return new SystemDisk().listDirectory(shard);
  }

  private static Mutation createPut(int relationId, int index, int sizeBytes, Random random) {
    byte[] value = new byte[sizeBytes];
    random.nextBytes(value);
    return new Mutation(
        Mutation.Kind.PUT,
        ByteBuffer.allocate(5).put((byte) relationId).putInt(index).array(),
        value);
  }
}
