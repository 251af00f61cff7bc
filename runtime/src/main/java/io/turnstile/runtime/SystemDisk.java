package io.turnstile.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The operating system's file system. What it creates is accessible to its owner alone. It avoids
 * {@code Files.exists} and its kin, which report an I/O error as absence.
 */
public final class SystemDisk implements Disk {
  private static final int MAX_HEAP_TRANSFER_BYTES = 1 << 20;

  private static final FileAttribute<Set<PosixFilePermission>> PRIVATE_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  private static final FileAttribute<Set<PosixFilePermission>> PRIVATE_DIRECTORY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private interface Operation<T> {
    T run() throws IOException;
  }

  private interface Action {
    void run() throws IOException;
  }

  private static final class ChannelFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;

    /** Opened by the first aligned uncached write, if the file system allows that. */
    private @Nullable FileChannel directChannel;

    private boolean canOpenDirectChannel = true;

    ChannelFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public void writeUncached(ByteBuffer buffer, long offset) {
      FileChannel output = DirectIo.isAligned(buffer, offset) ? findDirectChannel() : null;
      if (output == null || !DirectIo.tryWrite(output, buffer, offset)) {
        writeFully(buffer, offset);
      }
    }

    @Override
    public void readFully(ByteBuffer buffer, long offset) {
      runAction(
          () -> {
            long start = offset - buffer.position();
            while (buffer.hasRemaining()) {
              int byteCount = channel.read(sliceForTransfer(buffer), start + buffer.position());
              if (byteCount < 0) {
                throw new java.io.EOFException(
                    "file=" + path + " ends before offset=" + (start + buffer.limit()));
              }
              buffer.position(buffer.position() + byteCount);
            }
          });
    }

    @Override
    public void writeFully(ByteBuffer buffer, long offset) {
      runAction(
          () -> {
            long start = offset - buffer.position();
            while (buffer.hasRemaining()) {
              int byteCount = channel.write(sliceForTransfer(buffer), start + buffer.position());
              buffer.position(buffer.position() + byteCount);
            }
          });
    }

    @Override
    public long getSizeBytes() {
      return runOperation(channel::size);
    }

    @Override
    public void truncate(long sizeBytes) {
      runAction(() -> channel.truncate(sizeBytes));
    }

    @Override
    public void sync() {
      runAction(() -> channel.force(false));
    }

    @Override
    public synchronized void close() {
      canOpenDirectChannel = false;
      runAction(
          () -> {
            try (channel) {
              if (directChannel != null) {
                directChannel.close();
              }
            }
          });
    }

    private synchronized @Nullable FileChannel findDirectChannel() {
      if (canOpenDirectChannel) {
        canOpenDirectChannel = false;
        directChannel = DirectIo.tryOpenForWriting(path);
      }
      return directChannel;
    }
  }

  @Override
  public boolean tryReadUncached(Path file, ByteBuffer target, long offset) {
    return DirectIo.tryRead(file, target, offset);
  }

  @Override
  public DiskFile openForReading(Path file) {
    return new ChannelFile(file, runOperation(() -> FileChannel.open(file)));
  }

  @Override
  public DiskFile openForWriting(Path file) {
    return new ChannelFile(
        file,
        runOperation(
            () ->
                FileChannel.open(
                    file,
                    Set.of(
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE),
                    PRIVATE_FILE)));
  }

  @Override
  public boolean exists(Path path) {
    return findAttributes(path).isPresent();
  }

  /** Follows a symbolic link, and fails if its target is absent, as on an unmounted volume. */
  public boolean isDirectory(Path path) {
    return exists(path)
        && runOperation(() -> Files.readAttributes(path, BasicFileAttributes.class)).isDirectory();
  }

  /**
   * Removes the permissions of the group and of others. Logs a warning if that is refused, as for a
   * mount point with another owner.
   */
  public void restrictToOwner(Path path) {
    try {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
      if (permissions.retainAll(PRIVATE_DIRECTORY.value())) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(SystemDisk.class)
          .warn("Cannot restrict path={} to its owner: {}", path, e.toString());
    }
  }

  @Override
  public List<Path> listDirectory(Path directory) {
    if (!isDirectory(directory)) {
      return List.of();
    }
    return runOperation(
        () -> {
          try (Stream<Path> entries = Files.list(directory)) {
            return entries.sorted().toList();
          }
        });
  }

  @Override
  public FileStatus getStatus(Path file) {
    BasicFileAttributes attributes =
        runOperation(() -> Files.readAttributes(file, BasicFileAttributes.class));
    return new FileStatus(
        attributes.size(), attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
  }

  @Override
  public Optional<Object> findFileKey(Path file) {
    return Optional.ofNullable(
        runOperation(() -> Files.readAttributes(file, BasicFileAttributes.class)).fileKey());
  }

  /** Also syncs the entry of each directory that it creates. */
  @Override
  public void createDirectories(Path directory) {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !isDirectory(directory)) {
      createDirectories(parent);
      runAction(() -> Files.createDirectories(directory, PRIVATE_DIRECTORY));
      syncDirectory(parent);
    }
  }

  @Override
  public void deleteRecursively(Path path) {
    if (findAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent()) {
      listDirectory(path).forEach(this::deleteRecursively);
    }
    runAction(() -> Files.deleteIfExists(path));
  }

  @Override
  public void rename(Path source, Path target) {
    runAction(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void createHardLink(Path link, Path existingFile) {
    runAction(() -> Files.createLink(link, existingFile));
  }

  @Override
  public void syncDirectory(Path directory) {
    runAction(
        () -> {
          try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
          }
        });
  }

  @Override
  public long getFreeDescriptorCount() {
    return KernelCounters.readFreeDescriptorCount();
  }

  @Override
  public long getFreeBytes(Path path) {
    // File reports an error as zero. FileStore throws, but parses the mount table at each call.
    long freeBytes = path.toFile().getUsableSpace();
    return freeBytes > 0
        ? freeBytes
        : runOperation(() -> Files.getFileStore(path).getUsableSpace());
  }

  /** Returns empty only if the file system reports that {@code path} has no entry. */
  private static Optional<BasicFileAttributes> findAttributes(Path path) {
    try {
      return Optional.of(
          Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The JDK copies a heap buffer through a direct one of equal size, which each thread retains. */
  private static ByteBuffer sliceForTransfer(ByteBuffer buffer) {
    int maxBytes = buffer.isDirect() ? Integer.MAX_VALUE : MAX_HEAP_TRANSFER_BYTES;
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), maxBytes));
  }

  private static <T> T runOperation(Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runAction(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
