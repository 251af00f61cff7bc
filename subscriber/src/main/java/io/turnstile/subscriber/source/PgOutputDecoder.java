package io.turnstile.subscriber.source;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publication.Operation;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.executor.ReplicaIdentity;
import io.turnstile.sql.executor.ReplicaWriter;
import io.turnstile.sql.subscription.SourceCommit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decodes version 1 of {@code pgoutput}, with values as text. Used by one thread. */
final class PgOutputDecoder {
  /** Gets each transaction, in commit order. */
  interface Listener {
    void beginTransaction(SourceCommit commit);

    void acceptChange(Change change);

    /** {@code commitTimestamp} is a {@code timestamptz} value. */
    void commitTransaction(long endLsn, long commitTimestamp);
  }

  private static final Object[] NO_FIELDS = {};

  /** A {@code String} with its array. */
  private static final int HEAP_BYTES_PER_FIELD = 48;

  private static final int IDENTITY_FLAG = 1;

  private final Listener listener;
  private final Map<Long, List<List<String>>> partitionKeysByRootOid;
  private final Map<Integer, Change.Relation> relationsByOid = new HashMap<>();
  private long commitLsn;

  PgOutputDecoder(Listener listener, Map<Long, List<List<String>>> partitionKeysByRootOid) {
    this.listener = listener;
    this.partitionKeysByRootOid = partitionKeysByRootOid;
  }

  void decodeMessage(ByteBuffer message) {
    byte type = message.get();
    switch (type) {
      case 'B' -> {
        commitLsn = message.getLong();
        listener.beginTransaction(new SourceCommit(commitLsn, Optional.of(message.getLong())));
      }
      case 'C' -> {
        skipBytes(message, 1 + Long.BYTES);
        listener.commitTransaction(message.getLong(), message.getLong());
      }
      case 'R' -> decodeRelation(message);
      case 'I' -> decodeRowChange(Operation.INSERT, message);
      case 'U' -> decodeRowChange(Operation.UPDATE, message);
      case 'D' -> decodeRowChange(Operation.DELETE, message);
      case 'T' -> {
        int tableCount = message.getInt();
        skipBytes(message, 1);
        for (int i = 0; i < tableCount; i++) {
          listener.acceptChange(
              new Change(
                  Operation.TRUNCATE,
                  getRelation(message),
                  null,
                  NO_FIELDS,
                  commitLsn,
                  HEAP_BYTES_PER_FIELD));
        }
      }
      case 'O', 'Y' -> {
        // An origin and a type's name do not affect the rows.
      }
      default -> throw createViolation("a message of type=" + type);
    }
  }

  private void decodeRelation(ByteBuffer message) {
    int oid = message.getInt();
    String schemaName = readString(message);
    String name = readString(message);
    boolean isFull = message.get() == TableReplication.Identity.FULL.getCode();
    List<String> columnNames = new ArrayList<>();
    List<String> identityColumnNames = new ArrayList<>();
    for (int i = message.getShort(); i > 0; i--) {
      boolean isIdentity = (message.get() & IDENTITY_FLAG) != 0;
      columnNames.add(readString(message));
      if (isIdentity) {
        identityColumnNames.add(columnNames.getLast());
      }
      skipBytes(message, 2 * Integer.BYTES);
    }
    ReplicaIdentity identity =
        isFull
            ? new ReplicaIdentity(identityColumnNames, ReplicaIdentity.Kind.FULL)
            : new ReplicaIdentity(
                identityColumnNames,
                ReplicaIdentity.Kind.INDEX,
                partitionKeysByRootOid.getOrDefault(Integer.toUnsignedLong(oid), List.of()));
    // Each partition repeats its root's description, and each new instance gets its own writer.
    relationsByOid.merge(
        oid,
        new Change.Relation(Integer.toUnsignedLong(oid), schemaName, name, columnNames, identity),
        (old, described) -> old.equals(described) ? old : described);
  }

  private void decodeRowChange(Operation operation, ByteBuffer message) {
    Change.Relation relation = getRelation(message);
    @Nullable Object[] oldFields = null;
    if (message.get() != 'N') {
      oldFields = readFields(message, relation);
      skipBytes(message, operation == Operation.UPDATE ? 1 : 0);
    }
    @Nullable Object[] newFields =
        operation == Operation.DELETE ? NO_FIELDS : readFields(message, relation);
    int fieldCount = newFields.length + (oldFields == null ? 0 : oldFields.length);
    listener.acceptChange(
        new Change(
            operation,
            relation,
            oldFields,
            newFields,
            commitLsn,
            message.limit() + HEAP_BYTES_PER_FIELD * (1 + fieldCount)));
  }

  private Change.Relation getRelation(ByteBuffer message) {
    int oid = message.getInt();
    Change.Relation relation = relationsByOid.get(oid);
    if (relation == null) {
      throw createViolation("a change of the undescribed table with oid=" + oid);
    }
    return relation;
  }

  private static @Nullable Object[] readFields(ByteBuffer message, Change.Relation relation) {
    @Nullable Object[] fields = new Object[message.getShort()];
    if (fields.length != relation.columnNames().size()) {
      throw createViolation("a row of " + relation.name() + " with fieldCount=" + fields.length);
    }
    for (int i = 0; i < fields.length; i++) {
      byte kind = message.get();
      fields[i] =
          switch (kind) {
            case 'n' -> null;
            case 'u' -> ReplicaWriter.UNCHANGED;
            case 't' -> readText(message, message.getInt());
            default -> throw createViolation("a value of kind=" + kind);
          };
    }
    return fields;
  }

  private static String readString(ByteBuffer message) {
    int length = 0;
    while (message.get(message.position() + length) != 0) {
      length++;
    }
    String text = readText(message, length);
    skipBytes(message, 1);
    return text;
  }

  private static String readText(ByteBuffer message, int length) {
    int offset = message.arrayOffset() + message.position();
    skipBytes(message, length);
    return new String(message.array(), offset, length, StandardCharsets.UTF_8);
  }

  private static void skipBytes(ByteBuffer message, int count) {
    message.position(message.position() + count);
  }

  private static SqlException createViolation(String description) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "the source has sent " + description);
  }
}
