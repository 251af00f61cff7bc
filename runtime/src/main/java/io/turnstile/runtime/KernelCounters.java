package io.turnstile.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads this process's limits and counters from Linux's {@code /proc}. Methods block briefly. */
public final class KernelCounters {
  private static final Pattern DESCRIPTOR_LIMIT = Pattern.compile("Max open files +([0-9]+)");

  private KernelCounters() {}

  /** Returns {@link Long#MAX_VALUE} without {@code /proc} or without a limit. */
  static long readFreeDescriptorCount() {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      Matcher limit = DESCRIPTOR_LIMIT.matcher(Files.readString(Path.of("/proc/self/limits")));
      return limit.find() ? Long.parseLong(limit.group(1)) - descriptors.count() : Long.MAX_VALUE;
    } catch (NoSuchFileException e) {
      return Long.MAX_VALUE;
    } catch (IOException e) {
      // The listing itself needs a descriptor.
      return 0;
    }
  }

  /** Returns how long the calling thread has run; zero if unknown. */
  public static long readThreadRunNanos() {
    return Long.parseLong(readSchedulerCounters()[0]);
  }

  /** Returns how long the calling thread has run or waited for a processor; zero if unknown. */
  public static long readThreadRunnableNanos() {
    String[] counters = readSchedulerCounters();
    return Long.parseLong(counters[0]) + Long.parseLong(counters[1]);
  }

  private static String[] readSchedulerCounters() {
    try {
      return Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ", 3);
    } catch (IOException e) {
      return new String[] {"0", "0"};
    }
  }
}
