package io.turnstile.changefeed.protocol;

import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.type.SqlType;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Writes the changes that some publications have, with the descriptions that the consumer lacks. A
 * transaction without such a change is omitted. Not thread-safe.
 */
final class PublicationFilter {
  /** The last description of a table, and what the publications select from it. */
  private static final class Relation {
    final PublishedTable table;
    final SqlType[] types;
    final Set<Publication.Operation> operations = EnumSet.noneOf(Publication.Operation.class);
    boolean isDescribed;

    Relation(PublishedTable table, Set<String> publicationNames) {
      this.table = table;
      types =
          table.columns().stream()
              .map(PublishedTable.Column::getLoggedType)
              .toArray(SqlType[]::new);
      table.publications().stream()
          .filter(publication -> publicationNames.contains(publication.name()))
          .forEach(publication -> operations.addAll(publication.operations()));
    }
  }

  /** Dropped tables would accumulate. Beyond this, every table is described again. */
  private static final int MAX_RELATION_COUNT = 16_384;

  private final Set<String> publicationNames;
  private final PgOutputWriter writer;
  private final Map<Long, Relation> relationsByOid = new HashMap<>();
  private long position;
  private long commitEpochMicros;

  /**
   * Whether the current transaction's {@code Begin} is written, which its first selected change
   * does.
   */
  private boolean hasBegun;

  /** A subscriber can truncate a foreign key's tables only together, so one message has all. */
  private final Set<Long> truncatedOids = new LinkedHashSet<>();

  private int truncateOptions;
  private long truncateLsn;

  PublicationFilter(Set<String> publicationNames, PgOutputWriter writer) {
    this.publicationNames = publicationNames;
    this.writer = writer;
  }

  /** Returns whether a {@code Begin} is written, and its {@code Commit} is not. */
  boolean isInTransaction() {
    return hasBegun;
  }

  void beginTransaction(long commitPosition, long epochMicros) {
    position = commitPosition;
    commitEpochMicros = epochMicros;
  }

  void writeChange(PublishedTable table, RowChange change, long lsn) {
    Relation relation = getRelation(table);
    if (!relation.operations.contains(change.operation())) {
      return;
    }
    if (!hasBegun) {
      hasBegun = true;
      writer.writeBegin(position, commitEpochMicros);
    }
    boolean isTruncation = change.operation() == Publication.Operation.TRUNCATE;
    if (!isTruncation
        || change.truncateOptions() != truncateOptions
        || truncatedOids.contains(table.oid())) {
      writeTruncation();
    }
    if (!relation.isDescribed) {
      relation.isDescribed = true;
      writer.writeRelation(table);
    }
    if (isTruncation) {
      truncatedOids.add(table.oid());
      truncateOptions = change.truncateOptions();
      truncateLsn = lsn;
    } else {
      writer.writeRowChange(table, relation.types, change, lsn);
    }
  }

  void commitTransaction() {
    if (hasBegun) {
      hasBegun = false;
      writeTruncation();
      writer.writeCommit(position, commitEpochMicros);
    }
  }

  private void writeTruncation() {
    if (!truncatedOids.isEmpty()) {
      writer.writeTruncate(truncatedOids, truncateOptions, truncateLsn);
      truncatedOids.clear();
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal copy only repeats a description.
  private Relation getRelation(PublishedTable table) {
    Relation relation = relationsByOid.get(table.oid());
    if (relation == null || relation.table != table) {
      if (relationsByOid.size() >= MAX_RELATION_COUNT) {
        relationsByOid.clear();
      }
      relation = new Relation(table, publicationNames);
      relationsByOid.put(table.oid(), relation);
    }
    return relation;
  }
}
