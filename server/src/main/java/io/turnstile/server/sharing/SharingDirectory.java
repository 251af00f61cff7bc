package io.turnstile.server.sharing;

import io.turnstile.runtime.Clock;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One kind of entry that the nodes of a machine exchange through a memory file system, with one
 * file for each process. Unlike a peer, it is reachable from the start of a process. An entry that
 * its owner does not renew expires, and an I/O error counts as a missing entry. Not thread-safe.
 */
final class SharingDirectory<EntryT> {
  private record Contents(long writtenNanos, byte[] entry) {}

  private static final Codec<Contents> CONTENTS_CODEC = Codec.derive(Contents.class);
  private static final Logger logger = LoggerFactory.getLogger(SharingDirectory.class);
  private static final Duration DELETION_AGE = Duration.ofMinutes(1);

  private final Clock clock;
  private final Path directory;
  private final Path ownFile;
  private final Codec<EntryT> codec;
  private final Duration lifetime;
  private boolean hasOwnEntry;

  /** The monotonic time of {@code clock} must be the same in all processes, as it is on Linux. */
  SharingDirectory(
      Clock clock, Path directory, String ownName, Codec<EntryT> codec, Duration lifetime) {
    this.clock = clock;
    this.directory = directory;
    ownFile = directory.resolve(ownName);
    this.codec = codec;
    this.lifetime = lifetime;
  }

  void writeEntry(EntryT entry) {
    Path temporaryFile = Path.of(ownFile + ".tmp");
    try {
      if (!hasOwnEntry) {
        Files.createDirectories(directory);
      }
      Files.write(
          temporaryFile,
          CONTENTS_CODEC.encode(new Contents(clock.getMonotonicNanos(), codec.encode(entry))));
      Files.move(temporaryFile, ownFile, StandardCopyOption.ATOMIC_MOVE);
      hasOwnEntry = true;
    } catch (IOException e) {
      logger.debug("Cannot write file={}: {}", ownFile, e.toString());
      deleteEntry();
    }
  }

  void deleteEntry() {
    if (hasOwnEntry) {
      hasOwnEntry = false;
      deleteFile(ownFile);
    }
  }

  List<EntryT> readOtherEntries() {
    List<EntryT> entries = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        if (!file.equals(ownFile) && !file.toString().endsWith(".tmp")) {
          readEntry(file).ifPresent(entries::add);
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // The first writer creates the directory.
    }
    return entries;
  }

  private Optional<EntryT> readEntry(Path file) {
    try {
      Contents contents = CONTENTS_CODEC.decode(Files.readAllBytes(file));
      Duration age = Duration.ofNanos(clock.getMonotonicNanos() - contents.writtenNanos()).abs();
      if (age.compareTo(DELETION_AGE) > 0) {
        deleteFile(file);
      }
      return age.compareTo(lifetime) > 0
          ? Optional.empty()
          : Optional.of(codec.decode(contents.entry()));
    } catch (IOException | MalformedDataException e) {
      logger.debug("Ignoring file={}: {}", file, e.toString());
      return Optional.empty();
    }
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      logger.debug("Cannot delete file={}: {}", file, e.toString());
    }
  }
}
