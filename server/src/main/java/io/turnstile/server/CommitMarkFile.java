package io.turnstile.server;

import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.Machine;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Machine}'s commit mark, in files that are never synced. The page cache keeps every write
 * until the next reboot, so a file is exact only under the fingerprint that it had when it was
 * written. Under any other it is a lower bound.
 *
 * <p>One file is in a memory file system, which no volume snapshot includes. A second one outlasts
 * a container, and is in the state directory unless that shares the data directory's device. Both
 * are named after the disk ID, which a copy of the data directory has at any path.
 */
final class CommitMarkFile {
  /** A file that is open for writing. */
  private record Output(Path path, RandomAccessFile file, int fingerprint) {}

  private static final int FORMAT_VERSION = 1;
  private static final int SIZE_BYTES = 16;

  private final Path stateDirectory;
  private final Path dataDirectory;
  private final Path memoryDirectory;

  /** Null until the first write of a known position. */
  private @Nullable List<Output> outputs;

  /** {@code memoryFileSystem} is a directory in which every user can create files. */
  CommitMarkFile(Path stateDirectory, Path dataDirectory, Path memoryFileSystem) {
    this.stateDirectory = stateDirectory;
    this.dataDirectory = dataDirectory;
    memoryDirectory = memoryFileSystem.resolve("turnstile-" + System.getProperty("user.name"));
  }

  /** Returns the highest valid mark. One that this process could not advance is not valid. */
  LogPosition readMark(UUID diskId) {
    return listPaths(diskId).stream()
        .flatMap(path -> readFile(path, /* isExactMarkRequired= */ true).stream())
        .max(Comparator.naturalOrder())
        .orElse(Machine.UNKNOWN_COMMIT_MARK);
  }

  /** See {@link Machine#readCommitLowerBound}. */
  LogPosition readLowerBound(UUID diskId) {
    return listPaths(diskId).stream()
        .flatMap(path -> readFile(path, /* isExactMarkRequired= */ false).stream())
        .max(Comparator.naturalOrder())
        .orElse(LogPosition.ZERO);
  }

  /** Deletes each file that cannot take the mark, so that no earlier position stays valid. */
  synchronized void writeMark(UUID diskId, LogPosition position) {
    if (position.equals(Machine.UNKNOWN_COMMIT_MARK)) {
      if (outputs != null) {
        outputs.forEach(CommitMarkFile::discardOutput);
        outputs = null;
      }
      listPaths(diskId).forEach(CommitMarkFile::deleteFile);
      return;
    }
    if (outputs == null) {
      outputs = openFiles(diskId);
    }
    outputs.removeIf(output -> !tryWrite(output, position));
  }

  private List<Output> openFiles(UUID diskId) {
    // A file from before the data directory moved to this device would not advance.
    deleteFile(getPath(stateDirectory, diskId));
    List<Output> opened = new ArrayList<>();
    for (Path path : listPaths(diskId)) {
      try {
        var file = new RandomAccessFile(path.toFile(), "rw");
        opened.add(new Output(path, file, hashFingerprint(path).orElse(0)));
      } catch (IOException unwritableFile) {
        deleteFile(path);
      }
    }
    return opened;
  }

  private List<Path> listPaths(UUID diskId) {
    List<Path> paths = new ArrayList<>();
    if (prepareMemoryDirectory()) {
      paths.add(getPath(memoryDirectory, diskId));
    }
    if (prepareStateDirectory()) {
      paths.add(getPath(stateDirectory, diskId));
    }
    return paths;
  }

  /** Returns whether the directory exists, and no other user can change it. */
  private boolean prepareMemoryDirectory() {
    var permissions = PosixFilePermissions.fromString("rwx------");
    try {
      var _ =
          Files.createDirectory(memoryDirectory, PosixFilePermissions.asFileAttribute(permissions));
    } catch (IOException | UnsupportedOperationException _) {
      // It usually exists already, which the next check shows.
    }
    try {
      return Files.getPosixFilePermissions(memoryDirectory, LinkOption.NOFOLLOW_LINKS)
              .equals(permissions)
          && Files.getOwner(memoryDirectory).equals(Files.getOwner(Path.of("/proc/self")));
    } catch (IOException | UnsupportedOperationException unusableDirectory) {
      return false;
    }
  }

  /** Returns whether the directory exists on another device than the data directory. */
  private boolean prepareStateDirectory() {
    try {
      Files.createDirectories(stateDirectory);
      return !Files.getAttribute(stateDirectory, "unix:dev")
          .equals(Files.getAttribute(dataDirectory, "unix:dev"));
    } catch (IOException | UnsupportedOperationException unusableDirectory) {
      return false;
    }
  }

  private static Optional<LogPosition> readFile(Path path, boolean isExactMarkRequired) {
    try {
      var stored = ByteBuffer.wrap(Files.readAllBytes(path));
      path.getFileSystem().provider().checkAccess(path, AccessMode.WRITE);
      if (stored.remaining() != SIZE_BYTES || stored.getInt() != FORMAT_VERSION) {
        return Optional.empty();
      }
      boolean isExact = hashFingerprint(path).equals(Optional.of(stored.getInt()));
      return isExact || !isExactMarkRequired
          ? Optional.of(stored.getLong()).filter(value -> value >= 0).map(LogPosition::new)
          : Optional.empty();
    } catch (IOException absentFile) {
      return Optional.empty();
    }
  }

  /** Unlike a store into a memory mapping, a write survives the truncation of the file. */
  private static boolean tryWrite(Output output, LogPosition position) {
    try {
      output.file().seek(0);
      output
          .file()
          .write(
              ByteBuffer.allocate(SIZE_BYTES)
                  .putInt(FORMAT_VERSION)
                  .putInt(output.fingerprint())
                  .putLong(position.value())
                  .array());
      return true;
    } catch (IOException e) {
      discardOutput(output);
      return false;
    }
  }

  private static void discardOutput(Output output) {
    deleteFile(output.path());
    try {
      output.file().close();
    } catch (IOException _) {
      // The descriptor is released in any case.
    }
  }

  private static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException _) {
      // The other file has the higher mark.
    }
  }

  private static Optional<Integer> hashFingerprint(Path path) {
    return SystemMachine.readFingerprint(path).map(String::hashCode);
  }

  private static Path getPath(Path directory, UUID diskId) {
    return directory.resolve(diskId + ".commit");
  }
}
