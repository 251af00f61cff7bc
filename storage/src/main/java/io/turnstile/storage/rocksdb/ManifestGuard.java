package io.turnstile.storage.rocksdb;

import io.turnstile.runtime.SystemDisk;
import io.turnstile.storage.ShardException;
import java.io.IOException;
import java.io.Serial;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes RocksDB write a new MANIFEST if another process has deleted or replaced the open one, or
 * the CURRENT file that names it. Appends to the unlinked file succeed, but a restart cannot read
 * them. Thread-safe.
 */
final class ManifestGuard {
  private static final Logger logger = LoggerFactory.getLogger(ManifestGuard.class);
  private static final String NAME_PREFIX = "/MANIFEST-";
  private static final Pattern CURRENT_PATTERN = Pattern.compile("MANIFEST-[0-9]{1,18}\n");
  private static final byte[] UNUSED_KEY = {0, 'm'};

  /** Holds a copy's CURRENT while RocksDB's close can overwrite that. */
  private static final String SAVED_CURRENT_NAME = "CURRENT.saved";

  /** RocksDB's default for {@code max_manifest_space_amp_pct}. */
  private static final int DEFAULT_AMPLIFICATION_PERCENT = 500;

  /** A compaction that saw the lowered size limit can still be in a rollover of its own. */
  private static final int MAX_ROLLOVER_COUNT = 3;

  /** The MANIFEST that RocksDB has open, and how much of it is synced. */
  private record Manifest(Path path, long sizeBytes) {}

  /** The directory's files are not the database's, although no system call has failed. */
  private static final class FileMismatchException extends IOException {
    @Serial private static final long serialVersionUID = 1;

    FileMismatchException(String message) {
      super(message);
    }
  }

  private final Path directory;
  private final ShardDatabase database;
  private @Nullable Path checkedPath;
  private @Nullable Object checkedFileKey;
  private boolean areDeletionsDisabled;

  ManifestGuard(Path directory, ShardDatabase database) {
    this.directory = directory;
    this.database = database;
  }

  /** Returns normally only if a restart would find every flush that ended before this call. */
  synchronized void repairIfUnlinked() throws IOException, RocksDBException {
    if (needsRepair()) {
      int rolloverCount = 0;
      do {
        if (rolloverCount++ == MAX_ROLLOVER_COUNT) {
          throw new FileMismatchException(
              "the open MANIFEST is still deleted or replaced after a rollover");
        }
        requireTableFiles();
        forceRollover();
      } while (isUnlinked());
      logger.warn(
          "Rewrote the MANIFEST in directory={}, because it or CURRENT was deleted, replaced or unreadable",
          directory);
    }
    if (areDeletionsDisabled) {
      database.rocksDb().enableFileDeletions();
      areDeletionsDisabled = false;
    }
  }

  /**
   * Closes the database. RocksDB then deletes the files that it does not know, and writes a new
   * MANIFEST if the open one is missing. Neither may damage a copy that has replaced {@code
   * directory}.
   */
  synchronized void closeDatabase() {
    Optional<String> copyCurrent = Optional.empty();
    try {
      if (isUnlinked() && findMissingTableFile().isPresent()) {
        disableDeletions();
        copyCurrent = Optional.of(readCurrentFile());
        Path savedPath = directory.resolve(SAVED_CURRENT_NAME);
        Files.writeString(savedPath, copyCurrent.get(), StandardCharsets.ISO_8859_1);
        syncPath(savedPath);
        syncPath(directory);
      }
    } catch (IOException | RocksDBException e) {
      logger.warn(
          "Cannot check the MANIFEST in directory={} before closing it: {}",
          directory,
          e.toString());
    } finally {
      database.close();
    }
    copyCurrent.ifPresent(this::restoreCurrentFile);
  }

  private void restoreCurrentFile(String expected) {
    try {
      if (!readCurrentFile().equals(expected)) {
        writeCurrentFileIfValid(directory, expected);
      }
      Files.deleteIfExists(directory.resolve(SAVED_CURRENT_NAME));
    } catch (IOException | UncheckedIOException e) {
      logger.error(
          "Cannot restore CURRENT in directory={} to manifest={}", directory, expected.strip(), e);
    }
  }

  /**
   * Precedes an open. After an interrupted {@link #closeDatabase}, it restores the saved CURRENT,
   * unless the present one names a complete database.
   */
  static void restoreSavedCurrentFile(RocksDbSettings settings, Path directory)
      throws RocksDBException {
    Path savedPath = directory.resolve(SAVED_CURRENT_NAME);
    try {
      if (!new SystemDisk().exists(savedPath)) {
        return;
      }
      if (isDamaged(settings, directory)) {
        writeCurrentFileIfValid(
            directory, Files.readString(savedPath, StandardCharsets.ISO_8859_1));
      }
      // The open writes a new MANIFEST, which the saved name must never replace.
      Files.delete(savedPath);
      syncPath(directory);
    } catch (IOException e) {
      throw ShardException.translate(directory, new UncheckedIOException(e));
    } catch (UncheckedIOException e) {
      throw ShardException.translate(directory, e);
    }
  }

