package io.turnstile.join.generation;

import io.turnstile.log.Cursor;
import io.turnstile.storage.GenerationFiles;
import java.util.concurrent.CompletableFuture;

/** What the replacement of a generation needs from the other parts of its node. Thread-safe. */
public interface GenerationHost {
  GenerationFiles getFiles();

  /** Opens the successor's log, and creates its store and tail. Succeeds only once. Blocks. */
  Generation createSuccessor();

  /** Completes with whether this node leads, even if it cannot commit. */
  CompletableFuture<Boolean> isElected();

  /**
   * Runs {@code replaceLog} while consensus handles no request, unless the live log no longer ends
   * at {@code expectedEnd}. Completes with whether it ran. A voter keeps its term and its vote.
   */
  CompletableFuture<Boolean> installLog(Cursor expectedEnd, Runnable replaceLog);
}
