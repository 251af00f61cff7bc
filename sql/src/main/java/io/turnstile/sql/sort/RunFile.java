package io.turnstile.sql.sort;

import io.turnstile.runtime.DiskFile;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The sorted runs of one sort, in one temporary file. A run is a sequence of blocks, each with the
 * length and the CRC32C of its records (4 bytes each), and the records of {@link EntryBuffer}.
 * Thread-safe.
 */
final class RunFile implements AutoCloseable {
  /** A block exceeds this only if it has a single record. */
  static final int BLOCK_BYTES = 16 << 10;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The blocks from {@code start} inclusive to {@code end} exclusive. */
  private record Run(long start, long end, int maxBlockBytes) {}

  private final TemporaryFiles files;
  private final List<Run> runs = new ArrayList<>();
  private @Nullable DiskFile file;
  private long sizeBytes;

  RunFile(TemporaryFiles files) {
    this.files = files;
  }

  /** Appends the sorted {@code entries}. */
  synchronized void writeRun(Iterator<Entry> entries) {
    try {
      // The index needs space too, and a full disk stops the node's writes.
      if (sizeBytes > files.getFreeBytes()) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "the sort's temporary file of sizeBytes=%d takes half of the free space in directory=%s"
                .formatted(sizeBytes, files.directory()));
      }
      file = Objects.requireNonNullElseGet(file, files::createFile);
      runs.add(writeBlocks(file, entries));
    } catch (UncheckedIOException e) {
      throw createFileError(String.valueOf(e.getMessage()));
    }
  }

  private Run writeBlocks(DiskFile output, Iterator<Entry> entries) {
    long start = sizeBytes;
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).position(HEADER_BYTES);
    int maxBlockBytes = BLOCK_BYTES;
    while (entries.hasNext()) {
      Entry entry = entries.next();
      int recordBytes = EntryBuffer.getRecordBytes(entry);
      if (recordBytes > block.remaining()) {
        writeBlock(output, block);
        block =
            ByteBuffer.allocate(Math.max(BLOCK_BYTES, HEADER_BYTES + recordBytes))
                .position(HEADER_BYTES);
        maxBlockBytes = Math.max(maxBlockBytes, block.capacity());
      }
      EntryBuffer.writeRecord(block, entry);
    }
    writeBlock(output, block);
    return new Run(start, sizeBytes, maxBlockBytes);
  }

  private void writeBlock(DiskFile output, ByteBuffer block) {
    int length = block.position() - HEADER_BYTES;
    if (length > 0) {
      block.putInt(0, length);
      block.putInt(Integer.BYTES, computeChecksum(block.slice(HEADER_BYTES, length)));
      output.writeFully(block.flip(), sizeBytes);
      sizeBytes += HEADER_BYTES + length;
    }
  }

  /** Returns the heap that the results of {@link #openRuns} take. */
  synchronized long getReaderBytes() {
    return runs.stream().mapToLong(Run::maxBlockBytes).sum();
  }

  synchronized List<Iterator<Entry>> openRuns() {
    return runs.stream()
        .<Iterator<Entry>>map(run -> new RunReader(Objects.requireNonNull(file), run))
        .toList();
  }

  @Override
  public synchronized void close() {
    if (file != null) {
      file.close();
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private SqlException createFileError(String reason) {
    return new SqlException(
        SqlState.IO_ERROR,
        "cannot use the sort's temporary file in directory=" + files.directory() + ": " + reason);
  }

  private final class RunReader implements Iterator<Entry> {
    private final DiskFile input;
    private final Run run;
    private long nextBlockOffset;
    private ByteBuffer block = ByteBuffer.allocate(0);

    RunReader(DiskFile input, Run run) {
      this.input = input;
      this.run = run;
      nextBlockOffset = run.start;
    }

    @Override
    public boolean hasNext() {
      return block.hasRemaining() || nextBlockOffset < run.end;
    }

    @Override
    public Entry next() {
      if (!block.hasRemaining()) {
        try {
          readBlock();
        } catch (UncheckedIOException e) {
          throw createFileError(String.valueOf(e.getMessage()));
        }
      }
      Entry entry = EntryBuffer.readRecord(block, block.position());
      block.position(block.position() + EntryBuffer.getRecordBytes(entry));
      return entry;
    }

    private void readBlock() {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      input.readFully(header, nextBlockOffset);
      int length = header.getInt(0);
      if (length <= 0 || length > run.maxBlockBytes) {
        throw createFileError("the block at offset=" + nextBlockOffset + " has length=" + length);
      }
      block = ByteBuffer.allocate(length);
      input.readFully(block, nextBlockOffset + HEADER_BYTES);
      if (computeChecksum(block.flip().duplicate()) != header.getInt(Integer.BYTES)) {
        throw createFileError("the block at offset=" + nextBlockOffset + " has a wrong checksum");
      }
      nextBlockOffset += HEADER_BYTES + length;
    }
  }
}
