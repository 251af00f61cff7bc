package io.turnstile.snapshot;

import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * The snapshot from which a node has copied a shard. Its file is in the shard's directory, so that
 * one rename replaces both.
 */
public record ShardOrigin(int shardIndex, UUID snapshotId, int sourceNodeId, LogPosition position) {
  /** Stores the origin of {@code manifest} in the directory that becomes the shard's. Blocks. */
  public static void writeOrigin(Disk disk, Path shardDirectory, SnapshotManifest manifest) {
    getFile(disk, shardDirectory)
        .write(
            new ShardOrigin(
                manifest.shardIndex(),
                manifest.snapshotId(),
                manifest.sourceNodeId(),
                manifest.cursor().position()));
  }

  /**
   * Returns empty for a shard that was created, restored, or copied by a release up to 0.3.0. An
   * unreadable file stands for a copy from no node, later than all others. Blocks.
   */
  public static Optional<ShardOrigin> readOrigin(Disk disk, Path shardDirectory, int shardIndex) {
    try {
      return getFile(disk, shardDirectory).read();
    } catch (MalformedDataException | UncheckedIOException _) {
      return Optional.of(new ShardOrigin(shardIndex, new UUID(0, 0), 0, LogPosition.MAX));
    }
  }

  /** Returns whether this copy is of the same snapshot as {@code other}, or of an earlier one. */
  public boolean isNoLaterThan(ShardOrigin other) {
    return position.isBefore(other.position) || snapshotId.equals(other.snapshotId);
  }

  private static StateFile<ShardOrigin> getFile(Disk disk, Path shardDirectory) {
    return new StateFile<>(
        disk, shardDirectory.resolve("ORIGIN"), 1, Codec.derive(ShardOrigin.class));
  }
}
