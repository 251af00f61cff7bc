package io.turnstile.sql.catalog;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.LargeAllocations;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.parser.ExpressionSyntax;
import io.turnstile.sql.parser.NameUse;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.type.EnumType;
import io.turnstile.sql.type.SqlType;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import io.turnstile.transaction.TransactionView;
import io.turnstile.transaction.snapshot.Keys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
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

  /** Takes the place of a counter ID in the keys of {@link #listPossibleReferrers}. */
  private static final long REFERENCES_COMPONENT = -1;

  private static final Codec<CatalogEntry> ENTRY_CODEC = Codec.derive(CatalogEntry.class);

  /** A stored entry, or its absence, on which a plan depends. */
  public record Dependency(byte[] key, byte @Nullable [] value) {
    public boolean isCurrent(TransactionView view) {
      return Arrays.equals(view.get(key), value);
    }
  }

  private final TransactionView view;
  private final @Nullable Transaction writer;
  private final Map<String, Dependency> dependencies = new LinkedHashMap<>();

  public Catalog(Transaction transaction) {
    this(transaction, transaction);
  }

  private Catalog(TransactionView view, @Nullable Transaction writer) {
    this.view = view;
    this.writer = writer;
  }

  public static Catalog createReadOnly(TransactionView view) {
    return new Catalog(view, null);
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

  public @Nullable CatalogEntry findEntry(String name) {
    byte[] key = encodeKey(name);
    byte[] value = view.get(key);
    dependencies.put(name, new Dependency(key, value));
    return value == null ? null : decodeEntry(value);
  }

  public TableDefinition getTable(String name) {
    return getEntry(name, TableDefinition.class, "table");
  }

  public SequenceDefinition getSequence(String name) {
    return getEntry(name, SequenceDefinition.class, "sequence");
  }

  /** Returns the definition with the ID of {@code sequence}, perhaps under another name. */
  public Optional<SequenceDefinition> findSameSequence(SequenceDefinition sequence) {
    return findEntry(sequence.name()) instanceof SequenceDefinition current
            && current.id() == sequence.id()
        ? Optional.of(current)
        : listEntries(SequenceDefinition.class).stream()
            .filter(other -> other.id() == sequence.id())
            .findFirst();
  }

  public EnumDefinition getEnum(String name) {
    if (findEntry(name) instanceof EnumDefinition definition) {
      return definition;
    }
    if (name.equals("unknown")) {
      throw SqlException.createUnsupported("type unknown");
    }
    throw findEntry(name) instanceof TableDefinition
        ? SqlException.createUnsupported("the row type of table \"" + name + "\"")
        : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
  }

  public EnumDefinition getEnum(int oid) {
    return inspectEntries().stream()
        .filter(entry -> entry instanceof EnumDefinition definition && definition.getOid() == oid)
        .findAny()
        .map(definition -> getEnum(definition.name()))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "type with OID " + oid + " does not exist"));
  }

  public SqlType resolveType(ExpressionSyntax.TypeName name) {
    SqlType builtInType = name.builtInType();
    SqlType type =
        builtInType != null ? builtInType : SqlType.ofEnum(getEnum(name.name()).toEnumType());
    return name.isArray() ? type.getArrayType() : type;
  }

  /** Returns a table, sequence, index or view. */
  public CatalogEntry getRelation(String name) {
    CatalogEntry entry = findEntry(name);
    if (entry == null || entry instanceof EnumDefinition) {
      throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    return entry;
  }

  private <T> T getEntry(String name, Class<T> expectedType, String typeName) {
    CatalogEntry entry = getRelation(name);
    if (!expectedType.isInstance(entry)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a " + typeName);
    }
    return expectedType.cast(entry);
  }

  /** Returns all entries in the order of their names. */
  public List<CatalogEntry> listEntries() {
    return decodeLazily(scanEntries(true), CatalogEntry.class);
  }

  /**
   * Like {@link #listEntries} for the system tables, whose reads PostgreSQL does not validate
   * either: a migration tool inspects the schema in one transaction while another changes it.
   */
  public List<CatalogEntry> inspectEntries() {
    return decodeLazily(scanEntries(!view.isSnapshotStrict()), CatalogEntry.class);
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

  private List<byte[]> scanEntries(boolean isTracked) {
    List<byte[]> entries = new ArrayList<>();
    long sizeBytes = 0;
    KeyRange range = KeyRange.ofPrefix(KeyLayout.startKey(RELATION_ID).toByteArray());
    try (KeyValueIterator iterator =
        isTracked ? view.scan(range, false) : view.scanUntracked(range, false)) {
      while (iterator.advance()) {
        entries.add(iterator.getValue());
        sizeBytes += entries.getLast().length;
        LargeAllocations.reserve(sizeBytes);
      }
    }
    return entries;
  }

  public <T> List<T> listEntries(Class<T> type) {
    return selectEntries(scanEntries(true), type);
  }

  private static <T> List<T> selectEntries(List<byte[]> values, Class<T> type) {
    return decodeLazily(
        values.stream().filter(value -> type.isInstance(decodeEntry(value))).toList(), type);
  }

  public List<TableDefinition> listTables() {
    return listEntries(TableDefinition.class);
  }

  public void putEntry(CatalogEntry entry) {
    deletePendingIndexes(
        entry.name(),
        entry instanceof TableDefinition table
            ? Stream.concat(table.indexes().stream(), table.pendingIndexes().stream()).toList()
            : List.of());
    var value = new BinaryWriter(256);
    value.writeByte(FORMAT_VERSION);
    ENTRY_CODEC.write(entry, value);
    deleteReferences(entry.name());
    byte[] bytes = value.toByteArray();
    getWriter().put(encodeKey(entry.name()), bytes);
    // A refresh compares values, so they must differ after each change of the entry.
    byte[] hash = ByteBuffer.allocate(Long.BYTES).putLong(Hashes.hashBytes(bytes, 0)).array();
    listReferencedNames(entry)
        .forEach(name -> getWriter().put(encodeReferenceKey(name, entry.name()), hash));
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
   * Returns all entries of {@code type}, for a caller that needs only those which refer to {@code
   * name}. The transaction conflicts with a change to any of those, but with no other entry.
   */
  public <T> List<T> listPossibleReferrers(String name, Class<T> type) {
    trackReferrers(name);
    return selectEntries(scanEntries(!view.isSnapshotStrict()), type);
  }

  /**
   * Returns the entries that refer to {@code name}, directly or through others, and tracks them as
   * {@link #listPossibleReferrers} does.
   */
  public List<CatalogEntry> listTransitiveReferrers(String name) {
    Map<String, List<String>> referrersByName = new HashMap<>();
    for (CatalogEntry entry : inspectEntries()) {
      for (String referencedName : listReferencedNames(entry)) {
        referrersByName.computeIfAbsent(referencedName, _ -> new ArrayList<>()).add(entry.name());
      }
    }
    Set<String> referrerNames = new TreeSet<>();
    Queue<String> names = new ArrayDeque<>(List.of(name));
    for (String next = names.poll(); next != null; next = names.poll()) {
      trackReferrers(next);
      for (String referrerName : referrersByName.getOrDefault(next, List.of())) {
        if (referrerNames.add(referrerName)) {
          names.add(referrerName);
        }
      }
    }
    return referrerNames.stream().map(this::getRelation).toList();
  }

  private void trackReferrers(String name) {
    KeyRange range = KeyRange.ofPrefix(startReferenceKey(name).toByteArray());
    try (KeyValueIterator iterator = view.scan(range, false)) {
      while (iterator.advance()) {
        // Only the tracked read matters: entries of earlier releases have no such keys.
      }
    }
  }

  /** Returns the entries that a view reads, and the enums and sequences that a table names. */
  private static Set<String> listReferencedNames(@Nullable CatalogEntry entry) {
    Set<String> names = new TreeSet<>();
    if (entry instanceof ViewDefinition view) {
      view.dependencies().forEach(dependency -> names.add(dependency.name()));
    } else if (entry instanceof TableDefinition table) {
      table
          .columns()
          .forEach(column -> column.type().enumType().map(EnumType::name).ifPresent(names::add));
      Stream.of(
              table.columns().stream().flatMap(column -> column.expression().stream()),
              table.checks().stream().map(TableDefinition.Check::expression),
              table.indexes().stream().flatMap(index -> index.predicate().stream()))
          .flatMap(texts -> texts)
          .forEach(text -> addReferencedNames(text, names));
    }
    return names;
  }

  private static void addReferencedNames(String expression, Set<String> names) {
    try {
      StoredText text = StoredText.ofExpression(expression);
      names.addAll(text.listNames(NameUse.Kind.TYPE));
      names.addAll(text.listNames(NameUse.Kind.RELATION_LITERAL));
    } catch (SqlException e) {
      // A table with text that only an earlier release could parse can still be changed or dropped.
      e.rethrowIfTransient();
    }
  }

  private static BinaryWriter startReferenceKey(String referencedName) {
    BinaryWriter key = KeyLayout.startKey(CounterAllocator.RELATION_ID);
    KeyLayout.writeInteger(key, REFERENCES_COMPONENT);
    KeyLayout.writeBytes(key, referencedName.getBytes(StandardCharsets.UTF_8));
    return key;
  }

  private static byte[] encodeReferenceKey(String referencedName, String referrerName) {
    BinaryWriter key = startReferenceKey(referencedName);
    KeyLayout.writeBytes(key, referrerName.getBytes(StandardCharsets.UTF_8));
    return key.toByteArray();
  }

  private void deleteReferences(String referrerName) {
    listReferencedNames(findEntry(referrerName))
        .forEach(name -> getWriter().delete(encodeReferenceKey(name, referrerName)));
  }

  public void deleteEntry(String name) {
    deletePendingIndexes(name, List.of());
    deleteReferences(name);
    getWriter().delete(encodeKey(name));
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
  private void deletePendingIndexes(String tableName, List<IndexDefinition> retainedIndexes) {
    if (findEntry(tableName) instanceof TableDefinition table) {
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

  public static byte[] encodeKey(String name) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeBytes(key, name.getBytes(StandardCharsets.UTF_8));
    return key.toByteArray();
  }

  /** Returns the name in the key of an entry. A name has no zero byte, so none is escaped. */
  public static String decodeName(byte[] key) {
    int start = encodeKey("").length - 1;
    return new String(key, start, key.length - start - 1, StandardCharsets.UTF_8);
  }

  public static CatalogEntry decodeEntry(byte[] value) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "catalog formatVersion=" + version + " is not between 1 and " + FORMAT_VERSION);
    }
    return version == FORMAT_VERSION
        ? ENTRY_CODEC.read(input)
        : ReleasedEntries.decodeEntry(version, value);
  }
}
