package io.turnstile.storage.rocksdb;

import io.turnstile.storage.KeyValueIterator;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads a long scan in batches, the next of which another thread fills meanwhile, so the shards of
 * one scan are decompressed in parallel. Short scans, entries that exceed a batch, and scans that
 * find the memory budget used up read their input directly. See journal/sql-read-path.md.
 */
final class ReadAheadIterator implements KeyValueIterator {
  private static final int DIRECT_ENTRY_COUNT = 64;
  private static final int MIN_BATCH_BYTES = 4 << 10;
  private static final int MAX_BATCH_BYTES = 128 << 10;

  /** Waking another thread costs more than it saves on a smaller batch. */
  private static final int MIN_BACKGROUND_BATCH_BYTES = 32 << 10;

  /** A small budget gets smaller batches, so that a scan reads ahead in all of 16 shards. */
  private static final int MIN_PERMIT_COUNT = 32;

  private static final byte[] EMPTY = {};

  /**
   * What a node's scans share.
   *
   * @param permits one for each iterator that holds two batches and the copies of some entries
   */
  record Resources(Executor executor, Semaphore permits, int maxBatchBytes) {
    static Resources create(Executor executor, long budgetBytes) {
      int maxBatchBytes =
          Math.clamp(
              budgetBytes / (3L * MIN_PERMIT_COUNT),
              2 * MIN_BACKGROUND_BATCH_BYTES,
              MAX_BATCH_BYTES);
      return new Resources(
          executor, new Semaphore((int) (budgetBytes / (3L * maxBatchBytes))), maxBatchBytes);
    }
  }

  private final RocksDbIterator input;
  private final Resources resources;
  private boolean hasPermit;
  private int directEntryCount;
  private int batchBytes = MIN_BATCH_BYTES;

  /** Null while the current entry is that of {@code input}. */
  private @Nullable EntryBatch batch;

  /** Owns {@code input} until it is done. It stays here after a failure, so no entry is omitted. */
  private @Nullable FutureTask<EntryBatch> nextBatch;

  private byte[] key = EMPTY;

  ReadAheadIterator(RocksDbIterator input, Resources resources) {
    this.input = input;
    this.resources = resources;
  }

  @Override
  public boolean advance() {
    if (batch != null && batch.advance()) {
      key = batch.getKey();
      return true;
    }
    if (nextBatch == null && ++directEntryCount > DIRECT_ENTRY_COUNT) {
      directEntryCount = 0;
      hasPermit = hasPermit || resources.permits().tryAcquire();
      nextBatch = hasPermit ? createBatchTask(null) : null;
    }
    if (nextBatch != null) {
      EntryBatch consumed = batch;
      batch = awaitBatch(nextBatch);
      nextBatch = null;
      if (batch.advance()) {
        key = batch.getKey();
        startNextBatch(consumed);
        return true;
      }
    }
    batch = null;
    boolean hasEntry = input.advance();
    key = input.getKey();
    return hasEntry;
  }

  @Override
  public byte[] getKey() {
    return key;
  }

  @Override
  public byte[] getValue() {
    return batch == null ? input.getValue() : batch.getValue();
  }

  @Override
  public long getSkippedDeleteCount() {
    return input.getSkippedDeleteCount();
  }

  @Override
  public void close() {
    input.close();
    batch = null;
    nextBatch = null;
    if (hasPermit) {
      hasPermit = false;
      resources.permits().release();
    }
  }

  private void startNextBatch(@Nullable EntryBatch consumed) {
    if (!input.isExhausted()) {
      nextBatch = createBatchTask(consumed);
      if (batchBytes > MIN_BACKGROUND_BATCH_BYTES) {
        resources.executor().execute(nextBatch);
      }
    }
  }

  /** Batches double, so a scan that stops early has read only a small multiple of its entries. */
  private FutureTask<EntryBatch> createBatchTask(@Nullable EntryBatch consumed) {
    int capacityBytes = batchBytes;
    batchBytes = Math.min(2 * batchBytes, resources.maxBatchBytes());
    return new FutureTask<>(() -> input.readBatch(new EntryBatch(capacityBytes, consumed)));
  }

  /** Runs {@code task} on this thread unless another has started it. */
  private static EntryBatch awaitBatch(FutureTask<EntryBatch> task) {
    task.run();
    try {
      return task.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the thread was interrupted during a scan", e);
    }
  }
}
