package io.turnstile.runtime;

import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Every source of nondeterminism in one node except the network. All methods are thread-safe. */
public interface Environment {
  Clock getClock();

  /** Returns a generator that any thread may use. */
  RandomGenerator getRandom();

  Disk getDisk();

  VersionGate getVersionGate();

  EventLoop createEventLoop(String name);

  /** Creates a pool for disk I/O and computation. Its tasks run concurrently, in any order. */
  Executor createWorkerPool(String name, int threadCount);

  /** Stops the node as a crash would, because continuing could give a wrong result. */
  void halt(String reason, @Nullable Throwable cause);

  /** Returns a random UUID from {@link #getRandom}. */
  default UUID generateUuid() {
    return new UUID(getRandom().nextLong(), getRandom().nextLong());
  }
}
