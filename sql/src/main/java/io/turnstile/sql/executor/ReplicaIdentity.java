package io.turnstile.sql.executor;

import java.util.List;

/**
 * The columns by which another database identifies an old row.
 *
 * @param partitionKeys the identities of the table's partitions, if one of them lacks some of
 *     {@code columnNames}; otherwise empty. A change has the key of its partition, which it does
 *     not name.
 */
public record ReplicaIdentity(
    List<String> columnNames, Kind kind, List<List<String>> partitionKeys) {
  public ReplicaIdentity(List<String> columnNames, Kind kind) {
    this(columnNames, kind, List.of());
  }

  /** What the source sends of the columns. */
  public enum Kind {
    /** They are those of a unique index. */
    INDEX,
    /** {@code REPLICA IDENTITY FULL}. */
    FULL
  }
}
