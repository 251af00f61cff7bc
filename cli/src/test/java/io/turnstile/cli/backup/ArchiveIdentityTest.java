package io.turnstile.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.cli.TestCluster;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ArchiveIdentityTest {
  @TempDir Path directory;

  @Test
  void aCopyGetsANewIdAndARenameKeepsIt() throws Exception {
    Path original = directory.resolve("original");
    UUID archiveId = loadArchiveId(original);
    TestCluster.copyDirectory(original, directory.resolve("copy"));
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

  private static UUID loadArchiveId(Path archive) {
    return OutputDirectory.continueArchive(
        "--archive", archive, environment -> ArchiveIdentity.loadOrCreate(environment, archive));
  }
}
