package io.turnstile.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.log.Cursor;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.storage.rocksdb.RocksDbEngineFactory;
import io.turnstile.testing.SimulatedDisk;
import io.turnstile.testing.SimulatedProcess;
import io.turnstile.testing.Simulation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file inventory and the store's start, on a simulated disk that fails with {@code EIO}. */
final class DeviceErrorTest {
  private static final Path DIRECTORY = Path.of("/shards/shard-0");
  private static final String NAME = "1.sst";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedDisk disk = new SimulatedDisk(simulation);
  private final SimulatedProcess process = new SimulatedProcess(simulation, "node", disk);

  /** Only names files: no test opens an engine, or has a file without a digest. */
  private final RocksDbEngineFactory engines =
      new RocksDbEngineFactory(Path.of("target", "native"), 2 << 20, 1 << 20);

  private final FileContext context = new FileContext(process, engines, StoreTuning.DEFAULT);

  @AfterEach
  void closeEngines() {
    engines.close();
  }

  @Test
  void neverTrustsFileWhoseSyncHasFailed() {
    FileInventory inventory = addUnsyncedFile();
    disk.injectErrors(
        (operation, path) -> operation == SimulatedDisk.Operation.SYNC && path.endsWith(NAME));
    assertDamaged(inventory);
    disk.clearErrors();
    // The cached pages still match the hash, and another sync would succeed.
    assertDamaged(new FileInventory(context, DIRECTORY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewritesFileAfterFailedSyncOnlyIfItIsIntact(boolean isDamaged) {
    FileInventory inventory = addUnsyncedFile();
    Path path = DIRECTORY.resolve(NAME);
    disk.injectErrors(
        (operation, file) -> operation == SimulatedDisk.Operation.SYNC && file.equals(path));
    assertDamaged(inventory);
    disk.clearErrors();
    if (isDamaged) {
      disk.corruptByte(path, 1, 0xFF);
    }
    byte[] contents = disk.readAllBytes(path);

    inventory.rewriteFilesAfterFailedSync();

    if (isDamaged) {
      assertDamaged(inventory);
    } else {
      disk.syncDirectory(Path.of("/"));
      disk.syncDirectory(Path.of("/shards"));
      disk.losePower();
      assertThat(inventory.verifyFile(NAME).state()).isEqualTo(FileInventory.State.VERIFIED);
    }
    assertThat(disk.readAllBytes(path)).isEqualTo(contents);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void countsOnlyRepeatedReadErrorAsDamage(int errorCount) {
    FileInventory inventory = addUnsyncedFile();
    disk.injectErrors(
        (operation, _) ->
            operation == SimulatedDisk.Operation.READ && disk.getErrorCount() < errorCount);
    if (errorCount == 1) {
      assertThat(inventory.verifyFile(NAME).state()).isEqualTo(FileInventory.State.VERIFIED);
    } else {
      assertDamaged(inventory);
    }
    assertThat(disk.getErrorCount()).isEqualTo(errorCount);
  }

  @Test
  void findsDamageThatThePageCacheHides() {
    Path path = DIRECTORY.resolve(NAME);
    byte[] contents = new byte[10_000];
    Arrays.fill(contents, (byte) 1);
    disk.createDirectories(DIRECTORY);
    disk.writeAt(path, ByteBuffer.wrap(contents), 0);
    var inventory = new FileInventory(context, DIRECTORY);
    inventory.addFiles(
        List.of(
            new CheckpointFile(NAME, contents.length, Optional.of(context.computeDigest(path)))),
        FileInventory.State.VERIFIED);
    assertThat(inventory.verifyFile(NAME).state()).isEqualTo(FileInventory.State.VERIFIED);

    disk.damageBelowCache(path);
    assertDamaged(inventory);
  }

  @Test
  void opensAlthoughOldFilesCannotBeListed() {
    Path shardsDirectory = Path.of("/shards");
    disk.createDirectories(shardsDirectory);
    var changeLog =
        SegmentedChangeLog.open(
            process, Path.of("/log"), ChangeLogConfiguration.createDefault(1 << 20));
    changeLog.reset(Cursor.createInitial(new UUID(1, 1)));
    var store = new ShardedStore(process, changeLog, engines, shardsDirectory);
    disk.injectErrors((_, path) -> path.equals(shardsDirectory) && disk.getErrorCount() == 0);
    CompletableFuture<List<Integer>> absentShards = store.open(2, false, (_, _) -> {});
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(disk.getErrorCount()).isOne();
    assertThat(absentShards).isCompletedWithValue(List.of(0, 1));
  }

  private FileInventory addUnsyncedFile() {
    Path path = DIRECTORY.resolve(NAME);
    disk.createDirectories(DIRECTORY);
    disk.writeAt(path, ByteBuffer.wrap(new byte[] {1, 2, 3}), 0);
    var inventory = new FileInventory(context, DIRECTORY);
    inventory.addFiles(
        List.of(new CheckpointFile(NAME, 3, Optional.of(context.computeDigest(path)))),
        FileInventory.State.UNSYNCED);
    inventory.save();
    return inventory;
  }

  private static void assertDamaged(FileInventory inventory) {
    assertThatThrownBy(() -> inventory.verifyFile(NAME))
        .isInstanceOfSatisfying(
            ShardException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ShardException.Kind.DAMAGED));
  }
}
