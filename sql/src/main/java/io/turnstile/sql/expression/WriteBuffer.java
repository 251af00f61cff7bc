package io.turnstile.sql.expression;

import io.turnstile.log.KeyRange;
import io.turnstile.sql.ExecutionContext;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A statement's writes. Queries must not see them and constraint checks must, so queries read the
 * transaction, checks read this object, and writes are held back until the statement ends. If the
 * statement reads no table that it writes, they go straight to the transaction.
 */
public final class WriteBuffer {
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /** Keeps a runaway query from filling every node's disk. */
  private static final long MAX_WRITTEN_BYTES = 8L << 30;

  private final Transaction transaction;
  private final ExecutionContext context;
  private final boolean isDeferred;
  private final LongConsumer memoryAccount;
  private final TreeMap<byte[], Optional<byte[]>> pending = new TreeMap<>(Arrays::compareUnsigned);
  private long remainingBytes = MAX_WRITTEN_BYTES;

  WriteBuffer(
      Transaction transaction,
      ExecutionContext context,
      boolean isDeferred,
      LongConsumer memoryAccount) {
    this.context = context;
    this.transaction = transaction;
    this.isDeferred = isDeferred;
    this.memoryAccount = memoryAccount;
  }

  /** For {@code COPY} and schema changes, whose writes are bounded by their input. */
  public void removeSizeLimit() {
    remainingBytes = Long.MAX_VALUE;
  }

  public byte @Nullable [] get(byte[] key) {
    Optional<byte[]> value = pending.get(key);
    return value == null ? transaction.get(key) : value.orElse(null);
  }

  /** See {@link Transaction#containsKey}. */
  public boolean containsKey(byte[] key) {
    Optional<byte[]> value = pending.get(key);
    return value == null ? transaction.containsKey(key) : value.isPresent();
  }

  /** Returns whether writes are held back until the statement ends. */
  public boolean isDeferred() {
    return isDeferred;
  }

  /** Returns whether {@code key} has a write that is held back. */
  public boolean isPending(byte[] key) {
    return pending.containsKey(key);
  }

  /** Returns a key that begins with {@code prefix}, which few keys do, or null. */
  public byte @Nullable [] findKey(byte[] prefix) {
    List<byte[]> keys = listKeys(prefix);
    return keys.isEmpty() ? null : keys.getFirst();
  }

  /** Returns a key that begins with {@code prefix} and passes {@code filter}, or null. */
  public byte @Nullable [] findKey(byte[] prefix, Predicate<byte[]> filter) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    for (var entry : pending.subMap(range.start(), range.end()).entrySet()) {
      if (entry.getValue().isPresent() && filter.test(entry.getKey())) {
        return entry.getKey();
      }
    }
    try (KeyValueIterator iterator = transaction.scan(range, false)) {
      while (iterator.advance()) {
        if (!isPending(iterator.getKey()) && filter.test(iterator.getKey())) {
          return iterator.getKey();
        }
      }
    }
    return null;
  }

  /**
   * Returns the keys that begin with {@code prefix}. The scan reaches the end of its range, because
   * a large statement must keep the read of any other scan in memory.
   */
  public List<byte[]> listKeys(byte[] prefix) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    List<byte[]> keys = new ArrayList<>();
    if (!pending.isEmpty()) {
      for (var entry : pending.subMap(range.start(), range.end()).entrySet()) {
        if (entry.getValue().isPresent()) {
          keys.add(entry.getKey());
        }
      }
    }
    try (KeyValueIterator iterator = transaction.scan(range, false)) {
      while (iterator.advance()) {
        if (!isPending(iterator.getKey())) {
          keys.add(iterator.getKey());
        }
      }
    }
    return keys;
  }

  /** Returns whether a key begins with {@code prefix}; see {@link Transaction#probeRange}. */
  public boolean probePrefix(byte[] prefix) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    if (pending.subMap(range.start(), range.end()).values().stream()
        .anyMatch(Optional::isPresent)) {
      return true;
    }
    try (KeyValueIterator iterator = transaction.probeRange(range, context::checkCancellation)) {
      while (iterator.advance()) {
        if (!isPending(iterator.getKey())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Passes each key that begins with {@code prefix}, and its value, to {@code visitor}. */
  public void visitEntries(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    KeyRange range = KeyRange.ofPrefix(prefix);
    pending
        .subMap(range.start(), range.end())
        .forEach((key, value) -> value.ifPresent(bytes -> visitor.accept(key, bytes)));
    try (KeyValueIterator iterator = transaction.scan(range, false)) {
      while (iterator.advance()) {
        if (!isPending(iterator.getKey())) {
          visitor.accept(iterator.getKey(), iterator.getValue());
        }
      }
    }
  }

  public void put(byte[] key, byte[] value) {
    if (isDeferred) {
      memoryAccount.accept((long) ENTRY_OVERHEAD_BYTES + key.length + value.length);
      pending.put(key, Optional.of(value));
    } else {
      writeThrough(key, Optional.of(value));
    }
  }

  public void delete(byte[] key) {
    if (isDeferred) {
      memoryAccount.accept((long) ENTRY_OVERHEAD_BYTES + key.length);
      pending.put(key, Optional.empty());
    } else {
      writeThrough(key, Optional.empty());
    }
  }

  public void flush() {
    for (var entry = pending.pollFirstEntry(); entry != null; entry = pending.pollFirstEntry()) {
      writeThrough(entry.getKey(), entry.getValue());
    }
  }

  private void writeThrough(byte[] key, Optional<byte[]> value) {
    if (value.isPresent()) {
      remainingBytes -= key.length + value.get().length;
      if (remainingBytes < 0) {
        throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the statement's writes exceed maxBytes=" + MAX_WRITTEN_BYTES)
            .withHint("Split the statement, or use COPY.");
      }
      transaction.put(key, value.get());
    } else {
      transaction.delete(key);
    }
    context.await(transaction.stageWritesIfNeeded());
  }
}
