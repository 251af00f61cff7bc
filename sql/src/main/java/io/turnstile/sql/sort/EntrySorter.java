package io.turnstile.sql.sort;

import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.expression.MemoryPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sorts entries by their keys. Each writing thread fills a buffer, and writes it to a temporary
 * file as a sorted run when it is full. The buffers take at most a quarter of the query memory, and
 * the merge one block for each run.
 */
public final class EntrySorter implements AutoCloseable {
  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final int MAX_BUFFER_BYTES = 32 << 20;

  /** The next entry of a sorted run. */
  private record Head(Entry entry, Iterator<Entry> run) {}

  private final MemoryPool pool;
  private final RunFile runFile;
  private final int maxBufferBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  /** The buffers of the closed writers. */
  private final Queue<EntryBuffer> idleBuffers = new ConcurrentLinkedQueue<>();

  /** Creates a sorter with at most {@code writerCount} open writers. */
  public EntrySorter(MemoryPool pool, TemporaryFiles files, int writerCount) {
    this.pool = pool;
    runFile = new RunFile(files);
    maxBufferBytes =
        Math.clamp(
            pool.getBudget().getLimitBytes() / 4 / writerCount, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /** Thread-safe. */
  public Writer openWriter() {
    return new Writer(Objects.requireNonNullElseGet(idleBuffers.poll(), EntryBuffer::new));
  }

  /** Returns all entries, which stay readable until {@link #close}. Every writer is closed. */
  public Iterator<Entry> sortEntries(Executor executor) {
    reserveMemory(runFile.getReaderBytes());
    List<Iterator<Entry>> runs = new ArrayList<>(runFile.openRuns());
    idleBuffers.stream()
        .map(buffer -> CompletableFuture.supplyAsync(buffer::sortEntries, executor))
        .toList()
        .forEach(run -> runs.add(InternalTransactions.await(run)));
    return new Merge(runs);
  }

  @Override
  public void close() {
    pool.release(reservedBytes.getAndSet(0));
    runFile.close();
  }

  private void reserveMemory(long sizeBytes) {
    pool.reserve(sizeBytes);
    reservedBytes.addAndGet(sizeBytes);
  }

  /** Adds the entries of one thread. */
  public final class Writer implements AutoCloseable {
    private final EntryBuffer buffer;

    private Writer(EntryBuffer buffer) {
      this.buffer = buffer;
    }

    public void addEntry(Entry entry) {
      if (buffer.getRequiredBytes(entry) > buffer.getCapacityBytes()) {
        makeRoom(entry);
      }
      buffer.addEntry(entry);
    }

    private void makeRoom(Entry entry) {
      boolean canGrow =
          buffer.getCapacityBytes() < maxBufferBytes && !pool.getBudget().isUnderPressure();
      if (!canGrow && !buffer.isEmpty()) {
        runFile.writeRun(buffer.sortEntries());
        buffer.clear();
      }
      int requiredBytes = buffer.getRequiredBytes(entry);
      if (requiredBytes > buffer.getCapacityBytes()) {
        int capacityBytes =
            Math.max(
                requiredBytes,
                Math.clamp(2L * buffer.getCapacityBytes(), MIN_BUFFER_BYTES, maxBufferBytes));
        reserveMemory(capacityBytes - buffer.getCapacityBytes());
        buffer.growTo(capacityBytes);
      }
    }

    @Override
    public void close() {
      idleBuffers.add(buffer);
    }
  }

  private static final class Merge implements Iterator<Entry> {
    private final Queue<Head> heads =
        new PriorityQueue<>(
            (left, right) -> Arrays.compareUnsigned(left.entry.key(), right.entry.key()));

    Merge(List<Iterator<Entry>> runs) {
      runs.forEach(this::addHead);
    }

    private void addHead(Iterator<Entry> run) {
      if (run.hasNext()) {
        heads.add(new Head(run.next(), run));
      }
    }

    @Override
    public boolean hasNext() {
      return !heads.isEmpty();
    }

    @Override
    public Entry next() {
      Head head = heads.remove();
      addHead(head.run);
      return head.entry;
    }
  }
}
