package io.turnstile.storage.rocksdb;

import io.turnstile.runtime.SystemDisk;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB's native library from a file with a fixed name. RocksDB's own loader extracts a new
 * temporary file at each start, which a killed process leaves behind.
 */
final class NativeLibrary {
  private static final Logger logger = LoggerFactory.getLogger(NativeLibrary.class);
  private static boolean isLoaded;

  private NativeLibrary() {}

  /** Loads the library once per process, and extracts it to {@code directory} if necessary. */
  static synchronized void load(Path directory) {
    if (isLoaded) {
      return;
    }
    try {
      if (isOnLibraryPath()) {
        RocksDB.loadLibrary();
      } else {
        extractLibrary(directory);
        RocksDB.loadLibrary(List.of(directory.toAbsolutePath().toString()));
      }
    } catch (IOException | UncheckedIOException | UnsatisfiedLinkError e) {
      logger.warn(
          "Cannot load RocksDB from directory={}, so it is extracted to java.io.tmpdir: {}",
          directory,
          e.toString());
      RocksDB.loadLibrary();
    }
    isLoaded = true;
  }

  /** The distribution has the common platforms' libraries unpacked, where RocksDB looks first. */
  private static boolean isOnLibraryPath() {
    String fileName = Environment.getJniLibraryFileName("rocksdb");
    return Stream.of(System.getProperty("java.library.path", "").split(File.pathSeparator))
        .anyMatch(directory -> new SystemDisk().exists(Path.of(directory, fileName)));
  }

  private static void extractLibrary(Path directory) throws IOException {
    String resourceName = Environment.getJniLibraryFileName("rocksdb");
    URL resource = ClassLoader.getSystemResource(resourceName);
    if (resource == null || !(resource.openConnection() instanceof JarURLConnection connection)) {
      throw new NoSuchFileException(resourceName);
    }
    // RocksDB.loadLibrary(List) expects this name, with "jni" twice.
    Path file = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (isIntact(file, connection.getJarEntry())) {
      return;
    }
    new SystemDisk().createDirectories(directory);
    // Another process can be extracting into the same directory.
    Path temporaryFile = directory.resolve(ProcessHandle.current().pid() + ".tmp");
    try (InputStream input = connection.getInputStream()) {
      Files.copy(input, temporaryFile, StandardCopyOption.REPLACE_EXISTING);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean isIntact(Path file, JarEntry entry) throws IOException {
    if (!new SystemDisk().exists(file) || Files.size(file) != entry.getSize()) {
      return false;
    }
    var checksum = new CRC32();
    try (var input = new CheckedInputStream(Files.newInputStream(file), checksum)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return checksum.getValue() == entry.getCrc();
  }
}
