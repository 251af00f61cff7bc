package io.turnstile.transport;

import io.turnstile.runtime.DirectIo;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads slices, and keeps the last one's file open for the next if its {@link Budget} allows. Not
 * thread-safe.
 */
final class SliceReader {
  /**
   * Bounds the open files of all readers of a node, because {@link JoinerAdmission} reserves only a
   * connection's socket.
   *
   * @param retainedFiles each permit lets a reader keep its file while it waits for its peer
   * @param briefFiles each permit is held for one read, so no peer can delay its release
   */
  record Budget(Semaphore retainedFiles, Semaphore briefFiles) {
    private static final int PERMIT_COUNT = 16;

    Budget() {
      this(new Semaphore(PERMIT_COUNT), new Semaphore(PERMIT_COUNT, /* fair= */ true));
    }
  }

  private final Budget budget;

  /** Whether this reader holds one of {@link Budget#retainedFiles}. */
  private boolean mayRetainFile;

  private @Nullable FileChannel file;
  private @Nullable Path path;
  private boolean isDirect;

  SliceReader(Budget budget) {
    this.budget = budget;
  }

  /**
   * Fills {@code target}, whose position is zero and stays so, with the bytes from {@code
   * partOffset} within {@code slice}. At offset zero it fails if the file ends before the slice.
   */
  void readPart(FileSlice slice, int partOffset, ByteBuffer target) throws IOException {
    mayRetainFile = mayRetainFile || budget.retainedFiles().tryAcquire();
    if (mayRetainFile) {
      readFile(slice, partOffset, target);
      return;
    }
    budget.briefFiles().acquireUninterruptibly();
    try {
      readFile(slice, partOffset, target);
    } finally {
      closeFile();
      budget.briefFiles().release();
    }
  }

  /** Closes the file, and returns its permit. */
  void releaseFile() {
    closeFile();
    if (mayRetainFile) {
      mayRetainFile = false;
      budget.retainedFiles().release();
    }
  }

  private void readFile(FileSlice slice, int partOffset, ByteBuffer target) throws IOException {
    long offset = slice.offset() + partOffset;
    if (slice.isUncached() && DirectIo.isAligned(target, offset)) {
      try {
        if (openFile(slice.file(), true).read(target.duplicate(), offset) == target.remaining()
            && (partOffset > 0
                || target.remaining() == slice.lengthBytes()
                || containsSlice(slice))) {
          return;
        }
      } catch (IOException _) {
        // The ordinary read reports any cause other than a lack of direct I/O.
      }
    }
    FileChannel input = openFile(slice.file(), false);
    boolean isComplete = partOffset > 0 || containsSlice(slice);
    for (ByteBuffer rest = target.duplicate(); isComplete && rest.hasRemaining(); ) {
      isComplete = input.read(rest, offset + rest.position()) >= 0;
    }
    if (!isComplete) {
      throw new EOFException("slice=" + slice + " is outside fileSizeBytes=" + input.size());
    }
  }

  private void closeFile() {
    try (FileChannel _ = file) {
      file = null;
    } catch (IOException _) {
      // Nothing was written.
    }
  }

  private boolean containsSlice(FileSlice slice) throws IOException {
    return Objects.requireNonNull(file).size() >= slice.offset() + slice.lengthBytes();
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
