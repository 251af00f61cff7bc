package io.turnstile.consensus.migration;

import io.turnstile.consensus.driver.VoteFile;
import io.turnstile.log.LogState;
import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a voter's Ratis log into the change log, as its uncommitted suffix. It commits nothing,
 * because voters can have different suffixes: the first election chooses among them.
 *
 * <p>The deletion of {@code base} is the commit point. Every earlier step can be repeated, since
 * nothing else uses the log or the vote until this class returns. See journal/ratis-migration.md.
 */
public final class RatisMigration {
  private static final Logger logger = LoggerFactory.getLogger(RatisMigration.class);

  private RatisMigration() {}

  /**
   * Migrates {@code directory} if it has Ratis's files. Blocks, and precedes any other use of
   * {@code log}. After an exception those files are as they were, or no longer needed.
   */
  public static void migrate(Disk disk, SegmentedChangeLog log, Path directory) {
    StateFile<RatisBase> baseFile = RatisBase.getFile(disk, directory);
    Path storageDirectory = directory.resolve("raft");
    if (disk.exists(baseFile.path()) || disk.exists(storageDirectory)) {
      readBase(baseFile).ifPresent(base -> importState(disk, log, directory, base));
      disk.deleteRecursively(baseFile.path());
      disk.syncDirectory(directory);
      disk.deleteRecursively(storageDirectory);
    }
  }

  /** A voter without a base is an old disk to the recovery gate, as it was in release 0.1.0. */
  private static Optional<RatisBase> readBase(StateFile<RatisBase> file) {
    try {
      return file.read();
    } catch (MalformedDataException e) {
      logger.warn("Discarding the voter state of release 0.1.0: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static void importState(
      Disk disk, SegmentedChangeLog log, Path directory, RatisBase base) {
    if (!log.getState().hasLog()) {
      log.reset(base.cursor());
    }
    // The log refuses a batch that it has committed, and one that a committed batch has replaced.
    RatisLogReader.End end =
        RatisLogReader.readLog(disk, directory.resolve("raft"), base, log::appendUncommitted);
    // A change log that is ahead can have passed voter changes that this node never saw. The voters
    // apply only while the log ends at this cursor.
    log.initializeVoters(end.cursor(), end.voters());
    log.sync();
    new VoteFile(disk, directory).write(end.vote());
    LogState state = log.getState();
    if (state.last().position().isBefore(base.cursor().position())) {
      logger.warn(
          "The change log ends at position={}, before the Raft log's start at position={}; this"
              + " node must catch up from the other voters",
          state.last().position(),
          base.cursor().position());
    }
    logger.info(
        "Migrated the Raft log of release 0.1.0: committedPosition={} endPosition={} vote={} voters={}",
        state.committed().position(),
        state.last().position(),
        end.vote(),
        state.voters());
  }
}
