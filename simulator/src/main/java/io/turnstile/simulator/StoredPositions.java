package io.turnstile.simulator;

import io.turnstile.log.Cursor;
import io.turnstile.log.LogPosition;
import io.turnstile.runtime.Disk;
import io.turnstile.storage.ShardException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the log positions of a node's files from {@code disk}, independently of its process. */
record StoredPositions(Disk disk) {
  static final Path LOG_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("log");
  static final Path SHARDS_DIRECTORY = SimulatedNode.DATA_DIRECTORY.resolve("shards");
  static final String SEGMENT_NAME_PATTERN = "\\d+\\.log";

  private static final String SUCCESSOR_NAME = "successor";

  /** Lists the position after which each segment starts, in ascending order. */
  Stream<LogPosition> listSegmentStarts(Path logDirectory) {
    return disk.listDirectory(logDirectory, SEGMENT_NAME_PATTERN).stream()
        .map(path -> String.valueOf(path.getFileName()).replace(".log", ""))
        .map(digits -> new LogPosition(Long.parseLong(digits)));
  }

  /** Returns the durable cursor of a shard, or empty if the shard is unreadable. */
  Optional<Cursor> readShardCursor(Path shardDirectory) {
    try {
      return Optional.of(MemoryShardEngine.readDurableCursor(disk, shardDirectory));
    } catch (ShardException e) {
      return Optional.empty();
    }
  }

  /** Lists the start of every segment and the position of every shard. */
  Stream<LogPosition> listPositionsOfBothGenerations() {
    return Stream.concat(
        listGenerationDirectories(LOG_DIRECTORY).flatMap(this::listSegmentStarts),
        listGenerationDirectories(SHARDS_DIRECTORY)
            .flatMap(directory -> disk.listDirectory(directory, "shard-\\d+").stream())
            .flatMap(directory -> readShardCursor(directory).stream())
            .map(Cursor::position));
  }

  private Stream<Path> listGenerationDirectories(Path liveDirectory) {
    return Stream.of(liveDirectory, liveDirectory.resolve(SUCCESSOR_NAME)).filter(disk::exists);
  }
}
