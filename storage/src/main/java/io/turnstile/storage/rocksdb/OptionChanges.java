package io.turnstile.storage.rocksdb;

import java.lang.reflect.Constructor;
import java.util.Map;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDBException;

/**
 * Changes options of an open database by name, since the Java builders lack setters for some. Each
 * call writes and syncs an options file.
 */
final class OptionChanges {
  private OptionChanges() {}

  static void setFamilyOptions(ShardDatabase database, Family family, Map<String, String> values)
      throws RocksDBException {
    database
        .rocksDb()
        .setOptions(
            database.getHandle(family), createOptions(MutableColumnFamilyOptions.class, values));
  }

  static void setDatabaseOptions(ShardDatabase database, Map<String, String> values)
      throws RocksDBException {
    database.rocksDb().setDBOptions(createOptions(MutableDBOptions.class, values));
  }

  private static <T> T createOptions(Class<T> type, Map<String, String> values) {
    try {
      Constructor<T> constructor = type.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      return constructor.newInstance(
          values.keySet().toArray(String[]::new), values.values().toArray(String[]::new));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type.getName() + " has no constructor for names and values", e);
    }
  }
}
