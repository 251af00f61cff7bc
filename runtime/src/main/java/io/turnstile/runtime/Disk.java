package io.turnstile.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The file system. Methods block, are thread-safe and throw {@link UncheckedIOException}. File
 * contents survive power loss only after {@link DiskFile#sync}, and directory entries only after
 * {@link #syncDirectory}.
 */
public interface Disk {
  /** Matches a UUID in a file name. */
  String UUID_PATTERN = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";

  /**
   * A file's metadata. Renaming or linking the file does not change it.
   *
   * @param modifiedNanos changes when the contents are written; only equality is meaningful
   */
  record FileStatus(long sizeBytes, long modifiedNanos) {}

  /** Opens an existing file for reading. */
  DiskFile openForReading(Path file);

  /** Opens a file for reading and writing, and creates it if it is absent. */
  DiskFile openForWriting(Path file);

  /** Returns false only for a path that is known to be absent; an I/O error is thrown. */
  boolean exists(Path path);

  /** Returns the metadata of an existing file. */
  FileStatus getStatus(Path file);

  /** Returns the identity of an existing file, such as its device and inode, if it has one. */
  default Optional<Object> findFileKey(Path file) {
    return Optional.empty();
  }

  /** Returns the entries of {@code directory} in name order, or none if it is absent. */
  List<Path> listDirectory(Path directory);

  /**
   * Returns the entries whose whole name matches {@code namePattern}. Use it to choose what to
   * delete, since any directory can also hold an operator's files.
   */
  default List<Path> listDirectory(Path directory, String namePattern) {
    Predicate<String> isMatch = Pattern.compile(namePattern).asMatchPredicate();
    return listDirectory(directory).stream()
        .filter(path -> isMatch.test(String.valueOf(path.getFileName())))
        .toList();
  }

  void createDirectories(Path directory);

  /** Deletes a file or a directory tree, if it exists. */
  void deleteRecursively(Path path);

  /** Renames a file or directory atomically, replacing a file at {@code target}. */
  void rename(Path source, Path target);

  void createHardLink(Path link, Path existingFile);

  void syncDirectory(Path directory);

  long getFreeBytes(Path path);

  /** Returns how many more files and sockets this process can open. */
  default long getFreeDescriptorCount() {
    return Long.MAX_VALUE;
  }

  /** Writes to a file, which it creates if absent, without syncing it. */
  default void writeAt(Path file, ByteBuffer bytes, long offset) {
    try (DiskFile output = openForWriting(file)) {
      output.writeFully(bytes, offset);
    }
  }

  /** Like {@link #writeAt}, with {@link DiskFile#writeUncached}. */
  default void writeUncached(Path file, ByteBuffer bytes, long offset) {
    try (DiskFile output = openForWriting(file)) {
      output.writeUncached(bytes, offset);
    }
  }

  /**
   * Fills {@code target} from the device, past the page cache, without changing its position.
   * Returns false if that is not possible; see {@link DirectIo}.
   */
  default boolean tryReadUncached(Path file, ByteBuffer target, long offset) {
    return false;
  }

  default byte[] readAllBytes(Path file) {
    try (DiskFile input = openForReading(file)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(input.getSizeBytes()));
      input.readFully(contents, 0);
      return contents.array();
    }
  }

  /** Replaces {@code file} atomically and durably. */
  default void writeAtomically(Path file, byte[] contents) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (DiskFile output = openForWriting(temporaryFile)) {
      output.truncate(0);
      output.writeFully(ByteBuffer.wrap(contents), 0);
      output.sync();
    }
    rename(temporaryFile, file);
    syncDirectory(Objects.requireNonNull(file.getParent()));
  }
}
