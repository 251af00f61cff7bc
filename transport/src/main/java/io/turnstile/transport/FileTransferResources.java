package io.turnstile.transport;

import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The threads, buffers and timer that the file connections of one node share. Thread-safe. */
final class FileTransferResources implements AutoCloseable {
  /** One end of a connection of {@link TrafficClass#FILE_TRANSFER}. Thread-safe. */
  interface Connection {
    void checkTimeouts(long nowNanos);

    void abort(String reason);

    /** See {@link BlockingSocket#getUnacknowledgedBytes}. */
    default long getUnacknowledgedUploadBytes() {
      return 0;
    }
  }

  private static final int SLICE_BYTES = 1 << 20;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  /** A buffer is freed after it has been unused for this many to twice as many checks. */
  private static final int BUFFER_RETENTION_CHECK_COUNT = 20;

  private final BufferPool smallBuffers = new BufferPool(FrameStream.SMALL_BUFFER_BYTES);
  private final BufferPool recordBuffers =
      new BufferPool(FrameStream.TRANSFER_BYTES + FrameStream.SMALL_BUFFER_BYTES);
  private final BufferPool sliceBuffers = new BufferPool(SLICE_BYTES);
  private final List<BufferPool> pools = List.of(smallBuffers, recordBuffers, sliceBuffers);
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("peer-bulk-io").daemon().factory());
  private final SliceReader.Budget openFiles = new SliceReader.Budget();
  private final UploadPacer uploadPacer = new UploadPacer(System::nanoTime, LockSupport::parkNanos);
  private final ScheduledExecutorService timer;

  /** Limits the whole slices that senders hold to an eighth of the direct memory. */
  private final Semaphore wholeSlices =
      new Semaphore(Math.clamp(PlatformDependent.maxDirectMemory() / 8 / SLICE_BYTES, 1, 1024));

  /** The timer runs while this is positive. Guarded by this object's monitor. */
  private int remainingCheckCount;

  /** Confined to {@link #timer}. */
  private long checkCount;

  private volatile boolean isClosed;

  FileTransferResources(ScheduledExecutorService timer) {
    this.timer = timer;
  }

  /** Returns an executor with a thread for each task. It rejects tasks after {@link #close}. */
  Executor getThreads() {
    return threads;
  }

  /** Returns a buffer whose limit is {@code sizeBytes}, aligned for direct I/O. */
  BufferPool.Buffer acquireBuffer(int sizeBytes) {
    if (sizeBytes <= FrameStream.SMALL_BUFFER_BYTES) {
      return smallBuffers.acquireBuffer(sizeBytes);
    }
    return (sizeBytes <= FrameStream.TRANSFER_BYTES + FrameStream.SMALL_BUFFER_BYTES
            ? recordBuffers
            : sliceBuffers)
        .acquireBuffer(sizeBytes);
  }

  UploadPacer getUploadPacer() {
    return uploadPacer;
  }

  long sumUnacknowledgedUploadBytes() {
    return connections.stream().mapToLong(Connection::getUnacknowledgedUploadBytes).sum();
  }

  SliceReader createSliceReader() {
    return new SliceReader(openFiles);
  }

  /** Returns whether a sender may read a whole slice, until {@link #releaseWholeSlice}. */
  boolean tryReserveWholeSlice() {
    return wholeSlices.tryAcquire();
  }

  void releaseWholeSlice() {
    wholeSlices.release();
  }

  /** Checks the timeouts of {@code connection} until its removal. */
  void addConnection(Connection connection) {
    connections.add(connection);
    synchronized (this) {
      if (!isClosed) {
        if (remainingCheckCount == 0) {
          scheduleCheck();
        }
        remainingCheckCount = 2 * BUFFER_RETENTION_CHECK_COUNT;
        return;
      }
    }
    connection.abort("the network is closed");
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  /** Aborts the connections that have timed out by {@code nowNanos}. */
  void checkTimeouts(long nowNanos) {
    connections.forEach(connection -> connection.checkTimeouts(nowNanos));
  }

  /** Aborts all connections. Must precede the shutdown of the timer. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    connections.forEach(connection -> connection.abort("the network is closed"));
    threads.shutdown();
    pools.forEach(BufferPool::close);
  }

  private void scheduleCheck() {
    var _ = timer.schedule(this::checkConnections, CHECK_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void checkConnections() {
    checkTimeouts(System.nanoTime());
    if (++checkCount % BUFFER_RETENTION_CHECK_COUNT == 0) {
      pools.forEach(BufferPool::freeUnusedBuffers);
    }
    synchronized (this) {
      if (!isClosed && (!connections.isEmpty() || --remainingCheckCount > 0)) {
        scheduleCheck();
      }
    }
  }
}
