package io.turnstile.log;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The format of a segment file: each entry is a 4-byte length and an encoded {@link Batch}. The
 * batch's hash and its previous cursor verify the entry, so equal batches give equal files.
 */
final class SegmentFile {
  static final String NAME_PATTERN = "\\d{20}\\.log";

  private static final int WRITE_BUFFER_BYTES = 1 << 20;
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final int SEARCH_BYTES = 4 << 10;
  private static final int SECTOR_BYTES = 512;

  // The offsets of the previous cursor and of its position in an entry, in every batch version.
  private static final int CURSOR_OFFSET = Integer.BYTES + 2 + Long.BYTES;
  private static final int POSITION_OFFSET = CURSOR_OFFSET + 2 * Long.BYTES;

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

    /** Like {@link #readNext}, for the entry at {@code entryOffset}. */
    @Nullable Batch readAt(long entryOffset, @Nullable Cursor previous) {
      offset = entryOffset;
      return readNext(previous);
    }

    /** Like {@link #readNext}, but also returns null if the entry is unreadable. */
    @Nullable Batch tryReadNext(@Nullable Cursor previous) {
      try {
        return readNext(previous);
      } catch (UncheckedIOException e) {
        return null;
      }
    }

    /**
     * Returns the first intact batch at or after {@code startOffset}, at any alignment, whose
     * previous cursor is after {@code after} and before {@code before}. Skips unreadable sectors.
     */
    @Nullable Batch findEntry(
        long startOffset, UUID clusterId, LogPosition after, LogPosition before) {
      long clusterIdPrefix = clusterId.getMostSignificantBits();
      int prefixBytes = POSITION_OFFSET + Long.BYTES;
      for (long start = startOffset; start + prefixBytes < limitOffset; ) {
        int length = (int) Math.min(SEARCH_BYTES + prefixBytes, limitOffset - start);
        ByteBuffer window = readUntilError(start, length);
        for (int i = 0; i + prefixBytes < window.limit(); i++) {
          if (window.getLong(i + CURSOR_OFFSET) == clusterIdPrefix) {
            var position = new LogPosition(window.getLong(i + POSITION_OFFSET));
            offset = start + i;
            Batch batch =
                position.isAfter(after) && position.isBefore(before) ? tryReadNext(null) : null;
            if (batch != null) {
              return batch;
            }
          }
        }
        start =
            window.limit() == length
                ? start + SEARCH_BYTES
                : skipUnreadableSectors(start + window.limit());
      }
      return null;
    }

    /** Returns {@code length} bytes, or those before the first unreadable sector. */
    private ByteBuffer readUntilError(long startOffset, int length) {
      try {
        return ByteBuffer.wrap(readBytes(startOffset, length));
      } catch (UncheckedIOException e) {
        return readSectorsUntilError(startOffset, length);
      }
    }

    private ByteBuffer readSectorsUntilError(long startOffset, int length) {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      try {
        while (bytes.hasRemaining()) {
          long readOffset = startOffset + bytes.position();
          int remainingSectorBytes = SECTOR_BYTES - (int) (readOffset % SECTOR_BYTES);
          bytes.put(readBytes(readOffset, Math.min(bytes.remaining(), remainingSectorBytes)));
        }
      } catch (UncheckedIOException e) {
        // The caller detects the error by the short result.
      }
      return bytes.flip();
    }

    /**
     * Returns the end of the unreadable sectors at {@code unreadableOffset}. A failed read can take
     * seconds, so the search is exponential. It can pass a readable range that is shorter than the
     * unreadable one before it, but never the last one.
     */
    private long skipUnreadableSectors(long unreadableOffset) {
      long lowOffset = unreadableOffset - unreadableOffset % SECTOR_BYTES;
      long firstOffset = lowOffset;
      long highOffset = lowOffset + SECTOR_BYTES;
      while (isUnreadable(highOffset)) {
        lowOffset = highOffset;
        highOffset += highOffset - firstOffset;
      }
      while (highOffset - lowOffset > SECTOR_BYTES) {
        long middleOffset = (lowOffset + highOffset) / 2;
        if (isUnreadable(middleOffset)) {
          lowOffset = middleOffset;
        } else {
          highOffset = middleOffset;
        }
      }
      return highOffset;
    }

    private boolean isUnreadable(long byteOffset) {
      return byteOffset < limitOffset && !readSectorsUntilError(byteOffset, 1).hasRemaining();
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
    return directory.resolve(String.format(Locale.ROOT, "%020d.log", start.value()));
  }

  static LogPosition getStart(Path file) {
    return new LogPosition(Long.parseLong(String.valueOf(file.getFileName()).replace(".log", "")));
  }

  /** Returns the path of a purged segment's file that waits to be overwritten. */
  static Path getSparePath(Path directory) {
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
