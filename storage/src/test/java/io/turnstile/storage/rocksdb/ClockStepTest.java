package io.turnstile.storage.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.testing.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

final class ClockStepTest {
  /**
   * Each reading is an hour ahead of the kernel's clock, as if that stepped back right after it.
   */
  private static final String SHIM_SOURCE =
      """
      #include <sys/time.h>
      #include <time.h>
      int gettimeofday(struct timeval *value, void *zone) {
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        value->tv_sec = now.tv_sec + 3600;
        value->tv_usec = now.tv_nsec / 1000;
        return 0;
      }
      """;

  @TempDir Path directory;

  @Test
  void compactionContinuesAfterTheClockStepsBack() throws Exception {
    Path source = Files.writeString(directory.resolve("shim.c"), SHIM_SOURCE);
    Path library = directory.resolve("shim.so");
    Process compiler =
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o" + library, source.toString()).start();
    assertThat(compiler.waitFor()).isZero();

    assertThat(runCompaction("control", "", 300)).isTrue();
    boolean hasFinished = runCompaction("step", library.toString(), 5);
    KnownIssue.expectFailure(() -> assertThat(hasFinished).isTrue());
  }

  /** Returns whether a process finishes within {@code timeoutSeconds} of its compaction's start. */
  private boolean runCompaction(String name, String preloadPath, int timeoutSeconds)
      throws Exception {
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                Compactor.class.getName(),
                directory.resolve(name).toString())
            .redirectError(directory.resolve(name + ".log").toFile());
    builder.environment().put("LD_PRELOAD", preloadPath);
    Process process = builder.start();
    try (var output = process.inputReader(UTF_8)) {
      assertThat(output.lines().anyMatch("compacting"::equals)).isTrue();
      return process.waitFor(timeoutSeconds, TimeUnit.SECONDS) && process.exitValue() == 0;
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Compacts two overlapping files under a {@link CompactionPacer}. */
  public static final class Compactor {
    private Compactor() {}

    public static void main(String[] arguments) throws RocksDBException {
      RocksDB.loadLibrary();
      var random = new Random(1);
      try (var pacer = new CompactionPacer(1 << 30, System::nanoTime);
          var options = new Options();
          var flushOptions = new FlushOptions();
          RocksDB database =
              RocksDB.open(
                  options.setCreateIfMissing(true).setRateLimiter(pacer.getLimiter()),
                  arguments[0])) {
        for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
          for (int rowIndex = 0; rowIndex < 6_000; rowIndex++) {
            byte[] key = new byte[1_000];
            random.nextBytes(key);
            database.put(key, new byte[0]);
          }
          database.flush(flushOptions);
        }
        System.out.println("compacting");
        database.compactRange();
      }
    }
  }
}
