package io.turnstile.changefeed.protocol;

import io.turnstile.changefeed.decoding.ChangeListener;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.PublishedTable;
import io.turnstile.sql.replication.RowChange;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a publication's name denotes at a position, from the first later entry of the log that
 * has the name. Not thread-safe.
 */
final class PublicationSearch implements ChangeListener {
  /** What a name denotes. */
  enum State {
    /** A publication has the name. */
    NAMED,
    /** The publication that has the name in the catalog exists, but is yet to be renamed. */
    FORMER_NAME,
    MISSING
  }

  private final String name;

  /** The publication with that name in the catalog, where the search ends. */
  private final @Nullable Publication latest;

  private @Nullable State state;
  private long position;
  private long creationPosition;
  private boolean hasSeenName;
  private boolean hasSeenFormerName;
  private Set<Long> initialRelationIds = Set.of();

  PublicationSearch(String name, @Nullable Publication latest) {
    this.name = name;
    this.latest = latest;
  }

  boolean isFinished() {
    return state != null;
  }

  /** Requires that the search is finished, or has reached the catalog's position. */
  State getState() {
    return state != null ? state : latest != null ? State.NAMED : State.MISSING;
  }

  /** Returns the position of the commit that ends {@link State#MISSING}. */
  long getCreationPosition() {
    return creationPosition;
  }

  /** Returns the tables of the publication that ends {@link State#MISSING}, at that commit. */
  Set<Long> getInitialRelationIds() {
    return initialRelationIds;
  }

  @Override
  public void beginTransaction(long commitPosition, long commitEpochMicros) {
    position = commitPosition;
  }

  @Override
  public void acceptChange(PublishedTable table, RowChange change, long lsn) {
    for (Publication publication : table.publications()) {
      boolean hasName = publication.name().equals(name);
      hasSeenName |= hasName;
      hasSeenFormerName |= !hasName && isLatest(publication.id());
    }
  }

  /** An inferred event follows all changes of its transaction, also those that it has named. */
  @Override
  public void commitTransaction(long commitPosition, Supplier<List<CountedTable>> changedTables) {
    if (state == null && hasSeenName) {
      state = State.NAMED;
    }
  }

  @Override
  public void acceptPublicationEvent(PublicationEvent event) {
    if (state != null) {
      return;
    }
    boolean isLatest = isLatest(event.publicationId());
    // A rename that release 0.4.0 has logged looks like a creation.
    if (isLatest && event.isCreation() && !hasSeenFormerName && creationPosition == 0) {
      creationPosition = position;
    }
    if (event.oldName().equals(name)) {
      state = State.NAMED;
    } else if (event.newName().equals(name)) {
      creationPosition = isLatest ? creationPosition : position;
      initialRelationIds = Set.copyOf(event.relationIds());
      state = creationPosition == 0 ? State.FORMER_NAME : State.MISSING;
    }
  }

  /** The stream itself fails at that commit. */
  @Override
  public void acceptMissingChunks(long commitPosition, long missingChunkCount) {}

  private boolean isLatest(long publicationId) {
    return latest != null && latest.id() == publicationId;
  }
}
