package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.runtime.VersionMarker;
import io.turnstile.server.DataDirectoryLock;
import io.turnstile.storage.ShardException;
import io.turnstile.transport.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The directory that a command fills, which other users cannot read. Expected failures become a
 * {@link BackupException}.
 */
final class OutputDirectory {
  /** A file system's root has this entry, and can still be used. */
  private static final String FILE_SYSTEM_ENTRY = "lost+found";

  private static final String LOCK_FILE_NAME = "lock";

  static final String ARCHIVE_LOCK_FILE_NAME = "archive-lock";

  private OutputDirectory() {}

  /**
   * Runs {@code writer} in an empty or absent directory, and deletes its output if it fails. Until
   * then a marker file keeps nodes out, also if this process is killed.
   */
  static <T> T fill(String optionName, Path directory, Function<Environment, T> writer) {
    var disk = new SystemDisk();
    checkEmpty(disk, optionName, directory);
    disk.createDirectories(directory);
    Path markerFile = directory.resolve(DataDirectoryLock.RESTORE_MARKER_FILE_NAME);
    try {
      Files.createFile(markerFile);
    } catch (FileAlreadyExistsException e) {
      throw createInUseError(optionName, directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    T result;
    try {
      disk.syncDirectory(directory);
      result = runWriter(disk, directory, writer);
    } catch (RuntimeException e) {
      listEntries(disk, directory).stream()
          .filter(path -> !path.endsWith(DataDirectoryLock.RESTORE_MARKER_FILE_NAME))
          .forEach(disk::deleteRecursively);
      try {
        deleteMarker(disk, directory, markerFile);
      } catch (UncheckedIOException deletionFailure) {
        e.addSuppressed(deletionFailure);
      }
      throw e;
    }
    deleteMarker(disk, directory, markerFile);
    return result;
  }

  /** The other changes of {@code directory} become durable first. */
  private static void deleteMarker(Disk disk, Path directory, Path markerFile) {
    disk.syncDirectory(directory);
    disk.deleteRecursively(markerFile);
    disk.syncDirectory(directory);
  }

  /**
   * Runs {@code writer} in a directory that is empty, absent or holds an unfinished backup, and
   * keeps its output if it fails.
   */
  static <T> T fillOrResume(String optionName, Path directory, Function<Environment, T> writer) {
    var disk = new SystemDisk();
    Path workDirectory = directory.resolve(BackupWriter.WORK_DIRECTORY_NAME);
    Path pendingManifest = directory.resolve(BackupManifest.PENDING_FILE_NAME);
    if (!disk.isDirectory(directory)
        || !(isWorkDirectory(disk, workDirectory) || disk.exists(pendingManifest))
        || BackupManifest.exists(disk, directory)) {
      checkEmpty(disk, optionName, directory);
    }
    disk.createDirectories(workDirectory);
    return runLocked(
        optionName,
        directory,
        workDirectory.resolve(LOCK_FILE_NAME),
        () -> {
          // A backup that has deleted its lock file has either finished by now, or cannot finish.
          disk.deleteRecursively(pendingManifest);
          if (BackupManifest.exists(disk, directory)) {
            throw createInUseError(optionName, directory);
          }
          return runWriter(disk, directory, writer);
        });
  }

  /**
   * Runs {@code writer} on a prefix that is empty or holds a log archive of {@code clusterId}, and
   * takes its lock.
   */
  static <T> T continueArchive(
      String optionName,
      ObjectDisk disk,
      Path directory,
      UUID clusterId,
      Function<Environment, T> writer) {
    Path lockFile = directory.resolve(ARCHIVE_LOCK_FILE_NAME);
    if (!disk.listDirectory(directory).isEmpty() && !disk.exists(lockFile)) {
      throw new BackupException(
          Kind.INVALID_ARGUMENTS,
          "%s %s must be an archive or have no objects"
              .formatted(optionName, new StorageLocation.Bucket(directory)));
    }
    try (var environment = new SystemEnvironment()) {
      environment.getVersionGate().attachMarker(new VersionMarker(disk, directory));
      // Taking the lock ends the archiver that has it.
      new LogArchive(disk, directory).checkCluster(clusterId);
      disk.takeLock(lockFile, environment.generateUuid());
      return writer.apply(environment);
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  /** Runs {@code writer} in a directory that is empty, absent or holds a log archive. */
  static <T> T continueArchive(String optionName, Path directory, Function<Environment, T> writer) {
    var disk = new SystemDisk();
    Path lockFile = directory.resolve(ARCHIVE_LOCK_FILE_NAME);
    if (!disk.isDirectory(directory) || !disk.exists(lockFile)) {
      checkEmpty(disk, optionName, directory);
    }
    disk.createDirectories(directory);
    Function<Environment, T> markingWriter =
        environment -> {
          environment.getVersionGate().attachMarker(new VersionMarker(disk, directory));
          return writer.apply(environment);
        };
    return runLocked(
        optionName, directory, lockFile, () -> runWriter(disk, directory, markingWriter));
  }

  private static <T> T runLocked(
      String optionName, Path directory, Path lockFile, Supplier<T> task) {
    try (var channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (channel.tryLock() == null) {
        throw createInUseError(optionName, directory);
      }
      return task.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static BackupException createInUseError(String optionName, Path directory) {
    return new BackupException(
        Kind.INVALID_ARGUMENTS, optionName + " " + directory + " is in use by another process");
  }

  /** A backup deletes its work directory, whose first entry is the lock file. */
  private static boolean isWorkDirectory(SystemDisk disk, Path directory) {
    return disk.isDirectory(directory)
        && (disk.exists(directory.resolve(LOCK_FILE_NAME))
            || disk.listDirectory(directory).isEmpty());
  }

  private static void checkEmpty(SystemDisk disk, String optionName, Path directory) {
    if ((disk.exists(directory) && !disk.isDirectory(directory))
        || !listEntries(disk, directory).isEmpty()) {
      throw new BackupException(
          Kind.INVALID_ARGUMENTS,
          optionName + " " + directory + " must be an empty directory or absent");
    }
  }

  private static <T> T runWriter(SystemDisk disk, Path directory, Function<Environment, T> writer) {
    disk.createDirectories(directory);
    disk.restrictToOwner(directory);
    try (var environment = new SystemEnvironment()) {
      T result = writer.apply(environment);
      // RocksDB creates readable directories, and the parent can have another owner.
      listEntries(disk, directory).forEach(disk::restrictToOwner);
      disk.syncDirectory(directory.toAbsolutePath().resolve(".."));
      return result;
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  private static List<Path> listEntries(Disk disk, Path directory) {
    return disk.listDirectory(directory).stream()
        .filter(path -> !path.endsWith(FILE_SYSTEM_ENTRY))
        .toList();
  }

  static RuntimeException translateFailure(RuntimeException failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case RpcException e when e.getReason() == RpcException.Reason.TIMEOUT ->
          new BackupException(Kind.TIMEOUT, message);
      case RpcException e when e.getReason() == RpcException.Reason.HANDLER_FAILED ->
          new BackupException(Kind.FAILURE, message);
      case RpcException _ -> new BackupException(Kind.CONNECTION_FAILURE, message);
      case MalformedDataException _ -> new BackupException(Kind.MISMATCH, message);
      case ShardException e
          when e.getKind() == ShardException.Kind.DAMAGED
              || e.getKind() == ShardException.Kind.STALE ->
          new BackupException(Kind.MISMATCH, "the backup is damaged: " + message);
      case ShardException _, StateFile.UnsupportedVersionException _ ->
          new BackupException(Kind.FAILURE, message);
      case RuntimeException e -> e;
      default -> failure;
    };
  }
}
