package io.turnstile.backup;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names an archive's slot. A copy gets a new ID, because its progress would let the nodes purge
 * what the original has not read.
 *
 * @param location where the archive was at its last start
 * @param ownerEpochs those of the archive's runs, the present one last. Each is stored before it is
 *     used, so only a clone can have given the slot another.
 */
record ArchiveIdentity(UUID archiveId, Location location, List<UUID> ownerEpochs) {
  /**
   * What tells an archive from its copies.
   *
   * @param lockInode that of the archive's lock file, which a copy changes and a rename does not
   * @param machineId empty if the system has none. For a bucket its server, which 0.4.0 omits.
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

  record Version3(UUID archiveId, Location location) {}

  private static final Logger logger = LoggerFactory.getLogger(ArchiveIdentity.class);
  private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");

  /** A forced recovery can return the slot to an earlier run's epoch. */
  private static final int RETAINED_EPOCH_COUNT = 64;

  /** Stores a new owner epoch for the archive in {@code directory}, which has its lock file. */
  static ArchiveIdentity startRun(Environment environment, Path directory) {
    return startRun(environment, directory, readLocation(directory));
  }

  /** In a bucket, a copy is recognized by its server, bucket and prefix only. */
  static ArchiveIdentity startRun(Environment environment, LogArchive archive) {
    String path = archive.directory().toString();
    return archive.disk() instanceof ObjectDisk bucket
        ? startRun(
            environment,
            archive.disk(),
            archive.directory(),
            new Location(path.hashCode(), 0, path, bucket.getServerName()))
        : startRun(environment, archive.directory());
  }

  static ArchiveIdentity startRun(Environment environment, Path directory, Location location) {
    return startRun(environment, environment.getDisk(), directory, location);
  }

  private static ArchiveIdentity startRun(
      Environment environment, Disk disk, Path directory, Location location) {
    ArchiveIdentity previous = new ArchiveIdentity(environment.generateUuid(), location, List.of());
    try {
      ArchiveIdentity stored = readFile(getFile(disk, directory), location).orElse(previous);
      if (location.isCopyOf(stored.location)) {
        logNewId("directory=" + directory + " is a copy");
      } else {
        previous = stored;
      }
    } catch (MalformedDataException e) {
      logNewId(String.valueOf(e.getMessage()));
    }
    return new ArchiveIdentity(
            previous.archiveId,
            location,
            Stream.concat(previous.ownerEpochs.stream(), Stream.of(environment.generateUuid()))
                .toList())
        .store(disk, directory);
  }

  UUID getOwnerEpoch() {
    return ownerEpochs.getLast();
  }

  /** Stores a new ID, because a clone owns the slot of the present one. */
  ArchiveIdentity replaceId(Environment environment, Disk disk, Path directory) {
    ArchiveIdentity replacement =
        new ArchiveIdentity(environment.generateUuid(), location, List.of(getOwnerEpoch()))
            .store(disk, directory);
    logNewId("a clone of directory=" + directory + " has acquired its slot");
    return replacement;
  }

  /** Requires that the present epoch has acquired the slot. */
  ArchiveIdentity dropOldEpochs(Disk disk, Path directory) {
    int epochCount = ownerEpochs.size();
    return epochCount <= RETAINED_EPOCH_COUNT
        ? this
        : new ArchiveIdentity(
                archiveId,
                location,
                ownerEpochs.subList(epochCount - RETAINED_EPOCH_COUNT, epochCount))
            .store(disk, directory);
  }

  private ArchiveIdentity store(Disk disk, Path directory) {
    getFile(disk, directory).write(this);
    return this;
  }

  private static StateFile<ArchiveIdentity> getFile(Disk disk, Path directory) {
    return new StateFile<>(
        disk, directory.resolve("archive-id"), 4, Codec.derive(ArchiveIdentity.class));
  }

  /** What an earlier version lacks of the location is taken from {@code current}. */
  private static Optional<ArchiveIdentity> readFile(
      StateFile<ArchiveIdentity> file, Location current) {
    return file.readAnyVersion(
        Function.identity(),
        Map.of(
            1,
                reader ->
                    new ArchiveIdentity(Codec.derive(UUID.class).read(reader), current, List.of()),
            2,
                reader -> {
                  Version2 stored = Codec.derive(Version2.class).read(reader);
                  return new ArchiveIdentity(
                      stored.archiveId,
                      new Location(
                          stored.lockInode, current.device, current.path, current.machineId),
                      List.of());
                },
            3,
                reader -> {
                  Version3 stored = Codec.derive(Version3.class).read(reader);
                  return new ArchiveIdentity(stored.archiveId, stored.location, List.of());
                }));
  }

  private static void logNewId(String reason) {
    logger.warn(
        "The archive gets a new ID, because {}. The previous ID keeps its slot; see 'turnstile log slots'",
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
