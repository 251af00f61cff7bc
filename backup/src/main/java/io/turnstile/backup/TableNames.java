package io.turnstile.backup;

import io.turnstile.log.Batch;
import io.turnstile.log.LogPosition;
import io.turnstile.log.LogRecord;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Disk;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.StateFile;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.transaction.snapshot.Keys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The last known and the former table names of each relation ID, for {@code log dump}. An index has
 * the empty name.
 */
final class TableNames {
  /**
   * A relation's last known name.
   *
   * @param catalogPosition where the catalog had this name, or 0 if the name comes from the log
   * @param tableId the table whose rows the relation holds, or 0 for an index or if unknown
   * @param firstPosition the earliest position at which the relation is known to have held them
   */
  record Entry(
      long relationId, String name, long catalogPosition, long tableId, long firstPosition) {}

  /**
   * Names that relations had before {@code endPosition}, or that their table received later.
   *
   * @param isCertain false for the names in a commit that may have renamed one of the relations
   */
  record FormerNames(
      List<Long> relationIds, List<String> names, long endPosition, boolean isCertain) {}

  /**
   * The file's content.
   *
   * @param discardedEndPosition the highest archived position that a forced recovery has discarded
   */
  record StoredNames(
      List<Entry> entries, List<FormerNames> formerNames, long discardedEndPosition) {}

  record Version1Entry(long relationId, String name) {}

  record Version1(List<Version1Entry> entries) {}

  private final StateFile<StoredNames> file;
  private final Map<Long, Entry> entries = new TreeMap<>();
  private final Set<FormerNames> formerNames = new LinkedHashSet<>();
  private final Map<Long, List<FormerNames>> formerNamesByRelationId = new HashMap<>();

  /** {@code TRUNCATE} and a rewrite give a table a new relation. */
  private final Map<Long, Set<Long>> relationIdsByTableId = new HashMap<>();

  /** The name that each table's earlier relations have last received. */
  private final Map<Long, String> propagatedNamesByTableId = new HashMap<>();

  /** The names in the commits that a dump has read, which take precedence over the last ones. */
  private final Map<Long, String> dumpedNames = new HashMap<>();

  private long discardedEndPosition;
  private long lastCatalogPosition;
  private boolean hasChanged;

  /** Reads the names that an archive in {@code directory} has stored, if any. */
  TableNames(Disk disk, Path directory) {
    file =
        new StateFile<>(disk, directory.resolve("table-names"), 2, Codec.derive(StoredNames.class));
    try {
      file.readAnyVersion(Function.identity(), Map.of(1, TableNames::readVersion1))
          .ifPresent(
              stored -> {
                stored.entries().forEach(this::putEntry);
                stored.formerNames().forEach(this::addFormerNames);
                discardedEndPosition = stored.discardedEndPosition();
              });
    } catch (MalformedDataException e) {
      LoggerFactory.getLogger(TableNames.class)
          .warn("Ignoring the stored table names: {}", e.getMessage());
    }
  }

  String getName(long relationId) {
    Entry entry = entries.get(relationId);
    return dumpedNames.getOrDefault(
        relationId, entry == null ? "relation-" + relationId : entry.name());
  }

  boolean hasName(long relationId) {
    return entries.containsKey(relationId) || dumpedNames.containsKey(relationId);
  }

  /** Returns whether a commit of the dump has defined the relation. */
  boolean isDumped(long relationId) {
    return dumpedNames.containsKey(relationId);
  }

  /** Returns whether the stored names, if any, allow a pending index at {@code position}. */
  boolean mayBePending(long relationId, long position) {
    Entry entry = entries.get(relationId);
    return entry == null
        ? !entries.isEmpty()
        : !entry.name().isEmpty() && position < entry.firstPosition();
  }

  /** Names a relation as the counts of a commit of the dump do. */
  void addLoggedName(long relationId, String name) {
    dumpedNames.put(relationId, name);
  }

  /** Treats the relation as an index until a commit of the dump defines it. */
  void addDumpedIndex(long relationId) {
    dumpedNames.put(relationId, "");
  }

