package io.turnstile.server;

import io.turnstile.consensus.core.VoterMark;
import io.turnstile.consensus.core.VoterMarkStore;
import io.turnstile.runtime.Codec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One disk ID's {@link VoterMark}, in files that are never synced. The page cache keeps every write
 * until the next reboot, so a file is exact only under the fingerprint that it had when it was
 * written. Under any other it is a lower bound.
 *
 * <p>One file is in a memory file system, which no volume snapshot includes. A second one outlasts
 * a container, and is in the state directory unless that shares the data directory's device. Both
 * are named after the disk ID, which a copy of the data directory has at any path.
 */
final class VoterMarkFile implements VoterMarkStore {
  /** A file that is open for writing. */
  private record Output(Path path, RandomAccessFile file, int fingerprint) {}

  /** {@code sequenceNumber} orders the writes of all processes to both files. */
  private record Contents(int fingerprint, long sequenceNumber, VoterMark mark) {}

  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final Codec<Contents> CODEC = Codec.derive(Contents.class);

  private final String fileName;
  private final Path stateDirectory;
  private final Path dataDirectory;
  private final Path memoryFileSystem;

  /** Null until the first write. */
  private @Nullable List<Output> outputs;

  private long sequenceNumber;

  /** {@code memoryFileSystem} is a directory in which every user can create files. */
  VoterMarkFile(UUID diskId, Path stateDirectory, Path dataDirectory, Path memoryFileSystem) {
    fileName = diskId + ".mark";
    this.stateDirectory = stateDirectory;
    this.dataDirectory = dataDirectory;
    this.memoryFileSystem = memoryFileSystem;
  }

  @Override
  public Optional<VoterMark> readExactMark() {
    return readLatestContents(/* isExactMarkRequired= */ true).map(Contents::mark);
  }

  @Override
  public Optional<VoterMark> readLowerBound() {
    return readLatestContents(/* isExactMarkRequired= */ false).map(Contents::mark);
  }

  /** Deletes each file that cannot take the mark, so that no earlier one stays exact. */
  @Override
  public synchronized void writeMark(VoterMark mark) {
    if (outputs == null) {
      sequenceNumber =
          readLatestContents(/* isExactMarkRequired= */ false)
              .map(Contents::sequenceNumber)
              .orElse(0L);
      outputs = openFiles();
    }
    sequenceNumber++;
    outputs.removeIf(output -> !tryWrite(output, mark));
  }

  private Optional<Contents> readLatestContents(boolean isExactMarkRequired) {
    return listPaths().stream()
        .flatMap(path -> readFile(path, isExactMarkRequired).stream())
        .max(Comparator.comparingLong(Contents::sequenceNumber));
  }

  private List<Output> openFiles() {
    // A file from before the data directory moved to this device would not advance.
    deleteFile(stateDirectory.resolve(fileName));
    List<Output> opened = new ArrayList<>();
    for (Path path : listPaths()) {
      try {
        var file = new RandomAccessFile(path.toFile(), "rw");
        opened.add(new Output(path, file, hashFingerprint(path).orElse(0)));
      } catch (IOException unwritableFile) {
        deleteFile(path);
      }
    }
    return opened;
  }

  private List<Path> listPaths() {
    List<Path> paths = new ArrayList<>();
    MemoryDirectory.prepareDirectory(memoryFileSystem)
        .ifPresent(directory -> paths.add(directory.resolve(fileName)));
    if (prepareStateDirectory()) {
      paths.add(stateDirectory.resolve(fileName));
    }
    return paths;
  }

  /** Returns whether the directory exists on another device than the data directory. */
  private boolean prepareStateDirectory() {
    try {
      Files.createDirectories(stateDirectory);
      return !Files.getAttribute(stateDirectory, "unix:dev")
          .equals(Files.getAttribute(dataDirectory, "unix:dev"));
    } catch (IOException | UnsupportedOperationException unusableDirectory) {
      return false;
    }
  }

  /** Ignores a file that this process could not advance. */
  private static Optional<Contents> readFile(Path path, boolean isExactMarkRequired) {
    try {
      var stored = ByteBuffer.wrap(Files.readAllBytes(path));
      path.getFileSystem().provider().checkAccess(path, AccessMode.WRITE);
      if (stored.remaining() < HEADER_BYTES || stored.getInt() != FORMAT_VERSION) {
        return Optional.empty();
      }
      int checksum = stored.getInt();
      int sizeBytes = stored.getInt();
      if (sizeBytes <= 0 || sizeBytes > stored.remaining()) {
        return Optional.empty();
      }
      byte[] encoded = new byte[sizeBytes];
      stored.get(encoded);
      return Optional.of(encoded)
          .filter(bytes -> computeChecksum(bytes) == checksum)
          .map(CODEC::decode)
          .filter(
              contents ->
                  !isExactMarkRequired
                      || hashFingerprint(path).equals(Optional.of(contents.fingerprint())));
    } catch (IOException absentFile) {
      return Optional.empty();
    }
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Unlike a store into a memory mapping, a write survives the truncation of the file. */
  private boolean tryWrite(Output output, VoterMark mark) {
    byte[] encoded = CODEC.encode(new Contents(output.fingerprint(), sequenceNumber, mark));
    try {
      output.file().seek(0);
      output
          .file()
          .write(
              ByteBuffer.allocate(HEADER_BYTES + encoded.length)
                  .putInt(FORMAT_VERSION)
                  .putInt(computeChecksum(encoded))
                  .putInt(encoded.length)
                  .put(encoded)
                  .array());
      return true;
    } catch (IOException e) {
      discardOutput(output);
      return false;
    }
  }

  private static void discardOutput(Output output) {
    deleteFile(output.path());
    try {
      output.file().close();
    } catch (IOException _) {
      // The descriptor is released in any case.
    }
  }

  private static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException _) {
      // The other file has the later mark.
    }
  }

  private static Optional<Integer> hashFingerprint(Path path) {
    return SystemMachine.readFingerprint(path).map(String::hashCode);
  }
}
