package io.turnstile.sql.ddl;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The stored state of an index build, from which any node can continue it. It is apart from the
 * table's definition, with whose changes every writer conflicts. Declaration order is the format.
 *
 * @param relationId that of the entries that the build writes
 * @param tableName the name at the declaration
 * @param userName who has started the build; empty for an upgrade
 * @param heartbeatCount grows while a node works on the build
 * @param nextKey the entries below it are complete
 */
@SuppressWarnings("ArrayRecordComponent")
public record BuildProgress(
    long relationId,
    long tableId,
    ObjectName tableName,
    String userName,
    long heartbeatCount,
    byte[] nextKey) {
  private static final long RELATION_ID = 6;
  private static final int FORMAT_VERSION = 1;
  private static final Codec<BuildProgress> CODEC = Codec.derive(BuildProgress.class);

  static Optional<BuildProgress> read(Transaction transaction, long relationId) {
    return Optional.ofNullable(transaction.get(encodeKey(relationId))).map(BuildProgress::decode);
  }

  static List<BuildProgress> readAll(Transaction transaction) {
    List<BuildProgress> builds = new ArrayList<>();
    try (KeyValueIterator entries =
        transaction.scan(KeyRange.ofPrefix(startKey().toByteArray()), false)) {
      while (entries.advance()) {
        builds.add(decode(entries.getValue()));
      }
    }
    return builds;
  }

  /** Does not read the record, and therefore does not conflict with a heartbeat. */
  static void delete(Transaction transaction, long relationId) {
    transaction.delete(encodeKey(relationId));
  }

  void write(Transaction transaction) {
    var value = new BinaryWriter(64);
    value.writeByte(FORMAT_VERSION);
    CODEC.write(this, value);
    transaction.put(encodeKey(relationId), value.toByteArray());
  }

  /** Returns the next heartbeat, given that the entries below {@code completeKey} are complete. */
  BuildProgress advanceTo(byte[] completeKey) {
    return new BuildProgress(
        relationId,
        tableId,
        tableName,
        userName,
        heartbeatCount + 1,
        Arrays.compareUnsigned(completeKey, nextKey) > 0 ? completeKey : nextKey);
  }

  private static BuildProgress decode(byte[] value) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "index build has formatVersion=" + version + ", expected " + FORMAT_VERSION);
    }
    return CODEC.read(input);
  }

  /** The first component is constant, so that a scan reads one shard. */
  private static BinaryWriter startKey() {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, 0);
    return key;
  }

  private static byte[] encodeKey(long relationId) {
    BinaryWriter key = startKey();
    KeyLayout.writeInteger(key, relationId);
    return key.toByteArray();
  }
}
