package io.turnstile.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests an engine whose open MANIFEST another process changes. */
final class ManifestGuardTest {
  enum Fault {
    DELETE,
    REPLACE
  }

  @TempDir Path directory;
  private RocksDbEngineFactory factory;
  private RocksDbEngine engine;
  private Path shardDirectory;

  @BeforeEach
  void openEngine() {
    factory = new RocksDbEngineFactory(Path.of("target", "native"), 64 << 20, 2 << 20);
    shardDirectory = directory.resolve("shard");
    factory.createEngine(shardDirectory, new byte[] {0});
    engine = factory.openDatabase(shardDirectory, /* shouldCreate= */ false);
    assertThat(engine.getDurableState()).containsExactly(0);
  }

  @AfterEach
  void closeFactory() {
    factory.close();
  }

  @ParameterizedTest
  @EnumSource
  void recoversTheDurableStateFromTheFiles(Fault fault) throws IOException {
    for (byte state = 1; state <= 3; state++) {
      injectFault(fault);
      flushState(state);
      assertThat(engine.getDurableState()).containsExactly(state);
      assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(state);
    }
  }

  @ParameterizedTest
  @EnumSource
  void rewritesTheManifestOfAnIdleShardOnce(Fault fault) throws IOException {
    Path faultyPath = injectFault(fault);
    assertThat(engine.getDurableState()).containsExactly(0);
    Path rewrittenPath = readManifestPath();
    assertThat(rewrittenPath).isNotEqualTo(faultyPath);
    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(0);

    flushState((byte) 1);
    assertThat(engine.getDurableState()).containsExactly(1);
    assertThat(readManifestPath()).isEqualTo(rewrittenPath);
  }

  @ParameterizedTest
  @EnumSource
  void createsACheckpoint(Fault fault) throws IOException {
    injectFault(fault);
    engine.write(List.of(), new byte[] {1});
    Path checkpointDirectory = directory.resolve("checkpoint");
    assertThat(engine.createCheckpoint(checkpointDirectory)).containsExactly(1);
    assertThat(factory.readCheckpointState(checkpointDirectory)).containsExactly(1);
  }

  @Test
  void keepsAnIntactManifest() throws IOException {
    Path path = readManifestPath();
    for (byte state = 1; state <= 30; state++) {
      flushState(state);
      assertThat(engine.getDurableState()).containsExactly(state);
    }
    assertThat(readManifestPath()).isEqualTo(path);
  }

  @Test
  void reportsNoDurableStateAndNoDamageWhileTheRepairFails() throws IOException {
    Path movedDirectory = Files.move(shardDirectory, directory.resolve("moved"));
    assertThatThrownBy(engine::getDurableState)
        .isInstanceOfSatisfying(
            ShardException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ShardException.Kind.TRANSIENT));

