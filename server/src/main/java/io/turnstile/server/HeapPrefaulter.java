package io.turnstile.server;

import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On Linux, makes the heap resident once the node serves. Page faults inside a collection lengthen
 * its pause, and {@code -XX:+AlwaysPreTouch} would delay every join by seconds. The launcher asks
 * for it with {@code -Dturnstile.prefaultHeap=true}. See journal/process-start.md.
 */
final class HeapPrefaulter {
  static final String THREAD_NAME = "prefault";

  private static final Logger logger = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration STEP_PAUSE = Duration.ofMillis(5);
  private static final long STEP_BYTES = 4 << 20;

  /** Faults pages in for writing, and leaves their contents unchanged. Needs Linux 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  private static final Pattern ADDRESS_RANGE =
      Pattern.compile("\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private final EventLoop loop;

  private HeapPrefaulter(EventLoop loop) {
    this.loop = loop;
  }

  static void start(Environment environment, BooleanSupplier isServing) {
    if (Boolean.getBoolean("turnstile.prefaultHeap")) {
      waitUntilServing(environment.createEventLoop(THREAD_NAME), isServing);
    }
  }

  private static void waitUntilServing(EventLoop loop, BooleanSupplier isServing) {
    var _ =
        loop.schedule(
            CHECK_PERIOD,
            () -> {
              if (isServing.getAsBoolean()) {
                new HeapPrefaulter(loop).prefaultHeap();
              } else {
                waitUntilServing(loop, isServing);
              }
            });
  }

  private void prefaultHeap() {
    String description = describeHeap();
    Matcher range = ADDRESS_RANGE.matcher(description);
    if (range.find()) {
      prefaultRange(Long.parseLong(range.group(1), 16), Long.parseLong(range.group(2), 16));
    } else {
      logger.info("Not prefaulting the heap, which has no address range in: {}", description);
    }
  }

  private void prefaultRange(long startAddress, long endAddress) {
    long lengthBytes = Math.min(STEP_BYTES, endAddress - startAddress);
    if (lengthBytes == 0) {
      logger.info("The heap is resident");
    } else if (populatePages(startAddress, lengthBytes)) {
      var _ =
          loop.schedule(STEP_PAUSE, () -> prefaultRange(startAddress + lengthBytes, endAddress));
    } else {
      logger.info("Not prefaulting the heap: madvise refused address={}", startAddress);
    }
  }

  private boolean populatePages(long address, long lengthBytes) {
    try {
      return (int) SystemCalls.MADVISE.invokeExact(address, lengthBytes, MADV_POPULATE_WRITE) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise for address=" + address, e);
    }
  }

  private static String describeHeap() {
    try {
      return String.valueOf(
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcHeapInfo",
                  null,
                  null));
    } catch (JMException e) {
      return e.toString();
    }
  }
}
