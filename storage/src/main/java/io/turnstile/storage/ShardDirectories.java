package io.turnstile.storage;

import io.turnstile.log.Cursor;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of a store. Methods block; calls for one shard are serial.
 *
 * <ul>
 *   <li>{@code shard-INDEX} is always complete, because it appears and disappears by a rename.
 *   <li>{@code shard-INDEX.tmp} is a shard that is being created.
 *   <li>{@code shard-INDEX.old} is a shard that is being replaced. It is restored if {@code
 *       shard-INDEX} is absent, and deleted otherwise.
 *   <li>{@code spare-INDEX} has a subdirectory of old files for each discarded shard or abandoned
 *       download, until the shard is installed again.
 *   <li>{@code deleted-UUID} is being deleted in the background.
 * </ul>
 */
final class ShardDirectories {
  private static final Logger logger = LoggerFactory.getLogger(ShardDirectories.class);

  static final String SHARD_NAME_PATTERN = "shard-\\d+";

  private final FileContext context;
  private final Disk disk;
  private final Path rootDirectory;
  private final Executor deleters;

  ShardDirectories(FileContext context, Path rootDirectory) {
    this.context = context;
    this.rootDirectory = rootDirectory;
    disk = context.disk();
    deleters = context.environment().createWorkerPool("store-delete", 2);
  }

  Path getDirectory(int shardIndex) {
    return rootDirectory.resolve("shard-" + shardIndex);
  }

  List<Path> listSpareDirectories(int shardIndex) {
    return disk.listDirectory(getSpareRoot(shardIndex));
  }

  /** Returns an unused path for a directory of spare files, whose parent exists. */
  Path allocateSpareDirectory(int shardIndex) {
    return allocateSubdirectory(getSpareRoot(shardIndex));
  }

  /** Creates an empty shard, replacing any that exists. */
  void createShard(ShardState state) {
    retireShard(state.shardIndex());
    disk.createDirectories(rootDirectory);
    Path temporaryDirectory = getTemporaryDirectory(state.shardIndex());
    context.engineFactory().createEngine(temporaryDirectory, state.encode());
    moveIntoPlace(temporaryDirectory, state.shardIndex());
  }

  /** Keeps the data of the closed shard. */
  void replaceCursor(int shardIndex, Cursor cursor) {
    ClosedShards.replaceCursor(context.engineFactory(), getDirectory(shardIndex), cursor);
  }

  /** Returns the result of {@link #recoverShard} without changing any directory. */
  boolean hasShard(int shardIndex) {
    return disk.exists(getDirectory(shardIndex)) || disk.exists(getReplacedDirectory(shardIndex));
  }

  /**
   * Cleans up after an interrupted creation or replacement, and returns whether the shard exists.
   */
  boolean recoverShard(int shardIndex) {
    disk.deleteRecursively(getTemporaryDirectory(shardIndex));
    endReplacement(shardIndex);
    return disk.exists(getDirectory(shardIndex));
  }

  /** Frees a closed shard's name for {@link #moveIntoPlace}, until {@link #endReplacement}. */
  void beginReplacement(int shardIndex) {
    if (recoverShard(shardIndex)) {
      disk.rename(getDirectory(shardIndex), getReplacedDirectory(shardIndex));
      disk.syncDirectory(rootDirectory);
    }
  }

  /** Deletes the replaced shard if its replacement is in place, and restores it otherwise. */
  void endReplacement(int shardIndex) {
    Path replacedDirectory = getReplacedDirectory(shardIndex);
    if (disk.exists(replacedDirectory)) {
      // The rename of the replacement, or its reversal, may not be durable yet.
      disk.syncDirectory(rootDirectory);
      if (disk.exists(getDirectory(shardIndex))) {
        removeDirectory(replacedDirectory);
      } else {
        disk.rename(replacedDirectory, getDirectory(shardIndex));
        disk.syncDirectory(rootDirectory);
      }
    }
  }

