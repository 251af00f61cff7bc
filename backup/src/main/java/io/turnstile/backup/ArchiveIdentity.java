package io.turnstile.backup;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ID under which nodes keep log for an archive. A copy gets a new one, because its progress
 * would let them purge what the original has not read.
 *
 * @param location where the archive was at its last start
 */
record ArchiveIdentity(UUID archiveId, Location location) {
  /**
   * What tells an archive from its copies.
   *
   * @param lockInode that of the archive's lock file, which a copy changes and a rename does not
   * @param machineId empty if the system has none
   */
  record Location(long lockInode, long device, String path, String machineId) {
    /**
     * A block-level clone keeps the inode. It is on another machine, or has both another device and
     * another path, of which a reboot or a rename changes only one.
     */
    boolean isCopyOf(Location previous) {
      return lockInode != previous.lockInode()
          || (device != previous.device() && !path.equals(previous.path()))
          || (!machineId.isEmpty()
              && !previous.machineId().isEmpty()
              && !machineId.equals(previous.machineId()));
    }
  }

  record Version2(UUID archiveId, long lockInode) {}

  private static final Logger logger = LoggerFactory.getLogger(ArchiveIdentity.class);
  private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");

  /** Returns the ID of the archive in {@code directory}, which has its lock file. */
  static UUID loadOrCreate(Environment environment, Path directory) {
    return loadOrCreate(environment, directory, readLocation(directory));
  }

  static UUID loadOrCreate(Environment environment, Path directory, Location location) {
    StateFile<ArchiveIdentity> file = getFile(environment, directory);
    UUID archiveId = environment.generateUuid();
    try {
      ArchiveIdentity stored =
          file.readAnyVersion(
                  Function.identity(),
                  Map.of(
                      1,
                      reader ->
                          new ArchiveIdentity(Codec.derive(UUID.class).read(reader), location),
                      2,
                      reader ->
                          convertVersion2(Codec.derive(Version2.class).read(reader), location)))
              .orElse(new ArchiveIdentity(archiveId, location));
      if (location.isCopyOf(stored.location())) {
        logNewId("directory=" + directory + " is a copy");
      } else {
        archiveId = stored.archiveId();
      }
    } catch (MalformedDataException e) {
      logNewId(String.valueOf(e.getMessage()));
    }
    file.write(new ArchiveIdentity(archiveId, location));
    return archiveId;
  }

  /** Gives the archive in {@code directory} a new ID, because a clone uses the present one. */
  static UUID replaceId(Environment environment, Path directory) {
    logNewId("another process reports with the ID of directory=" + directory);
    var identity = new ArchiveIdentity(environment.generateUuid(), readLocation(directory));
    getFile(environment, directory).write(identity);
    return identity.archiveId();
  }

  private static StateFile<ArchiveIdentity> getFile(Environment environment, Path directory) {
    return new StateFile<>(
        environment.getDisk(),
        directory.resolve("archive-id"),
        3,
        Codec.derive(ArchiveIdentity.class));
  }

  private static ArchiveIdentity convertVersion2(Version2 stored, Location current) {
    return new ArchiveIdentity(
        stored.archiveId(),
        new Location(stored.lockInode(), current.device(), current.path(), current.machineId()));
  }

  private static void logNewId(String reason) {
    logger.warn(
        "The archive gets a new ID, because {}. The nodes keep log for the previous ID until 'turnstile log release'",
        reason);
  }

  private static Location readLocation(Path directory) {
    Path lockFile = directory.resolve(OutputDirectory.ARCHIVE_LOCK_FILE_NAME);
    try {
      return new Location(
          (Long) Files.getAttribute(lockFile, "unix:ino"),
          (Long) Files.getAttribute(lockFile, "unix:dev"),
          directory.toRealPath().toString(),
          readMachineId());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readMachineId() {
    try {
      return Files.readString(MACHINE_ID_FILE).strip();
    } catch (IOException e) {
      return "";
    }
  }
}
