package io.turnstile.server.warmup;

import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * Omits the syncs of a {@link ScratchNode}. Its files never outlive the process, and each sync
 * would compete with a copy and with real commits.
 */
record UnsyncedDisk(Disk disk) implements Disk {
  private record UnsyncedFile(DiskFile file) implements DiskFile {
    @Override
    public void readFully(ByteBuffer buffer, long offset) {
      file.readFully(buffer, offset);
    }

    @Override
    public void writeFully(ByteBuffer buffer, long offset) {
      file.writeFully(buffer, offset);
    }

    @Override
    public long getSizeBytes() {
      return file.getSizeBytes();
    }

    @Override
    public void truncate(long sizeBytes) {
      file.truncate(sizeBytes);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {
      file.close();
    }
  }

  @Override
  public DiskFile openForReading(Path file) {
    return new UnsyncedFile(disk.openForReading(file));
  }

  @Override
  public DiskFile openForWriting(Path file) {
    return new UnsyncedFile(disk.openForWriting(file));
  }

  @Override
  public boolean exists(Path path) {
    return disk.exists(path);
  }

  @Override
  public FileStatus getStatus(Path file) {
    return disk.getStatus(file);
  }

  @Override
  public List<Path> listDirectory(Path directory) {
    return disk.listDirectory(directory);
  }

  @Override
  public void createDirectories(Path directory) {
    disk.createDirectories(directory);
  }

  @Override
  public void deleteRecursively(Path path) {
    disk.deleteRecursively(path);
  }

  @Override
  public void rename(Path source, Path target) {
    disk.rename(source, target);
  }

  @Override
  public void createHardLink(Path link, Path existingFile) {
    disk.createHardLink(link, existingFile);
  }

  @Override
  public void syncDirectory(Path directory) {}

  @Override
  public long getFreeBytes(Path path) {
    return disk.getFreeBytes(path);
  }
}
