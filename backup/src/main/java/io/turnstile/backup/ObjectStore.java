package io.turnstile.backup;

import java.util.List;
import java.util.Optional;

/**
 * One bucket. An object appears whole or not at all. Methods block, are thread-safe, and throw
 * {@link BackupException} once their retries have failed.
 */
interface ObjectStore {
  /** An object, or a common prefix, whose {@code key} ends in a slash. */
  record Entry(String key, long sizeBytes) {}

  /** Tells this bucket from those of the same name on other servers. Never empty. */
  String getServerName();

  Optional<byte[]> findObject(String key);

  void putObject(String key, byte[] contents);

  /** Returns false and changes nothing if {@code key} exists. */
  boolean putObjectIfAbsent(String key, byte[] contents);

  /** Succeeds also if {@code key} is absent. */
  void deleteObject(String key);

  /** Returns the entries directly below {@code prefix}, which is empty or ends in a slash. */
  List<Entry> listEntries(String prefix);
}
