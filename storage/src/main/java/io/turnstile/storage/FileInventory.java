package io.turnstile.storage;

import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.DiskFile;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node knows about the immutable table files in one shard directory, stored in that
 * directory. A file is <em>trusted</em> while it has the size and modification time that it had
 * when it was verified and synced. Every other file is read again before it is reused. See
 * journal/file-inventory.md.
 *
 * <p>Methods block, are thread-safe and throw {@link ShardException} or {@link
 * UncheckedIOException}. Files are read outside the monitor.
 */
final class FileInventory {
  static final String FILE_NAME = "INVENTORY";
  private static final int FORMAT_VERSION = 1;
  private static final String REWRITE_FILE_NAME = "REWRITE";
  private static final int REWRITE_BUFFER_BYTES = 1 << 20;
  private static final Logger logger = LoggerFactory.getLogger(FileInventory.class);

  /** The order of the constants is part of the format. */
  enum State {
    /** The file matched its digest and was synced. */
    VERIFIED,
    /** Release 0.2.0 installed the file before its sync, so it is read at the next start. */
    UNSYNCED,
    /** A read has failed, which may be this file's fault. */
    SUSPECTED,
    /** A sync has failed. The page cache can hide the loss from a read, and from another sync. */
    SYNC_FAILED
  }

  /**
   * One table file.
   *
   * @param readEpochMicros when the file was last read in full, or 0; it only orders the scrub
   */
  record Entry(
      String name, Disk.FileStatus status, FileDigest digest, State state, long readEpochMicros) {
    Entry withState(State nextState) {
      return new Entry(name, status, digest, nextState, readEpochMicros);
    }
  }

  private record Contents(List<Entry> entries) {}

  private final FileContext context;
  private final Path directory;
  private final Map<String, Entry> entryByName = new TreeMap<>();
  private boolean wasDamaged;
  private boolean isModified;
  private boolean isClosed;

