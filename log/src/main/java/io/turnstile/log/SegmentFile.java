package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The format of a segment file: each entry is a 4-byte length and an encoded {@link Batch}. The
 * batch's hash and its previous cursor verify the entry, so equal batches give equal files.
 */
final class SegmentFile {
  static final String NAME_PATTERN = "\\d{20}\\.log";

  /** Matches the files that are derived from a segment. */
  static final String DERIVED_NAME_PATTERN = "(\\d{20}|partial)\\.log\\.(index|header(\\.tmp)?)";

  private static final int NAME_DIGIT_COUNT = 20;
  private static final int WRITE_BUFFER_BYTES = 1 << 20;
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final int SEARCH_BYTES = 4 << 10;

  /** The offset of the previous cursor in an entry, in every batch version. */
  private static final int CURSOR_OFFSET = Integer.BYTES + 2 + Long.BYTES;

  /** Reads entries sequentially. Not thread-safe. */
  static final class Scanner implements AutoCloseable {
    private final DiskFile file;
    private final long limitOffset;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long bufferOffset;
    private long offset;
    private boolean hasReadAheadFailed;

    /** Reads from {@code offset} up to {@code limitOffset} or the end of the file. */
    Scanner(Disk disk, Path path, long offset, long limitOffset) {
      file = disk.openForReading(path);
      this.offset = offset;
      this.limitOffset = Math.min(limitOffset, file.getSizeBytes());
    }

    /** Returns the offset after the last batch returned. */
    long getOffset() {
      return offset;
    }

    /**
     * Returns the next batch, or null unless it is intact and follows {@code previous}, if given.
     */
    @Nullable Batch readNext(@Nullable Cursor previous) {
      long bodyOffset = offset + Integer.BYTES;
      if (bodyOffset > limitOffset) {
        return null;
      }
      int length = ByteBuffer.wrap(readBytes(offset, Integer.BYTES)).getInt();
      if (length < 0 || length > Batch.MAX_ENCODED_BYTES || bodyOffset + length > limitOffset) {
        return null;
      }
      Batch batch;
      try {
        batch = Batch.parse(readBytes(bodyOffset, length));
      } catch (MalformedDataException e) {
        return null;
      }
      if (previous != null && !batch.getPreviousCursor().equals(previous)) {
        return null;
      }
      offset = bodyOffset + length;
      return batch;
    }

    /** Returns unverified bytes of the next batch, or null unless it has {@code batchBytes}. */
    byte @Nullable [] readPart(int batchBytes, int partOffset, int length) {
      long bodyOffset = offset + Integer.BYTES;
      if (bodyOffset + batchBytes > limitOffset) {
        return null;
      }
      ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES);
      file.readFully(prefix, offset);
      return prefix.getInt(0) == batchBytes ? readBytes(bodyOffset + partOffset, length) : null;
    }

    /** Like {@link #readNext}, for the entry at {@code entryOffset}. */
    @Nullable Batch readAt(long entryOffset, @Nullable Cursor previous) {
      offset = entryOffset;
      return readNext(previous);
    }

    /** Like {@link #readAt}, but also returns null if the entry is unreadable. */
    @Nullable Batch tryReadAt(long entryOffset, Cursor previous) {
      try {
        return readAt(entryOffset, previous);
      } catch (UncheckedIOException e) {
        return null;
      }
    }

    /** Returns the first intact batch at or after {@code startOffset}, at any alignment. */
    @Nullable Batch findEntry(long startOffset, UUID clusterId) {
      int prefixBytes = CURSOR_OFFSET + Long.BYTES;
      for (long start = startOffset; start + prefixBytes < limitOffset; start += SEARCH_BYTES) {
        int length = (int) Math.min(SEARCH_BYTES + prefixBytes, limitOffset - start);
        ByteBuffer window = ByteBuffer.wrap(readBytes(start, length));
        for (int i = 0; i + prefixBytes < length; i++) {
          boolean isCandidate =
              window.getLong(i + CURSOR_OFFSET) == clusterId.getMostSignificantBits();
          Batch batch = isCandidate ? readAt(start + i, null) : null;
          if (batch != null) {
            return batch;
          }
        }
      }
      return null;
    }

