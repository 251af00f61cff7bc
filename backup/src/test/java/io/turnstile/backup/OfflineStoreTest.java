package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.storage.Store;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OfflineStoreTest {
  @TempDir Path directory;

  /** A full disk fails the last flush, which leaves a shard's files before the expected cursor. */
  @Test
  void anUnflushedShardIsAFailureOfTheOutputAndNoDamagedInput() throws Exception {
    var extraction =
        new ProcessBuilder(
            "tar",
            "-C",
            directory.toString(),
            "-xof",
            "../cli/src/test/fixtures/0.2.0/backup.tar.xz");
    assertThat(extraction.start().waitFor()).isZero();
    Path backup = directory.resolve("backup");
    try (var environment = new SystemEnvironment()) {
      BackupManifest manifest = BackupManifest.read(environment.getDisk(), backup);
      Cursor start = manifest.toCursor();
      var end = new Cursor(start.clusterId(), start.position().plus(1), 0);
      try (var offline =
          new OfflineStore(
              environment, directory.resolve("data"), manifest.shards().size(), start)) {
        offline
            .getStore()
            .installShard(
                0,
                Store.Checkpoint.ofUnverifiedDirectory(
                    start, BackupManifest.getShardDirectory(backup, 0)))
            .join();
        assertThatThrownBy(() -> offline.restartLog(end, end))
            .hasMessageContaining("freeBytes=")
            .isInstanceOfSatisfying(
                BackupException.class,
                failure -> assertThat(failure.getKind()).isEqualTo(Kind.FAILURE));
      }
    }
  }
}
