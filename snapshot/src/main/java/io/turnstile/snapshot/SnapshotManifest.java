package io.turnstile.snapshot;

import io.turnstile.log.Cursor;
import io.turnstile.storage.CheckpointFile;
import io.turnstile.transport.Address;
import java.util.List;
import java.util.UUID;

/**
 * An immutable checkpoint of one shard. Its files are identified by their digests, so a receiver
 * fetches only those that it does not hold.
 *
 * @param cursor the handoff barrier, read from the checkpoint itself
 * @param createdEpochMicros for operators; never a cutoff
 * @param sourceStoreBytes the size of all shards on the source, which estimates the whole copy
 * @param chunkSizeBytes applies to files without a digest; a digest has its own segment size
 */
public record SnapshotManifest(
    UUID snapshotId,
    int shardIndex,
    int sourceNodeId,
    Address sourceAddress,
    Cursor cursor,
    long createdEpochMicros,
    long sourceStoreBytes,
    int chunkSizeBytes,
    List<CheckpointFile> files) {
  public SnapshotManifest {
    if (chunkSizeBytes < 1) {
      throw new IllegalArgumentException("chunkSizeBytes=" + chunkSizeBytes + " is not positive");
    }
  }

  public long getSizeBytes() {
    return files.stream().mapToLong(CheckpointFile::sizeBytes).sum();
  }
}
