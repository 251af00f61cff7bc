package io.turnstile.join.copy;

import io.turnstile.join.JoinProgress;
import io.turnstile.join.JoinStatus;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records whether this node is a witness in {@code verify}: it has copied no shard since its
 * contents were empty or verified, so it cannot have inherited another node's wrong data.
 * Thread-safe.
 */
public final class WitnessMarker {
  private static final Logger logger = LoggerFactory.getLogger(WitnessMarker.class);

  private final Disk disk;
  private final Path dataDirectory;
  private final Executor serialWorker;
  private final JoinProgress progress;

  public WitnessMarker(
      Disk disk, Path dataDirectory, Executor serialWorker, JoinProgress progress) {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    this.serialWorker = serialWorker;
    this.progress = progress;
  }

  /** Blocks on the disk. */
  public boolean isWitness() {
    return disk.exists(getFile());
  }

  /** Does nothing unless the node has served without interruption since {@code position}. */
  public CompletableFuture<Void> confirmContents(LogPosition position) {
    return CompletableFuture.runAsync(
        () -> {
          JoinStatus status = progress.getStatus();
          try {
            if (status.phase() == JoinStatus.Phase.SERVING
                && status.barrierPosition() <= position.value()) {
              disk.writeAtomically(getFile(), new byte[0]);
            }
          } catch (UncheckedIOException e) {
            logger.warn("Cannot create file={}: {}", getFile(), e.toString());
          }
        },
        serialWorker);
  }

  /**
   * Runs on the serial worker, after the end of serving and before a shard is installed. The caller
   * syncs the data directory.
   */
  void deleteMarker() {
    disk.deleteRecursively(getFile());
  }

  /** The name has the node ID, because a copied data directory gets a new one. */
  private Path getFile() {
    return dataDirectory.resolve("verify-witness-" + progress.getNodeId());
  }
}