  /** Loads the inventory of {@code directory}. An absent or damaged one is empty. */
  FileInventory(FileContext context, Path directory) {
    this.context = context;
    this.directory = directory;
    try {
      getStateFile()
          .read()
          .ifPresent(
              contents ->
                  contents.entries().forEach(entry -> entryByName.put(entry.name(), entry)));
    } catch (MalformedDataException e) {
      wasDamaged = true;
      isModified = true;
    }
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns whether the stored inventory was lost, and with it the record of unsynced files. */
  synchronized boolean wasDamaged() {
    return wasDamaged;
  }

  synchronized Optional<Entry> findEntry(String name) {
    return Optional.ofNullable(entryByName.get(name));
  }

  synchronized List<Entry> listEntries() {
    return List.copyOf(entryByName.values());
  }

  /** Returns the hash of a file that has {@code status} now, if the file is trusted. */
  Optional<ContentHash> findTrustedHash(String name, Disk.FileStatus status) {
    return findEntry(name)
        .filter(entry -> entry.state() == State.VERIFIED && entry.status().equals(status))
        .map(entry -> entry.digest().hash());
  }

  /** Throws a {@code DAMAGED} failure if the file is missing. */
  Disk.FileStatus readStatus(String name) {
    Path path = directory.resolve(name);
    try {
      return context.disk().getStatus(path);
    } catch (UncheckedIOException e) {
      throw ShardException.translate(path, e);
    }
  }

  /** Records, without reading them, the table files that the caller has compared with a digest. */
  void addFiles(List<CheckpointFile> files, State state) {
    for (CheckpointFile file : files) {
      if (file.digest().isPresent() && context.engineFactory().isTableFile(file.name())) {
        Disk.FileStatus status = readStatus(file.name());
        if (status.sizeBytes() != file.sizeBytes()) {
          throw createDamageFailure(
              file.name(),
              "has sizeBytes=" + status.sizeBytes() + "; expected " + file.sizeBytes());
        }
        putEntry(new Entry(file.name(), status, file.digest().get(), state, 0));
      }
    }
  }

  /**
   * Reads a file in full, and makes it trusted. It must match its recorded hash, or its block
   * checksums if there is none. A device error counts as damage if a second read fails too.
   */
  Entry verifyFile(String name) {
    try {
      return readFile(name);
    } catch (ShardException e) {
      if (e.getKind() != ShardException.Kind.DEVICE_ERROR) {
        throw e;
      }
    }
    try {
      return readFile(name);
    } catch (ShardException e) {
      throw e.getKind() == ShardException.Kind.DEVICE_ERROR
          ? createDamageFailure(name, "is unreadable: " + e.getMessage())
          : e;
    }
  }

  /** Like {@link #verifyFile}, but returns empty if the engine has deleted the file meanwhile. */
  Optional<Entry> verifyLiveFile(String name, ShardEngine engine) {
    try {
      return Optional.of(verifyFile(name));
    } catch (ShardException e) {
      if (engine.listTableFiles().contains(name)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Replaces each file whose sync has failed by a synced copy, if that copy matches the file's
   * hash. Any other file stays as it is. No engine may have the directory open.
   */
  void rewriteFilesAfterFailedSync() {
    for (Entry entry : listEntries()) {
      if (entry.state() == State.SYNC_FAILED) {
        try {
          rewriteFile(entry);
        } catch (UncheckedIOException e) {
          logger.warn("Cannot rewrite path={}: {}", directory.resolve(entry.name()), e.toString());
        }
      }
    }
  }

  private void rewriteFile(Entry entry) {
    Disk disk = context.disk();
    Path path = directory.resolve(entry.name());
    Path copyPath = directory.resolve(REWRITE_FILE_NAME);
    disk.deleteRecursively(copyPath);
    try {
      try (DiskFile source = disk.openForReading(path);
          DiskFile copy = disk.openForWriting(copyPath)) {
        ByteBuffer buffer = ByteBuffer.allocate(REWRITE_BUFFER_BYTES);
        long sizeBytes = source.getSizeBytes();
        for (long offset = 0; offset < sizeBytes; offset += REWRITE_BUFFER_BYTES) {
          int lengthBytes = (int) Math.min(REWRITE_BUFFER_BYTES, sizeBytes - offset);
          source.readFully(buffer.clear().limit(lengthBytes), offset);
          copy.writeFully(buffer.clear().limit(lengthBytes), offset);
        }
        copy.sync();
      }
      if (context.computeUncachedDigest(copyPath).hash().equals(entry.digest().hash())) {
        disk.rename(copyPath, path);
        disk.syncDirectory(directory);
        putEntry(new Entry(entry.name(), disk.getStatus(path), entry.digest(), State.VERIFIED, 0));
      }
    } finally {
      disk.deleteRecursively(copyPath);
    }
  }

  /** Ends the trust in the files whose names satisfy {@code isSuspected}. */
  synchronized void suspectFiles(Predicate<String> isSuspected) {
    for (Entry entry : listEntries()) {
      if (entry.state() == State.VERIFIED && isSuspected.test(entry.name())) {
        putEntry(entry.withState(State.SUSPECTED));
      }
    }
  }

  /** Suspects the files that {@code failure} names, or all files if its damage has no location. */
  synchronized void suspectCauses(ShardException failure) {
    boolean hasLocation = entryByName.keySet().stream().anyMatch(failure::mentionsFile);
    suspectFiles(
        hasLocation || failure.getKind() != ShardException.Kind.DAMAGED
            ? failure::mentionsFile
            : _ -> true);
  }

  /** Drops the entries of the files that the engine has deleted, and returns its files. */
  List<String> retainLiveFiles(ShardEngine engine) {
    // Listed first, so that the entry of a newer file than the engine's list is not dropped.
    List<Entry> entries = listEntries();
    List<String> names = engine.listTableFiles();
    Set<String> liveNames = new HashSet<>(names);
    synchronized (this) {
      for (Entry entry : entries) {
        if (!liveNames.contains(entry.name())) {
          entryByName.remove(entry.name());
          isModified = true;
        }
      }
    }
    return names;
  }

  /** Writes the inventory durably, if it has changed. */
  synchronized void save() {
    if (isModified && !isClosed) {
      getStateFile().write(new Contents(listEntries()));
      isModified = false;
    }
  }

  /** Like {@link #save}, for changes without which files are only read again. */
  void trySave() {
    try {
      save();
    } catch (UncheckedIOException e) {
      logger.debug("Cannot save the inventory of directory={}", directory, e);
    }
  }

  /** Saves the inventory for the last time, so that the directory can be moved or deleted. */
  synchronized void close() {
    trySave();
    isClosed = true;
  }

  private Entry readFile(String name) {
    Path path = directory.resolve(name);
    Optional<Entry> recorded = findEntry(name);
    if (recorded.isPresent() && recorded.get().state() == State.SYNC_FAILED) {
      throw createDamageFailure(name, "could not be synced");
    }
    try {
      Disk.FileStatus status = context.disk().getStatus(path);
      FileDigest digest =
          recorded.isPresent() ? context.computeUncachedDigest(path) : context.computeDigest(path);
      if (recorded.isEmpty()) {
        // After the hash, so that the hash cannot describe damage that this check missed.
        context.engineFactory().verifyTableFiles(List.of(path));
      } else if (!recorded.get().digest().hash().equals(digest.hash())) {
        suspectFiles(name::equals);
        throw createDamageFailure(
            name, "has hash=" + digest + "; expected " + recorded.get().digest());
      }
      var entry = new Entry(name, status, digest, State.VERIFIED, context.clock().getEpochMicros());
      if (findTrustedHash(name, status).isEmpty()) {
        syncFile(entry);
      }
      putEntry(entry);
      return entry;
    } catch (UncheckedIOException e) {
      suspectFiles(name::equals);
      throw ShardException.translate(path, e);
    }
  }

  private void syncFile(Entry entry) {
    try (DiskFile file = context.disk().openForReading(directory.resolve(entry.name()))) {
      try {
        file.sync();
      } catch (UncheckedIOException e) {
        putEntry(entry.withState(State.SYNC_FAILED));
        trySave();
        throw createDamageFailure(entry.name(), "could not be synced: " + e.getMessage());
      }
    }
  }

  synchronized void putEntry(Entry entry) {
    entryByName.put(entry.name(), entry);
    isModified = true;
  }

  private ShardException createDamageFailure(String name, String problem) {
    return new ShardException(
        ShardException.Kind.DAMAGED, "path=" + directory.resolve(name) + " " + problem);
  }

  private StateFile<Contents> getStateFile() {
    return new StateFile<>(
        context.disk(), directory.resolve(FILE_NAME), FORMAT_VERSION, Codec.derive(Contents.class));
  }
}
