package io.turnstile.storage.rocksdb;

import io.turnstile.storage.KeyValueIterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the consecutive parts of a range, with one of them open at a time. */
final class ConcatenatedIterator<T> implements KeyValueIterator {
  private final List<T> parts;
  private final Function<T, KeyValueIterator> openPart;

  /** The first part that has not been opened. A failure to open it leaves this unchanged. */
  private int nextIndex;

  private @Nullable KeyValueIterator current;
  private long earlierDeleteCount;

  ConcatenatedIterator(List<T> parts, Function<T, KeyValueIterator> openPart) {
    this.parts = parts;
    this.openPart = openPart;
  }

  @Override
  public boolean advance() {
    while (current == null || !current.advance()) {
      if (nextIndex == parts.size()) {
        return false;
      }
      closeCurrentPart();
      current = openPart.apply(parts.get(nextIndex));
      nextIndex++;
    }
    return true;
  }

  @Override
  public byte[] getKey() {
    return Objects.requireNonNull(current).getKey();
  }

  @Override
  public byte[] getValue() {
    return Objects.requireNonNull(current).getValue();
  }

  @Override
  public long getSkippedDeleteCount() {
    return earlierDeleteCount + (current == null ? 0 : current.getSkippedDeleteCount());
  }

  @Override
  public void close() {
    nextIndex = parts.size();
    closeCurrentPart();
  }

  private void closeCurrentPart() {
    if (current != null) {
      earlierDeleteCount += current.getSkippedDeleteCount();
      current.close();
      current = null;
    }
  }
}
