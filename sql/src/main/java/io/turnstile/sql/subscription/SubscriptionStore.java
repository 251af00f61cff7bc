package io.turnstile.sql.subscription;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.log.Mutation;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Catalog;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.storage.ReadView;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The stored state of subscriptions. Each kind of record has its own keys, so that a heartbeat, the
 * tail and the parts of a copy do not conflict.
 */
public final class SubscriptionStore {
  public static final long RELATION_ID = 11;

  private static final int FORMAT_VERSION = 1;

  /** The identity of the only worker that may write. Each of its transactions reads it. */
  public record Fence(UUID workerId) {}

  /** {@code code} is the second key component. */
  private record Kind<T>(int code, Codec<T> codec) {
    Kind(int code, Class<T> type) {
      this(code, Codec.derive(type));
    }
  }

  private static final Kind<Subscription> DEFINITION = new Kind<>(0, Subscription.class);
  private static final Kind<SourcePosition> POSITION = new Kind<>(1, SourcePosition.class);
  private static final Kind<Fence> FENCE = new Kind<>(2, Fence.class);
  private static final Kind<WorkerStatus> STATUS = new Kind<>(3, WorkerStatus.class);
  private static final Kind<SubscribedTable> TABLE = new Kind<>(4, SubscribedTable.class);
  private static final Kind<CopyPart> PART = new Kind<>(5, CopyPart.class);
  private static final Kind<SourceCommit> LAST_COMMIT = new Kind<>(6, SourceCommit.class);
  private static final Kind<SourceMarker> MARKER = new Kind<>(7, SourceMarker.class);
  private static final Kind<MigrationFence.ClosedObject> CLOSED_OBJECT =
      new Kind<>(8, MigrationFence.ClosedObject.class);

  private final long id;

  public SubscriptionStore(long subscriptionId) {
    id = subscriptionId;
  }

  /** Returns all in name order. */
  public static List<Subscription> listSubscriptions(KeyReader reader) {
    return readRecords(reader, DEFINITION);
  }

  public static Optional<Subscription> findSubscription(KeyReader reader, String name) {
    return readRecord(reader, DEFINITION, encodeNameKey(name));
  }

