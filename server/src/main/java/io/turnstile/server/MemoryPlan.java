package io.turnstile.server;

import static io.turnstile.pgwire.PgServerConfiguration.HEAP_BYTES_PER_CONNECTION;

import io.turnstile.log.ChangeLogConfiguration;
import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sequencer.SequencerConfiguration;
import io.turnstile.snapshot.CopyLimits;
import io.turnstile.storage.buffer.NodeBuffers;
import java.util.OptionalLong;

/**
 * Divides {@code --memory}, of which the JVM has {@code heapBytes} as its heap. Caches shrink below
 * their defaults in a small heap, and clients get what the caches and the collector leave. See
 * journal/node-memory.md.
 */
public record MemoryPlan(long totalBytes, long heapBytes) {
  /** Three shares of one budget. None can take all of it, and together they cannot exceed it. */
  record ClientBudgets(MemoryBudget transactions, MemoryBudget queries, MemoryBudget messages) {}

  private static final int WINDOW_BYTES_PER_WRITE = 80;
  private static final int BYTES_PER_LOCK = 160;

  /** The Raft log's cached segments, the statement cache, and all small structures. */
  private static final long FIXED_BYTES = 80 << 20;

  private static final long MAX_WRITE_BUFFER_BYTES = 256 << 20;

  public static final long MIN_TOTAL_BYTES = 256 << 20;

  private static final long SMALL_HEAP_BYTES = 512 << 20;

  /** A larger heap would lose compressed pointers. */
  private static final long MAX_HEAP_BYTES = 30L << 30;

  // Neither need grows with the data, so a large node gives the rest to filters and cached blocks.
  private static final long MAX_DIRECT_BUFFER_BYTES = 4L << 30;
  private static final long MAX_JVM_BYTES = 3L << 30;

  private static final long BYTES_PER_PROCESSOR = 512 << 20;

  /** Each can need a thread, and Linux limits a process to 65,530 memory mappings by default. */
  private static final int MAX_SQL_CONNECTION_COUNT = 16_000;

  /** Gives the heap 35%, and up to 50% of a small node. */
  public static MemoryPlan createDefault(long totalBytes) {
    long minHeapBytes = Math.min(SMALL_HEAP_BYTES, totalBytes / 2);
    return new MemoryPlan(
        totalBytes, Math.clamp((long) (totalBytes * 0.35), minHeapBytes, MAX_HEAP_BYTES));
  }

  public long getDirectBufferBytes() {
    return Math.min((long) (totalBytes * 0.15), MAX_DIRECT_BUFFER_BYTES);
  }

  /** Returns the most processors for which GC, compiler and node thread pools are sized. */
  public long getMaxProcessorCount() {
    return Math.max(2, totalBytes / BYTES_PER_PROCESSOR);
  }

  /** Returns how many connections fit into the eighth of the heap that no budget covers. */
  int getUnbudgetedSqlConnectionCount() {
    return (int) (heapBytes / 8 / HEAP_BYTES_PER_CONNECTION);
  }

  /** Further connections reserve their heap from the client budget, and take at most half of it. */
  int getMaxSqlConnectionCount() {
    return (int)
        Math.min(
            MAX_SQL_CONNECTION_COUNT,
            getUnbudgetedSqlConnectionCount() + getClientBytes() / 2 / HEAP_BYTES_PER_CONNECTION);
  }

  /** Returns the memory of RocksDB, outside the heap. */
  long getStorageBytes() {
    long otherBytes = Math.min(totalBytes / 4, MAX_DIRECT_BUFFER_BYTES + MAX_JVM_BYTES);
    return Math.max(totalBytes - otherBytes - heapBytes, totalBytes / 8);
  }

  /** Returns the heap of the shards' write buffers, which use powers of two. */
  long getWriteBufferBytes() {
    return Long.highestOneBit(
        Math.min(MAX_WRITE_BUFFER_BYTES, Math.min(getStorageBytes(), heapBytes) / 5));
  }

  /**
   * Leaves a quarter of the heap for garbage, for each connection's buffers, and for the reserve of
   * their allowances.
   */
  long getClientBytes() {
    long cacheBytes =
        getWriteBufferBytes()
            + NodeBuffers.getPageCacheBytes(getWriteBufferBytes())
            + getChangeLogCacheBytes()
            + (long) configureSequencer().windowWriteCount() * WINDOW_BYTES_PER_WRITE;
    return Math.max(heapBytes / 4 * 3 - cacheBytes - FIXED_BYTES, heapBytes / 8);
  }

  ClientBudgets createClientBudgets() {
    var clients = new MemoryBudget(getClientBytes(), new MemoryBudget(heapBytes / 8));
    long shareBytes = getClientBytes() / 4 * 3;
    return new ClientBudgets(
        clients.createShare(shareBytes),
        clients.createShare(shareBytes),
        clients.createShare(shareBytes));
  }

  ChangeLogConfiguration configureChangeLog(OptionalLong retentionBytes) {
    return ChangeLogConfiguration.createForNode(retentionBytes, getChangeLogCacheBytes());
  }

  /** Chunks in flight take at most half of the direct buffers. */
  CopyLimits configureCopies(OptionalLong maxBytesPerSecond) {
    return new CopyLimits(
        maxBytesPerSecond,
        Math.min(totalBytes * 7 / 100, MAX_DIRECT_BUFFER_BYTES / 2),
        CopyLimits.DEFAULT_CHUNK_SIZE_BYTES);
  }

  SequencerConfiguration configureSequencer() {
    long writeCount = Long.highestOneBit(heapBytes / 16 / WINDOW_BYTES_PER_WRITE);
    return new SequencerConfiguration(
            (int) Math.min(writeCount, SequencerConfiguration.DEFAULT.windowWriteCount()))
        .limitLockCount(heapBytes / 8 / BYTES_PER_LOCK);
  }

  private long getChangeLogCacheBytes() {
    return Math.min(ChangeLogConfiguration.DEFAULT_CACHE_BYTES, heapBytes / 16);
  }
}
