package io.turnstile.storage.buffer;

import io.turnstile.log.KeyRange;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ShardEngine;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scan whose input another thread can close, and that then reopens it after the current key. An
 * open input retains write buffers, memtables and table files, and a client can pause a scan for
 * hours. See journal/write-buffer.md.
 */
final class SuspendableIterator implements KeyValueIterator {
  private final ShardEngine.Snapshot snapshot;
  private final KeyRange range;
  private final boolean isReverse;
  private final Function<KeyRange, KeyValueIterator> openInput;
  private final Set<SuspendableIterator> openIterators;
  private final ReentrantLock inputLock = new ReentrantLock();
  private volatile boolean isSuspensionRequested;
  private @Nullable KeyValueIterator input;

  // Owned by the scanning thread.
  private byte @Nullable [] key;
  private long deleteCount;
  private long deleteCountBeforeInput;

  /** {@code openInput} scans {@code snapshot}. This is in {@code openIterators} until closed. */
  SuspendableIterator(
      ShardEngine.Snapshot snapshot,
      KeyRange range,
      boolean isReverse,
      Function<KeyRange, KeyValueIterator> openInput,
      Set<SuspendableIterator> openIterators) {
    this.snapshot = snapshot;
    this.range = range;
    this.isReverse = isReverse;
    this.openInput = openInput;
    this.openIterators = openIterators;
    openIterators.add(this);
  }

  /** Closes the input now, or when the running call ends. Any thread may call it. */
  void suspend() {
    isSuspensionRequested = true;
    if (inputLock.tryLock()) {
      try {
        closeInput();
      } finally {
        inputLock.unlock();
      }
    }
  }

  @Override
  public boolean advance() {
    inputLock.lock();
    try {
      if (input == null) {
        KeyRange remaining = key == null ? range : range.getRemainder(key, isReverse);
        if (!remaining.contains(remaining.start())) {
          return false;
        }
        input = openInput.apply(remaining);
        deleteCountBeforeInput = deleteCount;
      }
      boolean hasEntry = input.advance();
      deleteCount = deleteCountBeforeInput + input.getSkippedDeleteCount();
      if (hasEntry) {
        key = input.getKey();
      }
      return hasEntry;
    } finally {
      unlockInput();
    }
  }

  @Override
  public byte[] getKey() {
    return Objects.requireNonNull(key, "the iterator has no current entry");
  }

  @Override
  public byte[] getValue() {
    inputLock.lock();
    try {
      return input == null ? Objects.requireNonNull(snapshot.get(getKey())) : input.getValue();
    } finally {
      unlockInput();
    }
  }

  @Override
  public long getSkippedDeleteCount() {
    return deleteCount;
  }

  @Override
  public void close() {
    openIterators.remove(this);
    inputLock.lock();
    try {
      closeInput();
    } finally {
      inputLock.unlock();
    }
  }

  private void unlockInput() {
    inputLock.unlock();
    if (isSuspensionRequested) {
      suspend();
    }
  }

  private void closeInput() {
    isSuspensionRequested = false;
    if (input != null) {
      input.close();
      input = null;
    }
  }
}