  /** Deletes the replacement, if it is in place, and restores the replaced shard. */
  void abortReplacement(int shardIndex) {
    if (disk.exists(getDirectory(shardIndex))) {
      deleteShard(shardIndex);
    }
    endReplacement(shardIndex);
  }

  /** Durably renames {@code source} to an absent shard's directory. */
  void moveIntoPlace(Path source, int shardIndex) {
    disk.createDirectories(rootDirectory);
    disk.syncDirectory(source);
    disk.rename(source, getDirectory(shardIndex));
    disk.syncDirectory(rootDirectory);
    syncParent(rootDirectory);
    syncParent(source);
  }

  /** Durably makes a closed shard absent, and its files spare files. */
  void retireShard(int shardIndex) {
    if (recoverShard(shardIndex)) {
      Path spareDirectory;
      try {
        spareDirectory = allocateSpareDirectory(shardIndex);
      } catch (UncheckedIOException e) {
        logger.warn(
            "Deleting the files of shardIndex={} instead of keeping them: {}",
            shardIndex,
            e.toString());
        deleteShard(shardIndex);
        return;
      }
      disk.rename(getDirectory(shardIndex), spareDirectory);
      disk.syncDirectory(getSpareRoot(shardIndex));
      disk.syncDirectory(rootDirectory);
    }
  }

  /** Durably deletes an existing, closed shard. This works on a full disk. */
  private void deleteShard(int shardIndex) {
    Path temporaryDirectory = getTemporaryDirectory(shardIndex);
    disk.rename(getDirectory(shardIndex), temporaryDirectory);
    disk.syncDirectory(rootDirectory);
    disk.deleteRecursively(temporaryDirectory);
  }

  /** Durably removes a shard's spare files, and frees their space in the background. */
  void deleteSpareFiles(int shardIndex) {
    Path spareRoot = getSpareRoot(shardIndex);
    if (disk.exists(spareRoot)) {
      removeDirectory(spareRoot);
    }
  }

  private void removeDirectory(Path directory) {
    Path deletedDirectory = allocateDeletedPath(context.environment(), rootDirectory);
    disk.rename(directory, deletedDirectory);
    disk.syncDirectory(rootDirectory);
    deleteInBackground(List.of(deletedDirectory));
  }

  /** Returns an unused path whose contents {@link #resumeDeletions} deletes. */
  static Path allocateDeletedPath(Environment environment, Path rootDirectory) {
    return rootDirectory.resolve("deleted-" + environment.generateUuid());
  }

  /** Continues the deletions that a restart interrupted. */
  void resumeDeletions() {
    runDeletion(
        () ->
            disk.listDirectory(rootDirectory, "deleted-" + Disk.UUID_PATTERN)
                .forEach(disk::deleteRecursively));
  }

  void deleteInBackground(List<Path> paths) {
    runDeletion(() -> paths.forEach(disk::deleteRecursively));
  }

  private void runDeletion(Runnable deletion) {
    deleters.execute(
        () -> {
          try {
            deletion.run();
          } catch (UncheckedIOException e) {
            logger.warn("Cannot delete old shard files until the next start: {}", e.toString());
          }
        });
  }

  private Path allocateSubdirectory(Path parent) {
    disk.createDirectories(parent);
    return parent.resolve(context.environment().generateUuid().toString());
  }

  private void syncParent(Path path) {
    Path parent = path.getParent();
    if (parent != null) {
      disk.syncDirectory(parent);
    }
  }

  private Path getSpareRoot(int shardIndex) {
    return rootDirectory.resolve("spare-" + shardIndex);
  }

  private Path getReplacedDirectory(int shardIndex) {
    return rootDirectory.resolve("shard-" + shardIndex + ".old");
  }

  private Path getTemporaryDirectory(int shardIndex) {
    return rootDirectory.resolve("shard-" + shardIndex + ".tmp");
  }
}