  /**
   * Returns the names that the relation has at {@code position} or later, except {@link #getName}.
   */
  Set<String> listOtherNames(long relationId, long position) {
    Set<String> names = listFormerNames(relationId, position, true);
    Entry entry = entries.get(relationId);
    if (entry != null && !entry.name().isEmpty() && !entry.name().equals(getName(relationId))) {
      names.add(entry.name());
    }
    return names;
  }

  /**
   * Returns the names that the relation may have lost between {@code position} and the catalog
   * read.
   */
  Set<String> listPossibleNames(long relationId, long position) {
    return listFormerNames(relationId, position, false);
  }

  private Set<String> listFormerNames(long relationId, long position, boolean isCertain) {
    Set<String> names = new TreeSet<>();
    for (FormerNames former : formerNamesByRelationId.getOrDefault(relationId, List.of())) {
      if (former.isCertain() == isCertain && position < former.endPosition()) {
        names.addAll(former.names());
      }
    }
    if (!names.isEmpty()) {
      names.remove(getName(relationId));
    }
    return names;
  }

  /** Returns the tables that {@code commit} redefines, and the catalog entries that it deletes. */
  static Set<String> listChangedNames(LogRecord.Commit commit) {
    Set<String> changedNames = new TreeSet<>();
    for (Mutation mutation : commit.mutations()) {
      if (Keys.getRelationId(mutation.key()) != Catalog.RELATION_ID) {
        continue;
      }
      if (mutation.kind() == Mutation.Kind.DELETE) {
        changedNames.add(Catalog.decodeName(mutation.key()).toString());
      } else if (mutation.kind() == Mutation.Kind.PUT
          && Catalog.decodeEntry(mutation.value()) instanceof TableDefinition table) {
        changedNames.add(table.fullName().toString());
      }
    }
    return changedNames;
  }

  /** Makes {@link #getName} follow the commits of a dump. Changes no stored name. */
  void addDumpedCommit(LogRecord.Commit commit) {
    decodeEntries(streamCatalogWrites(commit), 0, 0)
        .forEach(entry -> dumpedNames.put(entry.relationId(), entry.name()));
    // Until its publication, a pending primary key only repeats the table's rows, like an index.
    for (byte[] value : streamCatalogWrites(commit).toList()) {
      if (Catalog.decodeEntry(value) instanceof TableDefinition table) {
        table.pendingIndexes().forEach(index -> dumpedNames.put(index.relationId(), ""));
      }
    }
  }

  /**
   * Adds the unknown relations of the catalog at {@code position}. The log has the other changes.
   */
  void addCatalog(List<byte[]> values, LogPosition position) {
    lastCatalogPosition = position.value();
    for (Entry entry : decodeEntries(values.stream(), position.value(), position.value())) {
      Entry known = entries.get(entry.relationId());
      if (known == null) {
        putEntry(entry);
      } else if (known.tableId() == 0 && !known.name().isEmpty()) {
        putEntry(
            new Entry(
                known.relationId(), known.name(), known.catalogPosition(), entry.tableId(), 0));
      }
    }
    hasChanged = true;
  }

  /** Records the names in a batch that is being archived. */
  void addBatch(Batch batch) {
    long position = batch.getPreviousCursor().position().value();
    for (LogRecord record : batch.decodeRecords()) {
      position++;
      if (record instanceof LogRecord.Commit commit) {
        addCommit(commit, position);
      }
    }
  }

  private void addCommit(LogRecord.Commit commit, long position) {
    List<Long> uncertainRelationIds = new ArrayList<>();
    for (Entry entry : decodeEntries(streamCatalogWrites(commit), 0, position)) {
      long relationId = entry.relationId();
      String name = entry.name();
      Entry previous = entries.get(relationId);
      putEntry(entry);
      propagateName(entry, position);
      hasChanged = true;
      if (position <= (previous == null ? lastCatalogPosition : previous.catalogPosition())) {
        if (!name.isEmpty()) {
          uncertainRelationIds.add(relationId);
        }
      } else if (previous != null && !previous.name().isEmpty() && !previous.name().equals(name)) {
        addFormerNames(
            new FormerNames(
                List.of(relationId),
                List.of(previous.name()),
                Math.max(position, discardedEndPosition) + 1,
                true));
      }
    }
    if (!uncertainRelationIds.isEmpty()) {
      // A rename deletes or redefines the catalog entry of the former name.
      List<String> names = List.copyOf(listChangedNames(commit));
      if (names.size() > 1) {
        addFormerNames(new FormerNames(uncertainRelationIds, names, position, false));
      }
    }
  }

