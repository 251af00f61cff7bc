package io.turnstile.sql.sort;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.SystemDisk;
import java.nio.file.Path;
import java.util.UUID;

/** Creates the files of sorts in {@code directory}, which exists. */
public record TemporaryFiles(Disk disk, Path directory) {
  public static TemporaryFiles inSystemDirectory() {
    return new TemporaryFiles(new SystemDisk(), Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Returns a file without a name, whose space a close or a crash frees. */
  DiskFile createFile() {
    Path path = directory.resolve("sort-" + UUID.randomUUID() + ".tmp");
    DiskFile file = disk.openForWriting(path);
    try {
      disk.deleteRecursively(path);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
    return file;
  }

  long getFreeBytes() {
    return disk.getFreeBytes(directory);
  }
}
