package io.turnstile.storage.buffer;

import io.turnstile.storage.ShardEngine;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/** The memory that the buffered engines of one node share. Thread-safe. */
public final class NodeBuffers {
  private final ArrayPool pool;
  private final RowPageCache.Budget pageBudget;
  private final IntSupplier openShardCount;
  private final Executor drainExecutor;

  /**
   * Allocates nothing yet.
   *
   * @param budgetBytes the budget for all write buffers, on the heap
   * @param hashSeed random, so that no client can choose keys that collide
   */
  public NodeBuffers(
      long budgetBytes, IntSupplier openShardCount, Executor drainExecutor, long hashSeed) {
    this.openShardCount = openShardCount;
    this.drainExecutor = drainExecutor;
    pageBudget = new RowPageCache.Budget(getPageCacheBytes(budgetBytes));
    pool = new ArrayPool(budgetBytes, openShardCount, hashSeed);
  }

  /** Returns the heap that cached pages take beside write buffers of {@code budgetBytes}. */
  public static long getPageCacheBytes(long budgetBytes) {
    return budgetBytes / 4;
  }

  /** Returns an engine that buffers the writes to {@code base}, and owns it. */
  public ShardEngine createEngine(BaseEngine base) {
    return new BufferedEngine(
        base, pool, new RowPageCache(pageBudget, openShardCount), drainExecutor);
  }
}
