package io.turnstile.cli;

import io.turnstile.workload.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A consumer program, which is started again whenever it exits, with a new output file each time.
 */
final class FeedConsumer implements AutoCloseable {
  private static final Duration RESTART_DELAY = Duration.ofMillis(200);

  private final List<Path> outputFiles = new CopyOnWriteArrayList<>();
  private final Future<Boolean> supervisor;

  // Guarded by this object's lock.
  private @Nullable Process process;
  private boolean isClosed;

  /** {@code builderFactory} receives the output file. */
  FeedConsumer(Path directory, String name, Function<Path, ProcessBuilder> builderFactory) {
    supervisor =
        Tasks.start(
            name,
            () -> {
              while (true) {
                Process started;
                synchronized (this) {
                  if (isClosed) {
                    return true;
                  }
                  Path file = Files.createFile(directory.resolve(name + "-" + outputFiles.size()));
                  outputFiles.add(file);
                  started =
                      builderFactory
                          .apply(file)
                          .redirectErrorStream(true)
                          .redirectOutput(
                              ProcessBuilder.Redirect.appendTo(
                                  directory.resolve(name + ".log").toFile()))
                          .start();
                  process = started;
                }
                started.waitFor();
                Thread.sleep(RESTART_DELAY);
              }
            });
  }

  /** Each can end inside a message. */
  List<Path> listOutputFiles() {
    return List.copyOf(outputFiles);
  }

  synchronized void killProcess() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      killProcess();
    }
    Tasks.getResult(supervisor);
  }
}
