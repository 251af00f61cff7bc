package io.turnstile.server;

import static io.turnstile.server.HeapPrefaulter.HEADROOM_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.turnstile.runtime.EventLoop;
import io.turnstile.runtime.Registration;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class HeapPrefaulterTest {
  private static final long HEAP_BYTES = 2 * HEADROOM_BYTES;
  private static final long PAGE_BYTES = 64 << 10;

  /** Ignores delays. */
  private record ManualLoop(ArrayDeque<Runnable> tasks) implements EventLoop {
    @Override
    public Registration schedule(Duration delay, Runnable task) {
      execute(task);
      return () -> {};
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    void runTasks(int maxTaskCount) {
      for (int i = 0; i < maxTaskCount && !tasks.isEmpty(); i++) {
        tasks.remove().run();
      }
    }
  }

  @Test
  void followsOldGenerationUntilWholeHeapIsResident(@TempDir Path directory) throws Exception {
    var loop = new ManualLoop(new ArrayDeque<>());
    var oldGenerationBytes = new AtomicLong();
    try (Arena arena = Arena.ofConfined();
        var file =
            FileChannel.open(
                directory.resolve("heap"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
      MemorySegment heap = file.map(FileChannel.MapMode.PRIVATE, 0, HEAP_BYTES, arena);
      new HeapPrefaulter(loop, heap.address(), HEAP_BYTES, oldGenerationBytes::get)
          .prefaultPages(0);

      loop.runTasks(100);
      assertThat(heap.asSlice(0, HEADROOM_BYTES).isLoaded()).isTrue();
      assertThat(heap.asSlice(HEAP_BYTES - PAGE_BYTES).isLoaded()).isFalse();

      oldGenerationBytes.set(HEAP_BYTES - HEADROOM_BYTES);
      loop.runTasks(100);
      assertThat(heap.isLoaded()).isTrue();
      assertThat(loop.tasks()).isEmpty();
    }
  }
}