  private static boolean isDamaged(RocksDbSettings settings, Path directory)
      throws IOException, RocksDBException {
    try (ShardDatabase database = ShardDatabase.openReadOnly(settings, directory)) {
      return new ManifestGuard(directory, database).findMissingTableFile().isPresent();
    } catch (RocksDBException e) {
      if (RocksDbFailures.translate(directory, e).getKind() != ShardException.Kind.DAMAGED) {
        throw e;
      }
      return true;
    }
  }

  private static void writeCurrentFileIfValid(Path directory, String contents) throws IOException {
    if (CURRENT_PATTERN.matcher(contents).matches()
        && new SystemDisk().exists(directory.resolve(contents.strip()))) {
      Path temporaryPath = directory.resolve("CURRENT.tmp");
      Files.writeString(temporaryPath, contents, StandardCharsets.ISO_8859_1);
      syncPath(temporaryPath);
      Files.move(temporaryPath, directory.resolve("CURRENT"), StandardCopyOption.ATOMIC_MOVE);
      syncPath(directory);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** A rollover writes both files anew, so it also repairs a bad block in either. */
  private boolean needsRepair() throws IOException, RocksDBException {
    try {
      return isUnlinked();
    } catch (IOException e) {
      if (isDeviceError(e)) {
        return true;
      }
      throw e;
    }
  }

  boolean isDeviceError(IOException failure) {
    return ShardException.translate(directory, new UncheckedIOException(failure)).getKind()
        == ShardException.Kind.DEVICE_ERROR;
  }

  private boolean isUnlinked() throws IOException, RocksDBException {
    Manifest manifest = getOpenManifest();
    while (!matchesFile(manifest) || !isNamedByCurrentFile(manifest)) {
      // RocksDB deletes the previous file after its own rollover.
      Manifest latest = getOpenManifest();
      if (latest.path().equals(manifest.path())) {
        return true;
      }
      manifest = latest;
    }
    return false;
  }

  /** The size reveals a file that was replaced before its key was first read. */
  private boolean matchesFile(Manifest manifest) throws IOException {
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(manifest.path(), BasicFileAttributes.class);
    } catch (NoSuchFileException e) {
      return false;
    }
    if (!manifest.path().equals(checkedPath)) {
      checkedPath = manifest.path();
      checkedFileKey = attributes.fileKey();
    }
    return attributes.size() >= manifest.sizeBytes()
        && Objects.equals(attributes.fileKey(), checkedFileKey);
  }

  /**
   * During its own rollover, RocksDB names the next MANIFEST before it reports that as open. A
   * stale file with a higher number looks the same, so that rare case costs a second rollover.
   */
  private boolean isNamedByCurrentFile(Manifest manifest) throws IOException {
    try {
      return readCurrentFile().equals(manifest.path().getFileName() + "\n");
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private String readCurrentFile() throws IOException {
    return Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1);
  }

  /**
   * A MANIFEST that lists absent files would destroy an older copy in {@code directory}, and so
   * would the deletion of a compaction's inputs.
   */
  private void requireTableFiles() throws IOException, RocksDBException {
    Optional<Path> missingPath = findMissingTableFile();
    if (missingPath.isPresent()) {
      disableDeletions();
      throw new FileMismatchException(
          "path=" + missingPath.get() + " is missing or has another size");
    }
  }

  private Optional<Path> findMissingTableFile() throws IOException {
    for (LiveFileMetaData table : database.rocksDb().getLiveFilesMetaData()) {
      Path path = Path.of(table.path(), table.fileName());
      try {
        if (Files.size(path) != table.size()) {
          return Optional.of(path);
        }
      } catch (NoSuchFileException e) {
        return Optional.of(path);
      }
    }
    return Optional.empty();
  }

  private void disableDeletions() throws RocksDBException {
    if (!areDeletionsDisabled) {
      database.rocksDb().disableFileDeletions();
      areDeletionsDisabled = true;
    }
  }

  private Manifest getOpenManifest() throws RocksDBException {
    RocksDB.LiveFiles liveFiles = database.rocksDb().getLiveFiles(false);
    String name =
        liveFiles.files.stream()
            .filter(file -> file.startsWith(NAME_PREFIX))
            .findAny()
            .orElseThrow();
    return new Manifest(directory.resolve(name.substring(1)), liveFiles.manifestFileSize);
  }

  /** A flush that finds the MANIFEST above its size limit writes a complete new one. */
  private void forceRollover() throws RocksDBException {
    try (var writeOptions = new WriteOptions().setDisableWAL(true)) {
      setSizeLimit(1, 0);
      // RocksDB does not flush an empty memtable.
      database.rocksDb().delete(writeOptions, UNUSED_KEY);
      database.flushMemtables(/* shouldWait= */ true);
    } finally {
      setSizeLimit(RocksDbSettings.MAX_MANIFEST_BYTES, DEFAULT_AMPLIFICATION_PERCENT);
    }
  }

  private void setSizeLimit(long sizeBytes, int amplificationPercent) throws RocksDBException {
    OptionChanges.setDatabaseOptions(
        database,
        Map.of(
            "max_manifest_file_size", String.valueOf(sizeBytes),
            "max_manifest_space_amp_pct", String.valueOf(amplificationPercent)));
  }
}
