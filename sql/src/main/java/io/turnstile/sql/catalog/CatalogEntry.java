package io.turnstile.sql.catalog;

/** What a name stands for. Declaration order, here and in each record, is the format. */
public sealed interface CatalogEntry
    permits TableDefinition,
        SequenceDefinition,
        CatalogEntry.IndexName,
        ViewDefinition,
        EnumDefinition {
  ObjectName fullName();

  /** Returns the name without its schema. */
  default String name() {
    return fullName().name();
  }

  /** Reserves the name of an index, whose definition is part of its table's. */
  record IndexName(ObjectName fullName, ObjectName tableName) implements CatalogEntry {}
}
