package io.turnstile.changefeed.protocol;

import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import io.turnstile.sql.type.SqlType;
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
    final Set<Publication.Operation> operations;
    boolean isDescribed;

    Relation(PublishedTable table, Set<Publication.Operation> operations) {
      this.table = table;
      this.operations = operations;
      types =
          table.columns().stream()
              .map(PublishedTable.Column::getLoggedType)
              .toArray(SqlType[]::new);
    }
  }

  /** Dropped tables would accumulate. Beyond this, every table is described again. */
  private static final int MAX_RELATION_COUNT = 16_384;

  private final RequestedPublications publications;
  private final PgOutputWriter writer;
  private final Map<Long, Relation> relationsByOid = new HashMap<>();
  private long position;
  private long commitEpochMicros;

  /**
   * Whether the current transaction's {@code Begin} is written, which its first selected change
   * does.
   */
  private boolean hasBegun;

  /**
   * A subscriber can truncate a foreign key's tables only together, so a statement is one message.
   */
  private final Set<Long> truncatedOids = new LinkedHashSet<>();

  private int truncateOptions;
  private long truncateLsn;

  PublicationFilter(RequestedPublications publications, PgOutputWriter writer) {
    this.publications = publications;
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
    if ((change.truncateOptions() & RowChange.STARTS_STATEMENT) != 0) {
      writeTruncation();
    }
    Relation relation = getRelation(table);
    if (!relation.operations.contains(change.operation())) {
      publications.checkOmittedChange(table, change.operation());
      return;
    }
    if (!hasBegun) {
      hasBegun = true;
      writer.writeBegin(position, commitEpochMicros);
    }
    boolean isTruncation = change.operation() == Publication.Operation.TRUNCATE;
    int options = change.truncateOptions() & ~RowChange.STARTS_STATEMENT;
    // Release 0.4.0 and subscriptions log no statement boundaries.
    if (!isTruncation || options != truncateOptions || truncatedOids.contains(table.oid())) {
      writeTruncation();
    }
    if (!relation.isDescribed) {
      relation.isDescribed = true;
      writer.writeRelation(table);
    }
    if (isTruncation) {
      truncatedOids.add(table.oid());
      truncateOptions = options;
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
      relation = new Relation(table, publications.selectOperations(table));
      relationsByOid.put(table.oid(), relation);
    }
    return relation;
  }
}
