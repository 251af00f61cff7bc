package io.turnstile.storage;

import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, describes and verifies the checkpoints of open shards. Methods block. */
final class Checkpoints {
  private static final Logger logger = LoggerFactory.getLogger(Checkpoints.class);

  /** A checkpoint hashes this much of what the {@link Scrubber} has not, in about 0.3 s. */
  private static final long MAX_HASHED_BYTES = 256 << 20;

  private final FileContext context;

  /** Includes those of all checkpoints that still exist. Their owners delete them. */
  private final Set<Path> directories = new ConcurrentSkipListSet<>();

  Checkpoints(FileContext context) {
    this.context = context;
  }

  /** See {@link Store#createCheckpoint}. A failure leaves no {@code directory}. */
  Store.Checkpoint createCheckpoint(Shard shard, Path directory) {
    Disk disk = context.disk();
    if (disk.exists(directory)) {
      throw new IllegalArgumentException("checkpoint directory=" + directory + " already exists");
    }
    try {
      disk.createDirectories(Objects.requireNonNull(directory.getParent()));
      ShardState state = ShardState.decode(shard.createCheckpoint(directory), directory);
      directories.add(directory);
      return new Store.Checkpoint(state.cursor(), directory, describeFiles(shard, directory));
    } catch (ShardException | UncheckedIOException e) {
      disk.deleteRecursively(directory);
      throw e;
    }
  }

  /** Returns whether a checkpoint that this object has created still exists. */
  boolean hasCheckpoint() {
    try {
      directories.removeIf(directory -> !context.disk().exists(directory));
    } catch (UncheckedIOException e) {
      logger.debug("Cannot check whether a checkpoint exists", e);
    }
    return !directories.isEmpty();
  }

  /** Reads the listed files and the engine's metadata, and throws {@link ShardException}. */
  void verifyCheckpoint(Store.Checkpoint checkpoint) {
    var inventory = new FileInventory(context, checkpoint.directory());
    inventory.addFiles(checkpoint.files(), FileInventory.State.VERIFIED);
    for (CheckpointFile file : checkpoint.files()) {
      if (context.engineFactory().isTableFile(file.name())) {
        if (file.digest().isEmpty()) {
          // Only a file with a digest is compared with the device, from which its chunks are sent.
          var _ = inventory.verifyFile(file.name());
        }
        var _ = inventory.verifyFile(file.name());
      }
    }
    var _ = context.engineFactory().readCheckpointState(checkpoint.directory());
  }

  private List<CheckpointFile> describeFiles(Shard shard, Path directory) {
    // The checkpoint's links keep the files that a compaction deletes from the shard meanwhile.
    var linkedFiles = new FileInventory(context, directory);
    List<CheckpointFile> files = new ArrayList<>();
    long hashedBytes = 0;
    for (Path path : context.disk().listDirectory(directory)) {
      String name = String.valueOf(path.getFileName());
      Optional<FileInventory.Entry> entry = shard.getInventory().findEntry(name);
      long sizeBytes =
          entry
              .map(FileInventory.Entry::status)
              .orElseGet(() -> context.disk().getStatus(path))
              .sizeBytes();
      Optional<FileDigest> digest = entry.map(FileInventory.Entry::digest);
      if (!context.engineFactory().isTableFile(name)) {
        digest = Optional.of(context.computeDigest(path));
      } else if (entry.isEmpty() && hashedBytes < MAX_HASHED_BYTES) {
        hashedBytes += sizeBytes;
        digest = tryHashFile(linkedFiles, name, shard.getInventory());
      }
      files.add(new CheckpointFile(name, sizeBytes, digest));
    }
    return files;
  }

  /** The receiver verifies a file without a digest, and reports its damage. */
  private static Optional<FileDigest> tryHashFile(
      FileInventory linkedFiles, String name, FileInventory shardFiles) {
    try {
      FileInventory.Entry entry = linkedFiles.verifyFile(name);
      shardFiles.putEntry(entry);
      return Optional.of(entry.digest());
    } catch (ShardException e) {
      logger.warn("A checkpoint file has no digest: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
