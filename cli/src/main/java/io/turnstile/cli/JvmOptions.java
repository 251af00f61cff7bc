package io.turnstile.cli;

import io.turnstile.server.MemoryPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/**
 * Prints the JVM options that follow from {@code --memory}, one on each line. The launcher runs it
 * with the arguments of {@code turnstile start} before each start, so it avoids picocli's model,
 * lambdas and string concatenation, which take long to link. See journal/process-start.md.
 */
public final class JvmOptions {
  /** The size for which the options were chosen, which is the default of {@code --memory}. */
  static final String MEMORY_PROPERTY = "turnstile.memoryBytes";

  /** The lowest address that the JVM accepts. It puts the heap exactly at an explicit one. */
  private static final long HEAP_ADDRESS = 2L << 30;

  private static final long MIN_YOUNG_BYTES = 512L << 20;

  private JvmOptions() {}

  public static void main(String[] arguments) {
    System.out.println(String.join("\n", createOptions(resolveMemoryBytes(arguments))));
  }

  private static long resolveMemoryBytes(String[] arguments) {
    try {
      String size = findLastValue(arguments, "--memory");
      if (size == null) {
        size = OptionSources.load(findLastValue(arguments, "--config")).findValue("memory");
      }
      return Math.max(
          size == null ? getMachineMemoryBytes() / 2 : Units.parseSizeBytes(size),
          MemoryPlan.MIN_TOTAL_BYTES);
    } catch (IOException | TypeConversionException e) {
      // The node reads the same sources, and reports the error.
      return MemoryPlan.MIN_TOTAL_BYTES;
    }
  }

  private static @Nullable String findLastValue(String[] arguments, String optionName) {
    for (int index = arguments.length - 1; index >= 0; index--) {
      if (arguments[index].startsWith(optionName.concat("="))) {
        return arguments[index].substring(optionName.length() + 1);
      }
      if (arguments[index].equals(optionName) && index + 1 < arguments.length) {
        return arguments[index + 1];
      }
    }
    return null;
  }

  /**
   * Returns the machine's memory, or the container's limit if that is lower: the launcher sets
   * {@code MaxRAMPercentage} to 100, because the management API takes longer to load than the JVM.
   */
  private static long getMachineMemoryBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  private static List<String> createOptions(long memoryBytes) {
    var plan = MemoryPlan.createDefault(memoryBytes);
    long heapBytes = plan.heapBytes() >> 20 << 20;
    List<String> options = new ArrayList<>();
    options.add(formatOption("-D" + MEMORY_PROPERTY + "=", memoryBytes));
    options.add(formatOption("-Xms", heapBytes));
    options.add(formatOption("-Xmx", heapBytes));
    options.add(formatOption("-XX:MaxDirectMemorySize=", plan.getDirectBufferBytes()));
    options.add("-XX:MaxGCPauseMillis=10");
    // What survives one young collection is cached log, which would otherwise be copied 15 times.
    options.add("-XX:MaxTenuringThreshold=1");
    // Each connection adds to a young pause at most once, so a smaller young generation hardly
    // shortens the pauses of many connections, and makes them frequent. G1's own minimum is 5%.
    // See journal/request-cost.md.
    if (heapBytes >= 1L << 30 && heapBytes / 20 < MIN_YOUNG_BYTES) {
      options.add(formatOption("-XX:NewSize=", Math.min(heapBytes / 4, MIN_YOUNG_BYTES)));
    }
    // Batches of about 1 MiB must stay below half a region, or each would occupy whole regions.
    if (heapBytes < 8L << 30) {
      options.add("-XX:G1HeapRegionSize=4m");
    }
    // Page faults inside a collection lengthen its pause, above all in a virtual machine. Small
    // nodes share a machine, so they take memory only as they use it. See
    // journal/write-throughput.md.
    if (heapBytes >= 1L << 30 && System.getProperty("os.name").equals("Linux")) {
      options.add(formatOption("-XX:HeapBaseMinAddress=", HEAP_ADDRESS));
      options.add(formatOption("-Dturnstile.heapAddress=", HEAP_ADDRESS));
    }
    // Huge pages halve the page faults of a joiner. See journal/one-machine-cpu.md.
    if (heapBytes >= 512L << 20 && areHugePagesOnRequest()) {
      options.add("-XX:+UseTransparentHugePages");
    }
    // Always set, or a joiner's temporary affinity mask would size its thread pools.
    options.add(
        formatOption(
            "-XX:ActiveProcessorCount=",
            Math.min(plan.getMaxProcessorCount(), Runtime.getRuntime().availableProcessors())));
    return options;
  }

  private static boolean areHugePagesOnRequest() {
    try {
      return Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[madvise]");
    } catch (IOException e) {
      return false;
    }
  }

  private static String formatOption(String prefix, long value) {
    return prefix.concat(Long.toString(value));
  }
}
