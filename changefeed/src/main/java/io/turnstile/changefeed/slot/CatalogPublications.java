package io.turnstile.changefeed.slot;

import io.turnstile.sql.catalog.Catalog;
import io.turnstile.sql.catalog.ObjectName;
import io.turnstile.sql.catalog.Publication;
import io.turnstile.sql.catalog.Publications;
import io.turnstile.sql.catalog.TableDefinition;
import io.turnstile.sql.replication.CountedTable;
import io.turnstile.transaction.Transaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Some publications, as the catalog has them after the commit at {@code position}. */
public record CatalogPublications(long position, Map<String, Definition> definitionsByName) {
  /** A publication, and its tables in each way that the log identifies them. */
  public record Definition(
      Publication publication, Set<Long> oids, Set<Long> relationIds, Set<ObjectName> tableNames) {
    /** A table's relation ID and its name can each have changed since {@code table} was logged. */
    public boolean hasTable(CountedTable table) {
      return relationIds.contains(table.relationId()) || tableNames.contains(table.name());
    }
  }

  /** Omits the {@code names} that no publication has. */
  static CatalogPublications read(Transaction transaction, Collection<String> names) {
    List<TableDefinition> allTables = new Catalog(transaction).listTables();
    Map<String, Definition> definitionsByName = new HashMap<>();
    for (String name : names) {
      Publications.findPublication(transaction, name)
          .ifPresent(found -> definitionsByName.put(name, createDefinition(found, allTables)));
    }
    return new CatalogPublications(transaction.getSnapshotPosition(), definitionsByName);
  }

  private static Definition createDefinition(
      Publication publication, List<TableDefinition> allTables) {
    List<TableDefinition> tables =
        allTables.stream()
            .filter(table -> table.replication().isPublishedBy(publication.id()))
            .toList();
    return new Definition(
        publication,
        collectKeys(tables, TableDefinition::getOid),
        collectKeys(tables, table -> table.getPrimaryIndex().relationId()),
        collectKeys(tables, TableDefinition::fullName));
  }

  private static <T> Set<T> collectKeys(
      List<TableDefinition> tables, Function<TableDefinition, T> getKey) {
    return tables.stream().map(getKey).collect(Collectors.toUnmodifiableSet());
  }
}
