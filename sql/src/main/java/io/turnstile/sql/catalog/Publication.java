package io.turnstile.sql.catalog;

import java.util.List;

/** A set of tables whose row changes are logged. Publications have a name space of their own. */
public record Publication(String name, long id, boolean hasAllTables, List<Operation> operations) {
  /** What changes a table's rows. The ordinal is part of the catalog's format and of the log's. */
  public enum Operation {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  public long getOid() {
    return SchemaObject.toOid(id);
  }
}
