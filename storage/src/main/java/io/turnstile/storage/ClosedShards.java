package io.turnstile.storage;

import io.turnstile.log.Cursor;
import java.nio.file.Path;
import java.util.List;

/** Accesses the cursor of a shard that no store has open, for backups and restores. */
public final class ClosedShards {
  private ClosedShards() {}

  /** Durably replaces the cursor of the closed shard in {@code directory}, and keeps its data. */
  public static void replaceCursor(
      ShardEngine.Factory engineFactory, Path directory, Cursor cursor) {
    try (ShardEngine engine = engineFactory.openEngine(directory)) {
      ShardState state = ShardState.decode(engine.getDurableState(), directory);
      engine.write(List.of(), state.advance(List.of(), cursor).encode());
      engine.flush();
    }
  }

  public static Cursor readCursor(ShardEngine.Factory engineFactory, Path directory) {
    return ShardState.decode(engineFactory.readCheckpointState(directory), directory).cursor();
  }
}
