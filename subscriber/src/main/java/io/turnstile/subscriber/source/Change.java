package io.turnstile.subscriber.source;

import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.executor.ReplicaIdentity;
import io.turnstile.sql.executor.ReplicaWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of one table. The fields are those of {@link ReplicaWriter}.
 *
 * @param oldFields null unless the source has sent the old key or row
 * @param newFields empty for a deletion or a truncation
 * @param sizeBytes an estimate of its heap
 */
@SuppressWarnings("ArrayRecordComponent")
public record Change(
    Publication.Operation operation,
    Relation relation,
    @Nullable Object @Nullable [] oldFields,
    @Nullable Object[] newFields,
    long commitLsn,
    int sizeBytes) {
  /** A table as the stream has last described it. */
  public record Relation(
      long oid,
      String schemaName,
      String name,
      List<String> columnNames,
      ReplicaIdentity identity) {}

  /**
   * Returns whether {@code newFields} lacks a large value. That includes an insertion, if it stands
   * for an update that has moved its row into a publication's row filter.
   */
  public boolean hasUnchangedFields() {
    return Arrays.asList(newFields).contains(ReplicaWriter.UNCHANGED);
  }

  /** Returns the fields that identify the row of an update or a deletion. */
  public @Nullable Object[] getKeyFields() {
    return oldFields != null ? oldFields : newFields;
  }
}
