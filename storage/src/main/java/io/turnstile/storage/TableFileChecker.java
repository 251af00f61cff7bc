package io.turnstile.storage;

import io.turnstile.runtime.Disk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Reads table files in full before a forced recovery, including the trusted ones. It remembers the
 * intact files, so that a request that is repeated after a timeout resumes. Thread-safe.
 */
final class TableFileChecker {
  record FailedFile(String name, ShardException failure) {}

  private record IntactFile(Disk.FileStatus status, long readNanos) {}

  private static final int THREAD_COUNT = 8;

  /** Longer than the check of a large node. */
  private static final Duration MAX_RESULT_AGE = Duration.ofHours(12);

  private final FileContext context;
  private final Executor workers;
  private final Map<Path, IntactFile> intactFiles = new ConcurrentHashMap<>();

  TableFileChecker(FileContext context) {
    this.context = context;
    workers = context.environment().createWorkerPool("store-check", THREAD_COUNT);
  }

  /** Completes with the first of {@code names} that is damaged, missing or unreadable. */
  CompletableFuture<Optional<FailedFile>> findFailedFile(
      FileInventory inventory, List<String> names) {
    return CompletableFuture.supplyAsync(
        () -> {
          long nowNanos = context.clock().getMonotonicNanos();
          intactFiles
              .values()
              .removeIf(file -> nowNanos - file.readNanos() > MAX_RESULT_AGE.toNanos());
          for (String name : names) {
            try {
              checkFile(inventory, name);
            } catch (ShardException e) {
              return Optional.of(new FailedFile(name, e));
            }
          }
          return Optional.empty();
        },
        workers);
  }

  private void checkFile(FileInventory inventory, String name) {
    Path path = inventory.getDirectory().resolve(name);
    IntactFile known = intactFiles.get(path);
    if (known == null || !known.status().equals(inventory.readStatus(name))) {
      Disk.FileStatus status = inventory.verifyFile(name).status();
      intactFiles.put(path, new IntactFile(status, context.clock().getMonotonicNanos()));
    }
  }
}
