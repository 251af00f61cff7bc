package io.turnstile.sql.sort;

import io.turnstile.sql.expression.MemoryPool;

/**
 * When one operator leaves memory. While the pool is under pressure, both limits fall to 64 KiB.
 *
 * @param objectBytes the heap for rows as objects. Further rows are encoded, which takes about a
 *     fifth of the space, and no work of the collector.
 * @param operatorBytes the heap for encoded rows, or for a hash table of groups. Further rows go to
 *     a temporary file.
 */
public record SpillLimits(
    MemoryPool pool, TemporaryFiles files, long objectBytes, long operatorBytes) {
  private static final long MIN_BYTES = 64 << 10;
  private static final long MAX_OBJECT_BYTES = 4 << 20;

  public static SpillLimits createDefault(MemoryPool pool, TemporaryFiles files) {
    long poolBytes = pool.getBudget().getLimitBytes();
    return new SpillLimits(pool, files, Math.min(poolBytes / 32, MAX_OBJECT_BYTES), poolBytes / 8);
  }

  public boolean exceedsObjectLimit(long sizeBytes) {
    return sizeBytes > objectBytes || isLargeUnderPressure(sizeBytes);
  }

  public boolean exceedsOperatorLimit(long sizeBytes) {
    return sizeBytes > operatorBytes || isLargeUnderPressure(sizeBytes);
  }

  private boolean isLargeUnderPressure(long sizeBytes) {
    return sizeBytes > MIN_BYTES && pool.getBudget().isUnderPressure();
  }
}
