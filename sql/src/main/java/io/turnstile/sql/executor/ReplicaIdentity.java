package io.turnstile.sql.executor;

import java.util.List;

/** The columns by which another database identifies an old row. */
public record ReplicaIdentity(List<String> columnNames, Kind kind) {
  /** What the source sends of the columns. */
  public enum Kind {
    /** They are those of a unique index, and each change has their old values. */
    INDEX,
    /** They are those of a root's unique index, but a partition's identity lacks some of them. */
    ROOT_INDEX,
    /** {@code REPLICA IDENTITY FULL}. */
    FULL
  }
}
