package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.runtime.MalformedDataException;
import io.turnstile.server.DataDirectoryLock;
import io.turnstile.server.StartupException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RestoreCompletionTest {
  @TempDir Path directory;

  /** A killed restore leaves the directory as its writer sees it. */
  @Test
  void nodeRefusesTheDirectoryUntilTheRestoreIsComplete() {
    Path output =
        OutputDirectory.fill(
            "--data-dir",
            directory,
            environment -> {
              assertNodeRefusesDirectory();
              environment.getDisk().createDirectories(directory.resolve("log"));
              assertNodeRefusesDirectory();
              return directory.resolve("log");
            });
    assertThat(directory.toFile().listFiles()).containsExactly(output.toFile());
    DataDirectoryLock.acquireUntilExit(directory);
  }

  @Test
  void secondRestoreIsRefusedBeforeTheFirstHasWrittenAnything() {
    var _ =
        OutputDirectory.fill(
            "--data-dir",
            directory,
            _ ->
                assertThatThrownBy(() -> OutputDirectory.fill("--data-dir", directory, _ -> true))
                    .isInstanceOf(BackupException.class));
  }

  @Test
  void failedRestoreLeavesTheDirectoryEmpty() {
    assertThatThrownBy(
            () ->
                OutputDirectory.fill(
                    "--data-dir",
                    directory,
                    environment -> {
                      environment.getDisk().createDirectories(directory.resolve("log"));
                      throw new MalformedDataException("the backup is damaged");
                    }))
        .isInstanceOf(BackupException.class);
    assertThat(directory).isEmptyDirectory();
  }

  private void assertNodeRefusesDirectory() {
    assertThatThrownBy(() -> DataDirectoryLock.acquireUntilExit(directory))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("unfinished restore");
  }
}
