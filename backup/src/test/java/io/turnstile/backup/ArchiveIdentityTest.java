package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.backup.ArchiveIdentity.Location;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArchiveIdentityTest {
  @TempDir Path directory;

  @Test
  void aCopyGetsANewIdAndARenameKeepsIt() throws Exception {
    Path original = directory.resolve("original");
    UUID archiveId = loadArchiveId(original);
    assertThat(
            new ProcessBuilder(
                    "cp", "-a", original.toString(), directory.resolve("copy").toString())
                .start()
                .waitFor())
        .isZero();
    UUID copyId = loadArchiveId(directory.resolve("copy"));
    assertThat(copyId).isNotEqualTo(archiveId).isEqualTo(loadArchiveId(directory.resolve("copy")));
    assertThat(loadArchiveId(Files.move(original, directory.resolve("moved"))))
        .isEqualTo(archiveId);
  }

  @Test
  void keepsTheIdOfVersion1() {
    var _ = loadArchiveId(directory);
    new StateFile<>(new SystemDisk(), directory.resolve("archive-id"), 1, Codec.derive(UUID.class))
        .write(new UUID(1, 2));
    assertThat(loadArchiveId(directory)).isEqualTo(new UUID(1, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "1, /a, machine, true",
    "2, /a, machine, true",
    "1, /b, machine, true",
    "1, /a, '', true",
    "2, /b, machine, false",
    "1, /a, other, false"
  })
  void aBlockLevelCloneGetsANewId(long device, String path, String machineId, boolean keepsId) {
    UUID archiveId = loadArchiveIdAt(new Location(7, 1, "/a", "machine"));
    assertThat(loadArchiveIdAt(new Location(7, device, path, machineId)).equals(archiveId))
        .isEqualTo(keepsId);
  }

  @ParameterizedTest
  @CsvSource({"7, true", "8, false"})
  void comparesTheInodeOfVersion2(long lockInode, boolean keepsId) {
    var _ = loadArchiveId(directory);
    var stored = new ArchiveIdentity.Version2(new UUID(1, 2), 7);
    new StateFile<>(
            new SystemDisk(),
            directory.resolve("archive-id"),
            2,
            Codec.derive(ArchiveIdentity.Version2.class))
        .write(stored);
    assertThat(
            loadArchiveIdAt(new Location(lockInode, 1, "/a", "machine")).equals(stored.archiveId()))
        .isEqualTo(keepsId);
  }

  @Test
  void keepsTheIdOfVersion3AndStoresTheEpochOfEachRun() {
    var location = new Location(7, 1, "/a", "machine");
    new StateFile<>(
            new SystemDisk(),
            directory.resolve("archive-id"),
            3,
            Codec.derive(ArchiveIdentity.Version3.class))
        .write(new ArchiveIdentity.Version3(new UUID(1, 2), location));
    try (var environment = new SystemEnvironment()) {
      ArchiveIdentity first = ArchiveIdentity.startRun(environment, directory, location);
      ArchiveIdentity second = ArchiveIdentity.startRun(environment, directory, location);
      assertThat(second.archiveId()).isEqualTo(new UUID(1, 2));
      assertThat(second.ownerEpochs())
          .containsExactly(first.getOwnerEpoch(), second.getOwnerEpoch())
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void storesAReplacedId() {
    UUID archiveId = loadArchiveId(directory);
    UUID newId =
        OutputDirectory.continueArchive(
            "--archive",
            directory,
            environment ->
                ArchiveIdentity.startRun(environment, directory)
                    .replaceId(environment, environment.getDisk(), directory)
                    .archiveId());
    assertThat(newId).isNotEqualTo(archiveId).isEqualTo(loadArchiveId(directory));
  }

  private UUID loadArchiveIdAt(Location location) {
    return OutputDirectory.continueArchive(
        "--archive",
        directory,
        environment -> ArchiveIdentity.startRun(environment, directory, location).archiveId());
  }

  private static UUID loadArchiveId(Path archive) {
    return OutputDirectory.continueArchive(
        "--archive",
        archive,
        environment -> ArchiveIdentity.startRun(environment, archive).archiveId());
  }
}
