package io.turnstile.storage;

import static io.turnstile.storage.StoreFixture.SHARD_COUNT;
import static io.turnstile.storage.StoreFixture.getResult;
import static io.turnstile.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Digests, the reuse of old files, the scrub, and recovery from device errors. */
final class FileReuseTest {
  enum Change {
    ALTERED,
    TRUNCATED,
    SWAPPED,
    DELETED
  }

  private final ModelHistory history = new ModelHistory(7);
  private final Random random = new Random(7);
  private final Disk disk = new SystemDisk();

  @TempDir Path directory;
  private StoreFixture source;
  private StoreFixture joiner;

  @BeforeEach
  void copyAllShards() throws IOException {
    source = StoreFixture.createSource(directory.resolve("source"), history, StoreTuning.DEFAULT);
    // Each checkpoint flushes, so shard 0 gets two table files.
    addRows();
    var _ = createCheckpoint(0);
    addRows();
    joiner = StoreFixture.createJoiner(directory.resolve("joiner"), history.getEndCursor());
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      var _ = copyShard(shardIndex);
    }
  }

  @AfterEach
  void closeNodes() {
    joiner.close();
    source.close();
  }

  @Test
  void digestsMatchFilesAndAreComputedOnce() throws Exception {
    var readCount = new AtomicInteger();
    Store.Checkpoint first = createCheckpoint(0);
    source.faults.setHook(
        (path, method) -> {
          if (method.equals("verifyTableFile") && path.toString().contains("checkpoints")) {
            readCount.incrementAndGet();
          }
        });
    assertThat(listTables(createCheckpoint(0))).isEqualTo(listTables(first));
    assertThat(readCount).hasValue(0);
    for (CheckpointFile file : first.files()) {
      byte[] bytes = Files.readAllBytes(first.directory().resolve(file.name()));
      assertThat(file.sizeBytes()).isEqualTo(bytes.length);
      assertThat(file.digest().orElseThrow().hash().hex())
          .isEqualTo(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 999, 1000, 1001, 300_000})
  void computesChecksumOfEachSegment(int sizeBytes) throws IOException {
    byte[] bytes = new byte[sizeBytes];
    random.nextBytes(bytes);
    Path path = Files.write(directory.resolve("file"), bytes);
    for (int segmentBytes : List.of(1000, 200_000)) {
      FileDigest digest = FileDigest.compute(disk, path, segmentBytes);
      assertThat(digest.getSegmentCount()).isEqualTo(Math.ceilDiv(sizeBytes, segmentBytes));
      for (int i = 0; i < digest.getSegmentCount(); i++) {
        var expected = new CRC32C();
        expected.update(
            bytes, i * segmentBytes, Math.min(segmentBytes, sizeBytes - i * segmentBytes));
        assertThat(digest.getSegmentChecksum(i)).isEqualTo((int) expected.getValue());
      }
    }
  }

  @Test
  void fetchesOnlyNewFilesAfterTheLogIsPurged() throws IOException {
    List<String> oldNames = listTableNames(0);
    addRows();
    restartJoiner(false);
    long oldBytes = getResult(joiner.store.sampleReusableFiles(0)).totalBytes();
    assertThat(
            getResult(
                source.store.estimateSharedBytes(
                    0, getResult(joiner.store.sampleReusableFiles(0)))))
        .isEqualTo(oldBytes)
        .isPositive();
    assertThat(
            getResult(
                source.store.estimateSharedBytes(
                    1, getResult(joiner.store.sampleReusableFiles(0)))))
        .isZero();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      getResult(joiner.store.discardShard(shardIndex));
    }
    joiner.changeLog.reset(history.getEndCursor());
    assertThat(copyShard(0)).hasSize(1).doesNotContainAnyElementsOf(oldNames);
    for (int shardIndex = 1; shardIndex < SHARD_COUNT; shardIndex++) {
      assertThat(copyShard(shardIndex)).hasSize(1);
    }
    joiner.checkContents(history);
    waitUntil(() -> disk.listDirectory(joiner.directory.resolve("shards")).size() == SHARD_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void fetchesFileThatChangedOnDisk(Change change) throws IOException {
    getResult(joiner.store.discardShard(0));
    List<Path> tables = findLargestTables(joiner.directory.resolve("shards/spare-0"));
    Path table = tables.getFirst();
    List<String> expectedNames = new ArrayList<>(List.of(getName(table)));
    switch (change) {
      case ALTERED -> flipBit(table);
      case TRUNCATED -> Files.write(table, new byte[100]);
      case DELETED -> Files.delete(table);
      case SWAPPED -> {
        Path other = directory.resolve("other");
        Files.move(table, other);
        Files.move(tables.get(1), table);
        Files.move(other, tables.get(1));
        expectedNames.add(getName(tables.get(1)));
      }
    }
    assertThat(copyShard(0)).containsExactlyInAnyOrderElementsOf(expectedNames);
    joiner.checkContents(history);
  }

  @Test
  void hashesFilesOfDirectoryWithoutInventory() throws IOException {
    joiner.store.close();
    Files.delete(getShardDirectory().resolve(FileInventory.FILE_NAME));
    restartJoiner(false);
    assertThat(copyShard(0)).isEmpty();
    joiner.checkContents(history);
  }

  @Test
  void deletesUnneededFilesOfADiscardedShardBeforeTheFetch() {
    getResult(joiner.store.discardShard(0));
    Set<String> linkedNames =
        getResult(joiner.store.linkReusableFiles(0, createCheckpoint(1).files(), directory));
    assertThat(linkedNames).isEmpty();
    waitUntil(() -> getResult(joiner.store.sampleReusableFiles(0)).totalBytes() == 0);
  }

  @Test
  void deletesUnneededFilesOfAStaleShardBeforeTheFetch() {
    addRows();
    joiner.changeLog.reset(history.getEndCursor());
    waitUntil(() -> joiner.lostShards.containsKey(0));

    assertThat(getResult(joiner.store.linkReusableFiles(0, createCheckpoint(1).files(), directory)))
        .isEmpty();

    waitUntil(() -> getResult(joiner.store.sampleReusableFiles(0)).totalBytes() == 0);
    assertThat(getResult(joiner.store.isShardRecoverable(0))).isFalse();
  }

  @Test
  void keepsTheOldShardDuringTheFetchAndAfterAFailedInstallation() {
    joiner.checkContents(history);
    assertThat(getResult(joiner.store.linkReusableFiles(0, createCheckpoint(1).files(), directory)))
        .isEmpty();
    assertThatThrownBy(() -> joiner.installShard(0, createCheckpoint(1)))
        .hasMessageContaining("shardIndex=1");
    assertThat(joiner.store.findShardCursor(0)).isPresent();
    joiner.faults.setHook(
        (_, method) -> {
          if (method.equals("openEngine")) {
            throw new ShardException(ShardException.Kind.DAMAGED, "the copy does not open");
          }
        });

    assertThatThrownBy(() -> joiner.installShard(0, createCheckpoint(0)))
        .hasMessageContaining("the copy does not open");

    joiner.faults.setHook((_, _) -> {});
    waitUntil(() -> getResult(joiner.store.tryReopenShard(0)));
    joiner.checkContents(history);
  }

  @Test
  void comparesAReplacementThatIsBehindOrAheadOfTheOldShard() {
    Store.Checkpoint earlier = createCheckpoint(0);
    history.addRandomBatches(100);
    joiner.checkContents(history);
    assertThat(getResult(joiner.store.compareReplacement(0, earlier))).isTrue();

    joiner.faults.setHook(
        (path, method) -> {
          if (path.endsWith("shard-0") && method.equals("write")) {
            throw new ShardException(ShardException.Kind.DAMAGED, "a block is damaged");
          }
        });
    addRows();
    history.addRandomBatches(100);
    source.appendBatches(history);
    Store.Checkpoint later = createCheckpoint(0);
    assertThat(getResult(joiner.store.compareReplacement(0, later)))
        .as("ahead of the log")
        .isFalse();
    joiner.appendBatches(history);
    waitUntil(() -> joiner.lostShards.containsKey(0));
    assertThat(getResult(joiner.store.compareReplacement(0, later))).isTrue();
    assertThat(joiner.changeLog.getDurablePosition()).isEqualTo(later.cursor().position());

    try (ShardEngine engine = source.faults.openEngine(later.directory())) {
      engine.write(List.of(), new ShardState(0, SHARD_COUNT, later.cursor(), 1).encode());
      engine.flush();
    }
    assertThat(getResult(joiner.store.compareReplacement(0, later))).as("another digest").isFalse();
    getResult(joiner.store.discardShard(0));
    assertThat(getResult(joiner.store.compareReplacement(0, earlier))).as("discarded").isFalse();
  }

  @Test
  void reusesCompleteFilesOfAbandonedDownload() throws IOException {
    addRows();
    Store.Checkpoint abandoned = createCheckpoint(0);
    getResult(joiner.store.discardShard(0));
    getResult(joiner.store.retainFiles(0, abandoned.directory(), abandoned.files()));
    disk.deleteRecursively(abandoned.directory());
    assertThat(copyShard(0)).isEmpty();
    joiner.checkContents(history);
  }

  @Test
  void scrubFindsSilentDamageAndRepairFetchesOnlyThatFile() throws IOException {
    Path table = findLargestTables(getShardDirectory()).getFirst();
    flipBitSilently(table);
    Map<Integer, String> reasons = new ConcurrentHashMap<>();
    joiner.store.addDamageListener(reasons::put);
    getResult(joiner.store.setServing(true));
    waitUntil(() -> !reasons.isEmpty());
    assertThat(reasons).containsOnlyKeys(0);
    assertThat(joiner.lostShards).isEmpty();
    assertThat(copyShard(0)).containsExactly(getName(table));
    joiner.checkContents(history);
  }

  @Test
  void scrubReadsOnlyNewFilesWhileACheckpointExists() throws IOException {
    // A compaction would find the damage before the scrub.
    joiner.close();
    joiner = StoreFixture.createJoiner(directory.resolve("uncompacted"), history.getEndCursor());
    joiner.faults.disableCompaction();
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      var _ = copyShard(shardIndex);
    }
    Path table = findLargestTables(getShardDirectory()).getFirst();
    Store.Checkpoint checkpoint = joiner.createCheckpoint(1, history.getEndCursor().position());
    flipBitSilently(table);
    Map<Integer, String> reasons = new ConcurrentHashMap<>();
    joiner.store.addDamageListener(reasons::put);
    var newFileCount = new AtomicInteger();
    joiner.faults.setHook(
        (path, method) -> {
          if (method.equals("verifyTableFile") && path.startsWith(getShardDirectory())) {
            newFileCount.incrementAndGet();
          }
        });
    getResult(joiner.store.setServing(true));
    // The second file is read in a later visit of the shard, so the first visit has ended.
    for (int expectedCount : List.of(1, 2)) {
      addRows();
      joiner.appendBatches(history);
      getResult(joiner.store.waitUntilApplied(history.getEndCursor().position()));
      getResult(joiner.store.flushShards());
      waitUntil(() -> newFileCount.get() >= expectedCount);
    }
    assertThat(reasons).isEmpty();

    disk.deleteRecursively(checkpoint.directory());
    waitUntil(() -> reasons.containsKey(0));
  }

  @Test
  void reopensWithoutCompactionAShardWhoseCompactionReadsADamagedBlock() throws IOException {
    flipBitSilently(findLargestTables(getShardDirectory()).getFirst());
    waitUntil(
        () -> {
          var _ = getResult(addAndFlushRows().handle((_, _) -> true));
          return joiner.closedShards.contains(0);
        });

    waitUntil(() -> getResult(joiner.store.tryReopenShard(0)));

    assertThat(getResult(joiner.store.tryReopenIntactShard(0))).isFalse();
    joiner.lostShards.clear();
    // More files than level 0 admits while compaction is enabled.
    for (int i = 0; i < 70; i++) {
      assertThat(getResult(addAndFlushRows()).cursor()).isEqualTo(history.getEndCursor());
    }
    assertThat(joiner.lostShards).isEmpty();
    assertThat(copyShard(0)).isNotEmpty();
    joiner.checkContents(history);
  }

  @Test
  void damagedBlockThatOnlyWarmsTheCacheLeavesTheShardOpen() {
    var attemptCount = new AtomicInteger();
    joiner.faults.setHook(
        (path, method) -> {
          if (method.equals("warmCache") && path.startsWith(getShardDirectory())) {
            attemptCount.incrementAndGet();
            throw new ShardException(ShardException.Kind.DAMAGED, "block checksum mismatch");
          }
        });

    waitUntil(() -> attemptCount.get() >= 2 || !joiner.lostShards.isEmpty());

    assertThat(joiner.lostShards).isEmpty();
    joiner.checkContents(history);
  }

  @Test
  void doesNotReuseSilentlyDamagedFileThatFailedARead() throws IOException {
    Path table = findLargestTables(getShardDirectory()).getFirst();
    flipBitSilently(table);
    assertThatThrownBy(() -> joiner.checkContents(history)).isInstanceOf(ShardException.class);
    waitUntil(() -> joiner.lostShards.containsKey(0));
    assertThat(copyShard(0)).containsExactly(getName(table));
    joiner.checkContents(history);
  }

  /** {@code recover --skip-table-check} counts a lost shard only once it is open again. */
  @Test
  void reopensAShardWhoseDamagedBlockFailedARead() throws IOException {
    flipBitSilently(findLargestTables(getShardDirectory()).getFirst());
    assertThatThrownBy(() -> joiner.checkContents(history)).isInstanceOf(ShardException.class);
    waitUntil(() -> joiner.lostShards.containsKey(0));

    assertThat(getResult(joiner.store.tryReopenShard(0))).isTrue();
    assertThat(joiner.store.findShardCursor(0)).isPresent();
  }

  @Test
  void checkpointKeepsOriginalDigestOfDamagedFile() throws IOException {
    List<CheckpointFile> expected = listTables(createCheckpoint(0));
    flipBitSilently(findLargestTables(source.directory.resolve("shards/shard-0")).getFirst());
    Store.Checkpoint checkpoint = createCheckpoint(0);
    assertThat(listTables(checkpoint)).isEqualTo(expected);
    assertThatThrownBy(() -> getResult(source.store.verifyCheckpoint(0, checkpoint)))
        .hasMessageContaining("has hash=");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsInstalledFilesAtOpenOnlyIfTheyWereNotSynced(boolean wasSynced) throws IOException {
    joiner.store.close();
    if (!wasSynced) {
      markFilesUnsynced();
    }
    flipBitSilently(findLargestTables(getShardDirectory()).getFirst());
    restartJoiner(wasSynced);
    assertThat(joiner.lostShards.containsKey(0)).isEqualTo(!wasSynced);
  }

  @Test
  void verifiesAllFilesAtEachOpenUntilADamagedInventoryIsRebuilt() throws IOException {
    joiner.store.close();
    flipBit(getShardDirectory().resolve(FileInventory.FILE_NAME));
    flipBitSilently(findLargestTables(getShardDirectory()).getFirst());

    for (int i = 0; i < 2; i++) {
      restartJoiner(false);

      assertThat(joiner.lostShards).as("after restart %d", i + 1).containsOnlyKeys(0);
    }
  }

  @Test
  void verifiesChangedFileAtOpenOnRequest() throws IOException {
    flipBit(findLargestTables(getShardDirectory()).getFirst());
    restartJoiner(true);
    assertThat(joiner.lostShards).containsOnlyKeys(0);
  }

  @Test
  void reopensShardAfterOneDeviceErrorAndLosesItAfterAnother() {
    var remainingErrorCount = new AtomicInteger(1);
    var openCount = new AtomicInteger();
    joiner.faults.setHook(
        (path, method) -> {
          if (method.equals("openEngine")) {
            openCount.incrementAndGet();
          } else if (path.endsWith("shard-0")
              && method.equals("write")
              && remainingErrorCount.getAndSet(0) > 0) {
            throw new ShardException(ShardException.Kind.DEVICE_ERROR, "Input/output error");
          }
        });
    addRows();
    joiner.checkContents(history);
    assertThat(openCount).hasValue(1);
    assertThat(joiner.lostShards).isEmpty();

    remainingErrorCount.set(1);
    addRows();
    joiner.appendBatches(history);
    waitUntil(() -> joiner.lostShards.containsKey(0));
  }

  @Test
  void publishesNoOlderViewWhileReopenedShardCatchesUp() {
    var tuning =
        new StoreTuning(
            1, 2048, 2, Duration.ofDays(1), Long.MAX_VALUE, 1 << 20, Duration.ofDays(1));
    try (var node = new StoreFixture(directory.resolve("one-shard"), tuning)) {
      node.changeLog.reset(history.getInitialCursor());
      getResult(node.store.createShards(1, history.getInitialCursor()));
      getResult(node.store.open(1, false, node.lostShards::put));
      node.appendBatches(history);
      getResult(node.store.waitUntilApplied(history.getEndCursor().position()));
      LogPosition servedPosition = history.getEndCursor().position();

      var hasFailed = new AtomicBoolean();
      Queue<LogPosition> viewPositions = new ConcurrentLinkedQueue<>();
      node.faults.setHook(
          (_, method) -> {
            if (method.equals("write") && !hasFailed.getAndSet(true)) {
              throw new ShardException(ShardException.Kind.DEVICE_ERROR, "Input/output error");
            }
            if (method.equals("write") && node.store.waitUntilApplied(LogPosition.ZERO).isDone()) {
              try (ReadView view = node.store.acquireView()) {
                viewPositions.add(view.getCursor().position());
              }
            }
          });
      addRows();
      node.appendBatches(history);
      getResult(node.store.waitUntilApplied(history.getEndCursor().position()));
      assertThat(viewPositions).containsExactly(servedPosition);
    }
  }

  @Test
  void installsShardThatFailsWhileItsInstallationIsQueued() {
    var blocked = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    joiner.faults.setHook(
        (path, method) -> {
          if (method.equals("isTableFile")) {
            blocked.complete(null);
            getResult(released);
          } else if (path.endsWith("shard-0") && method.equals("write") && !released.isDone()) {
            throw new ShardException(ShardException.Kind.DEVICE_ERROR, "Input/output error");
          }
        });
    joiner.checkContents(history);
    var _ = joiner.store.sampleReusableFiles(0);
    getResult(blocked);
    CompletableFuture<Void> installed = joiner.store.installShard(0, createCheckpoint(0));
    addRows();
    joiner.appendBatches(history);
    waitUntil(() -> joiner.store.getAppliedPosition().equals(LogPosition.ZERO));
    released.complete(null);
    getResult(installed);
    joiner.checkContents(history);
    assertThat(joiner.lostShards).isEmpty();
  }

  /** Copies a shard as a transfer does, and returns the table files that it had to fetch. */
  private List<String> copyShard(int shardIndex) throws IOException {
    Store.Checkpoint checkpoint = createCheckpoint(shardIndex);
    Path target = Files.createTempDirectory(directory, "download");
    Set<String> linkedNames =
        getResult(joiner.store.linkReusableFiles(shardIndex, checkpoint.files(), target));
    List<String> fetchedNames = new ArrayList<>();
    for (CheckpointFile file : checkpoint.files()) {
      if (!linkedNames.contains(file.name())) {
        Files.copy(checkpoint.directory().resolve(file.name()), target.resolve(file.name()));
        fetchedNames.add(file.name());
      }
    }
    getResult(
        joiner.store.installShard(
            shardIndex, new Store.Checkpoint(checkpoint.cursor(), target, checkpoint.files())));
    return fetchedNames.stream().filter(name -> name.endsWith(".sst")).toList();
  }

  /** Writes the inventory that release 0.2.0 had while it served before the sync. */
  private void markFilesUnsynced() {
    var inventory =
        new FileInventory(
            new FileContext(new SystemEnvironment(), joiner.faults, StoreTuning.DEFAULT),
            getShardDirectory());
    inventory
        .listEntries()
        .forEach(entry -> inventory.putEntry(entry.withState(FileInventory.State.UNSYNCED)));
    inventory.save();
  }

  private CompletableFuture<Store.Checkpoint> addAndFlushRows() {
    addRows();
    joiner.appendBatches(history);
    LogPosition position = history.getEndCursor().position();
    return joiner.store.createCheckpoint(
        0, position, directory.resolve("flush-" + position.value()));
  }

  private void addRows() {
    List<Mutation> rows = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      byte[] value = new byte[200];
      random.nextBytes(value);
      rows.add(
          new Mutation(
              Mutation.Kind.PUT, ModelHistory.createKey(9, random.nextInt(100_000)), value));
    }
    history.addCommit(rows);
    source.appendBatches(history);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkForARecoveryFindsDamageInATrustedFile(boolean isOpen) throws IOException {
    if (!isOpen) {
      Cursor end = joiner.changeLog.getBounds().orElseThrow().end();
      joiner.close();
      joiner = new StoreFixture(joiner.directory, StoreTuning.DEFAULT);
      joiner.changeLog.reset(end);
    }
    Path path = findLargestTables(getShardDirectory()).getFirst();
    FileTime modifiedTime = Files.getLastModifiedTime(path);
    byte[] bytes = Files.readAllBytes(path);
    // Opening the shard does not read this offset.
    bytes[bytes.length / 2] ^= 1;
    Files.write(path, bytes);
    Files.setLastModifiedTime(path, modifiedTime);

    assertThat(
            getResult(
                joiner.store.readShardCursor(0, SHARD_COUNT, /* shouldVerifyTables= */ false)))
        .isEqualTo(history.getEndCursor());
    assertThatThrownBy(
            () ->
                getResult(
                    joiner.store.readShardCursor(0, SHARD_COUNT, /* shouldVerifyTables= */ true)))
        .hasMessageContaining(getName(path));
    assertThat(
            getResult(joiner.store.readShardCursor(1, SHARD_COUNT, /* shouldVerifyTables= */ true)))
        .isEqualTo(history.getEndCursor());
  }

  /** A node saves its inventory also into an older copy that has replaced the directory. */
  @Test
  void openDurablyDropsTheEntriesOfNamesThatTheEngineWillReuse() {
    joiner.store.close();
    var context = new FileContext(source.environment, source.faults, StoreTuning.DEFAULT);
    var inventory = new FileInventory(context, getShardDirectory());
    FileInventory.Entry entry = inventory.listEntries().getFirst();
    inventory.putEntry(
        new FileInventory.Entry("000900.sst", entry.status(), entry.digest(), entry.state(), 0));
    inventory.save();

    restartJoiner(/* shouldVerify= */ false);

    assertThat(new FileInventory(context, getShardDirectory()).findEntry("000900.sst")).isEmpty();
  }

  private void restartJoiner(boolean shouldVerify) {
    Cursor end = joiner.changeLog.getBounds().orElseThrow().end();
    joiner.close();
    joiner = new StoreFixture(joiner.directory, StoreTuning.DEFAULT);
    joiner.changeLog.reset(end);
    assertThat(getResult(joiner.store.open(SHARD_COUNT, shouldVerify, joiner.lostShards::put)))
        .isEmpty();
  }

  private Store.Checkpoint createCheckpoint(int shardIndex) {
    return source.createCheckpoint(shardIndex, history.getEndCursor().position());
  }

  private Path getShardDirectory() {
    return joiner.directory.resolve("shards/shard-0");
  }

  private List<String> listTableNames(int shardIndex) {
    return listTables(createCheckpoint(shardIndex)).stream().map(CheckpointFile::name).toList();
  }

  private static List<CheckpointFile> listTables(Store.Checkpoint checkpoint) {
    return checkpoint.files().stream().filter(file -> file.name().endsWith(".sst")).toList();
  }

  private static List<Path> findLargestTables(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(path -> path.toString().endsWith(".sst"))
          .sorted(Comparator.comparingLong(path -> -path.toFile().length()))
          .toList();
    }
  }

  private static String getName(Path path) {
    return path.getFileName().toString();
  }

  private static void flipBit(Path file) throws IOException {
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 3] ^= 1;
    Files.write(file, bytes);
    // The file system's clock can be too coarse to tell this write from the previous one.
    Files.setLastModifiedTime(file, FileTime.from(modifiedTime.toInstant().plusSeconds(1)));
  }

  /** Damages a file as a failing device does, without changing its metadata. */
  private static void flipBitSilently(Path file) throws IOException {
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    flipBit(file);
    Files.setLastModifiedTime(file, modifiedTime);
  }
}
