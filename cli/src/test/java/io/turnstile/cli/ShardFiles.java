package io.turnstile.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Opens a shard directly with RocksDB. Small tables are in its default column family. */
public final class ShardFiles {
  private ShardFiles() {}

  public static RocksDB openDatabase(Path directory) throws RocksDBException {
    return RocksDB.open(directory.toString(), listFamilies(directory), new ArrayList<>());
  }

  public static RocksDB openReadOnly(Path directory) throws RocksDBException {
    return RocksDB.openReadOnly(directory.toString(), listFamilies(directory), new ArrayList<>());
  }

  /** Returns how many puts in one table file have {@code text} in their key or value. */
  static int countEntries(Path tableFile, String text) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var options = new Options();
        var readOptions = new ReadOptions();
        var reader = new SstFileReader(options)) {
      reader.open(tableFile.toString());
      try (SstFileReaderIterator entries = reader.newIterator(readOptions)) {
        int entryCount = 0;
        for (entries.seekToFirst(); entries.isValid(); entries.next()) {
          String entry =
              new String(entries.key(), ISO_8859_1) + new String(entries.value(), ISO_8859_1);
          entryCount += entry.contains(text) ? 1 : 0;
        }
        return entryCount;
      }
    }
  }

  public static int getLevelCount(byte[] familyName) {
    return new String(familyName, ISO_8859_1).equals("wide") ? 32 : 7;
  }

  private static List<ColumnFamilyDescriptor> listFamilies(Path directory) throws RocksDBException {
    try (var options = new Options()) {
      List<byte[]> names = RocksDB.listColumnFamilies(options, directory.toString());
      if (names.isEmpty()) {
        throw new RocksDBException("cannot read the manifest in directory=" + directory);
      }
      return names.stream()
          .map(
              name ->
                  new ColumnFamilyDescriptor(
                      name, new ColumnFamilyOptions().setNumLevels(getLevelCount(name))))
          .toList();
    }
  }
}