    Files.move(movedDirectory, shardDirectory);
    Path path = readManifestPath();
    flushState((byte) 1);
    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(1);
    assertThat(readManifestPath()).isEqualTo(path);
  }

  @Test
  void rewritesACurrentFileThatNamesAnEarlierManifest() throws IOException {
    Path currentPath = shardDirectory.resolve("CURRENT");
    Path manifestPath = readManifestPath();
    Path movedManifest = Files.move(manifestPath, directory.resolve("manifest"));
    Path movedCurrent = Files.move(currentPath, directory.resolve("current"));
    flushState((byte) 1);
    Files.move(movedManifest, manifestPath);
    Files.move(movedCurrent, currentPath, StandardCopyOption.ATOMIC_MOVE);

    flushState((byte) 2);
    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(2);
  }

  @Test
  void rewritesADeletedCurrentFile() throws IOException {
    Files.delete(shardDirectory.resolve("CURRENT"));
    flushState((byte) 1);
    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(1);
  }

  @Test
  void keepsTheManifestOfAnOlderCopyThatReplacedTheDirectory() throws IOException {
    replaceDirectoryWithOlderCopy();

    assertThatThrownBy(engine::getDurableState).isInstanceOf(ShardException.class);
    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(0);
  }

  @Test
  void olderCopyThatReplacedTheDirectorySurvivesAClose() throws IOException {
    replaceDirectoryWithOlderCopy();
    engine.close();

    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(0);
  }

  @Test
  void olderCopyThatReplacedTheDirectorySurvivesAnInterruptedClose() throws IOException {
    replaceDirectoryWithOlderCopy();
    // Fails the first write after RocksDB's close, which leaves the same files as a crash there.
    Path temporaryPath = Files.createDirectory(shardDirectory.resolve("CURRENT.tmp"));
    engine.close();
    Files.delete(temporaryPath);

    try (RocksDbEngine copy = factory.openDatabase(shardDirectory, /* shouldCreate= */ false)) {
      assertThat(copy.getDurableState()).containsExactly(0);
    }
    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(0);
    assertThat(shardDirectory.resolve("CURRENT.saved")).doesNotExist();
  }

  @Test
  void savedCurrentFileDoesNotRollBackACompleteDatabase() throws IOException {
    Files.copy(readManifestPath(), shardDirectory.resolve("MANIFEST-000002"));
    flushState((byte) 1);
    engine.close();
    Files.writeString(shardDirectory.resolve("CURRENT.saved"), "MANIFEST-000002\n");

    try (RocksDbEngine reopened = factory.openDatabase(shardDirectory, /* shouldCreate= */ false)) {
      assertThat(reopened.getDurableState()).containsExactly(1);
    }
    assertThat(shardDirectory.resolve("CURRENT.saved")).doesNotExist();
  }

  @Test
  void closeKeepsTheTableFilesThatOnlyTheCopyHas() throws IOException {
    Path copyDirectory = directory.resolve("checkpoint");
    assertThat(engine.createCheckpoint(copyDirectory)).containsExactly(0);
    try (RocksDbEngine copy = factory.openDatabase(copyDirectory, /* shouldCreate= */ false)) {
      copy.write(List.of(), new byte[] {9});
      copy.flush();
    }
    // Each rollover takes file numbers, so the copy's last table file is none of the engine's.
    for (byte state = 1; state <= 3; state++) {
      injectFault(Fault.DELETE);
      flushState(state);
    }
    Files.move(shardDirectory, directory.resolve("moved"));
    Files.move(copyDirectory, shardDirectory);

    engine.close();

    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(9);
  }

  @Test
  void rewritesACurrentFileThatNamesAStaleManifestWithAHigherNumber() throws IOException {
    Files.copy(readManifestPath(), shardDirectory.resolve("MANIFEST-000900"));
    Files.writeString(shardDirectory.resolve("CURRENT"), "MANIFEST-000900\n");

    flushState((byte) 1);

    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(1);
  }

  /** {@code ELOOP} has the same classification as {@code EIO}. */
  @Test
  void rewritesAnUnreadableCurrentFile() throws IOException {
    Path currentPath = shardDirectory.resolve("CURRENT");
    Files.delete(currentPath);
    Files.createSymbolicLink(currentPath, currentPath);

    flushState((byte) 1);

    assertThat(factory.readCheckpointState(shardDirectory)).containsExactly(1);
  }

  @Test
  void reportsADeviceErrorIfTheCurrentFileStaysUnreadable() throws IOException {
    Path currentPath = shardDirectory.resolve("CURRENT");
    Files.delete(currentPath);
    Files.createDirectory(currentPath);

    assertThatThrownBy(engine::getDurableState)
        .isInstanceOfSatisfying(
            ShardException.class,
            failure -> assertThat(failure.getKind()).isEqualTo(ShardException.Kind.DEVICE_ERROR));
  }

  private void replaceDirectoryWithOlderCopy() throws IOException {
    Path copyDirectory = directory.resolve("checkpoint");
    assertThat(engine.createCheckpoint(copyDirectory)).containsExactly(0);
    flushState((byte) 1);
    Files.move(shardDirectory, directory.resolve("moved"));
    Files.move(copyDirectory, shardDirectory);
  }

  private void flushState(byte state) {
    engine.write(List.of(), new byte[] {state});
    engine.flush();
  }

  private Path readManifestPath() throws IOException {
    return shardDirectory.resolve(Files.readString(shardDirectory.resolve("CURRENT")).strip());
  }

  private Path injectFault(Fault fault) throws IOException {
    Path path = readManifestPath();
    switch (fault) {
      case DELETE -> Files.delete(path);
      case REPLACE ->
          Files.move(
              Files.copy(path, directory.resolve("copy")), path, StandardCopyOption.ATOMIC_MOVE);
    }
    return path;
  }
}
