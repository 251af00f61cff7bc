package io.turnstile.storage.rocksdb;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableDBOptions;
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
  private static final Pattern CURRENT_PATTERN =
      Pattern.compile("(?<name>MANIFEST-(?<number>[0-9]{1,18}))\n");
  private static final byte[] UNUSED_KEY = {0, 'm'};

  /** RocksDB's default for {@code max_manifest_space_amp_pct}. */
  private static final int DEFAULT_AMPLIFICATION_PERCENT = 500;

  /** The MANIFEST that RocksDB has open, and how much of it is synced. */
  private record Manifest(Path path, long number, long sizeBytes) {}

  private final Path directory;
  private final RocksDB database;
  private @Nullable Path checkedPath;
  private @Nullable Object checkedFileKey;

  ManifestGuard(Path directory, RocksDB database) {
    this.directory = directory;
    this.database = database;
  }

  /** Returns normally only if a restart would find every flush that ended before this call. */
  synchronized void repairIfUnlinked() throws IOException, RocksDBException {
    if (isUnlinked()) {
      requireTableFiles();
      forceRollover();
      if (isUnlinked()) {
        throw new IOException("the open MANIFEST is still deleted or replaced after a rollover");
      }
      logger.warn("Rewrote the MANIFEST in directory={}, which was deleted or replaced", directory);
    }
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

  /** During its own rollover, RocksDB names the next MANIFEST before it reports that as open. */
  private boolean isNamedByCurrentFile(Manifest manifest) throws IOException {
    try {
      Matcher current =
          CURRENT_PATTERN.matcher(
              Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1));
      return current.matches()
          && Long.parseLong(current.group("number")) >= manifest.number()
          && Files.size(directory.resolve(current.group("name"))) > 0;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** A MANIFEST that lists absent files would destroy an older copy in {@code directory}. */
  private void requireTableFiles() throws IOException {
    for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
      Path path = Path.of(table.path(), table.fileName());
      if (Files.size(path) != table.size()) {
        throw new IOException("path=" + path + " does not have sizeBytes=" + table.size());
      }
    }
  }

  private Manifest getOpenManifest() throws RocksDBException {
    RocksDB.LiveFiles liveFiles = database.getLiveFiles(false);
    String name =
        liveFiles.files.stream()
            .filter(file -> file.startsWith(NAME_PREFIX))
            .findAny()
            .orElseThrow();
    return new Manifest(
        directory.resolve(name.substring(1)),
        Long.parseLong(name.substring(NAME_PREFIX.length())),
        liveFiles.manifestFileSize);
  }

  /** A flush that finds the MANIFEST above its size limit writes a complete new one. */
  private void forceRollover() throws RocksDBException {
    try (var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      setSizeLimit(1, 0);
      // RocksDB does not flush an empty memtable.
      database.delete(writeOptions, UNUSED_KEY);
      database.flush(flushOptions);
    } finally {
      setSizeLimit(RocksDbSettings.MAX_MANIFEST_BYTES, DEFAULT_AMPLIFICATION_PERCENT);
    }
  }

  /** Both options are mutable, but the Java builder has no setter for them. */
  private void setSizeLimit(long sizeBytes, int amplificationPercent) throws RocksDBException {
    String[] names = {"max_manifest_file_size", "max_manifest_space_amp_pct"};
    String[] values = {String.valueOf(sizeBytes), String.valueOf(amplificationPercent)};
    try {
      Constructor<MutableDBOptions> constructor =
          MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      database.setDBOptions(constructor.newInstance(names, values));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("MutableDBOptions has no constructor for names and values", e);
    }
  }
}
