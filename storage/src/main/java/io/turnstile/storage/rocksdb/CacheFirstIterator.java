package io.turnstile.storage.rocksdb;

import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BlockingHook;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A scan that never reads a file on a thread that other tasks wait for. There it reads only cached
 * blocks. At the first miss it calls {@link BlockingHook#prepareToBlock}, and continues after the
 * current key with an ordinary input.
 */
final class CacheFirstIterator implements KeyValueIterator {
  /** Opens an input on a snapshot that stays open for as long as the scan. */
  interface Source {
    KeyValueIterator openInput(KeyRange range, boolean isCacheOnly);
  }

  private final KeyRange range;
  private final boolean isReverse;
  private final Source source;
  private KeyValueIterator input;

  /** Whether {@link #input} fails at a cache miss. It never becomes true again. */
  private boolean isCacheOnly = BlockingHook.isThreadShared();

  /** The last key that the cache-only input has returned; null before its first. */
  private byte @Nullable [] lastCachedKey;

  private long deleteCountBeforeInput;

  CacheFirstIterator(KeyRange range, boolean isReverse, Source source) {
    this.range = range;
    this.isReverse = isReverse;
    this.source = source;
    input = source.openInput(range, isCacheOnly);
  }

  @Override
  public boolean advance() {
    if (isCacheOnly) {
      try {
        boolean hasEntry = input.advance();
        lastCachedKey = input.getKey();
        return hasEntry;
      } catch (ShardException e) {
        if (!(e.getCause() instanceof RocksDBException cause
            && RocksDbFailures.isCacheMiss(cause))) {
          throw e;
        }
        replaceInput();
      }
    }
    // A cursor can continue on another thread than it began on.
    BlockingHook.prepareToBlock();
    return input.advance();
  }

  @Override
  public byte[] getKey() {
    return input.getKey();
  }

  @Override
  public byte[] getValue() {
    return input.getValue();
  }

  @Override
  public long getSkippedDeleteCount() {
    return deleteCountBeforeInput + input.getSkippedDeleteCount();
  }

  @Override
  public void close() {
    input.close();
  }

  private void replaceInput() {
    // Opening an input can open a table file.
    BlockingHook.prepareToBlock();
    KeyValueIterator previous = input;
    input =
        source.openInput(
            lastCachedKey == null ? range : range.getRemainder(lastCachedKey, isReverse), false);
    isCacheOnly = false;
    deleteCountBeforeInput = previous.getSkippedDeleteCount();
    previous.close();
  }
}
