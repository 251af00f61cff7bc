package io.turnstile.storage;

import io.turnstile.log.Cursor;
import io.turnstile.log.KeyRange;
import org.jspecify.annotations.Nullable;

/** A snapshot of all shards at one batch boundary. Thread-safe; reads block on the disk. */
public interface ReadView extends AutoCloseable {
  Cursor getCursor();

  /** Returns the value, which must not be modified, or null if the key is absent. */
  byte @Nullable [] get(byte[] key);

  /** Scans in key order across shards. The iterator stays valid until it is closed. */
  KeyValueIterator scan(KeyRange range, boolean isReverse);

  int getShardCount();

  /** Scans what one shard has of {@code range}, in key order, without evicting cached blocks. */
  KeyValueIterator scanShard(int shardIndex, KeyRange range);

  /** Releases this handle. Idempotent. */
  @Override
  void close();
}
