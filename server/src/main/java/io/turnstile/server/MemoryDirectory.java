package io.turnstile.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/** The directory that the nodes of one user share in a memory file system. */
final class MemoryDirectory {
  static final Path DEFAULT_FILE_SYSTEM = Path.of("/dev/shm");

  private MemoryDirectory() {}

  /**
   * Returns the directory if it exists or can be created, and no other user can change it.
   *
   * @param memoryFileSystem a directory in which every user can create files
   */
  static Optional<Path> prepareDirectory(Path memoryFileSystem) {
    Path directory = memoryFileSystem.resolve("turnstile-" + System.getProperty("user.name"));
    var permissions = PosixFilePermissions.fromString("rwx------");
    try {
      var _ = Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(permissions));
    } catch (IOException | UnsupportedOperationException _) {
      // It usually exists already, which the next check shows.
    }
    try {
      boolean isPrivate =
          Files.getPosixFilePermissions(directory, LinkOption.NOFOLLOW_LINKS).equals(permissions)
              && Files.getOwner(directory).equals(Files.getOwner(Path.of("/proc/self")));
      return isPrivate ? Optional.of(directory) : Optional.empty();
    } catch (IOException | UnsupportedOperationException unusableDirectory) {
      return Optional.empty();
    }
  }
}
