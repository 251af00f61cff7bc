package io.turnstile.server;

import io.turnstile.membership.identity.OfflineIdentity;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.UnsupportedClusterVersionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Keeps other users, a second process and an unsuitable release out of a data directory. */
public final class DataDirectoryLock {
  /** The first entry that {@code turnstile restore} creates, and the last that it deletes. */
  public static final String RESTORE_MARKER_FILE_NAME = "restore-incomplete";

  /** The garbage collector would close an unreachable channel, and so release its lock. */
  private static final List<FileChannel> lockedChannels = new CopyOnWriteArrayList<>();

  /** The entries that a node creates. {@code --data-dir} may hold others, which it leaves alone. */
  private static final List<String> ENTRY_NAMES =
      List.of(
          "identity",
          "identity.copy",
          "membership",
          "archive-positions",
          "log",
          "consensus",
          "shards",
          "incoming",
          "snapshots",
          "native");

  private DataDirectoryLock() {}

  /** Creates {@code directory} durably if it is absent, and locks it until the process ends. */
  public static void acquireUntilExit(Path directory) {
    var disk = new SystemDisk();
    try {
      disk.createDirectories(directory);
      if (disk.exists(directory.resolve(RESTORE_MARKER_FILE_NAME))) {
        throw new StartupException(
            "--data-dir "
                + directory
                + " holds an unfinished restore. Unless 'turnstile restore' is still running, empty the directory and repeat that command");
      }
      if (disk.listDirectory(directory).stream().allMatch(entry -> entry.endsWith("lost+found"))) {
        disk.restrictToOwner(directory);
      }
      var channel =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw new StartupException("--data-dir " + directory + " is in use by another node");
      }
      lockedChannels.add(channel);
      OfflineIdentity.checkVersion(disk, directory, Release.CURRENT);
      restrictAndSyncEntries(disk, directory);
    } catch (UnsupportedClusterVersionException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException | OverlappingFileLockException e) {
      throw new StartupException("--data-dir " + directory + " is not usable", e);
    }
  }

  /**
   * A copied directory has the permissions of the copy's umask. A process that was killed between a
   * rename and its sync has left a state file that this one must not rely on before it is durable.
   */
  private static void restrictAndSyncEntries(SystemDisk disk, Path directory) {
    for (String name : ENTRY_NAMES) {
      Path entry = directory.resolve(name);
      if (disk.exists(entry)) {
        disk.restrictToOwner(entry);
        if (disk.isDirectory(entry)) {
          disk.syncDirectory(entry);
        }
      }
    }
    disk.syncDirectory(directory);
  }
}
