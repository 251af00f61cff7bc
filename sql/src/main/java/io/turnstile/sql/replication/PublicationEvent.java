package io.turnstile.sql.replication;

import io.turnstile.log.RowChanges;
import io.turnstile.runtime.Codec;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.Publications;
import io.turnstile.sql.catalog.TableReplication;
import io.turnstile.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A statement that creates, replaces, renames or drops a publication. It is logged as an insertion
 * into a table that no publication has, so it keeps its order among the row changes, staged or not.
 * It is written from cluster version 2 on. Declaration order is the format.
 *
 * @param oldName empty for a creation
 * @param newName empty for a drop
 * @param precedingChangeCount the transaction's row changes and truncations so far, logged or not
 * @param relationIds if the two names differ, those of the rows of the publication's tables
 */
public record PublicationEvent(
    String oldName,
    String newName,
    long publicationId,
    long precedingChangeCount,
    List<Long> relationIds) {
  private static final Codec<PublicationEvent> DERIVED_CODEC = Codec.derive(PublicationEvent.class);
  private static final long PG_PUBLICATION_OID = 6104;
  private static final RowChanges.Table TABLE =
      new PublishedTable(
              PG_PUBLICATION_OID,
              Publications.RELATION_ID,
              "pg_catalog",
              "pg_publication",
              TableReplication.Identity.NOTHING,
              List.of(
                  new PublishedTable.Column(
                      "event", SqlType.BYTEA.getOid(), Optional.empty(), "", "", false)),
              List.of())
          .encode();

  /** Returns whether the changes of {@code table} are for {@link #decode}. */
  public static boolean isEventTable(PublishedTable table) {
    return table.relationId() == Publications.RELATION_ID;
  }

  public static PublicationEvent decode(RowChange change) {
    return DERIVED_CODEC.decode(
        (byte[]) Objects.requireNonNull(Objects.requireNonNull(change.newRow())[0]));
  }

  public RowChanges.Change encode() {
    Object[] row = {DERIVED_CODEC.encode(this)};
    return new RowChanges.Change(
        TABLE, new RowChange(Publication.Operation.INSERT, null, row, 0).encode());
  }

  public boolean isCreation() {
    return oldName.isEmpty();
  }
}
