package io.turnstile.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes that bypass the page cache, whose allocation can cost more CPU than receiving
 * the bytes (journal/joiner-cpu.md). They fail for an unaligned range or buffer, and on a file
 * system without direct I/O. The caller then repeats the operation in the ordinary way, which
 * reports any other cause.
 */
public final class DirectIo {
  /** The alignment of offsets, lengths and buffer addresses. */
  public static final int BLOCK_BYTES = 4096;

  private static final OpenOption DIRECT_OPTION = findDirectOption();

  private DirectIo() {}

  public static FileChannel openForReading(Path file) throws IOException {
    return openFile(file, StandardOpenOption.READ);
  }

  /** Returns whether it filled {@code target}. */
  public static boolean tryRead(Path file, ByteBuffer target, long offset) {
    if (!isAligned(target, offset)) {
      return false;
    }
    try (FileChannel input = openForReading(file)) {
      return input.read(target.duplicate(), offset) == target.remaining();
    } catch (IOException _) {
      return false;
    }
  }

  static @Nullable FileChannel tryOpenForWriting(Path file) {
    try {
      return openFile(file, StandardOpenOption.WRITE);
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns whether it wrote all of {@code bytes}, which it consumes only then. */
  static boolean tryWrite(FileChannel output, ByteBuffer bytes, long offset) {
    try {
      boolean isWritten = output.write(bytes.duplicate(), offset) == bytes.remaining();
      bytes.position(isWritten ? bytes.limit() : bytes.position());
      return isWritten;
    } catch (IOException _) {
      return false;
    }
  }

  private static FileChannel openFile(Path file, OpenOption mode) throws IOException {
    try {
      return FileChannel.open(file, mode, DIRECT_OPTION);
    } catch (UnsupportedOperationException e) {
      throw new IOException("file=" + file + " does not support direct I/O", e);
    }
  }

  public static boolean isAligned(ByteBuffer buffer, long offset) {
    return offset % BLOCK_BYTES == 0
        && buffer.remaining() % BLOCK_BYTES == 0
        && buffer.isDirect()
        && buffer.alignmentOffset(buffer.position(), BLOCK_BYTES) == 0;
  }

  /**
   * The JDK exports this option, but a reference in source is a warning that cannot be disabled.
   */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK lacks the module jdk.unsupported", e);
    }
  }
}
