package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionView;
import io.turnstile.transaction.snapshot.Keys;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema as one transaction sees it. Each name is one key, so a statement's read set contains
 * exactly the definitions that it used, and a change to one table conflicts with no other table.
 */
public final class Catalog {
  public static final long RELATION_ID = 1;

  public static final long STATISTICS_RELATION_ID = 7;

  /** The heap of a decoded entry, and of the codecs that a plan derives from it. */
  private static final long DECODED_BYTES_PER_STORED_BYTE = 8;

  private static final int FORMAT_VERSION = 5;

  /** In the version byte of an entry of {@code public}: another schema has had the same name. */
  private static final int AMBIGUOUS_NAME_FLAG = 0x80;

  private static final Codec<CatalogEntry> ENTRY_CODEC = Codec.derive(CatalogEntry.class);

  /** A stored entry, or its absence, on which a plan depends. */
  public record Dependency(byte[] key, byte @Nullable [] value) {
    public boolean isCurrent(TransactionView view) {
      return Arrays.equals(view.get(key), value);
    }
  }

  private final KeyReader view;

  /** Reads what the transaction need not conflict with. */
  private final KeyReader inspector;

  private final @Nullable Transaction writer;
  private final CatalogIndex entryIndex;
  private final Map<ObjectName, Dependency> dependencies = new LinkedHashMap<>();

  public Catalog(Transaction transaction) {
    this(transaction, new InspectingReader(transaction), transaction);
  }

  private Catalog(KeyReader view, KeyReader inspector, @Nullable Transaction writer) {
    this.view = view;
    this.inspector = inspector;
    this.writer = writer;
    entryIndex = new CatalogIndex(view);
  }

  public static Catalog createReadOnly(TransactionView view) {
    return new Catalog(view, new InspectingReader(view), null);
  }

  /** Returns a catalog whose reads are all those of an {@link InspectingReader}. */
  public Catalog toInspection() {
    return new Catalog(inspector, inspector, null);
  }

  public KeyReader getReader() {
    return view;
  }

  private Transaction getWriter() {
    return Objects.requireNonNull(writer, "the catalog is read-only");
  }

  /** Returns whether {@code relationId} is that of a table or an index. */
  public static boolean isUserRelation(long relationId) {
    return relationId >= CounterAllocator.FIRST_OBJECT_ID;
  }

  /** Returns the entries that were read through this object. */
  public List<Dependency> getDependencies() {
    return List.copyOf(dependencies.values());
  }

  /** Estimates the heap that a plan retains for {@link #getDependencies}. */
  public long estimateDependencyBytes() {
    return dependencies.values().stream()
        .mapToLong(
            dependency ->
                DECODED_BYTES_PER_STORED_BYTE
                    * (dependency.key.length
                        + (dependency.value == null ? 0 : dependency.value.length)))
        .sum();
  }

  public @Nullable CatalogEntry findEntry(ObjectName name) {
    byte[] value = readValue(name);
    return value == null ? null : decodeEntry(value);
  }

  private byte @Nullable [] readValue(ObjectName name) {
    byte[] key = encodeKey(name);
    byte[] value = view.get(key);
    dependencies.put(name, new Dependency(key, value));
    return value;
  }

  /** Returns the entry {@code name} of {@code public}, if no other schema has that name. */
  @Nullable CatalogEntry findUnambiguousEntry(String name) {
    byte[] value = view.get(encodeKey(ObjectName.ofPublic(name)));
    return value == null || isAmbiguous(value) ? null : findEntry(ObjectName.ofPublic(name));
  }

  /** Returns the entries of all schemas that have {@code name}. */
  public List<CatalogEntry> listEntriesNamed(String name) {
    return decodeLazily(scanValues(view, getNameRange(name)), CatalogEntry.class);
  }

  /** Returns the tables to which an online change is adding the primary key {@code keyName}. */
  public List<TableDefinition> listTablesWithPendingKey(String keyName) {
    return listReferrers(CatalogIndex.getPendingKeyName(keyName), TableDefinition.class);
  }

