package io.turnstile.sql.sort;

import io.turnstile.runtime.MemoryBudget;
import io.turnstile.sql.catalog.InternalTransactions;
import io.turnstile.sql.encoding.IndexCodec.Entry;
import io.turnstile.sql.expression.MemoryPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Sorts entries by their keys; the entries of a single writer with equal keys keep their order.
 * Each writing thread fills a buffer, and writes it to a temporary file as a sorted run when it is
 * full. A merge needs one block for each run, and takes several passes if those exceed its memory.
 */
public final class EntrySorter implements AutoCloseable {
  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final int MAX_BUFFER_BYTES = 32 << 20;

  /** The memory of a merge while the pool is under pressure. */
  private static final int MIN_MERGE_BYTES = 256 << 10;

  /** Only read for its pressure. The memory is charged through {@link #reserveBytes}. */
  private final MemoryBudget budget;

  private final LongConsumer reserveBytes;
  private final LongConsumer releaseBytes;
  private final TemporaryFiles files;
  private final long maxMergeBytes;
  private RunFile runFile;
  private final int maxBufferBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  /** The buffers of the closed writers. */
  private final Queue<EntryBuffer> idleBuffers = new ConcurrentLinkedQueue<>();

  /**
   * Creates a sorter for at most {@code writerCount} open writers, whose buffers take at most a
   * quarter of the pool.
   */
  public EntrySorter(MemoryPool pool, TemporaryFiles files, int writerCount) {
    this(
        pool,
        files,
        pool.getBudget().getLimitBytes() / 4 / writerCount,
        pool.getBudget().getLimitBytes() / 4);
  }

  EntrySorter(MemoryPool pool, TemporaryFiles files, long bufferBytes, long mergeBytes) {
    this(pool.getBudget(), pool::reserve, pool::release, files, bufferBytes, mergeBytes);
  }

  /** Creates a sorter for one thread, whose memory is charged to {@code owner}. */
  EntrySorter(Workspace.Owner owner, long bufferBytes, long mergeBytes) {
    this(
        owner.getSpillLimits().pool().getBudget(),
        owner::reserveMemory,
        owner::releaseMemory,
        owner.getSpillLimits().files(),
        bufferBytes,
        mergeBytes);
  }

