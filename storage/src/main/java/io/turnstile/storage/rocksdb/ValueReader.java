package io.turnstile.storage.rocksdb;

import io.turnstile.runtime.LargeAllocations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies a value to the heap, and reserves the memory of a large one first. */
final class ValueReader {
  /** Copies as much of a value as fits, and returns its whole length, or -1 if there is none. */
  interface Source<E extends Exception> {
    int copyValue(byte[] target) throws E;
  }

  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[4 << 10]);

  private ValueReader() {}

  /** Calls {@code source} a second time for a value that exceeds the thread's buffer. */
  static <E extends Exception> byte @Nullable [] readValue(Source<E> source) throws E {
    byte[] buffer = BUFFER.get();
    int length = source.copyValue(buffer);
    if (length <= buffer.length) {
      return length < 0 ? null : Arrays.copyOf(buffer, length);
    }
    LargeAllocations.reserve(length);
    byte[] value = new byte[length];
    var _ = source.copyValue(value);
    return value;
  }
}
