package io.turnstile.consensus.driver;

import io.turnstile.consensus.core.VoterMark;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link VoterMark} of the last clean stop, in the data directory. It stays after later runs,
 * when its witnesses refuse it. Methods block.
 */
final class StopFile {
  private static final Logger logger = LoggerFactory.getLogger(StopFile.class);
  private static final int FORMAT_VERSION = 1;

  private final StateFile<VoterMark> file;

  StopFile(Disk disk, Path directory) {
    file =
        new StateFile<>(
            disk, directory.resolve("stop"), FORMAT_VERSION, Codec.derive(VoterMark.class));
  }

  /** An unreadable file counts as none, which only keeps the recovery gate closed. */
  Optional<VoterMark> read() {
    try {
      return file.read().filter(mark -> mark.stop().isPresent());
    } catch (MalformedDataException | UncheckedIOException e) {
      logger.warn("Ignoring the mark of a clean stop: {}", e.getMessage());
      return Optional.empty();
    }
  }

  void write(VoterMark mark) {
    file.write(mark);
  }

  void delete() {
    if (file.disk().exists(file.path())) {
      file.disk().deleteRecursively(file.path());
    }
  }
}
