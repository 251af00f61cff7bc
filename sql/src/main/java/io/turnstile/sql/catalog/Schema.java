package io.turnstile.sql.catalog;

import java.util.Optional;

/** A namespace of tables, indexes, sequences, views and enums. Declaration order is the format. */
public record Schema(String name, long id, Optional<String> comment) {
  /** The schema of a new database. It is stored only once it has been changed. */
  public static final Schema INITIAL =
      new Schema(ObjectName.PUBLIC_SCHEMA, 0, Optional.of("standard public schema"));

  private static final long INITIAL_OID = 2200;

  public long getOid() {
    return id == INITIAL.id ? INITIAL_OID : SchemaObject.toOid(id);
  }
}
