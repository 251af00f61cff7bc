package io.turnstile.server;

import io.turnstile.log.LogPosition;
import io.turnstile.membership.identity.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;

/**
 * A {@link Machine}'s commit mark, in a memory-mapped file that is never synced. The page cache
 * keeps every write until the next reboot, so the mark counts only under the fingerprint that the
 * file had when it was written.
 */
final class CommitMarkFile {
  private static final int FORMAT_VERSION = 1;
  private static final int FINGERPRINT_OFFSET = 4;
  private static final int POSITION_OFFSET = 8;
  private static final int SIZE_BYTES = 16;

  private final Path stateDirectory;
  private final Path path;

  /** A heap buffer until the file is mapped, and if it cannot be. */
  private volatile ByteBuffer contents = ByteBuffer.allocate(SIZE_BYTES);

  CommitMarkFile(Path stateDirectory, Path dataDirectory) {
    this.stateDirectory = stateDirectory;
    path =
        stateDirectory.resolve(
            UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(StandardCharsets.UTF_8))
                + ".commit");
  }

  /** Maps the file. A mark that this process could not advance counts as unknown. */
  LogPosition readMark() {
    try {
      Files.createDirectories(stateDirectory);
      try (var channel =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Optional<Integer> fingerprint = SystemMachine.readFingerprint(path).map(String::hashCode);
        var stored = ByteBuffer.allocate(SIZE_BYTES);
        if (channel.read(stored) != SIZE_BYTES
            || stored.getInt(0) != FORMAT_VERSION
            || !fingerprint.equals(Optional.of(stored.getInt(FINGERPRINT_OFFSET)))) {
          stored
              .clear()
              .putInt(FORMAT_VERSION)
              .putInt(fingerprint.orElse(0))
              .putLong(Machine.UNKNOWN_COMMIT_MARK.value());
          // A write reports a full disk, where a store into the mapping would crash.
          channel.write(stored.flip(), 0);
        }
        contents = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
        return new LogPosition(stored.getLong(POSITION_OFFSET));
      }
    } catch (IOException unusableStateDirectory) {
      return Machine.UNKNOWN_COMMIT_MARK;
    }
  }

  void writeMark(LogPosition position) {
    contents.putLong(POSITION_OFFSET, position.value());
  }
}
