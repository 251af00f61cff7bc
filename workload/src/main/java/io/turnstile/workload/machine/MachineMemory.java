package io.turnstile.workload.machine;

import java.lang.foreign.Arena;
import java.util.stream.LongStream;

/** Occupies a machine's memory, so that the page cache cannot hold a large table. */
public final class MachineMemory implements AutoCloseable {
  private static final long CHUNK_BYTES = 64 << 20;

  private final Arena arena = Arena.ofShared();

  /** Allocates {@code byteCount} bytes, and makes them resident by filling them with zeros. */
  public MachineMemory(long byteCount) {
    LongStream.range(0, byteCount / CHUNK_BYTES)
        .parallel()
        .forEach(_ -> arena.allocate(CHUNK_BYTES));
  }

  /** Returns a field of {@code /proc/meminfo}, such as {@code MemAvailable}. */
  public static long readBytes(String fieldName) {
    return MachineMonitor.readCounters("/proc/meminfo", fieldName + ":")[0] << 10;
  }

  @Override
  public void close() {
    arena.close();
  }
}