  private void putEntry(Entry entry) {
    Entry previous = entries.get(entry.relationId());
    long firstPosition =
        previous != null && previous.tableId() == entry.tableId()
            ? Math.min(previous.firstPosition(), entry.firstPosition())
            : entry.firstPosition();
    entries.put(
        entry.relationId(),
        new Entry(
            entry.relationId(),
            entry.name(),
            entry.catalogPosition(),
            entry.tableId(),
            firstPosition));
    if (entry.tableId() != 0) {
      relationIdsByTableId
          .computeIfAbsent(entry.tableId(), _ -> new TreeSet<>())
          .add(entry.relationId());
    }
  }

  /** Gives the name of {@code current} to the relations of its table before {@code position}. */
  private void propagateName(Entry current, long position) {
    String name = current.name();
    if (name.equals(propagatedNamesByTableId.put(current.tableId(), name))) {
      return;
    }
    for (long relationId : relationIdsByTableId.getOrDefault(current.tableId(), Set.of())) {
      Entry earlier = Objects.requireNonNull(entries.get(relationId));
      if (earlier.tableId() == current.tableId()
          && earlier.firstPosition() < position
          && !earlier.name().equals(name)) {
        addFormerNames(new FormerNames(List.of(relationId), List.of(name), Long.MAX_VALUE, true));
      }
    }
  }

  /**
   * Notes that a forced recovery has discarded the positions after {@code start} through {@code
   * end}. A name that was lost there stays in use in the new history.
   */
  void recordRecovery(LogPosition start, LogPosition end) {
    discardedEndPosition = Math.max(discardedEndPosition, end.value());
    for (FormerNames former : List.copyOf(formerNames)) {
      if (former.endPosition() > start.value()) {
        addFormerNames(
            new FormerNames(
                former.relationIds(), former.names(), Long.MAX_VALUE, former.isCertain()));
      }
    }
    hasChanged = true;
  }

  void writeIfChanged() {
    if (hasChanged) {
      file.write(
          new StoredNames(
              List.copyOf(entries.values()), List.copyOf(formerNames), discardedEndPosition));
      hasChanged = false;
    }
  }

  private void addFormerNames(FormerNames former) {
    if (formerNames.add(former)) {
      for (long relationId : former.relationIds()) {
        formerNamesByRelationId.computeIfAbsent(relationId, _ -> new ArrayList<>()).add(former);
      }
    }
  }

  static Stream<byte[]> streamCatalogWrites(LogRecord.Commit commit) {
    return commit.mutations().stream()
        .filter(mutation -> mutation.kind() == Mutation.Kind.PUT)
        .filter(mutation -> Keys.getRelationId(mutation.key()) == Catalog.RELATION_ID)
        .map(Mutation::value);
  }

  private static List<Entry> decodeEntries(
      Stream<byte[]> catalogValues, long catalogPosition, long position) {
    Map<Long, Entry> decoded = new TreeMap<>();
    catalogValues.forEach(
        value -> {
          if (Catalog.decodeEntry(value) instanceof TableDefinition table) {
            table.indexes().stream()
                .flatMap(index -> index.listRelationIds().stream())
                .forEach(id -> decoded.put(id, new Entry(id, "", catalogPosition, 0, position)));
            long relationId = table.indexes().getFirst().relationId();
            decoded.put(
                relationId,
                new Entry(
                    relationId,
                    table.fullName().toString(),
                    catalogPosition,
                    table.id(),
                    position));
          }
        });
    return List.copyOf(decoded.values());
  }

  private static StoredNames readVersion1(BinaryReader reader) {
    return new StoredNames(
        Codec.derive(Version1.class).read(reader).entries().stream()
            .map(entry -> new Entry(entry.relationId(), entry.name(), 0, 0, 0))
            .toList(),
        List.of(),
        0);
  }
}
