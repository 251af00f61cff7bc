package io.turnstile.snapshot;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.Environment;
import io.turnstile.runtime.EventLoop;
import io.turnstile.transport.Network;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a transfer needs, inside a node or outside. The state of its classes belongs to {@code
 * loop}.
 *
 * @param workers reads and writes chunks
 * @param syncWorkers syncs and deletes files, which can block for long
 */
public record TransferContext(
    Environment environment,
    Network network,
    EventLoop loop,
    Executor workers,
    Executor syncWorkers,
    CopyLimits limits,
    RateLimiter uploadLimiter,
    RateLimiter downloadLimiter,
    CopyProgress progress) {
  private static final Logger logger = LoggerFactory.getLogger(TransferContext.class);
  private static final Duration UPLOAD_PAUSE = Duration.ofSeconds(3);

  public static TransferContext create(
      Environment environment,
      Network network,
      EventLoop loop,
      CopyLimits limits,
      CopyProgress progress) {
    return new TransferContext(
        environment,
        network,
        loop,
        environment.createWorkerPool(
            "copy", Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 16)),
        environment.createWorkerPool("copy-sync", 8),
        limits,
        new RateLimiter(environment.getClock(), limits.maxBytesPerSecond()),
        new RateLimiter(environment.getClock(), limits.maxBytesPerSecond()),
        progress);
  }

  /** Replaces {@link CopyLimits#maxBytesPerSecond}. Callable on any thread. */
  public void setMaxBytesPerSecond(OptionalLong bytesPerSecond) {
    loop.execute(
        () -> {
          uploadLimiter.setBytesPerSecond(bytesPerSecond);
          downloadLimiter.setBytesPerSecond(bytesPerSecond);
        });
  }

  /** Starts no upload for {@link #UPLOAD_PAUSE}. Callable on any thread. */
  public void pauseUploads() {
    loop.execute(() -> uploadLimiter.pauseFor(UPLOAD_PAUSE));
  }

  public Disk getDisk() {
    return environment.getDisk();
  }

  public long getNowNanos() {
    return environment.getClock().getMonotonicNanos();
  }

  public boolean hasElapsed(Duration duration, long sinceNanos) {
    return getNowNanos() - sinceNanos >= duration.toNanos();
  }

  /** Deletes in the background. What remains after a failure is deleted at the next start. */
  public void deleteDirectory(Path directory) {
    syncWorkers.execute(
        () -> {
          try {
            getDisk().deleteRecursively(directory);
          } catch (UncheckedIOException e) {
            logger.warn("Cannot delete directory={}: {}", directory, e.toString());
          }
        });
  }
}
