package io.turnstile.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** An open file. Methods block, are thread-safe and throw {@link UncheckedIOException}. */
public interface DiskFile extends AutoCloseable {
  /** Fills {@code buffer}, and fails if the file ends first. */
  void readFully(ByteBuffer buffer, long offset);

  void writeFully(ByteBuffer buffer, long offset);

  /**
   * Like {@link #writeFully}, but bypasses the page cache where possible: for bytes not read soon.
   */
  default void writeUncached(ByteBuffer buffer, long offset) {
    writeFully(buffer, offset);
  }

  long getSizeBytes();

  void truncate(long sizeBytes);

  /** Makes contents and size durable, like fdatasync. */
  void sync();

  @Override
  void close();
}
