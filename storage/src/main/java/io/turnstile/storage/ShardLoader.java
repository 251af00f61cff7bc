package io.turnstile.storage;

import io.turnstile.log.ChangeLog;
import io.turnstile.log.Cursor;
import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the shards on disk and installs copied ones, reading only the files that are in doubt.
 * Methods block and throw {@link ShardException}; calls for one shard are serial.
 */
final class ShardLoader {
  /** A shard's cursor and live table files. */
  record Contents(Cursor cursor, FileInventory inventory, List<String> tableNames) {}

  private static final Logger logger = LoggerFactory.getLogger(ShardLoader.class);

  private final FileContext context;
  private final ChangeLog changeLog;
  private final ShardDirectories directories;

  ShardLoader(FileContext context, ChangeLog changeLog, ShardDirectories directories) {
    this.context = context;
    this.changeLog = changeLog;
    this.directories = directories;
  }

  /** Returns empty if the shard is absent. {@code shouldVerify} is as in {@link Store#open}. */
  Optional<Shard> recoverShard(int shardIndex, int shardCount, boolean shouldVerify) {
    return openStoredShard(
        shardIndex, shardCount, shouldVerify, context.engineFactory()::openEngine);
  }

  /**
   * Like {@link #recoverShard} with verification, for a shard whose compaction has read a damaged
   * block. If the damage remains, the shard opens as at a restart, but without compaction, which
   * would close it again. Block checksums still fail every read of that block.
   */
  Optional<Shard> recoverAfterFailedCompaction(int shardIndex, int shardCount) {
    try {
      return recoverShard(shardIndex, shardCount, /* shouldVerify= */ true);
    } catch (ShardException e) {
      if (e.getKind() != ShardException.Kind.DAMAGED) {
        throw e;
      }
      logger.error(
          "Opening shardIndex={} without compaction, because no node offers an intact copy; restore a backup: {}",
          shardIndex,
          e.getMessage());
      return openStoredShard(
          shardIndex,
          shardCount,
          /* shouldVerify= */ false,
          context.engineFactory()::openEngineWithoutCompaction);
    }
  }

  private Optional<Shard> openStoredShard(
      int shardIndex,
      int shardCount,
      boolean shouldVerify,
      Function<Path, ShardEngine> openEngine) {
    Path directory = directories.getDirectory(shardIndex);
    try {
      if (!directories.recoverShard(shardIndex)) {
        return Optional.empty();
      }
      var inventory = new FileInventory(context, directory);
      inventory.rewriteFilesAfterFailedSync();
      try {
        return Optional.of(
            openShard(
                shardIndex,
                shardCount,
                inventory,
                openEngine,
                engine -> checkFiles(engine, inventory, shouldVerify)));
      } catch (ShardException e) {
        // A damaged inventory stays on disk, so that the next attempt verifies every file too.
        if (!inventory.wasDamaged()) {
          inventory.suspectFiles(e::mentionsFile);
          inventory.close();
        }
        throw e;
      }
    } catch (UncheckedIOException e) {
      throw ShardException.translate(directory, e);
    }
  }

  /**
   * Opens a closed shard with the checks of {@link #recoverShard}, and closes it again. It creates
   * no pin, because the first pin lets the change log purge.
   */
  Contents readContents(int shardIndex, int shardCount, Set<String> suspectedNames) {
    Path directory = directories.getDirectory(shardIndex);
    try {
      if (!directories.recoverShard(shardIndex)) {
        throw new ShardException(
            ShardException.Kind.CLOSED, "directory=" + directory + " is missing");
      }
      var inventory = new FileInventory(context, directory);
      inventory.rewriteFilesAfterFailedSync();
      try (ShardEngine engine = context.engineFactory().openEngine(directory)) {
        ShardState state = ShardState.decode(engine.getDurableState(), directory);
        state.checkIdentity(shardIndex, shardCount, changeLog.getLastBounds().end().clusterId());
        checkFiles(engine, inventory, /* shouldVerify= */ false);
        inventory.suspectFiles(suspectedNames::contains);
        // Saves the verified files, so that a repetition after a timeout does not read them again.
        inventory.close();
        return new Contents(state.cursor(), inventory, engine.listTableFiles());
      }
    } catch (UncheckedIOException e) {
      throw ShardException.translate(directory, e);
    }
  }

  /**
   * See {@link Store#installShard}. Follows {@link #prepareCheckpoint}. The shard is closed or
   * absent.
   */
  Shard installShard(int shardIndex, int shardCount, Store.Checkpoint checkpoint) {
    directories.beginReplacement(shardIndex);
    Shard shard;
    try {
      directories.moveIntoPlace(checkpoint.directory(), shardIndex);
      var inventory = new FileInventory(context, directories.getDirectory(shardIndex));
      shard =
          openShard(
              shardIndex, shardCount, inventory, context.engineFactory()::openEngine, _ -> {});
    } catch (RuntimeException e) {
      directories.abortReplacement(shardIndex);
      throw e;
    }
    try {
      directories.endReplacement(shardIndex);
    } catch (UncheckedIOException e) {
      logger.warn(
          "Cannot delete the old files of shardIndex={} until the next start: {}",
          shardIndex,
          e.toString());
    }
    return shard;
  }

