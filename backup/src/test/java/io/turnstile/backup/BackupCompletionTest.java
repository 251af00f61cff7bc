package io.turnstile.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.turnstile.log.Cursor;
import io.turnstile.runtime.ClusterVersion;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.SystemDisk;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupCompletionTest {
  private static final BackupManifest MANIFEST =
      BackupManifest.create(
          Cursor.createInitial(new UUID(1, 2)),
          ClusterVersion.FIRST,
          List.of(Collections.emptyList()));

  private final Disk disk = new SystemDisk();

  @Test
  void interruptionAtAnyStepLeavesACompleteOrAResumableBackup(@TempDir Path parent) {
    for (int callCount = 0; ; callCount++) {
      Path directory = parent.resolve("backup-" + callCount);
      Disk failingDisk = createDiskThatFailsAfter(callCount);
      Throwable interruption = catchThrowable(() -> writeBackup(failingDisk, directory));
      if (!BackupManifest.exists(disk, directory)) {
        writeBackup(disk, directory);
      }

      assertThat(disk.listDirectory(directory))
          .as("callCount=%d", callCount)
          .containsExactly(directory.resolve("backup.json"), directory.resolve("shard-0"));
      assertThat(BackupManifest.read(disk, directory)).isEqualTo(MANIFEST);
      if (interruption == null) {
        assertThat(callCount).isGreaterThan(1);
        return;
      }
      assertThat(interruption).hasMessage("interrupted");
    }
  }

  private void writeBackup(Disk manifestDisk, Path directory) {
    OutputDirectory.fillOrResume(
        "--output",
        directory,
        _ -> {
          disk.createDirectories(BackupManifest.getShardDirectory(directory, 0));
          MANIFEST.replaceWorkDirectory(
              manifestDisk, directory.resolve(BackupWriter.WORK_DIRECTORY_NAME));
          return MANIFEST;
        });
  }

  private Disk createDiskThatFailsAfter(int callCount) {
    var remainingCount = new AtomicInteger(callCount);
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (remainingCount.getAndDecrement() == 0) {
                throw new IllegalStateException("interrupted");
              }
              return method.invoke(disk, arguments);
            });
  }
}
