package io.turnstile.server;

import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On Linux, makes the heap resident once the node serves. Page faults inside a collection lengthen
 * its pause, and {@code -XX:+AlwaysPreTouch} would delay every join by seconds. The launcher
 * chooses the heap's address, and passes it as {@code -Dturnstile.heapAddress}. See
 * journal/process-start.md.
 */
record HeapPrefaulter(EventLoop loop, BooleanSupplier isServing, long endAddress) {
  static final String THREAD_NAME = "prefault";

  private static final Logger logger = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration STEP_PAUSE = Duration.ofMillis(5);
  private static final long STEP_BYTES = 4 << 20;

  static void start(Environment environment, BooleanSupplier isServing) {
    Long startAddress = Long.getLong("turnstile.heapAddress");
    if (startAddress != null) {
      long endAddress = startAddress + Runtime.getRuntime().maxMemory();
      new HeapPrefaulter(environment.createEventLoop(THREAD_NAME), isServing, endAddress)
          .scheduleStep(CHECK_PERIOD, startAddress);
    }
  }

  private void scheduleStep(Duration delay, long address) {
    var _ = loop.schedule(delay, () -> prefaultPages(address));
  }

  private void prefaultPages(long address) {
    long lengthBytes = Math.min(STEP_BYTES, endAddress - address);
    if (lengthBytes == 0) {
      logger.info("The heap is resident");
    } else if (!isServing.getAsBoolean()) {
      scheduleStep(CHECK_PERIOD, address);
    } else if (SystemCalls.tryPopulatePages(address, lengthBytes)) {
      scheduleStep(STEP_PAUSE, address + lengthBytes);
    } else {
      logger.info("Not prefaulting the heap: madvise refused address={}", address);
    }
  }
}
