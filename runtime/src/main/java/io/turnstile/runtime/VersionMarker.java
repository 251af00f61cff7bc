package io.turnstile.runtime;

import java.nio.file.Path;
import java.util.List;

/**
 * The highest cluster version whose formats {@code directory} may hold. It is the name of an empty
 * file, which cannot be torn and needs no data block. Every release must read it, so it never
 * changes. Methods block.
 */
public record VersionMarker(Disk disk, Path directory) {
  private static final String PREFIX = "cluster-version-";

  /** Returns the first version if there is no marker. */
  public ClusterVersion readVersion() {
    return listFiles().stream()
        .map(file -> String.valueOf(file.getFileName()).substring(PREFIX.length()))
        .map(number -> new ClusterVersion(Integer.parseInt(number)))
        .reduce(ClusterVersion.FIRST, ClusterVersion::max);
  }

  /** Durably records {@code version}, which must not be below {@link #readVersion}. */
  public void writeVersion(ClusterVersion version) {
    Path newFile = directory.resolve(PREFIX + version);
    try (DiskFile file = disk.openForWriting(newFile)) {
      file.sync();
    }
    disk.syncDirectory(directory);
    listFiles().stream().filter(file -> !file.equals(newFile)).forEach(disk::deleteRecursively);
  }

  private List<Path> listFiles() {
    return disk.listDirectory(directory, PREFIX + "[1-9][0-9]{0,8}");
  }
}
