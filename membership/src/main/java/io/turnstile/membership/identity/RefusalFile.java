package io.turnstile.membership.identity;

import io.turnstile.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file whose existence repeats a refusal at later starts, when the peers may no longer show its
 * reason. Methods block.
 */
public record RefusalFile(Disk disk, Path path) {
  private static final Logger logger = LoggerFactory.getLogger(RefusalFile.class);

  public boolean exists() {
    return disk.exists(path);
  }

  /** A failure is only logged, because the node refuses in any case. */
  public void write(String reason) {
    try {
      disk.writeAtomically(path, (reason + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (UncheckedIOException e) {
      logger.warn("Cannot record the refusal in path={}: {}", path, e.getMessage());
    }
  }

  public void delete() {
    if (exists()) {
      disk.deleteRecursively(path);
    }
  }
}
