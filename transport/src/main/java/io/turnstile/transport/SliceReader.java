package io.turnstile.transport;

import io.turnstile.runtime.DirectIo;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads slices, and keeps the last one's file open for the next. Not thread-safe. */
final class SliceReader {
  private @Nullable FileChannel file;
  private @Nullable Path path;
  private boolean isDirect;

  /** Fills {@code target}, whose position is zero, and does not change that position. */
  void readSlice(FileSlice slice, ByteBuffer target) throws IOException {
    if (slice.isUncached() && DirectIo.isAligned(target, slice.offset())) {
      try {
        if (openFile(slice.file(), true).read(target.duplicate(), slice.offset())
            == target.remaining()) {
          return;
        }
      } catch (IOException _) {
        // The ordinary read reports any cause other than a lack of direct I/O.
      }
    }
    FileChannel input = openFile(slice.file(), false);
    for (ByteBuffer rest = target.duplicate(); rest.hasRemaining(); ) {
      if (input.read(rest, slice.offset() + rest.position()) < 0) {
        throw new EOFException("slice=" + slice + " is outside fileSizeBytes=" + input.size());
      }
    }
  }

  void closeFile() {
    try (FileChannel _ = file) {
      file = null;
    } catch (IOException _) {
      // Nothing was written.
    }
  }

  private FileChannel openFile(Path newPath, boolean shouldBeDirect) throws IOException {
    if (file == null || isDirect != shouldBeDirect || !newPath.equals(path)) {
      closeFile();
      path = newPath;
      isDirect = shouldBeDirect;
      file = shouldBeDirect ? DirectIo.openForReading(newPath) : FileChannel.open(newPath);
    }
    return file;
  }
}