  private EntrySorter(
      MemoryBudget budget,
      LongConsumer reserveBytes,
      LongConsumer releaseBytes,
      TemporaryFiles files,
      long bufferBytes,
      long mergeBytes) {
    this.budget = budget;
    this.reserveBytes = reserveBytes;
    this.releaseBytes = releaseBytes;
    this.files = files;
    maxMergeBytes = Math.max(MIN_MERGE_BYTES, mergeBytes);
    runFile = new RunFile(files);
    maxBufferBytes = Math.clamp(bufferBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /** Thread-safe. */
  public Writer openWriter() {
    return new Writer(Objects.requireNonNullElseGet(idleBuffers.poll(), EntryBuffer::new));
  }

  /** Returns all entries, which stay readable until {@link #close}. Every writer is closed. */
  public Iterator<Entry> sortEntries(Executor executor, Runnable cancellationCheck) {
    long mergeBytes = budget.isUnderPressure() ? MIN_MERGE_BYTES : maxMergeBytes;
    while (countMergedRuns(runFile.getRuns(), mergeBytes) < runFile.getRuns().size()) {
      mergeRuns(mergeBytes, cancellationCheck);
    }
    reserveMemory(getReaderBytes(runFile.getRuns()));
    List<Iterator<Entry>> runs = new ArrayList<>(openRuns(runFile.getRuns()));
    idleBuffers.stream()
        .map(buffer -> CompletableFuture.supplyAsync(buffer::sortEntries, executor))
        .toList()
        .forEach(run -> runs.add(InternalTransactions.await(run)));
    return runs.size() == 1 ? runs.getFirst() : new Merge(runs, cancellationCheck);
  }

  /** Replaces the file by one with at most half as many runs. */
  private void mergeRuns(long mergeBytes, Runnable cancellationCheck) {
    var output = new RunFile(files);
    try {
      for (List<RunFile.Run> remaining = runFile.getRuns(); !remaining.isEmpty(); ) {
        List<RunFile.Run> runs = remaining.subList(0, countMergedRuns(remaining, mergeBytes));
        long readerBytes = getReaderBytes(runs);
        reserveMemory(readerBytes);
        output.writeRun(new Merge(openRuns(runs), cancellationCheck));
        reservedBytes.addAndGet(-readerBytes);
        releaseBytes.accept(readerBytes);
        remaining = remaining.subList(runs.size(), remaining.size());
      }
    } catch (RuntimeException e) {
      output.close();
      throw e;
    }
    runFile.close();
    runFile = output;
  }

  /** Returns how many leading {@code runs} one merge reads: those that fit, and at least two. */
  private static int countMergedRuns(List<RunFile.Run> runs, long mergeBytes) {
    int runCount = 0;
    for (long sizeBytes = 0; runCount < runs.size(); runCount++) {
      sizeBytes += runs.get(runCount).maxBlockBytes();
      if (sizeBytes > mergeBytes && runCount >= 2) {
        break;
      }
    }
    return runCount;
  }

  private static long getReaderBytes(List<RunFile.Run> runs) {
    return runs.stream().mapToLong(RunFile.Run::maxBlockBytes).sum();
  }

  private List<Iterator<Entry>> openRuns(List<RunFile.Run> runs) {
    return runs.stream().map(runFile::openRun).toList();
  }

  long getFileBytes() {
    return runFile.getSizeBytes();
  }

  @Override
  public void close() {
    releaseBytes.accept(reservedBytes.getAndSet(0));
    runFile.close();
  }

  private void reserveMemory(long sizeBytes) {
    reserveBytes.accept(sizeBytes);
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
      boolean canGrow = buffer.getCapacityBytes() < maxBufferBytes && !budget.isUnderPressure();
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

  /** A sorted run at its next entry. Of equal keys, that of the earlier run comes first. */
  private static final class Head {
    private final Iterator<Entry> run;
    private final int runIndex;
    private Entry entry;
    private long prefix;

    Head(Iterator<Entry> run, int runIndex) {
      this.run = run;
      this.runIndex = runIndex;
      entry = run.next();
      prefix = readPrefix(entry.key());
    }

    boolean advance() {
      if (!run.hasNext()) {
        return false;
      }
      entry = run.next();
      prefix = readPrefix(entry.key());
      return true;
    }

    private static long readPrefix(byte[] key) {
      long result = 0;
      for (int i = 0; i < Long.BYTES; i++) {
        result = result << Byte.SIZE | (i < key.length ? key[i] & 0xFF : 0);
      }
      return result;
    }

    boolean isBefore(Head other) {
      if (prefix != other.prefix) {
        return Long.compareUnsigned(prefix, other.prefix) < 0;
      }
      int order = Arrays.compareUnsigned(entry.key(), other.entry.key());
      return order != 0 ? order < 0 : runIndex < other.runIndex;
    }
  }

  /** Unlike {@link java.util.PriorityQueue}, its heap replaces the first element in one pass. */
  private static final class Merge implements Iterator<Entry> {
    private static final int ENTRIES_PER_CANCELLATION_CHECK = 256;

    private final Head[] heap;
    private final Runnable cancellationCheck;
    private int headCount;
    private int entryCount;

    Merge(List<Iterator<Entry>> runs, Runnable cancellationCheck) {
      this.cancellationCheck = cancellationCheck;
      heap =
          IntStream.range(0, runs.size())
              .filter(i -> runs.get(i).hasNext())
              .mapToObj(i -> new Head(runs.get(i), i))
              .toArray(Head[]::new);
      headCount = heap.length;
      for (int i = headCount / 2 - 1; i >= 0; i--) {
        siftDown(i, heap[i]);
      }
    }

    private void siftDown(int startIndex, Head head) {
      int index = startIndex;
      for (int child = 2 * index + 1; child < headCount; child = 2 * index + 1) {
        if (child + 1 < headCount && heap[child + 1].isBefore(heap[child])) {
          child++;
        }
        if (head.isBefore(heap[child])) {
          break;
        }
        heap[index] = heap[child];
        index = child;
      }
      heap[index] = head;
    }

    @Override
    public boolean hasNext() {
      return headCount > 0;
    }

    @Override
    public Entry next() {
      if (++entryCount % ENTRIES_PER_CANCELLATION_CHECK == 0) {
        cancellationCheck.run();
      }
      Head head = heap[0];
      Entry entry = head.entry;
      siftDown(0, head.advance() ? head : heap[--headCount]);
      return entry;
    }
  }
}