  /** Returns the entry that {@code oid} belongs to. See {@link ObjectIds}. */
  public Optional<CatalogEntry> findOwnerOfOid(long oid) {
    return isIndexComplete()
        ? findIndexedOwnerName(oid).map(this::findEntry)
        : listEntries().stream()
            .filter(entry -> ObjectIds.listOids(entry).contains(ObjectIds.getIndexedOid(oid)))
            .findAny();
  }

  /**
   * Like {@link #findOwnerOfOid}, and also for a derived OID. Requires {@link #isIndexComplete}.
   */
  public Optional<ObjectName> findIndexedOwnerName(long oid) {
    return entryIndex.findOwnerName(oid);
  }

  /** Returns the OID of one of {@link ObjectIds#listPartKeys}. */
  public long getPartOid(String partKey) {
    return entryIndex.getPartOid(partKey);
  }

  /** Returns the object with {@code id}, which had {@code lastName} before any rename. */
  public <T extends SchemaObject> Optional<T> findById(
      Class<T> type, long id, ObjectName lastName) {
    Function<Optional<CatalogEntry>, Optional<T>> select =
        entry -> entry.filter(type::isInstance).map(type::cast).filter(object -> object.id() == id);
    return select
        .apply(Optional.ofNullable(findEntry(lastName)))
        .or(() -> select.apply(findOwnerOfOid(SchemaObject.toOid(id))));
  }

  public TableDefinition getTable(ObjectName name) {
    return requireType(getRelation(name), TableDefinition.class, "table");
  }

  public SequenceDefinition getSequence(ObjectName name) {
    return requireType(getRelation(name), SequenceDefinition.class, "sequence");
  }

  /** Returns the definition with the ID of {@code sequence}, perhaps under another name. */
  public Optional<SequenceDefinition> findSameSequence(SequenceDefinition sequence) {
    return findById(SequenceDefinition.class, sequence.id(), sequence.fullName());
  }

