package io.turnstile.storage;

import static io.turnstile.storage.StoreFixture.SHARD_COUNT;
import static io.turnstile.storage.StoreFixture.getResult;
import static io.turnstile.storage.StoreFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.testing.defect.Defect;
import io.turnstile.testing.defect.WithDefect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged files, gaps in the log, full disks and shards that are closed while they are in use. */
final class StoreFaultTest {
  private final ModelHistory history = new ModelHistory(42);
  @TempDir Path directory;
  private StoreFixture source;

  @BeforeEach
  void createSource() {
    history.addRandomBatches(50);
    source = StoreFixture.createSource(directory.resolve("source"), history, StoreTuning.DEFAULT);
    source.checkContents(history);
  }

  @AfterEach
  void closeSource() {
    source.close();
  }

  @Test
  void continuesToWarmTheCacheOnceItServes() {
    var warmedShards = ConcurrentHashMap.<Path>newKeySet();
    source.faults.setHook(
        (path, method) -> {
          if (method.equals("warmCache")) {
            warmedShards.add(path);
          }
        });

    waitUntil(() -> warmedShards.size() == SHARD_COUNT);
  }

  @Test
  void syncsTheLogBeforeAShardBecomesDurable() {
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      history.addCommit(List.of());
      source.appendBatches(history);
      LogPosition shardPosition = createCheckpoint(shardIndex).cursor().position();
      assertThat(source.changeLog.getDurablePosition()).isEqualTo(shardPosition);
    }
  }

  @Test
  void checkpointRewritesAMissingOptionsFile() throws Exception {
    var _ = createCheckpoint(0);
    try (var paths =
        Files.newDirectoryStream(source.directory.resolve("shards/shard-0"), "OPTIONS-*")) {
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    }

    assertThat(createCheckpoint(0).files()).anyMatch(file -> file.name().startsWith("OPTIONS-"));
    assertThat(source.lostShards).isEmpty();
  }

  @Test
  void damageInACheckpointLeavesTheShardOpen() {
    var reportedShardIndex = new CompletableFuture<Integer>();
    source.store.addDamageListener((shardIndex, _) -> reportedShardIndex.complete(shardIndex));
    source.faults.setHook(
        (_, methodName) -> {
          if (methodName.equals("createCheckpoint")) {
            throw new ShardException(ShardException.Kind.DAMAGED, "a file is missing");
          }
        });

    assertThatThrownBy(() -> createCheckpoint(2)).hasMessageContaining("a file is missing");

    assertThat(getResult(reportedShardIndex)).isEqualTo(2);
    history.addRandomBatches(5);
    source.checkContents(history);
    assertThat(source.lostShards).isEmpty();
  }

  @Test
  void syncsTheLogThroughCopiedShardsBeforeServing() {
    try (StoreFixture joiner = createJoiner(history.getInitialCursor())) {
      installAllShards(joiner);
      joiner.checkContents(history);
      getResult(joiner.store.setServing(true));
      assertThat(joiner.changeLog.getDurablePosition())
          .isEqualTo(history.getEndCursor().position());
    }
  }

  @Test
  void losesShardWhenLogStartsAfterItsCursor() {
    Store.Checkpoint checkpoint = createCheckpoint(1);
    history.addRandomBatches(1);
    try (StoreFixture joiner = createJoiner(history.getEndCursor())) {
      joiner.installShard(1, checkpoint);
      waitUntil(() -> joiner.lostShards.containsKey(1));
      assertThat(joiner.lostShards.get(1)).contains("purged");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverServesShardsOfAnotherHistory(boolean areShardsAheadOfLog) {
    var otherHistory = new ModelHistory(43);
    otherHistory.addRandomBatches(150);
    try (StoreFixture joiner = createJoiner(history.getInitialCursor())) {
      CompletableFuture<Void> firstView = joiner.store.waitUntilApplied(LogPosition.ZERO);
      if (!areShardsAheadOfLog) {
        joiner.appendBatches(otherHistory);
      }
      installAllShards(joiner);
      joiner.appendBatches(otherHistory);
      waitUntil(() -> joiner.lostShards.size() == SHARD_COUNT);
      assertThat(firstView).isNotDone();
    }
  }

  @Test
  void refusesCheckpointWithWrongIndexCursorOrChecksum() throws IOException {
    try (StoreFixture joiner = createJoiner(history.getEndCursor())) {
      Store.Checkpoint checkpoint = createCheckpoint(0);
      assertThatThrownBy(() -> joiner.installShard(1, checkpoint))
          .hasMessageContaining("shardIndex=0");
      var wrongCursor =
          new Store.Checkpoint(
              history.getInitialCursor(), checkpoint.directory(), checkpoint.files());
      assertThatThrownBy(() -> joiner.installShard(0, wrongCursor))
          .hasMessageContaining("expected");
      corruptLargestTable(checkpoint.directory());
      var unverified =
          Store.Checkpoint.ofUnverifiedDirectory(checkpoint.cursor(), checkpoint.directory());
      assertThatThrownBy(() -> joiner.installShard(0, unverified)).hasMessageContaining("checksum");
      assertThat(joiner.directory.resolve("shards/shard-0")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST", ".sst"})
  void reportsShardWithMissingFileAtOpen(String namePart) throws IOException {
    stopSource();
    for (Path file : new SystemDisk().listDirectory(source.directory.resolve("shards/shard-2"))) {
      if (file.getFileName().toString().contains(namePart)) {
        Files.delete(file);
      }
    }
    source = new StoreFixture(source.directory, StoreTuning.DEFAULT);
    assertThat(source.open()).isEmpty();
    assertThat(source.lostShards).containsOnlyKeys(2);
  }

  @Test
  void reportsCorruptBlockInsteadOfEndingScanEarly() throws IOException {
    var random = new Random(1);
    List<Mutation> rows = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      byte[] value = new byte[500];
      random.nextBytes(value);
      rows.add(new Mutation(Mutation.Kind.PUT, ModelHistory.createKey(9, i), value));
    }
    history.addCommit(rows);
    source.checkContents(history);
    stopSource();
    corruptLargestTable(source.directory.resolve("shards/shard-3"));
    source = new StoreFixture(source.directory, StoreTuning.DEFAULT);
    assertThat(source.open()).isEmpty();
    assertThatThrownBy(() -> source.checkContents(history)).isInstanceOf(ShardException.class);
    waitUntil(() -> source.lostShards.containsKey(3));
    // The shard stays open: only the keys of the damaged block fail, and they fail each time.
    assertThatThrownBy(() -> source.checkContents(history)).isInstanceOf(ShardException.class);
    int failedReadCount = 0;
    try (ReadView view = source.store.acquireView()) {
      for (Mutation row : rows) {
        try {
          assertThat(view.get(row.key())).isEqualTo(row.value());
        } catch (ShardException e) {
          assertThat(e.getKind()).isEqualTo(ShardException.Kind.DAMAGED);
          failedReadCount++;
        }
      }
    }
    assertThat(failedReadCount).isBetween(1, rows.size() / 10);
  }

  @Test
  void failsOpenAndKeepsFilesOfNewerFormat() {
    stopSource();
    source = new StoreFixture(source.directory, StoreTuning.DEFAULT);
    try (ShardEngine engine =
        source.faults.openEngine(source.directory.resolve("shards/shard-0"))) {
      engine.write(List.of(), new byte[] {0, 0, 0, 99});
      engine.flush();
    }
    assertThatThrownBy(source::open).hasMessageContaining("formatVersion=99");
    assertThat(source.lostShards).isEmpty();
  }

  @Test
  void resumesApplyWhenFullDiskIsFreed() {
    AtomicInteger failureCount = injectTransientFailures("write");
    Cursor oldCursor = history.getEndCursor();
    history.addRandomBatches(20);
    LogPosition barrier = history.addBarrier(false);
    history.addRandomBatches(20);
    source.appendBatches(history);
    waitUntil(() -> failureCount.get() >= 2);
    try (ReadView view = source.store.acquireView()) {
      assertThat(view.getCursor().position()).isBetween(oldCursor.position(), barrier);
      history.checkView(view);
    }
    source.faults.setHook((_, _) -> {});
    source.checkContents(history);
    try (StoreFixture peer =
        StoreFixture.createSource(directory.resolve("peer"), history, StoreTuning.DEFAULT)) {
      assertThat(source.getDigests(barrier)).isEqualTo(peer.getDigests(barrier));
    }
  }

  @Test
  void retriesOpenWhileDiskIsFull() {
    source.close();
    source = new StoreFixture(source.directory, StoreTuning.DEFAULT);
    AtomicInteger failureCount = injectTransientFailures("openEngine");
    CompletableFuture<List<Integer>> opened =
        source.store.open(SHARD_COUNT, false, source.lostShards::put);
    waitUntil(() -> failureCount.get() >= 1);
    source.faults.setHook((_, _) -> {});
    assertThat(getResult(opened)).isEmpty();
    source.checkContents(history);
  }

  @Test
  void appliesToOtherShardsWhileInstalledShardIsBlocked() {
    Store.Checkpoint checkpoint = createCheckpoint(1);
    history.addRandomBatches(20);
    source.checkContents(history);
    var blocked = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    source.faults.setHook(
        (shardDirectory, method) -> {
          if (shardDirectory.endsWith("shard-1") && method.equals("write")) {
            blocked.complete(null);
            getResult(released);
          }
        });
    source.installShard(1, checkpoint);
    getResult(blocked);
    history.addRandomBatches(20);
    source.appendBatches(history);
    assertThat(createCheckpoint(0).cursor()).isEqualTo(history.getEndCursor());
    assertThat(source.store.getAppliedPosition()).isEqualTo(checkpoint.cursor().position());
    released.complete(null);
    source.checkContents(history);
  }

  @Test
  void failsReadersInsteadOfCrashingWhenShardIsDiscarded() {
    try (ReadView view = source.store.acquireView();
        ExecutorService readers = Executors.newFixedThreadPool(4)) {
      var scanCount = new AtomicInteger();
      Runnable scanUntilFailure =
          () -> {
            for (; ; scanCount.incrementAndGet()) {
              try (KeyValueIterator iterator = view.scan(ModelHistory.ALL_KEYS, false)) {
                assertThat(ModelHistory.readEntries(iterator)).isNotEmpty();
              }
            }
          };
      List<CompletableFuture<Void>> results =
          Stream.generate(() -> CompletableFuture.runAsync(scanUntilFailure, readers))
              .limit(4)
              .toList();
      waitUntil(() -> scanCount.get() > 100);
      getResult(source.store.discardShard(2));
      for (CompletableFuture<Void> result : results) {
        assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(ShardException.class);
      }
    }
  }

  @Test
  void keepsIteratorValidAfterItsViewIsClosed() {
    ReadView view = source.store.acquireView();
    try (KeyValueIterator first = view.scan(ModelHistory.ALL_KEYS, false);
        KeyValueIterator second = view.scan(ModelHistory.ALL_KEYS, false)) {
      List<Map.Entry<String, String>> expected = ModelHistory.readEntries(first);
      view.close();
      view.close();
      history.addRandomBatches(50);
      source.checkContents(history);
      assertThat(ModelHistory.readEntries(second)).isNotEmpty().isEqualTo(expected);
      assertThatThrownBy(() -> view.get(new byte[] {1})).hasMessageContaining("closed");
    }
  }

  @Test
  void flushesCursorOfIdleShards() {
    source.close();
    var tuning =
        new StoreTuning(1 << 20, 2048, 2, Duration.ZERO, 1 << 20, 1 << 20, Duration.ofDays(1));
    source = new StoreFixture(source.directory, tuning);
    assertThat(source.open()).isEmpty();
    history.addCommit(List.of());
    source.checkContents(history);
    // A shard's second maintenance from here on follows a complete one.
    Map<Path, Integer> maintenanceCounts = new ConcurrentHashMap<>();
    source.faults.setHook(
        (shardDirectory, method) -> {
          if (method.equals("getDiskBytes")) {
            maintenanceCounts.merge(shardDirectory, 1, Integer::sum);
          }
        });
    waitUntil(
        () ->
            maintenanceCounts.values().stream().filter(count -> count >= 2).count() == SHARD_COUNT);
    source.close();
    source = new StoreFixture(source.directory, tuning);
    source.changeLog.reset(history.getEndCursor());
    assertThat(source.open()).isEmpty();
    source.checkContents(history);
  }

  @Test
  void hasNoDigestsForBarrierBeforeInstalledCursor() {
    LogPosition barrier = history.addBarrier(true);
    history.addRandomBatches(1);
    source.checkContents(history);
    source.installShard(0, createCheckpoint(0));
    assertThat(getResult(source.store.getDigests(barrier))).isEmpty();
    assertThat(getResult(source.store.acquireBarrierView(barrier))).isEmpty();
  }

  @Test
  @WithDefect(Defect.SKIPPED_BATCH)
  void detectsSkippedBatchByDigest() {
    checkThatDigestsDiffer();
  }

  @Test
  @WithDefect(Defect.REPEATED_BATCH)
  void detectsRepeatedBatchByDigest() {
    checkThatDigestsDiffer();
  }

  private void checkThatDigestsDiffer() {
    try (StoreFixture joiner = createJoiner(history.getEndCursor())) {
      installAllShards(joiner);
      history.addRandomBatches(30);
      // One pass could take all batches, and a defect that repeats a pass needs two.
      joiner.appendBatches(history);
      getResult(joiner.store.waitUntilApplied(history.getEndCursor().position()));
      history.addRandomBatches(30);
      LogPosition barrier = history.addBarrier(false);
      source.appendBatches(history);
      joiner.appendBatches(history);
      assertThat(joiner.getDigests(barrier).shardDigests())
          .doesNotContainAnyElementsOf(source.getDigests(barrier).shardDigests());
    }
  }

  private AtomicInteger injectTransientFailures(String failingMethod) {
    var failureCount = new AtomicInteger();
    source.faults.setHook(
        (shardDirectory, method) -> {
          if (shardDirectory.endsWith("shard-1") && method.equals(failingMethod)) {
            failureCount.incrementAndGet();
            throw new ShardException(ShardException.Kind.TRANSIENT, "No space left on device");
          }
        });
    return failureCount;
  }

  private void stopSource() {
    source.store.close();
    source.close();
  }

  private StoreFixture createJoiner(Cursor cursor) {
    return StoreFixture.createJoiner(directory.resolve("joiner"), cursor);
  }

  private Store.Checkpoint createCheckpoint(int shardIndex) {
    return source.createCheckpoint(shardIndex, history.getEndCursor().position());
  }

  private void installAllShards(StoreFixture joiner) {
    for (int shardIndex = 0; shardIndex < SHARD_COUNT; shardIndex++) {
      joiner.installShard(shardIndex, createCheckpoint(shardIndex));
    }
  }

  private static void corruptLargestTable(Path shardDirectory) throws IOException {
    Path file =
        new SystemDisk()
            .listDirectory(shardDirectory).stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 3] ^= 1;
    Files.delete(file);
    Files.write(file, bytes);
  }
}
