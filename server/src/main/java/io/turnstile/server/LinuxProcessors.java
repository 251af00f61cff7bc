package io.turnstile.server;

import io.turnstile.runtime.Disk;
import io.turnstile.server.sharing.Processors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads /proc/stat, and sets the affinity mask of each thread. Confined to one thread. */
final class LinuxProcessors implements Processors {
  private static final Logger logger = LoggerFactory.getLogger(LinuxProcessors.class);
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

  // The columns of /proc/stat. Those after the stolen time repeat a part of the user time.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  private final Disk disk;

  /** The operator's mask, from the first restriction until all threads have it again. */
  private @Nullable BitSet savedSet;

  private BitSet appliedSet = new BitSet();
  private Set<Path> adjustedThreads = Set.of();
  private boolean areAllThreadsAdjusted;

  LinuxProcessors(Disk disk) {
    this.disk = disk;
  }

  @Override
  public BitSet getAllowedSet() {
    return savedSet == null ? SystemCalls.getOwnAffinity() : (BitSet) savedSet.clone();
  }

  @Override
  public Optional<Times> readTimes() {
    try {
      return Optional.of(sumTimes(Files.readAllLines(Path.of("/proc/stat")), getAllowedSet()));
    } catch (IOException e) {
      logger.debug("Cannot read /proc/stat: {}", e.toString());
      return Optional.empty();
    }
  }

  static Times sumTimes(List<String> statLines, BitSet processorSet) {
    long idleTicks = 0;
    long totalTicks = 0;
    for (String line : statLines) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] columns = line.split(" ", -1);
        if (processorSet.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
          for (int column = 1; column <= STEAL_COLUMN; column++) {
            long ticks = Long.parseLong(columns[column]);
            totalTicks += ticks;
            idleTicks += column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
          }
        }
      }
    }
    return new Times(idleTicks, totalTicks);
  }

  @Override
  public void restrictTo(BitSet processorSet) {
    savedSet = getAllowedSet();
    applySet(processorSet);
  }

  @Override
  public void removeRestriction() {
    if (savedSet != null) {
      applySet(savedSet);
      if (areAllThreadsAdjusted) {
        savedSet = null;
        appliedSet = new BitSet();
      }
    }
  }

  /**
   * A thread that starts during a listing can inherit the old mask, so the next call repeats it.
   */
  private void applySet(BitSet processorSet) {
    if (!processorSet.equals(appliedSet)) {
      logger.debug("Running on processorSet={}", processorSet);
      appliedSet = processorSet;
      adjustedThreads = Set.of();
      areAllThreadsAdjusted = false;
    }
    if (areAllThreadsAdjusted) {
      return;
    }
    try {
      Set<Path> threads = Set.copyOf(disk.listDirectory(THREADS_DIRECTORY));
      int[] threadIds =
          threads.stream()
              .filter(thread -> !adjustedThreads.contains(thread))
              .mapToInt(thread -> Integer.parseInt(thread.getFileName().toString()))
              .toArray();
      SystemCalls.trySetAffinity(threadIds, processorSet);
      adjustedThreads = threads;
      areAllThreadsAdjusted = threadIds.length == 0;
    } catch (UncheckedIOException e) {
      logger.debug("Cannot list directory={}", THREADS_DIRECTORY, e);
    }
  }
}
