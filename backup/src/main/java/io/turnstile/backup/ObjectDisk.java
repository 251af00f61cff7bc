package io.turnstile.backup;

import io.turnstile.backup.BackupException.Kind;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.Futures;
import io.turnstile.runtime.MalformedDataException;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;

/**
 * A bucket as a {@link Disk} whose paths are {@code /BUCKET/KEY}. A file is one object, which is
 * read and written whole; nothing can be appended, renamed or linked. Listings and {@link
 * #readAllBytes} show only this instance's changes until {@link #clearCache}.
 */
public final class ObjectDisk implements Disk {
  /** The number of simultaneous transfers, each of which holds one object in memory. */
  static final int TRANSFER_COUNT = 8;

  /** The size at which writers begin the next object. */
  static final int OBJECT_BYTES = 16 << 20;

  /** The size that a listing gives a directory. */
  private static final long DIRECTORY_SIZE = -1;

  private record Lock(Path file, UUID ownerId) {
    byte[] encode() {
      return ownerId.toString().getBytes(StandardCharsets.US_ASCII);
    }
  }

  private final ObjectStore store;

  // Guarded by this object's monitor.
  private final Map<Path, NavigableMap<String, Long>> sizesByDirectory = new HashMap<>();
  private final Map<Path, Optional<byte[]>> smallFiles = new HashMap<>();
  private final Map<Path, CompletableFuture<Optional<byte[]>>> downloads = new HashMap<>();

  /** Once present, each change first checks that the lock file still names this process. */
  private volatile Optional<Lock> lock = Optional.empty();

  ObjectDisk(ObjectStore store) {
    this.store = store;
  }

  String getServerName() {
    return store.getServerName();
  }

  /**
   * Takes {@code lockFile} from any other process, whose later changes then fail. A change that has
   * already begun still completes, so this only ends a duplicate: {@link #createFile} excludes it.
   *
   * @throws BackupException if the server ignores conditional writes
   */
  void takeLock(Path lockFile, UUID ownerId) {
    var newLock = new Lock(lockFile, ownerId);
    checkConditionalWrites(lockFile, newLock.encode());
    lock = Optional.of(newLock);
    clearCache();
  }

  /** Writes {@code file}, and fails if a conditional write then replaces it. */
  void checkConditionalWrites(Path file, byte[] contents) {
    writeAtomically(file, contents);
    if (store.putObjectIfAbsent(getKey(file), contents)) {
      throw new BackupException(
          Kind.FAILURE,
          "the server of %s ignores If-None-Match, so it cannot exclude a second writer"
              .formatted(formatUrl(file)));
    }
  }

  /** Writes {@code file} unless it exists, and returns whether it now has {@code contents}. */
  boolean createFile(Path file, byte[] contents) {
    checkLock();
    // A retry finds the object of an attempt whose response was lost.
    boolean isCreated =
        store.putObjectIfAbsent(getKey(file), contents) || hasContents(file, contents);
    if (isCreated) {
      recordFile(file, contents.length);
    }
    return isCreated;
  }

  synchronized void clearCache() {
    sizesByDirectory.clear();
    smallFiles.clear();
    downloads.clear();
  }

  @Override
  public void writeAtomically(Path file, byte[] contents) {
    checkLock();
    store.putObject(getKey(file), contents);
    recordFile(file, contents.length);
  }

  /** Creates an empty file, as markers are. */
  @Override
  public DiskFile openForWriting(Path file) {
    if (!createFile(file, new byte[0])) {
      throw createUnsupportedError("modify", file);
    }
    return new DownloadedFile(file, new byte[0]);
  }

  @Override
  public synchronized byte[] readAllBytes(Path file) {
    return findSmallFile(file).orElseThrow(() -> createMissingError(file));
  }

  /** Also downloads the files that follow in name order, for a sequential reader. */
  @Override
  public DiskFile openForReading(Path file) {
    try {
      return new DownloadedFile(
          file, startDownloads(file).join().orElseThrow(() -> createMissingError(file)));
    } catch (CompletionException e) {
      throw Futures.unwrapFailure(e) instanceof BackupException failure ? failure : e;
    }
  }

  private synchronized CompletableFuture<Optional<byte[]>> startDownloads(Path file) {
    List<Path> window =
        getSizes(getParent(file)).tailMap(getName(file), true).keySet().stream()
            .limit(TRANSFER_COUNT)
            .map(file::resolveSibling)
            .toList();
    if (!window.contains(file)) {
      throw createMissingError(file);
    }
    downloads.keySet().retainAll(window);
    for (Path path : window) {
      var _ =
          downloads.computeIfAbsent(
              path,
              _ ->
                  CompletableFuture.supplyAsync(
                      () -> store.findObject(getKey(path)), Thread::startVirtualThread));
    }
    return Objects.requireNonNull(downloads.get(file));
  }

  /** Finds a directory only if its parent has been listed. */
  @Override
  public synchronized boolean exists(Path path) {
    Map<String, Long> sizes = sizesByDirectory.get(getParent(path));
    return sizes == null ? findSmallFile(path).isPresent() : sizes.containsKey(getName(path));
  }

