package io.turnstile.membership.identity;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The earlier node IDs of a data directory, under which {@code verify} can have doubted its rows.
 * Each is the name of an empty file. Methods block.
 */
public record FormerNodeIds(Disk disk, Path dataDirectory) {
  private static final String PREFIX = "former-node-";

  public Set<Integer> readIds() {
    return listFiles().stream()
        .map(file -> Integer.valueOf(String.valueOf(file.getFileName()).substring(PREFIX.length())))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Must precede the new identity. */
  void addId(int nodeId) {
    try (DiskFile file = disk.openForWriting(dataDirectory.resolve(PREFIX + nodeId))) {
      file.sync();
    }
    disk.syncDirectory(dataDirectory);
  }

  /** Follows a comparison of all rows. A file that a crash brings back only repeats that. */
  public void clearIds() {
    listFiles().forEach(disk::deleteRecursively);
  }

  private List<Path> listFiles() {
    return disk.listDirectory(dataDirectory, PREFIX + "[1-9][0-9]{0,8}");
  }
}