  public EnumDefinition getEnum(int oid) {
    return toInspection()
        .findOwnerOfOid(oid)
        .map(entry -> findEntry(entry.fullName()))
        .filter(entry -> entry instanceof EnumDefinition definition && definition.getOid() == oid)
        .map(EnumDefinition.class::cast)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "type with OID " + oid + " does not exist"));
  }

  /** Returns a table, sequence, index or view. */
  public CatalogEntry getRelation(ObjectName name) {
    CatalogEntry entry = findEntry(name);
    if (entry == null || entry instanceof EnumDefinition) {
      throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    return entry;
  }

  public static <T> T requireType(CatalogEntry entry, Class<T> expectedType, String typeName) {
    if (!expectedType.isInstance(entry)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + entry.name() + "\" is not a " + typeName);
    }
    return expectedType.cast(entry);
  }

  /** Returns all entries in the order of their names. */
  public List<CatalogEntry> listEntries() {
    return decodeLazily(scanValues(view, Keys.getRelationRange(RELATION_ID)), CatalogEntry.class);
  }

  /** Returns the names of the entries of a schema. */
  public List<ObjectName> listMemberNames(String schemaName) {
    return isIndexComplete()
        ? entryIndex.listMemberNames(schemaName)
        : listEntries().stream()
            .map(CatalogEntry::fullName)
            .filter(name -> name.schemaName().equals(schemaName))
            .toList();
  }

  /** A decoded entry takes many times its stored size, so the list holds none. */
  private static <T> List<T> decodeLazily(List<byte[]> values, Class<T> type) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return type.cast(decodeEntry(values.get(index)));
      }

      @Override
      public int size() {
        return values.size();
      }
    };
  }

  private static List<byte[]> scanValues(KeyReader reader, KeyRange range) {
    List<byte[]> entries = new ArrayList<>();
    long sizeBytes = 0;
    try (KeyValueIterator iterator = reader.scan(range, false)) {
      while (iterator.advance()) {
        entries.add(iterator.getValue());
        sizeBytes += entries.getLast().length;
        LargeAllocations.reserve(sizeBytes);
      }
    }
    return entries;
  }

  public <T> List<T> listEntries(Class<T> type) {
    return decodeLazily(
        scanValues(view, Keys.getRelationRange(RELATION_ID)).stream()
            .filter(value -> type.isInstance(decodeEntry(value)))
            .toList(),
        type);
  }

  public List<TableDefinition> listTables() {
    return listEntries(TableDefinition.class);
  }

  /** Returns false while the index can lack entries of earlier releases. */
  public boolean isIndexComplete() {
    return CatalogIndex.isComplete(inspector);
  }

  public boolean hasUnindexedEntries() {
    return !isIndexComplete() && !listEntries().isEmpty();
  }

  /** Indexes the entries of earlier releases. All later ones are indexed when they are written. */
  public void completeIndex() {
    if (isIndexComplete()) {
      return;
    }
    // A concurrent creation indexes its own entry, so the scan need not conflict with it.
    for (byte[] value : scanValues(inspector, Keys.getRelationRange(RELATION_ID))) {
      CatalogEntry entry = decodeEntry(value);
      var _ = view.get(encodeKey(entry.fullName()));
      entryIndex.putEntry(getWriter(), null, entry, value);
    }
    CatalogIndex.markComplete(getWriter());
  }

  public void putEntry(CatalogEntry entry) {
    ObjectName name = entry.fullName();
    byte[] oldValue = readValue(name);
    CatalogEntry oldEntry = oldValue == null ? null : decodeEntry(oldValue);
    deletePendingIndexes(
        oldEntry,
        entry instanceof TableDefinition table
            ? Stream.concat(table.indexes().stream(), table.pendingIndexes().stream()).toList()
            : List.of());
    boolean isAmbiguous = oldValue == null ? registerName(name) : isAmbiguous(oldValue);
    var value = new BinaryWriter(256);
    value.writeByte(FORMAT_VERSION | (isAmbiguous ? AMBIGUOUS_NAME_FLAG : 0));
    ENTRY_CODEC.write(entry, value);
    byte[] bytes = value.toByteArray();
    getWriter().put(encodeKey(name), bytes);
    entryIndex.putEntry(getWriter(), oldEntry, entry, bytes);
  }

  /**
   * Returns whether the new entry {@code name} needs {@link #AMBIGUOUS_NAME_FLAG}, or sets that on
   * the entry of {@code public} which it can hide, and so invalidates the plans that use that one.
   */
  private boolean registerName(ObjectName name) {
    if (name.isPublic()) {
      try (KeyValueIterator others = view.scan(getNameRange(name.name()), false)) {
        return others.advance();
      }
    }
    byte[] publicKey = encodeKey(ObjectName.ofPublic(name.name()));
    byte[] value = view.get(publicKey);
    if (value != null && !isAmbiguous(value)) {
      byte[] flaggedValue = value.clone();
      flaggedValue[0] = (byte) (value[0] | AMBIGUOUS_NAME_FLAG);
      getWriter().put(publicKey, flaggedValue);
    }
    return false;
  }

  private static boolean isAmbiguous(byte[] value) {
    return (value[0] & AMBIGUOUS_NAME_FLAG) != 0;
  }

  /** Stores {@code sequence} with a new counter, and retires its present one. */
  public void replaceCounter(
      SequenceDefinition sequence,
      SequenceDefinition.Origin origin,
      SequenceDefinition.Parameters parameters) {
    CounterAllocator.retireCounter(sequence.origin().counterId(), getWriter());
    putEntry(sequence.withValues(origin, parameters));
  }

  /**
   * Returns the tables or views that refer to {@code name}. The transaction conflicts with a change
   * to any of those, but with no other entry.
   */
  public <T> List<T> listReferrers(ObjectName name, Class<T> type) {
    Stream<CatalogEntry> referrers =
        isIndexComplete()
            ? entryIndex.listReferrerNames(name).stream()
                .flatMap(referrer -> Stream.ofNullable(findEntry(referrer)))
            : listEntries().stream()
                .filter(entry -> CatalogIndex.listReferencedNames(entry).contains(name));
    return referrers.filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the entries that refer to {@code name}, directly or through others. */
  public List<CatalogEntry> listTransitiveReferrers(ObjectName name) {
    Map<ObjectName, CatalogEntry> referrers = new TreeMap<>();
    Queue<ObjectName> names = new ArrayDeque<>(List.of(name));
    for (ObjectName next = names.poll(); next != null; next = names.poll()) {
      for (CatalogEntry referrer : listReferrers(next, CatalogEntry.class)) {
        if (referrers.putIfAbsent(referrer.fullName(), referrer) == null) {
          names.add(referrer.fullName());
        }
      }
    }
    return List.copyOf(referrers.values());
  }

  public void deleteEntry(ObjectName name) {
    CatalogEntry entry = findEntry(name);
    if (entry != null) {
      deletePendingIndexes(entry, List.of());
      entryIndex.deleteEntry(getWriter(), entry);
      getWriter().delete(encodeKey(name));
    }
  }

  /** Deletes the entries of {@code index}, and those of its build. */
  public void deleteIndexEntries(IndexDefinition index) {
    deleteBuildEntries(index);
    getWriter().deleteRange(index.getKeyRange());
    getWriter().delete(encodeStatisticsKey(index.relationId()));
  }

  /** Deletes the relations that the build of {@code index} has added, if it has one. */
  public void deleteBuildEntries(IndexDefinition index) {
    IndexDefinition.Build build = index.build().orElse(null);
    if (build != null) {
      getWriter().deleteRange(Keys.getRelationRange(build.deletionLogId()));
      if (index.isPublished()) {
        getWriter().deleteRange(Keys.getRelationRange(build.relationId()));
      }
    }
  }

  /** Deletes what the publication of the build of {@code index} makes obsolete. */
  public void deleteReplacedEntries(IndexDefinition index) {
    if (index.isPublished()) {
      getWriter().deleteRange(index.getKeyRange());
      getWriter().delete(encodeStatisticsKey(index.relationId()));
    }
    // Most logs are empty, and a range deletion has a cost on every shard.
    KeyRange deletionLog = Keys.getRelationRange(index.build().orElseThrow().deletionLogId());
    try (KeyValueIterator deletions = view.scan(deletionLog, false)) {
      if (deletions.advance()) {
        getWriter().deleteRange(deletionLog);
      }
    }
  }

  /** Any other change to a table ends the online addition of its primary key. */
  private void deletePendingIndexes(
      @Nullable CatalogEntry entry, List<IndexDefinition> retainedIndexes) {
    if (entry instanceof TableDefinition table) {
      table.pendingIndexes().stream()
          .filter(index -> !retainedIndexes.contains(index))
          .forEach(this::deleteIndexEntries);
    }
  }

  /** Returns the key of the planner's statistics of the index {@code relationId}. */
  public static byte[] encodeStatisticsKey(long relationId) {
    BinaryWriter key = KeyLayout.startKey(STATISTICS_RELATION_ID);
    KeyLayout.writeInteger(key, relationId);
    return key.toByteArray();
  }

  /** The name comes first, so that its entries in all schemas are adjacent. */
  public static byte[] encodeKey(ObjectName name) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeBytes(key, name.name().getBytes(StandardCharsets.UTF_8));
    if (!name.isPublic()) {
      KeyLayout.writeBytes(key, name.schemaName().getBytes(StandardCharsets.UTF_8));
    }
    return key.toByteArray();
  }

  private static KeyRange getNameRange(String name) {
    return KeyRange.ofPrefix(encodeKey(ObjectName.ofPublic(name)));
  }

  /** Returns the name in the key of an entry. */
  public static ObjectName decodeName(byte[] key) {
    return CatalogIndex.decodeName(key, KeyLayout.findComponentEnd(key, 0));
  }

  public static CatalogEntry decodeEntry(byte[] value) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte() & ~AMBIGUOUS_NAME_FLAG;
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "catalog formatVersion=" + version + " is not between 1 and " + FORMAT_VERSION);
    }
    return version == FORMAT_VERSION
        ? ENTRY_CODEC.read(input)
        : ReleasedEntries.decodeEntry(version, value);
  }
}
