package io.turnstile.changefeed.protocol;

import io.turnstile.changefeed.protocol.PublicationSearch.State;
import io.turnstile.changefeed.slot.CatalogPublications;
import io.turnstile.changefeed.slot.CatalogPublications.Definition;
import io.turnstile.sql.SqlException;
import io.turnstile.sql.SqlState;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.sql.replication.Lsns;
import io.turnstile.sql.replication.PublicationEvent;
import io.turnstile.sql.replication.PublishedTable;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows what a stream's publication names denote along the log. It fails with {@code 42704}
 * before the stream passes a change that it would omit because a publication does not exist there.
 * See journal/publication-events.md. Not thread-safe.
 */
final class RequestedPublications {
  private static final String GAP_HINT =
      "Repeat the initial copy, or accept the gap with pg_replication_slot_advance to that LSN.";

  /** One requested name. */
  private final class Entry {
    final String name;

    /** Null if the catalog lacks the name. */
    final @Nullable Definition latest;

    /** At the stream's position. Null until the log shows it, or a decision needs a search. */
    @Nullable State state;

    /** The position at which {@link State#MISSING} ends. */
    long creationPosition;

    /** The tables that the publication has there, which it can have lost since. */
    Set<Long> initialRelationIds = Set.of();

    /** Whether the current transaction has changed rows before it created the publication. */
    boolean isCreatedAfterChanges;

    /** How the current transaction has removed the name, unless it has given it again. */
    @Nullable PublicationEvent removal;

    /** The tables that the current transaction may have changed while the name was removed. */
    final Set<Long> unloggedRelationIds = new HashSet<>();

    Entry(String name, @Nullable Definition latest) {
      this.name = name;
      this.latest = latest;
    }

    State resolveState() {
      if (state == null) {
        var search = new PublicationSearch(name, latest == null ? null : latest.publication());
        searchRunner.accept(search);
        creationPosition = search.getCreationPosition();
        initialRelationIds = search.getInitialRelationIds();
        state = search.getState();
      }
      return state;
    }

    boolean isLatest(long publicationId) {
      return latest != null && latest.publication().id() == publicationId;
    }

    boolean isKnownToExist() {
      return state != null && state != State.MISSING && !isCreatedAfterChanges;
    }

    void applyEvent(PublicationEvent event) {
      boolean hasOldName = event.oldName().equals(name);
      boolean hasNewName = event.newName().equals(name);
      if (!hasOldName && !hasNewName && !isLatest(event.publicationId())) {
        return;
      }
      if (resolveState() == State.MISSING && (hasNewName || event.isCreation())) {
        isCreatedAfterChanges = event.precedingChangeCount() > 0;
        state = State.FORMER_NAME;
      }
      if (hasNewName) {
        if (removal != null && removal.precedingChangeCount() != event.precedingChangeCount()) {
          unloggedRelationIds.addAll(removal.relationIds());
          unloggedRelationIds.addAll(event.relationIds());
        }
        removal = null;
        state = State.NAMED;
      } else if (hasOldName && state == State.NAMED) {
        removal = event;
      }
    }
  }

  private final List<Entry> entries;
  private final long catalogPosition;
  private final Lsns lsns;
  private final Consumer<PublicationSearch> searchRunner;

  /** {@code searchRunner} feeds a search the log from the stream's position to the catalog's. */
  RequestedPublications(
      Set<String> names,
      CatalogPublications catalog,
      Lsns lsns,
      Consumer<PublicationSearch> searchRunner) {
    this.lsns = lsns;
    this.searchRunner = searchRunner;
    catalogPosition = catalog.position();
    entries =
        names.stream()
            .sorted()
            .map(name -> new Entry(name, catalog.definitionsByName().get(name)))
            .toList();
  }

  /** Fails if a name is neither in the catalog, nor in use at the stream's position. */
  void requireKnownNames() {
    for (Entry entry : entries) {
      if (entry.latest == null && entry.resolveState() != State.NAMED) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "publication \"" + entry.name + "\" does not exist");
      }
    }
  }

  /** Returns what the stream sends of {@code table}, which describes the current change. */
  Set<Publication.Operation> selectOperations(PublishedTable table) {
    Set<Publication.Operation> operations = EnumSet.noneOf(Publication.Operation.class);
    for (Publication publication : table.publications()) {
      for (Entry entry : entries) {
        if (publication.name().equals(entry.name)) {
          entry.state = State.NAMED;
          operations.addAll(publication.operations());
        } else if (entry.isLatest(publication.id()) && entry.resolveState() != State.NAMED) {
          operations.addAll(publication.operations());
        }
      }
    }
    return operations;
  }

  /** Fails if a publication that is yet to be created would have selected this logged change. */
  void checkOmittedChange(PublishedTable table, Publication.Operation operation) {
    for (Entry entry : entries) {
      if (entry.state != State.NAMED
          && entry.latest != null
          && entry.latest.publication().operations().contains(operation)
          && entry.resolveState() == State.MISSING
          && (entry.latest.oids().contains(table.oid())
              || entry.initialRelationIds.contains(table.relationId()))) {
        throw createMissingError(entry);
      }
    }
  }

  void acceptEvent(PublicationEvent event) {
    entries.forEach(entry -> entry.applyEvent(event));
  }

  /** Precedes the transaction's {@code Commit}. {@code changedTables} includes unpublished ones. */
  void checkTransaction(long position, Supplier<List<CountedTable>> changedTables) {
    boolean isAnyKnownToExist = false;
    for (Entry entry : entries) {
      if (entry.removal != null
          || (!entry.unloggedRelationIds.isEmpty()
              && changedTables.get().stream()
                  .anyMatch(table -> entry.unloggedRelationIds.contains(table.relationId())))) {
        throw new SqlException(
                SqlState.UNDEFINED_OBJECT,
                "publication \"%s\" does not exist from %s on"
                    .formatted(entry.name, lsns.formatEndLsn(position)))
            .withHint(GAP_HINT);
      }
      if (entry.state == null && position > catalogPosition) {
        entry.state = State.NAMED;
      }
      isAnyKnownToExist |= entry.isKnownToExist();
    }
    if (!isAnyKnownToExist) {
      checkUnloggedChanges(changedTables.get());
    }
    for (Entry entry : entries) {
      entry.isCreatedAfterChanges = false;
      entry.unloggedRelationIds.clear();
    }
  }

  /**
   * Beside a publication that exists, a new one with unpublished tables is like {@code ADD TABLE},
   * after which a consumer copies them. Without one, the stream would silently send nothing.
   */
  private void checkUnloggedChanges(List<CountedTable> changedTables) {
    for (Entry entry : entries) {
      if (entry.latest != null && changedTables.stream().anyMatch(entry.latest::hasTable)) {
        if (entries.stream()
            .allMatch(
                other -> other.resolveState() == State.MISSING || other.isCreatedAfterChanges)) {
          throw createMissingError(entry);
        }
        return;
      }
    }
  }

  private SqlException createMissingError(Entry entry) {
    return new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "publication \"%s\" does not exist before %s, and its tables have earlier changes"
                .formatted(entry.name, lsns.formatEndLsn(entry.creationPosition)))
        .withHint(GAP_HINT + " Alternatively, catch up with a publication that existed then.");
  }
}