  /**
   * See {@link Store#compareReplacement}.
   *
   * @param knownState the old shard's last state; if empty, it is read from the closed shard
   */
  boolean compareReplacement(
      int shardIndex, Optional<ShardState> knownState, Store.Checkpoint checkpoint) {
    ShardState state = readState(checkpoint.directory());
    if (state.cursor().position().isAfter(changeLog.getLastBounds().end().position())) {
      return false;
    }
    if (changeLog.read(state.cursor(), 0) instanceof ChangeLog.ReadResult.Diverged) {
      throw new ShardException(
          ShardException.Kind.STALE,
          "the change log contradicts the checkpoint's cursor=" + state.cursor());
    }
    syncLog(state);
    ShardState oldState;
    try {
      oldState = knownState.orElseGet(() -> readState(directories.getDirectory(shardIndex)));
    } catch (ShardException | UncheckedIOException e) {
      logger.info("Cannot read the old digest of shardIndex={}: {}", shardIndex, e.getMessage());
      return false;
    }
    return DigestReplay.areConsistent(changeLog, oldState, state);
  }

  private ShardState readState(Path directory) {
    return ShardState.decode(context.engineFactory().readCheckpointState(directory), directory);
  }

  /** Verifies {@code checkpoint} and writes its inventory. The shard can be open. */
  void prepareCheckpoint(int shardIndex, int shardCount, Store.Checkpoint checkpoint) {
    Path directory = checkpoint.directory();
    context.disk().deleteRecursively(directory.resolve(FileInventory.FILE_NAME));
    var inventory = new FileInventory(context, directory);
    inventory.addFiles(checkpoint.files(), FileInventory.State.VERIFIED);
    List<Path> unlistedPaths =
        context.disk().listDirectory(directory).stream()
            .filter(path -> inventory.findEntry(String.valueOf(path.getFileName())).isEmpty())
            .toList();
    context
        .engineFactory()
        .verifyTableFiles(
            unlistedPaths.stream()
                .filter(
                    path -> context.engineFactory().isTableFile(String.valueOf(path.getFileName())))
                .toList());
    ShardState state =
        ShardState.decode(context.engineFactory().readCheckpointState(directory), directory);
    state.checkIdentity(shardIndex, shardCount, checkpoint.cursor().clusterId());
    if (!state.cursor().equals(checkpoint.cursor())) {
      throw new ShardException(
          ShardException.Kind.DAMAGED,
          "the checkpoint has cursor=" + state.cursor() + "; expected " + checkpoint.cursor());
    }

    inventory.save();
  }

  private Shard openShard(
      int shardIndex,
      int shardCount,
      FileInventory inventory,
      Function<Path, ShardEngine> openEngine,
      Consumer<ShardEngine> checkFiles) {
    Path directory = inventory.getDirectory();
    ShardEngine engine = openEngine.apply(directory);
    try {
      ShardState state = ShardState.decode(engine.getDurableState(), directory);
      UUID clusterId = changeLog.getLastBounds().end().clusterId();
      state.checkIdentity(shardIndex, shardCount, clusterId);
      checkFiles.accept(engine);
      engine.setWriteAheadAction(encoded -> syncLog(ShardState.decode(encoded, directory)));
      directories.deleteSpareFiles(shardIndex);
      ChangeLog.Pin pin = changeLog.createPin(state.cursor().position());
      return new Shard(inventory, engine, state, pin, context.clock().getMonotonicNanos());
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  /** A shard that is durable ahead of the log is unusable if no other node has the difference. */
  private void syncLog(ShardState state) {
    try {
      changeLog.syncThrough(state.cursor().position());
    } catch (UncheckedIOException e) {
      throw new ShardException(
          ShardException.Kind.TRANSIENT, "cannot sync the change log: " + e.getMessage(), e);
    }
  }

  /** A changed file that need not be read now is left to the {@link Scrubber}. */
  private static void checkFiles(
      ShardEngine engine, FileInventory inventory, boolean shouldVerify) {
    Set<String> changedNames = new HashSet<>();
    List<FileInventory.Entry> storedEntries = inventory.listEntries();
    List<String> names = inventory.retainLiveFiles(engine);
    for (String name : names) {
      Optional<Disk.FileStatus> status = findStatus(inventory, name);
      if (status.flatMap(found -> inventory.findTrustedHash(name, found)).isPresent()) {
        continue;
      }
      // The engine opens a file at its first read, so it does not notice a missing or short one.
      boolean isLikelyDamaged =
          status.isEmpty()
              || inventory
                  .findEntry(name)
                  .filter(
                      entry ->
                          entry.state() == FileInventory.State.UNSYNCED
                              || entry.status().sizeBytes() != status.get().sizeBytes())
                  .isPresent();
      if (shouldVerify || isLikelyDamaged || inventory.wasDamaged()) {
        var _ = inventory.verifyLiveFile(name, engine);
      } else {
        changedNames.add(name);
      }
    }
    inventory.suspectFiles(changedNames::contains);
    if (!storedEntries.isEmpty()
        && names.stream().allMatch(name -> name.compareTo(storedEntries.getLast().name()) < 0)) {
      // The inventory is newer than the other files. The engine will reuse its names, and their
      // stored hashes would then indicate damage after a crash.
      inventory.trySave();
    }
  }

  /** Empty on any failure, since a compaction can have deleted the file meanwhile. */
  private static Optional<Disk.FileStatus> findStatus(FileInventory inventory, String name) {
    try {
      return Optional.of(inventory.readStatus(name));
    } catch (ShardException e) {
      return Optional.empty();
    }
  }
}
