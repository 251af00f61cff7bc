package io.turnstile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class HeapPrefaulterTest {
  private static final long MIB = 1 << 20;

  /** Runs each task at once, and records its delay. */
  private record ImmediateLoop(List<Long> delaysMillis) implements EventLoop {
    @Override
    public Registration schedule(Duration delay, Runnable task) {
      delaysMillis.add(delay.toMillis());
      execute(task);
      return () -> {};
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  @Test
  void pausesLongerBetweenStepsOnceTheNodeHasClients() {
    var loop = new ImmediateLoop(new ArrayList<>());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment heap = arena.allocate(12 * MIB, MIB);
      new HeapPrefaulter(
              loop,
              /* isServing= */ () -> true,
              /* hasHadClients= */ () -> loop.delaysMillis().size() > 1,
              heap.address() + heap.byteSize())
          .scheduleStep(Duration.ZERO, heap.address());
    }

    assertThat(loop.delaysMillis()).containsExactly(0L, 5L, 100L, 100L);
  }
}
