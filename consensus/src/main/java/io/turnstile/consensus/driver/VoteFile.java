package io.turnstile.consensus.driver;

import io.turnstile.consensus.core.Vote;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The term and vote on disk, in two files that are overwritten alternately: a vote then costs one
 * fsync, and a voter with a full disk can still answer polls. Methods block. Not thread-safe.
 */
public final class VoteFile {
  private static final Logger logger = LoggerFactory.getLogger(VoteFile.class);

  private final Disk disk;
  private final Path directory;
  private final List<StateFile<Vote>> files;

  /** The file that is known to have the last vote durably, or -1. */
  private int durableIndex = -1;

  public VoteFile(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    files =
        Stream.of("vote", "vote.alternate")
            .map(
                name -> new StateFile<>(disk, directory.resolve(name), 1, Codec.derive(Vote.class)))
            .toList();
  }

  /** A damaged file counts as none, which the recovery gate treats like any other old disk. */
  public Vote read() {
    return Collections.max(readVotes());
  }

  public void write(Vote vote) {
    int index = 1 - (durableIndex < 0 ? prepareFiles() : durableIndex);
    if (!disk.exists(files.get(index).path())) {
      // The file or its directory has been deleted.
      index = 1 - prepareFiles();
    }
    files.get(index).overwrite(vote);
    durableIndex = index;
  }

  void delete() {
    for (StateFile<Vote> file : files) {
      if (disk.exists(file.path())) {
        disk.deleteRecursively(file.path());
        disk.syncDirectory(directory);
      }
    }
  }

  /**
   * Makes both names durable, and the later vote, whose index it returns. An earlier process may
   * not have.
   */
  private int prepareFiles() {
    disk.createDirectories(directory);
    disk.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    for (StateFile<Vote> file : files) {
      if (!disk.exists(file.path())) {
        file.write(Vote.NONE);
      }
    }
    disk.syncDirectory(directory);
    List<Vote> votes = readVotes();
    int index = votes.indexOf(Collections.max(votes));
    try (DiskFile file = disk.openForWriting(files.get(index).path())) {
      file.sync();
    }
    return index;
  }

  private List<Vote> readVotes() {
    return files.stream().map(VoteFile::readVote).toList();
  }

  private static Vote readVote(StateFile<Vote> file) {
    try {
      return file.read().orElse(Vote.NONE);
    } catch (MalformedDataException e) {
      logger.warn("Ignoring a stored term and vote: {}", e.getMessage());
      return Vote.NONE;
    }
  }
}
