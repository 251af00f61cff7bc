package io.turnstile.sql.catalog;

import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the log records about a table's rows. It is part of the table's entry, which every writer
 * reads. A transaction that overlaps a change of a publication therefore conflicts with it, and an
 * unpublished table costs no further read.
 *
 * @param identityIndexName empty unless {@code identity} is {@link Identity#INDEX}. The index can
 *     have been dropped.
 * @param publications copies of those that have the table, in name order
 */
public record TableReplication(
    Identity identity, String identityIndexName, List<Publication> publications, Access access) {
  /** {@code REPLICA IDENTITY}. The ordinal is part of the catalog's format and of the log's. */
  public enum Identity {
    DEFAULT('d'),
    FULL('f'),
    NOTHING('n'),
    INDEX('i');

    private final char code;

    Identity(char code) {
      this.code = code;
    }

    /** Returns {@code pg_class.relreplident}. */
    public char getCode() {
      return code;
    }
  }

  /** Whether a subscription's copy is unfinished. No client has written since that began. */
  public enum CopyState {
    NONE,
    /** Every row has come from a subscription that still has the table. */
    EXCLUSIVE,
    /** Rows can have come from a subscription that no longer has the table. */
    SHARED
  }

  /**
   * Why only a subscription may change the rows. The ordinal is part of the catalog's format, and
   * all but the first two constants need cluster version 2.
   */
  public enum Access {
    READ_WRITE(false, CopyState.NONE),
    READ_ONLY(true, CopyState.NONE),
    COPYING(false, CopyState.EXCLUSIVE),
    READ_ONLY_AND_COPYING(true, CopyState.EXCLUSIVE),
    COPYING_SHARED(false, CopyState.SHARED),
    READ_ONLY_AND_COPYING_SHARED(true, CopyState.SHARED);

    private final boolean isReadOnly;
    private final CopyState copyState;

    Access(boolean isReadOnly, CopyState copyState) {
      this.isReadOnly = isReadOnly;
      this.copyState = copyState;
    }

    private static Access of(boolean isReadOnly, CopyState copyState) {
      return Stream.of(values())
          .filter(access -> access.isReadOnly == isReadOnly && access.copyState == copyState)
          .findFirst()
          .orElseThrow();
    }
  }

  public static final TableReplication DEFAULT =
      new TableReplication(Identity.DEFAULT, "", List.of(), Access.READ_WRITE);

  /** Returns the unique index that identifies a row of {@code table} to a consumer. */
  public static Optional<IndexDefinition> findIdentityIndex(TableDefinition table) {
    return switch (table.replication().identity) {
      case DEFAULT ->
          Optional.of(table.getPrimaryIndex())
              .filter(index -> index.kind() == IndexDefinition.Kind.PRIMARY_KEY);
      case INDEX ->
          table
              .findIndex(table.replication().identityIndexName)
              .filter(index -> canIdentifyRows(table, index));
      case FULL, NOTHING -> Optional.empty();
    };
  }

  public static boolean canIdentifyRows(TableDefinition table, IndexDefinition index) {
    return index.isUnique()
        && index.isPublished()
        && index.predicate().isEmpty()
        && index.columnIndexes().stream()
            .map(table.columns()::get)
            .allMatch(column -> column.isVisible() && column.isNotNull());
  }

  public boolean isPublishedBy(long publicationId) {
    return publications.stream().anyMatch(publication -> publication.id() == publicationId);
  }

  public TableReplication withIdentity(Identity newIdentity, String indexName) {
    return new TableReplication(newIdentity, indexName, publications, access);
  }

  public TableReplication withReadOnly(boolean newIsReadOnly) {
    return new TableReplication(
        identity, identityIndexName, publications, Access.of(newIsReadOnly, getCopyState()));
  }

  public TableReplication withCopyState(CopyState newCopyState) {
    return new TableReplication(
        identity, identityIndexName, publications, Access.of(isReadOnly(), newCopyState));
  }

  public boolean isReadOnly() {
    return access.isReadOnly;
  }

  public CopyState getCopyState() {
    return access.copyState;
  }

  /**
   * Fails if a statement must not change the rows of {@code table}. It precedes the statement's
   * reads, because the rows of a read-only table can be a stale or partial copy.
   */
  public static void requireWritable(TableDefinition table) {
    if (table.replication().isReadOnly()) {
      throw new SqlException(
              SqlState.READ_ONLY_SQL_TRANSACTION, "table \"" + table.name() + "\" is read-only")
          .withHint("A migration or ALTER TABLE ... READ ONLY has stopped its writes.");
    }
    if (table.replication().getCopyState() != CopyState.NONE) {
      throw new SqlException(
              SqlState.READ_ONLY_SQL_TRANSACTION,
              "table \"" + table.name() + "\" is read-only while a subscription copies it")
          .withHint(
              "Wait until pg_subscription_rel has srsubstate = 'r', or drop the subscription.");
    }
  }

  /** Adds {@code publication}, or replaces its earlier version. */
  public TableReplication withPublication(Publication publication) {
    return new TableReplication(
        identity,
        identityIndexName,
        Stream.concat(
                withoutPublication(publication.id()).publications.stream(), Stream.of(publication))
            .sorted(Comparator.comparing(Publication::name))
            .toList(),
        access);
  }

  public TableReplication withoutPublication(long publicationId) {
    return new TableReplication(
        identity,
        identityIndexName,
        publications.stream().filter(publication -> publication.id() != publicationId).toList(),
        access);
  }
}
