package io.turnstile.sql.catalog;

import io.turnstile.sql.parser.QualifiedName;
import io.turnstile.transaction.KeyReader;
import io.turnstile.transaction.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The record of a {@code CREATE EXTENSION}. What an extension provides is built in, with or without
 * it. Declaration order is the format.
 *
 * @param schemaId empty for {@code pg_catalog}
 */
public record Extension(String name, long id, Optional<Long> schemaId, Optional<String> comment) {
  /** The versions in PostgreSQL 15 of the extensions that can be created, by name. */
  public static final Map<String, String> VERSIONS =
      Collections.unmodifiableMap(
          new TreeMap<>(
              Map.of(
                  "pg_stat_statements",
                  "1.10",
                  "pgcrypto",
                  "1.3",
                  "plpgsql",
                  "1.0",
                  "uuid-ossp",
                  "1.1")));

  private static final RecordStore<Extension> STORE = new RecordStore<>(8, Extension.class);

  /** Omits an extension whose schema has been dropped. */
  public static Optional<Extension> findByName(KeyReader reader, String name) {
    return STORE
        .findRecord(reader, STORE.encodeKey(name))
        .filter(extension -> extension.findSchemaName(reader).isPresent());
  }

  public static List<Extension> listAll(KeyReader reader) {
    return VERSIONS.keySet().stream().flatMap(name -> findByName(reader, name).stream()).toList();
  }

  public Optional<String> findSchemaName(KeyReader reader) {
    return schemaId.isEmpty()
        ? Optional.of(QualifiedName.CATALOG_SCHEMA)
        : Schemas.listSchemas(reader).stream()
            .filter(schema -> schema.id() == schemaId.get())
            .map(Schema::name)
            .findAny();
  }

  public long getOid() {
    return SchemaObject.toOid(id);
  }

  public void putRecord(Transaction transaction) {
    STORE.putRecord(transaction, STORE.encodeKey(name), this);
  }

  public void deleteRecord(Transaction transaction) {
    transaction.delete(STORE.encodeKey(name));
  }
}
