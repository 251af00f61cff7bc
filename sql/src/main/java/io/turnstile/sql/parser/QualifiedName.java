package io.turnstile.sql.parser;

import io.turnstile.sql.catalog.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The name of a relation or a type as written; {@code schemaName} is null if it was not written.
 */
public record QualifiedName(@Nullable String schemaName, String name) {

  public static final String CATALOG_SCHEMA = "pg_catalog";
  public static final String INFORMATION_SCHEMA = "information_schema";

  public static boolean isSystemSchema(String schemaName) {
    return schemaName.equals(CATALOG_SCHEMA) || schemaName.equals(INFORMATION_SCHEMA);
  }

  /** Returns the object that the name stands for in stored text. */
  public ObjectName toStoredName() {
    return schemaName == null ? ObjectName.ofPublic(name) : new ObjectName(schemaName, name);
  }

  /** Returns the name as SQL. */
  public String format() {
    return schemaName == null ? Identifiers.quoteIfNeeded(name) : toStoredName().formatQualified();
  }

  @Override
  public String toString() {
    return schemaName == null ? name : schemaName + "." + name;
  }
}
