package io.turnstile.storage.rocksdb;

import io.turnstile.storage.ShardException;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Keeps a database's native memory alive during calls, so that a call after the database is closed
 * gets an exception instead of using freed memory. Calls must not be nested.
 */
final class NativeGuard {
  /** A call into RocksDB. */
  interface Call<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  /** A call into RocksDB without a result. */
  interface Action {
    void run() throws RocksDBException;
  }

  private final Path directory;
  private final StampedLock lock = new StampedLock();
  private volatile boolean isClosed;
  private volatile @Nullable RocksDBException blockCacheError;

  NativeGuard(Path directory) {
    this.directory = directory;
  }

  <T extends @Nullable Object> T call(Call<T> call) {
    // The first check keeps callers from queueing behind a slow close.
    checkOpen();
    long stamp = lock.readLock();
    try {
      checkOpen();
      return call.call();
    } catch (RocksDBException e) {
      if (RocksDbFailures.isBlockCacheError(e)) {
        blockCacheError = e;
      }
      throw RocksDbFailures.translate(directory, e);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  void run(Action action) {
    var _ =
        call(
            () -> {
              action.run();
              return true;
            });
  }

  /** Frees a resource, unless closing the database frees it. */
  void release(Runnable release) {
    try {
      run(release::run);
    } catch (ShardException e) {
      if (e.getKind() != ShardException.Kind.CLOSED) {
        throw e;
      }
    }
  }

  /**
   * Refuses new calls, runs {@code interruptCalls}, waits for the running calls, and then runs
   * {@code freeMemory}. Later invocations only wait for the first.
   */
  synchronized void close(Runnable interruptCalls, Runnable freeMemory) {
    if (!isClosed) {
      isClosed = true;
      interruptCalls.run();
      lock.unlockWrite(lock.writeLock());
      freeMemory.run();
    }
  }

  /** Throws the failure that halts the node, if any call has met a changed block in the cache. */
  void checkBlockCache() {
    RocksDBException error = blockCacheError;
    if (error != null) {
      throw RocksDbFailures.translateBackgroundError(directory, error);
    }
  }

  void checkOpen() {
    if (isClosed) {
      throw new ShardException(
          ShardException.Kind.CLOSED, "the shard in directory=" + directory + " is closed");
    }
  }
}
