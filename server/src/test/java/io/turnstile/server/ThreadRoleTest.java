package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.SystemEnvironment;
import io.turnstile.server.ThreadRole.Duty;
import io.turnstile.server.warmup.CodeWarmer;
import io.turnstile.server.warmup.WarmUpGate;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code ThreadPrioritiesTest} checks that a node applies the roles. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ThreadRoleTest {
  @AutoClose private final SystemEnvironment environment = new SystemEnvironment();
  @TempDir Path directory;

  @Test
  void warmUpAndItsNodeHaveTheLowestPriority() throws InterruptedException {
    assertThat(listWarmUpThreadNames())
        .noneMatch(name -> ThreadRole.findByThreadName(name) == ThreadRole.STATEMENT)
        .filteredOn(name -> ThreadRole.findByThreadName(name) == ThreadRole.WARM_UP)
        .contains(CodeWarmer.THREAD_NAME, CodeWarmer.SCRATCH_THREAD_NAME);
    for (Duty duty : Duty.values()) {
      int warmUpIncrement = ThreadRole.WARM_UP.getNiceIncrement(duty);
      assertThat(warmUpIncrement).isGreaterThan(ThreadRole.STATEMENT.getNiceIncrement(duty));
      assertThat(ThreadRole.values())
          .extracting(role -> role.getNiceIncrement(duty))
          .allMatch(increment -> increment <= warmUpIncrement || increment == ThreadRole.IDLE);
    }
  }

  /** Runs two rounds, and returns the names of the threads that have started meanwhile. */
  private List<String> listWarmUpThreadNames() throws InterruptedException {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    Set<Thread> newThreads = new HashSet<>();
    var warmUpThread = new CompletableFuture<Thread>();
    var sampleCount = new AtomicInteger();
    // The warm-up takes one sample at its start, and one before each round.
    var gate =
        new WarmUpGate(
            () -> {
              warmUpThread.complete(Thread.currentThread());
              newThreads.addAll(Thread.getAllStackTraces().keySet());
              return new WarmUpGate.Sample(Long.MAX_VALUE, sampleCount.incrementAndGet() > 3);
            },
            System::nanoTime);

    new CodeWarmer(environment, directory, Optional.empty(), gate).start();
    warmUpThread.join().join();

    newThreads.removeAll(earlierThreads);
    return newThreads.stream().map(Thread::getName).toList();
  }
}
