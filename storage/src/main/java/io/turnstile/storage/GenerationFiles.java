package io.turnstile.storage;

import io.turnstile.log.SegmentedChangeLog;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import java.nio.file.Path;
import java.util.List;

/**
 * The directories of a node's generations, and the only class that deletes a generation. A
 * generation is a change log and the shards that it continues.
 *
 * <ul>
 *   <li>{@code log} and {@code shards} hold the live generation.
 *   <li>{@code log/successor} and {@code shards/successor} hold one that is being built. They are
 *       on the file systems of the files that they will replace.
 *   <li>{@code shards/successor.complete} commits the successor's installation. While it exists,
 *       the live directories are in an undefined state, and a start repeats the installation.
 * </ul>
 *
 * <p>Methods block, and require that the generations whose files they change are closed.
 */
public final class GenerationFiles {
  private final Environment environment;
  private final Disk disk;
  private final Path logDirectory;
  private final Path shardsDirectory;

  public GenerationFiles(Environment environment, Path dataDirectory) {
    this.environment = environment;
    disk = environment.getDisk();
    logDirectory = dataDirectory.resolve("log");
    shardsDirectory = dataDirectory.resolve("shards");
  }

  public Path getLogDirectory() {
    return logDirectory;
  }

  public Path getShardsDirectory() {
    return shardsDirectory;
  }

  public Path getSuccessorLogDirectory() {
    return logDirectory.resolve("successor");
  }

  public Path getSuccessorShardsDirectory() {
    return shardsDirectory.resolve("successor");
  }

  /** Returns whether the build of a successor has begun, and can be resumed. */
  public boolean hasSuccessor() {
    return disk.exists(getSuccessorLogDirectory()) || disk.exists(getSuccessorShardsDirectory());
  }

  /**
   * Replaces the live log and shards. The successor must be durable and verified, and have every
   * commit of the live generation that no forced recovery has discarded.
   */
  public void installSuccessor() {
    disk.rename(getSuccessorShardsDirectory(), getCompleteDirectory());
    finishInstallation();
  }

  /** Like {@link #installSuccessor}, but keeps the live log, which continues the new shards. */
  public void installSuccessorShards() {
    deleteSuccessorLog();
    installSuccessor();
  }

  /** Repeats an installation that a crash has interrupted. Precedes the opening of the log. */
  public void finishInstallation() {
    disk.deleteRecursively(getDeletedLogDirectory());
    if (!disk.exists(getCompleteDirectory())) {
      return;
    }
    disk.syncDirectory(shardsDirectory);
    if (disk.exists(getSuccessorLogDirectory())) {
      replaceLog();
    }
    // An earlier process can have renamed the successor's log without a sync.
    disk.syncDirectory(logDirectory);
    moveShardsUp();
  }

  /** Deletes a successor that the live generation does not need, if there is one. */
  public void deleteSuccessor() {
    deleteSuccessorLog();
    if (disk.exists(getSuccessorShardsDirectory())) {
      Path deletedDirectory = moveToDeleted(getSuccessorShardsDirectory());
      disk.syncDirectory(shardsDirectory);
      disk.deleteRecursively(deletedDirectory);
    }
  }

  /** Links the files, so that the successor's log stays complete for a repetition. */
  private void replaceLog() {
    SegmentedChangeLog.listFiles(disk, logDirectory).forEach(disk::deleteRecursively);
    disk.syncDirectory(logDirectory);
    for (Path file : SegmentedChangeLog.listFiles(disk, getSuccessorLogDirectory())) {
      disk.createHardLink(logDirectory.resolve(file.getFileName()), file);
    }
    disk.syncDirectory(logDirectory);
    deleteSuccessorLog();
  }

  /** The store frees the space of the old shards in the background. */
  private void moveShardsUp() {
    List<Path> newShards =
        disk.listDirectory(getCompleteDirectory(), ShardDirectories.SHARD_NAME_PATTERN);
    newShards.stream().map(this::getLivePath).filter(disk::exists).forEach(this::moveToDeleted);
    disk.syncDirectory(shardsDirectory);
    newShards.forEach(shard -> disk.rename(shard, getLivePath(shard)));
    disk.syncDirectory(shardsDirectory);
    disk.syncDirectory(getCompleteDirectory());
    moveToDeleted(getCompleteDirectory());
    disk.syncDirectory(shardsDirectory);
  }

  /** Renames the directory first, because a part of a log must never be taken for all of it. */
  private void deleteSuccessorLog() {
    Path deletedDirectory = getDeletedLogDirectory();
    disk.deleteRecursively(deletedDirectory);
    if (disk.exists(getSuccessorLogDirectory())) {
      disk.rename(getSuccessorLogDirectory(), deletedDirectory);
      disk.syncDirectory(logDirectory);
      disk.deleteRecursively(deletedDirectory);
    }
  }

  private Path moveToDeleted(Path directory) {
    Path target = ShardDirectories.allocateDeletedPath(environment, shardsDirectory);
    disk.rename(directory, target);
    return target;
  }

  private Path getLivePath(Path successorShard) {
    return shardsDirectory.resolve(successorShard.getFileName());
  }

  private Path getDeletedLogDirectory() {
    return logDirectory.resolve("successor.deleted");
  }

  private Path getCompleteDirectory() {
    return shardsDirectory.resolve("successor.complete");
  }
}
