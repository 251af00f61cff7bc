package io.turnstile.storage;

import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's ordered key-value engine. It has no write-ahead log: after a crash it holds a prefix
 * of its writes, at least through the last {@link #flush}. Each write carries an opaque state,
 * which is stored atomically with it.
 *
 * <p>Methods block, are thread-safe and throw {@link ShardException}, also after {@link #close}.
 * Calls of {@link #write} and {@link #createSnapshot} are serial. Keys never begin with {@code
 * 0x00}.
 */
public interface ShardEngine extends AutoCloseable {
  /** The version of a shard's format. Version 1 had only one column family. */
  int FORMAT_VERSION = 2;

  /** Creates and opens the engines of one node. */
  interface Factory {
    /** Creates an empty, closed engine in the new {@code directory}, with durable contents. */
    void createEngine(Path directory, byte[] state);

    /** Opens an engine's or a checkpoint's {@code directory}, not in serving mode. */
    ShardEngine openEngine(Path directory);

    /** Like {@link #openEngine}, but the engine never reads a table file in order to rewrite it. */
    default ShardEngine openEngineWithoutCompaction(Path directory) {
      return openEngine(directory);
    }

    /** While shards replay a backlog, their flushes may take every processor. */
    default void setReplaying(boolean isReplaying) {}

    /** Returns the state in a checkpoint's files, without modifying them. */
    byte[] readCheckpointState(Path directory);

    /**
     * Returns whether {@code name} is that of a table file: one that is never modified once it is
     * live, and whose name its engine never uses again.
     */
    boolean isTableFile(String name);

    /** Verifies the checksums of all blocks of these table files. */
    void verifyTableFiles(List<Path> paths);

    /** Returns the budget for the memtables and cached blocks of all engines, or 0 if unknown. */
    default long getMemoryBytes() {
      return 0;
    }

    /** See {@link Store#getPendingCompactionBytes}. */
    default long getPendingCompactionBytes() {
      return 0;
    }
  }

  /** The contents at one point between writes. It is closed once, after its iterators. */
  interface Snapshot extends AutoCloseable {
    byte @Nullable [] get(byte[] key);

    /** Scans a non-empty {@code range}. */
    KeyValueIterator scan(KeyRange range, boolean isReverse);

    /** Scans forward without evicting cached blocks, for data that is read once. */
    default KeyValueIterator scanWithoutCaching(KeyRange range) {
      return scan(range, false);
    }

    /** Never throws, even if the engine is closed. */
    @Override
    void close();
  }

  /** Applies {@code mutations} in order and replaces the state: all of it, or on failure none. */
  void write(List<Mutation> mutations, byte[] state);

  /**
   * Sets the action that receives a write's state before that write can become durable. If it
   * throws, the write stays in memory or fails. An engine without write buffers does not support
   * it.
   */
  default void setWriteAheadAction(Consumer<byte[]> action) {
    throw new UnsupportedOperationException("the engine has no write buffers");
  }

  Snapshot createSnapshot();

  /** Makes all earlier writes durable. */
  void flush();

  /** Returns the newest state that survives power loss. */
  byte[] getDurableState();

  /** Starts housekeeping, or throws a background failure. It is called about once a second. */
  default void runMaintenance() {}

  /** Returns whether a failed compaction or flush has made the engine read-only. */
  default boolean hasBackgroundError() {
    return false;
  }

  /**
   * Reads the stored rows of a few recently written keys, so that their blocks are cached.
   *
   * @param shouldLoadRows whether to cache the following rows of their partitions too, which stay
   *     only for seconds unless they are read
   */
  default void warmCache(boolean shouldLoadRows) {}

  /**
   * Copies a prefix of the writes that includes all earlier ones into the new {@code directory}, as
   * immutable files without subdirectories, and returns the state of that prefix.
   */
  byte[] createCheckpoint(Path directory);

  /** Returns the names of the live table files, which are complete and synced. */
  List<String> listTableFiles();

  /** See {@link Store#setServing}. It does not block or throw. */
  void setServing(boolean isServing);

  /** Returns the size of the live files. */
  long getDiskBytes();

  /** Estimates the size of {@code range} in the live files, dead entries included. */
  long estimateDiskBytes(KeyRange range);

  /** Waits for running calls and drops the writes that are not durable. Idempotent. */
  @Override
  void close();
}
