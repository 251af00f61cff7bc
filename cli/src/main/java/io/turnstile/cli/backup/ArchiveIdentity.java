package io.turnstile.cli.backup;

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
 * @param lockInode that of the archive's lock file, which a copy changes and a rename does not
 */
record ArchiveIdentity(UUID archiveId, long lockInode) {
  private static final Logger logger = LoggerFactory.getLogger(ArchiveIdentity.class);

  /** Returns the ID of the archive in {@code directory}, which has its lock file. */
  static UUID loadOrCreate(Environment environment, Path directory) {
    long inode = readInode(directory.resolve(OutputDirectory.ARCHIVE_LOCK_FILE_NAME));
    var file =
        new StateFile<>(
            environment.getDisk(),
            directory.resolve("archive-id"),
            2,
            Codec.derive(ArchiveIdentity.class));
    UUID archiveId = environment.generateUuid();
    try {
      ArchiveIdentity stored =
          file.readAnyVersion(
                  Function.identity(),
                  Map.of(
                      1,
                      reader -> new ArchiveIdentity(Codec.derive(UUID.class).read(reader), inode)))
              .orElse(new ArchiveIdentity(archiveId, inode));
      if (stored.lockInode() == inode) {
        archiveId = stored.archiveId();
      } else {
        logNewId("directory=" + directory + " is a copy");
      }
    } catch (MalformedDataException e) {
      logNewId(String.valueOf(e.getMessage()));
    }
    file.write(new ArchiveIdentity(archiveId, inode));
    return archiveId;
  }

  private static void logNewId(String reason) {
    logger.warn(
        "The archive gets a new ID, because {}. The nodes keep log for the previous ID until 'turnstile log release'",
        reason);
  }

  private static long readInode(Path file) {
    try {
      return (Long) Files.getAttribute(file, "unix:ino");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
