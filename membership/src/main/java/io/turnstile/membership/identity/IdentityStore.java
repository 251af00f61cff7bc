package io.turnstile.membership.identity;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The current identity, and its writes in order. Confined to the lifecycle's event loop. */
public final class IdentityStore {
  private final IdentityFile file;
  private final Executor worker;
  private @Nullable Identity identity;
  private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();

  IdentityStore(IdentityFile file, Executor worker) {
    this.file = file;
    this.worker = worker;
  }

  /** Reads the file on the worker, and then sets the identity on {@code loop}. */
  CompletableFuture<Void> load(Executor loop) {
    return CompletableFuture.supplyAsync(file::read, worker)
        .thenAcceptAsync(stored -> identity = stored.orElse(null), loop);
  }

  public Identity get() {
    return Objects.requireNonNull(identity);
  }

  Optional<Identity> find() {
    return Optional.ofNullable(identity);
  }

  /** Replaces the identity at once, and completes when it is durable. */
  public CompletableFuture<Void> write(Identity updated) {
    if (!updated.equals(identity) || lastWrite.state() != Future.State.SUCCESS) {
      identity = updated;
      lastWrite = lastWrite.handle((_, _) -> updated).thenAcceptAsync(file::write, worker);
    }
    return lastWrite;
  }
}
