package io.turnstile.cli.backup;

import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.snapshot.Keys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/**
 * The last known table name of each relation ID, for {@code log dump}. An index has the empty name.
 */
final class TableNames {
  record Entry(long relationId, String name) {}

  record StoredNames(List<Entry> entries) {}

  private final StateFile<StoredNames> file;
  private final Map<Long, String> names = new TreeMap<>();
  private boolean hasChanged;

  /** Reads the names that an archive in {@code directory} has stored, if any. */
  TableNames(Disk disk, Path directory) {
    file =
        new StateFile<>(disk, directory.resolve("table-names"), 1, Codec.derive(StoredNames.class));
    try {
      file.read()
          .ifPresent(
              stored ->
                  stored.entries().forEach(entry -> names.put(entry.relationId(), entry.name())));
    } catch (MalformedDataException e) {
      LoggerFactory.getLogger(TableNames.class)
          .warn("Ignoring the stored table names: {}", e.getMessage());
    }
  }

  String getName(long relationId) {
    String name = names.get(relationId);
    return name == null ? "relation-" + relationId : name;
  }

  boolean hasName(long relationId) {
    return names.containsKey(relationId);
  }

  /** Returns the tables that {@code commit} redefines, and the catalog entries that it deletes. */
  static Set<String> listChangedNames(LogRecord.Commit commit) {
    Set<String> changedNames = new TreeSet<>();
    for (Mutation mutation : commit.mutations()) {
      if (Keys.getRelationId(mutation.key()) != Catalog.RELATION_ID) {
        continue;
      }
      if (mutation.kind() == Mutation.Kind.DELETE) {
        changedNames.add(Catalog.decodeName(mutation.key()));
      } else if (mutation.kind() == Mutation.Kind.PUT
          && Catalog.decodeEntry(mutation.value()) instanceof TableDefinition table) {
        changedNames.add(table.name());
      }
    }
    return changedNames;
  }

  void addCatalogWrites(LogRecord record) {
    if (record instanceof LogRecord.Commit commit) {
      for (Mutation mutation : commit.mutations()) {
        if (mutation.kind() == Mutation.Kind.PUT
            && Keys.getRelationId(mutation.key()) == Catalog.RELATION_ID) {
          addCatalogValue(mutation.value());
        }
      }
    }
  }

  void addCatalogValue(byte[] value) {
    if (Catalog.decodeEntry(value) instanceof TableDefinition table) {
      table.indexes().forEach(index -> names.put(index.relationId(), ""));
      names.put(table.indexes().getFirst().relationId(), table.name());
      hasChanged = true;
    }
  }

  void writeIfChanged() {
    if (hasChanged) {
      file.write(
          new StoredNames(
              names.entrySet().stream()
                  .map(entry -> new Entry(entry.getKey(), entry.getValue()))
                  .toList()));
      hasChanged = false;
    }
  }
}
