package io.turnstile.sql.catalog;

import io.turnstile.log.KeyLayout;
import io.turnstile.log.KeyRange;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.BinaryWriter;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.storage.KeyValueIterator;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.SharedKey;
import io.turnstile.transaction.Transaction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Records of one type, by key. They share a first key component, so that a scan reads one shard.
 * Each value is a format version and the record. Immutable.
 */
public final class RecordStore<T> {
  /** The relation of schemas, roles and privileges. */
  public static final long RELATION_ID = SharedKey.RELATION_ID;

  private static final int FORMAT_VERSION = 1;

  private final long component;
  private final Class<T> type;
  private final Codec<T> codec;

  public RecordStore(long component, Class<T> type) {
    this.component = component;
    this.type = type;
    codec = Codec.derive(type);
  }

  public byte[] encodeKey(String name, long... ids) {
    BinaryWriter key = startKey();
    KeyLayout.writeBytes(key, name.getBytes(StandardCharsets.UTF_8));
    return finishKey(key, ids);
  }

  public byte[] encodeKey(long id) {
    return finishKey(startKey(), id);
  }

  private static byte[] finishKey(BinaryWriter key, long... ids) {
    for (long id : ids) {
      KeyLayout.writeInteger(key, id);
    }
    return key.toByteArray();
  }

  public Optional<T> findRecord(KeyReader reader, byte[] key) {
    return Optional.ofNullable(reader.get(key)).map(this::decodeValue);
  }

  /** Returns all records in key order. */
  public List<T> listRecords(KeyReader reader) {
    List<T> records = new ArrayList<>();
    try (KeyValueIterator entries =
        reader.scan(KeyRange.ofPrefix(startKey().toByteArray()), false)) {
      while (entries.advance()) {
        records.add(decodeValue(entries.getValue()));
      }
    }
    return records;
  }

  public void putRecord(Transaction transaction, byte[] key, T record) {
    var value = new BinaryWriter(64);
    value.writeByte(FORMAT_VERSION);
    codec.write(record, value);
    transaction.put(key, value.toByteArray());
  }

  private BinaryWriter startKey() {
    BinaryWriter key = KeyLayout.startKey(RELATION_ID);
    KeyLayout.writeInteger(key, component);
    return key;
  }

  private T decodeValue(byte[] value) {
    var input = new BinaryReader(value);
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "a record of type=%s has formatVersion=%d; expected %d"
              .formatted(type.getSimpleName(), version, FORMAT_VERSION));
    }
    return codec.read(input);
  }
}
