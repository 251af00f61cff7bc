package io.turnstile.snapshot.fetch;

import java.io.IOException;
import java.nio.file.*;
import java.util.concurrent.atomic.AtomicLongArray;

final class PaceStats {
  static final AtomicLongArray values = new AtomicLongArray(8);

  static {
    Thread.ofPlatform().daemon().name("stats").start(() -> {
      try {
        while (true) {
          Thread.sleep(250);
          Path path = Path.of("/dev/shm/pace/" + ProcessHandle.current().pid());
          Files.writeString(path, values + "\n", StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        }
      } catch (IOException | InterruptedException e) {
        System.err.println(e);
      }
    });
  }

  private PaceStats() {}
}
