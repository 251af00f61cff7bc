package io.turnstile.sql.catalog;

import io.turnstile.log.Hashes;
import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.parser.StoredText;
import io.turnstile.sql.type.EnumType;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds catalog entries by OID, by schema, and by the names that they refer to. The entries of
 * earlier releases are missing until {@link #isComplete}. Used by one thread.
 */
final class CatalogIndex {
  // These take the place of a counter ID in the keys.
  private static final long RELEASED_REFERENCES_COMPONENT = -1;
  private static final long OIDS_COMPONENT = -2;
  private static final long COLLISIONS_COMPONENT = -3;
  private static final long SCHEMAS_COMPONENT = -4;
  private static final long REFERENCES_COMPONENT = -5;
  private static final byte[] COMPLETION_KEY = startKey(-6).toByteArray();

  private static final Codec<Owner> OWNER_CODEC = Codec.derive(Owner.class);
  private static final Codec<Collision> COLLISION_CODEC = Codec.derive(Collision.class);

  /** The entry that has an OID; {@code partKey} is empty unless that is derived. */
  record Owner(ObjectName name, String partKey) {}

  /** A part whose hash was another's OID. */
  record Collision(String partKey, long oid) {}

  private final KeyReader reader;
  private @Nullable Map<String, Long> collisionOids;

  CatalogIndex(KeyReader reader) {
    this.reader = reader;
  }

  static boolean isComplete(KeyReader reader) {
    return reader.get(COMPLETION_KEY) != null;
  }

  /** Also deletes the references that release 0.3.1 has stored without their schemas. */
  static void markComplete(Transaction writer) {
    try (KeyValueIterator entries =
        writer.scan(
            KeyRange.ofPrefix(startKey(RELEASED_REFERENCES_COMPONENT).toByteArray()), false)) {
      while (entries.advance()) {
        writer.delete(entries.getKey());
      }
    }
    writer.put(COMPLETION_KEY, new byte[0]);
  }

  Optional<ObjectName> findOwnerName(long oid) {
    return findOwner(ObjectIds.getIndexedOid(oid)).map(Owner::name);
  }

  long getPartOid(String partKey) {
    if (collisionOids == null) {
      Map<String, Long> oids = new HashMap<>();
      try (KeyValueIterator entries = scanPrefix(startKey(COLLISIONS_COMPONENT))) {
        while (entries.advance()) {
          Collision collision = COLLISION_CODEC.decode(entries.getValue());
          oids.put(collision.partKey, collision.oid);
        }
      }
      collisionOids = oids;
    }
    return collisionOids.getOrDefault(partKey, ObjectIds.hashPartKey(partKey));
  }

  /** Returns the tables and views that refer to {@code name}. */
  List<ObjectName> listReferrerNames(ObjectName name) {
    return listNames(startKey(REFERENCES_COMPONENT, name.name(), name.schemaName()));
  }

  List<ObjectName> listMemberNames(String schemaName) {
    return listNames(startKey(SCHEMAS_COMPONENT, schemaName));
  }

  /** Adds {@code entry}, which is stored as {@code value} and replaces {@code oldEntry}. */
  void putEntry(
      Transaction writer, @Nullable CatalogEntry oldEntry, CatalogEntry entry, byte[] value) {
    ObjectName name = entry.fullName();
    if (oldEntry == null) {
      writer.put(encodeMemberKey(name), new byte[0]);
    }
    deleteReferences(writer, oldEntry);
    // A refresh compares values, so they must differ after each change of the entry.
    byte[] hash = ByteBuffer.allocate(Long.BYTES).putLong(Hashes.hashBytes(value, 0)).array();
    listReferencedNames(entry)
        .forEach(referenced -> writer.put(encodeReferenceKey(referenced, name), hash));
    replaceOids(writer, name, oldEntry, entry);
  }

  void deleteEntry(Transaction writer, CatalogEntry entry) {
    writer.delete(encodeMemberKey(entry.fullName()));
    deleteReferences(writer, entry);
    replaceOids(writer, entry.fullName(), entry, null);
  }

  private void replaceOids(
      Transaction writer,
      ObjectName name,
      @Nullable CatalogEntry oldEntry,
      @Nullable CatalogEntry entry) {
    visitDifferences(
        ObjectIds.listOids(oldEntry),
        ObjectIds.listOids(entry),
        oid -> deleteOid(writer, oid, new Owner(name, "")),
        oid -> writer.put(encodeOidKey(oid), OWNER_CODEC.encode(new Owner(name, ""))));
    visitDifferences(
        ObjectIds.listPartKeys(oldEntry),
        ObjectIds.listPartKeys(entry),
        partKey -> deletePart(writer, new Owner(name, partKey)),
        partKey -> addPart(writer, new Owner(name, partKey)));
  }

  private static <T> void visitDifferences(
      Set<T> oldValues, Set<T> values, Consumer<T> removal, Consumer<T> addition) {
    oldValues.stream().filter(value -> !values.contains(value)).forEach(removal);
    values.stream().filter(value -> !oldValues.contains(value)).forEach(addition);
  }

  private void addPart(Transaction writer, Owner owner) {
    long firstOid = readPartOid(owner.partKey);
    long oid = firstOid;
    while (findOwner(oid).filter(other -> !other.partKey.equals(owner.partKey)).isPresent()) {
      oid++;
    }
    writer.put(encodeOidKey(oid), OWNER_CODEC.encode(owner));
    if (oid != firstOid) {
      writer.put(
          encodeCollisionKey(owner.partKey),
          COLLISION_CODEC.encode(new Collision(owner.partKey, oid)));
    }
  }

  private void deletePart(Transaction writer, Owner owner) {
    long oid = readPartOid(owner.partKey);
    if (deleteOid(writer, oid, owner) && oid != ObjectIds.hashPartKey(owner.partKey)) {
      writer.delete(encodeCollisionKey(owner.partKey));
    }
  }

  /** Like {@link #getPartOid}, but conflicts with no other part's collision. */
  private long readPartOid(String partKey) {
    byte[] value = reader.get(encodeCollisionKey(partKey));
    return value == null ? ObjectIds.hashPartKey(partKey) : COLLISION_CODEC.decode(value).oid;
  }

  /** Returns false after a rename, which has given {@code oid} to the new name. */
  private boolean deleteOid(Transaction writer, long oid, Owner owner) {
    boolean isOwned = findOwner(oid).equals(Optional.of(owner));
    if (isOwned) {
      writer.delete(encodeOidKey(oid));
    }
    return isOwned;
  }

  private Optional<Owner> findOwner(long oid) {
    return Optional.ofNullable(reader.get(encodeOidKey(oid))).map(OWNER_CODEC::decode);
  }

  private static void deleteReferences(Transaction writer, @Nullable CatalogEntry entry) {
    if (entry != null) {
      listReferencedNames(entry)
          .forEach(name -> writer.delete(encodeReferenceKey(name, entry.fullName())));
    }
  }

  /**
   * An unfinished primary key has no entry, so its table refers to this name, which no schema has.
   */
  static ObjectName getPendingKeyName(String keyName) {
    return new ObjectName("", keyName);
  }

  /** Returns the entries that a view reads, and the enums and sequences that a table names. */
  static Set<ObjectName> listReferencedNames(CatalogEntry entry) {
    Set<ObjectName> names = new TreeSet<>();
    if (entry instanceof ViewDefinition view) {
      view.dependencies().forEach(dependency -> names.add(dependency.name()));
    } else if (entry instanceof TableDefinition table) {
      table.findPendingPrimaryKey().ifPresent(key -> names.add(getPendingKeyName(key.name())));
      table
          .columns()
          .forEach(
              column -> column.type().enumType().map(EnumType::fullName).ifPresent(names::add));
      Stream.of(
              table.columns().stream().flatMap(column -> column.expression().stream()),
              table.checks().stream().map(TableDefinition.Check::expression),
              table.indexes().stream().flatMap(index -> index.predicate().stream()))
          .flatMap(texts -> texts)
          .forEach(text -> addReferencedNames(text, names));
    }
    return names;
  }

  private static void addReferencedNames(String expression, Set<ObjectName> names) {
    try {
      names.addAll(StoredText.ofExpression(expression).listObjectNames());
    } catch (SqlException e) {
      // A table with text that only an earlier release could parse can still be changed or dropped.
      e.rethrowIfTransient();
    }
  }

  /** Returns the name that follows {@code prefix} in each key. */
  private List<ObjectName> listNames(BinaryWriter prefix) {
    int prefixLength = prefix.toByteArray().length;
    List<ObjectName> names = new ArrayList<>();
    try (KeyValueIterator entries = scanPrefix(prefix)) {
      while (entries.advance()) {
        names.add(decodeName(entries.getKey(), prefixLength));
      }
    }
    return names;
  }

  /**
   * Decodes a name, and its schema unless the key ends there. Neither has a zero byte to escape.
   */
  static ObjectName decodeName(byte[] key, int start) {
    int end = KeyLayout.findComponentEnd(key, start);
    return new ObjectName(
        end == key.length ? ObjectName.PUBLIC_SCHEMA : decodeText(key, end, key.length),
        decodeText(key, start, end));
  }

  private static String decodeText(byte[] key, int start, int end) {
    return new String(key, start + 1, end - start - 2, StandardCharsets.UTF_8);
  }

  private KeyValueIterator scanPrefix(BinaryWriter prefix) {
    return reader.scan(KeyRange.ofPrefix(prefix.toByteArray()), false);
  }

  private static byte[] encodeReferenceKey(ObjectName referencedName, ObjectName referrerName) {
    return startKey(
            REFERENCES_COMPONENT,
            referencedName.name(),
            referencedName.schemaName(),
            referrerName.name(),
            referrerName.schemaName())
        .toByteArray();
  }

  private static byte[] encodeMemberKey(ObjectName name) {
    return startKey(SCHEMAS_COMPONENT, name.schemaName(), name.name(), name.schemaName())
        .toByteArray();
  }

  private static byte[] encodeCollisionKey(String partKey) {
    return startKey(COLLISIONS_COMPONENT, partKey).toByteArray();
  }

  private static byte[] encodeOidKey(long oid) {
    BinaryWriter key = startKey(OIDS_COMPONENT);
    KeyLayout.writeInteger(key, oid);
    return key.toByteArray();
  }

  private static BinaryWriter startKey(long component, String... texts) {
    BinaryWriter key = KeyLayout.startKey(CounterAllocator.RELATION_ID);
    KeyLayout.writeInteger(key, component);
    for (String text : texts) {
      KeyLayout.writeBytes(key, text.getBytes(StandardCharsets.UTF_8));
    }
    return key;
  }
}
