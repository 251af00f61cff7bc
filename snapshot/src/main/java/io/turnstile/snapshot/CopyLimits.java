package io.turnstile.snapshot;

import java.util.OptionalLong;

/**
 * The resources of a node's snapshot copies.
 *
 * @param maxBytesPerSecond a ceiling on uploads, and separately on downloads
 * @param bufferBytes the memory for chunks that are received and not yet written
 * @param chunkSizeBytes the size of the chunks of snapshots that this node creates
 * @param minSkippedLogBytes the log that a node replays in the time that a copy of nothing takes
 */
public record CopyLimits(
    OptionalLong maxBytesPerSecond, long bufferBytes, int chunkSizeBytes, long minSkippedLogBytes) {
  public static final long MIN_BYTES_PER_SECOND = 64 << 10;
  public static final int DEFAULT_CHUNK_SIZE_BYTES = 1 << 20;

  public CopyLimits(OptionalLong maxBytesPerSecond, long bufferBytes, int chunkSizeBytes) {
    this(maxBytesPerSecond, bufferBytes, chunkSizeBytes, 128 << 20);
  }
}