    private byte[] readBytes(long startOffset, int length) {
      byte[] bytes = new byte[length];
      if (hasReadAheadFailed || length > READ_BUFFER_BYTES / 2) {
        file.readFully(ByteBuffer.wrap(bytes), startOffset);
        return bytes;
      }
      if (startOffset < bufferOffset || startOffset + length > bufferOffset + buffer.limit()) {
        int size = (int) Math.min(READ_BUFFER_BYTES, limitOffset - startOffset);
        buffer = size <= buffer.capacity() ? buffer.clear().limit(size) : ByteBuffer.allocate(size);
        bufferOffset = startOffset;
        try {
          file.readFully(buffer, startOffset);
        } catch (UncheckedIOException e) {
          // The unreadable block can be after the requested bytes.
          hasReadAheadFailed = true;
          return readBytes(startOffset, length);
        }
      }
      buffer.get((int) (startOffset - bufferOffset), bytes);
      return bytes;
    }

    @Override
    public void close() {
      file.close();
    }
  }

  private SegmentFile() {}

  static Path getPath(Path directory, Cursor start) {
    return getPath(directory, start.position());
  }

  static Path getPath(Path directory, LogPosition start) {
    return getPath(directory, start, ".log");
  }

  static Path getPath(Path directory, LogPosition start, String suffix) {
    // Each fsync needs the path, and String.format would take a seventh of its thread.
    String digits = Long.toString(start.value());
    return directory.resolve("0".repeat(NAME_DIGIT_COUNT - digits.length()) + digits + suffix);
  }

  /** Returns the paths of the index and the header of {@code segment}, which need not exist. */
  static List<Path> getDerivedPaths(Path directory, Segment segment) {
    return List.of(
        getPath(directory, segment.start().position(), SegmentIndex.SUFFIX),
        getPath(directory, segment.start().position(), SegmentHeader.SUFFIX));
  }

  static LogPosition getStart(Path file) {
    return new LogPosition(Long.parseLong(String.valueOf(file.getFileName()).replace(".log", "")));
  }

  /** Returns the path of a purged segment's file that waits to be overwritten. */
  static Path getRecycledPath(Path directory) {
    return directory.resolve("spare");
  }

  /** Returns the segment files in position order. */
  static List<Path> listFiles(Disk disk, Path directory) {
    return disk.listDirectory(directory, NAME_PATTERN);
  }

  static long getEntryBytes(Batch batch) {
    return Integer.BYTES + (long) batch.getBytes().length;
  }

  static void writeEntries(DiskFile file, long startOffset, List<Batch> batches) {
    long totalBytes = batches.stream().mapToLong(SegmentFile::getEntryBytes).sum();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(totalBytes, WRITE_BUFFER_BYTES));
    long offset = startOffset;
    for (Batch batch : batches) {
      if (buffer.remaining() < getEntryBytes(batch)) {
        offset += drainBuffer(file, offset, buffer);
      }
      byte[] bytes = batch.getBytes();
      buffer.putInt(bytes.length);
      if (buffer.remaining() >= bytes.length) {
        buffer.put(bytes);
      } else {
        offset += drainBuffer(file, offset, buffer);
        file.writeFully(ByteBuffer.wrap(bytes), offset);
        offset += bytes.length;
      }
    }
    drainBuffer(file, offset, buffer);
  }

  static void copyBytes(
      DiskFile input, long inputOffset, DiskFile output, long outputOffset, long lengthBytes) {
    for (long offset = 0; offset < lengthBytes; offset += WRITE_BUFFER_BYTES) {
      var buffer = ByteBuffer.allocate((int) Math.min(WRITE_BUFFER_BYTES, lengthBytes - offset));
      input.readFully(buffer, inputOffset + offset);
      output.writeFully(buffer.flip(), outputOffset + offset);
    }
  }

  private static int drainBuffer(DiskFile file, long offset, ByteBuffer buffer) {
    int byteCount = buffer.position();
    if (byteCount > 0) {
      file.writeFully(buffer.flip(), offset);
      buffer.clear();
    }
    return byteCount;
  }
}
