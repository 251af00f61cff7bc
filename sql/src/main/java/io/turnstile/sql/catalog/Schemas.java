package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The stored schemas. */
public final class Schemas {
  private static final RecordStore<Schema> STORE = new RecordStore<>(0, Schema.class);

  /** Under the name {@code public}, records that {@link Schema#INITIAL} no longer exists. */
  private static final Schema DROPPED = new Schema("", Schema.INITIAL.id(), Optional.empty());

  private Schemas() {}

  public static Optional<Schema> findSchema(KeyReader reader, String name) {
    return STORE
        .findRecord(reader, STORE.encodeKey(name))
        .or(() -> Optional.of(Schema.INITIAL).filter(initial -> initial.name().equals(name)))
        .filter(schema -> !schema.equals(DROPPED));
  }

  public static Schema getSchema(KeyReader reader, String name) {
    return findSchema(reader, name).orElseThrow(() -> createUndefined(name));
  }

  public static SqlException createUndefined(String name) {
    return new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
  }

  public static List<Schema> listSchemas(KeyReader reader) {
    return Stream.concat(
            findSchema(reader, ObjectName.PUBLIC_SCHEMA).stream(),
            STORE.listRecords(reader).stream()
                .filter(
                    schema ->
                        !schema.equals(DROPPED) && !schema.name().equals(ObjectName.PUBLIC_SCHEMA)))
        .toList();
  }

  public static void putSchema(Transaction transaction, Schema schema) {
    STORE.putRecord(transaction, STORE.encodeKey(schema.name()), schema);
  }

  public static void deleteSchema(Transaction transaction, String name) {
    if (name.equals(ObjectName.PUBLIC_SCHEMA)) {
      STORE.putRecord(transaction, STORE.encodeKey(name), DROPPED);
    } else {
      transaction.delete(STORE.encodeKey(name));
    }
  }
}