  @Override
  public synchronized FileStatus getStatus(Path file) {
    Long sizeBytes = getSizes(getParent(file)).get(getName(file));
    if (sizeBytes == null) {
      throw createMissingError(file);
    }
    return new FileStatus(sizeBytes, 0);
  }

  @Override
  public synchronized List<Path> listDirectory(Path directory) {
    return getSizes(directory).keySet().stream().map(directory::resolve).toList();
  }

  @Override
  public void deleteRecursively(Path path) {
    checkLock();
    Long sizeBytes;
    synchronized (this) {
      sizeBytes = getSizes(getParent(path)).get(getName(path));
    }
    if (sizeBytes == null) {
      return;
    }
    if (sizeBytes == DIRECTORY_SIZE) {
      deletePrefix(getKey(path) + "/");
    } else {
      store.deleteObject(getKey(path));
    }
    synchronized (this) {
      getSizes(getParent(path)).remove(getName(path));
      sizesByDirectory.keySet().removeIf(directory -> directory.startsWith(path));
      smallFiles.keySet().removeIf(file -> file.startsWith(path));
      downloads.clear();
    }
  }

  private void deletePrefix(String prefix) {
    var _ =
        store.listEntries(prefix).stream()
            .map(ObjectStore.Entry::key)
            .gather(Gatherers.mapConcurrent(TRANSFER_COUNT, this::deleteEntry))
            .toList();
  }

  private String deleteEntry(String key) {
    if (key.endsWith("/")) {
      deletePrefix(key);
    } else {
      store.deleteObject(key);
    }
    return key;
  }

  @Override
  public void createDirectories(Path directory) {}

  @Override
  public void syncDirectory(Path directory) {}

  @Override
  public long getFreeBytes(Path path) {
    return Long.MAX_VALUE;
  }

  @Override
  public void rename(Path source, Path target) {
    throw createUnsupportedError("rename", source);
  }

  @Override
  public void createHardLink(Path link, Path existingFile) {
    throw createUnsupportedError("link", existingFile);
  }

  private void checkLock() {
    Lock held = lock.orElse(null);
    if (held != null && !hasContents(held.file, held.encode())) {
      throw new BackupException(
          Kind.INVALID_ARGUMENTS,
          formatUrl(getParent(held.file)) + " is in use by another process");
    }
  }

  private boolean hasContents(Path file, byte[] expected) {
    return store
        .findObject(getKey(file))
        .filter(actual -> Arrays.equals(actual, expected))
        .isPresent();
  }

  private synchronized void recordFile(Path file, long sizeBytes) {
    smallFiles.remove(file);
    downloads.remove(file);
    for (Path path = file; path.getNameCount() > 1; path = getParent(path)) {
      Map<String, Long> sizes = sizesByDirectory.get(getParent(path));
      if (sizes != null) {
        sizes.put(getName(path), path.equals(file) ? sizeBytes : DIRECTORY_SIZE);
      }
    }
  }

  private Optional<byte[]> findSmallFile(Path file) {
    return smallFiles.computeIfAbsent(file, _ -> store.findObject(getKey(file)));
  }

  private NavigableMap<String, Long> getSizes(Path directory) {
    return sizesByDirectory.computeIfAbsent(
        directory,
        _ -> {
          String prefix = directory.getNameCount() == 1 ? "" : getKey(directory) + "/";
          NavigableMap<String, Long> sizes = new TreeMap<>();
          for (ObjectStore.Entry entry : store.listEntries(prefix)) {
            sizes.put(
                entry.key().substring(prefix.length()).replace("/", ""),
                entry.key().endsWith("/") ? DIRECTORY_SIZE : entry.sizeBytes());
          }
          return sizes;
        });
  }

  private static String getKey(Path path) {
    return path.subpath(1, path.getNameCount()).toString();
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  private static String getName(Path path) {
    return String.valueOf(path.getFileName());
  }

  private static String formatUrl(Path path) {
    return new StorageLocation.Bucket(path).toString();
  }

  private static MalformedDataException createMissingError(Path file) {
    return new MalformedDataException(formatUrl(file) + " is missing");
  }

  private static UnsupportedOperationException createUnsupportedError(String verb, Path path) {
    return new UnsupportedOperationException("cannot " + verb + " " + formatUrl(path));
  }

  private record DownloadedFile(Path path, byte[] contents) implements DiskFile {
    @Override
    public void readFully(ByteBuffer buffer, long offset) {
      if (offset + buffer.remaining() > contents.length) {
        throw new UncheckedIOException(new EOFException(formatUrl(path)));
      }
      buffer.put(contents, (int) offset, buffer.remaining());
    }

    @Override
    public long getSizeBytes() {
      return contents.length;
    }

    @Override
    public void writeFully(ByteBuffer buffer, long offset) {
      throw createUnsupportedError("modify", path);
    }

    @Override
    public void truncate(long sizeBytes) {
      throw createUnsupportedError("modify", path);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
