package io.turnstile.join.copy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides which chunks of one snapshot its source sends. Each chunk is granted once, and joiners
 * get it from each other after that; it is granted again only when that has evidently failed.
 */
final class ChunkGrants {
  private static final long STARVED_REGRANT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long REGRANT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final long[] lastGrantNanos;
  private final int[] grantCounts;
  private int nextNewChunk;

  ChunkGrants(int chunkCount) {
    lastGrantNanos = new long[chunkCount];
    grantCounts = new int[chunkCount];
  }

  List<Integer> grantChunks(
      SnapshotProtocol.Claim claim, int maxCount, long nowNanos, int timeoutFactor) {
    List<Integer> granted = new ArrayList<>();
    while (granted.size() < maxCount && nextNewChunk < grantCounts.length) {
      grantChunk(nextNewChunk++, nowNanos, granted);
    }
    for (int chunkIndex : claim.unavailableChunks()) {
      if (granted.size() < maxCount && chunkIndex >= 0 && chunkIndex < nextNewChunk) {
        long delayNanos =
            claim.isStarved()
                ? Math.min(REGRANT_NANOS, STARVED_REGRANT_NANOS * grantCounts[chunkIndex])
                : REGRANT_NANOS;
        if (nowNanos - lastGrantNanos[chunkIndex] >= delayNanos * timeoutFactor) {
          grantChunk(chunkIndex, nowNanos, granted);
        }
      }
    }
    return granted;
  }

  int getGrantCount() {
    return Arrays.stream(grantCounts).sum();
  }

  private void grantChunk(int chunkIndex, long nowNanos, List<Integer> granted) {
    lastGrantNanos[chunkIndex] = nowNanos;
    grantCounts[chunkIndex]++;
    granted.add(chunkIndex);
  }
}