  static Subscription getSubscription(KeyReader reader, String name) {
    return findSubscription(reader, name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT, "subscription \"" + name + "\" does not exist"));
  }

  /** Also ends the present worker, whose successor reads the new definition. */
  static void putSubscription(Transaction transaction, Subscription subscription) {
    writeRecord(transaction, DEFINITION, encodeNameKey(subscription.name()), subscription);
    new SubscriptionStore(subscription.id()).deleteFence(transaction);
  }

  /** Returns the writes that disable every subscription, for a store outside a cluster. */
  public static List<Mutation> listDisablingMutations(ReadView view) {
    List<Mutation> mutations = new ArrayList<>();
    for (Subscription subscription :
        decodeRecords(DEFINITION, view.scan(KeyRange.ofPrefix(encodeKey(DEFINITION)), false))) {
      if (subscription.isEnabled()) {
        mutations.add(
            new Mutation(
                Mutation.Kind.PUT,
                encodeNameKey(subscription.name()),
                encodeRecord(DEFINITION, subscription.withState(subscription.slotName(), false))));
        mutations.add(
            new Mutation(Mutation.Kind.DELETE, encodeKey(FENCE, subscription.id()), new byte[0]));
      }
    }
    return mutations;
  }

  static void deleteSubscription(Transaction transaction, Subscription subscription) {
    var store = new SubscriptionStore(subscription.id());
    new MigrationFence(transaction, new Catalog(transaction), store).releaseObjects();
    store.removeTables(transaction, store.listTables(transaction));
    List.of(POSITION, FENCE, STATUS, LAST_COMMIT, MARKER)
        .forEach(kind -> transaction.delete(encodeKey(kind, subscription.id())));
    transaction.delete(encodeNameKey(subscription.name()));
  }

  public SourcePosition getPosition(KeyReader reader) {
    return readRecord(reader, POSITION, encodeKey(POSITION, id)).orElse(SourcePosition.UNKNOWN);
  }

  public void putPosition(Transaction transaction, SourcePosition position) {
    writeRecord(transaction, POSITION, encodeKey(POSITION, id), position);
  }

  public Optional<SourceCommit> findLastCommit(KeyReader reader) {
    return readRecord(reader, LAST_COMMIT, encodeKey(LAST_COMMIT, id));
  }

  /** Needs cluster version 2. Once the record exists, it must change with the position. */
  public void putLastCommit(Transaction transaction, SourceCommit commit) {
    writeRecord(transaction, LAST_COMMIT, encodeKey(LAST_COMMIT, id), commit);
  }

  public Optional<SourceMarker> findMarker(KeyReader reader) {
    return readRecord(reader, MARKER, encodeKey(MARKER, id));
  }

  /** Accompanies the first {@link #putLastCommit}. */
  public void putMarker(Transaction transaction, SourceMarker marker) {
    writeRecord(transaction, MARKER, encodeKey(MARKER, id), marker);
  }

  void putClosedObject(Transaction transaction, MigrationFence.ClosedObject object) {
    writeRecord(transaction, CLOSED_OBJECT, encodeKey(CLOSED_OBJECT, id, object.id()), object);
  }

  boolean hasClosedObject(KeyReader reader, long objectId) {
    return reader.get(encodeKey(CLOSED_OBJECT, id, objectId)) != null;
  }

  List<MigrationFence.ClosedObject> removeClosedObjects(Transaction transaction) {
    List<MigrationFence.ClosedObject> objects = readRecords(transaction, CLOSED_OBJECT, id);
    objects.forEach(object -> transaction.delete(encodeKey(CLOSED_OBJECT, id, object.id())));
    return objects;
  }

  public Optional<Fence> findFence(KeyReader reader) {
    return readRecord(reader, FENCE, encodeKey(FENCE, id));
  }

  public void putFence(Transaction transaction, Fence fence) {
    writeRecord(transaction, FENCE, encodeKey(FENCE, id), fence);
  }

  public void deleteFence(Transaction transaction) {
    transaction.delete(encodeKey(FENCE, id));
  }

  public WorkerStatus getStatus(KeyReader reader) {
    return readRecord(reader, STATUS, encodeKey(STATUS, id)).orElse(WorkerStatus.INITIAL);
  }

  public void putStatus(Transaction transaction, WorkerStatus status) {
    writeRecord(transaction, STATUS, encodeKey(STATUS, id), status);
  }

  public List<SubscribedTable> listTables(KeyReader reader) {
    return readRecords(reader, TABLE, id);
  }

  /** Stores {@code table}, and replaces its parts. */
  public void putTable(Transaction transaction, SubscribedTable table, List<CopyPart> parts) {
    deleteTable(transaction, table);
    writeRecord(transaction, TABLE, encodeKey(TABLE, id, table.source().oid()), table);
    parts.forEach(part -> putPart(transaction, part));
  }

  /** Removes {@code tables} from the subscription, and ends their copies. */
  void removeTables(Transaction transaction, List<SubscribedTable> tables) {
    if (!tables.isEmpty()) {
      tables.forEach(table -> deleteTable(transaction, table));
      CopyTarget.releaseTargets(transaction, tables);
    }
  }

  private void deleteTable(Transaction transaction, SubscribedTable table) {
    long oid = table.source().oid();
    listParts(transaction, table)
        .forEach(part -> transaction.delete(encodeKey(PART, id, oid, part.index())));
    transaction.delete(encodeKey(TABLE, id, oid));
  }

  public List<CopyPart> listParts(KeyReader reader, SubscribedTable table) {
    return readRecords(reader, PART, id, table.source().oid());
  }

  public void putPart(Transaction transaction, CopyPart part) {
    writeRecord(transaction, PART, encodeKey(PART, id, part.sourceOid(), part.index()), part);
  }

  /** The first component is constant, so that a scan reads one shard. */
  private static BinaryWriter startKey(Kind<?> kind) {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, 0);
    KeyLayout.writeInteger(key, kind.code);
    return key;
  }

  private static byte[] encodeKey(Kind<?> kind, long... components) {
    BinaryWriter key = startKey(kind);
    for (long component : components) {
      KeyLayout.writeInteger(key, component);
    }
    return key.toByteArray();
  }

  private static byte[] encodeNameKey(String name) {
    BinaryWriter key = startKey(DEFINITION);
    KeyLayout.writeBytes(key, name.getBytes(StandardCharsets.UTF_8));
    return key.toByteArray();
  }

  private static <T> Optional<T> readRecord(KeyReader reader, Kind<T> kind, byte[] key) {
    return Optional.ofNullable(reader.get(key)).map(value -> decodeRecord(kind, value));
  }

  private static <T> List<T> readRecords(KeyReader reader, Kind<T> kind, long... prefix) {
    return decodeRecords(kind, reader.scan(KeyRange.ofPrefix(encodeKey(kind, prefix)), false));
  }

  /** Closes {@code entries}. */
  private static <T> List<T> decodeRecords(Kind<T> kind, KeyValueIterator entries) {
    List<T> records = new ArrayList<>();
    try (entries) {
      while (entries.advance()) {
        records.add(decodeRecord(kind, entries.getValue()));
      }
    }
    return records;
  }

  private static <T> void writeRecord(Transaction transaction, Kind<T> kind, byte[] key, T record) {
    transaction.put(key, encodeRecord(kind, record));
  }

  private static <T> byte[] encodeRecord(Kind<T> kind, T record) {
    var value = new BinaryWriter(64);
    value.writeByte(FORMAT_VERSION);
    kind.codec.write(record, value);
    return value.toByteArray();
  }

  private static <T> T decodeRecord(Kind<T> kind, byte[] value) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "a subscription record has formatVersion=" + version + "; expected " + FORMAT_VERSION);
    }
    return kind.codec.read(input);
  }
}
