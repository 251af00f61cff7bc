package io.turnstile.backup;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** A bucket in memory. Tests override its methods to inject faults. */
class MemoryObjectStore implements ObjectStore {
  final ConcurrentSkipListMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  String serverName = "memory";

  @Override
  public String getServerName() {
    return serverName;
  }

  @Override
  public Optional<byte[]> findObject(String key) {
    return Optional.ofNullable(objects.get(key));
  }

  @Override
  public void putObject(String key, byte[] contents) {
    objects.put(key, contents);
  }

  @Override
  public boolean putObjectIfAbsent(String key, byte[] contents) {
    return objects.putIfAbsent(key, contents) == null;
  }

  @Override
  public void deleteObject(String key) {
    objects.remove(key);
  }

  @Override
  public List<Entry> listEntries(String prefix) {
    return objects.entrySet().stream()
        .filter(object -> object.getKey().startsWith(prefix))
        .map(
            object -> {
              int slashIndex = object.getKey().indexOf('/', prefix.length());
              return slashIndex < 0
                  ? new Entry(object.getKey(), object.getValue().length)
                  : new Entry(object.getKey().substring(0, slashIndex + 1), 0);
            })
        .distinct()
        .toList();
  }
}
