package io.turnstile.consensus.driver;

import io.turnstile.consensus.core.Vote;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The term and vote on disk, in the consensus directory. Methods block. */
public final class VoteFile {
  private static final Logger logger = LoggerFactory.getLogger(VoteFile.class);

  private VoteFile() {}

  /** A damaged file counts as none, which the recovery gate treats like any other old disk. */
  public static Vote read(Disk disk, Path directory) {
    try {
      return getFile(disk, directory).read().orElse(Vote.NONE);
    } catch (MalformedDataException e) {
      logger.warn("Ignoring the stored term and vote: {}", e.getMessage());
      return Vote.NONE;
    }
  }

  public static void write(Disk disk, Path directory, Vote vote) {
    StateFile<Vote> file = getFile(disk, directory);
    if (!disk.exists(file.path())) {
      disk.createDirectories(directory);
      disk.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    }
    file.write(vote);
  }

  static void delete(Disk disk, Path directory) {
    Path path = getFile(disk, directory).path();
    if (disk.exists(path)) {
      disk.deleteRecursively(path);
      disk.syncDirectory(directory);
    }
  }

  static StateFile<Vote> getFile(Disk disk, Path directory) {
    return new StateFile<>(disk, directory.resolve("vote"), 1, Codec.derive(Vote.class));
  }
}
