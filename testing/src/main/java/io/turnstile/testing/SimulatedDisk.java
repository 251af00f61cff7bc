package io.turnstile.testing;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.testing.DirectoryTree.Assignment;
import io.turnstile.testing.DirectoryTree.Directory;
import io.turnstile.testing.DirectoryTree.Entry;
import io.turnstile.testing.DirectoryTree.Inode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file system in memory, with a page cache, a capacity, I/O errors and power loss. It outlives
 * the processes that use it. Paths are absolute.
 */
public final class SimulatedDisk implements Disk {
  /** The kinds of operation, for fault injection. */
  public enum Operation {
    READ,
    WRITE,
    /** A failure leaves the unsynced writes readable, and no later sync writes them. */
    SYNC,
    /** Opens a file, tests for a path or lists a directory. */
    LOOKUP,
    /** Creates, links, renames or deletes. */
    CHANGE_DIRECTORY,
    SYNC_DIRECTORY;

    boolean isChange() {
      return this != READ && this != LOOKUP;
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(SimulatedDisk.class);
  private static final long UNLIMITED_BYTES = 1L << 40;

  private final Simulation simulation;
  private final Set<Path> pathsDamagedBelowCache = new HashSet<>();
  private final DirectoryTree tree;
  private Consumer<Operation> operationListener = _ -> {};
  private Consumer<Path> removalListener = _ -> {};
  private BiPredicate<Operation, Path> errorCondition = (_, _) -> false;
  private long capacityBytes = UNLIMITED_BYTES;
  private long readBytes;
  private long errorCount;
  private boolean hasFailedSync;

  public SimulatedDisk(Simulation simulation) {
    this(simulation, new DirectoryTree());
  }

  private SimulatedDisk(Simulation simulation, DirectoryTree tree) {
    this.simulation = simulation;
    this.tree = tree;
  }

  /** Limits the sum of the files' sizes. A write that exceeds it is partial, and then fails. */
  public void setCapacityBytes(long limitBytes) {
    capacityBytes = limitBytes;
  }

  public void setFull(boolean shouldBeFull) {
    capacityBytes = shouldBeFull ? 0 : UNLIMITED_BYTES;
  }

  /** From now on, each operation for which {@code condition} holds fails with {@code EIO}. */
  public void injectErrors(BiPredicate<Operation, Path> condition) {
    errorCondition = condition;
  }

  public void clearErrors() {
    errorCondition = (_, _) -> false;
  }

  /** Returns how many operations have failed with {@code EIO} or {@code ENOSPC}. */
  public long getErrorCount() {
    return errorCount;
  }

  /** Returns whether a sync has failed, which can have lost writes. */
  public boolean hasFailedSync() {
    return hasFailedSync;
  }

  /** Returns the number of bytes that were read from files. */
  public long getReadBytes() {
    return readBytes;
  }

  /** Drops, keeps or tears each unsynced write, and drops or keeps each unsynced name. */
  public void losePower() {
    tree.losePower(simulation.getRandom());
    tree.listFiles().forEach(file -> file.losePower(simulation.getRandom()));
  }

  /** Drops the clean cached pages, which exposes what a failed sync did not write. */
  public void evictCleanPages() {
    tree.listFiles().forEach(SimulatedFile::evictCleanPages);
  }

  /** Returns a synced image of what a process would read now. */
  public SimulatedDisk copyDisk() {
    return new SimulatedDisk(simulation, tree.copyTree());
  }

  public List<Path> listNonEmptyFiles(Path path) {
    return switch (tree.findInode(path)) {
      case null -> List.of();
      case SimulatedFile file -> file.getSizeBytes() > 0 ? List.of(path) : List.of();
      case Directory directory ->
          directory.getNames().stream()
              .flatMap(name -> listNonEmptyFiles(path.resolve(name)).stream())
              .toList();
    };
  }

  /** Durably inverts the bits of {@code mask} in one byte, without a new modification time. */
  public void corruptByte(Path path, long offset, int mask) {
    getFile(path).corruptByte((int) offset, mask);
  }

  /** Returns the same files, without injected errors, listeners or counted reads. */
  public SimulatedDisk createInspectionView() {
    return new SimulatedDisk(simulation, tree);
  }

  /** Sets what runs just before a path is deleted or renamed. */
  public void setRemovalListener(Consumer<Path> listener) {
    removalListener = listener;
  }

  void setOperationListener(Consumer<Operation> listener) {
    operationListener = listener;
  }

  /** Makes uncached reads of {@code path} return zeros, while the page cache keeps the contents. */
  public void damageBelowCache(Path path) {
    pathsDamagedBelowCache.add(path);
  }

  @Override
  public boolean tryReadUncached(Path file, ByteBuffer target, long offset) {
    if (!pathsDamagedBelowCache.contains(file)) {
      return false;
    }
    target.duplicate().put(new byte[target.remaining()]);
    return true;
  }

  @Override
  public DiskFile openForReading(Path path) {
    beginOperation(Operation.LOOKUP, path);
    return new OpenFile(path, getFile(path));
  }

  @Override
  public DiskFile openForWriting(Path path) {
    if (tree.findInode(path) == null) {
      createEntry(path, new SimulatedFile());
    }
    return openForReading(path);
  }

  @Override
  public boolean exists(Path path) {
    beginOperation(Operation.LOOKUP, path);
    return tree.findInode(path) != null;
  }

  @Override
  public Optional<Object> findFileKey(Path path) {
    return Optional.of(getFile(path));
  }

  @Override
  public FileStatus getStatus(Path path) {
    beginOperation(Operation.LOOKUP, path);
    SimulatedFile file = getFile(path);
    return new FileStatus(file.getSizeBytes(), file.getModificationStamp());
  }

  @Override
  public List<Path> listDirectory(Path path) {
    beginOperation(Operation.LOOKUP, path);
    return tree.findInode(path) instanceof Directory directory
        ? directory.getNames().stream().map(path::resolve).toList()
        : List.of();
  }

  @Override
  public void createDirectories(Path directory) {
    if (!exists(directory)) {
      Path parent = Objects.requireNonNull(directory.getParent());
      createDirectories(parent);
      createEntry(directory, new Directory());
      syncDirectory(parent);
    }
  }

  /** Not atomic: each entry is its own operation. */
  @Override
  public void deleteRecursively(Path path) {
    listDirectory(path).forEach(this::deleteRecursively);
    if (tree.findInode(path) != null) {
      beginOperation(Operation.CHANGE_DIRECTORY, path);
      removalListener.accept(path);
      tree.applyOperation(new Assignment(getEntry(path), null));
    }
  }

  @Override
  public void rename(Path source, Path target) {
    beginOperation(Operation.CHANGE_DIRECTORY, target);
    if (tree.findInode(target) instanceof Directory directory && !directory.getNames().isEmpty()) {
      throw new UncheckedIOException(new DirectoryNotEmptyException(target.toString()));
    }
    Inode inode = getInode(source, Inode.class);
    removalListener.accept(source);
    tree.applyOperation(
        new Assignment(getEntry(source), null), new Assignment(getEntry(target), inode));
  }

  @Override
  public void createHardLink(Path link, Path existingFile) {
    createEntry(link, getFile(existingFile));
  }

  @Override
  public void syncDirectory(Path directory) {
    beginOperation(Operation.SYNC_DIRECTORY, directory);
    tree.sync(getInode(directory, Directory.class));
  }

  @Override
  public long getFreeBytes(Path path) {
    if (capacityBytes == UNLIMITED_BYTES || capacityBytes == 0) {
      return capacityBytes;
    }
    long usedBytes = tree.listFiles().stream().mapToLong(SimulatedFile::getAllocatedBytes).sum();
    return Math.max(0, capacityBytes - usedBytes);
  }

  private void createEntry(Path path, Inode inode) {
    beginOperation(Operation.CHANGE_DIRECTORY, path);
    Entry entry = getEntry(path);
    if (tree.findInode(path) != null) {
      throw new UncheckedIOException(new FileAlreadyExistsException(path.toString()));
    }
    if (capacityBytes == 0) {
      throw createNoSpaceException();
    }
    tree.applyOperation(new Assignment(entry, inode));
  }

  private Entry getEntry(Path path) {
    return new Entry(
        getInode(Objects.requireNonNull(path.getParent()), Directory.class),
        String.valueOf(path.getFileName()));
  }

  private SimulatedFile getFile(Path path) {
    return getInode(path, SimulatedFile.class);
  }

  private <T extends Inode> T getInode(Path path, Class<T> type) {
    Inode inode = tree.findInode(path);
    if (inode == null || !type.isInstance(inode)) {
      throw new UncheckedIOException(new NoSuchFileException(path.toString()));
    }
    return type.cast(inode);
  }

  private void beginOperation(Operation operation, Path path) {
    operationListener.accept(operation);
    if (errorCondition.test(operation, path)) {
      logger.info("Injecting EIO into operation={} on path={}", operation, path);
      errorCount++;
      hasFailedSync |= operation == Operation.SYNC;
      simulation.countEvent("ioErrors." + operation);
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
  }

  private UncheckedIOException createNoSpaceException() {
    errorCount++;
    return new UncheckedIOException(new IOException("No space left on device"));
  }

  private final class OpenFile implements DiskFile {
    private final Path path;
    private final SimulatedFile file;

    OpenFile(Path path, SimulatedFile file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public void readFully(ByteBuffer buffer, long offset) {
      beginOperation(Operation.READ, path);
      readBytes += buffer.remaining();
      file.readFully(buffer, offset);
    }

    @Override
    public void writeFully(ByteBuffer buffer, long offset) {
      beginOperation(Operation.WRITE, path);
      file.write(
          buffer, file.countWritableBytes(buffer.remaining(), offset, getFreeBytes(path)), offset);
      if (buffer.hasRemaining()) {
        throw createNoSpaceException();
      }
    }

    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public void truncate(long sizeBytes) {
      beginOperation(Operation.WRITE, path);
      file.truncate(sizeBytes);
    }

    @Override
    public void sync() {
      try {
        beginOperation(Operation.SYNC, path);
      } catch (UncheckedIOException e) {
        file.failSync(simulation.getRandom());
        throw e;
      }
      file.sync();
    }

    @Override
    public void close() {}
  }
}
