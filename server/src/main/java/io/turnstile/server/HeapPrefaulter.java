package io.turnstile.server;

import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On Linux, keeps the heap resident ahead of the old generation, which G1 fills from the lowest
 * address. Page faults inside a collection lengthen its pause, but faulting in the whole heap takes
 * seconds from a join or from a new replica's first clients. The launcher chooses the heap's
 * address, and passes it as {@code -Dturnstile.heapAddress}. See journal/process-start.md.
 */
record HeapPrefaulter(
    EventLoop loop, long heapAddress, long heapBytes, LongSupplier oldGenerationBytes) {
  static final String THREAD_NAME = "prefault";

  /** A voter promotes about 14 MB in a collection. */
  static final long HEADROOM_BYTES = 64 << 20;

  private static final Logger logger = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Duration START_DELAY = Duration.ofSeconds(2);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Duration STEP_PAUSE = Duration.ofMillis(5);
  private static final long STEP_BYTES = 4 << 20;

  static void start(Environment environment) {
    Long heapAddress = Long.getLong("turnstile.heapAddress");
    if (heapAddress == null) {
      return;
    }
    EventLoop loop = environment.createEventLoop(THREAD_NAME);
    // Loading the management API would delay the node's start.
    var _ = loop.schedule(START_DELAY, () -> followOldGeneration(loop, heapAddress));
  }

  private static void followOldGeneration(EventLoop loop, long heapAddress) {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getName().equals("G1 Old Gen")) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        new HeapPrefaulter(loop, heapAddress, heapBytes, () -> pool.getUsage().getUsed())
            .prefaultPages(0);
      }
    }
  }

  /** Continues after the first {@code residentBytes} of the heap. */
  void prefaultPages(long residentBytes) {
    long lengthBytes = Math.min(STEP_BYTES, heapBytes - residentBytes);
    // The used bytes omit the unused ends of regions.
    if (residentBytes >= oldGenerationBytes.getAsLong() / 8 * 9 + HEADROOM_BYTES) {
      var _ = loop.schedule(CHECK_PERIOD, () -> prefaultPages(residentBytes));
    } else if (!SystemCalls.tryPopulatePages(heapAddress + residentBytes, lengthBytes)) {
      logger.info("Not prefaulting the heap: madvise refused address={}", heapAddress);
    } else if (residentBytes + lengthBytes < heapBytes) {
      var _ = loop.schedule(STEP_PAUSE, () -> prefaultPages(residentBytes + lengthBytes));
    }
  }
}
