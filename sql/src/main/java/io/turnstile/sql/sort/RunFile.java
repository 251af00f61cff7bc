package io.turnstile.sql.sort;

import io.turnstile.sql.encoding.IndexCodec.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The sorted runs of one sort, in one temporary file. A run is a sequence of blocks with the
 * records of {@link EntryBuffer}. Thread-safe.
 */
final class RunFile implements AutoCloseable {
  /** A block exceeds this only if it has a single record. */
  static final int BLOCK_BYTES = 16 << 10;

  /** The blocks from {@code start} inclusive to {@code end} exclusive. */
  record Run(long start, long end, int maxBlockBytes) {}

  private final BlockFile file;
  private final List<Run> runs = new ArrayList<>();

  RunFile(TemporaryFiles files) {
    file = new BlockFile(files);
  }

  /** Appends the sorted {@code entries}. */
  synchronized void writeRun(Iterator<Entry> entries) {
    long start = file.getSizeBytes();
    int maxBlockBytes = EntryBuffer.writeBlocks(entries, BLOCK_BYTES, file::appendBlock);
    runs.add(new Run(start, file.getSizeBytes(), maxBlockBytes));
  }

  synchronized List<Run> getRuns() {
    return List.copyOf(runs);
  }

  /** For a sort with a single thread. */
  long getSizeBytes() {
    return file.getSizeBytes();
  }

  /** Returns a reader, which holds {@link Run#maxBlockBytes} of the heap. */
  Iterator<Entry> openRun(Run run) {
    return new Iterator<>() {
      private long nextBlockOffset = run.start;
      private ByteBuffer block = ByteBuffer.allocate(0);

      @Override
      public boolean hasNext() {
        return block.hasRemaining() || nextBlockOffset < run.end;
      }

      @Override
      public Entry next() {
        if (!block.hasRemaining()) {
          block = file.readBlock(nextBlockOffset, run.maxBlockBytes);
          nextBlockOffset += BlockFile.HEADER_BYTES + block.remaining();
        }
        Entry entry = EntryBuffer.readRecord(block, block.position());
        block.position(block.position() + EntryBuffer.getRecordBytes(entry));
        return entry;
      }
    };
  }

  @Override
  public synchronized void close() {
    file.close();
  }
}
